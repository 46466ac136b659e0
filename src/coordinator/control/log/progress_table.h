#pragma once

#include <map>
#include <optional>
#include <string>

#include "coordinator/control/heartbeats/coordinator_monitor.h"
#include "coordinator/control/scheduling/reader_tracker.h"
#include "coordinator/control/state/mirror.h"

namespace codedlm::coordinator {

// Tells how far each request is from its next token, from the mirror and the owners' heartbeats.
class ProgressTable {
 public:
  ProgressTable(const Mirror& mirror, const CoordinatorMonitor& peers, const ReaderTracker& readers)
      : mirror_(mirror), peers_(peers), readers_(readers) {}

  // Call when the assignments or the readers may have changed.
  void InvalidateQueue() { queue_positions_.reset(); }
  RequestProgress GetProgress(const RequestRecord& request) const;

 private:
  uint32_t GetQueuePosition(const std::string& id) const;

  const Mirror& mirror_;
  const CoordinatorMonitor& peers_;
  const ReaderTracker& readers_;
  mutable std::optional<std::map<std::string, uint32_t>> queue_positions_;  // By request id.
};

}  // namespace codedlm::coordinator
