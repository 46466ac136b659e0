#include "coordinator/engine/row_group.h"

#include <iterator>

#include "coding/rice_code.h"
#include "kernels/checksum.h"

namespace codedlm::coordinator {

RowGroup::RowGroup(const LaneServices& services, std::function<void()> on_progress,
                   std::function<void(Session&)> on_failed)
    : services_(services),
      on_progress_(std::move(on_progress)),
      pass_(services.model, calling_thread_),
      attention_(services.tasks, services.runner, services.cache, services.model.GetConfig(), pass_,
                 {.verify_activations = [this] { return VerifyActivations(); },
                  .save_checksum = [this] { stage_checksum_ = ComputeStageChecksum(); },
                  .finish_layer =
                      [this] {
                        pass_.CompleteAttention();
                        PrepareStage();
                      },
                  .on_done =
                      [this] {
                        ++attended_layer_count_;
                        EndStep();
                      },
                  .on_failed = std::move(on_failed)}) {}

void RowGroup::Start(const LaneChunk& chunk, const uint32_t* ready_layer_count,
                     const proto::RoundRequest& request) {
  chunk_ = chunk;
  ready_layer_count_ = ready_layer_count;
  request_ = request;
  state_ = State::kComputing;
  attended_layer_count_ = 0;
  is_damaged_ = false;
  blocks_.clear();
  new_blocks_.clear();
  previewed_block_count_ = 0;
  has_preview_overflow_ = has_replaced_blocks_ = false;
  const std::span tokens = chunk.session->sequence->GetTokens();
  needs_token_ = chunk.session->IsSampled(chunk.first_position + chunk.row_count - 1);
  tokens_.assign(&tokens[chunk.first_position], &tokens[chunk.first_position] + chunk.row_count);
  const model::Chunk rows{
      .tokens = tokens_, .first_position = chunk.first_position, .needs_logits = needs_token_};
  services_.tasks.SubmitTask({.lane = request.lane(),
                              .is_bulk = request.is_bulk(),
                              .work =
                                  [this, rows](size_t /*thread_index*/) {
                                    pass_.Start({&rows, 1});
                                    residual_checksum_ =
                                        kernels::ComputeChecksum(pass_.ViewResidual());
                                    PrepareStage();
                                  },
                              .on_done = [this] { EndStep(); }});
}

void RowGroup::Abandon() {
  attention_.ReleaseValues();
  // The memory plan has logits for each session, and not for each group of each pipeline.
  if (needs_token_) pass_ = model::ForwardPass(services_.model, calling_thread_);
}

void RowGroup::SubmitInput(uint64_t round_id) {
  state_ = State::kComputing;
  services_.runner.AddInput(round_id, pass_.GetLinearRowCount(), encoded_input_,
                            ViewBytes(pass_.GetLinearInput()));
}

void RowGroup::ConsumeProducts(RoundResult result) {
  if (!VerifyActivations()) return;
  if (services_.filter_products)
    result = services_.filter_products(chunk_, pass_.GetMatrixIndex(), result);
  const bool updates_residual = pass_.UpdatesResidual();
  if (const coding::WeightRowOrder order =
          services_.weight_rounds.GetRowOrder(pass_.GetMatrixIndex());
      order.IsInterleaved()) {
    CompleteGateUp(result, order);
  } else {
    pass_.CompleteLinear(result.values, result.stride);
  }
  if (updates_residual) residual_checksum_ = kernels::ComputeChecksum(pass_.ViewResidual());
  PrepareStage();
}

void RowGroup::InputBlock::AppendPart(std::span<const int8_t> part) {
  AppendBytes(values, ViewBytes(part));
  coding::AppendRiceCode(part, encoded_values);
}

void RowGroup::PreviewProducts(RoundResult result, size_t shard_row_count) {
  if (has_preview_overflow_ || !VerifyActivations()) return;
  const model::ModelConfig& config = services_.model.GetConfig();
  const uint32_t down_index = pass_.GetMatrixIndex() + 1;
  const coding::WeightRowOrder order = services_.weight_rounds.GetRowOrder(pass_.GetMatrixIndex());
  const size_t channel_count = order.CountChannels(shard_row_count);
  while (!has_preview_overflow_ && previewed_block_count_ < config.GetInputBlockCount(down_index)) {
    const auto columns = config.GetInputBlock(down_index, previewed_block_count_);
    if (columns.first_column + columns.column_count > channel_count) break;
    has_preview_overflow_ = !AddGateUpBlock(result, order);
  }
  stage_checksum_ = ComputeStageChecksum();
}

bool RowGroup::AddGateUpBlock(RoundResult result, const coding::WeightRowOrder& order) {
  const auto columns =
      services_.model.GetConfig().GetInputBlock(pass_.GetMatrixIndex() + 1, previewed_block_count_);
  thread_local Buffer<int32_t> products;
  products.resize(2 * columns.column_count);
  const std::span gate = std::span(products).first(columns.column_count);
  const std::span up = std::span(products).last(columns.column_count);
  InputBlock block;
  for (size_t row = 0; row < pass_.GetLinearRowCount(); ++row) {
    order.GatherChannels(result.values.subspan(row * result.stride), columns.first_column, gate,
                         up);
    if (!pass_.AddGateUpBlock(row, previewed_block_count_, gate, up)) return false;
    block.AppendPart(pass_.GetDownInputBlock(row, previewed_block_count_));
  }
  new_blocks_.push_back(std::move(block));
  ++previewed_block_count_;
  return true;
}

void RowGroup::CompleteGateUp(RoundResult result, const coding::WeightRowOrder& order) {
  previewed_block_count_ = 0;
  if (!std::exchange(has_preview_overflow_, false) && result.equals_preview)
    return pass_.CompleteGateUpBlocks();

  const model::ModelConfig& config = services_.model.GetConfig();
  const size_t channel_count = config.feed_forward_size;
  const uint32_t row_count = pass_.GetLinearRowCount();
  Buffer<int32_t> products(2 * channel_count * row_count);
  for (size_t row = 0; row < row_count; ++row) {
    const std::span gate_up =
        std::span(products).subspan(2 * channel_count * row, 2 * channel_count);
    order.GatherChannels(result.values.subspan(row * result.stride), 0,
                         gate_up.first(channel_count), gate_up.last(channel_count));
  }
  pass_.CompleteLinear(products, 2 * channel_count);
  const coding::InputLayout layout =
      coding::MakeInputLayout(config, pass_.GetMatrixIndex(), row_count, true);
  new_blocks_.assign(layout.block_count, {});
  for (uint32_t part = 0; part < layout.GetPartCount(); ++part)
    new_blocks_[part / row_count].AppendPart(layout.GetPart(pass_.GetLinearInput(), part));
}

void RowGroup::EndPreview() {
  std::ranges::move(new_blocks_, std::back_inserter(blocks_));
  new_blocks_.clear();
}

void RowGroup::AppendInputBlock(uint32_t block_index, Bytes& encoded_input, Bytes& values) const {
  AppendBytes(encoded_input, blocks_[block_index].encoded_values);
  AppendBytes(values, blocks_[block_index].values);
}

void RowGroup::EndInputBlocks() {
  state_ = State::kComputing;
  blocks_.clear();
}

void RowGroup::EndStep() {
  if (!new_blocks_.empty() && !is_damaged_) {
    if (new_blocks_.size() ==
        services_.model.GetConfig().GetInputBlockCount(pass_.GetMatrixIndex())) {
      has_replaced_blocks_ = !blocks_.empty();
      blocks_.clear();
    }
    EndPreview();
  }
  switch (pass_.GetStage()) {
    case model::ForwardPass::Stage::kLinear:
      state_ = State::kInputReady;
      break;
    case model::ForwardPass::Stage::kAttention:
      state_ = State::kAwaitingTurn;
      break;
    case model::ForwardPass::Stage::kDone:
      state_ = State::kDone;
      break;
  }
  if (is_damaged_) state_ = State::kDamaged;
  on_progress_();
}

// Waiting for the predecessor's whole attention, and not just for its keys and values, keeps one
// task from writing a block that another reads.
void RowGroup::TryStartAttention() {
  if (state_ != State::kAwaitingTurn ||
      (ready_layer_count_ != nullptr && *ready_layer_count_ <= attended_layer_count_)) {
    return;
  }
  state_ = State::kComputing;
  attention_.StartLayer(chunk_, request_);
}

void RowGroup::PrepareStage() {
  if (pass_.GetStage() == model::ForwardPass::Stage::kLinear) {
    const std::span<const int8_t> input = pass_.GetLinearInput();
    if (new_blocks_.empty())
      encoded_input_ = coding::EncodeInputRows(input, input.size() / pass_.GetLinearRowCount());
  } else if (pass_.GetStage() == model::ForwardPass::Stage::kDone) {
    const std::span tokens = std::span(chunk_.session->sequence->GetTokens())
                                 .first(chunk_.first_position + chunk_.row_count);
    if (needs_token_) token_ = chunk_.session->sampler.SampleToken(pass_.GetLogits(0), tokens);
  }
  stage_checksum_ = ComputeStageChecksum();
}

std::optional<sampling::SampledToken> RowGroup::TakeToken() {
  if (!VerifyActivations()) return std::nullopt;
  return std::move(token_);
}

std::vector<ByteView> RowGroup::ListMemory() const {
  std::vector<ByteView> ranges = ListStageMemory();
  ranges.push_back(pass_.ViewResidual());
  return ranges;
}

// The input of a weight round is not listed: its two forms would no longer agree.
std::vector<ByteView> RowGroup::ListStageMemory() const {
  std::vector<ByteView> ranges;
  ranges.reserve(8);
  pass_.ListStageMemory(ranges);
  attention_.ListMemory(ranges);
  if (pass_.GetStage() == model::ForwardPass::Stage::kDone && needs_token_) {
    ranges.push_back(ViewBytes(std::span(&token_.token, 1)));
    ranges.push_back(ViewBytes(token_.logprobs));
  }
  return ranges;
}

uint64_t RowGroup::ComputeStageChecksum() const {
  uint64_t checksum = token_.finish_reason ? 1 + static_cast<uint64_t>(*token_.finish_reason) : 0;
  for (const ByteView range : ListStageMemory())
    checksum = kernels::ComputeChecksum(range, checksum);
  return checksum;
}

bool RowGroup::VerifyActivations() {
  if (is_damaged_) return false;
  is_damaged_ = ComputeStageChecksum() != stage_checksum_ ||
                (pass_.UpdatesResidual() &&
                 kernels::ComputeChecksum(pass_.ViewResidual()) != residual_checksum_);
  if (!is_damaged_) return true;
  services_.cache.GetDamageCounter().ReportDamage(
      DamageKind::kRoundState,
      fmt::format("the activations of position {} are computed again", chunk_.first_position));
  return false;
}

}  // namespace codedlm::coordinator
