#include "coordinator/engine/slice_exchange.h"

#include <algorithm>

namespace codedlm::coordinator {

SliceExchange::SliceExchange(const EventLoop& loop, std::shared_ptr<CachedSequence> sequence,
                             std::vector<uint32_t> boundaries, uint32_t own_index,
                             std::function<void(uint32_t layer)> on_layer_computed)
    : loop_(loop),
      sequence_(std::move(sequence)),
      boundaries_(std::move(boundaries)),
      own_index_(own_index),
      on_layer_computed_(std::move(on_layer_computed)),
      layer_count_(sequence_->GetLayout().GetLayerCount()),
      layer_counts_(boundaries_.size() - 1),
      start_time_(loop.GetTime()) {
  const bool is_owner = own_index + 1 == layer_counts_.size();
  if (is_owner || GetRowCount(0) == 0) layer_counts_[0] = layer_count_;
  ready_layer_count_ = layer_counts_[FindLaggingSlice()];
}

Digest SliceExchange::ComputeSliceDigest(uint32_t index) const {
  return Hasher()
      .AddBytes(sequence_->GetOpenKey())
      .AddInteger(index)
      .AddBytes(ViewBytes(boundaries_))
      .AddBytes(ViewBytes(std::span(sequence_->GetTokens()).first(boundaries_.back())))
      .FinishDigest();
}

bool SliceExchange::StoreLayer(const proto::SliceLayer& header, ByteView bytes) {
  const uint32_t index = header.slice_index();
  const uint32_t layer = header.layer();
  // A later slice must not be written while a task of the own slice can still read the layer.
  const uint32_t layer_limit = index > own_index_ ? layer_counts_[own_index_] : layer_count_;
  if (index >= layer_counts_.size() || index == own_index_ || layer != layer_counts_[index] ||
      layer >= layer_limit ||
      !sequence_->DeserializeLayer(layer, boundaries_[index], boundaries_[index + 1], bytes)) {
    return false;
  }
  ++layer_counts_[index];
  ready_layer_count_ = layer_counts_[FindLaggingSlice()];
  return true;
}

SharedBytes SliceExchange::SerializeLayer(uint32_t index, uint32_t layer) const {
  return MakeSharedBytes(
      sequence_->SerializeLayer(layer, boundaries_[index], boundaries_[index + 1]));
}

uint32_t SliceExchange::FindLaggingSlice() const {
  const auto first = layer_counts_.begin();
  return std::min_element(first, first + own_index_) - first;
}

void SliceExchange::RecordProgress(uint32_t attended_layer_count, bool is_waiting) {
  if (is_waiting != wait_start_time_.has_value()) {
    wait_time_ = GetWaitTime();
    wait_start_time_ = is_waiting ? std::optional(loop_.GetTime()) : std::nullopt;
  }
  while (layer_counts_[own_index_] < attended_layer_count) {
    on_layer_computed_(layer_counts_[own_index_]++);
  }
}

Duration SliceExchange::GetWaitTime() const {
  return wait_start_time_ ? wait_time_ + (loop_.GetTime() - *wait_start_time_) : wait_time_;
}

}  // namespace codedlm::coordinator
