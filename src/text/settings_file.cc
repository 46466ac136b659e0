#include "text/settings_file.h"

#include <fnmatch.h>

#include <algorithm>

#include "base/file.h"

namespace codedlm::text {

Result<Json> ReadOptionalJsonFile(const std::filesystem::path& path) {
  if (!std::filesystem::exists(path)) return Json();
  CODEDLM_ASSIGN_OR_RETURN(const Bytes bytes, ReadFile(path));
  Result<Json> json = ParseJsonObject(ViewText(bytes));
  CODEDLM_RETURN_IF_ERROR(json.GetStatus().AddContext(path.string()));
  return json;
}

bool IsSet(const Json& value) {
  return !value.empty() && value != false && value != 0 && value != Json("");
}

bool MatchesAnyPattern(const std::string& name, std::string_view patterns) {
  while (!patterns.empty()) {
    const std::string pattern(patterns.substr(0, patterns.find(' ')));
    if (fnmatch(pattern.c_str(), name.c_str(), 0) == 0) return true;
    patterns.remove_prefix(std::min(pattern.size() + 1, patterns.size()));
  }
  return false;
}

Status RefuseUnknownMembers(const Json& object, std::string_view known_names) {
  if (!object.is_object()) return {};
  for (const auto& [name, value] : object.items()) {
    if (!IsSet(value) || MatchesAnyPattern(name, known_names)) continue;
    return MakeError(StatusCode::kInvalidArgument,
                     "the key {} with the value {} is not supported; delete it to import the model "
                     "without it",
                     AbbreviateJson(name), AbbreviateJson(value));
  }
  return {};
}

}  // namespace codedlm::text
