#include "net/multicast/repair_timeout.h"

#include <algorithm>

namespace codedlm::net {
namespace {

constexpr Duration kMinRepairTimeout = std::chrono::microseconds(50);
// Covers a relay's longest task, and a burst of requests on its link.
constexpr Duration kRelayTaskTime = std::chrono::milliseconds(10);
constexpr size_t kMaxRequestCount = 32;

}  // namespace

Duration RepairTimeout::GetMaxTimeout() const { return kRelayTaskTime + 4 * mean_repair_time_; }

// No timeout would have waited for the datagrams of these requests.
void RepairTimeout::RemoveOldRequests(TimePoint now) {
  while (!requests_.empty() && requests_.front().is_complete &&
         now - requests_.front().time > 2 * GetMaxTimeout()) {
    requests_.pop_front();
  }
}

void RepairTimeout::RecordRequest(uint64_t sequence, std::optional<uint64_t> message_number,
                                  TimePoint now) {
  RemoveOldRequests(now);
  if (requests_.size() == kMaxRequestCount) return;
  requests_.push_back({sequence, message_number, now, timeout_});
  timeout_ = std::clamp(timeout_ - timeout_ / 32, kMinRepairTimeout, GetMaxTimeout());
}

void RepairTimeout::RecordCompletion(uint64_t sequence, TimePoint now) {
  const auto request = std::ranges::find(requests_, sequence, &Request::sequence);
  if (request == requests_.end() || std::exchange(request->is_complete, true)) return;
  mean_repair_time_ += (std::min(now - request->time, GetMaxTimeout()) - mean_repair_time_) / 8;
}

void RepairTimeout::RecordFirstDatagram(uint64_t sequence, TimePoint now) {
  RemoveOldRequests(now);
  const auto request = std::ranges::find(requests_, sequence, &Request::sequence);
  if (request != requests_.end() && !request->message_number) RecordSpuriousRequest(*request);
}

void RepairTimeout::RecordLaterDatagram(uint64_t message_number, TimePoint now) {
  RemoveOldRequests(now);
  for (const Request& request : requests_) {
    if (request.message_number == message_number) RecordSpuriousRequest(request);
  }
}

void RepairTimeout::RecordSpuriousRequest(const Request& request) {
  timeout_ = std::min(std::max(timeout_, 2 * request.timeout), GetMaxTimeout());
}

}  // namespace codedlm::net
