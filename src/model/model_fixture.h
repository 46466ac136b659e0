#pragma once

#include <gtest/gtest.h>

#include <optional>
#include <vector>

#include "base/random.h"
#include "model/generated_model.h"

namespace codedlm::model {

// Generates models in a temporary directory, for this module's tests.
class ModelFixture : public ::testing::Test {
 protected:
  // Has every optional feature, and widths that are not powers of two.
  static constexpr ModelConfig kIrregularConfig = {.layer_count = 2,
                                                   .hidden_size = 72,
                                                   .head_count = 6,
                                                   .kv_head_count = 2,
                                                   .head_size = 48,
                                                   .feed_forward_size = 102,
                                                   .vocabulary_size = 301,
                                                   .context_length = 512,
                                                   .weight_bits = 8,
                                                   .norm_epsilon = 1 << 20,
                                                   .has_qkv_bias = true,
                                                   .has_qk_norm = true};

  Model CreateModel(const ModelConfig& config, uint64_t seed = 1) {
    return generated_.emplace(config, seed, "test").GetModel();
  }

  std::vector<TokenId> DrawTokens(size_t count) {
    std::vector<TokenId> tokens(count);
    for (TokenId& token : tokens) token = static_cast<TokenId>(random_.DrawBelow(256));
    return tokens;
  }

  // Of the latest model.
  const std::filesystem::path& GetDirectory() const { return generated_->GetDirectory(); }
  ThreadPool& GetPool() { return pool_; }

 private:
  std::optional<GeneratedModel> generated_;
  ThreadPool pool_{2};
  SplitMix64 random_{1};
};

}  // namespace codedlm::model
