#pragma once

#include <algorithm>
#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "base/digest.h"
#include "base/memory_damage.h"
#include "coordinator/cache/block_namer.h"
#include "station/defaults/config_defaults.h"
#include "text/text_codec.h"

namespace codedlm::coordinator {

struct FleetOptions {
  // The limit of a hosted job's prompt and answer together.
  uint32_t GetMaxTotalTokenCount() const {
    return std::min<uint64_t>(max_session_token_count, codec.GetContextLength());
  }

  std::string station_name;
  // By peer index of the transport.
  std::vector<std::string> peer_names;
  // Where the search among equally good peers starts, so that stations choose different ones.
  uint32_t first_peer_index = 0;

  uint32_t coordinator_id = 0;
  uint32_t coordinator_count = 1;
  uint64_t process_id = 0;  // Differs after each start.
  Digest station_secret{};  // Hides the users' names from peers.

  Digest model_digest{};
  text::TextCodec codec;
  BlockNamer namer;                      // Peer stations are assumed to share the same prefixes.
  uint64_t max_session_token_count = 0;  // The memory plan's limit.
  std::shared_ptr<DamageCounter> damage = std::make_shared<DamageCounter>();

  // While it can generate, a coordinator delegates nothing until it runs this many jobs.
  uint32_t min_local_job_count = station::kDefaultMinLocalJobCount;
  // A coordinator accepts a peer's job only while it runs fewer jobs than this; 0 accepts none.
  uint32_t max_hosting_job_count = station::kDefaultMaxHostingJobCount;
  bool keep_prompts_local = false;  // Delegates no job. Hosting is unaffected.
};

}  // namespace codedlm::coordinator
