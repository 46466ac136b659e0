#include "net/http/path_pattern.h"

#include <charconv>
#include <cstdint>

namespace codedlm::net {
namespace {

// A "%" that starts no valid escape stays as it is.
std::string DecodePercentEscapes(std::string_view text) {
  std::string decoded;
  while (!text.empty()) {
    uint8_t byte = 0;
    const bool is_escape =
        text.size() >= 3 && text.front() == '%' &&
        std::from_chars(&text[1], text.data() + 3, byte, 16).ptr == text.data() + 3;
    decoded += is_escape ? static_cast<char>(byte) : text.front();
    text.remove_prefix(is_escape ? 3 : 1);
  }
  return decoded;
}

}  // namespace

std::optional<std::string> MatchPath(std::string_view pattern, std::string_view path) {
  const size_t offset = pattern.find('*');
  if (offset == std::string_view::npos) {
    return pattern == path ? std::optional<std::string>("") : std::nullopt;
  }
  if (!path.starts_with(pattern.substr(0, offset))) return std::nullopt;
  const std::string_view rest = path.substr(offset);
  const std::string_view argument = pattern.ends_with("**") ? rest : rest.substr(0, rest.find('/'));
  if (argument.empty() || rest.substr(argument.size()) != pattern.substr(pattern.rfind('*') + 1)) {
    return std::nullopt;
  }
  return DecodePercentEscapes(argument);
}

}  // namespace codedlm::net
