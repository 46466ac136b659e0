#include "coordinator/fleet/fleet_generator.h"

#include <gmock/gmock.h>

#include "coordinator/cache/memory_plan.h"
#include "coordinator/control/log/log_fixture.h"
#include "coordinator/fleet/job_messages.h"
#include "testing/fakes/recording_handler.h"

namespace codedlm::coordinator {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;
using ::testing::Each;
using ::testing::ElementsAre;
using ::testing::IsEmpty;

constexpr uint32_t kStationCount = 4;

// Stands in for the request log, and checks that each answer arrives in order and without repeats.
class AnswerRecorder final : public GeneratorListener {
 public:
  void OnTokens(std::vector<GeneratedToken> tokens) override {
    for (const GeneratedToken& token : tokens) {
      EXPECT_EQ(token.answer_index, answers[token.request_id].size());
      EXPECT_THAT(token.logprobs, ElementsAre(sampling::TokenLogprob{token.token, -1}));
      answers[token.request_id].push_back(token.token);
      station_names[token.request_id] = token.station_name;
      if (token.finish_reason == sampling::FinishReason::kError) errors.push_back(token.error);
    }
  }
  void OnStatus(GeneratorStatus new_status) override { status = std::move(new_status); }
  void OnAccusation(Accusation /*accusation*/) override {}
  void OnReplacementConnected(uint32_t /*slot*/, uint32_t /*generation*/) override {}

  std::map<std::string, std::vector<TokenId>> answers;
  std::map<std::string, std::string> station_names;  // Of each answer's last token.
  std::vector<std::string> errors;
  GeneratorStatus status;
};

// One coordinator of each station, 80 ms apart. A station's own index is a peer that never
// connects.
class FleetGeneratorTest : public ::testing::Test {
 protected:
  struct Station {
    Station(FleetGeneratorTest& test, uint32_t index)
        : transport(test.network_.CreateTransport(test.loops_[index],
                                                  {"fleet", "fleet", {.index = index}})),
          engine(test.loops_[index]),
          fleet(test.options_, test.loops_[index], *transport, engine) {
      engine.listener = &fleet;
      fleet.SetListener(recorder);
    }

    std::unique_ptr<Transport> transport;
    FakeGenerator engine;
    AnswerRecorder recorder;
    FleetGenerator fleet;
    std::map<std::string, RequestSpec> specs;
  };

  void SetUp() override {
    spdlog::set_level(spdlog::level::off);
    for (uint32_t index = 0; index < kStationCount; ++index) {
      loops_.emplace_back(scheduler_, index);
      StartStation(index);
    }
    scheduler_.RunFor(seconds(2));
  }

  void StartStation(uint32_t index) {
    KillStation(index);
    ++options_.process_id;
    options_.station_name = options_.peer_names[index];
    stations_[index].emplace(*this, index);
  }
  void KillStation(uint32_t index) {
    loops_[index].DropTasks();
    stations_[index].reset();
  }

  // The jobs share their first `prefix_length` tokens.
  void StartJobs(uint32_t index, int job_count, uint32_t token_count = 1000,
                 uint32_t prefix_length = 0) {
    for (int count = 0; count < job_count; ++count) {
      const std::string id = std::to_string(++job_count_);
      RequestSpec spec{.prompt = std::vector<TokenId>(prefix_length, 7),
                       .parameters = {.max_token_count = token_count,
                                      .sampling = {.seed = job_count_},
                                      .top_logprob_count = 0}};
      spec.prompt.push_back(1000 + job_count_);
      const uint32_t prompt_length = prefix_length + 1;
      stations_[index]->specs[id] = spec;
      InferenceJob job{id, spec.prompt, prompt_length, spec.parameters};
      job.is_background = starts_background_jobs_;
      job.is_correction = starts_corrections_;
      job.submission_order = job_count_;
      stations_[index]->fleet.StartJob(job);
    }
    scheduler_.RunFor(milliseconds(450));
  }

  void ExpectFullAnswers(uint32_t index) {
    Station& station = *stations_[index];
    for (const auto& entry : station.specs) {
      const std::vector<TokenId>& answer = station.recorder.answers[entry.first];
      scheduler_.RunUntil([&] { return answer.size() >= entry.second.parameters.max_token_count; },
                          seconds(600));
      ASSERT_EQ(answer, ComputeFakeAnswer(entry.second));
    }
  }

  std::vector<size_t> CountEngineJobs() {
    std::vector<size_t> counts(kStationCount);
    for (uint32_t index = 0; index < kStationCount; ++index) {
      if (stations_[index]) counts[index] = stations_[index]->engine.jobs.size();
    }
    return counts;
  }

  void PauseEngine(uint32_t index) { stations_[index]->engine.status.pause_reason = "no devices"; }
  const GeneratorStatus& GetStatus(uint32_t index) { return stations_[index]->recorder.status; }

  // Replaces station 1 by a transport that the test scripts, and has it offer room to station 0.
  void ScriptStation1() {
    for (uint32_t index = 1; index < kStationCount; ++index) KillStation(index);
    script_ = network_.CreateTransport(loops_[1], {"fleet", "fleet", {.index = 1}});
    script_->SetHandler(script_handler_);
    scheduler_.RunFor(seconds(1));
    proto::FleetMessage message;
    message.mutable_offer()->set_model_digest(std::string(ViewText(options_.model_digest)));
    message.mutable_offer()->set_is_ready(true);
    message.mutable_offer()->set_job_limit(10);
    message.mutable_offer()->set_block_limit(UINT32_MAX);
    message.mutable_offer()->set_max_total_token_count(4000);
    SendScriptedMessage(message);
  }
  void SendScriptedMessage(const proto::FleetMessage& message) {
    script_->SendFrame(0, {.header = message.SerializeAsString()});
    scheduler_.RunFor(milliseconds(100));
  }

  testing::Scheduler scheduler_{1};
  testing::SimulatedNetwork network_{scheduler_, {.delay = {milliseconds(39), milliseconds(41)}}};
  FleetOptions options_{.peer_names = {"a", "b", "c", "d"},
                        .coordinator_count = 3,
                        .codec = GetFakeCodec(),
                        .max_session_token_count = 4000,
                        .min_local_job_count = 2};
  std::deque<testing::SimulatedLoop> loops_;
  std::array<std::optional<Station>, kStationCount> stations_;
  testing::RecordingHandler script_handler_;
  std::unique_ptr<Transport> script_;
  uint32_t job_count_ = 0;
  bool starts_background_jobs_ = false;
  bool starts_corrections_ = false;
};

TEST_F(FleetGeneratorTest, HostKeepsTheCacheScopesOfUsersAndStationsApart) {
  for (uint32_t index = 3; index < kStationCount; ++index) KillStation(index);
  PauseEngine(0);
  PauseEngine(1);
  scheduler_.RunFor(seconds(5));
  for (const auto& [index, scope] : {std::pair(0, "a"), {0, "a"}, {0, "b"}, {1, "a"}}) {
    stations_[index]->fleet.StartJob(
        {.request_id = std::to_string(++job_count_),
         .tokens = {1},
         .prompt_token_count = 1,
         .parameters = {.max_token_count = 1000, .top_logprob_count = 0},
         .cache_scope = scope});
  }
  scheduler_.RunFor(seconds(2));
  std::set<std::string> scopes = {"a", "b"};  // Those of the host's own users.
  for (const auto& [id, job] : stations_[2]->engine.jobs) scopes.insert(job.cache_scope);
  EXPECT_EQ(stations_[2]->engine.jobs.size(), 4);
  EXPECT_EQ(scopes.size(), 5);
}

TEST_F(FleetGeneratorTest, LightLoadStaysAtHomeAndABurstSpreadsEvenly) {
  StartJobs(0, 2);
  EXPECT_THAT(CountEngineJobs(), ElementsAre(2, 0, 0, 0));
  StartJobs(0, 10);
  EXPECT_THAT(CountEngineJobs(), Each(3));
  EXPECT_EQ(GetStatus(0).peer_stations[2].delegated_job_count, 3);
  EXPECT_EQ(GetStatus(2).peer_stations[0].hosted_job_count, 3);
  ExpectFullAnswers(0);
  scheduler_.RunFor(seconds(1));
  EXPECT_EQ(GetStatus(0).peer_stations[2].delegated_job_count, 0);
  EXPECT_EQ(GetStatus(2).peer_stations[0].hosted_job_count, 0);
  EXPECT_THAT(stations_[2]->recorder.answers, IsEmpty());
}

TEST_F(FleetGeneratorTest, BackgroundJobsUseIdlePeersAndLeaveOneWithForegroundWork) {
  stations_[1]->engine.status.is_background_paused = true;
  scheduler_.RunFor(seconds(1));
  starts_background_jobs_ = true;
  StartJobs(0, 9, 3000);
  EXPECT_THAT(CountEngineJobs(), ElementsAre(3, 0, 3, 3));
  EXPECT_TRUE(stations_[2]->engine.jobs.begin()->second.is_background);
  stations_[2]->engine.status.is_background_paused = true;
  scheduler_.RunFor(seconds(7));
  EXPECT_EQ(CountEngineJobs()[2], 0);

  // The background jobs at home send no question to a peer.
  const size_t home_count = CountEngineJobs()[0];
  starts_background_jobs_ = false;
  StartJobs(0, 1);
  EXPECT_EQ(CountEngineJobs()[0], home_count + 1);
  ExpectFullAnswers(0);
}

TEST_F(FleetGeneratorTest, JobsFollowTheirCachedPrefix) {
  StartJobs(0, 2);
  StartJobs(0, 1, 1000, /*prefix_length=*/2000);
  StartJobs(0, 2, 1000, /*prefix_length=*/2000);
  EXPECT_THAT(CountEngineJobs(), ElementsAre(2, 3, 0, 0));
  ExpectFullAnswers(0);
}

TEST_F(FleetGeneratorTest, JobThatAwaitsPlacementKeepsItsStandbyAndCanBeStopped) {
  StartJobs(0, 2);
  FleetGenerator& fleet = stations_[0]->fleet;
  fleet.StartJob({"stopped", {1, 2}, 2, {.max_token_count = 998}});
  fleet.StartJob(
      {"too long for peers", {1, 2}, 2, {.max_token_count = 4998, .top_logprob_count = 0}});
  fleet.StopJob("stopped");
  fleet.SetStandby("too long for peers", 2);
  scheduler_.RunFor(seconds(1));
  EXPECT_THAT(CountEngineJobs(), ElementsAre(3, 0, 0, 0));
  EXPECT_EQ(stations_[0]->engine.standbys["too long for peers"], 2);
}

TEST_F(FleetGeneratorTest, PausedOwnerLetsTheLogMoveAJobToItsStandbyBeforeItDelegates) {
  StartJobs(0, 1);
  stations_[0]->fleet.SetStandby("1", 2);
  PauseEngine(0);
  scheduler_.RunFor(milliseconds(2500));
  EXPECT_EQ(GetStatus(0).pause_reason, "no devices");
  EXPECT_THAT(CountEngineJobs(), ElementsAre(1, 0, 0, 0));
  scheduler_.RunFor(seconds(1));
  EXPECT_THAT(GetStatus(0).delegated_request_ids, ElementsAre("1"));
  ExpectFullAnswers(0);
}

TEST_F(FleetGeneratorTest, StoppedJobsStopAtThePeer) {
  StartJobs(0, 8);
  for (const auto& [id, spec] : stations_[0]->specs) stations_[0]->fleet.StopJob(id);
  scheduler_.RunFor(milliseconds(100));
  EXPECT_THAT(CountEngineJobs(), Each(0));
}

TEST_F(FleetGeneratorTest, AnswersContinueWhenPeersDieStallOrPause) {
  StartJobs(0, 12, 2000);
  for (const auto& [id, spec] : stations_[0]->specs) stations_[0]->fleet.SetStandby(id, 2);
  scheduler_.RunFor(seconds(1));
  KillStation(1);
  scheduler_.RunFor(seconds(1));
  EXPECT_THAT(CountEngineJobs(), ElementsAre(4, 0, 4, 4));
  loops_[2].PauseTasks();
  PauseEngine(3);
  scheduler_.RunFor(seconds(5));
  loops_[2].ResumeTasks();
  scheduler_.RunFor(seconds(1));
  EXPECT_THAT(CountEngineJobs(), ElementsAre(12, 0, 0, 0));
  EXPECT_EQ(stations_[0]->engine.standbys.size(), 12);
  ExpectFullAnswers(0);
}

class FullPeersTest : public FleetGeneratorTest {
 protected:
  // Station `index` is paused, and has more jobs than its peers host.
  void FillPeers(uint32_t index, bool is_background, uint32_t token_count) {
    PauseEngine(index);
    scheduler_.RunFor(seconds(2));
    starts_background_jobs_ = is_background;
    StartJobs(index, 60, token_count, /*prefix_length=*/9);
    starts_background_jobs_ = false;
  }

  std::string StartQuestion() {
    StartJobs(0, 1, 5);
    return std::to_string(job_count_);
  }

  size_t CountTokens(const std::string& id) { return stations_[0]->recorder.answers[id].size(); }
};

TEST_F(FullPeersTest, LaterJobsWithLongerPromptsDoNotOvertakeAQuestion) {
  FillPeers(0, /*is_background=*/false, 100);
  const std::string id = StartQuestion();
  for (int count = 0; count < 10; ++count) StartJobs(0, 60, 100, /*prefix_length=*/9);
  EXPECT_EQ(CountTokens(id), 5);
}

TEST_F(FullPeersTest, QuestionTakesTheSlotOfItsStationsBackgroundJob) {
  FillPeers(0, /*is_background=*/true, 3000);
  EXPECT_EQ(GetStatus(1).peer_stations[0].hosted_background_job_count, CountEngineJobs()[1]);
  const std::string id = StartQuestion();
  scheduler_.RunFor(seconds(2));
  EXPECT_EQ(CountTokens(id), 5);
  ExpectFullAnswers(0);
}

TEST_F(FullPeersTest, QuestionsPreemptTheBackgroundJobsOfAnotherStation) {
  PauseEngine(0);
  FillPeers(1, /*is_background=*/true, 3000);
  const std::string id = StartQuestion();
  scheduler_.RunFor(seconds(2));
  EXPECT_EQ(CountTokens(id), 5);
  StartJobs(0, 20, 1000);
  scheduler_.RunFor(seconds(2));
  EXPECT_THAT(CountEngineJobs(), ElementsAre(0, 48, 16, 16));
  for (const uint32_t index : {0, 1}) ExpectFullAnswers(index);
}

TEST_F(FullPeersTest, BackgroundJobPreemptsNoJob) {
  PauseEngine(0);
  FillPeers(1, /*is_background=*/true, 3000);
  starts_background_jobs_ = true;
  const std::string id = StartQuestion();
  scheduler_.RunFor(seconds(2));
  EXPECT_EQ(CountTokens(id), 0);
}

TEST_F(FullPeersTest, QuestionPreemptsNoForegroundJob) {
  PauseEngine(0);
  FillPeers(1, /*is_background=*/false, 3000);
  const std::string id = StartQuestion();
  scheduler_.RunFor(seconds(2));
  EXPECT_EQ(CountTokens(id), 0);
}

TEST_F(FleetGeneratorTest, CorrectionsStayAtHomeBesideIdlePeers) {
  starts_corrections_ = true;
  StartJobs(0, 20, 3000);
  scheduler_.RunFor(seconds(10));
  EXPECT_THAT(CountEngineJobs(), ElementsAre(20, 0, 0, 0));
}

TEST_F(FleetGeneratorTest, JobThatCrashesThreePeersInARowStaysAtHome) {
  PauseEngine(0);
  scheduler_.RunFor(seconds(2));
  for (uint32_t index = 1; index < kStationCount; ++index)
    stations_[index]->engine.is_prefilling = true;
  StartJobs(0, 1);
  int crash_count = 0;
  for (int second = 0; second < 60; ++second) {
    scheduler_.RunFor(seconds(1));
    for (uint32_t index = 1; index < kStationCount; ++index) {
      if (stations_[index]->engine.jobs.empty()) continue;
      ++crash_count;
      StartStation(index);
      stations_[index]->engine.is_prefilling = true;
    }
  }
  EXPECT_EQ(crash_count, 3);
  EXPECT_THAT(CountEngineJobs(), ElementsAre(1, 0, 0, 0));
}

TEST_F(FleetGeneratorTest, PausedStationDelegatesEverythingAndStillReportsItsPause) {
  StartJobs(0, 2);
  PauseEngine(0);
  scheduler_.RunFor(seconds(2));
  EXPECT_EQ(CountEngineJobs()[0], 0);
  EXPECT_EQ(GetStatus(0).pause_reason, "no devices");
  EXPECT_EQ(GetStatus(0).max_delegation_token_count, 4000);
  for (uint32_t index = 1; index < kStationCount; ++index) network_.PartitionNodes(0, index);
  scheduler_.RunFor(seconds(5));
  EXPECT_EQ(GetStatus(0).pause_reason, "no devices");
  EXPECT_FALSE(GetStatus(0).HasWorkingPeer());
  EXPECT_THAT(CountEngineJobs(), ElementsAre(2, 0, 0, 0));
  network_.HealPartitions();
  ExpectFullAnswers(0);
}

TEST_F(FleetGeneratorTest, PeersWithAnotherModelOrWithoutRoomGetNothing) {
  options_.max_hosting_job_count = 0;
  StartStation(1);
  options_.max_hosting_job_count = 2;
  StartStation(2);
  options_.model_digest[0] = 1;
  StartStation(3);
  scheduler_.RunFor(seconds(2));
  StartJobs(0, 10);
  EXPECT_THAT(CountEngineJobs(), ElementsAre(8, 0, 2, 0));
  EXPECT_EQ(GetStatus(0).peer_stations[1].state, PeerStationState::kBusy);
  EXPECT_EQ(GetStatus(0).peer_stations[3].state, PeerStationState::kOtherModel);
}

TEST_F(FleetGeneratorTest, RemovedPeerGetsNoJobAndSuppliesNoTokenWhileItIsStillConnected) {
  StartJobs(0, 3);
  ASSERT_THAT(CountEngineJobs(), ElementsAre(2, 1, 0, 0));
  stations_[0]->fleet.SetRemovalCheck([](const std::string& name) { return name != "d"; });
  const size_t token_count = stations_[0]->recorder.answers["3"].size();
  StartJobs(0, 5);
  EXPECT_EQ(CountEngineJobs()[1], 1);
  EXPECT_EQ(CountEngineJobs()[2], 0);
  EXPECT_EQ(stations_[0]->recorder.answers["3"].size(), token_count);
  ExpectFullAnswers(0);
}

TEST_F(FleetGeneratorTest, JobThatNoPeerCanFitStaysAtHomeAndBlocksNoPeer) {
  StartJobs(0, 3, /*token_count=*/5000);
  scheduler_.RunFor(seconds(1));
  EXPECT_THAT(CountEngineJobs(), ElementsAre(3, 0, 0, 0));
  EXPECT_EQ(GetStatus(0).peer_stations[1].state, PeerStationState::kReady);
}

TEST_F(FleetGeneratorTest, TakenOverAnswerStaysWithItsCache) {
  StartJobs(0, 2);
  stations_[0]->recorder.answers["resumed"] = {3};
  stations_[0]->fleet.StartJob(
      {"resumed", {1, 2, 3}, 2, {.max_token_count = 998, .top_logprob_count = 0}});
  scheduler_.RunFor(seconds(1));
  EXPECT_THAT(CountEngineJobs(), ElementsAre(3, 0, 0, 0));
}

TEST_F(FleetGeneratorTest, JobIsRecalledFromAPeerThatProducesNoToken) {
  stations_[1]->engine.is_prefilling = true;
  StartJobs(0, 3);
  EXPECT_THAT(GetStatus(0).delegated_request_ids, ElementsAre("3"));
  ExpectFullAnswers(0);
}

TEST_F(FleetGeneratorTest, HostDeclinesInvalidJobs) {
  ScriptStation1();
  proto::FleetMessage valid;
  proto::FleetJob& job = *valid.mutable_start_job();
  job.set_model_digest(std::string(ViewText(options_.model_digest)));
  job.add_tokens(1);
  job.set_prompt_token_count(1);
  job.set_parameters(sampling::EncodeInferenceParameters({.max_token_count = 999}));
  std::vector<proto::FleetMessage> invalid(8, valid);
  invalid[0].mutable_start_job()->set_model_digest(std::string(32, 'x'));
  invalid[1].mutable_start_job()->add_tokens(options_.codec.GetVocabularySize());
  invalid[2].mutable_start_job()->set_prompt_token_count(0);
  invalid[3].mutable_start_job()->set_prompt_token_count(2);
  invalid[4].mutable_start_job()->clear_parameters();
  invalid[5].mutable_start_job()->set_parameters(
      sampling::EncodeInferenceParameters({.max_token_count = UINT32_MAX}));
  invalid[6].mutable_start_job()->set_parameters(sampling::EncodeInferenceParameters(
      {.max_token_count = 999, .sampling = {.temperature = UINT32_MAX}}));
  // Field 2047 stands for a parameter of a later version.
  invalid[7].mutable_start_job()->mutable_parameters()->append("\xf8\x7f\x01");
  for (const proto::FleetMessage& message : invalid) SendScriptedMessage(message);
  EXPECT_EQ(CountEngineJobs()[0], 0);
  SendScriptedMessage(valid);
  EXPECT_EQ(CountEngineJobs()[0], 1);
}

TEST_F(FleetGeneratorTest, ImpossibleTokenBringsTheJobHome) {
  ScriptStation1();
  StartJobs(0, 3);
  ASSERT_EQ(CountEngineJobs()[0], 2);
  proto::FleetMessage message;
  proto::FleetTokens::Token& token = *message.mutable_tokens()->add_tokens();
  token.set_job_id(1);
  token.add_logprob_tokens(0);
  token.add_logprobs(0);
  token.set_token(options_.codec.GetVocabularySize());
  SendScriptedMessage(message);
  EXPECT_EQ(CountEngineJobs()[0], 3);
  ExpectFullAnswers(0);
}

TEST_F(FleetGeneratorTest, InvalidAnswerOfAHostIsAnErrorAtHome) {
  StartJobs(0, 3);
  const auto host =
      std::ranges::find_if(stations_.begin() + 1, stations_.end(),
                           [](const auto& station) { return !station->engine.jobs.empty(); });
  ASSERT_NE(host, stations_.end());
  PauseEngine(host - stations_.begin());
  const auto& [id, job] = *(*host)->engine.jobs.begin();
  (*host)->engine.listener->OnTokens(
      {{.request_id = id,
        .answer_index = static_cast<uint32_t>(job.tokens.size()) - job.prompt_token_count,
        .finish_reason = sampling::FinishReason::kError,
        .logprobs = {{0, -1}},
        .error = "breaks 'maximum'"}});
  scheduler_.RunFor(seconds(1));
  EXPECT_THAT(stations_[0]->recorder.errors, ElementsAre("breaks 'maximum'"));
}

TEST_F(FleetGeneratorTest, RepeatedLinkOutagesDoNotKeepAJobAtAPausedHome) {
  PauseEngine(0);
  scheduler_.RunFor(seconds(2));
  for (auto& station : stations_) station->engine.is_prefilling = true;
  StartJobs(0, 1);
  for (int outage_index = 0; outage_index < 4; ++outage_index) {
    for (uint32_t index = 1; index < kStationCount; ++index) network_.PartitionNodes(0, index);
    scheduler_.RunFor(seconds(5));
    network_.HealPartitions();
    scheduler_.RunFor(seconds(5));
    ASSERT_THAT(GetStatus(0).delegated_request_ids, ElementsAre("1")) << outage_index;
  }
}

TEST_F(FleetGeneratorTest, OneOutageCountsOnceAlthoughThreePeersStayUnreachable) {
  PauseEngine(0);
  scheduler_.RunFor(seconds(2));
  StartJobs(0, 3, 3000);
  for (uint32_t index = 1; index < kStationCount; ++index) network_.PartitionNodes(0, index);
  scheduler_.RunFor(seconds(5));
  for (uint32_t index = 1; index < kStationCount; ++index) KillStation(index);
  network_.HealPartitions();
  StartStation(1);
  ExpectFullAnswers(0);
}

TEST_F(FleetGeneratorTest, PeerGetsOnlyTheJobsThatFitItsFreeMemory) {
  const uint32_t job_block_count = CountReservedBlocks(1001);
  stations_[1]->engine.status.block_limit = 2 * job_block_count - 1;
  stations_[2]->engine.status.block_limit = 3 * job_block_count - 1;
  stations_[3]->engine.status.session_limit = 1;
  StartJobs(1, 1);
  scheduler_.RunFor(seconds(1));
  StartJobs(0, 12);
  EXPECT_THAT(CountEngineJobs(), ElementsAre(9, 1, 2, 1));
  EXPECT_EQ(GetStatus(0).peer_stations[1].state, PeerStationState::kReady) << "it declined a job";
  EXPECT_LT(GetStatus(0).max_delegation_token_count, 1001);
}

TEST_F(FleetGeneratorTest, HostDeclinesAJobThatExceedsItsFreeMemory) {
  stations_[0]->engine.status.block_limit = 2 * CountReservedBlocks(1000) - 1;
  ScriptStation1();
  const InferenceJob job{"", {1}, 1, {.max_token_count = 999}};
  for (const uint64_t job_id : {1, 2})
    SendScriptedMessage(MakeStartMessage(job, job_id, options_, 0));
  EXPECT_EQ(CountEngineJobs()[0], 1);
}

TEST_F(FleetGeneratorTest, OwnJobThatWaitsForMemoryDisplacesTheNewestHostedJob) {
  for (const uint32_t index : {2, 3}) KillStation(index);
  FakeGenerator& engine = stations_[1]->engine;
  engine.status.block_limit = 3 * CountReservedBlocks(1001);
  PauseEngine(0);
  scheduler_.RunFor(seconds(2));
  for (int count = 0; count < 3; ++count) StartJobs(0, 1);
  engine.status.waiting_job_count = 1;
  StartJobs(1, 1);
  EXPECT_THAT(GetStatus(0).delegated_request_ids, ElementsAre("1", "2"));
  EXPECT_THAT(CountEngineJobs(), ElementsAre(1, 3, 0, 0));
  engine.status.waiting_job_count = 0;
  ExpectFullAnswers(0);
}

TEST_F(FleetGeneratorTest, FullHostReturnsABackgroundJobBeforeANewerForegroundJob) {
  for (const uint32_t index : {2, 3}) KillStation(index);
  FakeGenerator& engine = stations_[1]->engine;
  engine.status.block_limit = 2 * CountReservedBlocks(1001);
  PauseEngine(0);
  scheduler_.RunFor(seconds(2));
  for (const bool is_background : {true, false}) {
    starts_background_jobs_ = is_background;
    StartJobs(0, 1);
  }
  engine.status.waiting_job_count = 1;
  StartJobs(1, 1);
  EXPECT_THAT(GetStatus(0).delegated_request_ids, ElementsAre("2"));
}

TEST_F(FleetGeneratorTest, ReturnedBackgroundJobsDelayNoForegroundJob) {
  for (const uint32_t index : {2, 3}) KillStation(index);
  FakeGenerator& engine = stations_[1]->engine;
  engine.status.block_limit = CountReservedBlocks(1001);
  engine.is_prefilling = true;
  starts_background_jobs_ = true;
  StartJobs(1, 1);  // Fills the memory of station 1.
  PauseEngine(0);
  scheduler_.RunFor(seconds(2));
  StartJobs(0, 1);
  for (int step = 0; step < 3000; ++step) {
    engine.status.waiting_job_count = engine.jobs.size() - 1;
    scheduler_.RunFor(milliseconds(100));
  }
  EXPECT_THAT(engine.started_ids.size(), ::testing::AllOf(::testing::Gt(5), ::testing::Lt(12)));
  starts_background_jobs_ = false;
  StartJobs(0, 1);
  scheduler_.RunFor(seconds(1));
  EXPECT_THAT(GetStatus(0).delegated_request_ids, ElementsAre("3"));
}

TEST_F(FleetGeneratorTest, PausedStationMovesABackgroundJobFromAPeerWithForegroundWork) {
  KillStation(3);
  PauseEngine(0);
  scheduler_.RunFor(seconds(2));
  starts_background_jobs_ = true;
  StartJobs(0, 1, 3000);
  ASSERT_THAT(CountEngineJobs(), ElementsAre(0, 1, 0, 0));
  stations_[1]->engine.status.is_background_paused = true;
  scheduler_.RunFor(seconds(7));
  EXPECT_THAT(CountEngineJobs(), ElementsAre(0, 0, 1, 0));
  ExpectFullAnswers(0);
}

TEST_F(FleetGeneratorTest, HostKeepsItsJobsWhileALargeJobArrivesOnASlowLink) {
  for (const uint32_t index : {2, 3}) KillStation(index);
  PauseEngine(0);
  scheduler_.RunFor(seconds(2));
  StartJobs(0, 1, 3000);
  network_.SetOptions({.header_byte_delay = std::chrono::microseconds(32)});  // 250 kbit/s.
  InferenceJob job{"large", {1}, 1, {.max_token_count = 3000, .top_logprob_count = 0}};
  job.parameters.answer_format = "{}" + std::string(128 << 10, ' ');
  stations_[0]->fleet.StartJob(job);
  scheduler_.RunFor(seconds(6));
  EXPECT_THAT(CountEngineJobs(), ElementsAre(0, 2, 0, 0));
  EXPECT_EQ(stations_[1]->engine.started_ids.size(), 2);

  loops_[0].PauseTasks();
  scheduler_.RunFor(seconds(4));
  EXPECT_EQ(CountEngineJobs()[1], 0);
}

TEST_F(FleetGeneratorTest, PeerInQuarantineSuppliesNoFurtherTokenAndGetsNoJob) {
  StartJobs(0, 3);
  ASSERT_THAT(CountEngineJobs(), ElementsAre(2, 1, 0, 0));
  stations_[0]->fleet.SetQuarantineCheck([](const std::string& name) { return name == "b"; });
  stations_[0]->recorder.station_names.clear();
  scheduler_.RunFor(milliseconds(20));
  EXPECT_NE(stations_[0]->recorder.station_names["3"], "b");
  scheduler_.RunFor(seconds(3));
  StartJobs(0, 9);
  EXPECT_EQ(CountEngineJobs()[1], 0);
  ExpectFullAnswers(0);
  EXPECT_EQ(stations_[1]->engine.started_ids.size(), 1);
}

TEST_F(FleetGeneratorTest, ImpairedCoordinatorReturnsItsHostedJobsAndTakesNoOthers) {
  StartJobs(0, 3);
  ASSERT_THAT(CountEngineJobs(), ElementsAre(2, 1, 0, 0));
  stations_[1]->fleet.SetImpairmentCheck([] { return true; });
  scheduler_.RunFor(seconds(5));
  StartJobs(0, 9);
  EXPECT_EQ(CountEngineJobs()[1], 0);
  EXPECT_EQ(GetStatus(0).peer_stations[1].state, PeerStationState::kBusy);
  ExpectFullAnswers(0);
}

TEST_F(FleetGeneratorTest, HostLeavesAnAnswerFormatToItsEngineAndDeclinesAMaskedJob) {
  ScriptStation1();
  InferenceJob job{"", {1}, 1, {.max_token_count = 999}};
  job.parameters.answer_format = "only the validation can reject this";
  SendScriptedMessage(MakeStartMessage(job, 1, options_, 0));
  EXPECT_EQ(CountEngineJobs()[0], 1);
  job.parameters.grammar = R"({"json":{}})";
  --job.parameters.mask_version;
  SendScriptedMessage(MakeStartMessage(job, 2, options_, 0));
  EXPECT_EQ(CountEngineJobs()[0], 1);
}

TEST_F(FleetGeneratorTest, JobWithAnAnswerFormatIsDelegated) {
  PauseEngine(0);
  scheduler_.RunFor(seconds(2));
  InferenceJob job{"constrained", {1}, 1, {.max_token_count = 999, .answer_format = "{}"}};
  job.parameters.top_logprob_count = 0;
  stations_[0]->fleet.StartJob(job);
  scheduler_.RunFor(seconds(1));
  EXPECT_THAT(GetStatus(0).delegated_request_ids, ElementsAre("constrained"));
}

TEST_F(FleetGeneratorTest, CacheScopeOfAJobDependsOnTheStationSecretAndOnThePeer) {
  const auto get_scope = [&](const std::string& cache_scope, uint32_t peer_index) {
    return MakeStartMessage({.cache_scope = cache_scope}, 1, options_, peer_index)
        .start_job()
        .cache_scope();
  };
  const std::string scope = get_scope("user ana", 1);
  EXPECT_EQ(get_scope("user ana", 1), scope);
  EXPECT_NE(get_scope("user li", 1), scope);
  EXPECT_NE(get_scope("user ana", 2), scope);
  options_.station_secret[0] = 1;
  EXPECT_NE(get_scope("user ana", 1), scope);
}

TEST_F(FleetGeneratorTest, TokensNameTheStationThatComputedThem) {
  StartJobs(0, 3);
  EXPECT_EQ(stations_[0]->recorder.station_names["1"], "a");
  EXPECT_EQ(stations_[0]->recorder.station_names["3"], "b");
}

TEST_F(FleetGeneratorTest, HostGivesAJobTheStandbyOfItsHomeAndReleasesItAtTheEnd) {
  StartJobs(0, 3, 300);
  FakeGenerator& host = stations_[1]->engine;
  const std::string id = host.started_ids.at(0);
  // The host's station has the ids 0 to 2, and the host itself is 0.
  for (const auto& [home_id, expected] :
       {std::pair<uint32_t, std::optional<uint32_t>>(3, std::nullopt),
        {1, 1},
        {0, std::nullopt},
        {2, 2}}) {
    stations_[0]->fleet.SetStandby("3", home_id);
    scheduler_.RunFor(milliseconds(100));
    EXPECT_EQ(host.standbys.at(id), expected) << home_id;
  }
  ExpectFullAnswers(0);
  EXPECT_THAT(host.standbys, IsEmpty());
}

TEST_F(FleetGeneratorTest, NewOwnerAdoptsTheJobAtItsPeerUnderTheSameIdAlthoughThatPeerIsFull) {
  options_.max_hosting_job_count = 2;
  StartStation(1);
  scheduler_.RunFor(seconds(2));
  StartJobs(0, 3);
  const std::string hosted_id = stations_[1]->engine.started_ids.at(0);
  const RequestSpec spec = stations_[0]->specs["3"];
  const std::vector<TokenId> answer = stations_[0]->recorder.answers["3"];
  StartStation(0);
  scheduler_.RunFor(seconds(2));
  StartJobs(1, 2);
  scheduler_.RunFor(seconds(1));
  ASSERT_EQ(GetStatus(0).peer_stations[1].state, PeerStationState::kBusy);
  InferenceJob job{"3", spec.prompt, 1, spec.parameters};
  job.tokens.insert(job.tokens.end(), answer.begin(), answer.end());
  job.last_station_name = "b";
  stations_[0]->specs["3"] = spec;
  stations_[0]->recorder.answers["3"] = answer;
  stations_[0]->fleet.StartJob(job);
  scheduler_.RunFor(milliseconds(100));
  EXPECT_THAT(CountEngineJobs(), ElementsAre(0, 3, 0, 0));
  EXPECT_TRUE(stations_[1]->engine.jobs.contains(hosted_id));
  ExpectFullAnswers(0);
}

TEST_F(FleetGeneratorTest, AnswerOfAnUnreachableStationIsPlacedLikeANewJob) {
  KillStation(1);
  StartJobs(0, 2);
  InferenceJob job{"continued", {1, 2, 3}, 2, {.max_token_count = 998, .top_logprob_count = 0}};
  job.last_station_name = "b";
  stations_[0]->recorder.answers["continued"] = {3};
  stations_[0]->fleet.StartJob(job);
  scheduler_.RunFor(seconds(1));
  EXPECT_THAT(CountEngineJobs(), ElementsAre(2, 0, 1, 0));
}

TEST_F(FleetGeneratorTest, HostForwardsNoLateTokenOfAnEarlierRun) {
  StartJobs(0, 3);
  FakeGenerator& host = stations_[1]->engine;
  host.listener->OnTokens(
      {{.request_id = host.started_ids.at(0), .answer_index = 900, .logprobs = {{0, -1}}}});
  scheduler_.RunFor(seconds(1));
  EXPECT_THAT(CountEngineJobs(), ElementsAre(2, 1, 0, 0));
}

TEST_F(FleetGeneratorTest, StationsThatChooseFromTheSameOffersDoNotShareOnePeer) {
  for (const uint32_t index : {0, 1}) PauseEngine(index);
  scheduler_.RunFor(seconds(2));
  for (const uint32_t index : {0, 1}) {
    stations_[index]->fleet.StartJob(
        {"id", {1}, 1, {.max_token_count = 999, .top_logprob_count = 0}});
  }
  scheduler_.RunFor(seconds(1));
  EXPECT_THAT(CountEngineJobs(), ElementsAre(0, 0, 1, 1));
  EXPECT_EQ(GetStatus(1).peer_stations[2].state, PeerStationState::kReady);
  EXPECT_EQ(GetStatus(0).peer_stations[2].state, PeerStationState::kReady);
}

TEST_F(FleetGeneratorTest, StationThatWasSlowForItsOwnJobGetsFewerJobs) {
  for (uint32_t index = 0; index < kStationCount; ++index) {
    stations_[index]->engine.row_time = milliseconds(index == 1 ? 60 : 20);
    StartJobs(index, 1, 50);
    ExpectFullAnswers(index);
  }
  scheduler_.RunFor(seconds(1));
  StartJobs(0, 25);
  EXPECT_THAT(CountEngineJobs(), ElementsAre(9, 0, 8, 8));
}

TEST_F(FleetGeneratorTest, StationThatWasSlowIsTriedAgainAfterAMinuteBesideBusyPeers) {
  for (uint32_t index = 0; index < kStationCount; ++index) {
    stations_[index]->engine.row_time = milliseconds(index == 1 ? 60 : 20);
    StartJobs(index, 1, 50);
    ExpectFullAnswers(index);
  }
  stations_[1]->engine.row_time = milliseconds(20);
  scheduler_.RunFor(std::chrono::minutes(10));  // Beside idle peers, the sample stays.
  StartJobs(0, 15, 3000);
  scheduler_.RunFor(seconds(55));
  EXPECT_THAT(CountEngineJobs(), ElementsAre(5, 0, 5, 5));
  scheduler_.RunFor(seconds(10));
  StartJobs(0, 5, 3000);
  EXPECT_THAT(CountEngineJobs(), Each(5));
}

TEST_F(FleetGeneratorTest, PlacementCountsTheJobsAndPromptsOfAPeersOtherCoordinators) {
  stations_[1]->fleet.SetSiblingLoadSource([] { return EngineLoad{.job_count = 3}; });
  stations_[2]->fleet.SetSiblingLoadSource(
      [] { return EngineLoad{.job_count = 1, .prefill_token_count = kExpectedAnswerTokenCount}; });
  scheduler_.RunFor(seconds(2));
  StartJobs(0, 11);
  EXPECT_THAT(CountEngineJobs(), ElementsAre(4, 1, 2, 4));
}

TEST_F(FleetGeneratorTest, IdleCoordinatorOffersThePassTimeOfItsStation) {
  for (uint32_t index = 0; index < kStationCount; ++index) {
    stations_[index]->fleet.SetSiblingLoadSource([index] {
      return EngineLoad{.job_count = 1, .pass_time = milliseconds(index == 1 ? 300 : 150)};
    });
  }
  scheduler_.RunFor(seconds(5));
  StartJobs(0, 9);
  EXPECT_THAT(CountEngineJobs(), ElementsAre(3, 0, 3, 3));
}

TEST_F(FleetGeneratorTest, PassTimeThatOtherCoordinatorsExplainMovesNoJob) {
  for (auto& station : stations_) station->engine.row_time = milliseconds(150);
  for (uint32_t index = 0; index < kStationCount; ++index) {
    StartJobs(index, 1, 20);
    ExpectFullAnswers(index);
  }
  StartJobs(0, 3);
  ASSERT_THAT(CountEngineJobs(), ElementsAre(2, 1, 0, 0));
  stations_[1]->engine.row_time = milliseconds(450);
  stations_[1]->fleet.SetSiblingLoadSource([] { return EngineLoad{.job_count = 3}; });
  scheduler_.RunFor(seconds(30));
  EXPECT_THAT(CountEngineJobs(), ElementsAre(2, 1, 0, 0));
}

TEST_F(FleetGeneratorTest, HostedJobOutlastsTheShortestDemotion) {
  StartJobs(0, 3);
  stations_[1]->fleet.SetImpairmentCheck([] { return true; });
  scheduler_.RunFor(seconds(3));
  stations_[1]->fleet.SetImpairmentCheck([] { return false; });
  scheduler_.RunFor(seconds(2));
  EXPECT_THAT(CountEngineJobs(), ElementsAre(2, 1, 0, 0));
}

TEST_F(FleetGeneratorTest, JobFollowsASharedPrefixThatAPeerComputedForItself) {
  options_.namer = BlockNamer({std::vector<TokenId>(2000, 7)});
  for (uint32_t index = 0; index < kStationCount; ++index) StartStation(index);
  scheduler_.RunFor(seconds(2));
  StartJobs(3, 1, 1000, /*prefix_length=*/2000);
  StartJobs(0, 2);
  scheduler_.RunFor(seconds(1));
  StartJobs(0, 1, 1000, /*prefix_length=*/2000);
  EXPECT_THAT(CountEngineJobs(), ElementsAre(2, 0, 0, 2));
}

TEST_F(FleetGeneratorTest, JobsThatAPartitionBroughtHomeSpreadAgainAndThenStay) {
  for (uint32_t index = 1; index < kStationCount; ++index) network_.PartitionNodes(0, index);
  for (auto& station : stations_) station->engine.row_time = milliseconds(50);
  scheduler_.RunFor(seconds(5));
  StartJobs(0, 24);
  network_.HealPartitions();
  scheduler_.RunFor(seconds(15));
  EXPECT_THAT(CountEngineJobs(), Each(::testing::AllOf(::testing::Ge(4), ::testing::Le(12))));
  const size_t start_count = stations_[1]->engine.started_ids.size();
  ExpectFullAnswers(0);
  EXPECT_EQ(stations_[0]->engine.started_ids.size(), 24);
  EXPECT_LE(stations_[1]->engine.started_ids.size(), start_count + 2);
}

TEST_F(FleetGeneratorTest, StationThatKeepsItsPromptsDelegatesNothingAndStillHosts) {
  options_.keep_prompts_local = true;
  StartStation(0);
  scheduler_.RunFor(seconds(2));
  StartJobs(1, 4);
  ASSERT_THAT(CountEngineJobs(), ElementsAre(1, 2, 1, 0));
  ExpectFullAnswers(1);
  StartJobs(0, 20, 3000);
  InferenceJob job{"continued", {1, 2, 3}, 2, {.max_token_count = 3000, .top_logprob_count = 0}};
  job.last_station_name = "b";
  stations_[0]->recorder.answers["continued"] = {3};
  stations_[0]->fleet.StartJob(job);
  scheduler_.RunFor(seconds(10));
  PauseEngine(0);
  scheduler_.RunFor(seconds(10));
  EXPECT_THAT(CountEngineJobs(), ElementsAre(21, 0, 0, 0));
  EXPECT_FALSE(GetStatus(0).HasWorkingPeer());
}

TEST_F(FleetGeneratorTest, RandomFaultsChangeNoAnswer) {
  SplitMix64& random = scheduler_.GetRandom();
  for (int step = 0; step < 600; ++step) {
    const auto first = static_cast<uint32_t>(random.DrawBelow(kStationCount));
    const uint32_t second = (first + 1 + random.DrawBelow(kStationCount - 1)) % kStationCount;
    const uint64_t action = random.DrawBelow(12);
    if (action == 0) network_.BlockLink(first, second);
    if (action == 1) network_.ResetConnections(first, second);
    if (action == 2) network_.HealPartitions();
    if (action == 3) PauseEngine(first);
    if (action == 4 || action == 5) stations_[first]->engine.status.pause_reason.clear();
    if (action == 6 && first != 0) StartStation(first);
    if (action > 6)
      StartJobs(std::min(first, second), 1 + random.DrawBelow(3), 1 + random.DrawBelow(200));
    scheduler_.RunFor(milliseconds(random.DrawBelow(600)));
  }
  for (auto& station : stations_) station->engine.status.pause_reason.clear();
  for (uint32_t index = 0; index < kStationCount; ++index) ExpectFullAnswers(index);
}

}  // namespace
}  // namespace codedlm::coordinator
