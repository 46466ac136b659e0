#include "coordinator/cache/cache_round.h"

#include <algorithm>

#include "protocol/frames.h"

namespace codedlm {
namespace {

// Large enough to amortize a round, and small enough for its int32 result to stay in the L2 cache.
constexpr size_t kFetchBytes = 256 << 10;

static_assert(static_cast<int>(CacheOperation::kScores) == proto::CacheRound::SCORES &&
              static_cast<int>(CacheOperation::kValues) == proto::CacheRound::VALUES &&
              static_cast<int>(CacheOperation::kFetch) == proto::CacheRound::FETCH);

}  // namespace

void StartCacheRound(RoundRunner& runner, BlockCache& cache, CacheRound round,
                     std::function<void(RoundResult)> on_accepted,
                     std::function<void()> on_failed) {
  RoundSpec spec{.request = std::move(round.request), .input = round.input};
  proto::CacheRound& work = *spec.request.mutable_cache();
  work.set_operation(static_cast<proto::CacheRound::Operation>(round.operation));
  work.set_layer(round.layer);
  work.set_row_count(round.row_count);

  CacheRoundDescription description{.operation = round.operation, .layer = round.layer};
  std::vector<SketchedBlock> sketches;
  std::vector<SharedBytes> metadata;
  const BlockMetadataLayout& layout = cache.GetMetadataLayout();
  for (const CacheBlock* block : round.blocks) {
    AppendBlockName(*work.mutable_block_names(), block->storage_name);
    metadata.push_back(block->metadata);
    description.block_indexes.push_back(block->index);
    sketches.push_back({block->index, layout.GetSketch(*block->metadata)});
    spec.candidate_slots &= block->stored_slots;
  }
  spec.shape = cache.GetCodec().GetRoundShape(round.operation, round.layer, round.row_count,
                                              round.blocks.size());
  const CacheKeys& keys = cache.GetSealer().GetKeys();
  spec.check = keys.MakeCheck(round.operation, round.layer, round.row_count, std::move(sketches),
                              round.input ? ByteView(*round.input) : ByteView());
  spec.describe_round = [description = std::move(description), tokens = std::move(round.tokens),
                         metadata = std::move(metadata), &layout,
                         slots = spec.candidate_slots & cache.GetCodec().GetCode().GetAllSlots()] {
    CacheRoundDescription result = description;
    ForEachSlot(slots, [&](uint32_t slot) {
      for (const SharedBytes& bytes : metadata) {
        result.given_checksums[slot].push_back(
            layout.GetShareChecksums(*bytes, slot)[result.layer]);
      }
    });
    result.tokens.assign(tokens->begin(),
                         tokens->begin() + (result.block_indexes.back() + 1) * kBlockPositions);
    return result;
  };
  spec.on_accepted = std::move(on_accepted);
  spec.on_failed = [&cache, &keys, blocks = std::vector(round.blocks.begin(), round.blocks.end()),
                    on_failed = std::move(on_failed)](SlotMask failed_slots) {
    if (!cache.GetSealer().VerifyKeys(keys)) failed_slots = 0;
    for (CacheBlock* block : blocks) {
      if (!cache.VerifyMetadata(*block)) failed_slots = 0;
    }
    for (CacheBlock* block : blocks) {
      block->stored_slots &= ~failed_slots;
      block->failed_slots |= failed_slots;
    }
    on_failed();
  };
  runner.StartRounds({&spec, 1});
}

size_t GetFetchBlockCount(const KvLayout& layout) {
  return std::clamp<size_t>(kFetchBytes / layout.GetLayerValueSize(), 1, kMaxBlockListNames);
}

}  // namespace codedlm
