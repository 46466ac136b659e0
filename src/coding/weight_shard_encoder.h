#pragma once

#include <cstdint>
#include <vector>

#include "base/bytes.h"
#include "base/digest.h"
#include "base/status.h"
#include "coding/code.h"
#include "kernels/matrix_reader.h"
#include "model/model.h"

// Encodes the shards of weight_shard.h from a matrix that is read one panel at a time. The bytes
// are the same on every machine. Everything here is thread-safe.

namespace codedlm::coding {

struct EncodedWeightShard {
  Bytes bytes;
  Digest digest{};
  // The shard's products with a few fixed vectors, computed from the source matrix alone.
  std::vector<int64_t> probe_products;
};

// `matrix` is matrix `matrix_index` of `model`. Fails if reading it fails.
Result<EncodedWeightShard> EncodeWeightShard(const Code& code, const model::Model& model,
                                             uint32_t matrix_index,
                                             const kernels::MatrixReader& matrix, uint32_t slot);

// Returns false if memory damage has changed the values of `shard` during or since its encoding.
// If it returns true, shard.digest is not that of a damaged shard.
bool IsWeightShardIntact(const EncodedWeightShard& shard);

// Opens the matrix, and encodes and checks the shard of `slot`.
Result<Bytes> EncodeWeightShard(const Code& code, const model::Model& model, uint32_t matrix_index,
                                uint32_t slot);

}  // namespace codedlm::coding
