#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "store/marker.h"
#include "testing/fakes/simulated_loop.h"

// A model of etcd's Raft: pre-vote, leader leases, learners, and membership changes that take
// effect when they are applied. It has no snapshots, and a sync takes no time.

namespace codedlm::testing {

struct RaftEntry {
  enum class Kind { kEmpty, kPut, kPublish, kAddVoter, kAddLearner, kPromote, kRemove };

  Kind kind = Kind::kEmpty;
  uint32_t request_id = 0;  // Unique; 0 for a leader's first entry. It is also a put's key.
  uint64_t member_id = 0;
  NodeId node = 0;
  store::Marker proven_marker = 0;
  uint64_t term = 0;
};

// The write-ahead log.
struct RaftLog {
  uint64_t GetTerm(uint64_t index) const { return index == 0 ? 0 : entries[index - 1].term; }

  uint64_t member_id = 0;  // 0 if there is no log.
  uint64_t term = 0;
  uint64_t vote = 0;
  uint64_t commit_index = 0;  // As in etcd, it is synced only together with an entry.
  std::vector<RaftEntry> entries;
};

struct RaftPeer {
  NodeId node = 0;
  bool is_learner = false;
  bool is_published = false;
  // On the leader.
  uint64_t match_index = 0;
  uint64_t next_index = 1;
  bool is_active = false;
};

struct RaftMessage {
  enum class Kind {
    kPreVote,
    kPreVoteReply,
    kVote,
    kVoteReply,
    kAppend,
    kAppendReply,
    kHeartbeat,
    kHeartbeatReply,
    kProposal,
    kTimeoutNow,
    kRemoved,
  };

  Kind kind = Kind::kHeartbeat;
  uint64_t term = 0;
  uint64_t index = 0;
  uint64_t log_term = 0;
  uint64_t commit_index = 0;
  bool is_rejected = false;
  bool is_forced = false;  // A vote request after a transfer of the leadership.
  std::vector<RaftEntry> entries;
  NodeId source_node = 0;
  uint64_t source_id = 0;
  uint64_t target_id = 0;
};

// One process on `log`, which must outlive it.
class RaftMember {
 public:
  using Sender = std::function<void(NodeId target_node, RaftMessage)>;

  static constexpr Duration kTickInterval = std::chrono::milliseconds(100);

  RaftMember(NodeId node, RaftLog& log, SplitMix64& random, size_t max_batch_count, Sender send);

  void RunTick();
  void HandleMessage(const RaftMessage& message);
  // Returns false if no leader is known. Even otherwise, the entry may be lost.
  bool ProposeEntry(const RaftEntry& entry);
  void TransferLeadership(uint64_t member_id);

  // Why etcd would have exited; null if it would run.
  const char* GetExitReason() const { return exit_reason_; }
  const RaftLog& GetLog() const { return log_; }
  bool IsLeader() const { return leader_id_ == log_.member_id; }
  bool IsLearner() const;
  uint64_t GetLeaderId() const { return leader_id_; }
  uint64_t GetAppliedIndex() const { return revisions_.size() - 1; }
  store::Revision GetRevision(uint64_t applied_index) const { return revisions_[applied_index]; }
  const std::vector<uint32_t>& GetKeys() const { return keys_; }  // From revision 2 upwards.
  const std::map<uint64_t, RaftPeer>& GetMembers() const { return members_; }
  // Whether `predicate` is true of a majority of the voting members.
  bool HasQuorum(const std::function<bool(uint64_t, const RaftPeer&)>& predicate) const;

 private:
  enum class Role { kFollower, kPreCandidate, kCandidate, kLeader };

  void SendMessage(uint64_t target_id, NodeId target_node, RaftMessage message);
  void SendReply(const RaftMessage& request, RaftMessage reply);
  void BecomeFollower(uint64_t term, uint64_t leader_id);
  void StartElection(Role role, bool is_forced = false);
  void CountVotes();
  void BecomeLeader();
  // Returns false if `message` is to be ignored because of its term.
  bool CompareTerm(const RaftMessage& message);
  void HandleVoteRequest(const RaftMessage& message);
  void HandleLeaderMessage(const RaftMessage& message);
  void HandleFollowerReply(const RaftMessage& message);
  void AppendEntry(RaftEntry entry);
  void SendEntries(uint64_t member_id, const RaftPeer& peer);
  void AdvanceCommitIndex();
  void ApplyEntries(uint64_t commit_index);
  void ApplyMemberChange(const RaftEntry& entry);

  NodeId node_;
  RaftLog& log_;
  SplitMix64& random_;
  size_t max_batch_count_;
  Sender send_;
  const char* exit_reason_ = nullptr;

  Role role_ = Role::kFollower;
  uint64_t leader_id_ = 0;
  NodeId leader_node_ = 0;
  uint64_t elapsed_tick_count_ = 0;
  uint64_t timeout_tick_count_ = 0;
  std::set<uint64_t> votes_;
  uint64_t pending_change_index_ = 0;

  std::vector<store::Revision> revisions_ = {1};  // By applied index.
  std::vector<uint32_t> keys_;
  std::map<uint64_t, RaftPeer> members_;
  std::set<uint64_t> removed_ids_;
};

}  // namespace codedlm::testing
