#include <fmt/format.h>

#include "api/record_routes.h"
#include "batch/batch_runner.h"
#include "coordinator/registry/registry_replica.h"
#include "schema/exact_json.h"

namespace codedlm::api {
namespace {

using proto::BatchValue;

constexpr size_t kMaxMetadataBytes = 16 * (64 + 512 + 6);  // OpenAI permits 16 such pairs.

// Collects the response of a call that the runner makes, as a connection would send it.
class LineResponder final : public net::HttpResponder {
 public:
  LineResponder(EventLoop& loop, std::function<void(batch::LineResponse)> on_done)
      : loop_(loop), on_done_(std::move(on_done)) {}

  // The writable callback owns the producer of the response, which owns this object.
  void CloseConnection() {
    is_open_ = false;
    guard_.reset();
    on_writable_ = nullptr;
  }

  void SendResponse(net::HttpResponse response) override {
    StartStream(std::move(response));
    FinishStream();
  }
  void StartStream(net::HttpResponse response) override {
    if (!is_open_) return;
    response_ = {response.status, std::string(net::GetHeader(response.headers, "x-request-id"))};
    WriteStream(response.body);
  }
  void WriteStream(std::string_view bytes) override {
    if (!is_open_) return;
    response_.body += bytes;
    if (response_.body.size() > batch::kMaxResponseBytes) return FinishStream();
    loop_.PostTask(guard_->WrapCallback([this] {
      if (is_open_ && on_writable_) on_writable_();
    }));
  }
  void FinishStream() override {
    if (!std::exchange(is_open_, false)) return;
    loop_.PostTask(guard_->WrapCallback(
        [on_done = std::move(on_done_), response = std::move(response_)] { on_done(response); }));
  }
  void AbortStream() override { SendResponse({.status = 503}); }
  bool IsWritable() const override { return is_open_; }
  bool IsClientWaiting() const override { return is_open_; }
  void SetWritableCallback(std::function<void()> callback) override {
    if (is_open_) on_writable_ = std::move(callback);
  }
  // The runner records the delivery, once it has stored the result.
  void SetDeliveryCallback(std::function<void()> /*callback*/) override {}

 private:
  EventLoop& loop_;
  std::function<void(batch::LineResponse)> on_done_;
  batch::LineResponse response_;
  std::function<void()> on_writable_;
  bool is_open_ = true;
  std::optional<CallbackGuard> guard_{std::in_place};
};

// A line takes the same route as a client's call.
batch::RunnerServices MakeRunnerServices(ApiContext& context, const std::vector<Route>& routes) {
  std::map<std::string, std::function<void(RouteCall)>> handlers;  // By endpoint.
  for (const Route& route : routes) {
    if (std::ranges::count(batch::kEndpoints, route.path_pattern) > 0)
      handlers.emplace(route.path_pattern, route.handle);
  }
  const auto start_call = [&context, handlers](const BatchValue& batch, std::string key,
                                               std::string body, auto on_done) {
    const auto responder = std::make_shared<LineResponder>(context.loop, std::move(on_done));
    handlers.at(batch.endpoint())({.request = {"POST",
                                               batch.endpoint(),
                                               {{"idempotency-key", std::move(key)}},
                                               std::move(body)},
                                   .user = batch.header().user(),
                                   .responder = responder,
                                   .batch_id = batch.header().id()});
    return std::shared_ptr<void>(responder.get(),
                                 [responder](void*) { responder->CloseConnection(); });
  };
  return {start_call,
          [&context](const std::string& user, const ComputeTask& task) {
            context.scheduler.RunOnWorker(user, [task] { return task; });
          },
          [&context](const std::string& user) {
            return context.options.registry != nullptr &&
                   context.options.registry->IsMemberRevoked(user);
          },
          [&context](const Digest& digest) {
            const coordinator::SharedModel model = context.options.models->FindModel(digest);
            return model ? model->name : "";
          }};
}

// The metadata stays a verbatim value, because its tree could take 30 times as much memory.
Json FormatBatch(const BatchValue& batch, batch::ResultQuota& quota) {
  constexpr std::array kStatuses = {"in_progress", "completed", "cancelled",
                                    "failed"};  // By state.
  const proto::RecordHeader& header = batch.header();
  const auto format_end_time = [&](BatchValue::State state) {
    return batch.state() == state ? Json(batch.finished_unix_seconds()) : Json();
  };
  const auto format_file_id = [&](const BatchValue::ResultTotals& totals, bool is_error) {
    const bool exists = batch.state() != BatchValue::ACTIVE && totals.line_count() > 0;
    return exists ? Json(batch::MakeResultFileId(batch, is_error)) : Json();
  };
  Json object = {{"id", header.id()},
                 {"object", "batch"},
                 {"user", header.user()},
                 {"endpoint", batch.endpoint()},
                 {"input_file_id", batch.input_file_id()},
                 {"completion_window", "24h"},
                 {"metadata", schema::MakeVerbatimValue(batch.metadata())},
                 {"status", kStatuses.at(batch.state())},
                 {"created_at", header.created_unix_seconds()},
                 {"in_progress_at", header.created_unix_seconds()},
                 {"completed_at", format_end_time(BatchValue::COMPLETED)},
                 {"cancelled_at", format_end_time(BatchValue::CANCELLED)},
                 {"failed_at", format_end_time(BatchValue::FAILED)},
                 {"expires_at", nullptr},
                 {"output_file_id", format_file_id(batch.outputs(), false)},
                 {"error_file_id", format_file_id(batch.errors(), true)},
                 {"errors", nullptr},
                 {"request_counts",
                  {{"total", batch.request_count()},
                   {"completed", batch.outputs().line_count()},
                   {"failed", batch.errors().line_count()}}},
                 {"usage",
                  {{"input_tokens", batch.input_token_count()},
                   {"input_tokens_details", {{"cached_tokens", batch.cached_token_count()}}},
                   {"output_tokens", batch.output_token_count()},
                   {"output_tokens_details", {{"reasoning_tokens", batch.reasoning_token_count()}}},
                   {"total_tokens", batch.input_token_count() + batch.output_token_count()}}}};
  const auto add_error = [&](std::string_view code, const std::string& message) {
    object["errors"]["object"] = "list";
    object["errors"]["data"].push_back({{"code", code}, {"message", message}});
  };
  if (!batch.error_code().empty()) add_error(batch.error_code(), batch.error_message());
  if (batch.state() == BatchValue::ACTIVE) {
    if (const Status room = quota.CheckRoomForResult(batch); !room.IsOk())
      add_error("waiting_for_storage", room.GetMessage());
  }
  return object;
}

Status SendBatch(const ApiContext& context, const RouteCall& call, const std::string& id) {
  CODEDLM_ASSIGN_OR_RETURN(const auto batch, FindVisibleRecord<BatchValue>(context, call.user, id));
  batch::ResultQuota quota(context.log.GetState().GetBatchValues());
  call.responder->SendResponse(
      MakeJsonTextResponse(schema::FormatExactJson(FormatBatch(batch, quota))));
  return {};
}

Status CheckBatchParameters(const Json& body) {
  static const Json kNames = {"input_file_id", "endpoint", "completion_window", "metadata",
                              "output_expires_after"};
  for (const auto& member : body.items()) {
    if (std::count(kNames.begin(), kNames.end(), member.key()) == 0)
      return MakeUnknownParameterError(member.key());
  }
  if (const Json& id = GetMember(body, "input_file_id"); !id.is_string())
    return MakeParameterError("input_file_id", "a string", id);
  const Json& endpoint = GetMember(body, "endpoint");
  if (!endpoint.is_string() ||
      std::ranges::count(batch::kEndpoints, endpoint.get<std::string>()) == 0) {
    return MakeParameterError(
        "endpoint", fmt::format("one of {}", fmt::join(batch::kEndpoints, ", ")), endpoint);
  }
  if (const Json& window = GetMember(body, "completion_window");
      !window.is_null() && window != "24h")
    return MakeParameterError("completion_window", "\"24h\"", window);
  const Json& metadata = GetMember(body, "metadata");
  if (metadata.is_null() ||
      (metadata.is_object() && FormatJson(metadata).size() <= kMaxMetadataBytes))
    return {};
  return MakeParameterError(
      "metadata", fmt::format("an object of at most {} bytes", kMaxMetadataBytes), metadata);
}

Status CheckInputFile(const ApiContext& context, const BatchValue& batch) {
  const std::string& user = batch.header().user();
  CODEDLM_ASSIGN_OR_RETURN(
      const auto file, FindVisibleRecord<proto::FileValue>(context, user, batch.input_file_id()));
  if (file.is_output() || file.header().user() != user) {
    return MakeParameterError("input_file_id", "a file that this key has uploaded",
                              batch.input_file_id());
  }
  if (file.endpoint().empty() || file.endpoint() == batch.endpoint()) return {};
  return MakeParameterError("endpoint",
                            fmt::format("{}, the 'url' of the file's lines", file.endpoint()),
                            batch.endpoint());
}

// OpenAI's SDKs repeat a call that has failed, and send no Idempotency-Key. If the first attempt
// has created a batch, this gives `batch` its id.
Status AdoptEarlierAttempt(const ApiContext& context, const RouteCall& call, BatchValue& batch) {
  const std::string_view count = net::GetHeader(call.request.headers, "x-stainless-retry-count");
  if (count.empty() || count == "0") return {};
  CODEDLM_ASSIGN_OR_RETURN(const auto batches, ListVisibleRecords<BatchValue>(context, call.user));
  const auto earlier = std::ranges::find_if(batches, [&](const BatchValue& other) {
    return other.state() == BatchValue::ACTIVE && other.input_file_id() == batch.input_file_id() &&
           other.endpoint() == batch.endpoint() && other.metadata() == batch.metadata();
  });
  if (earlier != batches.end()) batch.mutable_header()->set_id(earlier->header().id());
  return {};
}

Status CreateBatch(ApiContext& context, const RouteCall& call) {
  CODEDLM_ASSIGN_OR_RETURN(const Json body, ParseJsonObject(call.request.body));
  CODEDLM_RETURN_IF_ERROR(CheckBatchParameters(body));
  BatchValue batch;
  CODEDLM_ASSIGN_OR_RETURN(
      *batch.mutable_header(),
      MakeRecordHeader(context, call, "batch_", ComputeDigest(ViewBytes(FormatJson(body))),
                       "output_expires_after", GetMember(body, "output_expires_after")));
  batch.set_input_file_id(body["input_file_id"].get<std::string>());
  batch.set_endpoint(body["endpoint"].get<std::string>());
  batch.set_metadata(FormatJson(GetMember(body, "metadata")));
  // The input of a repeated creation may be deleted by now.
  if (!FindVisibleRecord<BatchValue>(context, call.user, batch.header().id()).IsOk())
    CODEDLM_RETURN_IF_ERROR(CheckInputFile(context, batch));
  CODEDLM_RETURN_IF_ERROR(AdoptEarlierAttempt(context, call, batch));
  CommitRecordChange(
      context, call, batch::MakeBatchCreation(batch),
      [&context, call, id = batch.header().id()] { return SendBatch(context, call, id); });
  return {};
}

Status ListBatches(const ApiContext& context, const RouteCall& call) {
  CODEDLM_ASSIGN_OR_RETURN(const auto batches, ListVisibleRecords<BatchValue>(context, call.user));
  batch::ResultQuota quota(context.log.GetState().GetBatchValues());
  return SendObjectList(context, call, ListRecordHeaders(batches), /*default_limit=*/20,
                        [&](size_t index) { return FormatBatch(batches[index], quota); });
}

Status CancelBatch(ApiContext& context, const RouteCall& call) {
  CODEDLM_ASSIGN_OR_RETURN(const auto batch,
                           FindVisibleRecord<BatchValue>(context, call.user, call.path_argument));
  CommitRecordChange(context, call,
                     batch::MakeBatchCancellation(batch, batch::GetUnixSeconds(context.loop)),
                     [&context, call] { return SendBatch(context, call, call.path_argument); });
  return {};
}

}  // namespace

void AddBatchRoutes(ApiContext& context, std::vector<Route>& routes) {
  const auto add_route = [&](std::string_view method, std::string_view path, auto handle) {
    routes.push_back(
        MakeRecordRoute(context, method, path, std::bind_front(handle, std::ref(context))));
  };
  // The route owns the runner.
  add_route("POST", "/v1/batches",
            [runner = std::make_shared<batch::BatchRunner>(context.loop, context.log,
                                                           MakeRunnerServices(context, routes))](
                ApiContext& api, const RouteCall& call) { return CreateBatch(api, call); });
  add_route("GET", "/v1/batches", ListBatches);
  add_route("GET", "/v1/batches/*", [](const ApiContext& api, const RouteCall& call) {
    return SendBatch(api, call, call.path_argument);
  });
  add_route("POST", "/v1/batches/*/cancel", CancelBatch);
}

}  // namespace codedlm::api
