#include "coordinator/engine/layer_attention.h"

#include <algorithm>

#include "protocol/frames.h"

namespace codedlm::coordinator {
namespace {

constexpr size_t kMaxActiveFetchCount = 8;
// Attention that reads fewer bytes for all its rows together is a small task.
constexpr size_t kMinWorkerBytes = 512 << 10;

}  // namespace

LayerAttention::LayerAttention(TaskRunner& tasks, RoundRunner& runner, BlockCache& cache,
                               const model::ModelConfig& config, model::ForwardPass& pass,
                               Callbacks callbacks)
    : tasks_(tasks),
      runner_(runner),
      cache_(cache),
      config_(config),
      pass_(pass),
      callbacks_(std::move(callbacks)) {}

void LayerAttention::StartLayer(const LaneChunk& chunk, const proto::RoundRequest& request) {
  chunk_ = chunk;
  request_ = &request;
  CachedSequence& sequence = *chunk.session->sequence;
  sequence.GetLayerViews(pass_.GetLayer(), views_);
  remote_blocks_.clear();
  for (const BlockPin& block : sequence.GetBlocks()) {
    viewed_bytes_.push_back(block->metadata);
    if (block->values == nullptr) {
      remote_blocks_.push_back(&*block);
    } else {
      viewed_bytes_.push_back(block->values);
    }
  }
  if (remote_blocks_.empty()) return AttendLocally();
  if (!IsFetchCheaper()) return StartScoresRound();

  const size_t layer_size = cache_.GetLayout().GetLayerValueSize();
  fetched_values_.resize(remote_blocks_.size() * layer_size);
  for (size_t i = 0; i < remote_blocks_.size(); ++i) {
    views_[remote_blocks_[i]->index].values =
        reinterpret_cast<int8_t*>(&fetched_values_[i * layer_size]);
  }
  requested_block_count_ = 0;
  active_fetch_count_ = 0;
  StartFetches();
}

void LayerAttention::ReleaseValues() {
  viewed_bytes_.clear();
  fetched_values_ = Bytes();
  weights_ = nullptr;
}

void LayerAttention::ListMemory(std::vector<ByteView>& ranges) const {
  if (weights_ == nullptr) return;
  ranges.emplace_back(*weights_);
  pass_.ListValueSumMemory(ranges);
}

// Compares the bytes per position. A fetched byte counts double, because it is also decoded and
// then attended on the coordinator.
bool LayerAttention::IsFetchCheaper() const {
  const size_t target_count = cache_.GetCodec().GetCode().GetDataShardCount() + 1;
  const size_t round_bytes =
      chunk_.row_count * config_.head_count * (target_count * sizeof(uint16_t) + 3);
  const size_t fetch_bytes =
      cache_.GetLayout().GetLayerValueSize() / model::kBlockPositions * 4 / 3;
  return remote_blocks_.size() > protocol::kMaxBlockListNames || round_bytes > 2 * fetch_bytes;
}

void LayerAttention::StartRound(coding::CacheOperation operation,
                                std::span<CacheBlock* const> blocks, SharedBytes input,
                                std::function<void(RoundResult)> consume,
                                std::function<void()> on_accepted) {
  StartCacheRound(runner_, cache_,
                  {.request = *request_,
                   .operation = operation,
                   .layer = pass_.GetLayer(),
                   .row_count = input ? chunk_.row_count : 1,
                   .input = input,
                   .blocks = blocks,
                   .tokens = chunk_.session->sequence->GetTokenReader()},
                  {.consume = std::move(consume),
                   .on_accepted = std::move(on_accepted),
                   .on_failed = [this](coding::SlotMask failed_slots) {
                     chunk_.session->sequence->RecordFailedSlots(failed_slots);
                     callbacks_.on_failed(*chunk_.session);
                   }});
}

void LayerAttention::StartScoresRound() {
  StartRound(
      coding::CacheOperation::kScores, remote_blocks_,
      MakeSharedBytes(CopyBytes(ViewBytes(pass_.GetQueries(0)))),
      [this](RoundResult result) {
        if (!callbacks_.verify_activations()) return;
        const std::span<const int32_t> scores = RemovePadding(result, model::kBlockPositions);
        Bytes weights(scores.size() * sizeof(uint16_t));
        pass_.StoreKeysAndValues(0, views_);
        pass_.Attend(0, views_, scores,
                     {reinterpret_cast<uint16_t*>(weights.data()), scores.size()});
        weights_ = MakeSharedBytes(std::move(weights));
        callbacks_.save_checksum();
      },
      [this] { weights_ == nullptr ? EndLayer() : StartValuesRound(); });
}

void LayerAttention::StartValuesRound() {
  StartRound(
      coding::CacheOperation::kValues, remote_blocks_, weights_,
      [this](RoundResult sums) {
        if (!callbacks_.verify_activations()) return;
        weights_ = nullptr;
        pass_.AddRemoteValueSums(0, RemovePadding(sums, config_.head_size));
        callbacks_.finish_layer();
      },
      [this] { EndLayer(); });
}

void LayerAttention::StartFetches() {
  for (;
       active_fetch_count_ < kMaxActiveFetchCount && requested_block_count_ < remote_blocks_.size();
       ++active_fetch_count_) {
    const size_t first = requested_block_count_;
    const size_t count =
        std::min(GetFetchBlockCount(cache_.GetLayout()), remote_blocks_.size() - first);
    requested_block_count_ += count;
    StartRound(
        coding::CacheOperation::kFetch, std::span(remote_blocks_).subspan(first, count), nullptr,
        [this, first, count](RoundResult result) { RestoreBlocks(first, count, result); },
        [this] {
          --active_fetch_count_;
          StartFetches();
        });
  }
  if (active_fetch_count_ == 0) AttendLocally();
}

void LayerAttention::RestoreBlocks(size_t first_block, size_t block_count, RoundResult result) {
  const size_t layer_size = cache_.GetLayout().GetLayerValueSize();
  for (size_t i = 0; i < block_count; ++i) {
    cache_.GetCodec().RestoreLayer(
        result.values, i,
        std::span(fetched_values_).subspan((first_block + i) * layer_size, layer_size));
  }
}

void LayerAttention::AttendLocally() {
  const size_t byte_count =
      views_.size() * cache_.GetLayout().GetLayerValueSize() * chunk_.row_count;
  tasks_.SubmitTask({.lane = request_->lane(),
                     .is_bulk = request_->is_bulk(),
                     .is_small = byte_count < kMinWorkerBytes,
                     .work =
                         [this](size_t /*thread_index*/) {
                           if (!callbacks_.verify_activations()) return;
                           pass_.StoreKeysAndValues(0, views_);
                           pass_.Attend(0, views_);
                           callbacks_.finish_layer();
                         },
                     .on_done = [this] { EndLayer(); }});
}

void LayerAttention::EndLayer() {
  ReleaseValues();
  callbacks_.on_done();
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

}  // namespace codedlm::coordinator
