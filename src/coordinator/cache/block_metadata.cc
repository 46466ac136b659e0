#include "coordinator/cache/block_metadata.h"

#include "coding/cache_sketch.h"
#include "kernels/checksum.h"
#include "model/kv_checksum.h"

namespace codedlm::coordinator {

BlockMetadataLayout::BlockMetadataLayout(const coding::Code& code, const model::ModelConfig& config)
    : layout_(config),
      scale_offset_(coding::CacheKeys::GetSketchSize(code, config)),
      head_checksum_offset_(scale_offset_ + layout_.GetBlockScaleSize()),
      share_checksum_offset_(head_checksum_offset_ + layout_.GetLayerCount() *
                                                         layout_.GetKvHeadCount() *
                                                         sizeof(model::KvHeadChecksums)),
      size_(share_checksum_offset_ +
            (code.GetDeviceCount() * (layout_.GetLayerCount() + 1) + 1) * sizeof(uint64_t)) {}

model::KvLayerView BlockMetadataLayout::GetLayerView(ByteView metadata, const Bytes* values,
                                                     uint32_t layer) const {
  // KvLayerView also serves open blocks, which are written.
  uint8_t* value_bytes = values == nullptr ? nullptr : const_cast<uint8_t*>(values->data());
  model::KvLayerView view =
      layout_.GetLayerView(reinterpret_cast<int8_t*>(value_bytes),
                           const_cast<uint8_t*>(&metadata[scale_offset_]), layer);
  view.head_checksums = &ViewElements<model::KvHeadChecksums>(
      metadata.subspan(head_checksum_offset_))[layer * layout_.GetKvHeadCount()];
  return view;
}

std::span<const uint64_t> BlockMetadataLayout::GetShareChecksums(ByteView metadata,
                                                                 uint32_t slot) const {
  const size_t count = layout_.GetLayerCount() + 1;
  return ViewElements<uint64_t>(metadata.subspan(share_checksum_offset_))
      .subspan(slot * count, count);
}

void BlockMetadataLayout::AppendChecksum(const Digest& name, uint32_t index, Bytes& metadata) {
  const uint64_t checksum =
      kernels::ComputeChecksum(metadata, kernels::ComputeChecksum(name, index));
  AppendBytes(metadata, ViewBytes(std::span(&checksum, 1)));
}

bool BlockMetadataLayout::IsMetadataIntact(const Digest& name, uint32_t index,
                                           ByteView metadata) const {
  return metadata.size() == size_ &&
         kernels::ComputeChecksum(metadata.first(size_ - sizeof(uint64_t)),
                                  kernels::ComputeChecksum(name, index)) ==
             ViewElements<uint64_t>(metadata).back();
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
