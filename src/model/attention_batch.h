#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "base/bytes.h"
#include "base/thread_pool.h"
#include "kernels/fixed_point.h"
#include "model/attention_task.h"
#include "model/kv_block.h"
#include "model/model_config.h"
#include "model/model_parameters.h"

namespace codedlm::model {

// The part of the graph between the QKV matrix and the attention output matrix, for the rows of one
// ForwardPass. Methods that take one `row` may run concurrently for distinct rows.
class AttentionBatch {
 public:
  // The arguments must outlive this object.
  AttentionBatch(const ModelConfig& config, const ModelParameters& parameters, ThreadPool& pool);

  // Starts a pass whose row r is at positions[r].
  void SetPositions(std::span<const uint32_t> positions);
  // Precedes the layer's QuantizeHeads.
  void BeginLayer(uint32_t layer_index);
  // Quantizes a row's queries, keys and values from the narrow QKV output, which it overwrites.
  void QuantizeHeads(size_t row, const LayerParameters& layer, std::span<int32_t> qkv);
  std::span<const int8_t> GetQueries(size_t first_row, size_t row_count) const;

  // May run concurrently for requests of distinct sequences.
  void StoreKeysAndValues(const AttentionRequest& request) const;
  // Uses the pool.
  void Attend(std::span<const AttentionRequest> requests);
  // Both steps for one KV head, on the calling thread. May run concurrently for distinct KV heads,
  // and for requests of distinct sequences.
  void AttendKvHead(const AttentionRequest& request, size_t kv_head);
  void AddValueSums(size_t first_row, std::span<const int32_t> sums);
  // Writes the wide output of all heads.
  void ComputeOutput(size_t row, std::span<int64_t> output) const;

  // What SetPositions, QuantizeHeads and Attend have written, in that order.
  void ListPositionMemory(std::vector<ByteView>& ranges) const {
    ranges.push_back(ViewBytes(rope_factors_));
    if (!positions_.empty()) ranges.push_back(ViewBytes(positions_));
  }
  void ListHeadMemory(std::vector<ByteView>& ranges) const {
    ranges.insert(ranges.end(), {ViewBytes(queries_), query_steps_, ViewBytes(cache_entries_),
                                 cache_steps_, ViewBytes(plain_queries_)});
  }
  void ListValueSumMemory(std::vector<ByteView>& ranges) const {
    ranges.insert(ranges.end(), {ViewBytes(value_sums_), ViewBytes(sum_scales_)});
  }

 private:
  void StoreKvHead(const AttentionRequest& request, size_t kv_head) const;
  void CheckRequest(const AttentionRequest& request) const;
  // Calls visit(task) for the tasks that partition the request's rows.
  void ForEachTask(const AttentionRequest& request, size_t kv_head, const auto& visit) const;
  void RunTask(const AttentionTask& task);

  const ModelConfig& config_;
  const ModelParameters& parameters_;
  ThreadPool& pool_;
  KvLayout layout_;

  LayerDescription layer_;
  std::vector<uint32_t> positions_;         // [row] in arithmetic version 3, otherwise empty.
  Buffer<int32_t> rope_factors_;            // [row][RoPE table][head_size]
  Buffer<int8_t> queries_;                  // [row][head][head_size]
  Bytes query_steps_;                       // [row][head]
  Buffer<int8_t> cache_entries_;            // [row][KV head][key, value][head_size]
  Bytes cache_steps_;                       // [row][KV head][key, value]
  Buffer<int32_t> value_sums_;              // [row][head][head_size]
  std::vector<kernels::Scale> sum_scales_;  // [row][head]
  // Both are empty unless the layer has a separate key bias other than zeros.
  std::span<const int32_t> key_bias_;
  Buffer<int32_t> plain_queries_;  // [row][head][head_size], before RoPE.
  std::vector<AttentionTask> tasks_;
};

}  // namespace codedlm::model
