#include "kernels/matrix_reader.h"

#include <algorithm>
#include <cstring>

#include "kernels/checksum.h"
#include "kernels/matrix_header.h"

namespace codedlm::kernels {

Result<MatrixReader> MatrixReader::Open(MatrixSource source) {
  MatrixReader reader(std::move(source));
  Bytes header_bytes(std::min<uint64_t>(reader.source_.size, internal::kMatrixHeaderSize));
  CODEDLM_RETURN_IF_ERROR(reader.ReadOutline(header_bytes));
  CODEDLM_RETURN_IF_ERROR(reader.IndexPanels(header_bytes));
  return reader;
}

Status MatrixReader::VisitRows(size_t first_row, size_t row_count,
                               const PanelVisitor& visit) const {
  const size_t end_row = first_row + row_count;
  CODEDLM_CHECK(end_row <= row_count_);
  Bytes storage;
  for (size_t row = first_row; row < end_row;) {
    const size_t panel_index = row / kPanelRows;
    const size_t count = std::min(kPanelRows - row % kPanelRows, end_row - row);
    CODEDLM_ASSIGN_OR_RETURN(const PackedMatrixView panel, ReadPanel(panel_index, storage));
    visit(panel, row % kPanelRows, count);
    if (ComputeChecksum(storage) != panel_checksums_[panel_index]) {
      return MakeSourceError(fmt::format("changed at row {} after its digest was checked", row));
    }
    row += count;
  }
  return {};
}

// Reads the header and the overflow list.
Status MatrixReader::ReadOutline(Bytes& header_bytes) {
  CODEDLM_RETURN_IF_ERROR(source_.read_bytes(0, header_bytes));
  const Result<internal::MatrixHeader> header =
      internal::ParseMatrixHeader(header_bytes, source_.size);
  if (!header.IsOk()) return MakeSourceError("is not a valid " + header.GetStatus().GetMessage());
  if (header->value_bits > 8) return MakeSourceError("has more than 8 value bits");
  row_count_ = header->row_count;
  column_count_ = header->column_count;
  value_bits_ = header->value_bits;
  overflow_count_ = header->overflow_count;
  const size_t overflow_offset = header->GetLayout().overflow_offset;
  overflow_bytes_.resize(source_.size - overflow_offset);
  CODEDLM_RETURN_IF_ERROR(source_.read_bytes(overflow_offset, overflow_bytes_));
  const auto entries = ViewElements<OverflowEntry>(overflow_bytes_).first(overflow_count_);
  if (!std::ranges::is_sorted(entries, {}, &OverflowEntry::row) ||
      (!entries.empty() && entries.back().row >= row_count_)) {
    return MakeSourceError("has an overflow entry with an invalid row");
  }
  return {};
}

// Every byte enters the digest after its checksum, so a checksum never covers damage that the
// digest misses.
Status MatrixReader::IndexPanels(ByteView header_bytes) {
  const internal::MatrixLayout layout(row_count_, column_count_, value_bits_);
  Hasher hasher;
  hasher.AddBytes(header_bytes);
  Bytes storage;
  for (size_t panel_index = 0; panel_index < layout.panel_count; ++panel_index) {
    CODEDLM_ASSIGN_OR_RETURN(const PackedMatrixView panel, ReadPanel(panel_index, storage));
    result_bound_ = std::max(result_bound_, panel.GetResultBound());
    panel_checksums_.push_back(ComputeChecksum(storage));
    hasher.AddBytes(ByteView(storage).subspan(layout.low.offset, layout.low.panel_size));
  }
  if (hasher.AddBytes(overflow_bytes_).FinishDigest() == source_.digest) return {};
  return MakeSourceError("does not match its digest");
}

// Makes `storage` a packed matrix of the panel's rows alone.
Result<PackedMatrixView> MatrixReader::ReadPanel(size_t panel_index, Bytes& storage) const {
  const size_t first_row = panel_index * kPanelRows;
  const auto all_entries = ViewElements<OverflowEntry>(overflow_bytes_).first(overflow_count_);
  const auto find_row = [all_entries](size_t row) {
    return std::ranges::lower_bound(all_entries, row, {}, &OverflowEntry::row);
  };
  const std::span entries(find_row(first_row), find_row(first_row + kPanelRows));
  const internal::MatrixHeader header = {
      .row_count = static_cast<uint32_t>(std::min(kPanelRows, row_count_ - first_row)),
      .column_count = static_cast<uint32_t>(column_count_),
      .value_bits = value_bits_,
      .overflow_count = static_cast<uint32_t>(entries.size())};
  const internal::PlaneLayout plane = header.GetLayout().low;
  storage.resize(plane.offset + plane.panel_size);
  std::memcpy(storage.data(), &header, sizeof(header));
  CODEDLM_RETURN_IF_ERROR(source_.read_bytes(plane.offset + panel_index * plane.panel_size,
                                             std::span(storage).subspan(plane.offset)));
  for (OverflowEntry entry : entries) {
    entry.row -= static_cast<uint32_t>(first_row);
    AppendBytes(storage, ViewBytes(std::span(&entry, 1)));
  }
  storage.resize(RoundUp(storage.size(), internal::kLineSize), 0);
  Result<PackedMatrixView> panel = PackedMatrixView::Parse(storage);
  if (panel.IsOk()) return panel;
  return MakeSourceError("is not a valid " + panel.GetStatus().GetMessage());
}

Status MatrixReader::MakeSourceError(std::string_view problem) const {
  return MakeError(StatusCode::kCorruption, "{} {}", source_.name, problem);
}

}  // namespace codedlm::kernels
