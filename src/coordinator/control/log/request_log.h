#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/event_loop.h"
#include "base/status.h"
#include "base/transport.h"
#include "coordinator/control/state/admission_record.h"
#include "coordinator/control/state/command.h"
#include "coordinator/control/state/log_options.h"
#include "coordinator/control/state/maintenance_control.h"
#include "coordinator/control/state/node_record.h"
#include "coordinator/control/state/records.h"
#include "coordinator/control/state/registry_entry.h"
#include "coordinator/control/state/spec_update.h"
#include "coordinator/generator/generator.h"
#include "store/key_value_store.h"

namespace codedlm::coordinator {

// Points into the replica's mirror: the record changes, between loop tasks, as commits arrive.
// It stays valid after the request is deleted.
using SharedRequest = std::shared_ptr<const RequestRecord>;

struct RequestUpdate {
  // kUnavailable if this replica lags behind the others or has lost the store, or
  // kNotFound if the request was deleted. Neither is an outcome: the client should reconnect to
  // another replica.
  Status status;
  SharedRequest request;     // Null if `status` is an error.
  std::string pause_reason;  // Empty unless the request is paused.
  RequestProgress progress;
};

// A request, with what this replica knows about it beyond the store.
struct ListedRequest {
  SharedRequest request;
  RequestProgress progress;
  bool is_unread = false;  // Active, and not read by any client for unread_timeout; or undelivered.
};

// Destroying it ends the subscription, which is allowed inside the listener.
using Subscription = std::shared_ptr<void>;

// One replica of the station's replicated state: requests, answers, slots and API keys. It runs the
// requests that this coordinator owns on a Generator, and exposes committed state only.
//
// Use it on one event loop. Each callback runs once on that loop, never from inside a call, and
// not after the log is destroyed. kUnavailable means that a write's outcome is unknown.
class RequestLog : public GeneratorListener, public MaintenanceControl {
 public:
  using RequestCallback = std::function<void(Result<SharedRequest>)>;
  using StatusCallback = std::function<void(Status)>;
  using UpdateListener = std::function<void(const RequestUpdate&)>;

  // The log becomes the handler of `peers`. The caller routes the generator's events to the log.
  static std::unique_ptr<RequestLog> Create(RequestLogOptions options, EventLoop& loop,
                                            store::KeyValueStore& store, Transport& peers,
                                            Generator& generator);

  // Success is the acknowledgement: the request is committed. A non-empty `idempotency_key` that
  // `spec.user` has used before returns that request, or kConflict if body_digest differs.
  // Fails with kResourceExhausted at a limit of the queue, the memory or the disk, with
  // kUnavailable if this coordinator is drained or has another model than the station or if the
  // cluster version stays below spec.min_cluster_version for max_upgrade_wait, and with kNotFound
  // if the station no longer serves the prompt's model. Fails with kPermissionDenied if the key
  // that the mirror has for `spec.user` during this call is revoked or replaced before the commit.
  // `check_key` applies as in RequireValidKey.
  virtual void SubmitRequest(RequestSpec spec, std::string idempotency_key, KeyCheck check_key,
                             RequestCallback on_done) = 0;
  // Returns kResourceExhausted if a request of `token_count` tokens, prompt and answer together,
  // would be refused for the memory that the boards report.
  virtual Status CheckCapacity(const Digest& model_digest, uint64_t token_count) const = 0;
  // While `is_expected`, the progress clocks of paused requests stand still.
  virtual void SetRecoveryExpected(bool is_expected) = 0;
  // Returns a state at least as recent as any that a replica exposed before the call, or kNotFound.
  // Counts as a read of the request, as a subscription does for as long as it lasts.
  virtual void GetRequest(std::string id, RequestCallback on_done) = 0;
  // As GetRequest, for the request that `spec.user` has submitted with the non-empty
  // `idempotency_key`. Fails with kConflict if that request has another body than `spec`.
  virtual void GetKeyedRequest(const RequestSpec& spec, const std::string& idempotency_key,
                               RequestCallback on_done) = 0;
  // Returns the finished request, whose state is not kCancelled if it had finished before.
  virtual void CancelRequest(std::string id, KeyCheck check_key, RequestCallback on_done) = 0;
  // Records that the user has received or discarded the outcome, so that the size limits may delete
  // the request before its retention period ends.
  virtual void RecordDelivery(const std::string& id) = 0;
  // As RecordDelivery, for a response that showed no failed audit. Its receipt can be confirmed
  // after the audit has failed, and the request then stays undelivered.
  virtual void RecordAnswerDelivery(const std::string& id) = 0;
  // For a request that SubmitRequest or GetRequest returned. Sends an update soon, and then after
  // each change of tokens, state, progress or pause reason. The last has a finished request or an
  // error.
  [[nodiscard]] virtual Subscription SubscribeToRequest(std::string id,
                                                        UpdateListener listener) = 0;
  // Both read the mirror, which may lag. The list has the active requests, oldest first, and then
  // the finished ones, latest outcome first.
  virtual std::vector<ListedRequest> ListRequests() const = 0;
  virtual RequestProgress GetProgress(const RequestRecord& request) const = 0;

  // Succeeds once the store has an entry of this name with at least this serial. The requests of a
  // revoked user are cancelled soon afterwards.
  virtual void PutRegistryEntry(RegistryEntry entry, StatusCallback on_done) = 0;
  virtual const RegistryEntries& GetRegistryEntries() const = 0;  // Reads the mirror.

  // Commits `mutation` as an administrative write: see MakeCommandMutation.
  virtual void CommitCommand(Command command, Mutation mutation, StatusCallback on_done) = 0;
  // The revision of the mirror, which may lag.
  virtual store::Revision GetRevision() const = 0;

  // As CommitCommand, and then cancels the requests of `user`. Fails with kNotFound if `user` has
  // no key.
  virtual void RevokeApiKey(std::string user, Command command, StatusCallback on_done) = 0;
  // These two read the mirror, which may lag; revoked keys are included.
  virtual std::optional<ApiKeyRecord> FindApiKey(const Digest& key_digest) const = 0;
  virtual std::vector<ApiKeyRecord> ListApiKeys() const = 0;

  // Sets the records' time. Fails with kConflict if another board has one of their generations.
  // `admissions` are one board's records, which have one `node_id`. Stores all of them or none.
  virtual void AddAdmissions(std::vector<AdmissionRecord> admissions, StatusCallback on_done) = 0;
  // Reads the mirror, which may lag. The order is arbitrary.
  virtual const std::vector<AdmissionRecord>& GetAdmissions() const = 0;

  virtual const AuditLedger& GetAuditLedger() const = 0;  // Reads the mirror, which may lag.

  // Succeeds once the change is committed. It is not protected against a rollback, so it needs no
  // device, and each record must have another source from which it is written again.
  virtual void UpdateNodeRecord(NodeKey node, NodeRecordUpdate update, StatusCallback on_done) = 0;
  virtual NodeRecord GetNodeRecord(NodeKey node) const = 0;  // Reads the mirror, which may lag.

  // As UpdateNodeRecord, it is not protected against a rollback.
  virtual void UpdateSpec(SpecUpdate update, StatusCallback on_done) = 0;
  virtual const std::string& GetSpecText() const = 0;  // Reads the mirror, which may lag.

  // These four serve files and batches, whose records the log does not interpret.
  virtual const StationState& GetState() const = 0;  // The mirror, which may lag.
  virtual bool IsAssigner() const = 0;
  // Commits and protects `mutation`, whose plan sees a current mirror. Fails with
  // kPermissionDenied as SubmitRequest does. The empty `user` has no key to check.
  virtual void CommitUserChange(const std::string& user, Mutation mutation,
                                StatusCallback on_done) = 0;
  // Call when a value of the mirror has failed its checksum.
  virtual void ReloadMirror() = 0;

  // Waits until the mirror has everything committed before the call. Concurrent calls share a read.
  virtual void SynchronizeMirror(StatusCallback on_done) = 0;
  // Returns kUnavailable, with the reason, unless the mirror is loaded and the store is reachable.
  virtual Status CheckStoreAccess() const = 0;
  virtual StationStatus GetStationStatus() const = 0;
};

}  // namespace codedlm::coordinator
