#include "testing/emulator/link_model.h"

#include <gmock/gmock.h>
#include <netinet/ip.h>
#include <netinet/tcp.h>

#include <cstring>

namespace codedlm::testing {
namespace {

constexpr size_t kSegmentBytes = 1460;
constexpr Duration kFrameTime(1538 * 8);
constexpr size_t kTcpOffset = sizeof(OffloadHeader) + 14 + sizeof(iphdr);
const TimePoint kStartTime(std::chrono::seconds(1));

// Each payload byte is its frame's index, and the sequence numbers start at 0.
OffloadPacket MakeTcpPacket(size_t frame_count) {
  const OffloadHeader offload{.segmentation_type = OffloadHeader::kTcpV4,
                              .segment_bytes = kSegmentBytes};
  const iphdr ip{.ihl = 5, .version = 4, .protocol = IPPROTO_TCP};
  tcphdr tcp{};
  tcp.doff = 5;
  Bytes bytes = CopyBytes(ViewBytes(std::span(&offload, 1)));
  AppendBytes(bytes, Bytes(14, 0));
  AppendBytes(bytes, ViewBytes(std::span(&ip, 1)));
  AppendBytes(bytes, ViewBytes(std::span(&tcp, 1)));
  for (size_t index = 0; index < frame_count; ++index) {
    AppendBytes(bytes, Bytes(kSegmentBytes, index));
  }
  return OffloadPacket::Parse(bytes).value();
}

void SendFromIdleNode(size_t frame_count, Downlink& downlink) {
  for (const auto& arrival :
       Uplink(LinkOptions()).TransmitPacket(MakeTcpPacket(frame_count), kStartTime)) {
    downlink.EnqueuePacket(arrival);
  }
}

size_t CountDeliveredFrames(Downlink& downlink, Duration elapsed_time) {
  size_t frame_count = 0;
  for (const OffloadPacket& packet : downlink.TakeDeliveredPackets(kStartTime + elapsed_time)) {
    frame_count += packet.GetFrameCount();
  }
  return frame_count;
}

TEST(LinkModelTest, APacketTakesItsTransmissionTimePlusOneFrame) {
  Downlink downlink({}, 1);
  SendFromIdleNode(44, downlink);
  EXPECT_EQ(CountDeliveredFrames(downlink, 9 * kFrameTime - Duration(1)), 0);
  EXPECT_EQ(CountDeliveredFrames(downlink, 45 * kFrameTime - Duration(1)), 40);
  EXPECT_EQ(CountDeliveredFrames(downlink, 45 * kFrameTime), 4);
}

TEST(LinkModelTest, SendersShareADownlinkWhoseFullBufferDropsPackets) {
  Downlink downlink({.port_buffer_bytes = 16 * size_t{1538}}, 1);
  for (int count = 0; count < 3; ++count) SendFromIdleNode(8, downlink);
  EXPECT_EQ(CountDeliveredFrames(downlink, 16 * kFrameTime), 8);
  EXPECT_EQ(CountDeliveredFrames(downlink, 100 * kFrameTime), 8);
}

TEST(LinkModelTest, LosesSingleFramesAndKeepsTheSequenceNumbersOfTheOthers) {
  Downlink downlink({.loss_fraction = 0.2}, 1);
  for (int count = 0; count < 15; ++count) SendFromIdleNode(40, downlink);
  size_t frame_count = 0;
  const auto packets = downlink.TakeDeliveredPackets(TimePoint::max());
  for (const OffloadPacket& packet : packets) {
    tcphdr tcp{};
    std::memcpy(&tcp, &packet.GetBytes()[kTcpOffset], sizeof(tcp));
    const ByteView payload = packet.GetBytes().subspan(kTcpOffset + sizeof(tcp));
    EXPECT_EQ(ntohl(tcp.seq), payload.front() * kSegmentBytes);
    EXPECT_EQ(payload.size(), packet.GetFrameCount() * kSegmentBytes);
    frame_count += packet.GetFrameCount();
  }
  EXPECT_NEAR(frame_count, 480, 30);
  EXPECT_GT(packets.size(), 600 / Uplink::kMaxCoalescedFrames);
}

}  // namespace
}  // namespace codedlm::testing
