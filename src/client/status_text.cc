#include "client/status_text.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include "client/station_client.h"
#include "client/terminal_text.h"

// Members that a station lacks before its upgrade are read with GetMember.

namespace codedlm::client {
namespace {

using TableRow = std::vector<std::string>;

std::string FormatMeasurement(const Json& value, std::string_view unit, double divisor = 1) {
  return value.is_null() ? "-" : fmt::format("{:.1f} {}", value.get<double>() / divisor, unit);
}

std::string FormatCell(const Json& text) { return text.is_null() ? "-" : text.get<std::string>(); }

std::string FormatLastContact(const Json& node) {
  const Json& value = GetMember(node, "last_contact_seconds");
  if (value.is_null()) return "-";
  const auto seconds = value.get<int64_t>();
  if (seconds < 120) return seconds == 0 ? "now" : fmt::format("{} s ago", seconds);
  if (seconds < 7200) return fmt::format("{} min ago", seconds / 60);
  return fmt::format("{} h ago", seconds / 3600);
}

std::string FormatMargin(int margin, std::string_view role) {
  return fmt::format("{} more {}{} {}", std::abs(margin), role, std::abs(margin) == 1 ? "" : "s",
                     margin < 0 ? "must return" : "may fail");
}

void AppendRemediationRows(const Json& remediation, std::vector<TableRow>& rows) {
  if (remediation.is_null()) return;
  rows.push_back(
      {"Reserve:", fmt::format("{} after a re-encoding to k = {}; spares: {}, secured: {}",
                               FormatMargin(remediation.at("device_margin"), "device"),
                               remediation.at("min_k").dump(), remediation.at("spares").dump(),
                               remediation.at("secured_spares").dump())});
  for (std::string label = "By itself:"; const Json& action : remediation.at("actions")) {
    rows.push_back(
        {std::exchange(label, ""),
         fmt::format("{}: {}", FormatUnixTime(action.at("created")), GetText(action, "message"))});
  }
}

std::string FormatStationSummary(const Json& status) {
  std::vector<TableRow> rows = {
      {"Health:", FormatCell(status.value("health", status.at("pause_reason")))}};
  for (const Json& reason : GetMember(status, "health_reasons")) {
    rows.push_back({"", "- " + GetText(reason, "message")});
  }
  if (const Json& margin = GetMember(status, "margin"); !margin.is_null()) {
    rows.push_back({"Margin:", FormatMargin(margin.at("devices"), "device") + ", and " +
                                   FormatMargin(margin.at("coordinators"), "coordinator")});
  }
  AppendRemediationRows(GetMember(status, "remediation"), rows);
  const Json& code = status.at("code");
  const Json& requests = status.at("requests");
  rows.push_back({"Model:", FormatCell(GetMember(status.at("model"), "name"))});
  rows.push_back({"Code:", fmt::format("n = {}, k = {}, f = {}", code.at("n").dump(),
                                       code.at("k").dump(), code.at("f").dump())});
  rows.push_back({"Requests:", fmt::format("{} running, {} queued", requests.at("running").dump(),
                                           requests.at("queued").dump())});
  return FormatTable(rows);
}

TableRow AppendBoardHeaders(TableRow row) {
  row.insert(row.end(), {"LAST CONTACT", "VERSION", "TEMPERATURE", "FREE DISK", "LINK"});
  return row;
}

TableRow AppendBoardCells(const Json& node, TableRow row) {
  row.insert(row.end(), {FormatLastContact(node), FormatCell(GetMember(node, "version")),
                         FormatMeasurement(GetMember(node, "temperature_celsius"), "C"),
                         FormatMeasurement(GetMember(node, "disk_free_bytes"), "GB", 1e9),
                         FormatMeasurement(GetMember(node, "link_mbit_per_s"), "Gbit/s", 1e3)});
  return row;
}

std::string FormatCoordinatorTable(const Json& status) {
  std::vector<TableRow> rows = {AppendBoardHeaders({"COORDINATOR", "STATE", "REQUESTS", "URL"})};
  for (const Json& node : status.at("coordinators")) {
    const std::string state = GetText(node, "state") + (node.at("is_leader") ? ", leader" : "");
    rows.push_back(AppendBoardCells(
        node, {node.at("id").dump(), state, node.at("owned_requests").dump(), node.at("url")}));
  }
  return FormatTable(rows);
}

std::string FormatDeviceTable(const Json& status) {
  std::vector<TableRow> rows = {AppendBoardHeaders({"DEVICE", "STATE", "LATENCY", "ADDRESS"})};
  std::string advice;
  for (const Json& node : status.at("devices")) {
    const bool is_unknown = node.at("state") == "unavailable" && node.at("total_shards") == 0;
    rows.push_back(AppendBoardCells(
        node,
        {node.at("id").dump(), is_unknown ? "awaits a model" : GetText(node, "state"),
         FormatMeasurement(node.at("latency_ms"), "ms"), FormatCell(GetMember(node, "address"))}));
    if (node.at("state") == "excluded" || node.at("state") == "probation") {
      advice = "\nAn excluded device sent a wrong share: see 'codedlm evidence list'.\n";
    }
  }
  return FormatTable(rows) + advice;
}

std::string FormatPeerTable(const Json& status) {
  std::vector<TableRow> rows = {{"PEER STATION", "STATE", "DELEGATED", "HOSTED"}};
  for (const Json& peer : status.at("peers")) {
    rows.push_back({peer.at("name"), peer.at("state"), peer.at("delegated_requests").dump(),
                    peer.at("hosted_requests").dump()});
  }
  return rows.size() > 1 ? "\n" + FormatTable(rows) : "";
}

TableRow FormatFleetRow(const Json& station) {
  TableRow row = {station.at("name"), station.at("health"), FormatLastContact(station)};
  if (station.at("health") == "unreachable") return row;
  const auto format_pair = [&](const char* key, const char* first, const char* second) {
    return station.at(key).at(first).dump() + "/" + station.at(key).at(second).dump();
  };
  const auto versions = station.at("versions").get<std::vector<std::string>>();
  row.insert(row.end(),
             {format_pair("devices", "ready", "total"), station.at("margin").at("devices").dump(),
              format_pair("requests", "running", "queued"), station.at("model"),
              fmt::format("{}", fmt::join(versions, ", "))});
  return row;
}

}  // namespace

std::string FormatStatusText(const Json& status) {
  return fmt::format("{}\n{}\n{}{}", FormatStationSummary(status), FormatCoordinatorTable(status),
                     FormatDeviceTable(status), FormatPeerTable(status));
}

std::string FormatFleetText(const Json& fleet) {
  std::vector<TableRow> rows = {{"STATION", "HEALTH", "LAST CONTACT", "DEVICES", "MARGIN",
                                 "RUNNING/QUEUED", "MODEL", "VERSIONS"}};
  std::vector<TableRow> reasons;
  std::vector<std::string> counts;
  for (const char* health : {"paused", "unreachable", "degraded", "ok"}) {
    const size_t first_index = rows.size();
    for (const Json& station : fleet.at("stations")) {
      if (station.at("health") != health) continue;
      rows.push_back(FormatFleetRow(station));
      for (const Json& reason : station.at("health_reasons")) {
        reasons.push_back({GetText(station, "name") + ":", reason.at("message")});
      }
    }
    if (rows.size() > first_index) {
      counts.push_back(fmt::format("{} {}", rows.size() - first_index, health));
    }
  }
  return fmt::format("{}\nStations: {}\n{}", FormatTable(rows), fmt::join(counts, ", "),
                     FormatTable(reasons));
}

}  // namespace codedlm::client
