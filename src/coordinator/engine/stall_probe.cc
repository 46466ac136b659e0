#include "coordinator/engine/stall_probe.h"

#include <string>
#include <utility>

namespace codedlm::coordinator {

void StallProbe::StartProbe() {
  if (std::exchange(is_running_, true)) return;
  sessions_.AdmitInternalJob({.request_id = std::string(kStallProbeRequestId),
                              .tokens = {0},
                              .prompt_token_count = 1,
                              .parameters = {.max_token_count = 1}},
                             codec_);
}

void StallProbe::EndProbe() {
  if (std::exchange(is_running_, false)) sessions_.RemoveJob(std::string(kStallProbeRequestId));
}

}  // namespace codedlm::coordinator
