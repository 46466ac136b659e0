#pragma once

#include <chrono>
#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/digest.h"
#include "base/status.h"
#include "net/endpoint.h"
#include "net/tls_context.h"
#include "station/defaults/config_defaults.h"

namespace codedlm::station {

// Node configuration. docs/reference/configuration.md describes the files. Each member has the name
// of its TOML key, with "_seconds" appended for a duration. Loaded paths are absolute.

inline constexpr uint32_t kConfigVersion = 1;
inline constexpr uint32_t kMaxCoordinatorCount = 16;
inline constexpr uint64_t kDefaultMemoryBytes = 3'500'000'000;

// How the other nodes and the clients reach one coordinator.
struct CoordinatorAddress {
  std::string host;  // A DNS name or an IP address, which the coordinator's certificate lists.
  uint16_t api_port = 8443;
  uint16_t device_port = 7401;
  uint16_t control_port = 7402;  // Heartbeats between coordinators.
  uint16_t cache_port = 7403;    // Cache state for standbys.
  uint16_t etcd_client_port = 7404;
  uint16_t etcd_peer_port = 7405;
  // For the other stations of a cooperative. An empty fleet_host stands for `host`.
  std::string fleet_host;
  uint16_t fleet_port = 7406;
  bool operator==(const CoordinatorAddress&) const = default;
};

struct CoordinatorConfig {
  uint32_t id = 0;                               // This node's index in `coordinators`.
  std::vector<CoordinatorAddress> coordinators;  // By id; the same on every coordinator.
  std::string listen_address = "0.0.0.0";        // The IP address that all six ports bind.
  std::filesystem::path directory;  // Not a key: the directory of the configuration file.
  std::filesystem::path model_directory;
  std::filesystem::path data_directory;  // May not exist yet. Holds no credentials.

  net::TlsCredentials credentials;
  Digest station_secret{};  // From station_secret_file; the same on every coordinator.
  std::string api_key;      // From api_key_file: the initial, administrative key.
  // The default is false if listen_address is a loopback address, and true otherwise.
  bool use_https = true;
  // The defaults are the files in `credentials`.
  std::filesystem::path https_certificate_file;
  std::filesystem::path https_key_file;
  bool has_https_chain = false;  // Not a key: whether `directory` has a cooperative's certificate.
  // Whether round requests go by UDP multicast to the devices that can receive it.
  bool use_multicast = true;
  // Whether devices that cannot receive multicast relay round requests to each other.
  bool use_relays = true;
  // The rate of this node's link, to which devices pace their replies; 0 turns pacing off.
  uint32_t link_mbit_per_s = 1000;

  std::string system_prompt;     // Starts the system message of every chat. Empty for none.
  std::string request_defaults;  // A JSON object of values for absent parameters. Empty for none.
  std::vector<std::string> shared_prefixes;  // Starts of prompts whose cache all users share.
  std::string notice;  // Shown to users by the chat page and `codedlm ask`. Empty for none.

  uint32_t device_count = 14;     // n
  uint32_t data_shard_count = 8;  // k
  uint32_t max_faulty_count = 2;  // f
  // Not a key: BoardLayout::shared_board_count, from the station.toml in `directory`.
  uint32_t shared_board_count = 0;

  uint32_t thread_count = 1;  // The default is the number of CPUs that the process may run on.
  uint64_t memory_bytes = kDefaultMemoryBytes;
  // Saves a wake-up per message. Off by default, because it heats a board and starves nodes that
  // share a core; turn it on for a cooled node with a core of its own (journal/transport.md).
  uint32_t busy_poll_microseconds = 0;
  uint64_t device_memory_bytes = kDefaultMemoryBytes;
  std::optional<uint64_t> resident_cache_bytes;  // The default follows from memory_bytes.
  uint64_t repair_bytes_per_second = kDefaultRepairBytesPerSecond;
  // These two apply to each board of the station.
  uint64_t disk_cache_bytes = 2'000'000'000;
  uint64_t disk_cache_write_bytes_per_day = 4'000'000'000;

  uint32_t min_jobs_per_owner = kDefaultMinJobsPerOwner;
  uint32_t max_jobs_per_owner = kDefaultMaxJobsPerOwner;
  uint32_t max_queued_requests = 1000;
  std::chrono::seconds refusal_timeout{120};
  std::chrono::seconds request_retention{24 * 3600};
  std::chrono::seconds board_failure_timeout{600};
  AuditMode audit = AuditMode::kIdle;
  std::filesystem::path etcd_executable = "etcd";  // A name without a slash is searched in PATH.

  // The station belongs to a cooperative if the first of these files exists
  // (docs/guide/cooperative.md).
  std::filesystem::path cooperative_key_file;
  std::filesystem::path registry_file;
  // Peer stations (docs/guide/fleet.md), in addition to those of the cooperative.
  std::filesystem::path fleet_file;
  uint32_t min_local_job_count = kDefaultMinLocalJobCount;
  uint32_t max_hosting_job_count = kDefaultMaxHostingJobCount;
  bool keep_prompts_local = false;  // No peer gets a job, and no client is referred to a peer.

  const CoordinatorAddress& GetOwnAddress() const { return coordinators[id]; }
};

struct DeviceConfig {
  uint32_t id = 0;                          // The slot, which the certificate must name.
  std::vector<net::Endpoint> coordinators;  // By id: each host and device_port.
  std::filesystem::path data_directory;     // May not exist yet. Holds no credentials.
  net::TlsCredentials credentials;
  uint32_t thread_count = 1;  // The default is the number of CPUs that the process may run on.
  uint64_t memory_bytes = kDefaultMemoryBytes;
  uint32_t busy_poll_microseconds = 0;  // As in CoordinatorConfig.
  uint64_t config_digest = 0;           // Of the file's keys and values.
};

// Read and validate a file and the secrets that it names. An error names the file, key and value.
Result<CoordinatorConfig> LoadCoordinatorConfig(const std::filesystem::path& path);
Result<DeviceConfig> LoadDeviceConfig(const std::filesystem::path& path);

}  // namespace codedlm::station
