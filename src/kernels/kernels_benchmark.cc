// Single-core rooflines and kernel rates. docs/development/benchmarks.md has the command.

#include <benchmark/benchmark.h>
#include <sys/mman.h>

#include <cmath>
#include <cstring>
#include <map>
#include <numeric>
#include <random>

#include "base/random.h"
#include "kernels/attention.h"
#include "kernels/instruction_set.h"
#include "kernels/matrix_multiply.h"

namespace codedlm::kernels {
namespace {

// Far more than any last-level cache.
constexpr size_t kStreamSize = size_t{512} << 20;

// Returns kStreamSize resident bytes, which each benchmark overwrites as it needs.
std::span<uint8_t> GetStreamMemory() {
  static uint8_t* const memory = [] {
    void* address =
        mmap(nullptr, kStreamSize, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    CODEDLM_CHECK(address != MAP_FAILED);
    madvise(address, kStreamSize, MADV_HUGEPAGE);
    return static_cast<uint8_t*>(std::memset(address, 1, kStreamSize));
  }();
  return {memory, kStreamSize};
}

template <typename T>
Buffer<T> DrawValues(size_t count, int bits) {
  SplitMix64 random(count);
  Buffer<T> values(count);
  for (T& value : values) {
    value = static_cast<T>(static_cast<int64_t>(random.DrawBits()) >> (64 - bits));
  }
  return values;
}

template <typename T>
Buffer<T> DrawGaussianValues(size_t count, double deviation, double limit) {
  std::mt19937 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  std::normal_distribution distribution(0.0, deviation);
  Buffer<T> values(count);
  for (T& value : values)
    value = static_cast<T>(std::lround(std::clamp(distribution(random), -limit, limit)));
  return values;
}

void ReportRate(benchmark::State& state, const std::string& name, size_t count_per_iteration) {
  state.counters[name] = benchmark::Counter(static_cast<double>(count_per_iteration),
                                            benchmark::Counter::kIsIterationInvariantRate);
  state.SetLabel(std::string(GetInstructionSetName(GetInstructionSet())));
}

// Issues independent dot-product instructions on random operands, as the clock may depend on them.
void MeasureInstructionPeak(benchmark::State& state) {
  constexpr size_t kInstructionCount = 16 * 64;
  const Buffer<int8_t> operands = DrawValues<int8_t>(128, 8);
#if defined(__x86_64__)
  const bool is_avx2 = GetInstructionSet() == InstructionSet::kAvx2;
  const InstructionSet required_set = is_avx2 ? InstructionSet::kAvx2 : InstructionSet::kAvx512Vnni;
  const size_t multiplies_per_instruction = is_avx2 ? 32 : 64;
  const auto issue_instructions = [&] {
    if (is_avx2) {
      asm volatile(
          "vmovdqu (%0), %%ymm0; vmovdqu 64(%0), %%ymm1\n"
          ".rept 256; .irp sum,4,5,6,7\n"
          "vpmaddubsw %%ymm0, %%ymm1, %%ymm2; vpaddw %%ymm2, %%ymm\\sum, %%ymm\\sum\n"
          ".endr; .endr; vzeroupper"
          :
          : "r"(operands.data())
          : "xmm0", "xmm1", "xmm2", "xmm4", "xmm5", "xmm6", "xmm7", "memory");
      return;
    }
    asm volatile(
        "vmovdqu64 (%0), %%zmm0; vmovdqu64 64(%0), %%zmm1\n"
        ".rept 64; .irp sum,16,17,18,19,20,21,22,23,24,25,26,27,28,29,30,31\n"
        "vpdpbusd %%zmm0, %%zmm1, %%zmm\\sum\n"
        ".endr; .endr; vzeroupper"
        :
        : "r"(operands.data())
        : "xmm0", "xmm1", "memory");  // The baseline target never allocates zmm16 to zmm31.
  };
#elif defined(__aarch64__)
  const InstructionSet required_set = InstructionSet::kNeonDotProduct;
  const size_t multiplies_per_instruction = 16;
  const auto issue_instructions = [&] {
    asm volatile(
        ".arch armv8.2-a+dotprod; ldp q0, q1, [%0]\n"
        ".rept 128; .irp sum,16,17,18,19,20,21,22,23\n"
        "sdot v\\sum\\().4s, v0.16b, v1.16b\n"
        ".endr; .endr"
        :
        : "r"(operands.data())
        : "v0", "v1", "v16", "v17", "v18", "v19", "v20", "v21", "v22", "v23", "memory");
  };
#endif
  if (GetInstructionSet() != required_set) {
    state.SkipWithError("the instruction set has no dot-product instruction");
    return;
  }
  while (state.KeepRunning()) issue_instructions();
  ReportRate(state, "MAC", kInstructionCount * multiplies_per_instruction);
}
BENCHMARK(MeasureInstructionPeak)->Name("InstructionPeak");

// Reads one word of each cache line, from several sequential streams at once.
void MeasureMemoryBandwidth(benchmark::State& state) {
  const std::span<const uint64_t> words = ViewElements<uint64_t>(GetStreamMemory());
  const auto stream_count = static_cast<size_t>(state.range(0));
  const size_t stream_words = words.size() / stream_count;
  while (state.KeepRunning()) {
    uint64_t sum = 0;
    for (size_t offset = 0; offset < stream_words; offset += 8) {
      for (size_t word = offset; word < words.size(); word += stream_words) sum += words[word];
    }
    benchmark::DoNotOptimize(sum);
  }
  ReportRate(state, "bytes", kStreamSize);
}
BENCHMARK(MeasureMemoryBandwidth)
    ->Name("MemoryBandwidth")
    ->ArgName("streams")
    ->Arg(1)
    ->Arg(2)
    ->Arg(4);

// Returns the values of a shard: those of a 5-bit model's data and parity shards have their
// standard deviation, and so their overflow entries. The others are uniform.
Bytes PackShard(size_t row_count, size_t column_count, int value_bits, bool is_five_bit_model) {
  // One bit less keeps the values of two planes clear of the overflow list.
  Buffer<int16_t> values =
      DrawValues<int16_t>(row_count * column_count, value_bits - (value_bits > 8 ? 1 : 0));
  if (is_five_bit_model)
    values = DrawGaussianValues<int16_t>(values.size(), value_bits == 5 ? 4.3 : 35.5, INT16_MAX);
  return PackMatrix<int16_t>(row_count, column_count, values,
                             {.min_value_bits = is_five_bit_model ? 5 : 4});
}

const Bytes& GetShard(size_t row_count, size_t column_count, int value_bits,
                      bool is_five_bit_model) {
  static std::map<std::tuple<size_t, size_t, int, bool>, Bytes> shards;
  Bytes& bytes = shards[{row_count, column_count, value_bits, is_five_bit_model}];
  if (bytes.empty()) bytes = PackShard(row_count, column_count, value_bits, is_five_bit_model);
  return bytes;
}

struct MultiplyCase {
  size_t row_count;
  size_t column_count;
  size_t block_columns;  // The columns of one call.
  size_t footprint;      // Bytes of copies of the matrix.
};

// Cycles through the copies of one matrix, in ranges of 128 rows.
void MeasureMultiply(benchmark::State& state, const MultiplyCase& shape) {
  constexpr size_t kRangeRowCount = 128;
  const auto [row_count, column_count, block_columns, footprint] = shape;
  const auto limit = static_cast<double>(state.range(1));
  const auto input_count = static_cast<size_t>(state.range(2));
  const Bytes& bytes =
      GetShard(row_count, column_count, static_cast<int>(state.range(0)), limit < INT8_MAX);
  std::vector<PackedMatrixView> copies;
  for (size_t offset = 0; offset + bytes.size() <= footprint; offset += bytes.size()) {
    const std::span<uint8_t> copy = GetStreamMemory().subspan(offset, bytes.size());
    std::ranges::copy(bytes, copy.begin());
    copies.emplace_back(*PackedMatrixView::Parse(copy)).MeasureValues();
  }
  // A rotated input is Gaussian, and its largest magnitude is about 4 deviations.
  const auto values = DrawGaussianValues<int8_t>(input_count * column_count, limit / 4, limit);
  MatrixInput input;
  Buffer<int32_t> output(input_count * row_count);
  std::vector<const int8_t*> input_rows(input_count);
  std::vector<int32_t*> outputs(input_count);
  for (size_t index = 0; state.KeepRunning(); ++index) {
    for (size_t column = 0; column < column_count; column += block_columns) {
      for (size_t i = 0; i < input_count; ++i) input_rows[i] = &values[i * column_count + column];
      input.AssignRows(input_rows, block_columns, &copies.front());
      for (size_t row = 0; row < row_count; row += kRangeRowCount) {
        for (size_t i = 0; i < input_count; ++i) outputs[i] = &output[i * row_count + row];
        MultiplyMatrixBlock(copies[index % copies.size()],
                            {row, std::min(kRangeRowCount, row_count - row)},
                            {column, block_columns}, input, outputs, /*adds=*/column > 0);
      }
    }
  }
  ReportRate(state, "MAC", row_count * column_count * input_count);
  ReportRate(state, "bytes", bytes.size());
}

void MeasurePacking(benchmark::State& state, bool is_unpacking) {
  constexpr size_t kRowCount = 896;
  constexpr size_t kColumnCount = 5120;
  const int bits = static_cast<int>(state.range(0)) - (state.range(0) > 8 ? 1 : 0);
  Buffer<int16_t> values = DrawValues<int16_t>(kRowCount * kColumnCount, bits);
  Bytes bytes = PackMatrix<int16_t>(kRowCount, kColumnCount, values);
  while (state.KeepRunning()) {
    if (is_unpacking) {
      PackedMatrixView::Parse(bytes)->UnpackRows<int16_t>(0, kRowCount, values);
    } else {
      bytes = PackMatrix<int16_t>(kRowCount, kColumnCount, values);
    }
  }
  ReportRate(state, "values", values.size());
}

// Each iteration covers a context of 4,032 positions, in tiles scattered over the stream memory.
void MeasureAttention(benchmark::State& state, bool is_value_product) {
  constexpr size_t kTileCount = 63;
  constexpr size_t kPositionCount = kTileCount * kTilePositions;
  const auto head_size = static_cast<size_t>(state.range(0));
  const auto query_count = static_cast<size_t>(state.range(1));
  const size_t tile_size = GetTileSize(head_size);
  const Buffer<int8_t> tile = DrawValues<int8_t>(tile_size, 8);
  SplitMix64 random(1);
  std::vector<const int8_t*> tiles;
  for (size_t offset = 0; offset < kStreamSize; offset += tile_size) {
    tiles.push_back(
        static_cast<int8_t*>(std::memcpy(&GetStreamMemory()[offset], tile.data(), tile_size)));
    std::swap(tiles.back(), tiles[random.DrawBelow(tiles.size())]);
  }
  const Buffer<int8_t> queries = DrawValues<int8_t>(query_count * head_size, 8);
  const Buffer<uint16_t> weights = DrawValues<uint16_t>(query_count * kPositionCount, 16);
  Buffer<int32_t> scores(weights.size());
  Buffer<int32_t> sums(queries.size(), 0);
  for (size_t index = 0; state.KeepRunning(); ++index) {
    const auto context =
        std::span(tiles).subspan(index % (tiles.size() / kTileCount) * kTileCount, kTileCount);
    if (is_value_product) {
      AccumulateValueSums(context, head_size, weights, kPositionCount, sums);
    } else {
      ComputeAttentionScores(context, head_size, queries, scores, kPositionCount);
    }
  }
  ReportRate(state, "MAC", query_count * kTileCount * tile_size);
  ReportRate(state, "bytes", kTileCount * tile_size);
}

void RegisterMultiply(std::string_view preset, const MultiplyCase& shape, int64_t input_limit) {
  std::string name = fmt::format("Multiply/{}/{}x{}", preset, shape.row_count, shape.column_count);
  if (shape.block_columns < shape.column_count) name += "/blocks";
  const std::vector<int64_t> input_counts = {1, 4, 8, 12, 13, 17, 32, 128};
  benchmark::RegisterBenchmark(name.c_str(), MeasureMultiply, shape)
      ->ArgNames({"bits", "limit", "inputs"})
      ->ArgsProduct({{5, 8}, {input_limit}, input_counts})
      ->ArgsProduct({{4, 8, 12}, {INT8_MAX}, input_counts});
}

[[maybe_unused]] const bool kIsRegistered = [] {
  // The shards of the presets at k = 8. All of a device's `small` shards take 14 MB.
  constexpr size_t kSmallFootprint = size_t{14} << 20;
  for (const size_t row_count : {640, 896, 4096}) {
    RegisterMultiply("13b", {row_count, 5120, 5120, kStreamSize}, 29);
  }
  for (const size_t block_columns : {16384, 1024}) {
    RegisterMultiply("13b", {640, 16384, block_columns, kStreamSize}, 55);
  }
  for (const size_t row_count : {64, 96, 384}) {
    RegisterMultiply("small", {row_count, 512, 512, kSmallFootprint}, 29);
  }
  RegisterMultiply("small", {64, 1536, 1536, kSmallFootprint}, 55);
  for (const bool is_unpacking : {false, true}) {
    benchmark::RegisterBenchmark(is_unpacking ? "Unpack" : "Pack", MeasurePacking, is_unpacking)
        ->ArgName("bits")
        ->DenseRange(4, 12, 4);
  }
  for (const bool is_value_product : {false, true}) {
    benchmark::RegisterBenchmark(is_value_product ? "ValueSums" : "Scores", MeasureAttention,
                                 is_value_product)
        ->ArgNames({"head_size", "queries"})
        ->ArgsProduct({{64, 128}, {1, 5, 40, 320}});
  }
  return true;
}();

}  // namespace
}  // namespace codedlm::kernels
