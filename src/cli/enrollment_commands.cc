#include <memory>

#include "cli/layout_options.h"
#include "station/enrollment.h"

namespace codedlm {
namespace {

struct NodeSelection {
  std::filesystem::path directory;
  std::optional<NodeName> node;
};

Status PrintReport(const Result<std::string>& report) {
  if (report.IsOk()) fmt::print("{}", *report);
  return report.GetStatus();
}

std::shared_ptr<NodeSelection> DefineNodeSelection(CLI::App& command, bool is_node_required) {
  auto selection = std::make_shared<NodeSelection>();
  command.add_option("--directory", selection->directory, "The station's directory")->required();
  CLI::Option_group* group = command.add_option_group("node");
  for (const NodeRole role : {NodeRole::kDevice, NodeRole::kCoordinator}) {
    group->add_option_function<uint32_t>(
        fmt::format("--{}", GetRoleName(role)),
        [selection, role](uint32_t id) {
          selection->node = {role, id};
        },
        fmt::format("The id of a {}", GetRoleName(role)));
  }
  group->require_option(is_node_required ? 1 : 0, 1);
  return selection;
}

CommandRegistration::Action DefineInit(CLI::App& command) {
  struct Arguments {
    std::filesystem::path directory;
    std::vector<std::string> hosts;
    LayoutRequest layout;
    InitOptions options;
  };
  const auto arguments = std::make_shared<Arguments>();
  command.add_option("--directory", arguments->directory, "Directory to create")->required();
  command
      .add_option("--coordinator", arguments->hosts,
                  "DNS name or address of a coordinator; give three to survive the loss of one")
      ->type_name("HOST")
      ->delimiter(',')
      ->required();
  DefineBoardOptions(command, arguments->layout);
  command
      .add_option("--coordinator-option", arguments->options.coordinator_options,
                  "Set a key in every coordinator's configuration")
      ->type_name("KEY=VALUE");
  command
      .add_option("--device-option", arguments->options.device_options,
                  "Set a key in every device's configuration")
      ->type_name("KEY=VALUE");
  return [arguments]() -> Status {
    BoardLayout& layout = arguments->options.spec;
    CODEDLM_ASSIGN_OR_RETURN(layout, ChooseBoardLayout(arguments->layout, arguments->hosts.size()));
    for (const std::string& host : arguments->hosts) {
      arguments->options.spec.coordinators.push_back({.host = host});
    }
    return PrintReport(
        InitializeStation(StationDirectory(arguments->directory), arguments->options));
  };
}

CommandRegistration::Action DefineEnroll(CLI::App& command) {
  return [selection = DefineNodeSelection(command, /*is_node_required=*/false)] {
    return PrintReport(EnrollNodes(StationDirectory(selection->directory), selection->node));
  };
}

CommandRegistration::Action DefineReplace(CLI::App& command) {
  return [selection = DefineNodeSelection(command, /*is_node_required=*/true)] {
    return PrintReport(EnrollReplacement(StationDirectory(selection->directory), *selection->node));
  };
}

const CommandRegistration kInit("init", "Create a station's certificates and configuration",
                                DefineInit);
const CommandRegistration kEnroll(
    "enroll", "Write the directory of one node, or of all nodes, from station.toml", DefineEnroll);
const CommandRegistration kReplace("replace", "Issue new credentials for a swapped board",
                                   DefineReplace);

}  // namespace
}  // namespace codedlm
