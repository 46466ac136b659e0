#include "kernels/checksum.h"

#include "kernels/attention.h"
#include "kernels/instruction_set_fixture.h"

namespace codedlm::kernels {
namespace {

class ChecksumTest : public InstructionSetTest {};

TEST_P(ChecksumTest, EqualsTheScalarChecksum) {
  const std::vector<uint8_t> bytes = DrawValues<uint8_t>(20'000, 0, 255);
  for (const size_t size : {0, 1, 4, 31, 64, 67, 8192, 19'999}) {
    const ByteView range = ByteView(bytes).subspan(1, size);
    SelectInstructionSet(InstructionSet::kScalar);
    const uint64_t expected = ComputeChecksum(range, 5);
    SelectInstructionSet(GetParam());
    EXPECT_EQ(ComputeChecksum(range, 5), expected) << size;
    EXPECT_NE(ComputeChecksum(range, 4), expected) << size;
  }
}

TEST_P(ChecksumTest, DetectsAFlipInEveryByteAndInTheTopBitsOfTwoWords) {
  std::vector<uint8_t> bytes = DrawValues<uint8_t>(8192 + 131, 0, 255);
  const uint64_t checksum = ComputeChecksum(bytes);
  for (size_t index = 0; index < bytes.size(); ++index) {
    std::vector<uint8_t> damaged = bytes;
    damaged[index] ^= 1 << index % 8;
    ASSERT_NE(ComputeChecksum(damaged), checksum) << index;
    damaged[3] ^= 0x80;
    ASSERT_NE(ComputeChecksum(damaged), checksum) << index;
  }
}

TEST_P(ChecksumTest, TileChecksumsAreTheSumsOverTheirFirstPositions) {
  for (const size_t head_size : {16, 80, 256}) {
    std::vector<int8_t> keys = DrawValues<int8_t>(GetTileSize(head_size), -128, 127);
    std::vector<int8_t> values = keys;
    uint64_t key_sum = 0;
    uint64_t value_sum = 0;
    for (size_t position = 0; position < kTilePositions; ++position) {
      const std::vector<int8_t> row = DrawValues<int8_t>(head_size, -128, 127);
      StoreKey(row, position, keys.data());
      StoreValue(row, position, values.data());
      key_sum += ComputeKeyChecksum(row, position);
      value_sum += ComputeValueChecksum(row, position);
      ASSERT_EQ(ComputeKeyTileChecksum(keys.data(), head_size, position + 1), key_sum);
      ASSERT_EQ(ComputeValueTileChecksum(values.data(), head_size, position + 1), value_sum);
    }
  }
}

CODEDLM_INSTANTIATE_FOR_INSTRUCTION_SETS(ChecksumTest);

}  // namespace
}  // namespace codedlm::kernels
