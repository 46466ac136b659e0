#pragma once

#include "coordinator/control/log/request_log.h"
#include "station/config.h"

namespace codedlm::coordinator_node {

// Keeps this coordinator's code and generation in its NodeRecord. Use it on the loop of `log`.
class OwnNodeRecord {
 public:
  // `log` and `config` must outlive this object. `generation` is that of the node's certificate.
  // `is_on_board` is whether that certificate names a board, whose report records its admission.
  OwnNodeRecord(EventLoop& loop, coordinator::RequestLog& log,
                const station::CoordinatorConfig& config, uint32_t generation, bool is_on_board);

  // Whether a majority of the voters have recorded one code that differs from this coordinator's.
  bool IsCodeOutdated();

 private:
  void WriteRecord();
  void WriteAdmission();

  coordinator::RequestLog& log_;
  const station::CoordinatorConfig& config_;
  const uint32_t generation_;
  const bool needs_admission_;
  bool is_writing_ = false;
  bool is_code_outdated_ = false;  // The last result, so that only a change is logged.
  CallbackGuard guard_;
  PeriodicTimer timer_;
};

}  // namespace codedlm::coordinator_node
