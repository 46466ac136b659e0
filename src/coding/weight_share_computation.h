#pragma once

#include <array>
#include <cstdint>
#include <variant>

#include "coding/input_layout.h"
#include "coding/share_piece.h"
#include "kernels/packed_matrix.h"

namespace codedlm::coding {

// A device's share of one weight round: its input so far, and the sums of its tiles so far. A
// ShareMultiplier advances it.
class WeightShareComputation {
 public:
  // `shard` must outlive this object. `layout` covers all input rows.
  WeightShareComputation(const kernels::PackedMatrixView& shard, const InputLayout& input_layout,
                         const TileLayout& layout, TileSelection tiles);

  // Appends the parts from `first_part` on. Returns false if they are malformed or not the next.
  bool AddInput(ByteView bytes, uint32_t first_part, uint32_t part_count);
  bool HasAllInput() const { return part_count_ == input_layout_.GetPartCount(); }
  // Returns how many blocks have arrived for all rows.
  uint32_t CountInputBlocks() const { return part_count_ / input_layout_.row_count; }
  // Returns how many blocks every requested tile has been multiplied by.
  uint32_t CountMultipliedBlocks() const;
  // Returns the multiplications that the share tiles still need.
  uint64_t CountRemainingProducts() const;
  TileMask GetComputedTiles() const { return computed_tiles_; }

  // Appends the computed `tiles` of the group that has `layout` and starts at input `first_row`.
  void AppendPiece(const TileLayout& layout, uint32_t group, uint32_t first_row,
                   TileSelection tiles, Bytes& payload) const;

 private:
  friend class ShareMultiplier;

  // All rows of a tile have the sums of `block_count` blocks, and its first `row_count` rows have
  // those of all blocks.
  struct TileProgress {
    uint32_t block_count = 0;
    uint32_t row_count = 0;

    bool operator==(const TileProgress&) const = default;
  };

  const kernels::PackedMatrixView* shard_;
  InputLayout input_layout_;
  TileLayout layout_;
  TileSelection tiles_;
  uint64_t serial_number_ = 0;  // Given by the multiplier, which never reuses one.
  uint32_t part_count_ = 0;
  TileMask computed_tiles_ = 0;
  std::array<TileProgress, kMaxTileCount> progress_{};
  Buffer<int8_t> input_;                                  // [row][column]
  std::variant<Buffer<int32_t>, Buffer<int64_t>> share_;  // [row][segment_length]
};

}  // namespace codedlm::coding
