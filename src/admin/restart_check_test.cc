#include "admin/restart_check.h"

#include <gmock/gmock.h>

#include "base/version.h"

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

TEST(RestartCheckTest, PausedFormerCoordinatorsBlockEachOtherOnlyIfBothAreVoters) {
  const Json upgraded = {{"state", "ready"}, {"version", GetVersion()}};
  const Json former = {{"state", "paused"}, {"version", "0.2.0"}, {"is_drained", true}};
  Json status = Json::parse(R"({"code": {"n": 1, "k": 1, "f": 0}, "model": {"digest": "00"},
                                "devices": [{"state": "ready"}]})");
  status["coordinators"] = Json::array({upgraded, upgraded, former, former, former});
  const auto find_obstacle = [&](size_t id) {
    return FindRestartObstacle(status, {{.is_coordinator = true, .id = id}});
  };
  for (const size_t id : {2, 3, 4}) EXPECT_EQ(find_obstacle(id), "");
  EXPECT_THAT(find_obstacle(0), ::testing::HasSubstr("coordinator 2 is drained"));
  status["coordinators"][1] = former;
  EXPECT_THAT(find_obstacle(2), ::testing::HasSubstr("coordinator 1 is drained"));
  status["coordinators"][1] = upgraded;
  status["coordinators"][3]["state"] = "impaired";
  EXPECT_THAT(find_obstacle(2), ::testing::HasSubstr("coordinator 3 is drained"));
}

}  // namespace
}  // namespace codedlm::admin
