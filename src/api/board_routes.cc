#include <boost/algorithm/string/trim.hpp>
#include <ctime>

#include "api/board_service.h"
#include "api/command_headers.h"
#include "api/json_response.h"
#include "api/status_format.h"
#include "coordinator/control/state/mutations.h"
#include "coordinator/remediation/spare_mutations.h"
#include "request/parameter_reader.h"
#include "station/certificates.h"

namespace codedlm::api {
namespace {

using Admissions = std::vector<coordinator::AdmissionRecord>;

constexpr size_t kMaxAdmissionReasonBytes = 500;
constexpr size_t kMaxAdmissionPemBytes = 4096;
// Leaves room for later approvals.
constexpr int64_t kMaxIssuedGeneration = 4'000'000'000;

Json FormatAdmission(const coordinator::AdmissionRecord& admission) {
  constexpr std::array kActionNames = {"setup", "approval", "reinstatement"};
  return {{"node", station::FormatNodeName(GetAdmittedNode(admission))},
          {"generation", admission.generation},
          {"action", kActionNames.at(static_cast<size_t>(admission.action))},
          {"serial", FormatOptionalText(admission.board_serial)},
          {"reason", FormatOptionalText(admission.reason)}};
}

Json FormatPendingBoard(const AdmissionPolicy& policy, const station::ReportingBoard& board) {
  const Result<uint32_t> slot = policy.ChooseSlot(board.serial);
  return {{"id", board.GetId()},
          {"serial", board.serial},
          {"address", board.address},
          {"certificate", station::FormatCertificate(*board.certificate)},
          {"error", FormatOptionalText(board.error)},
          {"default_device", slot.IsOk() ? Json(*slot) : Json()},
          {"excluded_from_device", FormatOptional(policy.FindExcludedSlot(board.serial))}};
}

Json FormatAdmissionHistory(AdmissionPolicy policy) {
  std::ranges::sort(policy.admissions, {}, [](const coordinator::AdmissionRecord& admission) {
    return std::tuple(!admission.is_coordinator, admission.node_id, admission.generation);
  });
  Json records = Json::array();
  for (const coordinator::AdmissionRecord& admission : policy.admissions) {
    records.emplace_back(FormatAdmission(admission))
        .update({{"created", admission.created_unix_seconds},
                 {"is_automatic", admission.is_automatic},
                 {"was_excluded", policy.WasExcluded(admission)}});
  }
  return records;
}

std::string GetSpareId(const coordinator::SpareRecord& spare) {
  return station::ReportingBoard{.key_fingerprint = spare.key_fingerprint}.GetId();
}

Json FormatSpare(const BoardService& service, const AdmissionPolicy& policy,
                 const coordinator::SpareRecord& spare) {
  Json coordinator_ids = Json::array();
  for (uint32_t id = 0; id < spare.coordinator_approvals.size(); ++id) {
    if (service.CanReplaceCoordinator(policy, spare, id)) coordinator_ids.push_back(id);
  }
  return {{"id", GetSpareId(spare)},
          {"serial", spare.board_serial},
          {"is_connected", std::ranges::count(service.ListPendingBoards(), spare.key_fingerprint,
                                              &station::ReportingBoard::key_fingerprint) > 0},
          {"is_secured", !spare.coordinator_approvals.empty()},
          {"coordinators", coordinator_ids}};
}

Json FormatBoards(const BoardService& service) {
  AdmissionPolicy policy = service.GetPolicy();
  Json body = {{"accepts_boards", service.AcceptsBoards()}, {"pending", Json::array()}};
  const auto add_node = [&](const station::NodeName& node, std::string_view state) {
    const uint32_t reinstatement_count =
        node.role == net::NodeRole::kDevice ? policy.status.slots[node.id].reinstatement_count : 0;
    body["nodes"].push_back(
        {{"role", net::GetRoleName(node.role)},
         {"id", node.id},
         {"state", state},
         {"generation", policy.GetGeneration(node)},
         {"certificate_generation", policy.GetGeneration(node) - reinstatement_count},
         {"issued_generation", service.GetIssuedGeneration(policy, node)},
         {"serial", FormatOptionalText(policy.GetSerial(node))}});
  };
  for (uint32_t id = 0; const coordinator::CoordinatorReport& report : policy.status.coordinators) {
    add_node({net::NodeRole::kCoordinator, id++},
             kCoordinatorStateNames.at(static_cast<size_t>(report.state)));
  }
  for (uint32_t id = 0; const coordinator::DeviceReport& report : policy.status.devices) {
    add_node({net::NodeRole::kDevice, id++},
             kDeviceStateNames.at(static_cast<size_t>(report.state)));
  }
  for (const station::ReportingBoard& board : service.ListPendingBoards()) {
    if (!policy.ListApprovals(board.key_fingerprint).empty()) continue;
    body["pending"].push_back(FormatPendingBoard(policy, board));
  }
  body["spares"] = Json::array();
  for (const coordinator::SharedSpare& spare : policy.status.spares)
    body["spares"].push_back(FormatSpare(service, policy, *spare));
  body["admissions"] = FormatAdmissionHistory(std::move(policy));
  return body;
}

Result<Json> ParseAdmissionBody(const std::string& text, const std::set<std::string>& known_names) {
  CODEDLM_ASSIGN_OR_RETURN(Json body, ParseJsonObject(text.empty() ? "{}" : text));
  for (const auto& [name, value] : body.items()) {
    if (!known_names.contains(name)) return MakeUnknownParameterError(name);
  }
  return body;
}

Result<std::string> ReadBoundedText(const Json& body, std::string_view name, size_t max_bytes) {
  const Json& value = GetMember(body, name);
  if (value.is_null()) return std::string();
  if (value.is_string() && value.get<std::string>().size() <= max_bytes) {
    return value.get<std::string>();
  }
  return MakeParameterError(name, fmt::format("a string of at most {} bytes", max_bytes), value);
}

Result<std::string> ReadAdmissionReason(const Json& body) {
  CODEDLM_ASSIGN_OR_RETURN(const std::string reason,
                           ReadBoundedText(body, "reason", kMaxAdmissionReasonBytes));
  return boost::trim_copy(reason);
}

// Fails if the slot has changed since the caller decided to replace its device.
Status CheckExpectedDevice(const Json& body, const ApprovalRequest& request,
                           const coordinator::StationStatus& status) {
  CODEDLM_ASSIGN_OR_RETURN(
      const std::optional<int64_t> expected_generation,
      request::ParameterReader(body).ReadInteger("expected_generation", 0, UINT32_MAX));
  CODEDLM_ASSIGN_OR_RETURN(const std::string expected_state,
                           ReadBoundedText(body, "expected_state", kMaxAdmissionReasonBytes));
  if (!expected_generation && expected_state.empty()) return {};
  if (!request.node || request.node->role != net::NodeRole::kDevice) {
    return MakeParameterError(expected_generation ? "expected_generation" : "expected_state",
                              "needs 'device'");
  }
  const uint32_t slot = request.node->id;
  const uint32_t generation = status.slots[slot].generation;
  const std::string_view state =
      kDeviceStateNames.at(static_cast<size_t>(status.devices[slot].state));
  if (expected_generation.value_or(generation) == generation &&
      (expected_state.empty() || expected_state == state)) {
    return {};
  }
  return MakeError(
      StatusCode::kConflict,
      "device {} has changed: it now has generation {} and is {}; no board was approved", slot,
      generation, state);
}

// Reads the parameter "device" or "coordinator".
Result<std::optional<station::NodeName>> ReadSelectedNode(
    const Json& body, const coordinator::StationStatus& status) {
  std::optional<station::NodeName> node;
  for (const auto& [role, count] : {std::pair(net::NodeRole::kDevice, status.slots.size()),
                                    {net::NodeRole::kCoordinator, status.coordinators.size()}}) {
    CODEDLM_ASSIGN_OR_RETURN(const std::optional<int64_t> id,
                             request::ParameterReader(body).ReadInteger(
                                 net::GetRoleName(role), 0, static_cast<int64_t>(count) - 1));
    if (id && node) return MakeParameterError("coordinator", "excludes 'device'");
    if (id) node = {role, static_cast<uint32_t>(*id)};
  }
  return node;
}

// On success, the response follows the commit.
Status RecordIssuedGeneration(coordinator::RequestLog& log, const RouteCall& call) {
  CODEDLM_ASSIGN_OR_RETURN(
      const Json body,
      ParseAdmissionBody(call.request.body, {"device", "coordinator", "generation"}));
  CODEDLM_ASSIGN_OR_RETURN(const auto node, ReadSelectedNode(body, log.GetStationStatus()));
  if (!node) return MakeParameterError("device", "or 'coordinator' is required");
  CODEDLM_ASSIGN_OR_RETURN(
      const std::optional<int64_t> generation,
      request::ParameterReader(body).ReadInteger("generation", 0, kMaxIssuedGeneration));
  if (!generation) return MakeParameterError("generation", "is required");
  log.UpdateNodeRecord(
      {node->role == net::NodeRole::kCoordinator, node->id},
      [issued = static_cast<uint32_t>(*generation)](coordinator::NodeRecord& record) {
        record.issued_generation = std::max(record.issued_generation, issued);
      },
      [responder = call.responder](const Status& status) {
        responder->SendResponse(status.IsOk() ? MakeJsonResponse(Json::object())
                                              : MakeErrorResponse(status));
      });
  return {};
}

// Whether `plan` has the stored records of an earlier request. New records have no time yet.
bool IsRepeatedAdmission(const Result<Admissions>& plan) {
  return plan.IsOk() && plan->front().created_unix_seconds != 0;
}

Result<Admissions> PlanRequestedApproval(const BoardService& service, const RouteCall& call) {
  CODEDLM_ASSIGN_OR_RETURN(
      const Json body,
      ParseAdmissionBody(call.request.body,
                         {"device", "coordinator", "reason", "certificate", "https_chain",
                          "expected_generation", "expected_state"}));
  ApprovalRequest request{call.path_argument};
  const coordinator::StationStatus status = service.GetPolicy().status;
  CODEDLM_ASSIGN_OR_RETURN(request.node, ReadSelectedNode(body, status));
  CODEDLM_ASSIGN_OR_RETURN(request.reason, ReadAdmissionReason(body));
  CODEDLM_ASSIGN_OR_RETURN(request.certificates.certificate,
                           ReadBoundedText(body, "certificate", kMaxAdmissionPemBytes));
  CODEDLM_ASSIGN_OR_RETURN(request.certificates.https_chain,
                           ReadBoundedText(body, "https_chain", kMaxAdmissionPemBytes));
  Result<Admissions> admissions = service.PlanApproval(request);
  const Status expectation = CheckExpectedDevice(body, request, status);
  // The request that this one repeats has changed the slot itself.
  if (expectation.GetCode() == StatusCode::kConflict && IsRepeatedAdmission(admissions))
    return admissions;
  CODEDLM_RETURN_IF_ERROR(expectation);
  return admissions;
}

Result<Admissions> PlanRequestedReinstatement(const BoardService& service, const RouteCall& call) {
  CODEDLM_ASSIGN_OR_RETURN(const Json body, ParseAdmissionBody(call.request.body, {"reason"}));
  CODEDLM_ASSIGN_OR_RETURN(const std::string reason, ReadAdmissionReason(body));
  const AdmissionPolicy policy = service.GetPolicy();
  for (uint32_t slot = 0; slot < policy.status.slots.size(); ++slot) {
    if (call.path_argument != std::to_string(slot)) continue;
    CODEDLM_ASSIGN_OR_RETURN(const auto admission, policy.PlanReinstatement(slot, reason));
    return Admissions{admission};
  }
  return MakeError(StatusCode::kNotFound, "there is no device {}: the ids are 0 to {}",
                   AbbreviateJson(call.path_argument), policy.status.slots.size() - 1);
}

Result<coordinator::SpareRecord> PlanRequestedSpare(const BoardService& service,
                                                    const RouteCall& call) {
  CODEDLM_ASSIGN_OR_RETURN(const Json body,
                           ParseAdmissionBody(call.request.body, {"coordinators"}));
  const Json& entries = GetMember(body, "coordinators");
  const size_t count = service.GetPolicy().status.coordinators.size();
  if (!entries.is_null() && !(entries.is_array() && entries.size() == count)) {
    return MakeParameterError("coordinators", fmt::format("an array of {} objects", count),
                              entries);
  }
  std::vector<station::NodeCertificates> certificates;
  for (const Json& entry : entries) {
    station::NodeCertificates& added = certificates.emplace_back();
    CODEDLM_ASSIGN_OR_RETURN(added.certificate,
                             ReadBoundedText(entry, "certificate", kMaxAdmissionPemBytes));
    CODEDLM_ASSIGN_OR_RETURN(added.https_chain,
                             ReadBoundedText(entry, "https_chain", kMaxAdmissionPemBytes));
  }
  return service.PlanSpare(call.path_argument, certificates);
}

Result<coordinator::SpareRecord> PlanSpareWithdrawal(const BoardService& service,
                                                     const RouteCall& call) {
  for (const coordinator::SharedSpare& spare : service.GetPolicy().status.spares) {
    const station::ReportingBoard board{.serial = spare->board_serial,
                                        .key_fingerprint = spare->key_fingerprint};
    if (station::HasBoardName(board, call.path_argument))
      return coordinator::SpareRecord{board.serial, board.key_fingerprint, 0, true};
  }
  return MakeError(StatusCode::kNotFound, "no spare has the serial number or id {}",
                   AbbreviateJson(call.path_argument));
}

void CommitSpare(const BoardService& service, coordinator::RequestLog& log,
                 const Result<coordinator::SpareRecord>& spare, const RouteCall& call) {
  if (!spare.IsOk()) return call.responder->SendResponse(MakeErrorResponse(spare.GetStatus()));
  RunCommand(
      log, call, "spare/" + GetSpareId(*spare), coordinator::MakeSpareUpdate(*spare),
      [body = FormatSpare(service, service.GetPolicy(), *spare),
       responder = call.responder](const Status& status) {
        responder->SendResponse(status.IsOk() ? MakeJsonResponse(body) : MakeErrorResponse(status));
      });
}

// Commits the records that `plan` returns, which have one node id, and then responds with them.
void CommitAdmissions(coordinator::RequestLog& log, const std::function<Result<Admissions>()>& plan,
                      const RouteCall& call) {
  Result<Admissions> planned = plan();
  if (!planned.IsOk()) return call.responder->SendResponse(MakeErrorResponse(planned.GetStatus()));
  Admissions admissions = *std::move(planned);
  for (coordinator::AdmissionRecord& admission : admissions) {
    if (admission.created_unix_seconds == 0) admission.created_unix_seconds = std::time(nullptr);
  }
  const auto send_reply = [&log, admissions, responder = call.responder](const Status& status) {
    if (!status.IsOk()) return responder->SendResponse(MakeErrorResponse(status));
    Json body;
    for (const auto& record : admissions) {
      // A repeated command plans a further generation if the device was excluded in between.
      if (std::ranges::count(log.GetAdmissions(), FormatAdmission(record), FormatAdmission) == 0) {
        return responder->SendResponse(MakeErrorResponse(Status(
            StatusCode::kConflict, "this command was applied, and the node has changed since")));
      }
      body["admissions"].push_back(FormatAdmission(record));
    }
    responder->SendResponse(MakeJsonResponse(body));
  };
  coordinator::Mutation mutation = coordinator::MakeAdmissions(admissions, log.GetAdmissions());
  mutation.plan = [plan, add_records = mutation.plan](const auto& state, auto& transaction) {
    const std::optional<Status> status = add_records(state, transaction);
    // The request that this one repeats may have committed meanwhile, with another time.
    return status && IsRepeatedAdmission(plan()) ? Status() : status;
  };
  RunCommand(log, call, fmt::format("node/{}", admissions[0].node_id), mutation, send_reply);
}

}  // namespace

std::vector<Route> MakeBoardRoutes(const BoardService& service, coordinator::RequestLog& log) {
  const auto make_route = [&log](std::string_view method, std::string_view pattern, auto handle) {
    return Route{method, pattern, Access::kAdministrator, [&log, handle](const RouteCall& call) {
                   log.SynchronizeMirror([call, handle](const Status& status) {
                     if (status.IsOk()) return handle(call);
                     call.responder->SendResponse(MakeErrorResponse(status));
                   });
                 }};
  };
  const auto make_committer = [&](auto plan) {
    return [&service, &log, plan](const RouteCall& call) {
      CommitAdmissions(
          log, [&service, plan, call] { return plan(service, call); }, call);
    };
  };
  const auto make_spare_committer = [&](auto plan) {
    return [&service, &log, plan](const RouteCall& call) {
      CommitSpare(service, log, plan(service, call), call);
    };
  };
  const auto list_boards = [&service](const RouteCall& call) {
    call.responder->SendResponse(MakeJsonResponse(FormatBoards(service)));
  };
  // This needs no quorum, so that a spare can be judged while two coordinators are broken.
  const auto list_history = [&service, &log](const RouteCall& call) {
    call.responder->SendResponse(
        log.GetMaintenanceRecord()
            ? MakeJsonResponse({{"admissions", FormatAdmissionHistory(service.GetPolicy())}})
            : MakeErrorResponse(Status(StatusCode::kUnavailable,
                                       "this coordinator has not read the store since its start")));
  };
  const auto send_spec = [&service](const RouteCall& call) {
    call.responder->SendResponse(MakeJsonResponse({{"station_toml", service.GetRunningToml()}}));
  };
  const auto record_generation = [&log](const RouteCall& call) {
    const Status status = RecordIssuedGeneration(log, call);
    if (!status.IsOk()) call.responder->SendResponse(MakeErrorResponse(status));
  };
  return {
      Route{"GET", "/v1/boards/spec", Access::kAdministrator, send_spec},
      Route{"GET", "/v1/boards/history", Access::kAdministrator, list_history},
      make_route("GET", "/v1/boards", list_boards),
      make_route("POST", "/v1/boards/generations", record_generation),
      make_route("POST", "/v1/boards/*/approve", make_committer(PlanRequestedApproval)),
      make_route("POST", "/v1/boards/*/spare", make_spare_committer(PlanRequestedSpare)),
      make_route("DELETE", "/v1/boards/*/spare", make_spare_committer(PlanSpareWithdrawal)),
      make_route("POST", "/v1/devices/*/reinstate", make_committer(PlanRequestedReinstatement))};
}

}  // namespace codedlm::api
