#pragma once

#include <map>
#include <span>
#include <string>

#include "coordinator/control/heartbeats/coordinator_view.h"
#include "coordinator/control/state/station_state.h"

namespace codedlm::coordinator {

// Identifies a request in the heartbeats' lists of readers. A collision makes an unread request
// count as read, which costs only time.
uint32_t HashRequestId(const std::string& id);

// Measures for how long no client of any replica has read each active request. Every replica runs
// one, so that a change of assigner does not restart the measurement.
class ReaderTracker {
 public:
  explicit ReaderTracker(Duration unread_timeout) : unread_timeout_(unread_timeout) {}

  // Adds `elapsed` to each request that no coordinator of `views` reports as read.
  void AdvanceTime(const StationState& state, std::span<const CoordinatorView> views,
                   Duration elapsed);
  // Is negative during the request's unread delay.
  Duration GetUnreadTime(const std::string& id) const;
  bool IsUnread(const std::string& id) const { return GetUnreadTime(id) >= unread_timeout_; }
  // Whether it is unread, and no coordinator was silent in the last call of AdvanceTime.
  bool IsUnreadOnAllCoordinators(const std::string& id) const {
    return were_all_alive_ && IsUnread(id);
  }

 private:
  Duration unread_timeout_;
  std::map<std::string, Duration> unread_times_;
  bool were_all_alive_ = false;
};

}  // namespace codedlm::coordinator
