#include "model/import/key_bias.h"

#include <algorithm>
#include <cmath>
#include <complex>
#include <numbers>
#include <utility>

#include "model/kv_block.h"

namespace codedlm::model {
namespace {

// The two channels of a RoPE pair, which RoPE multiplies by exp(i * frequency * position).
using Pair = std::complex<double>;

// For one KV head, in nats: the largest change of the difference between two scores of a query.
constexpr double kMaxScoreChange = 1;
// A query is assumed to stay within this many standard deviations of its bias.
constexpr double kQueryDeviationCount = 3;
// The range of the rounding errors of a rotated 8-bit key, relative to its root mean square.
constexpr double kRelativeRoundingRange = 3.0 / 127;

struct QueryPair {
  Pair bias;
  double max_deviation = 0;
};

// Both are in nats, and for the query head that is affected most.
struct RemovalEffect {
  double score_change = 0;   // Between the nearest key and the farthest one.
  double removed_noise = 0;  // The rounding errors that the removed part causes.
};

class KeyBiasReducer {
 public:
  KeyBiasReducer(const SourceConfig& config, const SourceLayer& layer,
                 std::span<const float> query_deviations)
      : model_(config.model),
        rope_(config.GetRope(0)),
        query_bias_(layer.query_bias),
        query_deviations_(query_deviations),
        pair_count_(model_.head_size / 2) {}

  // `bias` has the channels of the head `kv_head`.
  void ReduceHeadBias(size_t kv_head, std::span<float> bias) const {
    double remaining_change = kMaxScoreChange;
    for (size_t pair = pair_count_; pair-- > 0;) {
      const std::vector<QueryPair> queries = ListQueries(kv_head, pair);
      const Pair key(bias[pair], bias[pair + pair_count_]);
      // Along the query's bias, a score changes only with the square of the angle.
      const Pair query = std::ranges::max(queries, {}, [](const QueryPair& head) {
                           return std::norm(head.bias);
                         }).bias;
      const Pair parallel_part = query == Pair() ? query : query * (key / query).real();
      for (const Pair part : {key, parallel_part}) {
        const RemovalEffect effect = EstimateEffect(queries, part, pair);
        if (effect.score_change > std::min(remaining_change, effect.removed_noise)) continue;
        remaining_change -= effect.score_change;
        bias[pair] -= static_cast<float>(part.real());
        bias[pair + pair_count_] -= static_cast<float>(part.imag());
        break;
      }
    }
  }

 private:
  std::vector<QueryPair> ListQueries(size_t kv_head, size_t pair) const {
    std::vector<QueryPair> queries;
    for (size_t index = 0; index < model_.GetHeadsPerKvHead(); ++index) {
      const size_t first = (kv_head * model_.GetHeadsPerKvHead() + index) * model_.head_size + pair;
      const size_t second = first + pair_count_;
      queries.push_back(
          {Pair(query_bias_[first], query_bias_[second]),
           kQueryDeviationCount * std::max(query_deviations_[first], query_deviations_[second])});
    }
    return queries;
  }

  // At the angle a between two positions, `key_part` adds Re(conj(query) * key_part * exp(-i a)).
  RemovalEffect EstimateEffect(std::span<const QueryPair> queries, Pair key_part,
                               size_t pair) const {
    const double turns = std::ldexp(static_cast<double>(rope_.frequencies[pair]), -64);
    const double angle = 2 * std::numbers::pi * turns * model_.context_length;
    const double head_root = std::sqrt(model_.head_size);
    const double scale = rope_.attention_factor * rope_.attention_factor / head_root;
    RemovalEffect effect;
    for (const QueryPair& query : queries) {
      const Pair product = std::conj(query.bias) * key_part;
      const double variation = query.max_deviation * std::abs(key_part);
      const double change = std::abs(product.real()) * angle * angle / 2 +
                            (std::abs(product.imag()) + variation) * angle;
      const double noise = (std::abs(product) + variation) * kRelativeRoundingRange / head_root;
      effect.score_change = std::max(effect.score_change, scale * change);
      effect.removed_noise = std::max(effect.removed_noise, scale * noise);
    }
    return effect;
  }

  const ModelConfig& model_;
  const RopeSettings& rope_;
  std::span<const float> query_bias_;
  std::span<const float> query_deviations_;
  size_t pair_count_;
};

// A separate pair slows its head's attention, so it must remove this many nats of rounding errors,
// and this fraction of those that the head has without any key bias.
constexpr double kMinRemovedNoise = 0.02;
constexpr double kMinRemovedNoiseFraction = 0.1;

// Returns the root mean square of one RoPE pair in the head that starts at `first_channel`.
double ComputePairMagnitude(std::span<const float> channels, size_t first_channel, size_t pair,
                            size_t pair_count) {
  return std::hypot(channels[first_channel + pair], channels[first_channel + pair + pair_count]);
}

// Returns the deviation of a score's error, in nats, divided by |query| |key| for a key part that
// the block's mean reduces to `narrow_fraction` of its magnitude.
double EstimateRelativeNoise(const SourceConfig& config, double narrow_fraction) {
  // The largest rotated value is about 3 deviations, and a uniform error has 1 / sqrt(12) steps.
  const double noise_at_one_step = 3 / std::sqrt(12.0);
  return noise_at_one_step * std::hypot(std::numbers::sqrt2 / 127, narrow_fraction / 16) *
         config.GetRope(0).attention_factor * config.GetRope(0).attention_factor /
         config.model.head_size;
}

// Returns the pairs to separate. After balancing, a head's errors are proportional to the sum of
// |query| |key| over its pairs.
std::vector<size_t> SelectLargePairs(const SourceConfig& config, const SourceLayer& layer,
                                     std::span<const float> query_deviations,
                                     std::span<const float> key_deviations, size_t kv_head) {
  const size_t head_size = config.model.head_size;
  const size_t pair_count = head_size / 2;
  const size_t group_size = config.model.GetHeadsPerKvHead();
  std::vector<double> bias_noises(pair_count);
  double other_noise = 0;
  for (size_t pair = 0; pair < pair_count; ++pair) {
    const auto get_magnitude = [&](std::span<const float> channels, size_t head) {
      return ComputePairMagnitude(channels, head * head_size, pair, pair_count);
    };
    double query = 0;
    for (size_t head = kv_head * group_size; head < (kv_head + 1) * group_size; ++head) {
      query = std::max(query, std::hypot(get_magnitude(query_deviations, head),
                                         get_magnitude(layer.query_bias, head)));
    }
    const double block_angle =
        2 * std::numbers::pi * kBlockPositions *
        std::ldexp(static_cast<double>(config.GetRope(0).frequencies[pair]), -64);
    const double key = get_magnitude(key_deviations, kv_head);
    bias_noises[pair] = query * (std::hypot(key, get_magnitude(layer.key_bias, kv_head)) - key) *
                        EstimateRelativeNoise(config, std::min(block_angle / 2, 1.0));
    other_noise += query * key * EstimateRelativeNoise(config, 1);
  }
  std::vector<size_t> pairs;
  for (size_t pair = 0; pair < pair_count; ++pair) {
    if (bias_noises[pair] > std::max(kMinRemovedNoise, kMinRemovedNoiseFraction * other_noise)) {
      pairs.push_back(pair);
    }
  }
  return pairs;
}

}  // namespace

std::vector<float> SeparateLargeKeyBias(const SourceConfig& config, SourceLayer& layer,
                                        std::span<const float> query_deviations,
                                        std::span<const float> key_deviations) {
  const size_t head_size = config.model.head_size;
  std::vector<float> separate(layer.key_bias.size());
  for (size_t kv_head = 0; kv_head < config.model.kv_head_count; ++kv_head) {
    for (const size_t pair :
         SelectLargePairs(config, layer, query_deviations, key_deviations, kv_head)) {
      for (const size_t channel : {pair, pair + head_size / 2}) {
        std::swap(separate[kv_head * head_size + channel],
                  layer.key_bias[kv_head * head_size + channel]);
      }
    }
  }
  return separate;
}

std::vector<float> RemoveConstantKeyBias(const SourceConfig& config, const SourceLayer& layer,
                                         std::span<const float> query_deviations) {
  const KeyBiasReducer reducer(config, layer, query_deviations);
  const size_t head_size = config.model.head_size;
  std::vector<float> bias = layer.key_bias;
  for (size_t kv_head = 0; kv_head < bias.size() / head_size; ++kv_head) {
    reducer.ReduceHeadBias(kv_head, {&bias[kv_head * head_size], head_size});
  }
  return bias;
}

}  // namespace codedlm::model
