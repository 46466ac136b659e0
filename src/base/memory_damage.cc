#include "base/memory_damage.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <numeric>

namespace codedlm {

void DamageCounter::ReportDamage(DamageKind kind, std::string_view description) {
  const auto index = static_cast<size_t>(kind);
  ++counts_[index];
  spdlog::error("memory damage ({}): {}", kDamageKindNames[index], description);
}

DamageCounts DamageCounter::GetCounts() const {
  DamageCounts counts;
  std::ranges::copy(counts_, counts.begin());
  return counts;
}

uint64_t DamageCounter::GetTotalCount() const {
  return std::accumulate(counts_.begin(), counts_.end(), uint64_t{0});
}

}  // namespace codedlm
