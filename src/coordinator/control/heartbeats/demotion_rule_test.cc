#include "coordinator/control/heartbeats/demotion_rule.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <utility>

#include "base/random.h"

namespace codedlm::coordinator {
namespace {

using namespace std::chrono_literals;

constexpr Duration kTickPeriod = 100ms;
constexpr LagSample kHealthySample{.replica_delay = 5ms, .round_cost = {1e-8, 0.004, 0.05}};
constexpr LagSample kStaleSample{.replica_delay = 1800ms, .round_cost = kHealthySample.round_cost};
constexpr LagSample kStarvedSample{.running_fraction = 0.2};
constexpr LagSample kStallingSample{.running_fraction = 0.2, .recurring_stall_time = 600ms};
constexpr LagSample kSlowSample{.round_cost = {4e-8, 0.016, 0.2}};

class DemotionRuleTest : public ::testing::Test {
 protected:
  void ApplySample(const LagSample& sample) {
    input_.time += kTickPeriod;
    input_.own = sample;
    demotion_ = UpdateDemotion(demotion_, input_);
  }

  Duration MeasureHoldTime() {
    const TimePoint start_time = input_.time;
    while (demotion_.cause && input_.time - start_time < 1h) ApplySample(kHealthySample);
    return input_.time - start_time;
  }

  DemotionInput input_{.time = TimePoint(1h), .ready_peers = {kHealthySample, kHealthySample}};
  Demotion demotion_;
};

TEST(FindLagCauseTest, NamesTheMeasureThatLags) {
  EXPECT_EQ(FindLagCause(kHealthySample, kHealthySample), std::nullopt);
  EXPECT_EQ(FindLagCause(kStaleSample, kHealthySample), LagCause::kReplica);
  EXPECT_EQ(FindLagCause(kStarvedSample, kHealthySample), LagCause::kLoop);
  EXPECT_EQ(FindLagCause(kSlowSample, kHealthySample), LagCause::kRounds);
}

TEST(FindLagCauseTest, ToleratesADiskStallAndShortStallsOfTheLoop) {
  EXPECT_EQ(FindLagCause({.replica_delay = 1600ms, .running_fraction = 0.3}, kHealthySample),
            std::nullopt);
}

TEST(FindLagCauseTest, IgnoresALagThatThePeerShares) {
  EXPECT_EQ(FindLagCause({.replica_delay = 5s}, {.replica_delay = 2s}), std::nullopt);
  EXPECT_EQ(FindLagCause({.running_fraction = 0.1}, {.running_fraction = 0.25}), std::nullopt);
  EXPECT_EQ(FindLagCause(kSlowSample, {.round_cost = {2e-8, 0.008, 0.1}}), std::nullopt);
}

TEST(FindLagCauseTest, IgnoresADifferenceOfTheWorkload) {
  // Larger rounds, smaller rounds, and prompts that wait for the peer's answers.
  EXPECT_EQ(FindLagCause({.round_cost = {1e-8, 0.1, 0}}, kHealthySample), std::nullopt);
  EXPECT_EQ(FindLagCause({.round_cost = {1e-6, 0.004, 0}}, kHealthySample), std::nullopt);
  EXPECT_EQ(FindLagCause({.round_cost = {1e-6, 0, 1}}, {.round_cost = {1e-8, 0.004, 0}}),
            std::nullopt);
  EXPECT_EQ(FindLagCause(kSlowSample, /*reference=*/{}), std::nullopt);
  EXPECT_EQ(FindLagCause({.round_cost = {1e-7, 0, 1}}, kHealthySample), LagCause::kRounds);
}

TEST(FindLagCauseTest, DelayedPingsShowTheSlowPortOfTheOnlyOwnerWithAPrompt) {
  const LagSample answering_peer{.round_cost = {1e-8, 0.004, 0}};
  EXPECT_EQ(FindLagCause({.round_cost = {1e-7, 0, 1}, .ping_delay = 300ms}, answering_peer),
            LagCause::kRounds);
  // Large rounds that fill a healthy link.
  EXPECT_EQ(FindLagCause({.round_cost = {1e-8, 0, 1}, .ping_delay = 300ms}, answering_peer),
            std::nullopt);
}

TEST(FindLagCauseTest, DelayedPingsShowTheSlowPortOfTheOnlyOwnerWithAnswers) {
  const LagSample answering{.round_cost = {1e-6, 0.5, 0}, .ping_delay = 500ms};
  EXPECT_EQ(FindLagCause(answering, /*reference=*/{}), LagCause::kRounds);
  // Slow devices, and a lone prompt that fills a healthy link.
  EXPECT_EQ(FindLagCause(answering, {.ping_delay = 400ms}), std::nullopt);
  EXPECT_EQ(FindLagCause({.round_cost = {1e-8, 0.5, 1}, .ping_delay = 500ms}, {}), std::nullopt);
}

TEST_F(DemotionRuleTest, HoldTimeTriplesWithEachRelapseAndResetsAfterAHealthyPeriod) {
  for (const Duration expected : {3s, 9s, 27s, 81s, 243s, 300s, 300s}) {
    ApplySample(kSlowSample);
    ApplySample(kSlowSample);
    EXPECT_EQ(MeasureHoldTime(), expected);
  }
  input_.time += 30s;
  ApplySample(kSlowSample);
  EXPECT_EQ(MeasureHoldTime(), 3s);
}

// The rounds are slow before the peers count as silent. After the partition, `heard_count` peers
// are heard first, and then the rounds that were open throughout it finish.
TEST_F(DemotionRuleTest, KnownIssuePeersThatReturnOneByOneTripleTheHoldTime) {
  const auto measure_hold_time = [&](size_t heard_count) {
    demotion_ = {};
    ApplySample(kSlowSample);
    input_.ready_peers.clear();
    input_.hears_majority = false;
    for (int tick = 0; tick < 50; ++tick) ApplySample(kSlowSample);
    input_.hears_majority = true;
    // As in CoordinatorMonitor, a peer that has just returned excuses the replica's delay.
    const LagSample stale_sample{.replica_delay = 6s, .round_cost = kHealthySample.round_cost};
    input_.ready_peers.assign(heard_count, stale_sample);
    ApplySample(stale_sample);
    input_.ready_peers.assign(2, kHealthySample);
    ApplySample(kSlowSample);
    return MeasureHoldTime();
  };
  EXPECT_EQ(measure_hold_time(2), 3s);
  const Duration hold_time = measure_hold_time(1);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(hold_time / 1s, 3), "Which is: 9");
}

TEST_F(DemotionRuleTest, HoldTimeEndsWhenAPeerCeasesToBeReady) {
  for (int relapse_count = 0; relapse_count < 3; ++relapse_count) {
    ApplySample(kSlowSample);
    MeasureHoldTime();
  }
  ApplySample(kSlowSample);
  input_.ready_peers = {kHealthySample};
  EXPECT_EQ(MeasureHoldTime(), 3s);
  // A relapse beside the remaining peer is held in full.
  ApplySample(kSlowSample);
  EXPECT_EQ(MeasureHoldTime(), 243s);
}

TEST_F(DemotionRuleTest, SupersededDemotionHasNoHoldTime) {
  ApplySample(kSlowSample);
  input_.is_superseded = true;
  ApplySample(kSlowSample);
  EXPECT_EQ(MeasureHoldTime(), kTickPeriod);
}

TEST_F(DemotionRuleTest, RecentLagOutranksAHoldTimeAndALagOfTheReplica) {
  EXPECT_EQ(demotion_.GetRank(), 0);
  ApplySample(kStaleSample);
  EXPECT_EQ(demotion_.GetRank(), 1);
  MeasureHoldTime();
  ApplySample(kSlowSample);
  EXPECT_EQ(demotion_.GetRank(), 2);
  for (int count = 0; count < 30; ++count) ApplySample(kHealthySample);
  EXPECT_EQ(demotion_.GetRank(), 1);
}

TEST_F(DemotionRuleTest, LaggingReplicaClosesTheStreamsOnlyWhileItLags) {
  ApplySample(kSlowSample);
  EXPECT_FALSE(demotion_.stream_closure_cause);
  ApplySample(kStaleSample);
  EXPECT_TRUE(demotion_.is_cut_off);
  EXPECT_TRUE(demotion_.stream_closure_cause);
  ApplySample(kHealthySample);
  EXPECT_FALSE(demotion_.is_cut_off);
  EXPECT_FALSE(demotion_.stream_closure_cause);
  EXPECT_EQ(demotion_.cause, LagCause::kReplica);
}

TEST_F(DemotionRuleTest, UnreadyPeerWithTheStoreClosesStreamsButDemotesNobody) {
  input_.unready_peers = std::exchange(input_.ready_peers, {});
  for (const LagSample& sample : {kStaleSample, kStallingSample}) {
    ApplySample(sample);
    EXPECT_TRUE(demotion_.stream_closure_cause);
    EXPECT_EQ(demotion_.cause, std::nullopt);
  }
}

TEST_F(DemotionRuleTest, LoopClosesTheStreamsOnlyWhileItsStallsRecur) {
  ApplySample(kStarvedSample);
  EXPECT_EQ(demotion_.cause, LagCause::kLoop);
  EXPECT_FALSE(demotion_.stream_closure_cause);
  ApplySample(kStallingSample);
  EXPECT_TRUE(demotion_.stream_closure_cause);
  EXPECT_FALSE(demotion_.is_cut_off);
  ApplySample({.running_fraction = 0.3, .recurring_stall_time = 2s});
  EXPECT_EQ(demotion_.cause, LagCause::kLoop);
  EXPECT_FALSE(demotion_.stream_closure_cause);
}

TEST_F(DemotionRuleTest, StallingLoopClosesNoStreamWhileAReadyPeerStallsToo) {
  input_.ready_peers = {kHealthySample, {.running_fraction = 0.7}};
  ApplySample(kStallingSample);
  EXPECT_EQ(demotion_.cause, LagCause::kLoop);
  EXPECT_FALSE(demotion_.stream_closure_cause);
  input_.ready_peers.clear();
  ApplySample(kStallingSample);
  EXPECT_FALSE(demotion_.stream_closure_cause);
}

TEST_F(DemotionRuleTest, ReplicaBehindASuspectLeaderIsCutOffButNotDemoted) {
  input_.is_leader_suspect = true;
  ApplySample(kStaleSample);
  EXPECT_TRUE(demotion_.stream_closure_cause);
  EXPECT_TRUE(demotion_.is_cut_off);
  EXPECT_EQ(demotion_.cause, std::nullopt);
  ApplySample(kSlowSample);
  ApplySample(kStaleSample);
  ApplySample(kHealthySample);
  EXPECT_FALSE(demotion_.stream_closure_cause);
  EXPECT_EQ(MeasureHoldTime(), 3s - 2 * kTickPeriod);
}

TEST_F(DemotionRuleTest, PingsThatAreDelayedForAllPreventNoReinstatement) {
  ApplySample(kSlowSample);
  const LagSample delayed_sample{.ping_delay = 1s};
  input_.ready_peers = {delayed_sample, delayed_sample};
  for (int count = 0; count < 30; ++count) ApplySample(delayed_sample);
  EXPECT_EQ(demotion_.cause, std::nullopt);
}

TEST(FindLagCauseTest, UnansweredPingsShowTheBrokenLinkOfAnOwnerWithoutRounds) {
  const LagSample waiting{.ping_delay = 1s, .has_running_jobs = true};
  EXPECT_EQ(FindLagCause(waiting, kHealthySample), LagCause::kRounds);
  EXPECT_EQ(FindLagCause(waiting, {.ping_delay = 900ms}), std::nullopt);
  EXPECT_EQ(FindLagCause({.ping_delay = 900ms, .has_running_jobs = true}, {}), std::nullopt);
}

TEST_F(DemotionRuleTest, DelayedPingsPreventAReinstatementButDemoteNobody) {
  const LagSample delayed_sample{.ping_delay = 1s};
  ApplySample(delayed_sample);
  EXPECT_EQ(demotion_.cause, std::nullopt);
  ApplySample(kSlowSample);
  for (int count = 0; count < 100; ++count) ApplySample(delayed_sample);
  EXPECT_EQ(demotion_.cause, LagCause::kRounds);
  EXPECT_EQ(MeasureHoldTime(), kTickPeriod);
}

TEST_F(DemotionRuleTest, OneHealthyPeerSufficesBesideASecondSickOne) {
  input_.ready_peers = {kSlowSample, kHealthySample};
  ApplySample(kSlowSample);
  EXPECT_EQ(demotion_.cause, LagCause::kRounds);
}

TEST_F(DemotionRuleTest, PeerThatLagsInAnotherMeasureDemotesNobody) {
  input_.ready_peers = {{.running_fraction = 0.1, .round_cost = kHealthySample.round_cost}};
  ApplySample(kSlowSample);
  EXPECT_EQ(demotion_.cause, std::nullopt);
}

TEST_F(DemotionRuleTest, CoordinatorWithoutAReadyPeerIsReinstatedAndNotDemoted) {
  ApplySample(kStaleSample);
  input_.ready_peers.clear();
  for (const LagSample& sample : {kStaleSample, kStarvedSample, kSlowSample}) {
    ApplySample(sample);
    EXPECT_EQ(demotion_.cause, std::nullopt);
    EXPECT_FALSE(demotion_.is_cut_off);
  }
}

TEST_F(DemotionRuleTest, SilentMajorityCutsOffWithoutStartingOrEndingADemotion) {
  const DemotionInput isolated{
      .time = input_.time + 1h, .own = {.replica_delay = 1s}, .hears_majority = false};
  EXPECT_TRUE(UpdateDemotion({}, isolated).is_cut_off);
  EXPECT_EQ(UpdateDemotion({}, isolated).cause, std::nullopt);
  EXPECT_FALSE(UpdateDemotion({}, {.hears_majority = false}).is_cut_off);
  ApplySample(kStaleSample);
  EXPECT_EQ(UpdateDemotion(demotion_, isolated).cause, LagCause::kReplica);
}

// Each coordinator sees the others' previous heartbeats, so all can be demoted in one tick.
TEST_F(DemotionRuleTest, NoSequenceOfSamplesKeepsAllCoordinatorsDemoted) {
  constexpr std::array kSamples = {kHealthySample, kStaleSample, kStarvedSample, kSlowSample};
  SplitMix64 random(1);
  int demoted_tick_count = 0;
  for (const size_t coordinator_count : {1, 2, 3, 5}) {
    std::vector<std::pair<Demotion, LagSample>> heartbeats(coordinator_count);
    const auto is_demoted = [](const auto& heartbeat) { return heartbeat.first.cause.has_value(); };
    for (int tick = 0; tick < 5000; ++tick) {
      const auto previous = heartbeats;
      for (size_t id = 0; id < coordinator_count; ++id) {
        DemotionInput input{.time = input_.time + tick * kTickPeriod,
                            .own = kSamples.at(random.DrawBelow(kSamples.size()))};
        for (size_t peer_id = 0; peer_id < coordinator_count; ++peer_id) {
          if (peer_id != id && !is_demoted(previous[peer_id]))
            input.ready_peers.push_back(previous[peer_id].second);
        }
        heartbeats[id] = {UpdateDemotion(previous[id].first, input), input.own};
      }
      demoted_tick_count += std::ranges::any_of(heartbeats, is_demoted) ? 1 : 0;
      ASSERT_FALSE(std::ranges::all_of(previous, is_demoted) &&
                   std::ranges::all_of(heartbeats, is_demoted));
    }
  }
  EXPECT_GT(demoted_tick_count, 0);
}

}  // namespace
}  // namespace codedlm::coordinator
