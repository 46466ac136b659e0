#include "coordinator/engine/lane.h"

#include <algorithm>

namespace codedlm::coordinator {

Lane::Lane(const LaneServices& services, uint32_t index) : services_(services) {
  request_.set_lane(index);
}

void Lane::Reset(bool is_bulk, bool has_prefill_rows, bool has_decode_rows) {
  request_.set_is_bulk(is_bulk);
  request_.set_has_prefill_rows(has_prefill_rows);
  request_.set_has_decode_rows(has_decode_rows);
  groups_.clear();
  round_groups_.clear();
  submitted_count_ = 0;
  next_matrix_index_ = 0;
}

void Lane::AddGroup(RowGroup& group, const LaneChunk& chunk, const uint32_t* ready_layer_count,
                    bool ends_chunk) {
  groups_.push_back(&group);
  group.Start(chunk, ready_layer_count, ends_chunk, request_);
}

void Lane::Advance() {
  if (submitted_count_ < round_groups_.size() || TryStartRound()) {
    while (submitted_count_ < round_groups_.size() &&
           round_groups_[submitted_count_]->GetState() == RowGroup::State::kInputReady) {
      round_groups_[submitted_count_++]->SubmitInput(round_id_, request_.stage());
    }
  }
  for (RowGroup* group : groups_) group->TryStartAttention();
}

void Lane::Cancel() {
  services_.runner.CancelLane(request_.lane());
  for (RowGroup* group : std::exchange(groups_, {})) group->Abandon();
}

bool Lane::IsDone() const {
  return std::ranges::all_of(
      groups_, [](const RowGroup* group) { return group->GetState() == RowGroup::State::kDone; });
}

bool Lane::TryStartRound() {
  // After the last layer's attention, only the rows that give a token continue.
  const uint32_t last_layer = services_.model.GetConfig().layer_count - 1;
  const bool has_all_rows =
      next_matrix_index_ <= last_layer * model::ModelConfig::kMatricesPerLayer;
  const auto has_rows = [&](const RowGroup* group) { return has_all_rows || group->NeedsToken(); };
  const auto first = std::ranges::find_if(groups_, has_rows);
  if (first == groups_.end() || (*first)->GetState() != RowGroup::State::kInputReady) return false;
  // The devices drop the lane's earlier rounds when they have the whole input of this one.
  if (std::ranges::any_of(groups_, [&](const RowGroup* group) {
        return !has_rows(group) && group->GetState() != RowGroup::State::kDone;
      })) {
    return false;
  }

  round_groups_.clear();
  submitted_count_ = 0;
  std::vector<uint32_t> row_counts;
  for (RowGroup* group : groups_) {
    if (!has_rows(group)) continue;
    round_groups_.push_back(group);
    row_counts.push_back(has_all_rows ? group->GetChunk().row_count : 1);
  }
  request_.set_stage(request_.stage() + 1);
  const auto groups = std::make_shared<const std::vector<RowGroup*>>(round_groups_);
  RoundSpec spec = services_.weight_rounds.MakeSpec(
      request_, next_matrix_index_++, std::move(row_counts),
      [groups](size_t index, RoundResult result) { (*groups)[index]->ConsumeProducts(result); });
  spec.on_accepted = [groups](size_t index) { (*groups)[index]->EndStep(); };
  round_id_ = services_.runner.StartRound(std::move(spec));
  return true;
}

}  // namespace codedlm::coordinator
