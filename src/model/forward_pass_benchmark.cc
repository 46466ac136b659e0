// The coordinator's own work per token and layer, in the shape of the 13b preset on one core: the
// nonlinear operations, without the matrix products and without a context to attend to.

#include <benchmark/benchmark.h>

#include "base/random.h"
#include "base/temporary_directory.h"
#include "model/forward_pass.h"
#include "model/presets.h"
#include "model/sequence_cache.h"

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

// The argument is the number of sequences. Each has one row, at position 0.
void MeasureLayer(benchmark::State& state) {
  const auto row_count = static_cast<size_t>(state.range(0));
  const std::vector<TokenId> tokens = {1};
  const std::vector<Chunk> chunks(row_count, {tokens, 0, false, true});
  std::vector caches(row_count, SequenceCache(KvLayout(GetModel().GetConfig())));
  std::vector<KvSequenceView> sequences;
  for (SequenceCache& cache : caches) {
    cache.StartChunk(1);
    sequences.push_back(cache.ViewLayer(0));
  }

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

BENCHMARK(MeasureLayer)->ArgName("sequences")->Arg(1)->Arg(8)->Arg(64);

}  // namespace
}  // namespace codedlm::model
