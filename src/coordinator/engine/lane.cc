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

void Lane::Reset(proto::RoundRequest flags, std::shared_ptr<const MergePlan> merge) {
  flags.set_lane(request_.lane());
  request_ = std::move(flags);
  merge_ = std::move(merge);
  block_count_ = 1;
  groups_.clear();
  round_groups_.clear();
  submitted_count_ = 0;
  next_matrix_index_ = 0;
  open_round_count_ = 0;
}

void Lane::AddGroup(RowGroup& group, const LaneChunk& chunk, const uint32_t* ready_layer_count) {
  groups_.push_back(&group);
  proto::RoundRequest request = request_;
  request.clear_merged_lane();  // Its cache rounds are its own.
  group.Start(chunk, ready_layer_count, request);
}

void Lane::StartReadyWork(bool may_start_round) {
  if (IsInputPending() || (may_start_round && TryStartRound()))
    HasInputBlocks() ? SubmitBlocks() : SubmitRows();
  for (RowGroup* group : groups_) group->TryStartAttention();
}

void Lane::SubmitRows() {
  while (submitted_count_ < round_groups_.size() &&
         round_groups_[submitted_count_]->GetState() == RowGroup::State::kInputReady) {
    round_groups_[submitted_count_++]->SubmitInput(round_id_);
  }
}

void Lane::SubmitBlocks() {
  uint32_t end_block = block_count_;
  uint32_t row_count = 0;
  for (RowGroup* group : round_groups_) {
    if (group->TakeReplacement() && std::exchange(submitted_count_, 0) > 0)
      round_id_ = services_.runner.RestartInput(round_id_);
    const bool is_checked = group->GetState() == RowGroup::State::kInputReady;
    end_block =
        std::min({end_block, group->CountInputBlocks(), block_count_ - (is_checked ? 0 : 1)});
    row_count += CountRows(*group, next_matrix_index_ - 1);
  }
  if (end_block <= submitted_count_) return;
  Bytes encoded_input;
  Bytes values;
  const uint32_t part_count = (end_block - submitted_count_) * row_count;
  const size_t max_bytes =
      size_t{part_count} *
      services_.model.GetConfig().GetInputBlock(next_matrix_index_ - 1, 0).column_count;
  encoded_input.reserve(max_bytes);
  values.reserve(max_bytes);
  for (; submitted_count_ < end_block; ++submitted_count_) {
    for (const RowGroup* group : round_groups_)
      group->AppendInputBlock(submitted_count_, encoded_input, values);
  }
  if (!IsInputPending()) std::ranges::for_each(round_groups_, &RowGroup::EndInputBlocks);
  services_.runner.AddInput(round_id_, part_count, encoded_input, values);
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

// After the last layer's attention, only the rows that give a token continue.
uint32_t Lane::CountRows(const RowGroup& group, uint32_t matrix_index) const {
  const uint32_t last_layer = services_.model.GetConfig().layer_count - 1;
  if (matrix_index <= last_layer * model::ModelConfig::kMatricesPerLayer)
    return group.GetChunk().row_count;
  return group.NeedsToken() ? 1 : 0;
}

bool Lane::TryStartRound() {
  const auto count_rows = [&](const RowGroup* group) {
    return CountRows(*group, next_matrix_index_);
  };
  const auto first = std::ranges::find_if(groups_, count_rows);
  if (first == groups_.end() ||
      ((*first)->GetState() != RowGroup::State::kInputReady && (*first)->CountInputBlocks() == 0)) {
    return false;
  }

  std::vector<RowGroup*> groups;
  std::vector<uint32_t> row_counts;
  for (RowGroup* group : groups_) {
    if (count_rows(group) == 0) continue;
    groups.push_back(group);
    row_counts.push_back(count_rows(group));
  }
  const uint32_t row_count = std::reduce(row_counts.begin(), row_counts.end());
  if (open_round_count_ >= std::max(2U, kMaxOpenRowCount / row_count)) return false;
  RoundSpec spec =
      services_.weight_rounds.MakeSpec(request_, next_matrix_index_++, row_counts, merge_);
  round_groups_ = std::move(groups);
  block_count_ = spec.input_layout.block_count;
  submitted_count_ = 0;
  SetCallbacks(spec, row_counts);
  ++open_round_count_;
  round_id_ = services_.runner.StartRound(std::move(spec));
  return true;
}

void Lane::SetCallbacks(RoundSpec& spec, std::span<const uint32_t> row_counts) {
  // By group of the round: its row groups, with their row counts.
  const auto members = std::make_shared<std::vector<std::vector<std::pair<RowGroup*, uint32_t>>>>();
  size_t next = 0;
  for (uint32_t remaining_count : spec.group_row_counts) {
    for (members->emplace_back(); remaining_count > 0; remaining_count -= row_counts[next++])
      members->back().emplace_back(round_groups_[next], row_counts[next]);
  }
  spec.damage = &services_.cache.GetDamageCounter();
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
  if (!spec.request.weights().is_streamed()) return;
  spec.preview = [members](size_t index, RoundResult result, size_t shard_row_count) {
    for (const auto& [group, count] : (*members)[index]) {
      group->PreviewProducts(result, shard_row_count);
      result.values = result.values.subspan(count * result.stride);
    }
  };
  spec.on_previewed = [this, members](size_t index) {
    for (const auto& [group, count] : (*members)[index]) group->EndPreview();
    StartReadyWork();
  };
}

}  // namespace codedlm::coordinator
