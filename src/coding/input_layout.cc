#include "coding/input_layout.h"

#include "coding/rice_code.h"

namespace codedlm::coding {
namespace {

InputLayout MakeRowLayout(size_t value_count, size_t column_count) {
  return {static_cast<uint32_t>(value_count / column_count), static_cast<uint32_t>(column_count)};
}

}  // namespace

InputLayout MakeInputLayout(const model::ModelConfig& config, uint32_t matrix_index,
                            uint32_t row_count, bool has_blocks) {
  InputLayout layout{row_count, config.GetMatrixShape(matrix_index).column_count};
  if (has_blocks) {
    layout.block_count = config.GetInputBlockCount(matrix_index);
    layout.block_size = config.GetInputBlock(matrix_index, 0).column_count;
  }
  return layout;
}

Bytes EncodeInput(const InputLayout& layout, std::span<const int8_t> input) {
  Bytes bytes;
  bytes.reserve(layout.row_count * ComputeRiceSizeBound(layout.column_count, 8));
  for (uint32_t part = 0; part < layout.GetPartCount(); ++part)
    AppendRiceCode(layout.GetPart(input, part), bytes);
  return bytes;
}

bool DecodeInputParts(const InputLayout& layout, ByteView bytes, uint32_t first_part,
                      uint32_t part_count, std::span<int8_t> input) {
  if (uint64_t{first_part} + part_count > layout.GetPartCount()) return false;
  for (uint32_t part = first_part; part < first_part + part_count; ++part) {
    const Result<DecodedRiceCode> code = DecodeRiceCode(bytes, layout.GetPart(input, part));
    if (!code.IsOk()) return false;
    bytes = bytes.subspan(code->byte_count);
  }
  return bytes.empty();
}

Bytes EncodeInputRows(std::span<const int8_t> input, size_t column_count) {
  return EncodeInput(MakeRowLayout(input.size(), column_count), input);
}

bool DecodeInputRows(ByteView bytes, size_t column_count, std::span<int8_t> input) {
  const InputLayout layout = MakeRowLayout(input.size(), column_count);
  return DecodeInputParts(layout, bytes, 0, layout.row_count, input);
}

}  // namespace codedlm::coding
