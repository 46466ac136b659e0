#include "coordinator/engine/lane.h"

#include <algorithm>
#include <numeric>

namespace codedlm::coordinator {
namespace {

// A round keeps its results until it is accepted. This bounds the rows of a lane's open rounds,
// of which there can always be two.
constexpr uint32_t kMaxOpenRowCount = 128;

}  // namespace

Lane::Lane(const LaneServices& services, std::function<void()> on_progress,
           std::function<void()> on_failed)
    : services_(services), on_progress_(std::move(on_progress)), on_failed_(std::move(on_failed)) {
  request_.set_lane(services.runner.AddLane());
}

void Lane::Reset(bool is_bulk, bool has_prefill_rows, bool has_decode_rows) {
  request_.set_is_bulk(is_bulk);
  request_.set_has_prefill_rows(has_prefill_rows);
  request_.set_has_decode_rows(has_decode_rows);
  groups_.clear();
  round_groups_.clear();
  submitted_count_ = 0;
  next_matrix_index_ = 0;
  open_round_count_ = 0;
}

void Lane::AddGroup(RowGroup& group, const LaneChunk& chunk, const uint32_t* ready_layer_count,
                    bool ends_chunk) {
  groups_.push_back(&group);
  group.Start(chunk, ready_layer_count, ends_chunk, request_);
}

void Lane::StartReadyWork() {
  if (submitted_count_ < round_groups_.size() || TryStartRound()) {
    while (submitted_count_ < round_groups_.size() &&
           round_groups_[submitted_count_]->GetState() == RowGroup::State::kInputReady) {
      round_groups_[submitted_count_++]->SubmitInput(round_id_);
    }
  }
  for (RowGroup* group : groups_) group->TryStartAttention();
}

void Lane::Cancel() {
  services_.runner.CancelLane(request_.lane());
  for (RowGroup* group : std::exchange(groups_, {})) group->Abandon();
}

bool Lane::IsDone() const {
  return open_round_count_ == 0 && std::ranges::all_of(groups_, [](const RowGroup* group) {
           return group->GetState() == RowGroup::State::kDone;
         });
}

bool Lane::TryStartRound() {
  // After the last layer's attention, only the rows that give a token continue.
  const uint32_t last_layer = services_.model.GetConfig().layer_count - 1;
  const bool has_all_rows =
      next_matrix_index_ <= last_layer * model::ModelConfig::kMatricesPerLayer;
  const auto has_rows = [&](const RowGroup* group) { return has_all_rows || group->NeedsToken(); };
  const auto first = std::ranges::find_if(groups_, has_rows);
  if (first == groups_.end() || (*first)->GetState() != RowGroup::State::kInputReady) return false;

  std::vector<RowGroup*> groups;
  std::vector<uint32_t> row_counts;
  for (RowGroup* group : groups_) {
    if (!has_rows(group)) continue;
    groups.push_back(group);
    row_counts.push_back(has_all_rows ? group->GetChunk().row_count : 1);
  }
  const uint32_t row_count = std::reduce(row_counts.begin(), row_counts.end());
  if (open_round_count_ >= std::max(2U, kMaxOpenRowCount / row_count)) return false;
  RoundSpec spec = services_.weight_rounds.MakeSpec(request_, next_matrix_index_++, row_counts);
  spec.damage = &services_.cache.GetDamageCounter();

  // By group of the round: its row groups, with their row counts.
  const auto members = std::make_shared<std::vector<std::vector<std::pair<RowGroup*, uint32_t>>>>();
  size_t next = 0;
  for (uint32_t remaining_count : spec.group_row_counts) {
    for (members->emplace_back(); remaining_count > 0; remaining_count -= row_counts[next++])
      members->back().emplace_back(groups[next], row_counts[next]);
  }
  spec.consume = [members](size_t index, RoundResult result) {
    for (const auto& [group, count] : (*members)[index]) {
      group->ConsumeProducts(result);
      result.values = result.values.subspan(count * result.stride);
    }
  };
  spec.on_consumed = [members](size_t index) {
    for (const auto& [group, count] : (*members)[index]) group->EndStep();
  };
  spec.on_accepted = [this] {
    --open_round_count_;
    on_progress_();
  };
  spec.on_failed = [this](coding::SlotMask /*failed_slots*/) { on_failed_(); };
  ++open_round_count_;
  round_groups_ = std::move(groups);
  submitted_count_ = 0;
  round_id_ = services_.runner.StartRound(std::move(spec));
  return true;
}

}  // namespace codedlm::coordinator
