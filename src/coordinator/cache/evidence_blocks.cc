#include "coordinator/cache/evidence_blocks.h"

#include <algorithm>

namespace codedlm::coordinator {
namespace {

// Its rounds keep it alive.
struct EvidenceFetch {
  coding::CacheRoundDescription& GetRound() {
    return std::get<coding::CacheRoundDescription>(evidence.round);
  }

  RoundRunner& runner;
  BlockCache& cache;
  coding::Evidence evidence;
  EvidenceCallback on_done;
  std::vector<BlockPin> pins;
  std::vector<RemoteBlock> blocks;
};

// An accepted round outlives the fetch while it awaits late replies, so the fetch is emptied.
void EndEvidenceFetch(EvidenceFetch& fetch, const Status& status) {
  fetch.pins.clear();
  coding::Evidence evidence = std::move(fetch.evidence);
  if (!status.IsOk()) return fetch.on_done(status);
  fetch.on_done(std::move(evidence));
}

void FetchEvidenceBlocks(const std::shared_ptr<EvidenceFetch>& fetch, size_t begin) {
  if (begin == fetch->blocks.size()) return EndEvidenceFetch(*fetch, {});
  const size_t count =
      std::min(GetFetchBlockCount(fetch->cache.GetLayout()), fetch->blocks.size() - begin);
  CacheRound round{.layer = fetch->GetRound().layer,
                   .blocks = std::span(fetch->blocks).subspan(begin, count),
                   .tokens = [tokens = fetch->GetRound().tokens] { return tokens; }};
  round.request.set_lane(fetch->runner.GetEvidenceLane());
  round.request.set_is_bulk(true);
  const auto restore_layers = [=](RoundResult result) {
    coding::CacheRoundDescription& description = fetch->GetRound();
    for (size_t i = 0; i < count; ++i) {
      fetch->cache.GetCodec().RestoreLayer(result.values, i, description.block_indexes[begin + i],
                                           description.block_layers[begin + i]);
    }
  };
  StartCacheRound(fetch->runner, fetch->cache, std::move(round),
                  {.consume = restore_layers,
                   .on_accepted = [=] { FetchEvidenceBlocks(fetch, begin + count); },
                   .on_failed =
                       [=](coding::SlotMask /*failed_slots*/) {
                         EndEvidenceFetch(*fetch, Status(StatusCode::kUnavailable,
                                                         "too few devices return its blocks"));
                       }});
}

}  // namespace

void AddEvidenceBlocks(RoundRunner& runner, BlockCache& cache,
                       const std::vector<BlockRecord>& records, coding::Evidence evidence,
                       EvidenceCallback on_done) {
  const auto fetch = std::make_shared<EvidenceFetch>(
      EvidenceFetch{runner, cache, std::move(evidence), std::move(on_done)});
  coding::CacheRoundDescription& round = fetch->GetRound();
  for (const uint32_t index : round.block_indexes) {
    const BlockRecord& record = *std::ranges::find(records, index, &BlockRecord::index);
    CacheBlock* block = cache.FindByStorageName(
        BlockMetadataLayout::ComputeStorageName(record.name, *record.metadata));
    if (block == nullptr) {
      return EndEvidenceFetch(
          *fetch, MakeError(StatusCode::kNotFound, "cache block {} is no longer known", index));
    }
    fetch->pins.emplace_back(cache, *block, BlockPin::Kind::kStandby);
    fetch->blocks.push_back({block, record.metadata});
    round.block_layers.emplace_back(cache.GetSealedLayout(index).GetLayerValueSize());
  }
  FetchEvidenceBlocks(fetch, 0);
}

}  // namespace codedlm::coordinator
