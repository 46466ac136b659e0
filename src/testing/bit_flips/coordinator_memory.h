#pragma once

#include <vector>

#include "base/random.h"
#include "coordinator/control/log/request_log.h"
#include "coordinator/engine/engine.h"

// Finds the long-lived memory of a coordinator through its read-only accessors, and damages it.

namespace codedlm::testing {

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
std::vector<ByteView> ListEngineMemory(const coordinator::Engine& engine, EngineMemory kind);
// Returns the prompts, answers and seeds in the mirror of the store.
std::vector<ByteView> ListLogMemory(const coordinator::RequestLog& log);

// Flips one bit, drawn uniformly from all of `ranges`. Returns false if they have no bytes.
bool FlipRandomBit(const std::vector<ByteView>& ranges, SplitMix64& random);

}  // namespace codedlm::testing
