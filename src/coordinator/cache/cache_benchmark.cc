#include <benchmark/benchmark.h>

#include "coordinator/cache/block_encoding.h"
#include "coordinator/cache/random_block.h"
#include "model/presets.h"

// What an owner of the 13b preset computes for its cache, outside attention.

namespace codedlm::coordinator {
namespace {

struct CacheFixture {
  static model::ModelConfig MakeConfig() {
    model::ModelConfig preset = *model::GetPresetConfig("13b");
    preset.has_narrow_cache = true;
    return preset;
  }

  model::ModelConfig config = MakeConfig();
  model::KvLayout layout{config};
  DamageCounter damage;
  BlockSealer sealer{*coding::Code::Create(14, 8, 2), config, Digest{}, damage};
  OpenBlock block = MakeRandomBlock(layout, 1);
  SharedBytes values = MakeSharedBytes(OpenBlock(block).TakeSealedValues());
  SharedBytes metadata =
      MakeSharedBytes(SealComputation(sealer, {}, 1, block).TakeSeal()->metadata);
};

CacheFixture& GetFixture() {
  static CacheFixture fixture;
  return fixture;
}

// Runs all steps, and reports their number.
void RunSteps(benchmark::State& state, auto& computation) {
  int count = 1;
  while (computation.RunStep()) ++count;
  state.counters["steps"] = count;
}

void StartSealing(benchmark::State& state) {
  while (state.KeepRunning()) {
    SealComputation computation(GetFixture().sealer, {}, 1, GetFixture().block);
    benchmark::DoNotOptimize(&computation);
  }
}
BENCHMARK(StartSealing)->Unit(benchmark::kMicrosecond);

void SealBlock(benchmark::State& state) {
  while (state.KeepRunning()) {
    SealComputation computation(GetFixture().sealer, {}, 1, GetFixture().block);
    computation.AddReadyLayers(GetFixture().config.layer_count);
    RunSteps(state, computation);
  }
}
BENCHMARK(SealBlock)->Unit(benchmark::kMicrosecond);

void RepairOneShare(benchmark::State& state) {
  const CacheFixture& fixture = GetFixture();
  while (state.KeepRunning()) {
    ShareComputation computation(fixture.sealer, 1, fixture.metadata, fixture.values, 1);
    RunSteps(state, computation);
  }
}
BENCHMARK(RepairOneShare)->Unit(benchmark::kMicrosecond);

void RestoreSketch(benchmark::State& state) {
  const CacheFixture& fixture = GetFixture();
  while (state.KeepRunning()) {
    SketchComputation computation(fixture.sealer, 1, *fixture.metadata, fixture.values);
    RunSteps(state, computation);
  }
}
BENCHMARK(RestoreSketch)->Unit(benchmark::kMicrosecond);

// One position is a standby's update, and 32 are an average tail.
void SerializePositions(benchmark::State& state) {
  while (state.KeepRunning())
    benchmark::DoNotOptimize(GetFixture().block.SerializePositions(0, state.range(0)));
}
BENCHMARK(SerializePositions)->Arg(1)->Arg(32)->Unit(benchmark::kMicrosecond);

void DeserializeIntoNewBlock(benchmark::State& state) {
  const Bytes bytes = GetFixture().block.SerializePositions(0, state.range(0));
  while (state.KeepRunning()) {
    OpenBlock block(GetFixture().layout);
    block.DeserializePositions(bytes, 0, state.range(0));
    benchmark::DoNotOptimize(&block);
  }
}
BENCHMARK(DeserializeIntoNewBlock)->Arg(1)->Arg(32)->Unit(benchmark::kMicrosecond);

}  // namespace
}  // namespace codedlm::coordinator
