#pragma once

#include <filesystem>

#include "base/file.h"
#include "base/status.h"

namespace codedlm::model {

// Creates `directory`, and excludes other imports and generations from it until the result is
// closed, because all use the same temporary names. Returns kConflict if one is running.
Result<File> LockModelDirectory(const std::filesystem::path& directory);

}  // namespace codedlm::model
