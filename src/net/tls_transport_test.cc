#include "net/tls_transport.h"

#include <gmock/gmock.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/write.hpp>
#include <list>

#include "testing/fakes/recording_handler.h"
#include "testing/tls/test_network.h"

namespace codedlm::net {
namespace {

using boost::asio::ip::tcp;
using std::chrono::milliseconds;
using ::testing::HasSubstr;

struct Node : testing::RecordingHandler {
  Node(AsioEventLoop& loop, TlsTransportOptions options)
      : transport(*CreateTlsTransport(loop, std::move(options))) {
    transport->SetHandler(*this);
  }
  bool IsPeerAllowed(const PeerIdentity& peer) override {
    ++admission_count;
    return peer.generation >= min_generation;
  }

  std::unique_ptr<Transport> transport;
  uint32_t min_generation = 0;
  int admission_count = 0;
};

class TlsTransportTest : public ::testing::Test {
 protected:
  bool WaitForConnection(const Node& first, const Node& second) {
    return testing::RunLoopUntil(
        loop, [&] { return !first.connected_peers.empty() && !second.connected_peers.empty(); });
  }

  // Checks that a node with `options` stays out, while a valid device that starts later gets in.
  void ExpectRefusal(TlsTransportOptions options) {
    const Node coordinator(loop, network.MakeCoordinatorOptions());
    const Node intruder(loop, std::move(options));
    testing::RunLoopFor(loop, milliseconds(100));
    const Node device(loop, network.MakeDeviceOptions({13, 0}));
    ASSERT_TRUE(WaitForConnection(coordinator, device));
    EXPECT_EQ(coordinator.admission_count, 1);
    EXPECT_EQ(intruder.admission_count, 0);
  }

  tcp::socket ConnectPlainSocket() {
    tcp::socket socket(loop.GetIoContext());
    socket.connect(
        {boost::asio::ip::address_v4::loopback(), network.GetCoordinatorEndpoint().port});
    socket.non_blocking(true);
    return socket;
  }

  // Discards the received bytes, and returns whether the peer has closed `socket`.
  static bool IsClosed(tcp::socket& socket) {
    std::array<char, 4096> buffer{};
    boost::system::error_code error;
    while (!error) socket.read_some(boost::asio::buffer(buffer), error);
    return error != boost::asio::error::would_block;
  }

  testing::TestNetwork network;
  AsioEventLoop loop;
};

TEST_F(TlsTransportTest, DeliversNoPadding) {
  TlsTransportOptions options = network.MakeCoordinatorOptions();
  options.limits.padding_header = "padding";
  const Node coordinator(loop, options);
  const Node device(loop, network.MakeDeviceOptions({1, 0}));
  ASSERT_TRUE(WaitForConnection(coordinator, device));
  device.transport->SendFrame(0, {"padding", nullptr});
  device.transport->SendFrame(0, {"padding", testing::MakeRandomPayload(1, 1)});
  ASSERT_TRUE(testing::RunLoopUntil(loop, [&] { return !coordinator.frames.empty(); }));
  EXPECT_EQ(coordinator.frames[0].payload->size(), 1);
}

TEST_F(TlsTransportTest, DeliversFramesOfEverySizeInOrderBothWays) {
  Node coordinator(loop, network.MakeCoordinatorOptions());
  Node device(loop, network.MakeDeviceOptions({3, 7}));
  ASSERT_TRUE(WaitForConnection(coordinator, device));
  EXPECT_EQ(coordinator.connected_peers.at(3).generation, 7);

  std::vector<Frame> sent;
  for (const size_t header_size : {0, 1, 16376, 40000}) {
    for (const size_t payload_size : {0, 1, 16375, 16376, 16384, 131072, 3000001}) {
      sent.push_back({std::string(ViewText(*testing::MakeRandomPayload(header_size, payload_size))),
                      testing::MakeRandomPayload(payload_size, header_size)});
      coordinator.transport->SendFrame(3, sent.back());
      device.transport->SendFrame(0, sent.back());
    }
  }
  for (const Node* node : {&coordinator, &device}) {
    ASSERT_TRUE(testing::RunLoopUntil(loop, [&] { return node->frames.size() == sent.size(); }));
    for (size_t index = 0; index < sent.size(); ++index) {
      EXPECT_TRUE(node->frames[index].header == sent[index].header) << index;
      EXPECT_TRUE(*node->frames[index].payload == *sent[index].payload) << index;
    }
  }
  EXPECT_EQ(coordinator.transport->GetQueuedBytes(3), 0);
}

TEST_F(TlsTransportTest, DropsFramesForUnconnectedPeersAndDeliversNullPayloadsAsEmpty) {
  Node coordinator(loop, network.MakeCoordinatorOptions());
  coordinator.transport->SendFrame(0, {"early", nullptr});
  coordinator.transport->SendFrame(1000, {"unknown", nullptr});
  const Node device(loop, network.MakeDeviceOptions({0, 0}));
  ASSERT_TRUE(WaitForConnection(coordinator, device));
  coordinator.transport->SendFrame(0, {"late", nullptr});
  ASSERT_TRUE(testing::RunLoopUntil(loop, [&] { return !device.frames.empty(); }));
  EXPECT_EQ(device.frames[0].header, "late");
  EXPECT_TRUE(device.frames[0].payload->empty());
}

TEST_F(TlsTransportTest, ReconnectsByNameAfterTheListenerRestarts) {
  TlsTransportOptions options = network.MakeDeviceOptions({0, 0});
  options.dial_endpoints[0].host = "localhost";
  const Node device(loop, options);
  for (int start_count = 1; start_count <= 2; ++start_count) {
    testing::RunLoopFor(loop, milliseconds(20));
    std::optional<Node> coordinator(std::in_place, loop, network.MakeCoordinatorOptions());
    ASSERT_TRUE(WaitForConnection(*coordinator, device));
    coordinator.reset();
    ASSERT_TRUE(
        testing::RunLoopUntil(loop, [&] { return device.disconnect_count == start_count; }));
  }
}

TEST_F(TlsTransportTest, ReportsCloseConnectionFromTheLoopAndReconnects) {
  Node coordinator(loop, network.MakeCoordinatorOptions());
  const Node device(loop, network.MakeDeviceOptions({0, 0}));
  ASSERT_TRUE(WaitForConnection(coordinator, device));
  coordinator.transport->CloseConnection(0);
  EXPECT_EQ(coordinator.disconnect_count, 0);
  ASSERT_TRUE(testing::RunLoopUntil(loop, [&] { return device.disconnect_count == 1; }));
  ASSERT_TRUE(WaitForConnection(coordinator, device));
  EXPECT_EQ(coordinator.disconnect_count, 1);
}

TEST_F(TlsTransportTest, AHigherGenerationDisplacesALowerOneAndNotTheReverse) {
  const Node coordinator(loop, network.MakeCoordinatorOptions());
  const Node old_device(loop, network.MakeDeviceOptions({5, 0}));
  ASSERT_TRUE(WaitForConnection(coordinator, old_device));
  const Node new_device(loop, network.MakeDeviceOptions({5, 1}));
  ASSERT_TRUE(WaitForConnection(coordinator, new_device));
  testing::RunLoopFor(loop, milliseconds(200));
  EXPECT_EQ(coordinator.connected_peers.at(5).generation, 1);
  EXPECT_EQ(coordinator.disconnect_count, 1);
  EXPECT_EQ(new_device.disconnect_count, 0);
}

TEST_F(TlsTransportTest, ARevokedDeviceNeverSeesAConnection) {
  Node coordinator(loop, network.MakeCoordinatorOptions());
  coordinator.min_generation = 1;
  const Node device(loop, network.MakeDeviceOptions({5, 0}));
  ASSERT_TRUE(testing::RunLoopUntil(loop, [&] { return coordinator.admission_count >= 2; }));
  EXPECT_EQ(device.admission_count, 0);
  EXPECT_TRUE(coordinator.connected_peers.empty());
}

TEST_F(TlsTransportTest, RefusesADeviceOfAnotherStation) {
  testing::TestNetwork other_network;
  TlsTransportOptions options = network.MakeDeviceOptions({0, 0});
  const TlsCredentials foreign = other_network.IssueCredentials(NodeRole::kDevice, {});
  options.credentials.certificate_file = foreign.certificate_file;
  options.credentials.key_file = foreign.key_file;
  ExpectRefusal(options);
}

TEST_F(TlsTransportTest, RefusesASlotOutsideTheStation) {
  ExpectRefusal(network.MakeDeviceOptions({testing::TestNetwork::kDeviceCount, 0}));
}

TEST_F(TlsTransportTest, RefusesAnotherChannel) {
  TlsTransportOptions options = network.MakeDeviceOptions({0, 0});
  options.channel_name = "control";
  ExpectRefusal(options);
}

TEST_F(TlsTransportTest, ADialerRefusesACoordinatorWithAnotherId) {
  TlsTransportOptions options = network.MakeDeviceOptions({0, 0});
  options.peer_count = 2;
  options.dial_endpoints = {{1, network.GetCoordinatorEndpoint()}};
  ExpectRefusal(options);
}

TEST_F(TlsTransportTest, TheCoordinatorMeshRefusesADeviceCertificate) {
  TlsTransportOptions listener_options = network.MakeCoordinatorOptions();
  listener_options.peer_role = NodeRole::kCoordinator;
  const Node listener(loop, listener_options);
  TlsTransportOptions options = network.MakeDeviceOptions({1, 0});
  const Node device(loop, options);
  testing::RunLoopFor(loop, milliseconds(100));
  options.credentials = network.IssueCredentials(NodeRole::kCoordinator, {2, 0});
  const Node coordinator(loop, options);
  ASSERT_TRUE(WaitForConnection(listener, coordinator));
  EXPECT_EQ(listener.admission_count, 1);
  EXPECT_TRUE(listener.connected_peers.contains(2));
}

TEST_F(TlsTransportTest, ClosesTheConnectionOnAnOversizedFrame) {
  TlsTransportOptions options = network.MakeCoordinatorOptions();
  options.limits.max_payload_bytes = 1000;
  const Node coordinator(loop, options);
  const Node device(loop, network.MakeDeviceOptions({0, 0}));
  ASSERT_TRUE(WaitForConnection(coordinator, device));
  device.transport->SendFrame(0, {"", testing::MakeRandomPayload(1000, 1)});
  device.transport->SendFrame(0, {"", testing::MakeRandomPayload(1001, 1)});
  ASSERT_TRUE(testing::RunLoopUntil(loop, [&] { return coordinator.disconnect_count == 1; }));
  EXPECT_EQ(coordinator.frames.size(), 1);
}

TEST_F(TlsTransportTest, APeerThatDoesNotReadFillsOnlyItsOwnQueueAndIsClosedAtTheLimit) {
  TlsTransportOptions options = network.MakeCoordinatorOptions();
  options.limits.max_queued_bytes = 24 << 20;
  const Node coordinator(loop, options);
  AsioEventLoop stalled_loop;
  const Node stalled_device(stalled_loop, network.MakeDeviceOptions({0, 0}));
  const Node device(loop, network.MakeDeviceOptions({1, 0}));
  ASSERT_TRUE(testing::RunLoopUntil(loop, [&] {
    testing::RunLoopFor(stalled_loop, milliseconds(1));
    return coordinator.connected_peers.size() == 2;
  }));

  const Frame frame{"", testing::MakeRandomPayload(16 << 20, 1)};
  coordinator.transport->SendFrame(0, frame);
  coordinator.transport->SendFrame(1, frame);
  ASSERT_TRUE(testing::RunLoopUntil(loop, [&] { return device.frames.size() == 1; }));
  EXPECT_GT(coordinator.transport->GetQueuedBytes(0), 8 << 20);
  coordinator.transport->SendFrame(0, frame);
  ASSERT_TRUE(testing::RunLoopUntil(loop, [&] { return coordinator.disconnect_count == 1; }));
  EXPECT_TRUE(coordinator.connected_peers.contains(1));
}

TEST_F(TlsTransportTest, DelaysFramesPastTheRateLimitAndLosesNone) {
  TlsTransportOptions options = network.MakeCoordinatorOptions();
  options.limits.max_frames_per_second = 100;
  const Node coordinator(loop, options);
  const Node device(loop, network.MakeDeviceOptions({0, 0}));
  ASSERT_TRUE(WaitForConnection(coordinator, device));
  const TimePoint start = loop.GetTime();
  for (int index = 0; index < 50; ++index) device.transport->SendFrame(0, {"ping", nullptr});
  ASSERT_TRUE(testing::RunLoopUntil(loop, [&] { return coordinator.frames.size() == 50; }));
  EXPECT_GE(loop.GetTime() - start, milliseconds(300));
}

TEST_F(TlsTransportTest, ClosesSilentAndNonTlsClientsButNotEstablishedOnes) {
  TlsTransportOptions options = network.MakeCoordinatorOptions();
  options.limits.handshake_timeout = milliseconds(500);
  const Node coordinator(loop, options);
  const Node device(loop, network.MakeDeviceOptions({0, 0}));
  ASSERT_TRUE(WaitForConnection(coordinator, device));
  const int initial_disconnect_count = coordinator.disconnect_count;
  tcp::socket silent_socket = ConnectPlainSocket();
  tcp::socket http_socket = ConnectPlainSocket();
  boost::asio::write(http_socket, boost::asio::buffer("GET / HTTP/1.1\r\n\r\n"));
  EXPECT_TRUE(testing::RunLoopUntil(
      loop, [&] { return IsClosed(silent_socket) && IsClosed(http_socket); }));
  EXPECT_EQ(coordinator.disconnect_count, initial_disconnect_count);
}

TEST_F(TlsTransportTest, BoundsUnauthenticatedConnectionsAndStillAdmitsADevice) {
  TlsTransportOptions options = network.MakeCoordinatorOptions();
  options.limits.handshake_timeout = std::chrono::hours(1);
  const Node coordinator(loop, options);
  std::list<tcp::socket> sockets;
  // The per-address rate closes some at once; the pending limit then closes the first.
  ASSERT_TRUE(testing::RunLoopUntil(loop, [&] {
    sockets.push_back(ConnectPlainSocket());
    testing::RunLoopFor(loop, milliseconds(5));
    return IsClosed(sockets.front());
  }));
  sockets.remove_if(IsClosed);
  EXPECT_LE(sockets.size(), 130);
  const Node device(loop, network.MakeDeviceOptions({0, 0}));
  EXPECT_TRUE(WaitForConnection(coordinator, device));
}

TEST_F(TlsTransportTest, NamesAnOccupiedPortAndAMissingFile) {
  const Node coordinator(loop, network.MakeCoordinatorOptions());
  EXPECT_THAT(CreateTlsTransport(loop, network.MakeCoordinatorOptions()).GetStatus().GetMessage(),
              HasSubstr("cannot listen on " + FormatEndpoint(network.GetCoordinatorEndpoint())));
  TlsTransportOptions options = network.MakeDeviceOptions({0, 0});
  options.credentials.key_file += ".missing";
  EXPECT_THAT(CreateTlsTransport(loop, options).GetStatus().GetMessage(),
              HasSubstr(".missing: No such file or directory"));
}

}  // namespace
}  // namespace codedlm::net
