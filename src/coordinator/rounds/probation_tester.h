#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "coding/freivalds.h"
#include "coordinator/rounds/device_pool.h"

namespace codedlm::coordinator {

// Gives the pool's testable devices a known-answer test: one background round with a random input
// for each weight matrix, so that a damaged shard fails it too. The weight keys give the expected
// fingerprint of each share. The result goes to DevicePool::SetTestPassed, and is never evidence.
class ProbationTester final : private DeviceObserver {
 public:
  ProbationTester(DevicePool& devices, model::ModelConfig config, coding::WeightKeys keys);

 private:
  struct Test {
    uint64_t round_id = 0;  // 0 between two tests.
    uint32_t matrix_index = 0;
    std::vector<int8_t> input;
    uint64_t deadline_tick = 0;  // Of the round, or else of the delay before the next test.
    uint64_t retry_ticks = 0;
  };

  void OnPingsSent() override;
  void OnExcludedDeviceReply(uint32_t slot, uint64_t round_id, const SharedBytes& payload) override;

  void SendRound(uint32_t slot, uint32_t matrix_index);
  bool IsShareCorrect(uint32_t slot, const SharedBytes& payload) const;
  void FinishTest(uint32_t slot, bool has_passed);

  DevicePool& devices_;
  const model::ModelConfig config_;
  const coding::WeightKeys keys_;
  std::vector<Test> tests_;  // By slot.
  uint64_t next_round_id_;
};

}  // namespace codedlm::coordinator
