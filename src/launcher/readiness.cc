#include "launcher/readiness.h"

#include <nlohmann/json.hpp>

namespace codedlm::launcher {
namespace {

constexpr size_t kMaxBodyBytes = 4 << 20;
constexpr auto kRequestTimeout = std::chrono::seconds(2);

Result<std::string> FetchBody(const net::ServerUrl& url, const std::string& path,
                              const std::string& api_key, const std::filesystem::path& ca_file) {
  const net::HttpRequest request{.path = path, .headers = {{"authorization", "Bearer " + api_key}}};
  CODEDLM_ASSIGN_OR_RETURN(const auto call,
                           net::HttpCall::Start(url, request, {ca_file, kRequestTimeout}));
  if (call->GetResponse().status != 200) {
    return MakeError(StatusCode::kUnavailable, "{} answers {}", path, call->GetResponse().status);
  }
  return call->ReadBody(kMaxBodyBytes);
}

// Returns an empty string if the body of /v1/status has no device to wait for.
std::string DescribeMissingDevices(const std::string& body) {
  const auto status = nlohmann::json::parse(body, nullptr, /*allow_exceptions=*/false);
  if (!status.contains("devices") || status["devices"].empty()) return "no device is listed";
  for (const nlohmann::json& coordinator : status.value("coordinators", nlohmann::json::array())) {
    if (coordinator.value("state", "") == "recovering") return coordinator.value("reason", "");
  }
  const nlohmann::json& devices = status["devices"];
  size_t ready_count = 0;
  size_t loaded_shard_count = 0;
  size_t total_shard_count = 0;
  for (const nlohmann::json& device : devices) {
    const std::string state = device.value("state", "");
    if (state == "ready" || state == "excluded" || state == "probation") ++ready_count;
    loaded_shard_count += device.value("loaded_shards", size_t{0});
    total_shard_count += device.value("total_shards", size_t{0});
  }
  if (ready_count == devices.size()) return {};
  return fmt::format("{} of {} devices are ready, {} of {} shards are loaded", ready_count,
                     devices.size(), loaded_shard_count, total_shard_count);
}

bool IsQuarantined(const std::string& body, size_t coordinator_id) {
  const nlohmann::json::json_pointer pointer(
      fmt::format("/coordinators/{}/is_quarantined", coordinator_id));
  return nlohmann::json::parse(body).value(pointer, false);
}

}  // namespace

std::string DescribeMissingReadiness(const std::vector<net::ServerUrl>& coordinator_urls,
                                     const std::string& api_key,
                                     const std::filesystem::path& ca_file) {
  for (size_t id = 0; id < coordinator_urls.size(); ++id) {
    const Result<std::string> status =
        FetchBody(coordinator_urls[id], "/v1/status", api_key, ca_file);
    if (!status.IsOk()) {
      return fmt::format("coordinator {} is starting ({})", id, status.GetStatus().GetMessage());
    }
    if (std::string missing = DescribeMissingDevices(*status); !missing.empty()) return missing;
    // Only the operator ends a quarantine, and needs cluster.json for that.
    if (IsQuarantined(*status, id)) continue;
    const Result<std::string> health =
        FetchBody(coordinator_urls[id], "/healthz", api_key, ca_file);
    if (!health.IsOk()) {
      return fmt::format("coordinator {} is not ready ({})", id, health.GetStatus().GetMessage());
    }
  }
  return {};
}

}  // namespace codedlm::launcher
