#include <array>
#include <utility>

#include "kernels/fixed_point.h"
#include "kernels/fixed_point_inline.h"
#include "kernels/panel_layout.h"

// A butterfly pass combines the values whose indexes differ in the lowest bit, and moves that bit
// to the top. If the size is a multiple of 2^passes, the combinations commute with each other and
// with the moves. Two transpositions then make all the moves, and every combination is between
// vectors.

namespace codedlm::kernels {
namespace {

constexpr int kRotationInputBits = 20;
constexpr int kMaxRotationPassCount = 10;
static_assert(kRotationInputBits + kMaxRotationPassCount <= kNarrowLimitBits);

// Combines the vectors whose indexes differ in one bit, for each bit.
template <typename V, size_t kCount>
void RunButterflies(std::array<V, kCount>& vectors) {
  constexpr size_t kLevelCount = std::bit_width(kCount) - 1;
  CODEDLM_UNROLL for (size_t level = 0; level < kLevelCount; ++level) {
    const size_t bit = size_t{1} << level;
    CODEDLM_UNROLL for (size_t i = 0; i < kCount; ++i) {
      if ((i & bit) != 0) continue;
      const V sum = vectors[i] + vectors[i + bit];
      vectors[i + bit] = vectors[i] - vectors[i + bit];
      vectors[i] = sum;
    }
  }
}

// Returns 4 values of a row, and in a vector of 8 also those of the fourth row after it.
template <size_t kLaneCount>
auto LoadQuads(const int32_t* source, size_t stride) {
  const auto first = LoadUnaligned<Vector<int32_t, 16>>(source);
  if constexpr (kLaneCount == 4) {
    return first;
  } else {
    return __builtin_shufflevector(first, LoadUnaligned<Vector<int32_t, 16>>(source + 4 * stride),
                                   0, 1, 2, 3, 4, 5, 6, 7);
  }
}

// Within each 4 lanes, interleaves the first or the second half of both, in units of kUnit lanes.
template <size_t kUnit, size_t kHalf, typename V>
V InterleaveLanes(V left, V right) {
  return SelectLanes<[](size_t i) {
    const size_t source = i / kUnit % 2 * (sizeof(V) / sizeof(int32_t));
    return source + i / 4 * 4 + 2 * kHalf + (kUnit == 1 ? i % 4 / 2 : i % 2);
  }>(left, right);
}

// Transposes a matrix, and combines the values whose columns differ in a bit below kLaneCount.
template <size_t kLaneCount>
void TransposeAndCombine(const int32_t* __restrict input, size_t row_count, size_t column_count,
                         int32_t* __restrict output) {
  using V = Vector<int32_t, kLaneCount * sizeof(int32_t)>;
  for (size_t column = 0; column < column_count; column += kLaneCount) {
    for (size_t row = 0; row < row_count; row += kLaneCount) {
      std::array<V, kLaneCount> columns;
      CODEDLM_UNROLL for (size_t first = 0; first < kLaneCount; first += 4) {
        std::array<V, 4> rows;
        CODEDLM_UNROLL for (size_t i = 0; i < 4; ++i) {
          rows[i] = LoadQuads<kLaneCount>(input + (row + i) * column_count + column + first,
                                          column_count);
        }
        const V top_left = InterleaveLanes<1, 0>(rows[0], rows[1]);
        const V top_right = InterleaveLanes<1, 1>(rows[0], rows[1]);
        const V bottom_left = InterleaveLanes<1, 0>(rows[2], rows[3]);
        const V bottom_right = InterleaveLanes<1, 1>(rows[2], rows[3]);
        columns[first] = InterleaveLanes<2, 0>(top_left, bottom_left);
        columns[first + 1] = InterleaveLanes<2, 1>(top_left, bottom_left);
        columns[first + 2] = InterleaveLanes<2, 0>(top_right, bottom_right);
        columns[first + 3] = InterleaveLanes<2, 1>(top_right, bottom_right);
      }
      RunButterflies(columns);
      CODEDLM_UNROLL for (size_t i = 0; i < kLaneCount; ++i) {
        StoreUnaligned(columns[i], output + (column + i) * row_count + row);
      }
    }
  }
}

// Combines the values whose indexes differ in a bit from `stride` to below `end_stride`, with up to
// kCount vectors at a time.
template <size_t kLaneCount, size_t kCount>
void CombineInPlace(int32_t* values, size_t size, size_t stride, size_t end_stride) {
  using V = Vector<int32_t, kLaneCount * sizeof(int32_t)>;
  for (; stride * kCount <= end_stride; stride *= kCount) {
    for (int32_t* group = values; group < values + size; group += kCount * stride) {
      for (size_t offset = 0; offset < stride; offset += kLaneCount) {
        std::array<V, kCount> vectors;
        CODEDLM_UNROLL for (size_t i = 0; i < kCount; ++i) {
          vectors[i] = LoadUnaligned<V>(group + i * stride + offset);
        }
        RunButterflies(vectors);
        CODEDLM_UNROLL for (size_t i = 0; i < kCount; ++i) {
          StoreUnaligned(vectors[i], group + i * stride + offset);
        }
      }
    }
  }
  if constexpr (kCount > 2)
    CombineInPlace<kLaneCount, kCount / 2>(values, size, stride, end_stride);
}

// `size` is a multiple of `block_size`, which is 2^passes and at least kLaneCount^2.
template <size_t kLaneCount>
void RotateBlocks(int32_t* values, size_t size, size_t block_size, int32_t* scratch) {
  const size_t column_count = block_size / kLaneCount;
  TransposeAndCombine<kLaneCount>(values, size / kLaneCount, kLaneCount, scratch);
  CombineInPlace<kLaneCount, 2 * kLaneCount>(scratch, size, kLaneCount, column_count);
  TransposeAndCombine<kLaneCount>(scratch, size / column_count, column_count, values);
}

// Two butterfly passes with half the loads and stores, for a size that is a multiple of 4. The last
// four parameters are the quarters of the output.
void RunTwoButterflyPasses(const int32_t* __restrict input, size_t quarter_size,
                           int32_t* __restrict first, int32_t* __restrict second,
                           int32_t* __restrict third, int32_t* __restrict fourth) {
  for (size_t i = 0; i < quarter_size; ++i) {
    const int32_t first_sum = input[4 * i] + input[4 * i + 1];
    const int32_t first_difference = input[4 * i] - input[4 * i + 1];
    const int32_t second_sum = input[4 * i + 2] + input[4 * i + 3];
    const int32_t second_difference = input[4 * i + 2] - input[4 * i + 3];
    first[i] = first_sum + second_sum;
    second[i] = first_difference + second_difference;
    third[i] = first_sum - second_sum;
    fourth[i] = first_difference - second_difference;
  }
}

// Runs the passes one or two at a time, for any even size. read_input(buffer) writes the input.
void RunPasses(const auto& read_input, int pass_count, std::span<int32_t> output,
               int32_t* scratch) {
  const size_t half = output.size() / 2;
  const size_t quarter = half / 2;
  const int pair_count = half % 2 == 0 ? pass_count / 2 : 0;
  int32_t* source = output.data();
  int32_t* destination = scratch;
  if ((pass_count - pair_count) % 2 != 0) std::swap(source, destination);
  read_input(source);
  for (int pair = 0; pair < pair_count; ++pair) {
    RunTwoButterflyPasses(source, quarter, destination, destination + quarter, destination + half,
                          destination + half + quarter);
    std::swap(source, destination);
  }
  for (int pass = 2 * pair_count; pass < pass_count; ++pass) {
    RunButterflyPass(source, half, destination, destination + half);
    std::swap(source, destination);
  }
}

}  // namespace

int GetRotationPassCount(size_t size) {
  return std::min(GetBitLength(size) - 1, kMaxRotationPassCount);
}

int RotateVector(std::span<const int64_t> values, std::span<int32_t> rotated,
                 std::span<int32_t> scratch) {
  return RunWithVectorWidth([=]<size_t kBytes>(VectorWidth<kBytes>) {
    constexpr size_t kLaneCount = std::min<size_t>(kBytes / sizeof(int32_t), 8);
    const size_t size = values.size();
    const int pass_count = GetRotationPassCount(size);
    const size_t block_size = size_t{1} << pass_count;
    const int shift = FindReducingShift(values, kRotationInputBits);
    const auto read_input = [=](int32_t* buffer) { ShiftToInt32<kBytes>(values, shift, buffer); };
    // AVX-512 has shuffles of two whole vectors, with which RunPasses is faster.
    if (kBytes < 64 && size % block_size == 0 && block_size >= kLaneCount * kLaneCount) {
      read_input(rotated.data());
      RotateBlocks<kLaneCount>(rotated.data(), size, block_size, scratch.data());
    } else {
      RunPasses(read_input, pass_count, rotated.first(size), scratch.data());
    }
    return shift;
  });
}

}  // namespace codedlm::kernels
