#include "coding/code.h"

#include <algorithm>
#include <cstdlib>

#include "coding/parity_matrix.h"

namespace codedlm::coding {

Result<Code> Code::Create(uint32_t device_count, uint32_t data_shard_count,
                          uint32_t max_faulty_count) {
  if (device_count < 1 || device_count > kMaxDeviceCount) {
    return MakeError(StatusCode::kInvalidArgument,
                     "the device count n is {}, outside the range 1 to {}", device_count,
                     kMaxDeviceCount);
  }
  if (data_shard_count < 1) {
    return MakeError(StatusCode::kInvalidArgument,
                     "the data shard count k is 0; it must be at least 1");
  }
  const uint64_t required_count = data_shard_count + uint64_t{2} * max_faulty_count;
  if (required_count > device_count) {
    return MakeError(StatusCode::kInvalidArgument,
                     "k = {} data shards and f = {} liars need k + 2f = {} devices, but n is {}",
                     data_shard_count, max_faulty_count, required_count, device_count);
  }
  Code code;
  code.device_count_ = device_count;
  code.data_shard_count_ = data_shard_count;
  code.max_faulty_count_ = max_faulty_count;
  for (uint32_t role = 0; role < data_shard_count; ++role) code.generator_[role][role] = 1;
  const ParityMatrix parity = MakeParityMatrix(device_count - data_shard_count, data_shard_count);
  for (uint32_t role = data_shard_count; role < device_count; ++role) {
    std::ranges::copy(parity[role - data_shard_count], code.generator_[role].begin());
  }
  CODEDLM_CHECK(code.GetLargestRowNorm() <= kMaxRowNorm);
  return code;
}

uint32_t Code::GetQuorumSize(SlotMask excluded_slots) const {
  const uint32_t excluded_count = CountSlots(excluded_slots & GetAllSlots());
  return data_shard_count_ + max_faulty_count_ - std::min(max_faulty_count_, excluded_count);
}

uint32_t Code::GetRowNorm(uint32_t role) const {
  uint32_t norm = 0;
  for (const int8_t coefficient : GetGeneratorRow(role)) norm += std::abs(coefficient);
  return norm;
}

uint32_t Code::GetLargestRowNorm() const {
  uint32_t norm = 0;
  for (uint32_t role = 0; role < device_count_; ++role) norm = std::max(norm, GetRowNorm(role));
  return norm;
}

}  // namespace codedlm::coding
