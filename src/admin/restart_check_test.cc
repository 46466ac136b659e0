#include "admin/restart_check.h"

#include <gmock/gmock.h>

namespace codedlm::admin {
namespace {

TEST(RestartCheckTest, OtherVoterWithAFullDiskIsAnObstacle) {
  Json status = Json::parse(R"({"coordinators": [
      {"state": "ready", "disk_free_bytes": null},
      {"state": "ready", "disk_free_bytes": 268435456},
      {"state": "ready", "disk_free_bytes": 268435456}]})");
  EXPECT_EQ(FindStoreObstacle(status, 0), "");
  status["coordinators"][2]["disk_free_bytes"] = 268435455;
  EXPECT_THAT(FindStoreObstacle(status, 0), ::testing::HasSubstr("coordinator 2 has a full disk"));
  EXPECT_EQ(FindStoreObstacle(status, 2), "");
}

TEST(RestartCheckTest, DeviceThatCannotWriteIsNoWitness) {
  Json status = Json::parse(R"({
      "code": {"n": 4, "k": 2, "f": 1},
      "model": {"digest": "00"},
      "coordinators": [{"state": "ready"}, {"state": "ready"}, {"state": "ready"}],
      "devices": [{"state": "ready"}, {"state": "ready"}, {"state": "ready"}, {"state": "ready"}],
      "health_reasons": [
          {"code": "disk_error", "node": "device-0"},
          {"code": "disk_slow", "node": "device-1"},
          {"code": "margin_low", "node": null}]})");
  const StatusNodes nodes = {{.is_coordinator = true, .id = 2}};
  EXPECT_EQ(FindRestartObstacle(status, nodes), "");
  status["health_reasons"][1]["code"] = "disk_error";
  EXPECT_THAT(FindRestartObstacle(status, nodes),
              ::testing::HasSubstr("3 devices must confirm a request, but 2 would"));
}

TEST(RestartCheckTest, CoordinatorInQuarantineIsNoSuccessor) {
  Json status = Json::parse(R"({
      "code": {"n": 1, "k": 1, "f": 0},
      "model": {"digest": "00"},
      "coordinators": [{"state": "impaired"}, {"state": "paused"}, {"state": "ready"}],
      "devices": [{"state": "ready"}]})");
  const StatusNodes nodes = {{.is_coordinator = true, .id = 2}};
  EXPECT_EQ(FindRestartObstacle(status, nodes), "");
  status["coordinators"][0]["is_quarantined"] = true;
  EXPECT_THAT(FindRestartObstacle(status, nodes),
              ::testing::HasSubstr("no other coordinator can answer"));
}

TEST(RestartCheckTest, RequiredAuditsNeedTwoRemainingCoordinators) {
  Json status = Json::parse(R"({
      "code": {"n": 1, "k": 1, "f": 0},
      "model": {"digest": "00"},
      "coordinators": [
          {"state": "impaired", "is_quarantined": true}, {"state": "ready"}, {"state": "ready"}],
      "devices": [{"state": "ready"}]})");
  const StatusNodes nodes = {{.is_coordinator = true, .id = 2}};
  EXPECT_EQ(FindRestartObstacle(status, nodes), "");
  status["audits"]["are_required"] = true;
  EXPECT_THAT(FindRestartObstacle(status, nodes), ::testing::HasSubstr("needs two auditors"));
  EXPECT_EQ(FindRestartObstacle(status, {{.is_coordinator = true, .id = 0}}), "");
  status["coordinators"][0]["is_quarantined"] = false;
  EXPECT_EQ(FindRestartObstacle(status, nodes), "");
}

TEST(RestartCheckTest, ReencodedStationNeedsTheReadQuorumOfWitnesses) {
  Json status = Json::parse(R"({
      "code": {"n": 7, "k": 2, "f": 1},
      "remediation": {"configured_k": 4},
      "model": {"digest": "00"},
      "coordinators": [{"state": "ready"}, {"state": "ready"}, {"state": "ready"}]})");
  for (int slot = 0; slot < 7; ++slot)
    status["devices"].push_back({{"state", slot < 5 ? "ready" : "unavailable"}});
  const StatusNodes nodes = {{.is_coordinator = true, .id = 2}};
  EXPECT_EQ(FindRestartObstacle(status, nodes), "");
  status["devices"][4]["state"] = "unavailable";
  EXPECT_THAT(FindRestartObstacle(status, nodes),
              ::testing::HasSubstr("5 devices must confirm a request, but 4 would"));
}

}  // namespace
}  // namespace codedlm::admin
