#pragma once

#include <cstdint>

#include "base/digest.h"

namespace codedlm::coordinator {

// Stands for "no model" wherever a model digest is expected.
inline constexpr Digest kNoModel{};

inline constexpr const char* kDrainedReason = "the coordinator is drained for a restart";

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
  bool is_drained = false;  // No answer starts.
};

}  // namespace codedlm::coordinator
