#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/redundant_copies.h"
#include "coordinator/control/log/commit_budget.h"
#include "coordinator/control/log/crash_ledger.h"
#include "coordinator/control/state/committer.h"
#include "coordinator/control/state/log_options.h"
#include "coordinator/generator/generator.h"

namespace codedlm::coordinator {

// Runs the requests that the mirror assigns to this coordinator, and commits their tokens in
// groups. The generator never waits for a commit.
class JobRunner {
 public:
  JobRunner(const RequestLogOptions& options, EventLoop& loop, store::KeyValueStore& store,
            Mirror& mirror, Generator& generator, CrashLedger& crashes, LogCounters& counters);

  void OnMirrorChanged(const ChangeSummary& summary, bool is_reload);
  void OnTokens(const std::vector<GeneratedToken>& tokens);
  // See LagState::committed_block_indexes.
  std::map<std::string, uint32_t> ListCommittedBlockIndexes() const;
  // Call periodically, with this coordinator's `status`. Stops all jobs if the mirror stays cut off
  // while devices are reachable, and starts the assigned ones once the mirror is current again.
  void UpdateSuspension(const GeneratorStatus& status);

 private:
  struct Output {
    bool operator==(const Output&) const = default;

    std::vector<TokenId> answer;  // The committed tokens, and then the uncommitted ones.
    std::vector<sampling::TokenLogprob> logprobs;  // Of `answer`.
    std::optional<RequestState> outcome;
    std::string outcome_reason;
    uint32_t cached_prompt_token_count = 0;
    std::vector<std::string> station_names;
    ProducerIndexes producer_indexes;
    PeerRanges peer_ranges;
  };
  struct Job {
    // Whether its first or its last token awaits a commit.
    bool HasUrgentToken() const {
      return output.answer.size() > request->answer.size() &&
             (output.outcome || request->answer.empty());
    }

    std::shared_ptr<const RequestRecord> request;
    store::Revision spec_revision = 0;
    TimePoint start_time;
    Output output;
    RedundantCopies<Output> output_copies{output};
    std::optional<uint32_t> standby_id;
    uint64_t last_commit_number = 0;
  };

  bool IsOwned(const RequestEntry* entry) const;
  void ReconcileJobs(std::vector<std::string> ids);
  void ReconcileJob(const std::string& id);
  void PublishRunningRequests();
  void StartJob(const RequestEntry& entry);
  void AppendToken(Job& job, GeneratedToken token);
  void CommitTokens();
  void PlanJobCommit(Job& job, store::Transaction& transaction) const;

  const RequestLogOptions& options_;
  EventLoop& loop_;
  Mirror& mirror_;
  Generator& generator_;
  CrashLedger& crashes_;
  LogCounters& counters_;
  Committer committer_;
  std::map<std::string, Job> jobs_;
  uint64_t commit_count_ = 0;
  CommitBudget budget_;
  TimePoint next_commit_time_;
  bool is_commit_scheduled_ = false;
  std::optional<TimePoint> cut_off_time_;  // Since when it is cut off, and reaches a device.
  bool is_suspended_ = false;
  CallbackGuard guard_;
};

}  // namespace codedlm::coordinator
