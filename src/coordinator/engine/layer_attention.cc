#include "coordinator/engine/layer_attention.h"

#include <algorithm>

#include "coding/evidence.h"
#include "protocol/frames.h"

namespace codedlm::coordinator {
namespace {

constexpr size_t kMaxActiveFetchCount = 8;
// Attention that reads fewer bytes for all its rows together, in about 10 microseconds, is not
// worth a worker.
constexpr size_t kMinWorkerBytes = 64 << 10;
// What attention reads in about 0.1 ms, counting each row's reads at 8 bits. Another lane's reply
// waits for at most one task.
constexpr size_t kMaxTaskBytes = 1 << 20;
// Even at 64 bits each, a device's scores fit a frame of 32 MiB.
constexpr size_t kMaxShareScoreCount = 4'000'000;

}  // namespace

size_t GetMaxRoundScoreCount(uint32_t data_shard_count) {
  const size_t share_position_count = DivideRoundingUp(model::kBlockPositions, data_shard_count);
  return std::min<size_t>(coding::kMaxRoundWeightCount,
                          kMaxShareScoreCount / share_position_count * model::kBlockPositions);
}

size_t GetMaxRoundBlockCount(size_t block_layer_bytes) {
  // The other half of the file is for the tokens, the input and the shares.
  return std::min(protocol::kMaxBlockListNames,
                  coding::kMaxEvidenceFileBytes / 2 / block_layer_bytes);
}

size_t CountAttentionTasks(size_t byte_count, size_t thread_count, size_t kv_head_count) {
  const size_t used_thread_count =
      std::clamp<size_t>(byte_count / kMinWorkerBytes, 1, thread_count);
  return std::min(RoundUp(DivideRoundingUp(byte_count, kMaxTaskBytes), used_thread_count),
                  kv_head_count);
}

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
  layer_ = pass_.GetLayer();
  has_attended_ = false;
  context_ = chunk.session->sequence->GetLayerViews(layer_, chunk.first_position, views_);
  const std::span<const RemoteBlock> remote_blocks = context_->remote_blocks;
  if (remote_blocks.empty()) return AttendLocally();
  // A retired block may have no sketch, and the devices have released its shares.
  if (std::ranges::any_of(remote_blocks,
                          [](const auto& remote) { return remote.block->is_retired; })) {
    return tasks_.SubmitTask({.lane = request.lane(),
                              .is_small = true,
                              .work = [](size_t /*thread_index*/) {},
                              .on_done = [this] { callbacks_.on_failed(*chunk_.session); }});
  }
  if (!IsFetchCheaper()) return StartScoresRound();

  const size_t layer_size = cache_.GetLayout().GetLayerValueSize();
  fetched_values_.resize(remote_blocks.size() * layer_size);
  for (size_t i = 0; i < remote_blocks.size(); ++i) {
    views_[remote_blocks[i].block->index].values =
        reinterpret_cast<int8_t*>(&fetched_values_[i * layer_size]);
  }
  requested_block_count_ = 0;
  active_fetch_count_ = 0;
  StartFetches();
}

void LayerAttention::ReleaseValues() {
  context_ = nullptr;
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
  const model::KvLayout& layout = cache_.GetSealedLayout(1);
  const size_t target_count = cache_.GetCodec().GetCode().GetDataShardCount() + 1;
  const size_t weight_bytes = layout.IsNarrow() ? 1 : sizeof(uint16_t);
  const size_t round_bytes =
      chunk_.row_count * config_.head_count * (target_count * weight_bytes + 3);
  const size_t fetch_bytes = layout.GetLayerValueSize() / model::kBlockPositions * 4 / 3;
  const size_t block_count = context_->remote_blocks.size();
  return round_bytes > 2 * fetch_bytes ||
         block_count > GetMaxRoundBlockCount(layout.GetLayerValueSize()) ||
         block_count * model::kBlockPositions * chunk_.row_count * config_.head_count >
             GetMaxRoundScoreCount(cache_.GetCodec().GetCode().GetDataShardCount());
}

void LayerAttention::StartRound(coding::CacheOperation operation,
                                std::span<const RemoteBlock> blocks, SharedBytes input,
                                std::function<void(RoundResult)> consume,
                                std::function<void()> on_accepted) {
  StartCacheRound(runner_, cache_,
                  {.request = *request_,
                   .operation = operation,
                   .layer = layer_,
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
      coding::CacheOperation::kScores, context_->remote_blocks,
      MakeSharedBytes(CopyBytes(ViewBytes(pass_.GetQueries(0)))),
      [this](RoundResult result) {
        if (!callbacks_.verify_activations()) return;
        const std::span<const int32_t> scores = RemovePadding(result, model::kBlockPositions);
        thread_local Buffer<uint16_t> weights;
        weights.resize(scores.size());
        pass_.StoreKeysAndValues(0, views_);
        pass_.Attend(0, views_, scores, weights);
        weights_ =
            MakeSharedBytes(cache_.GetCodec().GetLayout().EncodeWeights(weights, chunk_.row_count));
        callbacks_.save_checksum();
      },
      [this] { weights_ == nullptr ? EndLayer() : StartValuesRound(); });
}

void LayerAttention::StartValuesRound() {
  StartRound(
      coding::CacheOperation::kValues, context_->remote_blocks, weights_,
      [this](RoundResult sums) {
        if (!callbacks_.verify_activations()) return;
        weights_ = nullptr;
        pass_.AddRemoteValueSums(0, RemovePadding(sums, config_.head_size));
        FinishLayer();
      },
      [this] { EndLayer(); });
}

void LayerAttention::StartFetches() {
  for (; active_fetch_count_ < kMaxActiveFetchCount &&
         requested_block_count_ < context_->remote_blocks.size();
       ++active_fetch_count_) {
    const size_t first = requested_block_count_;
    const size_t count =
        std::min(GetFetchBlockCount(cache_.GetLayout()), context_->remote_blocks.size() - first);
    requested_block_count_ += count;
    StartRound(
        coding::CacheOperation::kFetch, std::span(context_->remote_blocks).subspan(first, count),
        nullptr, [this, first, count](RoundResult result) { RestoreBlocks(first, count, result); },
        [this] {
          --active_fetch_count_;
          StartFetches();
        });
  }
  if (active_fetch_count_ == 0) AttendLocally();
}

void LayerAttention::RestoreBlocks(size_t first_block, size_t block_count, RoundResult result) {
  for (size_t i = 0; i < block_count; ++i) {
    const uint32_t index = context_->remote_blocks[first_block + i].block->index;
    cache_.GetCodec().RestoreLayer(result.values, i, index,
                                   {reinterpret_cast<uint8_t*>(views_[index].values),
                                    cache_.GetSealedLayout(index).GetLayerValueSize()});
  }
}

void LayerAttention::AttendLocally() {
  const size_t byte_count =
      views_.size() * cache_.GetLayout().GetLayerValueSize() * chunk_.row_count;
  task_count_ = CountAttentionTasks(byte_count, tasks_.GetThreadCount(), config_.kv_head_count);
  unfinished_task_count_ = unreported_task_count_ = task_count_;
  are_activations_intact_.reset();
  for (size_t index = 0; index < task_count_; ++index) {
    tasks_.SubmitTask({.lane = request_->lane(),
                       .is_bulk = request_->is_bulk(),
                       .is_yielding = task_count_ > 1,
                       .is_small = byte_count < kMinWorkerBytes,
                       .work = [this, index](size_t /*thread_index*/) { AttendKvHeads(index); },
                       .on_done =
                           [this] {
                             if (--unreported_task_count_ == 0) EndLayer();
                           }});
  }
}

void LayerAttention::AttendKvHeads(size_t task_index) {
  {
    const std::lock_guard lock(verification_mutex_);
    if (!are_activations_intact_) are_activations_intact_ = callbacks_.verify_activations();
    if (!*are_activations_intact_) return;
  }
  const size_t head_count = config_.kv_head_count;
  for (size_t kv_head = task_index * head_count / task_count_;
       kv_head < (task_index + 1) * head_count / task_count_; ++kv_head) {
    pass_.AttendKvHead(0, kv_head, views_);
  }
  if (--unfinished_task_count_ == 0) FinishLayer();
}

void LayerAttention::FinishLayer() {
  has_attended_ = true;
  callbacks_.finish_layer();
}

void LayerAttention::EndLayer() {
  ReleaseValues();
  if (has_attended_) {
    chunk_.session->sequence->StartSealingLayer(layer_, chunk_.first_position + chunk_.row_count);
  }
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
