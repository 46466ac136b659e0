#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/bytes.h"
#include "coding/input_layout.h"
#include "coding/tile_layout.h"

// The form in which inputs and shares travel. docs/design/coding.md has the bytes.
namespace codedlm::coding {

// The first half of the SHA-256 of one packed tile of a share. A device can send it in place of the
// tile.
using ShareDigest = std::array<uint8_t, 16>;
ShareDigest ComputeShareDigest(ByteView share);

// The most pieces in one reply: one for each row of the largest round.
inline constexpr size_t kMaxPieceCount = 128;

// What one device has sent for one group of input rows and some tiles.
struct SharePiece {
  uint32_t slot = 0;
  uint32_t group = 0;
  TileSelection tiles;
  ByteView digests;       // One ShareDigest for each of `tiles.digests`.
  ByteView values;        // Untrusted. [tile][vector][value] for `tiles.shares`, as one code.
  SharedBytes payload;    // Owns both.
  uint64_t checksum = 0;  // ComputePieceChecksum at its arrival.
};

// Covers the slot, the share tiles and the values, which are what evidence takes from a piece.
uint64_t ComputePieceChecksum(const SharePiece& piece);

// Appends a piece to the payload of a reply. `share` is [vector][segment_length].
void AppendPiece(const TileLayout& layout, uint32_t group, std::span<const int32_t> share,
                 TileSelection tiles, Bytes& payload);
void AppendPiece(const TileLayout& layout, uint32_t group, std::span<const int64_t> share,
                 TileSelection tiles, Bytes& payload);
// The same for the one tile of a cache round, whose `share` is packed already.
void AppendPackedPiece(ByteView share, TileSelection tiles, Bytes& payload);

// Splits the untrusted payload of a reply, or returns nullopt. It does not decode the values.
std::optional<std::vector<SharePiece>> ParsePieces(uint32_t slot, const SharedBytes& payload);

// Returns a size that the `values` of no correct piece with the share tiles `tiles` exceed.
size_t ComputePieceSizeBound(const TileLayout& layout, TileMask tiles);

// Decodes the Rice-coded values of a piece. Returns false if they are malformed, or if one does not
// fit the type.
bool ReadPieceValues(const SharePiece& piece, std::span<int32_t> values);
bool ReadPieceValues(const SharePiece& piece, std::span<int64_t> values);

// `tile` is one of the piece's digest tiles.
ShareDigest ReadPieceDigest(const SharePiece& piece, uint32_t tile);

}  // namespace codedlm::coding
