// Decodes arbitrary bytes, and encodes them as values, on every instruction set.

#include <cstring>

#include "coding/packed_group.h"
#include "coding/rice_code.h"
#include "kernels/instruction_set.h"

namespace codedlm::coding {
namespace {

template <typename T>
void CheckRoundTrip(const std::vector<T>& values) {
  Bytes bytes;
  AppendRiceCode(values, bytes);
  const uint32_t width = ComputeWidth(values.data(), values.size());
  CODEDLM_CHECK(bytes.size() <= ComputeRiceSizeBound(values.size(), width));
  std::vector<T> output(values.size());
  const DecodedRiceCode decoded = *DecodeRiceCode(CopyBytes(bytes), output);
  CODEDLM_CHECK(decoded.byte_count == bytes.size() && decoded.width == width && output == values);
}

template <typename T>
void CheckBytes(ByteView bytes, size_t value_count) {
  std::vector<T> values(value_count);
  if (const Result<DecodedRiceCode> decoded = DecodeRiceCode(bytes, values); decoded.IsOk()) {
    CODEDLM_CHECK(decoded->byte_count <= bytes.size());
    CODEDLM_CHECK(ComputeWidth(values.data(), value_count) <= decoded->width);
    CheckRoundTrip(values);
  }
  values.resize(bytes.size() / sizeof(T));
  if (!values.empty()) std::memcpy(values.data(), bytes.data(), values.size() * sizeof(T));
  CheckRoundTrip(values);
}

}  // namespace
}  // namespace codedlm::coding

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  if (size < 2) return 0;
  const size_t value_count = data[0] + data[1] % 9 * 256;
  const codedlm::ByteView bytes(data + 2, size - 2);
  for (const codedlm::kernels::InstructionSet instruction_set :
       codedlm::kernels::GetSupportedInstructionSets()) {
    codedlm::kernels::SelectInstructionSet(instruction_set);
    codedlm::coding::CheckBytes<int8_t>(bytes, value_count);
    codedlm::coding::CheckBytes<int32_t>(bytes, value_count);
    codedlm::coding::CheckBytes<int64_t>(bytes, value_count);
  }
  return 0;
}
