#include "model/import/input_calibration.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "model/import/error_feedback.h"
#include "model/import/float_vector.h"

namespace codedlm::model {
namespace {

using Energies = std::vector<float>;

// Column energies come from this many evenly spaced panels of rows.
constexpr size_t kMaxSampledPanelCount = 128;
// Times the median, this is added to each energy. It limits the gain of a channel that the
// calibration text happens not to use.
constexpr float kEnergyFloor = 0.3F;
// Keep the scaled values and row scales well within their ranges.
constexpr float kMinGain = 1.0F / 32;
constexpr float kMaxGain = 4;

// Returns the rows of `rotated` as unit vectors over the channels before the rotation. Equal norms
// suit the quantizers, whose noise is proportional to each row's norm.
Buffer<float> UnrotateRows(std::span<const int8_t> rotated, size_t column_count, ThreadPool& pool) {
  Buffer<float> rows(rotated.size());
  pool.ParallelFor(rotated.size() / column_count, [&](size_t row, size_t /*thread_index*/) {
    UnrotateToUnitVector(rotated.subspan(row * column_count, column_count),
                         {&rows[row * column_count], column_count});
  });
  return rows;
}

Energies SumColumnEnergies(std::span<const float> rows, size_t column_count) {
  Energies energies(column_count);
  kernels::RunVectorized([=, sums = energies.data()] {
    for (size_t offset = 0; offset < rows.size(); offset += column_count) {
      for (size_t i = 0; i < column_count; ++i) sums[i] += rows[offset + i] * rows[offset + i];
    }
  });
  return energies;
}

Buffer<int8_t> SampleWeightRows(const kernels::PackedMatrixView& matrix) {
  const size_t panel_count = DivideRoundingUp(matrix.GetRowCount(), kernels::kPanelRows);
  const size_t stride = kernels::kPanelRows * DivideRoundingUp(panel_count, kMaxSampledPanelCount);
  Buffer<int8_t> rows;
  for (size_t first_row = 0; first_row < matrix.GetRowCount(); first_row += stride) {
    const size_t row_count = std::min(kernels::kPanelRows, matrix.GetRowCount() - first_row);
    const size_t offset = rows.size();
    rows.resize(offset + row_count * matrix.GetColumnCount());
    matrix.UnpackRows(first_row, row_count, std::span(rows).subspan(offset));
  }
  return rows;
}

// The query heads of one KV head read the same values, so their channels must share a gain.
void AverageOverHeadGroups(const ModelConfig& config, Energies& energies) {
  Energies means(config.GetKeySize());
  for (size_t column = 0; column < energies.size(); ++column) {
    means[config.GetValueChannel(column)] +=
        energies[column] / static_cast<float>(config.GetHeadsPerKvHead());
  }
  for (size_t column = 0; column < energies.size(); ++column) {
    energies[column] = means[config.GetValueChannel(column)];
  }
}

// The noise of both quantizers is proportional to sum(input energy * gain^2) * sum(weight energy /
// gain^2), which these gains minimize.
std::vector<float> ComputeGains(const Energies& inputs, const Energies& weights) {
  constexpr float kMinEnergy = 1e-12F;
  const float input_floor = kEnergyFloor * FindMedian(inputs) + kMinEnergy;
  const float weight_floor = kEnergyFloor * FindMedian(weights) + kMinEnergy;
  std::vector<float> gains(inputs.size());
  for (size_t i = 0; i < gains.size(); ++i) {
    gains[i] = std::sqrt(std::sqrt((weights[i] + weight_floor) / (inputs[i] + input_floor)));
  }
  const float median = FindMedian(gains);
  for (float& gain : gains) gain = std::clamp(gain / median, kMinGain, kMaxGain);
  return gains;
}

float ComputeWeightDeviation(std::span<const int8_t> weights, const Energies& energies,
                             std::span<const float> gains) {
  const float square_sum =
      SumSquares(weights.size(), [=](size_t i) { return static_cast<float>(weights[i]); });
  if (square_sum == 0) return 0;
  const float energy_ratio =
      SumTerms(gains.size(), [&](size_t i) { return energies[i] / (gains[i] * gains[i]); }) /
      std::accumulate(energies.begin(), energies.end(), 0.0F);
  return std::sqrt(square_sum / static_cast<float>(weights.size()) * energy_ratio);
}

MatrixCalibration CalibrateMatrix(const BatchRunner& runner, uint32_t matrix_index,
                                  std::span<const int8_t> input, ThreadPool& pool) {
  const size_t column_count = runner.GetMatrix(matrix_index).GetColumnCount();
  const Buffer<int8_t> weights = SampleWeightRows(runner.GetMatrix(matrix_index));
  Energies weight_energies =
      SumColumnEnergies(UnrotateRows(weights, column_count, pool), column_count);
  Buffer<float> inputs = UnrotateRows(input, column_count, pool);
  Energies input_energies = SumColumnEnergies(inputs, column_count);
  if (runner.GetConfig().GetMatrixKind(matrix_index) == MatrixKind::kAttentionOutput) {
    AverageOverHeadGroups(runner.GetConfig(), weight_energies);
    AverageOverHeadGroups(runner.GetConfig(), input_energies);
  }
  MatrixCalibration calibration = {.input_gains = ComputeGains(input_energies, weight_energies)};
  const std::span<const float> gains = calibration.input_gains;
  calibration.weight_deviation = ComputeWeightDeviation(weights, weight_energies, gains);
  pool.ParallelFor(inputs.size() / column_count, [&](size_t token, size_t /*thread_index*/) {
    const std::span row(&inputs[token * column_count], column_count);
    for (size_t i = 0; i < column_count; ++i) row[i] *= gains[i];
    RotateFloats(row);
    NormalizeVector(row);
  });
  calibration.input_directions = ErrorFeedback::FindInputDirections(inputs, column_count, pool);
  return calibration;
}

}  // namespace

Result<std::vector<MatrixCalibration>> CalibrateInputs(BatchRunner& runner,
                                                       const TokenSequences& sequences,
                                                       ThreadPool& pool,
                                                       ProgressReporter& progress) {
  const uint32_t matrix_count = runner.GetConfig().GetMatrixCount();
  std::vector<MatrixCalibration> calibrations;
  const auto observe_input = [&](uint32_t index, std::span<const int8_t> input) {
    progress.ReportProgress(static_cast<double>(index) / matrix_count);
    calibrations.push_back(CalibrateMatrix(runner, index, input, pool));
    // The logits are not needed.
    return index + 1 == matrix_count ? std::span<int32_t>() : runner.MultiplyInput(index, input);
  };
  CODEDLM_RETURN_IF_ERROR(runner.RunSequences(sequences, observe_input));
  return calibrations;
}

}  // namespace codedlm::model
