#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <optional>
#include <string>

#include "base/status.h"
#include "base/thread_pool.h"
#include "model/import/quantization_loss.h"
#include "model/model_config.h"

namespace codedlm::model {

inline constexpr double kMaxExpectedDivergence = 0.1;

struct ImportOptions {
  std::filesystem::path source_directory;
  std::filesystem::path output_directory;
  std::string name;                                        // Empty selects GetDefaultModelName.
  uint32_t weight_bits = 5;                                // 4, 5 or 8.
  uint32_t arithmetic_version = kLatestArithmeticVersion;  // The highest that may be used.
  std::optional<bool> has_narrow_cache;                    // Replaces the version's default.
  // The limit of the KL divergence from the float model, in nats. That of a model below 8 bits is
  // the sum of both parts of its ImportLoss.
  double max_divergence = kMaxExpectedDivergence;
  // Whether a model that exceeds that limit only by its `weight_bits` gets 8 bits, and no error.
  bool falls_back_to_eight_bits = false;
  uint32_t max_context_length = UINT32_MAX;  // Lowers the context length of the source.
  // Whether an adapter is merged without comparing the weights with the base model that it names.
  bool trusts_adapter_base = false;
  // A text file. Empty lets the model sample its own calibration text.
  std::filesystem::path calibration_path;
  // Optional. Receives lines for the user: progress and warnings.
  std::function<void(const std::string& message)> on_message;
};

struct ImportLoss {
  QuantizationLoss against_float;  // Of the 8-bit model, on built-in text.
  // Of a model below 8 bits, on held-out text.
  std::optional<QuantizationLoss> against_eight_bits;
};

// Returns "owner/name" for a snapshot in the Hugging Face cache, or else the directory's name.
std::string GetDefaultModelName(const std::filesystem::path& source_directory);

// Converts a Hugging Face safetensors directory (docs/guide/model-import.md). The output directory
// keeps any model that it held until the new one is complete and has passed its comparisons.
Result<ImportLoss> ImportModel(const ImportOptions& options, ThreadPool& pool);

}  // namespace codedlm::model
