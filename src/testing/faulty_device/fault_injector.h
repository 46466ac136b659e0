#pragma once

#include "testing/faulty_device/fault_config.h"
#include "testing/faulty_device/lying_transport.h"
#include "testing/faulty_device/throttled_transport.h"

namespace codedlm::testing {

// Injects all faults of a FaultConfig between an honest device and its transport.
class FaultInjector {
 public:
  FaultInjector(EventLoop& loop, Transport& inner, uint32_t slot)
      : throttled_transport_(loop, inner, slot), lying_transport_(throttled_transport_, slot) {}

  // The transport to give to the device.
  LyingTransport& GetTransport() { return lying_transport_; }

  void SetConfig(const FaultConfig& config) {
    const bool responds_first = config.lie.mode != LieMode::kNone && config.lie.respond_first;
    throttled_transport_.SetConfig(responds_first ? ThrottleConfig() : config.throttle);
    lying_transport_.SetConfig(config.lie);
  }

 private:
  ThrottledTransport throttled_transport_;
  LyingTransport lying_transport_;
};

}  // namespace codedlm::testing
