#pragma once

#include <cstdint>
#include <span>

#include "base/bytes.h"
#include "base/digest.h"
#include "base/status.h"

// Each file of a device is a header and then a body. docs/design/device.md specifies the bytes.

namespace codedlm::device {

inline constexpr size_t kFileHeaderBytes = 64;

// Fills the first kFileHeaderBytes of `file`.
void WriteFileHeader(const Digest& body_digest, std::span<uint8_t> file);

// Returns the body of `file`, or kCorruption if its format version or its digest is wrong.
Result<ByteView> CheckFileBody(ByteView file);

}  // namespace codedlm::device
