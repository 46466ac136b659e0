#include "coding/share_piece.h"

#include <cstring>

#include "base/digest.h"
#include "coding/packed_integers.h"
#include "coding/rice_code.h"
#include "kernels/checksum.h"

namespace codedlm::coding {
namespace {

struct PieceHeader {
  uint16_t share_tiles = 0;
  uint16_t digest_tiles = 0;
  uint32_t group = 0;
  uint32_t value_bytes = 0;
};
static_assert(std::has_unique_object_representations_v<PieceHeader> && kMaxTileCount <= 16);

size_t CountDigestBytes(TileMask tiles) { return std::popcount(tiles) * sizeof(ShareDigest); }

// Appends a header, and what `append_content` then appends.
void AppendWithHeader(uint32_t group, TileSelection tiles, Bytes& payload,
                      const auto& append_content) {
  const size_t offset = payload.size();
  payload.resize(offset + sizeof(PieceHeader));
  append_content();
  const PieceHeader header{static_cast<uint16_t>(tiles.shares),
                           static_cast<uint16_t>(tiles.digests), group,
                           static_cast<uint32_t>(payload.size() - offset - sizeof(PieceHeader) -
                                                 CountDigestBytes(tiles.digests))};
  std::memcpy(&payload[offset], &header, sizeof(header));
}

// Returns [tile][vector][value], which is valid until the thread's next call.
template <typename T>
std::span<const T> GatherTiles(const TileLayout& layout, std::span<const T> share, TileMask tiles) {
  thread_local Buffer<T> values;
  values.resize(std::max(values.size(), layout.CountValues(tiles)));
  T* end = values.data();
  ForEachSlot(tiles, [&](uint32_t tile) {
    const kernels::RowRange range = layout.GetRange(tile);
    for (size_t vector = 0; vector < layout.shape.vector_count; ++vector) {
      end = std::copy_n(&share[vector * layout.shape.segment_length + range.first_row],
                        range.row_count, end);
    }
  });
  return {values.data(), end};
}

template <typename T>
void AppendTiles(const TileLayout& layout, uint32_t group, std::span<const T> share,
                 TileSelection tiles, Bytes& payload) {
  if (layout.is_packed) return AppendPackedPiece(PackIntegers(share), tiles, payload);
  AppendWithHeader(group, tiles, payload, [&] {
    ForEachSlot(tiles.digests, [&](uint32_t tile) {
      const Bytes packed = PackIntegers(GatherTiles(layout, share, MakeSlotMask(tile)));
      AppendBytes(payload, ComputeShareDigest(packed));
    });
    AppendRiceCode(GatherTiles(layout, share, tiles.shares), payload);
  });
}

template <typename T>
bool ReadValues(ByteView bytes, std::span<T> values) {
  const Result<DecodedRiceCode> code = DecodeRiceCode(bytes, values);
  return code.IsOk() && code->byte_count == bytes.size();
}

}  // namespace

ShareDigest ComputeShareDigest(ByteView share) {
  ShareDigest digest;
  std::copy_n(ComputeDigest(share).begin(), digest.size(), digest.begin());
  return digest;
}

uint64_t ComputePieceChecksum(const SharePiece& piece) {
  return kernels::ComputeChecksum(piece.values, uint64_t{piece.slot} << 32 | piece.tiles.shares);
}

void AppendPiece(const TileLayout& layout, uint32_t group, std::span<const int32_t> share,
                 TileSelection tiles, Bytes& payload) {
  AppendTiles(layout, group, share, tiles, payload);
}

void AppendPiece(const TileLayout& layout, uint32_t group, std::span<const int64_t> share,
                 TileSelection tiles, Bytes& payload) {
  AppendTiles(layout, group, share, tiles, payload);
}

void AppendPackedPiece(ByteView share, TileSelection tiles, Bytes& payload) {
  AppendWithHeader(0, tiles, payload, [&] {
    if (tiles.digests != 0) AppendBytes(payload, ComputeShareDigest(share));
    if (tiles.shares != 0) AppendBytes(payload, share);
  });
}

std::optional<std::vector<SharePiece>> ParsePieces(uint32_t slot, const SharedBytes& payload) {
  std::vector<SharePiece> pieces;
  for (ByteView bytes = *payload; !bytes.empty();) {
    PieceHeader header;
    if (bytes.size() < sizeof(header) || pieces.size() == kMaxPieceCount) return std::nullopt;
    std::memcpy(&header, bytes.data(), sizeof(header));
    bytes = bytes.subspan(sizeof(header));
    const size_t digest_bytes = CountDigestBytes(header.digest_tiles);
    if (bytes.size() < digest_bytes + header.value_bytes) return std::nullopt;
    pieces.push_back({slot,
                      header.group,
                      {header.share_tiles, header.digest_tiles},
                      bytes.first(digest_bytes),
                      bytes.subspan(digest_bytes, header.value_bytes),
                      payload});
    pieces.back().checksum = ComputePieceChecksum(pieces.back());
    bytes = bytes.subspan(digest_bytes + header.value_bytes);
  }
  return pieces;
}

size_t ComputePieceSizeBound(const TileLayout& layout, TileMask tiles) {
  const size_t value_count = layout.CountValues(tiles);
  return std::max(ComputeRiceSizeBound(value_count, 64), ComputePackedSizeBound(value_count));
}

bool ReadPieceValues(const SharePiece& piece, std::span<int32_t> values) {
  return ReadValues(piece.values, values);
}

bool ReadPieceValues(const SharePiece& piece, std::span<int64_t> values) {
  return ReadValues(piece.values, values);
}

ShareDigest ReadPieceDigest(const SharePiece& piece, uint32_t tile) {
  ShareDigest digest;
  const size_t offset = CountDigestBytes(piece.tiles.digests & (MakeSlotMask(tile) - 1));
  std::ranges::copy(piece.digests.subspan(offset, digest.size()), digest.begin());
  return digest;
}

}  // namespace codedlm::coding
