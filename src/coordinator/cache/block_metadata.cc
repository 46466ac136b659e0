#include "coordinator/cache/block_metadata.h"

#include <algorithm>
#include <cstring>

#include "coding/cache_sketch.h"
#include "kernels/checksum.h"
#include "model/kv_checksum.h"

namespace codedlm::coordinator {
namespace {

uint64_t ComputeLabelledChecksum(const Digest& name, uint32_t index, ByteView bytes) {
  return kernels::ComputeChecksum(bytes, kernels::ComputeChecksum(name, index));
}

}  // namespace

BlockMetadataLayout::BlockMetadataLayout(const coding::Code& code, const model::ModelConfig& config,
                                         uint32_t block_index)
    : layout_(model::KvLayout(config).GetSealedLayout(block_index)),
      sketch_size_(coding::CacheKeys::GetSketchSize(code, config)),
      head_checksum_offset_(RoundUp(layout_.GetBlockScaleSize(), sizeof(uint64_t))),
      share_checksum_offset_(head_checksum_offset_ + layout_.GetLayerCount() *
                                                         layout_.GetKvHeadCount() *
                                                         sizeof(model::KvHeadChecksums)),
      body_size_(share_checksum_offset_ +
                 (code.GetDeviceCount() * (layout_.GetLayerCount() + 1) + 1) * sizeof(uint64_t)) {}

std::span<uint8_t> BlockMetadataLayout::GetLayerSketch(std::span<uint8_t> metadata,
                                                       uint32_t layer) const {
  const size_t size = sketch_size_ / layout_.GetLayerCount();
  return metadata.subspan(layer * size, size);
}

model::KvLayerView BlockMetadataLayout::GetLayerView(ByteView metadata, const Bytes* values,
                                                     uint32_t layer) const {
  // KvLayerView also serves open blocks, which are written.
  uint8_t* value_bytes = values == nullptr ? nullptr : const_cast<uint8_t*>(values->data());
  const ByteView body = GetBody(metadata);
  return SelectLayer(
      {.values = reinterpret_cast<int8_t*>(value_bytes),
       .scales = const_cast<uint8_t*>(body.data()),
       .head_checksums =
           ViewElements<model::KvHeadChecksums>(body.subspan(head_checksum_offset_)).data()},
      layer);
}

model::KvLayerView BlockMetadataLayout::SelectLayer(model::KvLayerView view, uint32_t layer) const {
  if (view.values != nullptr) view.values += layer * layout_.GetLayerValueSize();
  view.scales += layer * layout_.GetLayerScaleSize();
  view.head_checksums += layer * layout_.GetKvHeadCount();
  return view;
}

std::span<const uint64_t> BlockMetadataLayout::GetShareChecksums(ByteView metadata,
                                                                 uint32_t slot) const {
  const size_t count = layout_.GetLayerCount() + 1;
  return ViewElements<uint64_t>(GetBody(metadata).subspan(share_checksum_offset_))
      .subspan(slot * count, count);
}

Bytes BlockMetadataLayout::AllocateMetadata() const {
  Bytes metadata(GetSize());
  const auto body = metadata.begin() + sketch_size_;
  std::fill(body + layout_.GetBlockScaleSize(), body + head_checksum_offset_, 0);
  return metadata;
}

void BlockMetadataLayout::WriteChecksum(const Digest& name, uint32_t index,
                                        std::span<uint8_t> metadata) {
  const size_t offset = metadata.size() - sizeof(uint64_t);
  const uint64_t checksum = ComputeLabelledChecksum(name, index, metadata.first(offset));
  std::memcpy(&metadata[offset], &checksum, sizeof(checksum));
}

Bytes BlockMetadataLayout::TrimMetadata(const Digest& name, uint32_t index,
                                        ByteView metadata) const {
  const uint64_t checksum = ComputeLabelledChecksum(name, index, GetBody(metadata));
  Bytes trimmed(GetTrimmedSize());
  std::memcpy(trimmed.data(), &checksum, sizeof(checksum));
  std::ranges::copy(GetBody(metadata), trimmed.data() + sizeof(checksum));
  return trimmed;
}

bool BlockMetadataLayout::IsMetadataIntact(const Digest& name, uint32_t index,
                                           ByteView metadata) const {
  const std::span words = ViewElements<uint64_t>(metadata);
  if (metadata.size() == GetTrimmedSize())
    return ComputeLabelledChecksum(name, index, GetBody(metadata)) == words.front();
  return HasSketch(metadata) &&
         ComputeLabelledChecksum(name, index, metadata.first(GetSize() - sizeof(uint64_t))) ==
             words.back();
}

bool BlockMetadataLayout::AreValuesIntact(ByteView metadata, const Bytes& values) const {
  for (uint32_t layer = 0; layer < layout_.GetLayerCount(); ++layer) {
    if (!model::IsLayerIntact(layout_, GetLayerView(metadata, &values, layer),
                              model::kBlockPositions)) {
      return false;
    }
  }
  return true;
}

Digest BlockMetadataLayout::ComputeStorageName(const Digest& name, ByteView metadata) {
  return Hasher().AddBytes(name).AddBytes(metadata.last(sizeof(uint64_t))).FinishDigest();
}

}  // namespace codedlm::coordinator
