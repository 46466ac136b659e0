#include "api/api_handler.h"

#include <gmock/gmock.h>

#include <sstream>

#include "answer/response_options.h"
#include "api/api_key.h"
#include "api/status_history.h"
#include "base/worker_pool.h"
#include "request/api_dialect.h"
#include "testing/fakes/simulated_loop.h"

// Covers what a real station cannot be made to do on demand. tests/api/ covers the rest.

namespace codedlm::api {
namespace {

using ::testing::_;
using ::testing::EndsWith;
using ::testing::HasSubstr;
using ::testing::Not;
using ::testing::Return;

class MockRequestLog : public coordinator::RequestLog {
 public:
  MOCK_METHOD(void, SubmitRequest,
              (coordinator::RequestSpec, std::string, coordinator::KeyCheck, RequestCallback),
              (override));
  MOCK_METHOD(void, GetRequest, (std::string, RequestCallback), (override));
  MOCK_METHOD(void, GetKeyedRequest,
              (const coordinator::RequestSpec&, const std::string&, RequestCallback), (override));
  MOCK_METHOD(void, RecordDelivery, (const std::string&), (override));
  MOCK_METHOD(void, RecordAnswerDelivery, (const std::string&), (override));
  MOCK_METHOD(void, CancelRequest, (std::string, coordinator::KeyCheck, RequestCallback),
              (override));
  MOCK_METHOD(coordinator::Subscription, SubscribeToRequest, (std::string, UpdateListener),
              (override));
  MOCK_METHOD(std::vector<coordinator::ListedRequest>, ListRequests, (), (const, override));
  MOCK_METHOD(coordinator::RequestProgress, GetProgress, (const coordinator::RequestRecord&),
              (const, override));
  MOCK_METHOD(void, PutRegistryEntry, (coordinator::RegistryEntry, StatusCallback), (override));
  MOCK_METHOD(const coordinator::RegistryEntries&, GetRegistryEntries, (), (const, override));
  MOCK_METHOD(void, CommitCommand, (coordinator::Command, coordinator::Mutation, StatusCallback),
              (override));
  MOCK_METHOD(store::Revision, GetRevision, (), (const, override));
  MOCK_METHOD(void, RevokeApiKey, (std::string, coordinator::Command, StatusCallback), (override));
  MOCK_METHOD(std::optional<coordinator::ApiKeyRecord>, FindApiKey, (const Digest&),
              (const, override));
  MOCK_METHOD(std::vector<coordinator::ApiKeyRecord>, ListApiKeys, (), (const, override));
  MOCK_METHOD(void, AddAdmissions, (std::vector<coordinator::AdmissionRecord>, StatusCallback),
              (override));
  MOCK_METHOD(const std::vector<coordinator::AdmissionRecord>&, GetAdmissions, (),
              (const, override));
  MOCK_METHOD(const coordinator::AuditLedger&, GetAuditLedger, (), (const, override));
  MOCK_METHOD(void, UpdateNodeRecord,
              (coordinator::NodeKey, coordinator::NodeRecordUpdate, StatusCallback), (override));
  MOCK_METHOD(coordinator::NodeRecord, GetNodeRecord, (coordinator::NodeKey), (const, override));
  MOCK_METHOD(void, UpdateSpec, (coordinator::SpecUpdate, StatusCallback), (override));
  MOCK_METHOD(const std::string&, GetSpecText, (), (const, override));
  MOCK_METHOD(const coordinator::StationState&, GetState, (), (const, override));
  MOCK_METHOD(bool, IsAssigner, (), (const, override));
  MOCK_METHOD(void, CommitUserChange, (const std::string&, coordinator::Mutation, StatusCallback),
              (override));
  MOCK_METHOD(Status, CheckCapacity, (const Digest&, uint64_t), (const, override));
  MOCK_METHOD(void, SetRecoveryExpected, (bool), (override));
  MOCK_METHOD(void, ReloadMirror, (), (override));
  MOCK_METHOD(void, SynchronizeMirror, (StatusCallback), (override));
  MOCK_METHOD(Status, CheckStoreAccess, (), (const, override));
  MOCK_METHOD(coordinator::StationStatus, GetStationStatus, (), (const, override));
  MOCK_METHOD(uint32_t, GetClusterVersion, (), (const, override));
  MOCK_METHOD(std::optional<coordinator::MaintenanceRecord>, GetMaintenanceRecord, (),
              (const, override));
  MOCK_METHOD(void, UpdateMaintenanceRecord, (RecordUpdate, StatusCallback), (override));
  MOCK_METHOD(void, SetGeneratorModel,
              (const Digest&, const coordinator::CacheCapacity&, const coordinator::BlockNamer&),
              (override));
  MOCK_METHOD(void, SetCoordinatorDrained, (bool), (override));
  MOCK_METHOD(void, OnTokens, (std::vector<coordinator::GeneratedToken>), (override));
  MOCK_METHOD(void, OnStatus, (coordinator::GeneratorStatus), (override));
  MOCK_METHOD(void, OnAccusation, (coordinator::Accusation), (override));
  MOCK_METHOD(void, OnReplacementConnected, (uint32_t, uint32_t), (override));
};

struct SingleModelCatalog : coordinator::ModelCatalog {
  explicit SingleModelCatalog(coordinator::ServedModel served)
      : model(std::make_shared<coordinator::ServedModel>(std::move(served))) {}

  coordinator::SharedModel GetCurrentModel() const override { return model; }
  coordinator::SharedModel FindModel(const Digest& digest) const override {
    return digest == model->digest ? model : nullptr;
  }
  Status DescribeMissingModel(const Digest&) const override {
    return {StatusCode::kNotFound, "deleted"};
  }

  coordinator::SharedModel model;
};

struct RecordingResponder : net::HttpResponder {
  enum class Ending { kNone, kFinished, kAborted };

  void SendResponse(net::HttpResponse value) override { response = std::move(value); }
  void StartStream(net::HttpResponse value) override { response = std::move(value); }
  void WriteStream(std::string_view bytes) override { response.body += bytes; }
  void FinishStream() override { ending = Ending::kFinished; }
  void AbortStream() override { ending = Ending::kAborted; }
  bool IsClientWaiting() const override { return true; }
  bool IsWritable() const override {
    return ending == Ending::kNone && response.body.size() < capacity;
  }
  void SetDeliveryCallback(std::function<void()> /*callback*/) override {}
  void SetWritableCallback(std::function<void()> callback) override {
    on_writable = std::move(callback);
  }

  net::HttpResponse response{.status = 0};
  Ending ending = Ending::kNone;
  size_t capacity = std::numeric_limits<size_t>::max();
  std::function<void()> on_writable;
};

class ApiHandlerTest : public ::testing::Test {
 protected:
  ApiHandlerTest() {
    ON_CALL(log_, SynchronizeMirror).WillByDefault(::testing::InvokeArgument<0>(Status()));
    ON_CALL(log_, GetRequest).WillByDefault([this](auto, auto on_done) {
      on_done(coordinator::SharedRequest(record_));
    });
    ON_CALL(log_, SubscribeToRequest).WillByDefault([this](auto, auto listener) {
      listener_ = listener;
      return coordinator::Subscription();
    });
    ON_CALL(log_, GetStationStatus)
        .WillByDefault(Return(coordinator::StationStatus{.coordinators = {{}}}));
  }
  ~ApiHandlerTest() override { client_->on_writable = nullptr; }

  const net::HttpResponse& SendRequest(net::HttpRequest request,
                                       const std::string& key = "secret") {
    request.headers["authorization"] = "bearer " + key;
    handler_.CheckHeaders(request, !request.body.empty(), "127.0.0.1",
                          [this, request](std::optional<net::HttpResponse> refusal) {
                            if (refusal) return client_->SendResponse(*refusal);
                            handler_.HandleRequest(request, client_);
                          });
    RunPendingTasks();
    return client_->response;
  }

  void RunPendingTasks() { scheduler_.RunFor(std::chrono::milliseconds(10)); }

  void SendUpdate(const coordinator::RequestUpdate& update) {
    listener_(update);
    RunPendingTasks();
  }

  static Status CheckMemoryFit(uint32_t token_count) {
    if (token_count <= 3) return {};
    return MakeError(StatusCode::kResourceExhausted, "{} tokens do not fit", token_count);
  }

  testing::Scheduler scheduler_{1};
  testing::SimulatedLoop loop_{scheduler_, 0};
  ::testing::NiceMock<MockRequestLog> log_;
  SingleModelCatalog models_{
      {.codec = *text::TextCodec::Load({}, 512, 100), .check_memory_fit = CheckMemoryFit}};
  WorkerPool worker_{loop_, 0};
  Status witness_status_;
  std::string administrator_key_ = "secret";
  ApiHandler handler_{
      loop_,
      worker_,
      log_,
      {.models = &models_,
       .is_administrator_key = [this](std::string_view key) { return key == administrator_key_; },
       .check_store_witnesses = [this](uint32_t, uint32_t) { return witness_status_; }}};
  std::shared_ptr<coordinator::RequestRecord> record_ =
      std::make_shared<coordinator::RequestRecord>(
          coordinator::RequestRecord{.id = "id", .state = coordinator::RequestState::kRunning});
  coordinator::RequestLog::UpdateListener listener_;
  std::shared_ptr<RecordingResponder> client_ = std::make_shared<RecordingResponder>();
  const Status store_error_{StatusCode::kUnavailable, "no quorum"};
};

TEST_F(ApiHandlerTest, SlowClientGetsEveryTokenAtItsOwnPace) {
  const std::string& stream = SendRequest({.path = "/v1/requests/id/stream"}).body;
  client_->capacity = 1;
  record_->answer = {'a', 'b', 'c'};
  record_->state = coordinator::RequestState::kLengthReached;
  SendUpdate({.request = record_});
  scheduler_.RunFor(std::chrono::seconds(10));
  EXPECT_THAT(stream, Not(HasSubstr("id: 2")));
  EXPECT_EQ(client_->ending, RecordingResponder::Ending::kNone);

  client_->capacity = 10000;
  client_->on_writable();
  RunPendingTasks();
  EXPECT_THAT(stream, HasSubstr("id: 2"));
  EXPECT_THAT(stream, EndsWith("id: 3\ndata: [DONE]\n\n"));
  EXPECT_EQ(client_->ending, RecordingResponder::Ending::kFinished);
}

TEST_F(ApiHandlerTest, LogprobsAreFormattedOnlyAsFastAsTheClientReads) {
  // A possible stop string holds back all text, so the last chunk lists every token.
  record_->spec.parameters = {.stop_strings = {std::string(201, 'a')}, .top_logprob_count = 2};
  record_->state = coordinator::RequestState::kLengthReached;
  record_->answer.assign(200, 'a');
  for (int32_t index = 0; index < 200; ++index) {
    record_->logprobs.insert(record_->logprobs.end(), {{'a', -index}, {'b', -1}, {'c', -2}});
  }
  ON_CALL(log_, SubmitRequest).WillByDefault([this](auto, auto, auto, auto on_done) {
    on_done(coordinator::SharedRequest(record_));
  });
  for (const bool is_streamed : {false, true}) {
    record_->spec.api_options =
        answer::EncodeResponseOptions({.is_chat = true, .is_streamed = is_streamed});
    client_->on_writable = nullptr;
    client_ = std::make_shared<RecordingResponder>();
    client_->capacity = 1000;
    const std::string& body = SendRequest({"POST",
                                           "/v1/completions",
                                           {{"last-event-id", "199"}},
                                           R"({"prompt":"a","max_tokens":1})"})
                                  .body;
    SendUpdate({.request = record_});
    scheduler_.RunFor(std::chrono::seconds(3));
    EXPECT_LT(body.size(), 2 * client_->capacity);

    client_->capacity = std::numeric_limits<size_t>::max();
    client_->on_writable();
    RunPendingTasks();
    const size_t offset = body.find('{');
    const Json answer = Json::parse(body.substr(offset, body.find('\n', offset) - offset));
    const Json& entries = answer["choices"][0]["logprobs"]["content"];
    ASSERT_EQ(entries.size(), 200);
    EXPECT_EQ(entries[199]["logprob"], -199.0 / sampling::SamplingParameters::kOne);
    EXPECT_EQ(entries[199]["top_logprobs"][1]["token"], "c");
    EXPECT_EQ(client_->ending, RecordingResponder::Ending::kFinished);
  }
}

TEST_F(ApiHandlerTest, RouteThatParsesOnTheLoopTakesOnlyASmallBody) {
  EXPECT_EQ(SendRequest({"POST", "/v1/keys", {}, std::string(65537, ' ')}).status, 413);
}

TEST_F(ApiHandlerTest, MalformedExpectedRevisionStartsNoCommand) {
  EXPECT_CALL(log_, CommitCommand).Times(0);
  for (const char* revision : {"", "-1", "1.0", "null", "9223372036854775808"}) {
    const net::HttpHeaders headers = {{"x-expected-revision", revision}};
    EXPECT_EQ(SendRequest({"POST", "/v1/keys", headers, R"({"user":"ada"})"}).status, 400);
  }
}

TEST_F(ApiHandlerTest, ResumeBeyondTheStoredTokensCanBeRetriedWhileTheAnswerRuns) {
  record_->spec.parameters.max_token_count = 5;
  const auto resume_stream = [&](const std::string& event_id) {
    return SendRequest({"GET", "/v1/requests/id/stream", {{"last-event-id", event_id}}}).status;
  };
  EXPECT_EQ(resume_stream("5"), 503);
  EXPECT_EQ(client_->response.headers["x-request-id"], "id");
  EXPECT_EQ(resume_stream("6"), 400);
  record_->state = coordinator::RequestState::kRefused;
  EXPECT_EQ(resume_stream("5"), 400);
}

TEST_F(ApiHandlerTest, LostStoreAbortsTheStreamWithoutAnOutcome) {
  const std::string& stream = SendRequest({.path = "/v1/requests/id/stream"}).body;
  SendUpdate({.status = store_error_});
  EXPECT_EQ(stream, ": disconnecting: no quorum\n");
  EXPECT_EQ(client_->ending, RecordingResponder::Ending::kAborted);
}

TEST_F(ApiHandlerTest, PauseReasonRepeatsAsOneCommentLine) {
  const std::string& stream = SendRequest({.path = "/v1/requests/id/stream"}).body;
  SendUpdate({.request = record_, .pause_reason = "a\ndata: b"});
  scheduler_.RunFor(std::chrono::milliseconds(1500));
  EXPECT_EQ(stream, ": paused: a data: b\n: paused: a data: b\n");
}

TEST_F(ApiHandlerTest, ProgressFollowsTheStateCommentWhenItChanges) {
  using Phase = coordinator::RequestProgress::Phase;
  const std::string& stream = SendRequest({.path = "/v1/requests/id/stream"}).body;
  record_->state = coordinator::RequestState::kQueued;
  SendUpdate({.request = record_, .progress = {Phase::kQueued, 3}});
  client_->on_writable();
  record_->state = coordinator::RequestState::kRunning;
  SendUpdate({.request = record_, .progress = {Phase::kPrompt, 0, 64, 100}});
  SendUpdate({.request = record_, .progress = {Phase::kRecomputing, 0, 0, 120}});
  EXPECT_EQ(stream, R"(: queued
: progress {"phase":"queued","queue_position":3}
: running
: progress {"done_tokens":64,"phase":"prompt","total_tokens":100}
: running
: progress {"done_tokens":0,"phase":"recomputing","total_tokens":120}
)");
}

TEST_F(ApiHandlerTest, LongWaitHasEmptyChunksBetweenItsComments) {
  record_->spec.api_options = answer::EncodeResponseOptions({.is_chat = true, .is_streamed = true});
  const std::string& stream = SendRequest({.path = "/v1/requests/id/stream"}).body;
  scheduler_.RunFor(std::chrono::minutes(10));
  size_t comment_count = 0;
  size_t chunk_count = 0;
  std::istringstream lines(stream);
  for (std::string line; std::getline(lines, line);) {
    ASSERT_LE(comment_count += line.starts_with(':') ? 1 : 0, 60);
    if (!line.starts_with("data: ")) continue;
    EXPECT_THAT(line, HasSubstr(R"({"delta":{"content":""},"finish_reason":null,)"));
    comment_count = 0;
    ++chunk_count;
  }
  EXPECT_GE(chunk_count, 7);
  EXPECT_THAT(stream, Not(HasSubstr("id: 1")));
}

class WaitingStreamTest : public ApiHandlerTest,
                          public ::testing::WithParamInterface<request::ApiDialect> {};

TEST_P(WaitingStreamTest, LongWaitHasUncountedEventsInTheOtherDialects) {
  record_->spec.api_options =
      answer::EncodeResponseOptions({.is_chat = true, .is_streamed = true}) +
      request::EncodeDialect(GetParam());
  const std::string& stream = SendRequest({.path = "/v1/requests/id/stream"}).body;
  SendUpdate({.request = record_});
  scheduler_.RunFor(std::chrono::seconds(150));
  const std::string event = GetParam() == request::ApiDialect::kMessages
                                ? "id: 1\nevent: ping\n"
                                : "id: 2\nevent: keepalive\n";
  EXPECT_LT(stream.find(event), stream.rfind(event)) << stream;
}

INSTANTIATE_TEST_SUITE_P(Dialects, WaitingStreamTest,
                         ::testing::Values(request::ApiDialect::kResponses,
                                           request::ApiDialect::kMessages));

TEST_F(ApiHandlerTest, StreamEscapesUnicodeLineSeparators) {
  const std::string& stream = SendRequest({.path = "/v1/requests/id/stream"}).body;
  for (const uint8_t byte : std::string_view("\u0085\u2028\u2029")) record_->answer.push_back(byte);
  SendUpdate({.request = record_, .pause_reason = "a\u2028\vb"});
  for (const char* text : {R"("\u0085")", R"("\u2028")", R"("\u2029")", R"(paused: a\u2028 b)"}) {
    EXPECT_THAT(stream, HasSubstr(text));
  }
}

TEST_F(ApiHandlerTest, RefusalNeverReleasesHeldText) {
  record_->spec.parameters.stop_strings = {"xy"};
  record_->answer = {'x'};
  record_->state = coordinator::RequestState::kRefused;
  const std::string& stream = SendRequest({.path = "/v1/requests/id/stream"}).body;
  SendUpdate({.request = record_});
  EXPECT_THAT(stream, HasSubstr(R"("finish_reason":null,"index":0,"logprobs":null,"text":"")"));
  EXPECT_THAT(stream, HasSubstr("event: error"));
  EXPECT_THAT(stream, Not(HasSubstr("[DONE]")));
}

TEST_F(ApiHandlerTest, ActiveRequestIsNeverGone) {
  record_->model_digest = Digest{1};
  EXPECT_EQ(SendRequest({.path = "/v1/requests/id/stream"}).status, 503);
  record_->state = coordinator::RequestState::kRefused;
  EXPECT_EQ(SendRequest({.path = "/v1/requests/id/stream"}).status, 410);
}

TEST_F(ApiHandlerTest, EvidenceIsNotCalledUnknownWhileTheStoreIsUnreachable) {
  EXPECT_CALL(log_, SynchronizeMirror)
      .WillOnce(::testing::InvokeArgument<0>(store_error_))
      .WillRepeatedly(::testing::InvokeArgument<0>(Status()));
  EXPECT_EQ(SendRequest({.path = "/v1/evidence/file"}).status, 503);
  EXPECT_EQ(SendRequest({.path = "/v1/evidence/file"}).status, 404);
}

TEST_F(ApiHandlerTest, RequestThatCanNeverFitIsNotSubmitted) {
  EXPECT_CALL(log_, SubmitRequest).Times(0);
  const net::HttpResponse& response =
      SendRequest({"POST", "/v1/completions", {}, R"({"prompt":"abc"})"});
  scheduler_.RunFor(std::chrono::seconds(1));
  EXPECT_EQ(response.status, 400);
  EXPECT_THAT(response.body, HasSubstr("19 tokens do not fit"));
}

TEST_F(ApiHandlerTest, LimitThatTheClientLeftOpenShrinksToTheMemory) {
  EXPECT_CALL(log_, SubmitRequest)
      .WillOnce([](const coordinator::RequestSpec& spec, const auto&, const auto&, const auto&) {
        EXPECT_EQ(spec.parameters.max_token_count, 2);
      });
  SendRequest({"POST", "/v1/completions", {}, R"({"prompt":"a","max_tokens":-1})"});
  scheduler_.RunFor(std::chrono::seconds(1));
}

TEST_F(ApiHandlerTest, UserKeyIsCheckedAfterTheMirrorHasCaughtUp) {
  const std::string key = GenerateUserKey();
  coordinator::RequestLog::StatusCallback on_synchronized;
  EXPECT_CALL(log_, SynchronizeMirror(_)).WillOnce(::testing::SaveArg<0>(&on_synchronized));
  ON_CALL(log_, FindApiKey).WillByDefault(Return(coordinator::ApiKeyRecord{.user = "u"}));
  const net::HttpResponse& response = SendRequest({.path = "/v1/models"}, key);
  ON_CALL(log_, FindApiKey)
      .WillByDefault(Return(coordinator::ApiKeyRecord{.user = "u", .is_revoked = true}));
  on_synchronized({});
  EXPECT_EQ(response.status, 401);
}

TEST_F(ApiHandlerTest, UnknownKeyIsNotCalledInvalidWhileTheStoreIsUnreachable) {
  ON_CALL(log_, CheckStoreAccess).WillByDefault(Return(store_error_));
  EXPECT_EQ(SendRequest({.path = "/v1/models"}, GenerateUserKey()).status, 503);
  EXPECT_EQ(SendRequest({.path = "/v1/models"}).status, 200);
  EXPECT_EQ(SendRequest({.path = "/healthz"}).status, 503);
}

TEST_F(ApiHandlerTest, StoreThatNoDevicesHaveConfirmedServesOnlyAnOperatorToken) {
  ON_CALL(log_, FindApiKey).WillByDefault(Return(coordinator::ApiKeyRecord{.user = "u"}));
  witness_status_ = {StatusCode::kUnavailable, "no devices"};
  EXPECT_CALL(log_, SubmitRequest).Times(0);
  const std::string key = GenerateUserKey();
  EXPECT_EQ(SendRequest({"POST", "/v1/completions", {}, R"({"prompt":"a"})"}, key).status, 503);
  EXPECT_THAT(SendRequest({.path = "/v1/requests"}, key).body, HasSubstr("no devices"));
  EXPECT_EQ(SendRequest({.path = "/v1/models"}, key).status, 200);
  // The administrator's key may have been replaced since the backup.
  EXPECT_EQ(SendRequest({"POST", "/v1/completions", {}, R"({"prompt":"a"})"}).status, 503);
  for (const char* path : {"/v1/requests", "/v1/files", "/v1/batches", "/v1/keys"})
    EXPECT_THAT(SendRequest({.path = path}).body, HasSubstr("no devices")) << path;
  const std::string token = "cdlm-operator-00";
  EXPECT_EQ(SendRequest({.path = "/v1/requests"}, token).status, 503);
  administrator_key_ = token;
  EXPECT_EQ(SendRequest({.path = "/v1/keys"}, token).status, 200);
  // The restored content may lack the key.
  ON_CALL(log_, FindApiKey).WillByDefault(Return(std::nullopt));
  EXPECT_EQ(SendRequest({.path = "/v1/requests"}, key).status, 503);
}

TEST_F(ApiHandlerTest, ExcludedLiarsNeedNotConfirmTheStore) {
  ApiOptions options{.models = &models_, .is_administrator_key = [](auto) { return false; }};
  options.config.data_shard_count = 6;
  options.config.max_faulty_count = 2;
  options.check_store_witnesses = [this](uint32_t count, uint32_t excluded_slots) {
    return count <= 7 && excluded_slots == 1 ? Status() : store_error_;
  };
  ApiHandler handler(loop_, worker_, log_, options);
  ON_CALL(log_, FindApiKey).WillByDefault(Return(coordinator::ApiKeyRecord{.user = "u"}));
  for (const auto& [is_excluded, is_on_probation] :
       {std::pair(false, false), {true, false}, {true, true}}) {
    coordinator::StationStatus status;
    status.slots.emplace_back().is_excluded = is_excluded && !is_on_probation;
    status.slots[0].is_on_probation = is_on_probation;
    ON_CALL(log_, GetStationStatus).WillByDefault(Return(status));
    bool is_admitted = !is_excluded;
    handler.CheckHeaders({.path = "/v1/requests", .headers = {{"x-api-key", GenerateUserKey()}}},
                         false, "127.0.0.1", [&](const auto& refusal) { is_admitted = !refusal; });
    EXPECT_EQ(is_admitted, is_excluded);
  }
}

TEST_F(ApiHandlerTest, WriteNeedsACurrentMirrorButAReadDoesNot) {
  ON_CALL(log_, FindApiKey).WillByDefault(Return(coordinator::ApiKeyRecord{.user = "u"}));
  ON_CALL(log_, CheckStoreAccess).WillByDefault(Return(store_error_));
  ON_CALL(log_, SynchronizeMirror).WillByDefault(::testing::InvokeArgument<0>(store_error_));
  EXPECT_CALL(log_, SubmitRequest).Times(0);
  EXPECT_CALL(log_, CancelRequest).Times(0);
  record_->spec.user = "u";
  const std::string key = GenerateUserKey();
  const std::string body = R"({"prompt":"a","max_tokens":1})";
  EXPECT_EQ(SendRequest({"POST", "/v1/completions", {}, body}, key).status, 503);
  EXPECT_EQ(SendRequest({"DELETE", "/v1/requests/id"}, key).status, 503);
  EXPECT_EQ(SendRequest({.path = "/v1/models"}, key).status, 200);
}

TEST_F(ApiHandlerTest, NoKeyReadsAUsersDataUnlessTheMirrorIsCurrent) {
  ON_CALL(log_, FindApiKey).WillByDefault(Return(coordinator::ApiKeyRecord{.user = "u"}));
  ON_CALL(log_, SynchronizeMirror).WillByDefault(::testing::InvokeArgument<0>(store_error_));
  record_->spec.user = "u";
  record_->state = coordinator::RequestState::kLengthReached;
  for (const Status& access : {Status(), store_error_}) {
    ON_CALL(log_, CheckStoreAccess).WillByDefault(Return(access));
    for (const std::string& key : {GenerateUserKey(), std::string("secret")}) {
      for (const char* path : {"/v1/requests", "/v1/requests/id", "/v1/requests/id/stream",
                               "/v1/files/id/content", "/v1/batches"}) {
        EXPECT_EQ(SendRequest({.path = path}, key).status, 503) << path;
      }
      EXPECT_EQ(SendRequest({.path = "/v1/models"}, key).status, 200);
    }
  }
}

TEST_F(ApiHandlerTest, KeyIsCheckedAgainAfterARouteHasWaitedForTheStore) {
  coordinator::ApiKeyRecord api_key{.user = "u"};
  record_->spec.user = "u";
  ON_CALL(log_, FindApiKey).WillByDefault(::testing::ReturnPointee(&api_key));
  int wait_count = 0;  // The handler's own wait is the first.
  ON_CALL(log_, SynchronizeMirror).WillByDefault([&](auto on_done) {
    api_key.is_revoked = ++wait_count > 1;
    on_done({});
  });
  ON_CALL(log_, GetRequest).WillByDefault([&](auto, auto on_done) {
    api_key.is_revoked = true;
    on_done(coordinator::SharedRequest(record_));
  });
  for (const char* path : {"/v1/requests", "/v1/requests/id", "/v1/requests/id/stream"}) {
    api_key.is_revoked = false;
    wait_count = 0;
    client_->on_writable = nullptr;
    client_ = std::make_shared<RecordingResponder>();
    EXPECT_EQ(SendRequest({.path = path}, GenerateUserKey()).status, 401) << path;
  }
}

TEST_F(ApiHandlerTest, AdministratorsWritesCheckTheKeyWhenTheyArePlanned) {
  const coordinator::StationState state;
  ON_CALL(log_, GetState).WillByDefault(::testing::ReturnRef(state));
  std::vector<coordinator::KeyCheck> checks;
  ON_CALL(log_, SubmitRequest).WillByDefault([&](auto, auto, auto check_key, auto) {
    checks.push_back(check_key);
  });
  ON_CALL(log_, CancelRequest).WillByDefault([&](auto, auto check_key, auto) {
    checks.push_back(check_key);
  });
  ON_CALL(log_, CommitUserChange).WillByDefault([&](auto, coordinator::Mutation mutation, auto) {
    checks.emplace_back([&state, plan = std::move(mutation.plan)] {
      store::Transaction transaction;
      return plan(state, transaction).value_or(Status());
    });
  });
  SendRequest({"POST", "/v1/completions", {}, R"({"prompt":"a","max_tokens":1})"});
  SendRequest({"DELETE", "/v1/requests/id"});
  SendRequest({"POST",
               "/v1/files",
               {{"content-type", "multipart/form-data; boundary=b"}},
               "--b\r\nContent-Disposition: form-data; name=\"purpose\"\r\n\r\nbatch\r\n"
               "--b\r\nContent-Disposition: form-data; name=\"file\"; filename=\"f\"\r\n\r\n"
               R"({"custom_id":"1","method":"POST","url":"/v1/completions","body":{}})"
               "\r\n--b--\r\n"});
  scheduler_.RunFor(std::chrono::seconds(1));
  ASSERT_EQ(checks.size(), 3) << client_->response.body;
  for (const auto& check : checks) EXPECT_NE(check().GetCode(), StatusCode::kPermissionDenied);
  administrator_key_ = "another key";
  for (const auto& check : checks) EXPECT_EQ(check().GetCode(), StatusCode::kPermissionDenied);
}

TEST_F(ApiHandlerTest, OneUserCannotOccupyEveryConnection) {
  ON_CALL(log_, FindApiKey).WillByDefault(Return(coordinator::ApiKeyRecord{.user = "u"}));
  std::vector<std::shared_ptr<RecordingResponder>> open_responders;
  while (open_responders.size() < ApiHandler::kMaxOpenResponsesPerUser) {
    ASSERT_EQ(SendRequest({.path = "/v1/models"}, "key").status, 200);
    open_responders.push_back(std::exchange(client_, std::make_shared<RecordingResponder>()));
  }
  EXPECT_EQ(SendRequest({.path = "/v1/models"}, "key").status, 429);
  EXPECT_EQ(SendRequest({.path = "/v1/models"}).status, 200);
  open_responders.pop_back();
  EXPECT_EQ(SendRequest({.path = "/v1/models"}, "key").status, 200);
}

TEST_F(ApiHandlerTest, CoordinatorWithoutTheInstalledModelIsNotReady) {
  coordinator::StationStatus status{.coordinators = {{}}};
  ON_CALL(log_, GetStationStatus).WillByDefault(::testing::ReturnPointee(&status));
  EXPECT_EQ(SendRequest({.path = "/healthz"}).status, 200);
  status.maintenance = {.model_digest = {9, 9}, .is_switching_model = true};
  EXPECT_EQ(SendRequest({.path = "/healthz"}).status, 503);
}

TEST_F(ApiHandlerTest, CoordinatorWithoutAModelReportsNoListOfPeers) {
  models_.model = nullptr;
  EXPECT_EQ(SendRequest({.path = "/v1/peers"}).status, 503);
}

TEST_F(ApiHandlerTest, PublicRouteTakesNoBody) {
  EXPECT_EQ(SendRequest({.path = "/healthz", .body = "x"}).status, 400);
}

TEST(RateLimiterTest, LimitsEachClientSeparatelyAndRefills) {
  RateLimiter limiter(10, 2);
  const TimePoint start;
  EXPECT_TRUE(limiter.TryAcquire("a", start) && limiter.TryAcquire("a", start));
  for (size_t client = 0; client <= RateLimiter::kMaxClientCount; ++client) {
    ASSERT_TRUE(limiter.TryAcquire(std::to_string(client), start));
  }
  EXPECT_FALSE(limiter.TryAcquire("a", start + std::chrono::milliseconds(99)));
  EXPECT_TRUE(limiter.TryAcquire("a", start + std::chrono::milliseconds(100)));
  EXPECT_FALSE(limiter.TryAcquire("a", start + std::chrono::milliseconds(100)));
}

TEST(StatusHistoryTest, RateIgnoresOutagesAndRestarts) {
  StatusHistory history;
  for (const int token_count : {100, 110, -1, 500, 4}) {
    coordinator::CoordinatorReport report;
    if (token_count >= 0) report.state = coordinator::CoordinatorState::kReady;
    report.generator.counters.generated_tokens = std::max(token_count, 0);
    history.AddSample({.coordinators = {report}});
  }
  const Json body = history.FormatSamples();
  std::vector<double> rates;
  for (const Json& sample : body["samples"]) rates.push_back(sample["generated_per_second"]);
  EXPECT_THAT(rates, ::testing::ElementsAre(0, 5, 0, 0, 2));
}

}  // namespace
}  // namespace codedlm::api
