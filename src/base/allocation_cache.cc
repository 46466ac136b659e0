// Replaces operator new. A round frees hundreds of blocks at once, of which glibc's thread cache
// takes 7 of each size, and none above 1 KiB. It merges and splits the others, which took a tenth
// of an owner's time (journal/lean-owner.md). Here each thread keeps freed blocks of malloc by size
// class, and returns them all when they exceed its limit.

#include "base/allocation_cache.h"

#include <malloc.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <cstdlib>
#include <new>
#include <utility>

namespace codedlm {
namespace {

// Classes are 16 bytes apart up to 256 bytes, and then 8 to an octave. They include malloc's
// header, so that the small ones waste nothing.
constexpr size_t kClassUnitBytes = 16;
constexpr size_t kClassesPerOctave = 8;
constexpr size_t kMallocHeaderBytes = 8;

// Returns the first class whose blocks have `byte_count` bytes.
constexpr size_t GetClassIndex(size_t byte_count) {
  // malloc has no block of one unit.
  const size_t last_unit =
      std::max<size_t>((byte_count + kMallocHeaderBytes - 1) / kClassUnitBytes, 1);
  const int shift = std::bit_width(last_unit / (2 * kClassesPerOctave));
  return shift * kClassesPerOctave + (last_unit >> shift);
}

constexpr size_t GetClassBytes(size_t class_index) {
  const size_t shift = std::max<size_t>(class_index / kClassesPerOctave, 1) - 1;
  return ((class_index - shift * kClassesPerOctave + 1) << shift) * kClassUnitBytes -
         kMallocHeaderBytes;
}

constexpr size_t kClassCount = GetClassIndex(kMaxCachedBlockBytes) + 1;

constexpr size_t kLineBytes = 64;

struct FreeBlock {
  FreeBlock* next;
};

// It has no destructor, because other objects free blocks while the thread ends.
struct AllocationCache {
  void ReleaseBlocks() {
    for (FreeBlock*& block : first_blocks) {
      while (block != nullptr) std::free(std::exchange(block, block->next));
    }
    byte_count = 0;
  }

  size_t byte_count = 0;
  bool is_enabled = false;
  std::array<FreeBlock*, kClassCount> first_blocks{};
};

constinit thread_local AllocationCache cache;

// Enables a thread's cache at its first allocation, and empties it when the thread ends.
struct CacheOwner {
  CacheOwner() { cache.is_enabled = true; }
  ~CacheOwner() {
    cache.is_enabled = false;
    cache.ReleaseBlocks();
  }
};

void* AllocateNewBlock(size_t byte_count) {
  [[maybe_unused]] thread_local const CacheOwner kOwner;
  void* block = std::malloc(byte_count);
  if (block == nullptr) throw std::bad_alloc();
  return block;
}

void* AllocateBlock(size_t byte_count) {
  if (byte_count > kMaxCachedBlockBytes) return AllocateNewBlock(byte_count);
  const size_t class_index = GetClassIndex(byte_count);
  FreeBlock* const block = cache.first_blocks[class_index];
  if (block == nullptr) return AllocateNewBlock(GetClassBytes(class_index));
  cache.byte_count -= GetClassBytes(class_index);
  cache.first_blocks[class_index] = block->next;
  __builtin_prefetch(block->next);
  return block;
}

// The block has at least the size of its class.
void ReleaseBlock(void* block, size_t class_index) {
  if (block == nullptr || class_index >= kClassCount || !cache.is_enabled) return std::free(block);
  const size_t byte_count = GetClassBytes(class_index);
  if (cache.byte_count + byte_count > kMaxAllocationCacheBytes) cache.ReleaseBlocks();
  cache.byte_count += byte_count;
  cache.first_blocks[class_index] = ::new (block) FreeBlock{cache.first_blocks[class_index]};
}

// Precedes an aligned block.
struct AlignedBlockHeader {
  void* allocation;
  size_t byte_count;
};
// malloc's own alignment leaves space for it.
static_assert(sizeof(AlignedBlockHeader) <= alignof(std::max_align_t));

}  // namespace
}  // namespace codedlm

// The library's other forms call these.
void* operator new(size_t byte_count) { return codedlm::AllocateBlock(byte_count); }

// This form reads two cache lines that the sized one does not.
void operator delete(void* block) noexcept {
  codedlm::ReleaseBlock(block, codedlm::GetClassIndex(malloc_usable_size(block) + 1) - 1);
}

void operator delete(void* block, size_t byte_count) noexcept {
  if (byte_count > codedlm::kMaxCachedBlockBytes) return std::free(block);
  codedlm::ReleaseBlock(block, codedlm::GetClassIndex(byte_count));
}

// glibc's memalign splits and merges chunks on each call. Up to a cache line, this aligns within a
// larger block.
void* operator new(size_t byte_count, std::align_val_t alignment) {
  using codedlm::kLineBytes;
  void* block = nullptr;
  if (static_cast<size_t>(alignment) > kLineBytes) {
    if (posix_memalign(&block, static_cast<size_t>(alignment), byte_count) != 0)
      throw std::bad_alloc();
    return block;
  }
  if (byte_count > SIZE_MAX - kLineBytes) throw std::bad_alloc();
  auto* const allocation = static_cast<uint8_t*>(operator new(byte_count + kLineBytes));
  block = allocation + kLineBytes - reinterpret_cast<uintptr_t>(allocation) % kLineBytes;
  static_cast<codedlm::AlignedBlockHeader*>(block)[-1] = {allocation, byte_count + kLineBytes};
  return block;
}

void operator delete(void* block, std::align_val_t alignment) noexcept {
  if (block == nullptr || static_cast<size_t>(alignment) > codedlm::kLineBytes)
    return std::free(block);
  const auto header = static_cast<codedlm::AlignedBlockHeader*>(block)[-1];
  operator delete(header.allocation, header.byte_count);
}

void operator delete(void* block, size_t /*byte_count*/, std::align_val_t alignment) noexcept {
  operator delete(block, alignment);
}
