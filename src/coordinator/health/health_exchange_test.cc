#include "coordinator/health/health_exchange.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <deque>

#include "testing/fakes/simulated_network.h"

namespace codedlm::coordinator {
namespace {

using std::chrono::seconds;

// One coordinator of the station "north" (index 0) or "south" (index 1).
struct ExchangeNode {
  ExchangeNode(testing::Scheduler& scheduler, testing::SimulatedNetwork& network,
               uint32_t station_index, uint32_t id)
      : loop(scheduler, 3 * station_index + id),
        station_name(std::exchange(peer_names[station_index], "")),
        coordinators(network.CreateTransport(loop, {station_name, station_name, {id}})),
        peers(network.CreateTransport(loop,
                                      {std::to_string(id), std::to_string(id), {station_index}})),
        exchange(loop, *coordinators, 3, [this] { return summary; }) {
    exchange.ConnectPeers(*peers, station_name, peer_names,
                          [this](const std::string&) { return peer_authority; });
  }

  testing::SimulatedLoop loop;
  std::vector<std::string> peer_names = {"north", "south"};
  std::string station_name;
  std::string peer_authority = "first";
  proto::HealthSummary summary;
  std::unique_ptr<Transport> coordinators;
  std::unique_ptr<Transport> peers;
  HealthExchange exchange;
};

class HealthExchangeTest : public ::testing::Test {
 protected:
  HealthExchangeTest() {
    for (uint32_t node = 0; node < 6; ++node) {
      nodes_.emplace_back(scheduler_, network_, node / 3, node % 3);
    }
  }

  // Returns "south" as coordinator 0 of "north" sees it after `delay`.
  FleetMember ObserveSouth(Duration delay) {
    scheduler_.RunFor(delay);
    return nodes_[0].exchange.ListMembers().at(1);
  }

  testing::Scheduler scheduler_{1};
  testing::SimulatedNetwork network_{scheduler_};
  std::deque<ExchangeNode> nodes_;
};

TEST_F(HealthExchangeTest, StationIsUnreachableOnlyWithoutAnyCoordinator) {
  EXPECT_EQ(ObserveSouth(seconds(0)).silence_time, std::nullopt);
  nodes_[3].loop.PauseTasks();
  nodes_[4].loop.PauseTasks();
  nodes_[5].summary.set_device_margin(3);
  nodes_[5].summary.set_station_name("north");
  EXPECT_TRUE(ObserveSouth(seconds(31)).is_reachable);
  EXPECT_EQ(ObserveSouth(seconds(0)).summary.device_margin(), 3);
  nodes_[5].loop.PauseTasks();
  const FleetMember south = ObserveSouth(seconds(15));
  EXPECT_FALSE(south.is_reachable);
  EXPECT_GT(south.silence_time, seconds(15));
}

TEST_F(HealthExchangeTest, SuccessorOfARemovedStationInheritsNoSummary) {
  for (uint32_t node = 3; node < 6; ++node) nodes_[node].summary.set_url("https://removed");
  EXPECT_EQ(ObserveSouth(seconds(6)).summary.url(), "https://removed");
  // The other two coordinators have not learned of the removal, and forward further summaries.
  nodes_[3].loop.PauseTasks();
  nodes_[0].peer_authority = "second";
  EXPECT_EQ(ObserveSouth(seconds(0)).summary.url(), "");
  EXPECT_EQ(ObserveSouth(seconds(11)).summary.url(), "");
}

TEST_F(HealthExchangeTest, ConnectingCoordinatorGetsThePeersSummariesAtOnce) {
  for (uint32_t node = 1; node < 6; ++node) network_.PartitionNodes(0, node);
  nodes_[3].loop.PauseTasks();
  for (uint32_t node = 4; node < 6; ++node) nodes_[node].summary.set_url("https://south");
  ASSERT_EQ(ObserveSouth(seconds(6)).summary.url(), "");
  network_.HealPartitions();
  EXPECT_EQ(ObserveSouth(seconds(1)).summary.url(), "https://south");
}

// journal/bugs/restarted-coordinator-lists-no-peers.md
TEST_F(HealthExchangeTest, KnownIssueRestartOfAllCoordinatorsForgetsASilentPeersAddress) {
  for (uint32_t node = 3; node < 6; ++node) nodes_[node].summary.set_url("https://south");
  ASSERT_EQ(ObserveSouth(seconds(6)).summary.url(), "https://south");
  for (uint32_t node = 3; node < 6; ++node) nodes_[node].loop.PauseTasks();
  ASSERT_EQ(ObserveSouth(seconds(20)).summary.url(), "https://south");
  for (uint32_t node = 0; node < 3; ++node) nodes_.pop_front();
  for (const uint32_t id : {2, 1, 0}) nodes_.emplace_front(scheduler_, network_, 0, id);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(ObserveSouth(seconds(6)).summary.url(), "https://south"),
                          "url()");
}

TEST_F(HealthExchangeTest, MajorityOverridesAnIsolatedCoordinator) {
  nodes_[5].summary.set_coordinator_margin(-1);
  scheduler_.RunFor(seconds(1));
  for (int index = 0; index < 20; ++index) {
    EXPECT_EQ(ObserveSouth(seconds(5)).summary.coordinator_margin(), 0);
  }
  nodes_[3].loop.PauseTasks();
  nodes_[4].loop.PauseTasks();
  EXPECT_EQ(ObserveSouth(seconds(15)).summary.coordinator_margin(), -1);
}

}  // namespace
}  // namespace codedlm::coordinator
