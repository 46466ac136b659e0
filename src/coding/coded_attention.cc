#include "coding/coded_attention.h"

#include <algorithm>
#include <array>
#include <numeric>
#include <utility>

#include "coding/packed_group.h"
#include "coding/simd.h"
#include "kernels/short_lanes.h"
#include "model/kv_block.h"

// Nearly every part fits 16-bit lanes, and only the others use plain loops. Sums may wrap around in
// lanes that hold padding.

namespace codedlm::coding {
namespace {

using kernels::Ints;
using kernels::Shorts;

constexpr size_t kMaxLaneCount = 16;  // Of 32 bits.
constexpr uint32_t kMaxShortWidth = 16;
// How many independent sums the inner loops keep.
constexpr size_t kUnrollCount = 4;

// Unpacks the parts of a round one at a time, with padding after them that loops may read.
class PartReader {
 public:
  PartReader(std::span<const ByteView> parts, size_t value_count, size_t padding_count)
      : parts_(parts), value_count_(value_count), values_(value_count + padding_count) {
    std::fill(values_.begin() + value_count, values_.end(), 0);
  }

  // Returns the largest width of the part's values.
  uint32_t UnpackPart(size_t index) {
    const uint8_t* group = parts_[index].data();
    // The parts are far apart in memory, where no hardware prefetcher follows.
    ByteView next_part = parts_[std::min(index + 1, parts_.size() - 1)];
    uint32_t width = 0;
    for (size_t begin = 0; begin < value_count_; begin += kGroupValueCount) {
      const size_t size = GetGroupSize(kGroupValueCount, *group);
      const size_t prefetch_size = std::min(size, next_part.size());
      for (size_t i = 0; i < prefetch_size; i += 64) __builtin_prefetch(&next_part[i], 0, 2);
      next_part = next_part.subspan(prefetch_size);
      UnpackGroup(group, kGroupValueCount, &values_[begin]);
      width = std::max<uint32_t>(width, *group);
      group += size;
    }
    return width;
  }

  const int32_t* GetValues() const { return values_.data(); }

 private:
  std::span<const ByteView> parts_;
  size_t value_count_;
  Buffer<int32_t> values_;
};

// Returns the vector whose lane i is the sum of the lanes of vector i, if kCount is the lane count.
template <typename V, size_t kCount, size_t... kLanes>
V SumLanes(const uint32_t* vectors, std::index_sequence<kLanes...> lanes) {
  if constexpr (kCount == 1) {
    return LoadUnaligned<V>(vectors);
  } else {
    const V left = SumLanes<V, kCount / 2>(vectors, lanes);
    const V right = SumLanes<V, kCount / 2>(vectors + kCount / 2 * sizeof...(kLanes), lanes);
    return __builtin_shufflevector(left, right, (2 * kLanes)...) +
           __builtin_shufflevector(left, right, (2 * kLanes + 1)...);
  }
}

struct ScoreTask {
  const int32_t* keys;     // [key_count][head_size], then kMaxLaneCount values of padding.
  const int16_t* queries;  // [query_count][query_stride], with zeros after each head.
  size_t key_count;
  size_t query_count;
  size_t head_size;
  size_t query_stride;
  int16_t* short_keys;  // Scratch memory for `keys`, with kUnrollCount more rows.
  uint32_t* scratch;    // kMaxLaneCount values for each score, and padding.
  int32_t* scores;      // [query_count][score_stride]
  size_t score_stride;
};

void RunWideScoreTask(const ScoreTask& task) {
  for (size_t query = 0; query < task.query_count; ++query) {
    const int16_t* factors = task.queries + query * task.query_stride;
    for (size_t key = 0; key < task.key_count; ++key) {
      task.scores[query * task.score_stride + key] = std::inner_product(
          factors, factors + task.head_size, task.keys + key * task.head_size, 0);
    }
  }
}

template <size_t kBytes>
void RunScoreTask(const ScoreTask task) {
  using V = Vector<uint32_t, kBytes>;
  constexpr size_t kLanes = kBytes / sizeof(uint32_t);
  using S = Shorts<kBytes>;
  for (size_t i = 0; i < task.key_count * task.head_size; i += 2 * kLanes) {
    StoreUnaligned(kernels::PackToShorts(LoadUnaligned<Ints<kBytes>>(task.keys + i),
                                         LoadUnaligned<Ints<kBytes>>(task.keys + i + kLanes)),
                   task.short_keys + i);
  }
  for (size_t query = 0; query < task.query_count; ++query) {
    for (size_t key = 0; key < task.key_count; key += kUnrollCount) {
      Ints<kBytes> sums[kUnrollCount] = {};
      for (size_t channel = 0; channel < task.head_size; channel += 2 * kLanes) {
        const S factors = LoadUnaligned<S>(task.queries + query * task.query_stride + channel);
        for (size_t i = 0; i < kUnrollCount; ++i) {
          sums[i] = kernels::AddPairProducts(
              LoadUnaligned<S>(task.short_keys + (key + i) * task.head_size + channel), factors,
              sums[i]);
        }
      }
      // The next query overwrites the sums past key_count.
      for (size_t i = 0; i < kUnrollCount; ++i) {
        StoreUnaligned(sums[i], task.scratch + (query * task.key_count + key + i) * kLanes);
      }
    }
  }
  for (size_t begin = 0; begin < task.query_count * task.key_count; begin += kLanes) {
    StoreUnaligned(
        SumLanes<V, kLanes>(task.scratch + begin * kLanes, std::make_index_sequence<kLanes>()),
        task.scratch + begin);
  }
  for (size_t query = 0; query < task.query_count; ++query) {
    CopyShortRun(reinterpret_cast<const int32_t*>(task.scratch) + query * task.key_count,
                 task.key_count, task.scores + query * task.score_stride);
  }
}

constexpr int kPositionBits = std::countr_zero(model::kBlockPositions);
constexpr size_t kPositionPairCount = model::kBlockPositions / 2;

// Returns the bit length of the largest of a block's weights.
int ComputeWeightWidth(const uint16_t* weights) {
  uint64_t bits = 0;
  for (size_t i = 0; i < model::kBlockPositions; i += 4)
    bits |= LoadUnaligned<uint64_t>(weights + i);
  bits |= bits >> 32;
  return std::bit_width(static_cast<uint16_t>(bits | bits >> 16));
}

// Up to kMaxLaneCount channels of one KV head's values.
struct ValueColumns {
  const int32_t* values;  // [position][row_stride]
  size_t row_stride;
  size_t channel_count;
  uint32_t width;
};

// The columns in 16-bit lanes, with two positions for each channel.
template <size_t kBytes>
class ValueMultiplier {
 public:
  explicit ValueMultiplier(const ValueColumns& columns)
      : columns_(columns),
        max_weight_width_(
            columns.width > kMaxShortWidth
                ? 0
                : std::min<int>(32 - kPositionBits - columns.width, kMaxShortWidth - 1)) {
    for (size_t pair = 0; pair < kPositionPairCount; ++pair) {
      const int32_t* row = columns.values + 2 * pair * columns.row_stride;
      for (size_t i = 0; i < kVectorCount; ++i) {
        pairs_[pair][i] =
            kernels::PairLanes(LoadUnaligned<I>(row + i * kLanes),
                               LoadUnaligned<I>(row + columns.row_stride + i * kLanes));
      }
    }
  }

  // Adds the products with the 64 `weights` to `sums`.
  void AddProducts(const uint16_t* weights, int64_t* sums) const {
    const int weight_width = ComputeWeightWidth(weights);
    if (weight_width == 0) return;
    if (weight_width <= max_weight_width_) {
      return AddShortProducts(reinterpret_cast<const int16_t*>(weights), sums);
    }
    // Only a block that holds much of a head's attention gets here.
    std::array<int64_t, kMaxLaneCount> lanes = {};
    for (size_t position = 0; position < model::kBlockPositions; ++position) {
      const int32_t* row = columns_.values + position * columns_.row_stride;
      const int32_t weight = weights[position];
#pragma GCC unroll 1
      for (size_t i = 0; i < kMaxLaneCount; ++i) lanes[i] += int64_t{weight} * row[i];
    }
    for (size_t i = 0; i < columns_.channel_count; ++i) sums[i] += lanes[i];
  }

 private:
  using I = Ints<kBytes>;
  static constexpr size_t kLanes = kBytes / sizeof(int32_t);
  static constexpr size_t kVectorCount = kMaxLaneCount / kLanes;

  void AddShortProducts(const int16_t* weights, int64_t* sums) const {
    I partial_sums[kVectorCount] = {};
#pragma GCC unroll 4
    for (size_t pair = 0; pair < kPositionPairCount; ++pair) {
      const Shorts<kBytes> factors = kernels::BroadcastPair<kBytes>(weights + 2 * pair);
      for (size_t i = 0; i < kVectorCount; ++i) {
        partial_sums[i] = kernels::AddPairProducts(pairs_[pair][i], factors, partial_sums[i]);
      }
    }
    alignas(kBytes) std::array<int32_t, kMaxLaneCount> lanes;
    for (size_t i = 0; i < kVectorCount; ++i) StoreUnaligned(partial_sums[i], &lanes[i * kLanes]);
    for (size_t i = 0; i < columns_.channel_count; ++i) sums[i] += lanes[i];
  }

  Shorts<kBytes> pairs_[kPositionPairCount][kVectorCount];
  ValueColumns columns_;
  int max_weight_width_;  // Weights of this width fit int16, and their sums of products fit int32.
};

}  // namespace

Buffer<int32_t> ComputeCodedScores(const CacheSegmentLayout& layout,
                                   std::span<const ByteView> key_parts,
                                   std::span<const int8_t> queries) {
  const size_t head_size = layout.config.head_size;
  const size_t head_count = layout.config.head_count;
  const size_t group_size = layout.config.GetHeadsPerKvHead();
  const size_t query_count = queries.size() / head_size;
  const size_t key_count = layout.key_positions;
  const size_t stride = key_parts.size() * key_count;
  const size_t query_stride = RoundUp(head_size, 2 * kMaxLaneCount);
  Buffer<int16_t> short_queries(query_count * query_stride, 0);
  for (size_t query = 0; query < query_count; ++query) {
    std::copy_n(&queries[query * head_size], head_size, &short_queries[query * query_stride]);
  }
  Buffer<int16_t> short_keys((key_count + kUnrollCount) * head_size + kMaxLaneCount, 0);
  Buffer<uint32_t> scratch((group_size * key_count + kMaxLaneCount) * kMaxLaneCount, 0);
  Buffer<int32_t> scores(query_count * stride);
  PartReader reader(key_parts, layout.key_part_length, kMaxLaneCount);
  for (size_t block = 0; block < key_parts.size(); ++block) {
    const uint32_t width = reader.UnpackPart(block);
    RunWithVectorWidth([&]<size_t kBytes>(VectorWidth<kBytes>) {
      for (size_t query = 0; query < query_count; query += group_size) {
        const size_t kv_head = query % head_count / group_size;
        const ScoreTask task = {reader.GetValues() + kv_head * key_count * head_size,
                                &short_queries[query * query_stride],
                                key_count,
                                group_size,
                                head_size,
                                query_stride,
                                short_keys.data(),
                                scratch.data(),
                                &scores[query * stride + block * key_count],
                                stride};
        width <= kMaxShortWidth ? RunScoreTask<kBytes>(task) : RunWideScoreTask(task);
      }
    });
  }
  return scores;
}

Buffer<int64_t> ComputeCodedValueSums(const CacheSegmentLayout& layout,
                                      std::span<const ByteView> value_parts,
                                      std::span<const uint16_t> weights) {
  const size_t group_size = layout.config.GetHeadsPerKvHead();
  const size_t channel_count = layout.value_channels;
  const size_t stride = value_parts.size() * model::kBlockPositions;
  const size_t query_count = weights.size() / stride;
  Buffer<int64_t> sums(query_count * channel_count, 0);
  PartReader reader(value_parts, layout.value_part_length, kMaxLaneCount);
  for (size_t block = 0; block < value_parts.size(); ++block) {
    const uint32_t width = reader.UnpackPart(block);
    RunWithVectorWidth([&]<size_t kBytes>(VectorWidth<kBytes>) {
      for (size_t first_query = 0; first_query < query_count; first_query += group_size) {
        const size_t kv_head = first_query % layout.config.head_count / group_size;
        const int32_t* values =
            reader.GetValues() + kv_head * model::kBlockPositions * channel_count;
        for (size_t channel = 0; channel < channel_count; channel += kMaxLaneCount) {
          const ValueMultiplier<kBytes> multiplier(
              {values + channel, channel_count, std::min(kMaxLaneCount, channel_count - channel),
               width});
          for (size_t query = first_query; query < first_query + group_size; ++query) {
            multiplier.AddProducts(&weights[query * stride + block * model::kBlockPositions],
                                   &sums[query * channel_count + channel]);
          }
        }
      }
    });
  }
  return sums;
}

}  // namespace codedlm::coding
