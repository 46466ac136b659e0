#include "coding/packed_integers.h"

#include <algorithm>

#include "coding/packed_group.h"

namespace codedlm::coding {
namespace {

template <typename T>
void AppendGroups(std::span<const T> values, Bytes& output) {
  for (size_t begin = 0; begin < values.size(); begin += kGroupValueCount) {
    AppendGroup(values.subspan(begin, std::min(kGroupValueCount, values.size() - begin)), output);
  }
}

template <typename T>
Bytes PackGroups(std::span<const T> values) {
  Bytes output;
  // Growing a Bytes copies it slowly, and capacity that is never written costs no memory.
  output.reserve(ComputePackedSizeBound(values.size(), 8 * sizeof(T)));
  AppendGroups(values, output);
  return output;
}

}  // namespace

void AppendPackedIntegers(std::span<const int32_t> values, Bytes& output) {
  AppendGroups(values, output);
}

void AppendPackedIntegers(std::span<const int64_t> values, Bytes& output) {
  AppendGroups(values, output);
}

Bytes PackIntegers(std::span<const int32_t> values) { return PackGroups(values); }

Bytes PackIntegers(std::span<const int64_t> values) { return PackGroups(values); }

size_t ComputePackedSizeBound(size_t value_count, uint32_t width) {
  const size_t remainder = value_count % kGroupValueCount;
  return value_count / kGroupValueCount * GetGroupSize(kGroupValueCount, width) +
         (remainder == 0 ? 0 : GetGroupSize(remainder, width));
}

Result<uint32_t> ValidatePackedIntegers(ByteView bytes, size_t value_count) {
  uint32_t largest_width = 0;
  size_t offset = 0;
  size_t remaining_count = value_count;
  while (remaining_count > 0 && offset < bytes.size()) {
    const size_t count = std::min(kGroupValueCount, remaining_count);
    largest_width = std::max<uint32_t>(largest_width, bytes[offset]);
    offset += GetGroupSize(count, bytes[offset]);
    remaining_count -= count;
  }
  if (largest_width > 64) {
    return MakeError(StatusCode::kCorruption, "packed integers have a width of {} bits, above 64",
                     largest_width);
  }
  if (remaining_count > 0 || offset != bytes.size()) {
    return MakeError(StatusCode::kCorruption, "{} bytes are not the packing of {} integers",
                     bytes.size(), value_count);
  }
  return largest_width;
}

Result<Buffer<int64_t>> UnpackIntegers(ByteView bytes, size_t value_count) {
  CODEDLM_RETURN_IF_ERROR(ValidatePackedIntegers(bytes, value_count).GetStatus());
  Buffer<int64_t> values(RoundUp(value_count, kGroupValueCount));
  UnpackGroups(bytes.data(), value_count, values.data());
  values.resize(value_count);
  return values;
}

}  // namespace codedlm::coding
