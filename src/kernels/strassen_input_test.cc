#include "kernels/strassen_input.h"

#include <algorithm>
#include <numeric>

#include "kernels/instruction_set_fixture.h"
#include "kernels/panel_layout.h"

namespace codedlm::kernels::internal {
namespace {

class StrassenInputTest : public InstructionSetTest {
 protected:
  static constexpr size_t kRowCount = 2 * kPanelRows;
  static constexpr size_t kColumnCount = 640;

  void SetUp() override {
    InstructionSetTest::SetUp();
    // Each panel has a row of either extreme, and a row that alternates them from step to step.
    values_ = DrawValues<int8_t>(kRowCount * kColumnCount, -16, 15);
    for (size_t column = 0; column < kColumnCount; ++column) {
      for (size_t panel = 0; panel < 2; ++panel) {
        int8_t* const first = &values_[panel * kPanelRows * kColumnCount + column];
        first[0] = -16;
        first[kColumnCount] = 15;
        first[2 * kColumnCount] = column / kStepColumns % 2 == panel ? -16 : 15;
      }
    }
    bytes_ = PackMatrix<int8_t>(kRowCount, kColumnCount, values_, {.min_value_bits = 5});
  }

  // Only AVX2 accepts any input.
  void ExpectExactProduct(const std::vector<int8_t>& input, bool is_accepted) {
    std::vector<const int8_t*> rows;
    for (size_t i = 0; i < input.size(); i += kColumnCount) rows.push_back(&input[i]);
    strassen_input_.Clear();
    PackedInput packed;
    if (StrassenInput::IsShapeSupported(rows.size(), kColumnCount)) {
      packed.Reset(rows.size(), kColumnCount, /*group_count_multiple=*/2);
      for (size_t group = 0; group < packed.GetGroupCount(); ++group)
        packed.StoreGroup(group, rows);
      strassen_input_.Assign(rows, packed);
    }
    ASSERT_EQ(!strassen_input_.IsEmpty(),
              is_accepted && GetInstructionSet() == InstructionSet::kAvx2);
    if (strassen_input_.IsEmpty()) return;
    std::vector<int32_t> expected(rows.size() * kRowCount);
    for (size_t i = 0; i < expected.size(); ++i) {
      const int8_t* const row = rows[i / kRowCount];
      expected[i] =
          std::inner_product(row, row + kColumnCount, &values_[i % kRowCount * kColumnCount], 0);
    }
    std::vector<int32_t> output(expected.size());
    strassen_input_.MultiplyPanels(
        {.lines = reinterpret_cast<const int8_t*>(&bytes_[kMatrixHeaderSize]),
         .panel_stride = GetPanelSize(kColumnCount, 5),
         .next_address = 0},
        output.data(), kRowCount);
    EXPECT_EQ(output, expected);
  }

 private:
  std::vector<int8_t> values_;
  Bytes bytes_;
  StrassenInput strassen_input_;
};
CODEDLM_INSTANTIATE_FOR_INSTRUCTION_SETS(StrassenInputTest);

TEST_P(StrassenInputTest, HandlesEveryInputCount) {
  for (size_t count = 0; count <= 111; ++count) {
    SCOPED_TRACE(count);
    ExpectExactProduct(DrawValues<int8_t>(count * kColumnCount, -29, 29), count >= 19);
  }
}

// With -16, 8 blocks would sum to 2^15. With a magnitude of 32, a run has only 3 blocks.
TEST_P(StrassenInputTest, EndsRunsBeforeALaneOverflows) {
  for (int value = -32; value <= 32; ++value) {
    for (const size_t row : {0, 9, 10, 18}) {
      SCOPED_TRACE(fmt::format("value {} in row {}", value, row));
      auto input = DrawValues<int8_t>(19 * kColumnCount, -3, 3);
      std::fill_n(&input[row * kColumnCount], kColumnCount, value);
      ExpectExactProduct(input, std::abs(value) < 32);
    }
  }
}

TEST_P(StrassenInputTest, RefusesOperandsThatExceedAByte) {
  constexpr size_t kB11 = 3 * kColumnCount + 69;
  constexpr size_t kB21 = kB11 + kStepColumns;
  constexpr size_t kB12 = kB11 + 10 * kColumnCount;
  constexpr size_t kB22 = kB12 + kStepColumns;
  struct Operand {
    size_t left;
    int sign;
    size_t right;
  };
  for (const Operand operand : {Operand{kB11, 1, kB22},
                                {kB12, -1, kB22},
                                {kB21, -1, kB11},
                                {kB11, 1, kB12},
                                {kB21, 1, kB22}}) {
    for (const int sum : {-129, -128, 127, 128}) {
      SCOPED_TRACE(fmt::format("{} from indexes {} and {}", sum, operand.left, operand.right));
      auto input = DrawValues<int8_t>(20 * kColumnCount, -9, 9);
      input[operand.left] = static_cast<int8_t>(sum / 2);
      input[operand.right] = static_cast<int8_t>(operand.sign * (sum - sum / 2));
      ExpectExactProduct(input, sum >= INT8_MIN && sum <= INT8_MAX);
    }
  }
}

TEST_P(StrassenInputTest, RefusesABlockThatOverflowsALane) {
  std::vector<int8_t> input(20 * kColumnCount);
  std::fill_n(input.begin(), 2 * kStepColumns, -128);
  ExpectExactProduct(input, false);
}

}  // namespace
}  // namespace codedlm::kernels::internal
