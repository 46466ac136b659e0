#include "testing/faulty_device/fault_config.h"

#include <gmock/gmock.h>

namespace codedlm::testing {
namespace {

TEST(FaultConfigTest, ParsesEveryKeyAfterByteOrderMark) {
  const Result<FaultConfig> config = ParseFaultConfig(
      "\xef\xbb\xbf\r\n"
      R"({"lie": {"mode": "alternative_codeword", "scope": "rebuild", "probability": 0.5,
                  "seed": 18446744073709551615, "respond_first": true, "colluders": [0, 3]},
          "throttle": {"stall_probability": 0.001, "stall_min_ms": 5, "stall_max_ms": 50.5,
                       "cpu_fraction": 0.25, "link_mbit_per_s": 100, "packet_loss_fraction": 0.01,
                       "seed": 7}})");
  ASSERT_TRUE(config.IsOk()) << config.GetStatus().GetMessage();
  EXPECT_THAT(config->lie, ::testing::FieldsAre(LieMode::kAlternativeCodeword, LieScope::kRebuild,
                                                0.5, UINT64_MAX, true, 0b1001));
  EXPECT_THAT(config->throttle, ::testing::FieldsAre(0.001, 5, 50.5, 0.25, 100, 0.01, 7));
}

TEST(FaultConfigTest, NullAndMissingFileMeanNoFaults) {
  EXPECT_EQ(ParseFaultConfig(R"({"lie": null})")->lie.mode, LieMode::kNone);
  EXPECT_EQ(LoadFaultConfig(::testing::TempDir() + "missing/fault.json")->lie.mode, LieMode::kNone);
}

TEST(FaultConfigTest, ErrorsNameKeyAndValue) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"", "invalid JSON"},
      {"[]", "[] is not an object"},
      {R"({"lies": {}})", "lies: unknown key"},
      {R"({"lie": {"mode": "off_by_two"}})", R"(lie: mode: "off_by_two" is not one of none, )"},
      {R"({"lie": {"scope": 1}})", "lie: scope: 1 is not one of all, "},
      {R"({"lie": {"probability": 1.5}})", "probability: 1.5 is not a number from 0 to 1"},
      {R"({"lie": {"seed": "1"}})", R"(seed: "1" is not a 64-bit integer)"},
      {R"({"lie": {"respond_first": 1}})", "respond_first: 1 is not true or false"},
      {R"({"lie": {"colluders": [32]}})", "colluders: [32] is not a list of slots below 32"},
      {R"({"throttle": {"cpu_fraction": 0}})", "throttle: cpu_fraction: 0 is not a number"},
      {R"({"throttle": {"stall_min_ms": 9, "stall_max_ms": 8}})", "9 exceeds stall_max_ms 8"},
      {std::string(100'000, '[') + std::string(100'000, ']'), "nest deeper"}};
  for (const auto& [text, expected] : cases) {
    EXPECT_THAT(ParseFaultConfig(text).GetStatus().GetMessage(), ::testing::HasSubstr(expected));
  }
}

}  // namespace
}  // namespace codedlm::testing
