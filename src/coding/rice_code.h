#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "base/bytes.h"
#include "base/status.h"

// An entropy code for vectors of roughly Gaussian integers with mean 0 and any deviation;
// docs/design/coding.md specifies the bytes. The encoding depends only on the values, not on their
// type or on the instruction set. It ends on a byte boundary, and the reader supplies the value
// count, so encodings can be concatenated. All functions are thread-safe.

namespace codedlm::coding {

// Appends the encoding of `values` to `output`.
void AppendRiceCode(std::span<const int8_t> values, Bytes& output);
void AppendRiceCode(std::span<const int32_t> values, Bytes& output);
void AppendRiceCode(std::span<const int64_t> values, Bytes& output);

// Returns an upper bound on the encoded size of `value_count` values of `width` bits, including the
// sign. AppendRiceCode does not reallocate an `output` that has this much unused capacity.
size_t ComputeRiceSizeBound(size_t value_count, uint32_t width);

struct DecodedRiceCode {
  size_t byte_count = 0;  // The size of the encoding.
  uint32_t width = 0;     // Every value fits this many bits of two's complement.
};

// Fills `values` from the encoding at the start of the untrusted `bytes`. Returns kCorruption, with
// unspecified `values`, if the encoding is truncated or a value does not fit the element type.
// Equal values can have other valid encodings than the one that AppendRiceCode chooses.
Result<DecodedRiceCode> DecodeRiceCode(ByteView bytes, std::span<int8_t> values);
Result<DecodedRiceCode> DecodeRiceCode(ByteView bytes, std::span<int32_t> values);
Result<DecodedRiceCode> DecodeRiceCode(ByteView bytes, std::span<int64_t> values);

}  // namespace codedlm::coding
