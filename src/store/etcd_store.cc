#include "store/etcd_store.h"

#include <algorithm>
#include <array>
#include <bit>
#include <bitset>
#include <optional>
#include <utility>

#include "base/file.h"
#include "store/etcd_client.h"
#include "store/etcd_process.h"
#include "store/member_admitter.h"
#include "store/member_exchange.h"
#include "store/member_maintenance.h"
#include "store/member_supervisor.h"
#include "store/revision_protector.h"
#include "store/start_policy.h"

namespace codedlm::store {
namespace {

constexpr Duration kTickInterval = std::chrono::milliseconds(100);
// On a saturated link each voter's contact can lapse in turn, and a move drops a partial revision.
constexpr Duration kMinWatchMoveInterval = std::chrono::seconds(5);
constexpr Duration kIdleProbeInterval = std::chrono::seconds(30);
constexpr Duration kFailedProbeInterval = std::chrono::milliseconds(300);

// The status of the operation that started last, among those that have completed.
struct LatestOutcome {
  void RecordStatus(uint64_t operation_number, const Status& new_status) {
    if (operation_number < completed_number) return;
    completed_number = operation_number;
    status = new_status;
  }

  uint64_t started_count = 0;
  uint64_t completed_number = 0;
  Status status;
};

bool IsVoter(const EtcdOptions& options) {
  return options.coordinator_id < GetVoterCount(options.coordinators.size());
}

net::Endpoint GetServerEndpoint(const EtcdOptions& options, uint32_t voter_id) {
  const EtcdAddress& voter = options.coordinators[voter_id];
  return {voter_id == options.coordinator_id ? GetLocalHost(options) : voter.host,
          voter.client_port};
}

// Returns one client for each voter's member. A non-voter has one more, for all of them.
Result<std::vector<std::unique_ptr<EtcdClient>>> CreateClients(const EtcdOptions& options,
                                                               net::AsioEventLoop& loop) {
  const uint32_t voter_count = GetVoterCount(options.coordinators.size());
  std::vector<std::vector<net::Endpoint>> server_lists(voter_count + (IsVoter(options) ? 0 : 1));
  for (uint32_t offset = 0; offset < voter_count; ++offset) {
    const uint32_t id = (options.coordinator_id + offset) % voter_count;
    server_lists[id].push_back(GetServerEndpoint(options, id));
    if (!IsVoter(options)) server_lists.back().push_back(GetServerEndpoint(options, id));
  }
  std::vector<std::unique_ptr<EtcdClient>> clients;
  for (const std::vector<net::Endpoint>& servers : server_lists) {
    CODEDLM_ASSIGN_OR_RETURN(clients.emplace_back(),
                             EtcdClient::Create(loop, options.credentials, servers));
  }
  return clients;
}

class SupervisedEtcdStore final : public EtcdStore {
 public:
  SupervisedEtcdStore(EtcdOptions options, EventLoop& loop,
                      std::vector<std::unique_ptr<EtcdClient>> clients,
                      const std::shared_ptr<const MemberDirectory>& directory,
                      std::unique_ptr<EtcdProcess> process, Transport& control_peers,
                      WitnessSender send_witness_request)
      : options_(std::move(options)),
        loop_(loop),
        clients_(std::move(clients)),
        process_(std::move(process)),
        client_(clients_[IsVoter(options_) ? options_.coordinator_id : clients_.size() - 1].get()),
        exchange_(loop, control_peers, options_.coordinator_id, options_.coordinators.size(),
                  [this] { OnStateReceived(); }),
        witnesses_(options_, loop, std::move(send_witness_request),
                   [this] { protector_.ReleaseWaiters(); }),
        protector_(
            loop, exchange_, witnesses_,
            [this](Callback<StorePosition> on_done) { ReadPosition(std::move(on_done)); },
            [this] { OnMarkerRequested(); }),
        timer_(loop, kTickInterval, [this] {
          ProbeWrites();
          UpdateRequestedMarker();
          UpdateAccess();
          MoveWatchFromSilentVoter();
          if (admitter_) admitter_->AdmitMembers();
        }) {
    if (!IsVoter(options_)) return;
    const MemberContext context{options_, loop, clients_, exchange_, directory};
    supervisor_.emplace(context, *process_, witnesses_, [this] { protector_.ReleaseWaiters(); });
    maintenance_.emplace(context);
    admitter_.emplace(context, [this] { supervisor_->CheckContent(); });
  }

  void CommitTransaction(Transaction transaction, Callback<StorePosition> on_done) override {
    if (!CheckAccess(on_done)) return;
    if (transaction.puts.empty())
      return client_->CommitTransaction(transaction, std::move(on_done));
    client_->CommitTransaction(
        transaction, [this, number = ++commits_.started_count,
                      on_done = std::move(on_done)](const Result<StorePosition>& position) {
          // The rejection of one transaction's content says nothing about the store's health.
          if (position.GetStatus().GetCode() != StatusCode::kInvalidArgument)
            commits_.RecordStatus(number, position.GetStatus());
          on_done(position);
        });
  }
  void ReadPosition(Callback<StorePosition> on_done) override {
    if (!CheckAccess(on_done)) return;
    client_->ReadPosition([this, term = read_term_,
                           on_done = std::move(on_done)](const Result<StorePosition>& position) {
      if (!position.IsOk()) return on_done(position);
      read_term_ = position->term;
      ConfirmRead(*position, term, on_done);
    });
  }
  void ReadRange(std::string first_key, Revision revision, Callback<RangePage> on_done) override {
    if (CheckAccess(on_done)) client_->ReadRange(first_key, revision, std::move(on_done));
  }
  void WatchChanges(Revision first_revision, Callback<std::vector<KeyChange>> on_changes) override {
    watch_guard_.emplace();
    on_changes_ = std::move(on_changes);
    next_watch_revision_ = first_revision;
    const Callback<std::vector<KeyChange>> forward =
        watch_guard_->WrapCallback([this](Result<std::vector<KeyChange>> changes) {
          if (changes.IsOk()) next_watch_revision_ = changes->back().revision + 1;
          // The callback may replace the watch.
          const auto callback = changes.IsOk() ? on_changes_ : std::exchange(on_changes_, nullptr);
          if (callback) callback(std::move(changes));
        });
    if (!watch_error_.IsOk()) return EndWatch(std::exchange(watch_error_, {}));
    if (CheckAccess(forward)) client_->WatchChanges(first_revision, forward);
    watch_voter_id_ = GetVoterId(client_->GetServerIndex());
  }
  void ProtectRevision(Revision revision, std::function<void(Status)> on_done) override {
    // The caller has not learned yet that `revision` may be of a history that has been replaced.
    if (!watch_error_.IsOk()) {
      const Status error(StatusCode::kUnavailable, watch_error_.GetMessage());
      return loop_.PostTask(guard_.WrapCallback([on_done, error] { on_done(error); }));
    }
    protector_.ProtectRevision(revision, [this, number = ++protections_.started_count,
                                          on_done = std::move(on_done)](const Status& status) {
      protections_.RecordStatus(number, status);
      on_done(status);
    });
  }
  void ReportDivergence() override {
    if (supervisor_) supervisor_->ReportDivergence();
  }

  void RecordChecksum(Revision revision, uint64_t checksum) override {
    proto::MemberState& state = exchange_.GetOwnState();
    // A watch that is about to fail may describe a history that has been replaced.
    if (!supervisor_ || !IsServing(state) || !watch_error_.IsOk()) return;
    state.mutable_content_digest()->set_revision(revision);
    state.mutable_content_digest()->set_checksum(checksum);
    protector_.RecordVisibleRevision(revision);
  }

  bool IsLeader() const override { return exchange_.GetOwnState().is_leader(); }
  void TransferLeadership(uint32_t successor_id) override {
    if (supervisor_) supervisor_->TransferLeadership(successor_id);
  }

  Status CheckFreeSpace() const override {
    const VoterStates voters = exchange_.GetVoterStates();
    const auto full_voter = std::ranges::find_if(
        voters, [](const auto* state) { return state != nullptr && state->lacks_space(); });
    const size_t usable_count = CountVoters(voters, std::not_fn(&proto::MemberState::lacks_space));
    if (full_voter == voters.end() || usable_count > voters.size() / 2) return {};
    return MakeError(StatusCode::kResourceExhausted,
                     "the store's disk is nearly full on coordinator {}",
                     full_voter - voters.begin());
  }

  Status CheckCommits() const override { return commits_.status; }
  Status CheckProtection() const override { return protections_.status; }

  std::string GetWaitReason() const override {
    if (supervisor_) return supervisor_->GetWaitReason();
    const std::optional<proto::StoreLoss> loss = FindLoss(exchange_.GetVoterStates());
    return loss ? DescribeLoss(*loss) : "";
  }

  void OnWitnessReply(uint32_t slot, uint64_t request_id,
                      const std::vector<std::string>& records) override {
    witnesses_.OnReply(slot, request_id, records);
  }

  Result<std::string> AcceptLoss() override {
    return supervisor_ ? supervisor_->AcceptLoss() : MakeNonVoterError();
  }
  Result<int64_t> IdentifyLoss() override {
    return supervisor_ ? supervisor_->IdentifyLoss() : MakeNonVoterError();
  }

  Status CheckWitnesses(uint32_t required_count, uint32_t excluded_slots) const override {
    if (!unconfirmed_marker_) return {};
    const uint32_t count = std::popcount(witnesses_.GetAnsweredSlots() & ~excluded_slots);
    const Marker record =
        witnesses_.FindHighestRecord(GetMarkerEpoch(*unconfirmed_marker_), epoch_);
    if (required_count < options_.data_shard_count + options_.max_faulty_count &&
        count >= required_count && record <= *unconfirmed_marker_) {
      return {};
    }
    return MakeError(StatusCode::kUnavailable,
                     "the station serves only commands with its --directory until the devices have "
                     "confirmed that its store is current; {} of the required {} have answered",
                     count, required_count);
  }

  void SaveGenerations(const std::vector<uint32_t>& generations) override {
    exchange_.SetGenerations(generations);
  }
  bool IsReplaced(const PeerIdentity& coordinator) const override {
    return exchange_.IsReplaced(coordinator);
  }

 private:
  Status MakeNonVoterError() const {
    return MakeError(StatusCode::kUnavailable, "coordinator {} does not vote; ask one that does",
                     options_.coordinator_id);
  }

  // Returns whether a member may serve a call. If none may, `on_done` receives an error.
  template <typename T>
  bool CheckAccess(const Callback<T>& on_done) {
    UpdateAccess();
    const auto is_serving = [this](size_t index) {
      return serving_voters_.test(GetVoterId(index));
    };
    if (SelectVoterInContact() || client_->SelectServer(is_serving)) return true;
    loop_.PostTask(guard_.WrapCallback([on_done] {
      on_done(Status(StatusCode::kUnavailable, "no etcd member with verified data is available"));
    }));
    return false;
  }

  // Before 3.4.42, a deposed etcd leader can answer a read from its own state after a pause. If a
  // majority of the members is still in `term`, which was known before the read, no other leader
  // has committed anything. Otherwise a write that changes nothing gives the position.
  void ConfirmRead(StorePosition position, uint64_t term, const Callback<StorePosition>& on_done) {
    struct Tally {
      size_t missing_count = 0;
      size_t pending_count = 1;
    };
    const VoterStates voters = exchange_.GetVoterStates();
    const auto tally = std::make_shared<Tally>(Tally{voters.size() / 2 + 1});
    // nullopt is a member that does not answer.
    const auto add_reply = [=, this](std::optional<uint64_t> member_term) {
      if (tally->missing_count == 0) return;
      if (member_term == term && --tally->missing_count == 0) return on_done(position);
      if (--tally->pending_count > 0 && member_term.value_or(term) == term) return;
      tally->missing_count = 0;
      client_->CommitEmptyWrite(/*proven_marker=*/0, on_done);
    };
    for (uint32_t id = 0; id < voters.size(); ++id) {
      if (id == options_.coordinator_id || voters[id] == nullptr || !IsVoting(*voters[id]))
        continue;
      ++tally->pending_count;
      clients_[id]->GetMemberStatus([add_reply](const Result<EtcdMemberStatus>& status) {
        add_reply(status.IsOk() && !status->is_learner ? std::optional(status->term)
                                                       : std::nullopt);
      });
    }
    add_reply(IsVoter(options_) || position.term != term ? std::optional(position.term)
                                                         : std::nullopt);
  }

  // The transaction takes the path of a submission, but its condition never holds.
  void ProbeWrites() {
    const bool has_failed = !commits_.status.IsOk() || !protections_.status.IsOk();
    if (loop_.GetTime() - probe_time_ < (has_failed ? kFailedProbeInterval : kIdleProbeInterval))
      return;
    probe_time_ = loop_.GetTime();
    const std::string key = std::string(kEmptyWritePrefix) + "probe";
    CommitTransaction({.conditions = {{key, 1}}, .puts = {{key, ""}}},
                      [this](const auto& position) {
                        if (position.IsOk() && !protections_.status.IsOk())
                          ProtectRevision(position->revision, [](const Status&) {});
                      });
  }

  uint32_t GetVoterId(size_t server_index) const {
    return (options_.coordinator_id + server_index) % GetVoterCount(options_.coordinators.size());
  }

  // Directs later calls to a serving voter in contact whose member has a leader. Returns false if
  // there is none.
  bool SelectVoterInContact() {
    const VoterStates voters = exchange_.GetVoterStates();
    return client_->SelectServer([&](size_t index) {
      const proto::MemberState* state = voters[GetVoterId(index)];
      return state != nullptr && IsServing(*state) && state->voting_member_id() != 0;
    });
  }

  // A non-voter's watch on a member that is paused or has no leader delivers nothing, not even an
  // error.
  void MoveWatchFromSilentVoter() {
    if (!on_changes_ || !watch_error_.IsOk()) return;
    const proto::MemberState* voter = exchange_.GetVoterStates()[watch_voter_id_];
    const bool should_move = voter == nullptr ? loop_.GetTime() >= next_watch_move_time_
                                              : voter->voting_member_id() == 0;
    if (!should_move || !SelectVoterInContact()) return;
    if (voter == nullptr) next_watch_move_time_ = loop_.GetTime() + kMinWatchMoveInterval;
    WatchChanges(next_watch_revision_, on_changes_);
  }

  void UpdateAccess() {
    const VoterStates voters = exchange_.GetVoterStates();
    for (uint32_t id = 0; id < voters.size(); ++id) {
      if (voters[id] != nullptr) serving_voters_[id] = IsServing(*voters[id]);
    }
    if (const uint32_t epoch = GetMarkerEpoch(FindHighestMarker(voters)); epoch > epoch_) {
      epoch_ = epoch;
      EndWatch(MakeError(StatusCode::kConflict, "the store continues in epoch {}", epoch));
    }
    // The mirror of a forked member has writes that its replacement lacks.
    const bool is_damaged =
        exchange_.GetOwnState().is_damaged() || exchange_.GetOwnState().is_forked();
    if (!std::exchange(is_damaged_, is_damaged) && is_damaged)
      EndWatch({StatusCode::kConflict, "this coordinator's member is damaged"});
    if (!IsVoter(options_)) DetectPossibleFork(voters);
    if (CountVotersInContact(voters) > 0) UpdateUnconfirmedMarker(FindUnconfirmedMarker(voters));
  }

  void UpdateUnconfirmedMarker(std::optional<Marker> marker) {
    if (!std::exchange(unconfirmed_marker_, marker) || marker) return;
    // The devices may not know the epoch yet, and so still confirm the writes of replaced disks.
    loop_.PostTask(guard_.WrapCallback([this] {
      ReadPosition([this](const Result<StorePosition>& position) {
        if (position.IsOk()) protector_.ProtectRevision(position->revision, [](const Status&) {});
      });
    }));
  }

  // A non-voter has no log to compare. A fork needs a voter that returns while another is missing.
  void DetectPossibleFork(const VoterStates& voters) {
    for (uint32_t id = 0; id < voters.size(); ++id) {
      if (voters[id] == nullptr) continue;
      const uint64_t previous_id =
          std::exchange(incarnation_ids_[id], voters[id]->incarnation_id());
      const bool is_other_missing = std::ranges::any_of(voters, [&](const auto* state) {
        return state != voters[id] && (state == nullptr || state->voting_member_id() == 0);
      });
      if (previous_id != 0 && previous_id != incarnation_ids_[id] && is_other_missing)
        EndWatch(MakeError(StatusCode::kConflict, "voter {} has restarted without a quorum", id));
    }
  }

  // Fails the current watch with `error`, or else the next one.
  void EndWatch(const Status& error) {
    if (!watch_guard_) return;
    watch_error_ = error;
    loop_.PostTask(watch_guard_->WrapCallback([this] {
      if (on_changes_ && !watch_error_.IsOk())
        std::exchange(on_changes_, nullptr)(std::exchange(watch_error_, {}));
    }));
  }

  void OnStateReceived() {
    if (supervisor_) supervisor_->DetectFork();
    UpdateAccess();
    if (supervisor_) supervisor_->UpdateMarker();
    protector_.ReleaseWaiters();
  }

  void OnMarkerRequested() {
    UpdateRequestedMarker();
    exchange_.PublishState();
    if (supervisor_) supervisor_->UpdateMarker();
  }

  void UpdateRequestedMarker() {
    exchange_.GetOwnState().set_requested_marker(std::max(
        protector_.GetRequestedMarker(), supervisor_ ? supervisor_->GetRequestedMarker() : 0));
  }

  const EtcdOptions options_;
  EventLoop& loop_;
  std::vector<std::unique_ptr<EtcdClient>> clients_;
  std::unique_ptr<EtcdProcess> process_;
  // A voter uses its own member only, so that its mirror and its marker describe its own disk.
  EtcdClient* client_;
  MemberExchange exchange_;
  WitnessClient witnesses_;
  RevisionProtector protector_;
  std::optional<MemberSupervisor> supervisor_;  // These three exist on a voter.
  std::optional<MemberMaintenance> maintenance_;
  std::optional<MemberAdmitter> admitter_;

  std::bitset<GetVoterCount(3)> serving_voters_;  // By id, as each voter last reported it.
  std::array<uint64_t, GetVoterCount(3)> incarnation_ids_{};  // The same.
  LatestOutcome commits_;
  LatestOutcome protections_;
  TimePoint probe_time_ = loop_.GetTime();
  uint64_t read_term_ = 0;
  uint32_t epoch_ = 0;
  bool is_damaged_ = false;
  std::optional<Marker> unconfirmed_marker_;     // As last seen with a voter in contact.
  Callback<std::vector<KeyChange>> on_changes_;  // Empty once the watch has ended.
  Status watch_error_;                           // Not yet delivered.
  Revision next_watch_revision_ = 0;
  uint32_t watch_voter_id_ = 0;
  TimePoint next_watch_move_time_;
  std::optional<CallbackGuard> watch_guard_;
  CallbackGuard guard_;
  PeriodicTimer timer_;
};

}  // namespace

Result<std::unique_ptr<EtcdStore>> EtcdStore::Create(EtcdOptions options, net::AsioEventLoop& loop,
                                                     Transport& control_peers,
                                                     WitnessSender send_witness_request) {
  CODEDLM_CHECK(options.coordinator_id < options.coordinators.size());
  if (IsVoter(options)) {
    const Result<std::filesystem::path> executable = FindExecutable(options.executable);
    CODEDLM_RETURN_IF_ERROR(executable.GetStatus().AddContext(
        "install the etcd-server package, or set etcd_executable"));
    options.executable = *executable;
    CODEDLM_ASSIGN_OR_RETURN(options.minor_version, ReadEtcdMinorVersion(options.executable));
    CODEDLM_RETURN_IF_ERROR(CreateDirectories(options.directory));
  }
  CODEDLM_ASSIGN_OR_RETURN(auto clients, CreateClients(options, loop));
  return Create(
      options, loop, std::move(clients), std::make_shared<MemberDirectory>(options.directory),
      std::make_unique<EtcdProcess>(options), control_peers, std::move(send_witness_request));
}

std::unique_ptr<EtcdStore> EtcdStore::Create(
    const EtcdOptions& options, EventLoop& loop, std::vector<std::unique_ptr<EtcdClient>> clients,
    const std::shared_ptr<const MemberDirectory>& directory, std::unique_ptr<EtcdProcess> process,
    Transport& control_peers, WitnessSender send_witness_request) {
  return std::make_unique<SupervisedEtcdStore>(options, loop, std::move(clients), directory,
                                               std::move(process), control_peers,
                                               std::move(send_witness_request));
}

}  // namespace codedlm::store
