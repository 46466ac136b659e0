#pragma once

#include "base/event_loop.h"
#include "store/log_inspection.h"
#include "store/member_exchange.h"

// etcd sends no heartbeat and no reply while it syncs its write-ahead log, so a stalled SD card
// looks like a failure to the other members. The stalled member's coordinator can tell the two
// apart, and reports the stall. The other coordinators then suspend a member that would otherwise
// end the term, which stops its election timer. To Raft, a suspension is only a delay.

namespace codedlm::store {

// Decides from periodic samples whether this coordinator reports a stall.
class LogStallDetector {
 public:
  // `call` is as FindBlockedLogCall returns it. Returns whether that call has
  // lasted long enough to be a stall, but not so long that an election is the better choice.
  bool AddSample(const std::optional<LogPosition>& call, TimePoint time);
  // Returns a moving average of the fraction of time spent in stalls.
  float GetStallFraction() const { return stall_fraction_; }

 private:
  std::optional<LogPosition> call_;
  TimePoint start_time_;
  float stall_fraction_ = 0;
};

// Returns whether the member of `own_id` must be suspended: it follows a stalled leader, or it
// leads and lacks a majority only because of stalls. No write can commit in either case. A
// leader that stalls far more than a majority of the voters is left to be replaced.
bool ShouldHoldElection(const VoterStates& voters, uint32_t own_id);

// Returns whether the member of `own_id` must be suspended because it still leads at
// `transfer_age` after the start of a leadership transfer. A transfer needs a working link to the
// successor, whereas an election needs only the other voters, which must all be serving.
// `is_forcing` is the previous result.
bool ShouldForceElection(const VoterStates& voters, uint32_t own_id, Duration transfer_age,
                         bool is_forcing);

}  // namespace codedlm::store
