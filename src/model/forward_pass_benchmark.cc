// The coordinator's own work per token and layer, in the shape of the 13b preset on one core: the
// nonlinear operations and resident attention, without the matrix products.

#include <benchmark/benchmark.h>

#include "base/random.h"
#include "base/temporary_directory.h"
#include "model/forward_pass.h"
#include "model/kv_checksum.h"
#include "model/presets.h"

namespace codedlm::model {
namespace {

const Model& GetModel() {
  static const Model kModel = [] {
    const TemporaryDirectory directory;
    ModelConfig config = *GetPresetConfig("13b");
    config.layer_count = 1;
    config.vocabulary_size = 512;
    ThreadPool pool;
    CODEDLM_CHECK(GenerateModel("benchmark", config, 1, directory.GetPath(), pool).IsOk());
    return *Model::Open(directory.GetPath());
  }();
  return kModel;
}

template <typename T>
Buffer<T> DrawValues(size_t count, int min_value, int value_count) {
  SplitMix64 random(count);
  Buffer<T> values(count);
  for (T& value : values) value = static_cast<T>(min_value + random.DrawBelow(value_count));
  return values;
}

// Arguments: sequence count, rows per sequence, the position of the first row, and whether
// attention checks the cache for memory damage.
void MeasureLayer(benchmark::State& state) {
  const auto sequence_count = static_cast<size_t>(state.range(0));
  const std::vector<TokenId> tokens(static_cast<size_t>(state.range(1)), 1);
  const auto position = static_cast<uint32_t>(state.range(2));
  const std::vector<Chunk> chunks(sequence_count, {tokens, position, false, true});

  const KvLayout layout(GetModel().GetConfig());
  const size_t block_count = DivideRoundingUp(position + tokens.size(), kBlockPositions);
  const size_t total_count = sequence_count * block_count;
  auto values = DrawValues<int8_t>(total_count * layout.GetLayerValueSize(), -127, 255);
  auto scales = DrawValues<uint8_t>(total_count * layout.GetLayerScaleSize(), 100, 16);
  std::vector<KvLayerView> views(total_count);
  std::vector<KvSequenceView> sequences(sequence_count);
  const size_t head_count = layout.GetKvHeadCount();
  std::vector<uint64_t> position_checksums(head_count * kBlockPositions);
  std::vector<KvHeadChecksums> head_checksums(total_count * head_count);
  std::atomic<bool> is_damaged;  // A mismatch of the tiles takes as long as a match.
  for (size_t i = 0; i < total_count; ++i) {
    views[i] = layout.GetLayerView(values.data(), scales.data(), i);
    if (state.range(3) != 0) {
      views[i].position_checksums = position_checksums.data();
      for (size_t head = 0; head < head_count; ++head) {
        head_checksums[i * head_count + head] = SumPositionChecksums(views[i], head);
      }
      if ((i + 1) % block_count != 0) views[i].head_checksums = &head_checksums[i * head_count];
      views[i].is_damaged = &is_damaged;
    }
    sequences[i / block_count] = {&views[i - i % block_count], block_count};
  }

  const size_t row_count = sequence_count * tokens.size();
  const size_t stride = size_t{2} * GetModel().GetConfig().feed_forward_size;
  const auto products = DrawValues<int32_t>(row_count * stride, -10000, 20001);
  ThreadPool pool(1);
  ForwardPass pass(GetModel(), pool);
  while (state.KeepRunning()) {
    for (pass.Start(chunks); pass.GetStage() != ForwardPass::Stage::kDone;) {
      if (pass.GetStage() == ForwardPass::Stage::kLinear) {
        pass.CompleteLinear(products, stride);
      } else {
        pass.AttendResident(sequences);
        pass.CompleteAttention();
      }
    }
  }
  state.counters["seconds_per_token"] = {
      static_cast<double>(row_count),
      benchmark::Counter::kIsIterationInvariantRate | benchmark::Counter::kInvert};
}

BENCHMARK(MeasureLayer)
    ->ArgNames({"sequences", "rows", "position", "checked"})
    ->ArgsProduct({{8}, {1}, {0, 1000, 1500, 4000}, {0, 1}})
    ->ArgsProduct({{1}, {64}, {4000}, {0, 1}});

}  // namespace
}  // namespace codedlm::model
