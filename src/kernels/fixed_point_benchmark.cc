// The owner's operations on one row, for 1,024 values, which stay in the L1 cache, and for the
// 5,120 of the 13b preset. CODEDLM_INSTRUCTION_SET selects the loops.

#include <benchmark/benchmark.h>

#include "base/bytes.h"
#include "base/random.h"
#include "kernels/checksum.h"
#include "kernels/fixed_point.h"

namespace codedlm::kernels {
namespace {

template <typename T>
Buffer<T> DrawValues(size_t count, int bits) {
  SplitMix64 random(count + static_cast<size_t>(bits));
  Buffer<T> values(count);
  for (T& value : values) {
    value = static_cast<T>(static_cast<int64_t>(random.DrawBits()) >> (64 - bits));
  }
  return values;
}

struct RowBuffers {
  size_t size;
  Buffer<int32_t> products = DrawValues<int32_t>(size, 15);
  Buffer<int16_t> multipliers = DrawValues<int16_t>(size, 16);
  Buffer<int32_t> narrow = DrawValues<int32_t>(size, 20);
  Buffer<int64_t> wide = DrawValues<int64_t>(size, 36);
  Buffer<int32_t> scratch = Buffer<int32_t>(size);
  Buffer<int32_t> narrow_output = Buffer<int32_t>(size);
  Buffer<int8_t> bytes = Buffer<int8_t>(size);
  Scale scale = {23456, -41};
};

void RegisterOperation(const char* name, void (*run_operation)(RowBuffers&)) {
  const auto measure_operation = [run_operation](benchmark::State& state) {
    RowBuffers row = {static_cast<size_t>(state.range(0))};
    while (state.KeepRunning()) run_operation(row);
    state.counters["time_per_value"] = {
        static_cast<double>(row.size),
        benchmark::Counter::kIsIterationInvariantRate | benchmark::Counter::kInvert};
  };
  benchmark::RegisterBenchmark(name, measure_operation)->Arg(1024)->Arg(5120);
}

[[maybe_unused]] const bool kIsRegistered = [] {
  RegisterOperation("RescaleToNarrow", [](RowBuffers& row) {
    RescaleToNarrow(row.products, row.multipliers, row.scale, row.narrow_output);
  });
  RegisterOperation("AddRescaledToWide", [](RowBuffers& row) {
    row.scale.mantissa = -row.scale.mantissa;  // Keeps the sums small.
    AddRescaledToWide(row.products, row.multipliers, row.scale, row.wide);
  });
  RegisterOperation("RescaleToWide",
                    [](RowBuffers& row) { RescaleToWide(row.narrow, row.scale, row.wide); });
  RegisterOperation("NormalizeRms",
                    [](RowBuffers& row) { NormalizeRms(row.wide, 1, row.narrow_output); });
  RegisterOperation("MultiplyElements", [](RowBuffers& row) {
    MultiplyElements(row.narrow, row.multipliers, row.wide);
  });
  RegisterOperation("ApplyGatedUnit",
                    [](RowBuffers& row) { ApplyGatedUnit(row.narrow, row.products, row.wide); });
  RegisterOperation("RotateVector", [](RowBuffers& row) {
    RotateVector(row.wide, row.narrow_output, row.scratch);
  });
  RegisterOperation("QuantizeActivations",
                    [](RowBuffers& row) { QuantizeActivations(row.narrow, 29, row.bytes); });
  RegisterOperation("ComputeChecksum", [](RowBuffers& row) {
    benchmark::DoNotOptimize(ComputeChecksum(ViewBytes(row.narrow)));
  });
  return true;
}();

}  // namespace
}  // namespace codedlm::kernels
