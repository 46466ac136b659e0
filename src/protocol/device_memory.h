#pragma once

#include <cstdint>

namespace codedlm::protocol {

// How a device accounts for its memory; a coordinator's memory plan predicts the same.

// The part of `memory_bytes` for code, queues and buffers. The rest holds shards and block shares.
inline constexpr uint64_t kDeviceOverheadBytes = 200'000'000;
// Charged for each block in addition to its share.
inline constexpr uint64_t kDeviceBlockOverheadBytes = 256;

}  // namespace codedlm::protocol
