// The input drives a hostile LAN and a tampered device 0. The other devices' requests and replies
// must still arrive exactly as they were sent.

#include <fuzzer/FuzzedDataProvider.h>
#include <spdlog/spdlog.h>

#include "testing/tls/simulated_replies.h"

namespace codedlm::net {
namespace {

constexpr int kMaxStepCount = 40;

// Returns whether the datagram arrives.
bool TamperWithDatagram(FuzzedDataProvider& input, testing::SimulatedGroup& group, uint32_t index,
                        Bytes& datagram) {
  switch (input.ConsumeIntegral<uint8_t>()) {
    case 1:
      return false;
    case 2:
      group.DeliverLater(index, datagram);
      [[fallthrough]];
    case 3:
      datagram[input.ConsumeIntegralInRange<size_t>(0, datagram.size() - 1)] ^=
          input.ConsumeIntegral<uint8_t>();
      return true;
    case 4:
      datagram.resize(input.ConsumeIntegralInRange<size_t>(0, datagram.size()));
      return true;
    default:
      return true;
  }
}

void RunRequestScenario(FuzzedDataProvider input) {
  const auto seed = input.ConsumeIntegral<uint8_t>();
  testing::SimulatedFanOut fan_out(seed, /*carries_multicast=*/seed % 2 == 0,
                                   testing::kReceiverCount,
                                   /*tag_limit=*/seed / 2 % 2 * kMaxTaggedRecipientCount);
  fan_out.group.delay.max += std::chrono::microseconds(input.ConsumeIntegral<uint8_t>() * 10);
  fan_out.group.filter = [&](uint32_t index, Bytes& datagram) {
    return TamperWithDatagram(input, fan_out.group, index, datagram);
  };
  for (int step = 0; step < kMaxStepCount && input.remaining_bytes() > 0; ++step) {
    if (input.ConsumeBool()) {
      const auto mask = input.ConsumeIntegralInRange<uint32_t>(0, testing::kAllReceivers);
      fan_out.SendToMany(mask, input.ConsumeIntegralInRange<size_t>(0, 6000));
    } else {
      fan_out.receivers[0]->connections->SendFrame(0, {input.ConsumeRandomLengthString(), nullptr});
    }
    fan_out.scheduler.RunFor(std::chrono::microseconds(input.ConsumeIntegral<uint8_t>() * 50));
  }
  for (uint32_t index = 1; index < testing::kReceiverCount; ++index) {
    CODEDLM_CHECK(fan_out.HasExactDelivery(index));
  }
}

void RunReplyScenario(FuzzedDataProvider input) {
  testing::SimulatedReplies replies(input.ConsumeIntegral<uint8_t>());
  replies.group.delay.max += std::chrono::microseconds(input.ConsumeIntegral<uint8_t>() * 10);
  replies.group.filter = [&](uint32_t index, Bytes& datagram) {
    return TamperWithDatagram(input, replies.group, index, datagram);
  };
  for (int step = 0; step < kMaxStepCount && input.remaining_bytes() > 0; ++step) {
    if (input.ConsumeBool()) {
      replies.SendFrame(input.ConsumeBool() ? 1 : 0, input.ConsumeIntegralInRange(0, 11'000));
    } else {
      Frame frame = EncodeReplyControl({});
      frame.header.insert(0, input.ConsumeRandomLengthString());
      replies.senders[0]->connections->SendFrame(0, std::move(frame));
    }
    replies.scheduler.RunFor(std::chrono::microseconds(input.ConsumeIntegral<uint8_t>() * 50));
  }
  CODEDLM_CHECK(replies.HasExactDelivery(1));
}

}  // namespace
}  // namespace codedlm::net

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  spdlog::set_level(spdlog::level::off);
  codedlm::net::RunRequestScenario({data, size});
  codedlm::net::RunReplyScenario({data, size});
  return 0;
}
