#include "api/client/registry_sync.h"

#include <future>

#include "api/client/station_client.h"
#include "api/client/terminal_text.h"
#include "base/base64.h"

namespace codedlm::api {
namespace {

// A board checks and commits about this many records well within the timeout of one call.
constexpr size_t kRecordsPerCall = 256;

Result<cooperative::RegistryUpdate> PostRegistryUpdate(StationClient& client,
                                                       const cooperative::RegistryUpdate& update) {
  const std::string body =
      FormatJson({{"message", EncodeBase64(cooperative::EncodeRegistryUpdate(update))}});
  CODEDLM_ASSIGN_OR_RETURN(const Json reply, client.FetchJson({"POST", "/v1/registry", {}, body}));
  return cooperative::DecodeRegistryUpdate(DecodeBase64(GetText(reply, "message")).value_or(""));
}

// Returns the signed records of the station that `registry` may lack.
Result<std::vector<std::string>> SynchronizeStation(const station::StationDirectory& station,
                                                    const cooperative::Registry& registry) {
  CODEDLM_ASSIGN_OR_RETURN(StationClient client, StationClient::Create({station.GetPath()}));
  CODEDLM_ASSIGN_OR_RETURN(cooperative::RegistryUpdate reply,
                           PostRegistryUpdate(client, {registry.GetSummary()}));
  const auto buckets =
      registry.ListDifferingBuckets(reply.summary.value_or(cooperative::RegistrySummary()));
  std::vector<std::string> records;
  for (const std::vector<std::string>& bucket : buckets) {
    records.insert(records.end(), bucket.begin(), bucket.end());
    if (records.size() < kRecordsPerCall && &bucket != &buckets.back()) continue;
    CODEDLM_RETURN_IF_ERROR(
        PostRegistryUpdate(client, {.signed_records = std::exchange(records, {})}).GetStatus());
  }
  return std::move(reply.signed_records);
}

}  // namespace

Result<SyncReport> SynchronizeStations(station::CooperativeRegistry& cooperative) {
  CODEDLM_RETURN_IF_ERROR(cooperative.SaveChanges());
  const cooperative::Registry snapshot = cooperative.GetRegistry();
  std::map<std::string, std::future<Result<std::vector<std::string>>>> calls;
  for (const cooperative::RegistryRecord& record :
       snapshot.ListRecords(cooperative::kStationRecordPrefix)) {
    if (record.is_revoked) continue;
    const std::string name = record.GetSubject();
    const station::StationDirectory station(cooperative.GetDirectory().GetStationsDirectory() /
                                            name);
    calls[name] = std::async(std::launch::async, SynchronizeStation, station, std::cref(snapshot));
  }
  SyncReport report;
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
  CODEDLM_RETURN_IF_ERROR(cooperative.SaveChanges());
  return report;
}

std::string FormatSyncReport(const SyncReport& report) {
  std::string text =
      fmt::format("{} of {} stations have the current registry.\n", report.confirmed_count,
                  report.confirmed_count + report.errors.size());
  for (const auto& [name, error] : report.errors) {
    text += fmt::format("Pending at {}: {}\n", name, error);
  }
  if (report.confirmed_count > 0 && !report.errors.empty()) {
    text += "A pending station gets the registry as soon as it reaches another station.\n";
  }
  return ReplaceControlCharacters(text);
}

}  // namespace codedlm::api
