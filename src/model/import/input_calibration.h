#pragma once

#include <vector>

#include "base/bytes.h"
#include "base/status.h"
#include "base/thread_pool.h"
#include "model/import/batch_runner.h"
#include "model/import/progress_reporter.h"

namespace codedlm::model {

// What calibration has learned about one matrix of the 8-bit model.
struct MatrixCalibration {
  // [column]. The input channel is to be multiplied by its gain, and the weight column divided.
  std::vector<float> input_gains;
  // For ErrorFeedback, from the inputs after the gains and the rotation of the whole row.
  Buffer<float> input_directions;
  // The root mean square of the 8-bit weights after the division, in their original steps.
  float weight_deviation = 0;
};

// Returns the calibration of each matrix, from one pass over `sequences`. The result does not
// depend on the thread count.
Result<std::vector<MatrixCalibration>> CalibrateInputs(BatchRunner& runner,
                                                       const TokenSequences& sequences,
                                                       ThreadPool& pool,
                                                       ProgressReporter& progress);

}  // namespace codedlm::model
