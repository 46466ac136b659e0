#pragma once

#include <cstdint>
#include <variant>

#include "base/thread_pool.h"
#include "coding/share_piece.h"
#include "kernels/matrix_multiply.h"
#include "kernels/packed_matrix.h"

namespace codedlm::coding {

// A device's share of one weight round: collects the input rows, and then multiplies tile by tile.
class WeightShareComputation {
 public:
  // `shard` must outlive this object, and `layout` must be valid for it.
  WeightShareComputation(const kernels::PackedMatrixView& shard, TileLayout layout,
                         uint32_t row_count);

  // Appends `row_count` rows from EncodeInputRows. Returns false if they are malformed or too many.
  bool AddInputRows(ByteView bytes, uint32_t row_count);
  uint32_t GetInputRowCount() const { return input_row_count_; }
  bool HasAllInput() const { return input_row_count_ == row_count_; }

  // Requires all input. With a null `pool` the calling thread does all the work.
  void ComputeTiles(TileMask tiles, ThreadPool* pool);
  // Requires that `tiles` are computed.
  void AppendPiece(uint32_t row, TileSelection tiles, Bytes& output) const;

 private:
  const kernels::PackedMatrixView* shard_;
  TileLayout layout_;
  uint32_t row_count_;
  uint32_t input_row_count_ = 0;
  Buffer<int8_t> input_;                                  // [row][column]
  kernels::MatrixInput packed_input_;                     // Once all rows are there.
  std::variant<Buffer<int32_t>, Buffer<int64_t>> share_;  // [row][segment_length]
};

}  // namespace codedlm::coding
