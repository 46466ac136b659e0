#include "api/answer_delivery.h"

#include <algorithm>

#include "api/answer_format.h"
#include "api/answer_serializer.h"
#include "api/choice_formatter.h"
#include "api/continuation.h"
#include "api/dialect_formatter.h"
#include "api/receipt.h"
#include "api/request_summary.h"
#include "base/json_lines.h"
#include "net/http/gated_responder.h"
#include "request/api_dialect.h"

namespace codedlm::api {
namespace {

// Lets clients and proxies tell a waiting stream from a dead connection.
constexpr Duration kKeepAlivePeriod = std::chrono::seconds(1);
// go-openai fails after 300 consecutive lines without data. The proxy concatenates the streams of
// several coordinators, so each stays well below that.
constexpr size_t kMaxConsecutiveCommentCount = 60;
constexpr auto kSliceDuration = std::chrono::microseconds(500);

// For a response that has the outcome. The administrator's reads are no deliveries.
void RecordDeliveryOnReceipt(ApiContext& context, const std::string& user,
                             net::HttpResponder& responder,
                             const coordinator::RequestRecord& request) {
  if (user != request.spec.user) return;
  const bool shows_failed_audit = request.audit.state == coordinator::AuditState::kFailed;
  responder.SetDeliveryCallback([&log = context.log, id = request.id, shows_failed_audit] {
    shows_failed_audit ? log.RecordDelivery(id) : log.RecordAnswerDelivery(id);
  });
}

// Writes a response of any length on the loop, in short slices and only as fast as the client
// reads.
class SlicedWriter {
 public:
  SlicedWriter(ApiContext& context, const RouteCall& call, coordinator::SharedRequest request)
      : context_(context),
        user_(call.user),
        responder_(net::MakeGatedResponder(call.responder, context.options.gate)),
        model_(context.options.models->FindModel(request->model_digest)),
        request_(std::move(request)) {}
  virtual ~SlicedWriter() = default;

  void ScheduleSlice() {
    if (std::exchange(is_slice_scheduled_, true)) return;
    context_.scheduler.RunOnLoop(user_, guard_.WrapCallback([this] { WriteSlice(); }));
  }

 protected:
  // Handles at most one token. Returns false if nothing further can be written yet.
  virtual bool WriteNextPart() = 0;

  ApiContext& context_;
  const std::string user_;
  const std::shared_ptr<net::HttpResponder> responder_;
  const coordinator::SharedModel model_;
  coordinator::SharedRequest request_;
  std::optional<AnswerSerializer> serializer_;  // While it has further parts.
  CallbackGuard guard_;

 private:
  void WriteSlice() {
    is_slice_scheduled_ = false;
    const TimePoint end_time = context_.loop.GetTime() + kSliceDuration;
    while (responder_->IsWritable() && WriteNextPart()) {
      if (context_.loop.GetTime() >= end_time) return ScheduleSlice();
    }
  }

  bool is_slice_scheduled_ = false;
};

class AnswerStream final : public SlicedWriter {
 public:
  AnswerStream(ApiContext& context, const RouteCall& call,
               const coordinator::SharedRequest& request, size_t streamed_token_count)
      : SlicedWriter(context, call, request),
        formatter_(model_->codec, *request_),
        dialect_(DialectFormatter::Create(*model_, *request_)),
        first_token_index_(streamed_token_count),
        keep_alive_timer_(context.loop, kKeepAlivePeriod / 4, [this] { WriteKeepAlive(); }),
        subscription_(context.log.SubscribeToRequest(
            request_->id, [this](const coordinator::RequestUpdate& update) { OnUpdate(update); })) {
    // The client of a continued answer already has its prompt in another station's ticket, and
    // needs this station's tokens to compare them with any other copy.
    const bool may_leave_station =
        !context.options.config.keep_prompts_local ||
        request_->spec.body_digest == ComputeContinuationDigest(request_->spec.user);
    if (context.options.continuation_signer && may_leave_station &&
        call.request.headers.contains(kContinuationHeader) && !request_->HasLegacyMask()) {
      continuation_.emplace(context.options.continuation_signer);
    }
    needs_resumed_tokens_ = !may_leave_station && first_token_index_ > 0 &&
                            call.request.headers.contains(kContinuationHeader);
  }

 private:
  bool WriteNextPart() override {
    const size_t index = formatter_.GetTokenCount();
    if (serializer_) {
      WriteChunkPart({});
    } else if ((continuation_update_ || needs_resumed_tokens_) && HasCaughtUp()) {
      WriteContinuationUpdate();
    } else if (dialect_) {
      return WriteNextEvents() || WriteChangedState();
    } else if (index < std::min(first_token_index_, committed_token_count_)) {
      formatter_.SkipTokens(*request_, index + 1);
    } else if (index < committed_token_count_) {
      StartChunk(index + 1);
    } else if (is_finished_) {
      WriteOutcome();
    } else {
      return WriteChangedState();
    }
    return true;
  }

  bool WriteChangedState() {
    if (pause_reason_ == written_pause_reason_ && !HasNewProgress()) return false;
    WriteStateComment();
    return true;
  }

  // Handles the start, one token or the outcome. Returns false if it must wait for a token.
  bool WriteNextEvents() {
    const bool has_token = dialect_->GetTokenCount() < committed_token_count_;
    const bool is_end = !has_token && is_finished_;
    if (has_token) dialect_->AddNextToken(*request_);
    if (is_end) {
      RecordDeliveryOnReceipt(context_, user_, *responder_, *request_);
      dialect_->AddOutcome(*request_);
    }
    for (const Json& event : dialect_->TakeEvents()) {
      if (++event_count_ > first_token_index_) WriteEvent(event);
    }
    if (!is_end) return has_token;
    if (event_count_ <= first_token_index_) {
      WriteEvent(FormatErrorEvent(FindOutcomeError(*request_).value_or(
          ApiError{400, "invalid_request",
                   fmt::format("Last-Event-ID is {}, but the stream has ended with event {}",
                               first_token_index_, event_count_)})));
    }
    responder_->FinishStream();
    return true;
  }

  void WriteEvent(const Json& event) {
    WriteContinuationUpdate();
    WriteText(fmt::format("id: {}\nevent: {}\ndata: {}\n\n", event_count_,
                          event["type"].get<std::string>(), FormatJson(event)));
  }

  void OnUpdate(const coordinator::RequestUpdate& update) {
    if (!update.status.IsOk()) {
      // This is not an outcome, so the client must see a broken stream and resume elsewhere.
      WriteComment("disconnecting: " + update.status.GetMessage());
      return responder_->AbortStream();
    }
    request_ = update.request;
    committed_token_count_ = request_->answer.size();
    is_finished_ = request_->IsFinished();
    pause_reason_ = update.pause_reason;
    progress_ = update.progress;
    UpdateContinuation();
    ScheduleSlice();
  }

  // A client that does not read gets one larger update later.
  void UpdateContinuation() {
    if (continuation_ && !FindOutcomeError(*request_))
      continuation_->AddUpdate(*request_, continuation_update_);
  }

  void WriteContinuationUpdate() {
    if (std::exchange(needs_resumed_tokens_, false)) {
      const Json tokens = std::span(request_->answer).first(committed_token_count_);
      WriteText(fmt::format(": resumed {}\n", FormatJson({{"token_ids", tokens}})));
    }
    if (const std::optional<Json> update = std::exchange(continuation_update_, std::nullopt))
      WriteText(fmt::format(": continuation {}\n", FormatJson(*update)));
  }

  void StartChunk(size_t end_index) {
    serializer_.emplace(
        FormatChunk(*model_, *request_, formatter_.FormatDelta(*request_, end_index)));
    has_started_chunk_ = true;
    WriteChunkPart(fmt::format("id: {}\ndata: ", end_index));
  }

  void WriteChunkPart(std::string text) {
    text += serializer_->TakePart(model_->codec, *request_);
    if (serializer_->IsFinished()) serializer_.reset();
    WriteText(serializer_ ? text : text + "\n\n");
  }

  void WriteOutcome() {
    RecordDeliveryOnReceipt(context_, user_, *responder_, *request_);
    std::optional<ApiError> error = FindOutcomeError(*request_);
    if (!error && committed_token_count_ < first_token_index_) {
      error = {400, "invalid_request",
               fmt::format("Last-Event-ID is {}, but the answer has only {} tokens",
                           first_token_index_, committed_token_count_)};
    }
    if (error) {
      WriteData(FormatJson(FormatError(*error)), "event: error\n");
      return responder_->FinishStream();
    }
    // A client that resumed after the last token still needs a finish reason.
    if (!has_started_chunk_) return StartChunk(formatter_.GetTokenCount());
    if (answer::DecodeResponseOptions(request_->spec.api_options).includes_stream_usage) {
      WriteData(FormatJson(FormatUsageChunk(*model_, *request_)));
    }
    WriteData("[DONE]");
    responder_->FinishStream();
  }

  void WriteKeepAlive() {
    const bool is_due = context_.loop.GetTime() - last_write_time_ >= kKeepAlivePeriod;
    if (is_due && responder_->IsWritable()) WriteStateComment();
  }

  bool HasNewProgress() const {
    return pause_reason_.empty() && progress_.phase != coordinator::RequestProgress::Phase::kNone &&
           progress_ != written_progress_;
  }

  // Whether the events of earlier connections have all been skipped.
  bool HasCaughtUp() const {
    return (dialect_ ? event_count_ : formatter_.GetTokenCount()) >= first_token_index_;
  }

  // It repeats the id of the last event.
  void WriteEmptyEvent() {
    if (!dialect_) return WriteData(FormatJson(FormatEmptyChunk(*model_, *request_)));
    const bool is_messages =
        request::DecodeDialect(request_->spec.api_options) == request::ApiDialect::kMessages;
    WriteEvent({{"type", is_messages ? "ping" : "keepalive"}});
  }

  void WriteStateComment() {
    if (comment_count_ >= kMaxConsecutiveCommentCount && !serializer_ && HasCaughtUp())
      WriteEmptyEvent();
    written_pause_reason_ = pause_reason_;
    written_progress_ = progress_;
    if (!pause_reason_.empty()) return WriteComment("paused: " + pause_reason_);
    WriteComment(request_->state == coordinator::RequestState::kQueued ? "queued" : "running");
    if (const Json progress = FormatProgress(progress_); !progress.is_null()) {
      WriteComment("progress " + FormatJson(progress));
    }
  }

  // No blank line follows a comment: once a stream has had an id, OpenAI's Python client takes each
  // blank line as an event, and fails on its empty data.
  void WriteComment(std::string text) {
    if (serializer_) return;
    std::ranges::replace_if(
        text, [](uint8_t byte) { return byte < ' '; }, ' ');
    WriteText(fmt::format(": {}\n", text));
  }

  void WriteData(std::string_view data, std::string_view other_fields = {}) {
    WriteText(
        fmt::format("id: {}\n{}data: {}\n\n", formatter_.GetTokenCount(), other_fields, data));
  }

  void WriteText(std::string text) {
    comment_count_ = text.starts_with(':') ? comment_count_ + 1 : 0;
    responder_->WriteStream(EscapeLineSeparators(std::move(text)));
    last_write_time_ = context_.loop.GetTime();
  }

  ChoiceFormatter formatter_;  // Gets the tokens of this and of earlier connections.
  const std::unique_ptr<DialectFormatter> dialect_;  // If set, it replaces `formatter_`.
  const size_t first_token_index_;                   // With `dialect_`, the index of an event.
  size_t event_count_ = 0;  // Of `dialect_`, including those of earlier connections.
  // As of the last update. Between updates, the record can hold a part of a revision.
  size_t committed_token_count_ = 0;
  bool is_finished_ = false;
  bool has_started_chunk_ = false;
  size_t comment_count_ = 0;  // Since the last event.
  TimePoint last_write_time_ = context_.loop.GetTime();
  std::string pause_reason_;
  std::string written_pause_reason_;
  coordinator::RequestProgress progress_;
  coordinator::RequestProgress written_progress_;
  std::optional<ContinuationWriter> continuation_;
  // Precedes the tokens that it covers. It replaces the client's continuation, so it waits until it
  // covers those of earlier connections.
  std::optional<Json> continuation_update_;
  // Without updates, a resuming client gets the tokens once, only to compare them with its own.
  bool needs_resumed_tokens_ = false;
  PeriodicTimer keep_alive_timer_;
  coordinator::Subscription subscription_;
};

// Calls `format` on the worker with a copy of the record, and then `on_done` on the loop.
template <typename Output>
void FormatOnWorker(ApiContext& context, const std::string& user,
                    const std::shared_ptr<net::HttpResponder>& responder,
                    const coordinator::SharedRequest& request,
                    const std::function<Output(const coordinator::RequestRecord&)>& format,
                    const std::function<void(Output)>& on_done) {
  context.scheduler.RunOnWorker(user, [=]() -> ComputeTask {
    if (!responder->IsWritable()) return {};
    const auto output = std::make_shared<std::optional<Output>>();
    return {.work = [=, record = *request](size_t) { *output = format(record); },
            .on_done = [=] { on_done(std::move(**output)); }};
  });
}

// Exists while the client of a non-streaming call is connected.
class WholeAnswerCall final : public SlicedWriter {
 public:
  WholeAnswerCall(ApiContext& context, const RouteCall& call,
                  const coordinator::SharedRequest& request)
      : SlicedWriter(context, call, request),
        subscription_(context.log.SubscribeToRequest(
            request_->id, [this](const coordinator::RequestUpdate& update) { OnUpdate(update); })) {
  }

  ~WholeAnswerCall() override {
    if (is_answered_ || !request_->spec.is_bound_to_connection) return;
    // If this fails, the assigner cancels the request once it has been unread for long enough.
    context_.log.CancelRequest(request_->id, /*check_key=*/{},
                               [](const Result<coordinator::SharedRequest>&) {});
  }

 private:
  void OnUpdate(const coordinator::RequestUpdate& update) {
    if (update.status.IsOk() && !update.request->IsFinished()) return;
    is_answered_ = true;
    if (!update.status.IsOk()) return SendResponse(MakeErrorResponse(update.status));
    request_ = update.request;
    RecordDeliveryOnReceipt(context_, user_, *responder_, *request_);
    if (const std::optional<ApiError> error = FindOutcomeError(*request_)) {
      net::HttpResponse response = MakeErrorResponse(*error);
      // The refusal timeout has already passed; automatic retries would multiply the wait.
      response.headers["x-should-retry"] = "false";
      return SendResponse(std::move(response));
    }
    FormatOnWorker<AnswerSerializer>(
        context_, user_, responder_, request_,
        [model = model_](const coordinator::RequestRecord& record) {
          if (const auto dialect = DialectFormatter::Create(*model, record))
            return AnswerSerializer(dialect->FormatWholeAnswer(record));
          return AnswerSerializer(FormatCompletion(*model, record));
        },
        guard_.WrapCallback([this](AnswerSerializer answer) { StartAnswer(std::move(answer)); }));
  }

  void SendResponse(net::HttpResponse response) {
    response.headers["x-request-id"] = request_->id;
    if (!serializer_) return responder_->SendResponse(std::move(response));
    responder_->StartStream(std::move(response));
    ScheduleSlice();
  }

  void StartAnswer(AnswerSerializer answer) {
    std::string body = answer.TakePart(model_->codec, *request_);
    if (answer.IsFinished()) {
      body += '\n';
    } else {
      serializer_ = std::move(answer);
    }
    SendResponse({200, {{"content-type", "application/json"}}, std::move(body)});
  }

  bool WriteNextPart() override {
    if (!serializer_) return false;
    responder_->WriteStream(serializer_->TakePart(model_->codec, *request_));
    if (!serializer_->IsFinished()) return true;
    responder_->WriteStream("\n");
    responder_->FinishStream();
    return false;
  }

  bool is_answered_ = false;
  coordinator::Subscription subscription_;
};

}  // namespace

void StreamAnswer(ApiContext& context, const RouteCall& call,
                  const coordinator::SharedRequest& request, size_t streamed_token_count) {
  call.responder->StartStream({200,
                               {{"content-type", "text/event-stream; charset=utf-8"},
                                {"x-accel-buffering", "no"},
                                {"x-model-digest", FormatHex(request->model_digest)},
                                {"x-request-id", request->id}}});
  const auto stream = std::make_shared<AnswerStream>(context, call, request, streamed_token_count);
  call.responder->SetWritableCallback([stream] { stream->ScheduleSlice(); });
}

void SendWholeAnswer(ApiContext& context, const RouteCall& call,
                     const coordinator::SharedRequest& request) {
  const auto answer = std::make_shared<WholeAnswerCall>(context, call, request);
  call.responder->SetWritableCallback([answer] { answer->ScheduleSlice(); });
}

void SendRequestState(ApiContext& context, const RouteCall& call,
                      const coordinator::SharedRequest& request) {
  if (request->IsFinished()) RecordDeliveryOnReceipt(context, call.user, *call.responder, *request);
  FormatOnWorker<net::HttpResponse>(
      context, call.user, call.responder, request,
      [model = context.options.models->FindModel(request->model_digest),
       progress = context.log.GetProgress(*request)](const coordinator::RequestRecord& record) {
        Json state = FormatRequestState(*model, record);
        state["progress"] = FormatProgress(progress);
        return MakeJsonResponse(state);
      },
      std::bind_front(&net::HttpResponder::SendResponse,
                      net::MakeGatedResponder(call.responder, context.options.gate)));
}

void SendReceipt(ApiContext& context, const RouteCall& call,
                 const coordinator::SharedRequest& request) {
  if (const std::optional<ApiError> error = FindReceiptError(*request))
    return call.responder->SendResponse(MakeErrorResponse(*error));
  FormatOnWorker<net::HttpResponse>(
      context, call.user, call.responder, request,
      [model = context.options.models->FindModel(request->model_digest),
       signers = context.log.GetAuditLedger().signers,
       authority =
           context.options.coordinator_authority](const coordinator::RequestRecord& record) {
        const Receipt receipt = MakeReceipt(record, signers, authority);
        const Status status = VerifyReceiptSignatures(receipt).GetStatus();
        return status.IsOk() ? MakeJsonResponse(FormatReceipt(*model, receipt))
                             : MakeErrorResponse({500, "invalid_receipt", status.GetMessage()});
      },
      std::bind_front(&net::HttpResponder::SendResponse,
                      net::MakeGatedResponder(call.responder, context.options.gate)));
}

}  // namespace codedlm::api
