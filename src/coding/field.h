#pragma once

#include <cstdint>

namespace codedlm::coding {

// An integer modulo the prime 2^61 - 1, in which all secret checks are computed.
class FieldElement {
 public:
  static constexpr int kBits = 61;
  static constexpr uint64_t kModulus = (uint64_t{1} << kBits) - 1;

  constexpr FieldElement() = default;

  static constexpr FieldElement FromUnsigned(uint64_t value) {
    return ReduceOnce((value & kModulus) + (value >> kBits));
  }
  static constexpr FieldElement FromSigned(int64_t value) {
    // 2^64 is congruent to 8.
    return FromUnsigned(static_cast<uint64_t>(value)) - FieldElement(value < 0 ? 8 : 0);
  }

  // Returns the representative in [0, kModulus).
  constexpr uint64_t GetValue() const { return value_; }
  constexpr bool IsZero() const { return value_ == 0; }

  // Requires exponent < kBits. Since 2^61 is congruent to 1, this rotates the bits.
  constexpr FieldElement MultiplyByPowerOfTwo(uint32_t exponent) const {
    return FieldElement((value_ << exponent & kModulus) | value_ >> (kBits - exponent));
  }

  friend constexpr FieldElement operator+(FieldElement left, FieldElement right) {
    return ReduceOnce(left.value_ + right.value_);
  }
  friend constexpr FieldElement operator-(FieldElement left, FieldElement right) {
    return ReduceOnce(left.value_ + kModulus - right.value_);
  }
  friend constexpr FieldElement operator*(FieldElement left, FieldElement right) {
    const __uint128_t product = static_cast<__uint128_t>(left.value_) * right.value_;
    return ReduceOnce((static_cast<uint64_t>(product) & kModulus) +
                      static_cast<uint64_t>(product >> kBits));
  }
  constexpr FieldElement& operator+=(FieldElement other) { return *this = *this + other; }
  constexpr bool operator==(const FieldElement&) const = default;

 private:
  explicit constexpr FieldElement(uint64_t value) : value_(value) {}

  // Requires value < 2 * kModulus.
  static constexpr FieldElement ReduceOnce(uint64_t value) {
    return FieldElement(value >= kModulus ? value - kModulus : value);
  }

  uint64_t value_ = 0;
};

}  // namespace codedlm::coding
