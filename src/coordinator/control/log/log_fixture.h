#pragma once

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "coordinator/control/log/request_log.h"
#include "coordinator/control/state/mutations.h"
#include "sampling/stop_rule.h"
#include "testing/fakes/simulated_store.h"

namespace codedlm::coordinator {

inline constexpr uint32_t kTestDeviceCount = 4;

inline const text::TextCodec& GetFakeCodec() {
  static const text::TextCodec kCodec = text::TextCodec::CreateByteLevel(100000, 8192);
  return kCodec;
}

// The token that the fake generator produces at `position` of the prompt and answer together.
inline TokenId ComputeFakeToken(uint64_t seed, size_t position) {
  return SplitMix64::ComputeOutput(seed, position) % GetFakeCodec().GetVocabularySize();
}

inline std::vector<TokenId> ComputeFakeAnswer(const RequestSpec& spec) {
  std::vector<TokenId> answer;
  for (size_t index = 0; index < spec.parameters.max_token_count; ++index) {
    answer.push_back(ComputeFakeToken(spec.parameters.sampling.seed, spec.prompt.size() + index));
  }
  return answer;
}

// Produces one token per job in each pass, unless it is paused or prefilling.
class FakeGenerator final : public Generator {
 public:
  explicit FakeGenerator(EventLoop& loop)
      : step_timer_(loop, kMinPassTime, [this] { RunStep(); }),
        status_timer_(loop, std::chrono::milliseconds(100), [this] {
          status.running_job_count = jobs.size();
          status.decode_pass_time =
              duration_cast<std::chrono::microseconds>(jobs.empty() ? Duration() : GetPassTime());
          listener->OnStatus(MakeStatus());
        }) {
    status.devices.resize(kTestDeviceCount, {.state = DeviceState::kReady});
  }

  void StartJob(InferenceJob job) override {
    started_ids.push_back(job.request_id);
    jobs[job.request_id] = job;
  }
  void StopJob(std::string request_id) override {
    jobs.erase(request_id);
    standbys.erase(request_id);
  }
  void SetStandby(std::string request_id, std::optional<uint32_t> coordinator_id) override {
    standbys[request_id] = coordinator_id;
  }
  void SetSlotRecords(std::vector<SlotRecord> records) override { slots = std::move(records); }
  void SetLagState(LagState state) override { lag = state; }

  GeneratorListener* listener = nullptr;
  GeneratorStatus status;
  bool is_prefilling = false;
  LagState lag;
  std::set<std::string> blocked_request_ids;  // These jobs get no token.
  Duration row_time{};                        // What each job adds to a pass.
  std::map<std::string, InferenceJob> jobs;
  std::map<std::string, std::optional<uint32_t>> standbys;
  std::vector<std::string> started_ids;
  std::vector<SlotRecord> slots;

 private:
  static constexpr Duration kMinPassTime = std::chrono::milliseconds(10);

  Duration GetPassTime() const { return std::max<Duration>(kMinPassTime, row_time * jobs.size()); }

  // Unless a test describes them, prefilling jobs wait behind other jobs.
  GeneratorStatus MakeStatus() const {
    GeneratorStatus result = status;
    if (!is_prefilling || !status.prefilling_jobs.empty()) return result;
    for (const auto& [id, job] : jobs) {
      result.prefilling_jobs.push_back({id, 0, static_cast<uint32_t>(job.tokens.size())});
    }
    return result;
  }

  void RunStep() {
    if (!status.pause_reason.empty() || is_prefilling) return;
    pass_age_ += kMinPassTime;
    if (pass_age_ < GetPassTime()) return;
    pass_age_ %= GetPassTime();
    std::vector<GeneratedToken> tokens;
    for (auto& [id, job] : jobs) {
      if (job.tokens.size() == job.GetMaxTotalTokenCount() || blocked_request_ids.contains(id))
        continue;
      const auto index = static_cast<uint32_t>(job.tokens.size() - job.prompt_token_count);
      const TokenId token = ComputeFakeToken(job.parameters.sampling.seed, job.tokens.size());
      tokens.push_back({id, index, token, /*cached_prompt_token_count=*/2,
                        sampling::FindFinishReason(GetFakeCodec(), job.parameters,
                                                   std::span(job.tokens).last(index), token)});
      tokens.back().logprobs.assign(job.parameters.GetLogprobCount(), {token, -1});
      job.tokens.push_back(token);
    }
    for (const GeneratedToken& token : tokens) {
      if (token.finish_reason) jobs.erase(token.request_id);
    }
    if (!tokens.empty()) listener->OnTokens(tokens);
  }

  Duration pass_age_{};
  PeriodicTimer step_timer_;
  PeriodicTimer status_timer_;
};

// Lets a test delay or alter what one replica gets from the store.
class InterceptedStore final : public store::KeyValueStore {
 public:
  explicit InterceptedStore(std::unique_ptr<store::KeyValueStore> store)
      : store_(std::move(store)) {}

  void CommitTransaction(store::Transaction transaction,
                         Callback<store::StorePosition> on_done) override {
    ++commit_count;
    RunOrHold(holds_commits, [=, this] { store_->CommitTransaction(transaction, on_done); });
  }
  void ReadPosition(Callback<store::StorePosition> on_done) override {
    store_->ReadPosition(on_done);
  }
  void ReadRange(std::string first_key, store::Revision revision,
                 Callback<store::RangePage> on_done) override {
    ++page_count;
    RunOrHold(page_count == held_page_number,
              [=, this] { store_->ReadRange(first_key, revision, on_done); });
  }
  void WatchChanges(store::Revision first_revision,
                    Callback<std::vector<store::KeyChange>> on_changes) override {
    store_->WatchChanges(first_revision, [=, this](Result<std::vector<store::KeyChange>> changes) {
      if (std::exchange(compacts_next_changes, false))
        changes = Status(StatusCode::kNotFound, "compacted");
      if (changes.IsOk() && alter_changes) alter_changes(*changes);
      RunOrHold(holds_changes, [=] { on_changes(changes); });
    });
  }
  void ProtectRevision(store::Revision revision, std::function<void(Status)> on_done) override {
    protected_revision = std::max(protected_revision, revision);
    RunOrHold(holds_protection, [=, this] { store_->ProtectRevision(revision, on_done); });
  }
  void ReportDivergence() override { ++divergence_count; }
  bool IsLeader() const override { return store_->IsLeader(); }
  void TransferLeadership(uint32_t successor_id) override {
    store_->TransferLeadership(successor_id);
  }
  Status CheckFreeSpace() const override { return store_->CheckFreeSpace(); }
  Status CheckProtection() const override { return protection_status; }
  std::string GetWaitReason() const override { return store_->GetWaitReason(); }

  void RunHeldCalls() {
    for (const EventLoop::Task& call : std::exchange(held_calls_, {})) call();
  }

  bool holds_commits = false;
  bool holds_changes = false;
  bool holds_protection = false;
  bool compacts_next_changes = false;
  std::function<void(std::vector<store::KeyChange>&)> alter_changes;
  Status protection_status;
  store::Revision protected_revision = 0;
  int divergence_count = 0;
  int page_count = 0;
  int held_page_number = 0;  // The value of page_count for the read that is held.
  int commit_count = 0;

 private:
  void RunOrHold(bool is_held, EventLoop::Task call) {
    is_held ? held_calls_.push_back(std::move(call)) : call();
  }

  std::unique_ptr<store::KeyValueStore> store_;
  std::vector<EventLoop::Task> held_calls_;
};

class MemoryCrashReports final : public CrashReportStorage {
 public:
  void SetRunningRequests(const std::vector<std::string>& request_ids) override {
    running_ids_ = {request_ids.begin(), request_ids.end()};
  }
  const std::vector<CrashReport>& GetReports() const override { return reports_; }
  void RemoveReport(uint64_t id) override {
    std::erase_if(reports_, [id](const CrashReport& report) { return report.id == id; });
  }
  // What a dying process does.
  void WriteReport(uint64_t id) { reports_.push_back({id, running_ids_}); }

 private:
  std::set<std::string> running_ids_;
  std::vector<CrashReport> reports_;
};

// Request logs on a simulated store and network, in virtual time.
// Adds the key with the digest {first_byte} for the user "user".
inline Mutation MakeKeyAddition(uint8_t first_byte) {
  return MakeApiKeyAddition("user", 0, [=](int64_t) { return Digest{first_byte}; });
}

class RequestLogTest : public ::testing::Test {
 protected:
  struct Replica {
    std::unique_ptr<InterceptedStore> store;
    std::unique_ptr<Transport> transport;
    std::unique_ptr<FakeGenerator> generator;
    std::unique_ptr<RequestLog> log;
  };

  // What a subscriber has received.
  struct Stream {
    std::vector<TokenId> tokens;
    std::optional<RequestState> outcome;
    std::string pause_reason;
    RequestProgress progress;
    Status status;
    Duration largest_gap{};
    TimePoint last_token_time;
    Subscription subscription;
  };

  using PendingReply = std::shared_ptr<std::optional<Result<SharedRequest>>>;

  RequestLogTest() { spdlog::set_level(spdlog::level::off); }

  void StartStation(uint32_t coordinator_count = 3) {
    options_.coordinator_count = store_options_.coordinator_count = coordinator_count;
    store_.emplace(scheduler_, network_, store_options_);
    replicas_.resize(coordinator_count);
    for (uint32_t id = 0; id < coordinator_count; ++id) loops_.emplace_back(scheduler_, id);
    for (uint32_t id = 0; id < coordinator_count; ++id) StartReplica(id);
    RunFor(5);
  }

  void StartReplica(uint32_t id) {
    Replica& replica = replicas_[id].emplace();
    replica.store = std::make_unique<InterceptedStore>(store_->CreateClient(loops_[id]));
    replica.transport = network_.CreateTransport(loops_[id], {"peers", "peers", {.index = id}});
    replica.generator = std::make_unique<FakeGenerator>(loops_[id]);
    options_.coordinator_id = id;
    ++options_.random_seed[0];
    options_.crash_reports = &crash_reports_[id];
    crash_reports_[id].SetRunningRequests({});
    replica.log = RequestLog::Create(options_, loops_[id], *replica.store, *replica.transport,
                                     *replica.generator);
    replica.generator->listener = replica.log.get();
  }

  void KillReplica(uint32_t id) {
    loops_[id].DropTasks();
    replicas_[id].reset();
  }

  void IsolateReplica(uint32_t id) {
    for (uint32_t other = 0; other < replicas_.size(); ++other) {
      if (other != id) network_.PartitionNodes(id, other);
    }
  }

  RequestLog& GetLog(uint32_t id) { return *replicas_[id]->log; }
  FakeGenerator& GetGenerator(uint32_t id) { return *replicas_[id]->generator; }
  InterceptedStore& GetStore(uint32_t id) { return *replicas_[id]->store; }

  void SetPauseReason(const std::string& reason) {
    for (auto& replica : replicas_) {
      if (replica) replica->generator->status.pause_reason = reason;
    }
  }

  void RunFor(double seconds) {
    scheduler_.RunFor(std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds)));
  }
  bool RunUntil(const std::function<bool()>& condition) {
    return scheduler_.RunUntil(condition, std::chrono::minutes(5));
  }

  RequestSpec MakeSpec(uint32_t max_token_count, const std::string& user = "user") {
    return {
        .user = user,
        .prompt = {1, 2, 3},
        .parameters = {.max_token_count = max_token_count, .sampling = {.seed = ++spec_count_}}};
  }

  PendingReply StartSubmission(uint32_t id, const RequestSpec& spec, const std::string& key = "") {
    auto reply = std::make_shared<std::optional<Result<SharedRequest>>>();
    GetLog(id).SubmitRequest(spec, key, {}, [reply](Result<SharedRequest> result) {
      reply->emplace(std::move(result));
    });
    return reply;
  }

  Result<SharedRequest> AwaitReply(const PendingReply& reply) {
    CODEDLM_CHECK(RunUntil([&] { return reply->has_value(); }));
    return **reply;
  }

  template <typename T, typename Starter>
  T AwaitResult(Starter start) {
    std::optional<T> result;
    start([&](T value) { result.emplace(std::move(value)); });
    CODEDLM_CHECK(RunUntil([&] { return result.has_value(); }));
    return std::move(*result);
  }

  std::string SubmitRequest(uint32_t id, const RequestSpec& spec, const std::string& key = "") {
    return (*AwaitReply(StartSubmission(id, spec, key)))->id;
  }

  Result<SharedRequest> GetRequest(uint32_t id, const std::string& request_id) {
    return AwaitResult<Result<SharedRequest>>(
        [&](auto on_done) { GetLog(id).GetRequest(request_id, on_done); });
  }

  Stream& OpenStream(uint32_t id, const std::string& request_id) {
    Stream& stream = streams_.emplace_back();
    stream.last_token_time = scheduler_.GetTime();
    EXPECT_TRUE(GetRequest(id, request_id).IsOk());
    SubscribeStream(id, request_id, stream);
    return stream;
  }

  void SubscribeStream(uint32_t id, const std::string& request_id, Stream& stream) {
    auto on_update = [this, id, request_id, &stream](const RequestUpdate& update) {
      if (resumes_streams_ && update.status.GetCode() == StatusCode::kUnavailable)
        return ResumeStream((id + 1) % replicas_.size(), request_id, stream);
      EXPECT_FALSE(stream.outcome || !stream.status.IsOk()) << "an update follows the last one";
      stream.status = update.status;
      stream.pause_reason = update.pause_reason;
      if (update.request && update.request->IsFinished()) stream.outcome = update.request->state;
      stream.progress = update.progress;
      if (!update.request || update.request->answer.size() <= stream.tokens.size()) return;
      const auto new_tokens = std::span(update.request->answer).subspan(stream.tokens.size());
      stream.tokens.insert(stream.tokens.end(), new_tokens.begin(), new_tokens.end());
      stream.largest_gap =
          std::max(stream.largest_gap, scheduler_.GetTime() - stream.last_token_time);
      stream.last_token_time = scheduler_.GetTime();
    };
    stream.subscription = GetLog(id).SubscribeToRequest(request_id, on_update);
  }

  void ResumeStream(uint32_t id, const std::string& request_id, Stream& stream) {
    GetLog(id).GetRequest(request_id, [=, this, &stream](const Result<SharedRequest>& request) {
      if (request.IsOk()) return SubscribeStream(id, request_id, stream);
      scheduler_.ScheduleEvent(std::chrono::milliseconds(200), [=, this, &stream] {
        ResumeStream((id + 1) % replicas_.size(), request_id, stream);
      });
    });
  }

  void ExpectFullAnswer(const Stream& stream, const RequestSpec& spec) {
    ASSERT_TRUE(RunUntil([&] { return stream.outcome.has_value(); })) << stream.status.GetMessage();
    EXPECT_EQ(stream.outcome, RequestState::kLengthReached);
    EXPECT_EQ(stream.tokens, ComputeFakeAnswer(spec));
  }

  // Of the live replicas.
  size_t CountStarts() {
    size_t count = 0;
    for (auto& replica : replicas_) count += replica ? replica->generator->started_ids.size() : 0;
    return count;
  }

  // By coordinator id; 0 for a dead one.
  std::vector<size_t> CountJobs() {
    std::vector<size_t> counts;
    for (auto& replica : replicas_) counts.push_back(replica ? replica->generator->jobs.size() : 0);
    return counts;
  }

  // With --gtest_shuffle, each --gtest_repeat iteration has another seed.
  testing::Scheduler scheduler_{static_cast<uint64_t>(
      GTEST_FLAG_GET(shuffle) ? ::testing::UnitTest::GetInstance()->random_seed() : 1)};
  testing::SimulatedNetwork network_{scheduler_};
  testing::SimulatedStoreOptions store_options_;
  RequestLogOptions options_{.device_count = kTestDeviceCount, .model_digest = {0, 0, 1}};
  std::map<uint32_t, MemoryCrashReports> crash_reports_;  // By coordinator id.
  std::optional<testing::SimulatedStore> store_;
  std::deque<testing::SimulatedLoop> loops_;
  std::vector<std::optional<Replica>> replicas_;
  std::deque<Stream> streams_;
  bool resumes_streams_ = false;  // Whether a closed stream continues on the next replica.
  uint64_t spec_count_ = 0;
};

}  // namespace codedlm::coordinator
