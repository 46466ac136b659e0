#include "testing/emulator/link_model.h"

namespace codedlm::testing {
namespace {

Duration ComputeTransmissionTime(size_t byte_count, const LinkOptions& options) {
  return Duration(byte_count * 8000 / options.mbit_per_s);
}

}  // namespace

std::vector<TimedPacket> Uplink::TransmitPacket(const OffloadPacket& packet, TimePoint now) {
  std::vector<TimedPacket> arrivals;
  idle_time_ = std::max(idle_time_, now);
  for (size_t index = 0; index < packet.GetFrameCount(); index += kMaxCoalescedFrames) {
    const size_t frame_count = std::min(kMaxCoalescedFrames, packet.GetFrameCount() - index);
    OffloadPacket part = packet.SliceFrames(index, index + frame_count);
    const Duration duration = ComputeTransmissionTime(part.GetWireBytes(), options_);
    const Duration latency = duration / static_cast<int>(frame_count) +
                             std::chrono::microseconds(options_.delay_microseconds);
    arrivals.push_back({idle_time_ + latency, std::move(part)});
    idle_time_ += duration;
  }
  return arrivals;
}

void Downlink::EnqueuePacket(TimedPacket arrival) {
  arrivals_.emplace(arrival.time, std::move(arrival.packet));
}

std::vector<OffloadPacket> Downlink::TakeDeliveredPackets(TimePoint now) {
  while (!arrivals_.empty() && arrivals_.begin()->first <= now) {
    const auto arrival = arrivals_.extract(arrivals_.begin());
    const TimePoint end_time = std::max(idle_time_, arrival.key()) +
                               ComputeTransmissionTime(arrival.mapped().GetWireBytes(), options_);
    if (end_time - arrival.key() > ComputeTransmissionTime(options_.port_buffer_bytes, options_)) {
      continue;
    }
    idle_time_ = end_time;
    deliveries_.push_back({end_time, std::move(arrival.mapped())});
  }
  std::vector<OffloadPacket> packets;
  for (; !deliveries_.empty() && deliveries_.front().time <= now; deliveries_.pop_front()) {
    AppendSurvivingFrames(deliveries_.front().packet, packets);
  }
  return packets;
}

void Downlink::AppendSurvivingFrames(const OffloadPacket& packet,
                                     std::vector<OffloadPacket>& packets) {
  size_t first_index = 0;
  for (size_t index = 0; index <= packet.GetFrameCount(); ++index) {
    if (index < packet.GetFrameCount() && random_.DrawFraction() >= options_.loss_fraction) {
      continue;
    }
    if (index > first_index) packets.push_back(packet.SliceFrames(first_index, index));
    first_index = index + 1;
  }
}

}  // namespace codedlm::testing
