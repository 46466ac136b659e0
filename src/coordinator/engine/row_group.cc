#include "coordinator/engine/row_group.h"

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

void RowGroup::Start(const LaneChunk& chunk, const uint32_t* ready_layer_count, bool ends_chunk,
                     const proto::RoundRequest& request) {
  chunk_ = chunk;
  ready_layer_count_ = ready_layer_count;
  request_ = request;
  state_ = State::kComputing;
  attended_layer_count_ = 0;
  is_damaged_ = false;
  const std::span tokens = chunk.session->sequence->GetTokens();
  needs_token_ = chunk.first_position + chunk.row_count == tokens.size();
  sealed_row_count_ = ends_chunk ? chunk.first_position + chunk.row_count -
                                       chunk.session->sequence->GetComputedCount()
                                 : 0;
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

void RowGroup::SubmitInput(uint64_t round_id) {
  state_ = State::kComputing;
  services_.runner.AddInput(round_id, pass_.GetLinearRowCount(), encoded_input_,
                            ViewBytes(pass_.GetLinearInput()));
}

void RowGroup::ConsumeProducts(RoundResult result) {
  if (!VerifyActivations()) return;
  const bool updates_residual = pass_.UpdatesResidual();
  pass_.CompleteLinear(result.values, result.stride);
  if (updates_residual) residual_checksum_ = kernels::ComputeChecksum(pass_.ViewResidual());
  PrepareStage();
}

void RowGroup::EndStep() {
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
    encoded_input_ = coding::EncodeInputRows(input, input.size() / pass_.GetLinearRowCount());
  } else if (pass_.GetStage() == model::ForwardPass::Stage::kDone) {
    CachedSequence& sequence = *chunk_.session->sequence;
    if (sealed_row_count_ > 0) sequence.SealChunk(sealed_row_count_);
    if (needs_token_)
      token_ = chunk_.session->sampler.SampleToken(pass_.GetLogits(0), sequence.GetTokens());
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
