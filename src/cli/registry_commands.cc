#include "admin/member_commands.h"
#include "cli/confirmation.h"
#include "cli/registry_command.h"

namespace codedlm::cli {
namespace {

CommandRegistration::Action DefineCooperativeSync(CLI::App& command) {
  const auto erased_names = std::make_shared<std::vector<std::string>>();
  command
      .add_option("--erased", *erased_names,
                  "A removed station that will not run again, and so need not confirm from now on")
      ->type_name("STATION");
  return DefineRegistryAction(command, [=](station::CooperativeRegistry& cooperative) {
    return admin::SynchronizeCooperative(cooperative, *erased_names);
  });
}

Status RemoveStation(station::CooperativeRegistry& cooperative, const std::string& name,
                     bool is_confirmed) {
  const bool is_displaced = name.find('#') != std::string::npos;
  const cooperative::RegistryRecord* record = cooperative.GetRegistry().FindRecord(
      is_displaced ? cooperative::kFormerStationRecordPrefix : cooperative::kStationRecordPrefix,
      name);
  if (record == nullptr) {
    return MakeError(StatusCode::kNotFound, "the cooperative has no station {}", name);
  }
  if (!is_confirmed && !record->is_revoked &&
      !AskConfirmation(fmt::format(
          "Station {0} {1}.\nPhones trust its HTTPS certificates until they expire. Remove {0}?",
          name,
          is_displaced ? "cannot be told, and accepts member keys until it is switched off"
                       : "will refuse all member keys, and the other stations will refuse it"))) {
    return MakeError(StatusCode::kPermissionDenied,
                     "station {} was not removed; answer yes, or pass --yes", name);
  }
  return admin::RemoveMemberStation(cooperative, *record);
}

CommandRegistration::Action DefineCooperativeRemove(CLI::App& command) {
  const auto name = std::make_shared<std::string>();
  const auto is_confirmed = std::make_shared<bool>();
  command.add_option("station", *name, "The station's name")->required();
  command.add_flag("--yes", *is_confirmed, "Remove the station without a question");
  return DefineRegistryAction(command, [=](station::CooperativeRegistry& cooperative) {
    return RemoveStation(cooperative, *name, *is_confirmed);
  });
}

const CommandRegistration kCooperativeSync(
    "cooperative sync", "Exchange the list of stations and keys with every station",
    DefineCooperativeSync);
const CommandRegistration kCooperativeRemove(
    "cooperative remove", "Make a station refuse all members, and all other stations refuse it",
    DefineCooperativeRemove);

}  // namespace
}  // namespace codedlm::cli
