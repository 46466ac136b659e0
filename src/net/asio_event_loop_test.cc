#include "net/asio_event_loop.h"

#include <gmock/gmock.h>

#include <boost/asio/local/connect_pair.hpp>
#include <boost/asio/local/stream_protocol.hpp>
#include <csignal>
#include <thread>

#include "base/spin_wait.h"
#include "net/socket_poller.h"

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

// Two connected sockets, of which the first is polled.
struct SocketPair {
  SocketPair(AsioEventLoop& loop, PolledSocket::Callback callback) {
    std::array<int, 2> descriptors{};
    EXPECT_EQ(socketpair(AF_UNIX, SOCK_STREAM, 0, descriptors.data()), 0);
    reader.emplace(loop.GetPoller(), descriptors[0], std::move(callback)).SetReadEnabled(true);
    writer.emplace(loop.GetPoller(), descriptors[1], nullptr);
  }
  void WriteByte() const { EXPECT_EQ(write(writer->GetDescriptor(), "x", 1), 1); }

  std::optional<PolledSocket> reader;
  std::optional<PolledSocket> writer;
};

TEST(AsioEventLoopTest, ASocketThatStaysReadableStarvesNothingAndPrecedesAZeroDelay) {
  AsioEventLoop loop;
  int read_count = 0;
  const SocketPair sockets(loop, [&](bool is_readable, bool) { read_count += is_readable; });
  loop.HandleSignal(SIGUSR1, [&] { loop.ScheduleTask(milliseconds(1), [&] { loop.StopLoop(); }); });
  loop.PostTask([&] {
    sockets.WriteByte();
    loop.ScheduleTask(Duration::zero(), [&] {
      EXPECT_EQ(read_count, 1);
      std::raise(SIGUSR1);
    });
  });
  loop.RunLoop();
}

TEST(AsioEventLoopTest, ADestroyedSocketGetsNoEventOfTheSamePoll) {
  AsioEventLoop loop;
  int event_count = 0;
  std::array<std::unique_ptr<SocketPair>, 2> pairs;
  for (const size_t index : {0, 1}) {
    pairs[index] = std::make_unique<SocketPair>(loop, [&, index](bool, bool) {
      ++event_count;
      pairs[1 - index].reset();
    });
    pairs[index]->WriteByte();
  }
  loop.RunReadyTasks();
  EXPECT_EQ(event_count, 1);
}

// The pauses lie around the poll duration, so that events meet a loop that falls asleep.
TEST(AsioEventLoopTest, WakesForEachTaskAndInputOfAnotherThread) {
  for (const int poll_microseconds : {0, 20}) {
    AsioEventLoop loop;
    loop.SetBusyPollDuration(std::chrono::microseconds(poll_microseconds));
    std::atomic<int> event_count = 0;
    const auto count_event = [&] {
      ++event_count;
      event_count.notify_one();
    };
    const SocketPair sockets(loop, [&](bool, bool) {
      char byte = 0;
      EXPECT_EQ(read(sockets.reader->GetDescriptor(), &byte, 1), 1);
      count_event();
    });
    std::thread thread([&] { loop.RunLoop(); });
    for (int index = 0; index < 2000; ++index) {
      SpinUntil(std::chrono::microseconds(index % 41), [] { return false; });
      index % 3 == 0 ? sockets.WriteByte() : loop.PostTask(count_event);
      event_count.wait(index);
    }
    loop.StopLoop();
    thread.join();
    EXPECT_EQ(event_count, 2000);
  }
}

TEST(AsioEventLoopTest, AnIdleLoopStopsPollingEvenWithAClosedPeerThatItDoesNotRead) {
  AsioEventLoop loop;
  loop.SetBusyPollDuration(milliseconds(1));
  SocketPair sockets(loop, [](bool, bool) { ADD_FAILURE(); });
  sockets.reader->SetReadEnabled(false);
  sockets.writer.reset();
  loop.ScheduleTask(milliseconds(200), [&] { loop.StopLoop(); });
  const std::clock_t start = std::clock();
  loop.RunLoop();
  EXPECT_LT(std::clock() - start, CLOCKS_PER_SEC / 20);
}

TEST(AsioEventLoopTest, StopsAfterTheRunningTaskAndKeepsTheRest) {
  AsioEventLoop loop;
  std::vector<int> order;
  for (const int index : {0, 1, 2}) {
    loop.PostTask([&, index] {
      order.push_back(index);
      loop.StopLoop();
    });
  }
  for (const size_t expected_count : {1, 2, 3}) {
    loop.RunLoop();
    EXPECT_EQ(order.size(), expected_count);
  }
  EXPECT_THAT(order, ElementsAre(0, 1, 2));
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
