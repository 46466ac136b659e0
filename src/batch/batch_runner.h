#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <set>
#include <string>

#include "base/task_runner.h"
#include "batch/batch_input.h"
#include "batch/batch_mutations.h"
#include "coordinator/control/log/request_log.h"

namespace codedlm::batch {

// The error code for a line that fits the memory of the configured k, but not that of the present.
inline constexpr const char* kLoweredLimitCode = "request_limit_lowered";

struct LineResponse {
  unsigned status = 0;
  std::string request_id;  // Empty if the call has not become a request.
  std::string body;        // It may be truncated if it exceeds kMaxResponseBytes.
};

// How the runner reaches the API. No function calls back from inside a call.
struct RunnerServices {
  // Posts `body` to the batch's endpoint as its user. Destroying the result ends the call, but not
  // its request.
  std::function<std::shared_ptr<void>(const proto::BatchValue& batch, std::string idempotency_key,
                                      std::string body, std::function<void(LineResponse)> on_done)>
      start_call;
  std::function<void(const std::string& user, ComputeTask task)> run_on_worker;
  // The revocation of a name or an ID names no user, so only the registry can apply it.
  std::function<bool(const std::string& user)> is_member_revoked = [](auto&) { return false; };
  // Returns an empty name for a model that the coordinator lacks.
  std::function<std::string(const Digest& model_digest)> find_model_name;
};

// While its coordinator is the assigner, it is a client that submits the lines of all active
// batches and stores their results. It also deletes expired files and batches.
//
// It keeps nothing that a successor needs: an idempotency key leads from each line to its request,
// and a result is stored only if the line has none. Two runners at once therefore do no harm.
class BatchRunner {
 public:
  // Twice what three owners run by default, so that peer stations get work too.
  static constexpr size_t kMaxOpenLineCount = 192;
  // A line whose request is refused or cancelled this often gets that error as its result.
  static constexpr uint32_t kMaxAttemptCount = 6;

  // `loop` and `log` must outlive the runner.
  BatchRunner(EventLoop& loop, coordinator::RequestLog& log, RunnerServices services);

 private:
  struct Line {
    InputLine input;
    uint32_t attempt_index = 0;
    std::shared_ptr<void> call;
  };
  struct Run {
    proto::BatchValue batch;  // Only its constant members are used.
    size_t next_chunk_index = 0;
    uint32_t read_line_count = 0;
    bool is_reading = false;
    std::deque<Line> waiting_lines;
    std::map<uint32_t, Line> open_lines;  // By number; until their results are stored.
    std::vector<LineResult> results;      // In no commit yet.
    // Null, or the results of a commit that is pending or must be repeated.
    std::shared_ptr<const std::vector<LineResult>> commit_results;
    bool is_committing = false;
    TimePoint retry_time;  // No line starts before it.
    // A line was skipped for kLoweredLimitCode. The next run repeats it, and starts no earlier.
    TimePoint rescan_time;
    CallbackGuard guard;
  };

  const ValueTree& GetValues() const { return log_.GetState().GetBatchValues(); }
  void RunTick();
  Status UpdateRuns(const coordinator::StationStatus& station);
  void AssignMissingModel(const proto::BatchValue& batch);
  bool IsKeyRevoked(const proto::BatchValue& batch) const;
  void CancelObsoleteRequests(const std::set<std::string>& active_batch_ids);
  void ReleaseObsoleteAnswers(const std::set<std::string>& active_batch_ids);
  Status AdvanceClock(Duration elapsed);
  template <typename Record>
  Status DeleteExpiredRecords(coordinator::Mutation (*make_deletion)(const Record&));

  const ValueTree::Entry* FindNextChunk(const Run& run) const;
  void ReadChunk(Run& run);
  void StartLines();
  void HandleResponse(Run& run, uint32_t line_number, const LineResponse& response);
  void CommitResults(Run& run);
  // Skips `mutation` while an earlier one with its subject is pending.
  void CommitOnce(coordinator::Mutation mutation);
  void HandleError(const Status& status);

  EventLoop& loop_;
  coordinator::RequestLog& log_;
  RunnerServices services_;
  std::map<std::string, Run> runs_;  // By batch id.
  bool may_start_lines_ = false;
  bool may_repeat_lines_ = false;
  Digest model_digest_{};  // The station's.
  std::set<std::string> pending_subjects_;
  Duration unsaved_clock_time_{};
  CallbackGuard guard_;
  PeriodicTimer timer_;
};

inline int64_t GetUnixSeconds(const EventLoop& loop) {
  return std::chrono::system_clock::to_time_t(loop.GetCalendarTime());
}

}  // namespace codedlm::batch
