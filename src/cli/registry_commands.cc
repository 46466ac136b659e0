#include "api/client/member_commands.h"
#include "cli/registry_command.h"

namespace codedlm::cli {
namespace {

CommandRegistration::Action DefineCooperativeSync(CLI::App& command) {
  return DefineRegistryAction(command, api::SynchronizeCooperative);
}

CommandRegistration::Action DefineCooperativeRemove(CLI::App& command) {
  const auto name = std::make_shared<std::string>();
  command.add_option("station", *name, "The station's name")->required();
  return DefineRegistryAction(command, [name](station::CooperativeRegistry& cooperative) {
    return api::RemoveMemberStation(cooperative, *name);
  });
}

const CommandRegistration kCooperativeSync(
    "cooperative sync", "Exchange the list of stations and keys with every station",
    DefineCooperativeSync);
const CommandRegistration kCooperativeRemove("cooperative remove",
                                             "Make all other stations refuse a station",
                                             DefineCooperativeRemove);

}  // namespace
}  // namespace codedlm::cli
