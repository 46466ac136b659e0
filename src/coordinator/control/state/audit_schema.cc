#include "coordinator/control/state/audit_schema.h"

#include <algorithm>

#include "coordinator/control/state/store_schema.h"
#include "coordinator/control/state/stored_audit.pb.h"
#include "coordinator/control/state/stored_value.h"

namespace codedlm::coordinator {
namespace {

proto::AuditValue MakeAuditValue(const AuditRecord& audit) {
  proto::AuditValue value;
  value.set_state(static_cast<uint32_t>(audit.state));
  value.set_is_required(audit.is_required);
  value.set_released_token_count(audit.released_token_count);
  value.set_is_cancelled(audit.is_cancelled);
  for (const auto& [id, report] : audit.reports) {
    proto::AuditValue::Report& stored = *value.add_reports();
    stored.set_coordinator_id(id);
    stored.set_finding(static_cast<uint32_t>(report.finding));
    stored.set_matched_token_count(report.matched_token_count);
    stored.set_has_checked_prompt(report.has_checked_prompt);
    if (report.finding == AuditReport::Finding::kWrongToken)
      stored.set_sample_digest(std::string(ViewText(report.sample_digest)));
    if (const auto& [prompt, parameters] = report.tokenized; !prompt.empty()) {
      stored.mutable_prompt()->Add(prompt.begin(), prompt.end());
      stored.set_parameters(sampling::EncodeInferenceParameters(parameters));
    }
    stored.set_signature(report.signature);
    stored.set_signer_index(report.signer_index);
  }
  value.set_reason(audit.reason);
  value.set_correction_id(audit.correction_id);
  value.set_correction_depth(audit.correction_depth);
  return value;
}

}  // namespace

std::string MakeSourceKey(std::string_view id) { return MakeRequestPrefix(id) + "source"; }

std::string MakeAuditKey(std::string_view id) { return MakeRequestPrefix(id) + "audit"; }

store::Transaction::Put EncodeSource(std::string_view id, const RequestSource& source) {
  proto::SourceValue value;
  value.set_body(source.body);
  value.set_unix_seconds(source.unix_seconds);
  value.set_settings_digest(std::string(ViewText(source.settings_digest)));
  value.set_coordinator_id(source.coordinator_id);
  return EncodeValue(MakeSourceKey(id), value);
}

Result<RequestSource> DecodeSource(const store::KeyChange& change) {
  CODEDLM_ASSIGN_OR_RETURN(const auto value, DecodeValue<proto::SourceValue>(change));
  const std::optional<Digest> settings_digest = ReadDigest(value.settings_digest());
  if (!settings_digest) return MakeDamageError(change);
  return RequestSource{value.body(), value.unix_seconds(), *settings_digest,
                       value.coordinator_id()};
}

store::Transaction::Put EncodeAudit(std::string_view id, const AuditRecord& audit) {
  return EncodeValue(MakeAuditKey(id), MakeAuditValue(audit));
}

std::string SerializeAudit(const AuditRecord& audit) {
  return MakeAuditValue(audit).SerializeAsString();
}

Result<AuditRecord> DecodeAudit(const store::KeyChange& change) {
  CODEDLM_ASSIGN_OR_RETURN(const auto value, DecodeValue<proto::AuditValue>(change));
  if (value.state() > static_cast<uint32_t>(AuditState::kFailed)) return MakeDamageError(change);
  AuditRecord audit{.state = static_cast<AuditState>(value.state()),
                    .is_required = value.is_required(),
                    .released_token_count = value.released_token_count(),
                    .is_cancelled = value.is_cancelled(),
                    .reason = value.reason(),
                    .correction_id = value.correction_id(),
                    .correction_depth = value.correction_depth()};
  for (const proto::AuditValue::Report& stored : value.reports()) {
    if (stored.finding() > static_cast<uint32_t>(AuditReport::Finding::kImpossible) ||
        stored.coordinator_id() >= kExternalProducerId) {
      return MakeDamageError(change);
    }
    AuditReport& report = audit.reports[stored.coordinator_id()];
    report = {.finding = static_cast<AuditReport::Finding>(stored.finding()),
              .matched_token_count = stored.matched_token_count(),
              .has_checked_prompt = stored.has_checked_prompt(),
              .sample_digest = ReadDigest(stored.sample_digest()).value_or(Digest()),
              .signature = stored.signature(),
              .signer_index = stored.signer_index()};
    if (stored.prompt().empty()) continue;
    Result<sampling::InferenceParameters> parameters =
        sampling::DecodeInferenceParameters(stored.parameters());
    if (!parameters.IsOk()) return MakeDamageError(change);
    report.tokenized = {{stored.prompt().begin(), stored.prompt().end()}, *std::move(parameters)};
  }
  return audit;
}

store::Transaction::Put EncodeAuditLedger(const AuditLedger& ledger) {
  proto::AuditLedgerValue value;
  for (const auto& [id, standing] : ledger.standings) {
    proto::AuditLedgerValue::Standing& stored = *value.add_standings();
    stored.set_coordinator_id(id);
    stored.set_fault_revision(standing.fault_revision);
    stored.set_fault_reason(standing.fault_reason);
    stored.set_release_revision(standing.release_revision);
    stored.set_purge_count(standing.purge_count);
    stored.set_failure_count(standing.failure_count);
  }
  value.set_separated_answer_count(ledger.separated_answer_count);
  value.set_separation_revision(ledger.separation_revision);
  value.set_failed_audit_count(ledger.failed_audit_count);
  for (const AuditSigner& signer : ledger.signers) {
    proto::AuditLedgerValue::Signer& stored = *value.add_signers();
    stored.set_station_name(signer.station_name);
    stored.set_certificate(signer.certificate);
  }
  for (const auto& [name, standing] : ledger.peer_standings) {
    proto::AuditLedgerValue::PeerStanding& stored = *value.add_peer_standings();
    stored.set_station_name(name);
    stored.set_fault_revision(standing.fault_revision);
    stored.set_request_id(standing.request_id);
    stored.set_release_revision(standing.release_revision);
  }
  return EncodeValue(kAuditLedgerKey, value);
}

Result<AuditLedger> DecodeAuditLedger(const store::KeyChange& change) {
  CODEDLM_ASSIGN_OR_RETURN(const auto value, DecodeValue<proto::AuditLedgerValue>(change));
  AuditLedger ledger{.separated_answer_count = value.separated_answer_count(),
                     .separation_revision = value.separation_revision(),
                     .failed_audit_count = value.failed_audit_count()};
  for (const proto::AuditLedgerValue::Standing& stored : value.standings()) {
    if (stored.coordinator_id() >= kExternalProducerId) return MakeDamageError(change);
    ledger.standings[stored.coordinator_id()] = {stored.fault_revision(), stored.fault_reason(),
                                                 stored.release_revision(), stored.purge_count(),
                                                 stored.failure_count()};
  }
  for (const proto::AuditLedgerValue::Signer& stored : value.signers())
    ledger.signers.push_back({stored.station_name(), stored.certificate()});
  for (const proto::AuditLedgerValue::PeerStanding& stored : value.peer_standings()) {
    ledger.peer_standings[stored.station_name()] = {stored.fault_revision(), stored.request_id(),
                                                    stored.release_revision()};
  }
  return ledger;
}

void UpdateReleasedRecord(const RequestRecord& request, RequestRecord& released) {
  released = request;
  const AuditRecord& audit = request.audit;
  if (audit.state == AuditState::kPassed && request.IsComplete()) return;
  const size_t count = std::min<size_t>(audit.released_token_count, request.answer.size());
  released.answer.resize(count);
  released.logprobs.resize(count * request.spec.parameters.GetLogprobCount());
  if (!request.IsComplete()) return;
  released.state = audit.state == AuditState::kPending ? RequestState::kRunning
                   : audit.is_cancelled                ? RequestState::kCancelled
                                                       : RequestState::kRefused;
  released.outcome_reason = audit.reason;
}

Digest ComputeReceiptDigest(const RequestRecord& request, std::string_view station_name) {
  const RequestSpec& spec = request.spec;
  const std::string parameters = sampling::EncodeInferenceParameters(spec.parameters);
  Hasher hasher;
  for (const ByteView bytes :
       {ViewBytes(station_name), ViewBytes(request.id), ViewBytes(spec.user),
        ByteView(request.model_digest), ViewBytes(spec.prompt), ViewBytes(parameters),
        ViewBytes(spec.api_options), ViewBytes(request.answer)}) {
    hasher.AddInteger(bytes.size()).AddBytes(bytes);
  }
  return hasher.AddInteger(request.created_unix_seconds)
      .AddInteger(request.state == RequestState::kStopped ? 1 : 0)
      .FinishDigest();
}

}  // namespace codedlm::coordinator
