#pragma once

#include "base/event_loop.h"
#include "coordinator/generator/round_totals.h"
#include "coordinator/rounds/device_pool.h"
#include "coordinator/rounds/round.h"

namespace codedlm::coordinator {

// Keeps the RoundTotals of `active_rounds`.
class RoundMeter {
 public:
  RoundMeter(const EventLoop& loop, const DevicePool& devices, const RoundsById& active_rounds)
      : loop_(loop), devices_(devices), active_rounds_(active_rounds) {}

  // Accounts for the time since the last call, without that of DevicePool's bursts. Call it before
  // a round opens or is removed.
  void UpdateTotals();
  // Call before `round` is removed.
  void RecordAcceptance(const Round& round);
  // Call when every group of a weight round has been consumed.
  void RecordPhases(const Round& round, const BySlot<double>& planned_work);
  const RoundTotals& GetTotals() const { return totals_; }

 private:
  const EventLoop& loop_;
  const DevicePool& devices_;
  const RoundsById& active_rounds_;
  RoundTotals totals_;
  TimePoint update_time_;
  std::map<uint32_t, TimePoint> result_times_;  // By lane, of its last weight round.
};

}  // namespace codedlm::coordinator
