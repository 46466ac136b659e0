#include "coordinator/fleet/job_placement.h"

#include <gmock/gmock.h>

namespace codedlm::coordinator {
namespace {

using ::testing::AnyOf;
using ::testing::ElementsAre;
using ::testing::UnorderedElementsAre;

class JobPlacementTest : public ::testing::Test {
 protected:
  // Adds jobs that start with `prefix_length` copies of `prefix_token`.
  void AddJobs(int job_count, TokenId prefix_token, uint32_t prefix_length,
               uint32_t answer_length = 100) {
    for (int count = 0; count < job_count; ++count) {
      std::vector<TokenId> tokens(prefix_length, prefix_token);
      tokens.push_back(1000 + jobs_.size());
      jobs_.push_back({"", tokens, prefix_length + 1, {.max_token_count = answer_length}});
    }
  }
  void AddTargets(int target_count, uint64_t pending_token_count = 0) {
    for (int count = 0; count < target_count; ++count) {
      targets_.push_back({pending_token_count, 100, 8192, &histories_.emplace_back()});
    }
  }
  std::vector<std::optional<size_t>> PlanJobs() const {
    std::vector<const InferenceJob*> jobs;
    for (const InferenceJob& job : jobs_) jobs.push_back(&job);
    return PlanPlacement(jobs, targets_, namer_);
  }
  std::vector<int> CountJobsByTarget() const {
    std::vector<int> counts(targets_.size());
    for (const std::optional<size_t> target : PlanJobs()) ++counts[target.value()];
    return counts;
  }

  BlockNamer namer_;
  std::vector<InferenceJob> jobs_;
  std::deque<PromptHistory> histories_;
  std::vector<PlacementTarget> targets_;
};

TEST_F(JobPlacementTest, NoTargetComputesTwoLongPrefixes) {
  AddTargets(2);
  for (const TokenId prefix_token : {1, 1, 2, 2, 1, 2}) AddJobs(1, prefix_token, 1024);
  EXPECT_THAT(PlanJobs(), AnyOf(ElementsAre(0, 0, 1, 1, 0, 1), ElementsAre(1, 1, 0, 0, 1, 0)));
}

TEST_F(JobPlacementTest, OnePrefixIsComputedAgainOnIdleTargets) {
  AddTargets(3);
  AddJobs(9, 1, 1024);
  EXPECT_THAT(CountJobsByTarget(), ElementsAre(3, 3, 3));
}

TEST_F(JobPlacementTest, OneLongJobDoesNotPackTheOthersOntoOneTarget) {
  AddTargets(3);
  AddJobs(6, 1, 128);
  AddJobs(1, 2, 4000);
  EXPECT_THAT(CountJobsByTarget(), UnorderedElementsAre(1, 3, 3));
}

TEST_F(JobPlacementTest, CachedPrefixOutweighsOnlyALoadThatIsSmaller) {
  AddTargets(2);
  AddJobs(1, 1, 1024);
  histories_[1].AddPrompt(PromptNames(namer_, "", std::vector<TokenId>(512, 1)));
  targets_[1].pending_token_count = 500;
  EXPECT_THAT(PlanJobs(), ElementsAre(1));
  targets_[1].pending_token_count = 524;
  EXPECT_THAT(PlanJobs(), ElementsAre(0));
}

TEST_F(JobPlacementTest, PromptOfAnotherUserAttractsAJobOnlyWithinASharedPrefix) {
  const std::vector<TokenId> prefix(512, 1);
  AddTargets(2);
  AddJobs(1, 1, 1024);
  targets_[1].pending_token_count = 100;
  histories_[1].AddPrompt(PromptNames(namer_, "other user", prefix));
  EXPECT_THAT(PlanJobs(), ElementsAre(0));
  namer_ = BlockNamer({prefix});
  histories_[1].AddPrompt(PromptNames(namer_, "other user", prefix));
  EXPECT_THAT(PlanJobs(), ElementsAre(1));
}

TEST_F(JobPlacementTest, JobFollowsTheStationOfAnEarlierTurn) {
  AddTargets(2);
  AddJobs(1, 1, 1024);
  targets_[1].station_name = "south";
  targets_[1].pending_token_count = 400;
  EXPECT_THAT(PlanJobs(), ElementsAre(0));
  jobs_[0].cached_token_counts = {{"south", 1000}};
  EXPECT_THAT(PlanJobs(), ElementsAre(1));
}

TEST_F(JobPlacementTest, IdleSlowTargetGetsAJobOnlyWhenTheFastOneWouldBeSlower) {
  AddTargets(2);
  targets_[0].slowness = 2.1;
  AddJobs(9, 1, 0);  // A pass has 7 rows of overhead, and 2.1 * (7 + 1) is 16.8.
  EXPECT_THAT(CountJobsByTarget(), ElementsAre(0, 9));
  AddJobs(1, 1, 0);
  EXPECT_THAT(CountJobsByTarget(), ElementsAre(1, 9));
}

TEST_F(JobPlacementTest, JobWithoutRoomGetsNoTarget) {
  AddTargets(1, /*pending_token_count=*/uint64_t{1} << 40);
  targets_[0].free_job_count = 2;
  AddJobs(1, 1, 64, /*answer_length=*/9000);
  AddJobs(3, 1, 64);
  EXPECT_THAT(PlanJobs(), ElementsAre(std::nullopt, 0, 0, std::nullopt));
}

}  // namespace
}  // namespace codedlm::coordinator
