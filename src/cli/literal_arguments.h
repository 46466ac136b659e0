#pragma once

#include <CLI/CLI.hpp>
#include <string>
#include <vector>

// CLI11 splits "[a,b]" into a list, reads "010" as octal and "" as 0, and wraps "-1" around. Used
// together, these two functions give each option the value that the user typed.
namespace codedlm::cli {

// Returns the arguments after the program's name, in the reverse order that CLI::App::parse takes.
std::vector<std::string> ProtectArguments(int argument_count, char** arguments);

// Makes the options of `command` take the result of ProtectArguments, and only decimal integers.
void RequireLiteralValues(CLI::App& command);

}  // namespace codedlm::cli
