#include "coordinator/rounds/round_verifier.h"

#include <iterator>
#include <set>

namespace codedlm::coordinator {
namespace {

// A round whose results have fewer values is verified on the loop's thread, whose cache has its
// replies. That includes a lone row's short rounds, during which the loop has nothing else to do.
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

struct RoundVerifier::Verification {
  std::shared_ptr<Round> round;
  size_t group_index = 0;
  uint64_t epoch = 0;
  coding::SlotMask excluded_slots = 0;
  uint32_t quorum_size = 0;
  uint32_t end_tile = 0;
  bool collects = false;
  bool is_late = false;
  // Those of the previewed tiles come first.
  std::vector<coding::SharePiece> pieces;
  size_t preview_piece_count = 0;
  BySlot<uint32_t> generations{};  // Of the devices that sent the pieces.

  bool has_preview = false;
  coding::ShareVerdict verdict;
};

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
    if (!has_changed || (group.is_accepted && !HasRoomForLateCheck(round))) continue;
    const bool collects = replies.HasReplies(
        index, share_count, group.is_consumed ? devices_.GetQuorumSize() : 0, excluded_slots);
    const uint32_t first_tile = group.result.previewed_tile_count;
    const uint32_t end_tile =
        group.is_previewing
            ? replies.FindIncompleteTile(index, first_tile, share_count, excluded_slots)
            : first_tile;
    if (collects || end_tile > first_tile)
      StartVerification(round, index, end_tile > first_tile ? end_tile : 0, collects);
  }
}

bool RoundVerifier::HasRoomForLateCheck(const std::shared_ptr<Round>& round) const {
  const std::set rounds(late_checked_rounds_.begin(), late_checked_rounds_.end());
  size_t byte_count = 0;
  for (const std::shared_ptr<Round>& other : rounds) byte_count += other->CountMemoryBytes();
  return rounds.contains(round) ||
         (rounds.size() < kMaxLateCheckRoundCount && byte_count < kMaxLateCheckBytes);
}

void RoundVerifier::StartVerification(const std::shared_ptr<Round>& round, size_t group_index,
                                      uint32_t end_tile, bool collects) {
  RoundGroup& group = round->groups[group_index];
  group.is_verifying = true;
  const auto verification =
      std::make_shared<Verification>(Verification{.round = round,
                                                  .group_index = group_index,
                                                  .epoch = collector_epoch_,
                                                  .excluded_slots = devices_.GetExcludedSlots(),
                                                  .quorum_size = devices_.GetQuorumSize(),
                                                  .end_tile = end_tile,
                                                  .collects = collects,
                                                  .is_late = group.is_accepted});
  if (verification->is_late) late_checked_rounds_.push_back(round);
  const std::vector<coding::SharePiece>& pieces = round->attempt.replies.GetPieces(group_index);
  const coding::TileMask preview_tiles = (coding::MakeSlotMask(end_tile) - 1) &
                                         -coding::MakeSlotMask(group.result.previewed_tile_count);
  const auto is_previewed = [&](const coding::SharePiece& piece) {
    return (piece.tiles.shares & preview_tiles) != 0;
  };
  verification->pieces.reserve(pieces.size());
  std::ranges::copy_if(pieces, std::back_inserter(verification->pieces), is_previewed);
  verification->preview_piece_count = verification->pieces.size();
  if (collects) {
    std::ranges::remove_copy_if(pieces, std::back_inserter(verification->pieces), is_previewed);
    verification->generations = round->attempt.generations;
    group.verified_arrival_count = round->attempt.replies.GetArrivalCount(group_index);
    group.verified_exclusions = verification->excluded_slots;
    group.is_previewing = false;
    if (!group.is_consumed) round->attempt.verification_time = loop_.GetTime();
  }

  const proto::RoundRequest& request = round->spec.request;
  const size_t value_count =
      round->spec.layout.shape.GetShareValueCount() * devices_.GetCode().GetDataShardCount();
  tasks_.SubmitTask(
      {.lane = group.is_accepted ? kLateCheckLane : request.lane(),
       .is_bulk = group.is_accepted || request.is_bulk() || request.is_background(),
       .is_small = value_count < kMinWorkerValueCount,
       .work = [this, verification](size_t thread) { RunVerification(*verification, thread); },
       .on_done = [this, verification] { EndVerification(*verification); }});
}

void RoundVerifier::RunVerification(Verification& verification, size_t thread_index) {
  const RoundSpec& spec = verification.round->spec;
  RoundGroup& group = verification.round->groups[verification.group_index];
  coding::ShareCollector& collector = GetCollector(thread_index, verification.epoch);
  Buffer<int32_t>& values = group.result.values;
  const auto view_result = [&](bool equals_preview) {
    return RoundResult{values, values.size() / group.layout.shape.vector_count, equals_preview};
  };
  verification.has_preview =
      verification.end_tile > 0 &&
      collector.PreviewTiles(group.layout,
                             std::span(verification.pieces).first(verification.preview_piece_count),
                             verification.excluded_slots, verification.end_tile, group.result);
  if (verification.has_preview) {
    const kernels::RowRange rows = group.layout.GetRange(verification.end_tile - 1);
    spec.preview(verification.group_index, view_result(false), rows.first_row + rows.row_count);
  }
  if (!verification.collects) return;

  if (!group.check) group.check = spec.make_check(verification.round->GetInput(group));
  const coding::ShareVerdict& verdict = verification.verdict =
      collector.CollectPieces(group.layout, verification.pieces, verification.excluded_slots,
                              *group.check, group.result, verification.quorum_size);
  if (verdict.is_checked && !group.is_consumed)
    spec.consume(verification.group_index, view_result(verdict.equals_preview));
  if (verdict.is_accepted || group.is_accepted) values = Buffer<int32_t>();
}

void RoundVerifier::EndVerification(Verification& verification) {
  const std::shared_ptr<Round>& round = verification.round;
  RoundGroup& group = round->groups[verification.group_index];
  group.is_verifying = false;
  if (verification.is_late)
    late_checked_rounds_.erase(std::ranges::find(late_checked_rounds_, round));
  if (!verification.collects) {
    group.is_previewing = verification.has_preview;
    // The callback takes what the task has written, before the next task writes more.
    if (verification.has_preview) round->spec.on_previewed(verification.group_index);
    return StartVerifications(round);
  }
  coding::ShareVerdict& verdict = verification.verdict;
  ReportDamagedShares(*round, verdict.damaged_slots);
  for (const coding::WrongTile& tile : verdict.wrong_tiles) {
    verdict.wrong_digest_slots &= ~coding::MakeSlotMask(tile.slot);  // Its share says more.
    AccuseDevice(*round, group, tile, verification.generations[tile.slot]);
  }
  on_verdict_(round, verification.group_index, verdict);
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
  accuser_.AccuseDevice(
      coding::MakeEvidence(devices_.GetCode(), model_digest_, spec.describe_round(), row_count,
                           round.GetInput(group), tile, generation),
      spec.complete_evidence);
}

}  // namespace codedlm::coordinator
