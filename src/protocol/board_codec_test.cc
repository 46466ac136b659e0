#include "protocol/board_codec.h"

#include <gtest/gtest.h>

namespace codedlm::protocol {
namespace {

TEST(BoardCodecTest, KeepsValuesAndTheirAbsence) {
  for (const BoardReadings& readings :
       {BoardReadings(), BoardReadings{"1.2.3~rc1", -5000, 0, 1500000, true, 100}}) {
    EXPECT_EQ(DecodeBoardReadings(EncodeBoardReadings(readings)), readings);
  }
}

TEST(BoardCodecTest, ReplacesAVersionThatIsOtherText) {
  for (const std::string& version : std::vector<std::string>{
           "<b>1</b>", "1\x1b[2J", "1\n", "replace device 4", "\xff", std::string(33, '1')}) {
    EXPECT_EQ(DecodeBoardReadings(EncodeBoardReadings({version})).version, "invalid");
  }
}

}  // namespace
}  // namespace codedlm::protocol
