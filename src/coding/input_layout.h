#pragma once

#include <cstdint>
#include <span>

#include "base/bytes.h"
#include "kernels/matrix_multiply.h"
#include "model/model_config.h"

namespace codedlm::coding {

// The order in which the input of a weight round, int8[row][column], travels. The columns form
// *blocks*, of which the last takes the remainder. A *part* is one block of one row, as one
// Rice-coded vector. Parts are numbered by block and then by row, so with one block they are rows.
struct InputLayout {
  uint32_t row_count = 0;
  uint32_t column_count = 0;
  uint32_t block_count = 1;
  uint32_t block_size = 0;

  uint32_t GetPartCount() const { return row_count * block_count; }
  // Returns the columns of the blocks [first_block, end_block).
  kernels::ColumnRange GetColumns(uint32_t first_block, uint32_t end_block) const {
    const size_t first_column = size_t{first_block} * block_size;
    return {first_column,
            (end_block == block_count ? column_count : end_block * block_size) - first_column};
  }
  template <typename T>
  std::span<T> GetPart(std::span<T> input, uint32_t part) const {
    const kernels::ColumnRange columns = GetColumns(part / row_count, part / row_count + 1);
    return input.subspan(size_t{part % row_count} * column_count + columns.first_column,
                         columns.column_count);
  }
  bool operator==(const InputLayout&) const = default;
};

// Without `has_blocks`, the parts are whole rows whatever the matrix.
InputLayout MakeInputLayout(const model::ModelConfig& config, uint32_t matrix_index,
                            uint32_t row_count, bool has_blocks);

// Entropy-codes all parts of `input`.
Bytes EncodeInput(const InputLayout& layout, std::span<const int8_t> input);

// Returns whether `bytes` are exactly `part_count` parts, which it writes to `input`.
bool DecodeInputParts(const InputLayout& layout, ByteView bytes, uint32_t first_part,
                      uint32_t part_count, std::span<int8_t> input);

// As above, for whole rows.
Bytes EncodeInputRows(std::span<const int8_t> input, size_t column_count);
bool DecodeInputRows(ByteView bytes, size_t column_count, std::span<int8_t> input);

}  // namespace codedlm::coding
