#include <algorithm>

#include "api/json_response.h"
#include "api/route.h"
#include "api/status_format.h"
#include "api/status_history.h"
#include "base/file.h"
#include "coding/evidence.h"
#include "request/completion_request.h"

namespace codedlm::api {
namespace {

Status CheckStationModel(const coordinator::SharedModel& model,
                         const coordinator::StationStatus& status) {
  const Digest& installed_digest = status.maintenance.model_digest;
  const bool is_pending = installed_digest != coordinator::kNoModel
                              ? !model || model->digest != installed_digest
                              : status.coordinators.at(status.coordinator_id).state ==
                                    coordinator::CoordinatorState::kOtherModel;
  if (!is_pending) return {};
  return {StatusCode::kUnavailable, "the coordinator does not have the station's model yet"};
}

Status CheckReadiness(const ApiContext& context, const coordinator::StationStatus& status) {
  CODEDLM_RETURN_IF_ERROR(context.log.CheckStoreAccess());
  // The state follows the store's return by a heartbeat, and until then says nothing of the model.
  if (const coordinator::CoordinatorReport& own = status.coordinators.at(status.coordinator_id);
      own.state == coordinator::CoordinatorState::kOtherModel ||
      own.state == coordinator::CoordinatorState::kRecovering) {
    return {StatusCode::kUnavailable, own.reason};
  }
  CODEDLM_RETURN_IF_ERROR(CheckStationModel(context.options.models->GetCurrentModel(), status));
  if (status.is_coordinator_drained) return {StatusCode::kUnavailable, coordinator::kDrainedReason};
  if (!status.stream_error.empty()) return {StatusCode::kUnavailable, status.stream_error};
  if (status.pause_reason.empty()) return CheckStoreConfirmation(context.options, status);
  return {StatusCode::kUnavailable, status.pause_reason};
}

net::HttpResponse ReportHealth(const ApiContext& context) {
  const Status readiness = CheckReadiness(context, context.log.GetStationStatus());
  return readiness.IsOk() ? MakeJsonResponse({{"status", "ready"}}) : MakeErrorResponse(readiness);
}

net::HttpResponse ReportMetrics(const ApiContext& context) {
  const coordinator::StationStatus status = context.log.GetStationStatus();
  return {200,
          {{"content-type", "text/plain; version=0.0.4; charset=utf-8"}},
          FormatMetrics(status, AssessHealth(context.options, status),
                        CheckReadiness(context, status).IsOk())};
}

Json FormatModel(const station::CoordinatorConfig& config, const coordinator::ServedModel& model) {
  const bool supports_chat = model.codec.GetChatSupport().IsOk();
  const bool has_tool_format = supports_chat && model.codec.GetChatFormat().GetToolCallFormat() !=
                                                    text::ToolCallFormat::kNone;
  // Open WebUI reads these. Otherwise it accepts an image, which fails every later request of its
  // chat, and adds thousands of tokens of its own tools. A value of true would override its
  // operator's setting.
  Json capabilities = {{"vision", false}};
  if (!has_tool_format) capabilities["builtin_tools"] = false;
  return {
      {"id", model.name},
      {"object", "model"},
      {"created", 0},
      {"owned_by", "codedlm"},
      {"digest", FormatHex(model.digest)},
      {"vocabulary_size", model.codec.GetVocabularySize()},
      {"context_length", model.codec.GetContextLength()},
      // The coordinator has checked the defaults when it loaded the model.
      {"request_defaults", *request::MergeRequestDefaults(model.codec, config.request_defaults)},
      {"supports_chat", supports_chat},
      {"info", {{"meta", {{"capabilities", capabilities}}}}}};
}

// The result is null if the station has no model at all.
Result<coordinator::SharedModel> FindStationModel(const ApiContext& context) {
  coordinator::SharedModel model = context.options.models->GetCurrentModel();
  CODEDLM_RETURN_IF_ERROR(CheckStationModel(model, context.log.GetStationStatus()));
  if (!model) CODEDLM_RETURN_IF_ERROR(context.log.CheckStoreAccess());
  return model;
}

net::HttpResponse ListModels(const ApiContext& context) {
  const Result<coordinator::SharedModel> model = FindStationModel(context);
  if (!model.IsOk()) return MakeErrorResponse(model.GetStatus());
  Json models = Json::array();
  if (*model) models.push_back(FormatModel(context.options.config, **model));
  return MakeJsonResponse({{"object", "list"}, {"data", models}});
}

net::HttpResponse DescribeModel(const ApiContext& context, const std::string& name) {
  const Result<coordinator::SharedModel> found = FindStationModel(context);
  if (!found.IsOk()) return MakeErrorResponse(found.GetStatus());
  const coordinator::SharedModel& model = *found;
  if (model && name == model->name) {
    return MakeJsonResponse(FormatModel(context.options.config, *model));
  }
  return MakeErrorResponse({404, "model_not_found",
                            fmt::format("there is no model {}; this station serves \"{}\"",
                                        AbbreviateJson(name), model ? model->name : ""),
                            "model"});
}

// Only a name from a committed exclusion becomes a path. `store_status` tells whether the mirror's
// exclusions are current.
Result<std::filesystem::path> FindEvidenceFile(const ApiContext& context, const std::string& name,
                                               const Status& store_status) {
  const coordinator::StationStatus status = context.log.GetStationStatus();
  const auto exclusion = std::find_if(status.exclusions.begin(), status.exclusions.end(),
                                      [&](const coordinator::ExclusionRecord& record) {
                                        return record.accusation.evidence_file_name == name;
                                      });
  if (exclusion == status.exclusions.end()) {
    CODEDLM_RETURN_IF_ERROR(store_status);
    return MakeError(StatusCode::kNotFound, "no exclusion has the evidence file {}",
                     AbbreviateJson(name));
  }
  return context.options.evidence_directory / name;
}

void SendEvidenceFile(const ApiContext& context, const RouteCall& call,
                      const Status& store_status) {
  const auto path = FindEvidenceFile(context, call.path_argument, store_status);
  if (!path.IsOk()) return call.responder->SendResponse(MakeErrorResponse(path.GetStatus()));
  const auto response = std::make_shared<net::HttpResponse>();
  context.loop.RunInBackground(
      [response, path = *path] {
        const Status check = coding::ReadEvidenceFile(path).GetStatus();
        const Result<Bytes> bytes = check.IsOk() ? ReadFile(path) : check;
        *response = bytes.IsOk()
                        ? net::HttpResponse{200,
                                            {{"content-type", "application/octet-stream"}},
                                            std::string(ViewText(*bytes))}
                        : MakeErrorResponse(MakeError(
                              StatusCode::kUnavailable,
                              "this coordinator has no intact copy of the evidence file {} yet",
                              path.filename().string()));
      },
      [&context, response, name = call.path_argument, responder = call.responder] {
        if (response->status != 200) context.options.recheck_evidence(name);
        responder->SendResponse(std::move(*response));
      });
}

struct HistoryRecorder {
  explicit HistoryRecorder(ApiContext& context)
      : timer(context.loop, StatusHistory::kSamplePeriod,
              [this, &context] { history.AddSample(context.log.GetStationStatus()); }) {}

  StatusHistory history;
  PeriodicTimer timer;
};

}  // namespace

void AddStationRoutes(ApiContext& context, std::vector<Route>& routes) {
  const auto add_route = [&](std::string_view path, Access access, auto make_response) {
    routes.push_back({"GET", path, access, [make_response](const RouteCall& call) {
                        call.responder->SendResponse(make_response(call.path_argument));
                      }});
  };
  add_route("/healthz", Access::kPublic, [&](auto&) { return ReportHealth(context); });
  add_route("/metrics", Access::kPublic, [&](auto&) { return ReportMetrics(context); });
  routes.push_back(
      {"GET", "/v1/status", Access::kUser, [&](const RouteCall& call) {
         call.responder->SendResponse(MakeJsonResponse(FormatStatus(
             context.options, {context.log.GetStationStatus(), context.log.GetAdmissions()},
             context.log.GetState(), call.request)));
       }});
  add_route("/v1/status/history", Access::kUser,
            [recorder = std::make_shared<HistoryRecorder>(context)](auto&) {
              return MakeJsonResponse(recorder->history.FormatSamples());
            });
  add_route("/v1/models", Access::kUser, [&](auto&) { return ListModels(context); });
  add_route("/v1/models/**", Access::kUser,
            [&](const std::string& name) { return DescribeModel(context, name); });
  routes.push_back({"GET", "/v1/evidence/*", Access::kAdministrator, [&](const RouteCall& call) {
                      context.log.SynchronizeMirror(
                          std::bind_front(SendEvidenceFile, std::cref(context), call));
                    }});
}

}  // namespace codedlm::api
