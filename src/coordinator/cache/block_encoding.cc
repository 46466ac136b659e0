#include "coordinator/cache/block_encoding.h"

#include <algorithm>

#include "kernels/checksum.h"
#include "model/kv_checksum.h"

namespace codedlm::coordinator {
namespace {

ByteView ViewLayerValues(const BlockMetadataLayout& layout, const Bytes& values, uint32_t layer) {
  const size_t size = layout.GetKvLayout().GetLayerValueSize();
  return ByteView(values).subspan(layer * size, size);
}

}  // namespace

SealComputation::SealComputation(const BlockSealer& sealer, const Digest& name, uint32_t index,
                                 const OpenBlock& block)
    : sealer_(sealer),
      layout_(sealer.GetMetadataLayout(index)),
      name_(name),
      index_(index),
      keys_(sealer.GetKeys()),
      share_codec_(sealer.MakeCodec()),
      checksum_codec_(sealer.MakeCodec()) {
  for (uint32_t layer = 0; layer < layout_.GetKvLayout().GetLayerCount(); ++layer)
    layers_.push_back(block.GetSealedLayerView(layer));
}

uint32_t SealComputation::AddReadyLayers(uint32_t layer_count) {
  ready_layer_count_ = std::max<uint32_t>(ready_layer_count_, layer_count);
  return layer_count - std::min<uint32_t>(layer_count, step_count_);
}

bool SealComputation::HasReadyStep() const {
  const size_t step_limit = ready_layer_count_ < layers_.size()
                                ? ready_layer_count_.load()
                                : layers_.size() + share_codec_.GetCode().GetDeviceCount() + 1;
  return !is_stopped_ && step_count_ < step_limit;
}

bool SealComputation::RunStep() {
  const std::lock_guard lock(mutex_);
  if (!HasReadyStep()) return false;
  const uint32_t step = step_count_++;
  if (step == 0) {
    seal_ = {layout_.AllocateMetadata(),
             share_codec_.StartBlockShares(share_codec_.GetCode().GetAllSlots(), index_)};
  }
  if (step < layers_.size()) {
    is_stopped_ = !SealLayer(step);
  } else if (step - layers_.size() < seal_.shares.size()) {
    is_stopped_ = !FinishShare(step - layers_.size());
  } else {
    is_stopped_ = !FinishMetadata();
  }
  return HasReadyStep();
}

void SealComputation::Cancel() {
  const std::lock_guard lock(mutex_);
  is_stopped_ = true;
  seal_ = {};
}

std::optional<BlockSeal> SealComputation::TakeSeal() {
  AddReadyLayers(layers_.size());
  while (RunStep()) {
  }
  const std::lock_guard lock(mutex_);
  if (std::exchange(is_stopped_, true)) return std::nullopt;
  return std::move(seal_);
}

bool SealComputation::SealLayer(uint32_t layer) {
  const model::KvLayout& kv_layout = layout_.GetKvLayout();
  const model::KvLayerView& source = layers_[layer];
  const ByteView values = ViewBytes(std::span(source.values, kv_layout.GetLayerValueSize()));
  keys_.ComputeLayerSketch(values, index_, layout_.GetLayerSketch(seal_.metadata, layer));
  model::KvLayerView sealed = layout_.GetLayerView(seal_.metadata, nullptr, layer);
  std::copy_n(source.scales, kv_layout.GetLayerScaleSize(), sealed.scales);
  for (size_t kv_head = 0; kv_head < kv_layout.GetKvHeadCount(); ++kv_head) {
    const_cast<model::KvHeadChecksums&>(sealed.head_checksums[kv_head]) =
        kv_layout.IsNarrow() ? source.head_checksums[kv_head]
                             : model::SumPositionChecksums(source, kv_head);
  }
  metadata_checksum_ = ComputeLayerChecksum(layer, metadata_checksum_);

  const std::vector<uint64_t> checksums =
      checksum_codec_.ComputeLayerChecksums(index_, layer, values);
  for (uint32_t slot = 0; slot < checksums.size(); ++slot)
    GetShareChecksum(slot, layer) = checksums[slot];
  share_codec_.AppendLayer(index_, layer, values, seal_.shares);
  // The source is checked after its last read.
  sealed.values = source.values;
  return model::IsLayerIntact(kv_layout, sealed, model::kBlockPositions);
}

bool SealComputation::FinishShare(uint32_t slot) {
  const Bytes& share = seal_.shares[slot];
  GetShareChecksum(slot, layers_.size()) = kernels::ComputeChecksum(share);
  // These checks cover every byte, so the checksum above includes no earlier damage.
  if (!checksum_codec_.ValidateBlockShare(share, slot).IsOk()) return false;
  for (uint32_t layer = 0; layer < layers_.size(); ++layer) {
    if (coding::CacheCodec::ComputeLayerChecksum(share, layer) != GetShareChecksum(slot, layer))
      return false;
  }
  metadata_checksum_ = kernels::ComputeChecksum(
      ViewBytes(layout_.GetShareChecksums(seal_.metadata, slot)), metadata_checksum_);
  return true;
}

bool SealComputation::FinishMetadata() {
  BlockMetadataLayout::WriteChecksum(name_, index_, seal_.metadata);
  uint64_t checksum = 0;
  for (uint32_t layer = 0; layer < layers_.size(); ++layer)
    checksum = ComputeLayerChecksum(layer, checksum);
  for (uint32_t slot = 0; slot < seal_.shares.size(); ++slot) {
    checksum = kernels::ComputeChecksum(ViewBytes(layout_.GetShareChecksums(seal_.metadata, slot)),
                                        checksum);
  }
  return sealer_.VerifyKeys(keys_) && checksum == metadata_checksum_;
}

uint64_t SealComputation::ComputeLayerChecksum(uint32_t layer, uint64_t checksum) {
  const model::KvLayout& kv_layout = layout_.GetKvLayout();
  const model::KvLayerView view = layout_.GetLayerView(seal_.metadata, nullptr, layer);
  for (const ByteView range :
       {ByteView(layout_.GetLayerSketch(seal_.metadata, layer)),
        ByteView(view.scales, kv_layout.GetLayerScaleSize()),
        ViewBytes(std::span(view.head_checksums, kv_layout.GetKvHeadCount()))}) {
    checksum = kernels::ComputeChecksum(range, checksum);
  }
  return checksum;
}

uint64_t& SealComputation::GetShareChecksum(uint32_t slot, uint32_t layer) {
  return const_cast<uint64_t&>(layout_.GetShareChecksums(seal_.metadata, slot)[layer]);
}

ShareComputation::ShareComputation(const BlockSealer& sealer, uint32_t index, SharedBytes metadata,
                                   SharedBytes values, coding::SlotMask slots)
    : layout_(sealer.GetMetadataLayout(index)),
      codec_(sealer.MakeCodec()),
      index_(index),
      metadata_(std::move(metadata)),
      values_(std::move(values)),
      unchecked_slots_(slots),
      shares_(codec_.StartBlockShares(slots, index)) {}

bool ShareComputation::RunStep() {
  if (layer_ < layout_.GetKvLayout().GetLayerCount()) {
    codec_.AppendLayer(index_, layer_, ViewLayerValues(layout_, *values_, layer_), shares_);
    ++layer_;
  } else {
    const uint32_t slot = std::countr_zero(unchecked_slots_);
    unchecked_slots_ &= ~coding::MakeSlotMask(slot);
    is_intact_ &= kernels::ComputeChecksum(shares_[slot]) ==
                  layout_.GetShareChecksums(*metadata_, slot).back();
  }
  return unchecked_slots_ != 0;
}

std::optional<std::vector<Bytes>> ShareComputation::TakeShares() {
  if (!is_intact_) return std::nullopt;
  return std::move(shares_);
}

SketchComputation::SketchComputation(const BlockSealer& sealer, uint32_t index,
                                     ByteView trimmed_metadata, SharedBytes values)
    : layout_(sealer.GetMetadataLayout(index)),
      keys_(sealer.GetKeys()),
      index_(index),
      values_(std::move(values)),
      metadata_(layout_.GetSize()) {
  const ByteView body = layout_.GetBody(trimmed_metadata);
  std::ranges::copy(body, metadata_.data() + metadata_.size() - body.size());
}

bool SketchComputation::RunStep() {
  keys_.ComputeLayerSketch(ViewLayerValues(layout_, *values_, layer_), index_,
                           layout_.GetLayerSketch(metadata_, layer_));
  return ++layer_ < layout_.GetKvLayout().GetLayerCount();
}

}  // namespace codedlm::coordinator
