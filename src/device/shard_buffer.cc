#include "device/shard_buffer.h"

#include <sys/mman.h>

namespace codedlm::device {

ShardBuffer::ShardBuffer(size_t size) : size_(size) {
  constexpr size_t kHugePageBytes = size_t{2} << 20;
  const size_t huge_bytes = size - size % kHugePageBytes;
  const std::align_val_t alignment{huge_bytes > 0 ? kHugePageBytes : 64};
  data_ = {static_cast<uint8_t*>(::operator new(size, alignment)), Deleter{alignment}};
  // Fails harmlessly on a kernel without transparent huge pages.
  if (huge_bytes > 0) madvise(data_.get(), huge_bytes, MADV_HUGEPAGE);
}

}  // namespace codedlm::device
