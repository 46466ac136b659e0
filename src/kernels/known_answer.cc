#include "kernels/known_answer.h"

#include <algorithm>
#include <array>
#include <vector>

#include "base/random.h"
#include "kernels/attention.h"
#include "kernels/checksum.h"
#include "kernels/fixed_point_key_bias.h"
#include "kernels/fixed_point_softmax.h"
#include "kernels/matrix_multiply.h"
#include "kernels/narrow_attention.h"

namespace codedlm::kernels {
namespace {

// Not a multiple of a vector's lane count, so that loop tails run too.
constexpr size_t kTestVectorSize = 2 * 139;
constexpr size_t kTestHeadSize = 128;
constexpr Scale kTestScale = {.mantissa = 23'456, .exponent = -45};

// Generates the inputs of one test, and accumulates the checksum of its outputs.
class KernelTrial {
 public:
  // Returns `count` values of `bit_count` bits, including the sign if T has one.
  template <typename T>
  std::vector<T> DrawValues(size_t count, int bit_count) {
    using Wide = std::conditional_t<std::is_signed_v<T>, int64_t, uint64_t>;
    std::vector<T> values(count);
    for (T& value : values)
      value = static_cast<T>(static_cast<Wide>(random_.DrawBits()) >> (64 - bit_count));
    return values;
  }

  template <typename T>
  void AddOutput(const std::vector<T>& values) {
    checksum_ = ComputeChecksum(ViewBytes(values), checksum_);
  }
  void AddOutput(uint64_t value) { AddOutput(std::vector{value}); }
  void AddOutput(Scale scale) { AddOutput(std::vector{scale.mantissa, scale.exponent}); }

  uint64_t GetChecksum() const { return checksum_; }

 private:
  SplitMix64 random_{1};
  uint64_t checksum_ = 0;
};

void RunRescaling(KernelTrial& trial) {
  const auto values = trial.DrawValues<int32_t>(kTestVectorSize, 24);
  const auto multipliers = trial.DrawValues<int16_t>(kTestVectorSize, 16);
  std::vector<int32_t> narrow(kTestVectorSize);
  std::vector<int64_t> wide(kTestVectorSize);
  RescaleToNarrow(values, multipliers, kTestScale, narrow);
  AddBias(values, narrow);
  trial.AddOutput(narrow);
  RescaleToWide(values, kTestScale, wide);
  AddRescaledToWide(values, multipliers, kTestScale, wide);
  trial.AddOutput(wide);
  trial.AddOutput(MultiplyScales(kTestScale, MakeScale(987'654'321, -3)));
}

void RunNormalization(KernelTrial& trial) {
  auto wide = trial.DrawValues<int64_t>(kTestVectorSize, 40);
  std::vector<int32_t> normalized(kTestVectorSize);
  trial.AddOutput(NormalizeRms(wide, 11'000'000, normalized));
  MultiplyElements(normalized, trial.DrawValues<int16_t>(kTestVectorSize, 16), wide);
  trial.AddOutput(wide);
}

void RunGatedUnit(KernelTrial& trial) {
  const auto gate = trial.DrawValues<int32_t>(kTestVectorSize, 21);
  const auto up = trial.DrawValues<int32_t>(kTestVectorSize, 24);
  std::vector<int64_t> output(kTestVectorSize);
  ApplyGatedUnit(gate, up, output);
  trial.AddOutput(output);
}

void RunRope(KernelTrial& trial) {
  std::vector<int32_t> factors(kTestVectorSize);
  ComputeRopeFactors(trial.DrawValues<uint64_t>(kTestVectorSize / 2, 62), 1237, factors);
  std::vector<int64_t> output(kTestVectorSize);
  ApplyRope(trial.DrawValues<int32_t>(kTestVectorSize, 26), factors, output);
  trial.AddOutput(output);
}

void RunQuantization(KernelTrial& trial) {
  for (const size_t size : {kTestVectorSize, size_t{512}}) {
    std::vector<int32_t> rotated(size);
    std::vector<int32_t> scratch(size);
    std::vector<int8_t> quantized(size);
    trial.AddOutput(RotateVector(trial.DrawValues<int64_t>(size, 50), rotated, scratch));
    trial.AddOutput(rotated);
    trial.AddOutput(QuantizeActivations(rotated, 127, quantized));
    trial.AddOutput(quantized);
    trial.AddOutput(QuantizeHead(rotated, -26, quantized));
    trial.AddOutput(quantized);
  }
}

void RunSoftmax(KernelTrial& trial) {
  auto scores = trial.DrawValues<int32_t>(kTestVectorSize, 16);
  const auto key_steps = trial.DrawValues<uint8_t>(kTestVectorSize, 6);
  const auto value_steps = trial.DrawValues<uint8_t>(kTestVectorSize, 5);
  std::vector<uint16_t> weights(kTestVectorSize);
  trial.AddOutput(
      ComputeAttentionWeights({scores, key_steps, value_steps, 140, kTestVectorSize - 3}, weights));
  trial.AddOutput(weights);

  const auto logits = trial.DrawValues<int32_t>(kTestVectorSize, 20);
  std::vector<uint32_t> sampling_weights(kTestVectorSize);
  ComputeSamplingWeights(logits, 50'000, sampling_weights);
  trial.AddOutput(sampling_weights);
  trial.AddOutput(FindMaximum(logits));
  trial.AddOutput(SumWeightsAtLeast(sampling_weights, 1 << 20));
}

void RunTileAccess(KernelTrial& trial) {
  auto positions = trial.DrawValues<int8_t>(GetTileSize(kTestHeadSize), 8);
  auto head = trial.DrawValues<int8_t>(kTestHeadSize, 8);
  std::vector<int8_t> tile(positions.size());
  PackKeyTile(positions, tile.data());
  StoreKey(head, 5, tile.data());
  LoadKey(tile.data(), 9, head);
  trial.AddOutput(ComputeKeyChecksum(head, 9));
  trial.AddOutput(ComputeKeyTileChecksum(tile.data(), kTestHeadSize, 37));
  UnpackKeyTile(tile.data(), positions);
  PackValueTile(positions, tile.data());
  StoreValue(head, 11, tile.data());
  LoadValue(tile.data(), 13, head);
  trial.AddOutput(ComputeValueChecksum(head, 13));
  trial.AddOutput(ComputeValueTileChecksum(tile.data(), kTestHeadSize, 37));
  UnpackValueTile(tile.data(), positions);
  trial.AddOutput(positions);
}

void RunAttentionProducts(KernelTrial& trial) {
  const auto bytes = trial.DrawValues<int8_t>(2 * GetTileSize(kTestHeadSize), 8);
  const std::array tiles = {bytes.data(), bytes.data() + GetTileSize(kTestHeadSize)};
  constexpr size_t kPositionCount = 2 * kTilePositions;
  for (const size_t query_count : {1, 7}) {
    std::vector<uint64_t> checksums(1);
    std::vector<int32_t> scores(query_count * kPositionCount);
    ComputeAttentionScores(tiles, kTestHeadSize,
                           trial.DrawValues<int8_t>(query_count * kTestHeadSize, 8), scores,
                           kPositionCount, {.checksums = checksums});
    trial.AddOutput(scores);
    std::vector<int32_t> sums(query_count * kTestHeadSize);
    AccumulateValueSums(tiles, kTestHeadSize, trial.DrawValues<uint16_t>(scores.size(), 16),
                        kPositionCount, sums, {.checksums = checksums});
    trial.AddOutput(sums);
    trial.AddOutput(checksums);
  }
}

struct NarrowTestBlock {
  NarrowSteps steps;
  std::array<int8_t, kTestHeadSize> mean_key;
  std::array<int8_t, GetNarrowKeyTileSize(kTestHeadSize)> keys;
  std::array<int8_t, GetNarrowValueTileSize(kTestHeadSize)> values;
};

NarrowTestBlock DrawNarrowBlock(KernelTrial& trial) {
  NarrowTestBlock block;
  auto digits = trial.DrawValues<int8_t>(GetTileSize(kTestHeadSize), 8);
  NarrowKeys(digits, trial.DrawValues<uint8_t>(kTilePositions, 4).data(), block.steps);
  PackNarrowKeyTile(digits, block.keys.data());
  NarrowValues(digits, trial.DrawValues<uint8_t>(kTilePositions, 5).data(), block.steps);
  PackNarrowValueTile(digits, block.values.data());
  return block;
}

void RunNarrowing(KernelTrial& trial) {
  const NarrowTestBlock block = DrawNarrowBlock(trial);
  trial.AddOutput(std::vector{block});
  trial.AddOutput(ComputeNarrowChecksum(block.keys.data(), block.values.data(), kTestHeadSize));
  std::vector<int8_t> digits(GetTileSize(kTestHeadSize));
  UnpackNarrowKeyTile(block.keys.data(), digits);
  trial.AddOutput(digits);
  UnpackNarrowValueTile(block.values.data(), digits);
  trial.AddOutput(digits);
}

void RunNarrowAttention(KernelTrial& trial) {
  constexpr uint8_t kQueryStep = 125;
  const NarrowTestBlock block = DrawNarrowBlock(trial);
  // Together these run the products for every size of a group of queries.
  for (const size_t query_count : {1, 2, 3, 19}) {
    std::vector<NarrowQuery> queries(query_count);
    for (NarrowQuery& query : queries) {
      query.Assign(trial.DrawValues<int8_t>(kTestHeadSize, 8), kQueryStep);
    }
    std::vector<BlockVector<int32_t>> scores(query_count);
    trial.AddOutput(ComputeNarrowScores({block.keys.data(), kTestHeadSize, block.keys.data()},
                                        queries, scores));
    trial.AddOutput(scores);
    std::vector<BlockVector<int16_t>> relative_weights(query_count);
    std::vector<NarrowBlockSummary> summaries(query_count);
    WeighNarrowBlock(block.steps, kTestHeadSize, queries, scores, relative_weights,
                     summaries.data(), 1);
    for (NarrowBlockSummary& summary : summaries) {
      auto byte_scores = trial.DrawValues<int32_t>(kTilePositions, 16);
      const auto steps = trial.DrawValues<uint8_t>(kTilePositions, 4);
      std::vector<uint16_t> byte_weights(kTilePositions);
      trial.AddOutput(ComputeAttentionWeights(
          {byte_scores, steps, steps, kQueryStep, kTilePositions, {&summary, 1}}, byte_weights));
    }
    std::vector<NarrowWeights> weights(query_count);
    RoundNarrowWeights(relative_weights, summaries.data(), 1, weights);
    std::vector<int32_t> sums(query_count * kTestHeadSize);
    trial.AddOutput(AccumulateNarrowValueSums(
        {block.values.data(), kTestHeadSize, block.values.data()}, weights, sums));
    trial.AddOutput(sums);
  }
}

void RunKeyBias(KernelTrial& trial) {
  constexpr uint8_t kQueryStep = 125;
  KeyBiasLogits key_bias;
  const auto bias = trial.DrawValues<int32_t>(kTestHeadSize, 15);
  key_bias.Assign(bias, trial.DrawValues<uint64_t>(kTestHeadSize / 2, 62));
  std::vector<BlockVector<int32_t>> logits(1);
  key_bias.ComputeLogits(trial.DrawValues<int32_t>(kTestHeadSize, 15), 1237, 3, logits[0]);
  trial.AddOutput(logits);

  const NarrowTestBlock block = DrawNarrowBlock(trial);
  std::vector<NarrowQuery> queries(1);
  queries[0].Assign(trial.DrawValues<int8_t>(kTestHeadSize, 8), kQueryStep);
  auto byte_scores = trial.DrawValues<int32_t>(kTilePositions, 16);
  std::vector<BlockVector<int32_t>> scores(1);
  std::ranges::copy(byte_scores, scores[0].begin());
  std::vector<BlockVector<int16_t>> relative_weights(1);
  NarrowBlockSummary summary;
  WeighNarrowBlock(block.steps, kTestHeadSize, queries, scores, relative_weights, &summary, 1,
                   logits);
  trial.AddOutput(relative_weights);
  const auto steps = trial.DrawValues<uint8_t>(kTilePositions, 4);
  std::vector<uint16_t> weights(kTilePositions);
  trial.AddOutput(ComputeAttentionWeights(
      {byte_scores, steps, steps, kQueryStep, kTilePositions, {&summary, 1}, logits[0]}, weights));
  trial.AddOutput(weights);
}

void RunGeluAndWindow(KernelTrial& trial) {
  const auto gate = trial.DrawValues<int32_t>(kTestVectorSize, 20);
  std::vector<int64_t> products(gate.size());
  ApplyGeluGatedUnit(gate, trial.DrawValues<int32_t>(gate.size(), 20), products);
  trial.AddOutput(products);

  const NarrowTestBlock block = DrawNarrowBlock(trial);
  NarrowQuery query;
  query.Assign(trial.DrawValues<int8_t>(kTestHeadSize, 8), 125);
  BlockVector<int32_t> scores;
  std::ranges::copy(trial.DrawValues<int32_t>(kTilePositions, 10), scores.begin());
  std::vector<BlockVector<int16_t>> weights(1);
  NarrowBlockSummary summary;
  WeighNarrowBlockSuffix(block.steps, kTestHeadSize, query, 13, scores, weights[0], summary);
  trial.AddOutput(weights);
  trial.AddOutput(summary.mass);
}

void RunBlockQuantization(KernelTrial& trial) {
  const auto values = trial.DrawValues<int32_t>(kTestVectorSize, 28);
  std::vector<int8_t> quantized(values.size());
  DivideActivations(values, ChooseActivationStep(values, 55), quantized);
  trial.AddOutput(quantized);
}

void RunMatrixProducts(KernelTrial& trial) {
  constexpr size_t kRowCount = 2 * kPanelRows + 3;
  constexpr size_t kColumnCount = 136;
  for (const int value_bits : {4, 5, 8, 12, 16}) {
    auto values = trial.DrawValues<int32_t>(kRowCount * kColumnCount, value_bits);
    values[777] = 100'000;  // An overflow entry.
    const Bytes bytes = PackMatrix<int32_t>(kRowCount, kColumnCount, values,
                                            {.min_value_bits = value_bits == 5 ? 5 : 4});
    const Result<PackedMatrixView> matrix = PackedMatrixView::Parse(bytes);
    if (!matrix.IsOk()) return;  // The checksum then differs.
    matrix->UnpackRows<int32_t>(0, kRowCount, values);
    trial.AddOutput(values);
    // The count and the width of the inputs select the kernel's instructions.
    for (const auto& [input_count, input_bits] : {std::pair(1U, 8), {7, 6}, {11, 8}, {12, 4}}) {
      const auto input = trial.DrawValues<int8_t>(input_count * kColumnCount, input_bits);
      std::vector<int32_t> narrow(input_count * kRowCount);
      std::vector<int64_t> wide(narrow.size());
      MultiplyMatrix(*matrix, input, narrow, kRowCount);
      MultiplyMatrix(*matrix, input, wide, kRowCount);
      trial.AddOutput(narrow);
      trial.AddOutput(wide);
    }
  }
}

struct KnownAnswer {
  std::string_view kernel_name;
  void (*run_kernels)(KernelTrial& trial);
  uint64_t expected_checksum;  // Recorded with InstructionSet::kScalar.
};

constexpr std::array<KnownAnswer, 14> kKnownAnswers = {{
    {"rescaling", RunRescaling, 0x64926f281d3e5856},
    {"normalization", RunNormalization, 0x823393c37c8dd889},
    {"gated unit", RunGatedUnit, 0x11fc5c4e2dcd1813},
    {"RoPE", RunRope, 0xc8d95969c42d3ef4},
    {"quantization", RunQuantization, 0x09ab5e48ae888e7f},
    {"softmax", RunSoftmax, 0x3090b1eab5035cd1},
    {"tile access", RunTileAccess, 0x8a83ee85f0bd0dec},
    {"attention products", RunAttentionProducts, 0xf0f5329ce47e5637},
    {"narrowing", RunNarrowing, 0xfe78a2699d21e034},
    {"narrow attention", RunNarrowAttention, 0x7341e09cd81ff13b},
    {"key bias", RunKeyBias, 0x32c8386f751a1e7d},
    {"block quantization", RunBlockQuantization, 0x65c3b916117896b0},
    {"matrix products", RunMatrixProducts, 0x12af64d4ca44b54c},
    {"GELU and attention window", RunGeluAndWindow, 0xf6ba86d725d309af},
}};

}  // namespace

Status RunKnownAnswerTests() {
  std::string failures;
  for (const KnownAnswer& answer : kKnownAnswers) {
    KernelTrial trial;
    answer.run_kernels(trial);
    if (trial.GetChecksum() == answer.expected_checksum) continue;
    failures +=
        fmt::format("{}{} (checksum {:#018x}, expected {:#018x})", failures.empty() ? "" : ", ",
                    answer.kernel_name, trial.GetChecksum(), answer.expected_checksum);
  }
  if (failures.empty()) return {};
  return MakeError(StatusCode::kCorruption, "wrong results in the kernels for {}", failures);
}

}  // namespace codedlm::kernels
