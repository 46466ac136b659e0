#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "base/event_loop.h"
#include "coordinator/cache/cached_sequence.h"
#include "protocol/cache_exchange.pb.h"

namespace codedlm::coordinator {

// One coordinator's view of a chunk that several coordinators compute, each a slice of consecutive
// rows. A slice can attend in a layer once the keys and values of all earlier slices have arrived
// for that layer.
//
// Slice i has positions [boundaries[i], boundaries[i + 1]). Slice 0, which can be empty, has the
// positions that the open block had before the chunk. The last slice is the owner's.
class SliceExchange {
 public:
  // `on_layer_computed` is called for each layer in turn, when the own slice has attended in it.
  SliceExchange(const EventLoop& loop, std::shared_ptr<CachedSequence> sequence,
                std::vector<uint32_t> boundaries, uint32_t own_index,
                std::function<void(uint32_t layer)> on_layer_computed);

  uint32_t GetOwnIndex() const { return own_index_; }
  uint32_t GetOwnBegin() const { return boundaries_[own_index_]; }
  uint32_t GetRowCount(uint32_t index) const { return boundaries_[index + 1] - boundaries_[index]; }
  // Covers everything that the keys and values of slice `index` depend on: the model, the cache
  // scope, the tokens and the positions.
  Digest ComputeSliceDigest(uint32_t index) const;

  // Copies a layer of another slice into the prepared chunk. Returns false, and changes nothing,
  // unless `header` names that slice's next layer and `bytes` has its size.
  bool StoreLayer(const proto::SliceLayer& header, ByteView bytes);
  SharedBytes SerializeLayer(uint32_t index, uint32_t layer) const;
  bool IsSliceComplete(uint32_t index) const { return layer_counts_[index] == layer_count_; }
  // The number of layers in which the own slice may attend. The reference stays valid.
  const uint32_t& GetReadyLayerCount() const { return ready_layer_count_; }
  // Returns the first of the earlier slices that have delivered the fewest layers.
  uint32_t FindLaggingSlice() const;

  // `is_waiting` says that the own slice's first rows wait for an earlier slice.
  void RecordProgress(uint32_t attended_layer_count, bool is_waiting);
  Duration GetWaitTime() const;
  Duration GetBusyTime() const { return loop_.GetTime() - start_time_ - GetWaitTime(); }

 private:
  const EventLoop& loop_;
  std::shared_ptr<CachedSequence> sequence_;
  std::vector<uint32_t> boundaries_;
  uint32_t own_index_;
  std::function<void(uint32_t layer)> on_layer_computed_;
  uint32_t layer_count_;
  std::vector<uint32_t> layer_counts_;  // By slice: the layers that the sequence has.
  uint32_t ready_layer_count_ = 0;
  TimePoint start_time_;
  Duration wait_time_{};  // Without the current wait.
  std::optional<TimePoint> wait_start_time_;
};

}  // namespace codedlm::coordinator
