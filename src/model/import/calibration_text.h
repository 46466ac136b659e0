#pragma once

#include <filesystem>

#include "base/status.h"
#include "model/import/batch_runner.h"
#include "model/import/progress_reporter.h"
#include "text/text_codec.h"

namespace codedlm::model {

// Neither set is empty, and each sequence has from 2 to context_length tokens.
struct CalibrationText {
  TokenSequences calibration;  // Up to about 4,000 tokens.
  TokenSequences held_out;     // Up to about 1,000 tokens, only for measuring the loss.
};

// Lets the model continue 48 built-in prompts by 64 tokens each.
Result<CalibrationText> SampleCalibrationText(const text::TextCodec& codec, BatchRunner& runner,
                                              ProgressReporter& progress);

// Returns up to 256 tokens of built-in text for comparing a model with its checkpoint, and at
// least 2.
Result<std::vector<TokenId>> EncodeComparisonText(const text::TextCodec& codec,
                                                  size_t context_length);

// Takes 20 evenly spaced excerpts from a UTF-8 file of 4 KiB to 64 MiB.
Result<CalibrationText> ReadCalibrationText(const std::filesystem::path& path,
                                            const text::TextCodec& codec, size_t context_length);

}  // namespace codedlm::model
