#include "coding/tile_decoder.h"

#include <array>
#include <bit>

#include "coding/simd.h"

namespace codedlm::coding {
namespace {

constexpr size_t kLengthMultiple = 16;

// Some consecutive values of a share or a segment, modulo 2^32.
template <size_t kBytes, size_t kVectorCount>
struct ValueBlock {
  using Values = Vector<uint32_t, kBytes>;
  static constexpr size_t kLaneCount = kBytes / sizeof(uint32_t);

  static ValueBlock LoadValues(const int32_t* source) {
    ValueBlock block;
    for (size_t i = 0; i < kVectorCount; ++i) {
      block.vectors[i] = LoadUnaligned<Values>(source + i * kLaneCount);
    }
    return block;
  }

  void StoreValues(int32_t* destination) const {
    for (size_t i = 0; i < kVectorCount; ++i) {
      StoreUnaligned(vectors[i], destination + i * kLaneCount);
    }
  }

  void AddMultiple(const int32_t* source, uint32_t factor) {
    for (size_t i = 0; i < kVectorCount; ++i) {
      vectors[i] += LoadUnaligned<Values>(source + i * kLaneCount) * factor;
    }
  }

  void ShiftRight(uint32_t shift) {
    for (Values& values : vectors) {
      values = std::bit_cast<Values>(std::bit_cast<Vector<int32_t, kBytes>>(values) >> shift);
    }
  }

  // Sets those of `bits` that are set in any value plus `addend`.
  void CollectBits(Values addend, Values& bits) const {
    for (const Values values : vectors) bits |= values + addend;
  }

  std::array<Values, kVectorCount> vectors;
};

template <typename Values>
uint32_t JoinBits(Values bits) {
  uint64_t words = 0;
  for (size_t i = 0; i < sizeof(bits) / sizeof(words); ++i) {
    words |= std::bit_cast<Vector<uint64_t, sizeof(bits)>>(bits)[i];
  }
  return static_cast<uint32_t>(words | words >> 32);
}

// Tells whether all values fit `width` bits of two's complement. `width` is from 1 to 31.
template <size_t kBytes>
class WidthCheck {
 public:
  explicit WidthCheck(uint32_t width) : width_(width) { bias_ += uint32_t{1} << (width - 1); }

  void AddValues(const auto& block) { block.CollectBits(bias_, bits_); }
  bool DoValuesFit() const { return JoinBits(bits_) >> width_ == 0; }

 private:
  uint32_t width_;
  Vector<uint32_t, kBytes> bias_ = {};
  Vector<uint32_t, kBytes> bits_ = {};
};

// Calls function<block type>(offset in a share, offset in the result) for all values of `shape`.
template <size_t kBytes>
void ForEachBlock(RoundShape shape, size_t vector_stride, const auto& function) {
  constexpr size_t kLaneCount = kBytes / sizeof(uint32_t);
  const size_t length = shape.segment_length;
  for (size_t vector = 0; vector < shape.vector_count; ++vector) {
    size_t offset = 0;
    const auto visit_blocks = [&]<size_t kSize>() {
      for (; offset + kSize <= length; offset += kSize) {
        function.template operator()<ValueBlock<kBytes, kSize / kLaneCount>>(
            vector * length + offset, vector * vector_stride + offset);
      }
    };
    visit_blocks.template operator()<std::min<size_t>(8 * kLaneCount, 64)>();
    visit_blocks.template operator()<kLengthMultiple>();
  }
}

}  // namespace

bool TileDecoder::AreSharesSupported(RoleMask roles) const {
  bool is_supported = shape_.segment_length % kLengthMultiple == 0;
  ForEachSlot(roles, [&](uint32_t role) { is_supported &= shares_[role].values != nullptr; });
  return is_supported;
}

// Without a remainder, the result's encoding is congruent to the shares modulo 2^(32 - shift). If
// both have fewer bits than that, they are equal.
bool TileDecoder::DecodeResult(RoleMask basis, const DecodingMatrix& matrix, uint32_t max_width,
                               int32_t* result) const {
  const uint32_t shift = matrix.shift;
  if (shift >= max_width || !AreSharesSupported(basis)) return false;
  const size_t segment_count = code_.GetDataShardCount();
  const RoleMask plain_roles = UINT32_MAX >> (32 - segment_count);
  std::array<const int32_t*, kMaxDeviceCount> inputs;
  size_t input_count = 0;
  ForEachSlot(basis, [&](uint32_t role) { inputs[input_count++] = shares_[role].values; });

  return RunWithVectorWidth(
      [=, &inputs, shape = shape_, stride = segment_stride_,
       coefficients = matrix.coefficients.data()]<size_t kBytes>(VectorWidth<kBytes>) {
        WidthCheck<kBytes> segments(max_width - shift);
        WidthCheck<kBytes> parity(31 - shift);
        Vector<uint32_t, kBytes> sum_bits = {};
        ForEachBlock<kBytes>(
            shape, segment_count * stride,
            [&]<typename Block>(size_t share_offset, size_t result_offset) {
              size_t input = 0;
              ForEachSlot(basis & plain_roles, [&](uint32_t segment) {
                const Block block = Block::LoadValues(inputs[input++] + share_offset);
                segments.AddValues(block);
                block.StoreValues(result + result_offset + segment * stride);
              });
              const uint64_t* row = coefficients;
              // There is one parity share for each missing segment.
              ForEachSlot(~basis & plain_roles, [&](uint32_t segment) {
                parity.AddValues(Block::LoadValues(inputs[input++] + share_offset));
                Block sums = {};
                for (size_t i = 0; i < segment_count; ++i) {
                  sums.AddMultiple(inputs[i] + share_offset, static_cast<uint32_t>(*row++));
                }
                sums.CollectBits(typename Block::Values{}, sum_bits);
                sums.ShiftRight(shift);
                segments.AddValues(sums);
                sums.StoreValues(result + result_offset + segment * stride);
              });
            });
        const bool has_remainder = JoinBits(sum_bits) % (uint32_t{1} << shift) != 0;
        return !has_remainder && segments.DoValuesFit() && parity.DoValuesFit();
      });
}

std::optional<RoleMask> TileDecoder::FindConsistentRoles(RoleMask roles, uint32_t max_width,
                                                         const int32_t* result) const {
  if (!AreSharesSupported(roles)) return std::nullopt;
  const size_t segment_count = code_.GetDataShardCount();
  return RunWithVectorWidth([=, &code = code_, &shares = shares_, shape = shape_,
                             stride = segment_stride_]<size_t kBytes>(VectorWidth<kBytes>) {
    WidthCheck<kBytes> segments(max_width);
    RoleMask consistent_roles = 0;
    bool is_width_known = false;
    ForEachSlot(roles, [&](uint32_t role) {
      const int8_t* const factors = code.GetGeneratorRow(role).data();
      const bool is_parity = code.IsParityRole(role);
      Vector<uint32_t, kBytes> difference_bits = {};
      ForEachBlock<kBytes>(
          shape, segment_count * stride,
          [&]<typename Block>(size_t share_offset, size_t result_offset) {
            Block differences = Block::LoadValues(shares[role].values + share_offset);
            for (size_t i = is_parity ? 0 : role; i < (is_parity ? segment_count : role + 1); ++i) {
              const int32_t* const segment = result + result_offset + i * stride;
              differences.AddMultiple(segment, static_cast<uint32_t>(-factors[i]));
              if (is_parity && !is_width_known) segments.AddValues(Block::LoadValues(segment));
            }
            differences.CollectBits(typename Block::Values{}, difference_bits);
          });
      is_width_known = is_parity;  // The parity roles come last.
      if (JoinBits(difference_bits) == 0) consistent_roles |= MakeSlotMask(role);
    });
    return segments.DoValuesFit() ? std::optional(consistent_roles) : std::nullopt;
  });
}

}  // namespace codedlm::coding
