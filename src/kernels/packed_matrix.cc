#include "kernels/packed_matrix.h"

#include <array>
#include <cstdlib>
#include <cstring>
#include <limits>
#include <optional>
#include <tuple>

#include "kernels/instruction_set.h"
#include "kernels/matrix_header.h"
#include "kernels/overflow_index.h"
#include "kernels/panel_layout.h"
#include "kernels/uniform_runs.h"

namespace codedlm::kernels {
namespace {

using internal::kHighPlaneScale;
using internal::kLineSize;
using internal::kValueBitChoices;
using internal::MakePackedMatrixError;
using internal::MatrixHeader;
using internal::MatrixLayout;

// Returns the largest sum of excess magnitudes in one row.
Result<int64_t> ValidateOverflowEntries(const MatrixHeader& header,
                                        std::span<const OverflowEntry> entries) {
  int64_t max_row_sum = 0;
  int64_t row_sum = 0;
  const OverflowEntry* previous = nullptr;
  for (const OverflowEntry& entry : entries) {
    const int64_t magnitude = std::abs(int64_t{entry.excess});
    if (entry.row >= header.row_count || entry.column >= header.column_count ||
        magnitude > kMaxMatrixMagnitude) {
      return MakePackedMatrixError("overflow entry (row {}, column {}, excess {}) is out of range",
                                   entry.row, entry.column, entry.excess);
    }
    if (previous != nullptr &&
        std::tie(entry.row, entry.column) <= std::tie(previous->row, previous->column)) {
      return MakePackedMatrixError("overflow entry (row {}, column {}) is out of order", entry.row,
                                   entry.column);
    }
    row_sum = magnitude + (previous != nullptr && previous->row == entry.row ? row_sum : 0);
    max_row_sum = std::max(max_row_sum, row_sum);
    previous = &entry;
  }
  return max_row_sum;
}

// The digits of one panel, each shaped [kPanelRows][padded column count].
struct PanelDigits {
  explicit PanelDigits(const MatrixLayout& layout)
      : low(kPanelRows * layout.padded_column_count, 0),
        high(layout.high.bits > 0 ? low.size() : 0, 0) {}

  std::vector<int8_t> low;
  std::vector<int8_t> high;
};

// Clamps the values of one row to the layout's range, and appends what that removes to `entries`.
template <typename T>
void ExtractOverflow(const MatrixLayout& layout, size_t row, std::span<T> values,
                     std::vector<OverflowEntry>& entries) {
  const auto lower = static_cast<T>(std::max<int>(layout.min_value, std::numeric_limits<T>::min()));
  const auto upper = static_cast<T>(std::min<int>(layout.max_value, std::numeric_limits<T>::max()));
  const bool has_overflow = RunVectorized([=] {
    T minimum = 0;
    T maximum = 0;
    for (const T value : values) {
      minimum = std::min(minimum, value);
      maximum = std::max(maximum, value);
    }
    return minimum < lower || maximum > upper;
  });
  if (!has_overflow) return;
  for (size_t column = 0; column < values.size(); ++column) {
    const T value = values[column];
    if (value >= lower && value <= upper) continue;
    CODEDLM_CHECK(std::abs(int64_t{value}) <= kMaxMatrixMagnitude);
    values[column] = std::clamp(value, lower, upper);
    entries.push_back(
        {static_cast<uint32_t>(row), static_cast<uint32_t>(column), value - values[column]});
  }
}

// `high` is null without a high plane.
template <typename T>
void SplitDigits(std::span<const T> values, int8_t* low, int8_t* high) {
  RunVectorized([=] {
    for (size_t i = 0; i < values.size(); ++i) low[i] = static_cast<int8_t>(values[i]);
    if (high == nullptr) return;
    for (size_t i = 0; i < values.size(); ++i) {
      high[i] = static_cast<int8_t>((values[i] + kHighPlaneScale / 2) >> 8);
    }
  });
}

template <typename T>
void JoinDigits(const int8_t* low, const int8_t* high, std::span<T> values) {
  RunVectorized([=] {
    if (high == nullptr) {
      std::copy_n(low, values.size(), values.data());
      return;
    }
    for (size_t i = 0; i < values.size(); ++i) {
      values[i] = static_cast<T>(low[i] + kHighPlaneScale * high[i]);
    }
  });
}

int8_t* GetDigitRow(std::vector<int8_t>& digits, size_t row) {
  return digits.empty() ? nullptr : digits.data() + row * (digits.size() / kPanelRows);
}

// Returns nothing as soon as more than `max_overflow_count` values overflow.
template <typename T>
std::optional<Bytes> PackWithValueBits(size_t row_count, size_t column_count, int value_bits,
                                       size_t max_overflow_count, const RowReader<T>& read_rows,
                                       const PackingOptions& options) {
  const size_t prefix_size = options.prefix_size;
  const MatrixLayout layout(row_count, column_count, value_bits);
  Bytes bytes;
  bytes.reserve(prefix_size +
                ComputePackedMatrixSize(
                    row_count, column_count, value_bits,
                    row_count * column_count / GetValuesPerOverflow(options.min_value_bits)));
  bytes.resize(prefix_size + layout.overflow_offset);
  uint8_t* const matrix = bytes.data() + prefix_size;
  Buffer<T> values(kPanelRows * column_count);
  PanelDigits digits(layout);
  std::vector<OverflowEntry> entries;

  for (size_t panel = 0; panel < layout.panel_count; ++panel) {
    const size_t first_row = panel * kPanelRows;
    const size_t panel_row_count = std::min(kPanelRows, row_count - first_row);
    read_rows(first_row, panel_row_count, std::span(values).first(panel_row_count * column_count));
    std::ranges::fill(std::span(values).subspan(panel_row_count * column_count), T{0});
    for (size_t row = 0; row < kPanelRows; ++row) {
      const std::span<T> row_values(values.data() + row * column_count, column_count);
      ExtractOverflow(layout, first_row + row, row_values, entries);
      if (entries.size() > max_overflow_count) return std::nullopt;
      SplitDigits<T>(row_values, GetDigitRow(digits.low, row), GetDigitRow(digits.high, row));
    }
    const auto pack_plane = [&](const internal::PlaneLayout& plane, const int8_t* plane_digits) {
      internal::PackPanel(plane_digits, layout.padded_column_count, plane.bits,
                          matrix + plane.offset + panel * plane.panel_size);
    };
    pack_plane(layout.low, digits.low.data());
    if (layout.high.bits > 0) pack_plane(layout.high, digits.high.data());
  }

  const MatrixHeader header = {.row_count = static_cast<uint32_t>(row_count),
                               .column_count = static_cast<uint32_t>(column_count),
                               .value_bits = value_bits,
                               .overflow_count = static_cast<uint32_t>(entries.size())};
  std::memcpy(matrix, &header, sizeof(header));
  AppendBytes(bytes, ViewBytes(entries));
  bytes.resize(RoundUp(bytes.size(), kLineSize), 0);
  return bytes;
}

}  // namespace

Result<PackedMatrixView> PackedMatrixView::Parse(ByteView bytes) {
  CODEDLM_ASSIGN_OR_RETURN(const MatrixHeader header,
                           internal::ParseMatrixHeader(bytes, bytes.size()));
  if (reinterpret_cast<uintptr_t>(bytes.data()) % alignof(OverflowEntry) != 0) {
    return MakePackedMatrixError("address is not a multiple of {}", alignof(OverflowEntry));
  }
  const MatrixLayout layout(header.row_count, header.column_count, header.value_bits);
  PackedMatrixView view;
  view.bytes_ = bytes;
  view.row_count_ = header.row_count;
  view.column_count_ = header.column_count;
  view.value_bits_ = header.value_bits;
  const std::span entries = ViewElements<OverflowEntry>(bytes.subspan(layout.overflow_offset))
                                .first(header.overflow_count);
  CODEDLM_ASSIGN_OR_RETURN(const int64_t max_row_excess, ValidateOverflowEntries(header, entries));
  if (header.overflow_count > 0) {
    view.overflow_index_ =
        std::make_shared<internal::OverflowIndex>(entries, layout.panel_count, header.column_count);
  }
  constexpr int64_t kMaxInputMagnitude = 128;
  view.result_bound_ =
      kMaxInputMagnitude * (int64_t{-layout.min_value} * header.column_count + max_row_excess);
  return view;
}

template <MatrixValue T>
void PackedMatrixView::UnpackRows(size_t first_row, size_t row_count, std::span<T> values) const {
  const size_t end_row = first_row + row_count;
  CODEDLM_CHECK(end_row <= row_count_ && values.size() == row_count * column_count_);
  const MatrixLayout layout(row_count_, column_count_, value_bits_);
  PanelDigits digits(layout);
  for (size_t row = first_row; row < end_row; ++row) {
    const size_t panel_row = row % kPanelRows;
    if (row == first_row || panel_row == 0) {
      const auto unpack_plane = [&](const internal::PlaneLayout& plane, int8_t* plane_digits) {
        internal::UnpackPanel(bytes_.data() + plane.offset + row / kPanelRows * plane.panel_size,
                              layout.padded_column_count, plane.bits, plane_digits);
      };
      unpack_plane(layout.low, digits.low.data());
      if (layout.high.bits > 0) unpack_plane(layout.high, digits.high.data());
    }
    JoinDigits(GetDigitRow(digits.low, panel_row), GetDigitRow(digits.high, panel_row),
               values.subspan((row - first_row) * column_count_, column_count_));
  }
  for (const OverflowEntry& entry : FindOverflowEntries(first_row, row_count)) {
    T& value = values[(entry.row - first_row) * column_count_ + entry.column];
    value = static_cast<T>(value + entry.excess);
  }
}

void PackedMatrixView::MeasureValues() {
  if (value_bits_ != 8) return;
  const MatrixLayout layout(row_count_, column_count_, value_bits_);
  lane_square_sum_ = internal::MeasureLaneSquareSum(layout.low, bytes_, layout.panel_count);
}

ByteView PackedMatrixView::GetBytesFromRow(size_t first_row) const {
  const internal::PlaneLayout plane =
      internal::MatrixLayout(row_count_, column_count_, value_bits_).low;
  return bytes_.subspan(plane.offset + first_row / kPanelRows * plane.panel_size);
}

std::span<const OverflowEntry> PackedMatrixView::FindOverflowEntries(size_t first_row,
                                                                     size_t row_count) const {
  if (overflow_index_ == nullptr) return {};
  const std::span entries = overflow_index_->GetPanelEntries(
      first_row / kPanelRows, DivideRoundingUp(first_row + row_count, kPanelRows));
  const auto find_row = [entries](size_t row) {
    return std::partition_point(entries.begin(), entries.end(),
                                [row](const OverflowEntry& entry) { return entry.row < row; });
  };
  return {find_row(first_row), find_row(first_row + row_count)};
}

template <MatrixValue T>
Bytes PackMatrix(size_t row_count, size_t column_count, const RowReader<T>& read_rows,
                 const PackingOptions& options) {
  CODEDLM_CHECK(options.prefix_size % kLineSize == 0);
  CODEDLM_CHECK(options.min_value_bits == 4 || options.min_value_bits == 5);
  CODEDLM_CHECK(internal::IsSupportedMatrixShape(row_count, column_count));
  // A width that is too narrow usually fails within the first panel, so trying each is cheap.
  std::optional<Bytes> bytes;
  for (const int value_bits : {options.min_value_bits, 8, 12, 16}) {
    const size_t max_overflow_count =
        value_bits == kValueBitChoices.back()
            ? std::numeric_limits<uint32_t>::max()
            : row_count * column_count / GetValuesPerOverflow(options.min_value_bits);
    bytes = PackWithValueBits(row_count, column_count, value_bits, max_overflow_count, read_rows,
                              options);
    if (bytes) break;
  }
  CODEDLM_CHECK(bytes.has_value());
  return *std::move(bytes);
}

template <MatrixValue T>
Bytes PackMatrix(size_t row_count, size_t column_count, std::span<const T> values,
                 const PackingOptions& options) {
  CODEDLM_CHECK(values.size() == row_count * column_count);
  return PackMatrix<T>(
      row_count, column_count,
      [=](size_t first_row, size_t /*row_count*/, std::span<T> rows) {
        std::copy_n(values.data() + first_row * column_count, rows.size(), rows.data());
      },
      options);
}

size_t ComputePackedMatrixSize(size_t row_count, size_t column_count, int value_bits,
                               size_t overflow_count) {
  return MatrixLayout(row_count, column_count, value_bits).overflow_offset +
         RoundUp(overflow_count * sizeof(OverflowEntry), kLineSize);
}

template void PackedMatrixView::UnpackRows(size_t, size_t, std::span<int8_t>) const;
template void PackedMatrixView::UnpackRows(size_t, size_t, std::span<int16_t>) const;
template void PackedMatrixView::UnpackRows(size_t, size_t, std::span<int32_t>) const;
template Bytes PackMatrix(size_t, size_t, const RowReader<int8_t>&, const PackingOptions&);
template Bytes PackMatrix(size_t, size_t, const RowReader<int16_t>&, const PackingOptions&);
template Bytes PackMatrix(size_t, size_t, const RowReader<int32_t>&, const PackingOptions&);
template Bytes PackMatrix(size_t, size_t, std::span<const int8_t>, const PackingOptions&);
template Bytes PackMatrix(size_t, size_t, std::span<const int16_t>, const PackingOptions&);
template Bytes PackMatrix(size_t, size_t, std::span<const int32_t>, const PackingOptions&);

}  // namespace codedlm::kernels
