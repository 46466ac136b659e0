// Resident attention of one layer in the shape of the 13b preset, on one core, with checksums. The
// sequences take turns, and exceed the CPU's caches together.

#include <benchmark/benchmark.h>

#include <algorithm>
#include <chrono>
#include <numeric>

#include "base/random.h"
#include "model/attention_batch.h"
#include "model/kv_checksum.h"
#include "model/kv_narrowing.h"
#include "model/presets.h"

namespace codedlm::model {
namespace {

template <typename T>
void FillRandomly(std::span<T> values, int min_value, int value_count) {
  SplitMix64 random(values.size());
  for (T& value : values) value = static_cast<T>(min_value + random.DrawBelow(value_count));
}

ModelConfig MakeConfig(bool has_narrow_cache) {
  ModelConfig config = *GetPresetConfig("13b");
  config.layer_count = 1;
  config.has_narrow_cache = has_narrow_cache;
  return config;
}

// One layer of a block of random keys and values.
struct RandomLayer {
  explicit RandomLayer(const KvLayout& layout)
      : values(layout.GetLayerValueSize()),
        scales(layout.GetLayerScaleSize()),
        head_checksums(layout.GetKvHeadCount()),
        position_checksums(layout.GetKvHeadCount() * kBlockPositions) {
    FillRandomly<int8_t>(values, -127, 255);
    FillRandomly<uint8_t>(scales, 100, 16);
  }

  KvLayerView GetView(bool is_sealed) {
    return {values.data(), scales.data(), is_sealed ? head_checksums.data() : nullptr,
            is_sealed ? nullptr : position_checksums.data(), &is_damaged};
  }
  KvLayerView GetNarrowingView(RandomLayer& destination) {
    KvLayerView view = GetView(false);
    view.narrowed = {destination.values.data(), destination.scales.data(),
                     destination.head_checksums.data()};
    return view;
  }

  Buffer<int8_t> values;
  Bytes scales;
  std::vector<KvHeadChecksums> head_checksums;
  std::vector<uint64_t> position_checksums;
  static inline std::atomic<bool> is_damaged;  // A mismatch takes as long as a match.
};

// Arguments: whether the cache is narrow, the row count, the position of the first row, and the MB
// of all sequences together. The rows lie in one block.
void MeasureAttention(benchmark::State& state) {
  const ModelConfig config = MakeConfig(state.range(0) != 0);
  std::vector<uint32_t> positions(static_cast<size_t>(state.range(1)));
  std::iota(positions.begin(), positions.end(), state.range(2));
  const size_t sealed_count = positions[0] / kBlockPositions;

  const KvLayout layout(config);
  RandomLayer byte_layer(layout);
  RandomLayer sealed_layer(layout.GetSealedLayout(1));
  if (config.has_narrow_cache) (void)NarrowLayer(layout, byte_layer.GetNarrowingView(sealed_layer));
  std::vector<RandomLayer> layers;
  size_t byte_count = 0;
  do {
    for (size_t i = 0; i <= sealed_count; ++i) {
      layers.push_back(i == 0 || i == sealed_count ? byte_layer : sealed_layer);
      byte_count += layers.back().values.size() + layers.back().scales.size();
    }
  } while (byte_count < static_cast<size_t>(state.range(3)) * 1'000'000);
  std::vector<KvLayerView> views;
  views.reserve(layers.size());
  for (RandomLayer& layer : layers) {
    views.push_back(layer.GetView((views.size() + 1) % (sealed_count + 1) != 0));
  }

  const ModelParameters parameters = {.rope_frequencies =
                                          std::vector<uint64_t>(config.head_size / 2)};
  ThreadPool pool(1);
  AttentionBatch batch(config, parameters, pool);
  batch.SetPositions(positions);
  std::vector<int32_t> qkv(config.GetQuerySize() + 2 * config.GetKeySize());
  for (size_t row = 0; row < positions.size(); ++row) {
    FillRandomly<int32_t>(qkv, -2000, 4001);
    batch.QuantizeHeads(row, {}, qkv);
  }
  std::vector<std::chrono::duration<double>> durations;
  for (size_t first = 0; state.KeepRunning(); first = (first + sealed_count + 1) % views.size()) {
    const AttentionRequest request = {0, positions.size(), positions[0],
                                      std::span(views).subspan(first, sealed_count + 1)};
    const auto start = std::chrono::steady_clock::now();
    batch.StoreKeysAndValues(request);
    batch.Attend({&request, 1});
    durations.emplace_back(std::chrono::steady_clock::now() - start);
  }
  state.SetBytesProcessed(state.iterations() *
                          static_cast<int64_t>(byte_count * (sealed_count + 1) / views.size()));
  // On a shared machine the mean depends on the core's other hardware thread.
  std::ranges::sort(durations);
  state.counters["row_seconds_p3"] =
      durations[durations.size() * 3 / 100].count() / static_cast<double>(positions.size());
}

BENCHMARK(MeasureAttention)
    ->ArgNames({"narrow", "rows", "position", "MB"})
    ->ArgsProduct({{0, 1}, {1}, {100, 930, 4000}, {0, 200}})
    ->ArgsProduct({{0, 1}, {32}, {896, 3968}, {200}})
    ->Unit(benchmark::kMicrosecond);

void MeasureNarrowing(benchmark::State& state) {
  const KvLayout layout(MakeConfig(true));
  RandomLayer source(layout);
  RandomLayer destination(layout.GetSealedLayout(1));
  while (state.KeepRunning()) {
    benchmark::DoNotOptimize(NarrowLayer(layout, source.GetNarrowingView(destination)));
  }
}

BENCHMARK(MeasureNarrowing)->Unit(benchmark::kMicrosecond);

}  // namespace
}  // namespace codedlm::model
