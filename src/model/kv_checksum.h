#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "model/kv_block.h"

// Integrity checks of the attention cache. A position's checksum is computed from its key, value
// and scales as they are stored, and a block's is the sum of its positions'. No expected checksum
// is derived from stored bytes, so none can include earlier damage. A narrow block's is computed
// as it is written. All functions are thread-safe.

namespace codedlm::model {

// Returns the checksum of one KV head's entry at `position`, below kBlockPositions.
uint64_t ComputePositionChecksum(std::span<const int8_t> key, std::span<const int8_t> value,
                                 uint8_t key_scale, uint8_t value_scale, size_t position);

// Returns the checksums of a full 8-bit `block` that has position_checksums. Only their sum is
// independent of the stored bytes, so call IsLayerIntact with them afterwards.
KvHeadChecksums SumPositionChecksums(const KvLayerView& block, size_t kv_head);

// Returns the checksums of a resident `block` in the narrow `layout`, which has just been written.
KvHeadChecksums ComputeNarrowChecksums(const KvLayout& layout, const KvLayerView& block,
                                       size_t kv_head);

// Returns whether the first `position_count` positions of `block`, which has checksums, match them.
// The count is kBlockPositions with head_checksums. Of a non-resident block it checks the scales.
bool IsLayerIntact(const KvLayout& layout, const KvLayerView& block, size_t position_count);
// The same for one KV head. `tile_checksum`, unless it is null, is that of both tiles.
bool IsHeadIntact(const KvLayout& layout, const KvLayerView& block, size_t kv_head,
                  size_t position_count, const uint64_t* tile_checksum = nullptr);

// Sets `is_damaged` of those `blocks` with checksums in which `kv_head` is damaged before position
// `position_count` of the list. All have `layout`. Call it after the last read, while the tiles are
// in the cache. `tile_checksums` is empty, or has the checksums from that read for each full
// resident block, summed over its key tile and its value tile. Those are then not read again.
void VerifyContext(const KvLayout& layout, std::span<const KvLayerView> blocks, size_t kv_head,
                   size_t position_count, std::span<const uint64_t> tile_checksums = {});

}  // namespace codedlm::model
