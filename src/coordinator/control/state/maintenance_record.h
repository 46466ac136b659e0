#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/digest.h"

namespace codedlm::coordinator {

// Stands for "no model" wherever a model digest is expected.
inline constexpr Digest kNoModel{};

inline constexpr const char* kDrainedReason = "the coordinator is drained for a restart";
inline constexpr const char* kReencodingReason =
    "the station is re-encoding its model for the devices that are available";
// A voter with less free disk does not count towards the majority that a new request needs.
inline constexpr uint64_t kFullDiskBytes = uint64_t{256} << 20;

// A change of k that the station has made by itself. It applies only to the configured n and k for
// which it was made.
struct CodeChange {
  bool operator==(const CodeChange&) const = default;

  uint32_t device_count = 0;
  uint32_t configured_data_shard_count = 0;
  uint32_t previous_data_shard_count = 0;
  uint32_t data_shard_count = 0;
  int64_t created_unix_seconds = 0;
};

// The instructions for the whole station.
struct MaintenanceRecord {
  bool operator==(const MaintenanceRecord&) const = default;

  // Returns the k that the engines must use, for a configuration with the given n and k.
  uint32_t GetDataShardCount(uint32_t device_count, uint32_t configured_count) const {
    if (code_changes.empty()) return configured_count;
    const CodeChange& change = code_changes.back();
    const bool applies = change.device_count == device_count &&
                         change.configured_data_shard_count == configured_count;
    return applies ? change.data_shard_count : configured_count;
  }

  // The only model for which requests are committed. It is kNoModel until the first installation;
  // each coordinator then serves the model in its model_directory.
  Digest model_digest = kNoModel;
  // Becomes model_digest once the coordinators have copied and checked it.
  Digest next_model_digest = kNoModel;
  uint32_t installation_count = 0;  // An increment makes coordinators retry a failed step.
  // From a change of model_digest until a coordinator can finish rounds with that model.
  bool is_switching_model = false;
  bool is_drained = false;   // No answer starts.
  uint32_t drain_count = 0;  // An increment restarts the timeout of the drain.
  // If not empty, next_model_digest does not become model_digest. A new installation clears it.
  std::string installation_error;
  std::vector<CodeChange> code_changes;  // The latest few, oldest first.
  // From a CodeChange until a coordinator can finish rounds with that code.
  bool is_reencoding = false;
  bool is_upgrade_drain = false;  // Only `codedlm upgrade` has requested the latest drain.
  // Submissions wait, so that no request for model_digest appears while its switch is abandoned.
  bool is_abandoning_switch = false;
};

}  // namespace codedlm::coordinator
