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
};

enum class LagCause { kReplica, kLoop, kRounds };

struct DemotionInput {
  TimePoint time;
  LagSample own;
  // For each other coordinator that is ready, its worst sample of the last 0.7 s. A fault of the
  // whole station thus excuses those that recover from it last.
  std::vector<LagSample> ready_peers;
  bool hears_majority = true;  // Of the store's voters.
  // Whether the store's leader is a peer that is not ready, or no follower is among `ready_peers`.
  // The leader's link may then be what delays this replica, so that delay starts no hold time.
  bool is_leader_suspect = false;
  // Whether a peer has just ceased to be ready. Its answers then slow this coordinator's rounds,
  // and have no current standby, so another move would recompute their open blocks.
  bool has_recent_takeovers = false;
};

struct Demotion {
  // Set while the coordinator is demoted: it then owns no request, and has no other duty.
  std::optional<LagCause> cause;
  // Whether it also serves no stream. Streams depend only on the replica and the control loop, and
  // not every client can resume one, so slow rounds and a pause that has ended leave them open.
  bool ClosesStreams() const { return cause == LagCause::kReplica || is_starved; }
  // Whether its control loop is stalling repeatedly right now, while that of no ready peer is.
  bool is_starved = false;
  // Whether the others are, or must be assumed to be, committing without this replica right now.
  bool is_cut_off = false;
  TimePoint end_time;    // Of the current or the last hold time.
  Duration hold_time{};  // From the last lagging sample until `end_time`.
};

// Returns the first measure in which `sample` exceeds both its tolerance and three times the value
// of `reference`.
std::optional<LagCause> FindLagCause(const LagSample& sample, const LagSample& reference);

// The demotion rule: a coordinator that lags behind a ready peer is demoted at once, until it has
// not lagged for a hold time that triples with each relapse, and its pings are answered promptly.
// Without a ready peer it is reinstated.
Demotion UpdateDemotion(Demotion demotion, const DemotionInput& input);

// Returns the values of `sample`, for the process log.
std::string FormatLagSample(const LagSample& sample);

// Returns the reason that operators see; empty unless the coordinator is demoted.
std::string DescribeDemotion(const Demotion& demotion);

}  // namespace codedlm::coordinator
