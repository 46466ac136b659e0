#pragma once

#include <map>
#include <set>
#include <string>
#include <string_view>

#include "coordinator/control/log/request_log.h"
#include "testing/simulator/promise_checker.h"

namespace codedlm::testing {

// Checks the promises of audits: no honest coordinator is blamed, exactly the wrong answers fail,
// and each of those gets the right one.
class AuditChecker {
 public:
  AuditChecker(const Scenario& scenario, PromiseChecker& checker)
      : scenario_(scenario), checker_(checker) {}

  // Call periodically, with any replica.
  void InspectReplica(coordinator::RequestLog& log);
  // Whether the replica that was inspected last has `request_count` requests, and has finished
  // them, their corrections and all audits.
  bool IsSettled(size_t request_count) const {
    return is_settled_ && original_count_ == request_count;
  }
  const std::map<std::string_view, uint64_t>& GetCounts() const { return counts_; }

 private:
  void CheckQuarantines(const coordinator::StationState& state);
  void CheckAudit(const coordinator::RequestRecord& record);

  const Scenario& scenario_;
  PromiseChecker& checker_;
  bool is_settled_ = false;
  size_t original_count_ = 0;
  std::set<std::string> checked_ids_;
  std::map<std::string_view, uint64_t> counts_;
};

}  // namespace codedlm::testing
