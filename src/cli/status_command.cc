#include "cli/client_command.h"
#include "client/status_text.h"

namespace codedlm::cli {
namespace {

constexpr int kPausedExitCode = 3;

bool IsStationPaused(const Json& status) {
  return client::GetText(status, "health") == "paused" || !status.at("pause_reason").is_null();
}

// A coordinator that is cut off from the others reports a pause, although they may serve.
Result<Json> FetchStationStatus(client::StationClient& client) {
  const net::HttpRequest request{.path = "/v1/status"};
  CODEDLM_ASSIGN_OR_RETURN(Json status, client.FetchJson(request));
  const Json& own_report = status.at("coordinators").at(status.at("coordinator_id").get<size_t>());
  if (!IsStationPaused(status) || own_report.at("state") != "recovering") return status;
  client.SelectNextCoordinator();
  Result<Json> other_status = client.FetchJson(request);
  if (other_status.IsOk() && !IsStationPaused(*other_status)) return other_status;
  return status;
}

Status PrintStatus(client::StationClient& client, bool prints_json) {
  CODEDLM_ASSIGN_OR_RETURN(const Json status, FetchStationStatus(client));
  fmt::print("{}", prints_json ? FormatJson(status) + "\n" : client::FormatStatusText(status));
  if (IsStationPaused(status)) SetExitCode(kPausedExitCode);
  return {};
}

Status PrintFleetStatus(client::StationClient& client, bool prints_json) {
  CODEDLM_ASSIGN_OR_RETURN(const Json fleet, client.FetchJson({.path = "/v1/fleet"}));
  fmt::print("{}", prints_json ? FormatJson(fleet) + "\n" : client::FormatFleetText(fleet));
  for (const Json& station : fleet.at("stations")) {
    const Json& health = station.at("health");
    if (health == "paused" || health == "unreachable") SetExitCode(kPausedExitCode);
  }
  return {};
}

template <auto PrintReport>
CommandRegistration::Action DefineStatus(CLI::App& command) {
  const auto prints_json = std::make_shared<bool>();
  command.add_flag("--json", *prints_json, "Print the body of the API's response");
  return DefineClientAction(command, [prints_json](client::StationClient& client) {
    return PrintReport(client, *prints_json);
  });
}

const CommandRegistration kStatusCommand(
    "status", "Show a station's health and nodes; exits with 3 if it is paused",
    DefineStatus<PrintStatus>);
const CommandRegistration kFleetStatusCommand(
    "fleet status",
    "Show the health of a station and all its peers; exits with 3 if any is paused or unreachable",
    DefineStatus<PrintFleetStatus>);

}  // namespace
}  // namespace codedlm::cli
