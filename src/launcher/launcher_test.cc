// The parts of `codedlm up`. tests/cli/test_up.py runs the whole command.

#include <gmock/gmock.h>

#include <csignal>
#include <thread>

#include "base/temporary_directory.h"
#include "launcher/core_list.h"
#include "launcher/port_reservation.h"
#include "net/tcp_listener.h"
#include "station/node_supervisor.h"

namespace codedlm::launcher {
namespace {

namespace fs = std::filesystem;
using std::chrono::seconds;
using ::testing::ElementsAre;
using ::testing::HasSubstr;

TEST(CoreListTest, ParsesRangesInOrderAndRefusesTheRest) {
  const std::vector<uint32_t> allowed = {0, 1, 2, 3, 8};
  EXPECT_THAT(*ParseCoreList("8,1-3,1", allowed), ElementsAre(8, 1, 2, 3, 1));
  EXPECT_EQ(*ParseCoreList("", allowed), allowed);
  for (const char* text : {"1,", ",1", "3-1", "1-", "-1", "a", "1-2-3", "4", "0-4294967295"}) {
    EXPECT_FALSE(ParseCoreList(text, allowed).IsOk()) << text;
  }
}

TEST(PortReservationTest, AServerCanListenOnAHeldPortWhichThenCannotBeReserved) {
  PortReservation reservation;
  const uint16_t port = *reservation.ReserveFreePort();
  net::AsioEventLoop loop;
  const auto listener = net::TcpListener::Listen(loop, {"127.0.0.1", port}, {});
  ASSERT_TRUE(listener.IsOk());
  EXPECT_THAT(PortReservation().ReservePort(port).GetMessage(), HasSubstr("already in use"));
}

TEST(PortReservationTest, ConcurrentReservationsNeverShareAPort) {
  std::array<PortReservation, 2> reservations;
  std::set<uint16_t> ports;
  // Independent random choices would collide with a probability above 99.9%.
  for (size_t count = 0; count < 600; ++count) {
    ASSERT_TRUE(ports.insert(*reservations[count % 2].ReserveFreePort()).second);
  }
}

class NodeSupervisorTest : public ::testing::Test {
 protected:
  std::vector<station::NodeProcess> MakeNodes(const std::string& script) const {
    return {{"node", {"/bin/sh", "-c", script}, log_file}};
  }
  static std::string WaitForExit(station::NodeSupervisor& supervisor, TimePoint now) {
    while (true) {
      const std::vector<station::NodeSupervisor::NodeExit> exits = supervisor.CollectExits(now);
      if (!exits.empty()) return exits[0].description;
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
    }
  }

  TemporaryDirectory directory;
  fs::path log_file = directory.GetPath() / "node.log";
  TimePoint start;
};

TEST_F(NodeSupervisorTest, RestartsAfterADelayAndReportsOnlyTheLatestOutput) {
  station::NodeSupervisor supervisor(MakeNodes("echo pid $$; exit 2"));
  ASSERT_EQ(*supervisor.StartDueNodes(start), 1);
  EXPECT_EQ(WaitForExit(supervisor, start), "node exited with code 2");
  EXPECT_EQ(*supervisor.StartDueNodes(start), 0);
  ASSERT_EQ(*supervisor.StartDueNodes(start + seconds(1)), 1);
  WaitForExit(supervisor, start + seconds(1));
  EXPECT_EQ(supervisor.ReadLogTail(0), fmt::format("pid {}", supervisor.GetPid(0)));
}

TEST_F(NodeSupervisorTest, EndsAStoppedNode) {
  std::optional<station::NodeSupervisor> supervisor(MakeNodes("exec sleep 1000"));
  ASSERT_EQ(*supervisor->StartDueNodes(start), 1);
  const pid_t pid = supervisor->GetPid(0);
  ASSERT_EQ(kill(pid, SIGSTOP), 0);
  supervisor.reset();
  EXPECT_FALSE(fs::exists(fmt::format("/proc/{}", pid)));
}

TEST_F(NodeSupervisorTest, BoundsTheLog) {
  station::NodeSupervisor supervisor(
      MakeNodes(fmt::format("head -c {} /dev/zero", station::kMaxLogBytes + 1)));
  ASSERT_EQ(*supervisor.StartDueNodes(start), 1);
  WaitForExit(supervisor, start);
  supervisor.RotateLogs();
  EXPECT_EQ(fs::file_size(log_file), 0);
  EXPECT_EQ(fs::file_size(log_file.string() + ".1"), station::kMaxLogBytes + 1);
}

}  // namespace
}  // namespace codedlm::launcher
