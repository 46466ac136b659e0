#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <vector>

namespace codedlm {

// How often each coordinator of a station is known to have failed a self-check or, as a suspect, an
// audit. Counts never decrease. Thread-safe.
class FailureCounts {
 public:
  static constexpr uint32_t kMaxCoordinatorCount = 32;

  uint32_t GetCount(uint32_t coordinator_id) const { return counts_.at(coordinator_id); }

  // Sets the coordinator's count to `count`, unless it is higher already.
  void RaiseCount(uint32_t coordinator_id, uint32_t count) {
    std::atomic<uint32_t>& known_count = counts_.at(coordinator_id);
    uint32_t expected = known_count;
    while (expected < count && !known_count.compare_exchange_weak(expected, count)) {
    }
  }

  // Returns the counts by coordinator id, without trailing zeros.
  std::vector<uint32_t> ListCounts() const {
    std::vector<uint32_t> counts(counts_.begin(), counts_.end());
    while (!counts.empty() && counts.back() == 0) counts.pop_back();
    return counts;
  }

  // Bit i of `mask` means that no cache data is taken from coordinator i.
  void SetDistrustedMask(uint32_t mask) { distrusted_mask_ = mask; }
  bool IsDistrusted(uint32_t coordinator_id) const {
    return (distrusted_mask_ >> coordinator_id & 1) != 0;
  }

 private:
  std::atomic<uint32_t> distrusted_mask_ = 0;
  std::array<std::atomic<uint32_t>, kMaxCoordinatorCount> counts_{};
};

}  // namespace codedlm
