#include <fmt/ranges.h>

#include <memory>

#include "cli/command.h"
#include "station/cooperative_directory.h"

namespace codedlm {
namespace {

CommandRegistration::Action DefineCooperativeInit(CLI::App& command) {
  const auto path = std::make_shared<std::filesystem::path>();
  const auto options = std::make_shared<CooperativeOptions>();
  command.add_option("--directory,--cooperative", *path, "Directory to create")->required();
  command.add_option("--name", options->name, "The name that phones show for the root certificate")
      ->capture_default_str();
  command
      .add_option("--permit", options->permitted_names,
                  "The networks and DNS domains in which coordinators can be")
      ->delimiter(',')
      ->capture_default_str();
  return [path, options]() -> Status {
    CODEDLM_ASSIGN_OR_RETURN(const auto directory, CooperativeDirectory::Create(*path, *options));
    fmt::print(
        "Phones trust {}, which is valid only for {}.\n"
        "Copy {} to /etc/codedlm/join.toml in the boards' image.\n"
        "Create each station with: codedlm init --directory {}/NAME --coordinator HOST,HOST,HOST\n"
        "Back up {}, and keep it off the boards: it holds the keys of every station.\n",
        directory.GetRootCaFile().string(), fmt::join(options->permitted_names, ", "),
        directory.GetJoinFile().string(), directory.GetStationsDirectory().string(),
        directory.GetPath().string());
    return {};
  };
}

const CommandRegistration kCooperativeInit("cooperative init",
                                           "Create a cooperative's root certificate and join file",
                                           DefineCooperativeInit);

}  // namespace
}  // namespace codedlm
