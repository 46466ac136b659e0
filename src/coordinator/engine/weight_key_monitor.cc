#include "coordinator/engine/weight_key_monitor.h"

#include <spdlog/spdlog.h>

#include "coordinator/rounds/tick.h"

namespace codedlm::coordinator {
namespace {

constexpr uint64_t kOverdueTicks = ConvertToTicks(std::chrono::milliseconds(600));
constexpr uint64_t kVerificationPeriodTicks = ConvertToTicks(std::chrono::seconds(2));

}  // namespace

void WeightKeyMonitor::HandleTick(uint64_t oldest_round_age) {
  if (remaining_ticks_ > 0) --remaining_ticks_;
  if (is_verifying_ || remaining_ticks_ > 0 || oldest_round_age < kOverdueTicks) return;
  is_verifying_ = true;
  loop_.RunInBackground(
      [keys = keys_, load_keys = load_keys_, damage = damage_] {
        if (keys.IsIntact()) return;
        damage->ReportDamage(DamageKind::kCheckKeys, "the weight keys are loaded again");
        const Result<coding::WeightKeys> loaded = load_keys();
        if (loaded.IsOk()) {
          keys.ReplaceKeys(*loaded);
        } else {
          spdlog::error("the weight keys cannot be reloaded: {}", loaded.GetStatus().GetMessage());
        }
      },
      guard_.WrapCallback([this] {
        is_verifying_ = false;
        remaining_ticks_ = kVerificationPeriodTicks;
      }));
}

}  // namespace codedlm::coordinator
