#pragma once

#include <array>
#include <string_view>
#include <vector>

#include "base/random.h"
#include "coordinator/engine/engine.h"

// Finds the long-lived memory of an engine through its read-only accessors, and damages it.

namespace codedlm {

enum class EngineMemory {
  kResidentValues,
  kScales,
  kSketches,
  kBlockChecksums,
  kBlockNames,
  kOpenBlocks,
  kStandbyBlocks,
  kTokens,
  kJobParameters,
  kCacheKeys,
};

// Indexed by EngineMemory.
inline constexpr std::array<std::string_view, 10> kEngineMemoryNames = {
    "resident_values", "scales",         "sketches", "block_checksums", "block_names",
    "open_blocks",     "standby_blocks", "tokens",   "job_parameters",  "cache_keys"};

// The ranges are valid until the engine's next task.
std::vector<ByteView> ListEngineMemory(const Engine& engine, EngineMemory kind);

// Flips one bit, drawn uniformly from all of `ranges`. Returns false if they have no bytes.
bool FlipRandomBit(const std::vector<ByteView>& ranges, SplitMix64& random);

}  // namespace codedlm
