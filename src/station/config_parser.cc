#include "station/config_parser.h"

#include <cstring>
#include <set>
#include <sstream>

#include "base/cpu_cores.h"
#include "base/digest.h"
#include "base/file.h"
#include "base/json.h"
#include "coding/code.h"
#include "protocol/frames.h"
#include "station/certificates.h"
#include "station/enrollment.h"

namespace codedlm::station {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kMaxPort = 65535;
constexpr uint64_t kMaxThreadCount = 256;
constexpr uint64_t kMinMemoryBytes = 1'000'000;
constexpr uint64_t kMaxByteCount = 1'000'000'000'000'000;
constexpr uint64_t kMaxSeconds = uint64_t{366} * 24 * 3600;
constexpr std::string_view kHostRule = "expected a DNS name or an IP address, without a port";
constexpr size_t kMinApiKeyLength = 16;
constexpr size_t kMaxApiKeyLength = 256;

void ReadSeconds(TomlReader& reader, std::string_view key, std::chrono::seconds& value) {
  value = std::chrono::seconds(reader.FindInteger(key, 1, kMaxSeconds).value_or(value.count()));
}

fs::path ReadPathWithDefault(TomlReader& reader, std::string_view key, const fs::path& config_path,
                             std::string_view default_name) {
  fs::path path = fs::absolute(config_path).parent_path() / default_name;
  reader.ReadPath(key, path);
  return path;
}

// Reads the keys that coordinators and devices share.
// `table` must be the valid content of the file `path`. The digest depends neither on the version
// of toml++ nor on BoardDirectory::RelocateConfig.
uint64_t ComputeDeviceConfigDigest(toml::table table, const fs::path& path) {
  const fs::path directory =
      (fs::path(table["data_directory"].value_or("")) / "").lexically_normal().parent_path();
  const fs::path board_data_directory = path.parent_path().parent_path() / "data";
  if (directory.parent_path() == kPackagedStateDirectory ||
      directory.parent_path() == board_data_directory.lexically_normal()) {
    table.insert_or_assign("data_directory",
                           (kPackagedStateDirectory / directory.filename()).string());
  }
  std::ostringstream stream;
  stream << toml::json_formatter(table);
  const std::string text = FormatJson(Json::parse(stream.str(), nullptr, false));
  uint64_t value = 0;
  std::memcpy(&value, ComputeDigest(ViewBytes(text)).data(), sizeof(value));
  return value;
}

template <typename Config>
void ReadNodeKeys(TomlReader& reader, const fs::path& path, Config& config) {
  reader.ReadPath("data_directory", config.data_directory, Presence::kRequired);
  net::TlsCredentials& credentials = config.credentials;
  credentials.certificate_file =
      ReadPathWithDefault(reader, "certificate_file", path, kCertificateFileName);
  credentials.key_file = ReadPathWithDefault(reader, "key_file", path, kKeyFileName);
  credentials.coordinator_ca_file =
      ReadPathWithDefault(reader, "coordinator_ca_file", path, kCoordinatorCaFileName);
  config.thread_count = static_cast<uint32_t>(SelectBigCores(ListAllowedCores()).size());
  reader.ReadInteger("thread_count", config.thread_count, 1, kMaxThreadCount);
  reader.ReadInteger("busy_poll_microseconds", config.busy_poll_microseconds, 0, 1'000'000);
  reader.ReadInteger("memory_bytes", config.memory_bytes, kMinMemoryBytes, kMaxByteCount);
}

// Checks that the certificate names this node and, for a coordinator, its host.
void CheckCertificate(TomlReader& reader, const fs::path& certificate_file, net::NodeRole role,
                      uint32_t id, const std::string& host) {
  const auto certificate = ReadCertificate(certificate_file);
  if (!certificate.IsOk()) {
    return reader.RejectValue("certificate_file", certificate.GetStatus().GetMessage());
  }
  const std::optional<PeerIdentity> identity = net::ReadPeerIdentity(**certificate, role);
  if (!identity || identity->index != id) {
    reader.RejectValue(
        "id", fmt::format("{} is the certificate of another node", certificate_file.string()));
  } else if (!host.empty() && !ListsHost(**certificate, host)) {
    reader.RejectValue("id", fmt::format("{} does not list this node's host {}; run codedlm enroll",
                                         certificate_file.string(), host));
  }
}

void ReadListenerKeys(TomlReader& reader, CoordinatorConfig& config) {
  reader.ReadString("listen_address", config.listen_address);
  if (!net::IsIpAddress(config.listen_address)) {
    reader.RejectValue("listen_address", "expected an IP address");
  }
  config.use_https = !net::IsLoopbackHost(config.listen_address);
  reader.ReadBoolean("use_multicast", config.use_multicast);
  reader.ReadBoolean("use_relays", config.use_relays);
  reader.ReadBoolean("use_https", config.use_https);
  reader.ReadPath("https_certificate_file", config.https_certificate_file);
  reader.ReadPath("https_key_file", config.https_key_file);
  if (config.https_certificate_file.empty() != config.https_key_file.empty()) {
    reader.RejectValue(config.https_key_file.empty() ? "https_certificate_file" : "https_key_file",
                       "https_certificate_file and https_key_file must be set together");
  } else if (config.https_key_file.empty()) {
    config.https_certificate_file = config.credentials.certificate_file;
    config.https_key_file = config.credentials.key_file;
  }
}

void ReadLimitKeys(TomlReader& reader, CoordinatorConfig& config) {
  reader.ReadInteger("device_memory_bytes", config.device_memory_bytes, kMinMemoryBytes,
                     kMaxByteCount);
  config.resident_cache_bytes = reader.FindInteger("resident_cache_bytes", 0, kMaxByteCount);
  reader.ReadInteger("repair_bytes_per_second", config.repair_bytes_per_second, 1, kMaxByteCount);
  reader.ReadInteger("disk_cache_bytes", config.disk_cache_bytes, 0, kMaxByteCount);
  reader.ReadInteger("disk_cache_write_bytes_per_day", config.disk_cache_write_bytes_per_day, 0,
                     kMaxByteCount);
  reader.ReadInteger("min_jobs_per_owner", config.min_jobs_per_owner, 1, 1024);
  reader.ReadInteger("max_jobs_per_owner", config.max_jobs_per_owner, 1, 1024);
  reader.ReadInteger("max_queued_requests", config.max_queued_requests, 1, 100'000);
  ReadSeconds(reader, "refusal_timeout_seconds", config.refusal_timeout);
  ReadSeconds(reader, "request_retention_seconds", config.request_retention);
  ReadSeconds(reader, "board_failure_timeout_seconds", config.board_failure_timeout);
}

void ReadAuditMode(TomlReader& reader, CoordinatorConfig& config) {
  constexpr std::array<std::string_view, 3> kNames = {"off", "idle", "required"};  // By AuditMode.
  std::string name(kNames[static_cast<size_t>(config.audit)]);
  reader.ReadString("audit", name);
  const auto* position = std::ranges::find(kNames, name);
  if (position == kNames.end())
    return reader.RejectValue("audit", "expected 'idle', 'required' or 'off'");
  config.audit = static_cast<AuditMode>(position - kNames.begin());
  if (config.audit == AuditMode::kRequired && config.coordinators.size() < 2)
    reader.RejectValue("audit", "an audit needs at least 2 coordinators");
}

// Configurations of the first release may name these tuning keys, which have no effect now.
constexpr std::array kRemovedCoordinatorKeys = {
    "max_lane_count",          "min_lane_row_count",     "max_mixed_prefill_row_count",
    "spare_share_count",       "min_digest_value_count", "min_split_weight_count",
    "prefill_rows_per_prompt", "max_pass_row_count"};
constexpr std::array kRemovedDeviceKeys = {"max_merged_row_count", "prefetch_bytes"};

void ReadEtcdExecutable(TomlReader& reader, fs::path& executable) {
  std::string name = executable.string();
  reader.ReadString("etcd_executable", name);
  executable = name;
  if (executable.has_parent_path()) reader.ReadPath("etcd_executable", executable);
}

void ReadStationSecret(TomlReader& reader, const fs::path& file, Digest& secret) {
  const Result<std::string> text = ReadSecretFile(file);
  if (!text.IsOk()) return reader.RejectValue("station_secret_file", text.GetStatus().GetMessage());
  if (const std::optional<Digest> value = ParseHexDigest(*text)) {
    secret = *value;
  } else {
    reader.RejectValue("station_secret_file",
                       fmt::format("{} must hold 64 hexadecimal digits", file.string()));
  }
}

void ReadApiKey(TomlReader& reader, const fs::path& file, std::string& api_key) {
  const Result<std::string> text = ReadSecretFile(file);
  if (!text.IsOk()) return reader.RejectValue("api_key_file", text.GetStatus().GetMessage());
  api_key = *text;
  if (api_key.size() < kMinApiKeyLength || api_key.size() > kMaxApiKeyLength ||
      !std::ranges::all_of(api_key, [](unsigned char byte) { return std::isgraph(byte) != 0; })) {
    reader.RejectValue("api_key_file",
                       fmt::format("{} must hold {} to {} ASCII characters without spaces",
                                   file.string(), kMinApiKeyLength, kMaxApiKeyLength));
  }
}

}  // namespace

void ReadHost(TomlReader& reader, std::string& host) {
  reader.ReadString("host", host, Presence::kRequired);
  if (!net::IsValidHost(host)) {
    reader.RejectValue("host", kHostRule);
  }
}

void ReadVersion(TomlReader& reader) {
  reader.FindInteger("version", kConfigVersion, kConfigVersion, Presence::kRequired);
}

std::vector<CoordinatorAddress> ReadCoordinatorAddresses(TomlReader& reader) {
  std::vector<CoordinatorAddress> addresses;
  std::set<std::string> endpoints;
  reader.ReadTableArray("coordinators", kMaxCoordinatorCount, [&](TomlReader& element) {
    CoordinatorAddress& address = addresses.emplace_back();
    ReadHost(element, address.host);
    element.ReadString("fleet_host", address.fleet_host);
    if (!address.fleet_host.empty() && !net::IsValidHost(address.fleet_host)) {
      element.RejectValue("fleet_host", kHostRule);
    }
    element.ReadInteger("fleet_port", address.fleet_port, 1, kMaxPort);
    for (const PortKey& key : kPortKeys) {
      element.ReadInteger(key.name, address.*key.member, 1, kMaxPort);
      const std::string endpoint = net::FormatEndpoint({address.host, address.*key.member});
      if (!endpoints.insert(endpoint).second) {
        element.RejectValue(key.name, fmt::format("{} is used twice", endpoint));
      }
    }
  });
  return addresses;
}

void ReadCodeParameters(TomlReader& reader, uint32_t& device_count, uint32_t& data_shard_count,
                        uint32_t& max_faulty_count) {
  reader.ReadInteger("device_count", device_count, 1, coding::kMaxDeviceCount);
  reader.ReadInteger("data_shard_count", data_shard_count, 1, coding::kMaxDeviceCount);
  reader.ReadInteger("max_faulty_count", max_faulty_count, 0, coding::kMaxDeviceCount);
  const Result<coding::Code> code =
      coding::Code::Create(device_count, data_shard_count, max_faulty_count);
  if (!code.IsOk()) reader.RejectValue("device_count", code.GetStatus().GetMessage());
}

Result<std::string> ReadSecretFile(const fs::path& path) {
  CODEDLM_ASSIGN_OR_RETURN(const Bytes content, ReadFile(path));
  constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
  constexpr std::string_view kWhiteSpace = " \t\r\n";
  std::string_view text = ViewText(content);
  if (text.starts_with(kByteOrderMark)) text.remove_prefix(kByteOrderMark.size());
  text.remove_prefix(std::min(text.size(), text.find_first_not_of(kWhiteSpace)));
  return std::string(text.substr(0, text.find_last_not_of(kWhiteSpace) + 1));
}

Result<CoordinatorConfig> ParseCoordinatorConfig(const toml::table& table, const fs::path& path,
                                                 FileAccess access) {
  TomlReader reader(table, path);
  CoordinatorConfig config;
  config.directory = fs::absolute(path).parent_path();
  ReadVersion(reader);
  reader.ReadInteger("id", config.id, 0, kMaxCoordinatorCount - 1, Presence::kRequired);
  reader.ReadPath("model_directory", config.model_directory, Presence::kRequired);
  ReadNodeKeys(reader, path, config);
  config.credentials.device_ca_file =
      ReadPathWithDefault(reader, "device_ca_file", path, kDeviceCaFileName);
  const fs::path secret_file =
      ReadPathWithDefault(reader, "station_secret_file", path, kStationSecretFileName);
  const fs::path api_key_file = ReadPathWithDefault(reader, "api_key_file", path, kApiKeyFileName);
  ReadListenerKeys(reader, config);
  reader.ReadString("system_prompt", config.system_prompt);
  reader.ReadStringArray("shared_prefixes", 16, config.shared_prefixes);
  reader.ReadString("request_defaults", config.request_defaults);
  reader.ReadString("notice", config.notice);
  ReadCodeParameters(reader, config.device_count, config.data_shard_count, config.max_faulty_count);
  ReadLimitKeys(reader, config);
  reader.ReadInteger("link_mbit_per_s", config.link_mbit_per_s, 0, 1'000'000);
  for (const char* key : kRemovedCoordinatorKeys) reader.IgnoreKey(key);
  ReadEtcdExecutable(reader, config.etcd_executable);
  config.cooperative_key_file =
      ReadPathWithDefault(reader, "cooperative_key_file", path, kCooperativeKeyFileName);
  config.registry_file = ReadPathWithDefault(reader, "registry_file", path, kRegistryFileName);
  reader.ReadPath("fleet_file", config.fleet_file);
  reader.ReadInteger("min_local_job_count", config.min_local_job_count, 0, 1024);
  reader.ReadInteger("max_hosting_job_count", config.max_hosting_job_count, 0, 1024);
  reader.ReadBoolean("keep_prompts_local", config.keep_prompts_local);
  config.coordinators = ReadCoordinatorAddresses(reader);
  ReadAuditMode(reader, config);
  if (config.id >= config.coordinators.size()) {
    reader.RejectValue("id", fmt::format("expected a value below {}, the number of coordinators",
                                         config.coordinators.size()));
  }
  CODEDLM_RETURN_IF_ERROR(reader.FinishReading());
  if (access == FileAccess::kReadCredentials) {
    CheckCertificate(reader, config.credentials.certificate_file, net::NodeRole::kCoordinator,
                     config.id, config.GetOwnAddress().host);
    config.has_https_chain = fs::exists(config.directory / kHttpsChainFileName);
    if (const fs::path spec_file = config.directory / kSpecFileName; fs::exists(spec_file)) {
      CODEDLM_ASSIGN_OR_RETURN(const toml::table spec, ReadTomlFile(spec_file));
      config.shared_board_count = spec["shared_board_count"].value_or(0U);
    }
    ReadStationSecret(reader, secret_file, config.station_secret);
    ReadApiKey(reader, api_key_file, config.api_key);
    CODEDLM_RETURN_IF_ERROR(reader.FinishReading());
  }
  return config;
}

Result<DeviceConfig> ParseDeviceConfig(const toml::table& table, const fs::path& path,
                                       FileAccess access) {
  TomlReader reader(table, path);
  DeviceConfig config;
  ReadVersion(reader);
  reader.ReadInteger("id", config.id, 0, coding::kMaxDeviceCount - 1, Presence::kRequired);
  for (const char* key : kRemovedDeviceKeys) reader.IgnoreKey(key);
  ReadNodeKeys(reader, path, config);
  reader.ReadTableArray("coordinators", kMaxCoordinatorCount, [&](TomlReader& element) {
    net::Endpoint endpoint{.port = CoordinatorAddress().device_port};
    ReadHost(element, endpoint.host);
    element.ReadInteger("device_port", endpoint.port, 1, kMaxPort);
    config.coordinators.push_back(endpoint);
  });
  CODEDLM_RETURN_IF_ERROR(reader.FinishReading());
  config.config_digest = ComputeDeviceConfigDigest(table, path);
  if (access == FileAccess::kReadCredentials) {
    CheckCertificate(reader, config.credentials.certificate_file, net::NodeRole::kDevice, config.id,
                     "");
    CODEDLM_RETURN_IF_ERROR(reader.FinishReading());
  }
  return config;
}

}  // namespace codedlm::station
