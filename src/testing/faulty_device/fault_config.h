#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string_view>

#include "base/status.h"
#include "coding/code.h"

// The content of fault.json. Each member has the name of its key;
// docs/development/fault-injection.md describes them.

namespace codedlm::testing {

enum class LieMode {
  kNone,
  kRandomInRange,
  kOffByOne,
  kHighBitFlip,
  kZeroSum,
  kReplayPrevious,
  kSwapRows,
  kMalformedMessage,
  kAlternativeCodeword,
  kWithholdShare,
  kWrongDigest,
};

enum class LieScope { kAll, kPrefill, kDecode, kAttention, kOutputProjection, kRebuild };

struct LieConfig {
  LieMode mode = LieMode::kNone;
  LieScope scope = LieScope::kAll;
  double probability = 1;
  uint64_t seed = 0;
  bool respond_first = false;
  coding::SlotMask colluders = 0;
};

struct ThrottleConfig {
  double stall_probability = 0;
  double stall_min_ms = 50;
  double stall_max_ms = 500;
  double cpu_fraction = 1;
  std::optional<double> link_mbit_per_s;
  double packet_loss_fraction = 0;
  uint64_t seed = 0;
};

struct FaultConfig {
  LieConfig lie;
  ThrottleConfig throttle;
};

std::string_view GetLieModeName(LieMode mode);
std::string_view GetLieScopeName(LieScope scope);

// An error names the key and its value. Unknown keys are errors.
Result<FaultConfig> ParseFaultConfig(std::string_view text);
// A missing file means no faults.
Result<FaultConfig> LoadFaultConfig(const std::filesystem::path& path);

}  // namespace codedlm::testing
