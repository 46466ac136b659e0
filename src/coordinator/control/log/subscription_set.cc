#include "coordinator/control/log/subscription_set.h"

#include <algorithm>
#include <set>
#include <utility>

#include "coordinator/control/scheduling/pause_reasons.h"
#include "coordinator/control/state/mutations.h"

namespace codedlm::coordinator {

Subscription SubscriptionSet::AddSubscriber(std::string id, RequestLog::UpdateListener listener) {
  auto subscriber = std::make_shared<Subscriber>(Subscriber{std::move(id), std::move(listener)});
  subscribers_.push_back(subscriber);
  loop_.PostTask(guard_.WrapCallback([this, weak_subscriber = std::weak_ptr(subscriber)] {
    std::set<const RequestEntry*> verified_entries;
    if (const auto locked = weak_subscriber.lock()) SendUpdate(*locked, verified_entries);
  }));
  return subscriber;
}

void SubscriptionSet::RecordRead(const std::string& id) {
  poll_times_[HashRequestId(id)] = loop_.GetTime();
}

size_t SubscriptionSet::CountSubscribers(const std::vector<std::string>& request_ids) const {
  const std::set<std::string_view> ids(request_ids.begin(), request_ids.end());
  return std::ranges::count_if(subscribers_, [&](const std::weak_ptr<Subscriber>& entry) {
    const std::shared_ptr<Subscriber> subscriber = entry.lock();
    return subscriber && ids.contains(subscriber->request_id);
  });
}

std::vector<uint32_t> SubscriptionSet::ListReadRequests() {
  // A peer uses only the latest heartbeat, so several must name a poll.
  std::erase_if(poll_times_, [this](const auto& poll) {
    return loop_.GetTime() - poll.second > 5 * kHeartbeatInterval;
  });
  std::vector<uint32_t> hashes;
  hashes.reserve(poll_times_.size() + subscribers_.size());
  for (const auto& [hash, time] : poll_times_) hashes.push_back(hash);
  for (const std::weak_ptr<Subscriber>& weak_subscriber : subscribers_) {
    const std::shared_ptr<Subscriber> subscriber = weak_subscriber.lock();
    if (subscriber && !subscriber->is_ended)
      hashes.push_back(HashRequestId(subscriber->request_id));
  }
  return hashes;
}

void SubscriptionSet::SendUpdates(const ChangeSummary* summary) {
  // A process that wakes from a long pause gets the whole timeout to reach the store again.
  const TimePoint time = loop_.GetTime();
  if (mirror_.CheckFreshness(kMaxMirrorAge).IsOk() || time - last_check_time_ > kMaxMirrorAge) {
    last_access_time_ = time;
  }
  last_check_time_ = time;
  std::set<const RequestEntry*> verified_entries;
  for (auto position = subscribers_.begin(); position != subscribers_.end();) {
    const std::shared_ptr<Subscriber> subscriber = position->lock();
    if (!subscriber) {
      position = subscribers_.erase(position);
      continue;
    }
    if (summary == nullptr || summary->request_ids.contains(subscriber->request_id)) {
      SendUpdate(*subscriber, verified_entries);
    }
    ++position;
  }
}

Status SubscriptionSet::CheckStreamAccess() const {
  CODEDLM_RETURN_IF_ERROR(peers_.CheckStreamsAllowed());
  // Without a peer that could serve the stream, it lasts through an outage of store_timeout.
  const bool has_lost_store =
      mirror_.IsCutOff() || last_check_time_ - last_access_time_ > options_.store_timeout;
  return has_lost_store ? mirror_.CheckFreshness(kMaxMirrorAge) : Status();
}

std::string SubscriptionSet::DescribePause(const RequestEntry& entry) const {
  const RequestRecord& request = *entry.record;
  std::string reason = mirror_.CheckFreshness(kMaxMirrorAge).GetMessage();
  if (reason.empty())
    reason = FindMaintenanceReason(request, mirror_.GetState().GetMaintenance(), peers_.GetViews());
  if (reason.empty()) reason = FindPauseReason(request, peers_.GetViews());
  const bool awaits_release = entry.IsWithheld() && !request.answer.empty();
  return reason.empty() && awaits_release ? FindAuditPauseReason(request, peers_.GetViews())
                                          : reason;
}

void SubscriptionSet::SendUpdate(Subscriber& subscriber,
                                 std::set<const RequestEntry*>& verified_entries) const {
  if (subscriber.is_ended) return;
  const RequestEntry* entry = mirror_.GetState().FindRequest(subscriber.request_id);
  const Status error = CheckStreamAccess();
  // The state of a mirror that is not loaded may have half of a revision.
  const bool is_finished =
      mirror_.IsLoaded() && entry != nullptr && entry->GetVisibleRecord()->IsFinished();
  if (entry == nullptr || (!error.IsOk() && !is_finished)) {
    subscriber.is_ended = true;
    subscriber.listener(
        {.status = entry == nullptr ? MakeUnknownRequestError(subscriber.request_id) : error});
    return;
  }
  if (!mirror_.IsLoaded()) return;

  const RequestRecord& request = *entry->GetVisibleRecord();
  RequestUpdate update{.request = entry->GetVisibleRecord(),
                       .progress = progress_.GetProgress(request)};
  if (!is_finished) update.pause_reason = DescribePause(*entry);
  if (subscriber.token_count == request.answer.size() && subscriber.progress == update.progress &&
      subscriber.state == request.state && subscriber.pause_reason == update.pause_reason) {
    return;
  }
  if (verified_entries.insert(entry).second && !mirror_.VerifyRequest(*entry)) return;
  subscriber.token_count = request.answer.size();
  subscriber.progress = update.progress;
  subscriber.state = request.state;
  subscriber.pause_reason = update.pause_reason;
  subscriber.is_ended = is_finished;
  subscriber.listener(update);
}

}  // namespace codedlm::coordinator
