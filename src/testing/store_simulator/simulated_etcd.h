#pragma once

#include <deque>
#include <list>
#include <memory>
#include <optional>
#include <string>

#include "store/etcd_process.h"
#include "store/member_directory.h"
#include "testing/store_simulator/raft_member.h"

// The etcd processes and disks of a simulation, behind the classes that the production store uses.

namespace codedlm::testing {

// The content of a voter's store/ directory. Every write is durable at once.
struct VoterDisk {
  RaftLog log;
  store::Revision hidden_revision = 0;  // A damaged page hides the key of this revision.
  bool is_database_unreadable = false;  // etcd exits at each start.
  proto::StoredMarker marker;
  proto::StoredMarker previous_marker;
  uint32_t epoch = 0;
  std::optional<uint32_t> owner_id;
  proto::StoredTrust trust;
};

class EtcdCluster;

// One voter's disk, and the etcd process on it.
class EtcdHost {
 public:
  // A client's call. It is polled until `try_complete` returns true.
  struct Call {
    std::function<bool(RaftMember&)> try_complete;
    std::function<void()> fail;
    TimePoint deadline;
    bool is_position_read = false;
  };

  EtcdHost(EtcdCluster& cluster, NodeId node);

  void StartProcess(const store::EtcdLaunch& launch);
  void KillProcess();
  // Returns a reason once, if the process has exited by itself.
  std::optional<std::string> PollExit() { return std::exchange(exit_reason_, std::nullopt); }
  // Like SIGSTOP and SIGCONT. As in etcd before 3.4.42, a leader may then answer stale reads.
  void SetPaused(bool is_paused);
  void AddCall(Call call);
  void DeliverMessage(Duration delay, RaftMessage message);
  // Returns the index that a linearizable read must wait for, if a leader confirms one now.
  std::optional<uint64_t> FindReadIndex(bool may_be_stale) const;

  // Null unless the process runs and is not paused.
  const RaftMember* GetActiveMember() const {
    return member_ && !loop_.IsPaused() ? &*member_ : nullptr;
  }
  bool AllowsPeer(NodeId node) const { return !only_peer_ || only_peer_->index == node; }
  VoterDisk& GetDisk() { return disk_; }

 private:
  // Returns why etcd exits instead; null if it can run.
  const char* PrepareLog(const store::EtcdLaunch& launch);
  const char* CreateLog(const store::EtcdLaunch& launch);
  void ForceNewCluster();
  void ExitProcess(const char* reason);
  void RunTick();
  void PollCalls();

  EtcdCluster& cluster_;
  NodeId node_;
  SimulatedLoop loop_;
  VoterDisk disk_;
  bool is_started_ = false;
  std::optional<PeerIdentity> only_peer_;
  std::optional<RaftMember> member_;
  std::optional<std::string> exit_reason_;
  // etcd opens its client port once it has applied an entry that it has proposed since its start.
  uint32_t publish_id_ = 0;
  uint64_t start_index_ = 0;
  uint64_t tick_count_ = 0;
  bool is_ready_ = false;
  bool is_stale_ = false;
  std::list<Call> calls_;
};

class EtcdCluster {
 public:
  EtcdCluster(Scheduler& simulation_scheduler, uint32_t voter_count);

  bool AreConnected(NodeId first, NodeId second) const;
  // The three arguments of store::EtcdStore::Create for voter `node`, which runs on `loop`.
  std::vector<std::unique_ptr<store::EtcdClient>> CreateClients(SimulatedLoop& loop,
                                                                const store::EtcdOptions& options);
  std::shared_ptr<const store::MemberDirectory> CreateDirectory(NodeId node);
  std::unique_ptr<store::EtcdProcess> CreateProcess(NodeId node);

  Scheduler& scheduler;
  std::deque<EtcdHost> hosts;
  std::array<std::array<bool, 3>, 3> is_blocked{};  // By source and destination.
  DurationRange message_delay;
  size_t max_batch_count = 64;
  bool has_started_truncated_log = false;  // One that ends before its marker's log_index.
  uint32_t request_count = 0;
  std::map<std::string_view, uint64_t> event_counts;
};

// Returns the applied index of the entry `request_id`, if it is above `start_index`.
std::optional<uint64_t> FindAppliedEntry(const RaftMember& member, uint32_t request_id,
                                         uint64_t start_index);

}  // namespace codedlm::testing
