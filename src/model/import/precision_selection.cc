#include "model/import/precision_selection.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>

#include "base/random.h"
#include "model/default_precision.h"
#include "model/import/float_vector.h"
#include "model/import/quantization_loss.h"

namespace codedlm::model {
namespace {

constexpr size_t kProbeLength = 32;
// Bounds the logits of a pass, which has one more sequence than this.
constexpr size_t kMaxProbesPerPass = 24;
// Any change makes the later 8-bit inputs round differently. Amplified noise stands out from that.
constexpr double kNoiseAmplification = 2;
// A matrix is refined if its divergence is above both this many nats and this many medians.
constexpr double kMinRefinedDivergence = 0.004;
constexpr double kMinRefinedMedianRatio = 4;
// Matrices above those limits are measured on this many sequences, and the median counts.
constexpr size_t kConfirmationCount = 5;

// Measures the divergence that the noise of a single matrix causes.
class NoiseProber {
 public:
  NoiseProber(BatchRunner& runner, std::span<const MatrixCalibration> calibrations,
              std::span<const MatrixPrecision> precisions, ThreadPool& pool)
      : runner_(runner), calibrations_(calibrations), precisions_(precisions), pool_(pool) {}

  // Appends a divergence on the start of `text` for each of the ascending `matrix_indices`.
  Status MeasureDivergences(std::span<const TokenId> text, std::span<const uint32_t> matrix_indices,
                            std::vector<std::vector<double>>& divergences_by_matrix,
                            ProgressReporter* progress = nullptr) {
    const std::span tokens = text.first(std::min(text.size(), kProbeLength));
    for (size_t first = 0; first < matrix_indices.size(); first += kMaxProbesPerPass) {
      const std::span probes =
          matrix_indices.subspan(first, std::min(kMaxProbesPerPass, matrix_indices.size() - first));
      CODEDLM_RETURN_IF_ERROR(runner_.RunSequences(
          TokenSequences(probes.size() + 1, {tokens.begin(), tokens.end()}),
          [&](uint32_t index, auto input) { return MultiplyWithNoise(index, input, probes); }));
      for (size_t probe = 0; probe < probes.size(); ++probe) {
        QuantizationLoss loss;
        loss.AddSequence(tokens, runner_.GetLogits(0), runner_.GetLogits(probe + 1), pool_);
        divergences_by_matrix[probes[probe]].push_back(loss.GetDivergence() /
                                                       (kNoiseAmplification * kNoiseAmplification));
      }
      // Probes of later matrices cost less, since they share the earlier products.
      const double rest = 1 - static_cast<double>(first + probes.size()) /
                                  static_cast<double>(matrix_indices.size());
      if (progress != nullptr) progress->ReportProgress(1 - rest * rest);
    }
    return {};
  }

 private:
  // Sequence 0 has no noise, and sequence i + 1 has that of matrix probes[i]. Until its matrix, a
  // sequence equals sequence 0.
  std::span<const int32_t> MultiplyWithNoise(uint32_t matrix_index, std::span<const int8_t> input,
                                             std::span<const uint32_t> probes) {
    const MatrixShape shape = runner_.GetConfig().GetMatrixShape(matrix_index);
    const size_t input_size = input.size() / (probes.size() + 1);
    const size_t token_count = input_size / shape.column_count;
    const size_t product_size = token_count * shape.row_count;
    const size_t distinct_count =
        1 + (std::ranges::lower_bound(probes, matrix_index) - probes.begin());
    const std::span<int32_t> products =
        runner_.MultiplyInput(matrix_index, input.first(distinct_count * input_size),
                              (probes.size() + 1 - distinct_count) * token_count);
    for (size_t index = distinct_count; index <= probes.size(); ++index) {
      std::copy_n(products.begin(), product_size, &products[index * product_size]);
    }
    if (distinct_count > probes.size() || probes[distinct_count - 1] != matrix_index) {
      return products;
    }
    for (size_t token = 0; token < token_count; ++token) {
      AddNoise(matrix_index, input.subspan(token * shape.column_count, shape.column_count),
               products.subspan(distinct_count * product_size + token * shape.row_count,
                                shape.row_count));
    }
    return products;
  }

  // Rounding to a step of 1 / deviation adds uniform noise, to both the weights and the input.
  void AddNoise(uint32_t matrix_index, std::span<const int8_t> input, std::span<int32_t> products) {
    const MatrixCalibration& calibration = calibrations_[matrix_index];
    const MatrixPrecision precision = precisions_[matrix_index];
    std::vector<float> channels(input.size());
    UnrotateToUnitVector(input, channels);
    const double input_norm =
        std::sqrt(SumSquares(input.size(), [&](size_t i) { return static_cast<float>(input[i]); }) *
                  SumSquares(input.size(),
                             [&](size_t i) { return channels[i] * calibration.input_gains[i]; }));
    const double width = kNoiseAmplification * input_norm * calibration.weight_deviation *
                         std::hypot(1 / GetWeightDeviation(precision.weight_bits),
                                    kPeakToDeviationRatio / precision.input_limit);
    for (int32_t& product : products) {
      product = static_cast<int32_t>(std::clamp<double>(
          product + width * (random_.DrawFraction() - 0.5), -kMaxLinearResult, kMaxLinearResult));
    }
  }

  BatchRunner& runner_;
  std::span<const MatrixCalibration> calibrations_;
  std::span<const MatrixPrecision> precisions_;
  ThreadPool& pool_;
  SplitMix64 random_{1};
};

std::string DescribeMatrix(const ModelConfig& config, uint32_t matrix_index) {
  constexpr std::array kNames = {"QKV", "attention output", "gate and up", "down"};
  if (config.GetMatrixKind(matrix_index) == MatrixKind::kLanguageModelHead) return "the LM head";
  return fmt::format("the {} matrix of layer {}", kNames[matrix_index % kNames.size()],
                     matrix_index / kNames.size());
}

}  // namespace

Status RefinePrecisions(BatchRunner& runner, const TokenSequences& sequences,
                        std::span<const MatrixCalibration> calibrations, ThreadPool& pool,
                        ProgressReporter& progress, std::vector<MatrixPrecision>& precisions) {
  NoiseProber prober(runner, calibrations, precisions, pool);
  std::vector<uint32_t> indices(precisions.size());
  std::iota(indices.begin(), indices.end(), 0);
  std::vector<std::vector<double>> divergences(precisions.size());
  CODEDLM_RETURN_IF_ERROR(prober.MeasureDivergences(sequences[0], indices, divergences, &progress));
  std::vector<double> first_divergences(divergences.size());
  for (const uint32_t index : indices) first_divergences[index] = divergences[index][0];
  const double limit =
      std::max(kMinRefinedDivergence, kMinRefinedMedianRatio * FindMedian(first_divergences));

  std::erase_if(indices, [&](uint32_t index) { return divergences[index][0] <= limit / 2; });
  for (size_t index = 1; index < std::min(kConfirmationCount, sequences.size()); ++index) {
    CODEDLM_RETURN_IF_ERROR(prober.MeasureDivergences(sequences[index], indices, divergences));
  }
  for (const uint32_t index : indices) {
    const double divergence = FindMedian(divergences[index]);
    MatrixPrecision& precision = precisions[index];
    // One more bit for the weights and for the input divides the divergence by 4.
    double remaining = divergence;
    for (; remaining > limit && precision != MatrixPrecision{}; remaining /= 4) {
      precision = {std::min(precision.weight_bits + 1, 8U),
                   std::min(2 * precision.input_limit + 1, 127U)};
    }
    if (remaining == divergence) continue;
    progress.ReportMessage(fmt::format("using {}-bit weights for {}, which would lose {:.3f} nats",
                                       precision.weight_bits,
                                       DescribeMatrix(runner.GetConfig(), index), divergence));
  }
  return {};
}

}  // namespace codedlm::model
