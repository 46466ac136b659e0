// Speed and size of the Rice code on Gaussian vectors. CODEDLM_INSTRUCTION_SET selects the loops.

#include <benchmark/benchmark.h>

#include <cmath>
#include <numbers>
#include <random>

#include "coding/rice_code.h"

namespace codedlm::coding {
namespace {

// Enough values that the branch predictor cannot learn the vectors.
constexpr size_t kTotalValueCount = 1 << 17;

// range(0) is the length of a vector. The deviations cover the octave below 2^range(1).
template <typename T>
struct GaussianVectors {
  explicit GaussianVectors(const benchmark::State& state)
      : length(static_cast<size_t>(state.range(0))), values(kTotalValueCount / length * length) {
    std::mt19937_64 generator(static_cast<uint64_t>(state.range(0)));
    for (size_t begin = 0; begin < values.size(); begin += length) {
      const double deviation = std::exp2(static_cast<double>(state.range(1)) -
                                         std::uniform_real_distribution<>()(generator));
      std::normal_distribution<> distribution(0, deviation);
      std::generate_n(&values[begin], length,
                      [&] { return static_cast<T>(std::llround(distribution(generator))); });
      entropy_bits += static_cast<double>(length) *
                      std::log2(deviation * std::sqrt(2 * std::numbers::pi * std::numbers::e));
    }
    EncodeVectors();
  }

  void EncodeVectors() {
    bytes.clear();
    for (size_t begin = 0; begin < values.size(); begin += length) {
      AppendRiceCode(std::span(values).subspan(begin, length), bytes);
    }
  }

  void SetCounters(benchmark::State& state) const {
    const auto count = static_cast<double>(values.size());
    state.counters["time_per_value"] = benchmark::Counter(
        count, benchmark::Counter::kIsIterationInvariantRate | benchmark::Counter::kInvert);
    state.counters["excess_bits"] = (8 * static_cast<double>(bytes.size()) - entropy_bits) / count;
  }

  size_t length;
  Buffer<T> values;
  Bytes bytes;
  double entropy_bits = 0;
};

template <typename T>
void EncodeRice(benchmark::State& state) {
  GaussianVectors<T> vectors(state);
  for ([[maybe_unused]] auto iteration : state) vectors.EncodeVectors();
  vectors.SetCounters(state);
}

template <typename T>
void DecodeRice(benchmark::State& state) {
  const GaussianVectors<T> vectors(state);
  Buffer<T> output(vectors.length);
  for ([[maybe_unused]] auto iteration : state) {
    for (ByteView bytes = vectors.bytes; !bytes.empty();) {
      bytes = bytes.subspan(DecodeRiceCode(bytes, std::span(output))->byte_count);
    }
  }
  vectors.SetCounters(state);
}

BENCHMARK(EncodeRice<int8_t>)->Args({5120, 3})->Args({5120, 4});
BENCHMARK(DecodeRice<int8_t>)->Args({5120, 3})->Args({5120, 4});
BENCHMARK(EncodeRice<int32_t>)->ArgsProduct({{16, 64, 160, 256, 640, 4096}, {13}})->Args({640, 19});
BENCHMARK(DecodeRice<int32_t>)->ArgsProduct({{16, 64, 160, 256, 640, 4096}, {13}})->Args({640, 19});
BENCHMARK(EncodeRice<int64_t>)->Args({640, 13})->Args({640, 38});
BENCHMARK(DecodeRice<int64_t>)->Args({640, 13})->Args({640, 38});

}  // namespace
}  // namespace codedlm::coding
