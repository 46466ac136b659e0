#include "model/attention_batch.h"

#include <algorithm>
#include <array>
#include <functional>
#include <optional>

#include "kernels/attention.h"
#include "model/kv_checksum.h"
#include "model/kv_narrowing.h"

namespace codedlm::model {
namespace {

// Enough queries to amortize reading the tiles, and few enough that their scores stay in the L2
// cache at 4,000 positions.
constexpr size_t kQueriesPerTask = 20;

// Applies the optional RMSNorm and `scale`, RoPE and the rotation to a query or key, and quantizes
// it. `before_rope` may be null.
uint8_t QuantizeRotatedHead(std::span<int32_t> head, const ScaledVector& norm, uint32_t epsilon,
                            std::span<const int32_t> rope_factors, std::span<int8_t> output,
                            int32_t* before_rope = nullptr,
                            std::optional<kernels::Scale> scale = std::nullopt) {
  alignas(64) std::array<int64_t, kernels::kMaxHeadSize> wide_storage;
  alignas(64) std::array<int32_t, kernels::kMaxHeadSize> narrow_storage;
  const std::span wide(wide_storage.data(), head.size());
  const std::span narrow(narrow_storage.data(), head.size());
  if (!norm.mantissas.empty()) {
    kernels::RescaleToWide(head, {1, -kernels::kNarrowFractionBits}, wide);
    const kernels::Scale unit = kernels::NormalizeRms(wide, epsilon, narrow);
    kernels::RescaleToNarrow(narrow, norm.mantissas, unit.MultiplyByPowerOfTwo(norm.exponent),
                             head);
  }
  if (scale) {
    std::array<int16_t, kernels::kMaxHeadSize> ones;
    ones.fill(1);
    std::ranges::copy(head, narrow.begin());
    kernels::RescaleToNarrow(narrow, std::span(ones).first(head.size()),
                             scale->MultiplyByPowerOfTwo(-kernels::kNarrowFractionBits), head);
  }
  if (before_rope != nullptr) std::ranges::copy(head, before_rope);
  kernels::ApplyRope(head, rope_factors, wide);
  const int shift = kernels::RotateVector(wide, head, narrow);
  return kernels::QuantizeHead(head, shift - kernels::kWideFractionBits, output);
}

size_t CountBlocks(size_t position_count) {
  return DivideRoundingUp(position_count, kBlockPositions);
}

}  // namespace

AttentionBatch::AttentionBatch(const ModelConfig& config, const ModelParameters& parameters,
                               ThreadPool& pool)
    : config_(config), parameters_(parameters), pool_(pool), layout_(config) {}

void AttentionBatch::SetPositions(std::span<const uint32_t> positions) {
  const size_t row_count = positions.size();
  const size_t head_size = config_.head_size;
  const size_t table_count = config_.rope_table_count;
  if (config_.arithmetic_version >= 3) positions_.assign(positions.begin(), positions.end());
  rope_factors_.resize(row_count * table_count * head_size);
  queries_.resize(row_count * config_.GetQuerySize());
  query_steps_.resize(row_count * config_.head_count);
  cache_entries_.resize(row_count * 2 * config_.GetKeySize());
  cache_steps_.resize(row_count * 2 * config_.kv_head_count);
  value_sums_.resize(row_count * config_.GetQuerySize());
  sum_scales_.resize(row_count * config_.head_count);
  for (size_t row = 0; row < row_count; ++row) {
    for (size_t table = 0; table < table_count; ++table) {
      kernels::ComputeRopeFactors(
          {&parameters_.rope_frequencies[table * head_size / 2], head_size / 2}, positions[row],
          {&rope_factors_[(row * table_count + table) * head_size], head_size});
    }
  }
}

void AttentionBatch::BeginLayer(uint32_t layer_index) {
  layer_ = config_.GetLayerDescription(layer_index);
  const LayerParameters& layer = parameters_.layers[layer_index];
  const bool has_bias = std::ranges::any_of(layer.separate_key_bias, std::identity());
  key_bias_ = has_bias ? layer.separate_key_bias : std::span<const int32_t>();
  plain_queries_.resize(has_bias ? queries_.size() : 0);
}

void AttentionBatch::QuantizeHeads(size_t row, const LayerParameters& layer,
                                   std::span<int32_t> qkv) {
  const size_t head_size = config_.head_size;
  const std::span factors(
      &rope_factors_[(row * config_.rope_table_count + layer_.rope_table) * head_size], head_size);
  std::optional<kernels::Scale> query_scale;
  if (layer_.query_scale_period != 0) {
    query_scale = {layer.query_scales.mantissas[positions_[row] / layer_.query_scale_period],
                   layer.query_scales.exponent};
  }
  for (size_t head = 0; head < config_.head_count; ++head) {
    const size_t index = row * config_.head_count + head;
    query_steps_[index] = QuantizeRotatedHead(
        qkv.subspan(head * head_size, head_size), layer.query_norm, config_.norm_epsilon, factors,
        {&queries_[index * head_size], head_size},
        key_bias_.empty() ? nullptr : &plain_queries_[index * head_size], query_scale);
  }
  const std::span keys = qkv.subspan(config_.GetQuerySize());
  const std::span values = keys.subspan(config_.GetKeySize());
  for (size_t kv_head = 0; kv_head < config_.kv_head_count; ++kv_head) {
    const size_t index = 2 * (row * config_.kv_head_count + kv_head);
    const std::span entry(&cache_entries_[index * head_size], 2 * head_size);
    cache_steps_[index] =
        QuantizeRotatedHead(keys.subspan(kv_head * head_size, head_size), layer.key_norm,
                            config_.norm_epsilon, factors, entry.first(head_size));
    cache_steps_[index + 1] =
        kernels::QuantizeHead(values.subspan(kv_head * head_size, head_size),
                              -kernels::kNarrowFractionBits, entry.last(head_size));
  }
}

std::span<const int8_t> AttentionBatch::GetQueries(size_t first_row, size_t row_count) const {
  return {&queries_[first_row * config_.GetQuerySize()], row_count * config_.GetQuerySize()};
}

void AttentionBatch::StoreKeysAndValues(const AttentionRequest& request) const {
  for (size_t kv_head = 0; kv_head < config_.kv_head_count; ++kv_head)
    StoreKvHead(request, kv_head);
}

void AttentionBatch::StoreKvHead(const AttentionRequest& request, size_t kv_head) const {
  CODEDLM_CHECK(request.blocks.size() >= CountBlocks(request.first_position + request.row_count));
  const size_t head_size = config_.head_size;
  for (size_t row_offset = 0; row_offset < request.row_count; ++row_offset) {
    const size_t position = request.first_position + row_offset;
    const KvLayerView& block = request.blocks[position / kBlockPositions];
    const size_t block_position = position % kBlockPositions;
    CODEDLM_CHECK(block.values != nullptr);
    const size_t index = 2 * ((request.first_row + row_offset) * config_.kv_head_count + kv_head);
    const std::span entry(&cache_entries_[index * head_size], 2 * head_size);
    kernels::StoreKey(entry.first(head_size), block_position,
                      block.values + layout_.GetKeyTileOffset(kv_head));
    kernels::StoreValue(entry.last(head_size), block_position,
                        block.values + layout_.GetValueTileOffset(kv_head));
    block.scales[layout_.GetKeyScaleOffset(kv_head) + block_position] = cache_steps_[index];
    block.scales[layout_.GetValueScaleOffset(kv_head) + block_position] = cache_steps_[index + 1];
    if (block.position_checksums != nullptr) {
      block.position_checksums[kv_head * kBlockPositions + block_position] =
          ComputePositionChecksum(entry.first(head_size), entry.last(head_size),
                                  cache_steps_[index], cache_steps_[index + 1], block_position);
    }
    if (block_position + 1 == kBlockPositions && block.narrowed.values != nullptr &&
        !NarrowKvHead(layout_, block, kv_head)) {
      *block.is_damaged = true;
    }
  }
}

void AttentionBatch::CheckRequest(const AttentionRequest& request) const {
  const size_t block_count = CountBlocks(request.first_position + request.row_count);
  CODEDLM_CHECK(request.blocks.size() >= block_count);
  size_t remote_count = 0;
  for (size_t block = 0; block < block_count; ++block) {
    if (request.blocks[block].values != nullptr) continue;
    CODEDLM_CHECK(block < request.first_position / kBlockPositions);
    ++remote_count;
  }
  const size_t remote_size =
      request.row_count * config_.head_count * remote_count * kBlockPositions;
  CODEDLM_CHECK(request.remote_scores.size() == remote_size);
  CODEDLM_CHECK(request.remote_weights.size() == remote_size);
}

void AttentionBatch::ForEachTask(const AttentionRequest& request, size_t kv_head,
                                 const auto& visit) const {
  const size_t rows_per_task = std::max<size_t>(kQueriesPerTask / config_.GetHeadsPerKvHead(), 1);
  for (size_t offset = 0, count = 0; offset < request.row_count; offset += count) {
    count = std::min({rows_per_task, request.row_count - offset,
                      kBlockPositions - (request.first_position + offset) % kBlockPositions});
    visit(AttentionTask{&request, kv_head, offset, count});
  }
}

void AttentionBatch::Attend(std::span<const AttentionRequest> requests) {
  tasks_.clear();
  for (const AttentionRequest& request : requests) {
    CheckRequest(request);
    for (size_t kv_head = 0; kv_head < config_.kv_head_count; ++kv_head) {
      ForEachTask(request, kv_head, [this](const AttentionTask& task) { tasks_.push_back(task); });
    }
  }
  pool_.ParallelFor(tasks_.size(), [this](size_t task_index, size_t /*thread_index*/) {
    RunTask(tasks_[task_index]);
  });
}

void AttentionBatch::AttendKvHead(const AttentionRequest& request, size_t kv_head) {
  CODEDLM_CHECK(kv_head < config_.kv_head_count);
  CheckRequest(request);
  StoreKvHead(request, kv_head);
  ForEachTask(request, kv_head, [this](const AttentionTask& task) { RunTask(task); });
}

void AttentionBatch::RunTask(const AttentionTask& task) {
  const size_t first_head = task.request->first_row * config_.head_count;
  RunAttentionTask(
      config_, task,
      {.queries = &queries_[first_head * config_.head_size],
       .query_steps = &query_steps_[first_head],
       .value_sums = &value_sums_[first_head * config_.head_size],
       .sum_scales = &sum_scales_[first_head],
       .key_bias = key_bias_,
       .rope_frequencies = parameters_.rope_frequencies,
       .plain_queries =
           key_bias_.empty() ? nullptr : &plain_queries_[first_head * config_.head_size],
       .layer = layer_});
}

void AttentionBatch::AddValueSums(size_t first_row, std::span<const int32_t> sums) {
  int32_t* totals = &value_sums_[first_row * config_.GetQuerySize()];
  for (size_t i = 0; i < sums.size(); ++i) totals[i] += sums[i];
}

void AttentionBatch::ComputeOutput(size_t row, std::span<int64_t> output) const {
  const size_t head_size = config_.head_size;
  for (size_t head = 0; head < config_.head_count; ++head) {
    const size_t index = row * config_.head_count + head;
    kernels::RescaleToWide({&value_sums_[index * head_size], head_size}, sum_scales_[index],
                           output.subspan(head * head_size, head_size));
  }
}

}  // namespace codedlm::model
