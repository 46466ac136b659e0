#include "api/record_routes.h"

#include <boost/algorithm/string.hpp>
#include <charconv>
#include <numeric>

#include "api/api_key.h"
#include "batch/batch_runner.h"
#include "net/http/path_pattern.h"
#include "schema/exact_json.h"

namespace codedlm::api {
namespace {

// A batch that ends on a Friday must still be there on Monday.
constexpr int kRetentionFactor = 7;
constexpr int64_t kMinExpirySeconds = 3600;

// The last record of the previous page may have been deleted since.
Result<proto::RecordHeader> FindCursorHeader(const ApiContext& context, const RouteCall& call,
                                             const std::vector<proto::RecordHeader>& headers,
                                             const std::string& id) {
  const auto header = std::ranges::find(headers, id, &proto::RecordHeader::id);
  if (header != headers.end()) return *header;
  const auto tombstone = FindVisibleRecord<proto::TombstoneValue>(context, call.user, id);
  if (tombstone.IsOk()) return tombstone->header();
  if (tombstone.GetStatus().GetCode() != StatusCode::kNotFound) return tombstone.GetStatus();
  return MakeParameterError("after", "an id of this list", id);
}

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
      call.user, coordinator::RequireValidKey(call.check_key, std::move(mutation)),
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
  CODEDLM_RETURN_IF_ERROR(batch::CheckHistoryBytes(context.log.GetState().GetBatchValues(),
                                                   call.user, context.loop.GetTime()));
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

bool IsNewerRecord(const proto::RecordHeader& first, const proto::RecordHeader& second) {
  if (first.creation_revision() == second.creation_revision()) return first.id() < second.id();
  return first.creation_revision() > second.creation_revision();
}

Status SendObjectList(const ApiContext& context, const RouteCall& call,
                      const std::vector<proto::RecordHeader>& headers, size_t default_limit,
                      const std::function<Json(size_t)>& format_object) {
  const std::string& query = call.request.query;
  std::vector<size_t> indexes(headers.size());
  std::iota(indexes.begin(), indexes.end(), 0);
  const bool is_ascending = FindQueryValue(query, "order") == "asc";
  if (is_ascending) std::ranges::reverse(indexes);
  if (const std::string id = FindQueryValue(query, "after"); !id.empty()) {
    CODEDLM_ASSIGN_OR_RETURN(const auto cursor, FindCursorHeader(context, call, headers, id));
    std::erase_if(indexes, [&](size_t index) {
      return is_ascending ? !IsNewerRecord(headers[index], cursor)
                          : !IsNewerRecord(cursor, headers[index]);
    });
  }
  size_t limit = default_limit;
  if (const std::string text = FindQueryValue(query, "limit"); !text.empty()) {
    const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), limit);
    if (error != std::errc() || end != text.data() + text.size() || limit == 0)
      return MakeParameterError("limit", "a positive integer", text);
  }
  Json list = {{"object", "list"}, {"has_more", indexes.size() > limit}, {"data", Json::array()}};
  indexes.resize(std::min(indexes.size(), limit));
  list["first_id"] = indexes.empty() ? Json() : Json(headers[indexes.front()].id());
  list["last_id"] = indexes.empty() ? Json() : Json(headers[indexes.back()].id());
  for (const size_t index : indexes) list["data"].push_back(format_object(index));
  call.responder->SendResponse(MakeJsonTextResponse(schema::FormatExactJson(list)));
  return {};
}

}  // namespace codedlm::api
