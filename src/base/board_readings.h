#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>

namespace codedlm {

// What a node measures about its own board. A value that it cannot measure is nullopt.
struct BoardReadings {
  bool operator==(const BoardReadings&) const = default;

  std::string version;  // Of the program; empty if unknown.
  std::optional<int32_t> temperature_millicelsius;
  // These three describe the file system of the node's data directory.
  std::optional<uint64_t> disk_free_bytes;
  std::optional<uint32_t> disk_sync_microseconds;  // See SyncTimeWindow.
  bool has_disk_error = false;                     // Whether the last probe write failed.
  // The negotiated speed of the network interface that carries the station's traffic.
  std::optional<uint32_t> link_mbit_per_second;
  // Of a coordinator's HTTPS certificate from the cooperative.
  std::optional<int64_t> certificate_expiry_unix_seconds;
  // How often that interface lost its carrier, and the share of its incoming frames that were
  // damaged, in the last kLinkHistoryDuration.
  std::optional<uint32_t> link_down_count;
  std::optional<uint32_t> link_errors_per_million_frames;
  bool has_energy_efficient_ethernet = false;  // Whether both ends of the link have enabled it.
  std::optional<uint64_t> memory_bytes;        // The node's budget; see FitMemoryBudget.
  std::optional<uint64_t> busy_microseconds;   // Since the node's start; see GetBusyTime.
  std::optional<uint64_t> config_digest;       // As in DeviceConfig. Only a device has one.
};

// Returns the latest readings without blocking.
using BoardReader = std::function<BoardReadings()>;

}  // namespace codedlm
