// ReplySender and ReplyReceiver together, on a simulated network.

#include <gtest/gtest.h>

#include "net/multicast/frame_trailer.h"
#include "testing/tls/simulated_replies.h"

namespace codedlm::net {
namespace {

using namespace std::chrono_literals;

struct ReplyStation : testing::SimulatedReplies {
  explicit ReplyStation(uint64_t seed) : SimulatedReplies(seed) {
    group.filter = [this](uint32_t, Bytes& bytes) {
      ByteView view = bytes;
      const DatagramHeader header = ConsumeDatagram(view).value().header;
      if (header.message_number != kProbeMessageNumber && header.index == 0) ++udp_frame_count;
      return is_delivered(bytes);
    };
  }

  // Sends one frame per millisecond from sender 0. Returns how many of them were sent by UDP.
  int SendFrames(int count, size_t payload_size = 3000) {
    udp_frame_count = 0;
    for (int index = 0; index < count; ++index) {
      SendFrame(0, payload_size);
      scheduler.RunFor(1ms);
    }
    return udp_frame_count;
  }

  void LoseOneFrame() {
    is_delivered = [](Bytes&) { return false; };
    SendFrame(0, 10);
    is_delivered = [](Bytes&) { return true; };
  }

  int udp_frame_count = 0;
  std::function<bool(Bytes&)> is_delivered = [](Bytes&) { return true; };
};

TEST(ReplyTest, SendsAllButTheFirstFrameOfABurstByUdp) {
  ReplyStation station(1);
  station.SendFrame(0, 100);
  EXPECT_EQ(station.udp_frame_count, 0);
  for (const size_t header_size : {0, 1, 1500}) {
    for (const size_t payload_size : {0, 1, 1435, 1436, 1437, 8200})
      station.SendFrame(0, payload_size, header_size);
  }
  EXPECT_EQ(station.udp_frame_count, 3 * 6);
  EXPECT_TRUE(station.HasExactDelivery(0, 1ms));
}

TEST(ReplyTest, ALongFrameAndThoseRightAfterItTakeTheConnection) {
  ReplyStation station(1);
  station.SendFrames(5);
  EXPECT_EQ(station.SendFrames(1, kMaxReplyFrameBytes), 0);
  EXPECT_EQ(station.SendFrames(5), 4);
  EXPECT_TRUE(station.HasExactDelivery(0, 1ms));
}

TEST(ReplyTest, AcknowledgementsKeepUdpInUse) {
  ReplyStation station(1);
  EXPECT_EQ(station.SendFrames(500, 9000), 499);
  EXPECT_TRUE(station.HasExactDelivery(0));
}

TEST(ReplyTest, AReceiverThatAcknowledgesNothingGetsALimitedAmountByUdp) {
  ReplyStation station(1);
  station.network.BlockLink(0, 1);
  EXPECT_NEAR(station.SendFrames(300, 9000), ReplySender::kMaxUnacknowledgedBytes / 9000.0, 4);
  EXPECT_TRUE(station.HasExactDelivery(0));
}

TEST(ReplyTest, KeepsOrderAndContentUnderLossReorderingReplayAndForgery) {
  for (uint64_t seed = 0; seed < 150; ++seed) {
    SCOPED_TRACE(seed);
    ReplyStation station(seed);
    SplitMix64& random = station.scheduler.GetRandom();
    const double fault_fraction = 0.0005 * static_cast<double>(seed);
    station.group.delay = {50us, seed % 3 == 0 ? 3000us : 50us};
    station.is_delivered = [&](Bytes& datagram) {
      if (random.DrawFraction() < fault_fraction) station.group.DeliverLater(0, datagram);
      if (random.DrawFraction() < fault_fraction) {
        const size_t range = random.DrawBelow(2) == 0 ? sizeof(DatagramHeader) : datagram.size();
        datagram[random.DrawBelow(range)] ^= 1;
      }
      return random.DrawFraction() >= fault_fraction;
    };
    for (int count = 1; count <= 200; ++count) {
      station.SendFrame(random.DrawBelow(2), random.DrawBelow(count % 16 == 0 ? 200'000 : 4000));
      station.scheduler.RunFor(station.scheduler.DrawDuration({{}, count % 40 == 0 ? 1s : 2ms}));
    }
    EXPECT_TRUE(station.HasExactDelivery(0) && station.HasExactDelivery(1));
    EXPECT_GT(station.udp_frame_count, 0);
  }
}

TEST(ReplyTest, RepairsALossThatALaterFrameRevealsWithinTwoMilliseconds) {
  ReplyStation station(1);
  station.SendFrames(5);
  station.LoseOneFrame();
  station.SendFrame(0, 10);
  EXPECT_TRUE(station.HasExactDelivery(0, 2ms));
}

TEST(ReplyTest, RepairsALossThatNoLaterFrameReveals) {
  ReplyStation station(1);
  station.SendFrames(5);
  station.LoseOneFrame();
  EXPECT_TRUE(station.HasExactDelivery(0, 12ms));
}

TEST(ReplyTest, EachLossSuspendsUdpForLongerUntilItHasBeenUseful) {
  ReplyStation station(1);
  const auto expect_suspension = [&](Duration length) {
    station.LoseOneFrame();
    station.scheduler.RunFor(length - 50ms);
    EXPECT_EQ(station.SendFrames(20), 0);
    station.scheduler.RunFor(50ms);
    EXPECT_EQ(station.SendFrames(20), 19);
  };
  station.SendFrames(5);
  for (const Duration length : {100ms, 200ms, 400ms}) expect_suspension(length);
  station.SendFrames(200, 9000);
  expect_suspension(100ms);
  EXPECT_TRUE(station.HasExactDelivery(0));
}

TEST(ReplyTest, ANewFirewallDelaysFramesOnceAndForAtMost55Milliseconds) {
  ReplyStation station(1);
  station.is_delivered = [](Bytes&) { return false; };
  station.SendFrames(55);
  EXPECT_EQ(station.SendFrames(3000, 10), 0);
  EXPECT_TRUE(station.HasExactDelivery(0, 0ms));
}

TEST(ReplyTest, ASlowConnectionIsNotTakenForALoss) {
  ReplyStation station(1);
  station.network.SetPortDelay(1, 20ms);
  EXPECT_EQ(station.SendFrames(100), 99);
  EXPECT_TRUE(station.HasExactDelivery(0));
}

TEST(ReplyTest, IgnoresDatagramsOfAnEarlierOrClosedConnection) {
  ReplyStation station(1);
  std::vector<Bytes> recorded;
  station.is_delivered = [&](Bytes& datagram) {
    recorded.push_back(datagram);
    return true;
  };
  station.SendFrame(0, 10);
  station.scheduler.RunFor(1ms);
  station.SendFrame(0, 10);
  station.receiver.CloseConnection(0);
  station.group.members[0](recorded.at(0));
  station.scheduler.RunFor(1s);
  station.SendFrame(0, 10);
  station.scheduler.RunFor(1ms);
  station.group.DeliverLater(0, recorded.at(0));
  station.scheduler.RunFor(1s);
  EXPECT_EQ(station.senders[0]->delivered_frames.size(), 2);
}

TEST(ReplyTest, ClosesAPeerThatSendsTooMuchBehindAMissingFrame) {
  ReplyStation station(1);
  auto& sender = *station.senders[0];
  proto::ReplyControl control;
  control.set_next_sequence(1);
  sender.connections->SendFrame(0, EncodeReplyControl(control));
  const Frame frame{"", testing::MakeRandomPayload(ReplyReceiver::kMaxEarlyBytes / 8, 1)};
  for (int count = 0; count < 8; ++count) {
    EXPECT_EQ(sender.receiver_disconnect_count, 0);
    sender.connections->SendFrame(0, frame);
    station.scheduler.RunFor(10ms);
  }
  EXPECT_EQ(sender.receiver_disconnect_count, 1);
  EXPECT_TRUE(sender.delivered_frames.empty());
}

TEST(ReplyTest, AFloodOfShortDatagramsPausesReadingButNoFrame) {
  ReplyStation station(1);
  station.SendFrames(5);
  for (uint32_t count = 0; count < 2 * ReplyReceiver::kMaxShortDatagramCount; ++count)
    station.group.members[0]({});
  EXPECT_FALSE(station.group.is_read_enabled);
  station.SendFrames(5);
  EXPECT_TRUE(station.HasExactDelivery(0, 12ms));
  station.scheduler.RunFor(ReplyReceiver::kRateWindow);
  EXPECT_TRUE(station.group.is_read_enabled);
}

TEST(ReplyTest, ReleaseZeroFourReadsTheOfferAsAnEmptyControlMessage) {
  proto::ReplyControl control;
  control.mutable_offer()->set_key(std::string(16, 'k'));
  Frame frame = EncodeReplyControl(control);
  EXPECT_TRUE(RemoveTrailer(frame).value().is_control);
  proto::MulticastControl parsed;
  EXPECT_TRUE(parsed.ParseFromString(frame.header));
  EXPECT_EQ(parsed.body_case(), proto::MulticastControl::BODY_NOT_SET);
}

TEST(ReplyCipherTest, RefusesEveryAlteredByteAndAnotherKey) {
  const Frame frame{"header", testing::MakeRandomPayload(1500, 1)};
  const auto decode_frame = [](const MulticastKey& key, ByteView bytes) {
    ReplyCipher cipher(key);
    std::optional<Frame> decoded;
    while (const auto datagram = ConsumeDatagram(bytes)) decoded = cipher.AddDatagram(*datagram);
    return decoded;
  };
  const Bytes authentic = ReplyCipher({1}).EncodeFrame(7, 5, frame);
  EXPECT_TRUE(testing::AreFramesEqual(decode_frame({1}, authentic).value(), frame));
  EXPECT_FALSE(decode_frame({2}, authentic));
  for (size_t offset = 0; offset < authentic.size(); ++offset) {
    // The stream id only selects the key.
    if (offset % kMaxDatagramBytes < sizeof(DatagramHeader::stream_id)) continue;
    Bytes altered = authentic;
    altered[offset] ^= 1;
    EXPECT_FALSE(decode_frame({1}, altered)) << offset;
  }
}

}  // namespace
}  // namespace codedlm::net
