#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>

#include "coding/decoder.h"
#include "coding/decoding_matrix.h"

namespace codedlm::coding {

// The Decoder's path for the usual tile of a weight round. It reads each share once, in place, and
// keeps its sums in registers. It declines shares that are packed, segments whose length is no
// multiple of 16, and values that 32-bit lanes may not hold. Thread-safe.
class TileDecoder {
 public:
  // The arguments are those of the Decoder, and must outlive this object.
  TileDecoder(const Code& code, const RoundShape& shape, const SharesByRole& shares,
              size_t segment_stride)
      : code_(code), shape_(shape), shares_(shares), segment_stride_(segment_stride) {}

  // Writes the result whose encoding equals the shares of `basis`, which has k roles. Returns
  // false, with an unspecified `result`, if it declines or there is no such result. Encoding
  // segments of `max_width` bits must not overflow int32.
  bool DecodeResult(RoleMask basis, const DecodingMatrix& matrix, uint32_t max_width,
                    int32_t* result) const;
  // Returns those of `roles` whose shares equal the encoding of `result`, or nothing if it
  // declines.
  std::optional<RoleMask> FindConsistentRoles(RoleMask roles, uint32_t max_width,
                                              const int32_t* result) const;

 private:
  bool AreSharesSupported(RoleMask roles) const;

  const Code& code_;
  const RoundShape& shape_;
  const SharesByRole& shares_;
  size_t segment_stride_;
};

}  // namespace codedlm::coding
