#include "coding/share_piece.h"

#include <algorithm>

#include "coding/packed_integers.h"
#include "coding/rice_code.h"

namespace codedlm::coding {
namespace {

size_t CountDigestBytes(TileMask tiles) { return std::popcount(tiles) * sizeof(ShareDigest); }

template <typename T>
void AppendTiles(const TileLayout& layout, std::span<const T> share, TileSelection tiles,
                 Bytes& output) {
  const auto get_tile = [&](uint32_t tile) {
    const kernels::RowRange rows = layout.GetRange(tile);
    return share.subspan(rows.first_row, rows.row_count);
  };
  ForEachSlot(tiles.digests, [&](uint32_t tile) {
    AppendBytes(output, ComputeShareDigest(PackIntegers(get_tile(tile))));
  });
  if (tiles.shares == 0) return;
  thread_local Buffer<T> values;
  values.resize(layout.CountValues(tiles.shares));
  T* next = values.data();
  ForEachSlot(tiles.shares,
              [&](uint32_t tile) { next = std::ranges::copy(get_tile(tile), next).out; });
  AppendRiceCode(std::span<const T>(values), output);
}

template <typename T>
bool ReadValues(ByteView bytes, TileSelection tiles, std::span<T> values) {
  if (bytes.size() < CountDigestBytes(tiles.digests)) return false;
  bytes = bytes.subspan(CountDigestBytes(tiles.digests));
  if (values.empty()) return bytes.empty();
  const Result<DecodedRiceCode> code = DecodeRiceCode(bytes, values);
  return code.IsOk() && code->byte_count == bytes.size();
}

}  // namespace

void AppendPiece(const TileLayout& layout, std::span<const int32_t> share, TileSelection tiles,
                 Bytes& output) {
  AppendTiles(layout, share, tiles, output);
}

void AppendPiece(const TileLayout& layout, std::span<const int64_t> share, TileSelection tiles,
                 Bytes& output) {
  AppendTiles(layout, share, tiles, output);
}

// Also covers the packed share of a cache round.
size_t ComputePieceSizeBound(const TileLayout& layout, TileSelection tiles) {
  const size_t value_count = layout.CountValues(tiles.shares);
  return CountDigestBytes(tiles.digests) +
         std::max(ComputeRiceSizeBound(value_count, 64), ComputePackedSizeBound(value_count));
}

bool ReadPieceValues(ByteView bytes, TileSelection tiles, std::span<int32_t> values) {
  return ReadValues(bytes, tiles, values);
}

bool ReadPieceValues(ByteView bytes, TileSelection tiles, std::span<int64_t> values) {
  return ReadValues(bytes, tiles, values);
}

ShareDigest ReadPieceDigest(ByteView bytes, TileSelection tiles, uint32_t tile) {
  ShareDigest digest;
  const size_t offset = CountDigestBytes(tiles.digests & (MakeSlotMask(tile) - 1));
  std::ranges::copy(bytes.subspan(offset, digest.size()), digest.begin());
  return digest;
}

Bytes EncodeInputRows(std::span<const int8_t> input, size_t column_count) {
  Bytes bytes;
  bytes.reserve(input.size() / column_count * ComputeRiceSizeBound(column_count, 8));
  for (; !input.empty(); input = input.subspan(column_count)) {
    AppendRiceCode(input.first(column_count), bytes);
  }
  return bytes;
}

bool DecodeInputRows(ByteView bytes, size_t column_count, std::span<int8_t> input) {
  for (; !input.empty(); input = input.subspan(column_count)) {
    const Result<DecodedRiceCode> code = DecodeRiceCode(bytes, input.first(column_count));
    if (!code.IsOk()) return false;
    bytes = bytes.subspan(code->byte_count);
  }
  return bytes.empty();
}

}  // namespace codedlm::coding
