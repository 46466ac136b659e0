#include "testing/store_simulator/raft_member.h"

#include <algorithm>
#include <utility>

namespace codedlm::testing {
namespace {

using enum RaftMessage::Kind;
using EntryKind = RaftEntry::Kind;

constexpr uint64_t kElectionTickCount = 5;

bool IsMemberChange(const RaftEntry& entry) { return entry.kind >= EntryKind::kAddVoter; }

}  // namespace

RaftMember::RaftMember(NodeId node, RaftLog& log, SplitMix64& random, size_t max_batch_count,
                       Sender send)
    : node_(node),
      log_(log),
      random_(random),
      max_batch_count_(max_batch_count),
      send_(std::move(send)) {
  BecomeFollower(log_.term, 0);
  if (log_.commit_index > log_.entries.size()) exit_reason_ = "the commit index is out of range";
  ApplyEntries(std::min<uint64_t>(log_.commit_index, log_.entries.size()));
}

bool RaftMember::IsLearner() const {
  const auto own = members_.find(log_.member_id);
  return own != members_.end() && own->second.is_learner;
}

bool RaftMember::HasQuorum(const std::function<bool(uint64_t, const RaftPeer&)>& predicate) const {
  int margin = 0;
  for (const auto& [id, peer] : members_) {
    if (!peer.is_learner) margin += predicate(id, peer) ? 1 : -1;
  }
  return margin > 0;
}

void RaftMember::SendMessage(uint64_t target_id, NodeId target_node, RaftMessage message) {
  if (message.term == 0) message.term = log_.term;
  message.source_node = node_;
  message.source_id = log_.member_id;
  message.target_id = target_id;
  send_(target_node, std::move(message));
}

void RaftMember::SendReply(const RaftMessage& request, RaftMessage reply) {
  SendMessage(request.source_id, request.source_node, std::move(reply));
}

void RaftMember::BecomeFollower(uint64_t term, uint64_t leader_id) {
  if (std::exchange(log_.term, term) != term) log_.vote = 0;
  role_ = Role::kFollower;
  leader_id_ = leader_id;
  elapsed_tick_count_ = 0;
  timeout_tick_count_ = kElectionTickCount + random_.DrawBelow(kElectionTickCount);
}

void RaftMember::RunTick() {
  ++elapsed_tick_count_;
  if (role_ != Role::kLeader) {
    if (elapsed_tick_count_ >= timeout_tick_count_) StartElection(Role::kPreCandidate);
    return;
  }
  if (elapsed_tick_count_ >= kElectionTickCount) {
    elapsed_tick_count_ = 0;
    if (!HasQuorum([&](uint64_t id, auto& peer) { return id == log_.member_id || peer.is_active; }))
      return BecomeFollower(log_.term, 0);
    for (auto& [id, peer] : members_) peer.is_active = false;
  }
  for (const auto& [id, peer] : members_) {
    if (id == log_.member_id) continue;
    SendMessage(
        id, peer.node,
        {.kind = kHeartbeat, .commit_index = std::min(peer.match_index, GetAppliedIndex())});
  }
}

void RaftMember::StartElection(Role role, bool is_forced) {
  if (!members_.contains(log_.member_id) || IsLearner()) return;
  const uint64_t term = log_.term + 1;
  BecomeFollower(role == Role::kCandidate ? term : log_.term, 0);
  if (role == Role::kCandidate) log_.vote = log_.member_id;
  role_ = role;
  votes_ = {log_.member_id};
  for (const auto& [id, peer] : members_) {
    if (id == log_.member_id || peer.is_learner) continue;
    SendMessage(id, peer.node,
                {.kind = role == Role::kCandidate ? kVote : kPreVote,
                 .term = term,
                 .index = log_.entries.size(),
                 .log_term = log_.GetTerm(log_.entries.size()),
                 .is_forced = is_forced});
  }
  CountVotes();
}

void RaftMember::CountVotes() {
  if (!HasQuorum([&](uint64_t id, const RaftPeer&) { return votes_.contains(id); })) return;
  role_ == Role::kPreCandidate ? StartElection(Role::kCandidate) : BecomeLeader();
}

void RaftMember::BecomeLeader() {
  role_ = Role::kLeader;
  leader_id_ = log_.member_id;
  elapsed_tick_count_ = 0;
  pending_change_index_ = log_.entries.size();
  for (auto& [id, peer] : members_) {
    peer.match_index = 0;
    peer.next_index = log_.entries.size() + 1;
    peer.is_active = false;
  }
  AppendEntry({});
}

bool RaftMember::ProposeEntry(const RaftEntry& entry) {
  if (leader_id_ == 0) return false;
  if (IsLeader()) {
    AppendEntry(entry);
  } else {
    SendMessage(leader_id_, leader_node_, {.kind = kProposal, .entries = {entry}});
  }
  return true;
}

void RaftMember::TransferLeadership(uint64_t member_id) {
  const auto peer = members_.find(member_id);
  if (IsLeader() && peer != members_.end() && peer->second.match_index == log_.entries.size())
    SendMessage(member_id, peer->second.node, {.kind = kTimeoutNow});
}

void RaftMember::AppendEntry(RaftEntry entry) {
  if (IsMemberChange(entry)) {
    if (pending_change_index_ > GetAppliedIndex()) return;
    pending_change_index_ = log_.entries.size() + 1;
  }
  entry.term = log_.term;
  log_.entries.push_back(entry);
  log_.commit_index = GetAppliedIndex();
  for (const auto& [id, peer] : members_) SendEntries(id, peer);
  AdvanceCommitIndex();
}

void RaftMember::SendEntries(uint64_t member_id, const RaftPeer& peer) {
  if (member_id == log_.member_id) return;
  const uint64_t index = std::min<uint64_t>(peer.next_index - 1, log_.entries.size());
  const auto entries = std::span(log_.entries).subspan(index);
  const auto batch = entries.first(std::min(entries.size(), max_batch_count_));
  SendMessage(member_id, peer.node,
              {.kind = kAppend,
               .index = index,
               .log_term = log_.GetTerm(index),
               .commit_index = GetAppliedIndex(),
               .entries = {batch.begin(), batch.end()}});
}

void RaftMember::AdvanceCommitIndex() {
  for (uint64_t index = log_.entries.size();
       index > GetAppliedIndex() && log_.GetTerm(index) == log_.term; --index) {
    if (!HasQuorum([&](uint64_t id, auto& peer) {
          return id == log_.member_id || peer.match_index >= index;
        }))
      continue;
    ApplyEntries(index);
    for (const auto& [id, peer] : members_) {
      if (peer.match_index >= index) SendEntries(id, peer);
    }
    return;
  }
}

bool RaftMember::CompareTerm(const RaftMessage& message) {
  const bool is_vote = message.kind == kPreVote || message.kind == kVote;
  if (message.term < log_.term) {
    if (message.kind == kAppend || message.kind == kHeartbeat)
      SendReply(message, {.kind = kAppendReply});
    if (message.kind == kPreVote) SendReply(message, {.kind = kPreVoteReply, .is_rejected = true});
    return false;
  }
  if (message.term == log_.term) return true;
  if (is_vote && !message.is_forced && leader_id_ != 0 && elapsed_tick_count_ < kElectionTickCount)
    return false;
  if (message.kind != kPreVote && (message.kind != kPreVoteReply || message.is_rejected))
    BecomeFollower(message.term, 0);
  return true;
}

void RaftMember::HandleMessage(const RaftMessage& message) {
  if (message.target_id != log_.member_id) return;
  if (message.kind == kRemoved) {
    exit_reason_ = "the member has been removed";
  } else if (removed_ids_.contains(message.source_id)) {
    SendReply(message, {.kind = kRemoved});
  } else if (message.kind == kProposal) {
    if (IsLeader()) AppendEntry(message.entries[0]);
  } else if (!CompareTerm(message)) {
    return;
  } else if (message.kind == kPreVote || message.kind == kVote) {
    HandleVoteRequest(message);
  } else if (message.kind == kPreVoteReply || message.kind == kVoteReply) {
    if (message.is_rejected ||
        role_ != (message.kind == kVoteReply ? Role::kCandidate : Role::kPreCandidate))
      return;
    votes_.insert(message.source_id);
    CountVotes();
  } else {
    IsLeader() ? HandleFollowerReply(message) : HandleLeaderMessage(message);
  }
}

void RaftMember::HandleVoteRequest(const RaftMessage& message) {
  const bool is_pre_vote = message.kind == kPreVote;
  const bool can_vote = log_.vote == message.source_id || (log_.vote == 0 && leader_id_ == 0) ||
                        (is_pre_vote && message.term > log_.term);
  const uint64_t last_index = log_.entries.size();
  const bool is_granted = can_vote && std::pair(message.log_term, message.index) >=
                                          std::pair(log_.GetTerm(last_index), last_index);
  if (is_granted && !is_pre_vote) {
    log_.vote = message.source_id;
    elapsed_tick_count_ = 0;
  }
  SendReply(message, {.kind = is_pre_vote ? kPreVoteReply : kVoteReply,
                      .term = is_granted ? message.term : log_.term,
                      .is_rejected = !is_granted});
}

void RaftMember::HandleLeaderMessage(const RaftMessage& message) {
  if (message.kind == kTimeoutNow) return StartElection(Role::kCandidate, /*is_forced=*/true);
  if (message.kind != kAppend && message.kind != kHeartbeat) return;
  BecomeFollower(log_.term, message.source_id);
  leader_node_ = message.source_node;
  std::vector<RaftEntry>& entries = log_.entries;
  if (message.kind == kHeartbeat) {
    // The leader remembers entries that a rolled-back log no longer has.
    if (message.commit_index > entries.size()) exit_reason_ = "the commit index is out of range";
    if (exit_reason_ != nullptr) return;
    ApplyEntries(message.commit_index);
    return SendReply(message, {.kind = kHeartbeatReply});
  }
  if (message.index < GetAppliedIndex())
    return SendReply(message, {.kind = kAppendReply, .index = GetAppliedIndex()});
  if (message.index > entries.size() || log_.GetTerm(message.index) != message.log_term) {
    return SendReply(message, {.kind = kAppendReply,
                               .index = std::min<uint64_t>(message.index - 1, entries.size()),
                               .is_rejected = true});
  }
  uint64_t index = message.index;
  bool has_appended = false;
  for (const RaftEntry& entry : message.entries) {
    if (++index <= entries.size() && log_.GetTerm(index) == entry.term) continue;
    entries.resize(index - 1);
    entries.push_back(entry);
    has_appended = true;
  }
  ApplyEntries(std::min(message.commit_index, index));
  if (has_appended) log_.commit_index = GetAppliedIndex();
  SendReply(message, {.kind = kAppendReply, .index = index});
}

void RaftMember::HandleFollowerReply(const RaftMessage& message) {
  const auto position = members_.find(message.source_id);
  if (position == members_.end() ||
      (message.kind != kAppendReply && message.kind != kHeartbeatReply))
    return;
  RaftPeer& peer = position->second;
  peer.is_active = true;
  if (message.kind == kHeartbeatReply) {
    if (peer.match_index < log_.entries.size()) SendEntries(message.source_id, peer);
  } else if (message.is_rejected) {
    if (message.index < peer.match_index || message.index + 1 >= peer.next_index) return;
    peer.next_index = message.index + 1;
    SendEntries(message.source_id, peer);
  } else if (message.index > peer.match_index) {
    peer.match_index = message.index;
    peer.next_index = message.index + 1;
    if (message.index < log_.entries.size()) SendEntries(message.source_id, peer);
    AdvanceCommitIndex();
  }
}

void RaftMember::ApplyEntries(uint64_t commit_index) {
  while (GetAppliedIndex() < commit_index) {
    const RaftEntry& entry = log_.entries[GetAppliedIndex()];
    if (entry.kind == EntryKind::kPut) keys_.push_back(entry.request_id);
    if (entry.kind >= EntryKind::kPublish) ApplyMemberChange(entry);
    revisions_.push_back(1 + std::ssize(keys_));
  }
}

void RaftMember::ApplyMemberChange(const RaftEntry& entry) {
  if (entry.kind == EntryKind::kAddVoter || entry.kind == EntryKind::kAddLearner) {
    const bool is_refused = std::ranges::any_of(members_, [&](const auto& member) {
      return member.second.node == entry.node || member.second.is_learner;
    });
    if (!is_refused) members_[entry.member_id] = {entry.node, entry.kind == EntryKind::kAddLearner};
    return;
  }
  const auto member = members_.find(entry.member_id);
  if (member == members_.end()) return;
  if (entry.kind == EntryKind::kPublish) member->second.is_published = true;
  if (entry.kind == EntryKind::kPromote) member->second.is_learner = false;
  if (entry.kind != EntryKind::kRemove) return;
  members_.erase(member);
  removed_ids_.insert(entry.member_id);
  if (entry.member_id == log_.member_id) exit_reason_ = "the member has been removed";
}

}  // namespace codedlm::testing
