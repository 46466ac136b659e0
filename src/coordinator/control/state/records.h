#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/digest.h"
#include "coordinator/control/state/admission_record.h"
#include "coordinator/control/state/audit_record.h"
#include "coordinator/control/state/cluster_version.h"
#include "coordinator/control/state/maintenance_record.h"
#include "coordinator/generator/generator.h"
#include "sampling/inference_parameters.h"

namespace codedlm::coordinator {

// The short name of a model in messages, and the `system_fingerprint` of its answers.
inline std::string FormatModelFingerprint(const Digest& model_digest) {
  return FormatHex(ByteView(model_digest).first(8));
}

// The start of an answer, as another station has committed it.
struct ContinuedAnswer {
  std::string request_id;
  int64_t created_unix_seconds = 0;
  std::vector<TokenId> tokens;             // None of them ends the answer.
  std::vector<std::string> station_names;  // As in RequestRecord.
};

// The immutable part of a request. The caller has validated it against the model.
struct RequestSpec {
  std::string GetCacheScope() const { return cache_partition + "user " + user; }

  std::string user;  // Scopes idempotency keys, queue limits and fairness.
  // Empty, or a hexadecimal digest that separates the caches of the end users of one key. Before
  // that is the prefix of CacheScope, if any.
  std::string cache_partition;
  // Identifies the client's body; a repeated idempotency key must come with the same digest.
  Digest body_digest{};
  // For a submission: the body's digest in version 0.3.0 and earlier. The default is body_digest.
  std::optional<Digest> former_body_digest;
  std::vector<TokenId> prompt;
  sampling::InferenceParameters parameters;
  std::string api_options;  // Opaque to the log: whatever the API needs to format the answer.
  // Only the connection that submitted the request can read it, so it is cancelled without a
  // reader.
  bool is_bound_to_connection = false;
  // It counts as read for this long after its last reader.
  uint32_t unread_delay_seconds = 0;
  // See InferenceJob.
  bool is_background = false;
  std::string batch_id;  // Empty unless the request is a line of a batch.
  // For a submission: the model that tokenized `prompt`. The default is the generator's.
  std::optional<Digest> prompt_model_digest;
  // For a submission: it waits, unacknowledged, until the cluster version has reached this one.
  uint32_t min_cluster_version = 0;
  // For a submission without an idempotency key: the request gets this id and starts with these
  // tokens, which the caller has authenticated. Those that are not stored are computed again.
  std::shared_ptr<const ContinuedAnswer> continued_answer;
  // All tokens of continued_answer, if some are computed again. The answer must start with them.
  std::vector<TokenId> expected_answer;
  bool requires_audit = false;  // For a submission: as AuditRecord::is_required.
  // May be null. It is stored only while the audit is pending.
  std::shared_ptr<const RequestSource> source;
};

enum class RequestState {
  kQueued,
  kRunning,
  // The remaining states are final.
  kStopped,        // The last token is a stop token, or completes a stop string.
  kLengthReached,  // The answer has max_token_count tokens.
  kCancelled,
  kRefused,
  kInvalidAnswer,  // The last token has FinishReason::kError.
};

// The committed state of a request.
struct RequestRecord {
  bool IsFinished() const { return state > RequestState::kRunning; }
  bool HasResult() const {
    return state == RequestState::kStopped || state == RequestState::kLengthReached;
  }
  // Whether the answer has its last token.
  bool IsComplete() const { return HasResult() || state == RequestState::kInvalidAnswer; }
  // A request that ends without a token has nothing to audit.
  AuditState GetAuditState() const {
    const bool is_empty = IsFinished() && producer_indexes.empty() && answer.empty();
    return is_empty && audit.state == AuditState::kPending ? AuditState::kSkipped : audit.state;
  }
  // Whether an earlier release has acknowledged it with a grammar. This one cannot continue it.
  bool HasLegacyMask() const {
    return spec.parameters.mask_version < sampling::InferenceParameters::kMaskVersion;
  }
  bool IsHeldByDrain(const MaintenanceRecord& maintenance) const {
    return maintenance.is_drained && !owner_id;
  }
  bool IsHeldByModelChange(const MaintenanceRecord& maintenance) const {
    return maintenance.is_switching_model && model_digest == maintenance.model_digest && !owner_id;
  }
  uint32_t GetMaxTotalTokenCount() const {
    return static_cast<uint32_t>(spec.prompt.size()) + spec.parameters.max_token_count;
  }

  std::string id;  // 32 hexadecimal digits.
  RequestSpec spec;
  Digest model_digest{};
  int64_t created_unix_seconds = 0;
  RequestState state = RequestState::kQueued;
  std::vector<TokenId> answer;  // The final token is committed together with the final state.
  std::vector<sampling::TokenLogprob>
      logprobs;  // GetLogprobCount() entries for each token of `answer`.
  uint32_t cached_prompt_token_count = 0;
  // The stations that have computed tokens of `answer`, ending with that of the last token.
  std::vector<std::string> station_names;
  std::optional<uint32_t> owner_id;
  // For kRefused, kInvalidAnswer, and kCancelled by the station. For users.
  std::string outcome_reason;
  ProducerIndexes producer_indexes;
  AuditRecord audit;
  PeerRanges peer_ranges;
};

// What an active request waits for before its next token.
struct RequestProgress {
  enum class Phase {
    kNone,  // It is decoding or finished, or its owner has not reported it yet.
    kQueued,
    kPrompt,
    kRecomputing,  // The cache of an answer that has started.
  };

  bool operator==(const RequestProgress&) const = default;

  Phase phase = Phase::kNone;
  uint32_t queue_position = 0;  // For kQueued; 1 is next.
  // For kPrompt and kRecomputing.
  uint32_t done_token_count = 0;
  uint32_t total_token_count = 0;
};

struct ApiKeyRecord {
  std::string user;  // One key per user.
  Digest key_digest{};
  int64_t created_unix_seconds = 0;
  bool is_revoked = false;
};

struct ExclusionRecord {
  Accusation accusation;
  uint32_t coordinator_id = 0;  // The coordinator that wrote the evidence file.
  int64_t created_unix_seconds = 0;
};

// Totals of this replica since its process started.
struct LogCounters {
  uint64_t accepted_requests = 0;
  uint64_t rejected_requests = 0;  // For a full queue or a full disk.
  // Outcomes that this replica saw being committed, whoever owned the request.
  uint64_t completed_requests = 0;
  uint64_t cancelled_requests = 0;
  uint64_t refused_requests = 0;
  uint64_t takeovers = 0;  // Partial answers that this replica has continued.
  uint64_t transactions = 0;
  uint64_t failed_transactions = 0;  // Those with an error or an unknown outcome.
};

enum class CoordinatorState {
  kUnavailable,  // No heartbeat arrives.
  kRecovering,   // Alive, without access to the store.
  kPaused,       // Has the store, but cannot finish verified rounds.
  kReady,
  kOtherModel,  // Has another model than the station, so it accepts and runs no request.
  kImpaired,    // Works badly, so it owns requests only while no coordinator is kReady.
};

struct CoordinatorReport {
  // A coordinator in quarantine is kImpaired whatever the state of its devices.
  bool CanAnswer() const {
    return !is_quarantined &&
           (state == CoordinatorState::kReady || state == CoordinatorState::kImpaired);
  }

  CoordinatorState state = CoordinatorState::kUnavailable;
  bool is_leader = false;  // Of etcd.
  std::string reason;      // Why a coordinator that is alive is not kReady.
  Digest model_digest{};   // Zero while kUnavailable.
  uint32_t owned_request_count = 0;
  // The part of StationStatus::running_token_count that a drain of this coordinator waits for.
  uint64_t awaited_token_count = 0;
  uint32_t self_check_failure_count = 0;  // Also known while kUnavailable.
  bool is_quarantined = false;            // Also known while kUnavailable.
  uint32_t generation = 0;                // Of its latest admission. Set only in a StationStatus.
  // These two are from its last heartbeat, and empty while kUnavailable.
  GeneratorStatus generator;
  BoardReadings board;
  std::optional<Duration> silence_time;  // Since that heartbeat; nullopt before the first.
};

struct StationStatus {
  uint32_t coordinator_id = 0;                  // The replica that reports.
  std::vector<CoordinatorReport> coordinators;  // By id.
  std::vector<DeviceReport> devices;            // By slot; merged over the live coordinators.
  std::vector<SlotRecord> slots;
  std::vector<PeerStationReport> peer_stations;  // By name; merged over the live coordinators.
  uint32_t shard_count = 0;                      // Per device.
  // Oldest first, including those of replaced devices (a generation below their slot's).
  std::vector<ExclusionRecord> exclusions;
  std::string pause_reason;  // Empty if any coordinator is kReady or kImpaired.
  std::string space_error;   // Empty unless the store lacks the space for new requests.
  std::string stream_error;  // Empty unless this replica's demotion closes its streams.
  std::string write_error;   // Empty unless this coordinator's latest write to the store failed.
  uint32_t queued_request_count = 0;
  uint32_t running_request_count = 0;
  uint64_t running_token_count = 0;     // The computed ones of their prompts and answers.
  uint32_t unread_request_count = 0;    // Of the queued and running ones.
  uint32_t retained_request_count = 0;  // Finished, and still readable.
  LogCounters counters;
  AuditSummary audits;
  std::map<Digest, uint32_t> active_request_counts;  // By model; none is 0.
  std::vector<std::string> held_request_ids;  // The queued ones that wait for maintenance to end.
  uint32_t cluster_version = kMaxClusterVersion;
  MaintenanceRecord maintenance;
  std::vector<SharedSpare> spares;      // Neither used up nor withdrawn; oldest first.
  bool is_coordinator_drained = false;  // This replica.
  uint32_t open_answer_count = 0;       // The streams and calls that wait on this replica.
  uint32_t open_held_answer_count = 0;  // Those of them that wait for `held_request_ids`.
};

}  // namespace codedlm::coordinator
