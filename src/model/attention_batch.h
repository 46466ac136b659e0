#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "base/bytes.h"
#include "base/thread_pool.h"
#include "kernels/fixed_point.h"
#include "model/kv_block.h"
#include "model/model_config.h"
#include "model/model_parameters.h"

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

// The part of the graph between the QKV matrix and the attention output matrix, for the rows of one
// ForwardPass. Methods that take one `row` may run concurrently for distinct rows.
class AttentionBatch {
 public:
  // The arguments must outlive this object.
  AttentionBatch(const ModelConfig& config, const ModelParameters& parameters, ThreadPool& pool);

  // Starts a pass whose row r is at positions[r].
  void SetPositions(std::span<const uint32_t> positions);
  // Quantizes a row's queries, keys and values from the narrow QKV output, which it overwrites.
  void QuantizeHeads(size_t row, const LayerParameters& layer, std::span<int32_t> qkv);
  std::span<const int8_t> GetQueries(size_t first_row, size_t row_count) const;

  // May run concurrently for requests of distinct sequences.
  void StoreKeysAndValues(const AttentionRequest& request) const;
  // Uses the pool.
  void Attend(std::span<const AttentionRequest> requests);
  void AddValueSums(size_t first_row, std::span<const int32_t> sums);
  // Writes the wide output of all heads.
  void ComputeOutput(size_t row, std::span<int64_t> output) const;

  // What SetPositions, QuantizeHeads and Attend have written, in that order.
  ByteView ViewRopeFactors() const { return ViewBytes(rope_factors_); }
  void ListHeadMemory(std::vector<ByteView>& ranges) const {
    ranges.insert(ranges.end(),
                  {ViewBytes(queries_), query_steps_, ViewBytes(cache_entries_), cache_steps_});
  }
  void ListValueSumMemory(std::vector<ByteView>& ranges) const {
    ranges.insert(ranges.end(), {ViewBytes(value_sums_), ViewBytes(sum_scales_)});
  }

 private:
  // Consecutive rows of one request, for the query heads of one KV head.
  struct Task {
    const AttentionRequest* request;
    size_t kv_head;
    size_t row_offset;  // Within the request.
    size_t row_count;
  };

  // A task's context lists the remote blocks first; the softmax does not depend on the order.
  struct Scratch {
    std::vector<const int8_t*> key_tiles;
    std::vector<const int8_t*> value_tiles;
    std::vector<uint64_t> tile_checksums;  // [full resident block], or empty without checks.
    Bytes key_steps;                       // [position]
    Bytes value_steps;
    Buffer<int8_t> queries;    // [query][head_size]
    Buffer<int32_t> scores;    // [query][position]
    Buffer<uint16_t> weights;  // [query][position]
    Buffer<int32_t> sums;      // [query][head_size]
  };

  void CheckRequest(const AttentionRequest& request) const;
  void GatherContext(const Task& task, Scratch& scratch) const;
  void RunTask(const Task& task, Scratch& scratch);

  const ModelConfig& config_;
  const ModelParameters& parameters_;
  ThreadPool& pool_;
  KvLayout layout_;

  Buffer<int32_t> rope_factors_;            // [row][head_size]
  Buffer<int8_t> queries_;                  // [row][head][head_size]
  Bytes query_steps_;                       // [row][head]
  Buffer<int8_t> cache_entries_;            // [row][KV head][key, value][head_size]
  Bytes cache_steps_;                       // [row][KV head][key, value]
  Buffer<int32_t> value_sums_;              // [row][head][head_size]
  std::vector<kernels::Scale> sum_scales_;  // [row][head]
  std::vector<Task> tasks_;
};

}  // namespace codedlm::model
