#include "kernels/matrix_multiply.h"

#include <numeric>

#include "kernels/instruction_set_fixture.h"

namespace codedlm::kernels {
namespace {

struct ValueRange {
  int value_bits;
  int32_t min_value;
  int32_t max_value;
};
constexpr std::array<ValueRange, 5> kValueRanges = {
    {{4, -8, 7}, {5, -16, 15}, {8, -128, 127}, {12, -2176, 1919}, {16, -32896, 32639}}};

class MatrixMultiplyTest : public InstructionSetTest {
 protected:
  // Multiplies by about three blocks of columns, last first, with the input rows in reverse order.
  template <typename Output>
  static void ExpectSameSumOfColumnBlocks(const PackedMatrixView& matrix,
                                          const std::vector<int8_t>& input,
                                          const std::vector<Output>& expected, size_t stride) {
    const size_t column_count = matrix.GetColumnCount();
    const size_t block_columns = RoundUp(DivideRoundingUp(column_count, 3), 32);
    std::vector<Output> output = expected;
    MatrixInput block_input;
    for (size_t block = DivideRoundingUp(column_count, block_columns); block-- > 0;) {
      const size_t first_column = block * block_columns;
      const ColumnRange columns = {first_column,
                                   std::min(block_columns, column_count - first_column)};
      std::vector<const int8_t*> input_rows;
      std::vector<Output*> outputs;
      for (size_t row = input.size() / column_count; row-- > 0;) {
        input_rows.push_back(&input[row * column_count + first_column]);
        outputs.push_back(&output[row * stride]);
      }
      block_input.AssignRows(input_rows, columns.column_count, &matrix);
      MultiplyMatrixBlock(matrix, {0, matrix.GetRowCount()}, columns, block_input, outputs,
                          /*adds=*/first_column + block_columns < column_count);
    }
    EXPECT_EQ(output, expected);
  }

  // Compares both output types with the definition, and checks that gaps stay untouched.
  static void ExpectExactProduct(const std::vector<int32_t>& values, size_t column_count,
                                 int expected_value_bits, const std::vector<int8_t>& input,
                                 ThreadPool* pool = nullptr) {
    const size_t row_count = values.size() / column_count;
    const size_t input_count = input.size() / column_count;
    SCOPED_TRACE(fmt::format("{} x {} at {} bits, {} input rows", row_count, column_count,
                             expected_value_bits, input_count));
    const Bytes bytes = PackMatrix<int32_t>(row_count, column_count, values,
                                            {.min_value_bits = expected_value_bits == 5 ? 5 : 4});
    const PackedMatrixView matrix = *PackedMatrixView::Parse(bytes);
    ASSERT_EQ(matrix.GetValueBits(), expected_value_bits);

    constexpr int32_t kUntouched = 0x5a5a5a5a;
    const size_t stride = row_count + 3;
    std::vector<int64_t> expected(input_count * stride, kUntouched);
    for (size_t input_row = 0; input_row < input_count; ++input_row) {
      for (size_t row = 0; row < row_count; ++row) {
        int64_t sum = 0;
        for (size_t column = 0; column < column_count; ++column) {
          sum += int64_t{values[row * column_count + column]} *
                 input[input_row * column_count + column];
        }
        ASSERT_LE(std::abs(sum), matrix.GetResultBound());
        expected[input_row * stride + row] = sum;
      }
    }
    std::vector<int64_t> wide_output(expected.size(), kUntouched);
    MultiplyMatrix(matrix, input, wide_output, stride, pool);
    EXPECT_EQ(wide_output, expected);
    std::vector<int32_t> narrow_output(expected.size(), kUntouched);
    MultiplyMatrix(matrix, input, narrow_output, stride, pool);
    EXPECT_EQ(narrow_output, std::vector<int32_t>(expected.begin(), expected.end()));
    ExpectSameSumOfColumnBlocks(matrix, input, wide_output, stride);
    ExpectSameSumOfColumnBlocks(matrix, input, narrow_output, stride);
    if (row_count <= kPanelRows + 1) return;

    // Without the first panel and the last row.
    std::vector<int64_t> range_output(expected.size(), kUntouched);
    MultiplyMatrixRows(matrix, {kPanelRows, row_count - kPanelRows - 1}, input, range_output,
                       stride);
    for (size_t i = 0; i < expected.size(); ++i) {
      expected[i] = i % stride < row_count - kPanelRows - 1 ? expected[i + kPanelRows] : kUntouched;
    }
    EXPECT_EQ(range_output, expected);
  }

  void ExpectExactRandomProduct(size_t row_count, size_t column_count, size_t input_count,
                                const ValueRange& range, ThreadPool* pool = nullptr) {
    auto values = DrawValues<int32_t>(row_count * column_count, range.min_value, range.max_value);
    values[0] = range.min_value;
    ExpectExactProduct(values, column_count, range.value_bits,
                       DrawValues<int8_t>(input_count * column_count, -128, 127), pool);
  }
};
CODEDLM_INSTANTIATE_FOR_INSTRUCTION_SETS(MatrixMultiplyTest);

TEST_P(MatrixMultiplyTest, HandlesEveryInputCount) {
  for (const ValueRange& range : kValueRanges) {
    for (size_t input_count = 0; input_count <= 38; ++input_count) {
      ExpectExactRandomProduct(48, 80, input_count, range);
    }
  }
}

TEST_P(MatrixMultiplyTest, HandlesShapesThatNeedPadding) {
  for (const ValueRange& range : kValueRanges) {
    for (const size_t row_count : {1, 15, 17, 33, 72}) {
      for (const size_t column_count : {1, 7, 16, 17, 576, 1101}) {
        ExpectExactRandomProduct(row_count, column_count, 3, range);
      }
    }
  }
}

TEST_P(MatrixMultiplyTest, IsExactAtExtremeValuesAndMaximumWidth) {
  std::vector<int8_t> input(2 * kMaxMatrixColumns, 127);
  std::fill_n(input.begin(), kMaxMatrixColumns, -128);
  for (const ValueRange& range : kValueRanges) {
    std::vector<int32_t> values(2 * kMaxMatrixColumns, range.max_value);
    std::fill_n(values.begin(), kMaxMatrixColumns, range.min_value);
    ExpectExactProduct(values, kMaxMatrixColumns, range.value_bits, input);
  }
}

// With 8-bit values, 16 is the last magnitude of small AVX2 lanes, 32 of small halves, 63 of small
// NEON lanes, and 64 of small pairs.
TEST_P(MatrixMultiplyTest, IsExactAtTheLimitsOfNarrowInputs) {
  constexpr size_t kColumnCount = 300;
  for (const ValueRange& range : kValueRanges) {
    auto values = DrawValues<int32_t>(20 * kColumnCount, range.min_value, range.max_value);
    std::fill_n(values.begin(), kColumnCount, range.min_value);
    std::fill_n(values.begin() + kColumnCount, kColumnCount, range.max_value);
    for (const int magnitude : {1, 8, 9, 16, 17, 32, 33, 63, 64, 65, 67}) {
      for (const size_t input_count : {1, 2, 9, 17}) {
        for (const int sign : {-1, 1}) {
          auto input = DrawValues<int8_t>(input_count * kColumnCount, 1 - magnitude, magnitude - 1);
          std::fill_n(input.rbegin(), kColumnCount, sign * magnitude);
          ExpectExactProduct(values, kColumnCount, range.value_bits, input);
        }
      }
    }
  }
}

// The matrix has only extreme values. One input row has a random magnitude and sign in each step,
// so the runs of 16-bit sums end at all distances from an overflow.
TEST_P(MatrixMultiplyTest, IsExactForRunsOfAnyLength) {
  constexpr size_t kColumnCount = 2400;
  for (const ValueRange& range : std::span(kValueRanges).first(3)) {
    std::vector<int32_t> values(2 * kColumnCount, range.max_value);
    std::fill_n(values.begin(), kColumnCount, range.min_value);
    for (size_t input_count = 1; input_count <= 20; ++input_count) {
      for (const int magnitude : {2, 6, 20, 70, 127}) {
        std::vector<int8_t> input(input_count * kColumnCount);
        int8_t* row = &input[DrawValues<int32_t>(1, 0, 999)[0] % input_count * kColumnCount];
        const int min_value = input_count % 3 == 0 ? 0 : -magnitude;
        const int max_value = input_count % 3 == 1 ? 0 : magnitude;
        for (const int8_t value : DrawValues<int8_t>(kColumnCount / 8, min_value, max_value)) {
          row = std::fill_n(row, 8, value);
        }
        ExpectExactProduct(values, kColumnCount, range.value_bits, input);
      }
    }
  }
}

// Two large inputs in every combination of columns of one step, in each group of input rows.
TEST_P(MatrixMultiplyTest, IsExactWhereOneStepHasLargeInputs) {
  constexpr size_t kColumnCount = 48;
  constexpr size_t kInputCount = 19;
  std::vector<int32_t> values(2 * kColumnCount, 127);
  std::fill_n(values.begin(), kColumnCount, -128);
  for (size_t columns = 0; columns < 256; ++columns) {
    for (const int8_t value : {int8_t{65}, int8_t{-65}, int8_t{-128}}) {
      std::vector<int8_t> input(kInputCount * kColumnCount);
      int8_t* step = &input[columns % kInputCount * kColumnCount + columns % 3 * 16];
      step[columns / 16] = step[columns % 16] = value;
      ExpectExactProduct(values, kColumnCount, 8, input);
    }
  }
}

TEST_P(MatrixMultiplyTest, MultipliesRangesOfOnePackedInputOnSeveralThreads) {
  constexpr size_t kRowCount = 200;
  constexpr size_t kColumnCount = 7000;
  auto values = DrawValues<int8_t>(kRowCount * kColumnCount, -16, 15);
  for (size_t i = 0; i < values.size(); i += 997) values[i] = static_cast<int8_t>(i);
  const Bytes bytes = PackMatrix<int8_t>(kRowCount, kColumnCount, values, {.min_value_bits = 5});
  const PackedMatrixView matrix = *PackedMatrixView::Parse(bytes);
  const auto input_values = DrawValues<int8_t>(3 * kColumnCount, -15, 15);
  std::vector<int32_t> expected(3 * kRowCount);
  for (size_t i = 0; i < expected.size(); ++i) {
    const int8_t* row = &values[i % kRowCount * kColumnCount];
    expected[i] =
        std::inner_product(row, row + kColumnCount, &input_values[i / kRowCount * kColumnCount], 0);
  }
  MatrixInput input;
  input.Assign(input_values, kColumnCount);
  std::vector<int32_t> output(expected.size());
  ThreadPool(3).ParallelFor(5, [&](size_t range, size_t /*thread_index*/) {
    const size_t first_row = range * 48;
    const std::array outputs = {&output[first_row], &output[kRowCount + first_row],
                                &output[2 * kRowCount + first_row]};
    MultiplyMatrixBlock(matrix, {first_row, std::min<size_t>(48, kRowCount - first_row)},
                        {0, kColumnCount}, input, outputs, /*adds=*/false, /*next_row=*/0);
  });
  EXPECT_EQ(output, expected);
}

TEST_P(MatrixMultiplyTest, AddsOverflowEntries) {
  constexpr size_t kColumnCount = 300;
  for (const ValueRange& range : kValueRanges) {
    auto values = DrawValues<int32_t>(40 * kColumnCount, range.min_value, range.max_value);
    values.front() = kMaxMatrixMagnitude;
    values[1] = range.min_value - 1;
    values[5000] = range.max_value + 1;
    values.back() = -kMaxMatrixMagnitude;
    for (const size_t input_count : {1, 3, 4, 18, 19, 37}) {
      ExpectExactProduct(values, kColumnCount, range.value_bits,
                         DrawValues<int8_t>(input_count * kColumnCount, -128, 127));
    }
  }
}

TEST_P(MatrixMultiplyTest, AddsOverflowEntriesOfEveryColumnBlock) {
  for (const size_t column_count : {3072, 5000}) {
    auto values = DrawValues<int32_t>(150 * column_count, -16, 15);
    for (size_t i = 0; i < values.size(); i += 331) values[i] = static_cast<int32_t>(i % 201) - 100;
    ExpectExactProduct(values, column_count, 5, DrawValues<int8_t>(2 * column_count, -128, 127));
  }
}

TEST_P(MatrixMultiplyTest, GivesTheSameResultOnSeveralThreads) {
  ThreadPool pool(3);
  ExpectExactRandomProduct(333, 2100, 3, kValueRanges[0], &pool);
  ExpectExactRandomProduct(35, 8200, 33, kValueRanges[3], &pool);
  // Nearly all of these values have an overflow entry.
  ExpectExactRandomProduct(170, 1700, 2, {16, -1000000, 1000000}, &pool);
}

}  // namespace
}  // namespace codedlm::kernels
