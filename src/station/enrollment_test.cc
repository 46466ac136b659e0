#include "station/enrollment.h"

#include <gmock/gmock.h>

#include "base/file.h"
#include "base/temporary_directory.h"
#include "station/certificates.h"

namespace codedlm::station {
namespace {

namespace fs = std::filesystem;
using ::testing::HasSubstr;

constexpr NodeName kDevice{net::NodeRole::kDevice, 3};
constexpr NodeName kCoordinator{net::NodeRole::kCoordinator, 1};

class EnrollmentTest : public ::testing::Test {
 protected:
  EnrollmentTest() {
    options.spec.coordinators = {{.host = "pi-0"}, {.host = "192.0.2.1"}, {.host = "2001:db8::2"}};
  }

  std::string ReadKey(const NodeName& node) const {
    return std::string(ViewText(*ReadFile(station.GetNodeDirectory(node) / "key.pem")));
  }
  uint32_t ReadGeneration(const NodeName& node) const {
    const auto certificate = *ReadCertificate(station.GetNodeDirectory(node) / "certificate.pem");
    return net::ReadPeerIdentity(*certificate, node.role)->generation;
  }
  std::vector<std::string> ListFiles(const NodeName& node) const {
    std::vector<std::string> names;
    for (const auto& entry : fs::directory_iterator(station.GetNodeDirectory(node))) {
      names.push_back(entry.path().filename());
    }
    return names;
  }

  TemporaryDirectory directory;
  StationDirectory station{directory.GetPath() / "station"};
  InitOptions options;
};

TEST_F(EnrollmentTest, OptionBeyondTheLimitsOfTomlNamesThatLimit) {
  for (const auto& [byte, cause] :
       {std::pair('a', "bytes; the limit is 65536"), {'.', "2048 dots"}}) {
    const std::string text(byte == 'a' ? 70'000 : 3000, byte);
    options.coordinator_options = {fmt::format(R"(shared_prefixes=["{}"])", text)};
    EXPECT_THAT(InitializeStation(station, options).GetStatus().GetMessage(),
                ::testing::AllOf(::testing::HasSubstr(R"(the option "shared_prefixes" has)"),
                                 ::testing::HasSubstr(cause)));
  }
}

TEST_F(EnrollmentTest, PointAsAThousandsSeparatorIsRefused) {
  ASSERT_TRUE(InitializeStation(station, options).IsOk());
  const std::string text(ViewText(*ReadFile(station.GetSpecFile())));
  const auto read_error = [&](const std::string& value) {
    const std::string_view heading = "[coordinator_options]\n";
    std::string edited = text;
    edited.insert(text.find(heading) + heading.size(),
                  "request_retention_seconds = " + value + "\n");
    CODEDLM_CHECK(WriteFileAtomically(station.GetSpecFile(), {ViewBytes(edited)}).IsOk());
    return station.ReadSpec().GetStatus().GetMessage();
  };
  EXPECT_THAT(read_error("172.000  # Two days."), HasSubstr("write 172 or 172000"));
  for (const char* value : {"172", "172.0", "1.72e5"}) EXPECT_EQ(read_error(value), "");
}

TEST_F(EnrollmentTest, EachNodeGetsOnlyItsOwnSecretsAndALoadableConfiguration) {
  options.coordinator_options = {"memory_bytes=2e9", "model_directory=/srv/my model"};
  ASSERT_TRUE(InitializeStation(station, options).IsOk());
  EXPECT_THAT(ListFiles(kDevice), ::testing::UnorderedElementsAre("device.toml", "certificate.pem",
                                                                  "key.pem", "coordinator-ca.pem"));
  EXPECT_THAT(ListFiles(kCoordinator), ::testing::UnorderedElementsAre(
                                           "coordinator.toml", "certificate.pem", "key.pem",
                                           "coordinator-ca.pem", "device-ca.pem", "station-secret",
                                           "api-key", "station.toml", "spec.json", "station-name"));
  for (const auto& entry : fs::recursive_directory_iterator(station.GetPath())) {
    const std::string name = entry.path().filename();
    if (entry.is_directory() || name.find("key") != std::string::npos || name == "station-secret") {
      EXPECT_EQ(entry.status().permissions() & ~fs::perms::owner_all, fs::perms::none) << name;
    }
  }
  for (uint32_t id = 0; id < 3; ++id) {
    const auto config =
        *LoadCoordinatorConfig(station.GetConfigFile({net::NodeRole::kCoordinator, id}));
    EXPECT_EQ(config.memory_bytes, 2'000'000'000);
    EXPECT_EQ(config.model_directory, "/srv/my model");
    EXPECT_EQ(config.listen_address, "::");
    EXPECT_TRUE(config.use_https);
  }
}

TEST_F(EnrollmentTest, InitNeverOverwritesAStation) {
  ASSERT_TRUE(InitializeStation(station, options).IsOk());
  EXPECT_EQ(InitializeStation(station, options).GetStatus().GetCode(), StatusCode::kConflict);
  const Bytes authority = *ReadFile(station.GetCaFile(net::NodeRole::kDevice));
  fs::remove(station.GetSpecFile());
  ASSERT_TRUE(InitializeStation(station, options).IsOk());
  EXPECT_EQ(*ReadFile(station.GetCaFile(net::NodeRole::kDevice)), authority);
}

TEST_F(EnrollmentTest, InitWritesNothingForInvalidInput) {
  const auto get_error = [&](const std::function<void(InitOptions&)>& alter) {
    InitOptions altered = options;
    alter(altered);
    return InitializeStation(station, altered).GetStatus().GetMessage();
  };
  EXPECT_THAT(get_error([](auto& init) { init.spec.max_faulty_count = 4; }), HasSubstr("14"));
  EXPECT_THAT(get_error([](auto& init) { init.spec.coordinators[0].host = "a,DNS:b"; }),
              HasSubstr("coordinators[0].host = \"a,DNS:b\""));
  EXPECT_THAT(get_error([](auto& init) { init.device_options = {"threads=2"}; }),
              HasSubstr("[device_options]: threads = 2: unknown key"));
  EXPECT_THAT(get_error([](auto& init) { init.device_options = {"id=2"}; }),
              HasSubstr("is not an option"));
  EXPECT_THAT(get_error([](auto& init) { init.device_options = {"fast"}; }),
              HasSubstr("key=value"));
  EXPECT_FALSE(fs::exists(station.GetPath()));
}

TEST_F(EnrollmentTest, OnlyReplaceAdvancesTheGeneration) {
  ASSERT_TRUE(InitializeStation(station, options).IsOk());
  const std::string first_key = ReadKey(kDevice);
  ASSERT_TRUE(EnrollNodes(station, std::nullopt).IsOk());
  EXPECT_EQ(ReadKey(kDevice), first_key);

  ASSERT_TRUE(EnrollReplacement(station, kDevice).IsOk());
  EXPECT_NE(ReadKey(kDevice), first_key);
  EXPECT_EQ(ReadGeneration(kDevice), 1);
  EXPECT_EQ(ReadGeneration({net::NodeRole::kDevice, 4}), 0);

  fs::remove_all(station.GetNodeDirectory(kDevice));
  ASSERT_TRUE(EnrollNodes(station, kDevice).IsOk());
  EXPECT_EQ(ReadGeneration(kDevice), 1);
  ASSERT_TRUE(EnrollReplacement(station, kDevice).IsOk());
  EXPECT_EQ(ReadGeneration(kDevice), 2);
}

TEST_F(EnrollmentTest, EnrollFollowsChangesToTheSpec) {
  ASSERT_TRUE(InitializeStation(station, options).IsOk());
  EXPECT_THAT(EnrollNodes(station, NodeName{net::NodeRole::kDevice, 14}).GetStatus().GetMessage(),
              HasSubstr("has no device 14: the ids are 0 to 13"));
  StationSpec spec = *station.ReadSpec();
  spec.device_count = 15;
  spec.coordinators[1].host = "pi-1";
  ASSERT_TRUE(station.WriteSpec(spec).IsOk());
  ASSERT_TRUE(EnrollNodes(station, std::nullopt).IsOk());
  EXPECT_EQ(
      LoadDeviceConfig(station.GetConfigFile({net::NodeRole::kDevice, 14}))->coordinators[1].host,
      "pi-1");
  EXPECT_EQ(LoadCoordinatorConfig(station.GetConfigFile(kCoordinator))->device_count, 15);
}

}  // namespace
}  // namespace codedlm::station
