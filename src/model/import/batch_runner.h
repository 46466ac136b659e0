#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <span>
#include <vector>

#include "base/status.h"
#include "base/thread_pool.h"
#include "model/forward_pass.h"
#include "model/model.h"
#include "model/sequence_cache.h"

namespace codedlm::model {

using TokenSequences = std::vector<std::vector<TokenId>>;

// Runs a batch of sequences through a model in one pass, one matrix at a time. Unlike the
// reference, it keeps at most 2 GiB of the matrices resident, and lets the caller observe or
// replace each linear map. Not thread-safe.
class BatchRunner {
 public:
  // Receives the input, shaped [token][matrix column] with the chunks' tokens in order. Returns the
  // products, shaped [token][matrix row], or nothing to abandon the pass.
  using LinearFunction =
      std::function<std::span<const int32_t>(uint32_t matrix_index, std::span<const int8_t> input)>;

  // `pool` must outlive the runner.
  static Result<std::unique_ptr<BatchRunner>> Open(const std::filesystem::path& directory,
                                                   ThreadPool& pool);
  BatchRunner(const Model& model, std::vector<kernels::PackedMatrixView> matrices,
              ThreadPool& pool);

  const ModelConfig& GetConfig() const { return model_.GetConfig(); }
  const kernels::PackedMatrixView& GetMatrix(uint32_t matrix_index) const {
    return matrices_[matrix_index];
  }

  // Chunk i starts or continues sequence i. The default `linear` is MultiplyInput.
  Status RunChunks(std::span<const Chunk> chunks, const LinearFunction& linear = {});
  // Runs whole sequences, and computes the logits of every token.
  Status RunSequences(const TokenSequences& sequences, const LinearFunction& linear = {});
  // As ForwardPass::GetLogits, after a pass that was not abandoned.
  std::span<const int32_t> GetLogits(size_t index) const { return pass_.GetLogits(index); }

  // Returns the products with the model's matrix, valid until the next call, followed by room for
  // `spare_token_count` more tokens.
  std::span<int32_t> MultiplyInput(uint32_t matrix_index, std::span<const int8_t> input,
                                   size_t spare_token_count = 0);

 private:
  void RunAttention();
  void ReleaseMatrix(uint32_t matrix_index) const;

  Model model_;
  std::vector<kernels::PackedMatrixView> matrices_;
  ThreadPool& pool_;
  KvLayout layout_;
  ForwardPass pass_;
  std::vector<SequenceCache> caches_;  // [sequence]
  Buffer<int32_t> products_;
};

}  // namespace codedlm::model
