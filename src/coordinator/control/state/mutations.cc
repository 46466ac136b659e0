#include "coordinator/control/state/mutations.h"

#include <algorithm>
#include <utility>

#include "coordinator/control/state/audit_schema.h"

namespace codedlm::coordinator {
namespace {

using PlanResult = std::optional<Status>;

constexpr size_t kMaxApiKeyCount = 10000;
// A submission has at most 8 other operations.
constexpr size_t kMaxContinuedTokenCount = (kMaxMutationOperations - 8) * kTokensPerRecord;

// Adds `put` on the condition that its key is as the mirror has it.
PlanResult PlanPut(const StationState& state, store::Transaction::Put put,
                   store::Transaction& transaction) {
  transaction.conditions.push_back({put.key, state.GetKeyRevision(put.key)});
  transaction.puts.push_back(std::move(put));
  return std::nullopt;
}

// etcd rejects a transaction that writes a key twice.
bool HasPut(const std::vector<store::Transaction::Put>& puts, const std::string& key) {
  return std::ranges::count(puts, key, &store::Transaction::Put::key) > 0;
}

// The condition on the record makes a drain final: no request for a former model can follow it.
PlanResult PlanSpec(const StationState& state, const RequestRecord& request,
                    store::Transaction& transaction) {
  const Digest& station_digest = state.GetMaintenance().model_digest;
  if (station_digest != kNoModel && station_digest != request.model_digest) {
    return MakeError(StatusCode::kNotFound, "the station has changed to model {}",
                     FormatModelFingerprint(station_digest));
  }
  transaction.conditions.push_back({kMaintenanceKey, state.GetKeyRevision(kMaintenanceKey)});
  return PlanPut(state, EncodeSpec(request), transaction);
}

// A continued answer comes without log probabilities, so a request with those repeats all tokens.
size_t CountStoredTokens(const RequestSpec& spec) {
  if (spec.continued_answer == nullptr || spec.parameters.GetLogprobCount() > 0) return 0;
  return std::min(spec.continued_answer->tokens.size(), kMaxContinuedTokenCount);
}

void PlanContinuedTokens(const RequestRecord& request, store::Transaction& transaction) {
  const ContinuedAnswer* continued = request.spec.continued_answer.get();
  const size_t token_count = CountStoredTokens(request.spec);
  for (size_t index = 0; index < token_count; index += kTokensPerRecord) {
    transaction.puts.push_back(EncodeTokenRecord(
        request, continued->tokens, {}, index,
        /*cached_prompt_token_count=*/0, continued->station_names, {{kExternalProducerId, 0}}));
  }
}

void PlanAudit(const RequestRecord& request, store::Transaction& transaction) {
  if (request.audit.state != AuditState::kPending) return;
  transaction.puts.push_back(EncodeAudit(request.id, request.audit));
  if (request.spec.source)
    transaction.puts.push_back(EncodeSource(request.id, *request.spec.source));
}

// Returns the digest of `submission` that the request `id` stores. A request whose id is its
// `submission_id` has the format of version 0.3.0 and earlier.
Digest SelectBodyDigest(const std::string& id, const std::string& submission_id,
                        const RequestSpec& submission) {
  return id == submission_id ? submission.former_body_digest.value_or(submission.body_digest)
                             : submission.body_digest;
}

}  // namespace

Status MakeUnknownRequestError(const std::string& id) {
  return MakeError(StatusCode::kNotFound, "no request has the id {}", id);
}

Status CheckRepeatedBody(const RequestRecord& request, const std::string& submission_id,
                         const RequestSpec& submission) {
  if (request.spec.body_digest == SelectBodyDigest(request.id, submission_id, submission))
    return {};
  return MakeError(StatusCode::kConflict, "the idempotency key was used with a different body");
}

void SetExpectedAnswer(RequestSpec& spec) {
  if (!spec.continued_answer || CountStoredTokens(spec) == spec.continued_answer->tokens.size())
    return;
  spec.expected_answer = spec.continued_answer->tokens;
  spec.min_cluster_version = std::max(spec.min_cluster_version, kClusterVersion6);
}

Mutation MakeSubmission(const RequestRecord& request, const std::string& submission_id) {
  const RequestSpec digests{.body_digest = request.spec.body_digest,
                            .former_body_digest = request.spec.former_body_digest};
  RequestRecord stored = request;
  stored.spec.body_digest = SelectBodyDigest(request.id, submission_id, digests);
  auto plan = [submission_id, id = request.id, digests, stored = std::move(stored)](
                  const StationState& state, store::Transaction& transaction) -> PlanResult {
    if (const RequestEntry* entry = state.FindSubmission(submission_id))
      return CheckRepeatedBody(*entry->record, submission_id, digests);
    if (state.GetClusterVersion() < stored.spec.min_cluster_version) return std::nullopt;
    // A correction cannot wait. It succeeds an active request of its model.
    if (state.GetMaintenance().is_abandoning_switch && stored.audit.correction_depth == 0)
      return std::nullopt;
    if (PlanResult error = PlanSpec(state, stored, transaction)) return error;
    PlanContinuedTokens(stored, transaction);
    transaction.puts.push_back(EncodeUndelivered(id));
    PlanAudit(stored, transaction);
    // Another replica may store the same idempotency key, with or without an index entry.
    const std::string index_key = MakeIdempotencyIndexKey(submission_id);
    transaction.conditions.push_back({index_key, state.GetKeyRevision(index_key)});
    if (id != submission_id) {
      transaction.conditions.push_back({MakeSpecKey(submission_id), 0});
      transaction.puts.push_back(EncodeIdempotencyIndex(submission_id, id));
    }
    return std::nullopt;
  };
  return {.subject = MakeRequestPrefix(submission_id), .plan = std::move(plan)};
}

void PlanWithheldOutcome(const RequestEntry& entry, RequestState outcome, const std::string& reason,
                         store::Transaction& transaction) {
  AuditRecord audit = entry.record->audit;
  audit.state = AuditState::kSkipped;
  audit.is_cancelled = outcome == RequestState::kCancelled;
  audit.reason = reason;
  transaction.conditions.push_back({MakeAuditKey(entry.record->id), entry.audit_revision});
  transaction.puts.push_back(EncodeAudit(entry.record->id, audit));
  transaction.deleted_prefixes.push_back(MakeSourceKey(entry.record->id));
}

Mutation MakeCancellation(const std::string& id, const std::string& reason) {
  auto plan = [id, reason](const StationState& state,
                           store::Transaction& transaction) -> PlanResult {
    const RequestEntry* entry = state.FindRequest(id);
    if (entry == nullptr) return MakeUnknownRequestError(id);
    if (!entry->IsActive()) return Status();
    if (entry->record->IsFinished()) {
      PlanWithheldOutcome(*entry, RequestState::kCancelled, reason, transaction);
      return std::nullopt;
    }
    transaction.conditions.push_back({MakeSpecKey(id), entry->spec_revision});
    return PlanPut(state, EncodeOutcome(id, RequestState::kCancelled, reason), transaction);
  };
  return {.subject = MakeRequestPrefix(id), .plan = std::move(plan)};
}

Mutation MakeDelivery(const std::string& id, bool covers_failed_audit) {
  auto plan = [=](const StationState& state, store::Transaction& transaction) -> PlanResult {
    const RequestEntry* entry = state.FindRequest(id);
    if (entry == nullptr || entry->IsActive() || !entry->AwaitsDelivery()) return Status();
    if (entry->record->audit.state == AuditState::kFailed && !covers_failed_audit) return Status();
    transaction.conditions.push_back({MakeAuditKey(id), entry->audit_revision});
    transaction.conditions.push_back({MakeOutcomeKey(id), entry->outcome_revision});
    transaction.deleted_prefixes.push_back(MakeUndeliveredKey(id));
    return std::nullopt;
  };
  return {.subject = MakeUndeliveredKey(id), .plan = std::move(plan)};
}

Mutation MakeExclusion(const ExclusionRecord& exclusion) {
  const store::Transaction::Put put = EncodeExclusion(exclusion);
  auto plan = [put](const StationState& state, store::Transaction& transaction) -> PlanResult {
    if (state.GetKeyRevision(put.key) != 0) return Status();
    return PlanPut(state, put, transaction);
  };
  return {.subject = put.key, .plan = std::move(plan)};
}

Mutation MakeReplacement(uint32_t slot, uint32_t certificate_generation) {
  auto plan = [=](const StationState& state, store::Transaction& transaction) -> PlanResult {
    const SlotRecord record = state.GetSlotRecord(slot);
    const uint32_t generation = record.ResolveGeneration(certificate_generation);
    if (record.generation >= generation) return Status();
    if (HasPut(transaction.puts, EncodeSlot(slot, 0).key)) return std::nullopt;
    return PlanPut(state, EncodeSlot(slot, generation, generation - certificate_generation),
                   transaction);
  };
  return {.subject = EncodeSlot(slot, 0).key, .plan = std::move(plan)};
}

Mutation MakeAdmissions(const std::vector<AdmissionRecord>& admissions,
                        const std::vector<AdmissionRecord>& checked_admissions) {
  auto plan = [admissions, checked_admissions](const StationState& state,
                                               store::Transaction& transaction) -> PlanResult {
    // `transaction` may have other mutations' writes, and must stay unchanged after an error.
    std::vector<store::Transaction::Put> puts;
    for (const AdmissionRecord& admission : admissions) {
      if (std::ranges::count(state.GetAdmissions(), admission) > 0) continue;
      const store::Transaction::Put put = EncodeAdmission(admission);
      const SlotRecord slot = state.GetSlotRecord(admission.node_id);
      const bool raises_slot =
          !admission.is_coordinator && admission.action != AdmissionRecord::Action::kSetup;
      if (state.GetKeyRevision(put.key) != 0 ||
          (raises_slot && slot.generation >= admission.generation)) {
        return MakeError(StatusCode::kConflict, "generation {} already belongs to another board",
                         admission.generation);
      }
      if (admission.action == AdmissionRecord::Action::kApproval &&
          !admission.key_fingerprint.empty() &&
          std::ranges::any_of(state.GetAdmissions(), [&](const AdmissionRecord& other) {
            return other.key_fingerprint == admission.key_fingerprint &&
                   std::ranges::count(checked_admissions, other) == 0;
          })) {
        return MakeError(StatusCode::kConflict,
                         "board {} is already approved by a concurrent request",
                         admission.board_serial);
      }
      if (raises_slot) {
        const bool is_reinstatement = admission.action == AdmissionRecord::Action::kReinstatement;
        const uint32_t reinstatement_count = is_reinstatement ? slot.reinstatement_count + 1 : 0;
        puts.push_back(EncodeSlot(admission.node_id, admission.generation, reinstatement_count));
      }
      puts.push_back(put);
    }
    if (puts.empty()) return Status();
    if (admissions[0].action == AdmissionRecord::Action::kApproval) {
      // Every approval rewrites slot 0, whose revision thus serializes those of different nodes.
      const SlotRecord slot = state.GetSlotRecord(0);
      store::Transaction::Put put = EncodeSlot(0, slot.generation, slot.reinstatement_count);
      if (!HasPut(puts, put.key)) puts.push_back(std::move(put));
    }
    if (std::ranges::any_of(puts,
                            [&](const auto& put) { return HasPut(transaction.puts, put.key); })) {
      return std::nullopt;  // The next transaction plans this mutation again.
    }
    for (const store::Transaction::Put& put : puts) PlanPut(state, put, transaction);
    return std::nullopt;
  };
  // MakeReplacement has the same subject, because it writes the same key.
  return {.subject = EncodeSlot(admissions.at(0).node_id, 0).key, .plan = std::move(plan)};
}

Mutation MakeNodeUpdate(const NodeKey& node, NodeRecordUpdate update) {
  auto plan = [node, update = std::move(update)](const StationState& state,
                                                 store::Transaction& transaction) -> PlanResult {
    NodeRecord record = state.GetNodeRecord(node);
    update(record);
    if (record == state.GetNodeRecord(node)) return Status();
    return PlanPut(state, EncodeNode(node, record), transaction);
  };
  return {.subject = EncodeNode(node, {}).key, .plan = std::move(plan)};
}

Mutation MakeApiKeyAddition(const std::string& user, int64_t unix_seconds,
                            std::function<Digest(int64_t)> derive_digest) {
  auto plan = [user, unix_seconds, derive_digest = std::move(derive_digest)](
                  const StationState& state, store::Transaction& transaction) -> PlanResult {
    int64_t creation_time = unix_seconds;
    if (const auto entry = state.GetApiKeys().find(user); entry != state.GetApiKeys().end()) {
      const ApiKeyRecord& existing = entry->second;
      if (!existing.is_revoked) {
        if (existing.key_digest == derive_digest(existing.created_unix_seconds)) return Status();
        return MakeError(StatusCode::kConflict, "user '{}' already has a key; revoke it first",
                         user);
      }
      // With a higher creation time, no call derives a revoked key again.
      creation_time = std::max(creation_time, existing.created_unix_seconds + 1);
    } else if (state.GetApiKeys().size() >= kMaxApiKeyCount) {
      return MakeError(StatusCode::kResourceExhausted, "the station has the maximum of {} users",
                       kMaxApiKeyCount);
    }
    return PlanPut(state, EncodeApiKey({user, derive_digest(creation_time), creation_time}),
                   transaction);
  };
  return {.subject = EncodeApiKey({.user = user}).key, .plan = std::move(plan)};
}

Mutation MakeApiKeyRevocation(const std::string& user) {
  auto plan = [=](const StationState& state, store::Transaction& transaction) -> PlanResult {
    const auto existing = state.GetApiKeys().find(user);
    if (existing == state.GetApiKeys().end()) {
      // The message is stored, and `user` may be the key of another station.
      return Status(StatusCode::kNotFound, "the user has no key");
    }
    if (existing->second.is_revoked) return Status();
    ApiKeyRecord revoked = existing->second;
    revoked.is_revoked = true;
    return PlanPut(state, EncodeApiKey(revoked), transaction);
  };
  return {.subject = EncodeApiKey({.user = user}).key, .plan = std::move(plan)};
}

Mutation MakeRegistryUpdate(const RegistryEntry& entry) {
  const store::Transaction::Put put = EncodeRegistryEntry(entry);
  auto plan = [entry, put](const StationState& state,
                           store::Transaction& transaction) -> PlanResult {
    const auto existing = state.GetRegistryEntries().find(entry.name);
    if (existing != state.GetRegistryEntries().end() && existing->second.serial >= entry.serial) {
      return Status();
    }
    return PlanPut(state, put, transaction);
  };
  return {.subject = put.key, .plan = std::move(plan)};
}

Mutation MakeMaintenanceUpdate(MaintenanceControl::RecordUpdate update) {
  auto plan = [update = std::move(update)](const StationState& state,
                                           store::Transaction& transaction) -> PlanResult {
    MaintenanceRecord record = state.GetMaintenance();
    update(record);
    if (record == state.GetMaintenance()) return Status();
    return PlanPut(state, EncodeMaintenance(record), transaction);
  };
  return {.subject = kMaintenanceKey, .plan = std::move(plan)};
}

Mutation MakeModelInstallation(const Digest& digest) {
  auto plan = [=](const StationState& state, store::Transaction& transaction) -> PlanResult {
    MaintenanceRecord record = state.GetMaintenance();
    record.next_model_digest = digest == record.model_digest ? kNoModel : digest;
    record.installation_error.clear();
    record.is_abandoning_switch = false;
    ++record.installation_count;
    return PlanPut(state, EncodeMaintenance(record), transaction);
  };
  return {.subject = kMaintenanceKey, .plan = std::move(plan)};
}

Mutation MakeSpecUpdate(SpecUpdate update) {
  auto plan = [update = std::move(update)](const StationState& state,
                                           store::Transaction& transaction) -> PlanResult {
    std::string text = state.GetSpecText();
    MaintenanceRecord record = state.GetMaintenance();
    CODEDLM_RETURN_IF_ERROR(update(text, record));
    if (text == state.GetSpecText()) return Status();
    if (record != state.GetMaintenance()) PlanPut(state, EncodeMaintenance(record), transaction);
    return PlanPut(state, EncodeStationSpec(text), transaction);
  };
  return {.subject = kMaintenanceKey, .plan = std::move(plan)};
}

}  // namespace codedlm::coordinator
