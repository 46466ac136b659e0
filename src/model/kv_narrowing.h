#pragma once

#include <cstddef>

#include "model/kv_block.h"

// Conversion of a full block from the 8-bit form to the narrow form. Both functions are
// thread-safe.

namespace codedlm::model {

// Fills `block.narrowed` from the full, resident `block`, which has the 8-bit `layout`. Then checks
// `block` if it has checksums, and returns false if it is damaged.
[[nodiscard]] bool NarrowLayer(const KvLayout& layout, const KvLayerView& block);
// The same for one KV head.
[[nodiscard]] bool NarrowKvHead(const KvLayout& layout, const KvLayerView& block, size_t kv_head);

}  // namespace codedlm::model
