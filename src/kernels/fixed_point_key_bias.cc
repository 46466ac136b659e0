#include "kernels/fixed_point_key_bias.h"

#include <algorithm>
#include <array>

#include "kernels/fixed_point_inline.h"
#include "kernels/instruction_set.h"

namespace codedlm::kernels {
namespace {

// The 16 bits of RoPE would leave errors of 0.1 in a logit of 10,000.
constexpr int kFactorBits = 28;
// The sum of 128 pairs' amplitudes, times a factor, stays below 2^62.
constexpr int64_t kMaxAmplitude = 1 << 26;

struct Turn {
  // `distance` is taken modulo 2^64.
  Turn(uint64_t frequency, uint64_t distance) {
    const auto phase = static_cast<uint32_t>((frequency * distance) >> 32);
    cosine = ComputeSine(phase + kQuarterTurn, kFactorBits);
    sine = ComputeSine(phase, kFactorBits);
  }

  int32_t cosine;
  int32_t sine;
};

// Converts a product of narrow values to a logit, with the gain of the heads' rotation.
int64_t ConvertToAmplitude(int64_t product, size_t head_size) {
  const int shift = 2 * kNarrowFractionBits - kLogitFractionBits - GetRotationPassCount(head_size);
  return std::clamp(ShiftRounding(product, shift), -kMaxAmplitude, kMaxAmplitude);
}

}  // namespace

void KeyBiasLogits::Assign(std::span<const int32_t> bias, std::span<const uint64_t> frequencies) {
  pairs_.clear();
  const size_t half = bias.size() / 2;
  for (size_t channel = 0; channel < half; ++channel) {
    if (bias[channel] == 0 && bias[half + channel] == 0) continue;
    Pair& pair = pairs_.emplace_back(Pair{.channel = channel,
                                          .first_bias = bias[channel],
                                          .second_bias = bias[half + channel],
                                          .frequency = frequencies[channel]});
    for (size_t i = 0; i < kTilePositions; ++i) {
      const Turn turn(pair.frequency, i);
      pair.cosines[i] = turn.cosine;
      pair.sines[i] = turn.sine;
    }
  }
}

void KeyBiasLogits::ComputeLogits(std::span<const int32_t> query, size_t query_position,
                                  size_t block_index,
                                  std::span<int32_t, kTilePositions> logits) const {
  RunVectorized([=, this] {
    std::array<int64_t, kTilePositions> sums{};
    for (const Pair& pair : pairs_) {
      const int64_t first = query[pair.channel];
      const int64_t second = query[query.size() / 2 + pair.channel];
      const int64_t real =
          ConvertToAmplitude(first * pair.first_bias + second * pair.second_bias, query.size());
      const int64_t imaginary =
          ConvertToAmplitude(first * pair.second_bias - second * pair.first_bias, query.size());
      const Turn turn(pair.frequency, block_index * kTilePositions - query_position);
      const auto turned_real =
          static_cast<int32_t>((real * turn.cosine - imaginary * turn.sine) >> kFactorBits);
      const auto turned_imaginary =
          static_cast<int32_t>((real * turn.sine + imaginary * turn.cosine) >> kFactorBits);
      for (size_t i = 0; i < kTilePositions; ++i) {
        sums[i] +=
            int64_t{turned_real} * pair.cosines[i] - int64_t{turned_imaginary} * pair.sines[i];
      }
    }
    for (size_t i = 0; i < kTilePositions; ++i) {
      logits[i] = static_cast<int32_t>(
          std::clamp<int64_t>(sums[i] >> kFactorBits, -kMaxBiasedLogit, kMaxBiasedLogit));
    }
  });
}

}  // namespace codedlm::kernels
