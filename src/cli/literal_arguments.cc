#include "cli/literal_arguments.h"

#include <fmt/format.h>

#include <charconv>
#include <cmath>
#include <cstdlib>
#include <limits>

namespace codedlm::cli {
namespace {

// Hides a final bracket, an empty value and "++" from CLI11. No argument of a process can contain
// this byte.
constexpr char kLiteralSuffix = '\0';

// Each validator may rewrite `text`, and returns an error message or an empty string.

std::string RemoveLiteralSuffix(std::string& text) {
  if (text.ends_with(kLiteralSuffix)) text.pop_back();
  return {};
}

template <typename Integer>
std::string NormalizeDecimalInteger(std::string& text) {
  Integer value = 0;
  const char* const end = text.data() + text.size();
  const auto [parsed_end, error] = std::from_chars(text.data(), end, value);
  if (error != std::errc() || parsed_end != end) {
    return fmt::format("expected a decimal integer from {} to {}, got '{}'",
                       std::numeric_limits<Integer>::min(), std::numeric_limits<Integer>::max(),
                       text);
  }
  text = std::to_string(value);
  return {};
}

std::string RequireFiniteNumber(std::string& text) {
  const bool is_finite = !text.empty() && std::isfinite(std::strtod(text.c_str(), nullptr));
  return is_finite ? "" : fmt::format("expected a number, got '{}'", text);
}

}  // namespace

std::vector<std::string> ProtectArguments(int argument_count, char** arguments) {
  std::vector<std::string> result;
  for (int index = argument_count - 1; index > 0; --index) {
    std::string& argument = result.emplace_back(arguments[index]);
    if (argument.ends_with(']') || argument.ends_with('=') || argument == "++")
      argument += kLiteralSuffix;
  }
  return result;
}

void RequireLiteralValues(CLI::App& command) {
  for (CLI::App* group : command.get_subcommands({})) RequireLiteralValues(*group);
  for (CLI::Option* option : command.get_options()) {
    if (option->get_expected_max() == 0) continue;  // A flag.
    const std::string type_name = option->get_type_name();
    // The transformation that is added last runs first.
    if (type_name.starts_with("UINT")) option->transform({NormalizeDecimalInteger<uint64_t>, ""});
    if (type_name.starts_with("INT")) option->transform({NormalizeDecimalInteger<int64_t>, ""});
    if (type_name.starts_with("FLOAT")) option->transform({RequireFiniteNumber, ""});
    option->transform({RemoveLiteralSuffix, ""});
  }
}

}  // namespace codedlm::cli
