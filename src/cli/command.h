#pragma once

#include <CLI/CLI.hpp>
#include <algorithm>
#include <functional>
#include <string_view>

#include "base/status.h"

namespace codedlm::cli {

// Defines a command at namespace scope. `define` declares the command's options and returns its
// action; an action's error is printed and gives exit code 1. `path` is one or two words, such as
// "up" or "model generate".
class CommandRegistration {
 public:
  using Action = std::function<Status()>;
  using Definition = Action (*)(CLI::App& command);

  CommandRegistration(std::string_view path, std::string_view description, Definition define);
};

// Returns whether the option `name` of a parsed `command` was typed, not taken from a variable.
inline bool IsOnCommandLine(const CLI::App& command, const std::string& name) {
  return std::ranges::count(command.parse_order(), command.get_option(name)) > 0;
}

// Sets the exit code of an action that returns no error; the default is 0.
void SetExitCode(int exit_code);

}  // namespace codedlm::cli
