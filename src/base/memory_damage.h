#pragma once

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <string_view>

namespace codedlm {

// The kinds of long-lived coordinator state that have an integrity check.
enum class DamageKind : uint8_t {
  kResidentBlock,
  kOpenBlock,
  kBlockMetadata,  // Scales and sketches.
  kStandbyState,
  kJob,  // A token list or the parameters of a job.
  kLogMirror,
  kModelParameters,  // Embeddings, row scales and norm weights.
  kCheckKeys,        // Freivalds keys and cache keys.
  kEncodedShare,     // A weight shard or a block share that is being encoded or sent.
  kRoundState,       // The retained result or shares of a round.
};

// The names in status and metrics, indexed by DamageKind.
inline constexpr std::array<std::string_view, 10> kDamageKindNames = {
    "resident_block", "open_block",       "block_metadata", "standby_state", "job",
    "log_mirror",     "model_parameters", "check_keys",     "encoded_share", "round_state"};

using DamageCounts = std::array<uint64_t, kDamageKindNames.size()>;  // Indexed by DamageKind.

// Counts the failed integrity checks of one coordinator. Thread-safe.
class DamageCounter {
 public:
  // Counts and logs one damaged item. `description` names the item and its repair.
  void ReportDamage(DamageKind kind, std::string_view description);

  DamageCounts GetCounts() const;
  uint64_t GetTotalCount() const;

 private:
  std::array<std::atomic<uint64_t>, kDamageKindNames.size()> counts_{};
};

}  // namespace codedlm
