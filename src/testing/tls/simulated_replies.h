#pragma once

#include "net/multicast/reply_receiver.h"
#include "net/multicast/reply_sender.h"
#include "testing/tls/simulated_fan_out.h"

namespace codedlm::testing {

// One ReplyReceiver and two ReplySenders, connected and past their probes. The receiver is member 0
// of `group`.
struct SimulatedReplies : TransportHandler {
  static constexpr uint32_t kSenderCount = 2;

  struct Sender : RecordingHandler {
    Sender(SimulatedReplies& owner, uint32_t index) : loop(owner.scheduler, index + 1) {
      auto owned = owner.network.CreateTransport(loop, {"devices", "coordinator", {index, 0}});
      connections = owned.get();
      transport.emplace(loop, std::move(owned), owner.MakeSocketOpener(index + 1),
                        [](uint32_t /*peer_index*/) { return 0; });
      transport->SetHandler(*this);
    }

    SimulatedLoop loop;
    Transport* connections;  // Bypasses the sender, as a tampered device can.
    std::optional<net::ReplySender> transport;
    std::vector<Frame> sent_frames;
    std::vector<Frame> delivered_frames;
    int receiver_disconnect_count = 0;
  };

  explicit SimulatedReplies(uint64_t seed) : scheduler(seed) {
    receiver.SetHandler(*this);
    for (uint32_t index = 0; index < kSenderCount; ++index)
      senders.push_back(std::make_unique<Sender>(*this, index));
    scheduler.RunFor(std::chrono::seconds(1));
  }

  net::ReceiverSocketOpener MakeSocketOpener(uint32_t member) {
    return [this, member](uint32_t, std::optional<net::UdpAddress>,
                          net::ReceiverSocket::Callback callback) {
      auto socket = std::make_unique<SimulatedGroup::Socket>(group, member);
      group.members[member] = socket->guard.WrapCallback(std::move(callback));
      return std::unique_ptr<net::ReceiverSocket>(std::move(socket));
    };
  }

  void OnConnected(const PeerIdentity& /*peer*/) override {}
  void OnFrame(uint32_t index, Frame frame) override {
    senders[index]->delivered_frames.push_back(std::move(frame));
  }
  void OnDisconnected(uint32_t index) override { ++senders[index]->receiver_disconnect_count; }

  void SendFrame(uint32_t index, size_t payload_size, size_t header_size = 10) {
    const Frame frame{std::string(ViewText(*MakeRandomPayload(header_size, ++frame_count))),
                      MakeRandomPayload(payload_size, ++frame_count)};
    senders[index]->sent_frames.push_back(frame);
    senders[index]->transport->SendFrame(0, frame);
  }

  // Runs for `duration`. Returns whether the receiver then has exactly the sender's frames.
  bool HasExactDelivery(uint32_t index, Duration duration = std::chrono::milliseconds(50)) {
    scheduler.RunFor(duration);
    const Sender& sender = *senders[index];
    return sender.receiver_disconnect_count == 0 &&
           std::ranges::equal(sender.delivered_frames, sender.sent_frames, AreFramesEqual);
  }

  Scheduler scheduler;
  SimulatedNetwork network{scheduler};
  SimulatedGroup group{scheduler};
  SimulatedLoop loop{scheduler, 0};
  net::ReplyReceiver receiver{loop, network.CreateTransport(loop, {"coordinator", "devices", {}}),
                              MakeSocketOpener(0)};
  std::vector<std::unique_ptr<Sender>> senders;
  uint64_t frame_count = 0;
};

}  // namespace codedlm::testing
