#include "device/round_server.h"

#include <algorithm>
#include <tuple>

#include "protocol/frames.h"

namespace codedlm::device {
namespace {

using State = DeviceRound::State;

// A coordinator that leaves this much unread gets "not ready" instead of more shares.
constexpr size_t kMaxUnsentBytes = size_t{32} << 20;
// A bulk round runs when no other does. After waiting for kMaxBulkDelaySteps steps of other rounds,
// it also gets one step for every kStepsPerBulkStep of theirs.
constexpr int kMaxBulkDelaySteps = 64;
constexpr int kStepsPerBulkStep = 6;

}  // namespace

RoundServer::RoundServer(EventLoop& loop, Transport& transport, uint32_t slot,
                         uint32_t coordinator_count, ThreadPool* pool)
    : loop_(loop),
      transport_(transport),
      slot_(slot),
      pool_(pool),
      link_idle_times_(coordinator_count) {}

void RoundServer::HandleRequest(uint32_t coordinator_id, const proto::RoundRequest& request,
                                const SharedBytes& payload, ShareService* service) {
  if (GetRequestedTiles(request, slot_).GetTiles() == 0) return;
  DropStagesBelow(coordinator_id, request.lane(), std::max<uint64_t>(request.stage(), 1) - 1);
  const auto entry = FindOrAddRound(coordinator_id, request, service);
  if (entry == entries_.end()) {
    if (request.first_input_row() == 0) SendNotReady(coordinator_id, request.round_id());
    return;
  }
  if (!entry->round.AddInput(request, payload)) {
    entries_.erase(entry);
    return SendNotReady(coordinator_id, request.round_id());
  }
  if (entry->round.GetState() == State::kReceivingInput) return;
  if (request.needs_receipt()) SendReceipt(coordinator_id, request.round_id());
  const Duration delay = std::chrono::microseconds(request.reply_delay_microseconds());
  entry->input_time = loop_.GetTime();
  entry->start_time = entry->input_time + delay;
  entry->deadline = entry->input_time + delay / 2;
  DropStagesBelow(coordinator_id, request.lane(), entry->round.GetRequest().stage());
  ScheduleStep();
}

void RoundServer::DropRounds(uint32_t coordinator_id) {
  entries_.remove_if([&](const Entry& entry) { return entry.coordinator_id == coordinator_id; });
}

RoundServer::EntryIterator RoundServer::FindOrAddRound(uint32_t coordinator_id,
                                                       const proto::RoundRequest& request,
                                                       ShareService* service) {
  if (request.first_input_row() > 0) {
    return std::ranges::find_if(entries_, [&](const Entry& entry) {
      return entry.coordinator_id == coordinator_id &&
             entry.round.GetRequest().round_id() == request.round_id() &&
             entry.round.GetState() == State::kReceivingInput;
    });
  }
  size_t round_count = 0;
  size_t memory_bytes = 0;
  for (const Entry& entry : entries_) {
    if (entry.coordinator_id != coordinator_id) continue;
    ++round_count;
    memory_bytes += entry.round.GetMemoryBytes();
  }
  if (service == nullptr || round_count >= kMaxRoundCount || memory_bytes > kMaxMemoryBytes) {
    return entries_.end();
  }
  std::optional<DeviceRound> round = DeviceRound::Create(*service, request, slot_);
  if (!round) return entries_.end();
  return entries_.insert(entries_.end(), {coordinator_id, std::move(*round)});
}

void RoundServer::DropStagesBelow(uint32_t coordinator_id, uint32_t lane, uint64_t stage) {
  entries_.remove_if([&](const Entry& entry) {
    const proto::RoundRequest& request = entry.round.GetRequest();
    return entry.coordinator_id == coordinator_id && request.lane() == lane &&
           request.stage() < stage;
  });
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
  const bool is_bulk_due = bulk_delay_steps_ >= kMaxBulkDelaySteps;
  const auto next = std::ranges::min_element(entries_, {}, [&](const Entry& entry) {
    const proto::RoundRequest& request = entry.round.GetRequest();
    return std::tuple(entry.round.GetState() != State::kComputing, request.is_background(),
                      request.is_bulk() != is_bulk_due, entry.deadline);
  });
  if (next != entries_.end() && next->round.GetState() == State::kComputing) {
    ScheduleStep();
    if (const std::optional<Duration> link_time = next->round.ComputeStep(pool_)) {
      const bool has_bulk_round = std::ranges::any_of(entries_, [](const Entry& entry) {
        return entry.round.GetRequest().is_bulk() && entry.round.GetState() == State::kComputing;
      });
      bulk_delay_steps_ += next->round.GetRequest().is_bulk() ? -kStepsPerBulkStep : 1;
      if (!has_bulk_round || bulk_delay_steps_ < 0) bulk_delay_steps_ = 0;
      // A part of the link time, so that whole rows exist while the link still has much to carry.
      next->deadline += *link_time / 4;
    } else {
      SendNotReady(next->coordinator_id, next->round.GetRequest().round_id());
      entries_.erase(next);
    }
  }
  SendDueFrames();
}

void RoundServer::SendDueFrames() {
  TimePoint timer_time = TimePoint::max();
  for (uint32_t id = 0; id < link_idle_times_.size(); ++id) {
    for (auto entry = FindNextSender(id); entry != entries_.end(); entry = FindNextSender(id)) {
      TimePoint& idle_time = link_idle_times_[id];
      const bool is_paced = entry->round.GetRequest().reply_microseconds() > 0;
      // A device that is behind catches up with the others, whose schedule began at start_time.
      idle_time = std::max(idle_time, std::min(entry->start_time, loop_.GetTime()));
      const TimePoint send_time = std::max(idle_time, entry->start_time);
      if (is_paced && send_time > loop_.GetTime()) {
        timer_time = std::min(timer_time, send_time);
        break;
      }
      if (transport_.GetQueuedBytes(id) > kMaxUnsentBytes) {
        SendNotReady(id, entry->round.GetRequest().round_id());
        entries_.erase(entry);
        continue;
      }
      DeviceRound::Reply reply = entry->round.TakeFrame();
      transport_.SendFrame(id, std::move(reply.frame));
      idle_time += reply.link_time;
      if (entry->round.GetState() == State::kDone) entries_.erase(entry);
    }
  }
  // While steps run, each of them sends what is due.
  if (is_step_scheduled_ || timer_time >= send_timer_time_) return;
  send_timer_time_ = timer_time;
  loop_.ScheduleTask(timer_time - loop_.GetTime(), guard_.WrapCallback([this, timer_time] {
    if (send_timer_time_ != timer_time) return;
    send_timer_time_ = TimePoint::max();
    SendDueFrames();
  }));
}

// Prefers rounds that are not paced, then those of running answers, and then the oldest.
RoundServer::EntryIterator RoundServer::FindNextSender(uint32_t coordinator_id) {
  const auto can_send = [&](const Entry& entry) {
    return entry.coordinator_id == coordinator_id && entry.round.HasFrame();
  };
  const auto next = std::ranges::min_element(entries_, {}, [&](const Entry& entry) {
    const proto::RoundRequest& request = entry.round.GetRequest();
    return std::tuple(!can_send(entry), request.reply_microseconds() > 0, request.is_bulk(),
                      entry.input_time);
  });
  return next != entries_.end() && can_send(*next) ? next : entries_.end();
}

void RoundServer::SendReceipt(uint32_t coordinator_id, uint64_t round_id) {
  proto::DeviceMessage message;
  message.mutable_reply()->set_round_id(round_id);
  message.mutable_reply()->set_is_receipt(true);
  transport_.SendFrame(coordinator_id, protocol::MakeFrame(message));
}

void RoundServer::SendNotReady(uint32_t coordinator_id, uint64_t round_id) {
  proto::DeviceMessage message;
  message.mutable_reply()->set_round_id(round_id);
  transport_.SendFrame(coordinator_id, protocol::MakeFrame(message));
}

}  // namespace codedlm::device
