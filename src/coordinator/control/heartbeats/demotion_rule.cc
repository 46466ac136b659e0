#include "coordinator/control/heartbeats/demotion_rule.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <span>

#include "base/liveness_detector.h"

namespace codedlm::coordinator {
namespace {

// Up to this ratio, the balancer gives a slower owner fewer answers instead.
constexpr int kMaxLagRatio = 3;
// Above the 1.6 s that an SD card stalls.
constexpr Duration kReplicaDelayTolerance = std::chrono::milliseconds(1700);
constexpr double kMinRunningFraction = 0.25;
constexpr Duration kRecurringStallTolerance = std::chrono::milliseconds(500);
// A slow link or a CPU quota delays only a busy coordinator, which looks healthy once it is
// demoted. So the hold time triples if it lags again within kHoldResetTime of its reinstatement.
constexpr Duration kMinHoldTime = std::chrono::seconds(3);
constexpr Duration kMaxHoldTime = std::chrono::seconds(300);
constexpr Duration kHoldResetTime = std::chrono::seconds(30);
// Over a link with more delay, an answer that returns would wait for over 3 s to leave again.
constexpr Duration kMaxPingDelay = std::chrono::milliseconds(200);
// A link that answers no ping for this long, although no round loads it, is broken.
constexpr Duration kMaxUnloadedPingDelay = std::chrono::seconds(1);

bool HasDelayedPings(const LagSample& sample, const LagSample& peer) {
  return sample.ping_delay > std::max(kMaxPingDelay, kMaxLagRatio * peer.ping_delay);
}

bool ExceedsReference(double cost, double reference_cost) {
  return reference_cost > 0 && cost > kMaxLagRatio * reference_cost;
}

// On equal hardware, larger or more concurrent rounds raise the latency but not the cost per byte,
// and smaller or fewer ones do the opposite. So no difference in the workload raises both.
bool HasSlowerRounds(const LagSample& sample, const LagSample& peer) {
  const RoundCost& cost = sample.round_cost;
  const RoundCost& reference = peer.round_cost;
  // Rounds that only wait at the devices do not delay the pings.
  const bool are_pings_delayed = HasDelayedPings(sample, peer);
  // Jobs that wait for the devices' disks or for a lookup open no round.
  if (cost.seconds_per_byte == 0) {
    return sample.has_running_jobs && are_pings_delayed &&
           sample.ping_delay >= kMaxUnloadedPingDelay;
  }
  // The peer is idle. Only a prompt's rounds are large enough to delay pings on a healthy link.
  if (reference.seconds_per_byte == 0) return are_pings_delayed && cost.bulk_latency_seconds == 0;
  if (!ExceedsReference(cost.seconds_per_byte, reference.seconds_per_byte)) return false;
  const auto latency = cost.interactive_latency_seconds > 0
                           ? &RoundCost::interactive_latency_seconds
                           : &RoundCost::bulk_latency_seconds;
  return reference.*latency > 0 ? ExceedsReference(cost.*latency, reference.*latency)
                                : are_pings_delayed;
}

std::optional<LagCause> FindLagBehindPeers(const LagSample& own, std::span<const LagSample> peers) {
  std::optional<LagCause> first_cause;
  for (const LagSample& peer : peers) {
    const std::optional<LagCause> cause = FindLagCause(own, peer);
    // Two coordinators that lag in different measures must not demote each other.
    if (!cause || FindLagCause(peer, own)) continue;
    first_cause = std::min(*cause, first_cause.value_or(*cause));
  }
  return first_cause;
}

std::optional<LagCause> FindStreamClosureCause(const DemotionInput& input) {
  std::vector<LagSample> peers = input.ready_peers;
  peers.insert(peers.end(), input.unready_peers.begin(), input.unready_peers.end());
  const std::optional<LagCause> cause = FindLagBehindPeers(input.own, peers);
  // A client may resume on any peer, so all of them must be clearly better. On an overloaded host,
  // which delays every coordinator, they are not.
  const bool is_starved = cause == LagCause::kLoop &&
                          input.own.recurring_stall_time > kRecurringStallTolerance &&
                          std::ranges::all_of(peers, [](const LagSample& peer) {
                            return peer.running_fraction >= kMaxLagRatio * kMinRunningFraction;
                          });
  return cause == LagCause::kReplica || is_starved ? cause : std::nullopt;
}

void ExtendHold(Demotion& demotion, TimePoint time) {
  if (time - demotion.end_time >= kHoldResetTime) demotion.hold_time = {};
  // A demotion that has outlasted its hold time, as during a partition, is no relapse.
  if ((!demotion.cause && time >= demotion.end_time) || demotion.hold_time == Duration())
    demotion.hold_time = std::clamp(3 * demotion.hold_time, kMinHoldTime, kMaxHoldTime);
  demotion.end_time = time + demotion.hold_time;
}

}  // namespace

uint32_t Demotion::GetRank() const {
  if (!cause) return 0;
  return has_recent_lag && cause != LagCause::kReplica ? 2 : 1;
}

std::optional<LagCause> FindLagCause(const LagSample& sample, const LagSample& reference) {
  if (sample.replica_delay >
      std::max(kReplicaDelayTolerance, kMaxLagRatio * reference.replica_delay)) {
    return LagCause::kReplica;
  }
  if (sample.running_fraction <
      std::min(kMinRunningFraction, reference.running_fraction / kMaxLagRatio)) {
    return LagCause::kLoop;
  }
  if (HasSlowerRounds(sample, reference)) return LagCause::kRounds;
  return std::nullopt;
}

Demotion UpdateDemotion(Demotion demotion, const DemotionInput& input) {
  demotion.stream_closure_cause = FindStreamClosureCause(input);
  demotion.is_cut_off =
      demotion.stream_closure_cause == LagCause::kReplica ||
      (!input.hears_majority && input.own.replica_delay >= kCoordinatorSilenceTimeout);
  LagSample own = input.own;
  if (input.is_leader_suspect) own.replica_delay = {};
  if (const std::optional<LagCause> cause = FindLagBehindPeers(own, input.ready_peers)) {
    if (!input.is_superseded) ExtendHold(demotion, input.time);
    demotion.cause = cause;
    demotion.has_recent_lag = true;
    demotion.lag_time = input.time;
    demotion.ready_peer_count = input.ready_peers.size();
    return demotion;
  }
  const bool has_delayed_pings = std::ranges::any_of(
      input.ready_peers, [&](const LagSample& peer) { return HasDelayedPings(own, peer); });
  demotion.has_recent_lag = has_delayed_pings || input.time - demotion.lag_time < kMinHoldTime;
  // Peers that are heard again after a partition excuse this replica's delay for a moment.
  const bool is_held =
      (input.time < demotion.end_time || own.replica_delay > kReplicaDelayTolerance) &&
      input.ready_peers.size() >= demotion.ready_peer_count;
  const bool may_remain = !input.ready_peers.empty() && !input.is_superseded;
  if (input.hears_majority && !(may_remain && (is_held || demotion.has_recent_lag))) {
    demotion.cause.reset();
    demotion.end_time = std::min(demotion.end_time, input.time);
  }
  return demotion;
}

std::string FormatLagSample(const LagSample& sample) {
  constexpr std::chrono::milliseconds kMillisecond(1);
  const RoundCost& cost = sample.round_cost;
  return fmt::format(
      "replica_ms={} running={:.2f} ns_per_byte={:.1f} interactive_ms={:.1f} bulk_ms={:.1f} "
      "ping_ms={}",
      sample.replica_delay / kMillisecond, sample.running_fraction, 1e9 * cost.seconds_per_byte,
      1e3 * cost.interactive_latency_seconds, 1e3 * cost.bulk_latency_seconds,
      sample.ping_delay / kMillisecond);
}

std::string DescribeDemotion(std::optional<LagCause> cause) {
  if (!cause) return {};
  // By LagCause.
  const std::array<std::string, 3> causes = {
      "its replica of the store has fallen behind the others; check its SD card and its cable",
      fmt::format("it has recently run less than {:g}% of the time", 100 * kMinRunningFraction),
      fmt::format("its rounds took over {} times as long as another's; check its cable and its "
                  "switch port",
                  kMaxLagRatio)};
  return "the coordinator is demoted, because " + causes.at(static_cast<size_t>(*cause));
}

}  // namespace codedlm::coordinator
