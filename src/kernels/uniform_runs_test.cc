#include "kernels/uniform_runs.h"

#include <numeric>

#include "kernels/instruction_set_fixture.h"
#include "kernels/matrix_multiply.h"

namespace codedlm::kernels::internal {
namespace {

class UniformRunsTest : public InstructionSetTest {
 protected:
  static constexpr size_t kRowCount = kPanelRows + 3;
  static constexpr size_t kColumnCount = 11 * kUnitColumns;

  struct TestMatrix {
    TestMatrix(std::vector<int8_t> matrix_values, int value_bits)
        : values(std::move(matrix_values)),
          bytes(PackMatrix<int8_t>(kRowCount, kColumnCount, values, {.min_value_bits = 5})),
          view(*PackedMatrixView::Parse(bytes)) {
      EXPECT_EQ(view.GetValueBits(), value_bits);
      view.MeasureValues();
    }

    std::vector<int8_t> values;
    Bytes bytes;
    PackedMatrixView view;
  };

  // The last two rows are constant, so that a constant input reaches the bounds of a run.
  TestMatrix MakeMatrix(int value_bits, int min_value, int max_value) {
    auto values = DrawValues<int8_t>(kRowCount * kColumnCount, min_value, max_value);
    std::fill_n(std::fill_n(values.rbegin(), kColumnCount, min_value), kColumnCount, max_value);
    return {std::move(values), value_bits};
  }

  // Multiplies `columns` of `matrix` by an input that was packed for `packing_matrix`. Only AVX2
  // has uniform runs.
  static void ExpectExactProduct(const TestMatrix& matrix, const std::vector<int8_t>& values,
                                 bool has_runs, const TestMatrix* packing_matrix = nullptr,
                                 ColumnRange columns = {0, kColumnCount}) {
    MatrixInput input;
    input.Assign(values, columns.column_count,
                 &(packing_matrix != nullptr ? *packing_matrix : matrix).view);
    EXPECT_EQ(!input.GetUniformRuns().IsEmpty(),
              has_runs && GetInstructionSet() == InstructionSet::kAvx2);
    std::vector<int32_t> expected(input.GetRowCount() * kRowCount);
    for (size_t i = 0; i < expected.size(); ++i) {
      const int8_t* const row = &values[i / kRowCount * columns.column_count];
      const int8_t* const weights =
          &matrix.values[i % kRowCount * kColumnCount + columns.first_column];
      expected[i] = std::inner_product(row, row + columns.column_count, weights, 0);
    }
    std::vector<int32_t> output(expected.size());
    std::vector<int32_t*> outputs;
    for (size_t i = 0; i < output.size(); i += kRowCount) outputs.push_back(&output[i]);
    MultiplyMatrixBlock(matrix.view, {0, kRowCount}, columns, input, outputs, /*adds=*/false);
    EXPECT_EQ(output, expected);
  }

  // Returns `row_count` rows of zeros, but for one constant row.
  static std::vector<int8_t> MakeConstantRow(size_t row_count, size_t row, int value) {
    std::vector<int8_t> input(row_count * kColumnCount);
    std::fill_n(&input[row * kColumnCount], kColumnCount, value);
    return input;
  }
};
// The other instruction sets take no part, and the matrix tests cover them.
INSTANTIATE_TEST_SUITE_P(, UniformRunsTest, ::testing::ValuesIn([] {
                           std::vector<InstructionSet> sets = GetSupportedInstructionSets();
                           const bool has_avx2 =
                               std::ranges::count(sets, InstructionSet::kAvx2) > 0;
                           return std::vector{has_avx2 ? InstructionSet::kAvx2 : sets.back()};
                         }()),
                         FormatInstructionSetTestName);

TEST_P(UniformRunsTest, HandlesEveryInputCount) {
  const TestMatrix plain = MakeMatrix(5, -16, 15);
  const TestMatrix parity = MakeMatrix(8, -40, 40);
  for (size_t count = 1; count <= 56; ++count) {
    SCOPED_TRACE(count);
    const auto input = DrawValues<int8_t>(count * kColumnCount, -15, 15);
    const bool has_runs = count == 11 || count == 12 || count >= 16;
    ExpectExactProduct(plain, input, has_runs);
    ExpectExactProduct(parity, input, has_runs);
  }
}

// A unit has 32 products in each lane.
TEST_P(UniformRunsTest, EndsRunsBeforeALaneOverflows) {
  for (const int magnitude : {16, 31, 64, 127}) {
    const TestMatrix matrix =
        magnitude == 16 ? MakeMatrix(5, -16, 15) : MakeMatrix(8, -magnitude, magnitude);
    for (int value = -66; value <= 66; ++value) {
      SCOPED_TRACE(fmt::format("values up to {}, input {}", magnitude, value));
      const bool has_runs = 32 * magnitude * std::abs(value) <= INT16_MAX &&
                            (magnitude == 16 || 32 * value * value < INT16_MAX);
      ExpectExactProduct(matrix, MakeConstantRow(19, (value + 66) % 19, value), has_runs);
    }
  }
}

TEST_P(UniformRunsTest, MeasuresEveryLaneOfTheMatrix) {
  const auto input = MakeConstantRow(12, 5, 9);
  for (size_t row = 0; row < kRowCount; ++row) {
    for (const size_t lane : {0, 1}) {
      SCOPED_TRACE(fmt::format("row {}, lane {}", row, lane));
      std::vector<int8_t> values(kRowCount * kColumnCount, 20);
      int8_t* const unit = &values[row * kColumnCount + row % 11 * kUnitColumns];
      for (size_t column = 2 * lane; column < kUnitColumns; column += kWordSize) {
        unit[column] = unit[column + 1] = INT8_MIN;
      }
      const TestMatrix matrix(std::move(values), 8);
      ExpectExactProduct(matrix, input, /*has_runs=*/false);
    }
  }
}

// One pair of large values keeps the sum of squares small, but can saturate its products.
TEST_P(UniformRunsTest, RefusesPairsThatSaturate) {
  std::vector<int8_t> values(kRowCount * kColumnCount);
  for (size_t i = 0; i < values.size(); i += kUnitColumns) values[i + 2] = values[i + 3] = INT8_MAX;
  const TestMatrix matrix(std::move(values), 8);
  struct Pair {
    int8_t first;
    int8_t second;
    bool has_runs;
  };
  for (const Pair pair : {Pair{64, 64, true},
                          {64, 65, false},
                          {-64, -64, true},
                          {-65, -64, false},
                          {127, -127, true},
                          {-128, 0, false}}) {
    SCOPED_TRACE(fmt::format("{} and {}", pair.first, pair.second));
    std::vector<int8_t> input(12 * kColumnCount);
    input[11 * kColumnCount + kUnitColumns + 2] = pair.first;
    input[11 * kColumnCount + kUnitColumns + 3] = pair.second;
    ExpectExactProduct(matrix, input, pair.has_runs);
  }
}

TEST_P(UniformRunsTest, IsExactForOtherMatricesAndColumns) {
  const TestMatrix plain = MakeMatrix(5, -16, 15);
  const TestMatrix small = MakeMatrix(8, -20, 20);
  const TestMatrix large = MakeMatrix(8, -128, 127);
  const auto input = MakeConstantRow(12, 0, 7);
  for (const TestMatrix* matrix : {&plain, &small, &large}) {
    for (const TestMatrix* packing_matrix : {&plain, &small, &large}) {
      ExpectExactProduct(*matrix, input, /*has_runs=*/true, packing_matrix);
    }
    for (const ColumnRange columns : {ColumnRange{32, 128}, {64, 64}, {128, 96}}) {
      ExpectExactProduct(*matrix, DrawValues<int8_t>(12 * columns.column_count, -7, 7),
                         columns.column_count % kUnitColumns == 0, nullptr, columns);
    }
  }
}

}  // namespace
}  // namespace codedlm::kernels::internal
