#include "coordinator/rounds/verification_scheduler.h"

namespace codedlm::coordinator {

void VerificationScheduler::StartVerification(const std::shared_ptr<Round>& round,
                                              size_t group_index) {
  RoundGroup& group = round->groups[group_index];
  const RoundSpec& spec = round->spec;
  const bool is_late = round->state == RoundState::kAccepted;
  group.state = RoundGroup::State::kVerifying;
  group.verified_arrival = round->attempt.replies.GetLastArrival(group.rows);
  group.verified_exclusions = devices_.GetExcludedSlots();
  struct Verification {
    GroupPieces pieces;
    SlotGenerations generations;
    GroupVerdict verdict;
  };
  const auto verification = std::make_shared<Verification>(
      Verification{{.group_index = group_index,
                    .first_row = static_cast<uint32_t>(group.rows.first_row),
                    .row_count = static_cast<uint32_t>(group.rows.row_count),
                    .input = group.input,
                    .pieces = round->attempt.replies.ListPieces(group.rows),
                    .excluded_slots = group.verified_exclusions,
                    .is_accepted = is_late},
                   round->attempt.generations});
  for (coding::SharePiece& piece : verification->pieces.pieces)
    piece.is_late = is_late && piece.arrival_number > group.accepted_arrival;
  const size_t value_count =
      size_t{round->row_count} * devices_.GetCode().GetDataShardCount() * spec.tiles.segment_length;
  tasks_.SubmitTask(
      {.lane = is_late ? kLateCheckLane : spec.request.lane(),
       .is_bulk = is_late || spec.request.is_bulk() || spec.request.is_background(),
       .is_small = value_count < min_worker_value_count_,
       .work =
           [this, verification, verifier = spec.verifier,
            epoch = scratch_epoch_](size_t thread_index) {
             verification->verdict =
                 verifier->VerifyGroup(verification->pieces, GetScratch(thread_index, epoch));
           },
       .on_done =
           [this, round, group_index, verification] {
             on_verdict_(round, group_index, verification->verdict, verification->generations);
           }});
}

VerifierScratch& VerificationScheduler::GetScratch(size_t thread_index, uint64_t epoch) {
  ThreadScratch& thread = scratch_by_thread_[thread_index];
  if (thread.epoch >= epoch) return *thread.scratch;
  thread.epoch = epoch;
  const coding::Code& code = devices_.GetCode();
  return thread.scratch.emplace(*coding::Code::Create(
      code.GetDeviceCount(), code.GetDataShardCount(), code.GetMaxFaultyCount()));
}

}  // namespace codedlm::coordinator
