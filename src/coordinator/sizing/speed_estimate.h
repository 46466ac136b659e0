#pragma once

#include <cstdint>

#include "coordinator/cache/memory_plan.h"

namespace codedlm::coordinator {

// The defaults describe a Raspberry Pi 5 on gigabit Ethernet.
struct BoardSpeed {
  double multiply_adds_per_second = 220e9;
  double memory_bytes_per_second = 11e9;
  double link_bytes_per_second = 117e6;
  bool has_both_roles = false;  // Each coordinator shares its link with a device.
};

// Upper bounds on the tokens per second of a station whose attention cache is resident.
struct SpeedEstimate {
  double compute_limit = 0;
  double memory_limit = 0;
  double unicast_request_limit = 0;
  double multicast_request_limit = 0;
  double reply_limit = 0;
};

SpeedEstimate EstimateSpeed(const model::ModelConfig& config, const coding::Code& code,
                            const MemoryPlan& plan, uint32_t session_count,
                            const BoardSpeed& board);

}  // namespace codedlm::coordinator
