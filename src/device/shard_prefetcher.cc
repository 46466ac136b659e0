#include "device/shard_prefetcher.h"

#include <algorithm>
#include <utility>

namespace codedlm {
namespace {

constexpr size_t kSliceBytes = 128 << 10;
constexpr size_t kCacheLineBytes = 64;

}  // namespace

void ShardPrefetcher::RecordRound(uint32_t coordinator_id, uint32_t matrix_index, ByteView bytes) {
  const uint32_t last_index = std::exchange(last_matrix_indexes_[coordinator_id], matrix_index);
  if (last_index != matrix_index) {
    successors_[last_index] = bytes.first(std::min<size_t>(bytes.size(), max_bytes_));
  }
  remaining_ = successors_[matrix_index];
}

void ShardPrefetcher::PrefetchSlice() {
  const size_t size = std::min(remaining_.size(), kSliceBytes);
  // A CPU may drop a prefetch instruction, but not a load.
  const volatile uint8_t* bytes = remaining_.data();
  for (size_t offset = 0; offset < size; offset += kCacheLineBytes) (void)bytes[offset];
  remaining_ = remaining_.subspan(size);
}

}  // namespace codedlm
