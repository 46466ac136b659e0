// Batches on whole request logs, in virtual time. A stand-in for the API submits their lines.

#include "batch/batch_runner.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "coordinator/control/log/log_fixture.h"

namespace codedlm::batch {
namespace {

using coordinator::RequestState;
using proto::BatchValue;
using proto::FileValue;
using ::testing::Each;

class BatchRunnerTest : public coordinator::RequestLogTest {
 protected:
  void SetUp() override {
    StartStation();
    for (uint32_t id = 0; id < 3; ++id) StartRunner(id);
  }

  void StartRunner(uint32_t id) {
    const auto run_on_worker = [this, id](const std::string&, const ComputeTask& task) {
      task.work(0);
      loops_[id].PostTask(task.on_done);
    };
    runners_[id].emplace(
        loops_[id], GetLog(id),
        RunnerServices{.start_call = std::bind_front(&BatchRunnerTest::StartCall, this, id),
                       .run_on_worker = run_on_worker,
                       .find_model_name = [](const Digest&) { return "model"; }});
  }

  void KillCoordinator(uint32_t id) {
    runners_[id].reset();
    KillReplica(id);
  }

  void RestartCoordinator(uint32_t id) {
    StartReplica(id);
    StartRunner(id);
  }

  std::shared_ptr<void> StartCall(uint32_t id, const BatchValue& batch, const std::string& key,
                                  const std::string& body,
                                  const std::function<void(LineResponse)>& on_done) {
    const auto subscription = std::make_shared<coordinator::Subscription>();
    const auto on_update = [=, this](const coordinator::RequestUpdate& update) {
      if (!update.status.IsOk()) return on_done({503});
      if (!update.request->IsFinished()) return;
      if (update.request->state != RequestState::kLengthReached)
        return on_done({503, update.request->id, R"({"error":{"code":"request_refused"}})"});
      on_done({200, update.request->id,
               FormatJson({{"tokens", update.request->answer},
                           {"padding", std::string(padding_size_, ' ')}}) +
                   "\r\n"});
    };
    const coordinator::RequestSpec spec = MakeLineSpec(batch, Json::parse(body)["seed"]);
    if (const std::optional<LineResponse> rejection = FindRejection(id, spec)) {
      ++rejection_count_;
      loops_[id].PostTask([=, weak = std::weak_ptr(subscription)] {
        if (!weak.expired()) on_done(*rejection);
      });
      return subscription;
    }
    GetLog(id).SubmitRequest(
        spec, key, {}, [=, this, weak = std::weak_ptr(subscription)](const auto& request) {
          if (weak.expired()) return;
          if (!request.IsOk()) return on_done({429});
          *weak.lock() = GetLog(id).SubscribeToRequest((*request)->id, on_update);
        });
    return subscription;
  }

  std::optional<LineResponse> FindRejection(uint32_t id, const coordinator::RequestSpec& spec) {
    if (std::exchange(is_next_request_lost_, false)) return LineResponse{404};
    const uint64_t token_count = spec.prompt.size() + spec.parameters.max_token_count;
    if (GetLog(id).CheckCapacity(options_.model_digest, token_count).IsOk()) return std::nullopt;
    return LineResponse{503, "", FormatJson({{"error", {{"code", kLoweredLimitCode}}}})};
  }

  coordinator::RequestSpec MakeLineSpec(const BatchValue& batch, uint64_t seed) const {
    return {.user = batch.header().user(),
            .prompt = {1, 2, 3},
            .parameters = {.max_token_count = token_count_, .sampling = {.seed = seed}},
            .is_background = true,
            .batch_id = batch.header().id()};
  }

  Status CommitChange(coordinator::Mutation mutation, uint32_t id = 2) {
    return AwaitResult<Status>(
        [&](auto on_done) { GetLog(id).CommitUserChange("", mutation, on_done); });
  }

  Status CommitResults(const BatchValue& batch, std::vector<LineResult> results, uint32_t id = 2) {
    const auto shared_results = std::make_shared<std::vector<LineResult>>(std::move(results));
    return CommitChange(MakeResultCommit(batch, shared_results, 0), id);
  }

  size_t CountDeliveredRequests() {
    return std::ranges::count_if(GetLog(2).GetState().GetFinishedRequests(),
                                 [](const auto& entry) { return !entry.second->is_undelivered; });
  }

  proto::RecordHeader MakeHeader(const std::string& user) {
    proto::RecordHeader header;
    header.set_id(fmt::format("{:04}", ++record_count_));
    header.set_creation_revision(GetLog(2).GetRevision());
    header.set_user(user);
    header.set_retention_seconds(120);
    return header;
  }

  // Uploads `chunk_count` chunks of 64 KiB. Returns the file's record.
  Result<FileValue> UploadFile(const std::string& user, size_t chunk_count) {
    FileValue file;
    *file.mutable_header() = MakeHeader(user);
    file.mutable_header()->set_retention_seconds(86400);
    CODEDLM_RETURN_IF_ERROR(CommitChange(MakeUpload(file, MakeChunks(chunk_count, 64 << 10))));
    return file;
  }

  static std::shared_ptr<std::vector<std::string>> MakeChunks(size_t count, size_t size) {
    return std::make_shared<std::vector<std::string>>(count, std::string(size, '\n'));
  }

  BatchValue CreateBatch(uint32_t line_count, const std::string& user = "user") {
    std::string text;
    for (uint32_t number = 1; number <= line_count; ++number)
      text += fmt::format(R"({{"custom_id":{0},"body":{{"seed":{0}}}}}{1:200})"
                          "\n",
                          number, "");
    FileValue file;
    *file.mutable_header() = MakeHeader(user);
    file.set_request_count(line_count);
    const auto chunks = std::make_shared<std::vector<std::string>>(ParseInputFile(text)->chunks);
    EXPECT_TRUE(CommitChange(MakeUpload(file, chunks)).IsOk());
    BatchValue batch;
    *batch.mutable_header() = MakeHeader(user);
    batch.set_input_file_id(file.header().id());
    EXPECT_TRUE(CommitChange(MakeBatchCreation(batch)).IsOk());
    return batch;
  }

  const ValueTree& GetValues() { return GetLog(2).GetState().GetBatchValues(); }

  // The result is empty while the mirror loads.
  BatchValue ReadBatch(const BatchValue& batch) {
    Result<BatchValue> current = ReadRecord<BatchValue>(GetValues(), MakeRecordKey(batch));
    return current.IsOk() ? *std::move(current) : BatchValue();
  }

  void WaitForResults(const BatchValue& batch, uint32_t count) {
    ASSERT_TRUE(RunUntil([&] { return ReadBatch(batch).outputs().line_count() >= count; }));
  }

  void ExpectAllResults(const BatchValue& batch, uint32_t count) {
    WaitForResults(batch, count);
    EXPECT_EQ(ReadBatch(batch).state(), BatchValue::COMPLETED);
    const auto entries = GetValues().ListEntries(
        UserKeys(batch.header().user()).MakeDataDirectory(MakeResultFileId(batch, false)));
    ASSERT_EQ(entries.size(), count);
    for (uint32_t index = 0; index < count; ++index) {
      const std::string_view text = *entries[index].DecodeContent();
      EXPECT_EQ(text.find_first_of("\r\n"), text.size() - 1);
      const Json line = Json::parse(text);
      EXPECT_EQ(line["custom_id"], index + 1);
      EXPECT_EQ(line["response"]["body"]["tokens"].get<std::vector<TokenId>>(),
                ComputeFakeAnswer(MakeLineSpec(batch, index + 1)));
    }
  }

  std::array<std::optional<BatchRunner>, 3> runners_;
  uint32_t token_count_ = 20;
  size_t padding_size_ = 0;
  int record_count_ = 0;
  int rejection_count_ = 0;
  bool is_next_request_lost_ = false;
};

TEST_F(BatchRunnerTest, EachLineHasOneRequestAndOneResultThroughRestarts) {
  const BatchValue batch = CreateBatch(700);
  WaitForResults(batch, 100);
  KillCoordinator(0);
  WaitForResults(batch, 300);
  RestartCoordinator(0);
  WaitForResults(batch, 450);
  for (uint32_t id = 0; id < 3; ++id) KillCoordinator(id);
  for (uint32_t id = 0; id < 3; ++id) RestartCoordinator(id);
  ExpectAllResults(batch, 700);
  EXPECT_EQ(GetLog(2).ListRequests().size(), 700);
}

TEST_F(BatchRunnerTest, StoredResultsAreDeliveredAlthoughTheirRunnerIsLost) {
  const BatchValue batch = CreateBatch(400);
  WaitForResults(batch, 1);
  KillCoordinator(0);
  WaitForResults(batch, 200);
  ASSERT_EQ(ReadBatch(batch).state(), BatchValue::ACTIVE);
  EXPECT_EQ(CountDeliveredRequests(), ReadBatch(batch).outputs().line_count());
}

TEST_F(BatchRunnerTest, CancelledBatchLeavesNoUndeliveredAnswer) {
  const BatchValue batch = CreateBatch(10);
  ASSERT_TRUE(RunUntil([&] { return CountStarts() == 10; }));
  for (auto& runner : runners_) runner.reset();
  ASSERT_TRUE(RunUntil([&] { return GetLog(2).GetState().GetFinishedRequests().size() == 10; }));
  ASSERT_TRUE(CommitChange(MakeBatchCancellation(batch, 0)).IsOk());
  for (uint32_t id = 0; id < 3; ++id) StartRunner(id);
  RunFor(3);
  EXPECT_EQ(CountDeliveredRequests(), 10);
}

TEST_F(BatchRunnerTest, RepeatedCommitOfAResultCountsOnce) {
  SetPauseReason("no devices");
  const BatchValue batch = CreateBatch(2);
  for (const uint32_t id : {0, 1})
    EXPECT_TRUE(CommitResults(batch, {{1, id == 1, "result\n"}}, id).IsOk());
  RunFor(1);
  EXPECT_EQ(ReadBatch(batch).outputs().line_count(), 1);
  EXPECT_EQ(ReadBatch(batch).errors().line_count(), 0);
  EXPECT_EQ(ReadBatch(batch).state(), BatchValue::ACTIVE);
}

TEST_F(BatchRunnerTest, OutageBeyondTheRefusalTimeoutFailsNoLine) {
  token_count_ = 200;
  const BatchValue batch = CreateBatch(20);
  ASSERT_TRUE(RunUntil([&] { return CountStarts() > 0; }));
  SetPauseReason("no devices");
  RunFor(65 * BatchRunner::kMaxAttemptCount);
  EXPECT_EQ(GetLog(2).GetStationStatus().counters.refused_requests, 20);
  SetPauseReason("");
  ExpectAllResults(batch, 20);
}

TEST_F(BatchRunnerTest, OutageBesideAPeerThatTakesNoLineFailsNoLine) {
  for (const auto& replica : replicas_) {
    replica->generator->status.max_delegation_token_count = 1000;
    replica->generator->status.free_delegation_slot_count = 1;
  }
  SetPauseReason("no devices");
  const BatchValue batch = CreateBatch(5);
  RunFor(65 * (BatchRunner::kMaxAttemptCount + 1));
  EXPECT_EQ(GetLog(2).GetStationStatus().counters.refused_requests, 5);
  SetPauseReason("");
  ExpectAllResults(batch, 5);
}

TEST_F(BatchRunnerTest, LineIsRepeatedAfterA404) {
  is_next_request_lost_ = true;
  ExpectAllResults(CreateBatch(1), 1);
  EXPECT_FALSE(is_next_request_lost_);
}

TEST_F(BatchRunnerTest, LineWaitsWhileALowerKShortensTheRequestLimit) {
  const auto set_request_limit = [&](uint32_t token_count) {
    for (uint32_t id = 0; id < 3; ++id) {
      GetLog(id).SetGeneratorModel(options_.model_digest, {.max_request_token_count = token_count},
                                   {});
    }
    RunFor(5);
  };
  set_request_limit(token_count_);
  const BatchValue batch = CreateBatch(1);
  RunFor(5);
  EXPECT_EQ(rejection_count_, 1);
  set_request_limit(2 * token_count_);
  ASSERT_TRUE(RunUntil([&] { return ReadBatch(batch).state() == BatchValue::COMPLETED; }));
  ExpectAllResults(batch, 1);
  ExpectAllResults(CreateBatch(1), 1);
}

TEST_F(BatchRunnerTest, SmallBatchOfAnotherUserDoesNotWaitForALargeOne) {
  const BatchValue large = CreateBatch(2000);
  WaitForResults(large, 1);
  ExpectAllResults(CreateBatch(10, "other"), 10);
  EXPECT_LT(ReadBatch(large).outputs().line_count(), 1000);
}

TEST_F(BatchRunnerTest, RevocationCancelsTheBatchAlthoughTheUserGetsANewKey) {
  token_count_ = 5000;
  ASSERT_TRUE(CommitChange(coordinator::MakeKeyAddition(1)).IsOk());
  const BatchValue batch = CreateBatch(10);
  ASSERT_TRUE(RunUntil([&] { return CountStarts() == 10; }));
  for (auto& runner : runners_) runner.reset();
  ASSERT_TRUE(CommitChange(coordinator::MakeApiKeyRevocation("user")).IsOk());
  ASSERT_TRUE(CommitChange(coordinator::MakeKeyAddition(2)).IsOk());
  for (uint32_t id = 0; id < 3; ++id) StartRunner(id);
  RunFor(3);
  EXPECT_EQ(ReadBatch(batch).error_code(), "key_revoked");
  EXPECT_THAT(CountJobs(), Each(0));
}

TEST_F(BatchRunnerTest, BatchFailsAtTheQuotaAndKeepsItsResults) {
  padding_size_ = 200'000;
  const BatchValue batch = CreateBatch(100);
  ASSERT_TRUE(RunUntil([&] { return ReadBatch(batch).state() == BatchValue::FAILED; }));
  EXPECT_EQ(ReadBatch(batch).outputs().line_count(), 83);
  EXPECT_LE(GetValues().GetTotals(kUsersDirectory).charged_bytes, kMaxStoredBytes / 2);
  padding_size_ = 0;
  ExpectAllResults(CreateBatch(5, "other"), 5);
  const auto output = ReadRecord<FileValue>(
      GetValues(), UserKeys("user").MakeFileKey(MakeResultFileId(batch, false)));
  FileValue upload;
  *upload.mutable_header() = MakeHeader("user");
  const auto chunks = std::make_shared<std::vector<std::string>>(1, "line\n");
  EXPECT_EQ(CommitChange(MakeUpload(upload, chunks)).GetCode(), StatusCode::kResourceExhausted);
  EXPECT_TRUE(CommitChange(MakeFileDeletion(*output)).IsOk());
  EXPECT_TRUE(CommitChange(MakeUpload(upload, chunks)).IsOk());
}

TEST_F(BatchRunnerTest, BatchWaitsWhileOtherFilesLeaveNoRoom) {
  SetPauseReason("no devices");
  padding_size_ = 200'000;
  const BatchValue first = CreateBatch(70, "first");
  RunFor(1);
  const BatchValue second = CreateBatch(70, "second");
  const FileValue file = *UploadFile("other", 120);
  SetPauseReason("");
  ASSERT_TRUE(
      RunUntil([&] { return !ResultQuota(GetValues()).CheckRoomForResult(second).IsOk(); }));
  ASSERT_NO_FATAL_FAILURE(ExpectAllResults(first, 70));
  RunFor(30);
  EXPECT_EQ(ReadBatch(second).state(), BatchValue::ACTIVE);
  EXPECT_LE(GetValues().GetTotals(kUsersDirectory).charged_bytes, kMaxStoredBytes);
  EXPECT_TRUE(CommitChange(MakeFileDeletion(file)).IsOk());
  const std::string output_key = UserKeys("first").MakeFileKey(MakeResultFileId(first, false));
  EXPECT_TRUE(
      CommitChange(MakeFileDeletion(*ReadRecord<FileValue>(GetValues(), output_key))).IsOk());
  ExpectAllResults(second, 70);
}

TEST_F(BatchRunnerTest, ResultOfAnotherModelReplacesAllEarlierOnes) {
  SetPauseReason("no devices");
  const BatchValue batch = CreateBatch(3);
  const auto commit_results = [&](std::vector<LineResult> results) {
    EXPECT_TRUE(CommitResults(batch, std::move(results)).IsOk());
  };
  commit_results({{.line_number = 1, .text = "old", .model_digest = "old"}});
  commit_results({{.line_number = 2, .text = "old", .model_digest = "old"},
                  {.line_number = 3, .text = "newer", .model_digest = "newer"}});
  EXPECT_EQ(ReadBatch(batch).outputs().line_count(), 1);
  EXPECT_TRUE(HasResult(GetValues(), batch, 3));
  SetPauseReason("");  // The station has a third model.
  ExpectAllResults(batch, 3);
}

class UpgradedBatchTest : public BatchRunnerTest {
 protected:
  // Returns a batch of two lines, of which version 0.5.0 has stored the first with `body`.
  BatchValue CreateStartedBatch(const Json& body) {
    SetPauseReason("no devices");
    BatchValue batch = CreateBatch(2);
    const std::string text = FormatJson({{"response", {{"body", body}}}});
    EXPECT_TRUE(CommitResults(batch, {{.line_number = 1, .text = text}}).IsOk());
    return batch;
  }

  // Returns an answer of the Responses API as version 0.5.0 stores it.
  static LineResult MakeFormerResult(uint32_t number, const std::string& request_id) {
    return {.line_number = number,
            .text = fmt::format(R"({{"line":{},"response":{{"status_code":200,"request_id":"{}",)"
                                R"("body":{{"model":"model","error":null}}}},"error":null}})"
                                "\n",
                                number, request_id)};
  }

  void RecordInstallation() {
    const auto update = [digest = GetModelDigest()](coordinator::MaintenanceRecord& record) {
      record.model_digest = digest;
      record.installation_count = 1;
    };
    ASSERT_TRUE(CommitChange(coordinator::MakeMaintenanceUpdate(update)).IsOk());
  }

  Digest GetModelDigest() { return GetLog(2).GetStationStatus().coordinators[2].model_digest; }
};

TEST_F(UpgradedBatchTest, AnswersOfTheStationsModelAreKept) {
  const std::string fingerprint = coordinator::FormatModelFingerprint(GetModelDigest());
  // Responses and Messages have no fingerprint.
  for (const Json& body : {Json{{"system_fingerprint", fingerprint}}, Json::object()}) {
    const BatchValue batch = CreateStartedBatch(body);
    const std::string digest(ViewText(GetModelDigest()));
    EXPECT_TRUE(
        CommitResults(batch, {{.line_number = 2, .text = "new", .model_digest = digest}}).IsOk());
    EXPECT_EQ(ReadBatch(batch).outputs().line_count(), 2);
  }
}

TEST_F(UpgradedBatchTest, AnswersOfAnotherModelAreComputedAgain) {
  const BatchValue batch = CreateStartedBatch({{"system_fingerprint", "0123456789abcdef"}});
  RunFor(2);
  EXPECT_FALSE(HasResult(GetValues(), batch, 1));
  SetPauseReason("");
  ExpectAllResults(batch, 2);
}

TEST_F(UpgradedBatchTest, ResponsesAndMessagesWithAnotherModelNameAreComputedAgain) {
  for (const Json& body : {Json{{"object", "response"}, {"model", "former-model"}},
                           Json{{"type", "message"}, {"model", "former-model"}}}) {
    const BatchValue batch = CreateStartedBatch(body);
    ASSERT_TRUE(RunUntil([&] { return !ReadBatch(batch).model_digest().empty(); }));
    EXPECT_FALSE(HasResult(GetValues(), batch, 1));
  }
}

TEST_F(UpgradedBatchTest, RetainedRequestEstablishesTheModelOfAnAnswer) {
  const std::string id = SubmitRequest(0, MakeSpec(5));
  RunFor(5);
  SetPauseReason("no devices");
  for (auto& runner : runners_) runner.reset();
  for (const Digest& digest : {GetModelDigest(), Digest{7}}) {
    const BatchValue batch = CreateBatch(2);
    ASSERT_TRUE(CommitResults(batch, {MakeFormerResult(1, id)}).IsOk());
    RecordInstallation();
    ASSERT_TRUE(
        CommitChange(MakeModelAssignment(batch, std::string(ViewText(digest)), "model")).IsOk());
    EXPECT_EQ(ReadBatch(batch).outputs().line_count(), digest == GetModelDigest() ? 1 : 0);
    EXPECT_EQ(ReadBatch(batch).errors().line_count(), 0);
  }
}

TEST_F(UpgradedBatchTest, InstallationBeforeTheBatchLeavesItsAnswersInTheOutputFile) {
  RecordInstallation();
  SetPauseReason("no devices");
  const BatchValue batch = CreateBatch(2);
  ASSERT_TRUE(CommitResults(batch, {MakeFormerResult(1, "expired")}).IsOk());
  ASSERT_TRUE(RunUntil([&] { return !ReadBatch(batch).model_digest().empty(); }));
  EXPECT_EQ(ReadBatch(batch).outputs().line_count(), 1);
}

// journal/bugs/upgrade-discards-batch-results.md
TEST_F(UpgradedBatchTest, KnownIssueReplacedModelDirectoryKeepsAnExpiredAnswerOfTheSameName) {
  SetPauseReason("no devices");
  for (auto& runner : runners_) runner.reset();
  const BatchValue batch = CreateBatch(2);
  ASSERT_TRUE(CommitResults(batch, {MakeFormerResult(1, "expired")}).IsOk());
  const std::string replacement_digest(ViewText(Digest{7}));
  ASSERT_TRUE(CommitChange(MakeModelAssignment(batch, replacement_digest, "model")).IsOk());
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(ReadBatch(batch).outputs().line_count(), 0), "outputs()");
}

TEST_F(UpgradedBatchTest, AnswerOfAnUnknownModelMovesToTheErrorFileWithItsResponse) {
  SetPauseReason("no devices");
  const BatchValue batch = CreateBatch(101);
  RecordInstallation();
  for (auto& runner : runners_) runner.reset();
  std::vector<LineResult> results;
  for (uint32_t number = 1; number <= 100; ++number)
    results.push_back(MakeFormerResult(number, "expired"));
  ASSERT_TRUE(CommitResults(batch, results).IsOk());
  for (uint32_t id = 0; id < 3; ++id) StartRunner(id);
  SetPauseReason("");
  ASSERT_TRUE(RunUntil([&] { return ReadBatch(batch).state() == BatchValue::COMPLETED; }));
  for (const bool is_error : {false, true}) {
    const auto entries = GetValues().ListEntries(
        UserKeys("user").MakeDataDirectory(MakeResultFileId(batch, is_error)));
    ASSERT_EQ(entries.size(), is_error ? 100 : 1);
    uint64_t byte_count = 0;
    for (size_t index = 0; index < entries.size(); ++index) {
      const std::string_view text = *entries[index].DecodeContent();
      byte_count += text.size();
      if (!is_error) continue;
      Json line = Json::parse(text);
      EXPECT_EQ(std::exchange(line["error"], nullptr)["code"], "model_unknown");
      EXPECT_EQ(line, Json::parse(results[index].text));
    }
    const auto totals = is_error ? ReadBatch(batch).errors() : ReadBatch(batch).outputs();
    EXPECT_EQ(totals.line_count(), entries.size());
    EXPECT_EQ(totals.byte_count(), byte_count);
  }
}

TEST_F(UpgradedBatchTest, ModelChangeBeforeTheNextResultReplacesAnswersWithoutAFingerprint) {
  const BatchValue batch = CreateStartedBatch(Json::object());
  RunFor(2);
  EXPECT_TRUE(HasResult(GetValues(), batch, 1));
  EXPECT_TRUE(
      CommitResults(batch, {{.line_number = 2, .text = "new", .model_digest = "new"}}).IsOk());
  EXPECT_FALSE(HasResult(GetValues(), batch, 1));
  EXPECT_TRUE(HasResult(GetValues(), batch, 2));
}

TEST_F(BatchRunnerTest, DeletedFilesCountUntilTheStoreHasCompactedThem) {
  const auto check_history = [&](const std::string& user) {
    return CheckHistoryBytes(GetValues(), user, loops_[2].GetTime()).GetCode();
  };
  for (int index = 0; index < 4; ++index) {
    EXPECT_EQ(check_history("user"), StatusCode::kOk);
    EXPECT_TRUE(CommitChange(MakeFileDeletion(*UploadFile("user", 128))).IsOk());
  }
  EXPECT_EQ(check_history("user"), StatusCode::kResourceExhausted);
  EXPECT_EQ(check_history("other"), StatusCode::kOk);
  RunFor(120);
  EXPECT_EQ(check_history("user"), StatusCode::kOk);
}

TEST_F(BatchRunnerTest, WriteThatTheStoreRejectsFailsAloneAndAtOnce) {
  RunFor(3);
  std::vector<std::optional<StatusCode>> codes(3);
  for (size_t index = 0; index < codes.size(); ++index) {
    FileValue file;
    *file.mutable_header() = MakeHeader("user");
    GetLog(2).CommitUserChange(
        "", MakeUpload(file, MakeChunks(1, index == 1 ? 2 << 20 : 10)),
        [&, index](const Status& status) { codes[index] = status.GetCode(); });
  }
  RunFor(1);
  EXPECT_THAT(codes, ::testing::ElementsAre(StatusCode::kOk, StatusCode::kInvalidArgument,
                                            StatusCode::kOk));
}

TEST_F(BatchRunnerTest, SubmissionOvertakesALongUpload) {
  RunFor(3);
  FileValue file;
  *file.mutable_header() = MakeHeader("user");
  const std::string directory = UserKeys("user").MakeDataDirectory(file.header().id());
  GetLog(2).CommitUserChange("", MakeUpload(file, MakeChunks(128, 64 << 10)), [](const Status&) {});
  SubmitRequest(2, MakeSpec(5));
  EXPECT_LT(GetValues().GetTotals(directory).key_count, 128);
}

TEST_F(BatchRunnerTest, RepeatedUploadContinuesTheInterruptedOne) {
  const auto make_file = [&](const char* content_digest) {
    FileValue file;
    *file.mutable_header() = MakeHeader("user");
    file.set_content_digest(content_digest);
    EXPECT_TRUE(AdoptIncompleteUpload(GetValues(), file).IsOk());
    return file;
  };
  const FileValue first = make_file("a");
  const std::string directory = UserKeys("user").MakeDataDirectory(first.header().id());
  GetLog(1).CommitUserChange("", MakeUpload(first, MakeChunks(128, 64 << 10)),
                             [](const Status&) {});
  ASSERT_TRUE(RunUntil([&] { return GetValues().GetTotals(directory).key_count > 90; }));
  KillCoordinator(1);
  RunFor(3);
  EXPECT_NE(make_file("b").header().id(), first.header().id());
  const FileValue repeated = make_file("a");
  EXPECT_TRUE(CommitChange(MakeUpload(repeated, MakeChunks(128, 64 << 10))).IsOk());
  EXPECT_EQ(GetValues().GetTotals(directory).key_count, 128);
  EXPECT_NE(make_file("a").header().id(), first.header().id());
}

TEST_F(BatchRunnerTest, RetentionStartsAtTheEndAndContinuesAfterARestart) {
  SetPauseReason("no devices");
  const BatchValue batch = CreateBatch(3);
  RunFor(300);  // Beyond the retention of its input.
  SetPauseReason("");
  ExpectAllResults(batch, 3);
  RunFor(119);
  ExpectAllResults(batch, 3);
  for (uint32_t id = 0; id < 3; ++id) KillCoordinator(id);
  for (uint32_t id = 0; id < 3; ++id) RestartCoordinator(id);
  RunFor(190);
  // Only the tombstones of the batch, its input and its output remain.
  EXPECT_EQ(ListRecords<proto::TombstoneValue>(GetValues(), "user")->size(), 3);
  EXPECT_EQ(GetValues().GetTotals(kUsersDirectory).key_count, 3);
  RunFor(720);
  EXPECT_EQ(GetValues().GetTotals(kUsersDirectory).key_count, 0);
}

TEST_F(BatchRunnerTest, DamagedInputIsReadFromTheStoreAgain) {
  SetPauseReason("no devices");
  RunFor(2);
  const BatchValue batch = CreateBatch(3);
  RunFor(1);
  const ValueTree::Entry* chunk = GetLog(0).GetState().GetBatchValues().FindEntry(
      UserKeys("user").MakeDataKey(batch.input_file_id(), 0));
  std::string& value = *std::const_pointer_cast<std::string>(chunk->value);
  value[value.find(R"("seed":1)") + 7] = '9';
  SetPauseReason("");
  ExpectAllResults(batch, 3);
}

}  // namespace
}  // namespace codedlm::batch
