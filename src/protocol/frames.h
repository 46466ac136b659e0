#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/digest.h"
#include "base/transport.h"

namespace codedlm::protocol {

inline constexpr uint32_t kProtocolVersion = 3;

// Limits of one round. A device refuses a request past them.
inline constexpr uint32_t kMaxRoundInputRows = 128;
inline constexpr uint32_t kMergedLaneCount = 2;
// The most names in one BlockList or CacheRound.
inline constexpr size_t kMaxBlockListNames = 1024;

constexpr bool IsValidRowCount(uint32_t row_count) {
  return row_count > 0 && row_count <= kMaxRoundInputRows;
}

template <typename Message>
Frame MakeFrame(const Message& message, SharedBytes payload = nullptr) {
  return {message.SerializeAsString(), std::move(payload)};
}

// Splits concatenated block names. Returns nullopt for a partial name or too many names.
std::optional<std::vector<Digest>> SplitBlockNames(std::string_view names);

inline void AppendBlockName(std::string& names, const Digest& name) { names += ViewText(name); }

}  // namespace codedlm::protocol
