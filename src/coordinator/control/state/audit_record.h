#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/digest.h"
#include "base/event_loop.h"
#include "coordinator/generator/replay.h"
#include "store/key_value_store.h"

// The stored state of audits. docs/design/audit.md explains it.

namespace codedlm::coordinator {

// As a producer of tokens: a peer station, or the station from which an answer was continued.
inline constexpr uint32_t kExternalProducerId = 32;

// By the id of each producer of an answer's tokens, or of their cache: the first such token's
// index.
using ProducerIndexes = std::map<uint32_t, uint32_t>;

// By the index of each range's first token: the peer station that has computed that range of an
// answer. The name is empty for local tokens, and for those whose station was not recorded.
using PeerRanges = std::map<uint32_t, std::string>;

inline std::string FindPeerName(const PeerRanges& ranges, uint32_t token_index) {
  const auto next = ranges.upper_bound(token_index);
  return next == ranges.begin() ? "" : std::prev(next)->second;
}

// Assigns the tokens from `first_index` on to `peer_name`.
inline void AssignPeerRange(PeerRanges& ranges, uint32_t first_index,
                            const std::string& peer_name) {
  ranges.erase(ranges.lower_bound(first_index), ranges.end());
  if (FindPeerName(ranges, first_index) != peer_name) ranges.emplace(first_index, peer_name);
}

// What one coordinator's replay has found.
struct AuditReport {
  // The values are stored.
  enum class Finding : uint8_t {
    kInProgress,
    kConfirmed,
    kWrongToken,   // The token after the matched ones, its finish reason or its log probabilities.
    kWrongPrompt,  // The body gives another prompt or other parameters.
    kImpossible,   // This coordinator cannot replay the request.
  };

  bool operator==(const AuditReport&) const = default;

  Finding finding = Finding::kInProgress;
  uint32_t matched_token_count = 0;
  bool has_checked_prompt = false;
  Digest sample_digest{};      // For kWrongToken: of the right token.
  TokenizedRequest tokenized;  // For kWrongPrompt.
  // For kConfirmed: the signature of ComputeReceiptDigest, and its index in AuditLedger::signers.
  std::string signature;
  uint32_t signer_index = 0;
};

// The values are stored.
enum class AuditState : uint8_t { kSkipped, kPending, kPassed, kFailed };

struct AuditRecord {
  bool operator==(const AuditRecord&) const = default;

  AuditState state = AuditState::kSkipped;
  bool is_required = false;  // Clients get only the released tokens until the audit has passed.
  uint32_t released_token_count = 0;
  bool is_cancelled = false;  // The user has cancelled a complete answer that was not released.
  std::map<uint32_t, AuditReport> reports;  // By coordinator id.
  std::string reason;                       // For kFailed and kSkipped; written for users.
  std::string correction_id;      // For kFailed: the request that has the right answer, if any.
  uint32_t correction_depth = 0;  // The failed requests that precede this one as a correction.
};

struct AuditSigner {
  bool operator==(const AuditSigner&) const = default;

  std::string station_name;
  std::string certificate;  // As PEM.
};

// What audits have established about one coordinator.
struct CoordinatorStanding {
  bool operator==(const CoordinatorStanding&) const = default;

  // The submission revision of the latest request that it has provably miscomputed, and why.
  store::Revision fault_revision = 0;
  std::string fault_reason;
  store::Revision release_revision = 0;  // When the administrator last ended its quarantine.
  // Each purge raises its entry of FailureCounts, to `failure_count`.
  uint32_t purge_count = 0;
  uint32_t failure_count = 0;
};

// What audits have established about one peer station.
struct PeerStanding {
  bool operator==(const PeerStanding&) const = default;
  bool IsQuarantined() const { return fault_revision > release_revision; }

  // The submission revision and id of the latest request that it has provably miscomputed.
  store::Revision fault_revision = 0;
  std::string request_id;
  store::Revision release_revision = 0;  // When the administrator last ended its quarantine.
};

struct AuditLedger {
  bool operator==(const AuditLedger&) const = default;
  bool IsPeerQuarantined(const std::string& name) const {
    const auto standing = peer_standings.find(name);
    return standing != peer_standings.end() && standing->second.IsQuarantined();
  }

  std::map<uint32_t, CoordinatorStanding> standings;  // By coordinator id.
  // While positive, the coordinators share no cache data, so that each answer has one producer. It
  // counts down with each passed request that was submitted after `separation_revision`.
  uint32_t separated_answer_count = 0;
  store::Revision separation_revision = 0;
  uint64_t failed_audit_count = 0;
  std::vector<AuditSigner> signers;
  std::map<std::string, PeerStanding> peer_standings;  // By station name.
};

// The station's part of the result of audits.
struct AuditSummary {
  uint32_t pending_count = 0;  // Of finished requests.
  Duration longest_wait{};     // Of those, since this replica saw them finish.
  uint64_t failed_count = 0;
  bool is_cache_separated = false;
  // By the name of each peer station in quarantine: the id of a request that it has miscomputed.
  std::map<std::string, std::string> quarantined_peers;
};

}  // namespace codedlm::coordinator
