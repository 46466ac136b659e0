#include "coding/decoder.h"

#include <algorithm>
#include <optional>
#include <unordered_map>

#include "coding/decoding_matrix.h"
#include "coding/packed_group.h"
#include "coding/simd.h"
#include "coding/tile_decoder.h"

// What the TileDecoder declines is decoded in stripes.
// A *stripe* is one packed group of every share, so all of its values stay in the L1 cache. A
// stripe is decoded in 32-bit lanes first. The lanes wrap around, so the outcome stands only if its
// encoding is shown to equal the basis's shares: by the MDS property no other integers have that
// encoding. Otherwise the stripe is decoded again in 64-bit lanes.

namespace codedlm::coding {
namespace {

// Bounds the cache of decoding matrices to about 3 MB. All 3,003 of the (14, 8) code fit.
constexpr size_t kMaxCachedCoefficientCount = size_t{1} << 18;

// Values by role, then a row for re-encoded values.
template <typename T>
class StripeRows {
 public:
  using Unsigned = std::make_unsigned_t<T>;

  explicit StripeRows(const Code& code)
      : values_((code.GetDeviceCount() + 1) * kRowStride),
        generator_(code.GetDeviceCount() * code.GetDataShardCount()),
        segment_count_(code.GetDataShardCount()),
        encoded_row_(code.GetDeviceCount()) {
    for (uint32_t role = 0; role < code.GetDeviceCount(); ++role) {
      std::ranges::copy(code.GetGeneratorRow(role), &generator_[role * segment_count_]);
    }
    for (uint32_t row = 0; row <= encoded_row_; ++row) rows_[row] = &values_[row * kRowStride];
  }

  T* GetRow(uint32_t role) { return rows_[role]; }

  // Makes the rows of the plain roles alias memory of the caller, or again this object's own.
  void BindSegments(T* first_segment, size_t stride) {
    for (uint32_t row = 0; row < segment_count_; ++row) rows_[row] = first_segment + row * stride;
  }
  void UnbindSegments() { BindSegments(values_.data(), kRowStride); }

  // Sets row `target` to the combination of the rows of `roles`.
  void CombineRows(std::span<const Unsigned> coefficients, RoleMask roles, size_t count,
                   uint32_t target) {
    std::array<const Unsigned*, kMaxDeviceCount> inputs;
    size_t input_count = 0;
    ForEachSlot(roles, [&](uint32_t role) { inputs[input_count++] = GetUnsignedRow(role); });
    CombineLinearly(coefficients, inputs.data(), count, GetUnsignedRow(target));
  }

  // Returns the encoding of the segments, which are the rows of the plain roles.
  const T* EncodeRole(uint32_t role, size_t count) {
    CombineRows(std::span(generator_).subspan(role * segment_count_, segment_count_),
                UINT32_MAX >> (32 - segment_count_), count, encoded_row_);
    return GetRow(encoded_row_);
  }

  T* GetScratchRow() { return GetRow(encoded_row_); }

 private:
  // The extra cache line keeps equal columns of different rows out of one cache set.
  static constexpr size_t kRowStride = kGroupValueCount + 64 / sizeof(T);

  Unsigned* GetUnsignedRow(uint32_t role) { return reinterpret_cast<Unsigned*>(GetRow(role)); }

  Buffer<T> values_;
  std::array<T*, kMaxDeviceCount + 1> rows_{};
  std::vector<Unsigned> generator_;
  uint32_t segment_count_;
  uint32_t encoded_row_;
};

template <typename Left, typename Right>
bool AreValuesEqual(const Left* left, const Right* right, size_t count) {
  return kernels::RunVectorized([=] {
    std::common_type_t<Left, Right> difference = 0;
    for (size_t i = 0; i < count; ++i) difference |= left[i] ^ right[i];
    return difference == 0;
  });
}

// The outcome of recovering segments.
struct Recovery {
  uint32_t width = 0;
  bool has_remainder = false;  // Whether the shift dropped a set bit.
};

template <typename T>
void ShiftValues(T* values, size_t count, uint32_t shift, Recovery& recovery) {
  kernels::RunVectorized([=, &recovery] {
    std::make_unsigned_t<T> bits = 0;
    for (size_t i = 0; i < count; ++i) {
      bits |= values[i];
      values[i] >>= shift;
    }
    recovery.has_remainder |= bits != bits >> shift << shift;
    recovery.width = std::max(recovery.width, ComputeWidth(values, count));
  });
}

// Returns the lowest `count` roles of `roles`.
RoleMask SelectLowestRoles(RoleMask roles, uint32_t count) {
  RoleMask rest = roles;
  for (uint32_t i = 0; i < count; ++i) rest &= rest - 1;
  return roles ^ rest;
}

}  // namespace

class Decoder::Implementation {
 public:
  explicit Implementation(const Code& code)
      : code_(code),
        segment_count_(code.GetDataShardCount()),
        plain_roles_(SelectLowestRoles(code.GetAllSlots(), segment_count_)),
        max_narrow_width_(32 - std::bit_width(code.GetLargestRowNorm())),
        narrow_(code),
        wide_(code) {}

  const Code& GetCode() const { return code_; }

  RoleMask DecodeResult(const RoundShape& shape, const SharesByRole& shares, RoleMask roles,
                        std::span<int32_t> result, size_t segment_stride) {
    const RoleMask basis = SelectLowestRoles(roles, segment_count_);
    const DecodingMatrix& matrix = GetDecodingMatrix(basis);
    SetStride(shape, result.size(), segment_stride);
    if (TileDecoder(code_, shape, shares, stride_)
            .DecodeResult(basis, matrix, max_narrow_width_, result.data())) {
      return basis | FindConsistentRoles(shape, shares, roles & ~basis, result, segment_stride);
    }
    for (StartStripes(shape, shares); stripe_count_ > 0; AdvanceStripe(roles)) {
      const bool is_in_place = BindResult(result.data());
      ReadWidths(basis);
      if (!DecodeStripe<int32_t>(matrix, basis) && !DecodeStripe<int64_t>(matrix, basis)) return 0;
      roles = basis | CompareStripe(roles & ~basis);
      if (is_in_place) continue;
      ForEachRun(plain_roles_, [&](int32_t* values, size_t result_index, size_t count) {
        CopyShortRun(values, count, &result[result_index]);
      });
    }
    return roles;
  }

  RoleMask FindConsistentRoles(const RoundShape& shape, const SharesByRole& shares, RoleMask roles,
                               std::span<const int32_t> result, size_t segment_stride) {
    if (roles == 0) return 0;
    SetStride(shape, result.size(), segment_stride);
    const std::optional<RoleMask> consistent_roles =
        TileDecoder(code_, shape, shares, stride_)
            .FindConsistentRoles(roles, max_narrow_width_, result.data());
    if (consistent_roles) return *consistent_roles;
    for (StartStripes(shape, shares); stripe_count_ > 0 && roles != 0; AdvanceStripe(roles)) {
      LoadSegments(result, roles);
      roles = CompareStripe(roles);
    }
    return roles;
  }

  Bytes EncodeShare(const RoundShape& shape, std::span<const int32_t> result, uint32_t role,
                    size_t segment_stride) {
    Bytes share;
    share.reserve(ComputePackedSizeBound(shape.GetShareValueCount(), kMaxShareWidth));
    SetStride(shape, result.size(), segment_stride);
    for (StartStripes(shape, {}); stripe_count_ > 0; AdvanceStripe(0)) {
      LoadSegments(result, MakeSlotMask(role));
      if (!code_.IsParityRole(role)) {
        AppendGroup({narrow_.GetRow(role), stripe_count_}, share);
      } else if (is_stripe_wide_) {
        AppendGroup({wide_.EncodeRole(role, padded_count_), stripe_count_}, share);
      } else {
        AppendGroup({narrow_.EncodeRole(role, padded_count_), stripe_count_}, share);
      }
    }
    return share;
  }

 private:
  const DecodingMatrix& GetDecodingMatrix(RoleMask basis) {
    if (const auto entry = matrices_.find(basis); entry != matrices_.end()) return entry->second;
    if (cached_coefficient_count_ > kMaxCachedCoefficientCount) {
      matrices_.clear();
      cached_coefficient_count_ = 0;
    }
    const DecodingMatrix& matrix = matrices_[basis] = ComputeDecodingMatrix(code_, basis);
    cached_coefficient_count_ += matrix.coefficients.size();
    return matrix;
  }

  void SetStride(const RoundShape& shape, size_t result_size, size_t segment_stride) {
    stride_ = segment_stride == 0 ? shape.segment_length : segment_stride;
    CODEDLM_CHECK(result_size + stride_ >=
                  shape.vector_count * segment_count_ * stride_ + shape.segment_length);
  }

  void StartStripes(const RoundShape& shape, const SharesByRole& shares) {
    shape_ = shape;
    for (uint32_t role = 0; role < code_.GetDeviceCount(); ++role) {
      groups_[role] = shares[role].packed.data();
      values_[role] = shares[role].values;
    }
    SelectStripe(0);
  }

  void AdvanceStripe(RoleMask roles) {
    ForEachSlot(roles, [&](uint32_t role) {
      if (values_[role] == nullptr) groups_[role] += GetGroupSize(stripe_count_, *groups_[role]);
    });
    SelectStripe(stripe_begin_ + stripe_count_);
  }

  // Makes widths_ valid for `roles`.
  void ReadWidths(RoleMask roles) {
    kernels::RunVectorized([&, count = stripe_count_] {
      ForEachSlot(roles, [&](uint32_t role) {
        widths_[role] = values_[role] == nullptr
                            ? *groups_[role]
                            : ComputeWidth(values_[role] + stripe_begin_, count);
      });
    });
  }

  template <typename T>
  void LoadGroup(uint32_t role, T* row) const {
    if (values_[role] == nullptr) return UnpackGroup(groups_[role], stripe_count_, row);
    std::fill(std::copy_n(values_[role] + stripe_begin_, stripe_count_, row), row + padded_count_,
              0);
  }

  void SelectStripe(size_t begin) {
    stripe_begin_ = begin;
    stripe_count_ = std::min(kGroupValueCount, shape_.GetShareValueCount() - begin);
    padded_count_ = RoundUp(stripe_count_, kCombineStep);
  }

  // If the stripe has no padding and lies within one vector, makes the narrow rows of the plain
  // roles alias `result`, which saves copying them. Returns whether it did.
  bool BindResult(int32_t* result) {
    const size_t length = shape_.segment_length;
    const size_t offset = stripe_begin_ % length;
    if (stripe_count_ != padded_count_ || offset + stripe_count_ > length) {
      narrow_.UnbindSegments();
      return false;
    }
    narrow_.BindSegments(result + stripe_begin_ / length * segment_count_ * stride_ + offset,
                         stride_);
    return true;
  }

  // Calls `visit(stripe values, index in the result, count)` for each run of the narrow rows of
  // `segments` that is contiguous in the result.
  template <typename Visitor>
  void ForEachRun(RoleMask segments, Visitor visit) {
    kernels::RunVectorized([&, length = size_t{shape_.segment_length}, stripe_count = stripe_count_,
                            stride = stride_] {
      size_t offset = stripe_begin_ % length;
      size_t vector_begin = stripe_begin_ / length * segment_count_ * stride;
      for (size_t begin = 0; begin < stripe_count; vector_begin += stride * segment_count_) {
        const size_t count = std::min(length - offset, stripe_count - begin);
        ForEachSlot(segments, [&](uint32_t segment) {
          visit(narrow_.GetRow(segment) + begin, vector_begin + segment * stride + offset, count);
        });
        begin += count;
        offset = 0;
      }
    });
  }

  // The following functions leave the stripe's segments in the narrow rows of the plain roles. If
  // re-encoding them could overflow int32, is_stripe_wide_ is set and the wide rows hold them too.

  // Loads those segments of `result` that the encodings of `roles` depend on.
  void LoadSegments(std::span<const int32_t> result, RoleMask roles) {
    const bool has_parity = (roles & ~plain_roles_) != 0;
    const RoleMask segments = has_parity ? plain_roles_ : roles;
    // Comparing and encoding never write to the rows of the plain roles.
    if (!BindResult(const_cast<int32_t*>(result.data()))) {
      ForEachRun(segments, [&](int32_t* values, size_t result_index, size_t count) {
        CopyShortRun(&result[result_index], count, values);
      });
      ForEachSlot(segments, [&](uint32_t segment) {
        std::fill(narrow_.GetRow(segment) + stripe_count_, narrow_.GetRow(segment) + padded_count_,
                  0);
      });
    }
    is_stripe_wide_ = has_parity && ComputeSegmentWidth(narrow_, segments) > max_narrow_width_;
    if (!is_stripe_wide_) return;
    ForEachSlot(segments, [&](uint32_t segment) {
      ConvertValues(narrow_.GetRow(segment), padded_count_, wide_.GetRow(segment));
    });
  }

  // Returns false if lanes of type T give no segments that reproduce the shares of `basis`.
  template <typename T>
  bool DecodeStripe(const DecodingMatrix& matrix, RoleMask basis) {
    is_stripe_wide_ = sizeof(T) > sizeof(int32_t);
    const uint32_t max_segment_width = is_stripe_wide_ ? 32 : max_narrow_width_;
    if (!is_stripe_wide_ && (matrix.shift >= 32 || FindLargestWidth(basis) > 32 ||
                             FindLargestWidth(basis & plain_roles_) > max_segment_width)) {
      return false;
    }
    StripeRows<T>& rows = GetRows<T>();
    ForEachSlot(basis, [&](uint32_t role) { LoadGroup(role, rows.GetRow(role)); });
    const Recovery recovery = RecoverSegments<T>(matrix, basis);
    if (recovery.has_remainder || recovery.width > max_segment_width) return false;
    if (is_stripe_wide_ && ComputeSegmentWidth(rows, basis & plain_roles_) > 32) return false;
    // Without a remainder, the encoding is congruent to the shares modulo 2^(lane bits - shift).
    // If both sides are narrower than that, they are equal.
    const uint32_t segment_width = std::max(recovery.width, FindLargestWidth(basis & plain_roles_));
    const uint32_t share_width =
        std::max(segment_width + (32 - max_narrow_width_), FindLargestWidth(basis));
    const bool is_proven = share_width + matrix.shift <= 8 * sizeof(T);
    for (RoleMask rest = is_proven ? 0 : basis & ~plain_roles_; rest != 0; rest &= rest - 1) {
      if (!IsParityRowConsistent(rows, std::countr_zero(rest))) return false;
    }
    if (is_stripe_wide_) {
      ForEachSlot(plain_roles_, [&](uint32_t segment) {
        ConvertValues(rows.GetRow(segment), padded_count_, narrow_.GetRow(segment));
      });
    }
    return true;
  }

  // Computes the segments that `basis` lacks.
  template <typename T>
  Recovery RecoverSegments(const DecodingMatrix& matrix, RoleMask basis) {
    StripeRows<T>& rows = GetRows<T>();
    const uint64_t* coefficients = matrix.coefficients.data();
    Recovery recovery;
    ForEachSlot(plain_roles_ & ~basis, [&](uint32_t segment) {
      std::array<std::make_unsigned_t<T>, kMaxDeviceCount> truncated;
      std::copy_n(coefficients, segment_count_, truncated.begin());
      rows.CombineRows({truncated.data(), segment_count_}, basis, padded_count_, segment);
      ShiftValues(rows.GetRow(segment), padded_count_, matrix.shift, recovery);
      coefficients += segment_count_;
    });
    return recovery;
  }

  // Returns those of `roles` whose groups equal the encoding of the segments.
  RoleMask CompareStripe(RoleMask roles) {
    RoleMask consistent_roles = 0;
    ForEachSlot(roles, [&](uint32_t role) {
      if (IsGroupConsistent(role)) consistent_roles |= MakeSlotMask(role);
    });
    return consistent_roles;
  }

  bool IsGroupConsistent(uint32_t role) {
    if (code_.IsParityRole(role) && is_stripe_wide_) {
      return DoesGroupEqual(role, wide_.EncodeRole(role, padded_count_), wide_.GetRow(role));
    }
    const bool is_parity = code_.IsParityRole(role);
    const int32_t* expected =
        is_parity ? narrow_.EncodeRole(role, padded_count_) : narrow_.GetRow(role);
    // A group can be wider than its values require, so its width alone does not make it wrong.
    if (values_[role] == nullptr && *groups_[role] > 32) {
      return DoesGroupEqual(role, expected, wide_.GetScratchRow());
    }
    return DoesGroupEqual(role, expected,
                          is_parity ? narrow_.GetRow(role) : narrow_.GetScratchRow());
  }

  template <typename Expected, typename T>
  bool DoesGroupEqual(uint32_t role, const Expected* expected, T* scratch) {
    LoadGroup(role, scratch);
    return AreValuesEqual(expected, scratch, padded_count_);
  }

  template <typename T>
  bool IsParityRowConsistent(StripeRows<T>& rows, uint32_t role) {
    return AreValuesEqual(rows.EncodeRole(role, padded_count_), rows.GetRow(role), padded_count_);
  }

  template <typename T>
  uint32_t ComputeSegmentWidth(StripeRows<T>& rows, RoleMask segments) const {
    return kernels::RunVectorized([&, count = padded_count_] {
      uint32_t width = 0;
      ForEachSlot(segments, [&](uint32_t segment) {
        width = std::max(width, ComputeWidth(rows.GetRow(segment), count));
      });
      return width;
    });
  }

  uint32_t FindLargestWidth(RoleMask roles) const {
    uint8_t width = 0;
    ForEachSlot(roles, [&](uint32_t role) { width = std::max(width, widths_[role]); });
    return width;
  }

  template <typename T>
  StripeRows<T>& GetRows() {
    return std::get<StripeRows<T>&>(std::tie(narrow_, wide_));
  }

  const Code code_;
  const uint32_t segment_count_;
  const RoleMask plain_roles_;
  // Encoding segments of at most this width cannot overflow int32.
  const uint32_t max_narrow_width_;
  std::unordered_map<RoleMask, DecodingMatrix> matrices_;
  size_t cached_coefficient_count_ = 0;

  // The current stripe.
  RoundShape shape_;
  std::array<const uint8_t*, kMaxDeviceCount> groups_{};  // By role.
  std::array<const int32_t*, kMaxDeviceCount> values_{};  // By role; null for a packed share.
  std::array<uint8_t, kMaxDeviceCount> widths_{};         // By role.
  size_t stride_ = 0;
  size_t stripe_begin_ = 0;
  size_t stripe_count_ = 0;
  size_t padded_count_ = 0;  // Rows are zero from stripe_count_ up to here.
  bool is_stripe_wide_ = false;
  StripeRows<int32_t> narrow_;
  StripeRows<int64_t> wide_;
};

Decoder::Decoder(const Code& code) : implementation_(std::make_unique<Implementation>(code)) {}

Decoder::~Decoder() = default;

const Code& Decoder::GetCode() const { return implementation_->GetCode(); }

RoleMask Decoder::DecodeResult(const RoundShape& shape, const SharesByRole& shares, RoleMask roles,
                               std::span<int32_t> result, size_t segment_stride) {
  return implementation_->DecodeResult(shape, shares, roles, result, segment_stride);
}

RoleMask Decoder::FindConsistentRoles(const RoundShape& shape, const SharesByRole& shares,
                                      RoleMask roles, std::span<const int32_t> result,
                                      size_t segment_stride) {
  return implementation_->FindConsistentRoles(shape, shares, roles, result, segment_stride);
}

Bytes Decoder::EncodeShare(const RoundShape& shape, std::span<const int32_t> result, uint32_t role,
                           size_t segment_stride) {
  return implementation_->EncodeShare(shape, result, role, segment_stride);
}

}  // namespace codedlm::coding
