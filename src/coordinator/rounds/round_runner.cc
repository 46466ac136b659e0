#include "coordinator/rounds/round_runner.h"

#include <algorithm>
#include <numeric>

#include "coordinator/rounds/stalled_round_log.h"
#include "coordinator/rounds/tick.h"
#include "protocol/frames.h"

namespace codedlm::coordinator {
namespace {

constexpr std::chrono::seconds kMinAttemptTimeout{10};
constexpr std::chrono::seconds kMaxAttemptTimeout{120};  // The default refusal timeout.
constexpr uint64_t kMinAttemptTimeoutTicks = ConvertToTicks(kMinAttemptTimeout);
// The least time between two attempts at a weight round whose replies give no accepted result.
constexpr uint64_t kRetryDelayTicks = ConvertToTicks(std::chrono::milliseconds(200));
// Replies start this long before the link is free, which covers the request's transfer.
constexpr Duration kSwitchQueueTime = std::chrono::milliseconds(2);

// The devices may hold a merged lane for this fraction of the time in the long run, and for this
// long at once. A slower owner is left behind. See journal/merged-lanes.md.
constexpr double kHoldFraction = 0.25;
constexpr Duration kMaxHoldTime = std::chrono::milliseconds(10);

// The window in which late replies are still checked.
constexpr size_t kMaxAcceptedRoundCount = 32;
constexpr size_t kMaxAcceptedBytes = 24 << 20;

void RecordLatency(RoundAttempt& attempt, uint32_t slot, TimePoint now, uint32_t liar_limit) {
  const coding::SlotMask finished_slots =
      attempt.timed_slots & ~attempt.replies.GetPendingShareSlots();
  if (!coding::HasSlot(finished_slots, slot) || attempt.latencies[slot] != Duration()) return;
  attempt.latencies[slot] = std::max(now - attempt.input_time, Duration(1));
  const uint32_t pending_count = coding::CountSlots(attempt.timed_slots & ~finished_slots);
  if (!attempt.median_latency &&
      pending_count <= std::max(coding::CountSlots(finished_slots), liar_limit)) {
    attempt.median_latency = attempt.latencies[slot];
  }
}

void RecordReplyDelay(RoundAttempt& attempt, uint32_t slot, Duration delay) {
  if (delay <= kMinAttemptTimeout / 2) return;
  attempt.slow_slots |= coding::MakeSlotMask(slot);
  attempt.max_reply_delay = std::max(attempt.max_reply_delay, delay);
}

}  // namespace

RoundRunner::RoundRunner(EventLoop& loop, TaskRunner& tasks, DevicePool& devices, Accuser& accuser,
                         const Digest& model_digest, RoundTuning tuning)
    : loop_(loop),
      tasks_(tasks),
      devices_(devices),
      tuning_(tuning),
      timings_(devices.GetCode().GetDeviceCount()),
      dispatcher_(loop, devices, timings_, active_rounds_, tuning),
      verifier_(loop, tasks, devices, accuser, model_digest,
                std::bind_front(&RoundRunner::HandleVerdict, this)),
      hold_budgets_(protocol::kMergedLaneCount, HoldBudget(kHoldFraction)) {
  devices_.AddObserver(*this);
  devices_.SetLinkRate(tuning.link_mbit_per_s);
}

void RoundRunner::CancelAllTasks() {
  for (uint32_t lane = 0; lane <= last_lane_; ++lane) tasks_.CancelTasks(lane);
}

void RoundRunner::HandleTick() {
  meter_.UpdateTotals();
  timings_.UpdateReportedCosts(loop_.GetTime());
  LogStalledRound(active_rounds_, devices_, kMinAttemptTimeoutTicks);
  ReviewAllRounds();
}

uint64_t RoundRunner::StartRound(RoundSpec spec) {
  const uint32_t row_count =
      std::reduce(spec.group_row_counts.begin(), spec.group_row_counts.end());
  std::vector<RoundGroup> groups;
  groups.reserve(spec.group_row_counts.size());
  size_t first_row = 0;
  for (const uint32_t count : spec.group_row_counts) {
    groups.push_back({{std::exchange(first_row, first_row + count), count}, spec.layout});
    groups.back().layout.shape.vector_count = spec.layout.shape.vector_count / row_count * count;
    groups.back().is_previewing = spec.request.weights().is_streamed();
  }
  RoundAttempt attempt = MakeAttempt(groups);
  active_rounds_[last_round_id_] = std::make_shared<Round>(
      Round{std::move(spec), row_count, std::move(groups), std::move(attempt)});
  return last_round_id_;
}

void RoundRunner::SubmitCacheRound(RoundSpec spec, SharedBytes input) {
  queued_rounds_.AddRound({std::move(spec), std::move(input)});
  StartQueuedRounds();
}

void RoundRunner::StartQueuedRounds() {
  while (std::optional<CacheRoundQueue::Entry> entry = queued_rounds_.TakeNextRound()) {
    const ByteView input = entry->input ? ByteView(*entry->input) : ByteView();
    AddInput(StartRound(std::move(entry->spec)), 1, input, input);
  }
}

RoundAttempt RoundRunner::MakeAttempt(const std::vector<RoundGroup>& groups) {
  std::vector<coding::TileLayout> layouts(groups.size());
  std::ranges::transform(groups, layouts.begin(), &RoundGroup::layout);
  return {.replies = RoundReplies(layouts), .id = ++last_round_id_};
}

void RoundRunner::StartAttempt(const RoundPointer& round) {
  active_rounds_.erase(round->attempt.id);
  round->attempt = MakeAttempt(round->groups);
  active_rounds_[round->attempt.id] = round;
  round->sent_part_count = round->sent_input_bytes = 0;
}

void RoundRunner::AddInput(uint64_t round_id, uint32_t part_count, ByteView encoded_input,
                           ByteView values) {
  Round& round = *active_rounds_.at(round_id);
  const coding::InputLayout& layout = round.spec.input_layout;
  if (round.spec.request.has_cache()) {
    AppendBytes(round.input, values);
  } else {
    round.input.resize(size_t{layout.row_count} * layout.column_count);
    for (uint32_t index = 0; index < part_count; ++index) {
      const std::span part = layout.GetPart(std::span(round.input), round.input_part_count + index);
      std::ranges::copy(values.first(part.size()), part.begin());
      values = values.subspan(part.size());
    }
  }
  round.encoded_input.reserve(round.input.size());
  AppendBytes(round.encoded_input, encoded_input);
  round.input_part_count += part_count;
  if (round.input_part_count == layout.GetPartCount()) {
    round.start_tick = devices_.GetTick();
    StartCollecting(round);
    if (on_idle_link_) on_idle_link_(round.spec.reply_bytes / 4);
  } else if (ShouldSendInput(round)) {
    SendInput(round);
  }
}

uint64_t RoundRunner::RestartInput(uint64_t round_id) {
  const RoundPointer round = active_rounds_.at(round_id);
  CODEDLM_CHECK(round->state == RoundState::kSendingInput);
  round->input_part_count = 0;
  round->encoded_input.clear();
  StartAttempt(round);
  return round->attempt.id;
}

bool RoundRunner::ShouldSendInput(const Round& round) const {
  if (round.encoded_input.size() - round.sent_input_bytes >= tuning_.min_input_frame_bytes)
    return true;
  // Blocks go in ever shorter frames, so that the devices have little left to do after the last.
  const coding::InputLayout& layout = round.spec.input_layout;
  return layout.block_count > 1 &&
         round.input_part_count - round.sent_part_count >=
             std::max(layout.GetPartCount() - round.input_part_count, 2 * layout.row_count);
}

void RoundRunner::SendInput(Round& round) {
  proto::RoundRequest& request = round.spec.request;
  request.set_first_open_round_id(std::ranges::find_if(active_rounds_, [&](const auto& entry) {
                                    return entry.second->spec.request.lane() == request.lane();
                                  })->first);
  dispatcher_.SendInput(round);
}

void RoundRunner::CancelLane(uint32_t lane) {
  tasks_.CancelTasks(lane);
  meter_.UpdateTotals();
  std::erase_if(active_rounds_,
                [&](const auto& entry) { return entry.second->spec.request.lane() == lane; });
  queued_rounds_.RemoveLane(lane);
  if (!queued_rounds_.IsEmpty()) ScheduleReview();
}

uint64_t RoundRunner::GetOldestRoundAge() const {
  uint64_t age = 0;
  for (const auto& [id, round] : active_rounds_) {
    if (round->spec.request.is_background() || round->state == RoundState::kSendingInput) continue;
    age = std::max(age, devices_.GetTick() - round->start_tick);
  }
  return age;
}

// The slot's next connection may be another device, which must not answer for these pieces.
void RoundRunner::OnDeviceDisconnected(uint32_t slot) {
  timings_.ResetSlot(slot);
  const auto remove_slot = [&](RoundAttempt& attempt) {
    attempt.replies.RemoveSlot(slot);
    attempt.first_tiles[slot] = {};
    attempt.timed_slots &= ~coding::MakeSlotMask(slot);
    attempt.failed_slots &= ~coding::MakeSlotMask(slot);
  };
  for (const auto& [id, round] : active_rounds_) remove_slot(round->attempt);
  for (const RoundPointer& round : accepted_rounds_) remove_slot(round->attempt);
  ScheduleReview();
}

void RoundRunner::OnDeviceMessage(uint32_t slot, const proto::DeviceMessage& message,
                                  const SharedBytes& payload) {
  if (!message.has_reply()) return;
  const uint64_t round_id = message.reply().round_id();
  const TimePoint now = loop_.GetTime();
  timings_.RecordReply(slot, now);
  timings_.RecordSpeed(slot, message.reply().plain_cost(), message.reply().parity_cost(), now);
  for (const uint64_t slow_id : message.reply().slow_round_ids()) RecordSlowRound(slow_id, slot);
  if (const auto active = active_rounds_.find(round_id); active != active_rounds_.end()) {
    Round& round = *active->second;
    if (!AddReply(round, slot, payload)) return;
    if (round.attempt.first_reply_time == TimePoint()) round.attempt.first_reply_time = now;
    Duration& held_time = round.attempt.held_times[slot];
    held_time = std::max<Duration>(held_time,
                                   std::chrono::microseconds(message.reply().held_microseconds()));
    round.attempt.load_reports[slot] = {message.reply().recent_cost(), message.reply().backlog()};
    RecordLatency(round.attempt, slot, now, devices_.GetLiarLimit());
    RecordReplyDelay(round.attempt, slot,
                     now - std::max(round.attempt.input_time, round.attempt.request_times[slot]));
    verifier_.StartVerifications(active->second);
    if (round.state == RoundState::kAskingAll) ScheduleReview();
    return;
  }
  const auto accepted = std::ranges::find(
      accepted_rounds_, round_id, [](const RoundPointer& round) { return round->attempt.id; });
  if (accepted == accepted_rounds_.end()) {
    if (payload->empty()) return;
    for (const auto& [id, round] : active_rounds_) {
      if (const auto entry = round->timed_out_attempts.find(round_id);
          entry != round->timed_out_attempts.end()) {
        RecordReplyDelay(round->attempt, slot, now - entry->second);
      }
    }
  } else if (AddReply(**accepted, slot, payload) &&
             !coding::HasSlot((*accepted)->attempt.replies.GetPendingSlots(), slot)) {
    verifier_.StartVerifications(*accepted);
    TrimAcceptedRounds();
  }
}

// Another attempt would discard the device's work. A cache round keeps its timeout, because that
// starts the repair of a share that a liar withholds.
void RoundRunner::RecordSlowRound(uint64_t round_id, uint32_t slot) {
  const auto active = active_rounds_.find(round_id);
  if (active == active_rounds_.end()) return;
  Round& round = *active->second;
  RoundAttempt& attempt = round.attempt;
  if (round.spec.request.has_weights() && round.state != RoundState::kSendingInput &&
      coding::HasSlot(attempt.replies.GetPendingSlots() & ~attempt.failed_slots, slot)) {
    RecordReplyDelay(attempt, slot, loop_.GetTime() - attempt.input_time);
  }
}

// Returns for how long the link still carries the replies to rounds that `round` cannot overtake.
Duration RoundRunner::EstimateBacklog(const Round& round) const {
  Duration backlog{};
  for (const auto& [id, other] : active_rounds_) {
    const proto::RoundRequest& request = other->spec.request;
    if (!other->IsCollecting() || other->attempt.median_latency || request.is_background() ||
        std::pair(request.is_bulk(), request.weights().is_streamed()) >
            std::pair(round.spec.request.is_bulk(), round.spec.request.weights().is_streamed())) {
      continue;
    }
    const uint64_t byte_count = std::max<uint64_t>(other->spec.reply_bytes, 1);
    backlog += dispatcher_.GetReplyTime(*other) *
               (byte_count - std::min(byte_count, other->attempt.replies.GetByteCount())) /
               byte_count;
  }
  return backlog;
}

// Sends the last input.
void RoundRunner::StartCollecting(Round& round) {
  RoundAttempt& attempt = round.attempt;
  attempt.reply_delay = std::max(Duration::zero(), EstimateBacklog(round) - kSwitchQueueTime);
  if (round.spec.merge) {
    attempt.hold_limit = hold_budgets_[round.spec.request.merged_lane() - 1].GetBalance(
        loop_.GetTime(), kMaxHoldTime);
  }
  const bool is_planned = round.sent_part_count > 0;
  SendInput(round);
  meter_.UpdateTotals();
  round.state = RoundState::kCollecting;
  attempt.start_tick = devices_.GetTick();
  attempt.input_time = attempt.silence_time = loop_.GetTime();
  // Devices may have failed while the input was being sent.
  attempt.late_slots =
      attempt.replies.GetRequestedSlots() & timings_.GetSilentSlots(attempt.input_time);
  if (is_planned || attempt.timed_slots == 0) CoverTiles(round);
  ScheduleDeadlineCheck();
}

// Returns whether the reply has added pieces.
bool RoundRunner::AddReply(Round& round, uint32_t slot, const SharedBytes& payload) {
  RoundAttempt& attempt = round.attempt;
  if (!coding::HasSlot(attempt.replies.GetPendingSlots() & ~attempt.failed_slots, slot))
    return false;
  if (!payload->empty()) {
    if (round.state != RoundState::kSendingInput && attempt.replies.AddReply(slot, payload))
      return true;
    devices_.SuspendDevice(slot);
  } else if (round.spec.request.has_weights()) {
    timings_.RecordTimeout(slot, loop_.GetTime());
  }
  attempt.failed_slots |= coding::MakeSlotMask(slot);
  ScheduleReview();
  return false;
}

void RoundRunner::ScheduleDeadlineCheck() {
  if (std::exchange(is_deadline_check_scheduled_, true)) return;
  loop_.ScheduleTask(timings_.GetSilenceLimit() / 4, guard_.WrapCallback([this] {
    // Replies that arrived while this process was busy are not late.
    loop_.ScheduleTask(Duration::zero(), guard_.WrapCallback([this] { CheckDeadlines(); }));
  }));
}

void RoundRunner::CheckDeadlines() {
  is_deadline_check_scheduled_ = false;
  coding::SlotMask late_slots = 0;
  for (const auto& [id, round] : active_rounds_) {
    if (round->IsCollecting()) late_slots |= dispatcher_.FindLateSlots(*round);
  }
  coding::ForEachSlot(late_slots,
                      [&](uint32_t slot) { timings_.RecordTimeout(slot, loop_.GetTime()); });
  for (const auto& [id, round] : active_rounds_) {
    if (!round->IsCollecting()) continue;
    RoundAttempt& attempt = round->attempt;
    // A device that is late in one round would be late in those that it has queued behind it.
    const coding::SlotMask pending_slots =
        attempt.replies.GetPendingSlots() & ~attempt.late_slots & ~attempt.failed_slots;
    attempt.late_slots |= pending_slots & late_slots;
    if (pending_slots != 0 && dispatcher_.HasTimedOut(*round)) {
      AskAllDevices(*round);
    } else if ((pending_slots & late_slots) != 0) {
      CoverTiles(*round);
    }
    if (pending_slots != 0) ScheduleDeadlineCheck();
  }
}

void RoundRunner::ScheduleReview() {
  if (std::exchange(is_review_scheduled_, true)) return;
  loop_.PostTask(guard_.WrapCallback([this] {
    is_review_scheduled_ = false;
    ReviewAllRounds();
  }));
}

void RoundRunner::ReviewAllRounds() {
  // The copy keeps its rounds while callbacks start and cancel others.
  for (const auto& [id, round] : std::map(active_rounds_)) {
    if (!active_rounds_.contains(id) || round->state == RoundState::kSendingInput) continue;
    verifier_.StartVerifications(round);
    CoverTiles(*round);
    if (!round->IsVerifying()) EndExhaustedAttempt(round);
  }
  StartQueuedRounds();
}

// Makes sure that every tile has been requested from enough devices that can be counted on.
void RoundRunner::CoverTiles(Round& round) {
  if (round.state == RoundState::kAskingAll) return AskAllDevices(round);
  const std::optional<coding::SlotMask> slots = dispatcher_.RequestMissingTiles(round);
  if (!slots) return AskAllDevices(round);
  if (*slots == 0) return;
  if (std::exchange(round.state, RoundState::kHedged) == RoundState::kCollecting) {
    ++counters_.hedged_rounds;
  }
  ScheduleDeadlineCheck();
}

void RoundRunner::AskAllDevices(Round& round) {
  if (std::exchange(round.state, RoundState::kAskingAll) == RoundState::kCollecting) {
    ++counters_.hedged_rounds;
  }
  dispatcher_.RequestAllShares(round, ~coding::SlotMask{0});
}

// Returns whether a foreground cache round waits only for devices that answer pings, and would have
// a quorum without them if the other ready devices stored its blocks.
bool RoundRunner::CanReplacePendingDevices(const Round& round) const {
  if (round.spec.request.has_weights() || round.spec.request.is_background()) return false;
  const RoundAttempt& attempt = round.attempt;
  const coding::SlotMask open_slots = dispatcher_.GetEligibleSlots(round) & ~attempt.failed_slots;
  const coding::SlotMask pending_slots = open_slots & attempt.replies.GetPendingSlots();
  const coding::SlotMask ready_slots = devices_.GetReadySlots();
  return pending_slots != 0 && (ready_slots & ~open_slots) != 0 &&
         devices_.HasQuorum(ready_slots & ~pending_slots) &&
         (open_slots & ~devices_.GetSynchronizedSlots(attempt.start_tick + 1)) == 0;
}

// Only replies and the reports of devices that still work on the round raise it, so a request that
// devices have dropped is repeated early.
uint64_t RoundRunner::GetTimeoutTicks(const RoundAttempt& attempt) const {
  Duration delay = last_weight_reply_delay_;
  // A rejected result may need another attempt, which liars must not be able to postpone.
  if (!attempt.has_rejection || coding::CountSlots(attempt.slow_slots) > devices_.GetLiarLimit())
    delay = std::max(delay, attempt.max_reply_delay);
  return std::clamp<Duration>(2 * delay, kMinAttemptTimeout, kMaxAttemptTimeout) / kTickPeriod;
}

// Repeats a weight round, or fails a cache round, if no further reply can get it accepted.
void RoundRunner::EndExhaustedAttempt(const RoundPointer& round) {
  RoundAttempt& attempt = round->attempt;
  const uint64_t age = devices_.GetTick() - attempt.start_tick;
  const uint64_t attempt_timeout_ticks = GetTimeoutTicks(attempt);
  // A pause moves the jobs to another owner, which cancels their rounds. Only a round that times
  // out earlier records its failed devices, and so causes a repair or a recomputation.
  const uint64_t timeout_ticks =
      CanReplacePendingDevices(*round) ? kPauseTicks : attempt_timeout_ticks;
  // A device that is asked only in this call must have time to reply.
  const bool is_timed_out =
      age >= (round->state == RoundState::kAskingAll ? timeout_ticks : attempt_timeout_ticks);
  const coding::SlotMask eligible_slots = dispatcher_.GetEligibleSlots(*round);
  if (round->state != RoundState::kAskingAll) {
    if (age < std::min(timeout_ticks, kMinAttemptTimeoutTicks) / 2 &&
        (attempt.replies.GetPendingSlots() & eligible_slots & ~attempt.failed_slots) != 0) {
      return;
    }
    AskAllDevices(*round);
  }
  if (round->spec.request.has_cache()) return FailExhaustedCacheRound(round, is_timed_out);
  if (is_timed_out) {
    std::erase_if(round->timed_out_attempts, [&](const auto& entry) {
      return attempt.input_time - entry.second > kMaxAttemptTimeout;
    });
    round->timed_out_attempts[attempt.id] = attempt.input_time;
  }
  if (is_timed_out ||
      ((eligible_slots & ~FindCompleteSlots(attempt) & ~attempt.failed_slots) == 0 &&
       age >= kRetryDelayTicks && devices_.HasQuorum(devices_.GetReadySlots()))) {
    RepeatWeightRound(round);
  }
}

coding::SlotMask RoundRunner::FindCompleteSlots(const RoundAttempt& attempt) const {
  return attempt.replies.GetRequestedSlots() & ~attempt.replies.GetPendingSlots() &
         ~attempt.failed_slots & ~devices_.GetExcludedSlots();
}

void RoundRunner::RepeatWeightRound(const RoundPointer& round) {
  if (!round->IsInputIntact()) return FailRound(round, 0);
  verifier_.RenewDecoders();
  StartAttempt(round);
  for (RoundGroup& group : round->groups) {
    group.verified_arrival_count = 0;
    group.is_previewing = false;
    if (group.result.previewed_tile_count > 0) group.result.values.clear();
    group.result = {.values = std::move(group.result.values)};
  }
  StartCollecting(*round);
}

void RoundRunner::FailExhaustedCacheRound(const RoundPointer& round, bool is_timed_out) {
  const RoundAttempt& attempt = round->attempt;
  const uint64_t age = devices_.GetTick() - attempt.start_tick;
  const coding::SlotMask complete_slots = FindCompleteSlots(attempt);
  const coding::SlotMask unanswered_slots =
      dispatcher_.GetEligibleSlots(*round) & ~complete_slots & ~attempt.failed_slots;
  if (is_timed_out || unanswered_slots == 0 ||
      (attempt.has_rejection && age >= kRetryDelayTicks && !round->spec.verify_sources()) ||
      coding::CountSlots(complete_slots | unanswered_slots) < devices_.GetQuorumSize()) {
    coding::SlotMask failed_slots = attempt.failed_slots;
    // Live traffic may legitimately starve a background round.
    if (is_timed_out && !round->spec.request.is_background()) failed_slots |= unanswered_slots;
    // Without an accepted result, the wrong replies cannot be told from the correct ones.
    if (attempt.has_rejection && unanswered_slots == 0 &&
        coding::CountSlots(complete_slots) >= devices_.GetQuorumSize()) {
      failed_slots |= complete_slots;
    }
    FailRound(round, failed_slots);
  }
}

void RoundRunner::FailRound(const RoundPointer& round, coding::SlotMask failed_slots) {
  verifier_.RenewDecoders();
  meter_.UpdateTotals();
  active_rounds_.erase(round->attempt.id);
  round->spec.on_failed(failed_slots);
}

void RoundRunner::HandleFaultyReplies(Round& round, const coding::ShareVerdict& verdict) {
  round.attempt.failed_slots |= verdict.malformed_slots;
  coding::ForEachSlot(verdict.malformed_slots | verdict.wrong_digest_slots,
                      [&](uint32_t slot) { devices_.SuspendDevice(slot); });
  if (verdict.wrong_digest_slots != 0)
    dispatcher_.RequestAllShares(round, verdict.wrong_digest_slots);
}

void RoundRunner::HandleVerdict(const RoundPointer& round, size_t group_index,
                                const coding::ShareVerdict& verdict) {
  if (verdict.has_changed) return FailRound(round, 0);
  RoundAttempt& attempt = round->attempt;
  HandleFaultyReplies(*round, verdict);
  if (round->state == RoundState::kAccepted) return verifier_.StartVerifications(round);

  RoundGroup& group = round->groups[group_index];
  const bool is_newly_consumed = verdict.is_checked && !group.is_consumed;
  // Replies that should have sufficed did not.
  const bool is_rejected = !verdict.is_checked || (!verdict.is_accepted && group.is_consumed);
  group.is_consumed |= verdict.is_checked;
  group.is_accepted = verdict.is_accepted;
  if (is_rejected) {
    attempt.has_rejection = true;
    AskAllDevices(*round);
  }
  if (round->state == RoundState::kAskingAll) ScheduleReview();
  // The first verification may have seen a wrong reply, which only a second one rejects.
  if (is_newly_consumed && !verdict.is_accepted) group.verified_arrival_count = 0;
  if (is_newly_consumed) {
    dispatcher_.RecordLoadReports(*round);
    RecordResults(*round);
  }

  const bool is_accepted = std::ranges::all_of(round->groups, &RoundGroup::is_accepted);
  if (is_accepted) AcceptRound(round);
  verifier_.StartVerifications(round);
  if (is_accepted) {
    StartQueuedRounds();
    round->spec.on_accepted();
  }
  if (is_newly_consumed && round->spec.on_consumed) round->spec.on_consumed(group_index);
  // Freeing the replies takes as long as sending the next input, so it comes afterwards.
  TrimAcceptedRounds();
}

// Does nothing until every group has been consumed.
void RoundRunner::RecordResults(Round& round) {
  if (!std::ranges::all_of(round.groups, &RoundGroup::is_consumed)) return;
  RoundAttempt& attempt = round.attempt;
  if (round.spec.merge && attempt.timed_slots != 0) {
    BySlot<Duration> times;
    auto end = times.begin();
    coding::ForEachSlot(attempt.timed_slots,
                        [&](uint32_t slot) { *end++ = attempt.held_times[slot]; });
    const auto median = times.begin() + (end - times.begin()) / 2;
    std::nth_element(times.begin(), median, end);
    attempt.held_time =
        std::min({*median, attempt.hold_limit, attempt.verification_time - attempt.input_time});
    hold_budgets_[round.spec.request.merged_lane() - 1].RecordWait(loop_.GetTime(),
                                                                   attempt.held_time);
  }
  if (round.spec.request.has_weights())
    meter_.RecordPhases(round, dispatcher_.GetPlannedWork(round));
}

void RoundRunner::AcceptRound(const RoundPointer& round) {
  const RoundAttempt& attempt = round->attempt;
  if (attempt.median_latency && !round->spec.request.is_background()) {
    const Duration held_time = std::min(attempt.held_time, *attempt.median_latency);
    const Duration median_latency = *attempt.median_latency - held_time;
    timings_.RecordRound(median_latency, round->state != RoundState::kCollecting);
    coding::ForEachSlot(attempt.timed_slots & ~attempt.late_slots, [&](uint32_t slot) {
      if (!coding::HasSlot(attempt.replies.GetPendingSlots(), slot)) {
        timings_.RecordCompletion(slot,
                                  std::max(attempt.latencies[slot] - held_time, Duration::zero()),
                                  median_latency, dispatcher_.GetPlannedCorrection(*round, slot));
      } else if (timings_.GetLastReplyTime(slot) < attempt.input_time) {
        timings_.RecordMissedRound(slot, loop_.GetTime());  // A spare share may hide its stall.
      }
    });
  }
  if (round->spec.request.has_weights()) {
    last_weight_reply_delay_ =
        std::min(attempt.max_reply_delay, attempt.verification_time - attempt.input_time);
  }
  ++(round->spec.request.has_weights() ? counters_.weight_rounds : counters_.cache_rounds);
  meter_.RecordAcceptance(*round);
  active_rounds_.erase(attempt.id);
  round->state = RoundState::kAccepted;
  accepted_rounds_.push_back(round);
}

void RoundRunner::TrimAcceptedRounds() {
  std::erase_if(accepted_rounds_, [](const RoundPointer& round) {
    return (round->attempt.replies.GetPendingSlots() & ~round->attempt.failed_slots) == 0 &&
           !round->IsVerifying();
  });
  size_t byte_count = 0;
  for (const RoundPointer& round : accepted_rounds_) byte_count += round->CountMemoryBytes();
  while (accepted_rounds_.size() > (byte_count > kMaxAcceptedBytes ? 1 : kMaxAcceptedRoundCount)) {
    byte_count -= accepted_rounds_.front()->CountMemoryBytes();
    accepted_rounds_.pop_front();
  }
}

}  // namespace codedlm::coordinator
