#include "base/gated_transport.h"

#include <gmock/gmock.h>

namespace codedlm {
namespace {

class GatedTransportTest : public ::testing::Test, public Transport, public TransportHandler {
 protected:
  GatedTransportTest() {
    gated_.SetHandler(*this);
    inner_handler_->OnConnected({.index = 1});
    inner_handler_->OnConnected({.index = 2});
  }

  static FrameGating ClassifyByHeader(const Frame& frame) {
    if (frame.header.starts_with("data")) return FrameGating::kChecked;
    return frame.header == "load" ? FrameGating::kImmediate : FrameGating::kOrdered;
  }

  void SetHandler(TransportHandler& handler) override { inner_handler_ = &handler; }
  void SendFrame(uint32_t /*peer_index*/, Frame frame) override { sent_.push_back(frame.header); }
  size_t GetQueuedBytes(uint32_t /*peer_index*/) const override { return 100; }
  void CloseConnection(uint32_t /*peer_index*/) override {}
  void OnConnected(const PeerIdentity& /*peer*/) override {}
  void OnFrame(uint32_t /*peer_index*/, Frame /*frame*/) override {}
  void OnDisconnected(uint32_t /*peer_index*/) override {}

  TransportHandler* inner_handler_ = nullptr;
  std::vector<std::string> sent_;
  std::vector<EventLoop::Task> checks_;
  GatedTransport gated_{*this, [this](EventLoop::Task task) { checks_.push_back(std::move(task)); },
                        ClassifyByHeader};
};

TEST_F(GatedTransportTest, EachFrameWaitsForItsOwnCheckAndKeepsItsOrder) {
  for (const char* header : {"first", "data 1", "reply", "data 2", "load"})
    gated_.SendFrame(1, {header});
  gated_.SendFrame(2, {"other peer"});
  EXPECT_THAT(std::exchange(sent_, {}), ::testing::ElementsAre("first", "load", "other peer"));
  EXPECT_EQ(gated_.GetQueuedBytes(1), 100 + 6 + 5 + 6);
  checks_.at(0)();
  EXPECT_THAT(std::exchange(sent_, {}), ::testing::ElementsAre("data 1", "reply"));
  checks_.at(1)();
  EXPECT_THAT(sent_, ::testing::ElementsAre("data 2"));
  EXPECT_EQ(gated_.GetQueuedBytes(1), 100);
}

TEST_F(GatedTransportTest, HeldFramesDoNotReachALaterConnection) {
  gated_.SendFrame(1, {"data 1"});
  inner_handler_->OnDisconnected(1);
  gated_.SendFrame(1, {"data 2"});
  inner_handler_->OnConnected({.index = 1});
  gated_.SendFrame(1, {"data 3"});
  checks_.at(0)();
  EXPECT_THAT(sent_, ::testing::IsEmpty());
  checks_.at(1)();
  EXPECT_THAT(sent_, ::testing::ElementsAre("data 3"));
}

}  // namespace
}  // namespace codedlm
