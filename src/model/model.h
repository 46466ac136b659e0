#pragma once

#include <filesystem>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/digest.h"
#include "base/memory_damage.h"
#include "base/status.h"
#include "base/thread_pool.h"
#include "base/token_id.h"
#include "kernels/matrix_reader.h"
#include "kernels/packed_matrix.h"
#include "model/model_config.h"
#include "model/model_parameters.h"

namespace codedlm::model {

// A packed matrix and the bytes that it views. Cheap to copy.
struct OwnedMatrix {
  SharedBytes bytes;
  kernels::PackedMatrixView view;
};

// An opened model directory (docs/reference/model-format.md). Thread-safe; copies are cheap
// and share the open file. Damage is reported as kCorruption, naming the file and the section.
class Model {
 public:
  // Checks the digests of everything except the weight matrices and the text bundle.
  // With `embedding_copy_path`, it keeps a copy of the embeddings in that file, so that it can go
  // on reading them if the model file is damaged or overwritten.
  static Result<Model> Open(const std::filesystem::path& directory,
                            const std::filesystem::path& embedding_copy_path = {});

  // Covers the name, the configuration, every tensor and the text bundle.
  const Digest& GetDigest() const;
  const std::string& GetName() const;
  const ModelConfig& GetConfig() const;
  // Everything that the graph needs except the matrices and the embeddings.
  const ModelParameters& GetParameters() const;
  // Reads the hidden_size values of `token`, which must be below vocabulary_size, from disk. If
  // they fail their checksum, `values` are zeros and VerifyParameters fails.
  void ReadEmbedding(TokenId token, std::span<int8_t> values) const;

  // A computation that uses parameters or embeddings is valid only if VerifyParameters succeeds
  // after it, with the epoch from before it.
  uint64_t GetDamageEpoch() const;
  // Reloads the parameters if they fail their checksum. Fails if that has happened, or an embedding
  // was unreadable, since `epoch`; the caller then computes again. Reports to `damage` unless null.
  Status VerifyParameters(uint64_t epoch, DamageCounter* damage = nullptr) const;

  // Returns the memory that an opened model with this configuration occupies.
  static uint64_t ComputeMemoryBytes(const ModelConfig& config);

  // Reads the input of TextCodec::Load and checks its digest.
  Result<Bytes> ReadTextBundle() const;

  // Checks a weight matrix's digest and shape, to read it one panel at a time.
  Result<kernels::MatrixReader> OpenMatrix(uint32_t matrix_index) const;
  // Reads a weight matrix into memory that the result owns, and checks its digest and its shape.
  Result<OwnedMatrix> ReadMatrix(uint32_t matrix_index) const;
  // As ReadMatrix, but in place from the file's mapping, whose pages then stay resident. The view
  // is valid while any copy of this model exists. Each call checks the digest again.
  Result<kernels::PackedMatrixView> MapMatrix(uint32_t matrix_index) const;
  Result<std::vector<kernels::PackedMatrixView>> MapMatrices(ThreadPool& pool) const;

 private:
  struct State;
  explicit Model(std::shared_ptr<State> state) : state_(std::move(state)) {}

  std::shared_ptr<State> state_;
};

}  // namespace codedlm::model
