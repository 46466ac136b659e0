#include "base/allocation_cache.h"

#include <gtest/gtest.h>
#include <malloc.h>

#include <thread>

#include "base/bytes.h"
#include "base/random.h"

namespace codedlm {
namespace {

TEST(AllocationCacheTest, LiveBuffersAreAlignedAndDisjoint) {
  SplitMix64 random(1);
  std::vector<Bytes> buffers(200);
  for (int step = 0; step < 20'000; ++step) {
    const size_t index = random.DrawBelow(buffers.size());
    ASSERT_EQ(std::ranges::count(buffers[index], index), buffers[index].size());
    buffers[index] = Bytes(1 + random.DrawBelow(2 * kMaxCachedBlockBytes >> step % 8), index);
    ASSERT_EQ(reinterpret_cast<uintptr_t>(buffers[index].data()) % 64, 0);
  }
  struct alignas(4096) Page {};
  EXPECT_EQ(reinterpret_cast<uintptr_t>(std::make_unique<Page>().get()) % alignof(Page), 0);
}

TEST(AllocationCacheTest, AReusedBlockHasTheRequestedSize) {
  for (size_t size = 0; size < 2 * kMaxCachedBlockBytes; ++size) {
    void* const block = operator new(size);
    EXPECT_GE(malloc_usable_size(block), size);
    EXPECT_LE(malloc_usable_size(block), size + size / 4 + 64);
    size % 3 == 0 ? operator delete(block) : operator delete(block, size);
  }
}

TEST(AllocationCacheTest, AThreadKeepsBoundedMemoryUntilItEnds) {
  const auto get_used_bytes = [] { return static_cast<int64_t>(mallinfo2().uordblks); };
  const int64_t initial_bytes = get_used_bytes();
  int64_t max_kept_bytes = 0;
  std::thread([&] {
    std::vector<Bytes> buffers;
    for (size_t size = 1; size < kMaxCachedBlockBytes; size += 16) {
      for (int count = 0; count < 4; ++count) buffers.emplace_back(size);
      buffers.clear();
      max_kept_bytes = std::max(max_kept_bytes, get_used_bytes() - initial_bytes);
    }
    for (int count = 100; count < 2000; count += 50) {
      for (int index = 0; index < count; ++index) buffers.emplace_back(4000);
      buffers = std::vector<Bytes>();
      max_kept_bytes = std::max(max_kept_bytes, get_used_bytes() - initial_bytes);
    }
  }).join();
  EXPECT_GT(max_kept_bytes, kMaxAllocationCacheBytes * 9 / 10);
  EXPECT_LT(max_kept_bytes, kMaxAllocationCacheBytes * 11 / 10);
  EXPECT_LT(get_used_bytes() - initial_bytes, 100'000);
}

}  // namespace
}  // namespace codedlm
