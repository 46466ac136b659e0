// The owner's arithmetic on the tiles of a weight round. CODEDLM_INSTRUCTION_SET selects the loops.

#include <benchmark/benchmark.h>

#include <random>

#include "coding/decoder.h"
#include "coding/field_vector.h"

namespace codedlm::coding {
namespace {

template <typename T>
Buffer<T> DrawValues(size_t count, double deviation) {
  std::mt19937 random(static_cast<uint32_t>(count));
  std::normal_distribution distribution(0.0, deviation);
  Buffer<T> values(count);
  for (T& value : values) value = static_cast<T>(distribution(random));
  return values;
}

void ReportTimePerValue(benchmark::State& state, size_t value_count) {
  state.counters["time_per_value"] = {
      static_cast<double>(value_count),
      benchmark::Counter::kIsIterationInvariantRate | benchmark::Counter::kInvert};
}

// Each tile comes from another 8 of the 14 roles. A value is one of the result.
void DecodeTiles(benchmark::State& state) {
  constexpr uint32_t kDeviceCount = 14;
  constexpr uint32_t kSegmentCount = 8;
  const Code code = *Code::Create(kDeviceCount, kSegmentCount, 2);
  const RoundShape shape = {static_cast<uint32_t>(state.range(1)),
                            static_cast<uint32_t>(state.range(0))};
  const size_t length = shape.segment_length;
  const auto expected = DrawValues<int32_t>(kSegmentCount * shape.GetShareValueCount(), 2500);
  std::vector values(kDeviceCount, Buffer<int32_t>(shape.GetShareValueCount(), 0));
  SharesByRole shares;
  for (uint32_t role = 0; role < kDeviceCount; ++role) {
    for (size_t i = 0; i < expected.size(); ++i) {
      values[role][i / length / kSegmentCount * length + i % length] +=
          code.GetGeneratorRow(role)[i / length % kSegmentCount] * expected[i];
    }
    shares[role].values = values[role].data();
  }
  Decoder decoder(code);
  Buffer<int32_t> result(expected.size());
  std::vector<RoleMask> bases;
  for (RoleMask roles = 0; roles < RoleMask{1} << kDeviceCount; ++roles) {
    if (CountSlots(roles) != kSegmentCount) continue;
    bases.push_back(roles);
    CODEDLM_CHECK(decoder.DecodeResult(shape, shares, roles, result) == roles &&
                  result == expected);
  }
  std::shuffle(bases.begin(), bases.end(), std::mt19937(shape.segment_length));
  for (size_t index = 0; state.KeepRunning(); ++index) {
    decoder.DecodeResult(shape, shares, bases[index % bases.size()], result);
  }
  ReportTimePerValue(state, result.size());
}
BENCHMARK(DecodeTiles)->ArgNames({"length", "vectors"})->ArgsProduct({{48, 64, 256}, {1, 4}});

template <typename FieldVector, typename T>
void MultiplyByKey(benchmark::State& state) {
  const auto size = static_cast<size_t>(state.range(0));
  const FieldVector key(DeriveSecretElements({}, "benchmark", size));
  const Buffer<T> values = DrawValues<T>(size, sizeof(T) == 1 ? 7 : 2500);
  while (state.KeepRunning()) benchmark::DoNotOptimize(key.ComputeDotProduct(values));
  ReportTimePerValue(state, size);
}
BENCHMARK(MultiplyByKey<NarrowFieldVector, int8_t>)->Arg(5120)->Arg(16384);
BENCHMARK(MultiplyByKey<WideFieldVector, int32_t>)->Arg(640)->Arg(4096);

}  // namespace
}  // namespace codedlm::coding
