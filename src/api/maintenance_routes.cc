#include <bit>
#include <charconv>

#include "api/command_headers.h"
#include "api/json_response.h"
#include "api/route.h"
#include "api/status_format.h"
#include "base/parameter_error.h"
#include "base/random.h"
#include "coordinator/control/state/mutations.h"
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
          {"has_current_model_request", status.active_request_counts.contains(record.model_digest)},
          {"held_request_ids", status.held_request_ids},
          {"is_station_drained", record.is_drained},
          {"is_upgrade_drain", record.is_drained && record.is_upgrade_drain},
          {"running_requests", status.running_request_count},
          {"running_tokens", status.running_token_count},
          {"is_coordinator_drained", status.is_coordinator_drained},
          {"owned_requests", status.coordinators[status.coordinator_id].owned_request_count},
          {"awaited_tokens", status.coordinators[status.coordinator_id].awaited_token_count},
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
  RunCommand(context.log, call, "model", coordinator::MakeModelInstallation(digest),
             MakeMaintenanceReply(context, call));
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

// The drain of one coordinator is not stored, so `revision` counts the commands of this process.
Status SetCoordinatorDrain(const ApiContext& context, const RouteCall& call,
                           store::Revision& revision) {
  const bool is_drained = call.request.method == "POST";
  CODEDLM_ASSIGN_OR_RETURN(const auto expected_revision, ParseExpectedRevision(call.request));
  // Concurrent `drain` commands renew the same drain several times a second.
  if (expected_revision.value_or(revision) != revision &&
      is_drained != context.log.GetStationStatus().is_coordinator_drained) {
    return MakeError(StatusCode::kConflict,
                     "this call changed nothing, because the coordinator's drain has revision {}, "
                     "and the expected revision is {}",
                     revision, *expected_revision);
  }
  ++revision;
  context.log.SetCoordinatorDrained(is_drained);
  MakeMaintenanceReply(context, call)({});
  return {};
}

Status SetStationDrain(const ApiContext& context, const RouteCall& call) {
  if (call.path_argument != "station")
    return MakeParameterError("scope", "station or coordinator", call.path_argument);
  const bool is_drained = call.request.method == "POST";
  const Result<Json> body = ParseJsonObject(call.request.body);
  const bool is_for_upgrade = body.IsOk() && GetMember(*body, "is_upgrade_drain") == true;
  const auto set_drain = [is_drained, is_for_upgrade](coordinator::MaintenanceRecord& record) {
    record.is_upgrade_drain =
        is_drained && is_for_upgrade && (!record.is_drained || record.is_upgrade_drain);
    record.is_drained = is_drained;
    if (is_drained) ++record.drain_count;
  };
  RunCommand(context.log, call, "drain", coordinator::MakeMaintenanceUpdate(set_drain),
             MakeMaintenanceReply(context, call));
  return {};
}

// A random start keeps a call for an earlier process from matching. JavaScript is exact to 53 bits.
store::Revision GenerateInitialDrainRevision() {
  std::array<uint8_t, sizeof(uint64_t)> bytes{};
  FillSecureRandom(bytes);
  return static_cast<store::Revision>(std::bit_cast<uint64_t>(bytes) >> 16);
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
  const auto revision = std::make_shared<store::Revision>(GenerateInitialDrainRevision());
  add_route("GET", "/v1/maintenance/drains/coordinator/revision",
            [revision](auto&, const RouteCall& call) {
              call.responder->SendResponse(MakeJsonResponse({{"revision", *revision}}));
              return Status();
            });
  for (const std::string_view method : {"POST", "DELETE"}) {
    add_route(method, "/v1/maintenance/drains/*",
              [revision](const ApiContext& api_context, const RouteCall& call) {
                return call.path_argument == "coordinator"
                           ? SetCoordinatorDrain(api_context, call, *revision)
                           : SetStationDrain(api_context, call);
              });
    routes.back().works_without_store = true;  // The station's drain fails by itself.
  }
}

}  // namespace codedlm::api
