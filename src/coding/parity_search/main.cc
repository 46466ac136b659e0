// Searches for a parity matrix with small entries whose square submatrices are all invertible, for
// the table in parity_matrix.cc. Prints each matrix that has a smaller sum of squares than the
// last.
//
//   parity_search ROWS COLUMNS MAX_ENTRY SWEEPS [SEED]

#include <fmt/format.h>

#include <cmath>
#include <string>
#include <vector>

#include "base/random.h"
#include "coding/minors.h"

namespace codedlm::coding {
namespace {

// A singular submatrix makes a value e^kSingularPenalty times less likely, and each sweep of a
// cycle raises that. kSquarePenalty does the same for a value of the largest magnitude.
constexpr double kSingularPenalty = 3;
constexpr double kFinalSingularPenalty = 9;
constexpr double kSquarePenalty = 2;
constexpr int kSweepsPerCycle = 200;

// Simulated annealing that redraws one entry at a time.
class Annealer {
 public:
  Annealer(size_t row_count, size_t column_count, int max_entry, uint64_t seed)
      : row_count_(row_count),
        column_count_(column_count),
        max_entry_(max_entry),
        random_(seed),
        matrix_(row_count, std::vector<int8_t>(column_count)),
        complements_(row_count + 1, std::vector<double>(row_count * column_count)) {}

  const ParityMatrix& GetMatrix() const { return matrix_; }

  void RunSweep(double singular_penalty) {
    for (size_t row = 0; row < row_count_; ++row) {
      for (size_t column = 0; column < column_count_; ++column) {
        RedrawEntry(row, column, singular_penalty);
      }
    }
  }

 private:
  void RedrawEntry(size_t row, size_t column, double singular_penalty) {
    // Rotates the entry to the bottom right corner.
    for (size_t i = 0; i < row_count_; ++i) {
      for (size_t j = 0; j < column_count_; ++j) {
        complements_[0][i * column_count_ + j] =
            matrix_[(row + 1 + i) % row_count_][(column + 1 + j) % column_count_];
      }
    }
    complements_[0].back() = 0;
    singular_counts_.assign(2 * max_entry_ + 1, 0);
    CountSingularValues(0, 0, 0);
    double best_score = -HUGE_VAL;
    for (int value = -max_entry_; value <= max_entry_; ++value) {
      // Adding Gumbel noise and taking the maximum samples from the softmax of the scores.
      const double score = -std::log(-std::log(random_.DrawFraction())) -
                           singular_penalty * singular_counts_[value + max_entry_] -
                           kSquarePenalty * value * value / (max_entry_ * max_entry_);
      if (value == 0 || score <= best_score) continue;
      best_score = score;
      matrix_[row][column] = static_cast<int8_t>(value);
    }
  }

  // A submatrix that contains the corner is singular if the corner cancels its Schur complement.
  void CountSingularValues(size_t depth, size_t first_row, size_t first_column) {
    const std::vector<double>& source = complements_[depth];
    const double value = std::nearbyint(-source.back());
    if (std::abs(value + source.back()) < 1e-10 && std::abs(value) <= max_entry_) {
      ++singular_counts_[static_cast<int>(value) + max_entry_];
    }
    for (size_t row = first_row; row + 1 < row_count_; ++row) {
      for (size_t column = first_column; column + 1 < column_count_; ++column) {
        const double pivot = source[row * column_count_ + column];
        if (std::abs(pivot) < 1e-10) continue;
        for (size_t i = row + 1; i < row_count_; ++i) {
          const double factor = source[i * column_count_ + column] / pivot;
          for (size_t j = column + 1; j < column_count_; ++j) {
            complements_[depth + 1][i * column_count_ + j] =
                source[i * column_count_ + j] - factor * source[row * column_count_ + j];
          }
        }
        CountSingularValues(depth + 1, row + 1, column + 1);
      }
    }
  }

  size_t row_count_;
  size_t column_count_;
  int max_entry_;
  SplitMix64 random_;
  ParityMatrix matrix_;
  std::vector<std::vector<double>> complements_;  // [depth][row][column]
  std::vector<int> singular_counts_;              // By value of the corner.
};

void PrintImprovements(Annealer& annealer, uint64_t sweep_count) {
  uint32_t best_sum = UINT32_MAX;
  for (uint64_t sweep = 0; sweep < sweep_count; ++sweep) {
    const double progress = static_cast<double>(sweep % kSweepsPerCycle) / kSweepsPerCycle;
    annealer.RunSweep(std::lerp(kSingularPenalty, kFinalSingularPenalty, progress));
    const uint32_t sum = SumSquares(annealer.GetMatrix());
    if (sum >= best_sum || !AreAllMinorsNonZero(annealer.GetMatrix())) continue;
    best_sum = sum;
    fmt::print("sweep {}, sum of squares {}:", sweep, sum);
    for (const auto& row : annealer.GetMatrix()) fmt::print(" {{{}}},", fmt::join(row, ", "));
    fmt::print("\n");
    std::fflush(stdout);
  }
}

}  // namespace
}  // namespace codedlm::coding

int main(int argument_count, char** arguments) {
  std::vector<uint64_t> values;
  for (int i = 1; i < argument_count; ++i)
    values.push_back(std::strtoull(arguments[i], nullptr, 10));
  values.resize(5);
  if (values[0] == 0 || values[1] == 0 || values[0] + values[1] > 32 || values[2] == 0 ||
      values[2] > INT8_MAX || values[3] == 0) {
    fmt::print(stderr, "usage: parity_search ROWS COLUMNS MAX_ENTRY SWEEPS [SEED]\n");
    return 2;
  }
  codedlm::coding::Annealer annealer(values[0], values[1], static_cast<int>(values[2]), values[4]);
  codedlm::coding::PrintImprovements(annealer, values[3]);
  return 0;
}
