#pragma once

#include <chrono>
#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

#include "base/digest.h"
#include "net/tls_context.h"

namespace codedlm::store {

struct EtcdAddress {
  std::string host;  // An IP address or a name.
  uint16_t client_port = 0;
  uint16_t peer_port = 0;
};

struct EtcdOptions {
  uint32_t coordinator_id = 0;
  std::vector<EtcdAddress> coordinators;  // By id; all of them, including those that do not vote.
  std::string listen_address;             // An IP address of this host, or 0.0.0.0.
  net::TlsCredentials credentials;
  std::filesystem::path directory;  // Used by the store only; created if missing.
  std::string executable = "etcd";  // Looked up in PATH.
  uint32_t minor_version = 0;       // Of `executable`. EtcdStore::Create sets it.
  std::chrono::milliseconds election_timeout{500};
  // All voters together start after this time even if too few devices have confirmed their disks.
  std::chrono::milliseconds witness_timeout{20000};
  // A member that neither follows a live leader nor makes progress for this long is stopped.
  // After the same time, lagging voters stop waiting for a marker that only one peer has.
  std::chrono::milliseconds stuck_timeout{60000};
  // This often, the revisions that are older than this are compacted.
  std::chrono::milliseconds history_retention{60000};
  // New requests are refused while most voters have less free disk space than this.
  uint64_t reserved_disk_bytes = uint64_t{256} << 20;
  // etcd stops all writes at this size, so new requests are refused at half of it.
  uint64_t database_quota_bytes = uint64_t{1} << 30;

  // The code's n, k and f, which determine the witness quorums.
  uint32_t device_count = 0;
  uint32_t data_shard_count = 0;
  uint32_t max_faulty_count = 0;
  // Shared by all coordinators and unknown to devices; authenticates witness records.
  Digest station_secret{};
};

}  // namespace codedlm::store
