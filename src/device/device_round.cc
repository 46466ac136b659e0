#include "device/device_round.h"

#include <algorithm>

#include "protocol/frames.h"

namespace codedlm::device {
namespace {

// In multiplications, on one thread.
constexpr uint64_t kStepCost = 12'000'000;

// Returns a frame's size, as the link time of all devices' frames together. Each frame costs the
// coordinator CPU time, and a long bulk frame delays the answers' frames behind it.
Duration GetFrameTime(const proto::RoundRequest& request) {
  return std::chrono::milliseconds(request.has_long_frames() ? 24 : 1);
}

}  // namespace

coding::TileSelection GetRequestedTiles(const proto::RoundRequest& request, uint32_t slot) {
  const auto get_mask = [index = static_cast<int>(slot)](const auto& masks) {
    return index < masks.size() ? masks[index] : 0;
  };
  const coding::TileMask shares = get_mask(request.share_tiles());
  return {shares, get_mask(request.digest_tiles()) & ~shares};
}

void AddReplyPiece(proto::RoundReply& reply, uint32_t row, coding::TileSelection tiles,
                   size_t byte_count) {
  proto::RoundReply::Piece& piece = *reply.add_pieces();
  piece.set_row(row);
  piece.set_share_tiles(tiles.shares);
  piece.set_digest_tiles(tiles.digests);
  piece.set_byte_count(byte_count);
}

std::optional<DeviceRound> DeviceRound::Create(ShareService& service,
                                               const proto::RoundRequest& request, uint32_t slot) {
  const coding::TileSelection tiles = GetRequestedTiles(request, slot);
  if (request.lane() >= protocol::kMaxLaneCount) return std::nullopt;
  if (request.has_cache() && tiles.GetTiles() == 1) return DeviceRound(service, request, tiles, 1);

  const proto::WeightRound& work = request.weights();
  const coding::WeightShardView* shard = service.GetShards().FindShard(work.matrix_index());
  if (shard == nullptr || !protocol::IsValidRowCount(work.row_count())) return std::nullopt;
  const kernels::PackedMatrixView& matrix = shard->GetMatrix();
  const coding::TileLayout layout{static_cast<uint32_t>(matrix.GetRowCount()), work.tile_length()};
  if (!layout.IsValid() || (tiles.GetTiles() & ~layout.GetAllTiles()) != 0) return std::nullopt;
  DeviceRound round(service, request, tiles, work.row_count());
  round.weights_.emplace(matrix, layout, work.row_count());
  round.tile_cost_ = uint64_t{layout.tile_length} * matrix.GetColumnCount() *
                     std::max<uint64_t>(work.row_count(), kernels::kMemoryBoundInputCount);
  round.memory_bytes_ =
      work.row_count() * (2 * matrix.GetColumnCount() + sizeof(int32_t) * matrix.GetRowCount());
  return round;
}

DeviceRound::DeviceRound(ShareService& service, const proto::RoundRequest& request,
                         coding::TileSelection tiles, uint32_t row_count)
    : service_(&service),
      request_(request),
      tiles_(tiles),
      unsent_tiles_(row_count, tiles.GetTiles()) {}

DeviceRound::State DeviceRound::GetState() const {
  if (weights_ ? !weights_->HasAllInput() : cache_input_ == nullptr) return State::kReceivingInput;
  if (computed_tiles_ != tiles_.GetTiles()) return State::kComputing;
  return sent_cell_count_ < GetCellCount() ? State::kSending : State::kDone;
}

bool DeviceRound::AddInput(const proto::RoundRequest& frame, const SharedBytes& payload) {
  if (weights_) {
    return frame.first_input_row() == weights_->GetInputRowCount() &&
           weights_->AddInputRows(*payload, frame.input_row_count());
  }
  cache_input_ = payload;
  memory_bytes_ = payload->size();
  return true;
}

std::optional<Duration> DeviceRound::ComputeStep(ThreadPool* pool) {
  if (!weights_) {
    cache_share_ = service_->ComputeCacheShare(request_.cache(), *cache_input_);
    if (cache_share_ == nullptr) return std::nullopt;
    computed_tiles_ = tiles_.GetTiles();
    return GetLinkTime(1);
  }
  const uint64_t max_cost = kStepCost * (pool == nullptr ? 1 : pool->GetThreadCount());
  coding::TileMask step_tiles = 0;
  coding::ForEachSlot(tiles_.GetTiles() & ~computed_tiles_, [&](uint32_t tile) {
    if (step_tiles == 0 || (std::popcount(step_tiles) + 1) * tile_cost_ <= max_cost) {
      step_tiles |= coding::MakeSlotMask(tile);
    }
  });
  weights_->ComputeTiles(step_tiles, pool);
  computed_tiles_ |= step_tiles;
  return GetLinkTime(unsent_tiles_.size() * std::popcount(step_tiles));
}

bool DeviceRound::HasFrame() const {
  const uint32_t computed_count = unsent_tiles_.size() * std::popcount(computed_tiles_);
  return GetState() == State::kSending ||
         (GetLinkTime(computed_count - sent_cell_count_) >= GetFrameTime(request_) / 4 &&
          4 * computed_count <= 3 * GetCellCount());
}

DeviceRound::Reply DeviceRound::TakeFrame() {
  proto::DeviceMessage message;
  proto::RoundReply& reply = *message.mutable_reply();
  reply.set_round_id(request_.round_id());
  const bool is_partial = GetState() == State::kComputing;
  Bytes payload;
  uint32_t cell_count = 0;
  for (uint32_t row = 0; row < unsent_tiles_.size(); ++row) {
    const bool is_full =
        (is_partial || request_.is_bulk()) && GetLinkTime(cell_count) >= GetFrameTime(request_);
    const bool is_end =
        !is_partial && cell_count > 0 && std::ranges::count(request_.frame_end_rows(), row) > 0;
    if (is_full || is_end) break;
    const coding::TileMask tiles = unsent_tiles_[row] & computed_tiles_;
    if (tiles == 0) continue;
    unsent_tiles_[row] &= ~tiles;
    cell_count += std::popcount(tiles);
    const coding::TileSelection selection{tiles_.shares & tiles, tiles_.digests & tiles};
    const size_t offset = payload.size();
    if (weights_) {
      weights_->AppendPiece(row, selection, payload);
    } else if (selection.digests != 0) {
      AppendBytes(payload, coding::ComputeShareDigest(*cache_share_));
    } else {
      AppendBytes(payload, *cache_share_);
    }
    AddReplyPiece(reply, row, selection, payload.size() - offset);
  }
  sent_cell_count_ += cell_count;
  return {protocol::MakeFrame(message, MakeSharedBytes(std::move(payload))),
          GetLinkTime(cell_count)};
}

Duration DeviceRound::GetLinkTime(uint32_t cell_count) const {
  return Duration(std::chrono::microseconds(request_.reply_microseconds())) * cell_count /
         GetCellCount();
}

}  // namespace codedlm::device
