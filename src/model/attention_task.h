#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "kernels/fixed_point.h"
#include "model/kv_block.h"
#include "model/model_config.h"

namespace codedlm::model {

// One chunk's rows and context, with the contracts of ForwardPass::Attend.
struct AttentionRequest {
  size_t first_row = 0;
  size_t row_count = 0;
  uint32_t first_position = 0;
  std::span<const KvLayerView> blocks;
  std::span<const int32_t> remote_scores;
  std::span<uint16_t> remote_weights;
};

// Consecutive rows of one request that lie in one block, for the query heads of one KV head.
struct AttentionTask {
  const AttentionRequest* request;
  size_t kv_head;
  size_t row_offset;  // Within the request.
  size_t row_count;
};

// The inputs and outputs of all rows of a request.
struct AttentionHeads {
  const int8_t* queries;       // [row][head][head_size]
  const uint8_t* query_steps;  // [row][head]
  int32_t* value_sums;         // [row][head][head_size]
  kernels::Scale* sum_scales;  // [row][head]
  // For KeyBiasLogits. `key_bias` is empty, or [KV head][head_size].
  std::span<const int32_t> key_bias;
  std::span<const uint64_t> rope_frequencies;
  const int32_t* plain_queries;  // [row][head][head_size]
  LayerDescription layer;        // It has no attention window if there is a key bias.
};

// Writes the task's part of the outputs and of the remote weights. The value sums lack p V over the
// remote blocks. Distinct tasks may run concurrently.
void RunAttentionTask(const ModelConfig& config, const AttentionTask& task,
                      const AttentionHeads& heads);

}  // namespace codedlm::model
