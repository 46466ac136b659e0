#pragma once

#include <atomic>
#include <cstdint>
#include <mutex>
#include <optional>
#include <vector>

#include "coordinator/cache/block_sealer.h"
#include "coordinator/cache/open_block.h"

// The long computations over a full block, in steps of about one layer for a StepRunner. RunStep
// returns whether another step can follow at once. The `sealer` outlives each use of an object.

namespace codedlm::coordinator {

// What a cache needs to add a full block, besides its values.
struct BlockSeal {
  Bytes metadata;
  std::vector<Bytes> shares;  // By slot.
};

// Derives the seal of a block while the pass that completes the block is still running.
// Thread-safe.
class SealComputation {
 public:
  // `block` must keep its buffers until Cancel or TakeSeal has returned.
  SealComputation(const BlockSealer& sealer, const Digest& name, uint32_t index,
                  const OpenBlock& block);

  // States that the first `layer_count` layers are complete, and no longer written. Returns how
  // many of them are not processed yet.
  uint32_t AddReadyLayers(uint32_t layer_count);
  bool RunStep();
  // Waits for a running step. Later steps do nothing.
  void Cancel();
  // Runs the remaining steps; all layers are complete. Returns nullopt if the block, the keys or an
  // intermediate result failed its check.
  std::optional<BlockSeal> TakeSeal();
  // For tests, while no step runs. It is empty before the first step.
  const BlockSeal& GetPartialSeal() const { return seal_; }

 private:
  bool HasReadyStep() const;
  bool SealLayer(uint32_t layer);
  bool FinishShare(uint32_t slot);
  bool FinishMetadata();
  // Continues `checksum` over what SealLayer writes into the metadata, except for share checksums.
  uint64_t ComputeLayerChecksum(uint32_t layer, uint64_t checksum);
  uint64_t& GetShareChecksum(uint32_t slot, uint32_t layer);

  const BlockSealer& sealer_;
  const BlockMetadataLayout& layout_;
  const Digest name_;
  const uint32_t index_;
  const coding::CacheKeys& keys_;
  // The checksums come from another encoding than the shares that are sent, so that damage to
  // either one shows as a mismatch.
  const coding::CacheCodec share_codec_;
  const coding::CacheCodec checksum_codec_;
  std::vector<model::KvLayerView> layers_;
  std::atomic<uint32_t> ready_layer_count_ = 0;
  std::atomic<uint32_t> step_count_ = 0;  // One step for each layer, each slot and the metadata.

  std::mutex mutex_;  // Held during a step. Guards the members below.
  bool is_stopped_ = false;
  BlockSeal seal_;
  uint64_t metadata_checksum_ = 0;  // Of the fields that the steps so far have finished.
};

// Encodes some shares of a sealed block again.
class ShareComputation {
 public:
  ShareComputation(const BlockSealer& sealer, uint32_t index, SharedBytes metadata,
                   SharedBytes values, coding::SlotMask slots);

  bool RunStep();
  // After the last step: returns the shares by slot, or nullopt if one differs from its checksum.
  std::optional<std::vector<Bytes>> TakeShares();

 private:
  const BlockMetadataLayout& layout_;
  coding::CacheCodec codec_;
  uint32_t index_;
  SharedBytes metadata_;
  SharedBytes values_;
  coding::SlotMask unchecked_slots_;
  std::vector<Bytes> shares_;
  uint32_t layer_ = 0;
  bool is_intact_ = true;
};

// Derives the sketch of a resident block again, from its trimmed metadata.
class SketchComputation {
 public:
  SketchComputation(const BlockSealer& sealer, uint32_t index, ByteView trimmed_metadata,
                    SharedBytes values);

  bool RunStep();
  const coding::CacheKeys& GetKeys() const { return keys_; }
  // After the last step. The metadata's own checksum tells whether the sketch is correct.
  Bytes TakeMetadata() { return std::move(metadata_); }

 private:
  const BlockMetadataLayout& layout_;
  const coding::CacheKeys& keys_;
  uint32_t index_;
  SharedBytes values_;
  Bytes metadata_;
  uint32_t layer_ = 0;
};

}  // namespace codedlm::coordinator
