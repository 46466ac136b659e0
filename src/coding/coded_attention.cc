#include "coding/coded_attention.h"

#include <algorithm>
#include <array>
#include <utility>

#include "coding/packed_group.h"
#include "coding/simd.h"
#include "model/kv_block.h"

// All lanes are unsigned, so that they may wrap around where they hold padding.

namespace codedlm::coding {
namespace {

constexpr size_t kMaxLaneCount = 16;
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
  const int32_t* keys;     // [key_count][head_size], then kUnrollCount rows of padding.
  const int32_t* queries;  // [query_count][head_size]
  size_t key_count;
  size_t query_count;
  size_t head_size;
  uint32_t* scratch;  // kMaxLaneCount values for each score, and padding.
  int32_t* scores;    // [query_count][score_stride]
  size_t score_stride;
};

template <size_t kBytes>
void RunScoreTask(const ScoreTask task) {
  using V = Vector<uint32_t, kBytes>;
  constexpr size_t kLanes = kBytes / sizeof(uint32_t);
  for (size_t query = 0; query < task.query_count; ++query) {
    for (size_t key = 0; key < task.key_count; key += kUnrollCount) {
      V sums[kUnrollCount] = {};
      for (size_t channel = 0; channel < task.head_size; channel += kLanes) {
        const V factors = LoadUnaligned<V>(task.queries + query * task.head_size + channel);
        for (size_t i = 0; i < kUnrollCount; ++i) {
          sums[i] += factors * LoadUnaligned<V>(task.keys + (key + i) * task.head_size + channel);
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

// Adds to `sums` the 64 rows of `values`, times `weights`. The sums must fit int32.
template <size_t kBytes>
void AddNarrowValueSums(const int32_t* values, size_t channel_count, const uint32_t* weights,
                        int64_t* sums) {
  using V = Vector<uint32_t, kBytes>;
  constexpr size_t kLanes = kBytes / sizeof(uint32_t);
  for (size_t channel = 0; channel < channel_count; channel += kLanes) {
    V partial_sums[kUnrollCount] = {};
    for (size_t position = 0; position < model::kBlockPositions; position += kUnrollCount) {
      for (size_t i = 0; i < kUnrollCount; ++i) {
        partial_sums[i] += LoadUnaligned<V>(values + (position + i) * channel_count + channel) *
                           weights[position + i];
      }
    }
    for (size_t i = 1; i < kUnrollCount; ++i) partial_sums[0] += partial_sums[i];
    alignas(kBytes) std::array<int32_t, kLanes> lanes;
    StoreUnaligned(partial_sums[0], lanes.data());
    const size_t count = std::min(kLanes, channel_count - channel);
    for (size_t i = 0; i < count; ++i) sums[channel + i] += lanes[i];
  }
}

template <size_t kBytes>
void AddValueSums(const int32_t* values, size_t channel_count, uint32_t value_width,
                  const uint16_t* weights, int64_t* sums) {
  alignas(64) std::array<uint32_t, model::kBlockPositions> wide_weights;
  uint32_t weight_sum = 0;
  for (size_t i = 0; i < model::kBlockPositions; ++i) weight_sum += wide_weights[i] = weights[i];
  if (std::bit_width(weight_sum) + value_width <= 32) {
    AddNarrowValueSums<kBytes>(values, channel_count, wide_weights.data(), sums);
    return;
  }
  // Only a block that holds much of a head's attention gets here.
  for (size_t position = 0; position < model::kBlockPositions; ++position) {
    const int64_t weight = weights[position];
    const int32_t* row = values + position * channel_count;
    for (size_t channel = 0; channel < channel_count; ++channel) {
      sums[channel] += weight * row[channel];
    }
  }
}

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
  Buffer<int32_t> wide_queries(queries.size());
  ConvertValues(queries.data(), queries.size(), wide_queries.data());
  Buffer<uint32_t> scratch((group_size * key_count + kMaxLaneCount) * kMaxLaneCount, 0);
  Buffer<int32_t> scores(query_count * stride);
  PartReader reader(key_parts, layout.key_part_length, kUnrollCount * head_size);
  for (size_t block = 0; block < key_parts.size(); ++block) {
    reader.UnpackPart(block);
    RunWithVectorWidth([&]<size_t kBytes>(VectorWidth<kBytes>) {
      for (size_t query = 0; query < query_count; query += group_size) {
        const size_t kv_head = query % head_count / group_size;
        RunScoreTask<kBytes>({reader.GetValues() + kv_head * key_count * head_size,
                              &wide_queries[query * head_size], key_count, group_size, head_size,
                              scratch.data(), &scores[query * stride + block * key_count], stride});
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
        for (size_t query = first_query; query < first_query + group_size; ++query) {
          AddValueSums<kBytes>(values, channel_count, width,
                               &weights[query * stride + block * model::kBlockPositions],
                               &sums[query * channel_count]);
        }
      }
    });
  }
  return sums;
}

}  // namespace codedlm::coding
