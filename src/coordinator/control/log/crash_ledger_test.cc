// Requests that crash their owners, through whole request logs in virtual time.

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "coordinator/control/log/log_fixture.h"
#include "coordinator/control/state/crash_record.h"

namespace codedlm::coordinator {
namespace {

// A supervisor restarts each coordinator that has ended.
class OwnerCrashTest : public RequestLogTest, public ::testing::WithParamInterface<uint32_t> {
 protected:
  struct Request {
    RequestSpec spec;
    std::string id;
  };

  OwnerCrashTest() { options_.unread_timeout = std::chrono::hours(1); }

  void SubmitRequests(int request_count, uint32_t token_count, std::vector<Request>& requests) {
    std::vector<PendingReply> replies;
    for (int count = 0; count < request_count; ++count) {
      requests.push_back({MakeSpec(token_count)});
      replies.push_back(StartSubmission(0, requests.back().spec));
    }
    for (size_t index = 0; index < replies.size(); ++index) {
      requests[index].id = (*AwaitReply(replies[index]))->id;
    }
  }

  void CrashReplica(uint32_t id) {
    crash_reports_[id].WriteReport(++report_count_);
    KillAndRestartReplica(id);
  }

  void KillAndRestartReplica(uint32_t id) {
    KillReplica(id);
    scheduler_.ScheduleEvent(restart_delay_, [this, id] { StartReplica(id); });
  }

  // Crashes the coordinator `id` once per `period`, unless it is down.
  void StartRestartLoop(uint32_t id, Duration period) {
    scheduler_.ScheduleEvent(period, [this, id, period] {
      if (!has_restart_loops_) return;
      if (replicas_[id]) CrashReplica(id);
      StartRestartLoop(id, period);
    });
  }

  void StopRestartLoops() {
    has_restart_loops_ = false;
    RunFor(5);
  }

  // Crashes each coordinator on which one of `fatal_requests_` has run for `crash_delay_`.
  void RunWithCrashes(Duration duration, const std::function<bool()>& is_done = nullptr) {
    constexpr Duration kStep = std::chrono::milliseconds(10);
    for (Duration time{}; time < duration && !(is_done && is_done()); time += kStep) {
      // Without a delay, the crash precedes the next token, although it is checked once per step.
      for (auto& replica : replicas_) {
        if (!replica || crash_delay_ > Duration::zero()) continue;
        for (const Request& request : fatal_requests_)
          replica->generator->blocked_request_ids.insert(request.id);
      }
      scheduler_.RunFor(kStep);
      for (uint32_t id = 0; id < replicas_.size(); ++id) {
        const bool has_fatal_job =
            replicas_[id] && std::ranges::any_of(fatal_requests_, [&](const Request& request) {
              return GetGenerator(id).jobs.contains(request.id);
            });
        run_times_[id] = has_fatal_job ? run_times_[id] + kStep : Duration();
        if (run_times_[id] <= crash_delay_) continue;
        crashed_job_counts_.push_back(GetGenerator(id).jobs.size());
        crashed_owner_ids_.insert(id);
        for (const auto& [request_id, job] : GetGenerator(id).jobs)
          ++request_crash_counts_[request_id];
        for (uint32_t crashed_id = 0; crashed_id < replicas_.size(); ++crashed_id) {
          if (replicas_[crashed_id] && (crashed_id == id || crashes_all_coordinators_))
            CrashReplica(crashed_id);
        }
      }
    }
  }

  void ExpectOutcomes(RequestState fatal_state) {
    for (const Request& request : fatal_requests_) {
      EXPECT_EQ((*GetRequest(0, request.id))->state, fatal_state);
    }
    for (const Request& request : other_requests_) {
      ExpectFullAnswer(OpenStream(0, request.id), request.spec);
    }
  }

  // Returns nullopt if no live coordinator runs the request.
  std::optional<uint32_t> FindOwner(const Request& request) {
    for (uint32_t id = 0; id < replicas_.size(); ++id) {
      if (replicas_[id] && GetGenerator(id).jobs.contains(request.id)) return id;
    }
    return std::nullopt;
  }

  Duration restart_delay_ = std::chrono::seconds(2);
  Duration crash_delay_{};
  uint64_t report_count_ = 0;
  bool crashes_all_coordinators_ = false;
  bool has_restart_loops_ = true;
  std::vector<Request> fatal_requests_;
  std::vector<Request> other_requests_;
  std::map<uint32_t, Duration> run_times_;
  std::vector<size_t> crashed_job_counts_;  // Of each crashed coordinator.
  std::multiset<uint32_t> crashed_owner_ids_;
  std::map<std::string, uint32_t> request_crash_counts_;  // By request id.
};

INSTANTIATE_TEST_SUITE_P(CoordinatorCounts, OwnerCrashTest, ::testing::Values(1, 3, 4));

TEST_P(OwnerCrashTest, FatalRequestRunsAloneTwiceAndIsRefused) {
  StartStation(GetParam());
  SubmitRequests(9, 3000, other_requests_);
  SubmitRequests(1, 3000, fatal_requests_);
  RunWithCrashes(std::chrono::minutes(4));
  ASSERT_THAT(crashed_job_counts_.size(), ::testing::AnyOf(5, 6));
  EXPECT_GT(crashed_job_counts_[0], 1);
  EXPECT_THAT(std::span(crashed_job_counts_).last(2), ::testing::Each(1));
  ExpectOutcomes(RequestState::kRefused);
  EXPECT_THAT((*GetRequest(0, fatal_requests_[0].id))->outcome_reason,
              ::testing::HasSubstr("crashed"));
}

TEST_P(OwnerCrashTest, RequestIsRefusedIfItGetsTokensAndItsOwnersRestartAtOnce) {
  crash_delay_ = std::chrono::seconds(4);
  restart_delay_ = {};
  StartStation(GetParam());
  SubmitRequests(6, 3000, other_requests_);
  SubmitRequests(1, 8000, fatal_requests_);
  RunWithCrashes(std::chrono::minutes(4));
  EXPECT_EQ(crashed_job_counts_.size(), 5);
  ExpectOutcomes(RequestState::kRefused);
}

TEST_P(OwnerCrashTest, RequestsThatCrashAllOwnersAtOnceAreRefused) {
  StartStation(GetParam());
  SubmitRequests(3, 3000, other_requests_);
  SubmitRequests(5, 3000, fatal_requests_);
  RunWithCrashes(std::chrono::minutes(5));
  ExpectOutcomes(RequestState::kRefused);
}

TEST_F(OwnerCrashTest, RequestsThatBecomeFatalInTurnDoNotLowerEachOthersCounts) {
  restart_delay_ = std::chrono::seconds(1);
  StartStation();
  std::vector<Request> requests;
  for (uint32_t id = 0; id < 3; ++id) GetGenerator(id).is_prefilling = true;
  SubmitRequests(8, 3000, requests);
  for (const Request& request : requests) {
    fatal_requests_.push_back(request);
    RunWithCrashes(std::chrono::seconds(1));
  }
  RunWithCrashes(std::chrono::minutes(5));
  ExpectOutcomes(RequestState::kRefused);
  EXPECT_THAT(
      request_crash_counts_,
      ::testing::Each(::testing::Pair(::testing::_, ::testing::Le(CrashRecord::kMaxCrashCount))));
}

TEST_F(OwnerCrashTest, FatalRequestsThatArriveDuringAControlPeriodDoNotDelayItsRefusal) {
  restart_delay_ = std::chrono::seconds(1);
  StartStation();
  for (int count = 0; count < 4; ++count) {
    std::vector<Request> requests;
    for (auto& replica : replicas_) replica->generator->is_prefilling = true;
    SubmitRequests(1, 3000, requests);
    fatal_requests_.push_back(requests[0]);
    RunWithCrashes(std::chrono::seconds(25));
    ASSERT_TRUE(RunUntil([&] { return replicas_[0] && replicas_[1] && replicas_[2]; }));
  }
  RunWithCrashes(std::chrono::seconds(30));
  EXPECT_LE(crashed_job_counts_.size(), 6 * fatal_requests_.size());
  ExpectOutcomes(RequestState::kRefused);
}

// One coordinator also fails by itself. The parameter is the period of its failures in seconds.
class RestartLoopTest : public OwnerCrashTest {};

INSTANTIATE_TEST_SUITE_P(PeriodSeconds, RestartLoopTest, ::testing::Values(3, 5, 8));

TEST_P(RestartLoopTest, FatalRequestIsRefusedOnAnIdleStation) {
  restart_delay_ = std::chrono::seconds(1);
  StartStation();
  SubmitRequests(1, 3000, fatal_requests_);
  StartRestartLoop(2, std::chrono::seconds(GetParam()));
  RunWithCrashes(std::chrono::minutes(3));
  StopRestartLoops();
  EXPECT_LE(crashed_job_counts_.size(), CrashRecord::kMaxCrashCount);
  ExpectOutcomes(RequestState::kRefused);
}

TEST_P(RestartLoopTest, FatalRequestsAreRefusedAndTheOthersFinish) {
  restart_delay_ = std::chrono::seconds(1);
  StartStation();
  SubmitRequests(6, 3000, other_requests_);
  SubmitRequests(2, 3000, fatal_requests_);
  StartRestartLoop(2, std::chrono::seconds(GetParam()));
  RunWithCrashes(std::chrono::minutes(4));
  StopRestartLoops();
  EXPECT_LE(crashed_job_counts_.size(), fatal_requests_.size() * CrashRecord::kMaxCrashCount);
  ExpectOutcomes(RequestState::kRefused);
}

TEST_P(RestartLoopTest, FatalRequestThatGetsTokensIsRefused) {
  crash_delay_ = std::chrono::seconds(6);
  restart_delay_ = std::chrono::seconds(1);
  StartStation();
  SubmitRequests(1, 100000, fatal_requests_);
  StartRestartLoop(2, std::chrono::seconds(GetParam()));
  RunWithCrashes(std::chrono::minutes(4));
  StopRestartLoops();
  // The crashes of coordinator 2 are no evidence, because it also fails without the request.
  EXPECT_LE(crashed_owner_ids_.size() - crashed_owner_ids_.count(2), CrashRecord::kMaxCrashCount);
  ExpectOutcomes(RequestState::kRefused);
}

TEST_F(OwnerCrashTest, KillsThatFollowARequestAndThenStopDoNotRefuseIt) {
  restart_delay_ = std::chrono::seconds(1);
  StartStation();
  SubmitRequests(1, 15000, other_requests_);
  for (uint32_t count = 0; count < CrashRecord::kMaxCrashCount; ++count) {
    ASSERT_TRUE(RunUntil([&] { return FindOwner(other_requests_[0]).has_value(); }));
    RunFor(2);
    KillAndRestartReplica(FindOwner(other_requests_[0]).value());
    RunFor(3);
  }
  const Stream& stream = OpenStream(0, other_requests_[0].id);
  ASSERT_TRUE(RunUntil([&] { return stream.outcome.has_value(); }));
  EXPECT_EQ(stream.outcome, RequestState::kLengthReached);
}

TEST_P(OwnerCrashTest, CancellationEndsTheCrashes) {
  StartStation(GetParam());
  SubmitRequests(3, 3000, other_requests_);
  SubmitRequests(1, 3000, fatal_requests_);
  RunWithCrashes(std::chrono::minutes(1), [&] { return !crashed_job_counts_.empty(); });
  std::optional<size_t> crash_count;
  while (!crash_count) {
    for (uint32_t id = 0; id < replicas_.size(); ++id) {
      if (!replicas_[id]) continue;
      GetLog(id).CancelRequest(fatal_requests_[0].id, {}, [&](const Result<SharedRequest>& result) {
        if (result.IsOk() && !crash_count) crash_count = crashed_job_counts_.size();
      });
    }
    RunWithCrashes(std::chrono::milliseconds(200));
  }
  RunWithCrashes(std::chrono::minutes(1));
  EXPECT_EQ(crashed_job_counts_.size(), crash_count);
  ExpectOutcomes(RequestState::kCancelled);
}

TEST_P(OwnerCrashTest, KillsInTurnOrOfOneCoordinatorRefuseNoRequest) {
  StartStation(GetParam());
  SubmitRequests(9, 30000, other_requests_);
  for (uint32_t count = 0; count < 24; ++count) {
    KillAndRestartReplica(count < 16 ? count % GetParam() : 0);
    RunFor(4);
  }
  ExpectOutcomes({});
}

TEST_F(OwnerCrashTest, RandomKillsRefuseNoRequest) {
  restart_delay_ = std::chrono::seconds(1);
  StartStation();
  SubmitRequests(9, 100000, other_requests_);
  for (int count = 0; count < 50; ++count) {
    for (uint32_t id = 0; id < 3; ++id) GetGenerator(id).row_time = std::chrono::milliseconds(100);
    RunFor(3);
    KillAndRestartReplica(scheduler_.GetRandom().DrawBelow(3));
    RunFor(1.01);
  }
  RunFor(10);
  EXPECT_EQ(GetLog(0).GetStationStatus().retained_request_count, 0);
}

TEST_F(OwnerCrashTest, KillsThatFollowARequestAndContinueWithoutItRefuseNoRequest) {
  restart_delay_ = std::chrono::seconds(1);
  StartStation();
  SubmitRequests(1, 15000, other_requests_);
  for (uint32_t count = 0; count < 25; ++count) {
    KillAndRestartReplica(FindOwner(other_requests_[0]).value_or(count % 3));
    RunFor(5);
  }
  ExpectOutcomes({});
}

TEST_F(OwnerCrashTest, CrashesThatFollowARequestAndContinueWithoutItRefuseNoRequest) {
  restart_delay_ = std::chrono::seconds(1);
  StartStation();
  SubmitRequests(1, 15000, other_requests_);
  for (uint32_t count = 0; count < 25; ++count) {
    CrashReplica(FindOwner(other_requests_[0]).value_or(count % 3));
    RunFor(5);
  }
  ExpectOutcomes({});
}

// The crashes have another cause, which ends while the request is held back.
TEST_F(OwnerCrashTest, KnownIssueCrashesThatEndDuringAControlPeriodRefuseARequest) {
  restart_delay_ = std::chrono::seconds(1);
  StartStation();
  SubmitRequests(1, 15000, other_requests_);
  for (uint32_t count = 0; count < 6; ++count) {
    if (const std::optional<uint32_t> owner_id = FindOwner(other_requests_[0]))
      CrashReplica(*owner_id);
    RunFor(5);
  }
  RunFor(40);
  const RequestState state = (*GetRequest(0, other_requests_[0].id))->state;
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(state, RequestState::kRefused), "state");
}

TEST_F(OwnerCrashTest, RandomCrashesRefuseNoRequest) {
  restart_delay_ = std::chrono::seconds(1);
  StartStation();
  SubmitRequests(9, 100000, other_requests_);
  for (int count = 0; count < 50; ++count) {
    for (uint32_t id = 0; id < 3; ++id) GetGenerator(id).row_time = std::chrono::milliseconds(100);
    RunFor(3);
    CrashReplica(scheduler_.GetRandom().DrawBelow(3));
    RunFor(1.01);
  }
  RunFor(10);
  EXPECT_EQ(GetLog(0).GetStationStatus().retained_request_count, 0);
}

TEST_F(OwnerCrashTest, BackgroundRequestIsIsolatedOnlyAfterTheForegroundRequests) {
  StartStation(1);
  GetGenerator(0).is_prefilling = true;
  RequestSpec background_spec = MakeSpec(1500);
  background_spec.is_background = true;
  const std::string background_id = SubmitRequest(0, background_spec);
  SubmitRequests(1, 1500, other_requests_);
  for (uint32_t count = 0; count < kIsolationCrashCount; ++count) {
    ASSERT_TRUE(RunUntil([&] { return CountJobs()[0] == 2; }));
    CrashReplica(0);
    RunFor(2.01);
    // An engine pauses a background job while any owner has a foreground one.
    GetGenerator(0).blocked_request_ids = {background_id};
  }
  RunFor(3);
  ExpectOutcomes({});
  GetGenerator(0).blocked_request_ids.clear();
  ExpectFullAnswer(OpenStream(0, background_id), background_spec);
}

TEST_F(OwnerCrashTest, TwoFailingCoordinatorsRefuseNoRequestAndKeepNoneQueued) {
  restart_delay_ = std::chrono::seconds(1);
  StartStation();
  SubmitRequests(24, 100000, other_requests_);
  std::vector<int> queued_counts(other_requests_.size());  // Consecutive samples, by request.
  for (uint32_t count = 0; count < 24; ++count) {
    for (uint32_t id = 0; id < 3; ++id) GetGenerator(id).row_time = std::chrono::milliseconds(10);
    CrashReplica(count % 2);
    RunFor(4);
    for (size_t index = 0; index < other_requests_.size(); ++index) {
      queued_counts[index] = FindOwner(other_requests_[index]) ? 0 : queued_counts[index] + 1;
    }
    ASSERT_LE(std::ranges::max(queued_counts), 3) << count;
  }
}

TEST_F(OwnerCrashTest, SilencesOfItsOwnersNeitherIsolateNorRefuseARequest) {
  StartStation();
  for (uint32_t id = 0; id < 3; ++id) GetGenerator(id).is_prefilling = true;
  SubmitRequests(1, 100, other_requests_);
  RunFor(1);
  for (int count = 0; count < 12; ++count) {
    const std::optional<uint32_t> owner_id = FindOwner(other_requests_[0]);
    ASSERT_TRUE(owner_id) << count;
    ASSERT_LT(GetGenerator(*owner_id).jobs.begin()->second.crash_count, kIsolationCrashCount);
    loops_[*owner_id].PauseTasks();
    RunFor(2);
    loops_[*owner_id].ResumeTasks();
    RunFor(2);
  }
  for (uint32_t id = 0; id < 3; ++id) GetGenerator(id).is_prefilling = false;
  ExpectOutcomes({});
}

TEST_F(OwnerCrashTest, RequestWhoseOwnersKeepPausingIsRefusedByItsProgressClock) {
  options_.refusal_timeout = std::chrono::seconds(20);
  StartStation();
  SetPauseReason("no devices");
  SubmitRequests(1, 100, fatal_requests_);
  for (auto& replica : replicas_) replica->generator->blocked_request_ids = {fatal_requests_[0].id};
  SetPauseReason("");
  for (int pause_count = 0; pause_count < 200; ++pause_count) {
    RunFor(0.3);
    const std::optional<uint32_t> owner_id = FindOwner(fatal_requests_[0]);
    if (!owner_id) break;
    loops_[*owner_id].PauseTasks();
    RunFor(1.3);
    loops_[*owner_id].ResumeTasks();
  }
  ExpectOutcomes(RequestState::kRefused);
}

TEST_F(OwnerCrashTest, RequestWaitsInTheQueueWhileTheOnlyWorkingOwnerIsolatesAnother) {
  options_.refusal_timeout = std::chrono::seconds(20);
  StartStation();
  GetGenerator(1).status.pause_reason = GetGenerator(2).status.pause_reason = "no devices";
  RunFor(2);
  SubmitRequests(1, 100, other_requests_);
  RunFor(0.2);
  for (int count = 0; count < 3; ++count) {
    crash_reports_[0].WriteReport(++report_count_);
    KillReplica(0);
    StartReplica(0);
    GetGenerator(0).is_prefilling = true;
    RunFor(4);
  }
  ASSERT_EQ(GetGenerator(0).jobs.at(other_requests_[0].id).crash_count, kIsolationCrashCount);
  const RequestSpec spec = MakeSpec(10, "other");
  const Stream& stream = OpenStream(1, SubmitRequest(1, spec));
  RunFor(60);
  GetGenerator(0).is_prefilling = false;
  ExpectFullAnswer(stream, spec);
  ExpectOutcomes({});
}

TEST_F(OwnerCrashTest, PowerCutsRefuseNoRequestEvenBeforeItsFirstToken) {
  restart_delay_ = {};
  StartStation();
  for (uint32_t id = 0; id < 3; ++id) GetGenerator(id).is_prefilling = true;
  SubmitRequests(2, 100, other_requests_);
  for (int count = 0; count < 12; ++count) {
    for (uint32_t id = 0; id < 3; ++id) KillAndRestartReplica(id);
    RunFor(0.01);
    for (uint32_t id = 0; id < 3; ++id) GetGenerator(id).is_prefilling = count < 11;
    RunFor(6);
  }
  ExpectOutcomes({});
}

// The parameter is the delay in seconds between the starts of two coordinators after a power cut.
class PowerCutTest : public OwnerCrashTest {
 protected:
  void StartRequests() {
    SubmitRequests(9, 100000, other_requests_);
    RunFor(2);
  }

  // Coordinator 0 fails `kill_delay_s` before the others.
  void ExpectNoIsolationAfterPowerCuts(uint32_t live_count, double kill_delay_s = 0) {
    for (int count = 0; count < 12; ++count) {
      KillReplica(0);
      if (kill_delay_s > 0) RunFor(kill_delay_s);
      for (uint32_t id = 1; id < live_count; ++id) KillReplica(id);
      RunFor(1);
      for (uint32_t index = 0; index < live_count; ++index) {
        if (index > 0) RunFor(GetParam());
        StartReplica((count + index) % live_count);
      }
      RunFor(4);
      for (const Request& request : other_requests_) {
        const std::optional<uint32_t> owner_id = FindOwner(request);
        ASSERT_TRUE(owner_id) << count;
        ASSERT_LT(GetGenerator(*owner_id).jobs.at(request.id).crash_count, kIsolationCrashCount);
      }
    }
  }
};

INSTANTIATE_TEST_SUITE_P(StartDelaySeconds, PowerCutTest, ::testing::Values(0, 1, 3));

TEST_P(PowerCutTest, AnswersThatGetTokensAreNotIsolated) {
  StartStation();
  StartRequests();
  ExpectNoIsolationAfterPowerCuts(3);
}

TEST_P(PowerCutTest, AnswersThatGetTokensAreNotIsolatedWhileOneCoordinatorIsDown) {
  StartStation();
  KillReplica(2);
  RunFor(2);
  StartRequests();
  ExpectNoIsolationAfterPowerCuts(2);
}

TEST_P(PowerCutTest, AnswersThatGetTokensAreNotIsolatedWhileAFormerOwnerIsDown) {
  StartStation();
  StartRequests();
  ASSERT_GT(CountJobs()[2], 0);
  KillReplica(2);
  RunFor(3);
  ExpectNoIsolationAfterPowerCuts(2);
}

TEST_P(PowerCutTest, AnswersThatGetTokensAreNotIsolatedIfOneCoordinatorFailsFirst) {
  StartStation();
  StartRequests();
  ExpectNoIsolationAfterPowerCuts(3, /*kill_delay_s=*/2);
}

TEST_F(OwnerCrashTest, FatalRequestThatGetsTokensIsRefusedWhileAFormerOwnerIsDown) {
  crash_delay_ = std::chrono::seconds(4);
  StartStation();
  SubmitRequests(6, 3000, other_requests_);
  SubmitRequests(1, 100000, fatal_requests_);
  RunFor(2);
  const uint32_t dead_id = FindOwner(fatal_requests_[0]).value();
  KillReplica(dead_id);
  RunWithCrashes(std::chrono::minutes(4));
  ASSERT_EQ(crashed_job_counts_.size(), 5);
  EXPECT_THAT(std::span(crashed_job_counts_).last(2), ::testing::Each(1));
  EXPECT_EQ((*GetRequest((dead_id + 1) % 3, fatal_requests_[0].id))->state, RequestState::kRefused);
  StartReplica(dead_id);
  RunFor(5);
  ExpectOutcomes(RequestState::kRefused);
}

TEST_F(OwnerCrashTest, FatalRequestThatGetsTokensIsRefusedAcrossStoreOutages) {
  crash_delay_ = std::chrono::seconds(4);
  restart_delay_ = std::chrono::seconds(10);
  StartStation();
  KillReplica(2);
  RunFor(2);
  SubmitRequests(1, 100000, fatal_requests_);
  RunWithCrashes(std::chrono::minutes(5));
  ASSERT_TRUE(RunUntil([&] { return replicas_[0] && replicas_[1]; }));
  RunFor(5);
  const RequestState state = (*GetRequest(0, fatal_requests_[0].id))->state;
  EXPECT_EQ(state, RequestState::kRefused);
}

TEST_F(OwnerCrashTest, ThreeFatalRequestsThatGetTokensAreRefused) {
  crash_delay_ = std::chrono::seconds(4);
  restart_delay_ = std::chrono::seconds(3);
  StartStation();
  SubmitRequests(3, 100000, fatal_requests_);
  RunWithCrashes(std::chrono::minutes(3));
  RunFor(15);
  ExpectOutcomes(RequestState::kRefused);
}

TEST_F(OwnerCrashTest, RequestThatCrashesAllCoordinatorsIsRefused) {
  crashes_all_coordinators_ = true;
  StartStation();
  SubmitRequests(1, 3000, fatal_requests_);
  RunWithCrashes(std::chrono::minutes(5));
  RunFor(5);
  const RequestState state = (*GetRequest(0, fatal_requests_[0].id))->state;
  EXPECT_EQ(state, RequestState::kRefused);
}

TEST_F(OwnerCrashTest, RequestThatGetsTokensAndCrashesAllCoordinatorsIsRefused) {
  crashes_all_coordinators_ = true;
  crash_delay_ = std::chrono::seconds(4);
  StartStation();
  SubmitRequests(3, 3000, other_requests_);
  SubmitRequests(1, 8000, fatal_requests_);
  RunWithCrashes(std::chrono::minutes(4));
  EXPECT_EQ(crashed_job_counts_.size(), 5);
  ExpectOutcomes(RequestState::kRefused);
}

TEST_F(OwnerCrashTest, RequestThatOutlastsItsFirstProbationsIsRefused) {
  crash_delay_ = std::chrono::seconds(30);
  StartStation();
  SubmitRequests(1, 100000, fatal_requests_);
  RunWithCrashes(std::chrono::minutes(5));
  EXPECT_LE(crashed_job_counts_.size(), CrashRecord::kMaxCrashCount);
  ExpectOutcomes(RequestState::kRefused);
}

TEST_P(RestartLoopTest, CrashesOfOneBoardRefuseAndIsolateNoRequest) {
  restart_delay_ = std::chrono::seconds(1);
  StartStation();
  SubmitRequests(9, 15000, other_requests_);
  StartRestartLoop(2, std::chrono::seconds(GetParam()));
  for (int step = 0; step < 120; ++step) {
    RunFor(1);
    for (const Request& request : other_requests_) {
      if (const std::optional<uint32_t> owner_id = FindOwner(request)) {
        ASSERT_LT(GetGenerator(*owner_id).jobs.at(request.id).crash_count, kIsolationCrashCount);
      }
    }
  }
  StopRestartLoops();
  ExpectOutcomes({});
}

}  // namespace
}  // namespace codedlm::coordinator
