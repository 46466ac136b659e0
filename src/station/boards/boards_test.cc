#include <gmock/gmock.h>
#include <sched.h>

#include <thread>

#include "base/file.h"
#include "base/temporary_directory.h"
#include "station/boards/board_directory.h"
#include "station/boards/config_trial.h"
#include "station/boards/host_addresses.h"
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

// NOLINTBEGIN(cert-env33-c, concurrency-mt-unsafe)
TEST(HostAddressesTest, RestoredStaticAddressHasItsRoutes) {
  // Only this thread and its child processes enter the new network namespace.
  std::thread([] {
    if (unshare(CLONE_NEWNET) != 0) GTEST_SKIP() << "network namespaces need root";
    ASSERT_EQ(
        std::system("ip link add eth0 up type veth peer name eth1 && ip link set eth1 up && "
                    "ip address add 10.0.0.5/24 dev eth0 && ip route add 10.1.0.1 dev eth0 && "
                    "ip route add default via 10.0.0.1 && ip route add 10.2.0.0/16 via 10.1.0.1"),
        0);
    const std::optional<StaticAddress> address = FindStaticAddress("10.0.0.5");
    ASSERT_TRUE(address && RemoveStaticAddress(*address).IsOk());
    EXPECT_EQ(std::system("test -z \"$(ip -4 route)\""), 0);
    EXPECT_EQ(RestoreStaticAddress(*address).GetMessage(), "");
    EXPECT_EQ(std::system("ip address add 10.0.0.6/24 dev eth0"), 0);
    ASSERT_TRUE(RemoveStaticAddress(*address).IsOk());
    EXPECT_TRUE(FindStaticAddress("10.0.0.6")) << "a secondary address must remain";
    EXPECT_EQ(std::system("ip route | grep -q 'default via 10.0.0.1' && "
                          "ip route | grep -q '10.2.0.0/16 via 10.1.0.1'"),
              0);
  }).join();
}
// NOLINTEND(cert-env33-c, concurrency-mt-unsafe)

TEST(BoardRosterTest, NewVoterNeedsTheEtcdOfAtLeastOneOther) {
  std::vector<ReportingBoard> boards = MakeBoards({"a", "b", "c", "d"});
  for (uint32_t id = 0; id < boards.size(); ++id) {
    boards[id].nodes = {{.name = {net::NodeRole::kCoordinator, id}}};
    boards[id].etcd_minor_version = id < 2 ? 5 : 4;
  }
  const auto check_board = [&](uint32_t version, uint32_t id) {
    const ReportingBoard spare{.serial = "spare", .etcd_minor_version = version};
    return CheckBoardCanJoinStore(spare, id, boards.size(), boards).GetMessage();
  };
  EXPECT_THAT(check_board(4, 2), HasSubstr("board spare cannot become coordinator 2"));
  EXPECT_EQ(check_board(5, 2), "");
  EXPECT_EQ(check_board(0, 2), "");
  EXPECT_EQ(check_board(4, 1), "");
  EXPECT_EQ(check_board(4, 3), "");  // It does not vote.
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

TEST(SetupPlanTest, InterruptedPlanFollowsTheNamedBoards) {
  const StationSpec spec{{2, 2, 0}, {{.host = "10.0.0.99"}}};
  const SetupPlan plan = *MakeSetupPlan(spec, {{"a"}}, MakeBoards({"a", "b", "c"}));
  EXPECT_TRUE(MatchesSelection(spec, plan, {}));
  EXPECT_TRUE(MatchesSelection(spec, plan, {{"A"}, {"b", "key_2"}, {"d"}}));
  EXPECT_FALSE(MatchesSelection(spec, plan, {{"b"}}));
  EXPECT_FALSE(MatchesSelection(spec, plan, {{"a"}, {"c", "b"}}));
  EXPECT_FALSE(MatchesSelection(spec, plan, {{}, {}, {"c"}}));

  std::vector<ReportingBoard> boards = MakeBoards({"a", "b", "c", "d"});
  const auto describe_revision = [&](const BoardSelection& selection) {
    const Result<SetupPlan> revised = ReviseSetupPlan(spec, selection, plan, boards);
    if (!revised.IsOk()) return revised.GetStatus().GetMessage();
    const TemporaryDirectory directory;
    CODEDLM_CHECK(WriteSetupPlan(*revised, directory.GetPath() / "plan.toml").IsOk());
    const SetupPlan stored = *ReadSetupPlan(spec, directory.GetPath() / "plan.toml");
    std::string text;
    for (const PlannedBoard& board : stored)
      text += board.serial + std::to_string(board.generation);
    return text;
  };
  EXPECT_EQ(describe_revision({{"b"}, {}, {"d"}}), "b0a0c0");
  boards[0].nodes.push_back({.name = {net::NodeRole::kCoordinator, 0}});
  EXPECT_THAT(describe_revision({{"d"}}), HasSubstr("already made board a coordinator-0"));
  EXPECT_EQ(describe_revision({{"a"}, {"c", "b"}}), "a0c0b0");
  EXPECT_THAT(describe_revision({{}, {}, {"c"}}), HasSubstr("name all boards"));
  boards.erase(boards.begin() + 1);  // Board b may have installed device 0 before it broke.
  EXPECT_EQ(describe_revision({{"a"}, {"d", "c"}}), "a0d1c0");
}

TEST(SetupPlanTest, ReimagedBoardGetsTheNextGeneration) {
  const StationSpec spec{{2, 2, 0}, {{.host = "10.0.0.99"}}};
  std::vector<ReportingBoard> boards = MakeBoards({"a", "b", "c"});
  const SetupPlan former_plan = *MakeSetupPlan(spec, {{"a"}}, boards);
  const auto describe_plan = [&](const BoardSelection& selection) {
    SetupPlan plan = former_plan;
    ReplaceReimagedBoards(spec, selection, boards, plan);
    std::string text;
    for (const PlannedBoard& board : plan)
      text += fmt::format("{}:{} ", board.key_fingerprint, board.generation);
    return text;
  };
  EXPECT_EQ(describe_plan({}), "0:0 1:0 2:0 ");
  boards[0] = {.serial = "a", .address = "10.0.0.7", .key_fingerprint = "7"};
  boards[1].key_fingerprint = "8";
  EXPECT_EQ(describe_plan({}), "0:0 8:1 2:0 ");
  EXPECT_EQ(describe_plan({{"a"}, {"key_1", "c"}}), "7:1 1:0 2:0 ");
  boards.push_back({.serial = "b", .key_fingerprint = "1"});
  EXPECT_EQ(describe_plan({}), "0:0 1:0 2:0 ");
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

TEST(BoardRosterTest, ReplacedAndAbandonedBoardsAreNoMembers) {
  const StationSpec spec{{1, 1, 0}, {{.host = "10.0.0.99"}}};
  constexpr NodeName kCoordinator{net::NodeRole::kCoordinator, 0};
  constexpr NodeName kDevice{net::NodeRole::kDevice, 0};
  auto boards = MakeBoards({"a", "b", "c", "d", "e"});
  for (uint32_t index = 0; index < 3; ++index) boards[index].nodes = {{kCoordinator, index}};
  boards[3].nodes = {{kDevice, 0}};
  boards[4].nodes = {{{net::NodeRole::kCoordinator, 1}}, {kDevice, 1}};
  const auto list_serials = [&](const std::map<uint32_t, uint32_t>& generations) {
    std::string serials;
    for (const auto& board : SelectMemberBoards(spec, generations, boards)) serials += board.serial;
    return serials;
  };
  EXPECT_EQ(list_serials({}), "ce");
  EXPECT_EQ(list_serials({{0, 1}}), "be");
  EXPECT_EQ(list_serials({{0, 3}}), "e");
  boards[2].is_coordinator_replaced = true;
  EXPECT_EQ(list_serials({}), "be");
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
    return *MakeNodeFiles(station_.GetNodeDirectory({net::NodeRole::kCoordinator, 0}),
                          *station_.ReadRecord(), node,
                          *CertifyBoard(station_, node, 0, *ReadBoardCertificate(serial), serial));
  }
  void SetDataDirectory(const std::string& directory) const {
    StationSpec spec = *station_.ReadSpec();
    spec.coordinator_options.insert_or_assign("data_directory", directory);
    CODEDLM_CHECK(station_.WriteSpec(spec).IsOk() && EnrollNodes(station_, std::nullopt).IsOk());
  }
  static void WriteCoordinatorData(const fs::path& directory) {
    for (const char* name : kCoordinatorFiles) {
      fs::create_directories((directory / name).parent_path());
      CODEDLM_CHECK(WriteFileAtomically(directory / name, {ViewBytes(kSecretText)}).IsOk());
    }
  }
  // Counts the files of WriteCoordinatorData in all directories.
  size_t CountCoordinatorFiles() const {
    size_t count = 0;
    for (const fs::directory_entry& entry : fs::recursive_directory_iterator(path_)) {
      if (entry.is_regular_file() && ViewText(*ReadFile(entry)) == kSecretText) ++count;
    }
    return count;
  }

  static constexpr NodeName kCoordinator{net::NodeRole::kCoordinator, 1};
  static constexpr std::string_view kSecretText = "secret";
  static constexpr std::array kCoordinatorFiles = {"store/etcd/log",
                                                   "weight-keys",
                                                   "weight-keys.tmp",
                                                   "models/weights/0/weight-keys",
                                                   "evidence/0",
                                                   "library/0",
                                                   "crashes/0",
                                                   "disk-cache/0",
                                                   "store-before-version-5.json"};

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
  EXPECT_THAT(
      list_names({net::NodeRole::kCoordinator, 1}),
      ElementsAre("api-key", "certificate.pem", "cooperative-key.pem", "coordinator-ca.pem",
                  "coordinator.toml", "device-ca-key.pem", "device-ca.pem", "https-chain.pem",
                  "registry", "spec.json", "station-name", "station-secret", "station.toml"));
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

TEST_F(BoardDirectoryTest, UpdateKeepsTheDataAndARemovedOrNewNodeDoesNot) {
  const BoardDirectory board = OpenBoard("a");
  for (const auto& [option, expected_directory] :
       std::map<std::string, fs::path>{{"/var/lib/codedlm/coordinator", "board/data/coordinator"},
                                       {"data", "board/coordinator/data"},
                                       {"./disk/data", "board/coordinator/disk/data"},
                                       {".", "board/coordinator"},
                                       {"../disk", "board/disk"},
                                       {path_ / "disk", "disk"}}) {
    SCOPED_TRACE(option);
    SetDataDirectory(option);
    ASSERT_TRUE(board.InstallNode(MakeFiles(kCoordinator, "a")).IsOk());
    const fs::path data_directory =
        LoadCoordinatorConfig(board.GetConfigFile(kCoordinator.role))->data_directory;
    WriteCoordinatorData(data_directory);
    ASSERT_TRUE(fs::equivalent(data_directory, path_ / expected_directory));
    ASSERT_TRUE(board.InstallNode(MakeFiles(kCoordinator, "a")).IsOk());
    EXPECT_EQ(CountCoordinatorFiles(), kCoordinatorFiles.size());
    EXPECT_TRUE(fs::exists(data_directory / kCoordinatorFiles[0]));
    ASSERT_TRUE(board.RemoveNode(kCoordinator.role).IsOk());
    EXPECT_EQ(CountCoordinatorFiles(), 0);

    if (expected_directory.string().starts_with("board/coordinator")) continue;
    WriteCoordinatorData(path_ / expected_directory);
    ASSERT_TRUE(board.InstallNode(MakeFiles(kCoordinator, "a")).IsOk());
    EXPECT_EQ(CountCoordinatorFiles(), 0);
    ASSERT_TRUE(board.RemoveNode(kCoordinator.role).IsOk());
  }
}

TEST_F(BoardDirectoryTest, StartErasesOnlyTheDataOfAFormerCoordinator) {
  ASSERT_TRUE(OpenBoard("a").InstallNode(MakeFiles({net::NodeRole::kDevice, 3}, "a")).IsOk());
  WriteCoordinatorData(path_ / "board/data/coordinator");  // As version 0.3.0 left it.
  fs::create_directories(path_ / "board/data/device/shards");
  OpenBoard("a");
  EXPECT_EQ(CountCoordinatorFiles(), 0);
  EXPECT_TRUE(fs::exists(path_ / "board/data/device/shards"));

  SetDataDirectory(path_ / "disk");
  ASSERT_TRUE(OpenBoard("a").InstallNode(MakeFiles(kCoordinator, "a")).IsOk());
  WriteCoordinatorData(path_ / "disk");
  fs::create_directories(path_ / "disk/photos");
  OpenBoard("a");
  EXPECT_EQ(CountCoordinatorFiles(), kCoordinatorFiles.size());
  // A power loss has interrupted RemoveNode after its first step.
  fs::rename(path_ / "board/coordinator", path_ / "board/removed-coordinator");
  OpenBoard("a");
  EXPECT_EQ(CountCoordinatorFiles(), 0);
  EXPECT_FALSE(fs::exists(path_ / "board/removed-coordinator"));
  EXPECT_TRUE(fs::exists(path_ / "disk/photos"));
}

TEST_F(BoardDirectoryTest, StartKeepsTheDiskCacheOfTheBoardsOnlyNode) {
  for (const NodeName& node : {kCoordinator, NodeName{net::NodeRole::kDevice, 3}}) {
    ASSERT_TRUE(OpenBoard("a").InstallNode(MakeFiles(node, "a")).IsOk());
    const fs::path cache = path_ / "board/data" / net::GetRoleName(node.role) / "disk-cache/0";
    fs::create_directories(cache);
    const BoardDirectory board = OpenBoard("a");
    EXPECT_TRUE(fs::exists(cache));
    ASSERT_TRUE(board.RemoveNode(node.role).IsOk());
    EXPECT_FALSE(fs::exists(cache));
  }
}

TEST_F(BoardDirectoryTest, NewDataDirectoryMustBeWritable) {
  const BoardDirectory board = OpenBoard("a");
  ASSERT_TRUE(board.InstallNode(MakeFiles(kCoordinator, "a")).IsOk());
  const auto check_access = [&](const fs::path& directory) {
    SetDataDirectory(directory);
    proto::EnrollmentReply reply;
    *reply.add_nodes_to_install() = MakeFiles(kCoordinator, "a");
    return board.CheckWriteAccess(reply.nodes_to_install()).GetMessage();
  };
  EXPECT_EQ(check_access(path_ / "disk"), "");
  EXPECT_THAT(check_access(path_ / "board/key.pem/data"), HasSubstr("ReadWritePaths"));
}

TEST_F(BoardDirectoryTest, PackagedDirectoryWithAFinalSlashIsRelocated) {
  const BoardDirectory board = OpenBoard("a");
  SetDataDirectory("/var/lib/codedlm/coordinator/");
  ASSERT_TRUE(board.InstallNode(MakeFiles(kCoordinator, "a")).IsOk());
  EXPECT_THAT(std::string(ViewText(*ReadFile(board.GetConfigFile(kCoordinator.role)))),
              HasSubstr((path_ / "board/data/coordinator").string()));
}

class ConfigTrialTest : public BoardDirectoryTest {
 protected:
  ConfigTrialTest() { CODEDLM_CHECK(board_.InstallNode(MakeFiles(kCoordinator, "a")).IsOk()); }

  // Installs a spec with another data_directory and another key.
  void InstallNextSpec(ConfigTrial& trial, const std::string& data_directory) const {
    SetDataDirectory(data_directory);
    SpecContent content = station_.ReadRecord()->content;
    content.api_key_digest = *station_.WritePendingApiKey();
    CODEDLM_CHECK(station_.ExportRecord(*MakeNextSpec(*station_.ReadRecord(), content)).IsOk());
    proto::EnrollmentReply reply;
    reply.set_spec_revision(station_.ReadRecord()->revision);
    reply.set_trial_seconds(60);
    CODEDLM_CHECK(trial.BeginTrial(reply, {}).IsOk() &&
                  board_.InstallNode(MakeFiles(kCoordinator, "a")).IsOk());
  }
  std::string GetDataDirectory() const { return board_.MakeReport()->coordinator_data_directory(); }

  static constexpr TimePoint kTimeoutTime = TimePoint() + std::chrono::seconds(60);
  const BoardDirectory board_ = OpenBoard("a");
};

TEST_F(ConfigTrialTest, BoardRevertsToItsLastConfirmedConfigurationButKeepsTheLatestKey) {
  ConfigTrial trial(board_, {});
  InstallNextSpec(trial, "confirmed");
  trial.ConfirmFiles();
  EXPECT_EQ(trial.FindFailure("error", kTimeoutTime), "");
  InstallNextSpec(trial, "first");
  InstallNextSpec(trial, "second");

  ConfigTrial rebooted_trial(board_, {});
  EXPECT_EQ(rebooted_trial.FindFailure("error", {}), "");
  EXPECT_EQ(rebooted_trial.FindFailure("", kTimeoutTime - Duration(1)), "");
  EXPECT_EQ(rebooted_trial.FindFailure("error", kTimeoutTime - Duration(1)), "error");
  EXPECT_THAT(rebooted_trial.FindFailure("", kTimeoutTime), HasSubstr("not reached the store"));
  ASSERT_TRUE(rebooted_trial.RevertFiles("error").IsOk());
  EXPECT_EQ(GetDataDirectory(), "confirmed");
  EXPECT_EQ(*ReadLocalSpec(path_ / "board/coordinator"), *station_.ReadRecord());
  proto::BoardReport report;
  ConfigTrial(board_, {}).UpdateReport({}, report);
  EXPECT_EQ(report.rejected_revision(), station_.ReadRecord()->revision);
  EXPECT_EQ(ConfigTrial(board_, {}).FindFailure("error", kTimeoutTime), "");
}

TEST_F(ConfigTrialTest, InterruptedRevertContinuesAtTheNextStart) {
  const std::string first_directory = GetDataDirectory();
  ConfigTrial trial(board_, {});
  InstallNextSpec(trial, "other");
  const fs::path obstacle = path_ / "board/coordinator/station.toml";
  fs::remove(obstacle);
  fs::create_directory(obstacle);
  ASSERT_FALSE(trial.RevertFiles("error").IsOk());
  fs::remove(obstacle);
  ASSERT_TRUE(ConfigTrial(board_, {}).FinishRevert().IsOk());
  EXPECT_EQ(GetDataDirectory(), first_directory);
}

TEST_F(ConfigTrialTest, TrialThatCannotBeSavedDoesNotStartAndItsRejectionNeedsNoDisk) {
  fs::create_directory(path_ / "board/trial.tmp");
  ConfigTrial trial(board_, {});
  proto::EnrollmentReply reply;
  reply.set_spec_revision("2-0");
  const Status status = trial.BeginTrial(reply, {});
  EXPECT_EQ(trial.FindFailure("error", kTimeoutTime), "");
  trial.RecordWriteError("2-0", status);
  proto::BoardReport report;
  trial.UpdateReport({}, report);
  EXPECT_EQ(report.rejected_revision(), "2-0");
  EXPECT_THAT(report.rejection_reason(), HasSubstr("trial.tmp"));
  EXPECT_TRUE(report.has_write_error());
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
