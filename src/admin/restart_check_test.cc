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

}  // namespace
}  // namespace codedlm::admin
