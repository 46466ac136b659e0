#include "kernels/matrix_reader.h"

#include <gmock/gmock.h>

#include "base/random.h"
#include "kernels/matrix_source_fixture.h"

namespace codedlm::kernels {
namespace {

class MatrixReaderTest : public ::testing::Test {
 protected:
  static constexpr size_t kRowCount = 70;
  static constexpr size_t kColumnCount = 100;

  // The values have 4 bits, with overflow entries in the first, third and last panels.
  MatrixReaderTest() : values_(kRowCount * kColumnCount) {
    SplitMix64 random(1);
    for (int8_t& value : values_) value = static_cast<int8_t>(random.DrawBelow(16) - 8);
    for (const size_t row : {0, 15, 32, 69}) values_[row * kColumnCount + row] = 100;
    bytes_ = PackMatrix<int8_t>(kRowCount, kColumnCount, std::span<const int8_t>(values_));
  }

  static Result<std::vector<int8_t>> ReadRows(const MatrixReader& reader, size_t first_row,
                                              size_t row_count) {
    std::vector<int8_t> values;
    const auto append_rows = [&](const PackedMatrixView& panel, size_t panel_row, size_t count) {
      values.resize(values.size() + count * kColumnCount);
      panel.UnpackRows(panel_row, count, std::span(values).last(count * kColumnCount));
    };
    CODEDLM_RETURN_IF_ERROR(reader.VisitRows(first_row, row_count, append_rows));
    return values;
  }

  std::vector<int8_t> values_;
  Bytes bytes_;
};

TEST_F(MatrixReaderTest, ReadsAnyRowRange) {
  const MatrixReader reader = *MatrixReader::Open(MakeMemoryMatrixSource(bytes_));
  EXPECT_EQ(reader.GetResultBound(), PackedMatrixView::Parse(bytes_)->GetResultBound());
  for (const auto& [begin, end] : {std::pair{0, 70}, {15, 33}, {69, 70}, {70, 70}}) {
    EXPECT_EQ(
        *ReadRows(reader, begin, end - begin),
        std::vector(values_.data() + begin * kColumnCount, values_.data() + end * kColumnCount));
  }
}

TEST_F(MatrixReaderTest, OpenDetectsDamageToAnyByte) {
  const MatrixSource source = MakeMemoryMatrixSource(bytes_);
  for (uint8_t& byte : bytes_) {
    byte ^= 0x10;
    EXPECT_THAT(MatrixReader::Open(source).GetStatus().GetMessage(),
                ::testing::StartsWith("test matrix "));
    byte ^= 0x10;
  }
}

TEST_F(MatrixReaderTest, DetectsAChangeAfterOpening) {
  const MatrixReader reader = *MatrixReader::Open(MakeMemoryMatrixSource(bytes_));
  bytes_[100] ^= 1;
  EXPECT_EQ(ReadRows(reader, 0, 1).GetStatus().GetCode(), StatusCode::kCorruption);
  EXPECT_TRUE(ReadRows(reader, 16, 54).IsOk());
}

TEST_F(MatrixReaderTest, DetectsMemoryDamageDuringAVisit) {
  const MatrixReader reader = *MatrixReader::Open(MakeMemoryMatrixSource(bytes_));
  const auto flip_bit = [](const PackedMatrixView& panel, size_t /*row*/, size_t /*count*/) {
    const_cast<uint8_t&>(panel.GetBytes()[100]) ^= 1;
  };
  EXPECT_EQ(reader.VisitRows(0, 1, flip_bit).GetCode(), StatusCode::kCorruption);
}

}  // namespace
}  // namespace codedlm::kernels
