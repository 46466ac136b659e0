#include "api/command_headers.h"

#include <charconv>

#include "base/parameter_error.h"

namespace codedlm::api {

Result<std::optional<store::Revision>> ParseExpectedRevision(const net::HttpRequest& request) {
  if (!request.headers.contains("x-expected-revision")) return std::optional<store::Revision>();
  const std::string_view text = net::GetHeader(request.headers, "x-expected-revision");
  store::Revision revision = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), revision);
  if (error == std::errc() && end == text.end() && revision >= 0) return std::optional(revision);
  return MakeParameterError("X-Expected-Revision", "the revision from GET /v1/revision", text);
}

Result<coordinator::Command> ParseCommand(const RouteCall& call, std::string resource) {
  const net::HttpRequest& request = call.request;
  coordinator::Command command{
      .resource = std::move(resource),
      .is_client_connected = [responder = call.responder] { return responder->IsClientWaiting(); },
      .check_key = call.check_key};
  CODEDLM_ASSIGN_OR_RETURN(command.expected_revision, ParseExpectedRevision(request));
  const std::string_view idempotency_key = net::GetHeader(request.headers, "idempotency-key");
  if (idempotency_key.empty() || !command.expected_revision) return command;
  // A call that reuses the idempotency key with other arguments is another command.
  Hasher hasher;
  for (const std::string_view part : std::initializer_list<std::string_view>{
           idempotency_key, request.method, request.path, request.body}) {
    hasher.AddInteger(part.size()).AddText(part);
  }
  command.id = FormatHex(hasher.AddInteger(*command.expected_revision).FinishDigest());
  return command;
}

void RunCommand(coordinator::RequestLog& log, const RouteCall& call, std::string resource,
                coordinator::Mutation mutation, coordinator::RequestLog::StatusCallback on_done) {
  Result<coordinator::Command> command = ParseCommand(call, std::move(resource));
  if (!command.IsOk()) return on_done(command.GetStatus());
  log.CommitCommand(*std::move(command), std::move(mutation), std::move(on_done));
}

}  // namespace codedlm::api
