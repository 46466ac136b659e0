#pragma once

#include <cstdint>

namespace codedlm::station {

// The defaults of configuration keys (docs/reference/configuration.md) that a component's options
// also have.
inline constexpr uint64_t kDefaultRepairBytesPerSecond = 8'000'000;
inline constexpr uint32_t kDefaultMinJobsPerOwner = 1;
inline constexpr uint32_t kDefaultMaxJobsPerOwner = 32;
inline constexpr uint32_t kDefaultMinLocalJobCount = 1;
inline constexpr uint32_t kDefaultMaxHostingJobCount = 16;

// When answers are audited: not unless a request asks for it, in idle time, or before streaming.
enum class AuditMode { kOff, kIdle, kRequired };

}  // namespace codedlm::station
