#pragma once

#include <filesystem>
#include <set>
#include <string>
#include <string_view>

#include "base/status.h"

namespace codedlm::model {

inline constexpr std::string_view kAdapterConfigName = "adapter_config.json";
inline constexpr std::string_view kAdapterWeightsName = "adapter_model.safetensors";

struct WeightFiles {
  std::set<std::string> base_names;  // model.safetensors, or the files of the index.
  bool has_adapter = false;          // kAdapterConfigName and kAdapterWeightsName both exist.
};

// Returns the weight files of a Hugging Face directory. Any other file that may hold weights is an
// error that names it, apart from the copies in other formats that the hub's repositories include.
Result<WeightFiles> ListWeightFiles(const std::filesystem::path& directory);

}  // namespace codedlm::model
