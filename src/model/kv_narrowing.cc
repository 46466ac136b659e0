#include "model/kv_narrowing.h"

#include <array>

#include "model/kv_checksum.h"

namespace codedlm::model {

bool NarrowLayer(const KvLayout& layout, const KvLayerView& block) {
  bool is_intact = true;
  for (size_t kv_head = 0; kv_head < layout.GetKvHeadCount(); ++kv_head) {
    is_intact &= NarrowKvHead(layout, block, kv_head);
  }
  return is_intact;
}

bool NarrowKvHead(const KvLayout& layout, const KvLayerView& block, size_t kv_head) {
  const KvLayout narrow_layout = layout.GetSealedLayout(1);
  const NarrowedLayer& output = block.narrowed;
  CODEDLM_CHECK(!layout.IsNarrow() && narrow_layout.IsNarrow() && output.values != nullptr);
  kernels::NarrowSteps& steps = narrow_layout.GetNarrowSteps(output.scales, kv_head);
  alignas(64) std::array<int8_t, kernels::GetTileSize(kernels::kMaxHeadSize)> storage;
  const std::span digits(storage.data(), kernels::GetTileSize(layout.GetHeadSize()));

  layout.UnpackKeys(block.values, kv_head, digits);
  kernels::NarrowKeys(digits, block.scales + layout.GetKeyScaleOffset(kv_head), steps);
  narrow_layout.PackKeys(digits, kv_head, output.values);

  layout.UnpackValues(block.values, kv_head, digits);
  kernels::NarrowValues(digits, block.scales + layout.GetValueScaleOffset(kv_head), steps);
  narrow_layout.PackValues(digits, kv_head, output.values);

  if (output.head_checksums != nullptr) {
    output.head_checksums[kv_head] =
        ComputeNarrowChecksums(narrow_layout, {output.values, output.scales}, kv_head);
  }
  const bool has_checksums = block.head_checksums != nullptr || block.position_checksums != nullptr;
  return !has_checksums || IsHeadIntact(layout, block, kv_head, kBlockPositions);
}

}  // namespace codedlm::model
