#include "admin/update_check.h"

#include <gmock/gmock.h>

namespace codedlm::admin {
namespace {

using ::testing::HasSubstr;

class UpdateCheckTest : public ::testing::Test {
 protected:
  UpdateCheckTest() {
    change_.spec = {{4, 2, 1}, {{.host = "10.0.0.1"}, {.host = "10.0.0.2"}, {.host = "10.0.0.3"}}};
    change_.spec.coordinator_options = toml::table{{"data_directory", "/a"}};
    change_.spec.device_options = toml::table{{"data_directory", "/b"}};
    change_.previous_spec = change_.spec;
  }

  std::string DescribeRefusal() const { return CheckStationChange(change_).GetMessage(); }
  void AddBoard(net::NodeRole role, uint32_t id, const std::string& data_directory) {
    change_.boards.push_back(
        {.nodes = {{.name = {role, id}}}, .coordinator_data_directory = data_directory});
  }

  StationChange change_{.is_all_at_once = true};
};

TEST_F(UpdateCheckTest, NumberOfVotersIsFixed) {
  change_.spec.coordinators.push_back({.host = "10.0.0.4"});
  EXPECT_EQ(DescribeRefusal(), "");
  change_.spec.coordinators.resize(2);
  EXPECT_THAT(DescribeRefusal(), HasSubstr("voters would change from 3 to 1"));
  std::swap(change_.spec, change_.previous_spec);
  EXPECT_THAT(DescribeRefusal(), HasSubstr("voters would change from 1 to 3"));
}

TEST_F(UpdateCheckTest, CoordinatorsDoNotChangeTheirDataDirectoryTogether) {
  change_.spec.device_options.insert_or_assign("data_directory", "/c");
  change_.spec.coordinator_options.insert_or_assign("data_directory", "/a/");
  EXPECT_EQ(DescribeRefusal(), "");
  change_.spec.coordinator_options.insert_or_assign("data_directory", "/d");
  EXPECT_THAT(DescribeRefusal(), HasSubstr("empty store"));
  change_.is_all_at_once = false;
  EXPECT_EQ(DescribeRefusal(), "");
}

TEST_F(UpdateCheckTest, UnfinishedMoveOfAVoterIsNotFinishedOrUndoneAllAtOnce) {
  change_.spec.coordinators.push_back({.host = "10.0.0.4"});
  AddBoard(net::NodeRole::kDevice, 0, "");
  AddBoard(net::NodeRole::kCoordinator, 3, "/d");
  AddBoard(net::NodeRole::kCoordinator, 0, "/a/");
  EXPECT_EQ(DescribeRefusal(), "");
  AddBoard(net::NodeRole::kCoordinator, 1, "/d");
  EXPECT_THAT(DescribeRefusal(), HasSubstr(R"(a voter has data_directory = "/d")"));
}

TEST_F(UpdateCheckTest, RollbackDoesNotUndoAMoveOfAllVotersAllAtOnce) {
  change_.rollback_spec = change_.spec;
  EXPECT_EQ(DescribeRefusal(), "");
  change_.rollback_spec->coordinator_options.insert_or_assign("data_directory", "/d");
  EXPECT_THAT(DescribeRefusal(), HasSubstr(R"(moved the store from data_directory = "/d")"));
  change_.is_all_at_once = false;
  EXPECT_EQ(DescribeRefusal(), "");
}

TEST_F(UpdateCheckTest, NewCodeNeedsEveryCoordinatorAndEnoughDevices) {
  change_.spec.device_count = 5;
  for (uint32_t id = 0; id < 3; ++id) {
    EXPECT_THAT(DescribeRefusal(), HasSubstr(fmt::format("runs coordinator {}", id)));
    AddBoard(net::NodeRole::kCoordinator, id, "/a");
  }
  for (uint32_t id = 0; id < 3; ++id) {
    EXPECT_THAT(DescribeRefusal(), HasSubstr(fmt::format("3 devices, but {} run", id)));
    AddBoard(net::NodeRole::kDevice, id, "");
  }
  EXPECT_EQ(DescribeRefusal(), "");
}

}  // namespace
}  // namespace codedlm::admin
