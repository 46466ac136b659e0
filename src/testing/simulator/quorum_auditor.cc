#include "testing/simulator/quorum_auditor.h"

#include <algorithm>
#include <set>
#include <utility>

#include "coding/share_collector.h"
#include "device/share_service.h"

namespace codedlm {

void QuorumAuditor::SetSlotRecords(const std::vector<SlotRecord>& records) {
  excluded_slots_ = 0;
  for (uint32_t slot = 0; slot < records.size(); ++slot) {
    if (records[slot].is_excluded) excluded_slots_ |= MakeSlotMask(slot);
  }
  for (auto& [lane, stage] : stages_) {
    for (auto& [id, round] : stage.rounds) UpdateQuorum(round);
  }
}

bool QuorumAuditor::ConsumeVerifiedPass() {
  const auto stages = std::exchange(stages_, {});
  return !stages.empty() && std::ranges::all_of(stages, [](const auto& entry) {
    return IsStageVerified(entry.second);
  });
}

void QuorumAuditor::UpdateQuorum(HeadRound& round) const {
  // Written out, so that a defect in Code::GetQuorumSize cannot hide itself.
  const uint32_t unknown_liar_count =
      code_.GetMaxLiarCount() - std::min(code_.GetMaxLiarCount(), CountSlots(excluded_slots_));
  round.has_had_quorum |= CountSlots(round.correct_slots & ~excluded_slots_) >=
                          code_.GetDataShardCount() + unknown_liar_count;
}

bool QuorumAuditor::IsStageVerified(const HeadStage& stage) {
  std::set<proto::WeightRound::Part> parts;
  for (const auto& [id, round] : stage.rounds) {
    if (round.has_had_quorum) parts.insert(round.part);
  }
  return parts.contains(proto::WeightRound::WHOLE) || parts.size() == 2;
}

void QuorumAuditor::SendFrame(uint32_t slot, Frame frame) {
  proto::CoordinatorMessage message;
  CODEDLM_CHECK(message.ParseFromString(frame.header));
  for (const auto& member : message.rounds().members())
    RecordRequest(member.request(), frame.payload);
  TransportDecorator::SendFrame(slot, std::move(frame));
}

void QuorumAuditor::RecordRequest(const proto::RoundRequest& request, const SharedBytes& input) {
  // Lane 0 starts every pass. What remains then belongs to an abandoned one.
  if (request.has_weights() && request.weights().matrix_index() == 0 && request.lane() == 0 &&
      std::exchange(first_stage_, request.stage()) != request.stage()) {
    stages_.clear();
  }
  if (request.weights().matrix_index() != head_matrix_index_) return;
  HeadStage& stage = stages_[request.lane()];
  if (stage.stage != request.stage()) stage = {request.stage()};
  stage.rounds.try_emplace(request.round_id(), HeadRound{request.weights().part(), input});
}

void QuorumAuditor::OnFrame(uint32_t slot, Frame frame) {
  proto::DeviceMessage message;
  const bool is_share = message.ParseFromString(frame.header) && message.reply().is_ready();
  const std::string& digest = message.reply().share_digest();
  for (auto& [lane, stage] : stages_) {
    const auto entry = stage.rounds.find(message.reply().round_id());
    if (!is_share || entry == stage.rounds.end()) continue;
    HeadRound& round = entry->second;
    const WeightShardView shard = *WeightShardView::Parse(head_shards_[slot]);
    const Bytes expected =
        ComputeWeightShare(shard, ViewElements<int8_t>(*round.input), nullptr,
                           ConvertShardPart(round.part, shard.GetMatrix().GetRowCount()).value());
    if (digest.empty() ? *frame.payload == expected
                       : digest == ViewText(ComputeShareDigest(expected))) {
      round.correct_slots |= MakeSlotMask(slot);
      UpdateQuorum(round);
    }
  }
  TransportDecorator::OnFrame(slot, std::move(frame));
}

}  // namespace codedlm
