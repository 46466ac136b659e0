#pragma once

#include <filesystem>

#include "coordinator/self_check/code_image.h"

// Damage in a file, or in its page cache, survives a restart, and a new CodeImage would take it as
// the expected content. These checks use digests from before the damage. Call them after Capture.

namespace codedlm::coordinator {

// Compares the running program's file with the digest that scripts/stamp-program wrote into it.
Status VerifyProgramStamp();

// Compares each library with the checksum that the file at `record_path` has for its build ID, and
// records the libraries that are new. A damaged or unwritable record is no error.
Status VerifyLibraryChecksums(const CodeImage& image, const std::filesystem::path& record_path);

}  // namespace codedlm::coordinator
