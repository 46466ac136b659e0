#include "coordinator/control/heartbeats/demotion_rule.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>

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

bool ExceedsReference(double cost, double reference_cost) {
  return reference_cost > 0 && cost > kMaxLagRatio * reference_cost;
}

// On equal hardware, larger or more concurrent rounds raise the latency but not the cost per byte,
// and smaller or fewer ones do the opposite. So no difference in the workload raises both.
bool HasSlowerRounds(const LagSample& sample, const LagSample& peer) {
  const RoundCost& cost = sample.round_cost;
  const RoundCost& reference = peer.round_cost;
  // Rounds that only wait at the devices do not delay the pings.
  const bool are_pings_delayed =
      sample.ping_delay > std::max(kMaxPingDelay, kMaxLagRatio * peer.ping_delay);
  // The peer is idle. Only a prompt's rounds are large enough to delay pings on a healthy link.
  if (reference.seconds_per_byte == 0)
    return are_pings_delayed && cost.seconds_per_byte > 0 && cost.bulk_latency_seconds == 0;
  if (!ExceedsReference(cost.seconds_per_byte, reference.seconds_per_byte)) return false;
  const auto latency = cost.interactive_latency_seconds > 0
                           ? &RoundCost::interactive_latency_seconds
                           : &RoundCost::bulk_latency_seconds;
  return reference.*latency > 0 ? ExceedsReference(cost.*latency, reference.*latency)
                                : are_pings_delayed;
}

std::optional<LagCause> FindLagBehindPeers(const DemotionInput& input) {
  LagSample own = input.own;
  if (input.has_recent_takeovers) {
    own.round_cost.interactive_latency_seconds /= kMaxLagRatio;
    own.round_cost.bulk_latency_seconds /= kMaxLagRatio;
  }
  std::optional<LagCause> first_cause;
  for (const LagSample& peer : input.ready_peers) {
    const std::optional<LagCause> cause = FindLagCause(own, peer);
    // Two coordinators that lag in different measures must not demote each other.
    if (!cause || FindLagCause(peer, input.own)) continue;
    first_cause = std::min(*cause, first_cause.value_or(*cause));
  }
  return first_cause;
}

// A client may resume on any ready peer, so all of them must be clearly better. On an overloaded
// host, which delays every coordinator, they are not.
bool IsStarvedAlone(const DemotionInput& input) {
  return input.own.recurring_stall_time > kRecurringStallTolerance &&
         std::ranges::all_of(input.ready_peers, [](const LagSample& peer) {
           return peer.running_fraction >= kMaxLagRatio * kMinRunningFraction;
         });
}

void ExtendHold(Demotion& demotion, TimePoint time) {
  if (time - demotion.end_time >= kHoldResetTime) demotion.hold_time = {};
  if (time >= demotion.end_time || demotion.hold_time == Duration())
    demotion.hold_time = std::clamp(3 * demotion.hold_time, kMinHoldTime, kMaxHoldTime);
  demotion.end_time = time + demotion.hold_time;
}

}  // namespace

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
  const std::optional<LagCause> cause = FindLagBehindPeers(input);
  demotion.is_cut_off =
      cause == LagCause::kReplica ||
      (!input.hears_majority && input.own.replica_delay >= kCoordinatorSilenceTimeout);
  demotion.is_starved = cause == LagCause::kLoop && IsStarvedAlone(input);
  const bool has_recovered =
      input.time >= demotion.end_time && input.own.ping_delay <= kMaxPingDelay;
  if (cause) {
    if (demotion.cause != LagCause::kReplica) demotion.cause = cause;
    if (cause != LagCause::kReplica || !input.is_leader_suspect) ExtendHold(demotion, input.time);
  } else if (input.hears_majority && (has_recovered || input.ready_peers.empty())) {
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

std::string DescribeDemotion(const Demotion& demotion) {
  if (!demotion.cause) return {};
  // By LagCause.
  const std::array<std::string, 3> causes = {
      "its replica of the store has fallen behind the others; check its SD card and its cable",
      fmt::format("it has recently run less than {:g}% of the time", 100 * kMinRunningFraction),
      fmt::format("its rounds took over {} times as long as another's; check its cable and its "
                  "switch port",
                  kMaxLagRatio)};
  return "the coordinator is demoted, because " + causes.at(static_cast<size_t>(*demotion.cause));
}

}  // namespace codedlm::coordinator
