#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "coding/share_piece.h"
#include "device/service_spec.h"
#include "protocol/device.pb.h"

namespace codedlm::testing {

// One piece of a reply, decoded.
struct PieceValues {
  uint32_t row = 0;
  coding::TileSelection tiles;
  Buffer<int64_t> values;  // The row's whole share; zeros outside tiles.shares.
  ByteView bytes;          // As received.
};

// How the replies to one request are encoded, for test code that reads or alters them.
struct ReplyFormat {
  // Returns nullopt for a request that no device answers with a share.
  static std::optional<ReplyFormat> Create(const device::ServiceSpec& spec,
                                           const proto::RoundRequest& request);

  // Returns nullopt for a malformed reply.
  std::optional<std::vector<PieceValues>> DecodeReply(const proto::RoundReply& reply,
                                                      ByteView payload) const;
  Bytes EncodePiece(const PieceValues& piece) const;

  bool is_cache_round = false;
  coding::TileLayout layout;
  uint32_t row_count = 0;
  uint32_t rotation = 0;
  uint32_t vector_length = 0;  // RoundShape::segment_length.
};

}  // namespace codedlm::testing
