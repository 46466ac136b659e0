#include <charconv>

#include "api/json_response.h"
#include "api/route.h"
#include "api/status_format.h"
#include "base/parameter_error.h"
#include "coordinator/models/model_changer.h"

namespace codedlm::api {
namespace {

// By proto::ModelProgress::State.
constexpr std::array kModelStateNames = {"starting", "copying", "checking", "ready", "failed"};

Json FormatModelDigest(const Digest& digest) {
  return digest == coordinator::kNoModel ? Json() : Json(FormatHex(digest));
}

Json FormatModelProgress(const proto::ModelProgress& progress) {
  const std::optional<Digest> digest = ReadDigest(progress.model_digest());
  if (!digest || !proto::ModelProgress::State_IsValid(progress.state())) return {};
  return {{"digest", FormatHex(*digest)},
          {"installation_count", progress.installation_count()},
          {"state", kModelStateNames.at(progress.state())},
          {"copied_bytes", progress.copied_bytes()},
          {"error", FormatOptionalText(progress.error())}};
}

Json FormatMaintenance(const ApiContext& context) {
  const coordinator::StationStatus status = context.log.GetStationStatus();
  const coordinator::MaintenanceRecord& record = status.maintenance;
  const auto progress = context.options.model_changer->ListProgress(status);
  Json coordinators = Json::array();
  for (size_t id = 0; id < progress.size(); ++id) {
    const coordinator::CoordinatorReport& report = status.coordinators[id];
    coordinators.push_back({{"id", id},
                            {"state", kCoordinatorStateNames.at(static_cast<size_t>(report.state))},
                            {"model_digest", FormatModelDigest(report.model_digest)},
                            {"copy", FormatModelProgress(progress[id])}});
  }
  uint32_t former_request_count = 0;
  for (const auto& [digest, count] : status.active_request_counts) {
    if (record.model_digest != coordinator::kNoModel && digest != record.model_digest)
      former_request_count += count;
  }
  return {{"coordinator_id", status.coordinator_id},
          {"cluster_version", status.cluster_version},
          {"model_digest", FormatModelDigest(record.model_digest)},
          {"next_model_digest", FormatModelDigest(record.next_model_digest)},
          {"installation_count", record.installation_count},
          {"installation_error", FormatOptionalText(record.installation_error)},
          {"unreplicated_models", context.options.model_changer->CountUnreplicatedModels()},
          {"is_switching_model", record.is_switching_model},
          {"former_model_requests", former_request_count},
          {"former_mask_requests", status.former_mask_request_count},
          {"held_request_ids", status.held_request_ids},
          {"is_station_drained", record.is_drained},
          {"running_requests", status.running_request_count},
          {"is_coordinator_drained", status.is_coordinator_drained},
          {"owned_requests", status.coordinators[status.coordinator_id].owned_request_count},
          {"open_answers", status.open_answer_count},
          {"open_held_answers", status.open_held_answer_count},
          {"coordinators", std::move(coordinators)}};
}

// Every route of this file answers with the state after its change.
coordinator::RequestLog::StatusCallback MakeMaintenanceReply(const ApiContext& context,
                                                             const RouteCall& call) {
  return [&context, responder = call.responder](const Status& status) {
    responder->SendResponse(status.IsOk() ? MakeJsonResponse(FormatMaintenance(context))
                                          : MakeErrorResponse(status));
  };
}

Result<Digest> ParseModelDigest(const std::string& text) {
  const std::optional<Digest> digest = ParseHexDigest(text);
  if (digest && digest != coordinator::kNoModel) return *digest;
  return MakeParameterError("digest", "a model digest of 64 hexadecimal digits", text);
}

Result<uint64_t> ParseByteCount(const net::HttpRequest& request, std::string_view header_name) {
  const std::string_view text = net::GetHeader(request.headers, header_name);
  uint64_t value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  if (error == std::errc() && end == text.end()) return value;
  return MakeParameterError(header_name, "a header with a number of bytes", text);
}

Status StartInstallation(const ApiContext& context, const RouteCall& call) {
  CODEDLM_ASSIGN_OR_RETURN(const Digest digest, ParseModelDigest(call.path_argument));
  const Result<model::ModelConfig> config = model::ParseModelConfig(call.request.body);
  if (const Status status =
          config.IsOk() ? context.options.check_model_fit(*config) : config.GetStatus();
      !status.IsOk()) {
    return MakeError(StatusCode::kInvalidArgument, "the station cannot run this model: {}",
                     status.GetMessage());
  }
  context.options.model_changer->InstallModel(digest, MakeMaintenanceReply(context, call));
  return {};
}

Status ReceiveModelFragment(const ApiContext& context, const RouteCall& call) {
  CODEDLM_ASSIGN_OR_RETURN(const Digest digest, ParseModelDigest(call.path_argument));
  CODEDLM_ASSIGN_OR_RETURN(const uint64_t offset, ParseByteCount(call.request, "upload-offset"));
  CODEDLM_ASSIGN_OR_RETURN(const uint64_t length, ParseByteCount(call.request, "upload-length"));
  proto::ModelFragment fragment;
  fragment.set_model_digest(std::string(ViewText(digest)));
  fragment.set_offset(offset);
  fragment.set_total_bytes(length);
  const std::string& body = call.request.body;
  context.options.model_changer->GetPreparer().AppendFragment(
      fragment, MakeSharedBytes(Bytes(body.begin(), body.end())),
      MakeMaintenanceReply(context, call));
  return {};
}

Status CheckConfig(const ApiContext& context, const RouteCall& call) {
  CODEDLM_ASSIGN_OR_RETURN(const Json body, ParseJsonObject(call.request.body));
  const Json& text = GetMember(body, "config");
  if (!text.is_string())
    return MakeParameterError("config", "a coordinator.toml as a string", text);
  if (const Status status = context.options.check_config(text); !status.IsOk()) {
    return {StatusCode::kInvalidArgument, status.GetMessage()};
  }
  MakeMaintenanceReply(context, call)({});
  return {};
}

Status SetDrain(const ApiContext& context, const RouteCall& call) {
  const bool is_drained = call.request.method == "POST";
  if (call.path_argument == "station") {
    const std::optional<coordinator::MaintenanceRecord> known = context.log.GetMaintenanceRecord();
    // A client that has disconnected may have made a later change on another replica.
    context.log.UpdateMaintenanceRecord(
        [is_drained, responder = call.responder,
         count = known ? known->drain_count + 1 : 0](coordinator::MaintenanceRecord& record) {
          if (!responder->IsClientWaiting()) return;
          record.is_drained = is_drained;
          if (is_drained) record.drain_count = std::max(record.drain_count, count);
        },
        [responder = call.responder,
         send_reply = MakeMaintenanceReply(context, call)](const Status& status) {
          // A half-closed connection must get no confirmation of a skipped change.
          send_reply(responder->IsClientWaiting() ? status
                                                  : Status(StatusCode::kUnavailable,
                                                           "the client has closed its connection"));
        });
    return {};
  }
  if (call.path_argument != "coordinator") {
    return MakeParameterError("scope", "station or coordinator", call.path_argument);
  }
  context.log.SetCoordinatorDrained(is_drained);
  MakeMaintenanceReply(context, call)({});
  return {};
}

Status SendMaintenanceState(const ApiContext& context, const RouteCall& call) {
  MakeMaintenanceReply(context, call)(context.log.CheckStoreAccess());
  return {};
}

}  // namespace

void AddMaintenanceRoutes(ApiContext& context, std::vector<Route>& routes) {
  // `handle` either returns an error, or answers the call.
  const auto add_route = [&](std::string_view method, std::string_view path, auto handle) {
    routes.push_back(
        {method, path, Access::kAdministrator, [&context, handle](const RouteCall& call) {
           const Status status = handle(context, call);
           if (!status.IsOk()) call.responder->SendResponse(MakeErrorResponse(status));
         }});
  };
  add_route("GET", "/v1/maintenance", SendMaintenanceState);
  add_route("POST", "/v1/maintenance/models/*", StartInstallation);
  add_route("POST", "/v1/maintenance/models/*/chunks", ReceiveModelFragment);
  routes.back().max_body_bytes = kMaxBodyBytes;
  add_route("POST", "/v1/maintenance/config-checks", CheckConfig);
  routes.back().max_body_bytes = kMaxBodyBytes;
  add_route("POST", "/v1/maintenance/drains/*", SetDrain);
  add_route("DELETE", "/v1/maintenance/drains/*", SetDrain);
}

}  // namespace codedlm::api
