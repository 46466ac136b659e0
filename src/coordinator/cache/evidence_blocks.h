#pragma once

#include <vector>

#include "coordinator/cache/cache_round.h"

namespace codedlm::coordinator {

// Fetches the layer that `evidence` of a cache round is about, of each of its blocks, and adds it
// as CacheRoundDescription::block_layers. `records` has at least those blocks. Fails if a block is
// no longer known, or no quorum of the other devices returns it. `on_done` may run inside this
// call.
void AddEvidenceBlocks(RoundRunner& runner, BlockCache& cache,
                       const std::vector<BlockRecord>& records, coding::Evidence evidence,
                       EvidenceCallback on_done);

}  // namespace codedlm::coordinator
