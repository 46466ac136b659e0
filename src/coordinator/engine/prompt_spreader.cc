#include "coordinator/engine/prompt_spreader.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>

#include "base/backoff.h"
#include "coordinator/engine/slice_planner.h"
#include "coordinator/rounds/tick.h"

namespace codedlm::coordinator {
namespace {

// With the owner's rows, their slices complete as many blocks as the write-back memory holds.
constexpr size_t kMaxRemoteSliceCount = 3;
// A peer that lacks more of the context receives it in the background first, at a rate that leaves
// half of a gigabit link to the requests of the owner's rounds.
constexpr size_t kMaxMissingContextBytes = 32 << 20;
constexpr size_t kContextBytesPerTick = 4 << 20;
// Sending a position to two peers takes about 1/13 of the time that they save on a pending one.
constexpr size_t kMaxSentPositionsPerPendingRow = 8;
// A peer below this speed, relative to the owner's, counts as failed.
constexpr double kMinCoordinatorSpeed = 0.25;
// A pass is abandoned when the owner has waited for this long plus twice its busy time. By then it
// could have computed two more slices itself.
constexpr std::chrono::seconds kSliceWaitTimeout(1);
// The backoff after a failed slice.
constexpr uint64_t kMinSliceRetryTicks = ConvertToTicks(std::chrono::seconds(2));
constexpr uint64_t kMaxSliceRetryTicks = 64 * kMinSliceRetryTicks;

// Until a peer reports otherwise, it is assumed to have the whole context.
size_t CountRemoteBlocks(const Session& session, uint32_t peer) {
  const size_t block_count = session.sequence->GetBlocks().size();
  const auto entry = session.peer_block_counts.find(peer);
  return entry == session.peer_block_counts.end() ? block_count
                                                  : std::min(block_count, entry->second);
}

size_t CountMissingRemoteBlocks(const Session& session, uint32_t peer) {
  return session.sequence->GetBlocks().size() - CountRemoteBlocks(session, peer);
}

bool IsContextWorthSending(const Session& session, uint32_t peer) {
  return CountMissingRemoteBlocks(session, peer) * model::kBlockPositions <=
         kMaxSentPositionsPerPendingRow * session.sequence->GetPendingCount();
}

// Returns whether the blocks that `peer` lacks have their sketches, and requests the missing ones.
bool RequireContextSketches(BlockCache& cache, const Session& session, uint32_t peer) {
  const std::span blocks = session.sequence->GetBlocks();
  return std::ranges::count_if(
             blocks.subspan(CountRemoteBlocks(session, peer)),
             [&](const BlockPin& block) { return !cache.RequireSketch(*block); }) == 0;
}

}  // namespace

PromptSpreader::PromptSpreader(const EventLoop& loop, BlockCache& cache, CoordinatorLinks& peers,
                               PassPipeline& pipeline, uint32_t min_slice_row_count,
                               std::function<void()> on_abandoned)
    : loop_(loop),
      cache_(cache),
      peers_(peers),
      pipeline_(pipeline),
      min_slice_row_count_(min_slice_row_count),
      on_abandoned_(std::move(on_abandoned)),
      records_(peers.GetCoordinatorCount()) {
  peers_.AddObserver(*this);
}

std::vector<SessionChunk> PromptSpreader::PlanPass(
    const std::vector<std::shared_ptr<Session>>& sessions, const PromptLimits& limits) const {
  const bool can_seal = !cache_.IsWriteBackFull();
  const auto fill_pass = [&](uint32_t row_count) {
    return FillPass(sessions, row_count, can_seal, limits.leaves_last_rows);
  };
  if (sessions.empty() || !can_seal) return fill_pass(limits.row_count);
  uint32_t total_row_count = 0;
  for (const SessionChunk& chunk : fill_pass(UINT32_MAX)) total_row_count += chunk.row_count;
  const std::vector<RemoteSlice> slices = PlanSlices(*sessions.front(), total_row_count, limits);
  if (slices.size() < 2) return fill_pass(limits.row_count);
  uint32_t row_count = 0;
  for (const RemoteSlice& slice : slices) row_count += slice.row_count;
  std::vector<SessionChunk> chunks = fill_pass(row_count);
  chunks.front().peer_slices.assign(slices.begin() + 1, slices.end());
  return chunks;
}

bool PromptSpreader::IsCoordinatorAvailable(uint32_t peer, const Session& session) const {
  const proto::CoordinatorLoad& load = peers_.GetCoordinatorLoad(peer);
  return peers_.IsResponsive(peer) && peers_.GetTick() >= records_[peer].retry_tick &&
         load.offered_row_count() > 0 &&
         load.offered_block_count() >= session.sequence->GetBlocks().size();
}

// Returns the owner's rows, which can be of any session, and then the peers' slices of `session`.
std::vector<RemoteSlice> PromptSpreader::PlanSlices(const Session& session,
                                                    uint32_t total_row_count,
                                                    const PromptLimits& limits) const {
  const CachedSequence& sequence = *session.sequence;
  if (sequence.FindCommonSlots()) return {};
  std::vector<RemoteSlice> slices = {{peers_.GetOwnId()}};
  std::vector<SliceCapacity> capacities = {{limits.row_count}};
  for (uint32_t peer = 0; peer < records_.size() && slices.size() <= kMaxRemoteSliceCount; ++peer) {
    if (IsCoordinatorAvailable(peer, session) && IsContextWorthSending(session, peer) &&
        CountMissingRemoteBlocks(session, peer) * cache_.GetSealedLayout(1).GetBlockValueSize() <=
            kMaxMissingContextBytes &&
        RequireContextSketches(cache_, session, peer)) {
      slices.push_back({peer});
      const proto::CoordinatorLoad& load = peers_.GetCoordinatorLoad(peer);
      const uint32_t limit =
          load.decoding_session_count() > 0 ? limits.busy_peer_row_count : UINT32_MAX;
      capacities.push_back({std::min(load.offered_row_count(), limit), records_[peer].speed});
    }
  }
  const std::vector<uint32_t> row_counts =
      DivideAmongCoordinators(capacities, total_row_count, min_slice_row_count_);
  slices.front().row_count = std::max(row_counts.front(), 1U);
  // The owner computes the chunk's last row, which can give the token.
  uint32_t free_count = session.CountDueRows(limits.leaves_last_rows) - 1;
  for (size_t index = 1; index < slices.size() && free_count >= min_slice_row_count_; ++index) {
    slices[index].row_count = std::min(row_counts[index], free_count);
    free_count -= slices[index].row_count;
  }
  std::erase_if(slices, [](const RemoteSlice& slice) { return slice.row_count == 0; });
  return slices;
}

void PromptSpreader::StartPass(std::vector<SessionChunk> chunks) {
  const std::shared_ptr<Session> session = chunks.front().session;
  first_session_ = session;
  if (chunks.front().peer_slices.empty())
    return pipeline_.StartPass(std::move(chunks), {.is_bulk = true});

  const uint32_t begin = session->sequence->GetComputedCount();
  std::vector<uint32_t> boundaries = {begin - session->sequence->GetOpenCount(), begin};
  for (const RemoteSlice& slice : chunks.front().peer_slices) {
    boundaries.push_back(boundaries.back() + slice.row_count);
  }
  const uint32_t own_index = boundaries.size() - 1;
  boundaries.push_back(begin + chunks.front().row_count);
  const auto exchange = std::make_shared<SliceExchange>(
      loop_, session->sequence, boundaries, own_index, [this, own_index](uint32_t layer) {
        SendLayer(own_index, layer, pass_->exchange->SerializeLayer(own_index, layer));
        if (pass_->exchange->IsSliceComplete(own_index)) UpdateSpeeds();
      });
  ++pass_id_;
  pass_ = {session, chunks.front().peer_slices, exchange};
  chunks.front().exchange = exchange;
  pipeline_.StartPass(std::move(chunks), {.is_bulk = true});
  // The pass verifies the tokens at its start and its end, so the requests must read them between.
  for (uint32_t index = 1; index < own_index; ++index) SendRequest(index, boundaries);
  SendOpenPositions(0);
}

// Each layer follows the first peer's previous one, so that they do not fill the link at once.
void PromptSpreader::SendOpenPositions(uint32_t layer) {
  if (pass_->exchange->GetRowCount(0) > 0 && layer < cache_.GetLayout().GetLayerCount()) {
    SendLayer(0, layer, pass_->exchange->SerializeLayer(0, layer));
  }
}

void PromptSpreader::SendRequest(uint32_t slice_index, const std::vector<uint32_t>& boundaries) {
  Session& session = *pass_->session;
  const uint32_t peer = pass_->slices[slice_index - 1].peer;
  if (!session.peer_block_counts.contains(peer)) records_[peer].has_lacked_blocks = false;
  session.peer_block_counts[peer] = CountRemoteBlocks(session, peer);
  while (CountMissingRemoteBlocks(session, peer) > 0) SendNextBlock(peer, session, true);

  proto::CacheExchangeMessage message;
  proto::SliceRequest& request = *message.mutable_slice_request();
  const auto tokens = session.sequence->GetTokens().begin();
  request.set_pass_id(pass_id_);
  request.mutable_tokens()->Add(tokens, tokens + boundaries.back());
  request.set_prompt_token_count(session.job.prompt_token_count);
  request.set_cache_scope(session.job.cache_scope);
  request.mutable_boundaries()->Add(boundaries.begin(), boundaries.end());
  request.set_slice_index(slice_index);
  request.set_digest(std::string(ViewText(pass_->exchange->ComputeSliceDigest(slice_index))));
  peers_.SendMessage(peer, message);
}

void PromptSpreader::SendNextBlock(uint32_t peer, Session& session, bool includes_values) {
  const CacheBlock& block = *session.sequence->GetBlocks()[session.peer_block_counts[peer]++];
  proto::CacheExchangeMessage message;
  DescribeBlock(block, *message.mutable_block());
  peers_.SendMessage(peer, message, block.metadata);
  if (!includes_values) return;
  DescribeBlock(block, *message.mutable_block_values());
  peers_.SendMessage(peer, message, block.values);
}

void PromptSpreader::SendLayer(uint32_t slice_index, uint32_t layer, const SharedBytes& bytes) {
  proto::CacheExchangeMessage message;
  proto::SliceLayer& header = *message.mutable_context_layer();
  header.set_pass_id(pass_id_);
  header.set_slice_index(slice_index);
  header.set_layer(layer);
  for (uint32_t index = 1; index <= pass_->slices.size(); ++index) {
    if (index != slice_index) peers_.SendMessage(pass_->slices[index - 1].peer, message, bytes);
  }
}

void PromptSpreader::EndPass() {
  if (!pass_) return;
  proto::CacheExchangeMessage message;
  message.mutable_slice_end()->set_pass_id(pass_id_);
  const bool is_committed =
      pass_->session->sequence->GetComputedCount() > pass_->exchange->GetOwnBegin();
  for (const auto& [peer, row_count] : pass_->slices) {
    // The peer has the values of the new blocks from the exchange.
    while (is_committed && CountMissingRemoteBlocks(*pass_->session, peer) > 0) {
      SendNextBlock(peer, *pass_->session, false);
    }
    peers_.SendMessage(peer, message);
  }
  pass_.reset();
}

void PromptSpreader::HandleTick() {
  SendContext();
  if (!pass_) return;
  const SliceExchange& exchange = *pass_->exchange;
  const uint32_t index = exchange.FindLaggingSlice();
  if (exchange.IsSliceComplete(index)) return;
  const uint32_t peer = pass_->slices[index - 1].peer;
  if (!peers_.IsResponsive(peer)) {
    DropCoordinator(peer, "does not respond");
  } else if (peers_.GetCoordinatorLoad(peer).is_demoted()) {
    DropCoordinator(peer, "is demoted");
  } else if (exchange.GetWaitTime() > kSliceWaitTimeout + 2 * exchange.GetBusyTime()) {
    records_[peer].speed = kMinCoordinatorSpeed;
    DropCoordinator(peer, "is too slow");
  }
}

void PromptSpreader::SendContext() {
  const std::shared_ptr<Session> session = first_session_.lock();
  if (session == nullptr || session->is_stopped || session->sequence->FindCommonSlots()) return;
  size_t byte_count = 0;
  for (uint32_t peer = 0; peer < records_.size(); ++peer) {
    if (!IsCoordinatorAvailable(peer, *session) || !IsContextWorthSending(*session, peer) ||
        !RequireContextSketches(cache_, *session, peer)) {
      continue;
    }
    while (byte_count < kContextBytesPerTick && CountMissingRemoteBlocks(*session, peer) > 0 &&
           peers_.CanSend(peer)) {
      SendNextBlock(peer, *session, true);
      byte_count += cache_.GetSealedLayout(1).GetBlockValueSize();
    }
  }
}

void PromptSpreader::OnCoordinatorMessage(uint32_t peer, const proto::CacheExchangeMessage& message,
                                          const SharedBytes& payload) {
  if (!FindPendingSlice(peer)) return;
  if (message.has_computed_layer() && message.computed_layer().pass_id() == pass_id_) {
    HandleLayer(peer, message.computed_layer(), payload);
  } else if (message.has_slice_refusal() && message.slice_refusal().pass_id() == pass_id_) {
    HandleRefusal(peer, message.slice_refusal());
  }
}

void PromptSpreader::OnCoordinatorDisconnected(uint32_t peer) {
  if (FindPendingSlice(peer)) DropCoordinator(peer, "has disconnected");
}

std::optional<uint32_t> PromptSpreader::FindPendingSlice(uint32_t peer) const {
  if (!pass_ || pipeline_.IsIdle()) return std::nullopt;
  for (uint32_t index = 1; index <= pass_->slices.size(); ++index) {
    if (pass_->slices[index - 1].peer == peer && !pass_->exchange->IsSliceComplete(index)) {
      return index;
    }
  }
  return std::nullopt;
}

void PromptSpreader::HandleLayer(uint32_t peer, const proto::SliceLayer& header,
                                 const SharedBytes& bytes) {
  if (header.slice_index() != FindPendingSlice(peer) ||
      !pass_->exchange->StoreLayer(header, *bytes)) {
    return DropCoordinator(peer, "has sent an invalid layer");
  }
  const Provenance provenance = ReadProvenance(header);
  if (cache_.IsRevoked(provenance)) return DropCoordinator(peer, "has sent a revoked layer");
  pass_->session->sequence->AddSource(provenance);
  records_[peer].has_lacked_blocks = false;
  records_[peer].busy_time = std::chrono::microseconds(header.busy_microseconds());
  SendLayer(header.slice_index(), header.layer(), bytes);
  if (header.slice_index() == 1) SendOpenPositions(header.layer() + 1);
  pipeline_.StartReadyWork();
}

void PromptSpreader::HandleRefusal(uint32_t peer, const proto::SliceRefusal& refusal) {
  CoordinatorRecord& record = records_[peer];
  switch (refusal.cause()) {
    case proto::SliceRefusal::CAUSE_BUSY:
      // Its next load report says for how long.
      record.retry_tick = peers_.GetTick() + 2;
      return AbandonPass();
    case proto::SliceRefusal::CAUSE_MISSING_BLOCKS:
      pass_->session->peer_block_counts[peer] = refusal.resident_block_count();
      if (!std::exchange(record.has_lacked_blocks, true)) return AbandonPass();
      return DropCoordinator(peer, "does not keep the blocks of the context");
    default:
      return DropCoordinator(peer, "has failed to compute its slice");
  }
}

void PromptSpreader::UpdateSpeeds() {
  const SliceExchange& exchange = *pass_->exchange;
  const auto compute_rate = [](uint32_t row_count, Duration time) {
    return row_count / std::max(std::chrono::duration<double>(time).count(), 1e-6);
  };
  const double own_rate = compute_rate(pipeline_.CountOwnRows(), exchange.GetBusyTime());
  for (const auto& [peer, row_count] : pass_->slices) {
    CoordinatorRecord& record = records_[peer];
    const double speed = compute_rate(row_count, record.busy_time) / own_rate;
    record.speed =
        std::clamp(std::sqrt(record.speed * speed), kMinCoordinatorSpeed, 1 / kMinCoordinatorSpeed);
    if (speed < kMinCoordinatorSpeed && record.busy_time > exchange.GetBusyTime()) {
      RecordFailure(peer);
    } else {
      record.failure_count = 0;
    }
  }
}

void PromptSpreader::RecordFailure(uint32_t peer) {
  CoordinatorRecord& record = records_[peer];
  record.has_lacked_blocks = false;
  record.retry_tick = peers_.GetTick() + ComputeBackoff(record.failure_count++, kMinSliceRetryTicks,
                                                        kMaxSliceRetryTicks);
}

void PromptSpreader::DropCoordinator(uint32_t peer, std::string_view cause) {
  spdlog::info("request {}: coordinator {} {}, so its slice of the prompt is computed again",
               pass_->session->job.request_id, peer, cause);
  RecordFailure(peer);
  AbandonPass();
}

void PromptSpreader::AbandonPass() {
  pipeline_.AbandonPass();
  EndPass();
  on_abandoned_();
}

}  // namespace codedlm::coordinator
