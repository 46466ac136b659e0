#include "admin/registry_sync.h"

#include <future>

#include "base/base64.h"
#include "client/station_client.h"
#include "client/terminal_text.h"

namespace codedlm::admin {
namespace {

// A board checks and commits about this many records well within the timeout of one call.
constexpr size_t kRecordsPerCall = 256;

constexpr std::string_view kRemovalMarkerFileName = "removal-confirmed";
constexpr std::string_view kErasureMarkerFileName = "erased";

Result<Json> PostRegistryUpdate(client::StationClient& client,
                                const cooperative::RegistryUpdate& update) {
  const std::string body =
      FormatJson({{"message", EncodeBase64(cooperative::EncodeRegistryUpdate(update))}});
  return client.FetchJson({"POST", "/v1/registry", {}, body});
}

Status DeliverRemoval(const station::StationDirectory& station,
                      const cooperative::Registry& registry) {
  CODEDLM_ASSIGN_OR_RETURN(client::StationClient client,
                           client::StationClient::Create({station.GetPath()}));
  // The station obeys only the removal of the name in its configuration, which may be a former one.
  cooperative::RegistryUpdate update;
  std::string marker_text;
  for (const std::string_view prefix :
       {cooperative::kFormerStationRecordPrefix, cooperative::kStationRecordPrefix}) {
    for (const auto& record : station::ListMatchingRecords(station, registry, prefix, true)) {
      update.signed_records.push_back(record.signed_bytes);
      marker_text += record.name + '\n';
    }
  }
  CODEDLM_ASSIGN_OR_RETURN(const Json reply, PostRegistryUpdate(client, update));
  if (GetMember(reply, "is_station_removed") != true)
    return MakeError(StatusCode::kConflict, "it ignores its removal, so switch it off");
  return WriteFileAtomically(station.GetPath() / kRemovalMarkerFileName, {ViewBytes(marker_text)});
}

// A marker file has the name of each of `former_records` that it covers. Up to version 0.4.0, it
// can instead have the signed record of kStationRecordPrefix.
bool CoversRemovals(const std::filesystem::path& marker_file,
                    const std::vector<cooperative::RegistryRecord>& former_records) {
  const Result<Bytes> marker = ReadFile(marker_file);
  return marker.IsOk() && std::ranges::all_of(former_records, [&](const auto& record) {
           const std::string subject = record.GetSubject();
           // The protobuf tag of the serial follows the name.
           const std::string legacy_entry = fmt::format(
               "{}{}\x10", cooperative::kStationRecordPrefix, subject.substr(0, subject.find('#')));
           const std::string_view text = ViewText(*marker);
           return text.find(record.name) != text.npos || text.find(legacy_entry) != text.npos;
         });
}

// Returns the signed records of the station that `registry` may lack.
Result<std::vector<std::string>> SynchronizeStation(const station::StationDirectory& station,
                                                    const cooperative::RegistryRecord& record,
                                                    const cooperative::Registry& registry) {
  if (!station::MatchesRecord(station, record)) {
    return MakeError(StatusCode::kNotFound,
                     "{} is missing, or is that of another station; restore it from a later backup",
                     station.GetPath().string());
  }
  CODEDLM_ASSIGN_OR_RETURN(client::StationClient client,
                           client::StationClient::Create({station.GetPath()}));
  CODEDLM_ASSIGN_OR_RETURN(const Json body, PostRegistryUpdate(client, {registry.GetSummary()}));
  CODEDLM_ASSIGN_OR_RETURN(cooperative::RegistryUpdate reply,
                           cooperative::DecodeRegistryUpdate(
                               DecodeBase64(client::GetText(body, "message")).value_or("")));
  // The records below would replace the last trace of a station that has lost its name. Saving that
  // station changes the registry, so another round follows.
  cooperative::Registry merged_registry = registry;
  CODEDLM_RETURN_IF_ERROR(merged_registry.MergeRecords(reply.signed_records));
  if (merged_registry.ListUnsignedFormerStations().size() >
      registry.ListUnsignedFormerStations().size())
    return std::move(reply.signed_records);
  const std::vector<std::string> records = registry.ListBucketRecords(
      registry.CompareSummary(reply.summary.value_or(cooperative::RegistrySummary())));
  for (auto first = records.begin(); first != records.end();) {
    const auto last = std::ranges::next(first, kRecordsPerCall, records.end());
    CODEDLM_RETURN_IF_ERROR(
        PostRegistryUpdate(client, {.signed_records = {first, last}}).GetStatus());
    first = last;
  }
  return std::move(reply.signed_records);
}

// Sends the registry to each station that it lists, and merges the replies. A station in
// `earlier_errors` keeps its error, and is not called again.
SyncReport RunSyncRound(station::CooperativeRegistry& cooperative,
                        const std::map<std::string, std::string>& earlier_errors) {
  const cooperative::Registry snapshot = cooperative.GetRegistry();
  SyncReport report;
  std::map<std::string, std::future<Result<std::vector<std::string>>>> calls;
  for (const cooperative::RegistryRecord& record :
       snapshot.ListRecords(cooperative::kStationRecordPrefix)) {
    if (record.is_revoked) continue;
    const std::string name = record.GetSubject();
    if (const auto error = earlier_errors.find(name); error != earlier_errors.end()) {
      report.errors.insert(*error);
      continue;
    }
    calls[name] =
        std::async(std::launch::async, SynchronizeStation,
                   cooperative.GetDirectory().GetStation(name), record, std::cref(snapshot));
  }
  for (auto& [name, call] : calls) {
    const Result<std::vector<std::string>> records = call.get();
    const Status status =
        records.IsOk() ? cooperative.GetRegistry().MergeRecords(*records) : records.GetStatus();
    if (status.IsOk()) {
      ++report.confirmed_count;
    } else {
      report.errors[name] = status.GetMessage();
    }
  }
  return report;
}

// Adds the stations that may accept member keys although no record of a station has their CA.
void ReportUnlistedStations(station::CooperativeRegistry& cooperative, SyncReport& report) {
  const cooperative::Registry& registry = cooperative.GetRegistry();
  std::vector<cooperative::RegistryRecord> records =
      registry.ListRecords(cooperative::kStationRecordPrefix);
  for (auto& former : registry.ListRecords(cooperative::kFormerStationRecordPrefix)) {
    const bool is_listed = std::ranges::count(records, former.coordinator_ca,
                                              &cooperative::RegistryRecord::coordinator_ca) > 0;
    if (!is_listed && !former.is_revoked) {
      report.unlisted_errors[former.GetSubject()] = fmt::format(
          "a copy of the directory has used its name for another station. Run `codedlm enroll` for "
          "its directory, under another name if that is taken. If the station at {} is gone for "
          "good, run `codedlm cooperative remove '{}'`",
          former.coordinators.empty() ? "" : former.coordinators[0].host, former.GetSubject());
    }
    records.push_back(std::move(former));
  }
  for (const auto& entry : cooperative.GetDirectory().ListStations()) {
    if (!report.errors.contains(entry.first) &&
        std::ranges::none_of(records, [&](const auto& record) {
          return station::MatchesRecord(entry.second, record);
        })) {
      report.unlisted_errors[entry.first] =
          "the registry does not list it. Run `codedlm enroll` for its directory, or move that out "
          "of stations/ if it is no member";
    }
  }
}

// Returns the removals of `station`, or none if it is enrolled again under another name.
std::vector<cooperative::RegistryRecord> ListRemovals(const station::StationDirectory& station,
                                                      const cooperative::Registry& registry) {
  const auto active_records = station::ListMatchingRecords(
      station, registry, cooperative::kStationRecordPrefix, /*is_revoked=*/false);
  if (!active_records.empty() && !station::WasStationRemoved(station, registry)) return {};
  return station::ListMatchingRecords(station, registry, cooperative::kFormerStationRecordPrefix,
                                      /*is_revoked=*/true);
}

// Returns the text of the station's entry in `removal_errors`, or an empty string.
std::string CheckRemoval(const station::StationDirectory& station,
                         const cooperative::Registry& registry, bool resends_removal) {
  const auto removals = ListRemovals(station, registry);
  const std::filesystem::path erasure_file = station.GetPath() / kErasureMarkerFileName;
  const bool is_erased = CoversRemovals(erasure_file, removals);
  const bool is_confirmed = CoversRemovals(station.GetPath() / kRemovalMarkerFileName, removals);
  if (removals.empty() || ((is_confirmed || is_erased) && !resends_removal)) return {};
  const Status status = DeliverRemoval(station, registry);
  const bool has_answered = status.IsOk() || status.GetCode() == StatusCode::kConflict;
  if (is_erased && !has_answered) return {};
  std::error_code error;
  if (is_erased) std::filesystem::remove(erasure_file, error);
  if (status.IsOk()) return is_erased ? "was marked as erased, but it runs" : "";
  return (is_confirmed ? "did not confirm its removal again, and accepts member keys if it was "
                         "restored from a backup: "
                       : "still accepts member keys, revoked ones too: ") +
         status.GetMessage();
}

void DeliverRemovals(station::CooperativeRegistry& cooperative, bool resends_removals,
                     SyncReport& report) {
  const cooperative::Registry& registry = cooperative.GetRegistry();
  auto stations = cooperative.GetDirectory().ListStations();
  // ListStations omits a directory without station.toml, whose removal must be reported too.
  for (const auto& record : registry.ListRecords(cooperative::kStationRecordPrefix)) {
    stations.emplace(record.GetSubject(),
                     cooperative.GetDirectory().GetStation(record.GetSubject()));
  }
  std::map<std::string, std::future<std::string>> calls;
  for (const auto& [name, station] : stations) {
    calls[name] = std::async(std::launch::async, CheckRemoval, station, std::cref(registry),
                             resends_removals);
  }
  for (auto& [name, call] : calls) {
    if (std::string text = call.get(); !text.empty()) report.removal_errors[name] = std::move(text);
  }
}

}  // namespace

Result<SyncReport> SynchronizeStations(station::CooperativeRegistry& cooperative,
                                       bool resends_removals) {
  CODEDLM_RETURN_IF_ERROR(cooperative.SaveChanges());
  SyncReport report;
  // A round confirms only the records that it sent, so those from its replies need another round.
  for (bool has_changed = true; has_changed;) {
    const cooperative::RegistrySummary sent_summary = cooperative.GetRegistry().GetSummary();
    report = RunSyncRound(cooperative, report.errors);
    CODEDLM_RETURN_IF_ERROR(cooperative.SaveChanges());
    has_changed = cooperative.GetRegistry().GetSummary() != sent_summary;
  }
  ReportUnlistedStations(cooperative, report);
  // These come second, because the replies may contain removals that a restored backup lacks.
  DeliverRemovals(cooperative, resends_removals, report);
  return report;
}

Status MarkStationErased(station::CooperativeRegistry& cooperative, const std::string& name) {
  const station::StationDirectory station = cooperative.GetDirectory().GetStation(name);
  std::string marker_text;
  for (const auto& record : ListRemovals(station, cooperative.GetRegistry()))
    marker_text += record.name + '\n';
  if (marker_text.empty()) {
    return MakeError(StatusCode::kNotFound, "--erased {}: {} is not a removed station's directory",
                     name, station.GetPath().string());
  }
  return WriteFileAtomically(station.GetPath() / kErasureMarkerFileName, {ViewBytes(marker_text)});
}

std::string FormatSyncReport(const SyncReport& report) {
  std::string text =
      fmt::format("{} of {} stations have the current registry.\n", report.confirmed_count,
                  report.confirmed_count + report.errors.size() + report.unlisted_errors.size());
  for (const auto& [name, error] : report.errors) {
    text += fmt::format("Pending at {}: {}\n", name, error);
  }
  if (report.confirmed_count > 0 && !report.errors.empty()) {
    text += "A pending station gets the registry as soon as it reaches another station.\n";
  }
  for (const auto& [name, error] : report.unlisted_errors) {
    text += fmt::format("Station {} gets no revocations: {}.\n", name, error);
  }
  for (const auto& [name, error] : report.removal_errors) {
    text += fmt::format(
        "The removed station {0} {1}\n"
        "No other station will tell it. Run `codedlm cooperative sync` when it is reachable, or "
        "add `--erased {0}` once its coordinators' cards and their backups are erased.\n",
        name, error);
  }
  return client::ReplaceControlCharacters(text);
}

}  // namespace codedlm::admin
