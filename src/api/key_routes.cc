#include <ctime>

#include "api/api_key.h"
#include "api/json_response.h"
#include "api/route.h"
#include "base/base64.h"
#include "base/parameter_error.h"
#include "coordinator/registry/registry_replica.h"

namespace codedlm::api {
namespace {

Result<std::string> ParseUserName(const Json& value) {
  if (!value.is_string() || !IsValidUserName(value.get_ref<const std::string&>())) {
    return MakeParameterError("user", kUserNameRule, value);
  }
  if (value.get_ref<const std::string&>() == kAdministratorUser) {
    return MakeParameterError("user", "is the administrator, whose key is in api_key_file");
  }
  return value.get<std::string>();
}

// An ignored member, such as an expiry or a scope, would give a key more rights than intended.
Result<std::string> ParseKeyRequest(std::string_view text) {
  CODEDLM_ASSIGN_OR_RETURN(const Json body, ParseJsonObject(text));
  for (const auto& [name, value] : body.items()) {
    if (name != "user" && !value.is_null()) return MakeUnknownParameterError(name);
  }
  return ParseUserName(GetMember(body, "user"));
}

// The administrator's key is an input, so the result is secret even if the nonce is not.
std::string DeriveUserKey(const net::HttpHeaders& headers,
                          const coordinator::ApiKeyRecord& record) {
  const std::string_view nonce = net::GetHeader(headers, kKeyNonceHeader);
  if (nonce.empty()) return GenerateUserKey();
  const std::string_view user = record.user;
  Hasher hasher;
  for (const std::string_view part : {net::GetHeader(headers, "authorization"), nonce, user})
    hasher.AddInteger(part.size()).AddText(part);
  const Digest digest = hasher.AddInteger(record.created_unix_seconds).FinishDigest();
  return std::string(kUserKeyPrefix) + FormatHex(std::span(digest).first(kUserKeySecretSize));
}

// A repeated call derives the active key again, and no call derives a revoked one.
int64_t ChooseCreationTime(const coordinator::RequestLog& log, const std::string& user) {
  const int64_t unix_seconds = std::time(nullptr);
  for (const coordinator::ApiKeyRecord& key : log.ListApiKeys()) {
    if (key.user != user) continue;
    return key.is_revoked ? std::max(unix_seconds, key.created_unix_seconds + 1)
                          : key.created_unix_seconds;
  }
  return unix_seconds;
}

void AddUserKey(coordinator::RequestLog& log, const std::string& user,
                const net::HttpHeaders& headers,
                const std::shared_ptr<net::HttpResponder>& responder) {
  // The client may have repeated the call on another replica, and have revoked that key since.
  if (!responder->IsClientWaiting()) return;
  coordinator::ApiKeyRecord record{.user = user,
                                   .created_unix_seconds = ChooseCreationTime(log, user)};
  const std::string key = DeriveUserKey(headers, record);
  record.key_digest = ComputeKeyDigest(key);
  log.AddApiKey(record, [&log, headers, responder, record, key](const Status& status) {
    // The call that this one repeats may have committed meanwhile, with another creation time, and
    // only a client that still waits may follow a concurrent revocation.
    const auto is_user_revoked = [&](const coordinator::ApiKeyRecord& stored_key) {
      return stored_key.user == record.user && stored_key.is_revoked;
    };
    if (status.GetCode() == StatusCode::kConflict &&
        (ChooseCreationTime(log, record.user) != record.created_unix_seconds ||
         std::ranges::any_of(log.ListApiKeys(), is_user_revoked)))
      return AddUserKey(log, record.user, headers, responder);
    responder->SendResponse(status.IsOk() ? MakeJsonResponse({{"user", record.user}, {"key", key}})
                                          : MakeErrorResponse(status));
  });
}

void CreateKey(coordinator::RequestLog& log, const RouteCall& call) {
  const Result<std::string> user = ParseKeyRequest(call.request.body);
  if (!user.IsOk()) return call.responder->SendResponse(MakeErrorResponse(user.GetStatus()));
  log.SynchronizeMirror([&log, responder = call.responder, headers = call.request.headers,
                         user = *user](const Status& store_status) {
    if (!store_status.IsOk()) return responder->SendResponse(MakeErrorResponse(store_status));
    AddUserKey(log, user, headers, responder);
  });
}

void RevokeUserKey(coordinator::RequestLog& log, const std::string& user_or_key,
                   const std::shared_ptr<net::HttpResponder>& responder) {
  const auto key = log.FindApiKey(ComputeKeyDigest(user_or_key));
  const Result<std::string> user = ParseUserName(key ? key->user : user_or_key);
  if (!user.IsOk()) return responder->SendResponse(MakeErrorResponse(user.GetStatus()));
  const auto is_abandoned = [responder] { return !responder->IsClientWaiting(); };
  log.RevokeApiKey(*user, is_abandoned, [responder, user = *user](const Status& status) {
    responder->SendResponse(status.IsOk() ? MakeJsonResponse({{"user", user}, {"is_revoked", true}})
                                          : MakeErrorResponse(status));
  });
}

// Only a current mirror tells whose key the path's argument is.
void RevokeKey(coordinator::RequestLog& log, const RouteCall& call) {
  log.SynchronizeMirror(
      [&log, responder = call.responder, user_or_key = call.path_argument](const Status& status) {
        if (!status.IsOk()) return responder->SendResponse(MakeErrorResponse(status));
        RevokeUserKey(log, user_or_key, responder);
      });
}

void ListKeys(coordinator::RequestLog& log, const RouteCall& call) {
  log.SynchronizeMirror([&log, responder = call.responder](const Status& status) {
    if (!status.IsOk()) return responder->SendResponse(MakeErrorResponse(status));
    Json keys = Json::array();
    for (const coordinator::ApiKeyRecord& key : log.ListApiKeys()) {
      keys.push_back({{"user", key.user},
                      {"created", key.created_unix_seconds},
                      {"is_revoked", key.is_revoked}});
    }
    responder->SendResponse(MakeJsonResponse({{"object", "list"}, {"data", keys}}));
  });
}

Result<cooperative::RegistryUpdate> ParseRegistryRequest(std::string_view text) {
  CODEDLM_ASSIGN_OR_RETURN(const Json body, ParseJsonObject(text));
  const Json& message = GetMember(body, "message");
  const auto bytes = message.is_string() ? DecodeBase64(message.get<std::string>()) : std::nullopt;
  if (!bytes) return MakeParameterError("message", "a registry message in base64", message);
  return cooperative::DecodeRegistryUpdate(*bytes);
}

void ExchangeRegistry(coordinator::RegistryReplica* registry, const RouteCall& call) {
  const auto send_reply =
      [registry, responder = call.responder](const Result<cooperative::RegistryUpdate>& reply) {
        if (!reply.IsOk()) return responder->SendResponse(MakeErrorResponse(reply.GetStatus()));
        responder->SendResponse(
            MakeJsonResponse({{"message", EncodeBase64(cooperative::EncodeRegistryUpdate(*reply))},
                              {"is_station_removed", registry->IsStationRemoved()}}));
      };
  if (registry == nullptr) {
    return send_reply(MakeError(StatusCode::kConflict,
                                "this coordinator belongs to no cooperative; run codedlm enroll, "
                                "and install its directory again"));
  }
  const Result<cooperative::RegistryUpdate> request = ParseRegistryRequest(call.request.body);
  if (!request.IsOk()) return send_reply(request);
  registry->ExchangeRecords(*request, send_reply);
}

}  // namespace

void AddKeyRoutes(ApiContext& context, std::vector<Route>& routes) {
  coordinator::RequestLog& log = context.log;
  routes.push_back(
      {"POST", "/v1/registry", Access::kAdministrator,
       [&context](const RouteCall& call) { ExchangeRegistry(context.options.registry, call); },
       kMaxBodyBytes});
  routes.push_back({"POST", "/v1/keys", Access::kAdministrator,
                    [&log](const RouteCall& call) { CreateKey(log, call); }});
  routes.push_back({"GET", "/v1/keys", Access::kAdministrator,
                    [&log](const RouteCall& call) { ListKeys(log, call); }});
  routes.push_back({"DELETE", "/v1/keys/*", Access::kAdministrator,
                    [&log](const RouteCall& call) { RevokeKey(log, call); }});
}

}  // namespace codedlm::api
