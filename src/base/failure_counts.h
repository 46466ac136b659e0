#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <span>
#include <vector>

namespace codedlm {

// How often each coordinator of a station is known to have failed a self-check or, as a suspect, an
// audit, and what the audit ledger says about its cache data. Counts never decrease. Until the
// first call of ApplyLedger, no data is valid. Thread-safe.
class FailureCounts {
 public:
  static constexpr uint32_t kMaxCoordinatorCount = 32;
  // An epoch identifies one board in a coordinator's role, between two purges or releases. It comes
  // only from the store. Data is valid only if it has the current epoch of each of its producers.
  static constexpr uint64_t kNoEpoch = 0;  // Never valid.
  static constexpr uint64_t kInitialEpoch = 1;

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

  // `epochs` is by coordinator id. Bit i of `distrusted_mask` means that no cache data is taken
  // from coordinator i, whoever has produced it.
  void ApplyLedger(std::span<const uint64_t> epochs, uint32_t distrusted_mask) {
    // The mask is first, so that no peer's data replaces the revoked data.
    distrusted_mask_ = distrusted_mask;
    for (size_t id = 0; id < epochs.size(); ++id) epochs_.at(id) = epochs[id];
    has_ledger_ = true;
  }
  bool HasLedger() const { return has_ledger_; }
  uint64_t GetEpoch(uint32_t coordinator_id) const { return epochs_.at(coordinator_id); }
  bool IsDistrusted(uint32_t coordinator_id) const {
    return (distrusted_mask_ >> coordinator_id & 1) != 0;
  }

 private:
  std::atomic<uint32_t> distrusted_mask_ = UINT32_MAX;
  std::atomic<bool> has_ledger_ = false;
  std::array<std::atomic<uint64_t>, kMaxCoordinatorCount> epochs_{};
  std::array<std::atomic<uint32_t>, kMaxCoordinatorCount> counts_{};
};

}  // namespace codedlm
