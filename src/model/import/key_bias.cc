#include "model/import/key_bias.h"

#include <algorithm>
#include <cmath>
#include <complex>
#include <numbers>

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
        rope_(config.rope),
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

}  // namespace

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
