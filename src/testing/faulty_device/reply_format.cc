#include "testing/faulty_device/reply_format.h"

#include <algorithm>

#include "coding/packed_integers.h"
#include "device/share_service.h"
#include "protocol/frames.h"

namespace codedlm::testing {

std::optional<ReplyFormat> ReplyFormat::Create(const device::ServiceSpec& spec,
                                               const proto::RoundRequest& request) {
  const proto::WeightRound& weights = request.weights();
  if (protocol::IsValidRowCount(weights.row_count()) &&
      weights.matrix_index() < spec.config.GetMatrixCount()) {
    const coding::RoundShape shape = coding::GetWeightRoundShape(
        spec.code, spec.config, weights.matrix_index(), weights.row_count());
    const coding::TileLayout layout{shape.segment_length, weights.tile_length()};
    if (!layout.IsValid()) return std::nullopt;
    return ReplyFormat{false, layout, shape.vector_count, shape.rotation, shape.segment_length};
  }
  const proto::CacheRound& cache = request.cache();
  const std::optional<coding::CacheOperation> operation =
      device::ConvertCacheOperation(cache.operation());
  if (!request.has_cache() || !operation || cache.layer() >= spec.config.layer_count ||
      cache.row_count() > protocol::kMaxRoundInputRows) {
    return std::nullopt;
  }
  const coding::RoundShape shape = coding::CacheCodec(spec.code, spec.config)
                                       .GetRoundShape(*operation, cache.layer(), cache.row_count(),
                                                      cache.block_names().size() / sizeof(Digest));
  const auto value_count = static_cast<uint32_t>(shape.GetShareValueCount());
  if (value_count == 0) return std::nullopt;
  return ReplyFormat{true, {value_count, value_count}, 1, shape.rotation, shape.segment_length};
}

std::optional<std::vector<PieceValues>> ReplyFormat::DecodeReply(const proto::RoundReply& reply,
                                                                 ByteView payload) const {
  std::vector<PieceValues> pieces;
  for (const proto::RoundReply::Piece& header : reply.pieces()) {
    const coding::TileSelection tiles{header.share_tiles(), header.digest_tiles()};
    if (header.byte_count() > payload.size() || header.row() >= row_count ||
        (tiles.GetTiles() & ~layout.GetAllTiles()) != 0) {
      return std::nullopt;
    }
    PieceValues& piece = pieces.emplace_back(PieceValues{header.row(), tiles,
                                                         Buffer<int64_t>(layout.segment_length, 0),
                                                         payload.first(header.byte_count())});
    payload = payload.subspan(header.byte_count());
    if (is_cache_round && tiles.shares != 0) {
      Result<Buffer<int64_t>> values = coding::UnpackIntegers(piece.bytes, layout.segment_length);
      if (!values.IsOk()) return std::nullopt;
      piece.values = std::move(*values);
      continue;
    }
    Buffer<int64_t> values(layout.CountValues(tiles.shares));
    if (!coding::ReadPieceValues(piece.bytes, tiles, values)) return std::nullopt;
    const int64_t* next = values.data();
    coding::ForEachSlot(tiles.shares, [&](uint32_t tile) {
      const kernels::RowRange rows = layout.GetRange(tile);
      next = std::ranges::copy_n(next, rows.row_count, &piece.values[rows.first_row]).in;
    });
  }
  return pieces;
}

Bytes ReplyFormat::EncodePiece(const PieceValues& piece) const {
  if (is_cache_round && piece.tiles.shares != 0) return coding::PackIntegers(piece.values);
  Bytes bytes;
  coding::AppendPiece(layout, piece.values, piece.tiles, bytes);
  return bytes;
}

}  // namespace codedlm::testing
