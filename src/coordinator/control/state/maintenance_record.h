#pragma once

#include <cstdint>
#include <string>

#include "base/digest.h"

namespace codedlm::coordinator {

// Stands for "no model" wherever a model digest is expected.
inline constexpr Digest kNoModel{};

inline constexpr const char* kDrainedReason = "the coordinator is drained for a restart";
// A voter with less free disk does not count towards the majority that a new request needs.
inline constexpr uint64_t kFullDiskBytes = uint64_t{256} << 20;

// The administrator's instructions for the whole station.
struct MaintenanceRecord {
  bool operator==(const MaintenanceRecord&) const = default;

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
};

}  // namespace codedlm::coordinator
