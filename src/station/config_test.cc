#include "station/config.h"

#include <gmock/gmock.h>

#include <fstream>

#include "base/temporary_directory.h"
#include "base/thread_pool.h"
#include "station/enrollment.h"

namespace codedlm::station {
namespace {

namespace fs = std::filesystem;
using ::testing::HasSubstr;

constexpr std::string_view kRequiredKeys =
    "version = 1\nid = 0\nmodel_directory = \"../model\"\ndata_directory = \"/data\"\n";
constexpr std::string_view kOneCoordinator = "[[coordinators]]\nhost = \"pi-0\"\n";

class ConfigTest : public ::testing::Test {
 protected:
  ConfigTest() {
    InitOptions options;
    options.spec.coordinators = {{.host = "pi-0"}, {.host = "pi-1"}};
    CODEDLM_CHECK(InitializeStation(station, options).IsOk());
  }

  Result<CoordinatorConfig> LoadText(std::string_view text) {
    std::ofstream(path) << text;
    return LoadCoordinatorConfig(path);
  }
  Result<CoordinatorConfig> LoadWithKeys(std::string_view keys) {
    return LoadText(fmt::format("{}{}\n{}", kRequiredKeys, keys, kOneCoordinator));
  }
  std::string GetError(std::string_view keys) {
    return LoadWithKeys(keys).GetStatus().GetMessage();
  }

  TemporaryDirectory directory;
  StationDirectory station{directory.GetPath()};
  fs::path path = station.GetConfigFile({net::NodeRole::kCoordinator, 0});
};

TEST_F(ConfigTest, AppliesDefaultsAndResolvesPathsAgainstTheFile) {
  const CoordinatorConfig config = *LoadWithKeys("");
  EXPECT_EQ(config.model_directory, path.parent_path() / "../model");
  EXPECT_EQ(config.data_directory, "/data");
  EXPECT_EQ(config.https_key_file, path.parent_path() / "key.pem");
  EXPECT_EQ(config.thread_count, GetAvailableCpuCount());
  EXPECT_EQ(config.resident_cache_bytes, std::nullopt);
  EXPECT_EQ(config.etcd_executable, "etcd");
  EXPECT_THAT(config.api_key, ::testing::MatchesRegex("sk-[0-9a-f]{64}"));
  EXPECT_NE(config.station_secret, Digest());
}

TEST_F(ConfigTest, UsesHttpsUnlessItListensOnLoopback) {
  EXPECT_TRUE(LoadWithKeys("")->use_https);
  EXPECT_FALSE(LoadWithKeys("listen_address = '127.0.0.1'")->use_https);
  EXPECT_FALSE(LoadWithKeys("use_https = false")->use_https);
}

TEST_F(ConfigTest, ReadsNumbersInAnyTomlNotation) {
  const CoordinatorConfig config = *LoadWithKeys(
      "memory_bytes = 2.5e9\nresident_cache_bytes = 0\nrefusal_timeout_seconds = 1_000");
  EXPECT_EQ(config.memory_bytes, 2'500'000'000);
  EXPECT_EQ(config.resident_cache_bytes, 0);
  EXPECT_EQ(config.refusal_timeout.count(), 1000);
}

TEST_F(ConfigTest, ReadsFilesWithAByteOrderMarkAndCrlf) {
  std::ofstream(path.parent_path() / "api-key") << "\xEF\xBB\xBF"
                                                << "0123456789abcdef\r\n";
  EXPECT_EQ(LoadText("\xEF\xBB\xBFversion = 1\r\nid = 0\r\nmodel_directory = 'm'\r\n"
                     "data_directory = 'd'\r\n[[coordinators]]\r\nhost = 'pi-0'\r\n")
                ->api_key,
            "0123456789abcdef");
}

TEST_F(ConfigTest, AnErrorNamesTheFileLineKeyAndValue) {
  for (const auto& [keys, problem] : std::vector<std::pair<std::string, std::string>>{
           {"thread_count = 0", "expected an integer from 1 to 256"},
           {"thread_count = 1.5", "expected an integer"},
           {"memory_bytes = \"3 GB\"", "expected an integer"},
           {"resident_cache_bytes = -1", "expected an integer"},
           {"use_https = \"no\"", "expected true or false"},
           {"listen_address = \"pi-0\"", "expected an IP address"},
           {"https_key_file = \"k\"", "https_certificate_file and https_key_file"},
           {"api_key_file = \"absent\"", "cannot open"},
           {"station_secret_file = \"key.pem\"", path.parent_path() / "key.pem must hold 64"},
           {"shared_prefixes = \"text\"", "expected an array of up to 16 non-empty strings"},
           {"thread_cuont = 4", "unknown key"}}) {
    EXPECT_THAT(GetError(keys),
                HasSubstr(fmt::format("{}:5: {}: {}", path.string(), keys, problem)));
  }
}

TEST_F(ConfigTest, RefusesAnImpossibleCode) {
  EXPECT_THAT(GetError("device_count = 11"), HasSubstr("device_count = 11: "));
  EXPECT_TRUE(LoadWithKeys("device_count = 12").IsOk());
}

TEST_F(ConfigTest, LocatesMistakesInTheCoordinatorTables) {
  const auto get_error = [&](std::string_view tables) {
    return LoadText(fmt::format("{}{}", kRequiredKeys, tables)).GetStatus().GetMessage();
  };
  EXPECT_THAT(get_error(""), HasSubstr("coordinators: the key is required"));
  EXPECT_THAT(get_error("[[coordinators]]\nhost = 'pi:1'"),
              HasSubstr("coordinators[0].host = \"pi:1\""));
  EXPECT_THAT(get_error(fmt::format("{0}{0}", kOneCoordinator)),
              HasSubstr("coordinators[1].api_port: pi-0:8443 is used twice"));
  EXPECT_THAT(get_error("[[coordinators]]\nhost = 'pi-9'"), HasSubstr("does not list"));
  EXPECT_THAT(
      LoadText(fmt::format("{}{}", kOneCoordinator, kRequiredKeys)).GetStatus().GetMessage(),
      HasSubstr("coordinators[0].data_directory = \"/data\": unknown key"));
}

TEST_F(ConfigTest, RefusesOtherVersionsInvalidTomlAndOversizedFiles) {
  EXPECT_THAT(LoadText("version = 2\nnew_key = 1").GetStatus().GetMessage(),
              HasSubstr("version = 2: expected the integer 1"));
  EXPECT_THAT(GetError("id = 0"), HasSubstr("coordinator.toml:5:"));
  EXPECT_THAT(GetError(std::string(70'000, '#')), HasSubstr("the limit is 65536"));
  std::string nested_key;
  for (int depth = 0; depth < 30'000; ++depth) nested_key += "a.";
  EXPECT_THAT(GetError(nested_key + "a = 1"), HasSubstr("nesting limit"));
}

TEST_F(ConfigTest, ADeviceRefusesTheCertificateOfAnotherSlot) {
  const fs::path device_file = station.GetConfigFile({net::NodeRole::kDevice, 3});
  const DeviceConfig config = *LoadDeviceConfig(device_file);
  EXPECT_EQ(config.id, 3);
  EXPECT_THAT(config.coordinators,
              ::testing::ElementsAre(net::Endpoint{"pi-0", 7401}, net::Endpoint{"pi-1", 7401}));
  fs::copy_file(station.GetNodeDirectory({net::NodeRole::kDevice, 4}) / "certificate.pem",
                config.credentials.certificate_file, fs::copy_options::overwrite_existing);
  EXPECT_THAT(LoadDeviceConfig(device_file).GetStatus().GetMessage(),
              HasSubstr("is the certificate of another node"));
}

}  // namespace
}  // namespace codedlm::station
