#include <ctime>

#include "api/api_key.h"
#include "api/command_headers.h"
#include "api/json_response.h"
#include "api/route.h"
#include "base/base64.h"
#include "base/parameter_error.h"
#include "coordinator/control/state/mutations.h"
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

// A digest, because a mistyped call can have a key in place of the user's name.
std::string MakeKeyResource(const std::string& user) {
  return "key/" + FormatHex(ComputeKeyDigest(user));
}

// Returns the new key as a function of its creation time, so that a repeated call derives the same
// key. The administrator's key is an input, so the result is secret even if the nonce is not.
std::function<std::string(int64_t)> MakeKeyDeriver(const net::HttpHeaders& headers,
                                                   const std::string& user) {
  std::string nonce(net::GetHeader(headers, kKeyNonceHeader));
  if (nonce.empty()) nonce = net::GetHeader(headers, "idempotency-key");
  if (nonce.empty()) nonce = GenerateUserKey();
  const char* key_header =
      net::GetHeader(headers, "authorization").empty() ? "x-api-key" : "authorization";
  const std::array parts = {std::string(net::GetHeader(headers, key_header)), nonce, user};
  return [parts](int64_t created_unix_seconds) {
    Hasher hasher;
    for (const std::string& part : parts) hasher.AddInteger(part.size()).AddText(part);
    const Digest digest = hasher.AddInteger(created_unix_seconds).FinishDigest();
    return std::string(kUserKeyPrefix) + FormatHex(std::span(digest).first(kUserKeySecretSize));
  };
}

void CreateKey(coordinator::RequestLog& log, const RouteCall& call) {
  const Result<std::string> user = ParseKeyRequest(call.request.body);
  if (!user.IsOk()) return call.responder->SendResponse(MakeErrorResponse(user.GetStatus()));
  const auto derive_key = MakeKeyDeriver(call.request.headers, *user);
  const auto send_key = [&log, derive_key, user = *user,
                         responder = call.responder](const Status& status) {
    if (!status.IsOk()) return responder->SendResponse(MakeErrorResponse(status));
    for (const coordinator::ApiKeyRecord& record : log.ListApiKeys()) {
      if (record.user != user || record.is_revoked) continue;
      const std::string key = derive_key(record.created_unix_seconds);
      if (ComputeKeyDigest(key) == record.key_digest)
        return responder->SendResponse(MakeJsonResponse({{"user", user}, {"key", key}}));
    }
    responder->SendResponse(MakeErrorResponse(MakeError(
        StatusCode::kConflict, "the new key of user '{}' was revoked by a later command", user)));
  };
  const auto derive_digest = [derive_key](int64_t created_unix_seconds) {
    return ComputeKeyDigest(derive_key(created_unix_seconds));
  };
  RunCommand(log, call, MakeKeyResource(*user),
             coordinator::MakeApiKeyAddition(*user, std::time(nullptr), derive_digest), send_key);
}

// On success, the response follows the commit.
Status RevokeUserKey(coordinator::RequestLog& log, const RouteCall& call) {
  const auto key = log.FindApiKey(ComputeKeyDigest(call.path_argument));
  CODEDLM_ASSIGN_OR_RETURN(const std::string user,
                           ParseUserName(key ? key->user : call.path_argument));
  CODEDLM_ASSIGN_OR_RETURN(coordinator::Command command, ParseCommand(call, MakeKeyResource(user)));
  log.RevokeApiKey(user, std::move(command), [responder = call.responder, user](Status status) {
    if (status.GetCode() == StatusCode::kNotFound)
      status = MakeError(StatusCode::kNotFound, "user '{}' has no key", user);
    responder->SendResponse(status.IsOk() ? MakeJsonResponse({{"user", user}, {"is_revoked", true}})
                                          : MakeErrorResponse(status));
  });
  return {};
}

// Only a current mirror tells whose key the path's argument is.
void RevokeKey(coordinator::RequestLog& log, const RouteCall& call) {
  log.SynchronizeMirror([&log, call](Status status) {
    if (status.IsOk()) status = RevokeUserKey(log, call);
    if (!status.IsOk()) call.responder->SendResponse(MakeErrorResponse(status));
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
    responder->SendResponse(
        MakeJsonResponse({{"object", "list"}, {"data", keys}, {"revision", log.GetRevision()}}));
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
