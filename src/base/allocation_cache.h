#pragma once

#include <cstddef>

namespace codedlm {

// The limits of each thread's cache of the blocks that operator delete has freed.
inline constexpr size_t kMaxCachedBlockBytes = 16 << 10;
inline constexpr size_t kMaxAllocationCacheBytes = 3 << 20;

}  // namespace codedlm
