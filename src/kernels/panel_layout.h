#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

#include "base/bytes.h"
#include "kernels/packed_matrix.h"

// The layout shared by packed matrices and attention tiles. Internal to this module.
//
// A panel holds 16 rows of 4-bit, 5-bit or 8-bit values as a sequence of 64-byte lines, and a line
// holds one 4-byte word of each row. At 8 bits a word is 4 consecutive columns. At 4 bits it is 8:
// the first 4 in the low nibbles and the others in the high nibbles. At 5 bits, 5 lines hold 32
// columns (kFiveBitFields).

// Arrays of vectors stay in registers only if every loop over them is fully unrolled.
#define CODEDLM_UNROLL _Pragma("GCC unroll 32")

namespace codedlm::kernels::internal {

inline constexpr size_t kWordSize = 4;
inline constexpr size_t kLineSize = kPanelRows * kWordSize;
// Kernels advance by blocks of one or two steps, so rows are padded with zeros to whole blocks.
inline constexpr size_t kStepColumns = 16;
inline constexpr size_t kStepWords = kStepColumns / kWordSize;
inline constexpr size_t kMatrixHeaderSize = 64;

constexpr size_t GetBlockColumns(int plane_bits) {
  return plane_bits == 5 ? 2 * kStepColumns : kStepColumns;
}
inline constexpr size_t kMaxBlockColumns = GetBlockColumns(5);

// A 5-bit value is stored plus this bias, so that extracting it needs no sign extension.
inline constexpr int kFiveBitBias = 16;

// The bits `mask` of a byte of word `word` are those of the same byte of line `line`, shifted
// right.
struct BitField {
  size_t word;
  size_t line;
  int shift;
  uint8_t mask;
};

// A 5-bit block has 8 words. Five of them take one instruction to extract.
inline constexpr std::array<BitField, 12> kFiveBitFields = {{{0, 0, 0, 0x1f},
                                                             {1, 1, 0, 0x1f},
                                                             {2, 0, 5, 0x07},
                                                             {2, 1, 3, 0x18},
                                                             {3, 2, 0, 0x1f},
                                                             {4, 3, 0, 0x1f},
                                                             {5, 2, 5, 0x07},
                                                             {5, 3, 3, 0x18},
                                                             {6, 4, 0, 0x1f},
                                                             {7, 4, 5, 0x07},
                                                             {7, 1, 2, 0x08},
                                                             {7, 3, 1, 0x10}}};

constexpr size_t GetPanelSize(size_t padded_column_count, int plane_bits) {
  return kPanelRows * padded_column_count * static_cast<size_t>(plane_bits) / 8;
}

// Returns the offset of a value within an 8-bit panel.
constexpr size_t GetPanelOffset(size_t row, size_t column) {
  return column / kWordSize * kLineSize + row * kWordSize + column % kWordSize;
}

// Convert between a panel and its values, shaped [kPanelRows][padded_column_count].
void PackPanel(const int8_t* values, size_t padded_column_count, int plane_bits, uint8_t* panel);
void UnpackPanel(const uint8_t* panel, size_t padded_column_count, int plane_bits, int8_t* values);

// A plane is all the panels of one signed digit of a matrix's values.
struct PlaneLayout {
  int bits;  // 4, 5 or 8, or 0 for the absent high plane of a matrix with at most 8 value bits.
  size_t offset;
  size_t panel_size;
};

// A stored value is low + kHighPlaneScale * high.
inline constexpr int32_t kHighPlaneScale = 256;

struct MatrixLayout {
  constexpr MatrixLayout(size_t row_count, size_t column_count, int value_bits)
      : panel_count(DivideRoundingUp(row_count, kPanelRows)),
        padded_column_count(RoundUp(column_count, GetBlockColumns(value_bits))),
        low(MakePlane(std::min(value_bits, 8), kMatrixHeaderSize)),
        high(MakePlane(value_bits - low.bits, low.offset + panel_count * low.panel_size)),
        overflow_offset(high.offset + panel_count * high.panel_size),
        min_value(-(1 << (value_bits - 1)) - (high.bits > 0 ? kHighPlaneScale / 2 : 0)),
        max_value(min_value + (1 << value_bits) - 1) {}

  constexpr PlaneLayout MakePlane(int bits, size_t offset) const {
    return {bits, offset, GetPanelSize(padded_column_count, bits)};
  }

  size_t panel_count;
  size_t padded_column_count;
  PlaneLayout low;
  PlaneLayout high;
  size_t overflow_offset;
  // The range of stored values.
  int32_t min_value;
  int32_t max_value;
};

}  // namespace codedlm::kernels::internal
