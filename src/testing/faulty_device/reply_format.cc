#include "testing/faulty_device/reply_format.h"

#include <algorithm>

#include "coding/packed_integers.h"
#include "device/share_service.h"
#include "protocol/frames.h"

namespace codedlm::testing {

std::optional<ReplyFormat> ReplyFormat::Create(const device::ServiceSpec& spec,
                                               const proto::RoundRequest& request) {
  if (request.has_weights()) {
    ReplyFormat format{device::ListInputGroups(spec, request.weights())};
    return format.groups.empty() ? std::nullopt : std::optional(format);
  }

  const proto::CacheRound& cache = request.cache();
  const std::optional<coding::CacheOperation> operation =
      device::ConvertCacheOperation(cache.operation());
  if (!request.has_cache() || !operation || cache.layer() >= spec.config.layer_count ||
      cache.row_count() > protocol::kMaxRoundInputRows) {
    return std::nullopt;
  }
  const coding::TileLayout layout =
      coding::CacheCodec(spec.code, spec.config)
          .GetReplyLayout(*operation, cache.layer(), cache.row_count(),
                          cache.block_names().size() / sizeof(Digest));
  if (layout.shape.GetShareValueCount() == 0) return std::nullopt;
  return ReplyFormat{{{0, layout}}};
}

std::optional<std::vector<PieceValues>> ReplyFormat::DecodeReply(const SharedBytes& payload) const {
  const auto pieces = coding::ParsePieces(0, payload);
  if (!pieces) return std::nullopt;
  std::vector<PieceValues> decoded_pieces;
  for (const coding::SharePiece& piece : *pieces) {
    if (piece.group >= groups.size()) return std::nullopt;
    const coding::TileLayout& layout = groups[piece.group].layout;
    if ((piece.tiles.GetTiles() & ~layout.GetAllTiles()) != 0) return std::nullopt;
    Buffer<int64_t> values(layout.CountValues(piece.tiles.shares));
    if (layout.is_packed) {
      Result<Buffer<int64_t>> unpacked = coding::UnpackIntegers(piece.values, values.size());
      if (!unpacked.IsOk()) return std::nullopt;
      values = std::move(*unpacked);
    } else if (!coding::ReadPieceValues(piece, values)) {
      return std::nullopt;
    }
    PieceValues& decoded = decoded_pieces.emplace_back(
        PieceValues{piece, Buffer<int64_t>(layout.shape.GetShareValueCount(), 0)});
    const int64_t* next = values.data();
    coding::ForEachSlot(piece.tiles.shares, [&](uint32_t tile) {
      for (size_t vector = 0; vector < layout.shape.vector_count; ++vector) {
        const std::span cell = decoded.GetCell(layout, vector, tile);
        next = std::ranges::copy_n(next, std::ssize(cell), cell.begin()).in;
      }
    });
  }
  return decoded_pieces;
}

}  // namespace codedlm::testing
