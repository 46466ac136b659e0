#include <algorithm>
#include <array>
#include <bit>

#include "coding/rice_code.h"
#include "coding/rice_group.h"
#include "coding/simd.h"
#include "kernels/short_lanes.h"

namespace codedlm::coding {
namespace {

// The most bits that QuotientWriter::AppendBits takes.
constexpr uint64_t kMaxAppendedBitCount = 56;

template <typename T>
std::make_unsigned_t<T> FoldSign(T value) {
  using Unsigned = std::make_unsigned_t<T>;
  return static_cast<Unsigned>(static_cast<Unsigned>(value) << 1 ^
                               static_cast<Unsigned>(value >> (8 * sizeof(T) - 1)));
}

struct GroupStatistics {
  uint32_t width = 0;
  uint32_t shift = 0;
};

// Returns the sum of whole vectors of a group's bytes. No 16-bit lane gets more than 256 of them.
template <size_t kBytes>
uint32_t SumBytes(const uint8_t* bytes, size_t count) {
  Vector<uint16_t, kBytes> sums = {};
  for (size_t i = 0; i < count; i += kBytes) {
    const auto pairs = LoadUnaligned<Vector<uint16_t, kBytes>>(bytes + i);
    sums += (pairs & 0xff) + (pairs >> 8);
  }
  const auto words = std::bit_cast<Vector<uint32_t, kBytes>>(sums);
  return kernels::SumLanes((words & 0xffff) + (words >> 16));
}

// Writes `count` folded values and zeros up to a whole block, and chooses their shift.
template <size_t kBytes, typename T, typename Unsigned>
GroupStatistics FoldGroup(const T* __restrict values, size_t count, Unsigned* __restrict folded) {
  using Sum = std::conditional_t<sizeof(T) == 8, uint64_t, uint32_t>;
  Unsigned bits = 0;
  Sum sum = 0;
  for (size_t i = 0; i < count; ++i) {
    folded[i] = FoldSign(values[i]);
    bits |= folded[i];
    if constexpr (sizeof(T) > 1) sum += folded[i];
  }
  std::fill_n(folded + count, kRiceBlockValueCount, 0);
  if constexpr (sizeof(T) == 1) sum = SumBytes<kBytes>(folded, count);
  const uint32_t width = std::bit_width(bits);

  // For a Gaussian, the shortest code has a mean of (folded + 1/2) / 2^shift from 1.05 to 2.1.
  const auto scale_mean = [count](auto total) {
    total += count / 2;
    return static_cast<uint64_t>((total - total / 21) / count);
  };
  uint64_t mean = scale_mean(uint64_t{sum});
  if (width + std::bit_width(kRiceGroupValueCount) > 8 * sizeof(Sum)) {  // `sum` may have wrapped.
    std::conditional_t<sizeof(T) == 8, __uint128_t, uint64_t> exact_sum = 0;
    for (size_t i = 0; i < count; ++i) exact_sum += folded[i];
    mean = scale_mean(exact_sum);
  }
  return {width, std::max<uint32_t>(std::bit_width(mean >> 1), std::max(width, 8U) - 8)};
}

// Splits whole blocks of values. Each byte plane overwrites the excess of the one before it.
template <size_t kPlaneCount, typename Unsigned>
void SplitValues(const Unsigned* __restrict folded, size_t count, uint32_t remainder_bits,
                 uint8_t* __restrict planes, uint8_t* __restrict remainders,
                 uint8_t* __restrict quotients) {
  const size_t padded_count = RoundUp(count, kRiceBlockValueCount);
  for (size_t plane = 0; plane < kPlaneCount; ++plane) {
    uint8_t* bytes = planes + plane * count;
    for (size_t i = 0; i < padded_count; ++i) {
      bytes[i] = static_cast<uint8_t>(folded[i] >> (8 * plane));
    }
  }
  // The compiler keeps a product in 16-bit lanes, but widens a variable shift to 32 bits.
  static constexpr std::array<uint16_t, 8> kFactors = {256, 128, 64, 32, 16, 8, 4, 2};
  const uint16_t factor = kFactors[remainder_bits];
  for (size_t i = 0; i < padded_count; ++i) {
    const auto top = static_cast<uint16_t>(folded[i] >> (8 * kPlaneCount));
    remainders[i] = static_cast<uint8_t>(top);
    quotients[i] = static_cast<uint8_t>(static_cast<uint16_t>(top * factor) >> 8);
  }
}

// Shifts whole vectors of bytes right.
template <size_t kBytes>
void ShiftBytes(const uint8_t* bytes, size_t count, uint32_t shift, uint8_t* output) {
  const uint64_t mask = MakeFieldMask<8>(8 - shift);
  for (size_t i = 0; i < count; i += kBytes) {
    StoreUnaligned(LoadUnaligned<Vector<uint64_t, kBytes>>(bytes + i) >> shift & mask, output + i);
  }
}

// Joins the low `bit_count` bits of the two halves of each field of kFieldBits.
template <uint32_t kFieldBits, typename V>
V JoinHalves(V words, uint32_t bit_count) {
  const uint64_t mask = MakeFieldMask<kFieldBits>(bit_count);
  return (words & mask) | (words >> (kFieldBits / 2 - bit_count) & mask << bit_count);
}

// Writes the low `bit_count` bits of each byte of `remainders`, which it overwrites.
template <size_t kBytes>
void WriteRemainders(uint8_t* remainders, size_t count, uint32_t bit_count, uint8_t* output) {
  using V = Vector<uint64_t, kBytes>;
  for (size_t i = 0; i < count; i += kBytes) {
    const V pairs = JoinHalves<16>(LoadUnaligned<V>(remainders + i), bit_count);
    StoreUnaligned(JoinHalves<64>(JoinHalves<32>(pairs, 2 * bit_count), 4 * bit_count),
                   remainders + i);
  }
#pragma GCC unroll 8
  for (size_t i = 0; i < count; i += 8, output += bit_count) std::memcpy(output, remainders + i, 8);
}

class QuotientWriter {
 public:
  explicit QuotientWriter(uint8_t* output) : output_(output) {}

  void AppendBits(uint64_t bits, uint64_t bit_count) {
    pending_bits_ |= bits << pending_count_;
    StoreUnaligned(pending_bits_, output_);
    pending_count_ += bit_count;
    output_ += pending_count_ / 8;
    pending_bits_ >>= pending_count_ & 56;
    pending_count_ %= 8;
  }

  void AppendQuotients(const uint8_t* quotients, size_t count) {
    for (size_t i = 0; i < count; ++i) {
      for (uint32_t run = 0; run < quotients[i] / 32U; ++run) AppendBits(0, 32);
      AppendBits(uint64_t{1} << quotients[i] % 32, quotients[i] % 32 + 1);
    }
  }

  uint8_t* GetEnd() const { return output_ + (pending_count_ > 0 ? 1 : 0); }

 private:
  uint8_t* output_;
  uint64_t pending_bits_ = 0;
  uint64_t pending_count_ = 0;
};

// Returns the end of the output. Each 64-bit lane builds the code of eight quotients.
template <size_t kBytes>
uint8_t* WriteQuotients(const uint8_t* quotients, size_t count, uint8_t* output) {
  using V = Vector<uint64_t, kBytes>;
  alignas(64) uint64_t codes[kRiceGroupValueCount / 8];
  alignas(64) uint64_t bit_counts[kRiceGroupValueCount / 8];
  for (size_t i = 0; i < count; i += kBytes) {
    const V bytes = LoadUnaligned<V>(quotients + i);
    V sums = bytes + (bytes << 8);
    sums += sums << 16;
    sums += sums << 32;
    V code = {};
    for (uint32_t j = 0; j < 8; ++j) code |= (V{} + (1U << j)) << (sums >> (8 * j) & 63);
    const auto may_overflow = reinterpret_cast<V>((bytes & 0xE0 * kEachByte) != 0);
    StoreUnaligned(code, codes + i / 8);
    StoreUnaligned(((sums >> 56) + 8) | (may_overflow & 64), bit_counts + i / 8);
  }
  QuotientWriter writer(output);
  for (size_t word = 0; word < count / 16 * 2; word += 2) {
    const uint64_t bit_count = bit_counts[word] + bit_counts[word + 1];
    if (bit_count <= kMaxAppendedBitCount) [[likely]] {
      writer.AppendBits(codes[word] | codes[word + 1] << bit_counts[word], bit_count);
    } else {
      writer.AppendQuotients(quotients + 8 * word, 16);
    }
  }
  writer.AppendQuotients(quotients + count / 16 * 16, count % 16);
  return writer.GetEnd();
}

template <size_t kBytes, typename T>
void AppendRiceGroup(const T* values, size_t count, Bytes& output) {
  alignas(64) std::make_unsigned_t<T> folded[kRiceGroupValueCount + kRiceBlockValueCount];
  const GroupStatistics statistics = FoldGroup<kBytes>(values, count, folded);
  if (statistics.width == 0) return output.push_back(0);
  const uint32_t shift = statistics.shift;

  const size_t offset = output.size();
  output.resize(offset + ComputeRiceSizeBound(count, statistics.width));
  uint8_t* group = output.data() + offset;
  group[0] = static_cast<uint8_t>(shift + 1);
  alignas(64) uint8_t remainder_buffer[kRiceGroupValueCount];
  alignas(64) uint8_t quotients[kRiceGroupValueCount];
  uint8_t* remainders = remainder_buffer;
  if constexpr (sizeof(T) == 1) {
    remainders = folded;
    ShiftBytes<kBytes>(folded, count, shift, quotients);
  } else {
    DispatchPlaneCount<sizeof(T)>(shift / 8, [&](auto plane_count) {
      SplitValues<plane_count>(folded, count, shift % 8, group + 1, remainders, quotients);
    });
  }
  if (shift % 8 != 0) {
    WriteRemainders<kBytes>(remainders, count, shift % 8, group + 1 + shift / 8 * count);
  }
  const uint8_t* end =
      WriteQuotients<kBytes>(quotients, count, group + GetQuotientOffset(count, shift));
  output.resize(static_cast<size_t>(end - output.data()));
}

template <typename T>
void AppendRiceGroups(std::span<const T> values, Bytes& output) {
  RunWithVectorWidth([values, &output]<size_t kBytes>(VectorWidth<kBytes>) {
    for (size_t begin = 0; begin < values.size(); begin += kRiceGroupValueCount) {
      AppendRiceGroup<kBytes>(&values[begin], std::min(kRiceGroupValueCount, values.size() - begin),
                              output);
    }
  });
}

}  // namespace

void AppendRiceCode(std::span<const int8_t> values, Bytes& output) {
  AppendRiceGroups(values, output);
}

void AppendRiceCode(std::span<const int32_t> values, Bytes& output) {
  AppendRiceGroups(values, output);
}

void AppendRiceCode(std::span<const int64_t> values, Bytes& output) {
  AppendRiceGroups(values, output);
}

size_t ComputeRiceSizeBound(size_t value_count, uint32_t width) {
  // A value takes at most width + 1.2 bits on average; a group adds a header and two paddings.
  return value_count * (width + 2) / 8 + 3 * DivideRoundingUp(value_count, kRiceGroupValueCount) +
         kRiceSlackBytes;
}

}  // namespace codedlm::coding
