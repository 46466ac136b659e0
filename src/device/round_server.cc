#include "device/round_server.h"

#include <algorithm>
#include <tuple>

#include "protocol/frames.h"

namespace codedlm::device {
namespace {

using State = DeviceRound::State;

// A coordinator that leaves this much unread gets further shares only once it has read more.
constexpr size_t kMaxUnsentBytes = size_t{32} << 20;
constexpr Duration kCongestionPollInterval = std::chrono::milliseconds(5);
// A bulk round runs when no other does, or after this many steps of others. Answers on three owners
// leave a device almost no idle time, so this sets a prompt's rate; see journal/speed-targets.md.
constexpr int kMaxBulkDelaySteps = 2;
// After a shorter stall, the sockets hold less than a millisecond of work.
constexpr Duration kMinStallTime = std::chrono::milliseconds(20);
constexpr Duration kSlowRoundTime = std::chrono::seconds(1);  // See RoundReply::slow_round_ids.
constexpr size_t kPrefetchStepBytes = 128 << 10;

bool IsMerged(const proto::RoundRequest& request) {
  return request.has_weights() && request.merged_lane() > 0 &&
         request.merged_lane() <= protocol::kMergedLaneCount;
}

}  // namespace

RoundServer::RoundServer(EventLoop& loop, Transport& transport, uint32_t slot,
                         uint32_t coordinator_count, ThreadPool* pool)
    : loop_(loop),
      transport_(transport),
      slot_(slot),
      multiplier_(pool),
      positions_(coordinator_count),
      links_(coordinator_count) {}

void RoundServer::HandleRequest(uint32_t coordinator_id, const proto::RoundRequest& request,
                                const SharedBytes& payload, ShareService* service) {
  if (!is_step_scheduled_) stall_check_time_ = loop_.GetTime();  // Idle time is no stall.
  const size_t dropped_count = entries_.remove_if([&](const Entry& entry) {
    const proto::RoundRequest& other = entry.round.GetRequest();
    return entry.coordinator_id == coordinator_id && other.lane() == request.lane() &&
           other.round_id() < request.first_open_round_id();
  });
  if (service != nullptr && IsMerged(request)) {
    RecordPosition(coordinator_id, request, service->GetSpec());
    ScheduleStep();
  }
  if (GetRequestedTiles(request, slot_).GetTiles() == 0) {
    // A device that was late gets no tiles until it replies, and may now have nothing to reply to.
    if (dropped_count == 0) return;
    links_[coordinator_id].is_keep_alive_due = true;
    return ScheduleStep();
  }
  const auto entry = FindOrAddRound(coordinator_id, request, service);
  if (entry == entries_.end()) {
    if (request.first_input_part() == 0) SendReply(coordinator_id, request.round_id());
    return;
  }
  if (!entry->round.AddInput(request, payload)) {
    entries_.erase(entry);
    return SendReply(coordinator_id, request.round_id());
  }
  if (entry->round.GetState() != State::kReceivingInput) StartRound(*entry, request);
  ScheduleStep();
}

void RoundServer::RecordPosition(uint32_t coordinator_id, const proto::RoundRequest& request,
                                 const ServiceSpec& spec) {
  const proto::WeightRound& work = request.weights();
  if (work.matrix_index() >= spec.config.GetMatrixCount() ||
      !protocol::IsValidRowCount(work.row_count())) {
    return;
  }
  const uint32_t block_count =
      (request.first_input_part() + request.input_part_count()) / work.row_count();
  const bool is_complete = block_count >= GetInputLayout(spec, work).block_count;
  positions_.RecordPosition(
      coordinator_id, request.merged_lane(),
      {work.matrix_index(), is_complete ? LanePositions::kAllBlocks : block_count,
       loop_.GetTime()});
}

void RoundServer::StartRound(Entry& entry, const proto::RoundRequest& last_frame) {
  using std::chrono::microseconds;
  entry.input_time = loop_.GetTime();
  entry.start_time = entry.input_time + microseconds(last_frame.reply_delay_microseconds());
  if (IsMerged(entry.round.GetRequest()))
    entry.hold_end_time = entry.input_time + microseconds(last_frame.hold_microseconds());
  if (last_frame.keep_alive_microseconds() == 0) return;
  Link& link = links_[entry.coordinator_id];
  link.keep_alive_period = microseconds(last_frame.keep_alive_microseconds());
  link.keep_alive_time = std::min(link.keep_alive_time, entry.input_time + link.keep_alive_period);
}

uint32_t RoundServer::CountCommonBlocks(const Entry& entry, TimePoint now) const {
  const proto::RoundRequest& request = entry.round.GetRequest();
  if (!IsMerged(request)) return LanePositions::kAllBlocks;
  return positions_.CountCommonBlocks(entry.coordinator_id, request.merged_lane(),
                                      request.weights().matrix_index(), entry.matrix_count, now);
}

TimePoint RoundServer::ReleaseHeldRounds() {
  const TimePoint now = loop_.GetTime();
  const auto get_position = [](const Entry& entry) {
    const proto::RoundRequest& request = entry.round.GetRequest();
    return std::pair(request.merged_lane(), request.weights().matrix_index());
  };
  TimePoint next_time = TimePoint::max();
  for (const Entry& entry : entries_) {
    if (!entry.hold_end_time) continue;
    if (now < *entry.hold_end_time && CountCommonBlocks(entry, now) != LanePositions::kAllBlocks) {
      next_time = std::min(next_time, *entry.hold_end_time);
      continue;
    }
    for (Entry& other : entries_) {
      if (!other.hold_end_time || get_position(other) != get_position(entry)) continue;
      other.hold_end_time.reset();
      other.held_time = now - std::exchange(other.input_time, now);
      other.start_time = std::max(other.start_time, now);
      ScheduleStep();
    }
  }
  return next_time;
}

void RoundServer::DropRounds(uint32_t coordinator_id) {
  predicted_weights_ = {};
  positions_.RemoveCoordinator(coordinator_id);
  entries_.remove_if([&](const Entry& entry) { return entry.coordinator_id == coordinator_id; });
}

RoundServer::EntryIterator RoundServer::FindOrAddRound(uint32_t coordinator_id,
                                                       const proto::RoundRequest& request,
                                                       ShareService* service) {
  if (request.first_input_part() > 0) {
    return std::ranges::find_if(entries_, [&](const Entry& entry) {
      return entry.coordinator_id == coordinator_id &&
             entry.round.GetRequest().round_id() == request.round_id() &&
             entry.round.GetState() == State::kReceivingInput;
    });
  }
  size_t round_count = 0;
  size_t memory_bytes = 0;
  TimePoint wavefront_time = TimePoint::min();
  for (const Entry& entry : entries_) {
    if (entry.coordinator_id != coordinator_id) continue;
    const proto::RoundRequest& other = entry.round.GetRequest();
    if (other.lane() == request.lane() && other.weights().is_streamed())
      wavefront_time = entry.input_time + Duration(1);
    ++round_count;
    memory_bytes += entry.round.GetMemoryBytes();
  }
  if (service == nullptr || round_count >= kMaxRoundCount || memory_bytes > kMaxMemoryBytes) {
    return entries_.end();
  }
  std::optional<DeviceRound> round = DeviceRound::Create(*service, request, slot_);
  if (!round) return entries_.end();
  const uint32_t merged_lane = IsMerged(request) ? request.merged_lane() : 0;
  const LoadReporter::Report report =
      load_.SampleReport(merged_lane, request.weights().matrix_index(), CountBacklog(merged_lane));
  return entries_.insert(entries_.end(),
                         {.coordinator_id = coordinator_id,
                          .round = std::move(*round),
                          .wavefront_time = wavefront_time,
                          .matrix_count = service->GetSpec().config.GetMatrixCount(),
                          .load_report = report});
}

double RoundServer::CountBacklog(uint32_t merged_lane) const {
  double count = 0;
  for (const Entry& entry : entries_) {
    const proto::RoundRequest& request = entry.round.GetRequest();
    if (!IsMerged(request) || request.merged_lane() == merged_lane) continue;
    count += static_cast<double>(entry.round.GetWeights()->CountRemainingProducts()) *
             entry.round.GetRoleCost(slot_);
  }
  return count;
}

// The zero delay delivers all input that has arrived, so superseded rounds are never computed.
void RoundServer::ScheduleStep() {
  if (std::exchange(is_step_scheduled_, true)) return;
  loop_.ScheduleTask(Duration::zero(), guard_.WrapCallback([this] {
    is_step_scheduled_ = false;
    RunStep();
  }));
}

void RoundServer::RunStep() {
  ReleaseHeldRounds();
  if (const auto [next, end_block] = FindNextStep(); next != entries_.end()) {
    ScheduleStep();
    const bool is_bulk_due = bulk_delay_steps_ >= kMaxBulkDelaySteps;
    bulk_delay_steps_ =
        is_bulk_due || next->round.GetRequest().is_bulk() ? 0 : bulk_delay_steps_ + 1;
    if (next->round.GetWeights() != nullptr) {
      MultiplyWeights(*next, end_block);
      predicted_weights_ = next->round.PredictNextWeights();
    } else if (!next->round.ComputeCacheShare()) {
      SendReply(next->coordinator_id, next->round.GetRequest().round_id());
      entries_.erase(next);
    }
  } else if (!predicted_weights_.empty()) {
    ScheduleStep();
    PrefetchWeights();
  }
  SendDueReplies();
}

std::pair<RoundServer::EntryIterator, uint32_t> RoundServer::FindNextStep() {
  const TimePoint now = loop_.GetTime();
  const bool is_bulk_due = bulk_delay_steps_ >= kMaxBulkDelaySteps;
  std::pair next(entries_.end(), 0U);
  std::tuple<bool, bool, std::pair<Urgency, TimePoint>> next_rank;
  for (auto entry = entries_.begin(); entry != entries_.end(); ++entry) {
    const uint32_t end_block = FindEndBlock(*entry, now);
    if (end_block == 0) continue;
    const proto::RoundRequest& request = entry->round.GetRequest();
    const std::tuple rank(request.is_background(), request.is_bulk() != is_bulk_due,
                          RankStep(*entry, now));
    if (next.first != entries_.end() && rank >= next_rank) continue;
    next = {entry, end_block};
    next_rank = rank;
  }
  return next;
}

uint32_t RoundServer::FindEndBlock(const Entry& entry, TimePoint now) const {
  const coding::WeightShareComputation* weights = entry.round.GetWeights();
  if (!entry.hold_end_time && entry.round.GetState() == State::kComputing)
    return weights == nullptr ? 1 : weights->CountInputBlocks();
  if (weights == nullptr || !entry.round.GetRequest().weights().has_input_blocks()) return 0;
  const uint32_t end_block = std::min(weights->CountInputBlocks(), CountCommonBlocks(entry, now));
  return weights->CountMultipliedBlocks() < end_block ? end_block : 0;
}

std::pair<RoundServer::Urgency, TimePoint> RoundServer::RankStep(const Entry& entry,
                                                                 TimePoint now) const {
  const TimePoint deadline =
      entry.input_time + (entry.start_time - entry.input_time) / 2 + entry.round.GetStepDelay();
  const bool has_all_input = entry.round.GetState() != State::kReceivingInput;
  if (entry.round.HasComputedShares())
    return {has_all_input && now >= deadline ? Urgency::kShortRound : Urgency::kIdleTime, deadline};
  const proto::RoundRequest& request = entry.round.GetRequest();
  const proto::WeightRound& work = request.weights();
  if (!work.is_streamed() && !work.has_input_blocks()) return {Urgency::kShortRound, deadline};
  const bool is_lagging =
      IsMerged(request) &&
      positions_.IsLeftBehind(request.merged_lane(), work.matrix_index(), entry.matrix_count, now);
  return {is_lagging ? Urgency::kLaggingWavefront : Urgency::kWavefront,
          work.is_streamed() ? entry.input_time : entry.wavefront_time};
}

void RoundServer::MultiplyWeights(Entry& entry, uint32_t end_block) {
  other_computations_.clear();
  const auto get_class = [](const Entry& other) {
    const proto::RoundRequest& request = other.round.GetRequest();
    return std::tuple(request.merged_lane(), request.is_bulk(), request.is_background());
  };
  // The lanes of one coordinator fill each other's waits only while they are out of step.
  for (Entry& other : entries_) {
    if (other.coordinator_id != entry.coordinator_id && other.round.GetWeights() != nullptr &&
        get_class(other) == get_class(entry)) {
      other_computations_.push_back(other.round.GetWeights());
    }
  }
  const TimePoint start_time = loop_.GetTime();
  const auto step = multiplier_.RunStep(*entry.round.GetWeights(), end_block, other_computations_);
  load_.RecordStep(step, loop_.GetTime() - start_time, entry.round.IsParityRound(slot_),
                   entry.round.GetRoleCost(slot_));
}

void RoundServer::PrefetchWeights() {
  const size_t byte_count = std::min(predicted_weights_.size(), kPrefetchStepBytes);
  for (size_t offset = 0; offset < byte_count; offset += 64)
    __builtin_prefetch(&predicted_weights_[offset], /*is_write=*/0, /*locality=*/2);
  predicted_weights_ = predicted_weights_.subspan(byte_count);
}

bool RoundServer::DetectStall() {
  const TimePoint now = loop_.GetTime();
  const Duration interval = now - std::exchange(stall_check_time_, now);
  was_stall_detected_ = interval > kMinStallTime && !was_stall_detected_;
  return was_stall_detected_;
}

void RoundServer::SendDueReplies() {
  // Any reply makes its coordinator assign tiles again, which would be late while this device reads
  // the datagrams of a stall. The next step follows that read.
  if (DetectStall()) return ScheduleStep();
  TimePoint timer_time = ReleaseHeldRounds();
  for (uint32_t id = 0; id < links_.size(); ++id)
    timer_time = std::min(timer_time, SendDueRepliesTo(id));
  // While steps run, each of them sends what is due.
  if (is_step_scheduled_ || timer_time >= send_timer_time_) return;
  send_timer_time_ = timer_time;
  loop_.ScheduleTask(timer_time - loop_.GetTime(), guard_.WrapCallback([this, timer_time] {
    if (send_timer_time_ != timer_time) return;
    send_timer_time_ = TimePoint::max();
    SendDueReplies();
  }));
}

TimePoint RoundServer::SendDueRepliesTo(uint32_t coordinator_id) {
  Link& link = links_[coordinator_id];
  const TimePoint now = loop_.GetTime();
  TimePoint send_time = TimePoint::max();
  for (auto entry = FindNextSender(coordinator_id); entry != entries_.end();
       entry = FindNextSender(coordinator_id)) {
    // A device that is behind catches up with the others, whose schedule began at start_time.
    link.idle_time = std::max(link.idle_time, std::min(entry->start_time, now));
    if (const TimePoint time = std::max(link.idle_time, entry->start_time);
        entry->round.GetRequest().reply_microseconds() > 0 && time > now) {
      send_time = time;
      break;
    }
    if (transport_.GetQueuedBytes(coordinator_id) > kMaxUnsentBytes) {
      send_time = now + kCongestionPollInterval;
      break;
    }
    DeviceRound::Reply reply = entry->round.TakeReply();
    SendReply(coordinator_id, entry->round.GetRequest().round_id(), std::move(reply.payload),
              &*entry);
    link.idle_time += reply.link_time;
    if (entry->round.GetState() == State::kDone) entries_.erase(entry);
  }

  if (std::ranges::none_of(entries_, [&](const Entry& entry) {
        return entry.coordinator_id == coordinator_id &&
               entry.round.GetState() != State::kReceivingInput;
      })) {
    link.keep_alive_time = TimePoint::max();
  }
  if (link.is_keep_alive_due || link.keep_alive_time <= now)
    SendReply(coordinator_id, /*round_id=*/0);
  return std::min(send_time, link.keep_alive_time);
}

// Prefers rounds that are not paced, then those of running answers, then those that are not
// streamed, and then the oldest.
RoundServer::EntryIterator RoundServer::FindNextSender(uint32_t coordinator_id) {
  auto next = entries_.end();
  const auto get_rank = [](const Entry& entry) {
    const proto::RoundRequest& request = entry.round.GetRequest();
    return std::tuple(request.reply_microseconds() > 0, request.is_bulk(),
                      request.weights().is_streamed(), entry.input_time);
  };
  for (auto entry = entries_.begin(); entry != entries_.end(); ++entry) {
    if (entry->coordinator_id == coordinator_id && entry->round.HasReply() &&
        (next == entries_.end() || get_rank(*entry) < get_rank(*next))) {
      next = entry;
    }
  }
  return next;
}

void RoundServer::SendReply(uint32_t coordinator_id, uint64_t round_id, Bytes payload,
                            const Entry* entry) {
  proto::DeviceMessage message;
  proto::RoundReply& reply = *message.mutable_reply();
  reply.set_round_id(round_id);
  if (round_id == 0) {
    const TimePoint now = loop_.GetTime();
    for (const Entry& other : entries_) {
      if (other.coordinator_id == coordinator_id &&
          other.round.GetState() != State::kReceivingInput &&
          now - other.input_time > kSlowRoundTime) {
        reply.add_slow_round_ids(other.round.GetRequest().round_id());
      }
    }
  }
  if (entry != nullptr) {
    reply.set_held_microseconds(entry->held_time / std::chrono::microseconds(1));
    reply.set_recent_cost(entry->load_report.recent_cost);
    reply.set_backlog(entry->load_report.backlog);
  }
  if (entry != nullptr && entry->round.GetState() == State::kDone) {
    reply.set_plain_cost(static_cast<float>(load_.GetPlainCost()));
    reply.set_parity_cost(static_cast<float>(load_.GetParityCost()));
  }
  transport_.SendFrame(coordinator_id,
                       protocol::MakeFrame(message, MakeSharedBytes(std::move(payload))));
  Link& link = links_[coordinator_id];
  link.is_keep_alive_due = false;
  if (link.keep_alive_time != TimePoint::max())
    link.keep_alive_time = loop_.GetTime() + link.keep_alive_period;
}

}  // namespace codedlm::device
