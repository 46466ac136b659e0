#include "testing/simulator/fault_schedule.h"

#include <algorithm>
#include <bit>

namespace codedlm::testing {
namespace {

using namespace std::chrono_literals;

constexpr NodeMask kCoordinatorNodes = (1U << kSimulatedCoordinatorCount) - 1;
// Within the budget, a node counts as faulty for this long after its fault ends, because it must
// reconnect and rebuild its cache shares.
constexpr Duration kRecoveryTime = 1500ms;

class FaultGenerator {
 public:
  FaultGenerator(const coding::Code& code, ScenarioRandom& random)
      : code_(code),
        random_(random),
        device_nodes_(NodeMask{code.GetAllSlots()} << kSimulatedCoordinatorCount) {}

  std::vector<Fault> GenerateFaults(Profile profile) {
    switch (profile) {
      case Profile::kDeviceFaults:
        AddDeviceFaultsWithinBudget();
        break;
      case Profile::kWithinBudget:
        AddDeviceFaultsWithinBudget();
        AddFaultSequence(kCoordinatorNodes);
        break;
      case Profile::kBeyondBudget:
        AddArbitraryFaults(random_.DrawInteger(2, 12));
        break;
      case Profile::kCollusion:
        AddCollusion(DrawScope(), code_.GetDeviceCount());
        AddArbitraryFaults(random_.DrawInteger(0, 2));
        break;
      case Profile::kRepairCollusion:
        AddRepairCollusion();
        break;
      case Profile::kLongOutage:
        AddLongOutage();
        break;
      case Profile::kSickCoordinator:
        AddSickCoordinator();
        break;
      case Profile::kAttrition:
        AddAttrition();
        break;
    }
    std::stable_sort(faults_.begin(), faults_.end(), [](const Fault& left, const Fault& right) {
      return left.start_time < right.start_time;
    });
    return faults_;
  }

 private:
  NodeMask DrawNodes(NodeMask candidates) {
    return random_.DrawSubset(candidates, random_.DrawInteger(1, std::popcount(candidates)));
  }

  LieScope DrawScope() {
    if (random_.DrawBoolean(0.4)) return LieScope::kAll;
    return static_cast<LieScope>(random_.DrawInteger(1, static_cast<uint32_t>(LieScope::kRebuild)));
  }

  Fault DrawLie(NodeMask liars) {
    const auto last_mode = static_cast<uint32_t>(LieMode::kWrongDigest);
    return {.start_time = random_.DrawTime(kActivePeriod / 2),
            .kind = FaultKind::kLie,
            .targets = liars,
            .config = {.lie = {.mode = static_cast<LieMode>(random_.DrawInteger(1, last_mode)),
                               .scope = DrawScope(),
                               .probability = random_.DrawChoice({1.0, 1.0, 0.1, 0.005}),
                               .seed = random_.DrawBits(),
                               .respond_first = random_.DrawBoolean(0.5),
                               .colluders = static_cast<coding::SlotMask>(
                                   liars >> kSimulatedCoordinatorCount)}}};
  }

  // Returns a fault that makes `targets` slow or absent.
  Fault DrawOutage(NodeMask targets, Duration start_time) {
    const bool has_coordinator = (targets & kCoordinatorNodes) != 0;
    const FaultKind last_kind =
        has_coordinator ? FaultKind::kResetConnections : FaultKind::kThrottle;
    Fault fault{
        .start_time = start_time,
        .duration = random_.DrawLogUniform(10ms, 8s),
        .kind = static_cast<FaultKind>(random_.DrawInteger(0, static_cast<uint32_t>(last_kind))),
        .targets = targets,
        .peers = kCoordinatorNodes | device_nodes_};
    if (random_.DrawBoolean(0.5)) {
      fault.peers = DrawNodes(has_coordinator ? fault.peers : kCoordinatorNodes);
    }
    if (fault.kind == FaultKind::kThrottle) {
      fault.config.throttle = {.stall_probability = random_.DrawChoice({0.0, 0.01, 0.5}),
                               .stall_min_ms = 5,
                               .stall_max_ms = 500,
                               .link_mbit_per_s = random_.DrawChoice({0.5, 1000.0}),
                               .packet_loss_fraction = random_.DrawChoice({0.0, 0.02}),
                               .seed = random_.DrawBits()};
    }
    return fault;
  }

  // Adds faults of one of `candidates` at a time. The last may be permanent.
  void AddFaultSequence(NodeMask candidates) {
    for (Duration time = random_.DrawTime(kActivePeriod / 2); time < kActivePeriod;) {
      Fault& fault = faults_.emplace_back(DrawOutage(random_.DrawSubset(candidates, 1), time));
      if (random_.DrawBoolean(0.25)) {
        fault.duration.reset();
        return;
      }
      time += *fault.duration + kRecoveryTime;
    }
  }

  void AddDeviceFaultsWithinBudget() {
    const uint32_t liar_count = random_.DrawInteger(0, code_.GetMaxFaultyCount());
    const NodeMask liars = random_.DrawSubset(device_nodes_, liar_count);
    if (liar_count > 0 && random_.DrawBoolean(0.5)) {
      faults_.push_back(DrawLie(liars));
    } else {
      for (NodeMask rest = liars; rest != 0; rest &= rest - 1)
        faults_.push_back(DrawLie(rest & -rest));
    }
    const uint32_t spare_count =
        code_.GetDeviceCount() - code_.GetDataShardCount() - 2 * code_.GetMaxFaultyCount();
    NodeMask candidates = device_nodes_;
    for (uint32_t remaining = spare_count; remaining > 0; --remaining) {
      const NodeMask subset = random_.DrawSubset(candidates, std::popcount(candidates) / remaining);
      candidates &= ~subset;
      AddFaultSequence(subset);
    }
  }

  void AddArbitraryFaults(uint32_t count) {
    for (; count > 0; --count) {
      const NodeMask candidates =
          random_.DrawChoice({device_nodes_, device_nodes_, kCoordinatorNodes, kCoordinatorNodes});
      const NodeMask targets =
          random_.DrawBoolean(0.5) ? DrawNodes(candidates) : random_.DrawSubset(candidates, 1);
      Fault fault = DrawOutage(targets, random_.DrawTime(kActivePeriod));
      if (candidates == device_nodes_ && random_.DrawBoolean(0.3)) {
        fault = DrawLie(targets);
      } else if (random_.DrawBoolean(0.05)) {
        fault.kind = FaultKind::kPowerLoss;
        fault.targets = kCoordinatorNodes | device_nodes_;
      }
      faults_.push_back(fault);
    }
  }

  // Returns the colluders. Every honest device is slower than they are.
  NodeMask AddCollusion(LieScope scope, uint32_t max_count) {
    const uint32_t min_count = code_.GetMaxFaultyCount() + 1;
    const uint32_t count =
        random_.DrawBoolean(0.5) ? min_count : random_.DrawInteger(min_count, max_count);
    const NodeMask colluders = random_.DrawSubset(device_nodes_, count);
    Fault lie = DrawLie(colluders);
    lie.config.lie.mode = LieMode::kAlternativeCodeword;
    lie.config.lie.scope = scope;
    lie.config.lie.probability = 1;
    lie.config.lie.respond_first = true;
    faults_.push_back(lie);
    faults_.push_back(
        {.start_time = lie.start_time,
         .kind = FaultKind::kThrottle,
         .targets = device_nodes_ & ~colluders,
         .config = {.throttle = {.stall_probability = 1, .stall_min_ms = 0.5, .stall_max_ms = 3}}});
    return colluders;
  }

  void AddRepairCollusion() {
    const NodeMask colluders = AddCollusion(LieScope::kRebuild, code_.GetDeviceCount() - 1);
    for (uint32_t count = random_.DrawInteger(2, 6); count > 0; --count) {
      faults_.push_back({.start_time = random_.DrawTime(kActivePeriod),
                         .duration = random_.DrawLogUniform(1ms, 100ms),
                         .kind = random_.DrawChoice({FaultKind::kKill, FaultKind::kWipeDisk}),
                         .targets = random_.DrawSubset(device_nodes_ & ~colluders, 1)});
    }
  }

  void AddLongOutage() {
    const uint32_t correct_count = random_.DrawInteger(0, code_.GetQuorumSize(0) - 1);
    const NodeMask targets = device_nodes_ & ~random_.DrawSubset(device_nodes_, correct_count);
    Fault fault = DrawLie(targets);
    fault.config.lie.scope =
        random_.DrawChoice({LieScope::kAll, LieScope::kAll, LieScope::kAttention});
    fault.config.lie.probability = 1;
    fault.kind =
        random_.DrawChoice({FaultKind::kLie, FaultKind::kLie, FaultKind::kKill, FaultKind::kPause,
                            FaultKind::kPowerLoss, FaultKind::kBlockOutgoing});
    fault.peers = kCoordinatorNodes;
    faults_.push_back(fault);
  }

  void AddSickCoordinator() {
    Fault fault{.start_time = 1500ms + random_.DrawTime(kActivePeriod / 2),
                .kind = random_.DrawChoice({FaultKind::kPauseStoreMember, FaultKind::kSlowPort,
                                            FaultKind::kBlockOutgoing, FaultKind::kBlockIncoming,
                                            FaultKind::kPartition, FaultKind::kPause}),
                .targets = random_.DrawSubset(kCoordinatorNodes, 1),
                .port_delay = random_.DrawLogUniform(20ms, 600ms)};
    fault.peers = random_.DrawChoice({random_.DrawSubset(kCoordinatorNodes & ~fault.targets, 1),
                                      device_nodes_, kCoordinatorNodes | device_nodes_});
    if (fault.kind != FaultKind::kPause && random_.DrawBoolean(0.7))
      return faults_.push_back(fault);
    // The fault flaps. Repeated short pauses stand for a lack of CPU time.
    const bool is_pause = fault.kind == FaultKind::kPause;
    fault.duration =
        is_pause ? random_.DrawLogUniform(90ms, 900ms) : random_.DrawLogUniform(500ms, 4s);
    const Duration period = *fault.duration + (is_pause ? *fault.duration / 9 : 3s);
    for (; fault.start_time < 20s; fault.start_time += period) faults_.push_back(fault);
  }

  // Either devices die until only a code with k = 1 outvotes the liars, or they glitch one after
  // the other. A coordinator's fault or a power cut may fall into the re-encoding.
  void AddAttrition() {
    const uint32_t max_faulty_count = code_.GetMaxFaultyCount();
    if (random_.DrawBoolean(0.6)) {
      const NodeMask survivors = random_.DrawSubset(
          device_nodes_, random_.DrawInteger(1 + 2 * max_faulty_count, code_.GetDeviceCount() - 1));
      const NodeMask liars =
          random_.DrawSubset(survivors, random_.DrawInteger(0, max_faulty_count));
      faults_.push_back(DrawLie(liars));
      faults_.back().start_time = random_.DrawTime(3 * kActivePeriod);
      faults_.push_back({.start_time = random_.DrawTime(kActivePeriod),
                         .kind = random_.DrawChoice({FaultKind::kKill, FaultKind::kPowerLoss}),
                         .targets = device_nodes_ & ~survivors});
    } else {
      faults_.push_back({.kind = FaultKind::kGlitch,
                         .targets = DrawNodes(device_nodes_),
                         .config = {.lie = {.mode = LieMode::kOffByOne, .probability = 1}}});
    }
    const Duration time = random_.DrawTime(3 * kActivePeriod);
    if (random_.DrawBoolean(0.3)) {
      faults_.push_back({.start_time = time,
                         .duration = random_.DrawLogUniform(10ms, 3s),
                         .kind = FaultKind::kPowerLoss,
                         .targets = kCoordinatorNodes | device_nodes_});
    } else if (random_.DrawBoolean(0.7)) {
      faults_.push_back(DrawOutage(random_.DrawSubset(kCoordinatorNodes, 1), time));
      if (random_.DrawBoolean(0.4)) faults_.back().duration.reset();
    }
  }

  const coding::Code& code_;
  ScenarioRandom& random_;
  const NodeMask device_nodes_;
  std::vector<Fault> faults_;
};

}  // namespace

std::vector<Fault> GenerateFaults(Profile profile, const coding::Code& code,
                                  ScenarioRandom& random) {
  return FaultGenerator(code, random).GenerateFaults(profile);
}

void AddBitFlips(const std::vector<PlannedRequest>& requests, ScenarioRandom& random,
                 std::vector<Fault>& faults) {
  for (uint32_t count = random.DrawChoice({2U, 8U, 30U}); count > 0; --count) {
    const PlannedRequest& request = requests[random.DrawBelow(requests.size())];
    faults.push_back({.start_time = request.submit_time + random.DrawLogUniform(10ms, 2s),
                      .duration = Duration(),
                      .kind = FaultKind::kFlipBit,
                      .targets = random.DrawSubset(kCoordinatorNodes, random.DrawInteger(1, 3))});
  }
}

void AddCodeDamage(const std::vector<PlannedRequest>& requests, ScenarioRandom& random,
                   std::vector<Fault>& faults) {
  for (uint32_t count = random.DrawInteger(1, 3); count > 0; --count) {
    const PlannedRequest& request = requests[random.DrawBelow(requests.size())];
    faults.push_back({.start_time = request.submit_time + random.DrawLogUniform(10ms, 2s),
                      .duration = Duration(),
                      .kind = FaultKind::kDamageCode,
                      .targets = random.DrawSubset(kCoordinatorNodes, 1)});
  }
}

void AddDiskCacheFaults(bool has_power_cuts, ScenarioRandom& random, Scenario& scenario) {
  const NodeMask device_nodes = NodeMask{scenario.code.GetAllSlots()} << GetDeviceNode(0);
  const NodeMask all_nodes = kCoordinatorNodes | device_nodes;
  const auto draw_nodes = [&] {
    return random.DrawSubset(all_nodes, random.DrawChoice<uint32_t>({1, 2, 4}));
  };
  const auto draw_time = [&] {
    return scenario.requests[random.DrawBelow(scenario.requests.size())].submit_time +
           random.DrawLogUniform(300ms, 3s);
  };
  for (uint32_t count = has_power_cuts ? random.DrawInteger(1, 2) : 0; count > 0; --count) {
    const Fault power_cut{.start_time = draw_time(),
                          .duration = random.DrawLogUniform(10ms, 2s),
                          .kind = FaultKind::kPowerLoss,
                          .targets = random.DrawChoice({all_nodes, all_nodes, device_nodes})};
    // Some boards start later, and files that were being written are incomplete.
    Fault late_start = power_cut;
    late_start.targets &= draw_nodes();
    *late_start.duration += random.DrawTime(2s);
    scenario.faults.insert(
        scenario.faults.end(),
        {power_cut,
         late_start,
         {.start_time = power_cut.start_time,
          .duration = Duration(),
          .kind = FaultKind::kDamageCacheFiles,
          .targets = random.DrawChoice({NodeMask{0}, draw_nodes(), all_nodes})}});
  }
  for (uint32_t count = random.DrawInteger(0, 3); count > 0; --count) {
    scenario.faults.push_back(
        {.start_time = random.DrawChoice({Duration(), draw_time()}),
         .duration = random.DrawLogUniform(500ms, 20s),
         .kind = static_cast<FaultKind>(
             random.DrawInteger(static_cast<uint32_t>(FaultKind::kDamageCacheFiles),
                                static_cast<uint32_t>(FaultKind::kSlowCache))),
         .targets = random.DrawChoice({draw_nodes(), draw_nodes(), all_nodes}),
         .port_delay = random.DrawLogUniform(20ms, 60s)});
  }
}

}  // namespace codedlm::testing
