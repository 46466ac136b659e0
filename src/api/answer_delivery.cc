#include "api/answer_delivery.h"

#include <algorithm>

#include "api/answer_format.h"
#include "api/choice_formatter.h"
#include "api/request_summary.h"

namespace codedlm::api {
namespace {

// Lets clients and proxies tell a waiting stream from a dead connection.
constexpr auto kKeepAlivePeriod = std::chrono::seconds(1);

class AnswerStream {
 public:
  AnswerStream(const ApiContext& context, coordinator::SharedRequest request,
               size_t streamed_token_count, std::shared_ptr<net::HttpResponder> responder)
      : model_(context.options.models->FindModel(request->model_digest)),
        request_(std::move(request)),
        responder_(std::move(responder)),
        formatter_(model_->codec, *request_),
        keep_alive_timer_(context.loop, kKeepAlivePeriod, [this] { WriteKeepAlive(); }),
        subscription_(context.log.SubscribeToRequest(
            request_->id, [this](const coordinator::RequestUpdate& update) { OnUpdate(update); })) {
    formatter_.SkipTokens(*request_, streamed_token_count);
  }

  // Writes as many events as the client can take.
  void WriteEvents() {
    while (formatter_.GetTokenCount() < request_->answer.size() && responder_->IsWritable()) {
      WriteChunk(formatter_.GetTokenCount() + 1);
      has_written_token_ = true;
    }
    if (!responder_->IsWritable()) return;
    if (request_->IsFinished()) return WriteOutcome();
    if (pause_reason_ != written_pause_reason_ || HasNewProgress()) WriteStateComment();
  }

 private:
  void OnUpdate(const coordinator::RequestUpdate& update) {
    if (!update.status.IsOk()) {
      // This is not an outcome, so the client must see a broken stream and resume elsewhere.
      WriteComment("disconnecting: " + update.status.GetMessage());
      return responder_->AbortStream();
    }
    request_ = update.request;
    pause_reason_ = update.pause_reason;
    progress_ = update.progress;
    WriteEvents();
  }

  void WriteChunk(size_t end_index) {
    WriteData(
        FormatJson(FormatChunk(*model_, *request_, formatter_.FormatDelta(*request_, end_index))));
  }

  void WriteOutcome() {
    if (const std::optional<ApiError> error = FindOutcomeError(*request_)) {
      WriteData(FormatJson(FormatError(*error)), "event: error\n");
      return responder_->FinishStream();
    }
    if (!has_written_token_) {
      // The client resumed after the last token, and still needs a finish reason.
      WriteChunk(formatter_.GetTokenCount());
    }
    if (model::DecodeResponseOptions(request_->spec.api_options).includes_stream_usage) {
      WriteData(FormatJson(FormatUsageChunk(*model_, *request_)));
    }
    WriteData("[DONE]");
    responder_->FinishStream();
  }

  void WriteKeepAlive() {
    if (!std::exchange(has_recent_data_, false) && responder_->IsWritable()) WriteStateComment();
  }

  bool HasNewProgress() const {
    return pause_reason_.empty() && progress_.phase != coordinator::RequestProgress::Phase::kNone &&
           progress_ != written_progress_;
  }

  void WriteStateComment() {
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
    std::replace_if(
        text.begin(), text.end(), [](char byte) { return byte == '\r' || byte == '\n'; }, ' ');
    responder_->WriteStream(fmt::format(": {}\n", text));
  }

  void WriteData(std::string_view data, std::string_view other_fields = {}) {
    responder_->WriteStream(
        fmt::format("id: {}\n{}data: {}\n\n", formatter_.GetTokenCount(), other_fields, data));
    has_recent_data_ = true;
  }

  coordinator::SharedModel model_;
  coordinator::SharedRequest request_;
  std::shared_ptr<net::HttpResponder> responder_;
  ChoiceFormatter formatter_;  // Has had the tokens of this and of earlier connections.
  bool has_written_token_ = false;
  bool has_recent_data_ = false;
  std::string pause_reason_;
  std::string written_pause_reason_;
  coordinator::RequestProgress progress_;
  coordinator::RequestProgress written_progress_;
  PeriodicTimer keep_alive_timer_;
  coordinator::Subscription subscription_;
};

net::HttpResponse MakeOutcomeResponse(const coordinator::ServedModel& model,
                                      const coordinator::RequestUpdate& update) {
  if (!update.status.IsOk()) return MakeErrorResponse(update.status);
  const std::optional<ApiError> error = FindOutcomeError(*update.request);
  if (!error) return MakeJsonResponse(FormatCompletion(model, *update.request));
  net::HttpResponse response = MakeErrorResponse(*error);
  // The refusal timeout has already passed; automatic retries would multiply the wait.
  response.headers["x-should-retry"] = "false";
  return response;
}

// Exists while the client of a non-streaming call is connected.
class WholeAnswerCall {
 public:
  WholeAnswerCall(const ApiContext& context, coordinator::SharedRequest request,
                  std::shared_ptr<net::HttpResponder> responder)
      : log_(context.log),
        model_(context.options.models->FindModel(request->model_digest)),
        request_(std::move(request)),
        responder_(std::move(responder)),
        subscription_(log_.SubscribeToRequest(
            request_->id, [this](const coordinator::RequestUpdate& update) { OnUpdate(update); })) {
  }

  ~WholeAnswerCall() {
    if (is_answered_ || !request_->spec.is_bound_to_connection) return;
    // If this fails, the assigner cancels the request once it has been unread for long enough.
    log_.CancelRequest(request_->id, [](const Result<coordinator::SharedRequest>&) {});
  }

 private:
  void OnUpdate(const coordinator::RequestUpdate& update) {
    if (update.status.IsOk() && !update.request->IsFinished()) return;
    is_answered_ = true;
    net::HttpResponse response = MakeOutcomeResponse(*model_, update);
    response.headers["x-request-id"] = request_->id;
    responder_->SendResponse(std::move(response));
  }

  coordinator::RequestLog& log_;
  coordinator::SharedModel model_;
  coordinator::SharedRequest request_;
  std::shared_ptr<net::HttpResponder> responder_;
  bool is_answered_ = false;
  coordinator::Subscription subscription_;
};

}  // namespace

void StreamAnswer(const ApiContext& context, const coordinator::SharedRequest& request,
                  size_t streamed_token_count,
                  const std::shared_ptr<net::HttpResponder>& responder) {
  responder->StartStream({200,
                          {{"content-type", "text/event-stream; charset=utf-8"},
                           {"x-accel-buffering", "no"},
                           {"x-model-digest", FormatHex(request->model_digest)},
                           {"x-request-id", request->id}}});
  auto stream = std::make_shared<AnswerStream>(context, request, streamed_token_count, responder);
  responder->SetWritableCallback([stream] { stream->WriteEvents(); });
}

void SendWholeAnswer(const ApiContext& context, const coordinator::SharedRequest& request,
                     const std::shared_ptr<net::HttpResponder>& responder) {
  const auto call = std::make_shared<WholeAnswerCall>(context, request, responder);
  responder->SetWritableCallback([call] {});
}

}  // namespace codedlm::api
