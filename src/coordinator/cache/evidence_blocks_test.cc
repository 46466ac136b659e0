#include "coordinator/cache/evidence_blocks.h"

#include <gtest/gtest.h>

#include <numeric>

#include "model/generated_model.h"
#include "model/presets.h"
#include "testing/fakes/simulated_network.h"
#include "testing/fakes/simulated_task_runner.h"

namespace codedlm::coordinator {
namespace {

// The cache is empty, so AddEvidenceBlocks can supply no block and must fail.
class EvidenceBlocksTest : public ::testing::Test {
 protected:
  Status AddUnknownBlocks(size_t layer_bytes) {
    coding::CacheRoundDescription round;
    round.block_indexes.resize(layer_bytes / cache_.GetSealedLayout(1).GetLayerValueSize());
    std::iota(round.block_indexes.begin(), round.block_indexes.end(), 1);
    const SharedBytes metadata = MakeSharedBytes(Bytes(cache_.GetMetadataLayout(1).GetSize()));
    std::vector<BlockRecord> records;
    for (const uint32_t index : round.block_indexes) records.push_back({{}, index, metadata});
    std::optional<Status> status;
    AddEvidenceBlocks(runner_, cache_, records, {.round = round},
                      [&](const Result<coding::Evidence>& result) { status = result.GetStatus(); });
    return status.value();
  }

  const coding::Code code_ = *coding::Code::Create(4, 2, 1);
  const model::GeneratedModel generated_model_{*model::GetPresetConfig("tiny", 4, 1)};
  const model::Model& model_ = generated_model_.GetModel();
  testing::Scheduler scheduler_{1};
  testing::SimulatedLoop loop_{scheduler_, 0};
  ThreadPool pool_{1};
  testing::SimulatedTaskRunner tasks_{scheduler_, loop_, pool_, {}};
  testing::SimulatedNetwork network_{scheduler_};
  std::unique_ptr<Transport> transport_ =
      network_.CreateTransport(loop_, {"coordinator", "device", {}});
  DevicePool devices_{loop_, *transport_, model_, code_, [](uint32_t, uint32_t) {}};
  Accuser accuser_{loop_, devices_, {}, {}};
  RoundRunner runner_{loop_, tasks_, devices_, accuser_, model_.GetDigest(), {}};
  DamageCounter damage_;
  const MemoryPlan plan_{.coordinator_count = 1};
  BlockCache cache_{devices_, tasks_, model_, {}, plan_, {}, damage_, 0, {}};
};

TEST_F(EvidenceBlocksTest, UnknownBlockFailsTheEvidence) {
  EXPECT_EQ(AddUnknownBlocks(size_t{31} << 20).GetCode(), StatusCode::kNotFound);
  EXPECT_EQ(AddUnknownBlocks(size_t{33} << 20).GetCode(), StatusCode::kNotFound);
}

}  // namespace
}  // namespace codedlm::coordinator
