#include "model/model.h"

#include <spdlog/spdlog.h>

#include <atomic>
#include <mutex>
#include <optional>

#include "kernels/checksum.h"
#include "model/embedding_table.h"
#include "model/model_file.h"
#include "model/model_sections.h"

namespace codedlm::model {
namespace {

Status MakeMatrixError(const ModelFileReader& file, uint32_t matrix_index) {
  const ModelConfig& config = file.GetIndex().config;
  const MatrixShape shape = config.GetMatrixShape(matrix_index);
  return file.MakeSectionError(
      GetMatrixSectionName(matrix_index),
      fmt::format("is not a {} x {} matrix of {}-bit weights", shape.row_count, shape.column_count,
                  config.weight_bits));
}

// The bounds of the arithmetic and of the code depend on the range of the weights.
bool IsExpectedMatrix(const ModelConfig& config, uint32_t matrix_index, const auto& matrix) {
  const MatrixShape shape = config.GetMatrixShape(matrix_index);
  return matrix.GetRowCount() == shape.row_count && matrix.GetColumnCount() == shape.column_count &&
         matrix.GetResultBound() <=
             int64_t{128} * config.GetMaxWeightMagnitude() * shape.column_count;
}

Result<kernels::PackedMatrixView> ParseMatrix(const ModelFileReader& file, uint32_t matrix_index,
                                              ByteView bytes) {
  Result<kernels::PackedMatrixView> view = kernels::PackedMatrixView::Parse(bytes);
  if (view.IsOk() && IsExpectedMatrix(file.GetIndex().config, matrix_index, *view)) return view;
  return MakeMatrixError(file, matrix_index);
}

uint64_t ComputeRangeChecksum(std::span<const std::span<std::byte>> ranges) {
  uint64_t checksum = 0;
  for (const auto range : ranges) checksum = kernels::ComputeChecksum(ViewBytes(range), checksum);
  return checksum;
}

}  // namespace

struct Model::State {
  State(ModelFileReader model_file, ModelParameters model_parameters)
      : file(std::move(model_file)),
        parameters(std::move(model_parameters)),
        parameter_memory(ListParameterMemory(file.GetIndex().config, parameters)),
        parameter_checksum(ComputeRangeChecksum(parameter_memory)) {}

  // Writes only the damaged bytes, because other threads may be computing with the parameters.
  Status ReloadParameters() {
    CODEDLM_ASSIGN_OR_RETURN(ModelParameters reloaded, ReadModelParameters(file));
    const auto sources = ListParameterMemory(file.GetIndex().config, reloaded);
    parameter_checksum = ComputeRangeChecksum(sources);
    parameter_memory = ListParameterMemory(file.GetIndex().config, parameters);
    for (size_t index = 0; index < sources.size(); ++index) {
      const std::span<std::byte> destination = parameter_memory[index];
      CODEDLM_CHECK(destination.size() == sources[index].size());
      for (size_t i = 0; i < destination.size(); ++i) {
        if (destination[i] != sources[index][i]) destination[i] = sources[index][i];
      }
    }
    return {};
  }

  // Requires `mutex`.
  void RecordDamage(Status status) {
    last_damage = std::move(status);
    is_damage_reported = false;
    ++damage_epoch;
  }

  ModelFileReader file;
  ModelParameters parameters;
  std::optional<EmbeddingTable> embeddings;
  std::atomic<uint64_t> damage_epoch = 0;

  std::mutex mutex;  // Guards the members below.
  std::vector<std::span<std::byte>> parameter_memory;
  uint64_t parameter_checksum;
  Status last_damage;
  bool is_damage_reported = true;
};

Result<Model> Model::Open(const std::filesystem::path& directory,
                          const std::filesystem::path& embedding_copy_path) {
  CODEDLM_ASSIGN_OR_RETURN(ModelFileReader file, ModelFileReader::Open(directory));
  CODEDLM_ASSIGN_OR_RETURN(ModelParameters parameters, ReadModelParameters(file));
  auto state = std::make_shared<State>(std::move(file), std::move(parameters));
  CODEDLM_ASSIGN_OR_RETURN(state->embeddings, EmbeddingTable::Open(state->file));
  if (!embedding_copy_path.empty()) {
    if (const Status status = state->embeddings->KeepCopy(embedding_copy_path); !status.IsOk()) {
      spdlog::warn("the embeddings have no second copy: {}", status.GetMessage());
    }
  }
  return Model(std::move(state));
}

const Digest& Model::GetDigest() const { return state_->file.GetDigest(); }
const std::string& Model::GetName() const { return state_->file.GetIndex().name; }
const ModelConfig& Model::GetConfig() const { return state_->file.GetIndex().config; }
const ModelParameters& Model::GetParameters() const { return state_->parameters; }

void Model::ReadEmbedding(TokenId token, std::span<int8_t> values) const {
  Status status = state_->embeddings->ReadRow(token, values);
  if (status.IsOk()) return;
  std::ranges::fill(values, 0);
  const std::lock_guard lock(state_->mutex);
  state_->RecordDamage(std::move(status));
}

uint64_t Model::GetDamageEpoch() const { return state_->damage_epoch; }

Status Model::VerifyParameters(uint64_t epoch, DamageCounter* damage) const {
  State& state = *state_;
  const std::lock_guard lock(state.mutex);
  if (ComputeRangeChecksum(state.parameter_memory) != state.parameter_checksum) {
    constexpr std::string_view kProblem = "the model's parameters were damaged in memory";
    // The epoch changes after the repair, so that no computation in the new epoch sees the damage.
    const Status status = state.ReloadParameters();
    state.RecordDamage(status.IsOk()
                           ? MakeError(StatusCode::kCorruption, "{}, and are reloaded", kProblem)
                           : status.AddContext(kProblem));
  }
  if (damage != nullptr && !std::exchange(state.is_damage_reported, true)) {
    damage->ReportDamage(DamageKind::kModelParameters, state.last_damage.GetMessage());
  }
  return epoch == state.damage_epoch ? Status() : state.last_damage;
}

uint64_t Model::ComputeMemoryBytes(const ModelConfig& config) {
  uint64_t mantissa_count =
      config.vocabulary_size +
      ((config.has_output_norms ? 4 : 2) * uint64_t{config.layer_count} + 1) * config.hidden_size;
  for (uint32_t index = 0; index < config.GetMatrixCount(); ++index) {
    mantissa_count += config.GetMatrixShape(index).row_count;
  }
  const uint64_t bias_count =
      config.has_qkv_bias ? uint64_t{config.layer_count} * config.GetMatrixShape(0).row_count : 0;
  return mantissa_count * sizeof(int16_t) + bias_count * sizeof(int32_t) +
         EmbeddingTable::ComputeMemoryBytes(config);
}

Result<Bytes> Model::ReadTextBundle() const { return state_->file.ReadSection(kTextBundleSection); }

Result<kernels::MatrixReader> Model::OpenMatrix(uint32_t matrix_index) const {
  const ModelFileReader& file = state_->file;
  const std::string name = GetMatrixSectionName(matrix_index);
  CODEDLM_ASSIGN_OR_RETURN(const SectionRecord section, file.FindSection(name));
  const auto read_bytes = [state = state_, section](uint64_t offset, std::span<uint8_t> output) {
    return state->file.GetFile().ReadBytes(section.offset + offset, output);
  };
  Result<kernels::MatrixReader> matrix = kernels::MatrixReader::Open(
      {file.DescribeDamagedSection(name), section.size, section.digest, read_bytes});
  if (!matrix.IsOk() || IsExpectedMatrix(GetConfig(), matrix_index, *matrix)) return matrix;
  return MakeMatrixError(file, matrix_index);
}

Result<OwnedMatrix> Model::ReadMatrix(uint32_t matrix_index) const {
  CODEDLM_ASSIGN_OR_RETURN(Bytes section,
                           state_->file.ReadSection(GetMatrixSectionName(matrix_index)));
  SharedBytes bytes = MakeSharedBytes(std::move(section));
  CODEDLM_ASSIGN_OR_RETURN(const kernels::PackedMatrixView view,
                           ParseMatrix(state_->file, matrix_index, *bytes));
  return OwnedMatrix{std::move(bytes), view};
}

Result<kernels::PackedMatrixView> Model::MapMatrix(uint32_t matrix_index) const {
  CODEDLM_ASSIGN_OR_RETURN(const ByteView bytes,
                           state_->file.MapSection(GetMatrixSectionName(matrix_index)));
  return ParseMatrix(state_->file, matrix_index, bytes);
}

Result<std::vector<kernels::PackedMatrixView>> Model::MapMatrices(ThreadPool& pool) const {
  std::vector<std::optional<Result<kernels::PackedMatrixView>>> results(
      GetConfig().GetMatrixCount());
  pool.ParallelFor(results.size(), [&](size_t index, size_t /*thread_index*/) {
    results[index] = MapMatrix(static_cast<uint32_t>(index));
  });
  std::vector<kernels::PackedMatrixView> matrices;
  for (const auto& result : results) {
    CODEDLM_RETURN_IF_ERROR(result->GetStatus());
    matrices.push_back(**result);
  }
  return matrices;
}

}  // namespace codedlm::model
