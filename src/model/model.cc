#include "model/model.h"

#include "model/model_file.h"
#include "model/model_sections.h"

namespace codedlm {
namespace {

Result<PackedMatrixView> ParseMatrix(const ModelFileReader& file, uint32_t matrix_index,
                                     ByteView bytes) {
  const ModelConfig& config = file.GetIndex().config;
  const MatrixShape shape = config.GetMatrixShape(matrix_index);
  Result<PackedMatrixView> view = PackedMatrixView::Parse(bytes);
  // The bounds of the arithmetic and of the code depend on the range of the weights.
  if (view.IsOk() && view->GetRowCount() == shape.row_count &&
      view->GetColumnCount() == shape.column_count &&
      view->GetResultBound() <=
          int64_t{128} * config.GetMaxWeightMagnitude() * shape.column_count) {
    return view;
  }
  return file.MakeSectionError(
      GetMatrixSectionName(matrix_index),
      fmt::format("is not a {} x {} matrix of {}-bit weights", shape.row_count, shape.column_count,
                  config.weight_bits));
}

}  // namespace

struct Model::State {
  ModelFileReader file;
  ModelParameters parameters;
  // A copy: no round checks an embedding, and a mapping would follow later changes to the file.
  Bytes embeddings;
};

Result<Model> Model::Open(const std::filesystem::path& directory) {
  CODEDLM_ASSIGN_OR_RETURN(ModelFileReader file, ModelFileReader::Open(directory));
  CODEDLM_ASSIGN_OR_RETURN(ModelParameters parameters, ReadModelParameters(file));
  CODEDLM_ASSIGN_OR_RETURN(Bytes embeddings, file.ReadSection(kEmbeddingSection));
  const ModelConfig& config = file.GetIndex().config;
  const size_t expected_size = size_t{config.vocabulary_size} * config.hidden_size;
  if (embeddings.size() != expected_size) {
    return file.MakeSectionError(kEmbeddingSection,
                                 fmt::format("does not have {} bytes", expected_size));
  }
  return Model(std::make_shared<const State>(
      State{std::move(file), std::move(parameters), std::move(embeddings)}));
}

const Digest& Model::GetDigest() const { return state_->file.GetDigest(); }
const std::string& Model::GetName() const { return state_->file.GetIndex().name; }
const ModelConfig& Model::GetConfig() const { return state_->file.GetIndex().config; }
const ModelParameters& Model::GetParameters() const { return state_->parameters; }

std::span<const int8_t> Model::GetEmbedding(TokenId token) const {
  const ModelConfig& config = GetConfig();
  CODEDLM_CHECK(token < config.vocabulary_size);
  return ViewElements<int8_t>(state_->embeddings)
      .subspan(size_t{token} * config.hidden_size, config.hidden_size);
}

Result<Bytes> Model::ReadTextBundle() const { return state_->file.ReadSection(kTextBundleSection); }

Result<OwnedMatrix> Model::ReadMatrix(uint32_t matrix_index) const {
  CODEDLM_ASSIGN_OR_RETURN(Bytes section,
                           state_->file.ReadSection(GetMatrixSectionName(matrix_index)));
  SharedBytes bytes = ShareBytes(std::move(section));
  CODEDLM_ASSIGN_OR_RETURN(const PackedMatrixView view,
                           ParseMatrix(state_->file, matrix_index, *bytes));
  return OwnedMatrix{std::move(bytes), view};
}

Result<PackedMatrixView> Model::MapMatrix(uint32_t matrix_index) const {
  CODEDLM_ASSIGN_OR_RETURN(const ByteView bytes,
                           state_->file.MapSection(GetMatrixSectionName(matrix_index)));
  return ParseMatrix(state_->file, matrix_index, bytes);
}

}  // namespace codedlm
