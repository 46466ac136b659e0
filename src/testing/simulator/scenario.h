#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "coding/code.h"
#include "coordinator/engine/engine.h"
#include "station/defaults/config_defaults.h"
#include "testing/fakes/simulated_network.h"
#include "testing/fakes/simulated_store.h"
#include "testing/faulty_coordinator/miscomputation.h"
#include "testing/faulty_device/fault_config.h"

// Everything that one seed decides before the simulation starts.

namespace codedlm::testing {

inline constexpr uint32_t kSimulatedCoordinatorCount = 3;
// Computation takes no virtual time, so a prefill is much faster than on real boards.
inline constexpr Duration kSimulatedPrefillTokenTime = std::chrono::milliseconds(15);

// The kind of faults, which determines what must hold besides safety and recovery.
enum class Profile {
  // At most f liars and n - k - 2f absent devices, and nothing else. No answer may stall.
  kDeviceFaults,
  // As above, with one faulty coordinator at a time and a lossy network. Every request completes.
  kWithinBudget,
  // Any number of any faults.
  kBeyondBudget,
  // More than f colluders, which answer first.
  kCollusion,
  // More than f colluders lie in repair traffic while other devices reboot.
  kRepairCollusion,
  // Fewer than a quorum of devices are correct for a long time. Every request must end.
  kLongOutage,
  // One coordinator is slow or partly connected, and nothing else. No client waits long.
  kSickCoordinator,
  // Boards die for good or miscompute once, beside up to f liars, a faulty coordinator or a power
  // cut. Every request completes without an operator.
  kAttrition,
};
// Without the last two, which have their own ranges of seeds.
inline constexpr uint32_t kProfileCount = 6;

constexpr bool IsWithinBudget(Profile profile) {
  return profile <= Profile::kWithinBudget || profile >= Profile::kSickCoordinator;
}

enum class FaultKind {
  // On coordinators or devices.
  kPause,
  kKill,
  kPowerLoss,  // Unlike a kill, it does not close connections.
  kPartition,
  kBlockOutgoing,
  kBlockIncoming,
  kResetConnections,
  // On devices. The first three also kill the process.
  kWipeDisk,
  kDamageDisk,
  kReplaceBoard,
  kFillDisk,
  kThrottle,
  kLie,
  kGlitch,  // The targets lie one after the other, each until it is accused.
  // On coordinators.
  kFlipBit,
  kDamageCode,
  kPauseStoreMember,
  kSlowPort,
  // On the disk cache of any node, which keeps running.
  kDamageCacheFiles,
  kRestoreOldCacheFiles,  // At its end, the files of its start return.
  kReadOnlyCache,
  kFullCache,
  kSlowCache,
};

// Nodes 0 to 2 are the coordinators; the devices follow by slot. Bit i stands for node i.
using NodeMask = uint64_t;
constexpr NodeId GetDeviceNode(uint32_t slot) { return kSimulatedCoordinatorCount + slot; }

struct Fault {
  Duration start_time{};
  std::optional<Duration> duration;  // Without one, the fault lasts until the final healing.
  FaultKind kind = FaultKind::kPause;
  NodeMask targets = 0;
  NodeMask peers = 0;     // For the network faults.
  FaultConfig config;     // For kThrottle, kLie and kGlitch.
  Duration port_delay{};  // For kSlowPort, and the latency of kSlowCache.
};

enum class ClientKind {
  kNormal,
  kDisconnectResume,
  kCancel,
  kDuplicateSubmit,
  // The coordinator that acknowledges the request loses power in that instant.
  kCrashOnAcknowledgement,
};

struct PlannedRequest {
  Duration submit_time{};
  ClientKind client = ClientKind::kNormal;
  uint32_t user_index = 0;
  // The prompt starts with the prompt and the answer of this earlier request.
  std::optional<size_t> followed_index;
  std::vector<TokenId> prompt;
  uint32_t max_token_count = 0;
  std::vector<TokenId> stop_token_ids;
  sampling::SamplingParameters sampling;
};

// What a technician does about the coordinator that miscomputes.
struct CoordinatorRepair {
  // Otherwise the cause is removed, and the coordinator restarts and is released.
  bool replaces_board = false;
  bool awaits_quarantine = true;  // Only a replacement can precede the detection.
  Duration delay{};               // From the quarantine, or else from the start.
  Duration overlap{};             // A replaced board runs for this long after the approval.
  // If positive, the delay starts with a power cut of that coordinator and of the next one, whose
  // store member then starts this much later.
  Duration peer_store_delay{};
};

// With this many blocks, no request of a scenario waits for memory.
inline constexpr uint32_t kAmpleBlockCount = 1000;

struct Scenario {
  // Whether a request may have to wait for another one to end.
  bool CanQueue() const {
    return max_jobs_per_owner < requests.size() || device_block_count < kAmpleBlockCount;
  }

  uint64_t seed = 0;
  Profile profile = Profile::kDeviceFaults;
  coding::Code code;
  uint32_t weight_bits = 4;
  uint32_t arithmetic_version = 1;               // From 2 on, with a narrow cache.
  std::optional<uint32_t> resident_block_count;  // Unlimited if empty.
  // If set, metadata and open blocks compete with the resident blocks, so sketches are trimmed.
  bool has_shared_cache_memory = false;
  uint32_t device_block_count = 0;  // What a device's memory holds.
  uint32_t max_jobs_per_owner = 0;
  Duration refusal_timeout = std::chrono::seconds(12);
  // Under Profile::kSickCoordinator, it replaces PromiseChecker::kMaxClientTokenGap.
  std::optional<Duration> max_client_token_gap;
  coordinator::EngineTuning tuning;
  Duration max_task_delay{};
  NetworkOptions network;
  SimulatedStoreOptions store;
  std::vector<PlannedRequest> requests;
  std::vector<TokenId> shared_prefix;  // All users share its cache.
  std::vector<Fault> faults;
  // Without one, no board is absent for long enough to cause a re-encoding.
  std::optional<Duration> board_failure_timeout;
  std::optional<disk_cache::Limits> disk_cache_limits;  // Without them, no node has a disk cache.
  uint32_t spare_count = 0;
  bool is_last_spare_secured = false;
  station::AuditMode audit_mode = station::AuditMode::kOff;
  // Of one coordinator, from its start on. Only `repair` ends it.
  std::optional<Miscomputation> miscomputation;
  uint32_t miscomputing_id = 0;
  std::optional<CoordinatorRepair> repair;
  bool has_system_prompt = false;  // Idle coordinators then compute `shared_prefix`.
};

// From this seed until the next range, a scenario is one of that range with a system prompt, and
// with a coordinator that miscomputes until it is repaired or replaced.
inline constexpr uint64_t kFirstRepairSeed = 3'000'000'000;
// From this seed until the next range, answers are audited, and three in four scenarios have a
// coordinator that miscomputes.
inline constexpr uint64_t kFirstAuditSeed = 4'000'000'000;
// From this seed until kFirstBitFlipSeed, the profile is kSickCoordinator.
inline constexpr uint64_t kFirstSickCoordinatorSeed = 5'000'000'000;
// From this seed on, a scenario also has bit flips in the coordinators' memory.
inline constexpr uint64_t kFirstBitFlipSeed = 6'000'000'000;
// From this seed on, it also has damage to their code.
inline constexpr uint64_t kFirstCodeDamageSeed = 7'000'000'000;
// From this seed on, boards also fail for good, and only some scenarios have those two faults.
// Every seventh has the profile kAttrition.
inline constexpr uint64_t kFirstAttritionSeed = 8'000'000'000;
// From this seed on, a scenario is one of the above with disk caches, their faults and power cuts.
inline constexpr uint64_t kFirstDiskCacheSeed = 20'000'000'000;
// From this seed on, a scenario is one of the above with a model of arithmetic version 3.
inline constexpr uint64_t kFirstLayerDescriptionSeed = 40'000'000'000;

// The profile of any other seed is `seed` modulo kProfileCount.
Scenario GenerateScenario(uint64_t seed);

std::string_view GetProfileName(Profile profile);
// Returns several lines, for reading a failure.
std::string DescribeScenario(const Scenario& scenario);

}  // namespace codedlm::testing
