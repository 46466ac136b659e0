#include "coordinator/rounds/round_meter.h"

#include <algorithm>

namespace codedlm::coordinator {
namespace {

RoundTotals::Class& GetRoundClass(RoundTotals& totals, const Round& round) {
  return round.spec.request.is_bulk() ? totals.bulk : totals.interactive;
}

}  // namespace

void RoundMeter::UpdateTotals() {
  const Duration elapsed = loop_.GetTime() - update_time_;
  update_time_ += elapsed;
  bool is_busy = false;
  totals_.max_open_bytes = 0;
  for (const auto& [id, round] : active_rounds_) {
    if (round->spec.request.is_background() || round->state == RoundState::kSendingInput) continue;
    is_busy = true;
    GetRoundClass(totals_, *round).open_time += elapsed;
    totals_.max_open_bytes = std::max<uint64_t>(totals_.max_open_bytes, round->spec.reply_bytes);
  }
  if (is_busy) totals_.busy_time += elapsed;
}

void RoundMeter::RecordAcceptance(const Round& round) {
  UpdateTotals();
  if (round.spec.request.is_background()) return;
  ++GetRoundClass(totals_, round).accepted_count;
  totals_.accepted_bytes += round.spec.reply_bytes;
}

}  // namespace codedlm::coordinator
