#include "coordinator/cache/open_block.h"

#include <algorithm>
#include <cstring>

#include "kernels/checksum.h"
#include "model/kv_checksum.h"

// The serialized form is that of KvLayout, and then the checksums, [layer][KV head][position].

namespace codedlm::coordinator {

// The values are not zeroed, which would fault in all their pages at once.
OpenBlock::OpenBlock(const model::KvLayout& layout)
    : layout_(layout),
      values_(layout.GetBlockValueSize()),
      scales_(layout.GetBlockScaleSize(), 0),
      checksums_(layout.GetLayerCount() * layout.GetKvHeadCount() * model::kBlockPositions) {}

model::KvLayerView OpenBlock::GetLayerView(uint32_t layer) const {
  model::KvLayerView view =
      layout_.GetLayerView(reinterpret_cast<int8_t*>(const_cast<uint8_t*>(values_.data())),
                           const_cast<uint8_t*>(scales_.data()), layer);
  view.position_checksums =
      const_cast<uint64_t*>(&checksums_[layer * layout_.GetKvHeadCount() * model::kBlockPositions]);
  if (narrow_) {
    const model::KvLayerView narrow = GetSealedLayerView(layer);
    view.narrowed = {narrow.values, narrow.scales,
                     const_cast<model::KvHeadChecksums*>(narrow.head_checksums)};
  }
  return view;
}

void OpenBlock::SetSealedLayout(const model::KvLayout& sealed_layout) {
  if (!sealed_layout.IsNarrow()) return narrow_.reset();
  if (narrow_) return;
  narrow_ = {
      sealed_layout, Bytes(sealed_layout.GetBlockValueSize()),
      Bytes(sealed_layout.GetBlockScaleSize()),
      std::vector<model::KvHeadChecksums>(layout_.GetLayerCount() * layout_.GetKvHeadCount())};
}

model::KvLayerView OpenBlock::GetSealedLayerView(uint32_t layer) const {
  if (!narrow_) return GetLayerView(layer);
  model::KvLayerView view = narrow_->layout.GetLayerView(
      reinterpret_cast<int8_t*>(const_cast<uint8_t*>(narrow_->values.data())),
      const_cast<uint8_t*>(narrow_->scales.data()), layer);
  view.head_checksums = &narrow_->checksums[layer * layout_.GetKvHeadCount()];
  return view;
}

std::vector<ByteView> OpenBlock::ListNarrowMemory() const {
  if (!narrow_) return {};
  return {narrow_->values, narrow_->scales, ViewBytes(narrow_->checksums)};
}

bool OpenBlock::IsIntact(size_t position_count) const {
  for (uint32_t layer = 0; layer < layout_.GetLayerCount(); ++layer) {
    if (!model::IsLayerIntact(layout_, GetLayerView(layer), position_count)) return false;
  }
  return true;
}

size_t OpenBlock::GetSerializedSize(const model::KvLayout& layout, size_t position_count) {
  return position_count * (layout.GetSerializedPositionSize() +
                           layout.GetLayerCount() * layout.GetKvHeadCount() * sizeof(uint64_t));
}

Bytes OpenBlock::SerializePositions(size_t begin, size_t end, std::optional<uint32_t> layer) const {
  const model::KvLayout layout = layer ? layout_.GetSingleLayerLayout() : layout_;
  const model::KvLayerView view = GetLayerView(layer.value_or(0));
  Bytes bytes = layout.SerializePositions(view.values, view.scales, begin, end);
  bytes.reserve(GetSerializedSize(layout, end - begin));
  for (size_t head = 0; head < layout.GetLayerCount() * layout.GetKvHeadCount(); ++head) {
    const uint64_t* checksums = view.position_checksums + head * model::kBlockPositions;
    AppendBytes(bytes, ViewBytes(std::span(checksums + begin, checksums + end)));
  }
  return bytes;
}

void OpenBlock::DeserializePositions(ByteView bytes, size_t begin, size_t end,
                                     std::optional<uint32_t> layer) {
  const model::KvLayout layout = layer ? layout_.GetSingleLayerLayout() : layout_;
  const model::KvLayerView view = GetLayerView(layer.value_or(0));
  CODEDLM_CHECK(bytes.size() == GetSerializedSize(layout, end - begin));
  const ByteView entries = bytes.first((end - begin) * layout.GetSerializedPositionSize());
  layout.DeserializePositions(entries, begin, end, view.values, view.scales);
  const size_t size = (end - begin) * sizeof(uint64_t);
  for (size_t head = 0; head < layout.GetLayerCount() * layout.GetKvHeadCount(); ++head) {
    std::memcpy(view.position_checksums + head * model::kBlockPositions + begin,
                bytes.data() + entries.size() + head * size, size);
  }
}

PartialBlock::PartialBlock(const Digest& key, std::span<const TokenId> tokens, OpenBlock block,
                           Provenance provenance)
    : key_(key),
      tokens_(tokens.begin(), tokens.end()),
      block_(std::move(block)),
      provenance_(std::move(provenance)),
      label_checksum_(ComputeLabelChecksum()) {}

bool PartialBlock::AppendPositions(std::span<const TokenId> tokens, ByteView bytes,
                                   const model::KvLayout& layout, const Provenance& provenance) {
  const size_t end = tokens_.size() + tokens.size();
  if (tokens.empty() || end >= model::kBlockPositions ||
      bytes.size() != OpenBlock::GetSerializedSize(layout, tokens.size())) {
    return false;
  }
  block_.DeserializePositions(bytes, tokens_.size(), end);
  provenance_.AddSource(provenance);
  // Carries a mismatch of the old label over to the new one.
  const uint64_t mismatch = label_checksum_ ^ ComputeLabelChecksum();
  tokens_.insert(tokens_.end(), tokens.begin(), tokens.end());
  label_checksum_ = ComputeLabelChecksum() ^ mismatch;
  return true;
}

size_t PartialBlock::CountMatches(std::span<const TokenId> tokens) const {
  return std::ranges::mismatch(tokens_, tokens).in1 - tokens_.begin();
}

bool PartialBlock::IsIntact() const {
  return label_checksum_ == ComputeLabelChecksum() && block_.IsIntact(tokens_.size());
}

uint64_t PartialBlock::ComputeLabelChecksum() const {
  return kernels::ComputeChecksum(ViewBytes(tokens_), kernels::ComputeChecksum(key_));
}

}  // namespace codedlm::coordinator
