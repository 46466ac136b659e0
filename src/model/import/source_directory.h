#pragma once

#include <filesystem>

#include "base/status.h"

namespace codedlm::model {

// Refuses the common downloads that are not a complete Hugging Face model directory: GGUF files, a
// directory of the Hugging Face cache above the snapshot, Git LFS pointers and dangling symbolic
// links. The error names the cause and the remedy.
Status CheckSourceDirectory(const std::filesystem::path& directory);

bool IsGitLfsPointer(const std::filesystem::path& path);

}  // namespace codedlm::model
