#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/event_loop.h"

namespace codedlm::coordinator {

// The cost of a coordinator's foreground rounds in a recent window. 0 stands for no measurement.
struct RoundCost {
  // The time in which at least one round was open, divided by the bytes of the rounds' results.
  double seconds_per_byte = 0;
  // Mean latencies. Devices prefer interactive rounds to bulk rounds, so the two differ.
  double interactive_latency_seconds = 0;
  double bulk_latency_seconds = 0;
};

// How well one coordinator makes progress.
struct LagSample {
  Duration replica_delay{};     // See Mirror::GetConfirmationDelay.
  double running_fraction = 1;  // Of the control loop.
  RoundCost round_cost;
  // Of the median device. Alone it demotes nobody, because large rounds raise it.
  Duration ping_delay{};
  // The sum of the control loop's recent stalls except the longest, so 0 after a single pause.
  // Heartbeats omit it.
  Duration recurring_stall_time{};
  bool has_running_jobs = false;  // Heartbeats omit it.
};

enum class LagCause { kReplica, kLoop, kRounds };

struct DemotionInput {
  TimePoint time;
  LagSample own;
  // For each other coordinator that is ready, its worst sample of the last 0.7 s. A fault of the
  // whole station thus excuses those that recover from it last.
  std::vector<LagSample> ready_peers;
  // The same for those that are paused or impaired, but have the store and serve clients.
  std::vector<LagSample> unready_peers;
  bool hears_majority = true;  // Of the store's voters.
  // Whether the store's leader is a peer that is not ready, or no follower is among `ready_peers`.
  // The leader's link may then be what delays this replica, so that delay demotes nobody.
  bool is_leader_suspect = false;
  // Whether this coordinator reports a demotion that is not in effect. It then has no hold time.
  bool is_superseded = false;
};

struct Demotion {
  // Returns 0 without a `cause`, 2 with `has_recent_lag`, and otherwise 1. Of several demotions,
  // only one of the highest rank takes effect. A replica's lag has rank 1, because its cause may be
  // a sick leader, whose own demotion must not wait for it.
  uint32_t GetRank() const;

  // Set while the coordinator reports a demotion. While that is in effect, it owns no request and
  // has no other duty.
  std::optional<LagCause> cause;
  // Set while it serves no stream: its replica lags behind a peer right now, or its control loop is
  // stalling repeatedly while that of no peer is. Not every client can resume a stream, so slow
  // rounds and the hold time leave the streams open.
  std::optional<LagCause> stream_closure_cause;
  // Whether the others are, or must be assumed to be, committing without this replica right now.
  bool is_cut_off = false;
  // Whether it has lagged within the minimum hold time, or its pings are still delayed.
  bool has_recent_lag = false;
  TimePoint lag_time;           // Of the last lagging sample.
  size_t ready_peer_count = 0;  // At `lag_time`.
  TimePoint end_time;           // Of the current or the last hold time.
  Duration hold_time{};         // From `lag_time` until `end_time`, unless it ends early.
};

// Returns the first measure in which `sample` exceeds both its tolerance and three times the value
// of `reference`.
std::optional<LagCause> FindLagCause(const LagSample& sample, const LagSample& reference);

// The demotion rule: a coordinator that lags behind a ready peer reports a demotion at once, until
// it has not lagged for a hold time that triples with each relapse, and its pings are not delayed.
// The hold time ends early if a peer ceases to be ready. Without a ready peer it is reinstated.
Demotion UpdateDemotion(Demotion demotion, const DemotionInput& input);

// Returns the values of `sample`, for the process log.
std::string FormatLagSample(const LagSample& sample);

// Returns the reason that operators see; empty without a `cause`.
std::string DescribeDemotion(std::optional<LagCause> cause);

}  // namespace codedlm::coordinator
