#include "coordinator/control/audit/audit_rules.h"

#include <algorithm>
#include <bit>
#include <tuple>

namespace codedlm::coordinator {
namespace {

using Finding = AuditReport::Finding;

constexpr uint64_t MakeProducerMask(uint32_t id) { return uint64_t{1} << id; }

std::optional<sampling::FinishReason> GetFinishReason(const RequestRecord& request, size_t index) {
  if (index + 1 < request.answer.size() || !request.IsComplete()) return std::nullopt;
  if (request.state == RequestState::kInvalidAnswer) return sampling::FinishReason::kError;
  return request.state == RequestState::kStopped ? sampling::FinishReason::kStop
                                                 : sampling::FinishReason::kLength;
}

bool IsSameToken(const RequestRecord& request, size_t index, const sampling::SampledToken& sample) {
  const size_t stride = request.spec.parameters.GetLogprobCount();
  return sample.token == request.answer[index] &&
         sample.finish_reason == GetFinishReason(request, index) &&
         std::ranges::equal(sample.logprobs,
                            std::span(request.logprobs).subspan(index * stride, stride));
}

Digest ComputeSampleDigest(const sampling::SampledToken& sample) {
  return Hasher()
      .AddInteger(sample.token)
      .AddInteger(sample.finish_reason ? 1 + static_cast<uint64_t>(*sample.finish_reason) : 0)
      .AddBytes(ViewBytes(sample.logprobs))
      .FinishDigest();
}

bool IsVote(const AuditReport& report) {
  return report.finding != Finding::kInProgress && report.finding != Finding::kImpossible;
}

bool HasSameFinding(const AuditReport& left, const AuditReport& right) {
  return std::tie(left.finding, left.matched_token_count, left.sample_digest, left.tokenized) ==
         std::tie(right.finding, right.matched_token_count, right.sample_digest, right.tokenized);
}

// A coordinator that has not checked the prompt has no vote on it.
bool IsContradiction(const AuditReport& left, const AuditReport& right) {
  if (!IsVote(left) || !IsVote(right) || HasSameFinding(left, right)) return false;
  if (left.finding == Finding::kWrongPrompt) return right.has_checked_prompt;
  return right.finding != Finding::kWrongPrompt || left.has_checked_prompt;
}

// Returns nullopt unless the two reports agree, and overrule every objection to the prompt.
std::optional<uint64_t> FindOutvotedAuditors(const AuditRecord& audit, const AuditReport& first,
                                             const AuditReport& second) {
  if (!IsVote(first) || !HasSameFinding(first, second)) return std::nullopt;
  uint64_t mask = 0;
  for (const auto& [id, other] : audit.reports) {
    if (IsContradiction(other, first) && IsContradiction(other, second)) {
      mask |= MakeProducerMask(id);
    } else if (other.finding == Finding::kWrongPrompt && !HasSameFinding(other, first)) {
      return std::nullopt;
    }
  }
  return mask;
}

// Returns the producers of the answer's first `token_count` tokens.
uint64_t FindProducers(const RequestRecord& request, size_t token_count) {
  uint64_t mask = 0;
  for (const auto& [id, first_index] : request.producer_indexes) {
    if (first_index < token_count) mask |= MakeProducerMask(id);
  }
  return mask;
}

// Returns the station that has computed the whole answer, if the token at `index` is its own. The
// tokens of `expected_answer` are from an earlier station, whichever one has computed them again.
// It serves the token records of version 0.5.0, which have no PeerRanges.
std::string FindSoleStationName(const RequestRecord& request, size_t index) {
  return request.station_names.size() == 1 && index >= request.spec.expected_answer.size()
             ? request.station_names.front()
             : "";
}

Verdict MakeAgreedVerdict(const RequestRecord& request, const AuditReport& report,
                          uint64_t outvoted_mask) {
  if (report.finding == Finding::kConfirmed)
    return {.state = AuditState::kPassed, .outvoted_mask = outvoted_mask};
  Verdict verdict{AuditState::kFailed, report, outvoted_mask};
  if (report.finding == Finding::kWrongToken) {
    // Stations exchange only tokens, and the earlier ones are right, so a peer is the only suspect.
    verdict.faulty_peer_name = FindPeerName(request.peer_ranges, report.matched_token_count);
    verdict.suspect_mask = verdict.faulty_peer_name.empty()
                               ? FindProducers(request, report.matched_token_count + 1)
                               : MakeProducerMask(kExternalProducerId);
    if (verdict.faulty_peer_name.empty() &&
        verdict.suspect_mask == MakeProducerMask(kExternalProducerId))
      verdict.faulty_peer_name = FindSoleStationName(request, report.matched_token_count);
  } else if (request.spec.source && request.spec.source->coordinator_id < kExternalProducerId) {
    verdict.suspect_mask = MakeProducerMask(request.spec.source->coordinator_id);
  }
  return verdict;
}

bool CanAudit(const CoordinatorView& view, const RequestRecord& request) {
  return view.HasModel(request.model_digest) && !view.report.is_quarantined &&
         (view.is_usable || view.IsImpaired());
}

void PurgeBlocks(uint64_t mask, const VerdictContext& context, AuditLedger& ledger) {
  for (uint32_t id = 0; id < context.trust_revisions.size(); ++id) {
    if ((mask & MakeProducerMask(id)) == 0) continue;
    CoordinatorStanding& standing = ledger.standings[id];
    ++standing.purge_count;
    standing.failure_count = std::max(standing.failure_count, context.failure_counts[id]) + 1;
  }
}

// Returns the coordinators that a verdict cannot blame: those that are in quarantine, or were
// replaced or released since the submission.
uint64_t FindUnblamableCoordinators(const VerdictContext& context, const AuditLedger& ledger) {
  uint64_t mask = 0;
  for (uint32_t id = 0; id < context.trust_revisions.size(); ++id) {
    const auto standing = ledger.standings.find(id);
    const store::Revision trust_revision = context.trust_revisions[id];
    if (context.submission_revision <= trust_revision ||
        (standing != ledger.standings.end() && standing->second.fault_revision > trust_revision)) {
      mask |= MakeProducerMask(id);
    }
  }
  return mask;
}

void QuarantineCoordinators(uint64_t mask, std::string_view action, const VerdictContext& context,
                            AuditLedger& ledger) {
  mask &= ~FindUnblamableCoordinators(context, ledger);
  for (uint32_t id = 0; id < context.trust_revisions.size(); ++id) {
    if ((mask & MakeProducerMask(id)) == 0) continue;
    ledger.standings[id].fault_revision = context.submission_revision;
    ledger.standings[id].fault_reason = fmt::format("{} request {}", action, context.request_id);
    ledger.separated_answer_count = 0;
  }
}

// A request from before the peer's release starts no quarantine.
void QuarantinePeer(const std::string& name, const VerdictContext& context, AuditLedger& ledger) {
  PeerStanding& standing = ledger.peer_standings[name];
  if (context.submission_revision <= standing.fault_revision) return;
  standing.fault_revision = context.submission_revision;
  standing.request_id = context.request_id;
}

}  // namespace

AuditReport CompareReplay(const RequestRecord& request, const ReplayProgress& replay) {
  if (replay.is_impossible) return {.finding = Finding::kImpossible};
  AuditReport report{.has_checked_prompt = replay.tokenized.has_value()};
  if (replay.tokenized && (replay.tokenized->prompt != request.spec.prompt ||
                           replay.tokenized->parameters != request.spec.parameters)) {
    report.finding = Finding::kWrongPrompt;
    report.tokenized = *replay.tokenized;
    return report;
  }
  uint32_t& index = report.matched_token_count;
  for (; index < std::min(request.answer.size(), replay.samples.size()); ++index) {
    if (IsSameToken(request, index, replay.samples[index])) continue;
    report.finding = Finding::kWrongToken;
    report.sample_digest = ComputeSampleDigest(replay.samples[index]);
    return report;
  }
  if (request.IsFinished() && index == request.answer.size()) report.finding = Finding::kConfirmed;
  return report;
}

std::vector<uint32_t> ChooseAuditors(const RequestRecord& request,
                                     std::span<const CoordinatorView> views, bool is_overdue) {
  const std::map<uint32_t, AuditReport>& reports = request.audit.reports;
  bool needs_all = is_overdue;
  size_t count = 2;
  std::vector<uint32_t> ids;
  for (uint32_t id = 0; id < views.size(); ++id) {
    const auto report = reports.find(id);
    const Finding finding = report == reports.end() ? Finding::kInProgress : report->second.finding;
    if (finding == Finding::kInProgress && CanAudit(views[id], request)) ids.push_back(id);
    if (finding == Finding::kConfirmed) count = 1;
    needs_all |= finding > Finding::kConfirmed;
  }
  const size_t rotation = request.id.empty() ? 0 : static_cast<uint8_t>(request.id.front());
  std::ranges::sort(ids, {}, [&](uint32_t id) {
    return std::tuple(!views[id].is_usable, !reports.contains(id), id == request.owner_id,
                      (id + rotation) % views.size());
  });
  if (!needs_all && ids.size() > count) ids.resize(count);
  return ids;
}

uint32_t CountReleasableTokens(const RequestRecord& request) {
  std::vector<uint32_t> counts;
  for (const auto& [id, report] : request.audit.reports)
    counts.push_back(report.matched_token_count);
  if (counts.size() < 2) return 0;
  std::ranges::sort(counts, std::greater());
  return std::min<size_t>(counts[1], request.answer.size() - (request.IsComplete() ? 1 : 0));
}

bool IsSuspicious(const RequestRecord& request, uint64_t quarantined_mask) {
  return (FindProducers(request, request.answer.size()) & quarantined_mask) != 0 ||
         std::ranges::any_of(request.audit.reports, [](const auto& report) {
           return report.second.finding > Finding::kConfirmed;
         });
}

Verdict DecideVerdict(const RequestRecord& request, uint64_t auditor_mask) {
  const std::map<uint32_t, AuditReport>& reports = request.audit.reports;
  bool has_objection = false;
  for (auto first = reports.begin(); first != reports.end(); ++first) {
    for (auto second = std::next(first); second != reports.end(); ++second) {
      if (const auto mask = FindOutvotedAuditors(request.audit, first->second, second->second))
        return MakeAgreedVerdict(request, first->second, *mask);
    }
    const AuditReport& report = first->second;
    if (report.finding != Finding::kInProgress) auditor_mask &= ~MakeProducerMask(first->first);
    has_objection |= IsVote(report) && report.finding != Finding::kConfirmed;
  }
  if (auditor_mask != 0) return {};
  if (!has_objection) return {.state = AuditState::kSkipped};
  return {.state = AuditState::kFailed,
          .unconfirmed_mask = FindProducers(request, request.answer.size())};
}

void ApplyVerdict(const Verdict& verdict, const VerdictContext& context, AuditLedger& ledger) {
  const uint64_t unblamable_mask = FindUnblamableCoordinators(context, ledger);
  const uint64_t producer_mask = verdict.suspect_mask | verdict.unconfirmed_mask;
  // The data behind the answer is then revoked already: by that board's new cache epoch, or by the
  // purge that began the separation. A backlog of such answers must not restart running ones.
  const bool is_revoked = (producer_mask & unblamable_mask) != 0 ||
                          (std::popcount(producer_mask) > 1 && ledger.separated_answer_count > 0 &&
                           context.submission_revision <= ledger.separation_revision);
  PurgeBlocks((verdict.outvoted_mask & ~unblamable_mask) | (is_revoked ? 0 : producer_mask),
              context, ledger);
  QuarantineCoordinators(verdict.outvoted_mask, "two coordinators contradict its audit of", context,
                         ledger);
  if (verdict.state == AuditState::kPassed && ledger.separated_answer_count > 0 &&
      context.submission_revision > ledger.separation_revision) {
    --ledger.separated_answer_count;
  }
  if (verdict.state != AuditState::kFailed) return;
  ++ledger.failed_audit_count;
  if (!verdict.faulty_peer_name.empty()) QuarantinePeer(verdict.faulty_peer_name, context, ledger);
  if (std::has_single_bit(verdict.suspect_mask))
    return QuarantineCoordinators(verdict.suspect_mask, "it has miscomputed", context, ledger);
  // A separation only serves to find the faulty suspect.
  if (is_revoked || verdict.suspect_mask == 0 ||
      (verdict.suspect_mask & FindUnblamableCoordinators(context, ledger)) != 0) {
    return;
  }
  ledger.separated_answer_count = kSeparatedAnswerCount;
  ledger.separation_revision = context.current_revision;
}

}  // namespace codedlm::coordinator
