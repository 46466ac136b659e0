#include "coordinator/engine/slice_server.h"

#include <algorithm>

#include "coordinator/rounds/tick.h"
#include "protocol/frames.h"

namespace codedlm::coordinator {
namespace {

// Longer than a pass that the owner computes alone.
constexpr uint64_t kContextRetentionTicks = ConvertToTicks(std::chrono::seconds(10));

bool IsValidSliceRequest(const proto::SliceRequest& request, const model::ModelConfig& config) {
  const std::span boundaries(request.boundaries().data(), request.boundaries().size());
  const size_t index = request.slice_index();
  return index > 0 && index + 2 < boundaries.size() &&
         boundaries[0] == boundaries[1] / model::kBlockPositions * model::kBlockPositions &&
         std::ranges::adjacent_find(boundaries.subspan(1), std::greater_equal()) ==
             boundaries.subspan(1).end() &&
         boundaries[index + 1] - boundaries[index] <= protocol::kMaxRoundInputRows &&
         boundaries.back() == static_cast<uint32_t>(request.tokens_size()) &&
         boundaries.back() <= config.context_length &&
         std::ranges::all_of(request.tokens(),
                             [&](uint32_t token) { return token < config.vocabulary_size; });
}

}  // namespace

SliceServer::SliceServer(const EventLoop& loop, const LaneServices& services, LaneTuning tuning,
                         CoordinatorLinks& peers, IntegrityMonitor& integrity,
                         text::TextCodec codec, std::function<uint32_t()> get_offered_row_count)
    : loop_(loop),
      config_(services.model.GetConfig()),
      cache_(services.cache),
      peers_(peers),
      integrity_(integrity),
      codec_(std::move(codec)),
      get_offered_row_count_(std::move(get_offered_row_count)),
      pipeline_(services, tuning, std::bind_front(&SliceServer::FinishSlice, this)) {
  peers_.AddObserver(*this);
}

void SliceServer::DescribeOffer(proto::CoordinatorLoad& load) const {
  load.set_offered_row_count(get_offered_row_count_());
  load.set_offered_block_count(cache_.CountFreeResidentBlocks());
}

void SliceServer::HandleTick() {
  if (slice_ && !peers_.IsResponsive(slice_->owner)) FailSlice();
  if (!slice_ && peers_.GetTick() >= context_expiry_tick_) ReleaseContext();
}

uint32_t SliceServer::GetOpenBlockCount() const {
  return slice_ ? slice_->session->sequence->GetOpenBlockCount() : 0;
}

void SliceServer::OnCoordinatorMessage(uint32_t peer, const proto::CacheExchangeMessage& message,
                                       const SharedBytes& payload) {
  const auto is_current = [&](uint64_t pass_id) {
    return slice_ && slice_->owner == peer && slice_->request.pass_id() == pass_id;
  };
  if (message.has_slice_request()) {
    StartSlice(peer, message.slice_request());
  } else if (message.has_block_values()) {
    const std::optional<Digest> name = ReadDigest(message.block_values().name());
    if (CacheBlock* block = name ? cache_.AdoptValues(*name, payload) : nullptr) {
      PinContextBlock(*block);
    }
  } else if (message.has_context_layer() && is_current(message.context_layer().pass_id())) {
    if (!slice_->exchange->StoreLayer(message.context_layer(), *payload)) return FailSlice();
    if (!pipeline_.IsIdle()) pipeline_.StartReadyWork();
  } else if (message.has_slice_end() && is_current(message.slice_end().pass_id())) {
    pipeline_.AbandonPass();
    slice_->session->sequence->AttachRemoteSealedBlocks();
    DropSlice();
  }
}

void SliceServer::OnCoordinatorDisconnected(uint32_t peer) {
  if (slice_ && slice_->owner == peer) DropSlice();
}

void SliceServer::StartSlice(uint32_t owner, const proto::SliceRequest& request) {
  if (!IsValidSliceRequest(request, config_)) {
    return SendRefusal(owner, request.pass_id(), proto::SliceRefusal::CAUSE_FAILURE);
  }
  if (slice_ || get_offered_row_count_() == 0) {
    return SendRefusal(owner, request.pass_id(), proto::SliceRefusal::CAUSE_BUSY);
  }
  const InferenceJob job{.request_id = fmt::format("of coordinator {}", owner),
                         .tokens = {request.tokens().begin(), request.tokens().end()},
                         .prompt_token_count = request.prompt_token_count()};
  const auto session = std::make_shared<Session>(job, codec_);
  session->sequence = std::make_shared<CachedSequence>(cache_, job.tokens, request.cache_scope(),
                                                       BlockPin::Kind::kStandby);
  CachedSequence& sequence = *session->sequence;
  const size_t block_count = request.boundaries(0) / model::kBlockPositions;
  sequence.AttachCachedBlocks();
  sequence.TruncateBlocks(block_count);
  const std::vector<BlockPin>& blocks = sequence.GetBlocks();
  const size_t resident_count =
      std::ranges::find_if(blocks, [](const BlockPin& block) { return block->values == nullptr; }) -
      blocks.begin();
  if (resident_count < block_count) {
    return SendRefusal(owner, request.pass_id(), proto::SliceRefusal::CAUSE_MISSING_BLOCKS,
                       resident_count);
  }

  for (const BlockPin& block : blocks) PinContextBlock(*block);

  // The last layer confirms the whole slice, so it is sent only after the verification.
  const auto exchange = std::make_shared<SliceExchange>(
      loop_, session->sequence,
      std::vector(request.boundaries().begin(), request.boundaries().end()), request.slice_index(),
      [this](uint32_t layer) {
        if (layer + 1 < config_.layer_count) SendLayer(layer);
      });
  slice_ = {owner, request, session, exchange};
  if (!HasRequestedDigest()) return FailSlice();
  std::vector<SessionChunk> chunks = {
      {.session = session, .row_count = sequence.GetPendingCount(), .exchange = exchange}};
  integrity_.RecordStart(chunks);
  pipeline_.StartPass(std::move(chunks), {.is_bulk = true});
}

bool SliceServer::HasRequestedDigest() const {
  return ReadDigest(slice_->request.digest()) ==
         slice_->exchange->ComputeSliceDigest(slice_->exchange->GetOwnIndex());
}

void SliceServer::SendLayer(uint32_t layer) {
  const SliceExchange& exchange = *slice_->exchange;
  proto::CacheExchangeMessage message;
  proto::SliceLayer& header = *message.mutable_computed_layer();
  header.set_pass_id(slice_->request.pass_id());
  header.set_slice_index(exchange.GetOwnIndex());
  header.set_layer(layer);
  header.set_is_last(layer + 1 == config_.layer_count);
  WriteProvenance(slice_->session->sequence->GetProvenance(), header);
  header.set_busy_microseconds(
      duration_cast<std::chrono::microseconds>(exchange.GetBusyTime()).count());
  peers_.SendMessage(slice_->owner, message,
                     exchange.SerializeLayer(exchange.GetOwnIndex(), layer));
}

void SliceServer::FinishSlice(std::vector<SessionChunk> chunks) {
  if (chunks.empty()) return FailSlice();
  // The owner seals the blocks. A chunk of one row completes none, and gets all other checks.
  chunks.front().row_count = 1;
  integrity_.VerifyChunks(chunks);
  if (chunks.front().row_count == 0 || !HasRequestedDigest()) return FailSlice();
  computed_row_count_ += slice_->exchange->GetRowCount(slice_->exchange->GetOwnIndex());
  SendLayer(config_.layer_count - 1);
}

void SliceServer::SendRefusal(uint32_t owner, uint64_t pass_id, proto::SliceRefusal::Cause cause,
                              uint32_t resident_block_count) {
  proto::CacheExchangeMessage message;
  proto::SliceRefusal& refusal = *message.mutable_slice_refusal();
  refusal.set_pass_id(pass_id);
  refusal.set_cause(cause);
  refusal.set_resident_block_count(resident_block_count);
  peers_.SendMessage(owner, message);
}

void SliceServer::FailSlice() {
  SendRefusal(slice_->owner, slice_->request.pass_id(), proto::SliceRefusal::CAUSE_FAILURE);
  DropSlice();
}

void SliceServer::DropSlice() {
  pipeline_.AbandonPass();
  ReleaseContext();
  for (const BlockPin& block : slice_->session->sequence->GetBlocks()) PinContextBlock(*block);
  slice_.reset();
}

void SliceServer::PinContextBlock(CacheBlock& block) {
  context_.emplace_back(cache_, block, BlockPin::Kind::kStandby);
  cache_.MarkAsRecentlyUsed(block);
  context_expiry_tick_ = peers_.GetTick() + kContextRetentionTicks;
}

void SliceServer::ReleaseContext() {
  for (const BlockPin& block : std::exchange(context_, {})) block->release_order = 0;
}

}  // namespace codedlm::coordinator
