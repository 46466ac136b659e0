#include "admin/update_check.h"

#include <gmock/gmock.h>

#include "base/temporary_directory.h"

namespace codedlm::admin {
namespace {

using ::testing::HasSubstr;

// A station of three coordinators that do not answer, so no check calls one.
class UpdateCheckTest : public ::testing::Test {
 protected:
  UpdateCheckTest() {
    change_.spec = {{4, 2, 1}, {{.host = "10.0.0.1"}, {.host = "10.0.0.2"}, {.host = "10.0.0.3"}}};
    change_.spec.coordinator_options =
        toml::table{{"data_directory", "/a"}, {"model_directory", "/m"}};
    change_.spec.device_options = toml::table{{"data_directory", "/b"}};
    change_.former_spec = change_.spec;
  }

  std::string DescribeRefusal() {
    return CheckStationChange(directory_, change_, /*is_all_at_once=*/true, client_).GetMessage();
  }

  const TemporaryDirectory temporary_directory_;
  const station::StationDirectory directory_{temporary_directory_.GetPath()};
  client::StationClient client_ =
      *client::StationClient::Create({.urls = {"https://127.0.0.1:1"}, .api_key = "a"});
  StationChange change_;
};

TEST_F(UpdateCheckTest, NumberOfVotersIsFixed) {
  change_.spec.coordinators.push_back({.host = "10.0.0.4"});
  EXPECT_EQ(DescribeRefusal(), "");
  change_.spec.coordinators.resize(2);
  EXPECT_THAT(DescribeRefusal(), HasSubstr("voters would change from 3 to 1"));
  std::swap(change_.spec, change_.former_spec);
  EXPECT_THAT(DescribeRefusal(), HasSubstr("voters would change from 1 to 3"));
}

TEST_F(UpdateCheckTest, CoordinatorsDoNotChangeTheirDataDirectoryTogether) {
  change_.spec.device_options.insert_or_assign("data_directory", "/c");
  change_.spec.coordinator_options.insert_or_assign("data_directory", "/a/");
  EXPECT_EQ(DescribeRefusal(), "");
  change_.spec.coordinator_options.insert_or_assign("data_directory", "/d");
  EXPECT_THAT(DescribeRefusal(), HasSubstr("empty store"));
}

TEST_F(UpdateCheckTest, UnverifiedSpecNeedsTheDataDirectoryThatAVoterReports) {
  const auto describe_refusal = [this](bool is_former_spec_verified) -> std::string {
    return CheckReportedStoreDirectories(change_,
                                         [&](const auto&) { return is_former_spec_verified; })
        .GetMessage();
  };
  change_.spec.coordinators.push_back({.host = "10.0.0.4"});
  change_.boards = {
      {.nodes = {{.name = {net::NodeRole::kDevice, 0}}}, .coordinator_data_directory = "/d"},
      {.nodes = {{.name = {net::NodeRole::kCoordinator, 3}}}, .coordinator_data_directory = "/d"}};
  EXPECT_EQ(describe_refusal(false), "");
  change_.boards.push_back({.nodes = {{.name = {net::NodeRole::kCoordinator, 1}}}});
  EXPECT_EQ(describe_refusal(true), "");
  EXPECT_THAT(describe_refusal(false), HasSubstr("do not report their data_directory"));
  change_.boards.push_back(
      {.nodes = {{.name = {net::NodeRole::kCoordinator, 0}}}, .coordinator_data_directory = "/a/"});
  EXPECT_EQ(describe_refusal(true), "");
  EXPECT_THAT(describe_refusal(false), HasSubstr("do not report their data_directory"));
  change_.boards.back().coordinator_data_directory = "/d";
  EXPECT_THAT(describe_refusal(true), HasSubstr(R"(coordinator 0 has data_directory = "/d")"));
  change_.boards[2].coordinator_data_directory = "/a";
  EXPECT_THAT(describe_refusal(true), HasSubstr("the voters have different values"));
  change_.boards.back().coordinator_data_directory = "/a/";
  EXPECT_EQ(describe_refusal(false), "");
}

TEST_F(UpdateCheckTest, CoordinatorWithTheEnrolledFilesDoesNotVerifyOtherVoters) {
  change_.spec.coordinators.push_back({.host = "10.0.0.4"});
  for (uint32_t id = 0; id < 4; ++id) {
    change_.boards.push_back({.nodes = {{.name = {net::NodeRole::kCoordinator, id}}}});
  }
  for (uint32_t id = 0; id < 4; ++id) {
    const auto has_id = [id](const auto& board) { return board.nodes[0].name.id == id; };
    EXPECT_FALSE(CheckReportedStoreDirectories(change_, has_id).IsOk()) << id;
    EXPECT_EQ(CheckReportedStoreDirectories(change_, std::not_fn(has_id)).IsOk(), id == 3) << id;
  }
}

TEST_F(UpdateCheckTest, BoardOfAnEarlierVersionGetsNoFilesWithARelativeDirectory) {
  change_.boards = {{.serial = "old", .nodes = {{.name = {net::NodeRole::kDevice, 0}}}}};
  EXPECT_EQ(DescribeRefusal(), "");
  change_.spec.device_options.insert_or_assign("data_directory", "data");
  change_.former_spec = change_.spec;
  EXPECT_THAT(DescribeRefusal(), HasSubstr("board old has version 0.3.0 or earlier"));
  change_.boards[0].keeps_relative_directories = true;
  EXPECT_EQ(DescribeRefusal(), "");
}

}  // namespace
}  // namespace codedlm::admin
