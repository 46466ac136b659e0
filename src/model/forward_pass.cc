#include "model/forward_pass.h"

#include <algorithm>
#include <numeric>
#include <vector>

#include "kernels/fixed_point.h"
#include "model/attention_batch.h"
#include "model/down_input.h"

namespace codedlm::model {
namespace {

constexpr kernels::Scale kWideUnit = {1 << 14, -14 - kernels::kWideFractionBits};

}  // namespace

// Rows are numbered over the whole batch. A linear stage covers the active rows, and its input row
// i is active_rows_[i].
class ForwardPass::Graph {
 public:
  Graph(Model model, ThreadPool& pool)
      : model_(std::move(model)),
        config_(model_.GetConfig()),
        parameters_(model_.GetParameters()),
        pool_(pool),
        attention_(config_, parameters_, pool),
        max_column_count_(std::max(config_.hidden_size, config_.GetQuerySize())) {}

  void Start(std::span<const Chunk> chunks);
  void CompleteLinear(std::span<const int32_t> result, size_t row_stride);
  bool AddGateUpBlock(size_t input_row, uint32_t block_index, std::span<const int32_t> gate,
                      std::span<const int32_t> up);
  void CompleteGateUpBlocks();
  void CompleteAttention();

 private:
  friend class ForwardPass;

  struct ChunkRows {
    size_t first_row;
    size_t row_count;
    uint32_t first_position;
    size_t first_logit_row;
    size_t logit_row_count;  // The chunk's last rows.
  };

  struct Scratch {
    Buffer<int32_t> narrow;
    Buffer<int64_t> wide;
  };

  AttentionRequest MakeAttentionRequest(size_t chunk_index, KvSequenceView blocks) const {
    CODEDLM_CHECK(stage_ == Stage::kAttention && chunk_index < chunks_.size());
    const ChunkRows& chunk = chunks_[chunk_index];
    return {chunk.first_row, chunk.row_count, chunk.first_position, blocks};
  }
  uint32_t GetLayer() const { return matrix_index_ / ModelConfig::kMatricesPerLayer; }
  std::span<int64_t> GetResidual(size_t input_row) {
    return {&residual_[active_rows_[input_row] * config_.hidden_size], config_.hidden_size};
  }
  bool IsInLinearStage(MatrixKind kind) const {
    return stage_ == Stage::kLinear && config_.GetMatrixKind(matrix_index_) == kind;
  }
  // The down matrix's input follows that of the gate-and-up matrix, so that both can exist at once.
  std::span<int8_t> GetDownInput(size_t input_row) {
    return {
        &input_[active_rows_.size() * config_.hidden_size + input_row * config_.feed_forward_size],
        config_.feed_forward_size};
  }
  DownInputQuantizer MakeDownInputQuantizer(uint32_t gate_up_index, size_t input_row) {
    return {config_, parameters_, gate_up_index, input_scales_[input_row], GetDownInput(input_row)};
  }

  template <typename Function>
  void ProcessActiveRows(const Function& process_row) {
    pool_.ParallelFor(active_rows_.size(), [&](size_t input_row, size_t /*thread_index*/) {
      process_row(input_row, GetScratch());
    });
  }

  // An engine has many small passes, which share this memory and so find it in the CPU's cache.
  Scratch& GetScratch() const {
    thread_local Scratch scratch;
    scratch.narrow.resize(
        std::max<size_t>(2 * max_column_count_, config_.GetMatrixShape(0).row_count));
    scratch.wide.resize(max_column_count_);
    return scratch;
  }

  void BeginLinear(uint32_t matrix_index);
  void QuantizeInput(size_t input_row, kernels::Scale unit, Scratch& scratch);
  void QuantizeResidual(size_t input_row, Scratch& scratch);
  void AddNormalizedBranch(uint32_t matrix_index, size_t input_row, Scratch& scratch);
  void CompleteRow(uint32_t matrix_index, size_t input_row, std::span<const int32_t> result,
                   Scratch& scratch);

  Model model_;
  const ModelConfig& config_;
  const ModelParameters& parameters_;
  ThreadPool& pool_;
  AttentionBatch attention_;
  size_t max_column_count_;  // Of all matrices but the down matrices.

  Stage stage_ = Stage::kDone;
  uint32_t matrix_index_ = 0;  // In stage kAttention, the layer's QKV matrix.
  size_t column_count_ = 0;
  std::vector<ChunkRows> chunks_;
  std::vector<size_t> active_rows_;
  Buffer<int64_t> residual_;                  // [row][hidden_size], wide.
  Buffer<int8_t> input_;                      // [input row][column_count_]
  std::vector<kernels::Scale> input_scales_;  // [input row]
  // By input row, for AddGateUpBlock: the step that block 0 has set, and the blocks that fit it.
  std::vector<kernels::Scale> down_steps_;
  std::vector<uint32_t> down_block_counts_;
  Buffer<int32_t> logits_;  // [logit row][vocabulary_size], narrow.
};

void ForwardPass::Graph::Start(std::span<const Chunk> chunks) {
  CODEDLM_CHECK(!chunks.empty());
  chunks_.clear();
  std::vector<TokenId> tokens;
  std::vector<uint32_t> positions;
  size_t logit_row_count = 0;
  for (const Chunk& chunk : chunks) {
    const size_t row_count = chunk.tokens.size();
    CODEDLM_CHECK(row_count > 0 && chunk.first_position + row_count <= config_.context_length);
    const size_t logit_count = chunk.needs_all_logits ? row_count : size_t{chunk.needs_logits};
    chunks_.push_back(
        {tokens.size(), row_count, chunk.first_position, logit_row_count, logit_count});
    logit_row_count += logit_count;
    tokens.insert(tokens.end(), chunk.tokens.begin(), chunk.tokens.end());
    for (uint32_t i = 0; i < row_count; ++i) positions.push_back(chunk.first_position + i);
  }
  active_rows_.resize(tokens.size());
  std::iota(active_rows_.begin(), active_rows_.end(), 0);
  residual_.resize(tokens.size() * config_.hidden_size);
  input_.resize(tokens.size() * std::max<size_t>(max_column_count_,
                                                 config_.hidden_size + config_.feed_forward_size));
  input_scales_.resize(tokens.size());
  down_steps_.resize(tokens.size());
  logits_.resize(logit_row_count * config_.vocabulary_size);
  attention_.SetPositions(positions);

  BeginLinear(0);
  ProcessActiveRows([&](size_t row, Scratch& scratch) {
    // The row's input is written last, so until then its storage is free.
    const std::span embedding(&input_[row * column_count_], column_count_);
    model_.ReadEmbedding(tokens[row], embedding);
    const ScaledVector& scales = parameters_.embedding_scales;
    std::copy(embedding.begin(), embedding.end(), scratch.narrow.data());
    kernels::RescaleToWide({scratch.narrow.data(), embedding.size()},
                           {scales.mantissas[tokens[row]], scales.exponent}, GetResidual(row));
    QuantizeResidual(row, scratch);
  });
}

void ForwardPass::Graph::BeginLinear(uint32_t matrix_index) {
  stage_ = Stage::kLinear;
  matrix_index_ = matrix_index;
  column_count_ = config_.GetMatrixShape(matrix_index).column_count;
  down_block_counts_.assign(active_rows_.size(), 0);
}

// Makes the current matrix's input from scratch.wide, whose values are in multiples of `unit`.
void ForwardPass::Graph::QuantizeInput(size_t input_row, kernels::Scale unit, Scratch& scratch) {
  const std::span rotated(scratch.narrow.data(), column_count_);
  const int shift = kernels::RotateVector({scratch.wide.data(), column_count_}, rotated,
                                          {scratch.narrow.data() + column_count_, column_count_});
  const kernels::Scale step =
      kernels::QuantizeActivations(rotated, config_.GetInputLimit(matrix_index_),
                                   {&input_[input_row * column_count_], column_count_});
  input_scales_[input_row] = kernels::MultiplyScales(step, unit).MultiplyByPowerOfTwo(shift);
}

// Makes the current matrix's input from the normalized residual.
void ForwardPass::Graph::QuantizeResidual(size_t input_row, Scratch& scratch) {
  const MatrixKind kind = config_.GetMatrixKind(matrix_index_);
  const ScaledVector* norm = &parameters_.final_norm;
  if (kind == MatrixKind::kQueryKeyValue) norm = &parameters_.layers[GetLayer()].attention_norm;
  if (kind == MatrixKind::kGateUp) norm = &parameters_.layers[GetLayer()].feed_forward_norm;
  const std::span normalized(scratch.narrow.data(), column_count_);
  const kernels::Scale scale =
      kernels::NormalizeRms(GetResidual(input_row), config_.norm_epsilon, normalized);
  kernels::MultiplyElements(normalized, norm->mantissas, {scratch.wide.data(), column_count_});
  QuantizeInput(input_row, scale.MultiplyByPowerOfTwo(norm->exponent), scratch);
}

// Adds the output of `matrix_index`, which is in scratch.wide, to the residual through its norm.
void ForwardPass::Graph::AddNormalizedBranch(uint32_t matrix_index, size_t input_row,
                                             Scratch& scratch) {
  const LayerParameters& layer = parameters_.layers[matrix_index / ModelConfig::kMatricesPerLayer];
  const ScaledVector& norm = config_.GetMatrixKind(matrix_index) == MatrixKind::kDown
                                 ? layer.feed_forward_output_norm
                                 : layer.attention_output_norm;
  const std::span normalized(scratch.narrow.data(), config_.hidden_size);
  const kernels::Scale scale = kernels::NormalizeRms({scratch.wide.data(), config_.hidden_size},
                                                     config_.norm_epsilon, normalized);
  kernels::AddRescaledToWide(normalized, norm.mantissas, scale.MultiplyByPowerOfTwo(norm.exponent),
                             GetResidual(input_row));
}

// Consumes one row of the result of `matrix_index`; the next linear stage has already begun.
void ForwardPass::Graph::CompleteRow(uint32_t matrix_index, size_t input_row,
                                     std::span<const int32_t> result, Scratch& scratch) {
  const ScaledVector& row_scales = parameters_.row_scales[matrix_index];
  const kernels::Scale scale = input_scales_[input_row].MultiplyByPowerOfTwo(row_scales.exponent);
  switch (config_.GetMatrixKind(matrix_index)) {
    case MatrixKind::kQueryKeyValue: {
      const LayerParameters& layer = parameters_.layers[GetLayer()];
      const std::span qkv(scratch.narrow.data(), result.size());
      kernels::RescaleToNarrow(result, row_scales.mantissas, scale, qkv);
      if (config_.has_qkv_bias) kernels::AddBias(layer.qkv_bias, qkv);
      attention_.QuantizeHeads(input_row, layer, qkv);
      break;
    }
    case MatrixKind::kGateUp:
      input_scales_[input_row] = kernels::MultiplyScales(
          MakeDownInputQuantizer(matrix_index, input_row).QuantizeRow(result), kWideUnit);
      break;
    case MatrixKind::kAttentionOutput:
    case MatrixKind::kDown:
      if (config_.has_output_norms) {
        const std::span branch(scratch.wide.data(), result.size());
        std::ranges::fill(branch, 0);
        kernels::AddRescaledToWide(result, row_scales.mantissas, scale, branch);
        AddNormalizedBranch(matrix_index, input_row, scratch);
      } else {
        kernels::AddRescaledToWide(result, row_scales.mantissas, scale, GetResidual(input_row));
      }
      QuantizeResidual(input_row, scratch);
      break;
    case MatrixKind::kLanguageModelHead:
      kernels::RescaleToNarrow(result, row_scales.mantissas, scale,
                               {&logits_[input_row * result.size()], result.size()});
      break;
  }
}

void ForwardPass::Graph::CompleteLinear(std::span<const int32_t> result, size_t row_stride) {
  CODEDLM_CHECK(stage_ == Stage::kLinear);
  const uint32_t matrix_index = matrix_index_;
  const size_t output_count = config_.GetMatrixShape(matrix_index).row_count;
  CODEDLM_CHECK(row_stride >= output_count);
  CODEDLM_CHECK(result.size() >= (active_rows_.size() - 1) * row_stride + output_count);
  const MatrixKind kind = config_.GetMatrixKind(matrix_index);
  if (kind == MatrixKind::kQueryKeyValue) {
    stage_ = Stage::kAttention;
    attention_.BeginLayer(GetLayer());
  } else if (kind == MatrixKind::kLanguageModelHead) {
    stage_ = Stage::kDone;
  } else {
    BeginLinear(matrix_index + 1);
  }
  ProcessActiveRows([&](size_t input_row, Scratch& scratch) {
    CompleteRow(matrix_index, input_row, result.subspan(input_row * row_stride, output_count),
                scratch);
  });
}

bool ForwardPass::Graph::AddGateUpBlock(size_t input_row, uint32_t block_index,
                                        std::span<const int32_t> gate,
                                        std::span<const int32_t> up) {
  CODEDLM_CHECK(IsInLinearStage(MatrixKind::kGateUp) && input_row < active_rows_.size());
  uint32_t& block_count = down_block_counts_[input_row];
  if (block_index == 0) block_count = 0;
  CODEDLM_CHECK(block_index >= block_count);
  if (block_index > block_count ||
      !MakeDownInputQuantizer(matrix_index_, input_row)
           .QuantizeBlock(block_index, gate, up, down_steps_[input_row])) {
    return false;
  }
  ++block_count;
  return true;
}

void ForwardPass::Graph::CompleteGateUpBlocks() {
  CODEDLM_CHECK(IsInLinearStage(MatrixKind::kGateUp));
  for (size_t row = 0; row < active_rows_.size(); ++row) {
    CODEDLM_CHECK(down_block_counts_[row] == config_.GetInputBlockCount(matrix_index_ + 1));
    input_scales_[row] = kernels::MultiplyScales(down_steps_[row], kWideUnit);
  }
  BeginLinear(matrix_index_ + 1);
}

void ForwardPass::Graph::CompleteAttention() {
  CODEDLM_CHECK(stage_ == Stage::kAttention);
  if (GetLayer() == config_.layer_count - 1) {
    active_rows_.clear();
    for (const ChunkRows& chunk : chunks_) {
      for (size_t i = chunk.row_count - chunk.logit_row_count; i < chunk.row_count; ++i) {
        active_rows_.push_back(chunk.first_row + i);
      }
    }
    if (active_rows_.empty()) {
      stage_ = Stage::kDone;
      return;
    }
  }
  BeginLinear(matrix_index_ + 1);
  ProcessActiveRows([&](size_t input_row, Scratch& scratch) {
    attention_.ComputeOutput(active_rows_[input_row], {scratch.wide.data(), column_count_});
    QuantizeInput(input_row, kWideUnit, scratch);
  });
}

ForwardPass::ForwardPass(Model model, ThreadPool& pool)
    : graph_(std::make_unique<Graph>(std::move(model), pool)) {}
ForwardPass::ForwardPass(ForwardPass&&) noexcept = default;
ForwardPass& ForwardPass::operator=(ForwardPass&&) noexcept = default;
ForwardPass::~ForwardPass() = default;

void ForwardPass::Start(std::span<const Chunk> chunks) { graph_->Start(chunks); }

ForwardPass::Stage ForwardPass::GetStage() const { return graph_->stage_; }

uint32_t ForwardPass::GetMatrixIndex() const { return graph_->matrix_index_; }

size_t ForwardPass::GetLinearRowCount() const { return graph_->active_rows_.size(); }

std::span<const int8_t> ForwardPass::GetLinearInput() const {
  CODEDLM_CHECK(GetStage() == Stage::kLinear);
  const bool is_down = graph_->IsInLinearStage(MatrixKind::kDown);
  return {is_down ? graph_->GetDownInput(0).data() : graph_->input_.data(),
          GetLinearRowCount() * graph_->column_count_};
}

void ForwardPass::CompleteLinear(std::span<const int32_t> result, size_t row_stride) {
  graph_->CompleteLinear(result, row_stride);
}

bool ForwardPass::AddGateUpBlock(size_t row, uint32_t block_index, std::span<const int32_t> gate,
                                 std::span<const int32_t> up) {
  return graph_->AddGateUpBlock(row, block_index, gate, up);
}

std::span<const int8_t> ForwardPass::GetDownInputBlock(size_t row, uint32_t block_index) const {
  CODEDLM_CHECK(graph_->IsInLinearStage(MatrixKind::kGateUp) && row < GetLinearRowCount());
  CODEDLM_CHECK(block_index < graph_->down_block_counts_[row]);
  const InputBlock block = graph_->config_.GetInputBlock(GetMatrixIndex() + 1, block_index);
  return graph_->GetDownInput(row).subspan(block.first_column, block.column_count);
}

void ForwardPass::CompleteGateUpBlocks() { graph_->CompleteGateUpBlocks(); }

uint32_t ForwardPass::GetLayer() const { return graph_->GetLayer(); }

void ForwardPass::StoreKeysAndValues(size_t chunk_index, KvSequenceView blocks) {
  graph_->attention_.StoreKeysAndValues(graph_->MakeAttentionRequest(chunk_index, blocks));
}

std::span<const int8_t> ForwardPass::GetQueries(size_t chunk_index) const {
  const AttentionRequest request = graph_->MakeAttentionRequest(chunk_index, {});
  return graph_->attention_.GetQueries(request.first_row, request.row_count);
}

void ForwardPass::Attend(size_t chunk_index, KvSequenceView blocks,
                         std::span<const int32_t> remote_scores,
                         std::span<uint16_t> remote_weights) {
  AttentionRequest request = graph_->MakeAttentionRequest(chunk_index, blocks);
  request.remote_scores = remote_scores;
  request.remote_weights = remote_weights;
  graph_->attention_.Attend({&request, 1});
}

void ForwardPass::AttendKvHead(size_t chunk_index, size_t kv_head, KvSequenceView blocks,
                               std::span<const int32_t> remote_scores,
                               std::span<uint16_t> remote_weights) {
  AttentionRequest request = graph_->MakeAttentionRequest(chunk_index, blocks);
  request.remote_scores = remote_scores;
  request.remote_weights = remote_weights;
  graph_->attention_.AttendKvHead(request, kv_head);
}

void ForwardPass::AddRemoteValueSums(size_t chunk_index, std::span<const int32_t> sums) {
  const AttentionRequest request = graph_->MakeAttentionRequest(chunk_index, {});
  CODEDLM_CHECK(sums.size() == request.row_count * graph_->config_.GetQuerySize());
  graph_->attention_.AddValueSums(request.first_row, sums);
}

void ForwardPass::AttendResident(std::span<const KvSequenceView> blocks_by_chunk) {
  CODEDLM_CHECK(blocks_by_chunk.size() == graph_->chunks_.size());
  std::vector<AttentionRequest> requests;
  requests.reserve(blocks_by_chunk.size());
  for (const KvSequenceView blocks : blocks_by_chunk) {
    requests.push_back(graph_->MakeAttentionRequest(requests.size(), blocks));
  }
  graph_->pool_.ParallelFor(requests.size(), [&](size_t chunk_index, size_t /*thread_index*/) {
    graph_->attention_.StoreKeysAndValues(requests[chunk_index]);
  });
  graph_->attention_.Attend(requests);
}

void ForwardPass::CompleteAttention() { graph_->CompleteAttention(); }

std::span<const int32_t> ForwardPass::GetLogits(size_t chunk_index) const {
  CODEDLM_CHECK(GetStage() == Stage::kDone && chunk_index < graph_->chunks_.size());
  const Graph::ChunkRows& chunk = graph_->chunks_[chunk_index];
  CODEDLM_CHECK(chunk.logit_row_count > 0);
  const size_t vocabulary_size = graph_->config_.vocabulary_size;
  return {&graph_->logits_[chunk.first_logit_row * vocabulary_size],
          chunk.logit_row_count * vocabulary_size};
}

ByteView ForwardPass::ViewResidual() const { return ViewBytes(graph_->residual_); }

bool ForwardPass::UpdatesResidual() const {
  return graph_->IsInLinearStage(MatrixKind::kAttentionOutput) ||
         graph_->IsInLinearStage(MatrixKind::kDown);
}

void ForwardPass::ListStageMemory(std::vector<ByteView>& ranges) const {
  if (GetStage() == Stage::kDone) return;
  graph_->attention_.ListPositionMemory(ranges);
  if (GetStage() == Stage::kLinear) {
    ranges.push_back(ViewBytes(graph_->input_scales_));
    if (graph_->IsInLinearStage(MatrixKind::kGateUp))
      ranges.push_back(ViewBytes(graph_->down_steps_));
  } else {
    graph_->attention_.ListHeadMemory(ranges);
  }
}

void ForwardPass::ListValueSumMemory(std::vector<ByteView>& ranges) const {
  graph_->attention_.ListValueSumMemory(ranges);
}

}  // namespace codedlm::model
