#include "api/api_key.h"
#include "api/command_headers.h"
#include "api/json_response.h"
#include "api/rollout_controller.h"
#include "base/parameter_error.h"
#include "coordinator/control/state/mutations.h"
#include "station/operator_token.h"

namespace codedlm::api {
namespace {

constexpr size_t kMaxStationNameBytes = 255;
constexpr int64_t kMaxRolloutTimeoutSeconds = 7 * 24 * 3600;

struct SpecWrite {
  std::string expected_revision;
  station::SpecContent content;
  bool is_all_at_once = false;
  uint32_t timeout_seconds = station::kDefaultRolloutTimeoutSeconds;
};

Result<SpecWrite> ParseSpecWrite(const std::string& text) {
  CODEDLM_ASSIGN_OR_RETURN(Json body, ParseJsonObject(text));
  SpecWrite write;
  for (const auto& [name, field] : {std::pair("expected_revision", &write.expected_revision),
                                    {"station_toml", &write.content.station_toml},
                                    {"station_name", &write.content.station_name},
                                    {"api_key_digest", &write.content.api_key_digest}}) {
    if (!body[name].is_string()) return MakeParameterError(name, "a string", body[name]);
    *field = body[name];
  }
  const std::optional<Digest> digest = ParseHexDigest(write.content.api_key_digest);
  if (!digest) {
    return MakeParameterError("api_key_digest", "64 hexadecimal digits", body["api_key_digest"]);
  }
  write.content.api_key_digest = FormatHex(*digest);
  if (write.content.station_name.size() > kMaxStationNameBytes) {
    return MakeParameterError("station_name", "at most 255 bytes", body["station_name"]);
  }
  if (!body["all_at_once"].is_boolean()) {
    return MakeParameterError("all_at_once", "true or false", body["all_at_once"]);
  }
  write.is_all_at_once = body["all_at_once"];
  const int64_t seconds = ConvertToInteger(body["timeout_seconds"]).value_or(0);
  if (seconds < 1 || seconds > kMaxRolloutTimeoutSeconds) {
    return MakeParameterError("timeout_seconds",
                              fmt::format("an integer from 1 to {}", kMaxRolloutTimeoutSeconds),
                              body["timeout_seconds"]);
  }
  write.timeout_seconds = static_cast<uint32_t>(seconds);
  return write;
}

Result<station::SpecRecord> PlanSpecWrite(const RolloutController& rollout, const SpecWrite& write,
                                          const station::SpecRecord& latest) {
  if (latest.revision != write.expected_revision) {
    return MakeError(StatusCode::kConflict, "the spec has revision {}, but expected_revision is {}",
                     latest.revision, AbbreviateJson(write.expected_revision));
  }
  CODEDLM_ASSIGN_OR_RETURN(station::SpecRecord record,
                           rollout.PlanChange(latest, write.content, write.is_all_at_once));
  record.timeout_seconds = write.timeout_seconds;
  return record;
}

// A spec can name a program to run, so the administrator's API key is not enough.
Status CheckOperatorToken(SpecReplica& spec, const RouteCall& call) {
  if (spec.IsOperatorToken(GetBearerToken(call.request))) return {};
  return MakeError(StatusCode::kPermissionDenied,
                   "this route needs a signature from the station's directory; use `codedlm "
                   "station update`");
}

Status AdoptSpecCopy(SpecReplica& spec, const RouteCall& call) {
  CODEDLM_RETURN_IF_ERROR(CheckOperatorToken(spec, call));
  const Result<station::SpecRecord> record = station::ParseSpecRecord(call.request.body);
  if (!record.IsOk()) return {StatusCode::kInvalidArgument, record.GetStatus().GetMessage()};
  spec.AdoptRecord(*record);
  return {};
}

Status WriteSpec(SpecReplica& spec, RolloutController& rollout, coordinator::RequestLog& log,
                 const RouteCall& call) {
  CODEDLM_RETURN_IF_ERROR(CheckOperatorToken(spec, call));
  CODEDLM_ASSIGN_OR_RETURN(const SpecWrite write, ParseSpecWrite(call.request.body));
  RunCommand(log, call, "spec",
             coordinator::MakeSpecUpdate(
                 spec.ConvertUpdate(std::bind_front(PlanSpecWrite, std::cref(rollout), write))),
             [&rollout, responder = call.responder](const Status& status) {
               responder->SendResponse(status.IsOk() ? MakeJsonResponse(rollout.DescribeSpec())
                                                     : MakeErrorResponse(status));
             });
  return {};
}

}  // namespace

std::vector<Route> MakeSpecRoutes(SpecReplica& spec, RolloutController& rollout,
                                  coordinator::RequestLog& log) {
  const auto send_revision = [&spec, &log](const RouteCall& call) {
    call.responder->SendResponse(MakeJsonResponse(
        {{"revision", spec.GetRecord().revision}, {"has_store", log.CheckStoreAccess().IsOk()}}));
  };
  const auto send_spec = [&rollout](const RouteCall& call) {
    call.responder->SendResponse(MakeJsonResponse(rollout.DescribeSpec()));
  };
  const auto write_spec = [&](const RouteCall& call) {
    const Status status = WriteSpec(spec, rollout, log, call);
    if (!status.IsOk()) call.responder->SendResponse(MakeErrorResponse(status));
  };
  const auto adopt_copy = [&spec, send_revision](const RouteCall& call) {
    const Status status = AdoptSpecCopy(spec, call);
    status.IsOk() ? send_revision(call) : call.responder->SendResponse(MakeErrorResponse(status));
  };
  return {{"GET", station::kSpecRevisionPath, Access::kPublic, send_revision},
          {"GET", "/v1/spec", Access::kAdministrator, send_spec},
          {"POST", "/v1/spec", Access::kAdministrator, write_spec, station::kMaxSpecRecordBytes},
          {"POST", "/v1/spec/copy", Access::kAdministrator, adopt_copy,
           station::kMaxSpecRecordBytes, /*works_without_store=*/true}};
}

}  // namespace codedlm::api
