#pragma once

#include <array>
#include <cstdint>
#include <type_traits>

#include "coding/code.h"
#include "coding/weight_shard.h"
#include "model/model_config.h"

// What the encoder and the reader of weight shards share. Internal to this module.

namespace codedlm::coding::internal {

inline constexpr std::array<char, 8> kShardSignature = {'C', 'D', 'L', 'M', 'S', 'H', 'R', 'D'};
inline constexpr uint32_t kShardFormatVersion = 1;

// The packed matrix follows.
struct ShardHeader {
  std::array<char, 8> signature = kShardSignature;
  uint32_t format_version = kShardFormatVersion;
  uint32_t code_version = kCodeVersion;
  ShardIdentity identity;
};
static_assert(sizeof(ShardHeader) == 64 && std::has_unique_object_representations_v<ShardHeader>);

// The matrices of one kind have one size, so each kind rotates by itself.
inline uint32_t GetMatrixRotation(const Code& code, uint32_t matrix_index) {
  const uint32_t layer = matrix_index / model::ModelConfig::kMatricesPerLayer;
  const uint32_t kind = matrix_index % model::ModelConfig::kMatricesPerLayer;
  return (code.GetRotation(layer + kind) + kind) % code.GetDeviceCount();
}

}  // namespace codedlm::coding::internal
