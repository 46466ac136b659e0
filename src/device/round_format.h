#pragma once

#include <cstdint>
#include <vector>

#include "coding/input_layout.h"
#include "coding/tile_layout.h"
#include "device/service_spec.h"
#include "protocol/device.pb.h"

namespace codedlm::device {

// Returns what `request` asks of `slot`.
coding::TileSelection GetRequestedTiles(const proto::RoundRequest& request, uint32_t slot);

// Consecutive input rows of a round, whose shares travel together.
struct InputGroup {
  uint32_t first_row = 0;
  coding::TileLayout layout;
};

// Returns the groups of an untrusted request, or none if it is invalid.
std::vector<InputGroup> ListInputGroups(const ServiceSpec& spec, const proto::WeightRound& round);

// Requires a request that has groups.
coding::InputLayout GetInputLayout(const ServiceSpec& spec, const proto::WeightRound& round);

}  // namespace codedlm::device
