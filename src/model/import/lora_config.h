#pragma once

#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/status.h"
#include "text/split_pattern.h"

namespace codedlm::model {

// A number of adapter_config.json, with its exceptions for single modules.
struct LoraSetting {
  // Returns the value of the first pattern that matches `module`, or else `default_value`.
  Result<double> GetValue(const std::string& module) const;

  double default_value = 0;
  std::vector<std::pair<text::SplitPattern, double>> patterns;
};

struct LoraConfig {
  LoraSetting rank;
  LoraSetting alpha;
  bool is_rank_stabilized = false;  // The scale is alpha / sqrt(rank), and not alpha / rank.
};

// Parses PEFT's adapter_config.json. A key that is set, and is neither implemented nor known to
// leave the merged weights unchanged, is an error that names it.
Result<LoraConfig> ParseLoraConfig(std::string_view text);

}  // namespace codedlm::model
