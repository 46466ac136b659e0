#pragma once

#include <cstdint>
#include <functional>

#include "base/event_loop.h"
#include "base/memory_damage.h"
#include "coding/freivalds.h"

namespace codedlm::coordinator {

// Reads the weight keys from their file, or derives them. Runs on the loop's background thread.
using WeightKeyLoader = std::function<Result<coding::WeightKeys>()>;

// Replaces weight keys that a bit flip has damaged. Such keys reject every correct result, so they
// are verified only while a round is overdue.
class WeightKeyMonitor {
 public:
  WeightKeyMonitor(EventLoop& loop, coding::WeightKeys keys, WeightKeyLoader load_keys,
                   std::shared_ptr<DamageCounter> damage)
      : loop_(loop),
        keys_(std::move(keys)),
        load_keys_(std::move(load_keys)),
        damage_(std::move(damage)) {}

  // `oldest_round_age` is in ticks.
  void HandleTick(uint64_t oldest_round_age);

 private:
  EventLoop& loop_;
  coding::WeightKeys keys_;
  WeightKeyLoader load_keys_;
  std::shared_ptr<DamageCounter> damage_;
  uint64_t remaining_ticks_ = 0;  // Until the next verification may start.
  bool is_verifying_ = false;
  CallbackGuard guard_;
};

}  // namespace codedlm::coordinator
