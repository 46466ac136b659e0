#pragma once

#include <cstdint>
#include <functional>
#include <string>

namespace codedlm::coordinator {

struct NodeKey {
  bool operator==(const NodeKey&) const = default;

  bool is_coordinator = false;
  uint32_t id = 0;
};

// The store's record of one node, which outlasts the node's disk. A node without one has the
// defaults.
struct NodeRecord {
  bool operator==(const NodeRecord&) const = default;

  // The highest generation of a certificate that has been reported. It revokes nothing.
  uint32_t issued_generation = 0;
  // A coordinator's n and k when it last had the store; 0 if unknown.
  uint32_t device_count = 0;
  uint32_t data_shard_count = 0;
  // A coordinator's latest HTTPS renewal as PEM, and the hex SHA-256 of the chain that it renews.
  std::string renewed_https_chain;
  std::string installed_chain_digest;
  uint32_t renewal_count = 0;  // Orders the renewals of one installed chain.
  // Of a coordinator's own SpecRecord, and ComputeConfigDigest of the files that it runs.
  std::string spec_revision;
  std::string config_digest;
};

// Must be idempotent: it is applied to the latest record until it changes nothing.
using NodeRecordUpdate = std::function<void(NodeRecord&)>;

}  // namespace codedlm::coordinator
