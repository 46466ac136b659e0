#pragma once

#include <algorithm>

#include "base/random.h"
#include "coordinator/cache/open_block.h"
#include "model/kv_checksum.h"
#include "model/kv_narrowing.h"

namespace codedlm::coordinator {

// For tests and benchmarks: returns a full block of random positions with valid checksums, as the
// pass that completes block `index` leaves it.
inline OpenBlock MakeRandomBlock(const model::KvLayout& layout, uint32_t index) {
  SplitMix64 random(index + 1);
  const size_t head_size = layout.GetHeadSize();
  const size_t count = layout.GetLayerCount() * layout.GetKvHeadCount() * model::kBlockPositions;
  Bytes entries;
  std::vector<uint64_t> checksums;
  for (size_t i = 0; i < count; ++i) {
    std::vector<int8_t> entry(2 * head_size + 2, 100);  // Key, value and their scales.
    std::generate_n(entry.begin(), 2 * head_size, [&] { return random.DrawBelow(255) - 127; });
    checksums.push_back(model::ComputePositionChecksum({entry.data(), head_size},
                                                       {&entry[head_size], head_size}, 100, 100,
                                                       i % model::kBlockPositions));
    AppendBytes(entries, ViewBytes(entry));
  }
  AppendBytes(entries, ViewBytes(checksums));
  OpenBlock block(layout);
  block.DeserializePositions(entries, 0, model::kBlockPositions);
  block.SetSealedLayout(layout.GetSealedLayout(index));
  for (uint32_t layer = 0; layer < layout.GetLayerCount(); ++layer) {
    if (layout.GetSealedLayout(index).IsNarrow())
      CODEDLM_CHECK(model::NarrowLayer(layout, block.GetLayerView(layer)));
  }
  return block;
}

}  // namespace codedlm::coordinator
