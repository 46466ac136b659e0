#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "base/event_loop.h"
#include "coordinator/control/state/records.h"
#include "coordinator/control/state/store_schema.h"
#include "coordinator/control/state/value_tree.h"
#include "store/key_value_store.h"

namespace codedlm::coordinator {

// A request, with the revisions that conditions on its keys need. A missing key has revision 0.
struct RequestEntry {
  // Whether it must stay for the whole retention period, unless its user receives it first.
  bool AwaitsDelivery() const {
    return is_undelivered && record->state != RequestState::kCancelled;
  }
  // Whether its clients wait for an audit.
  bool IsWithheld() const {
    return record->audit.is_required && record->audit.state == AuditState::kPending &&
           (!record->IsFinished() || record->IsComplete());
  }
  // Whether its clients see no outcome yet: it is queued, computed or withheld.
  bool IsActive() const { return !record->IsFinished() || IsWithheld(); }
  bool HasPendingAudit() const {
    return record->IsFinished() && record->GetAuditState() == AuditState::kPending;
  }
  // Returns the record as clients may see it.
  const std::shared_ptr<RequestRecord>& GetVisibleRecord() const {
    return released_record ? released_record : record;
  }
  uint64_t ComputeChecksum() const;
  // Adds the conditions that the request has no outcome and that its assignment is unchanged.
  void RequireSameAssignment(store::Transaction& transaction) const;
  // Adds the condition that no token has been added to the answer.
  void RequireSameAnswer(store::Transaction& transaction) const;

  std::shared_ptr<RequestRecord> record = std::make_shared<RequestRecord>();
  std::shared_ptr<RequestRecord> released_record;  // Only if the audit is required.
  Assignment assignment;
  RunRecord run_record;
  store::Revision spec_revision = 0;
  store::Revision assignment_revision = 0;
  store::Revision start_revision = 0;  // When it last left the queue.
  store::Revision last_token_record_revision = 0;
  store::Revision outcome_revision = 0;
  store::Revision audit_revision = 0;
  store::Revision end_revision = 0;  // When it ceased to be active.
  // When this replica learned the assignment, and the outcome or the end of a required audit.
  TimePoint assignment_time;
  TimePoint finish_time;
  size_t stored_bytes = 0;  // See EstimateRequestBytes.
  uint64_t record_checksum = 0;
  bool is_undelivered = false;
};

// Returns the approximate memory of `request` in a mirror.
size_t EstimateRequestBytes(const RequestRecord& request);

// A request that may stay for the whole retention period counts with at least this size, which also
// bounds the number of the store's keys.
inline constexpr uint64_t kMinChargedRequestBytes = 4096;

// What a sequence of changes affected.
struct ChangeSummary {
  std::set<std::string> request_ids;
  std::vector<RequestState> outcomes;
  uint64_t value_bytes = 0;
  bool has_slot_changes = false;
  // Whether a request was added, assigned or finished.
  bool has_assignment_changes = false;
};

// The decoded content of the store at one revision.
class StationState {
 public:
  // Ordered by revision, and then by id.
  using RequestOrder = std::map<std::pair<store::Revision, std::string>, const RequestEntry*>;

  struct UserHistory {
    RequestOrder finished_requests;  // By end_revision; never empty.
    uint64_t finished_bytes = 0;
    uint64_t undelivered_bytes = 0;  // Each request with at least kMinChargedRequestBytes.
  };

  StationState() = default;
  StationState(StationState&&) = default;
  StationState& operator=(StationState&&) = default;

  // Takes changes in revision order, or the keys of one revision in key order. Call IndexRequests
  // after the last one, before any getter.
  Status ApplyChange(const store::KeyChange& change, TimePoint time, ChangeSummary& summary);
  Status IndexRequests(const ChangeSummary& summary);

  bool IsEmpty() const { return is_empty_; }  // Whether the store has no key.
  uint32_t GetClusterVersion() const { return cluster_version_.version; }
  // False for a new store, and for one of release 0.4.0 or earlier, until its version is raised.
  bool HasClusterVersion() const { return GetClusterVersion() > kClusterVersion4; }
  const ClusterVersionRecord& GetClusterVersionRecord() const { return cluster_version_; }

  const RequestEntry* FindRequest(const std::string& id) const;
  // Returns the request with this digest of a user and an idempotency key, or else with this id.
  // A request of version 0.3.0 or earlier has the digest as its id.
  const RequestEntry* FindSubmission(const std::string& key_digest) const;
  // Returns the store key that leads to the request `id` from its idempotency key, or null.
  const std::string* FindIdempotencyIndexKey(const std::string& id) const;
  // Each request is either active, by submission, or finished, by end_revision.
  const RequestOrder& GetActiveRequests() const { return active_requests_; }
  const RequestOrder& GetFinishedRequests() const { return finished_requests_; }
  // The active requests that need an owner, because they lack their last token. By submission.
  const RequestOrder& GetUnfinishedRequests() const { return unfinished_requests_; }
  const RequestOrder& GetPendingAudits() const { return pending_audits_; }        // By outcome.
  const RequestOrder& GetWithheldRequests() const { return withheld_requests_; }  // By submission.
  const AuditLedger& GetAuditLedger() const { return audit_ledger_; }
  // When the coordinator's board was last approved, or released from quarantine.
  store::Revision GetTrustRevision(uint32_t coordinator_id) const;
  uint32_t GetQuarantinedMask() const;  // Bit i stands for coordinator i.
  bool IsQuarantined(uint32_t id) const { return (GetQuarantinedMask() >> id & 1) != 0; }
  // When a request of `user` last left the queue; 0 if none has.
  store::Revision GetLastStartRevision(const std::string& user) const;
  const std::map<std::string, UserHistory>& GetUserHistories() const { return user_histories_; }
  const RetentionClock& GetRetentionClock() const { return retention_clock_; }

  SlotRecord GetSlotRecord(uint32_t slot) const;
  std::vector<SlotRecord> GetSlotRecords(uint32_t device_count) const;
  const std::vector<AdmissionRecord>& GetAdmissions() const { return admissions_; }  // Unordered.
  std::vector<SharedSpare> ListSpares() const;  // As StationStatus::spares.
  NodeRecord GetNodeRecord(const NodeKey& node) const;
  bool HasExclusion(uint32_t slot, uint32_t generation) const;
  std::vector<ExclusionRecord> ListExclusions() const;  // Oldest first.
  const std::map<std::string, ApiKeyRecord>& GetApiKeys() const { return api_keys_; }  // By user.
  const RegistryEntries& GetRegistryEntries() const { return registry_entries_; }
  const ValueTree& GetBatchValues() const { return batch_values_; }  // Those below kBatchPrefix.
  bool IsUserRevoked(const std::string& user) const;
  const MaintenanceRecord& GetMaintenance() const { return maintenance_; }
  const CommandRecord* FindLastCommand(const std::string& command_key) const;
  const std::string& GetSpecText() const { return spec_text_; }  // Empty before the first write.
  // For the keys that are not part of a request.
  store::Revision GetKeyRevision(const std::string& key) const;

 private:
  // For the keys that are never deleted.
  Status ApplyRecordChange(KeyKind kind, const store::KeyChange& change, ChangeSummary& summary);
  Status ApplyBoardChange(KeyKind kind, const store::KeyChange& change);
  Status ApplyRequestChange(const ParsedKey& key, const store::KeyChange& change, TimePoint time,
                            ChangeSummary& summary);
  static Status ApplyAuditChange(KeyKind kind, const store::KeyChange& change, TimePoint time,
                                 RequestEntry& entry);
  Status ApplyIdempotencyChange(const store::KeyChange& change);
  Status ApplyRetentionClockChange(const store::KeyChange& change, TimePoint time);
  void AddToIndexes(RequestEntry& entry);
  void RemoveFromIndexes(const RequestEntry& entry);

  bool is_empty_ = true;
  ClusterVersionRecord cluster_version_;
  std::map<std::string, RequestEntry> requests_;
  RequestOrder active_requests_;
  RequestOrder unfinished_requests_;
  RequestOrder finished_requests_;
  RequestOrder pending_audits_;
  RequestOrder withheld_requests_;
  AuditLedger audit_ledger_;
  std::map<std::string, UserHistory> user_histories_;       // By user.
  std::map<std::string, std::string> indexed_request_ids_;  // By idempotency index key.
  std::map<std::string, std::string> index_keys_;           // The inverse.
  std::map<std::string, store::Revision> start_revisions_;  // By user.
  std::map<uint32_t, SlotGeneration> slot_generations_;
  std::vector<AdmissionRecord> admissions_;
  std::map<std::string, SharedSpare> spares_;                     // By key.
  std::map<std::pair<bool, uint32_t>, NodeRecord> node_records_;  // By the members of NodeKey.
  std::map<std::pair<store::Revision, std::string>, ExclusionRecord> exclusions_;
  std::map<std::string, ApiKeyRecord> api_keys_;
  std::map<std::string, CommandRecord> last_commands_;  // By key.
  RegistryEntries registry_entries_;
  ValueTree batch_values_;
  std::set<std::string> revoked_members_;
  MaintenanceRecord maintenance_;
  RetentionClock retention_clock_;
  std::string spec_text_;
  std::map<std::string, store::Revision> key_revisions_;
};

}  // namespace codedlm::coordinator
