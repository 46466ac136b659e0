#include "kernels/checksum.h"

#include <array>
#include <cstring>

#include "base/random.h"
#include "kernels/instruction_set.h"

#if defined(__x86_64__)
#include <immintrin.h>
#endif

namespace codedlm::kernels {
namespace {

// The weights of one segment stay in the L1 cache.
constexpr size_t kSegmentWords = 2048;

// A bijection.
constexpr uint64_t MixChecksumBits(uint64_t value) { return SplitMix64::ComputeOutput(value, 0); }

alignas(64) constexpr auto kChecksumWeights = [] {
  std::array<uint32_t, internal::kChecksumWeightCount> weights{};
  for (size_t i = 0; i < weights.size(); ++i) weights[i] = MixChecksumBits(i + 1) >> 32 | 1;
  return weights;
}();

// Compilers vectorize this loop well for NEON, but shuffle its operands needlessly on x86-64.
uint64_t SumWordsPortably(const uint8_t* bytes, const uint32_t* weights, size_t word_count) {
  uint64_t sum = 0;
  for (size_t i = 0; i < word_count; ++i) {
    uint32_t word = 0;
    std::memcpy(&word, bytes + i * sizeof(word), sizeof(word));
    sum += uint64_t{word} * weights[i];
  }
  return sum;
}

#if defined(__x86_64__)
// The multiplication reads the low half of each 64-bit lane. A shift moves the odd elements there.
[[CODEDLM_TARGET_AVX2]] uint64_t SumWordsWithAvx2(const uint8_t* bytes, const uint32_t* weights,
                                                  size_t word_count) {
  __m256i sums{};
  size_t i = 0;
  for (; i + 8 <= word_count; i += 8) {
    const __m256i words = *reinterpret_cast<const __m256i_u*>(bytes + i * sizeof(uint32_t));
    const __m256i even_weights = *reinterpret_cast<const __m256i_u*>(weights + i);
    const __m256i odd_weights = _mm256_srli_epi64(even_weights, 32);
    sums = _mm256_add_epi64(
        sums, _mm256_add_epi64(_mm256_mul_epu32(words, even_weights),
                               _mm256_mul_epu32(_mm256_srli_epi64(words, 32), odd_weights)));
  }
  uint64_t sum = SumWordsPortably(bytes + i * sizeof(uint32_t), weights + i, word_count - i);
  for (int lane = 0; lane < 4; ++lane) sum += sums[lane];
  return sum;
}

[[CODEDLM_TARGET_AVX512]] uint64_t SumWordsWithAvx512(const uint8_t* bytes, const uint32_t* weights,
                                                      size_t word_count) {
  __m512i sums{};
  size_t i = 0;
  for (; i + 16 <= word_count; i += 16) {
    const __m512i words = _mm512_loadu_si512(bytes + i * sizeof(uint32_t));
    const __m512i even_weights = _mm512_loadu_si512(weights + i);
    const __m512i odd_words = _mm512_maskz_srli_epi64(0xff, words, 32);
    const __m512i odd_weights = _mm512_maskz_srli_epi64(0xff, even_weights, 32);
    sums = _mm512_add_epi64(sums,
                            _mm512_add_epi64(_mm512_maskz_mul_epu32(0xff, words, even_weights),
                                             _mm512_maskz_mul_epu32(0xff, odd_words, odd_weights)));
  }
  uint64_t sum = SumWordsPortably(bytes + i * sizeof(uint32_t), weights + i, word_count - i);
  for (int lane = 0; lane < 8; ++lane) sum += sums[lane];
  return sum;
}
#endif

}  // namespace

uint64_t ComputeChecksum(ByteView bytes, uint64_t seed) {
  uint64_t checksum = MixChecksumBits(seed) + bytes.size();
  while (bytes.size() >= sizeof(uint32_t)) {
    const size_t word_count = std::min(kSegmentWords, bytes.size() / sizeof(uint32_t));
    checksum = MixChecksumBits(checksum) +
               internal::SumWeightedWords(bytes.data(), kChecksumWeights.data(), word_count);
    bytes = bytes.subspan(word_count * sizeof(uint32_t));
  }
  uint64_t tail = 0;
  for (const uint8_t byte : bytes) tail = tail << 8 | byte;
  return MixChecksumBits(checksum) + tail;
}

namespace internal {

const uint32_t* GetChecksumWeights() { return kChecksumWeights.data(); }

uint64_t SumWeightedWords(const void* words, const uint32_t* weights, size_t word_count) {
  const auto* bytes = static_cast<const uint8_t*>(words);
#if defined(__x86_64__)
  const InstructionSet instruction_set = GetInstructionSet();
  if (instruction_set == InstructionSet::kAvx512Vnni) {
    return SumWordsWithAvx512(bytes, weights, word_count);
  }
  if (instruction_set == InstructionSet::kAvx2) return SumWordsWithAvx2(bytes, weights, word_count);
#endif
  return SumWordsPortably(bytes, weights, word_count);
}

}  // namespace internal
}  // namespace codedlm::kernels
