#include <algorithm>
#include <array>
#include <bit>
#include <optional>

#include "coding/rice_code.h"
#include "coding/rice_group.h"
#include "coding/simd.h"

namespace codedlm::coding {
namespace {

struct SetBitTable {
  std::array<uint64_t, 256> indexes{};  // Of a byte's 1 bits, in ascending order, one per byte.
  std::array<uint64_t, 256> counts{};
};

constexpr SetBitTable kSetBits = [] {
  SetBitTable table;
  for (uint32_t byte = 0; byte < 256; ++byte) {
    for (uint64_t bit = 0; bit < 8; ++bit) {
      if ((byte >> bit & 1) != 0) table.indexes[byte] |= bit << (8 * table.counts[byte]++);
    }
  }
  return table;
}();

// Writes the positions, modulo 256, of the first `count` 1 bits of `input`, and up to 64 more.
// Returns the number of bytes that hold those bits, or nullopt if that exceeds the format's limit.
std::optional<size_t> FindSetBits(const uint8_t* input, size_t count, uint8_t* positions) {
  size_t found_count = 0;
  for (size_t offset = 0; offset < GetMaxQuotientBytes(count); offset += 8) {
    uint64_t base = offset % 32 * 8 * kEachByte;
#pragma GCC unroll 8
    for (size_t i = 0; i < 8; ++i, base += 8 * kEachByte) {
      const uint8_t byte = input[offset + i];
      StoreUnaligned(kSetBits.indexes[byte] | base, positions + found_count);
      found_count += kSetBits.counts[byte];
    }
    if (found_count >= count) {
      const size_t size = offset + positions[count - 1] % 64 / 8 + 1;
      return size <= GetMaxQuotientBytes(count) ? std::optional(size) : std::nullopt;
    }
  }
  return std::nullopt;
}

// The inverse of the encoder's JoinHalves.
template <uint32_t kFieldBits, typename V>
V SeparateHalves(V words, uint32_t bit_count) {
  const uint64_t mask = MakeFieldMask<kFieldBits>(bit_count);
  return (words & mask) | (words << (kFieldBits / 2 - bit_count) & mask << kFieldBits / 2);
}

// Writes whole blocks of remainders of `bit_count` bits, one per byte.
template <size_t kBytes>
void ReadRemainders(const uint8_t* __restrict input, size_t padded_count, uint32_t bit_count,
                    uint8_t* __restrict remainders) {
  using V = Vector<uint64_t, kBytes>;
  for (size_t i = 0; i < padded_count; i += kBytes) {
    V words;
    for (size_t lane = 0; lane < kBytes / 8; ++lane, input += bit_count) {
      words[lane] = LoadUnaligned<uint64_t>(input);
    }
    const V pairs = SeparateHalves<32>(SeparateHalves<64>(words, 4 * bit_count), 2 * bit_count);
    StoreUnaligned(SeparateHalves<16>(pairs, bit_count), remainders + i);
  }
}

struct GroupParts {
  const uint8_t* planes = nullptr;
  size_t plane_size = 0;
  const uint8_t* remainders = nullptr;
  const uint8_t* positions = nullptr;  // Entry i + 1 is the end of quotient i.
  uint16_t quotient_factor = 0;
};

// Writes the values from `begin` to `end` to the start of `values`. Returns the OR of the
// quotients.
template <size_t kPlaneCount, typename T>
uint8_t JoinValues(const GroupParts parts, size_t begin, size_t end, T* __restrict values) {
  using Unsigned = std::make_unsigned_t<T>;
  uint8_t quotient_bits = 0;
  for (size_t i = begin; i < end; ++i) {
    const auto quotient = static_cast<uint8_t>(parts.positions[i + 1] - parts.positions[i] - 1);
    quotient_bits |= quotient;
    auto folded = static_cast<Unsigned>(
        static_cast<uint16_t>(quotient * parts.quotient_factor + parts.remainders[i]));
    for (size_t plane = kPlaneCount; plane-- > 0;) {
      folded = static_cast<Unsigned>(folded << 8 | parts.planes[plane * parts.plane_size + i]);
    }
    values[i - begin] = static_cast<T>(folded >> 1 ^ -(folded & 1));
  }
  return quotient_bits;
}

// Returns how many bytes DecodePaddedGroup may read.
constexpr size_t GetMaxReadSize(size_t count, uint32_t shift) {
  return GetQuotientOffset(count, shift) + GetMaxQuotientBytes(count) + kRiceSlackBytes;
}

template <size_t kBytes, typename T>
std::optional<DecodedRiceCode> DecodePaddedGroup(const uint8_t* group, uint32_t shift, size_t count,
                                                 T* values) {
  // The positions start at a cache line, after the position -1.
  alignas(64) uint8_t position_buffer[64 + kRiceGroupValueCount + 2 * kRiceBlockValueCount];
  uint8_t* positions = position_buffer + 64;
  positions[-1] = UINT8_MAX;
  const size_t quotient_offset = GetQuotientOffset(count, shift);
  const std::optional<size_t> quotient_size =
      FindSetBits(group + quotient_offset, count, positions);
  if (!quotient_size) return std::nullopt;
  // The quotients of the padding are 0.
  const uint8_t last_position = positions[count - 1];
  for (size_t i = 0; i < kRiceBlockValueCount; ++i) {
    positions[count + i] = static_cast<uint8_t>(last_position + i + 1);
  }

  alignas(64) uint8_t remainders[kRiceGroupValueCount];
  const size_t padded_count = RoundUp(count, kRiceBlockValueCount);
  ReadRemainders<kBytes>(group + 1 + shift / 8 * count, padded_count, shift % 8, remainders);

  // The compiler keeps a product in 16-bit lanes, but widens a variable shift to 32 bits.
  static constexpr std::array<uint16_t, 8> kFactors = {1, 2, 4, 8, 16, 32, 64, 128};
  const GroupParts parts{group + 1, count, remainders, positions - 1, kFactors[shift % 8]};
  const size_t whole_count = count - count % kRiceBlockValueCount;
  uint8_t quotient_bits = 0;
  DispatchPlaneCount<sizeof(T)>(shift / 8, [&](auto plane_count) {
    quotient_bits = JoinValues<plane_count>(parts, 0, whole_count, values);
    if (whole_count == count) return;
    alignas(64) T block[kRiceBlockValueCount];
    quotient_bits |=
        JoinValues<plane_count>(parts, whole_count, whole_count + kRiceBlockValueCount, block);
    CopyShortRun(block, count - whole_count, values + whole_count);
  });
  return DecodedRiceCode{quotient_offset + *quotient_size, shift + std::bit_width(quotient_bits)};
}

template <size_t kBytes, typename T>
std::optional<DecodedRiceCode> DecodeRiceGroup(ByteView bytes, size_t count, T* values) {
  constexpr uint32_t kMaxWidth = 8 * sizeof(T);
  if (bytes.empty() || bytes[0] > kMaxWidth) return std::nullopt;
  if (bytes[0] == 0) {
    std::fill_n(values, count, 0);
    return DecodedRiceCode{.byte_count = 1};
  }
  const uint32_t shift = bytes[0] - 1;
  const uint8_t* group = bytes.data();
  alignas(64) uint8_t padded[GetMaxReadSize(kRiceGroupValueCount, kMaxWidth - 1)];
  if (const size_t read_size = GetMaxReadSize(count, shift); bytes.size() < read_size) {
    std::fill(std::ranges::copy(bytes, padded).out, padded + read_size, 0);
    group = padded;
  }
  // The padding has no 1 bit, so a group that decodes lies within `bytes`.
  const auto decoded = DecodePaddedGroup<kBytes>(group, shift, count, values);
  return decoded && decoded->width <= kMaxWidth ? decoded : std::nullopt;
}

template <typename T>
Result<DecodedRiceCode> DecodeRiceGroups(ByteView bytes, std::span<T> values) {
  DecodedRiceCode total;
  for (size_t begin = 0; begin < values.size(); begin += kRiceGroupValueCount) {
    const size_t count = std::min(kRiceGroupValueCount, values.size() - begin);
    const auto group = RunWithVectorWidth([=]<size_t kBytes>(VectorWidth<kBytes>) {
      return DecodeRiceGroup<kBytes>(bytes.subspan(total.byte_count), count, &values[begin]);
    });
    if (!group) {
      return MakeError(StatusCode::kCorruption,
                       "the bytes from offset {} of {} are not the Rice code of {} integers of at "
                       "most {} bits",
                       total.byte_count, bytes.size(), count, 8 * sizeof(T));
    }
    total = {total.byte_count + group->byte_count, std::max(total.width, group->width)};
  }
  return total;
}

}  // namespace

Result<DecodedRiceCode> DecodeRiceCode(ByteView bytes, std::span<int8_t> values) {
  return DecodeRiceGroups(bytes, values);
}

Result<DecodedRiceCode> DecodeRiceCode(ByteView bytes, std::span<int32_t> values) {
  return DecodeRiceGroups(bytes, values);
}

Result<DecodedRiceCode> DecodeRiceCode(ByteView bytes, std::span<int64_t> values) {
  return DecodeRiceGroups(bytes, values);
}

}  // namespace codedlm::coding
