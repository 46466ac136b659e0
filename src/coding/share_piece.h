#pragma once

#include <cstdint>
#include <span>

#include "base/bytes.h"
#include "coding/share_collector.h"
#include "coding/tile_layout.h"

// The form in which the inputs and shares of weight rounds travel. docs/design/coding.md has the
// bytes.

namespace codedlm::coding {

// What one device has sent for one input row and some tiles: a ShareDigest for each of
// `tiles.digests`, and then the values of all `tiles.shares` as one entropy-coded vector.
struct SharePiece {
  uint32_t slot = 0;
  uint32_t row = 0;
  TileSelection tiles;
  ByteView bytes;               // Untrusted.
  SharedBytes payload;          // Owns `bytes`.
  uint32_t arrival_number = 0;  // Within the round, from 1.
  // Whether the row was accepted without it. It is then only compared with the result.
  bool is_late = false;
};

// Appends the piece of `share`, which has a value for each row of the shard.
void AppendPiece(const TileLayout& layout, std::span<const int32_t> share, TileSelection tiles,
                 Bytes& output);
void AppendPiece(const TileLayout& layout, std::span<const int64_t> share, TileSelection tiles,
                 Bytes& output);

// Returns a size that no correct piece with `tiles` exceeds.
size_t ComputePieceSizeBound(const TileLayout& layout, TileSelection tiles);

// Writes the values of the piece's share tiles, one tile after the other. Returns false if the
// piece is malformed, or if a value does not fit the type.
bool ReadPieceValues(ByteView bytes, TileSelection tiles, std::span<int32_t> values);
bool ReadPieceValues(ByteView bytes, TileSelection tiles, std::span<int64_t> values);
// Requires that ReadPieceValues has accepted the piece, and that `tile` is one of its digest tiles.
ShareDigest ReadPieceDigest(ByteView bytes, TileSelection tiles, uint32_t tile);

// Entropy-codes each row of `input`, int8[row][column_count]. The results concatenate.
Bytes EncodeInputRows(std::span<const int8_t> input, size_t column_count);
// Returns whether `bytes` are exactly the rows of `input`, which it writes.
bool DecodeInputRows(ByteView bytes, size_t column_count, std::span<int8_t> input);

}  // namespace codedlm::coding
