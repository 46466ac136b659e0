#include "testing/store_simulator/store_simulator.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <deque>

#include "testing/store_simulator/simulated_voter.h"

namespace codedlm::testing {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

// Several of the store's own timeouts of 60 s can follow each other.
constexpr Duration kRecoveryTimeout = seconds(300);
constexpr Duration kErasureDelay = seconds(150);

enum class StoreProfile {
  kOneFaultyDisk,  // The fault model.
  kTwoLostDisks,   // The store may report a loss, and must then continue after accept-loss.
  kSingleVoter,    // The store may report damage to its database.
};

StoreProfile ChooseProfile(uint64_t seed) {
  if (seed % 16 == 15) return StoreProfile::kSingleVoter;
  return seed % 16 >= 13 ? StoreProfile::kTwoLostDisks : StoreProfile::kOneFaultyDisk;
}

// Whether `log` has reached the term of an entry that `other` has committed, but lacks that entry
// or has another one at its index. Raft excludes that unless a disk was rolled back.
bool ContradictsCommittedEntry(const RaftLog& log, const RaftLog& other) {
  for (uint64_t index = 1; index <= other.commit_index; ++index) {
    const RaftEntry& entry = other.entries[index - 1];
    const uint64_t last_term = log.GetTerm(log.entries.size());
    if (index > log.entries.size()) return last_term > entry.term;
    if (log.GetTerm(index) != entry.term || log.entries[index - 1].request_id != entry.request_id)
      return last_term >= entry.term;
  }
  return false;
}

class StoreSimulation {
 public:
  explicit StoreSimulation(uint64_t seed)
      : profile_(ChooseProfile(seed)),
        voter_count_(profile_ == StoreProfile::kSingleVoter ? 1 : 3),
        world_(SplitMix64::ComputeOutput(seed, 0), voter_count_),
        voters_(voter_count_),
        backups_(voter_count_) {
    const Duration max_delay = milliseconds(1 << DrawBelow(5));
    world_.etcd.message_delay = {max_delay / 10, max_delay};
    world_.etcd.max_batch_count = 2 << DrawBelow(6);
    world_.network.SetOptions({.delay = world_.etcd.message_delay,
                               .loss_fraction = DrawBelow(3) == 0 ? 0.02 : 0,
                               .partition_timeout = seconds(10)});
    for (SimulatedWitness& witness : world_.witnesses)
      witness.delay = milliseconds(1 << DrawBelow(8));
    world_.witnesses[0].is_faulty = DrawBelow(2) == 0;
    for (NodeId node = 0; node < voter_count_; ++node) {
      loops_.emplace_back(world_.scheduler, node)
          .SetBackgroundDuration({{}, milliseconds(1 << DrawBelow(7))});
    }
  }

  StoreSimulationResult RunRounds() {
    // The first boot has faults too, apart from those of disks.
    if (DrawBelow(8) == 0) RunFaults(/*has_disk_faults=*/false);
    bool is_serving = RecoverStore(/*may_report_loss=*/false);
    for (uint64_t round_count = 1 + DrawBelow(2); is_serving && round_count > 0; --round_count) {
      may_report_loss_ = has_rollback_ = false;
      disk_fault_count_ = 0;
      RunFaults(/*has_disk_faults=*/true);
      is_serving = RecoverStore(may_report_loss_);
    }
    if (world_.etcd.has_started_truncated_log)
      world_.checker.ReportViolation(
          "truncated log: a member started below its marker's log_index");
    return {world_.checker.GetViolation(), world_.etcd.event_counts,
            world_.scheduler.GetTraceHash()};
  }

 private:
  uint64_t DrawBelow(uint64_t bound) { return world_.scheduler.GetRandom().DrawBelow(bound); }
  VoterDisk& GetDisk(NodeId node) { return world_.etcd.hosts[node].GetDisk(); }
  bool HasViolation() const { return !world_.checker.GetViolation().empty(); }

  void RecordEvent(std::string_view name, NodeId node) {
    const auto time = world_.scheduler.GetTime().time_since_epoch() - std::chrono::hours(1);
    spdlog::debug("--- {} ms: {} ({})", time / milliseconds(1), name, node);
    ++world_.etcd.event_counts[name];
  }

  void RunFaults(bool has_disk_faults) {
    faulty_node_ = DrawBelow(voter_count_);
    world_.write_fraction = 1.0 / static_cast<double>(1 << DrawBelow(4));
    // Each seed omits some kinds of fault, so that the others combine more often.
    const uint64_t omitted_mask =
        world_.scheduler.GetRandom().DrawBits() & world_.scheduler.GetRandom().DrawBits();
    for (NodeId node = 0; node < voter_count_; ++node) StartVoter(node);
    for (uint64_t step_count = 4 + DrawBelow(14); step_count > 0 && !HasViolation(); --step_count) {
      for (NodeId node = 0; node < voter_count_; ++node) backups_[node].push_back(GetDisk(node));
      const uint64_t kind = DrawBelow(16);
      if (kind >= 13) {
        if (has_disk_faults) InjectDiskFault(faulty_node_);
      } else if (kind >= 8 || ((omitted_mask >> kind) & 1) != 0) {
        RepairNode(DrawBelow(voter_count_));
      } else {
        InjectFault(kind, DrawBelow(voter_count_));
      }
      world_.scheduler.RunFor(DrawStepDuration());
    }
  }

  // Most steps are about as long as an election, and a few outlast the store's timeouts.
  Duration DrawStepDuration() {
    const uint64_t choice = DrawBelow(200);
    if (choice == 0) return milliseconds(DrawBelow(70'000));
    if (choice < 4) return milliseconds(DrawBelow(25'000));
    return milliseconds(DrawBelow(choice < 70 ? 100 : 2000));
  }

  void InjectFault(uint64_t kind, NodeId node) {
    switch (kind) {
      case 0:
      case 1:
        RecordEvent("crashes", node);
        return StopVoter(node, /*is_power_cut=*/kind == 1);
      case 2:
        RecordEvent("power cuts of all voters", node);
        for (NodeId id = 0; id < voter_count_; ++id) StopVoter(id, /*is_power_cut=*/true);
        for (NodeId id = 0; id < voter_count_; ++id) {
          if (DrawBelow(4) != 0) StartVoter(id);
        }
        return;
      case 3:
        return PauseNode(node);
      case 4:
        RecordEvent("pauses of etcd", node);
        return world_.etcd.hosts[node].SetPaused(true);
      case 5:
      case 6:
        return PartitionNode(node, /*is_isolated=*/kind == 5);
      default:
        RecordEvent("device outages", node);
        for (SimulatedWitness& witness : world_.witnesses) witness.is_online = DrawBelow(3) == 0;
    }
  }

  void PauseNode(NodeId node) {
    const bool includes_etcd = DrawBelow(2) == 0;
    RecordEvent(includes_etcd ? "pauses of a board" : "pauses of a coordinator", node);
    if (voters_[node]) loops_[node].PauseTasks();
    if (includes_etcd) world_.etcd.hosts[node].SetPaused(true);
  }

  // Connections recover separately, so a partition can affect only etcd or only the coordinators.
  void PartitionNode(NodeId node, bool is_isolated) {
    const uint64_t scope = DrawBelow(4);
    const NodeId peer = (node + 1 + DrawBelow(2)) % voter_count_;
    RecordEvent(is_isolated ? "isolations" : "partitions of two voters", node);
    spdlog::debug("peer {}, etcd {}, coordinators {}", peer, scope != 0, scope != 1);
    for (NodeId id = 0; id < voter_count_; ++id) {
      if (id == node || (!is_isolated && id != peer)) continue;
      if (scope != 0) world_.etcd.is_blocked[node][id] = true;
      if (scope != 1) world_.network.PartitionNodes(node, id);
    }
  }

  void ReconnectNode(NodeId node) {
    for (NodeId id = 0; id < voter_count_; ++id) {
      world_.etcd.is_blocked[node][id] = world_.etcd.is_blocked[id][node] = false;
      world_.network.UnblockLink(node, id);
      world_.network.UnblockLink(id, node);
    }
  }

  void RepairNode(NodeId node) {
    RecordEvent("repairs", node);
    ReconnectNode(node);
    StartVoter(node);
    // A request that has waited during a pause is served at once.
    loops_[node].PostTask([this, node] { voters_[node]->ReadPosition(); });
    loops_[node].ResumeTasks();
    world_.etcd.hosts[node].SetPaused(false);
    if (DrawBelow(2) != 0) return;
    for (SimulatedWitness& witness : world_.witnesses) witness.is_online = true;
  }

  void StartVoter(NodeId node) {
    if (voters_[node]) return;
    if (std::exchange(is_powered_off_[node], false)) ReconnectNode(node);
    spdlog::debug("coordinator {} starts", node);
    voters_[node] = std::make_unique<SimulatedVoter>(world_, loops_[node]);
  }

  void StopVoter(NodeId node, bool is_power_cut) {
    is_powered_off_[node] |= is_power_cut;
    for (NodeId id = 0; is_power_cut && id < voter_count_; ++id)
      world_.network.PartitionNodes(node, id);
    voters_[node].reset();
  }

  void InjectDiskFault(NodeId node) {
    if (profile_ == StoreProfile::kTwoLostDisks) return LoseTwoDisks(node);
    ++disk_fault_count_;
    StopVoter(node, /*is_power_cut=*/false);
    const uint64_t kind = profile_ == StoreProfile::kSingleVoter ? 9 + DrawBelow(2) : DrawBelow(11);
    if (kind < 5) {
      RollBackDisk(node, /*is_log_only=*/kind == 4);
    } else if (kind < 8) {
      ReplaceDisk(node, kind - 5);
    } else {
      DamageDisk(node, kind - 8);
    }
    // Beyond the model: a rollback can fork the other two logs, and this disk must then choose one.
    may_report_loss_ |= has_rollback_ && disk_fault_count_ > 1;
    if (DrawBelow(4) != 0) StartVoter(node);
  }

  void LoseTwoDisks(NodeId kept_node) {
    if (std::exchange(may_report_loss_, true)) return;
    world_.checker.AllowUnacknowledgedLoss();
    for (const uint32_t offset : {1, 2}) {
      const NodeId node = (kept_node + offset) % 3;
      StopVoter(node, /*is_power_cut=*/false);
      ReplaceDisk(node, DrawBelow(2));
      if (DrawBelow(4) != 0) StartVoter(node);
    }
  }

  void RollBackDisk(NodeId node, bool is_log_only) {
    RecordEvent(is_log_only ? "truncated logs" : "rolled-back disks", node);
    world_.checker.AllowUnacknowledgedLoss();
    has_rollback_ = true;
    const std::vector<VoterDisk>& backups = backups_[node];
    if (!is_log_only) {
      GetDisk(node) = backups[backups.size() - 1 - DrawBelow(1 + DrawBelow(backups.size()))];
      return;
    }
    RaftLog& log = GetDisk(node).log;
    log.entries.resize(log.entries.size() -
                       std::min<uint64_t>(1 + DrawBelow(8), log.entries.size() / 2));
    log.commit_index = std::min<uint64_t>(log.commit_index, log.entries.size());
  }

  void ReplaceDisk(NodeId node, uint64_t kind) {
    const std::vector<VoterDisk>& others = backups_[(node + 1) % 3];
    VoterDisk& disk = GetDisk(node);
    // A disk names its station and its coordinator once it has served.
    disk = others[DrawBelow(others.size())];
    if (kind == 0 || disk.marker.marker() == 0 || !disk.owner_id) {
      disk = {};
      return RecordEvent("empty disks", node);
    }
    RecordEvent(kind == 1 ? "foreign disks" : "cloned disks", node);
    if (kind != 1) return;
    disk.owner_id = node;
    disk.epoch = DrawBelow(3);
    disk.marker.set_marker(store::MakeMarker(disk.epoch, 1000));
    disk.marker.set_station_id("foreign");
    disk.previous_marker = disk.marker;
    disk.trust.set_station_id("foreign");
    disk.trust.set_loss_epoch(disk.epoch);
    for (RaftEntry& entry : disk.log.entries) entry.request_id += 1'000'000;
  }

  void DamageDisk(NodeId node, uint64_t kind) {
    VoterDisk& disk = GetDisk(node);
    if (kind == 0) {
      RecordEvent("unreadable databases", node);
      disk.is_database_unreadable = disk.log.member_id != 0;
      return;
    }
    // A single voter tolerates one kind of damage at a time.
    if (profile_ == StoreProfile::kSingleVoter && std::exchange(is_single_disk_damaged_, true))
      return;
    if (kind == 1) {
      RecordEvent("damaged markers", node);
      disk.marker = disk.previous_marker;
      disk.marker.set_is_backup(true);
      return;
    }
    store::Revision revision = 1;
    for (const RaftEntry& entry : std::span(disk.log.entries).first(disk.log.commit_index))
      revision += entry.kind == RaftEntry::Kind::kPut;
    // Nothing can vouch for a single voter's unacknowledged keys.
    if (voter_count_ == 1) revision = std::min(revision, world_.checker.GetAcknowledgedRevision());
    if (revision == 1) return;
    RecordEvent("databases with a hidden key", node);
    disk.hidden_revision =
        revision - static_cast<store::Revision>(DrawBelow(1 + DrawBelow(revision - 1)));
    may_report_loss_ |= voter_count_ == 1;
  }

  bool IsLossReported() {
    return std::ranges::any_of(voters_, [](const auto& voter) {
      return voter->GetStore().GetWaitReason().find("accept-loss") != std::string::npos;
    });
  }

  // Whether every voter has acknowledged a write that started after `first_key`, and has a marker.
  bool HasRecovered(uint32_t first_key) {
    for (NodeId node = 0; node < voter_count_; ++node) {
      if (voters_[node]->GetAcknowledgedKey() <= first_key || GetDisk(node).marker.marker() == 0) {
        return false;
      }
    }
    return true;
  }

  void AcceptLoss() {
    store::Marker kept_marker = 0;
    for (NodeId node = 0; node < voter_count_; ++node) {
      if (GetDisk(node).marker.station_id() != "foreign")
        kept_marker = std::max(kept_marker, GetDisk(node).marker.marker());
    }
    if (!voters_[DrawBelow(voter_count_)]->GetStore().AcceptLoss().IsOk()) return;
    // With one faulty disk, the command only chooses a history, and must lose no acknowledged
    // write.
    if (profile_ == StoreProfile::kOneFaultyDisk)
      return RecordEvent("forks left to accept-loss", 0);
    RecordEvent("accepted losses", 0);
    world_.checker.AcceptLoss(store::GetMarkerRevision(kept_marker));
  }

  // With one faulty disk, the operator may act only while the two intact logs are forked.
  bool IsOperatorAllowed() {
    if (profile_ != StoreProfile::kOneFaultyDisk) return true;
    const RaftLog& first = GetDisk((faulty_node_ + 1) % 3).log;
    const RaftLog& second = GetDisk((faulty_node_ + 2) % 3).log;
    return ContradictsCommittedEntry(first, second) || ContradictsCommittedEntry(second, first);
  }

  // As docs/guide/store-recovery.md advises for a card that has failed repeatedly.
  void EraseFaultyDisk() {
    if (profile_ != StoreProfile::kOneFaultyDisk || !IsOperatorAllowed()) return;
    RecordEvent("disks that the operator had to erase", faulty_node_);
    for (NodeId node = 0; node < voter_count_; ++node) StopVoter(node, /*is_power_cut=*/false);
    GetDisk(faulty_node_) = {};
    for (NodeId node = 0; node < voter_count_; ++node) StartVoter(node);
  }

  std::string DescribeWaits() {
    std::string reasons;
    for (const auto& voter : voters_) reasons += " [" + voter->GetStore().GetWaitReason() + "]";
    return reasons;
  }

  // Ends all faults, and returns whether the store then serves.
  bool RecoverStore(bool may_report_loss) {
    for (NodeId node = 0; node < voter_count_; ++node) RepairNode(node);
    for (SimulatedWitness& witness : world_.witnesses) witness.is_online = true;
    world_.write_fraction = 1;
    const uint32_t first_key = world_.etcd.request_count;
    constexpr Duration kStep = milliseconds(100);
    Duration report_duration{};
    for (Duration duration{}; duration < kRecoveryTimeout && !HasViolation(); duration += kStep) {
      if (HasRecovered(first_key)) {
        RecordEvent(
            duration > seconds(30) ? "recoveries after over 30 s" : "recoveries within 30 s", 0);
        return true;
      }
      if (may_report_loss && duration == kErasureDelay) EraseFaultyDisk();
      world_.scheduler.RunFor(kStep);
      report_duration = may_report_loss && IsLossReported() ? report_duration + kStep : Duration();
      if (report_duration < seconds(5) || !IsOperatorAllowed()) continue;
      if (voter_count_ == 1) {
        RecordEvent("reports of a single voter's damage", 0);
        return false;
      }
      AcceptLoss();
      report_duration = {};
    }
    world_.checker.ReportViolation("no recovery:" + DescribeWaits());
    return false;
  }

  StoreProfile profile_;
  uint32_t voter_count_;
  StoreWorld world_;
  std::deque<SimulatedLoop> loops_;
  std::vector<std::unique_ptr<SimulatedVoter>> voters_;  // Null while stopped.
  std::vector<std::vector<VoterDisk>> backups_;          // By voter, from before each step.
  std::array<bool, 3> is_powered_off_{};
  bool may_report_loss_ = false;
  // These describe the current round.
  NodeId faulty_node_ = 0;
  uint32_t disk_fault_count_ = 0;
  bool has_rollback_ = false;
  bool is_single_disk_damaged_ = false;
};

}  // namespace

StoreSimulationResult SimulateStore(uint64_t seed) { return StoreSimulation(seed).RunRounds(); }

}  // namespace codedlm::testing
