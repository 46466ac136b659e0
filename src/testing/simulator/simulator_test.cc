#include "testing/simulator/simulator.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <functional>
#include <numeric>
#include <set>
#include <thread>

namespace codedlm::testing {
namespace {

using namespace std::chrono_literals;

#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
constexpr uint64_t kSeedsPerProfile = 15;
#else
constexpr uint64_t kSeedsPerProfile = 170;
#endif

class SimulatorTest : public ::testing::Test {
 protected:
  SimulatorTest() { spdlog::set_level(spdlog::level::off); }

  // Each of `required_events` must occur, so that a profile cannot pass by doing nothing.
  void RunProfile(Profile profile, std::initializer_list<std::string_view> required_events) {
    std::vector<uint64_t> seeds;
    for (uint64_t index = 0; index < kSeedsPerProfile; ++index) {
      seeds.push_back(index * kProfileCount + static_cast<uint64_t>(profile));
    }
    RunSeeds(seeds, required_events);
  }

  void RunSeeds(const std::vector<uint64_t>& seeds,
                std::initializer_list<std::string_view> required_events) {
    SeedRangeResult result = simulator_.RunSeeds(seeds, GetAvailableCpuCount());
    for (const auto& [seed, violation] : result.violations) {
      ADD_FAILURE() << "codedlm-simulator --replay " << seed << ": " << violation;
    }
    for (const std::string_view event : required_events)
      EXPECT_GT(result.counts[event], 0) << event;
  }

  // Any change of the engine changes the order of a seed's events, so its scenario runs under
  // several orders.
  void RunEventOrders(uint64_t seed) const {
    Scenario scenario = GenerateScenario(seed);
    for (uint64_t count = 0; count <= kSeedsPerProfile / 16; ++count, ++scenario.seed)
      EXPECT_EQ(simulator_.RunScenario(scenario).violation, "") << seed << " as " << scenario.seed;
  }

  // Returns the first violation among up to `order_count` event orders of `scenario`.
  std::string FindViolationInEventOrders(Scenario scenario, uint64_t order_count) const {
    for (uint64_t count = 0; count < order_count; ++count, ++scenario.seed) {
      std::string violation = simulator_.RunScenario(scenario).violation;
      if (!violation.empty()) return violation;
    }
    return {};
  }

  const Simulator simulator_;
};

TEST_F(SimulatorTest, DeviceFaultsNeverStallAnswers) {
  RunProfile(Profile::kDeviceFaults, {"cache rounds", "repaired block shares", "evidence files",
                                      "merged rounds", "held replies", "partial inputs",
                                      "restarted inputs", "answer rounds with a prompt's row"});
}

TEST_F(SimulatorTest, RequestsCompleteWithinBudget) {
  RunProfile(Profile::kWithinBudget,
             {"resumed answers", "cached tokens", "slice tokens", "cancelled requests",
              "tokens cached for other users", "5-bit tokens"});
}

TEST_F(SimulatorTest, ArbitraryFaultsLoseNothing) {
  RunProfile(Profile::kBeyondBudget, {"resumed answers", "recomputed tokens", "paused requests"});
}

TEST_F(SimulatorTest, ColludersCannotForgeTokens) {
  RunProfile(Profile::kCollusion, {"wrong shares", "paused requests"});
}

TEST_F(SimulatorTest, ColludersCannotCorruptRepairs) {
  RunProfile(Profile::kRepairCollusion, {"wrong shares", "repaired block shares"});
}

TEST_F(SimulatorTest, PowerCutsAndFaultyDiskCachesChangeNoToken) {
  std::vector<uint64_t> seeds(kSeedsPerProfile);
  std::iota(seeds.begin(), seeds.end(), kFirstDiskCacheSeed);
  RunSeeds(seeds, {"read metadata files", "read share files", "recomputed tokens", "wrong shares"});
}

TEST_F(SimulatorTest, AttentionWindowsSurviveAllFaults) {
  std::vector<uint64_t> seeds(std::max<uint64_t>(kSeedsPerProfile / 2, 15));
  std::iota(seeds.begin(), seeds.end(), kFirstLayerDescriptionSeed);
  RunSeeds(seeds, {"resumed answers", "wrong shares"});
}

// Only one spare device is healthy. The further seeds vary the delays of the same scenario.
TEST_F(SimulatorTest, TwoSlowDevicesAndALiarDelayNoToken) {
  Scenario scenario = GenerateScenario(151'017'498);
  for (const uint64_t end_seed = scenario.seed + 5; scenario.seed < end_seed; ++scenario.seed)
    EXPECT_EQ(simulator_.RunScenario(scenario).violation, "") << scenario.seed;
}

TEST_F(SimulatorTest, LongOutageEndsInRefusal) {
  RunProfile(Profile::kLongOutage, {"paused requests", "refused requests"});
}

// The stalled requests move from owner to owner, which must not leave an idle one ready.
TEST_F(SimulatorTest, LongOutageIsReportedAsAPause) {
  for (uint64_t index = 0; index < std::max<uint64_t>(kSeedsPerProfile / 16, 2); ++index) {
    Scenario scenario =
        GenerateScenario(index * kProfileCount + static_cast<uint64_t>(Profile::kLongOutage));
    scenario.refusal_timeout = 30s;
    // Without a correct share, no liar is excluded, and every device stays ready.
    if (index % 2 == 0) {
      scenario.faults = {{.kind = FaultKind::kLie,
                          .targets = NodeMask{scenario.code.GetAllSlots()} << GetDeviceNode(0),
                          .config = {.lie = {.mode = LieMode::kRandomInRange, .probability = 1}}}};
    }
    EXPECT_EQ(simulator_.RunScenario(scenario).violation, "") << DescribeScenario(scenario);
  }
}

// In the middle of a prompt, all devices start to lie or to reboot. Its blocks are then lost, or
// its passes never end, although some rounds succeed and no owner needs to report a lasting pause.
TEST_F(SimulatorTest, PromptThatIsComputedAndLostRepeatedlyIsRefused) {
  Scenario scenario{
      .profile = Profile::kLongOutage,
      .code = *coding::Code::Create(6, 3, 1),
      .weight_bits = 8,
      .resident_block_count = 0,
      .device_block_count = 24,
      .max_jobs_per_owner = 32,
      .tuning = {.lanes = {.max_lane_count = 4, .min_lane_row_count = 1, .group_row_count = 1},
                 .max_pass_row_count = 16},
      .network = {.delay = {100us, 3ms}},
      .requests = {{.prompt = std::vector<TokenId>(480), .max_token_count = 5}}};
  std::iota(scenario.requests[0].prompt.begin(), scenario.requests[0].prompt.begin() + 100, 0);
  const NodeMask devices = NodeMask{scenario.code.GetAllSlots()} << GetDeviceNode(0);
  const auto run_seeds = [&] {
    uint64_t recomputed_count = 0;
    for (scenario.seed = 0; scenario.seed < 4; ++scenario.seed) {
      SimulationResult result = simulator_.RunScenario(scenario);
      EXPECT_EQ(result.violation, "") << DescribeScenario(scenario);
      EXPECT_EQ(result.counts["refused requests"], 1) << DescribeScenario(scenario);
      recomputed_count += result.counts["recomputed tokens"];
    }
    return recomputed_count;
  };
  scenario.faults = {{.start_time = 500ms,
                      .kind = FaultKind::kLie,
                      .targets = devices,
                      .config = {.lie = {.mode = LieMode::kSwapRows, .probability = 1}}}};
  run_seeds();
  scenario.faults[0].config.lie.scope = LieScope::kAttention;
  EXPECT_GT(run_seeds(), 0);

  scenario.faults.clear();
  scenario.tuning.max_pass_row_count = 4;
  for (Duration time{}; time < 60s; time += 1200ms) {
    scenario.faults.push_back(
        {.start_time = time, .duration = 1ms, .kind = FaultKind::kKill, .targets = devices});
  }
  run_seeds();
}

TEST_F(SimulatorTest, BitFlipsChangeNoTokenAndExcludeNoDevice) {
  std::vector<uint64_t> seeds(std::max<uint64_t>(2 * kSeedsPerProfile, 60));
  std::iota(seeds.begin(), seeds.end(), kFirstBitFlipSeed);
  RunSeeds(seeds, {"resident_block", "open_block", "block_metadata", "job", "check_keys"});
}

TEST_F(SimulatorTest, SickCoordinatorAddsAtMostThreeSecondsToATokenGap) {
  std::vector<uint64_t> seeds(kSeedsPerProfile / 3);
  std::iota(seeds.begin(), seeds.end(), kFirstSickCoordinatorSeed);
  // A coordinator that receives nothing offers a slice, ports that delay frames, and a lost commit.
  seeds.insert(seeds.end(),
               {5'001'000'648, 5'001'001'185, 5'001'001'874, 5'001'002'298, 5'001'002'596});
  RunSeeds(seeds, {"demotions", "resumed answers"});
}

// Slow devices and a slow store stand for an overloaded host.
class OverloadedStationTest : public SimulatorTest {
 protected:
  static Scenario MakeScenario(double device_stall_ms, Duration max_store_delay) {
    Scenario scenario{.profile = Profile::kSickCoordinator,
                      .code = *coding::Code::Create(4, 2, 1),
                      .device_block_count = kAmpleBlockCount,
                      .max_jobs_per_owner = 32,
                      .network = {.delay = {1ms, 3ms}},
                      .store = {.delay = {1ms, max_store_delay}}};
    // The checker distinguishes requests by their sampling parameters.
    for (uint64_t seed = 0; seed < 12; ++seed) {
      const auto token = static_cast<TokenId>(seed + 1);
      scenario.requests.push_back(
          {.prompt = {token, 2, 3}, .max_token_count = 12, .sampling = {.seed = seed}});
    }
    scenario.faults = {{.kind = FaultKind::kThrottle,
                        .targets = GetDeviceNodes(scenario),
                        .config = {.throttle = {.stall_probability = 1,
                                                .stall_min_ms = 0.8 * device_stall_ms,
                                                .stall_max_ms = device_stall_ms}}}};
    return scenario;
  }

  static NodeMask GetDeviceNodes(const Scenario& scenario) {
    return NodeMask{scenario.code.GetAllSlots()} << GetDeviceNode(0);
  }

  // Returns the first violation with a gap limit of 5 s after `add_fault`, among the seeds that
  // have no token gap above 2 s without it. The seeds also vary the fault's start time.
  std::string FindViolation(Scenario baseline,
                            const std::function<void(Duration, Scenario&)>& add_fault) const {
    baseline.max_client_token_gap = 2s;
    for (baseline.seed = 0; baseline.seed < 72; ++baseline.seed) {
      Scenario scenario = baseline;
      scenario.max_client_token_gap = 5s;
      add_fault(5s + 130ms * static_cast<int>(scenario.seed / 3 % 12), scenario);
      std::string violation = simulator_.RunScenario(scenario).violation;
      if (!violation.empty() && simulator_.RunScenario(baseline).violation.empty())
        return violation;
    }
    return {};
  }
};

TEST_F(OverloadedStationTest, KnownIssuePausedStoreMemberCausesATokenGapAboveFiveSeconds) {
  const std::string violation =
      FindViolation(MakeScenario(220, 100ms), [](Duration start_time, Scenario& scenario) {
        scenario.faults.push_back(
            {.start_time = start_time,
             .kind = FaultKind::kPauseStoreMember,
             .targets = NodeMask{1} << scenario.seed % kSimulatedCoordinatorCount});
      });
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(violation, ""), "ms for a token");
}

TEST_F(OverloadedStationTest, KnownIssueFlappingLinkCausesATokenGapAboveFiveSeconds) {
  const std::string violation =
      FindViolation(MakeScenario(170, 300ms), [](Duration start_time, Scenario& scenario) {
        for (Duration time = start_time; time < 30s; time += 1200ms) {
          scenario.faults.push_back({.start_time = time,
                                     .duration = 600ms,
                                     .kind = FaultKind::kPartition,
                                     .targets = 0b001,
                                     .peers = 0b110 | GetDeviceNodes(scenario)});
        }
      });
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(violation, ""), "ms for a token");
}

TEST_F(SimulatorTest, OwnerWithoutDevicesIsDemotedWhileItsPeersAreIdle) {
  Scenario scenario = GenerateScenario(20'000'010'356);
  ASSERT_EQ(scenario.profile, Profile::kSickCoordinator);
  scenario.requests = {{.prompt = {1, 2, 3}, .max_token_count = 300}};
  uint64_t demotion_count = 0;
  for (NodeId id = 0; id < kSimulatedCoordinatorCount; ++id) {
    scenario.faults = {{.start_time = 1s,
                        .duration = 5s,
                        .kind = FaultKind::kBlockOutgoing,
                        .targets = NodeMask{1} << id,
                        .peers = NodeMask{scenario.code.GetAllSlots()} << GetDeviceNode(0)}};
    SimulationResult result = simulator_.RunScenario(scenario);
    EXPECT_EQ(result.violation, "") << "coordinator " << id;
    demotion_count += result.counts["demotions"];
  }
  EXPECT_GT(demotion_count, 0);
}

TEST_F(SimulatorTest, DamagedCodeChangesNoTokenAndExcludesNoDevice) {
  std::vector<uint64_t> seeds(kSeedsPerProfile);
  std::iota(seeds.begin(), seeds.end(), kFirstCodeDamageSeed);
  RunSeeds(seeds, {"failed self-checks", "resumed answers", "recomputed tokens"});
}

TEST_F(SimulatorTest, StationOutlastsAttritionWithoutAnOperator) {
  // Few of these scenarios have a probation, so the sanitizer builds need more seeds than usual.
  constexpr uint64_t kSeedCount = std::max<uint64_t>(kSeedsPerProfile / 2, 30);
  std::vector<uint64_t> seeds;
  for (uint64_t seed = kFirstAttritionSeed; seeds.size() < kSeedCount; ++seed) {
    if (GenerateScenario(seed).profile == Profile::kAttrition) seeds.push_back(seed);
  }
  RunSeeds(seeds, {"re-encodings", "probations", "device takeovers"});
}

// The store's leader, if it is coordinator 1, hides the change of k from coordinator 0. Devices 2
// and 3 are then connected to one coordinator of each code.
TEST_F(SimulatorTest, CoordinatorWithoutTheStoreDoesNotBlockAReencoding) {
  Scenario scenario = GenerateScenario(20'000'000'699);
  ASSERT_EQ(scenario.profile, Profile::kAttrition);
  for (scenario.seed = 0; scenario.seed < 12; ++scenario.seed) {
    SimulationResult result = simulator_.RunScenario(scenario);
    EXPECT_EQ(result.violation, "") << "scenario.seed " << scenario.seed;
    EXPECT_GT(result.counts["re-encodings"], 0);
  }
}

// An answer moves to coordinator 2 just after its link to the devices has failed. It waits for
// their disks without a round.
TEST_F(SimulatorTest, NewOwnerWithABrokenLinkIsDemotedWithoutARound) {
  for (const uint64_t seed : {5'460'001'871ULL, 5'460'002'901ULL})
    EXPECT_EQ(simulator_.RunScenario(GenerateScenario(seed)).violation, "") << seed;
  RunEventOrders(20'460'000'433);
}

// The prompt's cached blocks evict each other, which must not extend its wait for them.
TEST_F(SimulatorTest, PromptRunsAlthoughItsBlocksNeverBecomeResidentTogether) {
  for (const uint64_t seed : {460'002'092ULL, 40'460'000'892ULL})
    EXPECT_EQ(simulator_.RunScenario(GenerateScenario(seed)).violation, "") << "seed " << seed;
}

// After a power cut, a quorum of the blocks' shares needs a device that withholds them.
TEST_F(SimulatorTest, RepairBesideAWithheldShareCausesNoRefusal) { RunEventOrders(20'460'001'919); }

// More than f devices lie so that some rounds succeed, but no answer advances.
TEST_F(SimulatorTest, RepeatedRecomputationsAreAPauseOfTheStation) {
  for (const uint64_t seed : {460'003'691ULL, 20'460'012'707ULL}) RunEventOrders(seed);
}

// After a power cut, the first recomputation of each request computes a few rows and stalls.
TEST_F(SimulatorTest, FirstRecomputationsDoNotDelayThePauseOfTheStation) {
  RunEventOrders(20'460'004'424);
}

// Seven of nine devices are excluded, and coordinator 1 is in quarantine.
TEST_F(SimulatorTest, QuarantineDoesNotHideThePauseOfTheStation) { RunEventOrders(40'460'001'982); }

TEST_F(SimulatorTest, RemediationLosesNothingUnderAnyOtherFault) {
  // Only about one seed in ten has a probation.
  std::vector<uint64_t> seeds(std::max<uint64_t>(kSeedsPerProfile, 60));
  std::iota(seeds.begin(), seeds.end(), kFirstAttritionSeed);
  RunSeeds(seeds, {"re-encodings", "probations", "device takeovers", "wrong shares", "demotions",
                   "merged rounds"});
}

TEST_F(SimulatorTest, AuditsFlagEveryWrongAnswerAndBlameNoHonestCoordinator) {
  std::vector<uint64_t> seeds(std::max<uint64_t>(kSeedsPerProfile, 30));
  std::iota(seeds.begin(), seeds.end(), kFirstAuditSeed);
  RunSeeds(seeds, {"passed audits", "failed audits", "passed corrections", "quarantines",
                   "separated caches"});
}

TEST_F(SimulatorTest, NothingDependsOnAFaultyBoardAfterItsQuarantineOrReplacement) {
  std::vector<uint64_t> seeds(std::max<uint64_t>(kSeedsPerProfile / 2, 30));
  std::iota(seeds.begin(), seeds.end(), kFirstRepairSeed);
  RunSeeds(seeds, {"quarantines", "repaired coordinators", "tokens after a detection"});
}

// Only k devices are honest, but a few rounds still finish, so the answers advance.
TEST_F(SimulatorTest, WithheldTokensDoNotHideAnOutage) {
  for (const uint64_t seed : {4'270'211'441ULL, 4'270'213'625ULL, 4'270'215'227ULL})
    RunEventOrders(seed);
}

// Device 1 loses its share of a block that no session uses, so the share is not repaired. A
// follow-up finds the block on k + f connected devices, of which one sends a malformed reply.
TEST_F(SimulatorTest, KnownIssueUnrepairedIdleBlockIsRecomputedWithinTheFaultBudget) {
  const std::string violation = FindViolationInEventOrders(GenerateScenario(270'416'094), 20);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(violation, ""), "tokens within the fault budget");
}

// The owner recomputes 150 rows and loses them again between two heartbeats. Its reported position
// does not decrease, so the progress clock credits each repetition like a first recomputation.
TEST_F(SimulatorTest, KnownIssueRowsLostBetweenHeartbeatsDelayThePauseReport) {
  Scenario scenario = GenerateScenario(7'270'416'365);
  // A longer refusal_timeout lets more event orders reach the 20 s of the pause check.
  scenario.refusal_timeout = 30s;
  const std::string violation = FindViolationInEventOrders(scenario, 40);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(violation, ""), "the station reports no pause");
}

TEST_F(SimulatorTest, SeedsReplayExactly) {
  const Simulator other_simulator;
  std::set<uint64_t> trace_hashes;
  for (uint64_t seed = 0; seed < 2 * kProfileCount; ++seed) {
    const SimulationResult first = simulator_.RunScenario(GenerateScenario(seed));
    // Another thread has another heap, which exposes any dependence on addresses.
    SimulationResult second;
    std::thread([&] { second = other_simulator.RunScenario(GenerateScenario(seed)); }).join();
    EXPECT_EQ(first.trace_hash, second.trace_hash) << "seed " << seed;
    EXPECT_EQ(first.counts, second.counts) << "seed " << seed;
    trace_hashes.insert(first.trace_hash);
  }
  EXPECT_EQ(trace_hashes.size(), 2 * kProfileCount);
}

TEST_F(SimulatorTest, ViolationReplaysExactly) {
  // Claims to be within the budget, but every device dies in the middle of an answer.
  Scenario scenario = GenerateScenario(0);
  scenario.requests = {{.prompt = {1, 2, 3}, .max_token_count = 400}};
  scenario.faults = {{.start_time = std::chrono::milliseconds(200),
                      .kind = FaultKind::kKill,
                      .targets = NodeMask{scenario.code.GetAllSlots()} << GetDeviceNode(0)}};
  const SimulationResult first = simulator_.RunScenario(scenario);
  const SimulationResult second = simulator_.RunScenario(scenario);
  EXPECT_THAT(first.violation, ::testing::HasSubstr("refused within the fault budget"));
  EXPECT_EQ(first.violation, second.violation);
  EXPECT_EQ(first.trace_hash, second.trace_hash);
}

}  // namespace
}  // namespace codedlm::testing
