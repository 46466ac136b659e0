#pragma once

#include <gtest/gtest.h>

#include <array>
#include <optional>

#include "coding/weight_shard.h"
#include "coding/weight_shard_encoder.h"
#include "model/generated_model.h"
#include "testing/device_fixtures/scripted_coordinator.h"
#include "testing/device_fixtures/simulated_device.h"

namespace codedlm::testing {

// One device in slot kSlot of a (14, 8) code, and up to three coordinators.
class DeviceTestFixture : public ::testing::Test {
 protected:
  static constexpr uint32_t kSlot = 9;
  static constexpr NodeId kDeviceNode = 100;

  explicit DeviceTestFixture(const model::ModelConfig& config = model::kMicroModelConfig,
                             uint64_t memory_bytes = 100'000'000)
      : generated_model_(config),
        device_(
            scheduler_, network_, kDeviceNode,
            {.slot = kSlot, .coordinator_count = 3, .memory_bytes = memory_bytes, .pool = &pool_}) {
  }

  void StartCoordinator(uint32_t id, const model::Model& model, const coding::Code& code) {
    coordinators_[id].emplace(scheduler_, network_, id, model, code);
  }
  void StartCoordinators(uint32_t count) {
    for (uint32_t id = 0; id < count; ++id) StartCoordinator(id, model_, code_);
  }
  ScriptedCoordinator::DeviceRecord& GetRecord(uint32_t id = 0) {
    return coordinators_[id]->GetRecord(kSlot);
  }
  // Waits until coordinator `id` has heard that the device has all shards.
  bool WaitForShards(uint32_t id = 0, Duration timeout = std::chrono::seconds(1)) {
    return scheduler_.RunUntil([&] { return GetRecord(id).status.has_all_shards(); }, timeout);
  }
  void RestartDevice() {
    device_.KillProcess();
    scheduler_.RunFor(std::chrono::milliseconds(10));
    device_.StartProcess();
  }

  // Returns the device's share, or nullopt for "not ready". No reply fails the test.
  std::optional<Bytes> RunRound(const proto::RoundRequest& request, ByteView input,
                                uint32_t id = 0) {
    auto& replies = GetRecord(id).replies;
    replies.clear();
    coordinators_[id]->SendRound(kSlot, request, input);
    EXPECT_TRUE(scheduler_.RunUntil([&] { return !replies.empty(); }, std::chrono::minutes(10)));
    return replies.empty() ? std::nullopt : replies.front().share;
  }

  static Bytes ComputeExpectedShare(const model::Model& model, const coding::Code& code,
                                    uint32_t matrix_index, ByteView input) {
    const Bytes shard = *coding::EncodeWeightShard(code, model, matrix_index, kSlot);
    return coding::ComputeWeightShare(*coding::WeightShardView::Parse(shard),
                                      ViewElements<int8_t>(input));
  }
  void ExpectCorrectShares(const model::Model& model, const coding::Code& code, uint32_t id = 0) {
    for (uint32_t index = 0; index < model.GetConfig().GetMatrixCount(); ++index) {
      const Bytes input =
          MakeRandomBytes(2 * model.GetConfig().GetMatrixShape(index).column_count, index);
      EXPECT_EQ(RunRound(MakeWeightRound(index, 2), input, id),
                ComputeExpectedShare(model, code, index, input))
          << "matrix " << index;
    }
  }

  model::GeneratedModel generated_model_;
  const model::Model& model_ = generated_model_.GetModel();
  const coding::Code code_ = *coding::Code::Create(14, 8, 2);
  Scheduler scheduler_{1};
  SimulatedNetwork network_{scheduler_};
  ThreadPool pool_{4};  // The default on a board.
  SimulatedDevice device_;
  std::array<std::optional<ScriptedCoordinator>, 3> coordinators_;
};

}  // namespace codedlm::testing
