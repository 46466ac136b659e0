#include "coordinator_node/crash_report_files.h"

#include <spdlog/spdlog.h>

#include <charconv>
#include <fstream>
#include <iterator>

#include "base/digest.h"
#include "base/random.h"

namespace codedlm::coordinator_node {
namespace {

Result<File> CreateReportFile(const std::filesystem::path& directory) {
  CODEDLM_RETURN_IF_ERROR(CreateDirectories(directory));
  Digest random_bytes{};
  FillSecureRandom(random_bytes);
  return File::OpenForWriting(directory / std::to_string(DigestHash()(random_bytes)));
}

// A file that remains is loaded again, and a request counts each report once.
void RemoveReportFile(const std::filesystem::path& path) {
  std::error_code ignored_error;
  std::filesystem::remove(path, ignored_error);
}

}  // namespace

CrashReportFiles::CrashReportFiles(EventLoop& loop, std::filesystem::path directory,
                                   CrashRecorder::Limits limits,
                                   CrashRecorder::CodeCheck is_code_intact)
    : loop_(loop), directory_(std::move(directory)) {
  for (const std::filesystem::path& path : ListReadableEntries(directory_)) LoadReport(path);
  if (Result<File> file = CreateReportFile(directory_); file.IsOk()) {
    recorder_.emplace(loop, *std::move(file), limits, std::move(is_code_intact));
  } else {
    spdlog::warn("a crash will leave no report: {}", file.GetStatus().GetMessage());
  }
}

void CrashReportFiles::LoadReport(const std::filesystem::path& path) {
  std::ifstream input(path);
  coordinator::CrashReport report{.request_ids = {std::istream_iterator<std::string>(input),
                                                  std::istream_iterator<std::string>()}};
  if (report.request_ids.empty()) return RemoveReportFile(path);
  const std::string name = path.filename();
  std::from_chars(name.data(), name.data() + name.size(), report.id);
  spdlog::warn("an earlier process crashed while it ran {} requests", report.request_ids.size());
  reports_.push_back(std::move(report));
}

void CrashReportFiles::SetRunningRequests(const std::vector<std::string>& request_ids) {
  if (recorder_) recorder_->SetText(fmt::format("{}", fmt::join(request_ids, "\n")));
}

void CrashReportFiles::RemoveReport(uint64_t id) {
  std::erase_if(reports_, [id](const coordinator::CrashReport& report) { return report.id == id; });
  loop_.RunInBackground([path = directory_ / std::to_string(id)] { RemoveReportFile(path); },
                        [] {});
}

}  // namespace codedlm::coordinator_node
