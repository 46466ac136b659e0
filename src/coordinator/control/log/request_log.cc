#include "coordinator/control/log/request_log.h"

#include <algorithm>
#include <map>
#include <utility>

#include "coordinator/control/audit/auditor.h"
#include "coordinator/control/heartbeats/coordinator_monitor.h"
#include "coordinator/control/log/cluster_upgrader.h"
#include "coordinator/control/log/drain_timer.h"
#include "coordinator/control/log/job_runner.h"
#include "coordinator/control/log/queue_limits.h"
#include "coordinator/control/log/raft_log_padder.h"
#include "coordinator/control/log/station_status.h"
#include "coordinator/control/log/subscription_set.h"
#include "coordinator/control/scheduling/assigner.h"
#include "coordinator/control/scheduling/pause_reasons.h"
#include "coordinator/control/state/migrations.h"
#include "coordinator/control/state/mirror.h"
#include "coordinator/control/state/mutations.h"
#include "coordinator/control/state/write_queue.h"

namespace codedlm::coordinator {
namespace {

// Longer than an election, and than the stalls of an SD card.
constexpr Duration kMissingStoreDelay = std::chrono::seconds(5);

constexpr size_t kRequestIdBytes = 16;

// Makes `mutation` conditional on `user` still having the key that `state` shows, if it shows one.
void RequireSameApiKey(const StationState& state, const std::string& user, Mutation& mutation) {
  const auto checked = state.GetApiKeys().find(user);
  if (checked == state.GetApiKeys().end()) return;
  mutation.plan = [api_key = checked->second, plan = std::move(mutation.plan)](
                      const StationState& current_state,
                      store::Transaction& transaction) -> std::optional<Status> {
    const auto current = current_state.GetApiKeys().find(api_key.user);
    if (current == current_state.GetApiKeys().end() || current->second.is_revoked ||
        current->second.key_digest != api_key.key_digest) {
      return MakeError(StatusCode::kPermissionDenied, "the key of user '{}' is revoked",
                       api_key.user);
    }
    std::optional<Status> status = plan(current_state, transaction);
    const std::string key = EncodeApiKey(api_key).key;
    if (!status) transaction.conditions.push_back({key, current_state.GetKeyRevision(key)});
    return status;
  };
}

class ReplicatedRequestLog final : public RequestLog {
 public:
  ReplicatedRequestLog(RequestLogOptions options, EventLoop& loop, store::KeyValueStore& store,
                       Transport& peers, Generator& generator)
      : options_(std::move(options)),
        loop_(loop),
        store_(store),
        generator_(generator),
        mirror_(loop, store, options_.store_timeout, *options_.damage,
                [this](const ChangeSummary& summary, bool is_reload) {
                  RecordStoreWrites(summary, is_reload);
                  OnMirrorChanged(summary, is_reload);
                }),
        peers_(options_, loop, peers, store, mirror_, [this] { assigner_.CommitDecisions(); }),
        writes_(loop, store, mirror_, counters_),
        upgrader_(options_, loop, store, mirror_, peers_, counters_,
                  [this] { writes_.RunMutations(); }),
        jobs_(options_, loop, store, mirror_, generator, crashes_, counters_),
        readers_(options_.unread_timeout),
        assigner_(options_, loop, store, mirror_, peers_, readers_, counters_),
        progress_(mirror_, peers_, readers_),
        subscriptions_(options_, loop, mirror_, peers_, progress_),
        timer_(loop, kHeartbeatInterval, [this] { RunTick(); }) {}

  void SubmitRequest(RequestSpec spec, std::string idempotency_key, KeyCheck check_key,
                     RequestCallback on_done) override {
    if (Status access = mirror_.CheckRecentAccess(); !access.IsOk()) {
      return PostResult(std::move(on_done), std::move(access));
    }
    if (const CoordinatorReport& own = peers_.GetViews()[options_.coordinator_id].report;
        own.state == CoordinatorState::kOtherModel &&
        mirror_.GetState().GetMaintenance().model_digest == kNoModel) {
      return PostResult(std::move(on_done), Status(StatusCode::kUnavailable, own.reason));
    }
    if (Status status = peers_.CheckStreamsAllowed(); !status.IsOk()) {
      return PostResult(std::move(on_done), std::move(status));
    }
    if (peers_.IsDrained()) {
      return PostResult(std::move(on_done), Status(StatusCode::kUnavailable, kDrainedReason));
    }
    SetExpectedAnswer(spec);
    const Result<AuditRecord> audit = MakeInitialAudit(options_, spec);
    if (!audit.IsOk()) return PostResult(std::move(on_done), audit.GetStatus());
    const Digest model_digest = spec.prompt_model_digest.value_or(options_.model_digest);
    const std::shared_ptr<const ContinuedAnswer> continued = spec.continued_answer;
    const std::string id = MakeSubmissionId(spec, idempotency_key);
    // With an id of its own, a request differs from an expired one with the same idempotency key.
    const auto request = std::make_shared<const RequestRecord>(RequestRecord{
        .id = idempotency_key.empty() ? id : MakeRequestId(),
        .spec = std::move(spec),
        .model_digest = model_digest,
        .created_unix_seconds = continued ? continued->created_unix_seconds : GetUnixSeconds(),
        .audit = *audit});
    Mutation submission = RequireValidKey(std::move(check_key), MakeSubmission(*request, id));
    RequireSameApiKey(mirror_.GetState(), request->spec.user, submission);
    const Status admission = CheckAdmission(*request);
    if (admission.IsOk())
      return StartSubmission(id, request, std::move(submission), std::move(on_done));
    if (idempotency_key.empty() && !continued) {
      ++counters_.rejected_requests;
      return PostResult(std::move(on_done), admission);
    }
    // A repeated submission needs no room, and another replica may have accepted the first.
    mirror_.WaitUntilCurrent([=, this](const Status& status) {
      if (!status.IsOk()) return on_done(status);
      if (mirror_.GetState().FindSubmission(id) != nullptr ||
          writes_.HasSubject(submission.subject)) {
        return StartSubmission(id, request, submission, on_done);
      }
      ++counters_.rejected_requests;
      on_done(admission);
    });
  }

  Status CheckCapacity(const Digest& model_digest, uint64_t token_count) const override {
    return CheckReportedCapacity(model_digest, token_count, peers_.GetViews());
  }

  void SetRecoveryExpected(bool is_expected) override {
    assigner_.SetRecoveryExpected(is_expected);
  }

  void GetRequest(std::string id, RequestCallback on_done) override {
    const RequestEntry* entry = mirror_.IsLoaded() ? mirror_.GetState().FindRequest(id) : nullptr;
    if (entry != nullptr && !entry->IsActive() && mirror_.VerifyRequest(*entry)) {
      return PostResult(std::move(on_done), SharedRequest(entry->GetVisibleRecord()));
    }
    if (entry != nullptr) subscriptions_.RecordRead(id);
    SynchronizeMirror(MakeRequestReply(std::move(id), std::move(on_done)));
  }

  void GetKeyedRequest(const RequestSpec& spec, const std::string& idempotency_key,
                       RequestCallback on_done) override {
    SynchronizeMirror([this, spec, key_digest = ComputeKeyDigest(spec.user, idempotency_key),
                       on_done = std::move(on_done)](const Status& status) {
      if (!status.IsOk()) return on_done(status);
      GetRequest(ResolveRequestId(key_digest), [=](const Result<SharedRequest>& request) {
        if (!request.IsOk()) return on_done(request);
        const Status comparison = CheckRepeatedBody(**request, key_digest, spec);
        on_done(comparison.IsOk() ? request : comparison);
      });
    });
  }

  void CancelRequest(std::string id, KeyCheck check_key, RequestCallback on_done) override {
    CommitUserMutation(RequireValidKey(std::move(check_key), MakeCancellation(id, /*reason=*/"")),
                       MakeRequestReply(id, std::move(on_done)));
  }

  void RecordDelivery(const std::string& id) override {
    CommitDelivery(MakeDelivery(id, /*covers_failed_audit=*/true));
  }

  void RecordAnswerDelivery(const std::string& id) override {
    CommitDelivery(MakeDelivery(id, /*covers_failed_audit=*/false));
  }

  Subscription SubscribeToRequest(std::string id, UpdateListener listener) override {
    return subscriptions_.AddSubscriber(std::move(id), std::move(listener));
  }

  std::vector<ListedRequest> ListRequests() const override {
    std::vector<ListedRequest> requests;
    for (const auto& [order, entry] : mirror_.GetState().GetActiveRequests()) {
      const RequestRecord& request = *entry->record;
      requests.push_back(
          {entry->GetVisibleRecord(), GetProgress(request), readers_.IsUnread(request.id)});
    }
    const StationState::RequestOrder& finished = mirror_.GetState().GetFinishedRequests();
    for (auto position = finished.rbegin(); position != finished.rend(); ++position) {
      requests.push_back({.request = position->second->GetVisibleRecord(),
                          .is_unread = position->second->AwaitsDelivery()});
    }
    return requests;
  }

  RequestProgress GetProgress(const RequestRecord& request) const override {
    return progress_.GetProgress(request);
  }

  void PutRegistryEntry(RegistryEntry entry, StatusCallback on_done) override {
    CommitMutation(MakeRegistryUpdate(entry), std::move(on_done));
  }

  const RegistryEntries& GetRegistryEntries() const override {
    return mirror_.GetState().GetRegistryEntries();
  }

  void CommitCommand(Command command, Mutation mutation, StatusCallback on_done) override {
    if (command.id.empty()) command.id = MakeRequestId();
    SynchronizeMirror([=, this](const Status& status) {
      if (!status.IsOk()) return on_done(status);
      if (command.expected_revision > GetRevision()) {
        return on_done(MakeError(StatusCode::kConflict,
                                 "the expected revision {} is beyond the store's revision {}",
                                 *command.expected_revision, GetRevision()));
      }
      CommitMutation(MakeCommandMutation(command, mutation), on_done);
    });
  }

  store::Revision GetRevision() const override { return mirror_.GetRevision(); }

  void RevokeApiKey(std::string user, Command command, StatusCallback on_done) override {
    CommitCommand(std::move(command), MakeApiKeyRevocation(user), [=, this](const Status& status) {
      // A later command may already have given `user` a new key.
      if (!status.IsOk() || !mirror_.GetState().IsUserRevoked(user)) return on_done(status);
      CancelUserRequests(user, on_done);
    });
  }

  std::optional<ApiKeyRecord> FindApiKey(const Digest& key_digest) const override {
    for (const auto& [user, api_key] : mirror_.GetState().GetApiKeys()) {
      if (api_key.key_digest == key_digest) return api_key;
    }
    return std::nullopt;
  }

  std::vector<ApiKeyRecord> ListApiKeys() const override {
    std::vector<ApiKeyRecord> api_keys;
    for (const auto& [user, api_key] : mirror_.GetState().GetApiKeys()) api_keys.push_back(api_key);
    return api_keys;
  }

  void AddAdmissions(std::vector<AdmissionRecord> admissions, StatusCallback on_done) override {
    for (AdmissionRecord& admission : admissions) {
      // A stored record keeps its time, so that adding it again succeeds.
      if (admission.created_unix_seconds == 0) admission.created_unix_seconds = GetUnixSeconds();
    }
    CommitUserMutation(MakeAdmissions(admissions, GetAdmissions()), std::move(on_done));
  }

  const std::vector<AdmissionRecord>& GetAdmissions() const override {
    return mirror_.GetState().GetAdmissions();
  }

  const AuditLedger& GetAuditLedger() const override { return mirror_.GetState().GetAuditLedger(); }

  void UpdateNodeRecord(NodeKey node, NodeRecordUpdate update, StatusCallback on_done) override {
    CommitUnprotectedMutation(MakeNodeUpdate(node, std::move(update)), std::move(on_done));
  }

  void UpdateSpec(SpecUpdate update, StatusCallback on_done) override {
    CommitUnprotectedMutation(MakeSpecUpdate(std::move(update)), std::move(on_done));
  }

  const std::string& GetSpecText() const override { return mirror_.GetState().GetSpecText(); }

  NodeRecord GetNodeRecord(NodeKey node) const override {
    return mirror_.GetState().GetNodeRecord(node);
  }

  const StationState& GetState() const override { return mirror_.GetState(); }

  bool IsAssigner() const override { return peers_.IsAssigner(); }

  void CommitUserChange(const std::string& user, Mutation mutation,
                        StatusCallback on_done) override {
    RequireSameApiKey(mirror_.GetState(), user, mutation);
    CommitUserMutation(std::move(mutation), std::move(on_done));
  }

  void ReloadMirror() override { mirror_.ReloadAfterDamage(); }

  void SynchronizeMirror(StatusCallback on_done) override {
    Status access = mirror_.CheckRecentAccess();
    if (!access.IsOk()) return PostResult(std::move(on_done), std::move(access));
    mirror_.WaitUntilCurrent(std::move(on_done));
  }

  Status CheckStoreAccess() const override { return mirror_.CheckFreshness(kMaxMirrorAge); }

  StationStatus GetStationStatus() const override {
    StationStatus status = BuildStationStatus(options_, mirror_.GetState(), peers_.GetViews());
    if (status.pause_reason.empty()) status.pause_reason = assigner_.DescribeStall();
    status.counters = counters_;
    status.audits = auditor_.GetSummary();
    for (const auto& [name, standing] : GetAuditLedger().peer_standings) {
      if (standing.IsQuarantined()) status.audits.quarantined_peers[name] = standing.request_id;
    }
    status.space_error = store_.CheckFreeSpace().GetMessage();
    status.write_error = store_.CheckCommits().GetMessage();
    if (status.write_error.empty()) status.write_error = store_.CheckProtection().GetMessage();
    for (const auto& [order, entry] : mirror_.GetState().GetActiveRequests()) {
      status.unread_request_count += readers_.IsUnread(entry->record->id) ? 1 : 0;
    }
    status.is_coordinator_drained = peers_.IsDrained();
    status.stream_error = peers_.CheckStreamsAllowed().GetMessage();
    status.open_answer_count = subscriptions_.GetSubscriberCount();
    // A drain does not wait for the cluster version, which may need this coordinator's restart.
    for (const auto& [id, request] : pending_submissions_)
      status.open_answer_count += request->spec.min_cluster_version <= GetClusterVersion() ? 1 : 0;
    status.open_held_answer_count = subscriptions_.CountSubscribers(status.held_request_ids);
    return status;
  }

  uint32_t GetClusterVersion() const override { return mirror_.GetState().GetClusterVersion(); }

  std::optional<MaintenanceRecord> GetMaintenanceRecord() const override {
    return mirror_.IsLoaded() ? std::optional(mirror_.GetState().GetMaintenance()) : std::nullopt;
  }

  void UpdateMaintenanceRecord(RecordUpdate update, StatusCallback on_done) override {
    CommitUserMutation(MakeMaintenanceUpdate(std::move(update)), std::move(on_done));
  }

  void SetGeneratorModel(const Digest& model_digest, const CacheCapacity& capacity,
                         const BlockNamer& namer) override {
    options_.model_digest = model_digest;
    options_.capacity = capacity;
    options_.namer = namer;
    peers_.SetGeneratorStatus({.pause_reason = "the coordinator is loading its model"});
    if (!mirror_.IsLoaded()) return;
    ChangeSummary summary;
    for (const auto& [order, entry] : mirror_.GetState().GetActiveRequests()) {
      summary.request_ids.insert(entry->record->id);
    }
    OnMirrorChanged(summary, /*is_reload=*/true);
  }

  void SetCoordinatorDrained(bool is_drained) override {
    coordinator_drain_timer_.RestartTimeout();
    if (peers_.IsDrained() == is_drained) return;
    peers_.SetDrained(is_drained);
    peers_.SendHeartbeats();  // The next drain command must see this one.
  }

  void OnTokens(std::vector<GeneratedToken> tokens) override { jobs_.OnTokens(tokens); }

  void OnStatus(GeneratorStatus status) override {
    jobs_.UpdateSuspension(status);
    peers_.SetGeneratorStatus(std::move(status));
  }

  void OnAccusation(Accusation accusation) override {
    CommitSlotMutation(
        MakeExclusion({std::move(accusation), options_.coordinator_id, GetUnixSeconds()}));
  }

  void OnReplacementConnected(uint32_t slot, uint32_t generation) override {
    uint32_t& reported_generation = reported_generations_[slot];
    Mutation replacement = MakeReplacement(slot, generation);
    if (generation <= reported_generation) return CommitSlotMutation(std::move(replacement));
    reported_generation = generation;
    writes_.AddMutation(std::move(replacement));
  }

 private:
  void RunTick() {
    std::vector<uint32_t> read_hashes = subscriptions_.ListReadRequests();
    for (const auto& [id, request] : pending_submissions_)
      read_hashes.push_back(HashRequestId(ResolveRequestId(id)));
    peers_.SetReadRequests(std::move(read_hashes));
    peers_.SendHeartbeats();
    mirror_.SetCutOff(peers_.GetDemotion().is_cut_off);
    PublishLagState();
    upgrader_.RunTick();
    assigner_.RunTick();
    auditor_.RunTick();
    padder_.RunTick(peers_.IsAssigner());
    progress_.InvalidateQueue();
    writes_.RunMutations();
    subscriptions_.SendUpdates(nullptr);
    EndExpiredDrains();
  }

  void PublishLagState() {
    const LagState lag{.is_demoted = peers_.IsDemoted() ||
                                     mirror_.GetState().IsQuarantined(options_.coordinator_id),
                       .committed_block_indexes = jobs_.ListCommittedBlockIndexes(),
                       .lacks_store = mirror_.GetConfirmationDelay() >= kMissingStoreDelay};
    if (std::exchange(lag_, lag) != lag) generator_.SetLagState(lag);
  }

  void EndExpiredDrains() {
    const TimePoint time = loop_.GetTime();
    if (coordinator_drain_timer_.CheckExpiry(peers_.IsDrained(), time)) peers_.SetDrained(false);
    const MaintenanceRecord& maintenance = mirror_.GetState().GetMaintenance();
    const uint32_t count = maintenance.drain_count;
    if (std::exchange(station_drain_count_, count) != count) station_drain_timer_.RestartTimeout();
    if (station_drain_timer_.CheckExpiry(maintenance.is_drained, time)) {
      writes_.AddMutation(MakeMaintenanceUpdate([count](MaintenanceRecord& record) {
        if (record.drain_count == count) record.is_drained = false;
      }));
    }
  }

  void RecordStoreWrites(const ChangeSummary& summary, bool is_reload) {
    const store::Revision revision = mirror_.GetRevision();
    if (is_reload) {
      loaded_revision_ = revision;
    } else {
      padder_.RecordWrites(revision - last_revision_, static_cast<int64_t>(summary.value_bytes));
    }
    last_revision_ = revision;
  }

  void OnMirrorChanged(const ChangeSummary& summary, bool is_reload) {
    // The views must show a quarantine before the assigner sees the correction that comes with it.
    if (const uint32_t mask = mirror_.GetState().GetQuarantinedMask();
        std::exchange(quarantined_mask_, mask) != mask) {
      peers_.SendHeartbeats();
    }
    auditor_.OnMirrorChanged(summary, is_reload);
    if (is_reload || summary.has_slot_changes) {
      generator_.SetSlotRecords(mirror_.GetState().GetSlotRecords(options_.device_count));
    }
    if (!is_reload) CountOutcomes(summary.outcomes);
    // Nothing waits for this: a refusal must also be delivered while no device can confirm it.
    if (!summary.outcomes.empty() && store_.IsLeader())
      store_.ProtectRevision(mirror_.GetRevision(), [](const Status&) {});
    jobs_.OnMirrorChanged(summary, is_reload);
    PublishLagState();
    if (is_reload || summary.has_assignment_changes) progress_.InvalidateQueue();
    if (summary.has_assignment_changes) assigner_.CommitDecisions();
    subscriptions_.SendUpdates(is_reload ? nullptr : &summary);
  }

  void CountOutcomes(const std::vector<RequestState>& outcomes) {
    for (const RequestState outcome : outcomes) {
      if (outcome == RequestState::kCancelled) {
        ++counters_.cancelled_requests;
      } else if (outcome == RequestState::kRefused) {
        ++counters_.refused_requests;
      } else {
        ++counters_.completed_requests;
      }
    }
  }

  static std::string FormatRequestId(const Digest& digest) {
    return FormatHex(ByteView(digest).first(kRequestIdBytes));
  }

  std::string MakeRequestId() {
    Hasher hasher;
    hasher.AddText("random").AddBytes(options_.random_seed).AddInteger(options_.coordinator_id);
    return FormatRequestId(hasher.AddInteger(++generated_id_count_).FinishDigest());
  }

  static std::string ComputeKeyDigest(const std::string& user, const std::string& idempotency_key) {
    Hasher hasher;
    hasher.AddText("keyed").AddInteger(user.size()).AddText(user).AddText(idempotency_key);
    return FormatRequestId(hasher.FinishDigest());
  }

  // Repetitions of a submission get the same result, if they can be recognized.
  std::string MakeSubmissionId(const RequestSpec& spec, const std::string& idempotency_key) {
    if (spec.continued_answer) return spec.continued_answer->request_id;
    return idempotency_key.empty() ? MakeRequestId() : ComputeKeyDigest(spec.user, idempotency_key);
  }

  // Returns `submission_id` itself if the mirror has no such request.
  std::string ResolveRequestId(const std::string& submission_id) const {
    const RequestEntry* entry = mirror_.GetState().FindSubmission(submission_id);
    return entry != nullptr ? entry->record->id : submission_id;
  }

  // Returns kResourceExhausted, as for a full disk, if fewer than n - k + 1 devices can write. No
  // other replica can use them as witnesses either, so a failover is pointless.
  Status CheckProtection() const {
    Status status = store_.CheckProtection();
    if (status.IsOk()) return status;
    const uint32_t unwritable_count = std::ranges::count_if(
        GetStationStatus().devices,
        [](const DeviceReport& device) { return device.board.has_disk_error; });
    if (unwritable_count < options_.data_shard_count) return status;
    return MakeError(StatusCode::kResourceExhausted, "{} devices cannot write to their disks: {}",
                     unwritable_count, status.GetMessage());
  }

  Status CheckAdmission(const RequestRecord& request) const {
    CODEDLM_RETURN_IF_ERROR(store_.CheckFreeSpace());
    CODEDLM_RETURN_IF_ERROR(CheckProtection());
    CODEDLM_RETURN_IF_ERROR(CheckProtectedBytes(options_, mirror_.GetState(), loaded_revision_,
                                                loop_.GetTime(), pending_submissions_, request));
    return CheckQueueLimits(options_, mirror_.GetState(), peers_.GetViews(), readers_,
                            pending_submissions_, request);
  }

  // `id` is the argument of FindSubmission.
  void StartSubmission(const std::string& id, const SharedRequest& request, Mutation submission,
                       RequestCallback on_done) {
    const bool is_new = mirror_.GetState().FindSubmission(id) == nullptr;
    const bool is_first = pending_submissions_.emplace(id, request).second;
    const uint32_t min_version = request->spec.min_cluster_version;
    if (GetClusterVersion() < min_version)
      submission.deadline = loop_.GetTime() + options_.max_upgrade_wait;
    CommitMutation(std::move(submission), [=, this](const Status& status) {
      if (is_first) pending_submissions_.erase(id);
      if (status.GetCode() == StatusCode::kUnavailable && GetClusterVersion() < min_version)
        return on_done(RequireClusterVersion(mirror_.GetState(), min_version));
      if (is_first && is_new && status.IsOk()) ++counters_.accepted_requests;
      MakeRequestReply(ResolveRequestId(id), on_done)(status);
    });
  }

  // Reports success only when the change is committed, and protected against a rollback.
  void CommitUnprotectedMutation(Mutation mutation, StatusCallback on_done) {
    mutation.deadline = loop_.GetTime() + options_.store_timeout;
    mutation.on_done = std::move(on_done);
    writes_.AddMutation(std::move(mutation));
  }

  void CommitMutation(Mutation mutation, StatusCallback on_done) {
    if (!mutation.deadline) mutation.deadline = loop_.GetTime() + options_.store_timeout;
    mutation.on_done = [this, on_done = std::move(on_done)](const Status& status) {
      if (!status.IsOk()) return on_done(status);
      store_.ProtectRevision(mirror_.GetRevision(), guard_.WrapCallback(on_done));
    };
    writes_.AddMutation(std::move(mutation));
  }

  // For a mutation whose result depends on the state, which must therefore be current.
  void CommitUserMutation(Mutation mutation, StatusCallback on_done) {
    SynchronizeMirror(
        [this, mutation = std::move(mutation), on_done = std::move(on_done)](const Status& status) {
          status.IsOk() ? CommitMutation(mutation, on_done) : on_done(status);
        });
  }

  // Waits for the cancellations, so that a new key of `user` cannot revive its requests. The
  // assigner cancels those that are committed later, or that a crash of this replica leaves.
  void CancelUserRequests(const std::string& user, const StatusCallback& on_done) {
    std::vector<std::string> ids;
    for (const auto& [order, entry] : mirror_.GetState().GetActiveRequests()) {
      if (entry->record->spec.user == user) ids.push_back(entry->record->id);
    }
    if (ids.empty()) return on_done({});
    const auto result = std::make_shared<std::pair<size_t, Status>>(ids.size(), Status());
    for (const std::string& id : ids) {
      CommitMutation(MakeCancellation(id, kRevocationReason), [=](const Status& status) {
        auto& [pending_count, error] = *result;
        if (!status.IsOk()) error = status;
        if (--pending_count == 0) on_done(error);
      });
    }
  }

  void CommitDelivery(Mutation delivery) {
    if (!writes_.HasSubject(delivery.subject)) writes_.AddMutation(std::move(delivery));
  }

  // Retries without a deadline. One pending mutation per subject bounds their number.
  void CommitSlotMutation(Mutation mutation) {
    mutation.on_done = [this](const Status&) {
      store_.ProtectRevision(mirror_.GetRevision(), [](const Status&) {});
    };
    if (!writes_.HasSubject(mutation.subject)) writes_.AddMutation(std::move(mutation));
  }

  // Returns a callback that answers with its error, or else with the mirror's request.
  StatusCallback MakeRequestReply(std::string id, RequestCallback on_done) {
    return [this, id = std::move(id), on_done = std::move(on_done)](const Status& status) {
      if (!status.IsOk()) return on_done(status);
      const RequestEntry* entry = mirror_.GetState().FindRequest(id);
      if (entry == nullptr) return on_done(MakeUnknownRequestError(id));
      if (!mirror_.VerifyRequest(*entry)) return SynchronizeMirror(MakeRequestReply(id, on_done));
      on_done(SharedRequest(entry->GetVisibleRecord()));
    };
  }

  template <typename Callback, typename Value>
  void PostResult(Callback on_done, Value value) {
    loop_.PostTask(guard_.WrapCallback(
        [on_done = std::move(on_done), value = std::move(value)] { on_done(value); }));
  }

  int64_t GetUnixSeconds() const {
    return std::chrono::system_clock::to_time_t(loop_.GetCalendarTime());
  }

  RequestLogOptions options_;
  EventLoop& loop_;
  store::KeyValueStore& store_;
  Generator& generator_;
  LogCounters counters_;
  LagState lag_;                   // As `generator_` knows it.
  uint32_t quarantined_mask_ = 0;  // As `peers_` knows it.
  uint64_t generated_id_count_ = 0;
  PendingSubmissions pending_submissions_;
  store::Revision loaded_revision_ = 0;                // Of the mirror, after its last load.
  store::Revision last_revision_ = 0;                  // Of the mirror, after its last change.
  std::map<uint32_t, uint32_t> reported_generations_;  // By slot.
  DrainTimer coordinator_drain_timer_{options_.max_drain_time};
  DrainTimer station_drain_timer_{options_.max_drain_time};
  uint32_t station_drain_count_ = 0;  // Of the drain that station_drain_timer_ measures.

  Mirror mirror_;
  CoordinatorMonitor peers_;
  WriteQueue writes_;
  ClusterUpgrader upgrader_;
  RaftLogPadder padder_{store_};
  CrashLedger crashes_{options_, mirror_, writes_};
  Auditor auditor_{options_,
                   loop_,
                   store_,
                   mirror_,
                   peers_,
                   counters_,
                   std::bind_front(&CrashLedger::SetRunningReplays, &crashes_)};
  JobRunner jobs_;
  ReaderTracker readers_;
  Assigner assigner_;
  ProgressTable progress_;
  SubscriptionSet subscriptions_;
  CallbackGuard guard_;
  PeriodicTimer timer_;
};

}  // namespace

std::unique_ptr<RequestLog> RequestLog::Create(RequestLogOptions options, EventLoop& loop,
                                               store::KeyValueStore& store, Transport& peers,
                                               Generator& generator) {
  CODEDLM_CHECK(options.coordinator_id < options.coordinator_count);
  CODEDLM_CHECK(options.coordinator_count <= 32);
  return std::make_unique<ReplicatedRequestLog>(std::move(options), loop, store, peers, generator);
}

}  // namespace codedlm::coordinator
