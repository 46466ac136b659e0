#include "station/fleet_config.h"

#include <gmock/gmock.h>

#include <fstream>

#include "station/peer_station_links.h"
#include "testing/tls/test_network.h"

namespace codedlm::station {
namespace {

using ::testing::HasSubstr;

// Counts connections by peer index.
class ConnectionCounter final : public TransportHandler {
 public:
  void OnConnected(const PeerIdentity& peer) override { ++counts[peer.index]; }
  void OnFrame(uint32_t /*peer_index*/, Frame /*frame*/) override {}
  void OnDisconnected(uint32_t peer_index) override { disconnected_indexes.push_back(peer_index); }

  std::map<uint32_t, int> counts;
  std::vector<uint32_t> disconnected_indexes;
};

// Stations of one coordinator each, with their own CAs.
class FleetConfigTest : public ::testing::Test {
 protected:
  FleetConfigTest() {
    for (size_t index = 0; index < configs_.size(); ++index) {
      configs_[index] = {
          .coordinators = {{.host = "127.0.0.1"}},
          .listen_address = "127.0.0.1",
          .credentials = networks_[index].IssueCredentials(net::NodeRole::kCoordinator, {}),
          .fleet_file = directory_.GetPath() / "fleet.toml"};
    }
  }

  std::string FormatEntry(const std::string& name, size_t index) const {
    return fmt::format(
        "[[stations]]\nname = '{}'\nca_file = '{}'\ncoordinators = [{{host = '127.0.0.1', port = "
        "{}}}]\n",
        name, configs_[index].credentials.coordinator_ca_file.string(),
        networks_[index].GetCoordinatorEndpoint().port);
  }

  Result<FleetConfig> LoadEntries(size_t index, const std::string& entries) const {
    std::ofstream(configs_[index].fleet_file) << "version = 1\n" << entries;
    return LoadFleetConfig(configs_[index]);
  }

  TemporaryDirectory directory_;
  std::array<testing::TestNetwork, 4> networks_;
  std::array<CoordinatorConfig, 4> configs_;
};

TEST_F(FleetConfigTest, ErrorsNameTheCause) {
  const auto get_error = [&](const std::string& entries) {
    return LoadEntries(0, entries).GetStatus().GetMessage();
  };
  EXPECT_THAT(get_error(FormatEntry("b", 1)), HasSubstr("no station's ca_file equals"));
  EXPECT_THAT(get_error(FormatEntry("a", 0) + FormatEntry("a", 1)), HasSubstr("has this name"));
  EXPECT_THAT(get_error(FormatEntry("a", 0) + FormatEntry("b", 0)), HasSubstr("a has the same CA"));
  EXPECT_THAT(get_error(FormatEntry("a b", 0)), HasSubstr("ASCII letters"));
  configs_[0].coordinators.resize(3);
  EXPECT_THAT(get_error(FormatEntry("a", 0)), HasSubstr("lists 1 coordinators, but has 3"));
}

TEST_F(FleetConfigTest, OnlyListedStationsConnectEachUnderItsOwnIndex) {
  net::AsioEventLoop loop;
  std::array<ConnectionCounter, 4> counters;
  std::vector<PeerStationLinks> links;
  const auto start_station = [&](size_t index, const std::string& entries) {
    links.push_back(*PeerStationLinks::Create(loop, configs_[index], *LoadEntries(index, entries)));
    links.back().GetTransport().SetHandler(counters[index]);
  };
  const std::string listed = FormatEntry("c", 2) + FormatEntry("a", 0) + FormatEntry("b", 1);
  start_station(3, FormatEntry("a", 0) + FormatEntry("b", 3));  // Claims a name, without its CA.
  start_station(0, listed);
  start_station(2, listed);
  ASSERT_TRUE(testing::RunLoopUntil(
      loop, [&] { return !counters[0].counts.empty() && !counters[2].counts.empty(); }));
  testing::RunLoopFor(loop, std::chrono::milliseconds(300));
  EXPECT_EQ(counters[0].counts, (std::map<uint32_t, int>{{1, 1}}));
  EXPECT_EQ(counters[2].counts, (std::map<uint32_t, int>{{0, 1}}));
  EXPECT_TRUE(counters[3].counts.empty());
}

TEST_F(FleetConfigTest, AddingAndRemovingAPeerKeepsTheOtherConnections) {
  net::AsioEventLoop loop;
  std::array<ConnectionCounter, 3> counters;
  std::vector<PeerStationLinks> links;
  const std::string without_a = FormatEntry("b", 1) + FormatEntry("c", 2);
  const std::string without_c = FormatEntry("a", 0) + FormatEntry("b", 1);
  const std::string all_entries = FormatEntry("a", 0) + without_a;
  for (size_t index = 0; index < counters.size(); ++index) {
    const FleetConfig fleet = *LoadEntries(index, index == 1 ? without_a : all_entries);
    links.push_back(*PeerStationLinks::Create(loop, configs_[index], fleet));
    links.back().GetTransport().SetHandler(counters[index]);
  }
  ConnectionCounter& counter = counters[1];
  ASSERT_TRUE(testing::RunLoopUntil(loop, [&] { return counter.counts.size() == 1; }));
  links[1].SetPeers(LoadEntries(1, all_entries)->peers);
  ASSERT_TRUE(testing::RunLoopUntil(loop, [&] { return counter.counts.size() == 2; }));
  EXPECT_TRUE(counter.disconnected_indexes.empty());

  links[1].SetPeers(LoadEntries(1, without_c)->peers);
  testing::RunLoopFor(loop, std::chrono::milliseconds(700));  // Station c dials again meanwhile.
  EXPECT_THAT(links[1].GetPeerNames(), ::testing::ElementsAre("", "a"));
  EXPECT_THAT(counter.disconnected_indexes, ::testing::ElementsAre(0));
  EXPECT_EQ(counter.counts, (std::map<uint32_t, int>{{0, 1}, {1, 1}}));
}

}  // namespace
}  // namespace codedlm::station
