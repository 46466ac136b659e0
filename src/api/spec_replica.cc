#include "api/spec_replica.h"

#include <spdlog/spdlog.h>

#include "admin/update_check.h"
#include "coordinator/models/model_changer.h"
#include "station/operator_token.h"

namespace codedlm::api {
namespace {

constexpr Duration kSpecCheckInterval = std::chrono::milliseconds(100);
constexpr Duration kSpecSaveRetryDelay = std::chrono::seconds(5);

bool NamesKeyFile(const station::SpecContent& content) {
  const Result<station::StationSpec> spec = station::ParseSpecText(content.station_toml);
  return spec.IsOk() && !admin::CheckDefaultKeyFile(*spec).IsOk();
}

// A re-encoding from an earlier time with the same n and k must not override the operator's k. A
// rollback returns to the code that the station had.
void DiscardFormerCodeChanges(const station::SpecRecord& stored, const station::SpecRecord& record,
                              coordinator::MaintenanceRecord& maintenance) {
  if (stored.revision == record.revision || !record.rollback_reason.empty()) return;
  const auto previous = station::ParseSpecText(stored.content.station_toml);
  const auto spec = station::ParseSpecText(record.content.station_toml);
  if (!previous.IsOk() || !spec.IsOk() ||
      (previous->device_count == spec->device_count &&
       previous->data_shard_count == spec->data_shard_count)) {
    return;
  }
  if (maintenance.GetDataShardCount(spec->device_count, spec->data_shard_count) !=
      spec->data_shard_count) {
    maintenance.code_changes.clear();
  }
}

}  // namespace

SpecReplica::SpecReplica(EventLoop& loop, coordinator::RequestLog& log, const ApiOptions& options)
    : loop_(loop),
      log_(log),
      config_(options.config),
      model_changer_(*options.model_changer),
      timer_(loop, kSpecCheckInterval, [this] { RunTick(); }) {}

Result<std::unique_ptr<SpecReplica>> SpecReplica::Create(EventLoop& loop,
                                                         coordinator::RequestLog& log,
                                                         const ApiOptions& options) {
  const station::CoordinatorConfig& config = options.config;
  std::unique_ptr<SpecReplica> replica(new SpecReplica(loop, log, options));
  CODEDLM_ASSIGN_OR_RETURN(replica->authority_,
                           station::ReadCertificate(config.credentials.coordinator_ca_file));
  CODEDLM_ASSIGN_OR_RETURN(replica->running_content_,
                           station::ReadInstalledContent(config.directory));
  CODEDLM_ASSIGN_OR_RETURN(replica->local_record_, station::ReadLocalSpec(config.directory));
  // The option api_key_file can name a file that the operator maintains outside the spec.
  const std::string digest = station::FormatKeyDigest(config.api_key);
  if (digest != replica->running_content_.api_key_digest) replica->file_key_digest_ = digest;
  if (replica->local_record_.retired_key_digests.contains(replica->file_key_digest_)) {
    spdlog::warn("api_key_file has a replaced key, so the key of the station's spec applies");
  }
  replica->record_ = replica->local_record_;
  replica->RetireFileKey(replica->record_);
  if (replica->record_ != replica->local_record_) replica->SetLocalRecord(replica->record_);
  return replica;
}

// The removal of the option api_key_file replaces that file's key, which a rollback or a board's
// revert must not restore with the option. The rollback of its addition replaces nothing.
void SpecReplica::RetireFileKey(station::SpecRecord& record) const {
  if (!file_key_digest_.empty() && file_key_digest_ != record.content.api_key_digest &&
      record.rollback_reason.empty() && NamesKeyFile(running_content_) &&
      !NamesKeyFile(record.content)) {
    record.retired_key_digests.insert(file_key_digest_);
  }
}

void SpecReplica::SetLocalRecord(station::SpecRecord record) {
  local_record_ = std::move(record);
  local_record_.rollout = {};
  local_record_.stalled_boards.clear();
  pending_copy_ = station::FormatSpecCopy(local_record_);
}

void SpecReplica::SaveLocalRecord() {
  if (pending_copy_ == saved_copy_ || loop_.GetTime() < save_retry_time_) return;
  const Status status = station::SaveCachedSpec(config_.directory, local_record_);
  if (!status.IsOk() && save_retry_time_ == TimePoint())
    spdlog::warn("cannot save a copy of the spec: {}", status.GetMessage());
  save_retry_time_ = status.IsOk() ? TimePoint() : loop_.GetTime() + kSpecSaveRetryDelay;
  if (status.IsOk()) saved_copy_ = pending_copy_;
}

void SpecReplica::AdoptRecord(const station::SpecRecord& record) {
  SetLocalRecord(station::FastForwardSpec(local_record_, record));
  record_ = stored_record_ ? MergeLocalRecord(*stored_record_) : local_record_;
  SaveLocalRecord();
}

station::SpecRecord SpecReplica::MergeLocalRecord(const station::SpecRecord& stored) const {
  station::SpecRecord record = station::MergeSpecCopy(stored, local_record_);
  for (const std::string& digest : local_record_.retired_key_digests) {
    if (digest != record.content.api_key_digest) record.retired_key_digests.insert(digest);
  }
  RetireFileKey(record);
  if (record.revision == stored.revision || !config_.has_https_chain) return record;
  // `codedlm enroll` can record a change that the station's boards cannot take one at a time.
  const auto previous = station::ParseSpecText(stored.content.station_toml);
  const auto spec = station::ParseSpecText(record.content.station_toml);
  if (!previous.IsOk() || !spec.IsOk()) return record;
  const bool changes_addresses = admin::ChangesAddresses(*previous, *spec);
  record.rollout.is_all_at_once |= changes_addresses || admin::ChangesCode(*previous, *spec);
  if (changes_addresses && stored.rollout.previous_toml.empty() &&
      !record.rollout.previous_toml.empty()) {
    record.rollout.previous_toml =
        admin::MakeRollbackToml(stored.content.station_toml, record.content.station_toml);
  }
  return record;
}

const station::SpecRecord& SpecReplica::GetRecord() {
  if (log_.GetSpecText() == stored_text_) return record_;
  stored_text_ = log_.GetSpecText();
  const Result<station::SpecRecord> stored = station::ParseSpecRecord(stored_text_);
  stored_record_ = stored.IsOk() ? std::optional(*stored) : std::nullopt;
  record_ = stored.IsOk() ? MergeLocalRecord(*stored) : local_record_;
  return record_;
}

bool SpecReplica::IsStored() {
  const station::SpecRecord& record = GetRecord();
  return record == stored_record_ && log_.CheckStoreAccess().IsOk();
}

coordinator::SpecUpdate SpecReplica::ConvertUpdate(Update update) const {
  return [this, update = std::move(update)](std::string& text,
                                            coordinator::MaintenanceRecord& maintenance) -> Status {
    CODEDLM_ASSIGN_OR_RETURN(const station::SpecRecord stored,
                             text.empty() ? local_record_ : station::ParseSpecRecord(text));
    CODEDLM_ASSIGN_OR_RETURN(station::SpecRecord record, update(MergeLocalRecord(stored)));
    RetireFileKey(record);
    DiscardFormerCodeChanges(stored, record, maintenance);
    if (record.rollout.owns_station_drain != stored.rollout.owns_station_drain) {
      maintenance.is_drained = record.rollout.owns_station_drain;
      maintenance.is_upgrade_drain = false;
    }
    text = FormatJson(station::FormatSpecRecord(record));
    return {};
  };
}

bool SpecReplica::IsOperatorToken(std::string_view key) {
  return key.starts_with(station::kOperatorTokenPrefix) &&
         station::VerifyOperatorToken(*authority_, GetRecord().revision, key);
}

bool SpecReplica::IsAdministratorKey(std::string_view key) {
  const station::SpecRecord& record = GetRecord();
  const bool uses_file_key =
      !file_key_digest_.empty() && !record.retired_key_digests.contains(file_key_digest_);
  const std::string& digest = uses_file_key ? file_key_digest_ : record.content.api_key_digest;
  // The time that a comparison of digests takes reveals nothing about a key.
  return station::FormatKeyDigest(key) == digest || IsOperatorToken(key);
}

// Up to version 0.4.0, a coordinator can have missed a change of the key or of station.toml.
bool SpecReplica::IsSharedByMostVoters() const {
  const uint32_t voter_count = store::GetVoterCount(config_.coordinators.size());
  uint32_t count = 0;
  for (uint32_t id = 0; id < voter_count; ++id) {
    count += log_.GetNodeRecord({true, id}).spec_revision == local_record_.revision ? 1 : 0;
  }
  return count > voter_count / 2;
}

void SpecReplica::RunTick() {
  if (IsStored() && (pending_copy_.empty() || record_.revision != local_record_.revision ||
                     record_.retired_key_digests != local_record_.retired_key_digests)) {
    SetLocalRecord(record_);
  }
  SaveLocalRecord();
  if (!log_.CheckStoreAccess().IsOk()) return;
  // A process that is about to exit must not confirm its configuration.
  if (is_writing_ || model_changer_.HasDeferredError()) return;
  const auto on_done = guard_.WrapCallback([this](const Status&) { is_writing_ = false; });
  const auto report = [revision = local_record_.revision,
                       digest = station::ComputeConfigDigest(running_content_)](auto& node) {
    node.spec_revision = revision;
    node.config_digest = digest;
  };
  coordinator::NodeRecord node = log_.GetNodeRecord({true, config_.id});
  report(node);
  if (node != log_.GetNodeRecord({true, config_.id})) {
    is_writing_ = true;
    log_.UpdateNodeRecord({true, config_.id}, report, on_done);
  } else if (!IsStored() && !local_record_.content.station_toml.empty() &&
             (stored_record_ || local_record_.generation > 1 || IsSharedByMostVoters())) {
    is_writing_ = true;
    log_.UpdateSpec(ConvertUpdate([](const station::SpecRecord& record) { return record; }),
                    on_done);
  }
}

}  // namespace codedlm::api
