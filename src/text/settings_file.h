#pragma once

#include <filesystem>
#include <string_view>

#include "base/json.h"
#include "base/status.h"

// Helpers for the JSON files of a Hugging Face directory.

namespace codedlm::text {

// Returns null if the file does not exist.
Result<Json> ReadOptionalJsonFile(const std::filesystem::path& path);

// Returns false for null, false, 0, and an empty string, array or object.
bool IsSet(const Json& value);

// Returns whether `name` matches one of the space-separated shell `patterns`.
bool MatchesAnyPattern(const std::string& name, std::string_view patterns);

// Fails with the name of the first member of `object` that is set and matches none of the
// space-separated shell patterns in `known_names`.
Status RefuseUnknownMembers(const Json& object, std::string_view known_names);

}  // namespace codedlm::text
