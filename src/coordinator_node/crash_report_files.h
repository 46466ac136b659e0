#pragma once

#include <filesystem>
#include <optional>

#include "base/crash_recorder.h"
#include "coordinator/control/state/crash_reports.h"

namespace codedlm::coordinator_node {

// Keeps each process's report in a file of `directory`, whose name is the report's id and whose
// lines are request ids. A coordinator whose disk is not writable runs without leaving a report.
class CrashReportFiles final : public coordinator::CrashReportStorage {
 public:
  CrashReportFiles(EventLoop& loop, std::filesystem::path directory, CrashRecorder::Limits limits,
                   CrashRecorder::CodeCheck is_code_intact);

  void SetRunningRequests(const std::vector<std::string>& request_ids) override;
  const std::vector<coordinator::CrashReport>& GetReports() const override { return reports_; }
  void RemoveReport(uint64_t id) override;

 private:
  void LoadReport(const std::filesystem::path& path);

  EventLoop& loop_;
  const std::filesystem::path directory_;
  std::vector<coordinator::CrashReport> reports_;
  std::optional<CrashRecorder> recorder_;
};

}  // namespace codedlm::coordinator_node
