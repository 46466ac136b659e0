#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/digest.h"
#include "base/memory_damage.h"
#include "base/status.h"
#include "model/text/text_codec.h"

namespace codedlm {

struct FleetOptions {
  // By peer index of the transport.
  std::vector<std::string> peer_names;
  // Where the search among equally good peers starts, so that stations choose different ones.
  uint32_t first_peer_index = 0;

  Digest model_digest{};
  TextCodec codec;
  // Returns an error if a session of `token_count` tokens can never fit in memory.
  std::function<Status(uint32_t token_count)> check_memory_fit;
  std::shared_ptr<DamageCounter> damage = std::make_shared<DamageCounter>();

  // While it can generate, a coordinator delegates nothing until it runs this many jobs.
  uint32_t min_local_job_count = 1;
  // A coordinator accepts a peer's job only while it runs fewer jobs than this; 0 accepts none.
  uint32_t max_hosting_job_count = 16;
};

}  // namespace codedlm
