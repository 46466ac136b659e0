#include "coordinator/rounds/round_runner.h"

#include <algorithm>

#include "coordinator/rounds/tick.h"
#include "kernels/checksum.h"
#include "protocol/frames.h"

namespace codedlm::coordinator {
namespace {

constexpr uint64_t kAttemptTimeoutTicks = ConvertToTicks(std::chrono::seconds(10));
// The least time between two attempts at a weight round whose replies give no accepted result.
constexpr uint64_t kRetryDelayTicks = ConvertToTicks(std::chrono::milliseconds(200));
// Replies start this long before the link is free, which covers the request's transfer.
constexpr Duration kSwitchQueueTime = std::chrono::milliseconds(2);

// The window in which late replies are still checked.
constexpr size_t kMaxAcceptedRoundCount = 32;
constexpr size_t kMaxAcceptedBytes = 24 << 20;

bool HasGroup(const Round& round, RoundGroup::State state) {
  return std::ranges::count(round.groups, state, &RoundGroup::state) > 0;
}

// Returns when the round stops waiting for the devices that it has asked.
TimePoint GetDeadline(const Round& round) {
  if (round.state != RoundState::kCollecting && round.state != RoundState::kHedged) {
    return TimePoint::max();
  }
  if (!HasGroup(round, RoundGroup::State::kWaiting)) return TimePoint::max();
  return std::min(round.attempt.timeout_time, round.attempt.lags.GetNextDeadline());
}

void RecordProgress(RoundAttempt& attempt, uint32_t slot, TimePoint now) {
  attempt.lags.UpdateProgress(attempt.replies, now);
  if (!attempt.median_end_time && !coding::HasSlot(attempt.replies.GetPendingSlots(), slot) &&
      attempt.replies.FindMedianProgress(~coding::SlotMask{0}) == 1) {
    attempt.median_end_time = now;
  }
}

}  // namespace

RoundRunner::RoundRunner(EventLoop& loop, TaskRunner& tasks, DevicePool& devices, Accuser& accuser,
                         const Digest& model_digest, RoundTuning tuning)
    : loop_(loop),
      tasks_(tasks),
      devices_(devices),
      accuser_(accuser),
      model_digest_(model_digest),
      tuning_(tuning),
      timings_(devices.GetCode().GetDeviceCount()),
      dispatcher_(loop, devices, timings_, tuning),
      verifications_(tasks, devices, tuning.min_worker_value_count,
                     std::bind_front(&RoundRunner::EndVerification, this)) {
  devices_.AddObserver(*this);
}

void RoundRunner::CancelAllTasks() {
  for (uint32_t lane = 0; lane <= VerificationScheduler::kLateCheckLane; ++lane)
    tasks_.CancelTasks(lane);
}

uint64_t RoundRunner::StartRound(RoundSpec spec) {
  std::vector<RoundGroup> groups;
  uint32_t row_count = 0;
  for (const uint32_t count : spec.group_row_counts) {
    groups.push_back({.rows = {row_count, count}});
    row_count += count;
  }
  RoundAttempt attempt = MakeAttempt(spec, row_count);
  active_rounds_[last_round_id_] = std::make_shared<Round>(Round{.spec = std::move(spec),
                                                                 .attempt = std::move(attempt),
                                                                 .start_tick = devices_.GetTick(),
                                                                 .row_count = row_count,
                                                                 .groups = std::move(groups)});
  return last_round_id_;
}

void RoundRunner::AddInput(uint64_t round_id, ByteView encoded_input, SharedBytes values) {
  Round& round = *active_rounds_.at(round_id);
  round.groups.at(round.input_group_count++).input = std::move(values);
  AppendBytes(round.encoded_input, encoded_input);
  if (round.input_group_count == round.groups.size()) {
    round.start_tick = devices_.GetTick();
    StartCollecting(round);
    round.input_checksum = kernels::ComputeChecksum(round.encoded_input);
    if (on_idle_link_) on_idle_link_(round.spec.reply_bytes / 4);
  } else if (!timings_.IsNetworkSlow() &&
             round.encoded_input.size() - round.sent_input_bytes >= tuning_.min_input_frame_bytes) {
    dispatcher_.SendInput(round);
  }
}

void RoundRunner::CancelLane(uint32_t lane) {
  tasks_.CancelTasks(lane);
  std::erase_if(active_rounds_,
                [&](const auto& entry) { return entry.second->spec.request.lane() == lane; });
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
    attempt.lags.StopTracking(coding::MakeSlotMask(slot));
    attempt.failed_slots &= ~coding::MakeSlotMask(slot);
  };
  for (const auto& [id, round] : active_rounds_) remove_slot(round->attempt);
  for (const RoundPointer& round : accepted_rounds_) remove_slot(round->attempt);
  ScheduleReview();
}

void RoundRunner::OnDeviceMessage(uint32_t slot, const proto::DeviceMessage& message,
                                  const SharedBytes& payload) {
  if (!message.has_reply()) return;
  const proto::RoundReply& reply = message.reply();
  timings_.RecordActivity(slot, loop_.GetTime());
  if (const auto active = active_rounds_.find(reply.round_id()); active != active_rounds_.end()) {
    Round& round = *active->second;
    if (!AddReply(round, slot, reply, payload)) return;
    if (!std::exchange(round.attempt.has_reply, true)) {
      timings_.RecordFirstReply(loop_.GetTime() - round.attempt.input_time);
    }
    RecordProgress(round.attempt, slot, loop_.GetTime());
    StartVerifications(active->second);
    SetTimer(round);
    if (round.state == RoundState::kAskingAll) ScheduleReview();
    return;
  }
  const auto accepted =
      std::ranges::find(accepted_rounds_, reply.round_id(),
                        [](const RoundPointer& round) { return round->attempt.id; });
  if (accepted != accepted_rounds_.end() && AddReply(**accepted, slot, reply, payload) &&
      !coding::HasSlot((*accepted)->attempt.replies.GetPendingSlots(), slot)) {
    StartVerifications(*accepted);
    TrimAcceptedRounds();
  }
}

RoundAttempt RoundRunner::MakeAttempt(const RoundSpec& spec, uint32_t row_count) {
  return {.replies = {spec.tiles, row_count, devices_.GetCode().GetDeviceCount()},
          .id = ++last_round_id_};
}

// Returns for how long the link still carries the replies to rounds that `round` cannot overtake.
Duration RoundRunner::EstimateBacklog(const Round& round) const {
  Duration backlog{};
  for (const auto& [id, other] : active_rounds_) {
    const proto::RoundRequest& request = other->spec.request;
    if ((other->state != RoundState::kCollecting && other->state != RoundState::kHedged) ||
        request.is_background() || request.is_bulk() > round.spec.request.is_bulk()) {
      continue;
    }
    backlog += duration_cast<Duration>(
        dispatcher_.GetReplyTime(*other) *
        (1 - other->attempt.replies.FindMedianProgress(~coding::SlotMask{0})));
  }
  return backlog;
}

// Sends the last input.
void RoundRunner::StartCollecting(Round& round) {
  round.attempt.reply_delay = std::max(Duration::zero(), EstimateBacklog(round) - kSwitchQueueTime);
  dispatcher_.SendInput(round);
  round.state = RoundState::kCollecting;
  RoundAttempt& attempt = round.attempt;
  const TimePoint now = loop_.GetTime();
  attempt.start_tick = devices_.GetTick();
  attempt.input_time = now;
  attempt.timeout_time =
      now + attempt.reply_delay + timings_.GetRoundTimeout() + 2 * dispatcher_.GetReplyTime(round);
  const coding::SlotMask slots = attempt.replies.GetRequestedSlots();
  if (!round.spec.request.is_background()) {
    attempt.lags.StartTracking(slots, now, dispatcher_.ComputeLagTolerance(round));
  }
  // Devices may have failed while the input was being sent.
  attempt.late_slots = slots & timings_.GetSilentSlots(now);
  CoverTiles(round);
  SetTimer(round);
}

void RoundRunner::RepeatRound(const RoundPointer& round) {
  verifications_.RenewDecoders();
  active_rounds_.erase(round->attempt.id);
  round->attempt = MakeAttempt(round->spec, round->row_count);
  active_rounds_[round->attempt.id] = round;
  round->sent_row_count = 0;
  round->sent_input_bytes = 0;
  for (RoundGroup& group : round->groups) group.verified_arrival = group.accepted_arrival = 0;
  StartCollecting(*round);
}

// Returns whether the reply has added pieces.
bool RoundRunner::AddReply(Round& round, uint32_t slot, const proto::RoundReply& reply,
                           const SharedBytes& payload) {
  RoundAttempt& attempt = round.attempt;
  if (!coding::HasSlot(attempt.replies.GetPendingSlots() & ~attempt.failed_slots, slot))
    return false;
  if (reply.is_receipt()) {
    attempt.replies.AddReceipt(slot);
    return round.state != RoundState::kSendingInput;
  }
  if (!reply.pieces().empty()) {
    if (round.state != RoundState::kSendingInput &&
        attempt.replies.AddReply(slot, reply, payload)) {
      return true;
    }
    devices_.RecordMalformedMessage(slot);
  }
  attempt.failed_slots |= coding::MakeSlotMask(slot);
  attempt.lags.StopTracking(coding::MakeSlotMask(slot));
  if (round.spec.request.has_weights()) timings_.RecordTimeout(slot, loop_.GetTime());
  ScheduleReview();
  return false;
}

void RoundRunner::ScheduleReview() {
  if (std::exchange(is_review_scheduled_, true)) return;
  loop_.PostTask(guard_.WrapCallback([this] {
    is_review_scheduled_ = false;
    ReviewAllRounds();
  }));
}

void RoundRunner::ReviewAllRounds() {
  std::vector<uint64_t> ids;
  ids.reserve(active_rounds_.size());
  for (const auto& [id, round] : active_rounds_) ids.push_back(id);
  for (const uint64_t id : ids) {
    const auto active = active_rounds_.find(id);
    if (active == active_rounds_.end() || active->second->state == RoundState::kSendingInput)
      continue;
    const RoundPointer round = active->second;
    StartVerifications(round);
    if (!HasGroup(*round, RoundGroup::State::kWaiting)) continue;
    CoverTiles(*round);
    if (round->state == RoundState::kAskingAll &&
        !HasGroup(*round, RoundGroup::State::kVerifying)) {
      EndHopelessAttempt(round);
    }
  }
}

// Makes sure that every tile has been requested from enough devices that can be counted on.
void RoundRunner::CoverTiles(Round& round) {
  if (round.state == RoundState::kAskingAll) return AskAllDevices(round);
  const std::optional<coding::SlotMask> slots = dispatcher_.RequestMissingTiles(round);
  if (!slots) return AskAllDevices(round);
  if (*slots == 0) return;
  round.attempt.lags.StopTracking(*slots);
  if (std::exchange(round.state, RoundState::kHedged) == RoundState::kCollecting) {
    ++counters_.hedged_rounds;
  }
}

void RoundRunner::AskAllDevices(Round& round) {
  if (std::exchange(round.state, RoundState::kAskingAll) == RoundState::kCollecting) {
    ++counters_.hedged_rounds;
  }
  round.attempt.lags.StopTracking(~coding::SlotMask{0});
  dispatcher_.RequestAllTiles(round, ~coding::SlotMask{0});
}

// Repeats a weight round, or fails a cache round, if no further reply can give it a result.
void RoundRunner::EndHopelessAttempt(const RoundPointer& round) {
  const RoundAttempt& attempt = round->attempt;
  const uint64_t age = devices_.GetTick() - attempt.start_tick;
  const bool is_timed_out = age >= kAttemptTimeoutTicks;
  const coding::SlotMask complete_slots = attempt.replies.GetRequestedSlots() &
                                          ~attempt.replies.GetPendingSlots() &
                                          ~attempt.failed_slots & ~devices_.GetExcludedSlots();
  const coding::SlotMask unanswered_slots =
      dispatcher_.GetEligibleSlots(*round) & ~complete_slots & ~attempt.failed_slots;
  if (round->spec.request.has_weights()) {
    if (is_timed_out || (unanswered_slots == 0 && age >= kRetryDelayTicks &&
                         devices_.HasQuorum(devices_.GetReadySlots()))) {
      RepeatRound(round);
    }
  } else if (is_timed_out || unanswered_slots == 0 ||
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
    verifications_.RenewDecoders();
    active_rounds_.erase(attempt.id);
    round->spec.on_failed(failed_slots);
  }
}

// One timer serves all rounds, because most rounds end long before their deadline.
void RoundRunner::SetTimer(const Round& round) {
  const TimePoint time = GetDeadline(round);
  if (time >= timer_time_) return;
  timer_time_ = time;
  loop_.ScheduleTask(
      std::max(Duration::zero(), time - loop_.GetTime()), guard_.WrapCallback([this, time] {
        if (time != timer_time_) return;
        // Replies that arrived while this process was busy are not late.
        loop_.ScheduleTask(Duration::zero(), guard_.WrapCallback([this] { HandleDeadlines(); }));
      }));
}

void RoundRunner::HandleDeadlines() {
  const TimePoint now = loop_.GetTime();
  const TimePoint due_time = std::min(now, std::exchange(timer_time_, TimePoint::max()));
  coding::SlotMask overdue_slots = 0;
  for (const auto& [id, round] : active_rounds_) {
    if (GetDeadline(*round) <= due_time) {
      overdue_slots |= round->attempt.lags.FindOverdueSlots(due_time);
    }
  }
  coding::ForEachSlot(overdue_slots, [&](uint32_t slot) { timings_.RecordTimeout(slot, now); });
  for (const auto& [id, round] : active_rounds_) {
    RoundAttempt& attempt = round->attempt;
    // A device that is late in one round would be late in those that it has queued behind it.
    const bool has_overdue_slot = GetDeadline(*round) != TimePoint::max() &&
                                  (attempt.replies.GetPendingSlots() & overdue_slots) != 0;
    if (has_overdue_slot || GetDeadline(*round) <= due_time) {
      attempt.late_slots |= overdue_slots;
      attempt.lags.StopTracking(overdue_slots);
      if (attempt.timeout_time <= due_time) {
        AskAllDevices(*round);
      } else {
        CoverTiles(*round);
      }
    }
    SetTimer(*round);
  }
}

void RoundRunner::RecordTimings(Round& round) {
  RoundAttempt& attempt = round.attempt;
  if (std::exchange(attempt.is_timed, true) || round.spec.request.is_background()) return;
  timings_.RecordRound(attempt.median_end_time.value_or(loop_.GetTime()) - attempt.input_time,
                       round.state != RoundState::kCollecting);
  if (attempt.lags.GetCompletedSlots() == 0) return;
  const Duration median_latency = attempt.lags.FindMedianLatency();
  coding::ForEachSlot(attempt.lags.GetCompletedSlots(), [&](uint32_t slot) {
    timings_.RecordCompletion(slot, attempt.lags.GetLatency(slot), median_latency);
  });
}

// Verifies each group that has a quorum and something new: a waiting one, or after the round's
// acceptance any.
void RoundRunner::StartVerifications(const RoundPointer& round) {
  const RoundReplies& replies = round->attempt.replies;
  const coding::SlotMask excluded_slots = devices_.GetExcludedSlots();
  const bool is_late = round->state == RoundState::kAccepted;
  for (size_t index = 0; index < round->groups.size(); ++index) {
    const RoundGroup& group = round->groups[index];
    if (group.state != (is_late ? RoundGroup::State::kAccepted : RoundGroup::State::kWaiting))
      continue;
    const bool has_changed = replies.GetLastArrival(group.rows) != group.verified_arrival ||
                             (!is_late && excluded_slots != group.verified_exclusions);
    if (has_changed && replies.HasQuorum(group.rows, devices_.GetCode(), excluded_slots)) {
      verifications_.StartVerification(round, index);
    }
  }
  if (!HasGroup(*round, RoundGroup::State::kWaiting)) RecordTimings(*round);
}

void RoundRunner::EndVerification(const RoundPointer& round, size_t group_index,
                                  const GroupVerdict& verdict, const SlotGenerations& generations) {
  RoundAttempt& attempt = round->attempt;
  attempt.failed_slots |= verdict.malformed_slots;
  coding::ForEachSlot(verdict.malformed_slots, [&](uint32_t slot) {
    devices_.RecordMalformedMessage(slot);
    timings_.RecordTimeout(slot, loop_.GetTime());
  });
  for (const GroupVerdict::WrongShare& wrong : verdict.wrong_shares) {
    if (!coding::HasSlot(attempt.reported_slots, wrong.slot)) ++counters_.wrong_shares;
    attempt.reported_slots |= coding::MakeSlotMask(wrong.slot);
    const coding::AccusedDevice device{wrong.slot, generations[wrong.slot]};
    // After a bit flip in the input, a device that was asked later has multiplied other values.
    if (accuser_.NeedsEvidence(device) &&
        kernels::ComputeChecksum(round->encoded_input) == round->input_checksum &&
        round->spec.verify_sources()) {
      verifications_.RenewDecoders();
      accuser_.AccuseDevice(wrong.make_evidence(device));
    }
  }
  if (verdict.wrong_digest_slots != 0) {
    dispatcher_.RequestAllTiles(*round,
                                verdict.wrong_digest_slots & attempt.replies.GetRequestedSlots());
  }

  RoundGroup& group = round->groups[group_index];
  if (round->state == RoundState::kAccepted) {
    group.state = RoundGroup::State::kAccepted;
    StartVerifications(round);
  } else if (verdict.is_accepted) {
    group.state = RoundGroup::State::kAccepted;
    group.accepted_arrival = group.verified_arrival;
    const auto on_accepted = round->spec.on_accepted;
    if (++round->accepted_group_count == round->groups.size()) AcceptRound(round);
    if (round->accepted_group_count < round->groups.size() &&
        round->state == RoundState::kAskingAll) {
      ScheduleReview();
    }
    on_accepted(group_index);
  } else {
    group.state = RoundGroup::State::kWaiting;
    attempt.has_rejection = true;
    AskAllDevices(*round);
    ScheduleReview();
  }
}

void RoundRunner::AcceptRound(const RoundPointer& round) {
  ++(round->spec.request.has_weights() ? counters_.weight_rounds : counters_.cache_rounds);
  active_rounds_.erase(round->attempt.id);
  round->state = RoundState::kAccepted;
  round->spec.on_accepted = nullptr;
  round->spec.on_failed = nullptr;
  StartVerifications(round);
  accepted_rounds_.push_back(round);
  TrimAcceptedRounds();
}

void RoundRunner::TrimAcceptedRounds() {
  std::erase_if(accepted_rounds_, [](const RoundPointer& round) {
    return (round->attempt.replies.GetPendingSlots() & ~round->attempt.failed_slots) == 0 &&
           !HasGroup(*round, RoundGroup::State::kVerifying);
  });
  const auto count_bytes = [](const RoundPointer& round) {
    return 3 * round->attempt.replies.GetByteCount() + 3 * round->encoded_input.size();
  };
  size_t byte_count = 0;
  for (const RoundPointer& round : accepted_rounds_) byte_count += count_bytes(round);
  while (accepted_rounds_.size() > kMaxAcceptedRoundCount ||
         (byte_count > kMaxAcceptedBytes && accepted_rounds_.size() > 1)) {
    byte_count -= count_bytes(accepted_rounds_.front());
    accepted_rounds_.pop_front();
  }
}

}  // namespace codedlm::coordinator
