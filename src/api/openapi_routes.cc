#include <boost/algorithm/string/case_conv.hpp>

#include "api/json_response.h"
#include "api/route.h"
#include "base/version.h"

namespace codedlm::api {
namespace {

// Routes that this lacks are the files of the web pages.
constexpr std::string_view kSummaries = R"({
  "POST /v1/completions": "Completes a prompt, as OpenAI's Completions API does",
  "POST /v1/chat/completions": "Answers a chat, as OpenAI's Chat Completions API does",
  "POST /v1/responses": "Answers a chat, as OpenAI's Responses API does",
  "POST /v1/responses/input_tokens": "Counts the prompt tokens of a Responses API request",
  "POST /v1/messages": "Answers a chat, as Anthropic's Messages API does",
  "POST /v1/messages/count_tokens": "Counts the prompt tokens of a Messages API request",
  "POST /tokenize": "Returns the token ids of a text",
  "POST /v1/files": "Stores the JSONL input of a batch, from a multipart form",
  "GET /v1/files": "Lists the files",
  "GET /v1/files/*": "Describes a file",
  "GET /v1/files/*/content": "Returns a file's content",
  "DELETE /v1/files/*": "Deletes a file",
  "POST /v1/batches": "Runs the requests of a file in the background",
  "GET /v1/batches": "Lists the batches",
  "GET /v1/batches/*": "Returns a batch's state and the ids of its result files",
  "POST /v1/batches/*/cancel": "Ends a batch, and keeps its results so far",
  "GET /v1/library": "Returns the revision and the size of the cooperative's library",
  "POST /v1/library/search": "Returns the library's passages for a question",
  "POST /v1/library/exchange": "Exchanges signed parts of the library with the operator",
  "GET /v1/models": "Lists the station's model",
  "GET /v1/models/**": "Describes the station's model",
  "GET /v1/requests": "Lists the active and the latest finished requests",
  "GET /v1/requests/*": "Returns a request's state, tokens and outcome",
  "GET /v1/requests/*/stream": "Resumes a request's stream after the header Last-Event-ID",
  "GET /v1/requests/*/receipt": "Returns the signed record of an answer that passed its audit",
  "DELETE /v1/coordinators/*/quarantine": "Ends the quarantine of a coordinator",
  "DELETE /v1/peers/*/quarantine": "Ends the quarantine of a peer station",
  "DELETE /v1/requests/*": "Cancels a request, or marks a finished one as read",
  "POST /v1/continuations": "Continues the stream of a peer station's request",
  "GET /v1/status": "Returns the health of the station and of its nodes",
  "GET /v1/status/history": "Returns the queue and the throughput of the last 10 minutes",
  "GET /v1/fleet": "Returns the health of this station and of its peers",
  "GET /v1/peers": "Lists the stations that a client can use instead of this one",
  "GET /v1/evidence/*": "Returns an evidence file",
  "POST /v1/keys": "Creates a user's API key",
  "GET /v1/keys": "Lists the users",
  "DELETE /v1/keys/*": "Revokes a user's API key",
  "GET /v1/revision": "Returns the revision for an administrative write",
  "POST /v1/registry": "Exchanges the cooperative's signed records",
  "GET /v1/store/accept-loss/revision": "Returns the number that identifies the store's loss",
  "POST /v1/store/accept-loss": "Continues after a loss of revisions; needs an operator token",
  "GET /v1/maintenance": "Returns the cluster version, the drains and the model change",
  "POST /v1/maintenance/models/*": "Starts the installation of a model",
  "POST /v1/maintenance/models/*/chunks": "Appends bytes to the file of the next model",
  "POST /v1/maintenance/config-checks": "Checks a coordinator's configuration",
  "GET /v1/maintenance/drains/coordinator/revision": "Returns this coordinator's drain revision",
  "POST /v1/maintenance/drains/*": "Starts the drain of the station or of this coordinator",
  "DELETE /v1/maintenance/drains/*": "Ends the drain of the station or of this coordinator",
  "GET /v1/boards": "Lists the nodes, the pending boards and the spares",
  "GET /v1/boards/spec": "Returns the station.toml of this coordinator's configuration",
  "GET /v1/boards/history": "Lists the admissions of boards",
  "POST /v1/boards/generations": "Records the generation of a node's certificate",
  "POST /v1/boards/*/approve": "Approves a pending board",
  "POST /v1/boards/*/spare": "Approves a board as a spare",
  "DELETE /v1/boards/*/spare": "Withdraws a spare",
  "POST /v1/devices/*/reinstate": "Reinstates an excluded device",
  "GET /v1/https-certificate": "Describes this coordinator's HTTPS certificate",
  "POST /v1/https-certificate": "Replaces this coordinator's HTTPS certificate",
  "GET /v1/spec": "Returns the station's spec and its rollout",
  "POST /v1/spec": "Replaces the station's spec; needs an operator token",
  "POST /v1/spec/copy": "Advances this coordinator's copy of the spec; needs an operator token",
  "GET /spec-revision": "Returns the revision of the station's spec",
  "GET /healthz": "Reports whether this coordinator can serve requests",
  "GET /metrics": "Returns the metrics as Prometheus text",
  "GET /openapi.json": "Returns this document"
})";

// The main members of the bodies that users send. The first one is required.
constexpr std::string_view kBodyMembers = R"({
  "/v1/completions": ["prompt", "model", "max_tokens", "stop", "temperature", "top_p", "seed",
                      "response_format", "stream"],
  "/v1/chat/completions": ["messages", "model", "max_tokens", "stop", "temperature", "top_p",
                           "seed", "tools", "tool_choice", "response_format", "stream"],
  "/v1/responses": ["input", "instructions", "model", "max_output_tokens", "temperature", "top_p",
                    "seed", "tools", "tool_choice", "text", "reasoning", "stream"],
  "/v1/responses/input_tokens": ["input", "instructions", "model", "tools", "text"],
  "/v1/messages": ["messages", "system", "model", "max_tokens", "stop_sequences", "temperature",
                   "top_p", "seed", "tools", "tool_choice", "output_config", "thinking", "stream"],
  "/v1/messages/count_tokens": ["messages", "system", "model", "tools", "output_config"],
  "/tokenize": ["content", "add_special", "with_pieces"]
})";

constexpr std::string_view kMemberTypes = R"({
  "prompt": ["string", "array"], "input": ["string", "array"], "system": ["string", "array"],
  "stop": ["string", "array"], "tool_choice": ["string", "object"], "messages": "array",
  "tools": "array", "stop_sequences": "array", "model": "string", "instructions": "string",
  "content": "string", "max_tokens": "integer", "max_output_tokens": "integer", "seed": "integer",
  "temperature": "number", "top_p": "number", "response_format": "object", "text": "object",
  "reasoning": "object", "output_config": "object", "thinking": "object", "stream": "boolean",
  "add_special": "boolean", "with_pieces": "boolean"
})";

constexpr std::string_view kComponents = R"({
  "securitySchemes": {
    "bearer": {"type": "http", "scheme": "bearer"},
    "header": {"type": "apiKey", "in": "header", "name": "x-api-key"}},
  "responses": {"Error": {"description": "An error", "content": {"application/json": {"schema": {
    "type": "object", "required": ["error"], "properties": {"error": {
      "type": "object", "properties": {
        "message": {"type": "string"}, "type": {"type": "string"},
        "param": {"type": ["string", "null"]}, "code": {"type": "string"}}}}}}}}}
})";

Json DescribeBody(const Json& member_names) {
  static const Json kTypes = Json::parse(kMemberTypes);
  Json schema = {{"type", "object"}, {"required", Json::array({member_names[0]})}};
  for (const std::string name : member_names) schema["properties"][name]["type"] = kTypes[name];
  return {{"required", true}, {"content", {{"application/json", {{"schema", schema}}}}}};
}

Json DescribeOperation(const Route& route) {
  static const Json kSummariesByRoute = Json::parse(kSummaries);
  static const Json kMembersByPath = Json::parse(kBodyMembers);
  constexpr std::array kTags = {"public", "user", "administrator"};  // By Access.
  Json operation = {{"tags", Json::array({kTags[static_cast<size_t>(route.access)]})}};
  operation["summary"] = kSummariesByRoute.value(
      fmt::format("{} {}", route.method, route.path_pattern), "Returns a file of the web pages");
  operation["responses"]["200"]["description"] = "Success";
  operation["responses"]["default"]["$ref"] = "#/components/responses/Error";
  if (route.access != Access::kPublic)
    operation["security"] = Json::parse(R"([{"bearer": []}, {"header": []}])");
  if (const Json& names = GetMember(kMembersByPath, route.path_pattern); !names.is_null())
    operation["requestBody"] = DescribeBody(names);
  return operation;
}

Json DescribeRoutes(const std::vector<Route>& routes) {
  Json document = {{"openapi", "3.1.0"},
                   {"info", {{"title", "codedlm"}, {"version", GetVersion()}}},
                   {"components", Json::parse(kComponents)}};
  for (const Route& route : routes) {
    std::string path(route.path_pattern);
    Json operation = DescribeOperation(route);
    if (const size_t offset = path.find('*'); offset != std::string::npos) {
      path.replace(offset, path.rfind('*') + 1 - offset, "{id}");
      operation["parameters"] = Json::parse(
          R"([{"name": "id", "in": "path", "required": true, "schema": {"type": "string"}}])");
    }
    document["paths"][path][boost::algorithm::to_lower_copy(std::string(route.method))] =
        std::move(operation);
  }
  return document;
}

}  // namespace

void AddOpenApiRoute(std::vector<Route>& routes) {
  // The route needs no key, so its response is formatted only once.
  const auto response = std::make_shared<std::optional<net::HttpResponse>>();
  routes.push_back(
      {"GET", "/openapi.json", Access::kPublic, [&routes, response](const RouteCall& call) {
         if (!*response) *response = MakeJsonResponse(DescribeRoutes(routes));
         call.responder->SendResponse(**response);
       }});
}

}  // namespace codedlm::api
