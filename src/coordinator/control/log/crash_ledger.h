#pragma once

#include <string>
#include <vector>

#include "coordinator/control/state/log_options.h"
#include "coordinator/control/state/write_queue.h"

namespace codedlm::coordinator {

// Moves this coordinator's crash reports into the CrashRecords of their requests, and clears the
// record of a request that has passed its probation here. A report also names the requests that
// were in their control period, unless a running request may explain the crash: one that is
// isolated, or has passed no probation.
class CrashLedger {
 public:
  CrashLedger(const RequestLogOptions& options, Mirror& mirror, WriteQueue& writes)
      : options_(options), mirror_(mirror), writes_(writes) {}

  void SetRunningRequests(const std::vector<std::string>& request_ids);
  // A crash report names these only while no request runs.
  void SetRunningReplays(const std::vector<std::string>& request_ids);
  // Whether a report names the request, and its record lacks that crash. Such a request must not
  // run here, or it could crash this coordinator without limit.
  bool HasUncommittedCrash(const RequestEntry& entry) const;
  // Call after each change of the mirror.
  void CommitReports();
  // Call when this process has run the request for `run_time`, and computed a token of it.
  void RecordProgress(const RequestEntry& entry, Duration run_time);

 private:
  void UpdateReportText();

  const RequestLogOptions& options_;
  Mirror& mirror_;
  WriteQueue& writes_;
  std::vector<std::string> request_ids_;
  std::vector<std::string> replay_ids_;   // With kReplayIdPrefix.
  std::vector<std::string> control_ids_;  // With kControlIdPrefix.
};

}  // namespace codedlm::coordinator
