#include "testing/faulty_device/lying_transport.h"

#include <algorithm>
#include <bit>
#include <cstdlib>
#include <utility>

#include "device/round_format.h"
#include "protocol/frames.h"
#include "testing/faulty_device/alternative_codeword.h"

namespace codedlm::testing {
namespace {

// A round can be requested again, so only the oldest entries are dropped.
constexpr size_t kMaxPendingLieCount = 4096;
constexpr size_t kMaxPreviousShareCount = 16;
// The range of a share that is sent without computing the correct one; typical of 4-bit weights.
constexpr int64_t kTypicalMagnitude = 1 << 14;

bool IsInScope(LieScope scope, const model::ModelConfig& config,
               const proto::RoundRequest& request) {
  const bool is_rebuild = request.is_background() && request.has_cache() &&
                          request.cache().operation() == proto::CacheRound::FETCH;
  switch (scope) {
    case LieScope::kAll:
      return true;
    case LieScope::kPrefill:
      return request.has_prefill_rows();
    case LieScope::kDecode:
      return request.has_decode_rows();
    case LieScope::kAttention:
      return request.has_cache() && !is_rebuild;
    case LieScope::kOutputProjection:
      return request.has_weights() && (config.GetMatrixKind(request.weights().matrix_index()) ==
                                           model::MatrixKind::kAttentionOutput ||
                                       config.GetMatrixKind(request.weights().matrix_index()) ==
                                           model::MatrixKind::kLanguageModelHead);
    case LieScope::kRebuild:
      return is_rebuild;
  }
  return false;
}

bool IsLastFrame(const device::ServiceSpec& spec, const proto::RoundRequest& request) {
  return !request.has_weights() ||
         request.first_input_part() + request.input_part_count() >=
             device::GetInputLayout(spec, request.weights()).GetPartCount();
}

// The same on every device that receives the round, whatever its tiles there.
uint64_t HashRound(uint64_t seed, const proto::RoundRequest& request) {
  return DigestHash()(Hasher()
                          .AddInteger(seed)
                          .AddText(request.weights().SerializeAsString())
                          .AddText(request.cache().SerializeAsString())
                          .AddInteger(request.round_id())
                          .FinishDigest());
}

int64_t FindMaxMagnitude(std::span<const int64_t> values) {
  int64_t magnitude = 1;
  for (const int64_t value : values) magnitude = std::max(magnitude, std::abs(value));
  return magnitude;
}

// Swaps two rows of a batch, or two values of a single row.
void SwapRows(size_t row_size, SplitMix64& random, std::span<int64_t> values) {
  if (values.size() < 2 * row_size) row_size = 1;
  const size_t row_count = values.size() / row_size;
  if (row_count < 2) return;
  const size_t first = random.DrawBelow(row_count);
  const size_t second = (first + 1 + random.DrawBelow(row_count - 1)) % row_count;
  std::swap_ranges(&values[first * row_size], &values[first * row_size] + row_size,
                   &values[second * row_size]);
}

void MalformPayload(SplitMix64& random, Bytes& payload) {
  constexpr size_t kPieceHeaderBytes = 12;
  switch (random.DrawBelow(3)) {
    case 0:
      payload.pop_back();
      break;
    case 1:
      payload.push_back(0);
      break;
    default:
      std::fill(payload.begin() + kPieceHeaderBytes, payload.end(), 0xff);
  }
}

}  // namespace

void LyingTransport::SetConfig(const LieConfig& config) {
  config_ = config;
  has_lie_config_ = has_lie_config_ || config.mode != LieMode::kNone;
  random_ = SplitMix64(SplitMix64::ComputeOutput(config.seed, slot_));
}

void LyingTransport::SendFrame(uint32_t peer_index, Frame frame) {
  Connection& connection = connections_[peer_index];
  proto::DeviceMessage message;
  if (!connection.lies.empty() && message.ParseFromString(frame.header) && message.has_reply()) {
    const auto lie = connection.lies.find(message.reply().round_id());
    if (lie != connection.lies.end() && !frame.payload->empty()) {
      std::vector<PieceValues> pieces = lie->second.format.DecodeReply(frame.payload).value();
      // Digests answer a request from before the lie.
      if (std::ranges::none_of(pieces, [](const auto& own) { return own.piece.tiles.digests; }))
        return SendLie(peer_index, lie->first, lie->second, std::move(pieces));
    }
  }
  TransportDecorator::SendFrame(peer_index, std::move(frame));
}

void LyingTransport::OnFrame(uint32_t peer_index, Frame frame) {
  std::optional<device::ServiceSpec>& spec = connections_[peer_index].spec;
  proto::CoordinatorMessage message;
  if ((!spec || has_lie_config_) && message.ParseFromString(frame.header)) {
    if (message.has_hello()) {
      const Result<device::ServiceSpec> parsed = device::ParseStationHello(message.hello(), slot_);
      if (parsed.IsOk()) spec = *parsed;
    } else if (message.has_round() && spec) {
      PlanLie(peer_index, *message.mutable_round());
      frame.header = message.SerializeAsString();
    }
  }
  TransportDecorator::OnFrame(peer_index, std::move(frame));
}

void LyingTransport::OnDisconnected(uint32_t peer_index) {
  connections_.erase(peer_index);
  TransportDecorator::OnDisconnected(peer_index);
}

void LyingTransport::PlanLie(uint32_t peer_index, proto::RoundRequest& request) {
  Connection& connection = connections_[peer_index];
  const coding::TileSelection tiles = device::GetRequestedTiles(request, slot_);
  const std::optional<ReplyFormat> format = ReplyFormat::Create(*connection.spec, request);
  if (tiles.GetTiles() == 0 || !format) return;
  if (request.first_input_part() == 0 && !connection.lies.contains(request.round_id())) {
    if (config_.mode == LieMode::kNone ||
        !IsInScope(config_.scope, connection.spec->config, request)) {
      return;
    }
    SplitMix64 random(config_.mode == LieMode::kAlternativeCodeword
                          ? HashRound(config_.seed, request)
                          : random_.DrawBits());
    if (random.DrawFraction() >= config_.probability) return;
    if (connection.lies.size() == kMaxPendingLieCount)
      connection.lies.erase(connection.lies.begin());
    connection.lies[request.round_id()] = {config_.mode, *format, random.DrawBits(),
                                           std::vector(format->groups.size(), tiles.digests)};
  }
  const auto entry = connection.lies.find(request.round_id());
  if (entry == connection.lies.end()) return;
  Lie& lie = entry->second;

  const bool needs_no_share = config_.respond_first && (lie.mode == LieMode::kRandomInRange ||
                                                        lie.mode == LieMode::kMalformedMessage);
  request.clear_digest_tiles();
  request.mutable_share_tiles()->Resize(coding::kMaxDeviceCount, 0);
  request.set_share_tiles(static_cast<int>(slot_), needs_no_share ? 0 : tiles.GetTiles());
  if (!needs_no_share || !IsLastFrame(*connection.spec, request)) return;
  std::vector<PieceValues> pieces;
  for (uint32_t index = 0; index < format->groups.size(); ++index) {
    const size_t value_count = format->groups[index].layout.shape.GetShareValueCount();
    pieces.push_back({{.group = index, .tiles = {tiles.GetTiles()}},
                      Buffer<int64_t>(value_count, kTypicalMagnitude)});
  }
  SendLie(peer_index, request.round_id(), lie, std::move(pieces));
}

void LyingTransport::SendLie(uint32_t peer_index, uint64_t round_id, Lie& lie,
                             std::vector<PieceValues> pieces) {
  if (AlterPieces(lie, connections_[peer_index].spec->code, pieces)) ++wrong_share_count_;
  SplitMix64 random(lie.seed);
  if (lie.mode == LieMode::kMalformedMessage && random.DrawBelow(4) == 0) {
    return TransportDecorator::SendFrame(peer_index, {"\xff\xff\xff"});  // An unterminated varint.
  }
  proto::DeviceMessage message;
  message.mutable_reply()->set_round_id(round_id);
  Bytes payload;
  for (auto& [piece, values] : pieces) {
    coding::TileSelection& tiles = piece.tiles;
    tiles.digests = tiles.shares & lie.digest_tiles[piece.group];
    tiles.shares &= lie.mode == LieMode::kWithholdShare ? 0 : ~tiles.digests;
    lie.digest_tiles[piece.group] &= ~tiles.digests;
    if (tiles.GetTiles() == 0) continue;
    const coding::TileLayout& layout = lie.format.groups[piece.group].layout;
    if (lie.mode == LieMode::kWrongDigest && tiles.digests != 0)
      ++values[layout.GetRange(std::countr_zero(tiles.digests)).first_row];
    coding::AppendPiece(layout, piece.group, values, tiles, payload);
  }
  if (payload.empty()) return;
  if (lie.mode == LieMode::kMalformedMessage) MalformPayload(random, payload);
  TransportDecorator::SendFrame(peer_index,
                                protocol::MakeFrame(message, MakeSharedBytes(std::move(payload))));
}

bool LyingTransport::AlterPieces(const Lie& lie, const coding::Code& code,
                                 std::span<PieceValues> pieces) {
  // Colluders have different tiles and frames, so each alters the same value of every tile.
  SplitMix64 random(lie.seed);
  const uint64_t colluded_group = random.DrawBelow(lie.format.groups.size());
  const uint64_t colluded_vector = random.DrawBits();
  const uint64_t colluded_index = random.DrawBits();
  const coding::RoundShape& shape = lie.format.groups[colluded_group].layout.shape;
  const int64_t colluded_error =
      lie.mode == LieMode::kAlternativeCodeword
          ? ComputeAlternativeCodeword(code, shape.rotation, config_.colluders,
                                       random.DrawBits())[slot_]
          : 0;

  std::vector<std::span<int64_t>> cells;
  Buffer<int64_t> values;
  bool is_altered = false;
  for (PieceValues& decoded : pieces) {
    const coding::TileLayout& layout = lie.format.groups[decoded.piece.group].layout;
    for (size_t vector = 0; vector < layout.shape.vector_count; ++vector) {
      coding::ForEachSlot(decoded.piece.tiles.shares, [&](uint32_t tile) {
        const std::span cell = cells.emplace_back(decoded.GetCell(layout, vector, tile));
        if (decoded.piece.group == colluded_group &&
            vector == colluded_vector % shape.vector_count && colluded_error != 0) {
          cell[colluded_index % cell.size()] += colluded_error;
          is_altered = true;
        }
        values.insert(values.end(), cell.begin(), cell.end());
      });
    }
  }

  AlterValues(lie, shape.segment_length, values);
  std::span<const int64_t> altered = values;
  for (const std::span<int64_t> cell : cells) {
    is_altered |= !std::ranges::equal(cell, altered.first(cell.size()));
    std::ranges::copy(altered.first(cell.size()), cell.begin());
    altered = altered.subspan(cell.size());
  }
  return is_altered;
}

void LyingTransport::AlterValues(const Lie& lie, size_t row_size, std::span<int64_t> values) {
  SplitMix64 random(lie.seed);
  const size_t index = random.DrawBelow(values.size());
  switch (lie.mode) {
    case LieMode::kRandomInRange: {
      const int64_t magnitude = FindMaxMagnitude(values);
      for (int64_t& value : values) {
        value = static_cast<int64_t>(random.DrawBelow(2 * magnitude + 1)) - magnitude;
      }
      break;
    }
    case LieMode::kOffByOne:
      values[index] += random.DrawBelow(2) == 0 ? 1 : -1;
      break;
    case LieMode::kHighBitFlip: {
      // From the share's highest used bit up to bits that int32 and the decoder's modulus lack.
      const int used_bits = std::bit_width(static_cast<uint64_t>(FindMaxMagnitude(values)));
      values[index] ^= int64_t{1} << (used_bits - 1 + random.DrawBelow(63 - used_bits));
      break;
    }
    case LieMode::kZeroSum:
      ++values[index];
      if (values.size() > 1)
        --values[(index + 1 + random.DrawBelow(values.size() - 1)) % values.size()];
      break;
    case LieMode::kReplayPrevious: {
      if (previous_shares_.size() > kMaxPreviousShareCount) previous_shares_.clear();
      // Without a previous share of this size, the replayed share is all zeros.
      Buffer<int64_t>& previous = previous_shares_[values.size()];
      previous.resize(values.size(), 0);
      std::swap_ranges(values.begin(), values.end(), previous.begin());
      break;
    }
    case LieMode::kSwapRows:
      SwapRows(row_size, random, values);
      break;
    case LieMode::kAlternativeCodeword:
    case LieMode::kNone:
    case LieMode::kMalformedMessage:
    case LieMode::kWithholdShare:
    case LieMode::kWrongDigest:
      break;
  }
}

}  // namespace codedlm::testing
