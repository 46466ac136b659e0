#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "base/bytes.h"
#include "coding/cache_share.h"
#include "coding/code.h"
#include "coding/result_check.h"
#include "model/model_config.h"

namespace codedlm::coding {

// One block of a cache round.
struct SketchedBlock {
  uint32_t block_index = 0;  // Its first position divided by 64.
  ByteView sketch;           // From ComputeBlockSketch, at an address that is a multiple of 8.
};

// The secret checks of cache rounds. Immutable, thread-safe, and cheap to copy.
class CacheKeys {
 public:
  CacheKeys(const Code& code, const model::ModelConfig& config, const StationSecret& secret);

  // Returns the size of every block's sketch.
  static size_t GetSketchSize(const Code& code, const model::ModelConfig& config);

  // Returns the sketch of all layers of a full block: plain bytes, the same on every coordinator,
  // that must never reach a device. `layer_values` is as for CacheCodec::EncodeBlockShare.
  Bytes ComputeBlockSketch(std::span<const ByteView> layer_values, uint32_t block_index) const;
  // Writes the part of that sketch which belongs to one layer. The sketch is these parts in order.
  void ComputeLayerSketch(ByteView layer_values, uint32_t block_index,
                          std::span<uint8_t> layer_sketch) const;

  // Returns the check of a round over `blocks`, in the round's order, without duplicates. A kFetch
  // result that passes needs no other digest. The check computes nothing until it is used, and
  // these keys, the sketches and `input` must outlive its use.
  std::unique_ptr<ResultCheck> MakeCheck(CacheOperation operation, uint32_t layer,
                                         uint32_t row_count, std::vector<SketchedBlock> blocks,
                                         ByteView input) const;

  // Return the memory that holds the keys, and its checksum.
  std::vector<ByteView> ListMemory() const;
  uint64_t ComputeMemoryChecksum() const;

  struct State;

 private:
  std::shared_ptr<const State> state_;
};

}  // namespace codedlm::coding
