#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/status.h"

namespace codedlm::store {

// The store's logical clock. Each transaction that changes a key increases it by one.
using Revision = int64_t;

// The most conditions, and the most writes, in one transaction.
inline constexpr size_t kMaxTransactionOperations = 512;

// Applies all writes atomically if all conditions hold. No two writes may affect the same key.
struct Transaction {
  struct Condition {
    std::string key;
    Revision revision = 0;  // The revision of the key's last change; 0 if it must not exist.
  };
  struct Put {
    std::string key;
    std::string value;
  };

  size_t GetWriteCount() const { return puts.size() + deleted_prefixes.size(); }

  std::vector<Condition> conditions;
  std::vector<Put> puts;
  std::vector<std::string> deleted_prefixes;
};

struct StorePosition {
  Revision revision = 0;
  // Increases with each leader election. A call that began in a lower term may never complete.
  uint64_t term = 0;
};

struct KeyChange {
  std::string key;
  std::optional<std::string> value;  // nullopt for a deletion.
  Revision revision = 0;
};

struct RangePage {
  std::vector<KeyChange> entries;  // In key order.
  Revision revision = 0;           // The revision that was read.
  bool has_more = false;
};

// One coordinator's access to the replicated store. Use it on one event loop. Each callback runs
// on that loop, never from inside a call, and exactly once unless stated otherwise. Calls time out
// with kUnavailable, and may be applied in any order.
class KeyValueStore {
 public:
  template <typename T>
  using Callback = std::function<void(Result<T>)>;

  virtual ~KeyValueStore() = default;

  // Returns a position that includes the transaction, or the change that failed its conditions.
  // After an error the outcome is unknown: the transaction may still be applied at any later time.
  virtual void CommitTransaction(Transaction transaction, Callback<StorePosition> on_done) = 0;
  // Returns a position that includes every transaction committed before the call.
  virtual void ReadPosition(Callback<StorePosition> on_done) = 0;
  // Reads keys from `first_key` upwards as of `revision`; 0 reads the latest, linearizably.
  virtual void ReadRange(std::string first_key, Revision revision, Callback<RangePage> on_done) = 0;
  // Delivers every change from `first_revision` onwards in order, in batches of whole revisions,
  // until an error ends the watch. Replaces the previous watch. The error is kNotFound if
  // `first_revision` has been compacted, and kConflict if what was read so far may be wrong.
  virtual void WatchChanges(Revision first_revision,
                            Callback<std::vector<KeyChange>> on_changes) = 0;

  // Succeeds once no restart of a replica on an old or empty disk can lose the committed
  // `revision`. Call it before telling a user that a write is saved.
  virtual void ProtectRevision(Revision revision, std::function<void(Status)> on_done) = 0;
  // Reports that this replica's content differs from the majority's, so that it is copied again.
  virtual void ReportDivergence() = 0;
  // Reports the checksum (content_hash.h) of what this replica has read up to `revision`. A store
  // with a disk verifies that disk against it after a restart.
  virtual void RecordChecksum(Revision /*revision*/, uint64_t /*checksum*/) {}

  // Whether this coordinator's member leads the consensus group.
  virtual bool IsLeader() const = 0;
  // Starts to make the member of `successor_id` the leader. Does nothing unless this coordinator's
  // member leads and the successor's can.
  virtual void TransferLeadership(uint32_t successor_id) = 0;
  // Returns kResourceExhausted while the store has space only for the work already accepted.
  virtual Status CheckFreeSpace() const = 0;
  // Each returns the error of the latest CommitTransaction with a put, or of the latest
  // ProtectRevision, whatever its cause. The store repeats the operation until it succeeds.
  virtual Status CheckCommits() const { return {}; }
  virtual Status CheckProtection() const { return {}; }
  // What this coordinator's member waits for, written for operators; empty if nothing.
  virtual std::string GetWaitReason() const = 0;
};

// Coordinators 0 to the returned count - 1 run a voting member.
constexpr uint32_t GetVoterCount(uint32_t coordinator_count) {
  return coordinator_count >= 3 ? 3 : 1;
}

}  // namespace codedlm::store
