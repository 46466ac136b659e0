#include "store/election_hold.h"

#include <gtest/gtest.h>

namespace codedlm::store {
namespace {

// One character per voter: leader or follower, in upper case if stalled, or '-' if out of contact.
// Returns '1' for each voter that is suspended.
std::string ListHolds(std::string_view roles, float leader_fraction = 0,
                      float follower_fraction = 0) {
  std::vector<proto::MemberState> states(roles.size());
  VoterStates voters(roles.size());
  for (size_t id = 0; id < roles.size(); ++id) {
    states[id].set_is_running(true);
    states[id].set_is_leader(roles[id] == 'l' || roles[id] == 'L');
    states[id].set_is_log_stalled(roles[id] == 'L' || roles[id] == 'F');
    states[id].set_log_stall_fraction(states[id].is_leader() ? leader_fraction : follower_fraction);
    if (roles[id] != '-') voters[id] = &states[id];
  }
  std::string holds;
  for (uint32_t id = 0; id < roles.size(); ++id) {
    holds += voters[id] != nullptr && ShouldHoldElection(voters, id) ? '1' : '0';
  }
  return holds;
}

TEST(ElectionHoldTest, SuspendsOnlyWhileAStallPreventsCommits) {
  EXPECT_EQ(ListHolds("lff"), "000");
  EXPECT_EQ(ListHolds("lFf"), "000");
  EXPECT_EQ(ListHolds("Lff"), "011");
  EXPECT_EQ(ListHolds("LFf"), "001");
  EXPECT_EQ(ListHolds("lFF"), "100");
  EXPECT_EQ(ListHolds("lF-"), "100");
  EXPECT_EQ(ListHolds("-ff"), "000");
  EXPECT_EQ(ListHolds("l--"), "000");
  EXPECT_EQ(ListHolds("Llf"), "000");  // The stalled leader has been replaced.
  EXPECT_EQ(ListHolds("L"), "0");
}

TEST(ElectionHoldTest, ForcesAnElectionAfterAFailedTransferOnlyIfTheOthersCanElect) {
  using std::chrono::milliseconds;
  proto::MemberState follower;
  follower.set_is_trusted(true);
  proto::MemberState leader = follower;
  leader.set_is_leader(true);
  const proto::MemberState successor = leader;
  const proto::MemberState untrusted;
  const VoterStates voters = {&leader, &follower, &follower};
  EXPECT_FALSE(ShouldForceElection(voters, 0, milliseconds(500), false));
  EXPECT_TRUE(ShouldForceElection(voters, 0, milliseconds(700), false));
  EXPECT_FALSE(ShouldForceElection(voters, 0, milliseconds(2700), true));
  EXPECT_FALSE(ShouldForceElection({&leader, &successor, &follower}, 0, milliseconds(700), true));
  EXPECT_FALSE(ShouldForceElection({&leader, &untrusted, &follower}, 0, milliseconds(700), false));
  EXPECT_FALSE(ShouldForceElection({&leader, nullptr, &follower}, 0, milliseconds(700), false));
  EXPECT_TRUE(ShouldForceElection({&leader, nullptr, &follower}, 0, milliseconds(700), true));
}

TEST(ElectionHoldTest, ReplacesALeaderOnlyIfTheOtherDisksAreBetter) {
  EXPECT_EQ(ListHolds("Lff", 0.5, 0.05), "000");
  EXPECT_EQ(ListHolds("Lff", 0.5, 0.25), "011");
  EXPECT_EQ(ListHolds("Lf-", 0.5, 0.05), "010");
}

TEST(ElectionHoldTest, ReportsNeitherShortSyncsNorAHungDisk) {
  LogStallDetector detector;
  TimePoint time;
  const auto add_sample = [&](const std::optional<LogPosition>& call) {
    return detector.AddSample(call, time += std::chrono::milliseconds(50));
  };
  for (int index = 0; index < 20; ++index) EXPECT_FALSE(add_sample(std::nullopt));
  for (uint64_t index = 0; index < 20; ++index)
    EXPECT_FALSE(add_sample(LogPosition{"0.wal", index / 2}));
  EXPECT_EQ(detector.GetStallFraction(), 0);
  for (int index = 0; index < 600; ++index)
    EXPECT_EQ(add_sample(LogPosition{"1.wal"}), index >= 3 && index < 40);
  EXPECT_GT(detector.GetStallFraction(), 0.5);
}

}  // namespace
}  // namespace codedlm::store
