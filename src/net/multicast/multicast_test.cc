// MulticastSender and MulticastReceiver together, on a simulated network.

#include <gmock/gmock.h>

#include <thread>

#include "net/multicast/frame_trailer.h"
#include "net/multicast/multicast_transport.h"
#include "testing/tls/simulated_fan_out.h"

namespace codedlm::net {
namespace {

using std::chrono::microseconds;
using std::chrono::milliseconds;
using std::chrono::seconds;

struct Station : testing::SimulatedFanOut {
  using testing::SimulatedFanOut::SimulatedFanOut;

  void ExpectExactDelivery() {
    for (uint32_t index = 0; index < receivers.size(); ++index) {
      EXPECT_TRUE(HasExactDelivery(index)) << "receiver " << index;
    }
  }

  // Sends one frame per millisecond. Returns the number of copies.
  uint32_t SendFrames(int count) {
    uint32_t copy_count = 0;
    for (int index = 0; index < count; ++index) {
      copy_count += SendToMany(testing::kAllReceivers, 4100);
      scheduler.RunFor(milliseconds(1));
    }
    return copy_count;
  }

  // Sends a frame to `mask`. Returns whether its descriptor has a zero digest.
  bool IsSentWithTags(uint32_t mask, size_t frame_size = 5000) {
    std::optional<bool> has_tags;
    group.filter = [&](uint32_t, Bytes& datagram) {
      const ByteView digest = ByteView(datagram).subspan(sizeof(DatagramHeader), sizeof(Digest));
      has_tags = has_tags.value_or(std::ranges::equal(digest, Digest{}));
      return true;
    };
    EXPECT_EQ(SendToMany(mask, frame_size, /*header_size=*/0), 1);
    group.filter = [](uint32_t, Bytes&) { return true; };
    return has_tags.value_or(false);
  }

  void SendRepairRequest(uint64_t sequence, const std::vector<uint32_t>& indexes) {
    proto::MulticastControl control;
    control.mutable_repair_request()->set_sequence(sequence);
    control.mutable_repair_request()->mutable_datagram_indexes()->Add(indexes.begin(),
                                                                      indexes.end());
    receivers[0]->connections->SendFrame(
        0, AppendTrailer({control.SerializeAsString(), nullptr}, {.is_control = true}));
    scheduler.RunFor(milliseconds(5));
  }
};

class AuthenticationTest : public ::testing::TestWithParam<FrameAuthentication> {
 protected:
  static uint32_t GetTagLimit() {
    return GetParam() == FrameAuthentication::kTags ? kMaxTaggedRecipientCount : 0;
  }
};
INSTANTIATE_TEST_SUITE_P(DigestAndTags, AuthenticationTest,
                         ::testing::Values(FrameAuthentication::kDigest,
                                           FrameAuthentication::kTags));

TEST_P(AuthenticationTest, SendsOneCopyOfFramesOfEverySize) {
  Station station(1, /*carries_multicast=*/true, testing::kReceiverCount, GetTagLimit());
  // A repair would hide a wrong digest or tag.
  for (uint32_t node = 1; node <= testing::kReceiverCount; ++node)
    station.network.BlockLink(node, 0);
  for (const size_t header_size : {0, 1172, 1173, 1252, 1253, 5000}) {
    for (const size_t payload_size : {0, 1, 1172, 1251, 1252, 1253, 2708, 100'000}) {
      EXPECT_EQ(station.SendToMany(testing::kAllReceivers, payload_size, header_size), 1);
    }
  }
  station.ExpectExactDelivery();
}

TEST_P(AuthenticationTest, KeepsOrderAndContentUnderLossReorderingReplayAndForgery) {
  for (uint64_t seed = 0; seed < 80; ++seed) {
    SCOPED_TRACE(seed);
    Station station(seed, /*carries_multicast=*/seed % 2 == 0, testing::kReceiverCount,
                    GetTagLimit());
    SplitMix64& random = station.scheduler.GetRandom();
    const double fault_fraction = 0.001 * static_cast<double>(seed);
    station.group.delay = {microseconds(50), microseconds(seed % 3 == 0 ? 3000 : 50)};
    station.group.filter = [&](uint32_t index, Bytes& datagram) {
      if (random.DrawFraction() < fault_fraction) station.group.DeliverLater(index, datagram);
      if (random.DrawFraction() < fault_fraction) {
        const size_t range = random.DrawBelow(2) == 0 ? 100 : datagram.size();
        datagram[random.DrawBelow(std::min(range, datagram.size()))] ^= 1;
      }
      return random.DrawFraction() >= fault_fraction;
    };
    for (int count = 0; count < 60; ++count) {
      station.SendToMany(random.DrawBelow(testing::kAllReceivers + 1), random.DrawBelow(12'000));
      station.scheduler.RunFor(station.scheduler.DrawDuration({{}, milliseconds(8)}));
    }
    station.ExpectExactDelivery();
  }
}

TEST(MulticastTest, RepairsALossThatNoLaterDatagramReveals) {
  Station station(1);
  station.group.filter = [](uint32_t, Bytes& datagram) {
    return datagram.size() == kMaxDatagramBytes;
  };
  station.SendToMany(testing::kAllReceivers, 5000);
  station.ExpectExactDelivery();
  station.SendToMany(testing::kAllReceivers, 10);
  station.ExpectExactDelivery();
}

TEST(MulticastTest, FallsBackToUnicastAndReturnsWhenTheNetworkDoes) {
  Station station(1);
  bool is_blocked = true;
  station.group.filter = [&](uint32_t index, Bytes&) { return !is_blocked || index != 2; };
  for (int count = 0; count < 3; ++count)
    EXPECT_EQ(station.SendToMany(testing::kAllReceivers, 3000), 1);
  station.ExpectExactDelivery();
  EXPECT_EQ(station.SendToMany(testing::kAllReceivers, 3000), 2);
  is_blocked = false;
  station.scheduler.RunFor(seconds(2));
  EXPECT_EQ(station.SendToMany(testing::kAllReceivers, 3000), 1);
  station.ExpectExactDelivery();
}

TEST(MulticastTest, RepeatedShortOutagesDoNotLengthenTheFallback) {
  Station station(1);
  for (int outage_index = 0; outage_index < 8; ++outage_index) {
    station.group.carries_multicast = false;
    station.SendFrames(210);
    station.group.carries_multicast = true;
    station.scheduler.RunFor(milliseconds(200));
    ASSERT_EQ(station.SendFrames(100), 100) << outage_index;
  }
  station.ExpectExactDelivery();
}

TEST(MulticastTest, ParityRecoversAnyOneDatagramOfAGroupWithoutARepair) {
  for (const bool carries_multicast : {true, false}) {
    Station station(1, carries_multicast);
    uint32_t lost_index = 1;
    size_t parity_count = 0;
    station.group.filter = [&](uint32_t, Bytes& bytes) {
      ByteView view = bytes;
      const DatagramHeader header = ConsumeDatagram(view).value().header;
      parity_count += IsParity(header);
      return header.index != lost_index;
    };
    station.SendFrames(10);
    station.ExpectExactDelivery();
    for (uint32_t node = 1; node <= testing::kReceiverCount; ++node)
      station.network.BlockLink(node, 0);
    for (lost_index = 0; lost_index < 18; ++lost_index) {
      for (const size_t size : {4100, 11'418, 11'419, 25'000})
        station.SendToMany(testing::kAllReceivers, size);
      if (carries_multicast) station.SendToMany(testing::kAllReceivers, 1);
      station.scheduler.RunFor(milliseconds(1));
    }
    station.ExpectExactDelivery();

    station.network.HealPartitions();
    station.SendFrames(2100);
    parity_count = 0;
    station.SendFrames(1);
    EXPECT_EQ(parity_count, 0) << "parity must end with the losses";
  }
}

TEST(RelayTest, RelaysBehindLongQueuesCauseNoFallbackToUnicast) {
  Station station(1, /*carries_multicast=*/false);
  station.group.relay_delays = {
      {0, milliseconds(1)}, {1, milliseconds(2)}, {2, milliseconds(3)}, {3, milliseconds(3)}};
  EXPECT_EQ(station.SendFrames(300), 600);
  for (auto& [index, delay] : station.group.relay_delays) delay *= 40;
  station.SendFrames(300);  // Until the first late datagram arrives, this is an outage.
  EXPECT_EQ(station.SendFrames(300), 600);
  station.ExpectExactDelivery();
}

TEST(RelayTest, HalvesTheCopiesOfLargeFramesUntilMulticastWorks) {
  Station station(1, /*carries_multicast=*/false);
  EXPECT_EQ(station.SendToMany(testing::kAllReceivers, 100), 4);
  for (int count = 0; count < 20; ++count) {
    EXPECT_EQ(station.SendToMany(testing::kAllReceivers, 20'000), 2);
    // Too short for any repair.
    station.scheduler.RunFor(milliseconds(1));
    for (const auto& receiver : station.receivers) ASSERT_EQ(receiver->frames.size(), count + 2);
  }
  station.group.carries_multicast = true;
  station.scheduler.RunFor(seconds(2));
  EXPECT_EQ(station.SendToMany(testing::kAllReceivers, 20'000), 1);
  station.ExpectExactDelivery();
}

TEST(RelayTest, TheRelayCountGrowsWithTheRecipients) {
  Station station(1, /*carries_multicast=*/false, /*receiver_count=*/32);
  EXPECT_EQ(station.SendToMany((1 << 8) - 1, 20'000), 3);
  EXPECT_EQ(station.SendToMany((1 << 14) - 1, 20'000), 3);
  EXPECT_EQ(station.SendToMany(UINT32_MAX, 20'000), 5);
  // Too short for any repair.
  station.scheduler.RunFor(milliseconds(1));
  for (const auto& receiver : station.receivers) {
    EXPECT_EQ(receiver->frames.size(), receiver->expected_frames.size());
  }
  station.ExpectExactDelivery();
}

TEST(RelayTest, ARelayThatForwardsNothingDelaysOneFrameAndIsThenAvoided) {
  Station station(1, /*carries_multicast=*/false);
  station.group.silent_relay = 0;
  int delayed_count = 0;
  for (size_t count = 1; count <= 20; ++count) {
    station.SendToMany(testing::kAllReceivers, 20'000);
    station.scheduler.RunFor(milliseconds(1));
    delayed_count += std::ranges::any_of(
        station.receivers, [&](const auto& receiver) { return receiver->frames.size() < count; });
    station.scheduler.RunFor(milliseconds(40));
  }
  EXPECT_EQ(delayed_count, 1);
  station.ExpectExactDelivery();
}

TEST(MulticastTest, DatagramsDoNotHoldThePlaintext) {
  Station station(1);
  std::string traffic;
  station.group.filter = [&](uint32_t, Bytes& datagram) {
    traffic += ViewText(datagram);
    return true;
  };
  station.SendToMany(testing::kAllReceivers, 16);
  const Frame& frame = station.receivers[0]->expected_frames[0];
  EXPECT_FALSE(traffic.empty());
  EXPECT_EQ(traffic.find(frame.header), std::string::npos);
  EXPECT_EQ(traffic.find(ViewText(*frame.payload)), std::string::npos);
}

TEST(MulticastTest, APeerThatDoesNotAcknowledgeGetsUnicastPastTheLimit) {
  Station station(1);
  station.network.BlockLink(/*source=*/1, /*destination=*/0);
  for (size_t count = 0; count < MulticastSender::kMaxUnacknowledgedFrames; ++count) {
    ASSERT_EQ(station.SendToMany(testing::kAllReceivers, 0), 1);
    station.scheduler.RunFor(microseconds(10));
  }
  EXPECT_EQ(station.SendToMany(testing::kAllReceivers, 0), 2);
  station.network.HealPartitions();
  station.ExpectExactDelivery();
}

TEST(MulticastTest, ANewConnectionIgnoresTheDatagramsOfTheOldOne) {
  Station station(1);
  std::vector<Bytes> recorded;
  station.group.filter = [&](uint32_t index, Bytes& datagram) {
    if (index == 0) recorded.push_back(datagram);
    return true;
  };
  station.SendToMany(testing::kAllReceivers, 100);
  station.ExpectExactDelivery();
  station.network.ResetConnections(0, 1);
  station.scheduler.RunFor(seconds(1));
  ASSERT_EQ(std::exchange(station.receivers[0]->disconnect_count, 0), 1);
  station.group.DeliverLater(0, recorded.front());
  station.scheduler.RunFor(milliseconds(1));
  EXPECT_EQ(station.SendToMany(testing::kAllReceivers, 100), 1);
  station.ExpectExactDelivery();
}

TEST(MulticastTest, ClosesAPeerThatAsksForMoreRepairThanAnyLossExplains) {
  using Requests = std::vector<std::vector<uint32_t>>;
  for (const Requests& requests :
       {Requests{{}, {}}, Requests{{1}, {2}}, Requests{{1, 1}}, Requests{{4000000000}}}) {
    Station station(1);
    station.SendToMany(testing::kAllReceivers, 5000);
    for (const std::vector<uint32_t>& indexes : requests) {
      EXPECT_EQ(station.sender_events.disconnect_count, 0);
      station.SendRepairRequest(0, indexes);
    }
    EXPECT_EQ(station.sender_events.disconnect_count, 1);
  }
}

TEST(MulticastTest, AMessageForMoreRecipientsThanTheLimitHasADigest) {
  Station station(1, /*carries_multicast=*/true, kMaxRecipientCount, kMaxTaggedRecipientCount);
  EXPECT_TRUE(station.IsSentWithTags((1U << kMaxTaggedRecipientCount) - 1));
  EXPECT_FALSE(station.IsSentWithTags((2U << kMaxTaggedRecipientCount) - 1));
  station.ExpectExactDelivery();
}

TEST(MulticastTest, AShortFrameHasADigest) {
  Station station(1, /*carries_multicast=*/true, testing::kReceiverCount, kMaxTaggedRecipientCount);
  EXPECT_FALSE(station.IsSentWithTags(testing::kAllReceivers, testing::kMinTaggedFrameBytes - 1));
  EXPECT_TRUE(station.IsSentWithTags(testing::kAllReceivers, testing::kMinTaggedFrameBytes));
  station.ExpectExactDelivery();
}

TEST(MulticastTest, AMessageHasADigestIfOneRecipientHasNotAcceptedTags) {
  Station station(1, /*carries_multicast=*/true, testing::kReceiverCount, kMaxTaggedRecipientCount);
  // Like release 0.5.0, this peer confirms only the probe.
  testing::SimulatedLoop loop(station.scheduler, testing::kReceiverCount + 1);
  testing::RecordingHandler events;
  const auto old_peer = station.network.CreateTransport(
      loop, {"devices", "coordinator", {testing::kReceiverCount, 0}});
  old_peer->SetHandler(events);
  station.scheduler.RunFor(seconds(1));
  proto::MulticastControl control;
  control.set_is_probe_received(true);
  old_peer->SendFrame(0,
                      AppendTrailer({control.SerializeAsString(), nullptr}, {.is_control = true}));
  station.scheduler.RunFor(milliseconds(5));

  EXPECT_FALSE(station.IsSentWithTags(testing::kAllReceivers | 1U << testing::kReceiverCount));
  EXPECT_TRUE(station.IsSentWithTags(testing::kAllReceivers));
  station.ExpectExactDelivery();
}

TEST(MulticastMessageTest, ATagDependsOnItsKeyAndMessageAndHasItsOwnNonce) {
  const MulticastKey key{1};
  RecipientCipher cipher(key);
  const Frame frame{"header", testing::MakeRandomPayload(1001, 1)};
  const AeadTag tag = cipher.ComputeTag(5, frame);
  EXPECT_TRUE(cipher.VerifyTag(5, frame, tag));
  EXPECT_FALSE(cipher.VerifyTag(6, frame, tag));
  EXPECT_FALSE(RecipientCipher({2}).VerifyTag(5, frame, tag));

  Bytes associated_data = CopyBytes(*frame.payload);
  AppendBytes(associated_data, ViewBytes(frame.header));
  AeadNonce nonce = MakeMessageNonce(5);
  nonce.back() = 1;
  AeadTag expected_tag{};
  AeadCipher(AeadAlgorithm::kAes128Gcm, key).SealMessage(nonce, associated_data, expected_tag);
  EXPECT_EQ(tag, expected_tag);
}

TEST_P(AuthenticationTest, ARecipientCannotForgeAFrameForAnother) {
  RecipientCipher victim({1});
  RecipientCipher forger({2});
  MessageEncoder encoder;
  MessageAssembler assembler;
  const auto open = [&](const Bytes& bytes) -> std::optional<Frame> {
    ByteView view = bytes;
    const Datagram datagram = *ConsumeDatagram(view);
    if (!assembler.OpenMessage(datagram, 0, victim)) return std::nullopt;
    assembler.AddDatagram(datagram);
    return assembler.IsComplete() ? assembler.FinishFrame(victim) : std::nullopt;
  };
  const Frame frame{"header", testing::MakeRandomPayload(20, 1)};
  const Bytes authentic =
      encoder.EncodeMessage(7, 1, frame, std::array{Recipient{0, 5, &victim}}, GetParam());
  EXPECT_EQ(open(authentic)->header, "header");
  EXPECT_FALSE(
      open(encoder.EncodeMessage(7, 1, frame, std::array{Recipient{0, 5, &forger}}, GetParam())));
  for (size_t offset = offsetof(DatagramHeader, index); offset < authentic.size(); ++offset) {
    Bytes altered = authentic;
    altered[offset] ^= 1;
    EXPECT_FALSE(open(altered)) << offset;
  }
}

// The parameter is the expected number of copies: 1 by multicast, 2 by relays.
class FanOutSocketTest : public ::testing::TestWithParam<uint32_t> {};
INSTANTIATE_TEST_SUITE_P(Loopback, FanOutSocketTest, ::testing::Values(1, 2));

TEST_P(FanOutSocketTest, SavesCopiesAndCarriesReplies) {
  testing::TestNetwork network;
  AsioEventLoop loop;
  testing::RecordingHandler sender_events;
  FanOutOptions options{.uses_relays = true,
                        .uses_reply_datagrams = true,
                        .tagged_recipient_limit = MeasureTaggedRecipientLimit()};
  if (GetParam() == 1) options.group = DrawMulticastGroup(network.GetCoordinatorEndpoint().port);
  const auto sender = AddMulticastSender(
      loop, *CreateTlsTransport(loop, network.MakeCoordinatorOptions()), options);
  sender->SetHandler(sender_events);
  std::array<testing::RecordingHandler, testing::kReceiverCount> events;
  std::vector<std::unique_ptr<Transport>> receivers;
  for (uint32_t index = 0; index < testing::kReceiverCount; ++index) {
    receivers.push_back(AddMulticastReceiver(
        loop, *CreateTlsTransport(loop, network.MakeDeviceOptions({index, 0}))));
    receivers.back()->SetHandler(events[index]);
  }
  ASSERT_TRUE(testing::RunLoopUntil(loop, [&] {
    testing::RunLoopFor(loop, milliseconds(1));
    return sender_events.connected_peers.size() == testing::kReceiverCount &&
           sender->SendToMany(testing::kAllReceivers, {"", testing::MakeRandomPayload(5000, 1)},
                              true) == GetParam();
  }));

  const Frame frame{"request", testing::MakeRandomPayload(1'000'000, 1)};
  EXPECT_EQ(sender->SendToMany(testing::kAllReceivers, frame, true), GetParam());
  for (const testing::RecordingHandler& handler : events) {
    ASSERT_TRUE(testing::RunLoopUntil(loop, [&] {
      return !handler.frames.empty() && handler.frames.back().header == "request";
    }));
    EXPECT_TRUE(*handler.frames.back().payload == *frame.payload);
  }
  std::vector<Frame> replies;
  for (const size_t size : {0, 1, 5000, 9000, 100'000, 3000}) {
    receivers[1]->SendFrame(
        0, replies.emplace_back(Frame{"reply", testing::MakeRandomPayload(size, size)}));
  }
  ASSERT_TRUE(
      testing::RunLoopUntil(loop, [&] { return sender_events.frames.size() == replies.size(); }));
  EXPECT_TRUE(std::ranges::equal(sender_events.frames, replies, testing::AreFramesEqual));

  receivers[1]->SendFrame(0, {"no payload", nullptr});
  ASSERT_TRUE(
      testing::RunLoopUntil(loop, [&] { return sender_events.frames.size() > replies.size(); }));
  EXPECT_EQ(sender_events.frames.back().header, "no payload");
}

TEST(MulticastSocketTest, OneTurnReadsAllDatagramsOfAStall) {
  constexpr size_t kFrameCount = 150;  // More than the packets of an ordinary turn.
  testing::TestNetwork network;
  AsioEventLoop loop;
  testing::RecordingHandler sender_events;
  const auto sender =
      AddMulticastSender(loop, *CreateTlsTransport(loop, network.MakeCoordinatorOptions()),
                         {DrawMulticastGroup(network.GetCoordinatorEndpoint().port)});
  sender->SetHandler(sender_events);
  std::array<testing::RecordingHandler, 2> events;
  std::vector<std::unique_ptr<Transport>> receivers;
  for (uint32_t index = 0; index < events.size(); ++index) {
    receivers.push_back(AddMulticastReceiver(
        loop, *CreateTlsTransport(loop, network.MakeDeviceOptions({index, 0}))));
    receivers.back()->SetHandler(events[index]);
  }
  ASSERT_TRUE(testing::RunLoopUntil(loop, [&] {
    testing::RunLoopFor(loop, milliseconds(1));
    return sender_events.connected_peers.size() == events.size() &&
           sender->SendToMany(0b11, {"probe", nullptr}, false) == 1;
  }));
  sender->SendToMany(0b11, {"last", nullptr}, false);
  ASSERT_TRUE(testing::RunLoopUntil(
      loop, [&] { return !events[0].frames.empty() && events[0].frames.back().header == "last"; }));
  events[0].frames.clear();

  for (size_t count = 0; count < kFrameCount; ++count)
    ASSERT_EQ(sender->SendToMany(0b11, {"request", nullptr}, false), 1);
  std::this_thread::sleep_for(milliseconds(25));  // The stall.
  loop.RunReadyTasks();
  EXPECT_EQ(events[0].frames.size(), kFrameCount);
}

}  // namespace
}  // namespace codedlm::net
