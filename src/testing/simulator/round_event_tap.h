#pragma once

#include <cstdint>
#include <map>
#include <string_view>

#include "model/model_config.h"
#include "protocol/device.pb.h"
#include "testing/faulty_device/transport_decorator.h"

namespace codedlm::testing {

// Watches one engine's connections to the devices, and counts the uses of merged lanes, the
// wavefront and last rows of prompts.
class RoundEventTap final : public TransportDecorator {
 public:
  // `counts` is by event name, and outlives this object.
  RoundEventTap(Transport& inner, const model::ModelConfig& config,
                std::map<std::string_view, uint64_t>& counts)
      : TransportDecorator(inner), config_(config), counts_(counts) {}

  void SendFrame(uint32_t slot, Frame frame) override;

 private:
  // The last round of a lane.
  struct LaneRound {
    uint64_t round_id = 0;
    uint32_t matrix_index = 0;
    bool has_all_input = true;
  };

  void OnFrame(uint32_t slot, Frame frame) override;
  void CountRequest(const proto::RoundRequest& request);

  const model::ModelConfig config_;
  std::map<std::string_view, uint64_t>& counts_;
  std::map<uint32_t, LaneRound> lane_rounds_;  // By lane.
};

}  // namespace codedlm::testing
