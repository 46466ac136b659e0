#include "coding/freivalds.h"

#include <algorithm>
#include <array>
#include <mutex>
#include <vector>

#include "coding/checksummed_file.h"
#include "coding/field_vector.h"
#include "coding/weight_row_order.h"

// The secret vector r of a matrix W with segments W_j is the outer product of k *segment factors*
// c_j and a *projection* p of one segment's length. A result y passes if, for each row x of the
// input, sum_j c_j (p . y_j) == (sum_j c_j p^T W_j) . x. Keeping each p^T W_j as well lets a single
// share be checked.

namespace codedlm::coding {
namespace {

constexpr ChecksummedFileFormat kKeyFileFormat = {"CDLMKEYS", "a weight key file", 3};

size_t CountColumns(const model::ModelConfig& config) {
  size_t count = 0;
  for (uint32_t index = 0; index < config.GetMatrixCount(); ++index) {
    count += config.GetMatrixShape(index).column_count;
  }
  return count;
}

// Returns the sum of the rows of a segment, each multiplied by its projection element.
Result<std::vector<FieldElement>> ProjectRows(const kernels::MatrixReader& matrix,
                                              const WeightRowOrder& order, size_t segment,
                                              std::span<const FieldElement> projection) {
  const size_t column_count = matrix.GetColumnCount();
  RowCombiner combiner(column_count);
  Buffer<int8_t> values(kernels::kPanelRows * column_count);
  Status status;
  order.VisitRuns(segment, {0, order.GetSegmentLength()}, [&](size_t row, kernels::RowRange run) {
    const auto add_rows = [&](const kernels::PackedMatrixView& panel, size_t panel_row,
                              size_t count) {
      const std::span rows(values.data(), count * column_count);
      panel.UnpackRows(panel_row, count, rows);
      combiner.AddRows(projection.subspan(std::exchange(row, row + count), count), rows);
    };
    if (status.IsOk()) status = matrix.VisitRows(run.first_row, run.row_count, add_rows);
  });
  CODEDLM_RETURN_IF_ERROR(status);
  std::vector<FieldElement> sums(column_count);
  combiner.TakeSums(sums);
  return sums;
}

void AddMultiple(FieldElement factor, std::span<const FieldElement> addends,
                 std::span<FieldElement> sums) {
  for (size_t i = 0; i < sums.size(); ++i) sums[i] += factor * addends[i];
}

}  // namespace

struct WeightKeys::State {
  struct MatrixKeys {
    size_t column_count = 0;
    size_t segment_length = 0;
    size_t offset = 0;  // Of the stored keys, in elements.
    NarrowFieldVector combined_key;
  };

  State(const Code& code, const model::Model& model, const StationSecret& secret)
      : segment_count(code.GetDataShardCount()),
        segment_factors(DeriveSecretElements(secret, "weight segment factors", segment_count)),
        row_factor(DeriveSecretElements(secret, "weight row factor", 1)[0]),
        identity(Hasher()
                     .AddBytes(secret)
                     .AddText("weight key identity")
                     .AddBytes(model.GetDigest())
                     .AddInteger(segment_count)
                     .FinishDigest()) {
    size_t longest_segment = 0;
    for (uint32_t index = 0; index < model.GetConfig().GetMatrixCount(); ++index) {
      const model::MatrixShape shape = model.GetConfig().GetMatrixShape(index);
      matrices.push_back({shape.column_count, code.GetSegmentLength(shape.row_count), key_count});
      key_count += segment_count * shape.column_count;
      longest_segment = std::max(longest_segment, matrices.back().segment_length);
    }
    projection = DeriveSecretElements(secret, "weight projection", longest_segment);
    split_projection.Assign(projection);
  }

  size_t GetContentSize() const { return sizeof(identity) + key_count * sizeof(FieldElement); }

  std::span<const FieldElement> GetStoredKey(const MatrixKeys& matrix, size_t segment) const {
    return ViewElements<FieldElement>(ByteView(content).subspan(sizeof(identity)))
        .subspan(matrix.offset + segment * matrix.column_count, matrix.column_count);
  }

  Status AppendMatrixKeys(const kernels::MatrixReader& matrix, const WeightRowOrder& order) {
    for (size_t segment = 0; segment < segment_count; ++segment) {
      CODEDLM_ASSIGN_OR_RETURN(const std::vector<FieldElement> key,
                               ProjectRows(matrix, order, segment, projection));
      AppendBytes(content, ViewBytes(key));
    }
    return {};
  }

  void CombineSegmentKeys() {
    for (MatrixKeys& matrix : matrices) {
      std::vector<FieldElement> sums(matrix.column_count);
      for (size_t segment = 0; segment < segment_count; ++segment) {
        AddMultiple(segment_factors[segment], GetStoredKey(matrix, segment), sums);
      }
      matrix.combined_key.Assign(sums);
    }
  }

  std::vector<ByteView> ListMemory() const {
    std::vector<ByteView> ranges = {ViewBytes(segment_factors),
                                    ViewBytes(std::span(&row_factor, 1)), ViewBytes(projection),
                                    split_projection.ViewLimbs(), content};
    for (const MatrixKeys& matrix : matrices) ranges.push_back(matrix.combined_key.ViewLimbs());
    return ranges;
  }

  Digest ComputeMemoryDigest() const {
    Hasher hasher;
    for (const ByteView range : ListMemory()) hasher.AddBytes(range);
    return hasher.FinishDigest();
  }

  Digest memory_digest{};
  size_t segment_count;
  std::vector<FieldElement> segment_factors;
  FieldElement row_factor;  // A fingerprint weights each input row by a power of it.
  Digest identity;
  std::vector<FieldElement> projection;
  WideFieldVector split_projection;
  std::vector<MatrixKeys> matrices;
  size_t key_count = 0;
  Bytes content;  // The key file's: `identity`, then FieldElement[matrix][segment][column].
};

struct WeightKeys::Holder {
  std::mutex mutex;
  std::shared_ptr<const State> state;
};

class WeightKeys::Check final : public ResultCheck {
 public:
  Check(WeightKeys keys, uint32_t matrix_index, std::span<const int8_t> input)
      : keys_(std::move(keys)), matrix_index_(matrix_index), input_(input) {
    const auto state = keys_.GetState();
    const State::MatrixKeys& matrix = state->matrices.at(matrix_index);
    CODEDLM_CHECK(input.size() % matrix.column_count == 0);
    segment_length_ = matrix.segment_length;
    row_count_ = input.size() / matrix.column_count;
  }

  bool IsResultCorrect(std::span<const int32_t> result) const override {
    const auto state = keys_.GetState();
    const size_t length = segment_length_;
    CODEDLM_CHECK(result.size() == row_count_ * state->segment_count * length);
    bool is_correct = true;
    for (size_t row = 0; row < row_count_; ++row) {
      FieldElement sum;
      for (const FieldElement factor : state->segment_factors) {
        sum += factor * state->split_projection.ComputeDotProduct(result.first(length));
        result = result.subspan(length);
      }
      is_correct &=
          sum == state->matrices[matrix_index_].combined_key.ComputeDotProduct(GetInputRow(row));
    }
    return is_correct;
  }

  FieldElement ComputeFingerprint(std::span<const int64_t> share) const override {
    const auto state = keys_.GetState();
    const size_t length = segment_length_;
    return FoldRows(state->row_factor, row_count_, [&](size_t row) {
      return ComputeDotProduct(state->projection, share.subspan(row * length, length));
    });
  }

  std::vector<FingerprintEquation> ComputeEquations() const override {
    const auto state = keys_.GetState();
    std::vector<FingerprintEquation> equations(state->segment_count);
    NarrowFieldVector key;
    for (size_t segment = 0; segment < equations.size(); ++segment) {
      key.Assign(state->GetStoredKey(state->matrices[matrix_index_], segment));
      equations[segment].coefficients[segment] = FieldElement::FromUnsigned(1);
      equations[segment].value = FoldProducts(*state, key);
    }
    return equations;
  }

 private:
  std::span<const int8_t> GetInputRow(size_t row) const {
    const size_t column_count = input_.size() / row_count_;
    return input_.subspan(row * column_count, column_count);
  }

  FieldElement FoldProducts(const State& state, const NarrowFieldVector& key) const {
    return FoldRows(state.row_factor, row_count_,
                    [&](size_t row) { return key.ComputeDotProduct(GetInputRow(row)); });
  }

  WeightKeys keys_;
  uint32_t matrix_index_;
  std::span<const int8_t> input_;
  size_t segment_length_;
  size_t row_count_;
};

WeightKeys::WeightKeys(std::shared_ptr<State> state) : holder_(std::make_shared<Holder>()) {
  state->CombineSegmentKeys();
  state->memory_digest = state->ComputeMemoryDigest();
  holder_->state = std::move(state);
}

std::shared_ptr<const WeightKeys::State> WeightKeys::GetState() const {
  const std::lock_guard lock(holder_->mutex);
  return holder_->state;
}

bool WeightKeys::IsIntact() const {
  const auto state = GetState();
  return state->ComputeMemoryDigest() == state->memory_digest;
}

std::vector<ByteView> WeightKeys::ListMemory() const { return GetState()->ListMemory(); }

void WeightKeys::ReplaceKeys(const WeightKeys& keys) const {
  std::shared_ptr<const State> state = keys.GetState();
  const std::lock_guard lock(holder_->mutex);
  holder_->state.swap(state);
}

Result<WeightKeys> WeightKeys::Derive(const Code& code, const model::Model& model,
                                      const StationSecret& secret) {
  auto state = std::make_shared<State>(code, model, secret);
  state->content.reserve(state->GetContentSize());
  AppendBytes(state->content, state->identity);
  for (uint32_t index = 0; index < state->matrices.size(); ++index) {
    CODEDLM_ASSIGN_OR_RETURN(const kernels::MatrixReader matrix, model.OpenMatrix(index));
    CODEDLM_RETURN_IF_ERROR(
        state->AppendMatrixKeys(matrix, WeightRowOrder(code, model.GetConfig(), index)));
  }
  return WeightKeys(std::move(state));
}

Result<WeightKeys> WeightKeys::LoadFromFile(const std::filesystem::path& path, const Code& code,
                                            const model::Model& model,
                                            const StationSecret& secret) {
  auto state = std::make_shared<State>(code, model, secret);
  CODEDLM_ASSIGN_OR_RETURN(state->content,
                           ReadChecksummedFile(path, kKeyFileFormat, state->GetContentSize()));
  if (state->content.size() != state->GetContentSize() ||
      !std::equal(state->identity.begin(), state->identity.end(), state->content.begin())) {
    return MakeError(StatusCode::kCorruption,
                     "{} holds the keys of another model, data shard count or station secret",
                     path.string());
  }
  return WeightKeys(std::move(state));
}

Status WeightKeys::SaveToFile(const std::filesystem::path& path) const {
  return WriteChecksummedFile(path, kKeyFileFormat, GetState()->content);
}

uint64_t WeightKeys::ComputeMemoryBytes(const Code& code, const model::ModelConfig& config) {
  return CountColumns(config) * (code.GetDataShardCount() + 1) * sizeof(FieldElement);
}

std::unique_ptr<ResultCheck> WeightKeys::MakeCheck(uint32_t matrix_index,
                                                   std::span<const int8_t> input) const {
  return std::make_unique<Check>(*this, matrix_index, input);
}

}  // namespace codedlm::coding
