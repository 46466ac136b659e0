#include "testing/fakes/simulated_network.h"

#include <gmock/gmock.h>

#include "testing/fakes/recording_handler.h"

namespace codedlm::testing {
namespace {

using namespace std::chrono_literals;
using ::testing::ElementsAre;
using ::testing::IsEmpty;

class SimulatedNetworkTest : public ::testing::Test {
 protected:
  SimulatedNetworkTest() {
    client_->SetHandler(client_events_);
    server_->SetHandler(server_events_);
    scheduler_.RunFor(10ms);
  }

  std::vector<std::string> GetReceivedHeaders() const {
    std::vector<std::string> headers;
    for (const Frame& frame : server_events_.frames) headers.push_back(frame.header);
    return headers;
  }

  Scheduler scheduler_{1};
  SimulatedNetwork network_{scheduler_};
  SimulatedLoop client_loop_{scheduler_, 0};
  SimulatedLoop server_loop_{scheduler_, 1};
  RecordingHandler client_events_;
  RecordingHandler server_events_;
  std::unique_ptr<Transport> client_ =
      network_.CreateTransport(client_loop_, {"clients", "servers", {5, 1}});
  std::unique_ptr<Transport> server_ =
      network_.CreateTransport(server_loop_, {"servers", "clients", {0, 0}});
};

TEST_F(SimulatedNetworkTest, LossDelaysFramesWithoutReordering) {
  network_.SetOptions({.loss_fraction = 0.5});
  std::vector<std::string> expected;
  for (int index = 0; index < 50; ++index) {
    client_->SendFrame(0, {expected.emplace_back(std::to_string(index))});
  }
  scheduler_.RunFor(1ms);
  EXPECT_LT(server_events_.frames.size(), expected.size());
  scheduler_.RunFor(1s);
  EXPECT_EQ(GetReceivedHeaders(), expected);
}

TEST_F(SimulatedNetworkTest, ShortPartitionHoldsFramesBack) {
  network_.BlockLink(0, 1);
  client_->SendFrame(0, {"held"});
  server_->SendFrame(5, {"reverse"});
  scheduler_.RunFor(1s);
  EXPECT_THAT(GetReceivedHeaders(), IsEmpty());
  EXPECT_EQ(client_events_.frames.size(), 1);
  network_.HealPartitions();
  scheduler_.RunFor(10s);
  EXPECT_THAT(GetReceivedHeaders(), ElementsAre("held"));
  EXPECT_EQ(server_events_.disconnect_count, 0);
}

TEST_F(SimulatedNetworkTest, LongPartitionClosesConnectionUntilHealed) {
  network_.PartitionNodes(0, 1);
  client_->SendFrame(0, {"lost"});
  scheduler_.RunFor(6s);
  EXPECT_THAT(server_events_.connected_peers, IsEmpty());
  network_.HealPartitions();
  scheduler_.RunFor(1s);
  client_->SendFrame(0, {"delivered"});
  scheduler_.RunFor(1s);
  EXPECT_THAT(GetReceivedHeaders(), ElementsAre("delivered"));
}

TEST_F(SimulatedNetworkTest, FramesSentBeforeExitArrive) {
  client_->SendFrame(0, {"last"});
  client_.reset();
  scheduler_.RunFor(1s);
  EXPECT_THAT(GetReceivedHeaders(), ElementsAre("last"));
  EXPECT_THAT(server_events_.connected_peers, IsEmpty());
}

TEST_F(SimulatedNetworkTest, PausedReceiverFillsSendQueue) {
  server_loop_.PauseTasks();
  client_->SendFrame(0, {"large", MakeSharedBytes(Bytes(1 << 20))});
  scheduler_.RunFor(1s);
  EXPECT_GT(client_->GetQueuedBytes(0), 0);
  server_loop_.ResumeTasks();
  scheduler_.RunFor(1ms);
  EXPECT_EQ(client_->GetQueuedBytes(0), 0);
  EXPECT_THAT(GetReceivedHeaders(), ElementsAre("large"));
}

TEST_F(SimulatedNetworkTest, DroppedTasksNeverRun) {
  std::vector<int> order;
  client_loop_.ScheduleTask(1ms, [&] { order.push_back(0); });
  client_loop_.DropTasks();
  client_loop_.RunInBackground([&] { order.push_back(1); }, [&] { order.push_back(2); });
  scheduler_.RunFor(1s);
  EXPECT_THAT(order, ElementsAre(1, 2));
}

}  // namespace
}  // namespace codedlm::testing
