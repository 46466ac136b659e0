#include "net/asio_event_loop.h"

#include <gmock/gmock.h>

#include <boost/asio/local/connect_pair.hpp>
#include <boost/asio/local/stream_protocol.hpp>
#include <csignal>
#include <thread>

namespace codedlm::net {
namespace {

using std::chrono::milliseconds;
using ::testing::ElementsAre;

TEST(AsioEventLoopTest, RunsPostedTasksInOrderAndTimersByDeadline) {
  AsioEventLoop loop;
  std::vector<int> order;
  loop.PostTask([&] { order.push_back(1); });
  loop.PostTask([&] {
    order.push_back(2);
    loop.ScheduleTask(milliseconds(1), [&] { order.push_back(3); });
    loop.ScheduleTask(milliseconds(20), [&] { loop.StopLoop(); });
  });
  const TimePoint start = loop.GetTime();
  loop.RunLoop();
  EXPECT_THAT(order, ElementsAre(1, 2, 3));
  EXPECT_GE(loop.GetTime() - start, milliseconds(20));
}

TEST(AsioEventLoopTest, AZeroDelayFirstDeliversArrivedInput) {
  AsioEventLoop loop;
  boost::asio::local::stream_protocol::socket reader(loop.GetIoContext());
  boost::asio::local::stream_protocol::socket writer(loop.GetIoContext());
  boost::asio::local::connect_pair(reader, writer);
  char received = 0;
  reader.async_read_some(boost::asio::buffer(&received, 1), [](auto /*error*/, size_t /*size*/) {});
  loop.PostTask([&] {
    writer.send(boost::asio::buffer("x", 1));
    loop.ScheduleTask(Duration::zero(), [&] {
      EXPECT_EQ(received, 'x');
      loop.StopLoop();
    });
  });
  loop.RunLoop();
}

TEST(AsioEventLoopTest, RunsBackgroundWorkInOrderOnAnotherThread) {
  AsioEventLoop loop;
  const std::thread::id loop_thread = std::this_thread::get_id();
  std::vector<int> order;
  for (const int index : {0, 1, 2}) {
    loop.RunInBackground(
        [&, index] {
          EXPECT_NE(std::this_thread::get_id(), loop_thread);
          order.push_back(index);
        },
        [&, index] {
          EXPECT_EQ(std::this_thread::get_id(), loop_thread);
          if (index == 2) loop.StopLoop();
        });
  }
  loop.RunLoop();
  EXPECT_THAT(order, ElementsAre(0, 1, 2));
}

TEST(AsioEventLoopTest, HandlesEachSignalAndRunsAgainAfterAStop) {
  AsioEventLoop loop;
  int signal_count = 0;
  loop.HandleSignal(SIGUSR1, [&] {
    ++signal_count;
    loop.StopLoop();
  });
  for (const int expected_count : {1, 2}) {
    std::raise(SIGUSR1);
    loop.RunLoop();
    EXPECT_EQ(signal_count, expected_count);
  }
}

}  // namespace
}  // namespace codedlm::net
