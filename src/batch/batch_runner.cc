#include "batch/batch_runner.h"

#include <spdlog/spdlog.h>

#include "base/json_lines.h"
#include "coordinator/control/state/mutations.h"

namespace codedlm::batch {
namespace {

constexpr Duration kRunnerTickInterval = std::chrono::milliseconds(500);
constexpr Duration kLineRetryDelay = std::chrono::seconds(2);
constexpr Duration kRescanDelay = std::chrono::seconds(10);

Json ReadErrorCode(const LineResponse& response) {
  const Result<Json> body = ParseJsonObject(response.status == 200 ? "{}" : response.body);
  return body.IsOk() ? GetMember(GetMember(*body, "error"), "code") : Json();
}

// Each of these errors ends a request, whatever its body is.
bool NeedsNewRequest(const LineResponse& response) {
  const Json code = ReadErrorCode(response);
  return code == "request_refused" || code == "request_cancelled" || code == "model_changed" ||
         code == "audit_failed";
}

// A 403 follows a revocation, which also cancels the batch. A 404 means that the store has lost
// the line's request.
bool IsTransient(const LineResponse& response) {
  return response.status == 403 || response.status == 404 || response.status == 429 ||
         response.status == 503;
}

// In JSON, a line end can only be white space between values, as in the arguments of a call.
std::string JoinJsonLines(std::string text) {
  std::erase_if(text, [](char byte) { return byte == '\n' || byte == '\r'; });
  return text;
}

LineResult FormatResult(const std::string& batch_id, const InputLine& line,
                        const LineResponse& response) {
  LineResult result{.line_number = line.number,
                    .is_error = response.status != 200,
                    .request_id = response.request_id};
  std::string outcome;
  if (response.body.size() > kMaxResponseBytes) {
    result.is_error = true;
    const Json error = {
        {"code", "response_too_large"},
        {"message", fmt::format("the response exceeds {} bytes; get /v1/requests/{} for its text",
                                kMaxResponseBytes, response.request_id)}};
    outcome = fmt::format(R"("response":null,"error":{})", FormatJson(error));
  } else {
    if (const Result<Json> body = ParseJsonObject(response.body); body.IsOk())
      result.usage = GetMember(*body, "usage");
    outcome =
        fmt::format(R"("response":{{"status_code":{},"request_id":"{}","body":{}}},"error":null)",
                    response.status, response.request_id, JoinJsonLines(response.body));
  }
  result.text =
      EscapeLineSeparators(fmt::format(R"({{"id":"{0}_{1}","custom_id":{2},"line":{1},{3}}})"
                                       "\n",
                                       batch_id, line.number, line.custom_id, outcome));
  return result;
}

}  // namespace

BatchRunner::BatchRunner(EventLoop& loop, coordinator::RequestLog& log, RunnerServices services)
    : loop_(loop),
      log_(log),
      services_(std::move(services)),
      timer_(loop, kRunnerTickInterval, [this] { RunTick(); }) {}

void BatchRunner::RunTick() {
  if (!log_.IsAssigner() || !log_.CheckStoreAccess().IsOk() ||
      GetValues().GetTotals(kUsersDirectory).key_count == 0) {
    return runs_.clear();
  }
  HandleError(AdvanceClock(kRunnerTickInterval));
  HandleError(UpdateRuns(log_.GetStationStatus()));
  for (auto& [id, run] : runs_) CommitResults(run);
  StartLines();
}

Status BatchRunner::UpdateRuns(const coordinator::StationStatus& station) {
  CODEDLM_ASSIGN_OR_RETURN(const auto batches, ListRecords<proto::BatchValue>(GetValues(), ""));
  // A drain waits for the open calls.
  const bool is_held = station.is_coordinator_drained || station.maintenance.is_drained ||
                       station.maintenance.is_switching_model;
  may_start_lines_ = station.pause_reason.empty();
  // A peer station takes a line only while it is idle, so an outage would use up its attempts.
  may_repeat_lines_ =
      std::ranges::any_of(station.coordinators, &coordinator::CoordinatorReport::CanAnswer);
  model_digest_ = station.maintenance.model_digest != coordinator::kNoModel
                      ? station.maintenance.model_digest
                      : station.coordinators[station.coordinator_id].model_digest;
  ResultQuota quota(GetValues());
  std::set<std::string> active_ids;
  for (const proto::BatchValue& batch : batches) {
    if (batch.state() != proto::BatchValue::ACTIVE) continue;
    if (IsKeyRevoked(batch)) {
      CommitOnce(MakeBatchCancellation(batch, GetUnixSeconds(loop_), "key_revoked",
                                       "the API key that created the batch was revoked"));
      continue;
    }
    active_ids.insert(batch.header().id());
    AssignMissingModel(batch);
    // A batch that waits for room leaves its open lines to the others.
    if (!is_held && quota.CheckRoomForResult(batch).IsOk()) {
      runs_[batch.header().id()].batch = batch;
    } else {
      runs_.erase(batch.header().id());
    }
  }
  std::erase_if(runs_, [&](const auto& entry) {
    const Run& run = entry.second;
    // If the batch is still active, a new run finds the skipped lines and the lost results.
    const bool has_no_line =
        run.open_lines.empty() && run.waiting_lines.empty() && FindNextChunk(run) == nullptr;
    return (has_no_line && loop_.GetTime() >= run.rescan_time) || !active_ids.contains(entry.first);
  });
  CancelObsoleteRequests(active_ids);
  ReleaseObsoleteAnswers(active_ids);
  return {};
}

// This cannot wait for the batch's next result, because the model may change before that.
void BatchRunner::AssignMissingModel(const proto::BatchValue& batch) {
  if (batch.model_digest().empty() && batch.outputs().line_count() > 0 &&
      model_digest_ != coordinator::kNoModel) {
    CommitOnce(MakeModelAssignment(batch, std::string(ViewText(model_digest_)),
                                   services_.find_model_name(model_digest_)));
  }
}

bool BatchRunner::IsKeyRevoked(const proto::BatchValue& batch) const {
  const coordinator::StationState& state = log_.GetState();
  const auto key = state.GetApiKeys().find(batch.header().user());
  return state.IsUserRevoked(batch.header().user()) ||
         services_.is_member_revoked(batch.header().user()) ||
         (key != state.GetApiKeys().end() &&
          ViewText(key->second.key_digest) != batch.key_digest());
}

// A model change would otherwise wait for all open lines. They get new requests afterwards.
void BatchRunner::CancelObsoleteRequests(const std::set<std::string>& active_batch_ids) {
  const coordinator::MaintenanceRecord& maintenance = log_.GetState().GetMaintenance();
  for (const auto& [order, entry] : log_.GetState().GetActiveRequests()) {
    const coordinator::RequestRecord& request = *entry->record;
    const bool delays_switch =
        maintenance.is_switching_model && request.model_digest != maintenance.model_digest;
    if (request.spec.batch_id.empty()) continue;
    if (delays_switch || !active_batch_ids.contains(request.spec.batch_id))
      CommitOnce(coordinator::MakeCancellation(request.id, "its batch has stopped"));
  }
}

// A batch that ends early stores no further result, so nothing else would record these deliveries.
void BatchRunner::ReleaseObsoleteAnswers(const std::set<std::string>& active_batch_ids) {
  size_t released_count = 0;
  for (const auto& [order, entry] : log_.GetState().GetFinishedRequests()) {
    const std::string& batch_id = entry->record->spec.batch_id;
    if (!entry->AwaitsDelivery() || batch_id.empty() || active_batch_ids.contains(batch_id))
      continue;
    log_.RecordDelivery(entry->record->id);
    if (++released_count == kMaxOpenLineCount) return;
  }
}

Status BatchRunner::AdvanceClock(Duration elapsed) {
  unsaved_clock_time_ += elapsed;
  if (unsaved_clock_time_ < kClockInterval) return {};
  unsaved_clock_time_ = {};
  CODEDLM_ASSIGN_OR_RETURN(const int64_t seconds, ReadClockSeconds(GetValues()));
  CommitOnce(MakeClockAdvance(seconds + kClockInterval.count()));
  CODEDLM_RETURN_IF_ERROR(DeleteExpiredRecords(MakeFileDeletion));
  CODEDLM_RETURN_IF_ERROR(DeleteExpiredRecords(MakeBatchDeletion));
  return DeleteExpiredRecords(MakeTombstoneDeletion);
}

template <typename Record>
Status BatchRunner::DeleteExpiredRecords(coordinator::Mutation (*make_deletion)(const Record&)) {
  CODEDLM_ASSIGN_OR_RETURN(const int64_t seconds, ReadClockSeconds(GetValues()));
  CODEDLM_ASSIGN_OR_RETURN(const auto records, ListRecords<Record>(GetValues(), ""));
  for (const Record& record : records) {
    const int64_t expiry_seconds = record.header().expiry_seconds();
    if (expiry_seconds > 0 && expiry_seconds <= seconds) CommitOnce(make_deletion(record));
  }
  return {};
}

const ValueTree::Entry* BatchRunner::FindNextChunk(const Run& run) const {
  return GetValues().FindEntry(UserKeys(run.batch.header().user())
                                   .MakeDataKey(run.batch.input_file_id(), run.next_chunk_index));
}

void BatchRunner::ReadChunk(Run& run) {
  const ValueTree::Entry* chunk = FindNextChunk(run);
  if (chunk == nullptr || std::exchange(run.is_reading, true)) return;
  struct Reading {
    uint32_t line_count = 0;
    Result<std::vector<InputLine>> lines = std::vector<InputLine>();
  };
  const auto reading = std::make_shared<Reading>(Reading{run.read_line_count});
  const auto parse_chunk = [reading, entry = *chunk](size_t) {
    const Result<std::string_view> text = entry.DecodeContent();
    reading->lines = text.IsOk() ? ParseInputLines(*text, reading->line_count) : text.GetStatus();
  };
  const auto add_lines = [this, &run, reading] {
    run.is_reading = false;
    if (!reading->lines.IsOk()) return HandleError(reading->lines.GetStatus());
    ++run.next_chunk_index;
    run.read_line_count = reading->line_count;
    for (InputLine& line : *reading->lines) {
      if (!HasResult(GetValues(), run.batch, line.number))
        run.waiting_lines.push_back({std::move(line)});
    }
    StartLines();
  };
  services_.run_on_worker(run.batch.header().user(),
                          {.work = parse_chunk, .on_done = run.guard.WrapCallback(add_lines)});
}

// The user with the fewest open lines goes first. Of one user's batches only the oldest that has
// lines left starts any, so that no other holds a chunk in memory.
void BatchRunner::StartLines() {
  std::map<std::string, size_t> open_counts;  // By user.
  std::map<std::string, Run*> next_runs;
  size_t total_count = 0;
  for (auto& [id, run] : runs_) {
    const proto::RecordHeader& header = run.batch.header();
    total_count += run.open_lines.size();
    open_counts[header.user()] += run.open_lines.size();
    if (run.waiting_lines.empty() && FindNextChunk(run) == nullptr) continue;
    Run*& next = next_runs[header.user()];
    if (next == nullptr || header.creation_revision() < next->batch.header().creation_revision())
      next = &run;
  }
  std::erase_if(next_runs, [this](const auto& entry) {
    return !CheckHistoryBytes(GetValues(), entry.first, loop_.GetTime()).IsOk();
  });
  while (may_start_lines_ && total_count < kMaxOpenLineCount && !next_runs.empty()) {
    const auto next = std::ranges::min_element(
        next_runs, {}, [&](const auto& entry) { return open_counts[entry.first]; });
    Run& run = *next->second;
    if (run.waiting_lines.empty()) ReadChunk(run);
    if (run.is_reading) return;  // Another user would take all the room meanwhile.
    if (run.waiting_lines.empty() || loop_.GetTime() < run.retry_time ||
        (run.waiting_lines.front().attempt_index > 0 && !may_repeat_lines_)) {
      next_runs.erase(next);
      continue;
    }
    const uint32_t number = run.waiting_lines.front().input.number;
    Line& line = run.open_lines[number] = std::move(run.waiting_lines.front());
    run.waiting_lines.pop_front();
    line.call = services_.start_call(
        run.batch, fmt::format("{}/{}/{}", run.batch.header().id(), number, line.attempt_index),
        line.input.body, run.guard.WrapCallback([this, &run, number](const LineResponse& response) {
          HandleResponse(run, number, response);
        }));
    ++total_count;
    ++open_counts[next->first];
  }
}

void BatchRunner::HandleResponse(Run& run, uint32_t line_number, const LineResponse& response) {
  Line& line = run.open_lines.at(line_number);
  line.call.reset();
  if (ReadErrorCode(response) == kLoweredLimitCode) {
    run.rescan_time = loop_.GetTime() + kRescanDelay;
    run.open_lines.erase(line_number);
    return;
  }
  const coordinator::RequestEntry* entry = log_.GetState().FindRequest(response.request_id);
  const bool has_former_model = entry != nullptr && entry->record->model_digest != model_digest_;
  const bool needs_new_request = has_former_model || NeedsNewRequest(response);
  if (needs_new_request ? ++line.attempt_index < kMaxAttemptCount || has_former_model
                        : IsTransient(response)) {
    if (needs_new_request && !response.request_id.empty()) log_.RecordDelivery(response.request_id);
    if (!needs_new_request) run.retry_time = loop_.GetTime() + kLineRetryDelay;
    run.waiting_lines.push_front(std::move(run.open_lines.extract(line_number).mapped()));
    return;
  }
  run.results.push_back(FormatResult(run.batch.header().id(), line.input, response));
  if (entry != nullptr) run.results.back().model_digest = ViewText(model_digest_);
  CommitResults(run);
}

void BatchRunner::CommitResults(Run& run) {
  if (run.commit_results == nullptr && !run.results.empty())
    run.commit_results = std::make_shared<std::vector<LineResult>>(std::exchange(run.results, {}));
  if (run.commit_results == nullptr || std::exchange(run.is_committing, true)) return;
  const auto on_done = [this, &run](const Status& status) {
    run.is_committing = false;
    if (!status.IsOk()) return HandleError(status);  // The next tick repeats the commit.
    for (const LineResult& result : *run.commit_results) run.open_lines.erase(result.line_number);
    run.commit_results.reset();
    CommitResults(run);
    StartLines();
  };
  log_.CommitUserChange("",
                        MakeResultCommit(run.batch, run.commit_results, GetUnixSeconds(loop_),
                                         services_.find_model_name(model_digest_)),
                        run.guard.WrapCallback(on_done));
}

void BatchRunner::CommitOnce(coordinator::Mutation mutation) {
  const std::string subject = mutation.subject;
  if (!pending_subjects_.insert(subject).second) return;
  log_.CommitUserChange("", std::move(mutation),
                        guard_.WrapCallback([this, subject](const Status& status) {
                          pending_subjects_.erase(subject);
                          HandleError(status);
                        }));
}

// A later tick repeats whatever has failed.
void BatchRunner::HandleError(const Status& status) {
  if (status.GetCode() == StatusCode::kCorruption) return log_.ReloadMirror();
  if (status.GetCode() == StatusCode::kIoError || status.GetCode() == StatusCode::kInvalidArgument)
    spdlog::error("cannot run a batch: {}", status.GetMessage());
}

}  // namespace codedlm::batch
