#pragma once

#include <cstddef>

namespace codedlm {

// The limits of each thread's cache of freed Buffer storage, which holds at most 3.3 MB.
inline constexpr size_t kMaxCachedBlockBytes = 16 << 10;
inline constexpr size_t kCachedBlocksPerClass = 16;

}  // namespace codedlm
