#include "testing/bit_flips/coordinator_memory.h"

namespace codedlm::testing {
namespace {

template <typename T>
ByteView ViewObject(const T& object) {
  return ViewBytes(std::span(&object, 1));
}

void AddBlockMemory(const coordinator::BlockCache& cache, const coordinator::CacheBlock& block,
                    EngineMemory kind, std::vector<ByteView>& ranges) {
  const coordinator::BlockMetadataLayout& layout = cache.GetMetadataLayout(block.index);
  const ByteView body = layout.GetBody(*block.metadata);
  // Trimmed metadata has a checksum in its place.
  const ByteView sketch = ByteView(*block.metadata).first(block.metadata->size() - body.size());
  const ByteView scales = body.first(layout.GetKvLayout().GetBlockScaleSize());
  if (kind == EngineMemory::kResidentValues && block.values) ranges.emplace_back(*block.values);
  if (kind == EngineMemory::kSketches) ranges.push_back(sketch);
  if (kind == EngineMemory::kScales) ranges.push_back(scales);
  if (kind == EngineMemory::kBlockChecksums) ranges.push_back(body.subspan(scales.size()));
  if (kind == EngineMemory::kBlockNames) {
    ranges.insert(ranges.end(), {block.storage_name, block.name});
  }
}

void AddOpenBlockMemory(const coordinator::OpenBlock& block, std::vector<ByteView>& ranges) {
  ranges.insert(ranges.end(), {block.GetValues(), block.GetScales(), block.ViewChecksums()});
  std::ranges::copy(block.ListNarrowMemory(), std::back_inserter(ranges));
}

void AddSessionMemory(const coordinator::Session& session, EngineMemory kind,
                      std::vector<ByteView>& ranges) {
  const coordinator::InferenceJob& job = session.job;
  if (kind == EngineMemory::kOpenBlocks) {
    for (const coordinator::OpenBlock& block : session.sequence->GetOpenBlocks())
      AddOpenBlockMemory(block, ranges);
  }
  if (kind == EngineMemory::kTokens) {
    ranges.insert(ranges.end(), {ViewBytes(session.sequence->GetTokens()), ViewBytes(job.tokens)});
  }
  if (kind == EngineMemory::kJobParameters) {
    const sampling::InferenceParameters& parameters = job.parameters;
    ranges.insert(ranges.end(),
                  {ViewObject(job.prompt_token_count), ViewObject(parameters.max_token_count),
                   ViewBytes(parameters.stop_token_ids), ViewObject(parameters.sampling.seed),
                   ViewObject(parameters.sampling.temperature)});
  }
}

}  // namespace

std::vector<ByteView> ListEngineMemory(const coordinator::Engine& engine, EngineMemory kind) {
  const coordinator::BlockCache& cache = engine.GetCache();
  if (kind == EngineMemory::kCacheKeys) return cache.GetSealer().GetKeys().ListMemory();
  std::vector<ByteView> ranges;
  for (const auto& [name, block] : cache.GetBlocks()) AddBlockMemory(cache, block, kind, ranges);
  for (const auto& session : engine.GetSessions().GetAdmittedSessions()) {
    AddSessionMemory(*session, kind, ranges);
  }
  if (const coordinator::Session* session = engine.GetSliceServer().GetSession()) {
    AddSessionMemory(*session, kind, ranges);
  }
  if (kind == EngineMemory::kStandbyBlocks) {
    const coordinator::SessionTable& sessions = engine.GetSessions();
    std::vector<const coordinator::PartialBlock*> blocks =
        sessions.GetStandbyStore().ListOpenBlocks();
    for (const coordinator::PartialBlock& tail : sessions.GetTailStore().GetTails())
      blocks.push_back(&tail);
    for (const coordinator::PartialBlock* block : blocks) {
      AddOpenBlockMemory(block->GetBlock(), ranges);
      ranges.push_back(ViewBytes(block->GetTokens()));
    }
  }
  return ranges;
}

std::vector<ByteView> ListLogMemory(const coordinator::RequestLog& log) {
  std::vector<ByteView> ranges;
  for (const coordinator::ListedRequest& listed : log.ListRequests()) {
    const coordinator::RequestRecord& request = *listed.request;
    ranges.insert(ranges.end(), {ViewBytes(request.spec.prompt), ViewBytes(request.answer),
                                 ViewObject(request.spec.parameters.sampling.seed)});
  }
  return ranges;
}

bool FlipRandomBit(const std::vector<ByteView>& ranges, SplitMix64& random) {
  size_t size = 0;
  for (const ByteView range : ranges) size += range.size();
  if (size == 0) return false;
  size_t offset = random.DrawBelow(size);
  auto range = ranges.begin();
  for (; offset >= range->size(); ++range) offset -= range->size();
  const_cast<uint8_t&>((*range)[offset]) ^= 1U << random.DrawBelow(8);
  return true;
}

}  // namespace codedlm::testing
