#pragma once

#include <span>

#include "base/status.h"
#include "base/thread_pool.h"
#include "model/import/checkpoint.h"
#include "model/import/input_calibration.h"
#include "model/import/progress_reporter.h"
#include "model/model_file.h"

namespace codedlm::model {

// Quantizes and writes every tensor at the precision of `config`, holding about two copies of one
// integer matrix in memory. `calibrations` is empty or has an element for each matrix.
Status ImportTensors(const SourceConfig& config, const Checkpoint& checkpoint,
                     std::span<const MatrixCalibration> calibrations, ThreadPool& pool,
                     ProgressReporter& progress, ModelFileWriter& writer);

}  // namespace codedlm::model
