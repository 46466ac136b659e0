#include "net/threaded_transport.h"

#include <gmock/gmock.h>

#include "testing/simulation/recording_handler.h"
#include "testing/tls/test_network.h"

namespace codedlm {
namespace {

using namespace std::chrono_literals;

// The devices have a loop of their own, so they run while the coordinator's loop does not.
class ThreadedTransportTest : public testing::Test, protected RecordingHandler {
 protected:
  struct Device : RecordingHandler {
    std::unique_ptr<Transport> transport;
  };

  ThreadedTransportTest() {
    auto io_loop = std::make_unique<AsioEventLoop>();
    auto connections = *CreateTlsTransport(*io_loop, network.MakeCoordinatorOptions());
    transport = MoveToIoThread(loop, std::move(io_loop), std::move(connections));
    transport->SetHandler(*this);
  }

  bool IsPeerAllowed(const PeerIdentity& peer) override {
    return peer.generation >= min_generation;
  }

  std::unique_ptr<Device> StartDevice(const PeerIdentity& identity) {
    auto device = std::make_unique<Device>();
    device->transport = *CreateTlsTransport(device_loop, network.MakeDeviceOptions(identity));
    device->transport->SetHandler(*device);
    return device;
  }

  bool RunLoopsUntil(const std::function<bool()>& condition) {
    return RunLoopUntil(device_loop, [&] {
      RunLoopFor(loop, 1ms);
      return condition();
    });
  }

  bool WaitForConnection(const Device& device) {
    return RunLoopsUntil(
        [&] { return !device.connected_peers.empty() && !connected_peers.empty(); });
  }

  TestNetwork network;
  AsioEventLoop loop;
  AsioEventLoop device_loop;
  std::unique_ptr<Transport> transport;
  uint32_t min_generation = 0;
};

TEST_F(ThreadedTransportTest, KeepsTheOrderInBothDirections) {
  const auto device = StartDevice({3, 0});
  ASSERT_TRUE(WaitForConnection(*device));
  for (int index = 0; index < 1000; ++index) {
    transport->SendFrame(3, {std::to_string(index), nullptr});
    device->transport->SendFrame(0, {std::to_string(index), nullptr});
  }
  ASSERT_TRUE(
      RunLoopsUntil([&] { return frames.size() == 1000 && device->frames.size() == 1000; }));
  for (int index = 0; index < 1000; ++index) {
    ASSERT_EQ(frames[index].header, std::to_string(index));
    ASSERT_EQ(device->frames[index].header, std::to_string(index));
  }
}

TEST_F(ThreadedTransportTest, TheHandlerDecidesWhoConnects) {
  min_generation = 1;
  const auto revoked = StartDevice({3, 0});
  const auto valid = StartDevice({4, 1});
  ASSERT_TRUE(WaitForConnection(*valid));
  transport->CloseConnection(4);
  ASSERT_TRUE(RunLoopsUntil([&] { return disconnect_count == 1 && connected_peers.contains(4); }));
  EXPECT_TRUE(revoked->connected_peers.empty());
  EXPECT_EQ(revoked->disconnect_count, 0);
}

TEST_F(ThreadedTransportTest, ReportsQueuedBytesUntilThePeerReadsThem) {
  const auto device = StartDevice({3, 0});
  ASSERT_TRUE(WaitForConnection(*device));
  transport->SendFrame(3, {"", ShareBytes(Bytes(32 << 20, 0))});
  EXPECT_GT(transport->GetQueuedBytes(3), 8 << 20);
  RunLoopFor(loop, 20ms);
  EXPECT_GT(transport->GetQueuedBytes(3), 8 << 20);
  EXPECT_TRUE(RunLoopsUntil([&] { return transport->GetQueuedBytes(3) == 0; }));
}

TEST_F(ThreadedTransportTest, StopsReadingWhileTheHandlerTakesNothing) {
  const auto device = StartDevice({3, 0});
  ASSERT_TRUE(WaitForConnection(*device));
  const Frame frame{"", ShareBytes(Bytes(kMaxUndeliveredBytes / 16, 0))};
  for (int count = 0; count < 64; ++count) device->transport->SendFrame(0, frame);
  RunLoopFor(device_loop, 300ms);
  EXPECT_GT(device->transport->GetQueuedBytes(0), 0);
  EXPECT_TRUE(RunLoopsUntil([&] { return frames.size() == 64; }));
}

}  // namespace
}  // namespace codedlm
