#pragma once

#include <string_view>

#include "coordinator/engine/session_table.h"

namespace codedlm::coordinator {

// The request id of the probe's job, whose token is discarded. No real id has a space.
inline constexpr std::string_view kStallProbeRequestId = "for the stall probe";

// Keeps an owner paused after its jobs have left a stalled round, until it has finished a pass.
//
// Stopping the jobs cancels their rounds, which does not show that the devices have recovered. The
// owner would get the jobs back from the next stalled owner, and the station would never report
// a pause. A job of one token therefore replaces them.
class StallProbe {
 public:
  // `sessions` outlives this object.
  StallProbe(text::TextCodec codec, SessionTable& sessions)
      : codec_(std::move(codec)), sessions_(sessions) {}

  // Does nothing if a probe is running.
  void StartProbe();
  // Call after any finished pass.
  void EndProbe();
  bool IsRunning() const { return is_running_; }

 private:
  text::TextCodec codec_;
  SessionTable& sessions_;
  bool is_running_ = false;
};

}  // namespace codedlm::coordinator
