#include "coding/cache_share.h"

#include <algorithm>
#include <array>
#include <cstring>

#include "coding/coded_attention.h"
#include "coding/packed_group.h"
#include "coding/simd.h"
#include "kernels/checksum.h"
#include "model/kv_block.h"

// A block share is a header, a table of uint32 offsets, and the packed *parts*: for each layer, the
// coded key part and the coded value part. The table has the start of each part, then the size.

namespace codedlm::coding {
namespace {

constexpr uint32_t kPartsPerLayer = 2;

struct BlockShareHeader {
  uint32_t code_version;
  uint32_t device_count;
  uint32_t data_shard_count;
  uint32_t slot;
  uint32_t layer_count;
  uint32_t kv_head_count;
  uint32_t head_size;
};

BlockShareHeader MakeHeader(const Code& code, const model::ModelConfig& config, uint32_t slot) {
  return {kCodeVersion,       code.GetDeviceCount(), code.GetDataShardCount(), slot,
          config.layer_count, config.kv_head_count,  config.head_size};
}

size_t GetTableEntryOffset(size_t part) {
  return sizeof(BlockShareHeader) + part * sizeof(uint32_t);
}

uint32_t ReadPartOffset(ByteView block_share, size_t part) {
  return LoadUnaligned<uint32_t>(&block_share[GetTableEntryOffset(part)]);
}

void WritePartOffset(size_t part, size_t offset, Bytes& block_share) {
  StoreUnaligned(static_cast<uint32_t>(offset), &block_share[GetTableEntryOffset(part)]);
}

// Returns parts [first_part, first_part + part_count) of each of `block_shares`.
std::vector<ByteView> ListParts(std::span<const ByteView> block_shares, size_t first_part,
                                size_t part_count) {
  std::vector<ByteView> parts(block_shares.size());
  std::ranges::transform(block_shares, parts.begin(), [&](ByteView block_share) {
    return block_share.first(ReadPartOffset(block_share, first_part + part_count))
        .subspan(ReadPartOffset(block_share, first_part));
  });
  return parts;
}

Bytes ConcatenateParts(std::span<const ByteView> parts) {
  size_t size = 0;
  for (const ByteView part : parts) size += part.size();
  Bytes bytes;
  bytes.reserve(size);
  for (const ByteView part : parts) AppendBytes(bytes, part);
  return bytes;
}

// Returns the width that holds every value that `role` encodes from values of `plain_width` bits.
uint32_t GetRoleWidth(const Code& code, uint32_t role, uint32_t plain_width) {
  return plain_width + (code.IsParityRole(role) ? std::bit_width(code.GetRowNorm(role)) : 0);
}

// Encodes one packed group of the segments at a time.
class GroupEncoder {
 public:
  explicit GroupEncoder(const Code& code)
      : code_(code), rows_((code.GetDataShardCount() + 1) * kGroupValueCount) {
    for (uint32_t segment = 0; segment < code.GetDataShardCount(); ++segment) {
      inputs_[segment] = reinterpret_cast<const uint32_t*>(GetRow(segment));
    }
  }

  void LoadGroups(const int8_t* first_group, size_t segment_length) {
    for (uint32_t segment = 0; segment < code_.GetDataShardCount(); ++segment) {
      ConvertValues(first_group + segment * segment_length, kGroupValueCount, GetRow(segment));
    }
  }

  void AppendCodedGroup(uint32_t role, Bytes& output) {
    const uint32_t segment_count = code_.GetDataShardCount();
    int32_t* row = GetRow(std::min(role, segment_count));
    if (code_.IsParityRole(role)) {
      std::array<uint32_t, kMaxDeviceCount> coefficients;
      std::ranges::copy(code_.GetGeneratorRow(role), coefficients.begin());
      CombineLinearly<uint32_t>({coefficients.data(), segment_count}, inputs_.data(),
                                kGroupValueCount, reinterpret_cast<uint32_t*>(row));
    }
    AppendGroup({row, kGroupValueCount}, output);
  }

 private:
  int32_t* GetRow(size_t index) { return &rows_[index * kGroupValueCount]; }

  const Code& code_;
  Buffer<int32_t> rows_;  // The segments, then the coded group.
  std::array<const uint32_t*, kMaxDeviceCount> inputs_{};
};

}  // namespace

CacheCodec::CacheCodec(const Code& code, const model::ModelConfig& config)
    : code_(code),
      layout_(code, config),
      share_size_bounds_{ComputeShareSizeBound(0), ComputeShareSizeBound(1)} {}

size_t CacheCodec::ComputeShareSizeBound(uint32_t block_index) const {
  const model::KvLayout kv_layout = layout_.GetBlockLayout(block_index);
  std::array<size_t, kMaxDeviceCount> layer_sizes;  // By role.
  for (uint32_t role = 0; role < code_.GetDeviceCount(); ++role) {
    layer_sizes[role] = ComputePackedSizeBound(layout_.key_part_length,
                                               GetRoleWidth(code_, role, kv_layout.GetKeyBits())) +
                        ComputePackedSizeBound(layout_.value_part_length,
                                               GetRoleWidth(code_, role, kv_layout.GetValueBits()));
  }
  size_t bound = 0;
  for (uint32_t slot = 0; slot < code_.GetDeviceCount(); ++slot) {
    size_t size = GetHeaderSize();
    for (uint32_t layer = 0; layer < layout_.config.layer_count; ++layer)
      size += layer_sizes[GetLayerRole(layer, slot)];
    bound = std::max(bound, size);
  }
  return bound;
}

Bytes CacheCodec::EncodeBlockShare(std::span<const ByteView> layer_values, uint32_t slot,
                                   uint32_t block_index) const {
  return std::move(EncodeBlockShares(layer_values, MakeSlotMask(slot), block_index)[slot]);
}

std::vector<Bytes> CacheCodec::EncodeBlockShares(std::span<const ByteView> layer_values,
                                                 SlotMask slots, uint32_t block_index) const {
  CODEDLM_CHECK(layer_values.size() == layout_.config.layer_count);
  std::vector<Bytes> shares = StartBlockShares(slots, block_index);
  for (uint32_t layer = 0; layer < layer_values.size(); ++layer)
    AppendLayer(block_index, layer, layer_values[layer], shares);
  return shares;
}

std::vector<Bytes> CacheCodec::StartBlockShares(SlotMask slots, uint32_t block_index) const {
  const size_t size_bound = GetBlockShareSizeBound(block_index);
  CODEDLM_CHECK((slots & ~code_.GetAllSlots()) == 0 && size_bound <= UINT32_MAX);
  std::vector<Bytes> shares(code_.GetDeviceCount());
  ForEachSlot(slots, [&](uint32_t slot) {
    shares[slot].reserve(size_bound);
    shares[slot].resize(GetHeaderSize());
    StoreUnaligned(MakeHeader(code_, layout_.config, slot), shares[slot].data());
    WritePartOffset(0, GetHeaderSize(), shares[slot]);
  });
  return shares;
}

void CacheCodec::AppendLayer(uint32_t block_index, uint32_t layer, ByteView layer_values,
                             std::span<Bytes> shares) const {
  SlotMask slots = 0;
  for (uint32_t slot = 0; slot < shares.size(); ++slot) {
    if (!shares[slot].empty()) slots |= MakeSlotMask(slot);
  }
  const auto value_offsets = EncodeLayer(block_index, layer, layer_values, slots, shares);
  ForEachSlot(slots, [&](uint32_t slot) {
    WritePartOffset(kPartsPerLayer * layer + 1, value_offsets[slot], shares[slot]);
    WritePartOffset(kPartsPerLayer * layer + 2, shares[slot].size(), shares[slot]);
  });
}

std::vector<uint64_t> CacheCodec::ComputeLayerChecksums(uint32_t block_index, uint32_t layer,
                                                        ByteView layer_values) const {
  thread_local std::array<Bytes, kMaxDeviceCount> parts;
  for (Bytes& part : parts) part.clear();
  EncodeLayer(block_index, layer, layer_values, code_.GetAllSlots(), parts);
  std::vector<uint64_t> checksums(code_.GetDeviceCount());
  for (size_t slot = 0; slot < checksums.size(); ++slot)
    checksums[slot] = kernels::ComputeChecksum(parts[slot]);
  return checksums;
}

std::array<size_t, kMaxDeviceCount> CacheCodec::EncodeLayer(uint32_t block_index, uint32_t layer,
                                                            ByteView layer_values, SlotMask slots,
                                                            std::span<Bytes> outputs) const {
  const size_t segment_length = layout_.GetSegmentLength();
  const std::span<const int8_t> segments = layout_.SplitLayer(block_index, layer_values);
  GroupEncoder encoder(code_);
  std::array<size_t, kMaxDeviceCount> value_offsets{};
  for (size_t begin = 0; begin < segment_length; begin += kGroupValueCount) {
    encoder.LoadGroups(&segments[begin], segment_length);
    ForEachSlot(slots, [&](uint32_t slot) {
      if (begin == layout_.key_part_length) value_offsets[slot] = outputs[slot].size();
      encoder.AppendCodedGroup(GetLayerRole(layer, slot), outputs[slot]);
    });
  }
  return value_offsets;
}

Status CacheCodec::ValidateBlockShare(ByteView block_share, uint32_t slot) const {
  const BlockShareHeader header = MakeHeader(code_, layout_.config, slot);
  if (block_share.size() < GetHeaderSize() ||
      std::memcmp(block_share.data(), &header, sizeof(header)) != 0) {
    return MakeError(StatusCode::kCorruption,
                     "{} bytes do not start with the header of a block share for slot {} of this "
                     "code and model",
                     block_share.size(), slot);
  }
  const size_t part_count = kPartsPerLayer * layout_.config.layer_count;
  if (ReadPartOffset(block_share, 0) != GetHeaderSize() ||
      ReadPartOffset(block_share, part_count) != block_share.size()) {
    return MakeError(StatusCode::kCorruption, "block share's parts do not cover its {} bytes",
                     block_share.size());
  }
  for (size_t part = 0; part < part_count; ++part) {
    const size_t begin = ReadPartOffset(block_share, part);
    const size_t end = ReadPartOffset(block_share, part + 1);
    const uint32_t layer = part / kPartsPerLayer;
    if (begin <= end && end <= block_share.size()) {
      const Result<uint32_t> width = ValidatePackedIntegers(
          block_share.subspan(begin, end - begin),
          part % kPartsPerLayer == 0 ? layout_.key_part_length : layout_.value_part_length);
      if (width.IsOk() && *width <= GetRoleWidth(code_, GetLayerRole(layer, slot), 8)) continue;
    }
    return MakeError(StatusCode::kCorruption, "block share has a malformed layer {}", layer);
  }
  return {};
}

uint64_t CacheCodec::ComputeLayerChecksum(ByteView block_share, uint32_t layer) {
  return kernels::ComputeChecksum(
      ListParts({&block_share, 1}, kPartsPerLayer * layer, kPartsPerLayer)[0]);
}

RoundShape CacheCodec::GetRoundShape(CacheOperation operation, uint32_t layer, uint32_t row_count,
                                     uint32_t block_count) const {
  const uint32_t query_count = row_count * layout_.config.head_count;
  const uint32_t rotation = code_.GetRotation(layer);
  switch (operation) {
    case CacheOperation::kScores:
      return {query_count * block_count, static_cast<uint32_t>(layout_.key_positions), rotation};
    case CacheOperation::kValues:
      return {query_count, static_cast<uint32_t>(layout_.value_channels), rotation};
    case CacheOperation::kFetch:
      break;
  }
  return {block_count, static_cast<uint32_t>(layout_.GetSegmentLength()), rotation};
}

// Packed integers would give the scores of narrow blocks the width of the first block's.
TileLayout CacheCodec::GetReplyLayout(CacheOperation operation, uint32_t layer, uint32_t row_count,
                                      uint32_t block_count) const {
  TileLayout layout = MakeCacheRoundLayout(GetRoundShape(operation, layer, row_count, block_count));
  layout.is_packed = operation != CacheOperation::kScores || !layout_.config.has_narrow_cache;
  return layout;
}

Bytes CacheCodec::ComputeCacheShare(CacheOperation operation, uint32_t layer, uint32_t row_count,
                                    std::span<const ByteView> block_shares, ByteView input) const {
  CODEDLM_CHECK(layer < layout_.config.layer_count && !block_shares.empty());
  const size_t key_part = kPartsPerLayer * layer;
  switch (operation) {
    case CacheOperation::kScores:
      if (input.size() != size_t{row_count} * layout_.config.GetQuerySize()) return {};
      return PackIntegers(ComputeCodedScores(layout_, ListParts(block_shares, key_part, 1),
                                             ViewElements<int8_t>(input)));
    case CacheOperation::kValues: {
      const auto weights = layout_.DecodeWeights(input, row_count, block_shares.size());
      if (!weights) return {};
      return PackIntegers(
          ComputeCodedValueSums(layout_, ListParts(block_shares, key_part + 1, 1), *weights));
    }
    case CacheOperation::kFetch:
      break;
  }
  if (!input.empty()) return {};
  // Parts are whole groups, so their concatenation is the packed share.
  return ConcatenateParts(ListParts(block_shares, key_part, kPartsPerLayer));
}

void CacheCodec::RestoreLayer(std::span<const int32_t> result, size_t list_index,
                              uint32_t block_index, std::span<uint8_t> layer_values) const {
  const size_t count = layout_.segment_count * layout_.GetSegmentLength();
  CODEDLM_CHECK((list_index + 1) * count <= result.size());
  layout_.JoinLayer(block_index, result.subspan(list_index * count, count), layer_values);
}

uint32_t CacheCodec::GetLayerRole(uint32_t layer, uint32_t slot) const {
  return code_.GetRole(slot, code_.GetRotation(layer));
}

size_t CacheCodec::GetHeaderSize() const {
  return GetTableEntryOffset(kPartsPerLayer * layout_.config.layer_count + 1);
}

}  // namespace codedlm::coding
