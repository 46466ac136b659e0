// TlsConnection with a peer that chooses its own records.

#include "net/tls_connection.h"

#include <gmock/gmock.h>

#include <boost/asio/write.hpp>

#include "testing/tls/test_network.h"

namespace codedlm::net {
namespace {

using boost::asio::ip::tcp;
using std::chrono::milliseconds;

// The connection is the server, and accepts 10 frames or short records in each 100 ms.
class TlsConnectionTest : public ::testing::Test, private TlsConnection::Observer {
 protected:
  void SetUp() override {
    tcp::acceptor acceptor(loop.GetIoContext(), {boost::asio::ip::address_v4::loopback(), 0});
    client_socket.connect(acceptor.local_endpoint());
    connection = std::make_shared<TlsConnection>(loop, acceptor.accept(), *server_context,
                                                 TlsSide::kServer, limits, GetObserver());
    connection->StartHandshake();
    ASSERT_TRUE(testing::RunLoopUntil(loop, [&] { return AdvanceClientHandshake(); }));
    writer.emplace(handshake.GetKeys(TlsSide::kClient));
  }
  void TearDown() override { connection->DetachAndClose(); }

  TlsConnection::Observer& GetObserver() { return *this; }
  void OnHandshakeDone(TlsConnection& source) override { source.CancelHandshakeTimeout(); }
  void OnFrame(TlsConnection& /*source*/, Frame frame) override { headers.push_back(frame.header); }
  void OnClosed(TlsConnection& /*source*/, const std::string& /*reason*/) override {}

  TlsContext CreateContext(NodeRole role) {
    const TlsCredentials credentials = network.IssueCredentials(role, {0, 0});
    return *CreateMutualTlsContext(credentials, role == NodeRole::kDevice
                                                    ? credentials.coordinator_ca_file
                                                    : credentials.device_ca_file);
  }

  bool AdvanceClientHandshake() {
    Bytes received(client_socket.available());
    client_socket.read_some(boost::asio::buffer(received.data(), received.size()));
    std::span<uint8_t> input = received;
    Bytes output;
    const bool is_done = *handshake.ProcessInput(input, output);
    boost::asio::write(client_socket, boost::asio::buffer(output.data(), output.size()));
    return is_done;
  }

  // Sends one frame, in records of `record_bytes`, after `empty_record_count` empty records.
  // Returns the time until it is delivered.
  Duration MeasureDelivery(const Frame& frame, size_t record_bytes, int empty_record_count = 0) {
    Bytes output;
    for (int index = 0; index < empty_record_count; ++index)
      writer->AppendRecord(output, 0, [](std::span<uint8_t> /*content*/) {});
    const size_t frame_bytes = GetEncodedSize(frame);
    for (size_t offset = 0; offset < frame_bytes; offset += record_bytes) {
      writer->AppendRecord(
          output, std::min(record_bytes, frame_bytes - offset),
          [&](std::span<uint8_t> content) { EncodeFramePart(frame, offset, content); });
    }
    const TimePoint start_time = loop.GetTime();
    boost::asio::write(client_socket, boost::asio::buffer(output.data(), output.size()));
    EXPECT_TRUE(testing::RunLoopUntil(loop, [&] { return !headers.empty(); }));
    EXPECT_THAT(headers, ::testing::ElementsAre(frame.header));
    return loop.GetTime() - start_time;
  }

  AsioEventLoop loop;
  testing::TestNetwork network;
  const TransportLimits limits{.max_frames_per_second = 100};
  TlsContext client_context = CreateContext(NodeRole::kDevice);
  TlsContext server_context = CreateContext(NodeRole::kCoordinator);
  tcp::socket client_socket{loop.GetIoContext()};
  TlsHandshake handshake{*client_context, TlsSide::kClient};
  std::optional<RecordWriter> writer;
  std::shared_ptr<TlsConnection> connection;
  std::vector<std::string> headers;
};

TEST_F(TlsConnectionTest, LimitsTheRateOfShortRecordsWithinOneFrame) {
  EXPECT_GE(MeasureDelivery({std::string(50, 'h'), nullptr}, 1), milliseconds(300));
}

TEST_F(TlsConnectionTest, FrameThatChangesInMemoryBetweenItsRecordsClosesTheConnection) {
  const Frame frame{"share", MakeSharedBytes(Bytes(9000, 7))};
  const size_t payload_offset = GetEncodedSize(frame) - frame.payload->size();
  const auto send_part = [&](size_t begin, size_t end) {
    Bytes output;
    writer->AppendRecord(output, end - begin, [&](std::span<uint8_t> content) {
      EncodeFramePart(frame, begin, content);
    });
    boost::asio::write(client_socket, boost::asio::buffer(output.data(), output.size()));
  };
  for (const bool flips_bit : {false, true}) {
    size_t begin = 0;
    for (const size_t received_count : {3000, 6000}) {
      send_part(std::exchange(begin, payload_offset + received_count),
                payload_offset + received_count);
      ASSERT_TRUE(testing::RunLoopUntil(loop, [&] {
        return connection->GetDecoder().GetReceivedPayload().size() == received_count;
      }));
      if (flips_bit && received_count == 3000)
        const_cast<uint8_t&>(connection->GetDecoder().GetReceivedPayload().back()) ^= 1;
    }
    send_part(begin, GetEncodedSize(frame));
    ASSERT_TRUE(testing::RunLoopUntil(
        loop, [&] { return headers.size() == (flips_bit ? 2 : 1) || !connection->IsOpen(); }));
    EXPECT_EQ(connection->IsOpen(), !flips_bit);
    EXPECT_EQ(headers.size(), 1);
  }
}

TEST_F(TlsConnectionTest, LimitsTheRateOfEmptyRecords) {
  EXPECT_GE(MeasureDelivery({"ping", nullptr}, kMaxRecordContentBytes, 50), milliseconds(300));
}

}  // namespace
}  // namespace codedlm::net
