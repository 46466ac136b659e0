#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/bytes.h"
#include "base/digest.h"
#include "base/status.h"
#include "base/thread_pool.h"
#include "coding/code.h"
#include "kernels/matrix_multiply.h"
#include "kernels/packed_matrix.h"
#include "model/model.h"
#include "model/model_config.h"

// A weight matrix is cut by rows into k segments, padded with zero rows. A slot's shard is the
// combination of the segments that its role selects. Everything here is thread-safe.

namespace codedlm::coding {

// What a shard was encoded from, and for whom.
struct ShardIdentity {
  Digest model_digest{};
  uint32_t matrix_index = 0;
  uint32_t device_count = 0;
  uint32_t data_shard_count = 0;
  uint32_t slot = 0;

  bool operator==(const ShardIdentity&) const = default;
};

// Returns the shape of the round that multiplies a matrix by `row_count` input rows. The result's
// rows are the plain product's, padded with zeros to k * segment_length values.
RoundShape GetWeightRoundShape(const Code& code, const model::ModelConfig& config,
                               uint32_t matrix_index, uint32_t row_count);

// Returns the expected size of a matrix's shard for `role`, for memory plans. The exact size
// depends on the weights.
uint64_t EstimateRoleShardBytes(const Code& code, const model::ModelConfig& config,
                                uint32_t matrix_index, uint32_t role);
// As above, for all shards of `slot`.
uint64_t EstimateWeightShardBytes(const Code& code, const model::ModelConfig& config,
                                  uint32_t slot);

// Returns a size that no shard of the matrix exceeds.
uint64_t ComputeWeightShardSizeBound(const Code& code, const model::ModelConfig& config,
                                     uint32_t matrix_index);

inline constexpr size_t kShardHeaderBytes = 64;

// Checks the format of the header at the start of `bytes`, and returns its identity.
Result<ShardIdentity> ParseShardIdentity(ByteView bytes);

// A validated view of a shard's bytes, which must outlive it. Cheap to copy.
class WeightShardView {
 public:
  // Checks the format and everything that memory safety depends on, but not the values: the caller
  // checks the digest of `bytes`, and compares GetIdentity() with what it expects. It measures the
  // values, so those must not change afterwards. `bytes` must start at a multiple of 4; a multiple
  // of 64 is fastest.
  static Result<WeightShardView> Parse(ByteView bytes);

  const ShardIdentity& GetIdentity() const { return identity_; }
  // Returns the coded matrix: segment_length rows.
  const kernels::PackedMatrixView& GetMatrix() const { return matrix_; }

 private:
  WeightShardView(const ShardIdentity& identity, const kernels::PackedMatrixView& matrix)
      : identity_(identity), matrix_(matrix) {}

  ShardIdentity identity_;
  kernels::PackedMatrixView matrix_;
};

// Returns the packed share for `input`, which must be whole rows of the matrix's column count. It
// covers the whole shard, or `rows` of it, which start at a multiple of kPanelRows.
Bytes ComputeWeightShare(const WeightShardView& shard, std::span<const int8_t> input,
                         std::optional<kernels::RowRange> rows = std::nullopt);

}  // namespace codedlm::coding
