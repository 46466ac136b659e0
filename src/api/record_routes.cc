#include "api/record_routes.h"

#include <boost/algorithm/string.hpp>
#include <charconv>

#include "api/api_key.h"
#include "batch/batch_runner.h"
#include "net/http/path_pattern.h"

namespace codedlm::api {
namespace {

// A batch that ends on a Friday must still be there on Monday.
constexpr int kRetentionFactor = 7;
constexpr int64_t kMinExpirySeconds = 3600;

}  // namespace

std::string FindQueryValue(std::string_view query, const std::string& name) {
  std::vector<std::string> parameters;
  boost::split(parameters, query, boost::is_any_of("?&"));
  for (const std::string& parameter : parameters) {
    if (auto value = net::MatchPath(name + "=**", parameter)) return *std::move(value);
  }
  return "";
}

void SendRouteError(ApiContext& context, const RouteCall& call, const Status& status) {
  if (status.IsOk()) return;
  const bool is_damage = status.GetCode() == StatusCode::kCorruption;
  if (is_damage) context.log.ReloadMirror();
  call.responder->SendResponse(MakeErrorResponse(
      is_damage ? Status(StatusCode::kUnavailable, status.GetMessage()) : status));
}

Route MakeRecordRoute(ApiContext& context, std::string_view method, std::string_view path_pattern,
                      std::function<Status(const RouteCall&)> handle) {
  const auto run_call = [&context, handle = std::move(handle)](const RouteCall& call,
                                                               const Status& store_status) {
    if (RejectRevokedKey(context, call)) return;
    SendRouteError(context, call, store_status.IsOk() ? handle(call) : store_status);
  };
  return {method, path_pattern, Access::kUser, [&context, run_call](const RouteCall& call) {
            context.log.SynchronizeMirror(
                context.guard.WrapCallback([=, &context](const Status& status) {
                  context.scheduler.RunOnLoop(call.user, [=] { run_call(call, status); });
                }));
          }};
}

void CommitRecordChange(ApiContext& context, const RouteCall& call, coordinator::Mutation mutation,
                        std::function<Status()> on_committed) {
  context.log.CommitUserChange(
      call.user, std::move(mutation),
      context.guard.WrapCallback(
          [&context, call, on_committed = std::move(on_committed)](const Status& status) {
            if (RejectRevokedKey(context, call)) return;
            SendRouteError(context, call, status.IsOk() ? on_committed() : status);
          }));
}

Result<proto::RecordHeader> MakeRecordHeader(const ApiContext& context, const RouteCall& call,
                                             std::string_view id_prefix,
                                             const Digest& content_digest,
                                             std::string_view expiry_name,
                                             const Json& expires_after) {
  int64_t retention_seconds = kRetentionFactor * context.options.config.request_retention.count();
  if (!expires_after.is_null()) {
    const std::optional<int64_t> seconds = ConvertToInteger(GetMember(expires_after, "seconds"));
    if (seconds < kMinExpirySeconds) {
      return MakeParameterError(
          expiry_name, fmt::format("an object whose 'seconds' is at least {}", kMinExpirySeconds),
          expires_after);
    }
    retention_seconds = std::min(retention_seconds, *seconds);
  }
  if (const std::string error = context.log.GetStationStatus().space_error; !error.empty())
    return Status(StatusCode::kResourceExhausted, error);
  std::string nonce(net::GetHeader(call.request.headers, "idempotency-key"));
  if (nonce.empty()) nonce = GenerateUserKey();
  Hasher hasher;
  hasher.AddBytes(content_digest).AddInteger(call.user.size()).AddText(call.user).AddText(nonce);
  proto::RecordHeader header;
  header.set_id(fmt::format("{}{:.32}", id_prefix, FormatHex(hasher.FinishDigest())));
  header.set_user(call.user);
  header.set_created_unix_seconds(batch::GetUnixSeconds(context.loop));
  header.set_creation_revision(context.log.GetRevision());
  header.set_retention_seconds(retention_seconds);
  return header;
}

Status SendObjectList(const RouteCall& call, std::vector<Json> objects, size_t default_limit) {
  const std::string& query = call.request.query;
  if (FindQueryValue(query, "order") == "asc") std::ranges::reverse(objects);
  if (const std::string purpose = FindQueryValue(query, "purpose"); !purpose.empty())
    std::erase_if(objects,
                  [&](const Json& object) { return GetMember(object, "purpose") != purpose; });
  if (const std::string id = FindQueryValue(query, "after"); !id.empty()) {
    const auto last = std::ranges::find(
        objects, id, [](const Json& object) { return object["id"].get<std::string>(); });
    if (last == objects.end()) return MakeParameterError("after", "an id of this list", id);
    objects.erase(objects.begin(), last + 1);
  }
  size_t limit = default_limit;
  if (const std::string text = FindQueryValue(query, "limit"); !text.empty()) {
    const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), limit);
    if (error != std::errc() || end != text.data() + text.size() || limit == 0)
      return MakeParameterError("limit", "a positive integer", text);
  }
  Json list = {{"object", "list"}, {"has_more", objects.size() > limit}};
  objects.resize(std::min(objects.size(), limit));
  list["first_id"] = objects.empty() ? Json() : objects.front()["id"];
  list["last_id"] = objects.empty() ? Json() : objects.back()["id"];
  list["data"] = std::move(objects);
  call.responder->SendResponse(MakeJsonResponse(list));
  return {};
}

}  // namespace codedlm::api
