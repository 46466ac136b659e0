#pragma once

#include <filesystem>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/digest.h"
#include "base/status.h"
#include "kernels/packed_matrix.h"
#include "model/model_config.h"
#include "model/model_parameters.h"
#include "model/sampling_parameters.h"

namespace codedlm {

// A packed matrix and the bytes that it views. Cheap to copy.
struct OwnedMatrix {
  SharedBytes bytes;
  PackedMatrixView view;
};

// An opened model directory (docs/model-format.md). Immutable and thread-safe; copies are cheap
// and share the open file. Damage is reported as kCorruption, naming the file and the section.
class Model {
 public:
  // Checks the digests of everything except the weight matrices and the text bundle.
  static Result<Model> Open(const std::filesystem::path& directory);

  // Covers the name, the configuration, every tensor and the text bundle.
  const Digest& GetDigest() const;
  const std::string& GetName() const;
  const ModelConfig& GetConfig() const;
  // Everything that the graph needs except the matrices and the embeddings.
  const ModelParameters& GetParameters() const;
  // Returns the hidden_size values of `token`, which must be below vocabulary_size. Open copies
  // all embeddings, vocabulary_size * hidden_size bytes, into memory.
  std::span<const int8_t> GetEmbedding(TokenId token) const;

  // Reads the input of TextCodec::Load and checks its digest.
  Result<Bytes> ReadTextBundle() const;

  // Reads a weight matrix into memory that the result owns, and checks its digest and its shape.
  Result<OwnedMatrix> ReadMatrix(uint32_t matrix_index) const;
  // As ReadMatrix, but in place from the file's mapping, whose pages then stay resident. The view
  // is valid while any copy of this model exists. Each call checks the digest again.
  Result<PackedMatrixView> MapMatrix(uint32_t matrix_index) const;

 private:
  struct State;
  explicit Model(std::shared_ptr<const State> state) : state_(std::move(state)) {}

  std::shared_ptr<const State> state_;
};

}  // namespace codedlm
