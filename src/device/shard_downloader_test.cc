#include "device/shard_downloader.h"

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <array>
#include <deque>
#include <numeric>

#include "protocol/shard_transfer.h"
#include "testing/fakes/simulated_loop.h"

namespace codedlm::device {
namespace {

// Three coordinators whose connections share one link equally. The parameters are its rate in bytes
// per second, and the fragments of each shard.
class SlowLinkDownloadTest : public ::testing::TestWithParam<std::tuple<uint64_t, uint64_t>>,
                             private Transport,
                             private ShardDownloader::Listener {
 protected:
  static constexpr uint32_t kSourceCount = 3;
  static constexpr uint32_t kShardCount = 60;

  struct Connection {
    std::deque<proto::ShardRequest> requests;
    uint64_t sent_bytes = 0;  // Of the first request's fragment.
  };

  SlowLinkDownloadTest() { spdlog::set_level(spdlog::level::off); }

  void SetHandler(TransportHandler& /*handler*/) override {}
  void SendFrame(uint32_t source, Frame frame) override {
    proto::DeviceMessage message;
    ASSERT_TRUE(message.ParseFromString(frame.header));
    connections_.at(source).requests.push_back(message.shard_request());
  }
  size_t GetQueuedBytes(uint32_t /*source*/) const override { return 0; }
  void CloseConnection(uint32_t /*source*/) override {}

  uint64_t GetMaxShardBytes(uint32_t /*matrix_index*/) const override { return shard_bytes_; }
  void OnShardDownloaded(uint32_t /*matrix_index*/, ShardBuffer /*file*/,
                         const Digest& /*shard_digest*/) override {
    ++downloaded_count_;
  }

  void TransferBytes(uint64_t byte_count) {
    const auto is_busy = [](const Connection& connection) { return !connection.requests.empty(); };
    const uint64_t busy_count = std::max<int64_t>(1, std::ranges::count_if(connections_, is_busy));
    for (uint32_t source = 0; source < kSourceCount; ++source) {
      Connection& connection = connections_[source];
      if (!is_busy(connection)) continue;
      connection.sent_bytes += byte_count / busy_count;
      if (connection.sent_bytes < protocol::kShardFragmentBytes) continue;
      connection.sent_bytes -= protocol::kShardFragmentBytes;
      proto::ShardFragment fragment;
      fragment.set_matrix_index(connection.requests.front().matrix_index());
      fragment.set_offset(connection.requests.front().offset());
      fragment.set_shard_bytes(shard_bytes_);
      fragment.set_shard_digest(std::string(sizeof(Digest), 'd'));
      connection.requests.pop_front();
      downloader_.HandleFragment(source, fragment, Bytes(protocol::kShardFragmentBytes, 0));
    }
  }

  const uint64_t shard_bytes_ = std::get<1>(GetParam()) * protocol::kShardFragmentBytes;
  testing::Scheduler scheduler_{1};
  testing::SimulatedLoop loop_{scheduler_, 0};
  std::array<Connection, kSourceCount> connections_;
  ShardDownloader downloader_{loop_, *this, *this, kSourceCount};
  uint32_t downloaded_count_ = 0;
};

TEST_P(SlowLinkDownloadTest, NeedsLittleMoreThanTheTransferTime) {
  const uint64_t bytes_per_second = std::get<0>(GetParam());
  std::vector<uint32_t> matrix_indexes(kShardCount);
  std::iota(matrix_indexes.begin(), matrix_indexes.end(), 0);
  downloader_.SetSources((1U << kSourceCount) - 1);
  downloader_.QueueDownloads(matrix_indexes);
  const uint64_t max_byte_count = kShardCount * shard_bytes_ * 3 / 2;
  for (uint64_t byte_count = 0; byte_count < max_byte_count; byte_count += bytes_per_second / 10) {
    scheduler_.RunFor(std::chrono::milliseconds(100));
    TransferBytes(bytes_per_second / 10);
  }
  EXPECT_EQ(downloaded_count_, kShardCount);
}

INSTANTIATE_TEST_SUITE_P(RatesAndSizes, SlowLinkDownloadTest,
                         ::testing::Combine(::testing::Values(20'000, 50'000, 150'000),
                                            ::testing::Values(1, 10)));

}  // namespace
}  // namespace codedlm::device
