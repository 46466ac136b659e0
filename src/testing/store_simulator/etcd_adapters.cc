// The store's disk, process and client classes, implemented on an EtcdHost.

#include <algorithm>
#include <utility>

#include "testing/store_simulator/simulated_etcd.h"

namespace codedlm::testing {
namespace {

using store::EtcdMember;
using store::StorePosition;

class SimulatedDirectory final : public store::MemberDirectory {
 public:
  explicit SimulatedDirectory(VoterDisk& disk) : MemberDirectory("store"), disk_(disk) {}

  bool HasData() const override { return disk_.log.member_id != 0; }
  proto::StoredMarker ReadStoredMarker() const override { return disk_.marker; }
  Status WriteMarker(const proto::StoredMarker& marker) const override {
    disk_.previous_marker = store::IsMarkerAdvance(disk_.marker, marker) ? disk_.marker : marker;
    disk_.marker = marker;
    return {};
  }
  proto::StoredTrust ReadTrust() const override { return disk_.trust; }
  Status WriteTrust(const proto::StoredTrust& trust) const override {
    disk_.trust = trust;
    return {};
  }
  uint32_t ReadEpoch() const override { return disk_.epoch; }
  Status WriteEpoch(uint32_t epoch) const override {
    disk_.epoch = epoch;
    return {};
  }
  std::optional<uint32_t> ReadOwner() const override { return disk_.owner_id; }
  Status WriteOwner(uint32_t coordinator_id) const override {
    disk_.owner_id = coordinator_id;
    return {};
  }
  Status DiscardData() const override {
    disk_ = VoterDisk{.trust = disk_.trust};
    return {};
  }
  store::LogSummary ScanLog(const store::LogSummary& /*previous*/) const override {
    const RaftLog& log = disk_.log;
    store::LogSummary summary{.member_id = log.member_id};
    summary.hard_state.set_term(log.term);
    summary.hard_state.set_commit_index(log.commit_index);
    for (const RaftEntry& entry : log.entries) {
      ++summary.last_index;
      if (std::exchange(summary.last_term, entry.term) != entry.term) {
        summary.terms[summary.last_index] = {.term = entry.term};
      } else if (summary.terms.rbegin()->first + 1 == summary.last_index) {
        summary.terms.rbegin()->second.checksum = entry.request_id;
      }
      summary.proven_marker = std::max(summary.proven_marker, entry.proven_marker);
    }
    return summary;
  }
  Status CommitLogTail() const override {
    disk_.log.commit_index = disk_.log.entries.size();
    return {};
  }
  uint64_t GetFreeBytes() const override { return UINT64_MAX; }
  void RotateLogFile() const override {}

 private:
  VoterDisk& disk_;
};

class SimulatedProcess final : public store::EtcdProcess {
 public:
  explicit SimulatedProcess(EtcdHost& host) : EtcdProcess(store::EtcdOptions()), host_(host) {}
  ~SimulatedProcess() override { host_.KillProcess(); }

  Status StartProcess(const store::EtcdLaunch& launch) override {
    is_suspended_ = false;
    host_.StartProcess(launch);
    return {};
  }
  void StopProcess() override { host_.KillProcess(); }
  void SetSuspended(bool is_suspended) override {
    if (std::exchange(is_suspended_, is_suspended) != is_suspended) host_.SetPaused(is_suspended);
  }
  std::optional<std::string> PollExit() override { return host_.PollExit(); }
  std::optional<store::LogPosition> FindBlockedLogCall() const override { return std::nullopt; }
  EventLoop::Task MakeExtentInitializer() const override {
    return [] {};
  }
  std::function<uint64_t()> MakeProgressReader() const override {
    return [&host = host_] { return host.GetDisk().log.entries.size(); };
  }
  // The addresses never change.
  std::function<std::vector<EtcdMember>()> MakeMemberReader() const override {
    return [] { return std::vector<EtcdMember>(); };
  }

 private:
  EtcdHost& host_;
  bool is_suspended_ = false;
};

// Calls the member of `server` for the coordinator on `loop`.
class SimulatedEtcdClient final : public store::EtcdClient {
 public:
  SimulatedEtcdClient(EtcdCluster& cluster, SimulatedLoop& loop, NodeId server,
                      const store::EtcdOptions& options)
      : cluster_(cluster), loop_(loop), server_(server), host_(cluster.hosts[server]) {
    for (const store::EtcdAddress& address : options.coordinators)
      peer_urls_.push_back(store::MakePeerUrl(address));
  }

  bool SelectServer(const std::function<bool(size_t)>& is_usable) override { return is_usable(0); }

  // The key of an unconditional put is a number from EtcdCluster::request_count. Every condition
  // fails.
  void CommitTransaction(const store::Transaction& transaction,
                         Callback<StorePosition> on_done) override {
    RaftEntry entry;
    if (!transaction.puts.empty() && transaction.conditions.empty())
      entry = {RaftEntry::Kind::kPut, static_cast<uint32_t>(std::stoul(transaction.puts[0].key))};
    for (const std::string& prefix : transaction.deleted_prefixes)
      entry.proven_marker = std::stoll(prefix.substr(store::kEmptyWritePrefix.size()));
    CommitEntry<StorePosition>(entry, std::move(on_done), [](RaftMember& member, uint64_t index) {
      return StorePosition{member.GetRevision(index), member.GetLog().term};
    });
  }

  void ReadPosition(Callback<StorePosition> on_done) override {
    ReadState<StorePosition>(std::move(on_done), [](RaftMember& member) {
      return StorePosition{member.GetRevision(member.GetAppliedIndex()), member.GetLog().term};
    });
  }

  void ReadRange(const std::string& /*first_key*/, store::Revision revision,
                 Callback<store::RangePage> on_done) override {
    ReadState<store::RangePage>(
        std::move(on_done),
        [&host = host_, revision](RaftMember& member) -> Result<store::RangePage> {
          const store::Revision latest = member.GetRevision(member.GetAppliedIndex());
          if (revision > latest) return Status(StatusCode::kNotFound, "a future revision");
          store::RangePage page{.revision = revision == 0 ? latest : revision};
          for (store::Revision key_revision = 2; key_revision <= page.revision; ++key_revision) {
            if (key_revision != host.GetDisk().hidden_revision)
              page.entries.push_back(
                  {std::to_string(member.GetKeys()[key_revision - 2]), "", key_revision});
          }
          return page;
        });
  }

  // The simulation's clients poll instead, and use a watch only for the store's own errors.
  void WatchChanges(store::Revision, Callback<std::vector<store::KeyChange>>) override {}

  void GetMemberStatus(Callback<store::EtcdMemberStatus> on_done) override {
    CallServer<store::EtcdMemberStatus>(std::move(on_done), [](RaftMember& member) {
      return store::EtcdMemberStatus{.member_id = member.GetLog().member_id,
                                     .has_leader = member.GetLeaderId() != 0,
                                     .is_leader = member.IsLeader(),
                                     .is_learner = member.IsLearner(),
                                     .term = member.GetLog().term,
                                     .applied_index = member.GetAppliedIndex()};
    });
  }

  void ListMembers(Callback<std::vector<EtcdMember>> on_done) override {
    CallServer<std::vector<EtcdMember>>(
        std::move(on_done),
        [urls = peer_urls_](RaftMember& member) { return DescribeMembers(member, urls); });
  }

  void AddLearner(const std::string& peer_url, Callback<std::vector<EtcdMember>> on_done) override {
    const RaftEntry entry{
        .kind = RaftEntry::Kind::kAddLearner,
        .member_id = 100 + ++cluster_.request_count,
        .node = static_cast<NodeId>(std::ranges::find(peer_urls_, peer_url) - peer_urls_.begin())};
    CommitEntry<std::vector<EtcdMember>>(
        entry, std::move(on_done),
        [entry, urls = peer_urls_](RaftMember& member,
                                   uint64_t) -> Result<std::vector<EtcdMember>> {
          if (!member.GetMembers().contains(entry.member_id)) return MakeFailure();
          return DescribeMembers(member, urls);
        });
  }

  void PromoteLearner(uint64_t member_id, StatusCallback on_done) override {
    const RaftMember* leader = host_.GetActiveMember();
    if (leader == nullptr || !leader->IsLeader() || !leader->GetMembers().contains(member_id) ||
        10 * leader->GetMembers().at(member_id).match_index < 9 * leader->GetLog().entries.size()) {
      return loop_.PostTask([on_done] { on_done(MakeFailure()); });
    }
    ChangeMember({.kind = RaftEntry::Kind::kPromote, .member_id = member_id}, on_done);
  }

  void RemoveMember(uint64_t member_id, StatusCallback on_done) override {
    ChangeMember({.kind = RaftEntry::Kind::kRemove, .member_id = member_id}, on_done);
  }

  void TransferLeadership(uint64_t member_id, StatusCallback on_done) override {
    CallServer<bool>([on_done](const Result<bool>& result) { on_done(result.GetStatus()); },
                     [member_id](RaftMember& member) {
                       member.TransferLeadership(member_id);
                       return true;
                     });
  }

  // The model keeps every revision.
  void CompactHistory(store::Revision /*revision*/, StatusCallback on_done) override {
    loop_.PostTask([on_done] { on_done({}); });
  }

 private:
  static constexpr Duration kCallTimeout = std::chrono::seconds(4);

  static Status MakeFailure() { return {StatusCode::kUnavailable, "the call has failed"}; }

  static std::vector<EtcdMember> DescribeMembers(const RaftMember& member,
                                                 const std::vector<std::string>& peer_urls) {
    std::vector<EtcdMember> members;
    for (const auto& [id, peer] : member.GetMembers())
      members.push_back({id, peer.is_published ? store::MakeMemberName(peer.node) : "",
                         peer_urls[peer.node], peer.is_learner});
    return members;
  }

  // `serve` runs on the member until it returns a result.
  template <typename T>
  void CallServer(Callback<T> on_done, std::function<std::optional<Result<T>>(RaftMember&)> serve,
                  bool is_position_read = false) {
    const auto finish = [callback =
                             std::make_shared<Callback<T>>(std::move(on_done))](Result<T> result) {
      if (*callback) std::exchange(*callback, nullptr)(std::move(result));
    };
    loop_.ScheduleTask(kCallTimeout, [finish] { finish(MakeFailure()); });
    const NodeId node = loop_.GetNode();
    if (cluster_.is_blocked[node][server_] || cluster_.is_blocked[server_][node]) return;
    const auto reply = guard_.WrapCallback([this, finish](Result<T> result) {
      loop_.ScheduleTask(
          cluster_.scheduler.DrawDuration(cluster_.message_delay),
          [finish, result = std::move(result)]() mutable { finish(std::move(result)); });
    });
    host_.AddCall({.try_complete =
                       [reply = reply, serve = std::move(serve)](RaftMember& member) mutable {
                         std::optional<Result<T>> result = serve(member);
                         if (!result) return false;
                         reply(*std::move(result));
                         return true;
                       },
                   .fail = [reply = reply]() mutable { reply(MakeFailure()); },
                   .deadline = loop_.GetTime() + kCallTimeout,
                   .is_position_read = is_position_read});
  }

  template <typename T>
  void ReadState(Callback<T> on_done, std::function<Result<T>(RaftMember&)> read) {
    constexpr bool kMayBeStale = std::is_same_v<T, StorePosition>;
    auto serve = [&host = host_, read = std::move(read), index = std::optional<uint64_t>()](
                     RaftMember& member) mutable -> std::optional<Result<T>> {
      if (member.IsLearner()) return MakeFailure();
      if (!index) index = host.FindReadIndex(kMayBeStale);
      if (!index || member.GetAppliedIndex() < *index) return std::nullopt;
      return read(member);
    };
    CallServer<T>(std::move(on_done), serve, kMayBeStale);
  }

  template <typename T>
  void CommitEntry(RaftEntry entry, Callback<T> on_done,
                   std::function<Result<T>(RaftMember&, uint64_t index)> make_result) {
    if (entry.request_id == 0) entry.request_id = ++cluster_.request_count;
    auto serve = [entry, make_result = std::move(make_result),
                  start_index = std::optional<uint64_t>()](
                     RaftMember& member) mutable -> std::optional<Result<T>> {
      if (!start_index) {
        if (member.IsLearner()) return MakeFailure();
        const uint64_t applied_index = member.GetAppliedIndex();
        if (!member.ProposeEntry(entry)) return std::nullopt;
        start_index = applied_index;
      }
      const std::optional<uint64_t> index =
          FindAppliedEntry(member, entry.request_id, *start_index);
      return index ? std::optional(make_result(member, *index)) : std::nullopt;
    };
    CallServer<T>(std::move(on_done), serve);
  }

  void ChangeMember(const RaftEntry& entry, const StatusCallback& on_done) {
    CommitEntry<bool>(
        entry, [on_done](const Result<bool>& result) { on_done(result.GetStatus()); },
        [](RaftMember&, uint64_t) { return true; });
  }

  EtcdCluster& cluster_;
  SimulatedLoop& loop_;
  NodeId server_;
  EtcdHost& host_;
  std::vector<std::string> peer_urls_;
  CallbackGuard guard_;
};

}  // namespace

std::vector<std::unique_ptr<store::EtcdClient>> EtcdCluster::CreateClients(
    SimulatedLoop& loop, const store::EtcdOptions& options) {
  std::vector<std::unique_ptr<store::EtcdClient>> clients;
  for (NodeId server = 0; server < hosts.size(); ++server)
    clients.push_back(std::make_unique<SimulatedEtcdClient>(*this, loop, server, options));
  return clients;
}

std::shared_ptr<const store::MemberDirectory> EtcdCluster::CreateDirectory(NodeId node) {
  return std::make_shared<SimulatedDirectory>(hosts[node].GetDisk());
}

std::unique_ptr<store::EtcdProcess> EtcdCluster::CreateProcess(NodeId node) {
  return std::make_unique<SimulatedProcess>(hosts[node]);
}

}  // namespace codedlm::testing
