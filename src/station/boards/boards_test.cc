#include <gmock/gmock.h>

#include "base/file.h"
#include "base/temporary_directory.h"
#include "station/boards/board_directory.h"
#include "station/boards/join_file.h"
#include "station/boards/setup_plan.h"
#include "station/cooperative_directory.h"
#include "station/enrollment.h"

namespace codedlm::station {
namespace {

namespace fs = std::filesystem;
using ::testing::ElementsAre;
using ::testing::HasSubstr;

// Board i has the address 10.0.0.i.
std::vector<ReportingBoard> MakeBoards(const std::vector<std::string>& serials) {
  std::vector<ReportingBoard> boards(serials.size());
  for (size_t index = 0; index < serials.size(); ++index) {
    boards[index] = {.serial = serials[index],
                     .address = fmt::format("10.0.0.{}", index),
                     .key_fingerprint = std::to_string(index)};
  }
  return boards;
}

// Returns the planned serial numbers of one coordinator and two devices, or the error.
std::string DescribePlan(const std::vector<std::string>& serials, const BoardSelection& selection,
                         const std::string& coordinator_host = "10.0.0.99") {
  StationSpec spec{{2, 2, 0}, {{.host = coordinator_host}}};
  const Result<SetupPlan> plan = MakeSetupPlan(spec, selection, MakeBoards(serials));
  if (!plan.IsOk()) return plan.GetStatus().GetMessage();
  std::string text;
  for (const PlannedBoard& board : *plan) text += board.serial;
  return text;
}

TEST(SetupPlanTest, SelectsCoordinatorsByNameOrAddress) {
  EXPECT_EQ(DescribePlan({"a", "b", "c"}, {{"C"}}), "cab");
  EXPECT_EQ(DescribePlan({"a", "b", "c"}, {}, "10.0.0.1"), "bac");
  EXPECT_THAT(DescribePlan({"a", "b", "c"}, {}), HasSubstr("--coordinator-boards"));
  EXPECT_THAT(DescribePlan({"a", "b", "c"}, {{"c"}}, "10.0.0.1"), HasSubstr("b has the address"));
}

TEST(SetupPlanTest, NeverChoosesAmongSurplusOrDuplicateBoards) {
  EXPECT_THAT(DescribePlan({"a", "b"}, {{"a"}}), HasSubstr("only 2 of"));
  EXPECT_THAT(DescribePlan({"a", "b", "c", "d"}, {{"a"}}), HasSubstr("--spare-boards"));
  EXPECT_EQ(DescribePlan({"a", "b", "c", "d"}, {{"a"}, {}, {"b"}}), "acd");
  EXPECT_EQ(DescribePlan({"a", "b", "c", "d"}, {{"a"}, {"d", "b"}}), "adb");
  EXPECT_THAT(DescribePlan({"a", "b", "b"}, {{"a"}}), HasSubstr("2 pending boards claim to be b"));
  EXPECT_EQ(DescribePlan({"a", "b", "b", "c"}, {{"a"}, {"key_2", "c"}}), "abc");
  EXPECT_THAT(DescribePlan({"a", "b", "c"}, {{"a"}, {"a", "b"}}), HasSubstr("named twice"));
}

TEST(BoardRosterTest, IsBoundedAndKeepsOneRecentBoardPerAddress) {
  BoardRoster roster;
  auto boards = MakeBoards(std::vector<std::string>(BoardRoster::kMaxBoardCount + 1, "a"));
  for (const ReportingBoard& board : boards) {
    EXPECT_EQ(roster.AddBoard(board).IsOk(), &board != &boards.back());
  }
  boards.back().address = boards[0].address;
  boards.back().report_time += BoardRoster::kReportLifetime;
  EXPECT_TRUE(roster.AddBoard(boards.back()).IsOk());
  EXPECT_EQ(roster.ListBoards(boards.back().report_time).size(), BoardRoster::kMaxBoardCount);
  EXPECT_EQ(roster.ListBoards(boards.back().report_time + Duration(1)).size(), 1);
}

class BoardDirectoryTest : public ::testing::Test {
 protected:
  BoardDirectoryTest() {
    InitOptions options;
    options.spec.coordinators = {{.host = "10.0.0.1"}, {.host = "10.0.0.2"}};
    CODEDLM_CHECK(InitializeStation(station_, options).IsOk());
  }

  BoardDirectory OpenBoard(const std::string& serial) const {
    return *BoardDirectory::Open(path_ / "board", serial,
                                 *ReadJoinFile(cooperative_.GetJoinFile())->root);
  }
  net::OpenSslPointer<X509> ReadBoardCertificate(const std::string& serial) const {
    return *ReadCertificate(OpenBoard(serial).GetCredentials().certificate_file);
  }
  proto::NodeFiles MakeFiles(const NodeName& node, const std::string& serial) const {
    return *MakeNodeFiles(station_.GetNodeDirectory({net::NodeRole::kCoordinator, 0}), node,
                          *CertifyBoard(station_, node, 0, *ReadBoardCertificate(serial), serial));
  }

  const TemporaryDirectory temporary_directory_;
  const fs::path path_ = temporary_directory_.GetPath();
  const CooperativeDirectory cooperative_ = *CooperativeDirectory::Create(path_ / "c", {});
  const StationDirectory station_{path_ / "c/stations/north"};
};

TEST_F(BoardDirectoryTest, DeviceGetsNoSecretAndCoordinatorNoOtherNodeKey) {
  const auto list_names = [&](const NodeName& node) {
    const proto::NodeFiles files = MakeFiles(node, "a");
    std::vector<std::string> names;
    for (const auto& file : files.files()) names.push_back(file.name());
    return names;
  };
  EXPECT_THAT(list_names({net::NodeRole::kDevice, 3}),
              ElementsAre("certificate.pem", "coordinator-ca.pem", "device.toml"));
  EXPECT_THAT(list_names({net::NodeRole::kCoordinator, 1}),
              ElementsAre("api-key", "certificate.pem", "cooperative-key.pem", "coordinator-ca.pem",
                          "coordinator.toml", "device-ca-key.pem", "device-ca.pem",
                          "https-chain.pem", "registry", "station-secret", "station.toml"));
}

TEST_F(BoardDirectoryTest, KeyChangesOnlyForAClonedOrReplacedBoard) {
  const auto get_fingerprint = [&](const std::string& serial) {
    return GetKeyFingerprint(*ReadBoardCertificate(serial));
  };
  const std::string image_fingerprint = get_fingerprint("a");
  const std::string fingerprint = get_fingerprint("b");
  EXPECT_NE(fingerprint, image_fingerprint);
  ASSERT_TRUE(OpenBoard("b").InstallNode(MakeFiles({net::NodeRole::kDevice, 3}, "b")).IsOk());
  EXPECT_EQ(get_fingerprint("c"), fingerprint);  // Its card has moved to another board.
  ASSERT_TRUE(OpenBoard("b").RemoveNode(net::NodeRole::kDevice).IsOk());
  EXPECT_NE(get_fingerprint("b"), fingerprint);
}

TEST_F(BoardDirectoryTest, UpdateKeepsTheDataAndANewNodeDoesNot) {
  const BoardDirectory board = OpenBoard("a");
  const auto install = [&] {
    return board.InstallNode(MakeFiles({net::NodeRole::kCoordinator, 1}, "a"));
  };
  ASSERT_TRUE(install().IsOk());
  const fs::path data_directory =
      LoadCoordinatorConfig(board.GetConfigFile(net::NodeRole::kCoordinator))->data_directory;
  ASSERT_EQ(data_directory, path_ / "board/data/coordinator");
  fs::create_directories(data_directory / "store");
  ASSERT_TRUE(install().IsOk());
  ASSERT_TRUE(board.RemoveNode(net::NodeRole::kCoordinator).IsOk());
  EXPECT_TRUE(fs::exists(data_directory / "store"));
  ASSERT_TRUE(install().IsOk());
  EXPECT_FALSE(fs::exists(data_directory / "store"));
}

TEST_F(BoardDirectoryTest, RefusesPathsAndAnotherBoardsCoordinatorFiles) {
  const proto::NodeFiles other_files = MakeFiles({net::NodeRole::kCoordinator, 1}, "a");
  const BoardDirectory board = OpenBoard("b");
  EXPECT_THAT(board.InstallNode(other_files).GetMessage(), HasSubstr("for another key"));
  proto::NodeFiles files = MakeFiles({net::NodeRole::kDevice, 3}, "b");
  files.add_files()->set_name("../root-ca.pem");
  EXPECT_THAT(board.InstallNode(files).GetMessage(), HasSubstr("file name"));
  EXPECT_TRUE(board.ListRoles().empty());
}

TEST_F(BoardDirectoryTest, JoinFileErrorsNameTheKey) {
  const auto get_error = [&](const std::string& text) {
    CODEDLM_CHECK(WriteFileAtomically(path_ / "join.toml", {ViewBytes(text)}).IsOk());
    return ReadJoinFile(path_ / "join.toml").GetStatus().GetMessage();
  };
  const std::string text = "version = 1\nroot_certificate = 'x'\n";
  EXPECT_THAT(get_error(text), HasSubstr("root_certificate: expected a PEM certificate"));
  EXPECT_THAT(get_error(text + "addresses = ['10.0.0.1:7400']"), HasSubstr("without ports"));
}

}  // namespace
}  // namespace codedlm::station
