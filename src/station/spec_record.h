#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/json.h"
#include "base/status.h"

// The versioned specification of a station (docs/design/station-spec.md). The store has the
// authoritative record. The operator's directory and each coordinator have copies.
namespace codedlm::station {

inline constexpr const char* kSpecRecordFileName = "spec.json";
inline constexpr uint32_t kSpecRecordVersion = 1;
inline constexpr size_t kMaxAncestorCount = 256;
inline constexpr size_t kMaxSpecRecordBytes = 1 << 20;
inline constexpr uint32_t kDefaultRolloutTimeoutSeconds = 300;

// What a revision identifies.
struct SpecContent {
  bool operator==(const SpecContent&) const = default;

  std::string station_toml;
  std::string station_name;    // Empty unless the station was renamed in its cooperative.
  std::string api_key_digest;  // The hex SHA-256 of the administrator's key.
};

// The state of a rollout, which only the store has. The default value means that none is running.
// Nodes are named by FormatNodeName, and a board by its first node.
struct RolloutState {
  bool operator==(const RolloutState&) const = default;

  std::string previous_toml;  // What a rollback restores. Empty if no rollback is possible.
  bool is_all_at_once = false;
  bool owns_station_drain = false;
  std::string draining_board;             // Its coordinator hands over its requests.
  uint32_t draining_answer_count = 0;     // Those that still wait on it. A change is progress.
  std::set<std::string> released_boards;  // These may install their files and restart.
  std::set<std::string> serving_nodes;    // Of those boards, at their release.
  std::set<std::string> failing_boards;   // Those that reported an error at their release.
  // The coordinators that hear no board for some node, and otherwise have nothing to wait for.
  std::set<uint32_t> settled_coordinator_ids;
};

struct SpecRecord {
  bool operator==(const SpecRecord&) const = default;
  bool DescendsFrom(const std::string& other_revision) const;  // Also true for its own revision.

  uint32_t generation = 0;
  // The generation, and a digest of the content and of the parent's revision. Two writers that make
  // the same change therefore get the same revision.
  std::string revision;
  SpecContent content;
  std::vector<std::string> ancestor_revisions;  // The latest kMaxAncestorCount, oldest first.
  std::set<std::string> retired_key_digests;    // No later generation may have one of these.
  std::string rollback_reason;                  // Empty unless this generation undoes its parent.
  uint32_t timeout_seconds = kDefaultRolloutTimeoutSeconds;  // For each step of a rollout.
  RolloutState rollout;
  // An update without the store has made this generation, so MergeSpecCopy starts its rollout.
  bool needs_rollout = false;
  // The devices' boards on which this generation's rollout has timed out. Only the store has them.
  std::set<std::string> stalled_boards;
};

std::string FormatKeyDigest(std::string_view api_key);
// Identifies what a coordinator must restart for, which excludes the key.
std::string ComputeConfigDigest(const SpecContent& content);

// Returns the generation after `parent`, which for the first one is a default SpecRecord. A rollout
// of `parent` continues, and keeps its rollback target. Fails with kConflict for a retired key.
Result<SpecRecord> MakeNextSpec(const SpecRecord& parent, SpecContent content);
// Returns the generation that restores `failed.rollout.previous_toml`. It keeps the key.
SpecRecord MakeRollbackSpec(const SpecRecord& failed, std::string reason);
// Returns `current`, unless `candidate` descends from it and has no key that it has retired. Thus a
// copy can advance the store, and an outdated or diverged copy changes nothing. The result has the
// rollout of `current`.
SpecRecord FastForwardSpec(const SpecRecord& current, const SpecRecord& candidate);
// As FastForwardSpec, for the store's record. Starts the rollout that `copy` needs, all at once.
SpecRecord MergeSpecCopy(const SpecRecord& stored, const SpecRecord& copy);

Json FormatSpecRecord(const SpecRecord& record);
Result<SpecRecord> ParseSpecRecord(std::string_view text);
Result<SpecRecord> ReadSpecRecord(const std::filesystem::path& path);
// Returns the content of a copy's file, which omits the rollout.
std::string FormatSpecCopy(SpecRecord record);

// The remaining functions take the directory of a coordinator's configuration file.

// Returns what that directory's files say. `station_toml` is empty without a station.toml.
Result<SpecContent> ReadInstalledContent(const std::filesystem::path& directory);
// Returns the directory's record. Up to version 0.4.0 it has none, and the result is generation 1.
Result<SpecRecord> ReadInstalledSpec(const std::filesystem::path& directory);
// Returns the later of that record and the one of SaveCachedSpec.
Result<SpecRecord> ReadLocalSpec(const std::filesystem::path& directory);
Status SaveCachedSpec(const std::filesystem::path& directory, const SpecRecord& record);
// Holds a coordinator's copies of what the store says, so that they outlast its data directory.
std::filesystem::path GetSpecCacheDirectory(const std::filesystem::path& directory);

}  // namespace codedlm::station
