#include "batch/batch_mutations.h"

#include "coordinator/control/state/mutations.h"

namespace codedlm::batch {
namespace {

using coordinator::Mutation;
using coordinator::StationState;
using proto::BatchValue;
using proto::FileValue;
using Puts = std::vector<store::Transaction::Put>;

// The data of one transaction stops growing at these sizes, so that it delays no token for long.
constexpr size_t kMaxCommitBytes = 96 << 10;
// A result and its delivery take two writes and two conditions.
constexpr size_t kMaxCommitPutCount = (coordinator::kMaxMutationOperations - 8) / 2;
constexpr int64_t kUploadExpirySeconds = 600;
constexpr int64_t kTombstoneExpirySeconds = 600;

// `plan` adds the next writes to an empty transaction, or none if the change is complete. They are
// conditional on the key `subject`.
Mutation MakeMutation(const std::string& subject,
                      std::function<Status(const StationState&, store::Transaction&)> plan) {
  const auto plan_step = [=](const StationState& state,
                             store::Transaction& transaction) -> std::optional<Status> {
    store::Transaction step{.conditions = {state.GetBatchValues().MakeCondition(subject)}};
    const Status status = plan(state, step);
    if (!status.IsOk() || step.GetWriteCount() == 0) return status;
    std::ranges::move(step.conditions, std::back_inserter(transaction.conditions));
    std::ranges::move(step.puts, std::back_inserter(transaction.puts));
    std::ranges::move(step.deleted_prefixes, std::back_inserter(transaction.deleted_prefixes));
    return std::nullopt;
  };
  return {.subject = subject, .plan = plan_step, .is_bulk = true};
}

template <typename Record>
store::Transaction::Put EncodeRecord(const Record& record) {
  return coordinator::EncodeBytes(MakeRecordKey(record), record.SerializeAsString());
}

// The stored clock lags by up to its interval.
Status SetExpiry(const ValueTree& values, int64_t retention_seconds, proto::RecordHeader& header) {
  CODEDLM_ASSIGN_OR_RETURN(const int64_t clock_seconds, ReadClockSeconds(values));
  header.set_expiry_seconds(clock_seconds + kClockInterval.count() + retention_seconds);
  return {};
}

Status PlanTombstone(const ValueTree& values, const proto::RecordHeader& header, Puts& puts) {
  proto::TombstoneValue tombstone;
  *tombstone.mutable_header() = header;
  CODEDLM_RETURN_IF_ERROR(SetExpiry(values, kTombstoneExpirySeconds, *tombstone.mutable_header()));
  puts.push_back(EncodeRecord(tombstone));
  return {};
}

Status CheckRecordCount(const ValueTree& values, const std::string& directory,
                        std::string_view plural_name) {
  if (values.GetTotals(directory).key_count < kMaxUserRecordCount) return {};
  return MakeError(StatusCode::kResourceExhausted, "this user has the maximum of {} {}",
                   kMaxUserRecordCount, plural_name);
}

Status PlanUpload(const ValueTree& values, FileValue file, const std::vector<std::string>& chunks,
                  Puts& puts) {
  const proto::RecordHeader& header = file.header();
  const UserKeys keys(header.user());
  if (values.FindEntry(MakeRecordKey(file)) == nullptr)
    CODEDLM_RETURN_IF_ERROR(CheckRecordCount(values, keys.MakeFileKey(""), "files"));
  size_t index = values.GetTotals(keys.MakeDataDirectory(header.id())).key_count;
  if (index == chunks.size()) return {};
  uint64_t missing_bytes = 0;
  for (const std::string& chunk : std::span(chunks).subspan(index))
    missing_bytes += chunk.size() + ValueTree::kKeyOverheadBytes;
  CODEDLM_RETURN_IF_ERROR(CheckQuota(values, header.user(), missing_bytes, kMaxUploadedBytes));
  for (size_t bytes = 0; index < chunks.size() && bytes < kMaxCommitBytes; ++index) {
    bytes += chunks[index].size();
    puts.push_back(coordinator::EncodeBytes(keys.MakeDataKey(header.id(), index), chunks[index]));
  }
  file.set_is_complete(index == chunks.size());
  CODEDLM_RETURN_IF_ERROR(
      SetExpiry(values, file.is_complete() ? header.retention_seconds() : kUploadExpirySeconds,
                *file.mutable_header()));
  puts.push_back(EncodeRecord(file));
  return {};
}

Status PlanBatchCreation(const StationState& state, BatchValue batch, store::Transaction& step) {
  const ValueTree& values = state.GetBatchValues();
  const std::string& user = batch.header().user();
  const UserKeys keys(user);
  if (values.FindEntry(MakeRecordKey(batch)) != nullptr) return {};
  CODEDLM_ASSIGN_OR_RETURN(const auto file,
                           ReadRecord<FileValue>(values, keys.MakeFileKey(batch.input_file_id())));
  CODEDLM_RETURN_IF_ERROR(CheckRecordCount(values, keys.MakeBatchKey(""), "batches"));
  CODEDLM_RETURN_IF_ERROR(CheckQuota(values, user, batch.ByteSizeLong(), kMaxUploadedBytes));
  batch.set_request_count(file.request_count());
  if (const auto key = state.GetApiKeys().find(user); key != state.GetApiKeys().end())
    batch.set_key_digest(std::string(ViewText(key->second.key_digest)));
  step.conditions.push_back(values.MakeCondition(MakeRecordKey(batch)));
  // The new revision of the file fails a concurrent deletion.
  step.puts = {EncodeRecord(batch), EncodeRecord(file)};
  return {};
}

// Writes `batch`, and the records of its result files if it has ended.
Status PlanBatchUpdate(const ValueTree& values, BatchValue batch, int64_t unix_seconds,
                       Puts& puts) {
  if (batch.state() != BatchValue::ACTIVE) {
    batch.set_finished_unix_seconds(unix_seconds);
    CODEDLM_RETURN_IF_ERROR(
        SetExpiry(values, batch.header().retention_seconds(), *batch.mutable_header()));
    for (const bool is_error : {false, true}) {
      FileValue file;
      *file.mutable_header() = batch.header();
      file.mutable_header()->set_id(MakeResultFileId(batch, is_error));
      file.mutable_header()->set_created_unix_seconds(unix_seconds);
      file.mutable_header()->set_creation_revision(
          values.MakeCondition(MakeRecordKey(batch)).revision);
      file.set_filename(batch.header().id() + (is_error ? "_error.jsonl" : "_output.jsonl"));
      file.set_byte_count((is_error ? batch.errors() : batch.outputs()).byte_count());
      file.set_is_complete(true);
      file.set_is_output(true);
      if (file.byte_count() > 0) puts.push_back(EncodeRecord(file));
    }
  }
  puts.push_back(EncodeRecord(batch));
  return {};
}

// Each API has its own names for the counts.
void AddResultTotals(const LineResult& result, BatchValue& batch) {
  auto& totals = *(result.is_error ? batch.mutable_errors() : batch.mutable_outputs());
  totals.set_line_count(totals.line_count() + 1);
  totals.set_byte_count(totals.byte_count() + result.text.size());
  if (!result.usage.is_object()) return;
  const auto sum_counts = [&](std::initializer_list<const char*> paths) {
    uint64_t sum = 0;
    for (const char* path : paths) sum += result.usage.value(Json::json_pointer(path), uint64_t{0});
    return sum;
  };
  batch.set_input_token_count(
      batch.input_token_count() +
      sum_counts({"/prompt_tokens", "/input_tokens", "/cache_read_input_tokens"}));
  batch.set_cached_token_count(
      batch.cached_token_count() +
      sum_counts({"/prompt_tokens_details/cached_tokens", "/input_tokens_details/cached_tokens",
                  "/cache_read_input_tokens"}));
  batch.set_output_token_count(batch.output_token_count() +
                               sum_counts({"/completion_tokens", "/output_tokens"}));
  batch.set_reasoning_token_count(batch.reasoning_token_count() +
                                  sum_counts({"/output_tokens_details/reasoning_tokens"}));
}

// The runner computes the deleted results again, so one output file never has two models' answers.
void PlanRestart(BatchValue batch, const std::string& model_digest, store::Transaction& step) {
  for (const bool is_error : {false, true}) {
    step.deleted_prefixes.push_back(
        UserKeys(batch.header().user()).MakeDataDirectory(MakeResultFileId(batch, is_error)));
  }
  batch.set_model_digest(model_digest);
  batch.clear_outputs();
  batch.clear_errors();
  batch.clear_input_token_count();
  batch.clear_cached_token_count();
  batch.clear_output_token_count();
  batch.clear_reasoning_token_count();
  step.puts.push_back(EncodeRecord(batch));
}

enum class ModelMatch { kSame, kOther, kUnknown };

// Returns the text of `line` that follows the first `prefix`, if there is one.
std::optional<std::string_view> FindTextAfter(std::string_view line, std::string_view prefix) {
  const size_t index = line.find(prefix);
  if (index == std::string_view::npos) return std::nullopt;
  return line.substr(index + prefix.size());
}

// For an output line that version 0.5.0 has stored. Responses and Messages name no fingerprint.
ModelMatch CompareAnswerModel(const StationState& state, const BatchValue& batch,
                              std::string_view line, const Digest& digest,
                              const std::string& model_name) {
  if (const auto text = FindTextAfter(line, R"("system_fingerprint":")")) {
    return text->starts_with(coordinator::FormatModelFingerprint(digest)) ? ModelMatch::kSame
                                                                          : ModelMatch::kOther;
  }
  const std::string_view id = FindTextAfter(line, R"("request_id":")").value_or("");
  if (const auto* entry = state.FindRequest(std::string(id.substr(0, id.find('"')))))
    return entry->record->model_digest == digest ? ModelMatch::kSame : ModelMatch::kOther;
  if (!model_name.empty() && FindTextAfter(line, R"("model":")") &&
      !FindTextAfter(line, R"("model":)" + FormatJson(model_name))) {
    return ModelMatch::kOther;
  }
  // Each installation and each switch writes the maintenance record.
  const bool may_have_switched =
      state.GetMaintenance().model_digest != coordinator::kNoModel &&
      state.GetKeyRevision(coordinator::kMaintenanceKey) > batch.header().creation_revision();
  return may_have_switched ? ModelMatch::kUnknown : ModelMatch::kSame;
}

// Moves the output line `text` of `entry` to the error file. It keeps its response.
void PlanUnknownModelError(const ValueTree::Entry& entry, std::string_view text, BatchValue& batch,
                           store::Transaction& step) {
  const UserKeys keys(batch.header().user());
  const std::string line_key =
      entry.key.substr(keys.MakeDataDirectory(MakeResultFileId(batch, /*is_error=*/false)).size());
  const LineResult error{
      .is_error = true,
      .text = std::string(text.substr(0, text.rfind(R"(,"error":null)"))) +
              R"(,"error":{"code":"model_unknown","message":"version 0.5.0 did not record )"
              R"(which model wrote this response"}})"
              "\n"};
  step.deleted_prefixes.push_back(entry.key);
  step.puts.push_back(coordinator::EncodeBytes(
      keys.MakeDataDirectory(MakeResultFileId(batch, /*is_error=*/true)) + line_key, error.text));
  batch.mutable_outputs()->set_line_count(batch.outputs().line_count() - 1);
  batch.mutable_outputs()->set_byte_count(batch.outputs().byte_count() - text.size());
  AddResultTotals(error, batch);
}

// Gives `batch` the `model_digest` if all its answers are of that model. Otherwise it adds writes
// to the empty `step` that remove other answers from the output file.
Status PlanModelAssignment(const StationState& state, const std::string& model_digest,
                           const std::string& model_name, BatchValue& batch,
                           store::Transaction& step) {
  if (batch.model_digest() == model_digest) return {};
  const auto restart_batch = [&] {
    step.puts.clear();
    step.deleted_prefixes.clear();
    PlanRestart(batch, model_digest, step);
    return Status();
  };
  if (!batch.model_digest().empty()) return restart_batch();
  const Digest digest = ReadDigest(model_digest).value_or(Digest());
  const std::string directory = UserKeys(batch.header().user())
                                    .MakeDataDirectory(MakeResultFileId(batch, /*is_error=*/false));
  size_t bytes = 0;
  for (const ValueTree::Entry& entry : state.GetBatchValues().ListEntries(directory)) {
    if (bytes >= kMaxCommitBytes || step.puts.size() == kMaxCommitPutCount) break;
    CODEDLM_ASSIGN_OR_RETURN(const std::string_view text, entry.DecodeContent());
    const ModelMatch match = CompareAnswerModel(state, batch, text, digest, model_name);
    if (match == ModelMatch::kOther) return restart_batch();
    if (match == ModelMatch::kSame) continue;
    PlanUnknownModelError(entry, text, batch, step);
    bytes += text.size();
  }
  if (step.puts.empty()) {
    batch.set_model_digest(model_digest);
  } else {
    step.puts.push_back(EncodeRecord(batch));
  }
  return {};
}

Status PlanResults(const StationState& state, BatchValue batch,
                   const std::vector<LineResult>& results, int64_t unix_seconds,
                   store::Transaction& step) {
  const ValueTree& values = state.GetBatchValues();
  Puts& puts = step.puts;
  const std::string user = batch.header().user();
  ResultQuota quota(values);
  uint64_t bytes = 0;
  for (const LineResult& result : results) {
    if (bytes >= kMaxCommitBytes || puts.size() == kMaxCommitPutCount) break;
    if (HasResult(values, batch, result.line_number) ||
        (!result.model_digest.empty() && result.model_digest != batch.model_digest())) {
      continue;
    }
    bytes += result.text.size() + ValueTree::kKeyOverheadBytes;
    if (bytes > quota.GetRemainingBytes(batch)) {
      batch.set_state(BatchValue::FAILED);
      batch.set_error_code("storage_quota_exceeded");
      batch.set_error_message(fmt::format(
          "the batch's input and results exceed {} bytes; submit the remaining lines as another "
          "batch",
          kMaxStoredBytes / 2));
      break;
    }
    if (Status room = quota.CheckRoom(batch, bytes); !room.IsOk()) {
      if (puts.empty()) return room;
      break;
    }
    puts.push_back(coordinator::EncodeBytes(
        UserKeys(user).MakeDataKey(MakeResultFileId(batch, result.is_error), result.line_number),
        result.text));
    AddResultTotals(result, batch);
    coordinator::MakeDelivery(result.request_id, /*covers_failed_audit=*/true).plan(state, step);
  }
  if (batch.outputs().line_count() + batch.errors().line_count() == batch.request_count())
    batch.set_state(BatchValue::COMPLETED);
  return bytes == 0 ? Status() : PlanBatchUpdate(values, std::move(batch), unix_seconds, puts);
}

}  // namespace

Status AdoptIncompleteUpload(const ValueTree& values, FileValue& file) {
  CODEDLM_ASSIGN_OR_RETURN(const auto files, ListRecords<FileValue>(values, file.header().user()));
  for (const FileValue& other : files) {
    if (!other.is_complete() && other.content_digest() == file.content_digest() &&
        other.filename() == file.filename()) {
      file.mutable_header()->set_id(other.header().id());
    }
  }
  return {};
}

Mutation MakeUpload(const FileValue& file, std::shared_ptr<const std::vector<std::string>> chunks) {
  return MakeMutation(
      MakeRecordKey(file),
      [file, chunks = std::move(chunks)](const StationState& state, store::Transaction& step) {
        return PlanUpload(state.GetBatchValues(), file, *chunks, step.puts);
      });
}

Mutation MakeFileDeletion(const FileValue& file) {
  const std::string key = MakeRecordKey(file);
  return MakeMutation(
      key,
      [key, header = file.header()](const StationState& state, store::Transaction& step) -> Status {
        if (state.GetBatchValues().FindEntry(key) == nullptr) return {};
        CODEDLM_ASSIGN_OR_RETURN(const auto batches,
                                 ListRecords<BatchValue>(state.GetBatchValues(), header.user()));
        for (const BatchValue& batch : batches) {
          if (batch.state() != BatchValue::ACTIVE || batch.input_file_id() != header.id()) continue;
          return MakeError(StatusCode::kConflict,
                           "the file is the input of {}; cancel that batch first",
                           batch.header().id());
        }
        step.deleted_prefixes = {key, UserKeys(header.user()).MakeDataDirectory(header.id())};
        return PlanTombstone(state.GetBatchValues(), header, step.puts);
      });
}

Mutation MakeBatchCreation(const BatchValue& batch) {
  return MakeMutation(UserKeys(batch.header().user()).MakeFileKey(batch.input_file_id()),
                      [batch](const StationState& state, store::Transaction& step) {
                        return PlanBatchCreation(state, batch, step);
                      });
}

Mutation MakeResultCommit(const BatchValue& batch,
                          std::shared_ptr<const std::vector<LineResult>> results,
                          int64_t unix_seconds, const std::string& model_name) {
  const std::string key = MakeRecordKey(batch);
  std::string model_digest;
  for (const LineResult& result : *results) {
    if (!result.model_digest.empty()) model_digest = result.model_digest;
  }
  return MakeMutation(key, [=](const StationState& state, store::Transaction& step) -> Status {
    const ValueTree& values = state.GetBatchValues();
    CODEDLM_ASSIGN_OR_RETURN(BatchValue current, ReadRecord<BatchValue>(values, key));
    if (current.state() != BatchValue::ACTIVE) return {};
    if (!model_digest.empty()) {
      CODEDLM_RETURN_IF_ERROR(PlanModelAssignment(state, model_digest, model_name, current, step));
      if (!step.puts.empty()) return {};
    }
    return PlanResults(state, std::move(current), *results, unix_seconds, step);
  });
}

Mutation MakeModelAssignment(const BatchValue& batch, const std::string& model_digest,
                             const std::string& model_name) {
  const std::string key = MakeRecordKey(batch);
  return MakeMutation(key, [=](const StationState& state, store::Transaction& step) -> Status {
    const ValueTree& values = state.GetBatchValues();
    CODEDLM_ASSIGN_OR_RETURN(BatchValue current, ReadRecord<BatchValue>(values, key));
    if (current.state() != BatchValue::ACTIVE || !current.model_digest().empty()) return {};
    CODEDLM_RETURN_IF_ERROR(PlanModelAssignment(state, model_digest, model_name, current, step));
    if (step.puts.empty()) step.puts.push_back(EncodeRecord(current));
    return {};
  });
}

Mutation MakeBatchCancellation(const BatchValue& batch, int64_t unix_seconds,
                               std::string error_code, std::string error_message) {
  const std::string key = MakeRecordKey(batch);
  return MakeMutation(key,
                      [=, code = std::move(error_code), message = std::move(error_message)](
                          const StationState& state, store::Transaction& step) -> Status {
                        const ValueTree& values = state.GetBatchValues();
                        CODEDLM_ASSIGN_OR_RETURN(BatchValue current,
                                                 ReadRecord<BatchValue>(values, key));
                        if (current.state() != BatchValue::ACTIVE) return {};
                        current.set_state(BatchValue::CANCELLED);
                        current.set_error_code(code);
                        current.set_error_message(message);
                        return PlanBatchUpdate(values, std::move(current), unix_seconds, step.puts);
                      });
}

Mutation MakeBatchDeletion(const BatchValue& batch) {
  const std::string key = MakeRecordKey(batch);
  return MakeMutation(
      key, [key, header = batch.header()](const StationState& state, store::Transaction& step) {
        if (state.GetBatchValues().FindEntry(key) == nullptr) return Status();
        step.deleted_prefixes = {key};
        return PlanTombstone(state.GetBatchValues(), header, step.puts);
      });
}

Mutation MakeTombstoneDeletion(const proto::TombstoneValue& tombstone) {
  const std::string key = MakeRecordKey(tombstone);
  return MakeMutation(key,
                      [key, expiry_seconds = tombstone.header().expiry_seconds()](
                          const StationState& state, store::Transaction& step) -> Status {
                        if (state.GetBatchValues().FindEntry(key) == nullptr) return {};
                        CODEDLM_ASSIGN_OR_RETURN(
                            const auto current,
                            ReadRecord<proto::TombstoneValue>(state.GetBatchValues(), key));
                        if (current.header().expiry_seconds() == expiry_seconds)
                          step.deleted_prefixes = {key};
                        return {};
                      });
}

Mutation MakeClockAdvance(int64_t seconds) {
  return MakeMutation(
      kClockKey, [=](const StationState& state, store::Transaction& step) -> Status {
        CODEDLM_ASSIGN_OR_RETURN(const int64_t stored_seconds,
                                 ReadClockSeconds(state.GetBatchValues()));
        proto::ClockValue clock;
        clock.set_seconds(seconds);
        if (stored_seconds < seconds)
          step.puts = {coordinator::EncodeBytes(kClockKey, clock.SerializeAsString())};
        return {};
      });
}

}  // namespace codedlm::batch
