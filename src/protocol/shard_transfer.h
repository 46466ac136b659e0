#pragma once

#include <cstdint>

namespace codedlm::protocol {

// A ShardRequest's offset is a multiple of this, and every ShardFragment but a shard's last has
// this size. A fragment occupies a gigabit link for 1 ms.
inline constexpr uint64_t kShardFragmentBytes = 128 << 10;

// On one connection, a device downloads at most this many shards at a time, and has at most this
// many unanswered requests for each.
inline constexpr uint32_t kMaxShardDownloads = 2;
inline constexpr uint32_t kShardFragmentWindow = 4;

// A coordinator encodes no further shard while its unsent shards have this many bytes.
inline constexpr uint64_t kMaxUnsentShardBytes = uint64_t{128} << 20;

}  // namespace codedlm::protocol
