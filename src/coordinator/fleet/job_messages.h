#pragma once

#include <optional>

#include "base/digest.h"
#include "coordinator/engine/generator.h"
#include "coordinator/fleet/fleet.pb.h"
#include "model/text/text_codec.h"

// The home station's side of a delegated job's messages.

namespace codedlm {

proto::FleetMessage MakeStartMessage(const GenerationJob& job, uint64_t job_id,
                                     const Digest& model_digest);

// Returns nullopt if no answer to `job` can have `entry` as its next token.
std::optional<GeneratedToken> ReadPeerToken(const TextCodec& codec, const GenerationJob& job,
                                            const proto::FleetTokens::Token& entry);

}  // namespace codedlm
