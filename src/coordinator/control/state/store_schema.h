#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "coordinator/control/state/admission_record.h"
#include "coordinator/control/state/crash_record.h"
#include "coordinator/control/state/node_record.h"
#include "coordinator/control/state/records.h"
#include "coordinator/control/state/registry_entry.h"
#include "coordinator/control/state/retention_clock.h"
#include "store/key_value_store.h"

// The store's keys. Each value is a format version byte, an 8-byte checksum of the key and the
// message, and a message of stored_records.proto.
//
//   _cluster_version         ClusterVersionValue
//   request/ID/spec          SpecValue, immutable
//   request/ID/assignment    AssignmentValue, whose revision fences the owner's commits
//   request/ID/tokens/INDEX  TokenRecordValue, rewritten until it is full
//   request/ID/outcome       OutcomeValue, immutable
//   request/ID/undelivered   UndeliveredValue, deleted once the user has received the outcome
//   request/ID/audit         AuditValue of stored_audit.proto, unless the request is not audited
//   request/ID/source        SourceValue, immutable, and deleted when the audit ends
//   audit_ledger             AuditLedgerValue
//   retention_clock          RetentionClockValue, while any request is finished
//   idempotency/DIGEST       IdempotencyValue, written and deleted with its request
//   slot/SLOT                SlotValue
//   exclusion/SLOT/GENERATION  ExclusionValue, immutable
//   admission/ROLE/ID/GENERATION  AdmissionValue, immutable
//   spare/FINGERPRINT        SpareValue
//   node/ROLE/ID             NodeValue
//   api_key/USER             ApiKeyValue
//   registry/NAME            RegistryEntryValue
//   batch/...                Files and batches; see batch/batch_records.h
//   command/RESOURCE         CommandValue
//   station_spec             StationSpecValue
//   maintenance              MaintenanceValue

namespace codedlm::coordinator {

inline constexpr char kStoreFormatVersion = 1;
// It sorts first, so a program refuses a newer store before it decodes any other value.
inline constexpr const char* kClusterVersionKey = "_cluster_version";
inline constexpr const char* kMaintenanceKey = "maintenance";
inline constexpr const char* kRetentionClockKey = "retention_clock";
inline constexpr const char* kStationSpecKey = "station_spec";
inline constexpr const char* kBatchPrefix = "batch/";
inline constexpr size_t kTokensPerRecord = 128;

// Each commit rewrites a token record, and etcd keeps recent values in memory, so token records
// that hold log-probabilities have fewer tokens.
inline size_t GetTokensPerRecord(const RequestRecord& request) {
  return request.spec.parameters.top_logprob_count ? kTokensPerRecord / 8 : kTokensPerRecord;
}

enum class KeyKind {
  kSpec,
  kAssignment,
  kTokenRecord,
  kOutcome,
  kUndelivered,
  kAudit,
  kSource,
  kAuditLedger,
  kRetentionClock,
  kIdempotency,
  kClusterVersion,
  kSlot,
  kExclusion,
  kAdmission,
  kSpare,
  kNode,
  kApiKey,
  kRegistry,
  kBatch,
  kCommand,
  kStationSpec,
  kMaintenance
};

struct ParsedKey {
  KeyKind kind = KeyKind::kSpec;
  std::string request_id;  // Empty unless the key is part of a request.
};

// Add and check the format version and the checksum of any value. The result points into `value`.
store::Transaction::Put EncodeBytes(std::string key, std::string_view bytes);
Result<std::string_view> DecodeBytes(std::string_view key, std::string_view value,
                                     store::Revision revision);

std::optional<ParsedKey> ParseKey(std::string_view key);

std::string MakeRequestPrefix(std::string_view id);
std::string MakeSpecKey(std::string_view id);
std::string MakeAssignmentKey(std::string_view id);
std::string MakeOutcomeKey(std::string_view id);
std::string MakeUndeliveredKey(std::string_view id);
std::string MakeIdempotencyIndexKey(std::string_view key_digest);
std::string MakeCommandKey(std::string_view resource);
// The key of the token record that holds token `token_index` of the answer.
std::string MakeTokenRecordKey(const RequestRecord& request, size_t token_index);

// The last administrative write on a resource. See command.h.
struct CommandRecord {
  std::string id;
  Status result;
};

struct Assignment {
  std::optional<uint32_t> owner_id;
  std::optional<uint32_t> standby_id;
  bool operator==(const Assignment&) const = default;
};

// See ProgressClock.
struct ProgressCheckpoint {
  uint32_t furthest_position = 0;
  Duration stalled_time{};
  uint32_t recomputed_row_count = 0;
  bool operator==(const ProgressCheckpoint&) const = default;
};

// What the assigner must remember about an active request, across restarts of all coordinators.
struct RunRecord {
  ProgressCheckpoint progress;
  CrashRecord crashes;
  bool operator==(const RunRecord&) const = default;
};

store::Transaction::Put EncodeClusterVersion(const ClusterVersionRecord& record);
store::Transaction::Put EncodeSpec(const RequestRecord& request);
store::Transaction::Put EncodeAssignment(std::string_view id, const Assignment& assignment,
                                         const RunRecord& run_record);
// Encodes the token record of `answer` that holds token `token_index`.
store::Transaction::Put EncodeTokenRecord(const RequestRecord& request,
                                          std::span<const TokenId> answer,
                                          std::span<const sampling::TokenLogprob> logprobs,
                                          size_t token_index, uint32_t cached_prompt_token_count,
                                          std::span<const std::string> station_names = {},
                                          const ProducerIndexes& producer_indexes = {},
                                          const PeerRanges& peer_ranges = {});
store::Transaction::Put EncodeOutcome(std::string_view id, RequestState state,
                                      std::string_view outcome_reason = {});
store::Transaction::Put EncodeUndelivered(std::string_view id);
store::Transaction::Put EncodeRetentionClock(const RetentionClock& clock);
store::Transaction::Put EncodeIdempotencyIndex(std::string_view key_digest, std::string_view id);
store::Transaction::Put EncodeSlot(uint32_t slot, uint32_t generation,
                                   uint32_t reinstatement_count = 0);
store::Transaction::Put EncodeAdmission(const AdmissionRecord& admission);
store::Transaction::Put EncodeNode(const NodeKey& node, const NodeRecord& record);
store::Transaction::Put EncodeExclusion(const ExclusionRecord& exclusion);
store::Transaction::Put EncodeApiKey(const ApiKeyRecord& api_key);
store::Transaction::Put EncodeCommand(std::string_view resource, const CommandRecord& command);
store::Transaction::Put EncodeRegistryEntry(const RegistryEntry& entry);
store::Transaction::Put EncodeStationSpec(const std::string& text);
store::Transaction::Put EncodeMaintenance(const MaintenanceRecord& record);

struct SlotGeneration {
  uint32_t slot = 0;
  uint32_t generation = 0;
  uint32_t reinstatement_count = 0;
};

// `change` must have a value. These fail with kCorruption for a damaged value, and with
// kInvalidArgument for another format version. The first three update their fields of `request`.
Status DecodeSpec(const store::KeyChange& change, RequestRecord& request);
Status DecodeTokenRecord(const store::KeyChange& change, RequestRecord& request);
Status DecodeOutcome(const store::KeyChange& change, RequestRecord& request);
Status DecodeAssignment(const store::KeyChange& change, Assignment& assignment,
                        RunRecord& run_record);
Result<std::string> DecodeIdempotencyIndex(const store::KeyChange& change);  // The request id.
// Also fails with kInvalidArgument if target_version exceeds kMaxClusterVersion.
Result<ClusterVersionRecord> DecodeClusterVersion(const store::KeyChange& change);
Result<RetentionClock> DecodeRetentionClock(const store::KeyChange& change, TimePoint time);
Result<SlotGeneration> DecodeSlot(const store::KeyChange& change);
Result<AdmissionRecord> DecodeAdmission(const store::KeyChange& change);

store::Transaction::Put EncodeSpare(const SpareRecord& spare);
Result<SpareRecord> DecodeSpare(const store::KeyChange& change);
Result<std::pair<NodeKey, NodeRecord>> DecodeNode(const store::KeyChange& change);
Result<ExclusionRecord> DecodeExclusion(const store::KeyChange& change);
Result<ApiKeyRecord> DecodeApiKey(const store::KeyChange& change);
Result<CommandRecord> DecodeCommand(const store::KeyChange& change);
Result<RegistryEntry> DecodeRegistryEntry(const store::KeyChange& change);
Result<std::string> DecodeStationSpec(const store::KeyChange& change);
Result<MaintenanceRecord> DecodeMaintenance(const store::KeyChange& change);

}  // namespace codedlm::coordinator
