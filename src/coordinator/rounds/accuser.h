#pragma once

#include <functional>
#include <string>

#include "base/event_loop.h"
#include "coding/evidence.h"
#include "coordinator/rounds/device_pool.h"
#include "coordinator/rounds/round_spec.h"

namespace codedlm::coordinator {

// Saves `evidence` durably and returns its file name. Runs on the loop's background thread.
using EvidenceWriter = std::function<Result<std::string>(const coding::Evidence& evidence)>;

// Turns evidence into an accusation. A device is reported only once its evidence is on disk; if
// the write fails, the device stays in use and its wrong shares continue to be corrected.
class Accuser {
 public:
  Accuser(EventLoop& loop, DevicePool& devices, EvidenceWriter write_evidence,
          std::function<void(Accusation)> on_accusation);

  // Returns whether evidence against the device is needed now.
  bool NeedsEvidence(const coding::AccusedDevice& device) const;
  // `complete_evidence` may be empty. If it fails, the device stays in use too.
  void AccuseDevice(coding::Evidence evidence, const EvidenceCompleter& complete_evidence = {});

 private:
  struct Attempt {
    uint32_t generation = 0;
    uint64_t retry_tick = 0;
  };

  void SaveEvidence(Accusation accusation, coding::Evidence evidence);
  void WithdrawAccusation(const Accusation& accusation, const Status& error, uint64_t retry_ticks);

  EventLoop& loop_;
  DevicePool& devices_;
  EvidenceWriter write_evidence_;
  std::function<void(Accusation)> on_accusation_;
  std::vector<Attempt> attempts_;  // By slot.
  CallbackGuard guard_;
};

}  // namespace codedlm::coordinator
