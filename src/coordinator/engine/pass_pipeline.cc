#include "coordinator/engine/pass_pipeline.h"

#include <algorithm>
#include <iterator>

#include "protocol/frames.h"

namespace codedlm::coordinator {
namespace {

// About what one more lane costs a device in each round.
constexpr Duration kLaneCost = std::chrono::microseconds(125);

// Every group of a chunk would fetch the blocks that are not resident again.
bool CanSplitChunk(const Session& session) { return !session.sequence->FindCommonSlots(); }

}  // namespace

std::vector<SessionChunk> FillPass(const std::vector<std::shared_ptr<Session>>& sessions,
                                   uint32_t row_count, bool can_seal, bool leaves_last_rows) {
  std::vector<SessionChunk> chunks;
  for (const std::shared_ptr<Session>& session : sessions) {
    const CachedSequence& sequence = *session->sequence;
    uint32_t count = std::min(session->CountDueRows(leaves_last_rows), row_count);
    if (!can_seal) count = std::min(count, model::kBlockPositions - 1 - sequence.GetOpenCount());
    if (count > 0) chunks.push_back({session, count});
    row_count -= count;
  }
  return chunks;
}

PassPipeline::PassPipeline(const LaneServices& services, LaneTuning tuning, EndHandler on_end)
    : services_(services), tuning_(tuning), on_end_(std::move(on_end)) {
  while (lanes_.size() < tuning.max_lane_count) {
    lanes_.emplace_back(
        services, [this] { StartReadyWork(); }, [this] { FailPass(); });
  }
}

void PassPipeline::StartPass(std::vector<SessionChunk> chunks, const PassOptions& options) {
  chunks_ = std::move(chunks);
  for (const SessionChunk& chunk : chunks_) {
    chunk.session->is_in_pass = true;
    chunk.session->sequence->PrepareChunk(chunk.row_count);
  }
  is_bulk_ = options.is_bulk;
  active_lane_count_ = 0;
  active_group_count_ = 0;
  const uint32_t lane_count = ChooseLaneCount(options);
  std::shared_ptr<MergePlan> merge;
  if (options.merge && options.merge->owner_count > 1) {
    merge = std::make_shared<MergePlan>(*options.merge);
    merge->lane_count = lane_count;
  }
  for (const std::vector<LaneChunk>& lane_chunks : DivideRows(lane_count)) {
    proto::RoundRequest flags;
    flags.set_is_bulk(options.is_bulk);
    flags.set_is_background(options.is_background);
    if (merge) flags.set_merged_lane(1 + (merge->rotation + active_lane_count_) % lane_count);
    for (const auto& [session, position, row_count] : lane_chunks) {
      if (position < session->job.prompt_token_count) flags.set_has_prefill_rows(true);
      if (position + row_count > session->job.prompt_token_count) flags.set_has_decode_rows(true);
    }
    Lane& lane = lanes_[active_lane_count_++];
    lane.Reset(std::move(flags), merge);
    for (const LaneChunk& chunk : lane_chunks) AddGroups(lane, chunk);
  }
}

void PassPipeline::AddGroups(Lane& lane, const LaneChunk& chunk) {
  const SessionChunk& whole = FindChunk(*chunk.session);
  const uint32_t end = chunk.first_position + chunk.row_count;
  const uint32_t step = CanSplitChunk(*chunk.session) ? tuning_.group_row_count : chunk.row_count;
  for (uint32_t position = chunk.first_position; position < end;) {
    if (active_group_count_ == groups_.size()) {
      groups_.emplace_back(
          services_, [this] { StartReadyWork(); },
          [this](Session& session) {
            session.RecordCacheFailure(services_.devices.GetTick());
            FailPass();
          });
    }
    const uint32_t* ready_layer_count = nullptr;
    if (position > whole.GetOwnBegin()) {
      ready_layer_count = &groups_[active_group_count_ - 1].GetAttendedLayerCount();
    } else if (whole.exchange) {
      ready_layer_count = &whole.exchange->GetReadyLayerCount();
    }
    uint32_t row_count = 1;
    while (row_count < std::min(step, end - position) &&
           !chunk.session->IsSampled(position + row_count - 1)) {
      ++row_count;
    }
    lane.AddGroup(groups_[active_group_count_++], {chunk.session, position, row_count},
                  ready_layer_count);
    position += row_count;
  }
}

SessionChunk& PassPipeline::FindChunk(const Session& session) {
  return *std::ranges::find(chunks_, &session,
                            [](const SessionChunk& chunk) { return chunk.session.get(); });
}

uint32_t PassPipeline::CountOwnRows() const {
  uint32_t row_count = 0;
  for (const SessionChunk& chunk : chunks_) row_count += chunk.GetOwnRowCount();
  return row_count;
}

double PassPipeline::GetProgress() const {
  return 1.0 * lanes_.front().GetStartedRoundCount() / services_.model.GetConfig().GetMatrixCount();
}

std::vector<ByteView> PassPipeline::ListMemory() const {
  std::vector<ByteView> ranges;
  for (size_t index = 0; !IsIdle() && index < active_group_count_; ++index)
    std::ranges::copy(groups_[index].ListMemory(), std::back_inserter(ranges));
  return ranges;
}

uint32_t PassPipeline::ChooseLaneCount(const PassOptions& options) const {
  if (const std::optional<MergePlan>& merge = options.merge) {
    // The prompts' rounds fill the waits of one lane, and a second would read the shards again.
    if (merge->is_beside_prompts) return 1;
    return std::clamp(merge->row_count / merge->owner_count / tuning_.min_merged_lane_row_count, 1U,
                      std::min(tuning_.max_lane_count, protocol::kMergedLaneCount));
  }
  // The longer a round waits for the network, the fewer rows repay a lane's reads of the shards.
  // Fewer than 3 never do.
  const int64_t divisor = 1 + options.network_wait / kLaneCost;
  const uint32_t lane_row_count = std::min<int64_t>(
      tuning_.min_lane_row_count, std::max<int64_t>(tuning_.min_lane_row_count / divisor, 3));
  return std::clamp(CountOwnRows() / lane_row_count, 1U, tuning_.max_lane_count);
}

// Returns the chunks of each lane, in order and with nearly equal row counts.
std::vector<std::vector<LaneChunk>> PassPipeline::DivideRows(size_t lane_count) const {
  uint32_t remaining_count = CountOwnRows();
  std::vector<std::vector<LaneChunk>> lane_chunks;
  uint32_t free_count = 0;  // In the last lane.
  for (const SessionChunk& chunk : chunks_) {
    const bool can_split = CanSplitChunk(*chunk.session);
    uint32_t position = chunk.GetOwnBegin();
    for (const uint32_t end = position + chunk.GetOwnRowCount(); position < end;) {
      if (free_count == 0) {
        free_count = DivideRoundingUp(remaining_count, lane_count - lane_chunks.size());
        lane_chunks.emplace_back();
      }
      const uint32_t count = can_split ? std::min(end - position, free_count) : end - position;
      lane_chunks.back().push_back({chunk.session.get(), position, count});
      position += count;
      remaining_count -= count;
      free_count -= std::min(free_count, count);
    }
  }
  return lane_chunks;
}

void PassPipeline::StartReadyWork() {
  // Several groups end a step together, and the first may have failed the pass.
  if (IsIdle()) return;
  for (size_t index = 0; index < active_group_count_; ++index) {
    if (groups_[index].GetState() == RowGroup::State::kDamaged) return FailPass();
  }
  const bool is_throttled = is_bulk_ && active_lane_count_ > 1 && services_.is_answer_pass_late();
  bool is_done = true;
  for (size_t index = 0; index < active_lane_count_; ++index) {
    lanes_[index].StartReadyWork(/*may_start_round=*/!is_throttled || HasTurn(index));
    is_done = is_done && lanes_[index].IsDone();
  }
  UpdatePartialRowCounts();
  if (chunks_.front().exchange) ReportSliceProgress();
  if (!is_done) return;
  for (size_t index = 0; index < active_group_count_; ++index) {
    RowGroup& group = groups_[index];
    if (!group.NeedsToken()) continue;
    std::optional<sampling::SampledToken> token = group.TakeToken();
    if (!token) return FailPass();
    SessionChunk& chunk = FindChunk(*group.GetChunk().session);
    (chunk.session->is_replay ? chunk.replayed_tokens.emplace_back() : chunk.token) =
        std::move(*token);
  }
  on_end_(AbandonPass());
}

// The lanes take turns by layer, and then in their order, in which they must also attend.
bool PassPipeline::HasTurn(size_t lane_index) const {
  constexpr uint32_t kStep = model::ModelConfig::kMatricesPerLayer;
  const uint32_t started_count = lanes_[lane_index].GetStartedRoundCount();
  // In the last layer, most lanes end after one round.
  if (started_count % kStep != 0 ||
      started_count / kStep + 1 >= services_.model.GetConfig().layer_count) {
    return true;
  }
  for (size_t index = 0; index < active_lane_count_; ++index) {
    if (lanes_[index].GetStartedRoundCount() < started_count + (index < lane_index ? kStep : 0))
      return false;
  }
  return true;
}

void PassPipeline::UpdatePartialRowCounts() {
  size_t done_round_count = 0;
  for (size_t index = 0; index < active_lane_count_; ++index) {
    done_round_count += std::max(lanes_[index].GetStartedRoundCount(), 1U) - 1;
  }
  if (done_round_count == 0) return;
  const size_t round_count = active_lane_count_ * services_.model.GetConfig().GetMatrixCount();
  for (const SessionChunk& chunk : chunks_) {
    chunk.session->partial_row_count = chunk.row_count * done_round_count / round_count;
  }
}

void PassPipeline::ReportSliceProgress() {
  const SessionChunk& chunk = chunks_.front();
  size_t last = active_group_count_ - 1;
  while (groups_[last].GetChunk().session != chunk.session.get()) --last;
  chunk.exchange->RecordProgress(groups_[last].GetAttendedLayerCount(),
                                 groups_.front().GetState() == RowGroup::State::kAwaitingTurn);
}

std::vector<SessionChunk> PassPipeline::AbandonPass() {
  for (size_t index = 0; index < active_lane_count_; ++index) lanes_[index].Cancel();
  active_lane_count_ = 0;
  for (const SessionChunk& chunk : chunks_) {
    chunk.session->is_in_pass = false;
    chunk.session->partial_row_count = 0;
  }
  return std::exchange(chunks_, {});
}

void PassPipeline::DropUnusedPass() {
  const auto is_stopped = [](const SessionChunk& chunk) { return chunk.session->is_stopped; };
  if (std::ranges::all_of(chunks_, is_stopped)) AbandonPass();
}

void PassPipeline::FailPass() {
  AbandonPass();
  on_end_({});
}

}  // namespace codedlm::coordinator
