#include "api/library_routes.h"

#include <algorithm>

#include "api/json_response.h"
#include "base/base64.h"
#include "base/parameter_error.h"
#include "library/library_replica.h"

namespace codedlm::api {
namespace {

constexpr size_t kMaxResultPassageCount = 3;
// The passages of a question leave the rest of the context to the chat and the answer.
constexpr size_t kContextToPassagesRatio = 3;

using IndexQuery = std::function<Result<Json>(const std::optional<library::PassageIndex>&)>;

Result<std::optional<library::PassageIndex>> GetLibraryIndex(const ApiContext& context) {
  if (context.options.library == nullptr) return std::optional<library::PassageIndex>();
  return context.options.library->GetIndex();
}

// Runs `query` on the worker. Each of its errors is kUnavailable, so the client tries another
// coordinator.
void SendIndexQuery(ApiContext& context, const RouteCall& call, const IndexQuery& query) {
  context.scheduler.RunOnWorker(call.user, [&context, responder = call.responder, query] {
    const auto index = GetLibraryIndex(context);
    if (!index.IsOk()) responder->SendResponse(MakeErrorResponse(index.GetStatus()));
    if (!index.IsOk() || !responder->IsWritable()) return ComputeTask();
    const auto body = std::make_shared<Result<Json>>(Json());
    return ComputeTask{.work = [=](size_t) { *body = query(*index); },
                       .on_done =
                           [&context, responder, body] {
                             if (body->IsOk())
                               return responder->SendResponse(MakeJsonResponse(**body));
                             context.options.library->ReportIndexError(body->GetStatus());
                             responder->SendResponse(MakeErrorResponse(
                                 Status(StatusCode::kUnavailable, body->GetStatus().GetMessage())));
                           }};
  });
}

Result<Json> DescribeLibrary(const std::optional<library::PassageIndex>& index) {
  CODEDLM_ASSIGN_OR_RETURN(const library::IndexSummary summary,
                           index ? index->ReadSummary() : library::IndexSummary());
  return Json{{"revision", summary.revision},
              {"document_count", summary.document_count},
              {"page_count", summary.page_count}};
}

// `model` may be null.
Result<Json> SearchLibrary(const std::string& question, const coordinator::SharedModel& model,
                           const std::optional<library::PassageIndex>& index) {
  CODEDLM_ASSIGN_OR_RETURN(
      library::SearchResult result,
      index ? index->SearchPassages(question, kMaxResultPassageCount) : library::SearchResult());
  for (; model && result.passages.size() > 1; result.passages.pop_back()) {
    const auto tokens = model->codec.EncodePrompt(library::FormatPromptPrefix(result.passages));
    if (tokens.IsOk() &&
        tokens->size() * kContextToPassagesRatio <= model->codec.GetContextLength()) {
      break;
    }
  }
  Json passages = Json::array();
  for (const library::Passage& passage : result.passages) {
    passages.push_back({{"document", passage.document_name},
                        {"page", passage.page == 0 ? Json() : Json(passage.page)},
                        {"text", passage.text}});
  }
  return Json{{"revision", result.revision},
              {"passages", passages},
              {"prompt_prefix", library::FormatPromptPrefix(result.passages)}};
}

Status StartSearch(ApiContext& context, const RouteCall& call) {
  CODEDLM_ASSIGN_OR_RETURN(const Json body, ParseJsonObject(call.request.body));
  const Json& query = GetMember(body, "query");
  if (!query.is_string()) return MakeParameterError("query", "a string", query);
  SendIndexQuery(context, call,
                 std::bind_front(SearchLibrary, query.get<std::string>(),
                                 context.options.models->GetCurrentModel()));
  return {};
}

// The devices witness only the store. After this write, they reveal a disk that is from before the
// library's revision. The exchange also works without the store, so it does not wait.
void RecordLibraryExchange(coordinator::RequestLog& log) {
  if (!log.CheckStoreAccess().IsOk()) return;
  const auto plan = [](const auto&, auto&) { return std::optional(Status()); };
  log.CommitCommand({.resource = "library"}, {.subject = "library", .plan = plan},
                    [](const Status&) {});
}

Status StartExchange(ApiContext& context, const RouteCall& call) {
  if (context.options.library == nullptr)
    return MakeError(StatusCode::kConflict, "this station is not in a cooperative");
  CODEDLM_ASSIGN_OR_RETURN(const Json body, ParseJsonObject(call.request.body));
  const Json& text = GetMember(body, "message");
  const std::optional<std::string> bytes =
      text.is_string() ? DecodeBase64(text.get_ref<const std::string&>()) : std::nullopt;
  proto::LibraryMessage message;
  if (!bytes || !message.ParseFromString(*bytes))
    return MakeParameterError("message", "a LibraryMessage in base64", text);
  const std::string version = message.version();
  context.options.library->ExchangeMessage(
      std::move(message), /*is_recovery=*/!context.log.CheckStoreAccess().IsOk(),
      [&log = context.log, version,
       responder = call.responder](const Result<proto::LibraryMessage>& reply) {
        if (reply.IsOk() && !version.empty() && reply->version() == version)
          RecordLibraryExchange(log);
        responder->SendResponse(
            reply.IsOk() ? MakeJsonResponse({{"message", EncodeBase64(reply->SerializeAsString())}})
                         : MakeErrorResponse(reply.GetStatus()));
      });
  return {};
}

}  // namespace

void AddLibraryRoutes(ApiContext& context, std::vector<Route>& routes) {
  const auto make_handler = [&context](Status (*start)(ApiContext&, const RouteCall&)) {
    return [&context, start](const RouteCall& call) {
      if (const Status status = start(context, call); !status.IsOk())
        call.responder->SendResponse(MakeErrorResponse(status));
    };
  };
  routes.push_back({"GET", "/v1/library", Access::kUser, [&context](const RouteCall& call) {
                      SendIndexQuery(context, call, DescribeLibrary);
                    }});
  routes.push_back(
      {"POST", "/v1/library/search", Access::kUser, make_handler(StartSearch), 256 << 10});
  routes.push_back({"POST", "/v1/library/exchange", Access::kAdministrator,
                    make_handler(StartExchange), kMaxBodyBytes, /*works_without_store=*/true});
}

std::optional<library::PassageIndex> FindLibraryIndex(const ApiContext& context) {
  const auto index = GetLibraryIndex(context);
  return index.IsOk() ? *index : std::nullopt;
}

uint32_t CountLibraryTokens(const library::PassageIndex& index, std::span<const TokenId> prompt,
                            const text::TextCodec& codec, request::RequestParserOptions options) {
  std::string text;
  for (const TokenId token : prompt) text += codec.GetTokenSpelling(token);
  const Result<std::string_view> prefix = index.FindPromptPrefix(text);
  if (!prefix.IsOk() || prefix->empty()) return 0;
  options.kind = request::RequestKind::kChat;
  const Json body = {{"messages", {{{"role", "user"}, {"content", *prefix}}}}};
  const auto request = request::ParseCompletionRequest(FormatJson(body), codec, options);
  if (!request.IsOk()) return 0;
  return std::ranges::mismatch(prompt, request->prompt_tokens).in1 - prompt.begin();
}

}  // namespace codedlm::api
