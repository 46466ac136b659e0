#include <algorithm>
#include <array>
#include <bit>
#include <numeric>

#include "coding/rice_code.h"
#include "coding/rice_decoder_avx2.h"
#include "coding/rice_decoder_neon.h"
#include "coding/rice_group.h"
#include "coding/simd.h"

#if defined(__x86_64__)
#include <immintrin.h>
#endif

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

// Lists the positions, modulo 256, of the 1 bits in consecutive words.
struct TableBitLister {
  // Writes up to 64 positions for 8 `bytes`, and returns the end of those of the 1 bits.
  uint8_t* ListSetBits(const uint8_t* bytes, uint8_t* positions) {
#pragma GCC unroll 8
    for (size_t i = 0; i < 8; ++i) {
      const size_t byte = bytes[i];
      StoreUnaligned(kSetBits.indexes[byte] + bases, positions);
      positions += kSetBits.counts[byte];
      bases += 8 * kEachByte;
      // Stops g++ from computing all 8 addresses and bases first, which spills them.
      asm volatile("" : "+r"(positions), "+r"(bases));
    }
    // A base of 256 has carried into the next byte.
    bases &= 0xc0 * kEachByte;
    return positions;
  }

  uint64_t bases = 0;  // The position of the next bit, in each byte.
};

// Writes the positions, modulo 256, of the first `count` 1 bits of `input`, and up to 64 more.
// Returns the number of bytes that hold those bits, or 0 if that exceeds the input or the
// format's limit.
template <typename Lister>
size_t FindSetBits(ByteView input, size_t count, uint8_t* positions) {
  const size_t max_size = std::min(input.size(), GetMaxQuotientBytes(count));
  const size_t whole_size = std::min(input.size() / 8 * 8, RoundUp(max_size, 8));
  const uint8_t* const bytes = input.data();
  uint8_t* const end = positions + count;
  Lister lister;
  size_t offset = 0;
  for (; offset < whole_size && positions < end; offset += 8) {
    positions = lister.ListSetBits(bytes + offset, positions);
  }
  if (positions < end && offset < max_size) {
    const size_t size = input.size() - offset;
    uint64_t tail = 0;
    if (offset > 0) {
      tail = LoadUnaligned<uint64_t>(bytes + input.size() - 8) >> 8 * (8 - size);
    } else {
      for (size_t i = 0; i < size; ++i) tail |= uint64_t{bytes[i]} << 8 * i;
    }
    positions = lister.ListSetBits(reinterpret_cast<const uint8_t*>(&tail), positions);
    offset += 8;
  }
  if (positions < end) return 0;
  const size_t size = offset - 8 + end[-1] % 64 / 8 + 1;
  return size <= max_size ? size : 0;
}

[[gnu::flatten, gnu::noinline]] size_t FindSetBitsWithTable(ByteView input, size_t count,
                                                            uint8_t* positions) {
  return FindSetBits<TableBitLister>(input, count, positions);
}

#if defined(__x86_64__)
// Most CPUs with AVX-512 have instructions that list the 1 bits, or spread the remainders, at once.
#define CODEDLM_TARGET_VBMI gnu::target("avx512f,avx512bw,avx512vbmi,avx512vbmi2,popcnt,bmi2")

bool HasByteShuffles() {
  return __builtin_cpu_supports("avx512vbmi") && __builtin_cpu_supports("avx512vbmi2");
}

constexpr auto kByteIndexes = [] {
  std::array<uint8_t, 64> indexes{};
  std::iota(indexes.begin(), indexes.end(), 0);
  return indexes;
}();

struct VbmiBitLister {
  [[CODEDLM_TARGET_VBMI]] uint8_t* ListSetBits(const uint8_t* bytes, uint8_t* positions) {
    const auto bits = LoadUnaligned<uint64_t>(bytes);
    const __m512i all =
        _mm512_loadu_si512(kByteIndexes.data()) | _mm512_set1_epi8(static_cast<char>(base));
    // Merging into `all` avoids a false dependency on the previous result.
    _mm512_storeu_si512(positions, _mm512_mask_compress_epi8(all, bits, all));
    base += 64;
    return positions + std::popcount(bits);
  }

  uint8_t base = 0;
};

[[CODEDLM_TARGET_VBMI, gnu::flatten]] size_t FindSetBitsWithVbmi(ByteView input, size_t count,
                                                                 uint8_t* positions) {
  return FindSetBits<VbmiBitLister>(input, count, positions);
}

[[CODEDLM_TARGET_VBMI]] void ReadRemaindersWithVbmi(const uint8_t* input, size_t padded_count,
                                                    uint32_t bit_count, uint8_t* remainders) {
  // No byte's product reaches 64, so 16-bit lanes multiply two of them at once.
  const __m512i indexes = _mm512_loadu_si512(kByteIndexes.data());
  const __m512i factors = _mm512_set1_epi16(static_cast<int16_t>(bit_count));
  const __m512i in_word = indexes & _mm512_set1_epi8(7);
  const __m512i bit_offsets = _mm512_mullo_epi16(in_word, factors);
  const __m512i byte_offsets = _mm512_add_epi8(
      in_word, _mm512_mullo_epi16(_mm512_srli_epi16(indexes ^ in_word, 3), factors));
  const __m512i mask = _mm512_set1_epi8(static_cast<char>((1 << bit_count) - 1));
  for (size_t i = 0; i < padded_count; i += 64, input += size_t{8} * bit_count) {
    const __m512i bytes = _mm512_maskz_loadu_epi8((uint64_t{1} << 8 * bit_count) - 1, input);
    const __m512i words = _mm512_maskz_permutexvar_epi8(UINT64_MAX, byte_offsets, bytes);
    _mm512_storeu_si512(remainders + i,
                        _mm512_maskz_multishift_epi64_epi8(UINT64_MAX, bit_offsets, words) & mask);
  }
}
#endif

template <size_t kBytes>
size_t FindQuotientEnds(ByteView quotients, size_t count, uint8_t* positions) {
#if defined(__x86_64__)
  if (kBytes == 64 && HasByteShuffles()) return FindSetBitsWithVbmi(quotients, count, positions);
#endif
  return FindSetBitsWithTable(quotients, count, positions);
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
#if defined(__x86_64__)
  if (kBytes == 64 && HasByteShuffles()) {
    return ReadRemaindersWithVbmi(input, padded_count, bit_count, remainders);
  }
#endif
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

// Reads whole blocks of planes and remainders, and 8 more bytes. Returns the OR of the quotients.
template <size_t kBytes, typename T>
uint8_t JoinPaddedValues(const uint8_t* planes, uint32_t shift, uint8_t* positions, size_t count,
                         T* values) {
  alignas(64) uint8_t remainders[kRiceGroupValueCount];
  ReadRemainders<kBytes>(planes + shift / 8 * count, RoundUp(count, kRiceBlockValueCount),
                         shift % 8, remainders);
  // The quotients of the padding are 0.
  const size_t whole_count = count - count % kRiceBlockValueCount;
  if (whole_count < count) {
    const uint8_t last_position = positions[count];
    for (size_t i = 1; i <= kRiceBlockValueCount; ++i) {
      positions[count + i] = static_cast<uint8_t>(last_position + i);
    }
  }

  // The compiler keeps a product in 16-bit lanes, but widens a variable shift to 32 bits.
  static constexpr std::array<uint16_t, 8> kFactors = {1, 2, 4, 8, 16, 32, 64, 128};
  const GroupParts parts{planes, count, remainders, positions, kFactors[shift % 8]};
  uint8_t quotient_bits = 0;
  DispatchPlaneCount<sizeof(T)>(shift / 8, [&](auto plane_count) {
    quotient_bits = JoinValues<plane_count>(parts, 0, whole_count, values);
    if (whole_count == count) return;
    alignas(64) T block[kRiceBlockValueCount];
    quotient_bits |=
        JoinValues<plane_count>(parts, whole_count, whole_count + kRiceBlockValueCount, block);
    // The explicit bound keeps g++ 12 on arm64 from warning about copies that exceed `block`.
    CopyShortRun(block, std::min(count - whole_count, std::size(block)), values + whole_count);
  });
  return quotient_bits;
}

constexpr size_t GetPaddedReadSize(size_t count, uint32_t shift) {
  return GetQuotientOffset(count, shift) + RoundUp(count, kRiceBlockValueCount) - count + 8;
}

// `bytes` start with a group whose quotients end at `positions`, as in GroupParts. Returns the OR
// of the quotients.
template <size_t kBytes, typename T>
uint8_t JoinGroup(ByteView bytes, uint32_t shift, uint8_t* positions, size_t count, T* values) {
  if constexpr (kBytes == vector_join::kVectorBytes && sizeof(T) == 1) {
    if (count % vector_join::kByteStep == 0 &&
        bytes.size() >= GetQuotientOffset(count, shift) + vector_join::kByteReadSlack) {
      return vector_join::JoinBytes(&bytes[1], shift, positions, count, values);
    }
  } else if constexpr (kBytes == vector_join::kVectorBytes && sizeof(T) == 4) {
    if (count % vector_join::kWordStep == 0 &&
        bytes.size() >= GetQuotientOffset(count, shift) + vector_join::kWordReadSlack) {
      uint8_t quotient_bits = 0;
      DispatchPlaneCount<sizeof(T)>(shift / 8, [&](auto plane_count) {
        quotient_bits =
            vector_join::JoinWords<plane_count>(&bytes[1], shift % 8, positions, count, values);
      });
      return quotient_bits;
    }
  }
  alignas(64)
      uint8_t padded[GetPaddedReadSize(kRiceGroupValueCount, 8 * sizeof(T) - 1) + kRiceSlackBytes];
  if (const size_t read_size = GetPaddedReadSize(count, shift); bytes.size() < read_size) {
    std::fill(std::ranges::copy(bytes, padded).out, padded + read_size, 0);
    bytes = {padded, read_size};
  }
  return JoinPaddedValues<kBytes>(&bytes[1], shift, positions, count, values);
}

// The byte count is 0 for invalid bytes. Copying a std::optional would stall on store forwarding,
// which matters for short vectors.
template <size_t kBytes, typename T>
DecodedRiceCode DecodeRiceGroup(ByteView bytes, size_t count, T* values) {
  constexpr uint32_t kMaxWidth = 8 * sizeof(T);
  if (bytes.empty() || bytes[0] > kMaxWidth) return {};
  if (bytes[0] == 0) {
    std::fill_n(values, count, 0);
    return DecodedRiceCode{.byte_count = 1};
  }
  const uint32_t shift = bytes[0] - 1;
  const size_t quotient_offset = GetQuotientOffset(count, shift);
  if (bytes.size() <= quotient_offset) return {};
  // The positions start at a cache line, after the position -1.
  alignas(64) uint8_t position_buffer[64 + kRiceGroupValueCount + 2 * kRiceBlockValueCount];
  uint8_t* const positions = position_buffer + 63;
  positions[0] = UINT8_MAX;
  const size_t quotient_size =
      FindQuotientEnds<kBytes>(bytes.subspan(quotient_offset), count, positions + 1);
  if (quotient_size == 0) return {};
  const uint8_t quotient_bits = JoinGroup<kBytes>(bytes, shift, positions, count, values);
  const DecodedRiceCode decoded = {quotient_offset + quotient_size,
                                   shift + std::bit_width(quotient_bits)};
  return decoded.width <= kMaxWidth ? decoded : DecodedRiceCode{};
}

template <typename T>
Result<DecodedRiceCode> DecodeRiceGroups(ByteView bytes, std::span<T> values) {
  DecodedRiceCode total;
  for (size_t begin = 0; begin < values.size(); begin += kRiceGroupValueCount) {
    const size_t count = std::min(kRiceGroupValueCount, values.size() - begin);
    const auto group = RunWithVectorWidth([=]<size_t kBytes>(VectorWidth<kBytes>) {
      return DecodeRiceGroup<kBytes>(bytes.subspan(total.byte_count), count, &values[begin]);
    });
    if (group.byte_count == 0) {
      return MakeError(StatusCode::kCorruption,
                       "the bytes from offset {} of {} are not the Rice code of {} integers of at "
                       "most {} bits",
                       total.byte_count, bytes.size(), count, 8 * sizeof(T));
    }
    total = {total.byte_count + group.byte_count, std::max(total.width, group.width)};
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
