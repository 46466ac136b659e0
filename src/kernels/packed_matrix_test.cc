#include "kernels/packed_matrix.h"

#include <gmock/gmock.h>

#include <cstring>
#include <numeric>

#include "kernels/instruction_set_fixture.h"
#include "kernels/matrix_multiply.h"

namespace codedlm::kernels {
namespace {

using ::testing::HasSubstr;

class PackedMatrixTest : public InstructionSetTest {};
CODEDLM_INSTANTIATE_FOR_INSTRUCTION_SETS(PackedMatrixTest);

TEST_P(PackedMatrixTest, UnpacksEveryRowRange) {
  constexpr size_t kRowCount = 35;
  constexpr size_t kColumnCount = 70;
  for (const int32_t magnitude : {7, 15, 127, 1900, 32000, kMaxMatrixMagnitude}) {
    auto values = DrawValues<int32_t>(kRowCount * kColumnCount, -magnitude, magnitude);
    values[20 * kColumnCount + 3] = -100000;
    const Bytes bytes = PackMatrix<int32_t>(kRowCount, kColumnCount, values,
                                            {.min_value_bits = magnitude == 15 ? 5 : 4});
    const PackedMatrixView matrix = *PackedMatrixView::Parse(bytes);
    for (size_t first_row = 0; first_row <= kRowCount; ++first_row) {
      for (size_t row_count = 0; first_row + row_count <= kRowCount; row_count += 3) {
        std::vector<int32_t> rows(row_count * kColumnCount);
        matrix.UnpackRows<int32_t>(first_row, row_count, rows);
        ASSERT_TRUE(std::equal(rows.begin(), rows.end(), values.data() + first_row * kColumnCount))
            << "magnitude " << magnitude << ", " << row_count << " rows from " << first_row;
      }
    }
  }
}

TEST_P(PackedMatrixTest, BytesDoNotDependOnTheValueType) {
  const auto narrow = DrawValues<int8_t>(19 * 45, -128, 127);
  const std::vector<int16_t> medium(narrow.begin(), narrow.end());
  const std::vector<int32_t> wide(narrow.begin(), narrow.end());
  const Bytes bytes = PackMatrix<int8_t>(19, 45, narrow);
  EXPECT_EQ(PackMatrix<int16_t>(19, 45, medium), bytes);
  EXPECT_EQ(PackMatrix<int32_t>(19, 45, wide), bytes);
}

TEST_P(PackedMatrixTest, RoundTripsTheWholeInt16Range) {
  std::vector<int16_t> values(1 << 16);
  for (size_t i = 0; i < values.size(); ++i) values[i] = static_cast<int16_t>(i);
  const Bytes bytes = PackMatrix<int16_t>(256, 256, values);
  std::vector<int16_t> unpacked(values.size());
  PackedMatrixView::Parse(bytes)->UnpackRows<int16_t>(0, 256, unpacked);
  EXPECT_EQ(unpacked, values);
}

TEST_P(PackedMatrixTest, WidensOnlyWhenMoreThanOneValueIn1024Overflows) {
  std::vector<int16_t> values(32 * 64, 100);
  values[2000] = values[2001] = 154;
  const Bytes narrow = PackMatrix<int16_t>(32, 64, values);
  EXPECT_EQ(PackedMatrixView::Parse(narrow)->GetValueBits(), 8);
  EXPECT_EQ(narrow.size(), ComputePackedMatrixSize(32, 64, 8, 2));
  values[2002] = 154;
  const Bytes wide = PackMatrix<int16_t>(32, 64, values);
  EXPECT_EQ(PackedMatrixView::Parse(wide)->GetValueBits(), 12);
  EXPECT_EQ(wide.size(), 64 + 32 * 64 * 12 / 8);
}

// The example of docs/design/kernels.md. Model files and shards depend on these bytes.
TEST_P(PackedMatrixTest, WritesTheDocumentedBytes) {
  const std::vector<int8_t> values = {1, 2, 3, 4, 5, 6, 7, -8, -1, -2, 0, 0, 0, 0, 0, 0, 0, 3};
  Bytes expected(192, 0);
  const auto write_bytes = [&](size_t offset, const std::vector<uint8_t>& bytes) {
    std::ranges::copy(bytes, &expected[offset]);
  };
  write_bytes(0, {'C', 'L', 'M', 'X', 1, 0, 0, 0, 2, 0, 0, 0, 9, 0, 0, 0, 4});
  write_bytes(64, {0x51, 0x62, 0x73, 0x84, 0x0e});
  write_bytes(128, {0x0f, 0, 0, 0, 0x03});
  EXPECT_EQ(PackMatrix<int8_t>(2, 9, values), expected);
}

TEST_P(PackedMatrixTest, WritesTheDocumentedFiveBitBytes) {
  std::vector<int8_t> values(32, -16);
  const std::array<int8_t, 8> first_of_each_word = {-15, -14, 13, -13, -12, -6, 15, 6};
  for (size_t word = 0; word < 8; ++word) values[4 * word] = first_of_each_word[word];
  const Bytes bytes = PackMatrix<int8_t>(1, 32, values, {.min_value_bits = 5});
  ASSERT_EQ(bytes.size(), 64 + 5 * 64);
  EXPECT_THAT((std::array{bytes[64], bytes[128], bytes[192], bytes[256], bytes[320]}),
              ::testing::ElementsAre(0xa1, 0xc2, 0x43, 0x64, 0xdf));
}

TEST_P(PackedMatrixTest, FiveBitModelsWidenOnlyWhenMoreThanOneValueIn256Overflows) {
  const auto pack_values = [](int16_t value, size_t outlier_count) {
    std::vector<int16_t> values(32 * 64, value);
    std::fill_n(values.begin(), outlier_count, 128);
    const Bytes bytes = PackMatrix<int16_t>(32, 64, values, {.min_value_bits = 5});
    return PackedMatrixView::Parse(bytes)->GetValueBits();
  };
  EXPECT_EQ(pack_values(15, 8), 5);
  EXPECT_EQ(pack_values(15, 9), 12);
  EXPECT_EQ(pack_values(16, 8), 8);
  EXPECT_EQ(pack_values(16, 9), 12);
}

// A 4-bit matrix of 20 x 128 with overflow entries at (0, 5) and (19, 127).
Bytes PackExample() {
  std::vector<int32_t> values(20 * 128, 1);
  values[5] = 1000;
  values.back() = -1000;
  return PackMatrix<int32_t>(20, 128, values);
}

TEST_P(PackedMatrixTest, BytesFromRowStartAtItsPanel) {
  const Bytes bytes = PackExample();
  const PackedMatrixView matrix = *PackedMatrixView::Parse(bytes);
  EXPECT_EQ(matrix.GetBytesFromRow(0).data(), &bytes[64]);
  EXPECT_EQ(matrix.GetBytesFromRow(19).data(), &bytes[64 + kPanelRows * 128 / 2]);
}

TEST(PackedMatrixParseTest, NamesTheInvalidField) {
  const Bytes valid = PackExample();
  const size_t entries_offset = ComputePackedMatrixSize(20, 128, 4);
  const std::vector<std::tuple<size_t, uint32_t, std::string>> cases = {
      {0, 0, "magic"},
      {4, 2, "version is 2"},
      {8, 0, "shape 0 x 128"},
      {8, 33, "size is"},
      {12, 65537, "shape 20 x 65537"},
      {16, 0xffffffff, "value_bits is -1"},
      {20, 0xffffffff, "size is"},
      {20, 3, "out of order"},
      {entries_offset, 20, "out of range"},
      {entries_offset + 4, 128, "out of range"},
      {entries_offset + 8, 0x80000000, "out of range"}};
  for (const auto& [offset, word, message] : cases) {
    Bytes bytes = valid;
    std::memcpy(&bytes[offset], &word, sizeof(word));
    const Status status = PackedMatrixView::Parse(bytes).GetStatus();
    EXPECT_EQ(status.GetCode(), StatusCode::kCorruption) << "offset " << offset;
    EXPECT_THAT(status.GetMessage(), HasSubstr(message)) << "offset " << offset;
  }
}

TEST(PackedMatrixParseTest, RejectsWrongSizesAndMisalignedBytes) {
  const Bytes valid = PackExample();
  for (size_t size = 0; size < valid.size(); ++size) {
    ASSERT_FALSE(PackedMatrixView::Parse(ByteView(valid).first(size)).IsOk()) << size;
  }
  Bytes shifted(1, 0);
  AppendBytes(shifted, valid);
  EXPECT_THAT(PackedMatrixView::Parse(ByteView(shifted).subspan(1)).GetStatus().GetMessage(),
              HasSubstr("address"));
}

TEST(PackedMatrixParseTest, AcceptedBytesMultiplyAsTheyUnpack) {
  const Bytes valid = PackExample();
  size_t accepted_count = 0;
  for (size_t bit = 0; bit < valid.size() * 8; bit += bit < 64 * 8 ? 1 : 7) {
    Bytes bytes = valid;
    bytes[bit / 8] ^= 1 << bit % 8;
    const Result<PackedMatrixView> matrix = PackedMatrixView::Parse(bytes);
    if (!matrix.IsOk()) continue;
    ++accepted_count;
    const size_t row = matrix->GetRowCount() - 1;
    std::vector<int32_t> values(matrix->GetColumnCount());
    matrix->UnpackRows<int32_t>(row, 1, values);
    std::vector<int64_t> output(matrix->GetRowCount());
    MultiplyMatrix(*matrix, std::vector<int8_t>(values.size(), 1), output, output.size());
    ASSERT_EQ(output[row], std::accumulate(values.begin(), values.end(), int64_t{0})) << bit;
  }
  EXPECT_GT(accepted_count, 2000);
}

}  // namespace
}  // namespace codedlm::kernels
