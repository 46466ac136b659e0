#include "coordinator/rounds/round_verifier.h"

namespace codedlm::coordinator {
namespace {

// A round whose results have fewer values is verified on the loop's thread.
constexpr size_t kMinWorkerValueCount = 8192;

void ReportDamagedShares(Round& round, coding::SlotMask slots) {
  if (round.spec.damage == nullptr) return;
  coding::ForEachSlot(slots & ~round.attempt.damaged_slots, [&](uint32_t slot) {
    round.spec.damage->ReportDamage(
        DamageKind::kRoundState,
        fmt::format("a share of device {} has changed since its arrival, and is ignored", slot));
  });
  round.attempt.damaged_slots |= slots;
}

}  // namespace

void RoundVerifier::StartVerifications(const std::shared_ptr<Round>& round) {
  const RoundReplies& replies = round->attempt.replies;
  const coding::SlotMask excluded_slots = devices_.GetExcludedSlots();
  const uint32_t share_count = devices_.GetCode().GetDataShardCount();
  for (size_t index = 0; index < round->groups.size(); ++index) {
    const RoundGroup& group = round->groups[index];
    // Late replies wait until no other group needs the processor.
    if (group.is_verifying || (group.is_accepted && round->state != RoundState::kAccepted))
      continue;
    const bool has_changed = replies.GetArrivalCount(index) != group.verified_arrival_count ||
                             (!group.is_accepted && excluded_slots != group.verified_exclusions);
    if (has_changed &&
        replies.HasReplies(index, share_count, group.is_consumed ? devices_.GetQuorumSize() : 0,
                           excluded_slots)) {
      StartVerification(round, index);
    }
  }
}

void RoundVerifier::StartVerification(const std::shared_ptr<Round>& round, size_t group_index) {
  RoundGroup& group = round->groups[group_index];
  group.is_verifying = true;
  group.verified_arrival_count = round->attempt.replies.GetArrivalCount(group_index);
  group.verified_exclusions = devices_.GetExcludedSlots();

  struct Verification {
    std::shared_ptr<Round> round;
    size_t group_index;
    uint64_t epoch;
    std::vector<coding::SharePiece> pieces;
    BySlot<uint32_t> generations;  // Of the devices that sent the pieces.
    coding::ShareVerdict verdict;
  };
  const auto verification = std::make_shared<Verification>(
      Verification{round, group_index, collector_epoch_,
                   round->attempt.replies.GetPieces(group_index), round->attempt.generations});
  const auto verify_group = [this, verification](size_t thread_index) {
    auto& [own_round, index, epoch, pieces, generations, verdict] = *verification;
    RoundGroup& own_group = own_round->groups[index];
    if (!own_group.check)
      own_group.check = own_round->spec.make_check(own_round->GetInput(own_group));
    verdict = GetCollector(thread_index, epoch)
                  .CollectPieces(own_group.layout, pieces, own_group.verified_exclusions,
                                 *own_group.check, own_group.result);
    Buffer<int32_t>& values = own_group.result.values;
    if (verdict.is_checked && !own_group.is_consumed) {
      own_round->spec.consume(index, {values, values.size() / own_group.layout.shape.vector_count});
    }
    if (verdict.is_accepted || own_group.is_accepted) values = Buffer<int32_t>();
  };
  const auto end_verification = [this, verification] {
    auto& [own_round, index, epoch, pieces, generations, verdict] = *verification;
    own_round->groups[index].is_verifying = false;
    ReportDamagedShares(*own_round, verdict.damaged_slots);
    for (const coding::WrongTile& tile : verdict.wrong_tiles) {
      verdict.wrong_digest_slots &= ~coding::MakeSlotMask(tile.slot);  // Its share says more.
      AccuseDevice(*own_round, own_round->groups[index], tile, generations[tile.slot]);
    }
    on_verdict_(own_round, index, verdict);
  };

  const proto::RoundRequest& request = round->spec.request;
  const size_t value_count =
      round->spec.layout.shape.GetShareValueCount() * devices_.GetCode().GetDataShardCount();
  tasks_.SubmitTask({.lane = group.is_accepted ? kLateCheckLane : request.lane(),
                     .is_bulk = group.is_accepted || request.is_bulk() || request.is_background(),
                     .is_small = value_count < kMinWorkerValueCount,
                     .work = verify_group,
                     .on_done = end_verification});
}

coding::ShareCollector& RoundVerifier::GetCollector(size_t thread_index, uint64_t epoch) {
  ThreadCollector& thread = collectors_[thread_index];
  if (thread.epoch >= epoch) return *thread.collector;
  thread.epoch = epoch;
  const coding::Code& code = devices_.GetCode();
  return thread.collector.emplace(*coding::Code::Create(
      code.GetDeviceCount(), code.GetDataShardCount(), code.GetMaxFaultyCount()));
}

void RoundVerifier::AccuseDevice(Round& round, const RoundGroup& group,
                                 const coding::WrongTile& tile, uint32_t generation) {
  if (!coding::HasSlot(round.attempt.reported_slots, tile.slot)) ++wrong_share_count_;
  round.attempt.reported_slots |= coding::MakeSlotMask(tile.slot);
  const RoundSpec& spec = round.spec;
  if (!accuser_.NeedsEvidence({tile.slot, generation})) return;
  // After a bit flip in the input, a device that was asked later has multiplied other values.
  if (!round.IsInputIntact() || !spec.verify_sources()) return devices_.EndSuspension(tile.slot);
  RenewDecoders();
  const uint32_t row_count =
      spec.request.has_cache() ? spec.request.cache().row_count() : group.rows.row_count;
  accuser_.AccuseDevice(coding::MakeEvidence(devices_.GetCode(), model_digest_,
                                             spec.describe_round(), row_count,
                                             round.GetInput(group), tile, generation));
}

}  // namespace codedlm::coordinator
