#pragma once

#include <span>
#include <vector>

#include "base/status.h"
#include "base/thread_pool.h"
#include "model/import/batch_runner.h"
#include "model/import/input_calibration.h"
#include "model/import/progress_reporter.h"

namespace codedlm::model {

// Gives finer steps to the matrices that would lose far more than the others with `precisions`.
// The loss of each matrix is measured by adding its quantization noise to the 8-bit model of
// `runner`, on the first tokens of `sequences`.
Status RefinePrecisions(BatchRunner& runner, const TokenSequences& sequences,
                        std::span<const MatrixCalibration> calibrations, ThreadPool& pool,
                        ProgressReporter& progress, std::vector<MatrixPrecision>& precisions);

}  // namespace codedlm::model
