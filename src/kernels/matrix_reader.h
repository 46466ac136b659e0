#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <span>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/digest.h"
#include "base/status.h"
#include "kernels/packed_matrix.h"

namespace codedlm::kernels {

// Where a packed matrix is stored.
struct MatrixSource {
  std::string name;  // Starts every error message.
  uint64_t size = 0;
  Digest digest{};
  // Fills `output` from `offset` within the matrix. Must be thread-safe.
  std::function<Status(uint64_t offset, std::span<uint8_t> output)> read_bytes;
};

// Reads a stored matrix of at most 8 value bits one panel at a time. It holds only the overflow
// list and a checksum for each panel. Thread-safe.
class MatrixReader {
 public:
  // Receives rows [first_row, first_row + row_count) of `panel`, a matrix of up to kPanelRows rows.
  using PanelVisitor =
      std::function<void(const PackedMatrixView& panel, size_t first_row, size_t row_count)>;

  // Reads the whole matrix once, and checks its format and its digest.
  static Result<MatrixReader> Open(MatrixSource source);

  size_t GetRowCount() const { return row_count_; }
  size_t GetColumnCount() const { return column_count_; }
  // As PackedMatrixView::GetResultBound.
  int64_t GetResultBound() const { return result_bound_; }

  // Passes the rows [first_row, first_row + row_count) to `visit` in order. A panel is checked
  // after its visit, which also detects memory damage during the visit. After a failure, the
  // caller must discard all that `visit` has computed.
  Status VisitRows(size_t first_row, size_t row_count, const PanelVisitor& visit) const;

 private:
  explicit MatrixReader(MatrixSource source) : source_(std::move(source)) {}

  Status ReadOutline(Bytes& header_bytes);
  Status IndexPanels(ByteView header_bytes);
  Result<PackedMatrixView> ReadPanel(size_t panel_index, Bytes& storage) const;
  Status MakeSourceError(std::string_view problem) const;

  MatrixSource source_;
  size_t row_count_ = 0;
  size_t column_count_ = 0;
  int value_bits_ = 0;
  int64_t result_bound_ = 0;
  size_t overflow_count_ = 0;
  Bytes overflow_bytes_;  // The list and its padding.
  std::vector<uint64_t> panel_checksums_;
};

}  // namespace codedlm::kernels
