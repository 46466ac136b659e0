#include "coordinator/engine/layer_attention.h"

#include <algorithm>

#include "protocol/frames.h"

namespace codedlm {
namespace {

constexpr size_t kMaxActiveFetchCount = 8;

}  // namespace

LayerAttention::LayerAttention(RoundRunner& runner, BlockCache& cache, const ModelConfig& config,
                               ForwardPass& pass, std::function<void()> on_done,
                               std::function<void(Session&)> on_failed)
    : runner_(runner),
      cache_(cache),
      config_(config),
      pass_(pass),
      on_done_(std::move(on_done)),
      on_failed_(std::move(on_failed)) {}

bool LayerAttention::StartLayer(std::span<const LaneChunk> chunks,
                                const proto::RoundRequest& request) {
  chunks_ = chunks;
  request_ = request;
  states_.resize(chunks.size());
  queued_fetches_.clear();
  active_fetch_count_ = 0;
  unfinished_chunk_count_ = 0;
  std::vector<KvSequenceView> views;
  for (size_t i = 0; i < chunks.size(); ++i) {
    CachedSequence& sequence = *chunks[i].session->sequence;
    ChunkState& state = states_[i];
    sequence.GetLayerViews(pass_.GetLayer(), state.views);
    views.emplace_back(state.views);
    state.resident_values.clear();
    state.remote_blocks.clear();
    for (const BlockPin& block : sequence.GetBlocks()) {
      if (block->values == nullptr) state.remote_blocks.push_back(&*block);
    }
    if (!state.remote_blocks.empty()) ++unfinished_chunk_count_;
  }
  if (unfinished_chunk_count_ == 0) {
    pass_.AttendResident(views);
    return true;
  }

  // The devices work on the remote chunks while the resident ones are attended here.
  for (size_t i = 0; i < chunks.size(); ++i) {
    pass_.StoreKeysAndValues(i, views[i]);
    if (!states_[i].remote_blocks.empty()) StartRemoteChunk(i);
  }
  StartFetches();
  for (size_t i = 0; i < chunks.size(); ++i) {
    if (states_[i].remote_blocks.empty()) pass_.Attend(i, views[i]);
  }
  return false;
}

// Compares the bytes per position. A fetched byte counts double, because it is also decoded and
// then attended on the coordinator.
bool LayerAttention::IsFetchCheaper(uint32_t row_count, size_t block_count) const {
  const size_t target_count = cache_.GetCodec().GetCode().GetDataShardCount() + 1;
  const size_t round_bytes = row_count * config_.head_count * (target_count * sizeof(uint16_t) + 3);
  const size_t fetch_bytes = cache_.GetLayout().GetLayerValueSize() / kBlockPositions * 4 / 3;
  return block_count > kMaxBlockListNames || round_bytes > 2 * fetch_bytes;
}

void LayerAttention::StartRemoteChunk(size_t chunk_index) {
  ChunkState& state = states_[chunk_index];
  for (const BlockPin& block : chunks_[chunk_index].session->sequence->GetBlocks()) {
    if (block->values != nullptr) state.resident_values.push_back(block->values);
  }
  const size_t block_count = state.remote_blocks.size();
  if (IsFetchCheaper(chunks_[chunk_index].row_count, block_count)) {
    state.unfetched_count = block_count;
    const size_t step = GetFetchBlockCount(cache_.GetLayout());
    for (size_t first = 0; first < block_count; first += step) {
      queued_fetches_.push_back({chunk_index, first, std::min(step, block_count - first)});
    }
    return;
  }
  StartRound(chunk_index, CacheOperation::kScores, state.remote_blocks,
             ShareBytes(CopyBytes(ViewBytes(pass_.GetQueries(chunk_index)))),
             [this, chunk_index](RoundResult scores) { ApplyScores(chunk_index, scores); });
}

void LayerAttention::StartRound(size_t chunk_index, CacheOperation operation,
                                std::span<CacheBlock* const> blocks, SharedBytes input,
                                std::function<void(RoundResult)> on_accepted) {
  Session* session = chunks_[chunk_index].session;
  StartCacheRound(runner_, cache_,
                  {.request = request_,
                   .operation = operation,
                   .layer = pass_.GetLayer(),
                   .row_count = input ? chunks_[chunk_index].row_count : 1,
                   .input = input,
                   .blocks = blocks,
                   .tokens = session->sequence->ShareTokens()},
                  std::move(on_accepted), [this, session] { on_failed_(*session); });
}

void LayerAttention::ApplyScores(size_t chunk_index, RoundResult scores) {
  const std::span<const int32_t> values = RemovePadding(scores, kBlockPositions);
  Bytes weights(values.size() * sizeof(uint16_t));
  pass_.Attend(chunk_index, states_[chunk_index].views, values,
               {reinterpret_cast<uint16_t*>(weights.data()), values.size()});
  StartRound(chunk_index, CacheOperation::kValues, states_[chunk_index].remote_blocks,
             ShareBytes(std::move(weights)), [this, chunk_index](RoundResult sums) {
               pass_.AddRemoteValueSums(chunk_index, RemovePadding(sums, config_.head_size));
               FinishChunk(chunk_index);
             });
}

void LayerAttention::StartFetches() {
  for (; active_fetch_count_ < kMaxActiveFetchCount && !queued_fetches_.empty();
       ++active_fetch_count_) {
    const Fetch fetch = queued_fetches_.front();
    queued_fetches_.pop_front();
    const std::span blocks(states_[fetch.chunk_index].remote_blocks);
    StartRound(fetch.chunk_index, CacheOperation::kFetch,
               blocks.subspan(fetch.first_block, fetch.block_count), nullptr,
               [this, fetch](RoundResult result) { ApplyFetch(fetch, result); });
  }
}

void LayerAttention::ApplyFetch(const Fetch& fetch, RoundResult result) {
  --active_fetch_count_;
  StartFetches();
  ChunkState& state = states_[fetch.chunk_index];
  const size_t layer_size = cache_.GetLayout().GetLayerValueSize();
  state.fetched_values.resize(state.remote_blocks.size() * layer_size);
  for (size_t i = 0; i < fetch.block_count; ++i) {
    uint8_t* values = state.fetched_values.data() + (fetch.first_block + i) * layer_size;
    cache_.GetCodec().RestoreLayer(result.values, i, {values, layer_size});
    state.views[state.remote_blocks[fetch.first_block + i]->index].values =
        reinterpret_cast<int8_t*>(values);
  }
  state.unfetched_count -= fetch.block_count;
  if (state.unfetched_count > 0) return;
  pass_.Attend(fetch.chunk_index, state.views);
  FinishChunk(fetch.chunk_index);
}

void LayerAttention::FinishChunk(size_t chunk_index) {
  states_[chunk_index].resident_values.clear();
  states_[chunk_index].fetched_values = Bytes();
  if (--unfinished_chunk_count_ == 0) on_done_();
}

std::span<const int32_t> LayerAttention::RemovePadding(RoundResult result, size_t length) {
  if (result.stride == length) return result.values;
  const size_t vector_count = result.values.size() / result.stride;
  unpadded_values_.resize(vector_count * length);
  for (size_t i = 0; i < vector_count; ++i) {
    std::copy_n(result.values.data() + i * result.stride, length,
                unpadded_values_.data() + i * length);
  }
  return unpadded_values_;
}

}  // namespace codedlm
