#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "base/bytes.h"
#include "base/status.h"

// The bit-packed form in which shares travel and cache shares are stored; docs/design/coding.md
// specifies the bytes. Values are cut into groups, each stored at the width of its widest value.
// The bytes depend only on the values, and the reader supplies the value count. Packings of whole
// groups concatenate to the packing of the concatenated values.

namespace codedlm::coding {

inline constexpr size_t kGroupValueCount = 512;

// Appends the packing of `values` to `output`.
void AppendPackedIntegers(std::span<const int32_t> values, Bytes& output);
void AppendPackedIntegers(std::span<const int64_t> values, Bytes& output);

Bytes PackIntegers(std::span<const int32_t> values);
Bytes PackIntegers(std::span<const int64_t> values);

// Returns the largest size of `value_count` packed values of `width` bits, including the sign.
size_t ComputePackedSizeBound(size_t value_count, uint32_t width = 64);

// Checks that the untrusted `bytes` are exactly `value_count` packed values, reading one byte per
// group. Returns the largest width in bits, or kCorruption.
Result<uint32_t> ValidatePackedIntegers(ByteView bytes, size_t value_count);

// Validates the untrusted `bytes` and returns their values.
Result<Buffer<int64_t>> UnpackIntegers(ByteView bytes, size_t value_count);

}  // namespace codedlm::coding
