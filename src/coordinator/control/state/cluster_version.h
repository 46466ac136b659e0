#pragma once

#include <cstdint>

namespace codedlm::coordinator {

// The cluster version selects the behavior and the kinds of record that the coordinators may use.
// It is stored once, and only increases. docs/design/upgrades.md describes the protocol.

// Of a store without a ClusterVersionRecord. It takes no write before its migration.
inline constexpr uint32_t kClusterVersion4 = 4;
inline constexpr uint32_t kClusterVersion5 = 5;  // Coordinators of release 0.5.0 may be running.
inline constexpr uint32_t kClusterVersion6 = 6;
// This program raises the store to this version, and refuses a store of a higher one.
inline constexpr uint32_t kMaxClusterVersion = kClusterVersion6;

// Ends the reason of a coordinator whose program is too old for the store. Later releases read it.
inline constexpr const char* kUpgradeAdvice = "upgrade this coordinator";

struct ClusterVersionRecord {
  bool IsMigrating() const { return version < target_version; }
  bool operator==(const ClusterVersionRecord&) const = default;

  uint32_t version = kClusterVersion4;  // All its migrations are complete.
  // No program with a lower kMaxClusterVersion loads the store.
  uint32_t target_version = kClusterVersion4;
  uint32_t migration_count = 0;  // The complete ones, over all versions.
};

}  // namespace codedlm::coordinator
