#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "model/model_file.h"
#include "model/model_parameters.h"

// The names and encodings of a model file's sections (docs/reference/model-format.md).

namespace codedlm::model {

inline constexpr std::string_view kEmbeddingSection = "embeddings";
inline constexpr std::string_view kTextBundleSection = "text_bundle";

std::string GetMatrixSectionName(uint32_t matrix_index);

// `parameters` have the sizes that `config` gives them.
Status WriteModelParameters(const ModelConfig& config, const ModelParameters& parameters,
                            ModelFileWriter& writer);
// Checks every digest, size and exponent.
Result<ModelParameters> ReadModelParameters(const ModelFileReader& reader);

// Returns the memory of every value of `parameters`, in an order that depends only on `config`.
std::vector<std::span<std::byte>> ListParameterMemory(const ModelConfig& config,
                                                      ModelParameters& parameters);

}  // namespace codedlm::model
