#pragma once

#include <cstdint>
#include <optional>

#include "station/config.h"

namespace codedlm::station {

// What the nodes of a board of 4 GiB may use. The other 0.47 GB are for the operating system.
inline constexpr uint64_t kDefaultBoardMemoryBytes = 3'820'000'000;
inline constexpr uint64_t kMinBoardMemoryBytes = 1'000'000'000;
inline constexpr uint64_t kMaxBoardMemoryBytes = 1'000'000'000'000;
inline constexpr uint32_t kDefaultCoordinatorCount = 3;

// The `memory_bytes` of every node of each role.
struct MemorySplit {
  uint64_t coordinator_bytes = kDefaultMemoryBytes;
  uint64_t device_bytes = kDefaultMemoryBytes;
};

// A station's code, and how its nodes occupy its boards.
struct BoardLayout {
  uint32_t device_count = CoordinatorConfig().device_count;
  uint32_t data_shard_count = CoordinatorConfig().data_shard_count;
  uint32_t max_faulty_count = CoordinatorConfig().max_faulty_count;
  // Device i runs on the board of coordinator i, for each i below this. It gives more devices on
  // the same boards. It is 0 by default, because a shared board has half the memory and a fuller
  // link for each role; use it for a small model on few boards (journal/fourteen-boards.md).
  uint32_t shared_board_count = 0;
  // For all nodes of one board together. Without it, each node has kDefaultMemoryBytes.
  std::optional<uint64_t> board_memory_bytes;

  MemorySplit SplitMemory() const;
};

// The layout options of `codedlm init`, `plan` and `up`.
struct LayoutRequest {
  std::optional<uint32_t> board_count;
  std::optional<uint32_t> device_count;
  std::optional<uint32_t> data_shard_count;
  std::optional<uint32_t> max_faulty_count;
  std::optional<uint64_t> board_memory_bytes;
};

// With a board count, every board without a coordinator is a device, and k leaves one device more
// than k + 2f, unless the request says otherwise.
Result<BoardLayout> ChooseBoardLayout(const LayoutRequest& request, uint32_t coordinator_count);

}  // namespace codedlm::station
