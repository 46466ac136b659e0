#pragma once

#include <cstdint>
#include <set>
#include <string>
#include <vector>

namespace codedlm::coordinator {

// Precedes the id of a request whose replay was running, and not the request itself.
inline constexpr const char* kReplayIdPrefix = "replay-";
// Precedes the id of a request that was in its control period; see CrashRecord::kControlPeriod.
inline constexpr const char* kControlIdPrefix = "control-";

// What a process of this coordinator wrote when it crashed.
struct CrashReport {
  uint64_t id = 0;
  std::set<std::string> request_ids;  // Those that it was running.
};

// Keeps one coordinator's crash reports from one process to the next.
class CrashReportStorage {
 public:
  virtual ~CrashReportStorage() = default;

  // Names the requests of the report that this process leaves if it crashes.
  virtual void SetRunningRequests(const std::vector<std::string>& request_ids) = 0;
  // Returns the reports of earlier processes that have not been removed.
  virtual const std::vector<CrashReport>& GetReports() const = 0;
  virtual void RemoveReport(uint64_t id) = 0;
};

}  // namespace codedlm::coordinator
