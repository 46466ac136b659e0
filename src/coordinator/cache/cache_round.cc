#include "coordinator/cache/cache_round.h"

#include <algorithm>

#include "coordinator/cache/evidence_blocks.h"
#include "protocol/frames.h"

namespace codedlm::coordinator {
namespace {

// Large enough to amortize a round, and small enough for its int32 result to stay in the L2 cache.
constexpr size_t kFetchBytes = 256 << 10;
// A parity share of a block has 12 bits per value.
constexpr double kParityCost = 1.5;

static_assert(static_cast<int>(coding::CacheOperation::kScores) == proto::CacheRound::SCORES &&
              static_cast<int>(coding::CacheOperation::kValues) == proto::CacheRound::VALUES &&
              static_cast<int>(coding::CacheOperation::kFetch) == proto::CacheRound::FETCH);

bool VerifyBlockRecords(BlockCache& cache, const std::vector<BlockRecord>& records) {
  return std::ranges::all_of(records, [&](const BlockRecord& record) {
    if (cache.GetMetadataLayout(record.index)
            .IsMetadataIntact(record.name, record.index, *record.metadata))
      return true;
    if (CacheBlock* block = cache.FindBlock(record.name)) cache.VerifyMetadata(*block);
    return false;
  });
}

coding::CacheRoundDescription DescribeCacheRound(const BlockSealer& sealer,
                                                 coding::CacheOperation operation, uint32_t layer,
                                                 const std::vector<BlockRecord>& records,
                                                 coding::SlotMask slots,
                                                 const TokenReader& read_tokens) {
  coding::CacheRoundDescription description{.operation = operation, .layer = layer};
  for (const BlockRecord& record : records) {
    description.block_indexes.push_back(record.index);
    coding::ForEachSlot(slots, [&](uint32_t slot) {
      description.given_checksums[slot].push_back(
          sealer.GetMetadataLayout(record.index).GetShareChecksums(*record.metadata, slot)[layer]);
    });
  }
  description.tokens = read_tokens();
  description.tokens.resize((records.back().index + 1) * model::kBlockPositions);
  return description;
}

}  // namespace

void StartCacheRound(RoundRunner& runner, BlockCache& cache, CacheRound round,
                     CacheRoundCallbacks callbacks) {
  RoundSpec spec{.request = std::move(round.request), .group_row_counts = {1}};
  proto::CacheRound& work = *spec.request.mutable_cache();
  work.set_operation(static_cast<proto::CacheRound::Operation>(round.operation));
  work.set_layer(round.layer);
  work.set_row_count(round.row_count);

  std::vector<coding::SketchedBlock> sketches;
  std::vector<BlockRecord> records;
  for (const auto& [block, metadata] : round.blocks) {
    protocol::AppendBlockName(*work.mutable_block_names(), block->storage_name);
    records.push_back({block->name, block->index, metadata});
    sketches.push_back({block->index, cache.GetMetadataLayout(block->index).GetSketch(*metadata)});
    spec.candidate_slots &= block->stored_slots;
  }
  spec.layout = cache.GetCodec().GetReplyLayout(round.operation, round.layer, round.row_count,
                                                round.blocks.size());
  const coding::CacheKeys& keys = cache.GetSealer().GetKeys();
  // `records` keeps the sketches in memory.
  spec.make_check = [&keys, operation = round.operation, layer = round.layer,
                     row_count = round.row_count, sketches = std::move(sketches)](ByteView input) {
    return keys.MakeCheck(operation, layer, row_count, sketches, input);
  };
  spec.describe_round = std::bind_front(
      DescribeCacheRound, std::cref(cache.GetSealer()), round.operation, round.layer, records,
      spec.candidate_slots & cache.GetCodec().GetCode().GetAllSlots(), std::move(round.tokens));
  spec.verify_sources = [&cache, &keys, records] {
    return cache.GetSealer().VerifyKeys(keys) && VerifyBlockRecords(cache, records);
  };
  spec.complete_evidence =
      std::bind_front(AddEvidenceBlocks, std::ref(runner), std::ref(cache), std::move(records));
  spec.reply_bytes = spec.layout.shape.GetShareValueCount() *
                     cache.GetCodec().GetCode().GetDataShardCount() *
                     (round.operation == coding::CacheOperation::kFetch ? 1 : 2);
  spec.parity_cost = kParityCost;
  spec.damage = &cache.GetDamageCounter();
  spec.consume = [consume = std::move(callbacks.consume)](size_t /*group_index*/,
                                                          RoundResult result) { consume(result); };
  spec.on_accepted = std::move(callbacks.on_accepted);
  spec.on_failed = [&cache, &keys, blocks = std::vector(round.blocks.begin(), round.blocks.end()),
                    candidate_slots = spec.candidate_slots,
                    on_failed = std::move(callbacks.on_failed)](coding::SlotMask failed_slots) {
    if (!cache.GetSealer().VerifyKeys(keys)) failed_slots = 0;
    std::vector<CacheBlock*> cache_blocks;
    for (const auto& [block, metadata] : blocks) {
      cache_blocks.push_back(block);
      // The block may have got other metadata since the round started.
      if (!cache.VerifyMetadata(*block) || metadata != block->metadata) failed_slots = 0;
    }
    if (cache.DeferFailure(cache_blocks, candidate_slots, failed_slots)) failed_slots = 0;
    for (CacheBlock* block : cache_blocks) block->RecordFailedSlots(failed_slots);
    on_failed(failed_slots);
  };
  runner.SubmitCacheRound(std::move(spec), std::move(round.input));
}

size_t GetFetchBlockCount(const model::KvLayout& layout) {
  return std::clamp<size_t>(kFetchBytes / layout.GetLayerValueSize(), 1,
                            protocol::kMaxBlockListNames);
}

}  // namespace codedlm::coordinator
