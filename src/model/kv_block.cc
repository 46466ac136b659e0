#include "model/kv_block.h"

namespace codedlm::model {

void KvLayout::UnpackKeys(const int8_t* layer_values, size_t kv_head,
                          std::span<int8_t> keys) const {
  const auto unpack = is_narrow_ ? kernels::UnpackNarrowKeyTile : kernels::UnpackKeyTile;
  unpack(layer_values + GetKeyTileOffset(kv_head), keys);
}

void KvLayout::UnpackValues(const int8_t* layer_values, size_t kv_head,
                            std::span<int8_t> values) const {
  const auto unpack = is_narrow_ ? kernels::UnpackNarrowValueTile : kernels::UnpackValueTile;
  unpack(layer_values + GetValueTileOffset(kv_head), values);
}

void KvLayout::PackKeys(std::span<const int8_t> keys, size_t kv_head, int8_t* layer_values) const {
  const auto pack = is_narrow_ ? kernels::PackNarrowKeyTile : kernels::PackKeyTile;
  pack(keys, layer_values + GetKeyTileOffset(kv_head));
}

void KvLayout::PackValues(std::span<const int8_t> values, size_t kv_head,
                          int8_t* layer_values) const {
  const auto pack = is_narrow_ ? kernels::PackNarrowValueTile : kernels::PackValueTile;
  pack(values, layer_values + GetValueTileOffset(kv_head));
}

// The serialized form is [layer][KV head][position][key, value, key scale, value scale].

Bytes KvLayout::SerializePositions(const int8_t* block_values, const uint8_t* block_scales,
                                   size_t begin, size_t end) const {
  CODEDLM_CHECK(!is_narrow_ && begin <= end && end <= kBlockPositions);
  Bytes bytes((end - begin) * GetSerializedPositionSize());
  uint8_t* record = bytes.data();
  for (size_t layer = 0; layer < layer_count_; ++layer) {
    const int8_t* values = block_values + layer * GetLayerValueSize();
    const uint8_t* scales = block_scales + layer * GetLayerScaleSize();
    for (size_t kv_head = 0; kv_head < kv_head_count_; ++kv_head) {
      for (size_t position = begin; position < end; ++position, record += 2 * (head_size_ + 1)) {
        auto* key = reinterpret_cast<int8_t*>(record);
        kernels::LoadKey(values + GetKeyTileOffset(kv_head), position, {key, head_size_});
        kernels::LoadValue(values + GetValueTileOffset(kv_head), position,
                           {key + head_size_, head_size_});
        record[2 * head_size_] = scales[GetKeyScaleOffset(kv_head) + position];
        record[2 * head_size_ + 1] = scales[GetValueScaleOffset(kv_head) + position];
      }
    }
  }
  return bytes;
}

void KvLayout::DeserializePositions(ByteView bytes, size_t begin, size_t end, int8_t* block_values,
                                    uint8_t* block_scales) const {
  CODEDLM_CHECK(!is_narrow_ && begin <= end && end <= kBlockPositions);
  CODEDLM_CHECK(bytes.size() == (end - begin) * GetSerializedPositionSize());
  const uint8_t* record = bytes.data();
  for (size_t layer = 0; layer < layer_count_; ++layer) {
    int8_t* values = block_values + layer * GetLayerValueSize();
    uint8_t* scales = block_scales + layer * GetLayerScaleSize();
    for (size_t kv_head = 0; kv_head < kv_head_count_; ++kv_head) {
      for (size_t position = begin; position < end; ++position, record += 2 * (head_size_ + 1)) {
        const auto* key = reinterpret_cast<const int8_t*>(record);
        kernels::StoreKey({key, head_size_}, position, values + GetKeyTileOffset(kv_head));
        kernels::StoreValue({key + head_size_, head_size_}, position,
                            values + GetValueTileOffset(kv_head));
        scales[GetKeyScaleOffset(kv_head) + position] = record[2 * head_size_];
        scales[GetValueScaleOffset(kv_head) + position] = record[2 * head_size_ + 1];
      }
    }
  }
}

}  // namespace codedlm::model
