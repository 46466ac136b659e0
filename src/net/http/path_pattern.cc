#include "net/http/path_pattern.h"

#include "base/percent_escapes.h"

namespace codedlm::net {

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
