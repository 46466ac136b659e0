#include "testing/store_simulator/simulated_etcd.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

namespace codedlm::testing {

using std::chrono::milliseconds;

std::optional<uint64_t> FindAppliedEntry(const RaftMember& member, uint32_t request_id,
                                         uint64_t start_index) {
  for (uint64_t index = member.GetAppliedIndex(); index > start_index; --index) {
    if (member.GetLog().entries[index - 1].request_id == request_id) return index;
  }
  return std::nullopt;
}

EtcdCluster::EtcdCluster(Scheduler& simulation_scheduler, uint32_t voter_count)
    : scheduler(simulation_scheduler) {
  for (NodeId node = 0; node < voter_count; ++node) hosts.emplace_back(*this, node);
}

bool EtcdCluster::AreConnected(NodeId first, NodeId second) const {
  return first == second || (!is_blocked[first][second] && !is_blocked[second][first] &&
                             hosts[first].AllowsPeer(second) && hosts[second].AllowsPeer(first));
}

EtcdHost::EtcdHost(EtcdCluster& cluster, NodeId node)
    : cluster_(cluster), node_(node), loop_(cluster.scheduler, node) {}

void EtcdHost::StartProcess(const store::EtcdLaunch& launch) {
  CODEDLM_CHECK(!std::exchange(is_started_, true));
  spdlog::debug("etcd {} starts; only peer {}", node_,
                launch.only_peer ? std::to_string(launch.only_peer->index) : "unset");
  only_peer_ = launch.only_peer;
  cluster_.has_started_truncated_log |= disk_.log.entries.size() < disk_.marker.log_index();
  cluster_.event_counts["starts with one peer"] += only_peer_.has_value();
  Scheduler& scheduler = cluster_.scheduler;
  loop_.ScheduleTask(scheduler.DrawDuration({milliseconds(20), milliseconds(400)}), [=, this] {
    if (const char* reason = PrepareLog(launch)) return ExitProcess(reason);
    const auto send = [this](NodeId target, RaftMessage message) {
      if (!cluster_.AreConnected(node_, target)) return;
      cluster_.hosts[target].DeliverMessage(cluster_.scheduler.DrawDuration(cluster_.message_delay),
                                            std::move(message));
    };
    member_.emplace(node_, disk_.log, cluster_.scheduler.GetRandom(), cluster_.max_batch_count,
                    send);
    publish_id_ = ++cluster_.request_count;
    start_index_ = member_->GetAppliedIndex();
    RunTick();
  });
}

const char* EtcdHost::PrepareLog(const store::EtcdLaunch& launch) {
  if (disk_.log.member_id == 0) return CreateLog(launch);
  if (disk_.is_database_unreadable) return "the database is unreadable";
  if (launch.forces_new_cluster) ForceNewCluster();
  return nullptr;
}

const char* EtcdHost::CreateLog(const store::EtcdLaunch& launch) {
  RaftLog& log = disk_.log;
  for (const EtcdHost& host : cluster_.hosts) {
    const RaftMember* peer = host.GetActiveMember();
    if (peer == nullptr || !cluster_.AreConnected(node_, host.node_)) continue;
    for (const auto& [id, member] : peer->GetMembers()) {
      if (member.node != node_) continue;
      if (launch.creates_cluster && member.is_published)
        return "the member is already bootstrapped";
      if (!launch.creates_cluster && log.member_id == 0) log.member_id = id;
    }
  }
  if (!launch.creates_cluster) {
    cluster_.event_counts["learner starts"] += log.member_id != 0;
    return log.member_id == 0 ? "no peer lists this member" : nullptr;
  }
  // The first ids derive from the peer URLs.
  log = {.member_id = node_ + 1, .term = 1, .commit_index = cluster_.hosts.size()};
  for (NodeId node = 0; node < cluster_.hosts.size(); ++node)
    log.entries.push_back(
        {.kind = RaftEntry::Kind::kAddVoter, .member_id = node + 1, .node = node, .term = 1});
  return nullptr;
}

void EtcdHost::ForceNewCluster() {
  ++cluster_.event_counts["forced clusters"];
  RaftLog& log = disk_.log;
  log.entries.resize(std::min<uint64_t>(log.commit_index, log.entries.size()));
  const RaftMember replay(node_, log, cluster_.scheduler.GetRandom(), 0, {});
  for (const auto& [id, member] : replay.GetMembers()) {
    if (id != log.member_id)
      log.entries.push_back({.kind = RaftEntry::Kind::kRemove, .member_id = id, .term = log.term});
  }
  log.commit_index = log.entries.size();
}

void EtcdHost::KillProcess() {
  if (is_started_)
    spdlog::debug("etcd {} ends at term {}, index {}", node_, disk_.log.term,
                  disk_.log.entries.size());
  loop_.DropTasks();
  member_.reset();
  exit_reason_.reset();
  is_started_ = is_ready_ = is_stale_ = false;
  for (const Call& call : std::exchange(calls_, {})) call.fail();
}

void EtcdHost::ExitProcess(const char* reason) {
  KillProcess();
  exit_reason_ = fmt::format("etcd {} exited: {}", node_, reason);
}

void EtcdHost::SetPaused(bool is_paused) {
  if (is_paused) {
    is_stale_ = false;
    if (is_started_) loop_.PauseTasks();
    return;
  }
  Scheduler& scheduler = cluster_.scheduler;
  is_stale_ = loop_.IsPaused() && is_ready_ && member_->IsLeader();
  if (!is_stale_) return loop_.ResumeTasks();
  PollCalls();
  scheduler.ScheduleEvent(scheduler.DrawDuration({milliseconds(0), milliseconds(100)}), [this] {
    if (std::exchange(is_stale_, false)) loop_.ResumeTasks();
  });
}

void EtcdHost::RunTick() {
  loop_.ScheduleTask(RaftMember::kTickInterval, [this] { RunTick(); });
  member_->RunTick();
  if (!is_ready_ && member_->GetLeaderId() != 0 && tick_count_++ % 2 == 0) {
    member_->ProposeEntry({.kind = RaftEntry::Kind::kPublish,
                           .request_id = publish_id_,
                           .member_id = disk_.log.member_id});
  }
  PollCalls();
}

void EtcdHost::DeliverMessage(Duration delay, RaftMessage message) {
  if (!member_) return;
  loop_.ScheduleTask(delay, [this, message = std::move(message)] {
    member_->HandleMessage(message);
    PollCalls();
  });
}

void EtcdHost::AddCall(Call call) {
  if (!member_) return call.fail();
  calls_.push_back(std::move(call));
  if (is_stale_ || !loop_.IsPaused()) PollCalls();
}

void EtcdHost::PollCalls() {
  if (const char* reason = member_->GetExitReason()) return ExitProcess(reason);
  is_ready_ = is_ready_ || FindAppliedEntry(*member_, publish_id_, start_index_);
  std::erase_if(calls_, [this](const Call& call) {
    if (loop_.GetTime() > call.deadline) return true;
    return is_ready_ && (!is_stale_ || call.is_position_read) && call.try_complete(*member_);
  });
}

std::optional<uint64_t> EtcdHost::FindReadIndex(bool may_be_stale) const {
  if (is_stale_ && may_be_stale) {
    ++cluster_.event_counts["reads without a quorum"];
    return member_->GetAppliedIndex();
  }
  const uint64_t term = disk_.log.term;
  for (const EtcdHost& host : cluster_.hosts) {
    const RaftMember* leader = host.GetActiveMember();
    if (leader == nullptr || !leader->IsLeader() ||
        leader->GetLeaderId() != member_->GetLeaderId() ||
        !cluster_.AreConnected(node_, host.node_) ||
        leader->GetLog().GetTerm(leader->GetAppliedIndex()) != term) {
      continue;
    }
    const auto confirms_leader = [&](uint64_t id, const RaftPeer& peer) {
      const RaftMember* voter = cluster_.hosts[peer.node].GetActiveMember();
      return voter != nullptr && cluster_.AreConnected(host.node_, peer.node) &&
             voter->GetLog().member_id == id && voter->GetLog().term == term;
    };
    if (leader->HasQuorum(confirms_leader)) return leader->GetAppliedIndex();
  }
  return std::nullopt;
}

}  // namespace codedlm::testing
