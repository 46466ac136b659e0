#include "model/attention_task.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "base/bytes.h"
#include "kernels/attention.h"
#include "kernels/fixed_point_key_bias.h"
#include "kernels/fixed_point_softmax.h"
#include "kernels/narrow_attention.h"
#include "model/kv_checksum.h"

namespace codedlm::model {
namespace {

// The blocks of a context that have one form.
struct BlockList {
  void Clear() {
    views.clear();
    first_positions.clear();
    key_tiles.clear();
    value_tiles.clear();
  }
  void AddBlock(const KvLayout& layout, const KvLayerView& view, size_t block_index,
                size_t kv_head) {
    views.push_back(view);
    first_positions.push_back(block_index * kBlockPositions);
    if (view.values == nullptr) return;
    key_tiles.push_back(view.values + layout.GetKeyTileOffset(kv_head));
    value_tiles.push_back(view.values + layout.GetValueTileOffset(kv_head));
  }
  size_t CountRemotePositions() const {
    return (views.size() - key_tiles.size()) * kBlockPositions;
  }

  std::vector<KvLayerView> views;
  std::vector<size_t> first_positions;
  std::vector<const int8_t*> key_tiles;  // [resident block]
  std::vector<const int8_t*> value_tiles;
  std::vector<uint64_t> tile_checksums;  // [full resident block], or empty without checks.
};

// The 8-bit positions within one query's attention window.
struct WindowPositions {
  // Consecutive elements of AttentionScratch's arrays by position.
  struct Range {
    size_t offset;
    size_t size;
  };

  std::vector<Range> ranges;
  // The concatenation of the ranges.
  Bytes key_steps;
  Bytes value_steps;
  Buffer<int32_t> scores;
  Buffer<uint16_t> weights;
};

// Memory that one thread reuses for all its tasks.
struct AttentionScratch {
  // The arrays by position list the remote blocks first. The softmax does not depend on the order.
  BlockList byte_blocks;  // Those of 8 bits.
  Bytes key_steps;        // [position]
  Bytes value_steps;
  Buffer<int8_t> queries;    // [query][head_size]
  Buffer<int32_t> scores;    // [query][position]
  Buffer<uint16_t> weights;  // [query][position]
  Buffer<int32_t> sums;      // [query][head_size]
  WindowPositions window;

  BlockList narrow_blocks;
  Buffer<kernels::NarrowQuery> narrow_queries;             // [query]
  Buffer<kernels::BlockVector<int32_t>> block_scores;      // [query]
  Buffer<kernels::BlockVector<int16_t>> relative_weights;  // [narrow block][query]
  Buffer<kernels::NarrowBlockSummary> summaries;           // [query][narrow block]
  Buffer<kernels::NarrowWeights> block_weights;            // [query]
  std::vector<uint32_t> narrow_weight_sums;                // [query]

  kernels::KeyBiasLogits key_bias;
  // Both are empty if `key_bias` is.
  Buffer<int32_t> byte_bias_logits;                         // [position]
  Buffer<kernels::BlockVector<int32_t>> block_bias_logits;  // [query]
};

// Returns the narrow form of a block that the request's own rows have filled.
KvLayerView ViewNarrowedLayer(const KvLayerView& block) {
  const NarrowedLayer& layer = block.narrowed;
  CODEDLM_CHECK(layer.values != nullptr);
  return {.values = layer.values,
          .scales = layer.scales,
          .head_checksums = layer.head_checksums,
          .is_damaged = layer.head_checksums != nullptr ? block.is_damaged : nullptr};
}

// One task. It reads the 8-bit keys, the narrow keys, the 8-bit values and the narrow values, and
// each tile's product prefetches the next tile. It skips the blocks before its first row's window.
class HeadAttention {
 public:
  HeadAttention(const ModelConfig& config, const AttentionTask& task, const AttentionHeads& heads,
                AttentionScratch& scratch)
      : config_(config),
        task_(task),
        request_(*task.request),
        heads_(heads),
        scratch_(scratch),
        byte_layout_(config),
        narrow_layout_(byte_layout_.GetSealedLayout(1)),
        head_size_(config.head_size),
        group_size_(config.GetHeadsPerKvHead()),
        query_count_(task.row_count * group_size_) {}

  void Run() {
    ListBlocks();
    GatherSteps();
    PrepareKeyBias();
    ComputeByteScores();
    WeighNarrowBlocks();
    for (size_t query = 0; query < query_count_; ++query) ComputeWeights(query);
    SumByteValues();
    SumNarrowValues();
    VerifyContext(byte_layout_, scratch_.byte_blocks.views, task_.kv_head,
                  CountBytePositions(task_.row_count - 1), scratch_.byte_blocks.tile_checksums);
    VerifyContext(narrow_layout_, scratch_.narrow_blocks.views, task_.kv_head,
                  GetNarrowCount() * kBlockPositions, scratch_.narrow_blocks.tile_checksums);
    for (size_t query = 0; query < query_count_; ++query) WriteValueSums(query);
  }

 private:
  // Returns a query's index among the request's [row][head].
  size_t GetHeadIndex(size_t query) const {
    return (task_.row_offset + query / group_size_) * config_.head_count +
           task_.kv_head * group_size_ + query % group_size_;
  }
  size_t GetNarrowCount() const { return scratch_.narrow_blocks.views.size(); }
  // Returns how many 8-bit positions the task's `row` attends to.
  size_t CountBytePositions(size_t row) const {
    return request_.first_position + task_.row_offset + row + 1 -
           (skipped_block_count_ + GetNarrowCount()) * kBlockPositions;
  }
  size_t GetWindowStart(size_t query) const {
    if (heads_.layer.attention_window == 0) return 0;
    return heads_.layer.GetWindowStart(
        static_cast<uint32_t>(request_.first_position + task_.row_offset + query / group_size_));
  }
  // Returns how many positions of a listed block precede the query's window.
  size_t CountMaskedPositions(size_t query, const BlockList& blocks, size_t block) const {
    const size_t first = blocks.first_positions[block];
    return std::clamp(GetWindowStart(query), first, first + kBlockPositions) - first;
  }
  // Returns how many positions of the rows' own block the last row attends to.
  size_t CountOwnPositions() const {
    return (request_.first_position + task_.row_offset + task_.row_count - 1) % kBlockPositions + 1;
  }
  // Returns the index of a query's first remote score or weight after those of the skipped blocks.
  // Those of 8-bit blocks come first.
  size_t GetRemoteOffset(size_t query) const {
    return skipped_remote_count_ +
           GetHeadIndex(query) *
               (skipped_remote_count_ + scratch_.byte_blocks.CountRemotePositions() +
                scratch_.narrow_blocks.CountRemotePositions());
  }

  // The next task is usually that of the next KV head.
  const int8_t* GetNextTaskTile() const {
    if (task_.kv_head + 1 == config_.kv_head_count) return scratch_.byte_blocks.key_tiles[0];
    return scratch_.byte_blocks.value_tiles[0] + kernels::GetTileSize(head_size_);
  }

  void ListBlocks() {
    const size_t own_index = (request_.first_position + task_.row_offset) / kBlockPositions;
    scratch_.byte_blocks.Clear();
    scratch_.narrow_blocks.Clear();
    skipped_block_count_ = GetWindowStart(0) / kBlockPositions;
    for (const KvLayerView& block : request_.blocks.first(skipped_block_count_)) {
      if (block.values == nullptr) skipped_remote_count_ += kBlockPositions;
    }
    for (size_t index = skipped_block_count_; index <= own_index; ++index) {
      const KvLayerView& block = request_.blocks[index];
      if (index == own_index || !byte_layout_.GetSealedLayout(index).IsNarrow()) {
        scratch_.byte_blocks.AddBlock(byte_layout_, block, index, task_.kv_head);
      } else if (index < request_.first_position / kBlockPositions) {
        scratch_.narrow_blocks.AddBlock(narrow_layout_, block, index, task_.kv_head);
      } else {
        scratch_.narrow_blocks.AddBlock(narrow_layout_, ViewNarrowedLayer(block), index,
                                        task_.kv_head);
      }
    }
    BlockList& blocks = scratch_.byte_blocks;
    const bool has_checks = std::ranges::any_of(blocks.views, &KvLayerView::is_damaged);
    const size_t open_count = CountOwnPositions() == kBlockPositions ? 0 : 1;
    blocks.tile_checksums.assign(has_checks ? blocks.key_tiles.size() - open_count : 0, 0);
    scratch_.narrow_blocks.tile_checksums.resize(scratch_.narrow_blocks.key_tiles.size());
  }

  void GatherSteps() {
    const std::span blocks(scratch_.byte_blocks.views);
    scratch_.key_steps.resize(blocks.size() * kBlockPositions);
    scratch_.value_steps.resize(blocks.size() * kBlockPositions);
    size_t offset = 0;
    for (const bool is_resident : {false, true}) {
      for (const KvLayerView& block : blocks) {
        if ((block.values != nullptr) != is_resident) continue;
        std::copy_n(block.scales + byte_layout_.GetKeyScaleOffset(task_.kv_head), kBlockPositions,
                    &scratch_.key_steps[offset]);
        std::copy_n(block.scales + byte_layout_.GetValueScaleOffset(task_.kv_head), kBlockPositions,
                    &scratch_.value_steps[offset]);
        offset += kBlockPositions;
        if (task_.kv_head + 1 == config_.kv_head_count) continue;
        __builtin_prefetch(block.scales + byte_layout_.GetKeyScaleOffset(task_.kv_head + 1));
        __builtin_prefetch(block.scales + byte_layout_.GetValueScaleOffset(task_.kv_head + 1));
      }
    }
  }

  void PrepareKeyBias() {
    const std::span bias = heads_.key_bias;
    scratch_.key_bias.Assign(
        bias.empty() ? bias : bias.subspan(task_.kv_head * head_size_, head_size_),
        heads_.rope_frequencies);
    const bool has_bias = !scratch_.key_bias.IsEmpty();
    scratch_.byte_bias_logits.resize(has_bias ? scratch_.key_steps.size() : 0);
    scratch_.block_bias_logits.resize(has_bias ? query_count_ : 0);
  }

  void ComputeBiasLogits(size_t query, size_t block_index, int32_t* logits) const {
    scratch_.key_bias.ComputeLogits(
        {&heads_.plain_queries[GetHeadIndex(query) * head_size_], head_size_},
        request_.first_position + task_.row_offset + query / group_size_, block_index,
        std::span<int32_t, kBlockPositions>(logits, kBlockPositions));
  }

  std::span<const int32_t> ComputeByteBiasLogits(size_t query) {
    if (scratch_.key_bias.IsEmpty()) return {};
    const std::span blocks(scratch_.byte_blocks.views);
    size_t remote_offset = 0;
    size_t resident_offset = scratch_.byte_blocks.CountRemotePositions();
    for (size_t i = 0; i < blocks.size(); ++i) {
      size_t& offset = blocks[i].values == nullptr ? remote_offset : resident_offset;
      // Any narrow blocks follow block 0.
      ComputeBiasLogits(query, i == 0 ? 0 : i + GetNarrowCount(),
                        &scratch_.byte_bias_logits[offset]);
      offset += kBlockPositions;
    }
    return scratch_.byte_bias_logits;
  }

  void ComputeByteScores() {
    BlockList& blocks = scratch_.byte_blocks;
    const size_t stride = scratch_.key_steps.size();
    scratch_.queries.resize(query_count_ * head_size_);
    scratch_.scores.resize(query_count_ * stride);
    scratch_.weights.resize(query_count_ * stride);
    for (size_t query = 0; query < query_count_; ++query) {
      std::copy_n(&heads_.queries[GetHeadIndex(query) * head_size_], head_size_,
                  &scratch_.queries[query * head_size_]);
    }
    const std::span narrow_tiles(scratch_.narrow_blocks.key_tiles);
    kernels::ComputeAttentionScores(
        blocks.key_tiles, head_size_, scratch_.queries,
        std::span(scratch_.scores).subspan(blocks.CountRemotePositions()), stride,
        {blocks.tile_checksums, narrow_tiles.empty() ? blocks.value_tiles[0] : narrow_tiles[0],
         CountOwnPositions()});
  }

  void WeighNarrowBlocks() {
    BlockList& blocks = scratch_.narrow_blocks;
    scratch_.summaries.resize(query_count_ * blocks.views.size());
    if (blocks.views.empty()) return;
    scratch_.block_scores.resize(query_count_);
    scratch_.relative_weights.resize(blocks.views.size() * query_count_);
    scratch_.narrow_queries.resize(query_count_);
    for (size_t query = 0; query < query_count_; ++query) {
      scratch_.narrow_queries[query].Assign({&scratch_.queries[query * head_size_], head_size_},
                                            heads_.query_steps[GetHeadIndex(query)]);
    }
    size_t tile = 0;
    size_t remote_offset = scratch_.byte_blocks.CountRemotePositions();
    for (size_t block = 0; block < blocks.views.size(); ++block) {
      const kernels::NarrowSteps& steps =
          narrow_layout_.GetNarrowSteps(blocks.views[block].scales, task_.kv_head);
      kernels::PrefetchNarrowSteps(steps, head_size_);
      if (const auto* checksums = blocks.views[block].head_checksums)
        __builtin_prefetch(checksums + task_.kv_head);
      if (blocks.views[block].values == nullptr) {
        CopyRemoteScores(std::exchange(remote_offset, remote_offset + kBlockPositions));
      } else {
        const int8_t* next_tile = tile + 1 < blocks.key_tiles.size()
                                      ? blocks.key_tiles[tile + 1]
                                      : scratch_.byte_blocks.value_tiles[0];
        blocks.tile_checksums[tile] =
            kernels::ComputeNarrowScores({blocks.key_tiles[tile], head_size_, next_tile},
                                         scratch_.narrow_queries, scratch_.block_scores);
        ++tile;
      }
      if (CountMaskedPositions(query_count_ - 1, blocks, block) > 0) {
        WeighMaskedBlock(steps, block);
        continue;
      }
      for (size_t query = 0; query < scratch_.block_bias_logits.size(); ++query) {
        ComputeBiasLogits(query, 1 + block, scratch_.block_bias_logits[query].data());
      }
      kernels::WeighNarrowBlock(steps, head_size_, scratch_.narrow_queries, scratch_.block_scores,
                                GetRelativeWeights(block), &scratch_.summaries[block],
                                blocks.views.size(), scratch_.block_bias_logits);
    }
  }

  // For a narrow block with positions before the window of some query.
  void WeighMaskedBlock(const kernels::NarrowSteps& steps, size_t block) {
    for (size_t query = 0; query < query_count_; ++query) {
      const size_t masked_count = CountMaskedPositions(query, scratch_.narrow_blocks, block);
      kernels::NarrowBlockSummary& summary = scratch_.summaries[query * GetNarrowCount() + block];
      kernels::BlockVector<int16_t>& weights = GetRelativeWeights(block)[query];
      if (masked_count == kBlockPositions) {
        summary = {};
        weights = {};
        continue;
      }
      kernels::WeighNarrowBlockSuffix(steps, head_size_, scratch_.narrow_queries[query],
                                      masked_count, scratch_.block_scores[query], weights, summary);
    }
  }

  // Returns those of the narrow blocks in the query's window. The windows of a task start within
  // kBlockPositions of each other, so only the first listed block can be outside of one.
  std::span<kernels::NarrowBlockSummary> GetSummaries(size_t query) const {
    const std::span summaries =
        std::span(scratch_.summaries).subspan(query * GetNarrowCount(), GetNarrowCount());
    const bool is_first_masked =
        !summaries.empty() &&
        CountMaskedPositions(query, scratch_.narrow_blocks, 0) == kBlockPositions;
    return summaries.subspan(is_first_masked ? 1 : 0);
  }

  std::span<kernels::BlockVector<int16_t>> GetRelativeWeights(size_t block) const {
    return {&scratch_.relative_weights[block * query_count_], query_count_};
  }

  void CopyRemoteScores(size_t remote_offset) {
    for (size_t query = 0; query < query_count_; ++query) {
      const int32_t* scores = &request_.remote_scores[GetRemoteOffset(query) + remote_offset];
      const int32_t offset = scratch_.narrow_queries[query].score_offset;
      std::transform(scores, scores + kBlockPositions, scratch_.block_scores[query].begin(),
                     [offset](int32_t score) { return score + offset; });
    }
  }

  void ComputeWeights(size_t query) {
    const size_t stride = scratch_.key_steps.size();
    const size_t remote_count = scratch_.byte_blocks.CountRemotePositions();
    const std::span scores(&scratch_.scores[query * stride], stride);
    const std::span weights(&scratch_.weights[query * stride], stride);
    std::copy_n(request_.remote_scores.data() + GetRemoteOffset(query), remote_count,
                scores.data());
    const kernels::AttentionRow row = {.scores = scores,
                                       .key_steps = scratch_.key_steps,
                                       .value_steps = scratch_.value_steps,
                                       .query_step = heads_.query_steps[GetHeadIndex(query)],
                                       .position_count = CountBytePositions(query / group_size_),
                                       .narrow_blocks = GetSummaries(query),
                                       .bias_logits = ComputeByteBiasLogits(query)};
    heads_.sum_scales[GetHeadIndex(query)] =
        CountMaskedPositions(query, scratch_.byte_blocks, 0) == 0
            ? kernels::ComputeAttentionWeights(row, weights)
            : ComputeWindowWeights(query, row, weights);
    uint16_t* remote_weights = request_.remote_weights.data() + GetRemoteOffset(query);
    std::fill(remote_weights - skipped_remote_count_, remote_weights, 0);
    std::copy_n(weights.data(), remote_count, remote_weights);
  }

  // ComputeAttentionWeights for the positions of `row` that are in the query's window.
  kernels::Scale ComputeWindowWeights(size_t query, kernels::AttentionRow row,
                                      std::span<uint16_t> weights) {
    const BlockList& blocks = scratch_.byte_blocks;
    WindowPositions& window = scratch_.window;
    window.ranges.clear();
    size_t remote_offset = 0;
    size_t resident_offset = blocks.CountRemotePositions();
    for (size_t block = 0; block < blocks.views.size(); ++block) {
      size_t& offset = blocks.views[block].values == nullptr ? remote_offset : resident_offset;
      const size_t begin = offset + CountMaskedPositions(query, blocks, block);
      offset += kBlockPositions;
      window.ranges.push_back({begin, std::min(offset, row.position_count) - begin});
    }
    const auto gather_ranges = [&](const auto& source, auto& destination) {
      destination.clear();
      for (const auto [offset, size] : window.ranges) {
        destination.insert(destination.end(), source.data() + offset,
                           source.data() + offset + size);
      }
      return std::span(destination);
    };
    row.scores = gather_ranges(row.scores, window.scores);
    row.key_steps = gather_ranges(row.key_steps, window.key_steps);
    row.value_steps = gather_ranges(row.value_steps, window.value_steps);
    row.position_count = row.scores.size();
    window.weights.resize(row.position_count);
    const kernels::Scale scale = kernels::ComputeAttentionWeights(row, window.weights);
    std::ranges::fill(weights, 0);
    const uint16_t* next_weight = window.weights.data();
    for (const auto [offset, size] : window.ranges) {
      std::copy_n(std::exchange(next_weight, next_weight + size), size, weights.data() + offset);
    }
    return scale;
  }

  void SumByteValues() {
    BlockList& blocks = scratch_.byte_blocks;
    const std::span narrow_tiles(scratch_.narrow_blocks.value_tiles);
    scratch_.sums.assign(query_count_ * head_size_, 0);
    kernels::AccumulateValueSums(
        blocks.value_tiles, head_size_,
        std::span(scratch_.weights).subspan(blocks.CountRemotePositions()),
        scratch_.key_steps.size(), scratch_.sums,
        {blocks.tile_checksums, narrow_tiles.empty() ? GetNextTaskTile() : narrow_tiles[0],
         CountOwnPositions()});
  }

  void SumNarrowValues() {
    BlockList& blocks = scratch_.narrow_blocks;
    scratch_.narrow_weight_sums.assign(query_count_, 0);
    scratch_.block_weights.resize(query_count_);
    size_t tile = 0;
    size_t remote_offset = scratch_.byte_blocks.CountRemotePositions();
    for (size_t block = 0; block < blocks.views.size(); ++block) {
      kernels::RoundNarrowWeights(GetRelativeWeights(block), &scratch_.summaries[block],
                                  blocks.views.size(), scratch_.block_weights);
      for (size_t query = 0; query < query_count_; ++query) {
        scratch_.narrow_weight_sums[query] += scratch_.block_weights[query].GetSum();
      }
      if (blocks.views[block].values == nullptr) {
        WriteRemoteWeights(std::exchange(remote_offset, remote_offset + kBlockPositions));
        continue;
      }
      const int8_t* next_tile =
          tile + 1 < blocks.value_tiles.size() ? blocks.value_tiles[tile + 1] : GetNextTaskTile();
      const uint32_t checksum = kernels::AccumulateNarrowValueSums(
          {blocks.value_tiles[tile], head_size_, next_tile}, scratch_.block_weights, scratch_.sums);
      blocks.tile_checksums[tile] = static_cast<uint32_t>(blocks.tile_checksums[tile] + checksum);
      ++tile;
    }
  }

  void WriteRemoteWeights(size_t remote_offset) {
    for (size_t query = 0; query < query_count_; ++query) {
      const kernels::NarrowWeights& weights = scratch_.block_weights[query];
      std::ranges::transform(
          weights.bytes, &request_.remote_weights[GetRemoteOffset(query) + remote_offset],
          [shift = weights.shift](uint8_t byte) { return static_cast<uint16_t>(byte << shift); });
    }
  }

  // A narrow digit d stands for d + 1/2, in remote blocks too.
  void WriteValueSums(size_t query) {
    const auto offset = static_cast<int32_t>(scratch_.narrow_weight_sums[query] >> 1);
    const std::span sums(&scratch_.sums[query * head_size_], head_size_);
    std::ranges::transform(sums, &heads_.value_sums[GetHeadIndex(query) * head_size_],
                           [offset](int32_t sum) { return sum + offset; });
  }

  const ModelConfig& config_;
  const AttentionTask& task_;
  const AttentionRequest& request_;
  const AttentionHeads& heads_;
  AttentionScratch& scratch_;
  const KvLayout byte_layout_;
  const KvLayout narrow_layout_;  // Used only if the model has narrow blocks.
  const size_t head_size_;
  const size_t group_size_;
  const size_t query_count_;
  size_t skipped_block_count_ = 0;
  size_t skipped_remote_count_ = 0;  // Positions of the skipped blocks that are remote.
};

}  // namespace

void RunAttentionTask(const ModelConfig& config, const AttentionTask& task,
                      const AttentionHeads& heads) {
  thread_local AttentionScratch scratch;
  HeadAttention(config, task, heads, scratch).Run();
}

}  // namespace codedlm::model
