#pragma once

#include <cstddef>
#include <cstdint>

#include "base/bytes.h"

// Checksums against accidental memory damage, at about the speed of a cache read. They are the same
// on every machine, and give no protection against an adversary.

namespace codedlm::kernels {

// Detects every change of one aligned 32-bit word or of `seed`, and misses any other change with a
// probability of about 2^-32. Pass one checksum as the `seed` of the next to cover several ranges.
uint64_t ComputeChecksum(ByteView bytes, uint64_t seed = 0);

namespace internal {

inline constexpr size_t kChecksumWeightCount = 8192 + 128;

// Returns kChecksumWeightCount odd pseudorandom weights.
const uint32_t* GetChecksumWeights();

// Returns the sum, modulo 2^64, of weights[i] times the unsigned little-endian 32-bit word i.
uint64_t SumWeightedWords(const void* words, const uint32_t* weights, size_t word_count);

}  // namespace internal
}  // namespace codedlm::kernels
