#include "coordinator/engine/lane.h"

namespace codedlm {

Lane::Lane(uint32_t index, const Model& model, WeightKeys keys, uint64_t min_split_weight_count,
           ThreadPool& pool, RoundRunner& runner, BlockCache& cache,
           std::function<void()> on_progress, std::function<void(Session&)> on_failed)
    : runner_(runner),
      on_progress_(std::move(on_progress)),
      pass_(model, pool),
      linear_map_(runner, cache.GetCodec().GetCode(), model.GetConfig(), std::move(keys),
                  min_split_weight_count,
                  [this](RoundResult result) {
                    pass_.CompleteLinear(result.values, result.stride);
                    EndWait();
                  }),
      attention_(
          runner, cache, model.GetConfig(), pass_,
          [this] {
            pass_.CompleteAttention();
            EndWait();
          },
          std::move(on_failed)) {
  request_.set_lane(index);
}

void Lane::Start(std::vector<LaneChunk> chunks) {
  chunks_ = std::move(chunks);
  stored_layer_count_ = 0;
  is_waiting_for_rounds_ = false;
  request_.set_has_prefill_rows(false);
  request_.set_has_decode_rows(false);
  std::vector<Chunk> pass_chunks;
  for (const auto& [session, position, row_count] : chunks_) {
    const std::span tokens = session->sequence->GetTokens();
    pass_chunks.push_back({.tokens = tokens.subspan(position, row_count),
                           .first_position = position,
                           .needs_logits = position + row_count == tokens.size()});
    if (position < session->job.prompt_token_count) request_.set_has_prefill_rows(true);
    if (position + row_count > session->job.prompt_token_count) request_.set_has_decode_rows(true);
  }
  pass_.Start(pass_chunks);
}

void Lane::Advance(uint32_t layer_limit) {
  while (!is_waiting_for_rounds_ && !IsDone()) {
    const bool is_attention = pass_.GetStage() == ForwardPass::Stage::kAttention;
    if (is_attention && pass_.GetLayer() >= layer_limit) return;
    request_.set_stage(request_.stage() + 1);
    if (is_attention) {
      is_waiting_for_rounds_ = !attention_.StartLayer(chunks_, request_);
      ++stored_layer_count_;
      if (!is_waiting_for_rounds_) pass_.CompleteAttention();
    } else {
      is_waiting_for_rounds_ = true;
      linear_map_.StartProduct(request_, pass_.GetMatrixIndex(), pass_.GetLinearInput());
    }
  }
}

void Lane::Cancel() {
  runner_.CancelLane(request_.lane());
  attention_.ReleaseValues();
}

void Lane::EndWait() {
  is_waiting_for_rounds_ = false;
  on_progress_();
}

}  // namespace codedlm
