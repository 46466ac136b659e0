// Replaces the aligned operator new, which every Buffer uses. glibc's memalign splits and merges
// chunks on each call, and costs more than decrypting a frame (journal/lean-messages.md). This one
// aligns a block of malloc, and each thread keeps a few freed small blocks of each size class.

#include "base/aligned_allocation.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <cstdlib>
#include <new>
#include <utility>

namespace codedlm {
namespace {

constexpr size_t kBlockAlignment = 64;
// Classes are 64 bytes apart up to 1 KiB, and then 8 to an octave.
constexpr size_t kClassesPerOctave = 8;

constexpr size_t GetClassIndex(size_t byte_count) {
  const size_t last_unit = (std::max<size_t>(byte_count, 1) - 1) / kBlockAlignment;
  const int shift = std::bit_width(last_unit / (2 * kClassesPerOctave));
  return shift * kClassesPerOctave + (last_unit >> shift);
}

constexpr size_t GetClassBytes(size_t class_index) {
  const size_t shift = std::max<size_t>(class_index / kClassesPerOctave, 1) - 1;
  return ((class_index - shift * kClassesPerOctave + 1) << shift) * kBlockAlignment;
}

constexpr size_t kClassCount = GetClassIndex(kMaxCachedBlockBytes) + 1;
static_assert(GetClassBytes(kClassCount - 1) == kMaxCachedBlockBytes);

// Precedes each block.
struct BlockHeader {
  void* allocation;
  size_t class_index;  // kClassCount if the block is not cached.
};

BlockHeader& GetHeader(void* block) { return static_cast<BlockHeader*>(block)[-1]; }

// A list that is linked through the first bytes of its blocks.
struct FreeList {
  void* PopBlock() {
    --count;
    return std::exchange(first_block, *static_cast<void**>(first_block));
  }

  void* first_block = nullptr;
  size_t count = 0;
};

// These have no destructors, because other objects free blocks while the thread ends.
thread_local std::array<FreeList, kClassCount> free_lists;
thread_local size_t max_list_count = 0;

// Enables a thread's cache at its first allocation, and empties it when the thread ends.
struct CacheOwner {
  CacheOwner() { max_list_count = kCachedBlocksPerClass; }
  ~CacheOwner() {
    max_list_count = 0;
    for (FreeList& list : free_lists) {
      while (list.count > 0) std::free(GetHeader(list.PopBlock()).allocation);
    }
  }
};

void* AllocateBlock(size_t byte_count, size_t class_index) {
  [[maybe_unused]] thread_local const CacheOwner kOwner;
  // malloc's own alignment leaves space for the header.
  static_assert(sizeof(BlockHeader) <= alignof(std::max_align_t));
  void* allocation = byte_count <= SIZE_MAX - kBlockAlignment
                         ? std::malloc(byte_count + kBlockAlignment)
                         : nullptr;
  if (allocation == nullptr) throw std::bad_alloc();
  void* block = static_cast<uint8_t*>(allocation) + kBlockAlignment -
                reinterpret_cast<uintptr_t>(allocation) % kBlockAlignment;
  GetHeader(block) = {allocation, class_index};
  return block;
}

}  // namespace
}  // namespace codedlm

// The library's other aligned forms call these two.
void* operator new(size_t byte_count, std::align_val_t alignment) {
  if (static_cast<size_t>(alignment) > codedlm::kBlockAlignment) {
    void* block = nullptr;
    if (posix_memalign(&block, static_cast<size_t>(alignment), byte_count) != 0)
      throw std::bad_alloc();
    return block;
  }
  if (byte_count > codedlm::kMaxCachedBlockBytes) {
    return codedlm::AllocateBlock(byte_count, codedlm::kClassCount);
  }
  const size_t class_index = codedlm::GetClassIndex(byte_count);
  codedlm::FreeList& list = codedlm::free_lists[class_index];
  if (list.count > 0) return list.PopBlock();
  return codedlm::AllocateBlock(codedlm::GetClassBytes(class_index), class_index);
}

void operator delete(void* block, std::align_val_t alignment) noexcept {
  if (block == nullptr || static_cast<size_t>(alignment) > codedlm::kBlockAlignment)
    return std::free(block);
  const codedlm::BlockHeader header = codedlm::GetHeader(block);
  if (header.class_index >= codedlm::kClassCount ||
      codedlm::free_lists[header.class_index].count >= codedlm::max_list_count) {
    return std::free(header.allocation);
  }
  codedlm::FreeList& list = codedlm::free_lists[header.class_index];
  *static_cast<void**>(block) = std::exchange(list.first_block, block);
  ++list.count;
}

void operator delete(void* block, size_t /*byte_count*/, std::align_val_t alignment) noexcept {
  operator delete(block, alignment);
}
