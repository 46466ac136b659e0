#pragma once

#include <optional>

#include "coordinator/fleet/fleet.pb.h"
#include "coordinator/fleet/fleet_options.h"
#include "coordinator/generator/generator.h"
#include "text/text_codec.h"

// The home station's side of a delegated job's messages.

namespace codedlm::coordinator {

proto::FleetMessage MakeStartMessage(const InferenceJob& job, uint64_t job_id,
                                     const FleetOptions& options, uint32_t peer_index);

// Returns nullopt if no answer to `job` can have `entry` as its next token.
std::optional<GeneratedToken> ReadPeerToken(const text::TextCodec& codec, const InferenceJob& job,
                                            const proto::FleetTokens::Token& entry);

}  // namespace codedlm::coordinator
