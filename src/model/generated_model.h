#pragma once

#include <cstdint>
#include <filesystem>
#include <string_view>

#include "base/temporary_directory.h"
#include "model/model.h"
#include "model/presets.h"

namespace codedlm::model {

// The smallest shape that still has grouped-query attention, several layers, and matrices whose
// row counts most codes must pad.
inline constexpr ModelConfig kMicroModelConfig{.layer_count = 2,
                                               .hidden_size = 32,
                                               .head_count = 2,
                                               .kv_head_count = 1,
                                               .head_size = 16,
                                               .feed_forward_size = 48,
                                               .vocabulary_size = 100,
                                               .context_length = 512,
                                               .weight_bits = 4,
                                               .norm_epsilon = 1 << 23};

// For tests: a model with random weights, whose files exist as long as this object.
class GeneratedModel {
 public:
  explicit GeneratedModel(const ModelConfig& config = kMicroModelConfig, uint64_t seed = 1,
                          std::string_view name = "generated")
      : model_(*GenerateAndOpenModel(name, config, seed, directory_.GetPath())) {}

  const Model& GetModel() const { return model_; }
  const std::filesystem::path& GetDirectory() const { return directory_.GetPath(); }

 private:
  static Result<Model> GenerateAndOpenModel(std::string_view name, const ModelConfig& config,
                                            uint64_t seed, const std::filesystem::path& directory) {
    ThreadPool pool(1);
    CODEDLM_RETURN_IF_ERROR(GenerateModel(name, config, seed, directory, pool));
    return Model::Open(directory);
  }

  TemporaryDirectory directory_;
  Model model_;
};

}  // namespace codedlm::model
