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
// kRequired keeps a miscomputed token from reaching a client, whereas kIdle flags it afterwards.
// It is not the default, because it triples the bytes on the coordinators' links, which limit a
// busy station. Select it if an unaudited answer must never be shown. See journal/audit.md.
enum class AuditMode { kOff, kIdle, kRequired };

}  // namespace codedlm::station
