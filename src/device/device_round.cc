#include "device/device_round.h"

#include <algorithm>

namespace codedlm::device {
namespace {

// A reply has an eighth of its round's values, within these limits. A lone row leaves its owner
// time for more replies, and its last one then ends sooner.
constexpr size_t kMinReplyValueCountPerRow = 700;
constexpr size_t kMinReplyValueCount = 3000;
constexpr size_t kMaxReplyValueCount = 6000;
// About what a core reads between two rounds of one answer.
constexpr size_t kMaxPredictedBytes = 4 << 20;
// No lane waits for digests, so they are computed after the shares of rounds that start this soon.
constexpr Duration kDigestDelay = std::chrono::milliseconds(3);

}  // namespace

std::optional<DeviceRound> DeviceRound::Create(ShareService& service,
                                               const proto::RoundRequest& request, uint32_t slot) {
  const coding::TileSelection tiles = GetRequestedTiles(request, slot);
  if (request.has_cache() && tiles.GetTiles() == 1) {
    // A cache round is computed and sent whole, so its size does not matter here.
    return DeviceRound(service, request, tiles, {{0, coding::MakeCacheRoundLayout({1, 1})}});
  }

  const proto::WeightRound& work = request.weights();
  const coding::WeightShardView* shard = service.GetShards().FindShard(work.matrix_index());
  std::vector<InputGroup> groups = ListInputGroups(service.GetSpec(), work);
  if (shard == nullptr || groups.empty() ||
      (tiles.GetTiles() & ~groups[0].layout.GetAllTiles()) != 0) {
    return std::nullopt;
  }
  const kernels::PackedMatrixView& matrix = shard->GetMatrix();
  DeviceRound round(service, request, tiles, std::move(groups));
  round.weights_.emplace(matrix, GetInputLayout(service.GetSpec(), work), round.groups_[0].layout,
                         tiles);
  round.memory_bytes_ =
      work.row_count() * (2 * matrix.GetColumnCount() + sizeof(int32_t) * matrix.GetRowCount());
  return round;
}

DeviceRound::DeviceRound(ShareService& service, const proto::RoundRequest& request,
                         coding::TileSelection tiles, std::vector<InputGroup> groups)
    : service_(&service),
      request_(request),
      tiles_(tiles),
      groups_(std::move(groups)),
      unsent_tiles_(groups_.size(), tiles.GetTiles()),
      min_reply_value_count_(std::clamp<size_t>(
          CountValues(tiles.shares) / 8,
          std::min(kMinReplyValueCount,
                   kMinReplyValueCountPerRow * std::max(request.weights().row_count(), 1U)),
          kMaxReplyValueCount)) {}

DeviceRound::State DeviceRound::GetState() const {
  if (weights_ ? !weights_->HasAllInput() : cache_input_ == nullptr) return State::kReceivingInput;
  if (GetComputedTiles() != tiles_.GetTiles()) return State::kComputing;
  return unsent_tiles_.back() != 0 ? State::kSending : State::kDone;
}

ByteView DeviceRound::PredictNextWeights() const {
  const coding::WeightShardView* shard =
      service_->GetShards().FindShard(request_.weights().matrix_index() + 1);
  if (!weights_ || request_.is_bulk() || shard == nullptr || !weights_->HasAllInput()) return {};
  const ByteView weights = shard->GetMatrix().GetBytesFromRow(0);
  return weights.first(std::min(weights.size(), kMaxPredictedBytes));
}

bool DeviceRound::IsParityRound(uint32_t slot) const {
  const coding::Code& code = service_->GetSpec().code;
  return code.IsParityRole(code.GetRole(slot, groups_[0].layout.shape.rotation));
}

double DeviceRound::GetRoleCost(uint32_t slot) const {
  return IsParityRound(slot) && request_.parity_cost() > 1 ? request_.parity_cost() : 1;
}

bool DeviceRound::AddInput(const proto::RoundRequest& frame, const SharedBytes& payload) {
  if (weights_)
    return weights_->AddInput(*payload, frame.first_input_part(), frame.input_part_count());
  cache_input_ = payload;
  memory_bytes_ = payload->size();
  return true;
}

bool DeviceRound::HasComputedShares() const {
  return weights_ && (tiles_.shares & ~GetComputedTiles()) == 0;
}

Duration DeviceRound::GetStepDelay() const {
  if (HasComputedShares())
    return std::chrono::microseconds(request_.reply_microseconds()) + kDigestDelay;
  // Shares are due early, so that whole groups exist while the link still has much to carry.
  return GetLinkTime(CountValues(GetComputedTiles())) / 4;
}

bool DeviceRound::ComputeCacheShare() {
  cache_share_ = service_->ComputeCacheShare(request_.cache(), *cache_input_);
  return cache_share_ != nullptr;
}

coding::TileMask DeviceRound::GetComputedTiles() const {
  if (weights_) return weights_->GetComputedTiles();
  return cache_share_ != nullptr ? tiles_.GetTiles() : 0;
}

coding::TileMask DeviceRound::GetSendableTiles() const {
  const coding::TileMask tiles = GetComputedTiles();
  return tiles == tiles_.GetTiles() ? tiles : tiles & tiles_.shares;
}

bool DeviceRound::HasReply() const {
  const coding::TileMask tiles = GetSendableTiles();
  if ((tiles_.shares & ~tiles) == 0) return (unsent_tiles_.back() & tiles) != 0;
  return CountValues(tiles) >= sent_value_count_ + min_reply_value_count_;
}

DeviceRound::Reply DeviceRound::TakeReply() {
  Bytes payload;
  payload.reserve(4 * min_reply_value_count_);
  const coding::TileMask tiles = GetSendableTiles();
  const size_t remaining_count = CountValues(tiles_.shares) - sent_value_count_;
  // The last reply of a round is not much shorter than the others.
  const size_t max_count =
      (tiles_.shares & ~tiles) == 0 && 2 * remaining_count < 3 * min_reply_value_count_
          ? SIZE_MAX
          : min_reply_value_count_;
  size_t value_count = 0;
  size_t piece_count = 0;
  const auto append_groups = [&](coding::TileMask piece_tiles) {
    for (uint32_t index = 0; index < groups_.size(); ++index) {
      if (value_count >= max_count || piece_count == coding::kMaxPieceCount) return;
      if ((unsent_tiles_[index] & piece_tiles) == 0) continue;
      value_count += AppendPiece(index, piece_tiles, payload);
      ++piece_count;
    }
  };
  if (request_.weights().is_streamed()) {
    coding::ForEachSlot(tiles & tiles_.shares,
                        [&](uint32_t tile) { append_groups(coding::MakeSlotMask(tile)); });
  }
  append_groups(tiles);
  sent_value_count_ += value_count;
  return {std::move(payload), GetLinkTime(value_count)};
}

size_t DeviceRound::AppendPiece(uint32_t group_index, coding::TileMask tiles, Bytes& payload) {
  tiles &= unsent_tiles_[group_index];
  unsent_tiles_[group_index] &= ~tiles;
  const InputGroup& group = groups_[group_index];
  const coding::TileSelection selection{tiles_.shares & tiles, tiles_.digests & tiles};
  if (weights_) {
    weights_->AppendPiece(group.layout, group_index, group.first_row, selection, payload);
  } else {
    service_->AppendCachePiece(request_.cache(), *cache_share_, selection, payload);
  }
  return group.layout.CountValues(selection.shares);
}

size_t DeviceRound::CountValues(coding::TileMask tiles) const {
  const InputGroup& last = groups_.back();
  const size_t vector_count = last.layout.shape.vector_count;
  return last.layout.CountValues(tiles) / vector_count * (last.first_row + vector_count);
}

Duration DeviceRound::GetLinkTime(size_t value_count) const {
  return Duration(std::chrono::microseconds(request_.reply_microseconds())) * value_count /
         std::max<size_t>(CountValues(tiles_.shares), 1);
}

}  // namespace codedlm::device
