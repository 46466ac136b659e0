#include "coordinator/rounds/round_runner.h"

#include <algorithm>

#include "coordinator/rounds/tick.h"

namespace codedlm {
namespace {

constexpr uint64_t kAttemptTimeoutTicks = ConvertToTicks(std::chrono::seconds(10));
// The least time between two attempts at a weight round whose replies give no accepted result.
constexpr uint64_t kRetryDelayTicks = ConvertToTicks(std::chrono::milliseconds(200));

// A round is hedged when it has taken this many times as long as the slowest recent round, or about
// this many times as long as half of its quorum or an average round needed, whichever is longer.
constexpr int kHedgeFactor = 4;
constexpr Duration kMinHedgeDelay = std::chrono::milliseconds(1);

// The window in which late replies are still checked.
constexpr size_t kMaxAcceptedRoundCount = 32;
constexpr size_t kMaxAcceptedResultBytes = 24 << 20;
constexpr size_t kMaxFreeRoundCount = 8;

}  // namespace

RoundRunner::RoundRunner(EventLoop& loop, DevicePool& devices, Accuser& accuser,
                         const Digest& model_digest, RoundTuning tuning)
    : loop_(loop),
      devices_(devices),
      accuser_(accuser),
      model_digest_(model_digest),
      tuning_(tuning),
      decoder_(devices.GetCode()),
      selector_(devices.GetCode()) {
  devices_.AddObserver(*this);
}

void RoundRunner::StartRounds(std::span<RoundSpec> specs) {
  std::vector<RoundPointer> rounds;
  for (RoundSpec& spec : specs) {
    if (free_rounds_.empty()) free_rounds_.push_back(std::make_unique<Round>(decoder_));
    Round& round = *rounds.emplace_back(std::move(free_rounds_.back()));
    free_rounds_.pop_back();
    round.spec = std::move(spec);
    round.start_tick = devices_.GetTick();
  }
  StartAttempts(rounds);
}

void RoundRunner::CancelLane(uint32_t lane) {
  std::erase_if(active_rounds_,
                [&](const auto& entry) { return entry.second->spec.request.lane() == lane; });
}

uint64_t RoundRunner::GetOldestRoundAge() const {
  uint64_t age = 0;
  for (const auto& [id, round] : active_rounds_) {
    if (round->spec.request.is_background()) continue;
    age = std::max(age, devices_.GetTick() - round->start_tick);
  }
  return age;
}

void RoundRunner::OnDeviceDisconnected(uint32_t slot) {
  selector_.ResetSlot(slot);
  // The device may be asked again on its next connection, unless its share has arrived.
  for (auto& [id, round] : active_rounds_) {
    const SlotMask kept = ~MakeSlotMask(slot) | round->collector.GetReceivedSlots();
    round->attempt.requested_slots &= kept;
    round->attempt.digest_only_slots &= kept;
    round->attempt.answered_slots &= kept;
  }
  for (const RoundPointer& round : accepted_rounds_) {
    round->attempt.digest_only_slots &= ~MakeSlotMask(slot);
    round->attempt.answered_slots |= MakeSlotMask(slot);
  }
}

void RoundRunner::OnDeviceMessage(uint32_t slot, const proto::DeviceMessage& message,
                                  const SharedBytes& payload) {
  if (!message.has_reply()) return;
  const proto::RoundReply& reply = message.reply();
  if (const auto active = active_rounds_.find(reply.round_id()); active != active_rounds_.end()) {
    if (AddReply(*active->second, slot, reply, payload)) ReviewRound(reply.round_id());
    return;
  }
  const auto accepted = std::find_if(
      accepted_rounds_.begin(), accepted_rounds_.end(),
      [&](const RoundPointer& round) { return round->attempt.id == reply.round_id(); });
  if (accepted == accepted_rounds_.end()) {
    // The reply is too late to check, but it shows that the device is answering again.
    if (reply.is_ready()) selector_.RecordReply(slot, selector_.GetLatency(slot));
    return;
  }
  if (!AddReply(**accepted, slot, reply, payload)) return;
  CheckReplies(**accepted);
  if ((*accepted)->attempt.GetPendingSlots() == 0) {
    RecycleRound(std::move(*accepted));
    accepted_rounds_.erase(accepted);
  }
}

void RoundRunner::OnAvailabilityChanged() {
  // Deferred, because an accusation changes the availability from inside this class.
  loop_.PostTask(guard_.WrapCallback([this] { ReviewAllRounds(); }));
}

void RoundRunner::StartAttempts(std::span<RoundPointer> rounds) {
  const TimePoint now = loop_.GetTime();
  const SharedBytes input = rounds.front()->spec.input;
  // A sole target would set the latency by which its own lateness is judged.
  const uint32_t target_count = std::max(2U, devices_.GetQuorumSize() + tuning_.spare_share_count);
  const uint32_t digest_count = devices_.GetQuorumSize() - devices_.GetCode().GetDataShardCount();
  proto::CoordinatorMessage message;
  SlotMask busy_slots = 0;
  for (RoundPointer& round : rounds) {
    const RoundShape& shape = round->spec.shape;
    round->attempt = {.id = ++last_round_id_, .start_tick = devices_.GetTick(), .start_time = now};
    round->spec.request.set_round_id(last_round_id_);
    round->collector.StartRound(shape);

    const SlotMask targets =
        selector_.SelectTargets(devices_.SelectUncongestedSlots(GetEligibleSlots(*round)),
                                target_count, shape.rotation, busy_slots, now);
    SlotMask share_slots = targets;
    if (shape.GetShareValueCount() >= tuning_.min_digest_value_count) {
      share_slots = selector_.SelectTargets(targets, target_count - digest_count, shape.rotation,
                                            busy_slots, now);
    }
    busy_slots |= targets;
    AddRequest(*round, share_slots, targets & ~share_slots, *message.mutable_rounds());
    SetHedgeTime(*round, now + kHedgeFactor * std::max(kMinHedgeDelay, selector_.GetPeakLatency()));
    active_rounds_.emplace(last_round_id_, std::move(round));
  }
  SendRequests(message, input);
}

SlotMask RoundRunner::GetEligibleSlots(const Round& round) const {
  return round.spec.candidate_slots &
         (round.spec.request.has_weights() ? devices_.GetReadySlots() : devices_.GetUsableSlots());
}

void RoundRunner::AddRequest(Round& round, SlotMask share_slots, SlotMask digest_slots,
                             proto::RoundGroup& group) {
  proto::RoundGroup::Member& member = *group.add_members();
  *member.mutable_request() = round.spec.request;
  member.set_share_slots(share_slots);
  member.set_digest_slots(digest_slots);
  const SlotMask slots = share_slots | digest_slots;
  round.attempt.requested_slots |= slots;
  round.attempt.digest_only_slots |= digest_slots;
  ForEachSlot(slots, [&](uint32_t slot) {
    round.attempt.generations[slot] = devices_.GetGeneration(slot);
  });
}

void RoundRunner::SendRequests(const proto::CoordinatorMessage& message, const SharedBytes& input) {
  SlotMask slots = 0;
  for (const proto::RoundGroup::Member& member : message.rounds().members()) {
    slots |= member.share_slots() | member.digest_slots();
  }
  devices_.SendMessage(slots, message, input);
  if (!message.rounds().members(0).request().is_background()) {
    selector_.RecordRequest(slots, loop_.GetTime());
  }
}

// Asks those of `slots` that were asked only for a digest for their share.
void RoundRunner::FetchShares(Round& round, SlotMask slots) {
  slots &= round.attempt.digest_only_slots;
  if (slots == 0) return;
  proto::CoordinatorMessage message;
  message.mutable_share_fetch()->set_round_id(round.attempt.id);
  devices_.SendMessage(slots, message);
  round.attempt.digest_only_slots &= ~slots;
  round.attempt.answered_slots &= ~slots;
}

void RoundRunner::HedgeRound(Round& round) {
  if (!std::exchange(round.attempt.is_hedged, true)) ++counters_.hedged_rounds;
  const SlotMask eligible = GetEligibleSlots(round);
  FetchShares(round, eligible);
  const SlotMask targets =
      devices_.SelectUncongestedSlots(eligible & ~round.attempt.requested_slots);
  if (targets == 0) return;
  proto::CoordinatorMessage message;
  AddRequest(round, targets, 0, *message.mutable_rounds());
  SendRequests(message, round.spec.input);
}

// One timer serves all rounds, because most rounds end long before their hedge time.
void RoundRunner::SetHedgeTime(Round& round, TimePoint time) {
  round.attempt.hedge_time = time;
  if (time >= hedge_timer_time_) return;
  hedge_timer_time_ = time;
  loop_.ScheduleTask(std::max(Duration::zero(), time - loop_.GetTime()),
                     guard_.WrapCallback([this, time] {
                       if (time == hedge_timer_time_) HandleHedgeTimer();
                     }));
}

void RoundRunner::HandleHedgeTimer() {
  const TimePoint timer_time = std::exchange(hedge_timer_time_, TimePoint::max());
  for (auto& [id, round] : active_rounds_) {
    if (round->attempt.is_hedged) continue;
    if (round->attempt.hedge_time <= timer_time) {
      if (!round->spec.request.is_background()) {
        selector_.RecordTimeout(round->attempt.GetPendingSlots(), loop_.GetTime());
      }
      HedgeRound(*round);
    } else {
      SetHedgeTime(*round, round->attempt.hedge_time);
    }
  }
}

// Returns false for a reply that was not requested on this connection, or is a repetition.
bool RoundRunner::AddReply(Round& round, uint32_t slot, const proto::RoundReply& reply,
                           const SharedBytes& share) {
  RoundAttempt& attempt = round.attempt;
  if (!HasSlot(attempt.GetPendingSlots(), slot)) return false;
  ShareDigest digest;
  bool is_usable = false;
  if (reply.is_ready() && reply.share_digest().size() == digest.size()) {
    std::copy_n(reply.share_digest().begin(), digest.size(), digest.begin());
    if (!round.collector.AddShareDigest(slot, digest).IsOk()) return false;
    attempt.digest_slots |= MakeSlotMask(slot);
    // The digest may have crossed a request for the share, which is then still pending.
    attempt.answered_slots |= MakeSlotMask(slot) & attempt.digest_only_slots;
    is_usable = HasSlot(attempt.digest_only_slots, slot);
  } else {
    attempt.answered_slots |= MakeSlotMask(slot);
    attempt.digest_only_slots &= ~MakeSlotMask(slot);
    is_usable = reply.is_ready() && round.collector.AddShare(slot, share).IsOk();
    if (reply.is_ready() && !is_usable) devices_.RecordMalformedMessage(slot);
  }
  if (is_usable && !round.spec.request.is_background()) {
    selector_.RecordReply(slot, loop_.GetTime() - attempt.start_time);
  }
  return true;
}

void RoundRunner::ReviewAllRounds() {
  std::vector<uint64_t> ids;
  ids.reserve(active_rounds_.size());
  for (const auto& [id, round] : active_rounds_) ids.push_back(id);
  for (const uint64_t id : ids) ReviewRound(id);
}

// Accepts, hedges, repeats or fails the round, as its replies and its age require.
void RoundRunner::ReviewRound(uint64_t id) {
  const auto active = active_rounds_.find(id);
  if (active == active_rounds_.end()) return;
  Round& round = *active->second;
  RoundAttempt& attempt = round.attempt;
  const auto take_round = [&] { return std::move(active_rounds_.extract(active).mapped()); };
  if (round.collector.TryAccept(devices_.GetExcludedSlots(), *round.spec.check)) {
    AcceptRound(take_round());
    return;
  }

  const uint32_t quorum_size = devices_.GetQuorumSize();
  const SlotMask shares = round.collector.GetReceivedSlots() & ~devices_.GetExcludedSlots();
  const SlotMask replies = shares | (attempt.digest_slots & ~devices_.GetExcludedSlots());
  const SlotMask pending = attempt.GetPendingSlots() & GetEligibleSlots(round);
  const bool has_wrong_reply = CountSlots(replies) >= quorum_size &&
                               CountSlots(shares) >= devices_.GetCode().GetDataShardCount();
  if (attempt.is_hedged || has_wrong_reply || pending == 0 ||
      CountSlots(replies | pending) < quorum_size) {
    HedgeRound(round);
  } else if (CountSlots(replies) == DivideRoundingUp(quorum_size, 2)) {
    // Under load, the other devices may be serving other rounds for an average latency or two.
    const Duration latency =
        std::max(loop_.GetTime() - attempt.start_time, selector_.GetAverageLatency());
    SetHedgeTime(
        round, std::min(attempt.hedge_time,
                        loop_.GetTime() + std::max(kMinHedgeDelay, (kHedgeFactor - 1) * latency)));
  }
  if (!attempt.is_hedged) return;

  const uint64_t age = devices_.GetTick() - attempt.start_tick;
  const SlotMask unanswered = GetEligibleSlots(round) & ~attempt.answered_slots;
  const bool is_timed_out = age >= kAttemptTimeoutTicks;
  if (round.spec.request.has_weights()) {
    const bool is_exhausted =
        unanswered == 0 && age >= kRetryDelayTicks && devices_.HasQuorum(devices_.GetReadySlots());
    if (!is_exhausted && !is_timed_out) return;
    RoundPointer repeated = take_round();
    StartAttempts({&repeated, 1});
  } else if (is_timed_out || unanswered == 0 || CountSlots(replies | unanswered) < quorum_size) {
    SlotMask failed_slots = attempt.answered_slots & ~replies;
    // Live traffic may legitimately starve a background round.
    if (is_timed_out && !round.spec.request.is_background()) failed_slots |= unanswered;
    // Without an accepted result, the wrong replies cannot be told from the correct ones.
    if (has_wrong_reply && unanswered == 0) failed_slots |= replies;
    take_round()->spec.on_failed(failed_slots);
  }
}

void RoundRunner::AcceptRound(RoundPointer round) {
  ++(round->spec.request.has_weights() ? counters_.weight_rounds : counters_.cache_rounds);
  if (!round->spec.request.is_background()) {
    selector_.RecordAcceptance(loop_.GetTime() - round->attempt.start_time,
                               round->attempt.is_hedged);
  }
  round->spec.check.reset();
  round->spec.on_failed = nullptr;
  std::exchange(round->spec.on_accepted,
                nullptr)({round->collector.GetResult(), round->collector.GetResultStride()});
  CheckReplies(*round);

  if (round->attempt.GetPendingSlots() == 0) {
    RecycleRound(std::move(round));
    return;
  }
  accepted_rounds_.push_back(std::move(round));
  size_t result_bytes = 0;
  for (const RoundPointer& accepted : accepted_rounds_) {
    result_bytes += accepted->collector.GetResult().size_bytes();
  }
  while (accepted_rounds_.size() > kMaxAcceptedRoundCount ||
         (result_bytes > kMaxAcceptedResultBytes && accepted_rounds_.size() > 1)) {
    result_bytes -= accepted_rounds_.front()->collector.GetResult().size_bytes();
    RecycleRound(std::move(accepted_rounds_.front()));
    accepted_rounds_.pop_front();
  }
}

// Compares an accepted round's replies with its result.
void RoundRunner::CheckReplies(Round& round) {
  if (round.attempt.digest_only_slots != 0)
    FetchShares(round, round.collector.FindWrongDigestSlots());
  const SlotMask wrong_slots = round.collector.FindWrongSlots() & ~round.attempt.reported_slots;
  round.attempt.reported_slots |= wrong_slots;
  counters_.wrong_shares += CountSlots(wrong_slots);
  ForEachSlot(wrong_slots, [&](uint32_t slot) {
    const AccusedDevice device{slot, round.attempt.generations[slot]};
    if (!accuser_.NeedsEvidence(device)) return;
    const proto::RoundRequest& request = round.spec.request;
    const uint32_t row_count =
        request.has_weights() ? request.weights().row_count() : request.cache().row_count();
    accuser_.AccuseDevice(
        MakeEvidence(round.collector, model_digest_, round.spec.describe_round(), row_count,
                     round.spec.input ? ByteView(*round.spec.input) : ByteView(), device));
  });
}

void RoundRunner::RecycleRound(RoundPointer round) {
  if (free_rounds_.size() == kMaxFreeRoundCount) return;
  round->spec = {};
  free_rounds_.push_back(std::move(round));
}

}  // namespace codedlm
