#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <span>

#include "base/bytes.h"
#include "coding/code.h"

namespace codedlm::coding {

// A share as packed integers that have passed ValidatePackedIntegers for the round, or else as its
// values.
struct ShareSource {
  ByteView packed;
  const int32_t* values = nullptr;
};
using SharesByRole = std::array<ShareSource, kMaxDeviceCount>;

// Exact decoding and re-encoding, with a bounded cache of inverse matrices and scratch memory.
// Use one per thread; any number of collectors can share it.
//
// A `segment_stride` other than 0 is the distance between the segments of `result`, which lets a
// tile be decoded in its position within a longer result.
class Decoder {
 public:
  explicit Decoder(const Code& code);
  ~Decoder();

  const Code& GetCode() const;

  // Writes to `result` the only int32 result that agrees with k of `roles`, preferring plain roles,
  // and returns all of `roles` whose shares equal its encoding. Returns 0, and leaves `result`
  // unspecified, if those k shares decode to no int32 result. `roles` must have k or more members.
  RoleMask DecodeResult(const RoundShape& shape, const SharesByRole& shares, RoleMask roles,
                        std::span<int32_t> result, size_t segment_stride = 0);

  // Returns those of `roles` whose shares equal the encoding of `result`.
  RoleMask FindConsistentRoles(const RoundShape& shape, const SharesByRole& shares, RoleMask roles,
                               std::span<const int32_t> result, size_t segment_stride = 0);

  // Returns the packed encoding of `result` for `role`.
  Bytes EncodeShare(const RoundShape& shape, std::span<const int32_t> result, uint32_t role,
                    size_t segment_stride = 0);

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace codedlm::coding
