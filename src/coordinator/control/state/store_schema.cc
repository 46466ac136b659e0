#include "coordinator/control/state/store_schema.h"

#include <algorithm>
#include <array>
#include <utility>

#include "coordinator/control/state/audit_schema.h"
#include "coordinator/control/state/stored_command.pb.h"
#include "coordinator/control/state/stored_maintenance.pb.h"
#include "coordinator/control/state/stored_records.pb.h"
#include "coordinator/control/state/stored_spec.pb.h"
#include "coordinator/control/state/stored_value.h"

namespace codedlm::coordinator {
namespace {

constexpr size_t kChecksumBytes = 8;
constexpr std::string_view kRequestPrefix = "request/";
constexpr std::string_view kIdempotencyPrefix = "idempotency/";

// A pattern that starts with a slash follows a request's id. One that ends with a slash is a
// prefix.
constexpr auto kKeyPatterns = std::to_array<std::pair<std::string_view, KeyKind>>({
    {"/tokens/", KeyKind::kTokenRecord},
    {"/spec", KeyKind::kSpec},
    {"/assignment", KeyKind::kAssignment},
    {"/outcome", KeyKind::kOutcome},
    {"/undelivered", KeyKind::kUndelivered},
    {"/audit", KeyKind::kAudit},
    {"/source", KeyKind::kSource},
    {kAuditLedgerKey, KeyKind::kAuditLedger},
    {kIdempotencyPrefix, KeyKind::kIdempotency},
    {"slot/", KeyKind::kSlot},
    {"admission/", KeyKind::kAdmission},
    {"spare/", KeyKind::kSpare},
    {"node/", KeyKind::kNode},
    {"exclusion/", KeyKind::kExclusion},
    {"api_key/", KeyKind::kApiKey},
    {"command/", KeyKind::kCommand},
    {"registry/", KeyKind::kRegistry},
    {kBatchPrefix, KeyKind::kBatch},
    {kClusterVersionKey, KeyKind::kClusterVersion},
    {kRetentionClockKey, KeyKind::kRetentionClock},
    {kStationSpecKey, KeyKind::kStationSpec},
    {kMaintenanceKey, KeyKind::kMaintenance},
});

// By proto::OutcomeValue::Kind.
constexpr std::array kFinalStates = {RequestState::kStopped, RequestState::kLengthReached,
                                     RequestState::kCancelled, RequestState::kRefused};

std::string ComputeChecksum(std::string_view key, char version, std::string_view message) {
  const Digest digest = Hasher()
                            .AddInteger(version)
                            .AddInteger(key.size())
                            .AddText(key)
                            .AddText(message)
                            .FinishDigest();
  return std::string(ViewText(digest).substr(0, kChecksumBytes));
}

// Release 0.4.0 ignores unknown keys, but refuses a store that has a value of another format.
char GetFormatVersion(std::string_view key) {
  return key == kClusterVersionKey ? kStoreFormatVersion + 1 : kStoreFormatVersion;
}

proto::AdmissionValue MakeAdmissionValue(const AdmissionRecord& admission) {
  proto::AdmissionValue value;
  value.set_is_coordinator(admission.is_coordinator);
  value.set_node_id(admission.node_id);
  value.set_generation(admission.generation);
  value.set_action(static_cast<proto::AdmissionValue::Action>(admission.action));
  value.set_board_serial(admission.board_serial);
  value.set_reason(admission.reason);
  value.set_created_unix_seconds(admission.created_unix_seconds);
  value.set_key_fingerprint(admission.key_fingerprint);
  value.set_certificate(admission.certificate);
  value.set_https_chain(admission.https_chain);
  value.set_is_automatic(admission.is_automatic);
  return value;
}

AdmissionRecord ReadAdmissionValue(const proto::AdmissionValue& value) {
  return {.is_coordinator = value.is_coordinator(),
          .node_id = value.node_id(),
          .generation = value.generation(),
          .action = static_cast<AdmissionRecord::Action>(value.action()),
          .board_serial = value.board_serial(),
          .reason = value.reason(),
          .created_unix_seconds = value.created_unix_seconds(),
          .key_fingerprint = value.key_fingerprint(),
          .certificate = value.certificate(),
          .https_chain = value.https_chain(),
          .is_automatic = value.is_automatic()};
}

}  // namespace

store::Transaction::Put EncodeBytes(std::string key, std::string_view bytes) {
  const char version = GetFormatVersion(key);
  std::string value = version + ComputeChecksum(key, version, bytes).append(bytes);
  return {std::move(key), std::move(value)};
}

Result<std::string_view> DecodeBytes(std::string_view key, std::string_view value,
                                     store::Revision revision) {
  if (value.size() < 1 + kChecksumBytes) return MakeDamageError({.revision = revision});
  const std::string_view bytes = value.substr(1 + kChecksumBytes);
  if (value.substr(1, kChecksumBytes) != ComputeChecksum(key, value[0], bytes)) {
    return MakeDamageError({.revision = revision});
  }
  if (value[0] != GetFormatVersion(key)) {
    return MakeError(StatusCode::kInvalidArgument,
                     "the store has format version {}, and this program reads version {}",
                     int{value[0]}, int{GetFormatVersion(key)});
  }
  return bytes;
}

store::Transaction::Put EncodeValue(std::string key, const google::protobuf::MessageLite& message) {
  return EncodeBytes(std::move(key), message.SerializeAsString());
}

Status MakeDamageError(const store::KeyChange& change) {
  return MakeError(StatusCode::kCorruption, "the store's value at revision {} is damaged",
                   change.revision);
}

Status ParseValue(const store::KeyChange& change, google::protobuf::MessageLite& message) {
  CODEDLM_ASSIGN_OR_RETURN(const std::string_view bytes,
                           DecodeBytes(change.key, *change.value, change.revision));
  if (!message.ParseFromArray(bytes.data(), bytes.size())) return MakeDamageError(change);
  return {};
}

std::optional<ParsedKey> ParseKey(std::string_view key) {
  std::string id;
  if (key.starts_with(kRequestPrefix)) {
    key.remove_prefix(kRequestPrefix.size());
    id = key.substr(0, key.find('/'));
    if (id.empty()) return std::nullopt;
    key.remove_prefix(id.size());
  }
  for (const auto& [pattern, kind] : kKeyPatterns) {
    const bool matches = pattern.ends_with('/') ? key.starts_with(pattern) : key == pattern;
    if (matches && pattern.starts_with('/') != id.empty()) return ParsedKey{kind, std::move(id)};
  }
  return std::nullopt;
}

std::string MakeRequestPrefix(std::string_view id) {
  return fmt::format("{}{}/", kRequestPrefix, id);
}

std::string MakeSpecKey(std::string_view id) { return MakeRequestPrefix(id) + "spec"; }

std::string MakeAssignmentKey(std::string_view id) { return MakeRequestPrefix(id) + "assignment"; }

std::string MakeOutcomeKey(std::string_view id) { return MakeRequestPrefix(id) + "outcome"; }

std::string MakeUndeliveredKey(std::string_view id) {
  return MakeRequestPrefix(id) + "undelivered";
}

std::string MakeIdempotencyIndexKey(std::string_view key_digest) {
  return fmt::format("{}{}", kIdempotencyPrefix, key_digest);
}

std::string MakeTokenRecordKey(const RequestRecord& request, size_t token_index) {
  return fmt::format("{}tokens/{:08}", MakeRequestPrefix(request.id),
                     token_index / GetTokensPerRecord(request));
}

store::Transaction::Put EncodeClusterVersion(const ClusterVersionRecord& record) {
  proto::ClusterVersionValue value;
  value.set_version(record.version);
  value.set_target_version(record.target_version);
  value.set_migration_count(record.migration_count);
  return EncodeValue(kClusterVersionKey, value);
}

Result<ClusterVersionRecord> DecodeClusterVersion(const store::KeyChange& change) {
  CODEDLM_ASSIGN_OR_RETURN(const auto value, DecodeValue<proto::ClusterVersionValue>(change));
  if (value.target_version() > kMaxClusterVersion) {
    return MakeError(StatusCode::kInvalidArgument,
                     "the store has cluster version {}, and this program supports version {}; {}",
                     value.target_version(), kMaxClusterVersion, kUpgradeAdvice);
  }
  return ClusterVersionRecord{value.version(), value.target_version(), value.migration_count()};
}

store::Transaction::Put EncodeSpec(const RequestRecord& request) {
  const RequestSpec& spec = request.spec;
  proto::SpecValue value;
  value.set_user(spec.user);
  if (!spec.cache_partition.empty()) value.set_cache_partition(spec.cache_partition);
  value.set_body_digest(std::string(ViewText(spec.body_digest)));
  value.mutable_prompt()->Add(spec.prompt.begin(), spec.prompt.end());
  *value.mutable_unknown_fields() = sampling::EncodeInferenceParameters(spec.parameters);
  value.set_api_options(spec.api_options);
  if (spec.is_bound_to_connection) value.set_is_bound_to_connection(true);
  if (spec.unread_delay_seconds > 0) value.set_unread_delay_seconds(spec.unread_delay_seconds);
  if (spec.is_background) value.set_is_background(true);
  if (!spec.batch_id.empty()) value.set_batch_id(spec.batch_id);
  value.mutable_expected_answer()->Add(spec.expected_answer.begin(), spec.expected_answer.end());
  value.set_model_digest(std::string(ViewText(request.model_digest)));
  value.set_created_unix_seconds(request.created_unix_seconds);
  return EncodeValue(MakeSpecKey(request.id), value);
}

Status DecodeSpec(const store::KeyChange& change, RequestRecord& request) {
  CODEDLM_ASSIGN_OR_RETURN(const auto value, DecodeValue<proto::SpecValue>(change));
  const std::optional<Digest> body_digest = ReadDigest(value.body_digest());
  Result<sampling::InferenceParameters> parameters =
      sampling::DecodeInferenceParameters(value.unknown_fields());
  const std::optional<Digest> model_digest = ReadDigest(
      value.has_legacy_model_digest() ? value.legacy_model_digest() : value.model_digest());
  if (!body_digest || !model_digest || !parameters.IsOk()) return MakeDamageError(change);
  RequestSpec& spec = request.spec;
  spec.user = value.user();
  spec.cache_partition = value.cache_partition();
  spec.body_digest = *body_digest;
  spec.prompt.assign(value.prompt().begin(), value.prompt().end());
  spec.parameters = *std::move(parameters);
  spec.api_options = value.api_options();
  spec.is_bound_to_connection = value.is_bound_to_connection();
  spec.unread_delay_seconds = value.unread_delay_seconds();
  spec.is_background = value.is_background();
  spec.batch_id = value.batch_id();
  spec.expected_answer.assign(value.expected_answer().begin(), value.expected_answer().end());
  request.model_digest = *model_digest;
  request.created_unix_seconds = value.created_unix_seconds();
  return {};
}

store::Transaction::Put EncodeAssignment(std::string_view id, const Assignment& assignment,
                                         const RunRecord& run_record) {
  proto::AssignmentValue value;
  if (assignment.owner_id) value.set_owner_id(*assignment.owner_id);
  if (assignment.standby_id) value.set_standby_id(*assignment.standby_id);
  value.set_furthest_position(run_record.progress.furthest_position);
  value.set_stalled_nanoseconds(run_record.progress.stalled_time.count());
  value.set_recomputed_row_count(run_record.progress.recomputed_row_count);
  for (const OwnerCrash& crash : run_record.crashes.crashes) {
    proto::AssignmentValue::Crash& stored = *value.add_crashes();
    stored.set_report_id(crash.report_id);
    stored.set_coordinator_id(crash.coordinator_id);
    stored.set_was_only_request(crash.was_only_request);
  }
  value.set_passed_probation_count(run_record.crashes.passed_probation_count);
  return EncodeValue(MakeAssignmentKey(id), value);
}

Status DecodeAssignment(const store::KeyChange& change, Assignment& assignment,
                        RunRecord& run_record) {
  CODEDLM_ASSIGN_OR_RETURN(const auto value, DecodeValue<proto::AssignmentValue>(change));
  assignment = {};
  if (value.has_owner_id()) assignment.owner_id = value.owner_id();
  if (value.has_standby_id()) assignment.standby_id = value.standby_id();
  run_record = {.progress = {value.furthest_position(), Duration(value.stalled_nanoseconds()),
                             value.recomputed_row_count()},
                .crashes = {.passed_probation_count = value.passed_probation_count()}};
  for (const proto::AssignmentValue::Crash& crash : value.crashes())
    run_record.crashes.crashes.push_back(
        {crash.report_id(), crash.coordinator_id(), crash.was_only_request()});
  return {};
}

store::Transaction::Put EncodeTokenRecord(const RequestRecord& request,
                                          std::span<const TokenId> answer,
                                          std::span<const sampling::TokenLogprob> logprobs,
                                          size_t token_index, uint32_t cached_prompt_token_count,
                                          std::span<const std::string> station_names,
                                          const ProducerIndexes& producer_indexes,
                                          const PeerRanges& peer_ranges) {
  const size_t token_record_size = GetTokensPerRecord(request);
  const size_t first_index = token_index - token_index % token_record_size;
  const auto tokens =
      answer.subspan(first_index, std::min(token_record_size, answer.size() - first_index));
  proto::TokenRecordValue value;
  value.set_first_index(first_index);
  value.mutable_tokens()->Add(tokens.begin(), tokens.end());
  value.set_cached_prompt_token_count(cached_prompt_token_count);
  for (const std::string& name : station_names) value.add_station_names(name);
  for (const auto& [id, index] : producer_indexes) {
    value.add_producer_ids(id);
    value.add_producer_indexes(index);
  }
  for (auto range = peer_ranges.begin(); range != peer_ranges.end(); ++range) {
    const auto next = std::next(range);
    if (range->first >= first_index + tokens.size()) break;
    if (next != peer_ranges.end() && next->first <= first_index) continue;
    value.add_peer_range_indexes(std::max<size_t>(range->first, first_index));
    value.add_peer_range_names(range->second);
  }
  const size_t stride = request.spec.parameters.GetLogprobCount();
  for (const sampling::TokenLogprob& entry :
       logprobs.subspan(first_index * stride, tokens.size() * stride)) {
    value.add_logprob_tokens(entry.token);
    value.add_logprobs(entry.logprob);
  }
  return EncodeValue(MakeTokenRecordKey(request, token_index), value);
}

Status DecodeTokenRecord(const store::KeyChange& change, RequestRecord& request) {
  CODEDLM_ASSIGN_OR_RETURN(const auto value, DecodeValue<proto::TokenRecordValue>(change));
  if (value.first_index() > request.answer.size()) return MakeDamageError(change);
  if (const size_t stride = request.spec.parameters.GetLogprobCount(); stride > 0) {
    const int count = static_cast<int>(stride) * value.tokens_size();
    if (value.logprobs_size() != count || value.logprob_tokens_size() != count)
      return MakeDamageError(change);
    request.logprobs.resize(value.first_index() * stride);
    for (int index = 0; index < count; ++index) {
      request.logprobs.push_back({value.logprob_tokens(index), value.logprobs(index)});
    }
  }
  request.answer.resize(value.first_index());
  request.answer.insert(request.answer.end(), value.tokens().begin(), value.tokens().end());
  request.cached_prompt_token_count = value.cached_prompt_token_count();
  request.station_names.assign(value.station_names().begin(), value.station_names().end());
  if (value.producer_ids_size() != value.producer_indexes_size()) return MakeDamageError(change);
  for (int index = 0; index < value.producer_ids_size(); ++index) {
    if (value.producer_ids(index) > kExternalProducerId) return MakeDamageError(change);
    request.producer_indexes.emplace(value.producer_ids(index), value.producer_indexes(index));
  }
  if (value.peer_range_indexes_size() != value.peer_range_names_size())
    return MakeDamageError(change);
  AssignPeerRange(request.peer_ranges, value.first_index(), "");
  for (int index = 0; index < value.peer_range_indexes_size(); ++index) {
    AssignPeerRange(request.peer_ranges, value.peer_range_indexes(index),
                    value.peer_range_names(index));
  }
  return {};
}

store::Transaction::Put EncodeOutcome(std::string_view id, RequestState state,
                                      std::string_view outcome_reason) {
  proto::OutcomeValue value;
  value.set_is_answer_invalid(state == RequestState::kInvalidAnswer);
  if (value.is_answer_invalid()) state = RequestState::kRefused;
  const auto* position = std::find(kFinalStates.begin(), kFinalStates.end(), state);
  CODEDLM_CHECK(position != kFinalStates.end());
  value.set_kind(static_cast<proto::OutcomeValue::Kind>(position - kFinalStates.begin()));
  value.set_outcome_reason(std::string(outcome_reason));
  return EncodeValue(MakeOutcomeKey(id), value);
}

Status DecodeOutcome(const store::KeyChange& change, RequestRecord& request) {
  CODEDLM_ASSIGN_OR_RETURN(const auto value, DecodeValue<proto::OutcomeValue>(change));
  if (!proto::OutcomeValue::Kind_IsValid(value.kind())) return MakeDamageError(change);
  request.state =
      value.is_answer_invalid() ? RequestState::kInvalidAnswer : kFinalStates[value.kind()];
  request.outcome_reason = value.outcome_reason();
  return {};
}

store::Transaction::Put EncodeUndelivered(std::string_view id) {
  return EncodeValue(MakeUndeliveredKey(id), proto::UndeliveredValue());
}

store::Transaction::Put EncodeRetentionClock(const RetentionClock& clock) {
  proto::RetentionClockValue value;
  for (const auto& [revision, age] : clock.ages) {
    proto::RetentionClockValue::Checkpoint& checkpoint = *value.add_checkpoints();
    checkpoint.set_revision(revision);
    checkpoint.set_age_nanoseconds(age.count());
  }
  return EncodeValue(kRetentionClockKey, value);
}

Result<RetentionClock> DecodeRetentionClock(const store::KeyChange& change, TimePoint time) {
  CODEDLM_ASSIGN_OR_RETURN(const auto value, DecodeValue<proto::RetentionClockValue>(change));
  RetentionClock clock{.update_time = time};
  for (const proto::RetentionClockValue::Checkpoint& checkpoint : value.checkpoints())
    clock.ages[checkpoint.revision()] = Duration(checkpoint.age_nanoseconds());
  return clock;
}

store::Transaction::Put EncodeIdempotencyIndex(std::string_view key_digest, std::string_view id) {
  proto::IdempotencyValue value;
  value.set_request_id(std::string(id));
  return EncodeValue(MakeIdempotencyIndexKey(key_digest), value);
}

Result<std::string> DecodeIdempotencyIndex(const store::KeyChange& change) {
  CODEDLM_ASSIGN_OR_RETURN(const auto value, DecodeValue<proto::IdempotencyValue>(change));
  return value.request_id();
}

store::Transaction::Put EncodeSlot(uint32_t slot, uint32_t generation,
                                   uint32_t reinstatement_count) {
  proto::SlotValue value;
  value.set_slot(slot);
  value.set_generation(generation);
  value.set_reinstatement_count(reinstatement_count);
  return EncodeValue(fmt::format("slot/{}", slot), value);
}

Result<SlotGeneration> DecodeSlot(const store::KeyChange& change) {
  CODEDLM_ASSIGN_OR_RETURN(const auto value, DecodeValue<proto::SlotValue>(change));
  return SlotGeneration{value.slot(), value.generation(), value.reinstatement_count()};
}

store::Transaction::Put EncodeAdmission(const AdmissionRecord& admission) {
  return EncodeValue(
      fmt::format("admission/{}/{}/{}", admission.is_coordinator ? "coordinator" : "device",
                  admission.node_id, admission.generation),
      MakeAdmissionValue(admission));
}

Result<AdmissionRecord> DecodeAdmission(const store::KeyChange& change) {
  CODEDLM_ASSIGN_OR_RETURN(const auto value, DecodeValue<proto::AdmissionValue>(change));
  if (!proto::AdmissionValue::Action_IsValid(value.action())) return MakeDamageError(change);
  return ReadAdmissionValue(value);
}

store::Transaction::Put EncodeSpare(const SpareRecord& spare) {
  proto::SpareValue value;
  value.set_board_serial(spare.board_serial);
  value.set_key_fingerprint(spare.key_fingerprint);
  value.set_admission_count(spare.admission_count);
  value.set_is_withdrawn(spare.is_withdrawn);
  for (const AdmissionRecord& approval : spare.coordinator_approvals)
    *value.add_coordinator_approvals() = MakeAdmissionValue(approval);
  return EncodeValue("spare/" + spare.key_fingerprint, value);
}

Result<SpareRecord> DecodeSpare(const store::KeyChange& change) {
  CODEDLM_ASSIGN_OR_RETURN(const auto value, DecodeValue<proto::SpareValue>(change));
  SpareRecord spare{value.board_serial(), value.key_fingerprint(), value.admission_count(),
                    value.is_withdrawn()};
  for (const proto::AdmissionValue& approval : value.coordinator_approvals())
    spare.coordinator_approvals.push_back(ReadAdmissionValue(approval));
  return spare;
}

store::Transaction::Put EncodeNode(const NodeKey& node, const NodeRecord& record) {
  proto::NodeValue value;
  value.set_is_coordinator(node.is_coordinator);
  value.set_node_id(node.id);
  value.set_issued_generation(record.issued_generation);
  value.set_device_count(record.device_count);
  value.set_data_shard_count(record.data_shard_count);
  value.set_renewed_https_chain(record.renewed_https_chain);
  value.set_installed_chain_digest(record.installed_chain_digest);
  value.set_renewal_count(record.renewal_count);
  value.set_spec_revision(record.spec_revision);
  value.set_config_digest(record.config_digest);
  return EncodeValue(
      fmt::format("node/{}/{}", node.is_coordinator ? "coordinator" : "device", node.id), value);
}

Result<std::pair<NodeKey, NodeRecord>> DecodeNode(const store::KeyChange& change) {
  CODEDLM_ASSIGN_OR_RETURN(const auto value, DecodeValue<proto::NodeValue>(change));
  return std::pair(
      NodeKey{value.is_coordinator(), value.node_id()},
      NodeRecord{value.issued_generation(), value.device_count(), value.data_shard_count(),
                 value.renewed_https_chain(), value.installed_chain_digest(), value.renewal_count(),
                 value.spec_revision(), value.config_digest()});
}

store::Transaction::Put EncodeExclusion(const ExclusionRecord& exclusion) {
  const Accusation& accusation = exclusion.accusation;
  proto::ExclusionValue value;
  value.set_slot(accusation.slot);
  value.set_generation(accusation.generation);
  value.set_evidence_file_name(accusation.evidence_file_name);
  value.set_summary(accusation.summary);
  value.set_coordinator_id(exclusion.coordinator_id);
  value.set_created_unix_seconds(exclusion.created_unix_seconds);
  return EncodeValue(fmt::format("exclusion/{}/{}", accusation.slot, accusation.generation), value);
}

Result<ExclusionRecord> DecodeExclusion(const store::KeyChange& change) {
  CODEDLM_ASSIGN_OR_RETURN(const auto value, DecodeValue<proto::ExclusionValue>(change));
  return ExclusionRecord{
      .accusation = {value.slot(), value.generation(), value.evidence_file_name(), value.summary()},
      .coordinator_id = value.coordinator_id(),
      .created_unix_seconds = value.created_unix_seconds()};
}

store::Transaction::Put EncodeApiKey(const ApiKeyRecord& api_key) {
  proto::ApiKeyValue value;
  value.set_user(api_key.user);
  value.set_key_digest(std::string(ViewText(api_key.key_digest)));
  value.set_created_unix_seconds(api_key.created_unix_seconds);
  value.set_is_revoked(api_key.is_revoked);
  return EncodeValue("api_key/" + api_key.user, value);
}

Result<ApiKeyRecord> DecodeApiKey(const store::KeyChange& change) {
  CODEDLM_ASSIGN_OR_RETURN(const auto value, DecodeValue<proto::ApiKeyValue>(change));
  const std::optional<Digest> key_digest = ReadDigest(value.key_digest());
  if (!key_digest) return MakeDamageError(change);
  return ApiKeyRecord{value.user(), *key_digest, value.created_unix_seconds(), value.is_revoked()};
}

std::string MakeCommandKey(std::string_view resource) {
  return fmt::format("command/{}", resource);
}

store::Transaction::Put EncodeCommand(std::string_view resource, const CommandRecord& command) {
  proto::CommandValue value;
  value.set_id(command.id);
  value.set_status_code(static_cast<uint32_t>(command.result.GetCode()));
  value.set_status_message(command.result.GetMessage());
  return EncodeValue(MakeCommandKey(resource), value);
}

Result<CommandRecord> DecodeCommand(const store::KeyChange& change) {
  CODEDLM_ASSIGN_OR_RETURN(const auto value, DecodeValue<proto::CommandValue>(change));
  const auto code = static_cast<StatusCode>(value.status_code());
  return CommandRecord{value.id(),
                       code == StatusCode::kOk ? Status() : Status(code, value.status_message())};
}

store::Transaction::Put EncodeRegistryEntry(const RegistryEntry& entry) {
  proto::RegistryEntryValue value;
  value.set_name(entry.name);
  value.set_serial(entry.serial);
  value.set_revoked_user(entry.revoked_user);
  value.set_signed_record(entry.signed_record);
  return EncodeValue("registry/" + entry.name, value);
}

Result<RegistryEntry> DecodeRegistryEntry(const store::KeyChange& change) {
  CODEDLM_ASSIGN_OR_RETURN(const auto value, DecodeValue<proto::RegistryEntryValue>(change));
  return RegistryEntry{value.name(), value.serial(), value.revoked_user(), value.signed_record()};
}

store::Transaction::Put EncodeStationSpec(const std::string& text) {
  proto::StationSpecValue value;
  value.set_json(text);
  return EncodeValue(kStationSpecKey, value);
}

Result<std::string> DecodeStationSpec(const store::KeyChange& change) {
  CODEDLM_ASSIGN_OR_RETURN(const auto value, DecodeValue<proto::StationSpecValue>(change));
  return value.json();
}

store::Transaction::Put EncodeMaintenance(const MaintenanceRecord& record) {
  proto::MaintenanceValue value;
  value.set_model_digest(std::string(ViewText(record.model_digest)));
  value.set_next_model_digest(std::string(ViewText(record.next_model_digest)));
  value.set_installation_count(record.installation_count);
  value.set_is_switching_model(record.is_switching_model);
  value.set_is_drained(record.is_drained);
  value.set_drain_count(record.drain_count);
  value.set_installation_error(record.installation_error);
  for (const CodeChange& change : record.code_changes) {
    proto::CodeChangeValue& stored = *value.add_code_changes();
    stored.set_device_count(change.device_count);
    stored.set_configured_data_shard_count(change.configured_data_shard_count);
    stored.set_previous_data_shard_count(change.previous_data_shard_count);
    stored.set_data_shard_count(change.data_shard_count);
    stored.set_created_unix_seconds(change.created_unix_seconds);
  }
  value.set_is_reencoding(record.is_reencoding);
  value.set_is_upgrade_drain(record.is_upgrade_drain);
  value.set_is_abandoning_switch(record.is_abandoning_switch);
  return EncodeValue(kMaintenanceKey, value);
}

Result<MaintenanceRecord> DecodeMaintenance(const store::KeyChange& change) {
  CODEDLM_ASSIGN_OR_RETURN(const auto value, DecodeValue<proto::MaintenanceValue>(change));
  const std::optional<Digest> model_digest = ReadDigest(value.model_digest());
  const std::optional<Digest> next_model_digest = ReadDigest(value.next_model_digest());
  if (!model_digest || !next_model_digest) return MakeDamageError(change);
  std::vector<CodeChange> code_changes;
  for (const proto::CodeChangeValue& stored : value.code_changes()) {
    code_changes.push_back({stored.device_count(), stored.configured_data_shard_count(),
                            stored.previous_data_shard_count(), stored.data_shard_count(),
                            stored.created_unix_seconds()});
  }
  return MaintenanceRecord{*model_digest,
                           *next_model_digest,
                           value.installation_count(),
                           value.is_switching_model(),
                           value.is_drained(),
                           value.drain_count(),
                           value.installation_error(),
                           std::move(code_changes),
                           value.is_reencoding(),
                           value.is_upgrade_drain(),
                           value.is_abandoning_switch()};
}

}  // namespace codedlm::coordinator
