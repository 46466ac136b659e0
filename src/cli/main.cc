#include <map>

#include "base/program.h"
#include "base/version.h"
#include "cli/command.h"
#include "cli/literal_arguments.h"

namespace codedlm::cli {
namespace {

int action_exit_code = 0;

struct Command {
  std::string_view description;
  CommandRegistration::Definition define;
};

std::map<std::string_view, Command>& GetCommands() {
  static std::map<std::string_view, Command> commands;
  return commands;
}

// Adds the command at `path`, and its group if `path` has two words.
CLI::App& AddCommand(CLI::App& app, std::string_view path, std::string_view description) {
  const size_t separator = path.find(' ');
  if (separator == std::string_view::npos) {
    return *app.add_subcommand(std::string(path), std::string(description));
  }
  const std::string name(path.substr(0, separator));
  const auto groups = app.get_subcommands([&](CLI::App* group) { return group->check_name(name); });
  CLI::App* group = groups.empty() ? app.add_subcommand(name)->require_subcommand(1) : groups[0];
  const std::string_view verb = path.substr(separator + 1);
  group->description(groups.empty() ? fmt::format("Subcommands: {}", verb)
                                    : fmt::format("{}, {}", group->get_description(), verb));
  return AddCommand(*group, verb, description);
}

Result<int> RunCommandLine(int argument_count, char** arguments) {
  CLI::App app("Verified language model inference on erasure-coded boards", "codedlm");
  app.set_version_flag("--version", std::string(GetVersion()));
  app.require_subcommand(1);
  CommandRegistration::Action selected_action;
  for (const auto& [path, command] : GetCommands()) {
    CLI::App& parser = AddCommand(app, path, command.description);
    parser.callback([&, action = command.define(parser)] { selected_action = action; });
    RequireLiteralValues(parser);
  }
  try {
    app.parse(ProtectArguments(argument_count, arguments));
  } catch (const CLI::ParseError& error) {
    return app.exit(error);
  }
  CODEDLM_RETURN_IF_ERROR(selected_action());
  return action_exit_code;
}

}  // namespace

void SetExitCode(int exit_code) { action_exit_code = exit_code; }

CommandRegistration::CommandRegistration(std::string_view path, std::string_view description,
                                         Definition define) {
  GetCommands().emplace(path, Command{description, define});
}

}  // namespace codedlm::cli

int main(int argument_count, char** arguments) {
  return codedlm::RunProgram(
      [=] { return codedlm::cli::RunCommandLine(argument_count, arguments); });
}
