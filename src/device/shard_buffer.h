#pragma once

#include <cstdint>
#include <memory>
#include <new>
#include <span>

namespace codedlm::device {

// Uninitialized anonymous memory, 64-byte aligned, and in huge pages if it is large enough. Shards
// are never mapped from their files: a page that changed on disk after its digest check would make
// an honest device send a wrong share.
class ShardBuffer {
 public:
  ShardBuffer() = default;
  explicit ShardBuffer(size_t size);

  std::span<uint8_t> GetBytes() const { return {data_.get(), data_ ? size_ : 0}; }

 private:
  struct Deleter {
    void operator()(uint8_t* data) const { ::operator delete(data, alignment); }
    std::align_val_t alignment;
  };

  std::unique_ptr<uint8_t, Deleter> data_;
  size_t size_ = 0;
};

}  // namespace codedlm::device
