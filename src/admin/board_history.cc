#include "admin/board_history.h"

#include <fmt/ranges.h>

#include <boost/algorithm/string/predicate.hpp>
#include <future>
#include <map>

#include "client/terminal_text.h"
#include "station/cooperative_directory.h"

namespace codedlm::admin {
namespace {

Result<Json> FetchBoardAdmissions(Result<client::StationClient> client) {
  CODEDLM_RETURN_IF_ERROR(client.GetStatus());
  CODEDLM_ASSIGN_OR_RETURN(const Json body, client->FetchJson({.path = "/v1/boards/history"}));
  return body.at("admissions");
}

void AddBoardRecords(const std::string& station_name, const Json& admissions,
                     const std::string& serial, BoardHistory& history) {
  Json records = Json::array();
  for (const Json& record : admissions) {
    if (!boost::iequals(client::GetText(record, "serial"), serial)) continue;
    records.push_back(record);
    if (record.at("was_excluded") == true) history.excluded_serials.insert(serial);
  }
  if (records.empty()) return;
  history.text += fmt::format("Board {} has served at {}:\n{}", serial, station_name,
                              FormatAdmissions(records));
  history.has_records = true;
}

}  // namespace

BoardHistory FetchBoardHistory(const client::StationClient* client,
                               const std::filesystem::path& directory,
                               const std::vector<std::string>& serials) {
  std::map<std::string, std::future<Result<Json>>> replies;  // By the station's name.
  if (client != nullptr) {
    replies["this station"] = std::async(std::launch::async, FetchBoardAdmissions, *client);
  }
  if (!directory.empty()) {
    const station::StationDirectory own_station(directory);
    if (const auto cooperative = station::CooperativeDirectory::FindForStation(own_station)) {
      for (const auto& [name, other] : cooperative->ListStations()) {
        if (other.GetPath() == own_station.GetPath()) continue;
        replies["station " + name] = std::async(std::launch::async, FetchBoardAdmissions,
                                                client::StationClient::Create({other.GetPath()}));
      }
    }
  }
  BoardHistory history;
  for (auto& [name, reply] : replies) {
    const Result<Json> admissions = reply.get();
    if (admissions.IsOk()) {
      for (const std::string& serial : serials) AddBoardRecords(name, *admissions, serial, history);
      continue;
    }
    history.text += fmt::format(
        "The history of board {} at {} is unknown, because no coordinator reports it.\n",
        fmt::join(serials, ", "), name);
    history.is_complete = false;
  }
  return history;
}

uint32_t GetIssuedGeneration(const Json& boards, const station::NodeName& node) {
  for (const Json& entry : boards.at("nodes")) {
    if (entry.at("role") == net::GetRoleName(node.role) && entry.at("id") == node.id) {
      return entry.at("issued_generation");
    }
  }
  return 0;
}

std::string FormatAdmissions(const Json& admissions) {
  std::vector<std::vector<std::string>> rows = {
      {"NODE", "GENERATION", "ACTION", "SERIAL", "TIME", "OUTCOME", "REASON"}};
  for (const Json& record : admissions) {
    const Json& reason = record.at("reason");
    rows.push_back({record.at("node"), record.at("generation").dump(), record.at("action"),
                    client::GetText(record, "serial"), client::FormatUnixTime(record.at("created")),
                    GetMember(record, "was_excluded") == true ? "excluded" : "",
                    reason.is_null() ? "" : FormatJson(reason)});
  }
  return client::ReplaceControlCharacters(client::FormatTable(rows));
}

}  // namespace codedlm::admin
