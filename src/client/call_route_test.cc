#include "client/call_route.h"

#include <gmock/gmock.h>

namespace codedlm::client {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

net::ServerUrl MakeUrl(const std::string& host) { return {true, {host, 443}}; }

TEST(CallRouteTest, LeavesOnlyADarkStationAndTriesItAgainAfterEachPeer) {
  StationClient home =
      *StationClient::Create({.urls = {"https://h0", "https://h1"}, .api_key = "key"});
  CallRoute route(home, {{"a", {MakeUrl("a0"), MakeUrl("a1")}}, {"b", {MakeUrl("b0")}}},
                  /*starts_at_peer=*/false);
  std::vector<std::string> hosts;
  const auto fail_attempts = [&](int count, bool is_home_dark) {
    for (int index = 0; index < count; ++index) {
      route.SelectNextCoordinator(is_home_dark);
      hosts.push_back(route.GetUrl().endpoint.host);
    }
    return std::exchange(hosts, {});
  };
  EXPECT_THAT(fail_attempts(2, false), ElementsAre("h1", "h0"));
  EXPECT_THAT(fail_attempts(2, true), ElementsAre("a0", "a1"));
  route.RecordSuccess();
  EXPECT_THAT(fail_attempts(4, false), ElementsAre("a0", "h1", "b0", "h0"));
  route.RecordSuccess();
  EXPECT_THAT(fail_attempts(2, false), ElementsAre("h1", "h0"));
}

TEST(CallRouteTest, FollowsTheCurrentListOfPeers) {
  StationClient home = *StationClient::Create({.urls = {"https://h0"}, .api_key = "key"});
  const PeerStation first{"a", {MakeUrl("a0"), MakeUrl("a1")}};
  const PeerStation second{"b", {MakeUrl("b0")}};
  CallRoute route(home, {first}, /*starts_at_peer=*/true);
  route.SelectNextCoordinator(/*is_home_dark=*/true);
  route.UpdatePeers({second, first});
  EXPECT_EQ(route.GetUrl().endpoint.host, "a1");
  route.UpdatePeers({{"a", {MakeUrl("successor")}}, second});
  EXPECT_EQ(route.GetUrl().endpoint.host, "h0");
  route.SelectNextCoordinator(/*is_home_dark=*/true);
  EXPECT_EQ(route.GetUrl().endpoint.host, "b0");
  route.UpdatePeers({});
  route.SelectNextCoordinator(/*is_home_dark=*/true);
  EXPECT_EQ(route.GetUrl().endpoint.host, "h0");
}

TEST(PeerStationsTest, OnlyUrlsWhoseServerIsAuthenticatedAreKept) {
  const Json body =
      Json::parse(R"({"peers": [1, {"name": "plain", "urls": ["http://10.0.0.1", 5, "?"]},
      {"name": "local", "urls": ["http://127.0.0.1:1"]}, {"name": "secure", "urls": ["https://10.0.0.2"]}]})");
  const auto list_names = [&](std::string_view home_url) {
    std::vector<std::string> names;
    for (const PeerStation& peer : ParsePeerStations(body, *net::ParseServerUrl(home_url)))
      names.push_back(peer.name);
    return names;
  };
  EXPECT_THAT(list_names("https://127.0.0.1"), ElementsAre("secure"));
  EXPECT_THAT(list_names("http://10.0.0.9"), ElementsAre("secure"));
  EXPECT_THAT(list_names("http://localhost"), ElementsAre("local", "secure"));
}

TEST(PeerStationsTest, KeyGoesOnlyToPeersThatAcceptItAndFirstToReadyOnes) {
  const std::vector<PeerStation> peers = {
      {.name = "busy", .accepts_member_keys = true},
      {.name = "ready", .is_ready = true, .accepts_member_keys = true},
      {.name = "same key", .accepts_key = true}};
  const auto list_names = [&](std::string_view api_key) {
    std::vector<std::string> names;
    for (const PeerStation& peer : SelectPeerStations(peers, api_key, "own key"))
      names.push_back(peer.name);
    return names;
  };
  EXPECT_THAT(list_names("cdlm-coop1-ana"), ElementsAre("ready", "busy"));
  EXPECT_THAT(list_names("own key"), ElementsAre("same key"));
  EXPECT_THAT(list_names("cdlm-user-ana"), IsEmpty());
}

}  // namespace
}  // namespace codedlm::client
