#include "coordinator/control/audit/audit_writes.h"

#include <algorithm>

#include "coordinator/control/audit/audit_rules.h"
#include "coordinator/control/state/audit_schema.h"
#include "coordinator/control/state/mutations.h"

namespace codedlm::coordinator {
namespace {

// A failure and its correction add fewer operations than this.
constexpr size_t kMaxReportOperationCount = 24;
// A local fault needs two: one failure separates the caches, and the next names the coordinator.
constexpr uint32_t kMaxCorrectionDepth = 5;

std::string DescribeFailure(const std::optional<AuditReport>& agreed_report) {
  if (!agreed_report) return "the answer failed its audit: no two coordinators get the same result";
  if (agreed_report->finding == AuditReport::Finding::kWrongPrompt)
    return "the answer failed its audit: the request was tokenized wrongly";
  return fmt::format("the answer failed its audit: the token at index {} is wrong",
                     agreed_report->matched_token_count);
}

}  // namespace

bool AuditTransaction::IsFull() const {
  return has_failure_ || std::max(transaction_.conditions.size(), transaction_.GetWriteCount()) +
                                 kMaxReportOperationCount >
                             store::kMaxTransactionOperations;
}

void AuditTransaction::AddReport(const RequestEntry& entry, AuditReport report) {
  RequestRecord request = *entry.record;
  AuditRecord& audit = request.audit;
  if (report.finding == AuditReport::Finding::kConfirmed) SignReport(request, report);
  audit.reports[options_.coordinator_id] = std::move(report);
  if (entry.IsWithheld()) {
    audit.released_token_count =
        std::max(audit.released_token_count, CountReleasableTokens(request));
  }
  WriteVerdict(entry, std::move(request));
}

void AuditTransaction::UpdateVerdict(const RequestEntry& entry) {
  if (CanChangeAudit(entry) &&
      DecideVerdict(*entry.record, GetAuditorMask()).state != AuditState::kPending) {
    WriteVerdict(entry, *entry.record);
  }
}

bool AuditTransaction::CanChangeAudit(const RequestEntry& entry) const {
  return !IsFull() && std::ranges::count(transaction_.puts, MakeAuditKey(entry.record->id),
                                         &store::Transaction::Put::key) == 0;
}

uint64_t AuditTransaction::GetAuditorMask() const {
  return ((uint64_t{1} << options_.coordinator_count) - 1) & ~uint64_t{state_.GetQuarantinedMask()};
}

void AuditTransaction::WriteVerdict(const RequestEntry& entry, RequestRecord request) {
  AuditRecord& audit = request.audit;
  VerdictContext context{request.id, entry.spec_revision, revision_};
  for (uint32_t id = 0; id < options_.coordinator_count; ++id) {
    context.trust_revisions.push_back(state_.GetTrustRevision(id));
    context.failure_counts.push_back(options_.self_check_failures->GetCount(id));
  }
  const Verdict verdict = DecideVerdict(request, GetAuditorMask());
  audit.state = verdict.state;
  ApplyVerdict(verdict, context, ledger_);
  if (audit.state == AuditState::kSkipped)
    audit.reason = "no two coordinators can audit the answer";
  if (audit.state == AuditState::kFailed) {
    has_failure_ = true;
    audit.reason = DescribeFailure(verdict.agreed_report);
    AddCorrection(request, verdict.agreed_report);
    // No size limit deletes the request until its user has seen the failure.
    transaction_.puts.push_back(EncodeUndelivered(request.id));
  }
  WriteAudit(entry, audit);
}

void AuditTransaction::SkipAudit(const RequestEntry& entry, std::string reason) {
  if (!CanChangeAudit(entry)) return;
  AuditRecord audit = entry.record->audit;
  audit.state = AuditState::kSkipped;
  audit.reason = std::move(reason);
  WriteAudit(entry, audit);
}

void AuditTransaction::SignReport(const RequestRecord& request, AuditReport& report) {
  const AuditOptions& options = options_.audit;
  if (!options.sign_digest || !request.HasResult()) return;
  report.signature =
      options.sign_digest(ComputeReceiptDigest(request, options.signer.station_name));
  std::vector<AuditSigner>& signers = ledger_.signers;
  report.signer_index = std::ranges::find(signers, options.signer) - signers.begin();
  if (report.signer_index == signers.size()) signers.push_back(options.signer);
}

void AuditTransaction::AddCorrection(RequestRecord& request,
                                     const std::optional<AuditReport>& agreed_report) {
  // The runner of a batch repeats the line instead.
  if (request.state == RequestState::kCancelled || !request.spec.batch_id.empty() ||
      request.audit.correction_depth >= kMaxCorrectionDepth) {
    return;
  }
  const Digest digest = Hasher().AddText("correction of ").AddText(request.id).FinishDigest();
  // The faulty coordinator may be unknown and compute it too, so it always requires its audit.
  RequestRecord correction{.id = FormatHex(digest).substr(0, request.id.size()),
                           .spec = request.spec,
                           .model_digest = request.model_digest,
                           .created_unix_seconds = request.created_unix_seconds,
                           .audit = {.state = AuditState::kPending,
                                     .is_required = true,
                                     .correction_depth = request.audit.correction_depth + 1}};
  correction.spec.is_bound_to_connection = false;
  correction.spec.expected_answer.clear();
  if (agreed_report && agreed_report->finding == AuditReport::Finding::kWrongPrompt) {
    if (agreed_report->tokenized.prompt.empty()) return;
    correction.spec.prompt = agreed_report->tokenized.prompt;
    correction.spec.parameters = agreed_report->tokenized.parameters;
  }
  // The submission fails if the station has changed its model.
  if (MakeSubmission(correction, correction.id).plan(state_, transaction_)) return;
  request.audit.correction_id = correction.id;
  request.audit.reason += fmt::format("; request {} has the right answer", correction.id);
}

void AuditTransaction::WriteAudit(const RequestEntry& entry, const AuditRecord& audit) {
  const std::string& id = entry.record->id;
  transaction_.conditions.push_back({MakeAuditKey(id), entry.audit_revision});
  transaction_.conditions.push_back({MakeOutcomeKey(id), entry.outcome_revision});
  transaction_.puts.push_back(EncodeAudit(id, audit));
  if (audit.state == AuditState::kPending) return;
  if (entry.record->spec.source) transaction_.deleted_prefixes.push_back(MakeSourceKey(id));
  if (!entry.record->IsFinished())
    transaction_.puts.push_back(EncodeOutcome(id, RequestState::kRefused, audit.reason));
}

store::Transaction AuditTransaction::Finish() && {
  transaction_.conditions.push_back({kAuditLedgerKey, state_.GetKeyRevision(kAuditLedgerKey)});
  if (ledger_ != state_.GetAuditLedger()) transaction_.puts.push_back(EncodeAuditLedger(ledger_));
  return std::move(transaction_);
}

Result<AuditRecord> MakeInitialAudit(const RequestLogOptions& options, RequestSpec& spec) {
  const station::AuditMode mode =
      spec.requires_audit ? station::AuditMode::kRequired : options.audit.mode;
  if (mode == station::AuditMode::kRequired && options.coordinator_count < 2) {
    return MakeError(StatusCode::kInvalidArgument,
                     "'require_audit' needs a station of at least 2 coordinators, but this has 1");
  }
  if (mode == station::AuditMode::kOff || options.coordinator_count < 2) {
    spec.source = nullptr;
    return AuditRecord();
  }
  // A batch's output file never changes, so it gets only answers that have passed.
  const bool is_required = mode == station::AuditMode::kRequired || !spec.batch_id.empty();
  return AuditRecord{.state = AuditState::kPending, .is_required = is_required};
}

Mutation MakeQuarantineRelease(uint32_t coordinator_id, store::Revision revision) {
  auto plan = [=](const StationState& state,
                  store::Transaction& transaction) -> std::optional<Status> {
    if (!state.IsQuarantined(coordinator_id) && state.GetTrustRevision(coordinator_id) > revision)
      return Status();
    AuditLedger ledger = state.GetAuditLedger();
    CoordinatorStanding& standing = ledger.standings[coordinator_id];
    standing.release_revision = std::max(revision + 1, standing.fault_revision);
    transaction.conditions.push_back({kAuditLedgerKey, state.GetKeyRevision(kAuditLedgerKey)});
    transaction.puts.push_back(EncodeAuditLedger(ledger));
    return std::nullopt;
  };
  return {.subject = kAuditLedgerKey, .plan = std::move(plan)};
}

Mutation MakePeerRelease(std::string name, store::Revision revision) {
  auto plan = [name = std::move(name), revision](
                  const StationState& state,
                  store::Transaction& transaction) -> std::optional<Status> {
    AuditLedger ledger = state.GetAuditLedger();
    if (!ledger.IsPeerQuarantined(name)) return Status();
    PeerStanding& standing = ledger.peer_standings[name];
    standing.release_revision = std::max(revision, standing.fault_revision);
    transaction.conditions.push_back({kAuditLedgerKey, state.GetKeyRevision(kAuditLedgerKey)});
    transaction.puts.push_back(EncodeAuditLedger(ledger));
    return std::nullopt;
  };
  return {.subject = kAuditLedgerKey, .plan = std::move(plan)};
}

}  // namespace codedlm::coordinator
