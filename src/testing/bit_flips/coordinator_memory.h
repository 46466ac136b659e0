#pragma once

#include <vector>

#include "base/random.h"
#include "coordinator/engine/engine.h"
#include "coordinator/log/request_log.h"

// Finds the long-lived memory of a coordinator through its read-only accessors, and damages it.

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

inline constexpr size_t kEngineMemoryKindCount = static_cast<size_t>(EngineMemory::kCacheKeys) + 1;

// The ranges are valid until the engine's next task.
std::vector<ByteView> ListEngineMemory(const Engine& engine, EngineMemory kind);
// Returns the prompts, answers and seeds in the mirror of the store.
std::vector<ByteView> ListLogMemory(const RequestLog& log);

// Flips one bit, drawn uniformly from all of `ranges`. Returns false if they have no bytes.
bool FlipRandomBit(const std::vector<ByteView>& ranges, SplitMix64& random);

}  // namespace codedlm
