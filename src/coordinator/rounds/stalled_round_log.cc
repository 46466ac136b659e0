#include "coordinator/rounds/stalled_round_log.h"

#include <spdlog/spdlog.h>

#include <array>
#include <string>

#include "coordinator/rounds/tick.h"

namespace codedlm::coordinator {
namespace {

// Shorter than kPauseTicks, because a pause can move the request and so cancel the round.
constexpr uint64_t kStalledRoundTicks = ConvertToTicks(std::chrono::seconds(2));
constexpr std::array kRoundStateNames = {"sending_input", "collecting", "hedged", "asking_all",
                                         "accepted"};

std::string FormatRoundWork(const proto::RoundRequest& request) {
  const std::string work =
      request.has_cache()
          ? fmt::format("cache_operation={} layer={}",
                        static_cast<int>(request.cache().operation()), request.cache().layer())
          : fmt::format("matrix={} rows={}", request.weights().matrix_index(),
                        request.weights().row_count());
  return fmt::format("{} lane={} merged_lane={} bulk={} background={}", work, request.lane(),
                     request.merged_lane(), request.is_bulk(), request.is_background());
}

// One letter for each group: accepted, consumed or waiting, in upper case during a verification.
std::string FormatGroupStates(const Round& round) {
  std::string letters;
  for (const RoundGroup& group : round.groups) {
    const size_t index = group.is_accepted ? 2 : static_cast<size_t>(group.is_consumed);
    letters += (group.is_verifying ? "WCA" : "wca")[index];
  }
  return letters;
}

// For each requested slot: its tile masks of shares and of digests, as received/requested.
std::string FormatSlotTiles(const RoundReplies& replies) {
  std::string text;
  coding::ForEachSlot(replies.GetRequestedSlots(), [&](uint32_t slot) {
    const coding::TileSelection received = replies.FindCompleteTiles(slot);
    const coding::TileSelection requested = replies.GetRequestedTiles()[slot];
    text += fmt::format(" {}:{:x}/{:x},{:x}/{:x}", slot, received.shares, requested.shares,
                        received.digests, requested.digests);
  });
  return text;
}

}  // namespace

void LogStalledRound(const RoundsById& rounds, const DevicePool& devices, uint64_t timeout_ticks) {
  for (const auto& [id, round] : rounds) {
    const RoundAttempt& attempt = round->attempt;
    const uint64_t age = devices.GetTick() - attempt.start_tick;
    const bool is_due =
        age == timeout_ticks || (age == kStalledRoundTicks && !round->spec.request.is_background());
    if (round->state == RoundState::kSendingInput || !is_due) continue;
    return spdlog::info(
        "round {} is stalled: age_ms={} {} state={} groups={} rejection={} quorum={} "
        "slots: candidate={:x} ready={:x} excluded={:x} pending={:x} late={:x} failed={:x} "
        "tiles:{}",
        id, age * kTickPeriod.count(), FormatRoundWork(round->spec.request),
        kRoundStateNames[static_cast<size_t>(round->state)], FormatGroupStates(*round),
        attempt.has_rejection, devices.GetQuorumSize(),
        round->spec.candidate_slots & devices.GetCode().GetAllSlots(), devices.GetReadySlots(),
        devices.GetExcludedSlots(), attempt.replies.GetPendingSlots(), attempt.late_slots,
        attempt.failed_slots, FormatSlotTiles(attempt.replies));
  }
}

}  // namespace codedlm::coordinator
