#pragma once

#include <map>
#include <memory>
#include <vector>

#include "net/multicast/multicast_receiver.h"
#include "net/multicast/multicast_sender.h"
#include "testing/fakes/recording_handler.h"
#include "testing/fakes/simulated_network.h"
#include "testing/tls/test_network.h"

namespace codedlm::testing {

inline constexpr uint32_t kReceiverCount = 4;
inline constexpr uint32_t kAllReceivers = (1 << kReceiverCount) - 1;

inline constexpr size_t kMinTaggedFrameBytes = 100;

inline constexpr net::UdpAddress kSimulatedGroup{0xefff0101, 7401};

inline bool AreFramesEqual(const Frame& left, const Frame& right) {
  return left.header == right.header && *left.payload == *right.payload;
}

// Delivers each datagram to each receiver separately, through `filter`. A receiver's address is its
// index.
struct SimulatedGroup {
  static constexpr uint32_t kSenderIndex = net::kMaxRecipientCount;

  struct Socket : net::SenderSocket, net::ReceiverSocket, net::DatagramWriter {
    Socket(SimulatedGroup& owner, uint32_t source) : group(owner), index(source) {}
    bool SelectInterface() override { return true; }
    std::optional<uint32_t> FindPeerAddress(uint32_t peer) const override { return peer; }
    uint16_t GetPort() const override { return 40'000; }
    void DeliverPendingDatagrams() override {}
    void SetReadEnabled(bool is_enabled) override { group.is_read_enabled = is_enabled; }
    net::DatagramWriter& GetWriter() override { return *this; }
    size_t GetQueuedBytes() const override { return 0; }
    void SendDatagrams(SharedBytes datagrams, std::vector<net::UdpAddress> destinations) override {
      if (index == group.silent_relay) return;
      if (!group.relay_delays.contains(index)) return RouteDatagrams(datagrams, destinations);
      group.scheduler.ScheduleEvent(group.relay_delays[index], guard.WrapCallback([=, this] {
        RouteDatagrams(datagrams, destinations);
      }));
    }
    void RouteDatagrams(const SharedBytes& datagrams,
                        const std::vector<net::UdpAddress>& destinations) {
      for (size_t offset = 0; offset < datagrams->size(); offset += net::kMaxDatagramBytes) {
        const size_t size = std::min(net::kMaxDatagramBytes, datagrams->size() - offset);
        for (const net::UdpAddress& destination : destinations) {
          group.RouteDatagram(destination.address, ByteView(*datagrams).subspan(offset, size));
        }
      }
    }
    SimulatedGroup& group;
    uint32_t index;
    CallbackGuard guard;
  };

  void RouteDatagram(uint32_t address, ByteView bytes) {
    for (uint32_t index = 0; index < receiver_count; ++index) {
      if (address != index && (address != kSimulatedGroup.address || !carries_multicast)) continue;
      Bytes datagram = CopyBytes(bytes);
      if (filter(index, datagram)) DeliverLater(index, datagram);
    }
  }

  void DeliverLater(uint32_t index, const Bytes& datagram) {
    scheduler.ScheduleEvent(scheduler.DrawDuration(delay), [this, index, datagram] {
      if (members.contains(index)) members[index](datagram);
    });
  }

  Scheduler& scheduler;
  uint32_t receiver_count = kReceiverCount;
  bool carries_multicast = true;
  bool is_read_enabled = true;  // Of the socket that has last changed it.
  std::optional<uint32_t> silent_relay;
  std::map<uint32_t, Duration> relay_delays;  // By the index of the relay.
  DurationRange delay{std::chrono::microseconds(100), std::chrono::microseconds(100)};
  // May alter the datagram. Returns whether it arrives.
  std::function<bool(uint32_t, Bytes&)> filter = [](uint32_t, Bytes&) { return true; };
  std::map<uint32_t, net::ReceiverSocket::Callback> members;
};

struct SimulatedReceiver : RecordingHandler {
  SimulatedReceiver(SimulatedNetwork& network, SimulatedGroup& group, uint32_t index)
      : loop(group.scheduler, index + 1) {
    auto owned = network.CreateTransport(loop, {"devices", "coordinator", {index, 0}});
    connections = owned.get();
    transport.emplace(loop, std::move(owned),
                      [&group, index](uint32_t, std::optional<net::UdpAddress>,
                                      net::ReceiverSocket::Callback callback) {
                        auto socket = std::make_unique<SimulatedGroup::Socket>(group, index);
                        group.members[index] = socket->guard.WrapCallback(std::move(callback));
                        return std::unique_ptr<net::ReceiverSocket>(std::move(socket));
                      });
    transport->SetHandler(*this);
  }

  SimulatedLoop loop;
  Transport* connections;  // Bypasses the receiver, as a tampered device can.
  std::optional<net::MulticastReceiver> transport;
  std::vector<Frame> expected_frames;
};

// One sender and `receiver_count` receivers, connected and past their probes.
struct SimulatedFanOut {
  explicit SimulatedFanOut(uint64_t seed, bool carries_multicast = true,
                           uint32_t receiver_count = kReceiverCount, uint32_t tag_limit = 0)
      : tagged_recipient_limit(tag_limit), scheduler(seed) {
    group.receiver_count = receiver_count;
    group.carries_multicast = carries_multicast;
    sender.SetHandler(sender_events);
    for (uint32_t index = 0; index < receiver_count; ++index) {
      receivers.push_back(std::make_unique<SimulatedReceiver>(network, group, index));
    }
    scheduler.RunFor(std::chrono::seconds(1));
  }

  // Returns the number of copies sent.
  uint32_t SendToMany(uint32_t mask, size_t payload_size, size_t header_size = 10,
                      bool allows_relays = true) {
    const Frame frame{std::string(ViewText(*MakeRandomPayload(header_size, ++frame_count))),
                      MakeRandomPayload(payload_size, ++frame_count)};
    for (uint32_t index = 0; index < receivers.size(); ++index) {
      if ((mask >> index & 1) != 0) receivers[index]->expected_frames.push_back(frame);
    }
    return sender.SendToMany(mask, frame, allows_relays);
  }

  // Runs until the network is quiet. Returns whether the receiver has exactly the frames sent to
  // it.
  bool HasExactDelivery(uint32_t index) {
    scheduler.RunFor(std::chrono::milliseconds(250));
    const SimulatedReceiver& receiver = *receivers[index];
    return receiver.disconnect_count == 0 &&
           std::ranges::equal(receiver.frames, receiver.expected_frames, AreFramesEqual);
  }

  const uint32_t tagged_recipient_limit;
  Scheduler scheduler;
  SimulatedNetwork network{scheduler};
  SimulatedGroup group{scheduler};
  SimulatedLoop loop{scheduler, 0};
  RecordingHandler sender_events;
  net::MulticastSender sender{
      loop,
      network.CreateTransport(loop, {"coordinator", "devices", {}}),
      std::make_unique<SimulatedGroup::Socket>(group, SimulatedGroup::kSenderIndex),
      {.group = kSimulatedGroup,
       .uses_relays = true,
       .tagged_recipient_limit = tagged_recipient_limit,
       .min_tagged_frame_bytes = kMinTaggedFrameBytes}};
  std::vector<std::unique_ptr<SimulatedReceiver>> receivers;
  uint64_t frame_count = 0;
};

}  // namespace codedlm::testing
