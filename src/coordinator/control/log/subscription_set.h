#pragma once

#include <list>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>

#include "coordinator/control/heartbeats/coordinator_monitor.h"
#include "coordinator/control/log/progress_table.h"
#include "coordinator/control/log/request_log.h"
#include "coordinator/control/state/log_options.h"
#include "coordinator/control/state/mirror.h"

namespace codedlm::coordinator {

// Tells subscribers what the mirror has committed. It buffers no tokens.
class SubscriptionSet {
 public:
  SubscriptionSet(const RequestLogOptions& options, EventLoop& loop, Mirror& mirror,
                  const CoordinatorMonitor& peers, const ProgressTable& progress)
      : options_(options), loop_(loop), mirror_(mirror), peers_(peers), progress_(progress) {}

  Subscription AddSubscriber(std::string id, RequestLog::UpdateListener listener);
  // Sends each update that is due, for the requests of `summary` or, if it is null, for all.
  void SendUpdates(const ChangeSummary* summary);

  // For a client that polls the active request `id`.
  void RecordRead(const std::string& id);
  // Returns HashRequestId of each request that has a subscriber or was just polled.
  std::vector<uint32_t> ListReadRequests();
  // Includes those that have had their last update, and are still sending it to their clients.
  size_t GetSubscriberCount() const { return subscribers_.size(); }
  size_t CountSubscribers(const std::vector<std::string>& request_ids) const;

 private:
  struct Subscriber {
    std::string request_id;
    RequestLog::UpdateListener listener;
    // As of the last update.
    size_t token_count = 0;
    RequestProgress progress;
    std::optional<RequestState> state;  // nullopt before the first update.
    std::string pause_reason;
    bool is_ended = false;
  };

  Status CheckStreamAccess() const;
  std::string DescribePause(const RequestEntry& entry) const;  // Empty if it is not paused.
  // `verified_entries` keeps many readers of one request from multiplying the cost of its checksum.
  void SendUpdate(Subscriber& subscriber, std::set<const RequestEntry*>& verified_entries) const;

  const RequestLogOptions& options_;
  EventLoop& loop_;
  Mirror& mirror_;
  const CoordinatorMonitor& peers_;
  const ProgressTable& progress_;
  std::map<uint32_t, TimePoint> poll_times_;  // By HashRequestId.
  std::list<std::weak_ptr<Subscriber>> subscribers_;
  TimePoint last_access_time_;  // When the store was last known to be reachable.
  TimePoint last_check_time_;
  CallbackGuard guard_;
};

}  // namespace codedlm::coordinator
