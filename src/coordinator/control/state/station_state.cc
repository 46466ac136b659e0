#include "coordinator/control/state/station_state.h"

#include <algorithm>

#include "coordinator/control/state/audit_schema.h"
#include "coordinator/control/state/record_checksum.h"

namespace codedlm::coordinator {

namespace {

uint64_t GetUndeliveredBytes(const RequestEntry& entry) {
  return entry.AwaitsDelivery() ? std::max<uint64_t>(entry.stored_bytes, kMinChargedRequestBytes)
                                : 0;
}

}  // namespace

size_t EstimateRequestBytes(const RequestRecord& request) {
  const RequestSpec& spec = request.spec;
  size_t bytes = sizeof(RequestEntry) + sizeof(RequestRecord) + spec.api_options.size();
  bytes +=
      (spec.prompt.size() + spec.expected_answer.size() + request.answer.size()) * sizeof(TokenId);
  bytes += sampling::EncodeInferenceParameters(spec.parameters).size();
  bytes += request.logprobs.size() * sizeof(sampling::TokenLogprob);
  if (request.audit.is_required) bytes *= 2;
  if (spec.source) bytes += spec.source->body.size();
  return bytes;
}

uint64_t RequestEntry::ComputeChecksum() const {
  return ComputeRecordChecksum(*record) +
         (released_record ? 3 * ComputeRecordChecksum(*released_record) : 0);
}

void RequestEntry::RequireSameAssignment(store::Transaction& transaction) const {
  transaction.conditions.push_back({MakeOutcomeKey(record->id), 0});
  if (assignment_revision == 0) {
    // A deleted request has neither an outcome nor an assignment, and must not get one.
    transaction.conditions.push_back({MakeSpecKey(record->id), spec_revision});
  }
  transaction.conditions.push_back({MakeAssignmentKey(record->id), assignment_revision});
}

void RequestEntry::RequireSameAnswer(store::Transaction& transaction) const {
  const size_t token_count = record->answer.size();
  const bool starts_token_record = token_count % GetTokensPerRecord(*record) == 0;
  transaction.conditions.push_back({MakeTokenRecordKey(*record, token_count),
                                    starts_token_record ? 0 : last_token_record_revision});
}

Status StationState::ApplyChange(const store::KeyChange& change, TimePoint time,
                                 ChangeSummary& summary) {
  const std::optional<ParsedKey> key = ParseKey(change.key);
  is_empty_ = false;
  if (change.value) summary.value_bytes += change.value->size();
  // The checksum tells a damaged key from a key of another format version.
  if (!key) return change.value ? DecodeSlot(change).GetStatus() : Status();
  if (!key->request_id.empty()) return ApplyRequestChange(*key, change, time, summary);
  if (key->kind == KeyKind::kIdempotency) return ApplyIdempotencyChange(change);
  if (key->kind == KeyKind::kRetentionClock) return ApplyRetentionClockChange(change, time);
  if (key->kind == KeyKind::kBatch) return batch_values_.ApplyChange(change, time);
  if (!change.value) return {};  // No other key is ever deleted.
  key_revisions_[change.key] = change.revision;
  return ApplyRecordChange(key->kind, change, summary);
}

Status StationState::ApplyRecordChange(KeyKind kind, const store::KeyChange& change,
                                       ChangeSummary& summary) {
  if (kind == KeyKind::kRegistry) {
    CODEDLM_ASSIGN_OR_RETURN(const RegistryEntry entry, DecodeRegistryEntry(change));
    registry_entries_[entry.name] = entry;
    if (!entry.revoked_user.empty()) revoked_members_.insert(entry.revoked_user);
    return {};
  }
  if (kind == KeyKind::kClusterVersion) {
    CODEDLM_ASSIGN_OR_RETURN(cluster_version_, DecodeClusterVersion(change));
    return {};
  }
  if (kind == KeyKind::kStationSpec) {
    CODEDLM_ASSIGN_OR_RETURN(spec_text_, DecodeStationSpec(change));
    return {};
  }
  if (kind == KeyKind::kMaintenance) {
    CODEDLM_ASSIGN_OR_RETURN(maintenance_, DecodeMaintenance(change));
    return {};
  }
  if (kind == KeyKind::kCommand) {
    CODEDLM_ASSIGN_OR_RETURN(last_commands_[change.key], DecodeCommand(change));
    return {};
  }
  if (kind == KeyKind::kApiKey) {
    CODEDLM_ASSIGN_OR_RETURN(const ApiKeyRecord api_key, DecodeApiKey(change));
    api_keys_[api_key.user] = api_key;
    return {};
  }
  if (kind == KeyKind::kNode) {
    CODEDLM_ASSIGN_OR_RETURN(const auto entry, DecodeNode(change));
    node_records_[{entry.first.is_coordinator, entry.first.id}] = entry.second;
    return {};
  }
  summary.has_slot_changes = true;
  return ApplyBoardChange(kind, change);
}

Status StationState::ApplyBoardChange(KeyKind kind, const store::KeyChange& change) {
  if (kind == KeyKind::kAuditLedger) {
    CODEDLM_ASSIGN_OR_RETURN(audit_ledger_, DecodeAuditLedger(change));
    return {};
  }
  if (kind == KeyKind::kSpare) {
    CODEDLM_ASSIGN_OR_RETURN(SpareRecord spare, DecodeSpare(change));
    spares_[change.key] = std::make_shared<const SpareRecord>(std::move(spare));
    return {};
  }
  if (kind == KeyKind::kAdmission) {
    CODEDLM_ASSIGN_OR_RETURN(AdmissionRecord admission, DecodeAdmission(change));
    admissions_.push_back(std::move(admission));
    return {};
  }
  if (kind == KeyKind::kSlot) {
    CODEDLM_ASSIGN_OR_RETURN(const SlotGeneration record, DecodeSlot(change));
    slot_generations_[record.slot] = record;
    return {};
  }
  CODEDLM_ASSIGN_OR_RETURN(ExclusionRecord exclusion, DecodeExclusion(change));
  exclusions_[{change.revision, change.key}] = std::move(exclusion);
  return {};
}

Status StationState::ApplyRequestChange(const ParsedKey& key, const store::KeyChange& change,
                                        TimePoint time, ChangeSummary& summary) {
  summary.request_ids.insert(key.request_id);
  if (!change.value && !requests_.contains(key.request_id)) return {};
  RequestEntry& entry = requests_[key.request_id];
  RequestRecord& record = *entry.record;
  record.id = key.request_id;
  RemoveFromIndexes(entry);
  if (key.kind == KeyKind::kUndelivered) {
    entry.is_undelivered = change.value.has_value();
    return {};
  }
  if (key.kind == KeyKind::kSource || (key.kind == KeyKind::kAudit && change.value))
    return ApplyAuditChange(key.kind, change, time, entry);
  if (!change.value) {
    requests_.erase(key.request_id);
    return {};
  }
  if (key.kind == KeyKind::kTokenRecord) {
    entry.last_token_record_revision = change.revision;
    return DecodeTokenRecord(change, record);
  }
  summary.has_assignment_changes = true;
  if (key.kind == KeyKind::kSpec) {
    entry.spec_revision = change.revision;
    return DecodeSpec(change, record);
  }
  if (key.kind == KeyKind::kOutcome) {
    CODEDLM_RETURN_IF_ERROR(DecodeOutcome(change, record));
    entry.outcome_revision = change.revision;
    entry.finish_time = time;
    summary.outcomes.push_back(record.state);
    return {};
  }
  CODEDLM_RETURN_IF_ERROR(DecodeAssignment(change, entry.assignment, entry.run_record));
  entry.assignment_revision = change.revision;
  entry.assignment_time = time;
  if (!record.owner_id && entry.assignment.owner_id) entry.start_revision = change.revision;
  record.owner_id = entry.assignment.owner_id;
  if (!record.IsFinished()) {
    record.state = record.owner_id ? RequestState::kRunning : RequestState::kQueued;
  }
  return {};
}

Status StationState::ApplyAuditChange(KeyKind kind, const store::KeyChange& change, TimePoint time,
                                      RequestEntry& entry) {
  if (kind == KeyKind::kAudit) {
    const bool was_active = entry.IsActive();
    entry.audit_revision = change.revision;
    CODEDLM_ASSIGN_OR_RETURN(entry.record->audit, DecodeAudit(change));
    if (was_active && !entry.IsActive()) entry.finish_time = time;
    return {};
  }
  entry.record->spec.source = nullptr;
  if (!change.value) return {};
  CODEDLM_ASSIGN_OR_RETURN(RequestSource source, DecodeSource(change));
  entry.record->spec.source = std::make_shared<const RequestSource>(std::move(source));
  return {};
}

Status StationState::ApplyIdempotencyChange(const store::KeyChange& change) {
  if (const auto previous = indexed_request_ids_.extract(change.key)) {
    index_keys_.erase(previous.mapped());
    key_revisions_.erase(change.key);
  }
  if (!change.value) return {};
  CODEDLM_ASSIGN_OR_RETURN(const std::string id, DecodeIdempotencyIndex(change));
  indexed_request_ids_[change.key] = id;
  index_keys_[id] = change.key;
  key_revisions_[change.key] = change.revision;
  return {};
}

Status StationState::ApplyRetentionClockChange(const store::KeyChange& change, TimePoint time) {
  key_revisions_[change.key] = change.value ? change.revision : 0;
  retention_clock_ = {};
  if (!change.value) return {};
  CODEDLM_ASSIGN_OR_RETURN(retention_clock_, DecodeRetentionClock(change, time));
  return {};
}

void StationState::AddToIndexes(RequestEntry& entry) {
  const RequestRecord& request = *entry.record;
  const RequestOrder::key_type submission_order{entry.spec_revision, request.id};
  if (!request.IsFinished()) unfinished_requests_[submission_order] = &entry;
  if (entry.IsWithheld()) withheld_requests_[submission_order] = &entry;
  if (entry.HasPendingAudit()) pending_audits_[{entry.outcome_revision, request.id}] = &entry;
  if (entry.IsActive()) {
    active_requests_[submission_order] = &entry;
    return;
  }
  const bool was_withheld = request.audit.is_required && request.IsComplete();
  entry.end_revision = std::max(entry.outcome_revision, was_withheld ? entry.audit_revision : 0);
  UserHistory& history = user_histories_[request.spec.user];
  history.finished_bytes += entry.stored_bytes;
  history.undelivered_bytes += GetUndeliveredBytes(entry);
  history.finished_requests[{entry.end_revision, request.id}] = &entry;
  finished_requests_[{entry.end_revision, request.id}] = &entry;
}

void StationState::RemoveFromIndexes(const RequestEntry& entry) {
  active_requests_.erase({entry.spec_revision, entry.record->id});
  unfinished_requests_.erase({entry.spec_revision, entry.record->id});
  withheld_requests_.erase({entry.spec_revision, entry.record->id});
  pending_audits_.erase({entry.outcome_revision, entry.record->id});
  const auto finished = finished_requests_.extract({entry.end_revision, entry.record->id});
  if (!finished) return;
  const auto history = user_histories_.find(entry.record->spec.user);
  history->second.finished_requests.erase(finished.key());
  history->second.finished_bytes -= entry.stored_bytes;
  history->second.undelivered_bytes -= GetUndeliveredBytes(entry);
  if (history->second.finished_requests.empty()) user_histories_.erase(history);
}

Status StationState::IndexRequests(const ChangeSummary& summary) {
  for (const std::string& id : summary.request_ids) {
    const auto position = requests_.find(id);
    if (position == requests_.end()) continue;
    RequestEntry& entry = position->second;
    if (entry.spec_revision == 0) {
      requests_.erase(position);
      return MakeError(StatusCode::kCorruption, "the store lacks the spec of request {}", id);
    }
    if (entry.record->audit.is_required) {
      if (!entry.released_record) entry.released_record = std::make_shared<RequestRecord>();
      UpdateReleasedRecord(*entry.record, *entry.released_record);
    }
    entry.record_checksum = entry.ComputeChecksum();
    store::Revision& start_revision = start_revisions_[entry.record->spec.user];
    start_revision = std::max(start_revision, entry.start_revision);
    entry.stored_bytes = EstimateRequestBytes(*entry.record);
    AddToIndexes(entry);
  }
  return {};
}

const RequestEntry* StationState::FindRequest(const std::string& id) const {
  const auto position = requests_.find(id);
  return position == requests_.end() ? nullptr : &position->second;
}

const RequestEntry* StationState::FindSubmission(const std::string& key_digest) const {
  const auto position = indexed_request_ids_.find(MakeIdempotencyIndexKey(key_digest));
  const RequestEntry* entry =
      position == indexed_request_ids_.end() ? nullptr : FindRequest(position->second);
  return entry != nullptr ? entry : FindRequest(key_digest);
}

const std::string* StationState::FindIdempotencyIndexKey(const std::string& id) const {
  const auto position = index_keys_.find(id);
  return position == index_keys_.end() ? nullptr : &position->second;
}

store::Revision StationState::GetLastStartRevision(const std::string& user) const {
  const auto position = start_revisions_.find(user);
  return position == start_revisions_.end() ? 0 : position->second;
}

store::Revision StationState::GetTrustRevision(uint32_t coordinator_id) const {
  const auto standing = audit_ledger_.standings.find(coordinator_id);
  store::Revision revision =
      standing == audit_ledger_.standings.end() ? 0 : standing->second.release_revision;
  for (const AdmissionRecord& admission : admissions_) {
    if (admission.is_coordinator && admission.node_id == coordinator_id && admission.generation > 0)
      revision = std::max(revision, GetKeyRevision(EncodeAdmission(admission).key));
  }
  return revision;
}

uint32_t StationState::GetQuarantinedMask() const {
  uint32_t mask = 0;
  for (const auto& [id, standing] : audit_ledger_.standings) {
    if (standing.fault_revision > GetTrustRevision(id)) mask |= 1U << id;
  }
  return mask;
}

SlotRecord StationState::GetSlotRecord(uint32_t slot) const {
  const auto position = slot_generations_.find(slot);
  const SlotGeneration stored =
      position == slot_generations_.end() ? SlotGeneration() : position->second;
  SlotRecord record{stored.generation, HasExclusion(slot, stored.generation),
                    stored.reinstatement_count};
  for (const AdmissionRecord& admission : admissions_) {
    if (admission.is_coordinator || admission.node_id != slot) continue;
    if (admission.action == AdmissionRecord::Action::kApproval &&
        admission.generation == stored.generation - stored.reinstatement_count) {
      record.approved_key_fingerprint = admission.key_fingerprint;
    }
    if (admission.action == AdmissionRecord::Action::kReinstatement &&
        admission.generation == stored.generation) {
      record.is_on_probation = admission.is_automatic && !record.is_excluded;
    }
  }
  return record;
}

std::vector<SharedSpare> StationState::ListSpares() const {
  std::map<std::pair<store::Revision, std::string>, SharedSpare> available_spares;
  for (const auto& [key, spare] : spares_) {
    const uint32_t admission_count =
        std::ranges::count(admissions_, spare->key_fingerprint, &AdmissionRecord::key_fingerprint);
    if (!spare->is_withdrawn && admission_count <= spare->admission_count)
      available_spares[{GetKeyRevision(key), key}] = spare;
  }
  std::vector<SharedSpare> spares;
  spares.reserve(available_spares.size());
  for (const auto& [order, spare] : available_spares) spares.push_back(spare);
  return spares;
}

std::vector<SlotRecord> StationState::GetSlotRecords(uint32_t device_count) const {
  std::vector<SlotRecord> records;
  for (uint32_t slot = 0; slot < device_count; ++slot) records.push_back(GetSlotRecord(slot));
  return records;
}

NodeRecord StationState::GetNodeRecord(const NodeKey& node) const {
  const auto position = node_records_.find({node.is_coordinator, node.id});
  return position == node_records_.end() ? NodeRecord() : position->second;
}

bool StationState::HasExclusion(uint32_t slot, uint32_t generation) const {
  return std::any_of(exclusions_.begin(), exclusions_.end(), [&](const auto& entry) {
    const Accusation& accusation = entry.second.accusation;
    return accusation.slot == slot && accusation.generation == generation;
  });
}

std::vector<ExclusionRecord> StationState::ListExclusions() const {
  std::vector<ExclusionRecord> exclusions;
  exclusions.reserve(exclusions_.size());
  for (const auto& [order, exclusion] : exclusions_) exclusions.push_back(exclusion);
  return exclusions;
}

const CommandRecord* StationState::FindLastCommand(const std::string& command_key) const {
  const auto position = last_commands_.find(command_key);
  return position == last_commands_.end() ? nullptr : &position->second;
}

bool StationState::IsUserRevoked(const std::string& user) const {
  const auto api_key = api_keys_.find(user);
  return api_key != api_keys_.end() ? api_key->second.is_revoked : revoked_members_.contains(user);
}

store::Revision StationState::GetKeyRevision(const std::string& key) const {
  const auto position = key_revisions_.find(key);
  return position == key_revisions_.end() ? 0 : position->second;
}

}  // namespace codedlm::coordinator
