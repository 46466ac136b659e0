#include <gmock/gmock.h>

#include "coordinator/engine/engine_fixture.h"

namespace codedlm::coordinator {
namespace {

using namespace std::chrono_literals;
using ::testing::ElementsAre;
using ::testing::IsEmpty;

// A station on one switch, whose model has the wavefront, and whose passes take about 0.1 s.
class EngineMergingTest : public EngineFixture {
 protected:
  struct Request {
    uint32_t owner = 0;
    TimePoint time;
    proto::RoundRequest message;
  };

  EngineMergingTest() : EngineFixture(4) {
    model_ = wavefront_model_.GetModel();
    tuning_.rounds = {.min_tile_weight_count = 0, .min_group_value_count = 1500};
    tuning_.spreads_prompts = false;
    network_.SetOptions({.delay = {300us, 400us}});
  }

  static model::ModelConfig MakeWavefrontConfig(uint32_t layer_count = 24) {
    model::ModelConfig config = *model::GetPresetConfig("tiny");
    config.layer_count = layer_count;
    config.weight_bits = 5;
    config.matrix_precisions.assign(config.GetMatrixCount(), {5, 40});
    return config;
  }

  // Records the weight requests that slot 0 is sent.
  void StartRecordedStation() {
    StartStation();
    for (auto& [id, node] : engines_) {
      node->filter.should_drop = [this, owner = id](uint32_t slot, const Frame& frame) {
        proto::CoordinatorMessage message;
        if (slot == 0 && message.ParseFromString(frame.header) && message.round().has_weights())
          requests_.push_back({owner, scheduler_.GetTime(), message.round()});
        return false;
      };
    }
  }

  // Starts 5 answers on each owner, a third of a pass apart.
  void StartAnswers(uint32_t token_count) {
    for (uint32_t owner = 0; owner < kEngineCount; ++owner) {
      for (uint32_t index = 0; index < 5; ++index)
        StartJob(owner, fmt::format("{}.{}", owner, index), MakePrompt(jobs_.size(), 1),
                 token_count);
      scheduler_.RunFor(35ms);
    }
  }

  // Returns the largest time between the next `token_count` tokens of an answer.
  Duration MeasureLargestGap(const std::string& id, size_t token_count) {
    Duration gap{};
    for (size_t index = 0; index < token_count; ++index) {
      const TimePoint time = scheduler_.GetTime();
      WaitForTokens(id, answers_[id].size() + 1);
      gap = std::max(gap, scheduler_.GetTime() - time);
    }
    return gap;
  }

  // Waits for a few passes, and expects that all owners have sent the same rounds at the same time.
  void ExpectMergedPasses() {
    requests_.clear();
    MeasureLargestGap("0.0", 2);
    std::erase_if(requests_, [](const Request& request) {
      return request.message.weights().matrix_index() != 50 ||
             request.message.first_input_part() > 0;
    });
    std::ranges::stable_sort(requests_, {},
                             [](const Request& request) { return request.message.merged_lane(); });
    ASSERT_EQ(requests_.size(), 2 * 2 * kEngineCount);
    for (size_t index = 0; index < requests_.size(); ++index) {
      const Request& first = requests_[index / kEngineCount * kEngineCount];
      EXPECT_EQ(requests_[index].message.merged_lane(), 1 + index / (2 * kEngineCount));
      EXPECT_LT(requests_[index].time - first.time, 2ms);
      EXPECT_TRUE(
          std::ranges::equal(requests_[index].message.share_tiles(), first.message.share_tiles()));
    }
  }

  const model::GeneratedModel wavefront_model_{MakeWavefrontConfig()};
  std::optional<model::GeneratedModel> deep_model_;
  std::vector<Request> requests_;
};

TEST_F(EngineMergingTest, OwnersFallIntoStepAndAskForTheSameTiles) {
  StartRecordedStation();
  StartAnswers(14);
  WaitForTokens("0.0", 9);
  ExpectMergedPasses();
  ExpectReferenceAnswers();
  EXPECT_THAT(accused_slots_, IsEmpty());
}

TEST_F(EngineMergingTest, AnswersArePacedTogetherWhileOtherUsersWaitForPrompts) {
  model_ = deep_model_.emplace(MakeWavefrontConfig(48)).GetModel();
  tuning_.max_pass_row_count = 2;
  StartStation();
  for (uint32_t owner = 0; owner < kEngineCount; ++owner) {
    const std::string id = fmt::format("answer{}", owner);
    StartJob(owner, id, MakePrompt(owner, 1), 14, id);
  }
  WaitForTokens("answer0", 3);
  const Duration usual_gap = MeasureLargestGap("answer0", 1);
  for (const std::string id : {"prompt0", "prompt1", "prompt2"})
    StartJob(2, id, MakePrompt(jobs_.size(), 40), 1, id);
  WaitForTokens("answer0", 6);
  const Duration paced_gap = MeasureLargestGap("answer0", 2);
  EXPECT_GT(paced_gap, 3 * usual_gap);
  EXPECT_LT(paced_gap, 5 * usual_gap);
  scheduler_.RunFor(usual_gap / 10);
  // The other owners have just ended the same merged pass.
  const auto expected_answers = answers_;
  scheduler_.RunFor(2 * usual_gap);
  EXPECT_EQ(answers_, expected_answers);

  engines_[2]->engine.StopJob("prompt2");
  jobs_.erase("prompt2");
  WaitForTokens("answer0", 10);
  EXPECT_LT(MeasureLargestGap("answer0", 2), 2 * usual_gap);
  ExpectReferenceAnswers();
}

TEST_F(EngineMergingTest, PausedBackgroundJobOfAPeerCausesNoPacing) {
  model_ = deep_model_.emplace(MakeWavefrontConfig(48)).GetModel();
  tuning_.spreads_prompts = false;  // So no owner offers rows for slices.
  block_capacity_ = 30;
  StartStation();
  jobs_["background"] = {.request_id = "background",
                         .tokens = MakePrompt(9, 1),
                         .prompt_token_count = 1,
                         .parameters = {.max_token_count = 60},
                         .is_background = true};
  ResumeJob(2, "background");
  WaitForTokens("background", 1);
  for (const uint32_t owner : {0, 1}) {
    const std::string id = fmt::format("answer{}", owner);
    StartJob(owner, id, MakePrompt(owner, 1), 500, id);
  }
  WaitForTokens("answer0", 3);
  const Duration usual_gap = MeasureLargestGap("answer0", 1);
  for (const std::string id : {"waiting0", "waiting1", "waiting2"})
    StartJob(0, id, MakePrompt(jobs_.size(), 1), 1500, id);
  WaitForTokens("answer0", 6);
  ASSERT_EQ(engines_[0]->status.waiting_job_count, 3);
  EXPECT_LT(MeasureLargestGap("answer0", 2), 2 * usual_gap);
}

TEST_F(EngineMergingTest, PausedOwnerDelaysTheOthersByAFractionOfOnePassAndRejoins) {
  StartRecordedStation();
  StartAnswers(40);
  WaitForTokens("0.0", 9);
  const Duration usual_gap = MeasureLargestGap("0.0", 2);
  scheduler_.RunFor(usual_gap / 2);
  engines_[1]->loop.PauseTasks();
  WaitForTokens("0.0", answers_["0.0"].size() + 1);
  EXPECT_LT(MeasureLargestGap("0.0", 1), usual_gap * 5 / 4);
  EXPECT_LT(MeasureLargestGap("0.0", 4), usual_gap * 21 / 20);
  engines_[1]->loop.ResumeTasks();
  WaitForTokens("0.0", 32);
  ExpectMergedPasses();
  ExpectReferenceAnswers();
  EXPECT_THAT(accused_slots_, IsEmpty());
}

// The stall comes after the owners' last predictions of when their passes end. A long one also
// makes their last pass times differ from those that they have announced.
TEST_F(EngineMergingTest, OwnersStayInStepAfterAStallAtTheEndOfAPass) {
  StartRecordedStation();
  StartAnswers(30);
  WaitForTokens("0.0", 9);
  for (const Duration stall : {25ms, 25ms, 150ms, 25ms}) {
    requests_.clear();
    WaitUntil([&] {
      return !requests_.empty() && requests_.back().message.weights().matrix_index() == 92;
    });
    for (auto& [slot, node] : devices_) node->loop.PauseTasks();
    scheduler_.RunFor(stall);
    for (auto& [slot, node] : devices_) node->loop.ResumeTasks();
    WaitForTokens("0.0", answers_["0.0"].size() + 1);
    ExpectMergedPasses();
  }
  ExpectReferenceAnswers();
}

TEST_F(EngineMergingTest, SlowOwnerIsLeftBehind) {
  StartStation();
  StartAnswers(30);
  WaitForTokens("0.0", 9);
  const Duration usual_gap = MeasureLargestGap("0.0", 2);
  // It runs for 0.2 ms in each 2 ms, so no single wait for it is long.
  const size_t first_count = answers_["0.0"].size();
  const TimePoint start_time = scheduler_.GetTime();
  while (answers_["0.0"].size() < first_count + 12) {
    engines_[1]->loop.PauseTasks();
    scheduler_.RunFor(2800us);
    engines_[1]->loop.ResumeTasks();
    scheduler_.RunFor(200us);
  }
  EXPECT_LT(scheduler_.GetTime() - start_time, 12 * usual_gap * 5 / 4);
  EXPECT_LT(answers_["1.0"].size(), first_count + 8);
  ExpectReferenceAnswers();
}

TEST_F(EngineMergingTest, AnswersShareOneLaneBesideAPromptAndTakeItsLastRow) {
  StartRecordedStation();
  StartAnswers(24);
  WaitForTokens("0.0", 9);
  StartJob(0, "prompt", MakePrompt(99, 600), 2);
  WaitForTokens("0.0", 11);
  requests_.clear();
  WaitUntil([&] { return engines_[0]->engine.GetPromptPipeline().IsIdle(); });
  const auto count_requests = [&](const auto& is_counted) {
    return std::ranges::count_if(requests_, is_counted, &Request::message);
  };
  EXPECT_GT(count_requests([](const auto& request) { return request.merged_lane() == 1; }), 0);
  EXPECT_EQ(count_requests([](const auto& request) { return request.merged_lane() == 2; }), 0);
  ExpectReferenceAnswers();
  const uint32_t head_index = model_.GetConfig().GetMatrixCount() - 1;
  std::erase_if(requests_, [&](const Request& request) {
    return request.message.weights().matrix_index() != head_index;
  });
  // Only an owner whose answers end last runs without the others.
  const auto first_unmerged = std::ranges::find_if(
      requests_, [](const Request& request) { return request.message.merged_lane() == 0; });
  for (const Request& request : std::span(first_unmerged, requests_.end()))
    EXPECT_EQ(request.owner, first_unmerged->owner);
  std::erase_if(requests_,
                [](const Request& request) { return !request.message.has_prefill_rows(); });
  ASSERT_EQ(requests_.size(), 1);
  EXPECT_GT(requests_[0].message.merged_lane(), 0);
}

TEST_F(EngineMergingTest, PromptRunsOneLaneAtATimeWhileAnAnswerPassIsLate) {
  resident_block_count_ = 0;
  StartRecordedStation();
  // Returns the largest number of lanes that send a gate-and-up request within one round trip.
  const auto count_concurrent_lanes = [&](const std::string& id) {
    requests_.clear();
    StartJob(0, id, MakePrompt(jobs_.size(), 64), 1);
    WaitForTokens(id, 1);
    std::erase_if(requests_, [](const Request& request) {
      return !request.message.is_bulk() || request.message.weights().matrix_index() % 4 != 2;
    });
    size_t max_count = 0;
    for (const Request& first : requests_) {
      std::set<uint32_t> lanes;
      for (const Request& other : requests_) {
        if (other.time >= first.time && other.time < first.time + 600us)
          lanes.insert(other.message.lane());
      }
      max_count = std::max(max_count, lanes.size());
    }
    return max_count;
  };
  EXPECT_GT(count_concurrent_lanes("alone"), 1);

  StartJob(0, "answer", MakePrompt(99, 130), 8);
  WaitForTokens("answer", 5);
  auto& should_drop = engines_[0]->filter.should_drop;
  should_drop = [record = should_drop](uint32_t slot, const Frame& frame) {
    proto::CoordinatorMessage message;
    return record(slot, frame) ||
           (message.ParseFromString(frame.header) && message.round().has_cache());
  };
  scheduler_.RunFor(1600ms);
  EXPECT_EQ(count_concurrent_lanes("beside"), 1);
  should_drop = nullptr;
  ExpectReferenceAnswers();
}

TEST_F(EngineMergingTest, DownRoundStartsWhileGateAndUpAreStreaming) {
  tuning_.rounds = {.link_mbit_per_s = 20, .min_tile_weight_count = 0, .min_input_frame_bytes = 0};
  tuning_.lanes.max_lane_count = 1;
  StartRecordedStation();
  StartJob(0, "job", MakePrompt(1, 100), 1);
  ExpectReferenceAnswers();
  EXPECT_TRUE(std::ranges::any_of(requests_, [](const Request& request) {
    return request.message.weights().has_input_blocks() && request.message.first_input_part() > 0;
  }));
}

class MergedLieTest : public EngineMergingTest,
                      public ::testing::WithParamInterface<testing::LieMode> {};

TEST_P(MergedLieTest, ChangesNoTokenAndAccusesOnlyTheLiars) {
  StartRecordedStation();
  StartAnswers(14);
  WaitForTokens("0.0", 9);
  ExpectMergedPasses();
  for (const uint32_t slot : {3, 4}) {
    devices_[slot]->faults.SetConfig(
        {.lie = {.mode = GetParam(), .seed = 1, .colluders = 0b11000}});
  }
  ExpectReferenceAnswers();
  EXPECT_THAT(accused_slots_, ElementsAre(3, 4));
}

INSTANTIATE_TEST_SUITE_P(Modes, MergedLieTest,
                         ::testing::Values(testing::LieMode::kOffByOne, testing::LieMode::kSwapRows,
                                           testing::LieMode::kAlternativeCodeword));

// The first blocks of the down round are made from the liar's shares, and must be replaced.
TEST_F(EngineMergingTest, LiesInStreamedTilesChangeNoTokenAndAccuseOnlyTheLiars) {
  tuning_.rounds = {.link_mbit_per_s = 20, .min_tile_weight_count = 0, .min_input_frame_bytes = 0};
  tuning_.lanes.max_lane_count = 1;
  StartRecordedStation();
  StartAnswers(3);
  StartJob(0, "prompt", MakePrompt(99, 100), 2);
  for (const auto& [slot, mode] :
       {std::pair(3, testing::LieMode::kOffByOne), {4, testing::LieMode::kRandomInRange}}) {
    requests_.clear();
    WaitUntil([&] {
      return !requests_.empty() && requests_.back().owner == 0 &&
             requests_.back().message.weights().is_streamed();
    });
    SetLie(slot, mode);
  }
  ExpectReferenceAnswers();
  EXPECT_THAT(accused_slots_, ElementsAre(3, 4));
}

}  // namespace
}  // namespace codedlm::coordinator
