#include "testing/store_simulator/store_simulator.h"

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "testing/store_simulator/history_checker.h"

namespace codedlm::testing {
namespace {

using ::testing::StartsWith;

#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
constexpr uint64_t kStoreSeedCount = 100;
#else
constexpr uint64_t kStoreSeedCount = 1500;
#endif

TEST(StoreSimulatorTest, RecoveryKeepsEveryAcknowledgedWrite) {
  spdlog::set_level(spdlog::level::off);
  StoreEventCounts event_counts;
  for (uint64_t seed = 0; seed < kStoreSeedCount; ++seed) {
    const StoreSimulationResult result = SimulateStore(seed);
    ASSERT_TRUE(result.violation.empty())
        << "codedlm-store-simulator --replay " << seed << ": " << result.violation;
    for (const auto& [name, count] : result.event_counts) event_counts[name] += count;
  }
  // The run cannot pass by doing nothing.
  for (const std::string_view name :
       {"acknowledged writes", "rolled-back disks", "truncated logs", "empty disks",
        "foreign disks", "cloned disks", "damaged markers", "databases with a hidden key",
        "unreadable databases", "learner starts", "forced clusters", "starts with one peer",
        "reads without a quorum"}) {
    EXPECT_GT(event_counts[name], 0) << name;
  }
}

// Two elections have one term number, and no member is verified, so no marker lists that term.
TEST(StoreSimulatorTest, ForkBetweenUnverifiedMembersPermitsAcceptLoss) {
  spdlog::set_level(spdlog::level::off);
  StoreSimulationResult result = SimulateStore(1'017'513);
  EXPECT_EQ(result.violation, "");
  EXPECT_EQ(result.event_counts["forks left to accept-loss"], 1)
      << "the seed no longer produces a fork; choose one that needs MemberSnapshot::has_dispute";
}

TEST(StoreSimulatorTest, SeedDeterminesTheRun) {
  spdlog::set_level(spdlog::level::off);
  for (uint64_t seed = 0; seed < 16; ++seed)
    EXPECT_EQ(SimulateStore(seed).trace_hash, SimulateStore(seed).trace_hash) << seed;
  EXPECT_NE(SimulateStore(0).trace_hash, SimulateStore(1).trace_hash);
}

// Each character of `keys` is the key of one revision, and a space is a missing key.
store::RangePage MakePage(std::string_view keys) {
  store::RangePage page{.revision = 1};
  for (const char key : keys) {
    ++page.revision;
    if (key != ' ') page.entries.push_back({std::string(1, key), "", page.revision});
  }
  return page;
}

TEST(HistoryCheckerTest, ReportsEachKindOfViolation) {
  // "ab" is acknowledged, and "abc" has been read.
  const auto check_read = [](std::string_view keys, bool allows_loss) {
    HistoryChecker checker;
    if (allows_loss) checker.AllowUnacknowledgedLoss();
    checker.RecordAcknowledgement(MakePage("ab"));
    for (const std::string_view read : {std::string_view("abc"), keys})
      checker.CheckContent(MakePage(read), checker.GetAcknowledgedRevision());
    return checker.GetViolation();
  };
  for (const std::string_view keys : {"ab", "abc", "abcd"}) EXPECT_EQ(check_read(keys, false), "");
  for (const std::string_view keys : {"a", "ax", " bc"})
    EXPECT_THAT(check_read(keys, true), StartsWith("lost write")) << keys;
  EXPECT_THAT(check_read("ab d", true), StartsWith("damage"));
  EXPECT_THAT(check_read("abx", false), StartsWith("two histories"));
  EXPECT_EQ(check_read("abx", true), "");

  HistoryChecker checker;
  for (const std::string_view keys : {"ab", "axc"}) checker.RecordAcknowledgement(MakePage(keys));
  EXPECT_THAT(checker.GetViolation(), StartsWith("two histories"));
}

}  // namespace
}  // namespace codedlm::testing
