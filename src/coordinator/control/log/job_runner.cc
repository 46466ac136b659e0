#include "coordinator/control/log/job_runner.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "coordinator/control/heartbeats/coordinator_monitor.h"
#include "model/kv_block.h"

namespace codedlm::coordinator {
namespace {

// A job adds at most three conditions, and at most this many token records and an outcome.
constexpr size_t kMaxTokenRecordsPerCommit = 3;
constexpr size_t kMaxJobsPerCommit =
    store::kMaxTransactionOperations / (kMaxTokenRecordsPerCommit + 1);
// The majority reassigns a cut-off owner's requests, and 5 s later admits prompts into its part of
// the devices' memory. Its jobs must have unpinned their blocks by then.
constexpr Duration kCutOffSuspensionDelay = std::chrono::seconds(3);
constexpr size_t kMaxComparedRequestCount = 16;

// Returns InferenceJob::cached_token_counts, from the latest finished requests of the user. Every
// replica has those, so a conversation finds its cache whichever coordinator owns the next turn.
std::map<std::string, uint32_t> CountCachedTokens(const StationState& state,
                                                  const RequestSpec& spec) {
  std::map<std::string, uint32_t> counts;
  const auto history = state.GetUserHistories().find(spec.user);
  if (history == state.GetUserHistories().end()) return counts;
  const StationState::RequestOrder& finished = history->second.finished_requests;
  auto position = finished.rbegin();
  for (size_t index = 0; index < std::min(finished.size(), kMaxComparedRequestCount); ++index) {
    const RequestRecord& earlier = *position++->second->record;
    // A batch's repeated line must not prefer the station that has miscomputed it.
    if (earlier.station_names.empty() || earlier.spec.cache_partition != spec.cache_partition ||
        earlier.audit.state == AuditState::kFailed) {
      continue;
    }
    auto [end, earlier_end] = std::ranges::mismatch(spec.prompt, earlier.spec.prompt);
    if (earlier_end == earlier.spec.prompt.end()) {
      end =
          std::mismatch(end, spec.prompt.end(), earlier.answer.begin(), earlier.answer.end()).first;
    }
    uint32_t& count = counts[earlier.station_names.back()];
    count = std::max<uint32_t>(count, end - spec.prompt.begin());
  }
  return counts;
}

}  // namespace

JobRunner::JobRunner(const RequestLogOptions& options, EventLoop& loop, store::KeyValueStore& store,
                     Mirror& mirror, Generator& generator, CrashLedger& crashes,
                     LogCounters& counters)
    : options_(options),
      loop_(loop),
      mirror_(mirror),
      generator_(generator),
      crashes_(crashes),
      counters_(counters),
      committer_(loop, store, mirror, counters, [this] { CommitTokens(); }) {}

void JobRunner::OnMirrorChanged(const ChangeSummary& summary, bool is_reload) {
  std::vector<std::string> ids(summary.request_ids.begin(), summary.request_ids.end());
  if (is_reload) {
    for (const auto& [id, job] : jobs_) ids.push_back(id);
  }
  ReconcileJobs(std::move(ids));
  crashes_.CommitReports();
  if (is_reload) CommitTokens();
}

void JobRunner::UpdateSuspension(const GeneratorStatus& status) {
  // A device ignores the pins of a coordinator that it does not hear.
  const bool has_reachable_device = std::ranges::any_of(
      status.devices, [](const auto& device) { return device.state != DeviceState::kUnavailable; });
  if (!mirror_.IsCutOff() || !has_reachable_device) {
    cut_off_time_.reset();
  } else if (!cut_off_time_) {
    cut_off_time_ = loop_.GetTime();
  }
  const bool must_suspend =
      is_suspended_ ? !mirror_.CheckFreshness(kMaxMirrorAge).IsOk()
                    : cut_off_time_ && loop_.GetTime() - *cut_off_time_ >= kCutOffSuspensionDelay;
  if (std::exchange(is_suspended_, must_suspend) == must_suspend) return;
  if (is_suspended_) {
    for (const auto& [id, job] : std::exchange(jobs_, {})) generator_.StopJob(id);
    return PublishRunningRequests();
  }
  std::vector<std::string> ids;
  for (const auto& [order, entry] : mirror_.GetState().GetUnfinishedRequests())
    ids.push_back(entry->record->id);
  ReconcileJobs(std::move(ids));
}

void JobRunner::ReconcileJobs(std::vector<std::string> ids) {
  if (is_suspended_) return;
  // The generator admits a job as soon as it fits: first the stops, which free memory, then the
  // started answers, and then the oldest requests.
  const auto get_order = [this](const std::string& id) {
    const RequestEntry* entry = mirror_.GetState().FindRequest(id);
    if (!IsOwned(entry)) return std::tuple(false, false, store::Revision{0});
    return std::tuple(true, entry->record->answer.empty(), entry->spec_revision);
  };
  std::ranges::stable_sort(ids, {}, get_order);
  for (const std::string& id : ids) ReconcileJob(id);
}

bool JobRunner::IsOwned(const RequestEntry* entry) const {
  // A request with a legacy mask keeps its stored owner until the assigner has refused it.
  return entry != nullptr && !entry->record->IsFinished() && !entry->record->HasLegacyMask() &&
         entry->assignment.owner_id == options_.coordinator_id &&
         !crashes_.HasUncommittedCrash(*entry) &&
         entry->record->model_digest == options_.model_digest;
}

void JobRunner::ReconcileJob(const std::string& id) {
  const RequestEntry* entry = mirror_.GetState().FindRequest(id);
  const auto position = jobs_.find(id);
  if (!IsOwned(entry)) {
    if (position == jobs_.end()) return;
    generator_.StopJob(id);
    jobs_.erase(position);
    return PublishRunningRequests();
  }
  // The answer is ahead of the job if another owner had the request in between.
  if (position == jobs_.end() || position->second.spec_revision != entry->spec_revision ||
      position->second.output.answer.size() < entry->record->answer.size()) {
    // The reload that follows any damage reconciles the job again.
    if (!mirror_.VerifyRequest(*entry)) return;
    StartJob(*entry);
  }
  Job& job = jobs_.at(id);
  job.request = entry->record;
  if (job.standby_id != entry->assignment.standby_id && !job.output.outcome) {
    job.standby_id = entry->assignment.standby_id;
    generator_.SetStandby(id, job.standby_id);
  }
}

std::map<std::string, uint32_t> JobRunner::ListCommittedBlockIndexes() const {
  std::map<std::string, uint32_t> indexes;
  for (const auto& [id, job] : jobs_) {
    const size_t token_count = job.request->spec.prompt.size() + job.request->answer.size();
    // A takeover computes the position of the last token.
    indexes[id] = (token_count - 1) / model::kBlockPositions;
  }
  return indexes;
}

void JobRunner::PublishRunningRequests() {
  std::vector<std::string> ids;
  for (const auto& [id, job] : jobs_) ids.push_back(id);
  crashes_.SetRunningRequests(ids);
}

void JobRunner::StartJob(const RequestEntry& entry) {
  const RequestRecord& request = *entry.record;
  const RequestSpec& spec = request.spec;
  if (!request.answer.empty()) {
    ++counters_.takeovers;
    next_commit_time_ = std::min(next_commit_time_, loop_.GetTime() + options_.commit_interval);
  }
  jobs_.insert_or_assign(
      request.id, Job{.spec_revision = entry.spec_revision,
                      .start_time = loop_.GetTime(),
                      .output = {.answer = request.answer,
                                 .logprobs = request.logprobs,
                                 .cached_prompt_token_count = request.cached_prompt_token_count,
                                 .station_names = request.station_names,
                                 .producer_indexes = request.producer_indexes,
                                 .peer_ranges = request.peer_ranges}});
  PublishRunningRequests();
  InferenceJob job{.request_id = request.id,
                   .tokens = spec.prompt,
                   .prompt_token_count = static_cast<uint32_t>(spec.prompt.size()),
                   .parameters = spec.parameters,
                   .submission_order = static_cast<uint64_t>(entry.spec_revision),
                   .cache_scope = spec.GetCacheScope(),
                   .crash_count = static_cast<uint32_t>(entry.run_record.crashes.crashes.size()),
                   .cached_token_counts = CountCachedTokens(mirror_.GetState(), spec),
                   .is_background = spec.is_background,
                   .is_correction = request.audit.correction_depth > 0};
  if (!request.station_names.empty()) job.last_station_name = request.station_names.back();
  job.tokens.insert(job.tokens.end(), request.answer.begin(), request.answer.end());
  generator_.StartJob(std::move(job));
}

void JobRunner::OnTokens(const std::vector<GeneratedToken>& tokens) {
  for (const GeneratedToken& token : tokens) {
    const auto position = jobs_.find(token.request_id);
    if (position == jobs_.end()) continue;
    Job& job = position->second;
    // A stopped job's late tokens are the same as its successor's, so only the index matters.
    if (!job.output.outcome && token.answer_index == job.output.answer.size() &&
        token.logprobs.size() == job.request->spec.parameters.GetLogprobCount())
      AppendToken(job, token);
  }
  CommitTokens();
}

void JobRunner::AppendToken(Job& job, GeneratedToken token) {
  // The client has these tokens from another station, so the audit must check that station's.
  const std::vector<TokenId>& expected_answer = job.request->spec.expected_answer;
  const bool is_from_peer =
      token.producer_mask == 0 && token.answer_index >= expected_answer.size();
  bool is_divergent = false;
  if (token.answer_index < expected_answer.size()) {
    is_divergent = token.token != expected_answer[token.answer_index] || token.finish_reason;
    token.token = expected_answer[token.answer_index];
    token.producer_mask = 0;
  }
  job.output_copies.ApplyChange(job.output, [&](Output& output) {
    if (output.answer.empty()) output.cached_prompt_token_count = token.cached_prompt_token_count;
    for (uint32_t id = 0; id < options_.coordinator_count; ++id) {
      if ((token.producer_mask >> id & 1) != 0)
        output.producer_indexes.emplace(id, token.answer_index);
    }
    if (token.producer_mask == 0)
      output.producer_indexes.emplace(kExternalProducerId, token.answer_index);
    AssignPeerRange(output.peer_ranges, token.answer_index, is_from_peer ? token.station_name : "");
    output.answer.push_back(token.token);
    if (!token.station_name.empty()) {
      std::erase(output.station_names, token.station_name);
      output.station_names.push_back(token.station_name);
    }
    output.logprobs.insert(output.logprobs.end(), token.logprobs.begin(), token.logprobs.end());
    if (is_divergent) {
      output.outcome = RequestState::kRefused;
      output.outcome_reason = fmt::format(
          "this station computes another token at index {} than the station that began the "
          "answer, so the tokens from there on may be wrong",
          token.answer_index);
    } else if (token.finish_reason == sampling::FinishReason::kError) {
      output.outcome = RequestState::kInvalidAnswer;
      output.outcome_reason = token.error;
    } else if (token.finish_reason) {
      output.outcome = token.finish_reason == sampling::FinishReason::kStop
                           ? RequestState::kStopped
                           : RequestState::kLengthReached;
    }
  });
}

void JobRunner::CommitTokens() {
  if (!committer_.IsIdle()) return;
  std::vector<Job*> jobs;
  for (auto& [id, job] : jobs_) {
    if (job.output.answer.size() > job.request->answer.size()) jobs.push_back(&job);
  }
  if (jobs.empty()) return;
  const TimePoint time = loop_.GetTime();
  if (time < next_commit_time_ && std::ranges::none_of(jobs, &Job::HasUrgentToken)) {
    if (std::exchange(is_commit_scheduled_, true)) return;
    loop_.ScheduleTask(next_commit_time_ - time, guard_.WrapCallback([this] {
      is_commit_scheduled_ = false;
      CommitTokens();
    }));
    return;
  }
  std::ranges::stable_sort(jobs, {}, [](const Job* job) {
    return std::pair(!job->HasUrgentToken(), job->last_commit_number);
  });
  jobs.resize(std::min(jobs.size(), kMaxJobsPerCommit));
  store::Transaction transaction;
  ++commit_count_;
  for (Job* job : jobs) {
    job->last_commit_number = commit_count_;
    PlanJobCommit(*job, transaction);
  }
  next_commit_time_ = std::max(time + options_.commit_interval,
                               budget_.RecordCommit(time, std::ssize(transaction.puts)));
  committer_.CommitTransaction(std::move(transaction));
}

void JobRunner::PlanJobCommit(Job& job, store::Transaction& transaction) const {
  if (!job.output_copies.VerifyAndRepair(job.output)) {
    options_.damage->ReportDamage(DamageKind::kJob, "an answer is restored from a copy");
  }
  const std::string& id = job.request->id;
  const RequestEntry& entry = *mirror_.GetState().FindRequest(id);
  crashes_.RecordProgress(entry, loop_.GetTime() - job.start_time);
  entry.RequireSameAssignment(transaction);
  entry.RequireSameAnswer(transaction);
  size_t token_index = entry.record->answer.size();
  for (size_t count = 0;
       count < kMaxTokenRecordsPerCommit && token_index < job.output.answer.size(); ++count) {
    transaction.puts.push_back(
        EncodeTokenRecord(*entry.record, job.output.answer, job.output.logprobs, token_index,
                          job.output.cached_prompt_token_count, job.output.station_names,
                          job.output.producer_indexes, job.output.peer_ranges));
    token_index = RoundUp(token_index + 1, GetTokensPerRecord(*entry.record));
  }
  if (job.output.outcome && token_index >= job.output.answer.size()) {
    transaction.puts.push_back(EncodeOutcome(id, *job.output.outcome, job.output.outcome_reason));
  }
}

}  // namespace codedlm::coordinator
