#include "base/aligned_allocation.h"

#include <gtest/gtest.h>
#include <malloc.h>

#include <thread>

#include "base/bytes.h"
#include "base/random.h"

namespace codedlm {
namespace {

TEST(AlignedAllocationTest, LiveBuffersAreAlignedAndDisjoint) {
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

TEST(AlignedAllocationTest, AThreadKeepsBoundedMemoryUntilItEnds) {
  const auto get_used_bytes = [] { return static_cast<int64_t>(mallinfo2().uordblks); };
  const int64_t initial_bytes = get_used_bytes();
  int64_t kept_bytes = 0;
  std::thread([&] {
    std::vector<Bytes> buffers;
    for (size_t size = 1; size < 2 * kMaxCachedBlockBytes; size += 4) buffers.emplace_back(size);
    buffers = std::vector<Bytes>();
    kept_bytes = get_used_bytes() - initial_bytes;
  }).join();
  EXPECT_GT(kept_bytes, 3'000'000);
  EXPECT_LT(kept_bytes, 3'600'000);
  EXPECT_LT(get_used_bytes() - initial_bytes, 100'000);
}

}  // namespace
}  // namespace codedlm
