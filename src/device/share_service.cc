#include "device/share_service.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "coding/packed_group.h"
#include "coding/share_piece.h"
#include "protocol/frames.h"

namespace codedlm::device {

std::optional<coding::CacheOperation> ConvertCacheOperation(
    proto::CacheRound::Operation operation) {
  switch (operation) {
    case proto::CacheRound::SCORES:
      return coding::CacheOperation::kScores;
    case proto::CacheRound::VALUES:
      return coding::CacheOperation::kValues;
    case proto::CacheRound::FETCH:
      return coding::CacheOperation::kFetch;
    default:
      return std::nullopt;
  }
}

ShareService::ShareService(EventLoop& loop, Transport& transport, DeviceStorage& storage,
                           const ServiceSpec& spec, const Options& options,
                           std::function<void()> on_shards_complete)
    : spec_(spec),
      options_(options),
      codec_(spec.code, spec.config),
      estimated_shard_bytes_(
          coding::EstimateWeightShardBytes(spec.code, spec.config, options.slot)),
      shards_(loop, transport, storage, spec, options.slot, options.coordinator_count,
              [this, on_shards_complete = std::move(on_shards_complete)] {
                UpdateBlockBudget();
                if (shards_.HasAllShards()) on_shards_complete();
              }) {
  UpdateBlockBudget();
}

bool ShareService::StoreBlock(const Digest& name, SharedBytes share) {
  const Status status = codec_.ValidateBlockShare(*share, options_.slot);
  if (!status.IsOk()) {
    spdlog::warn("ignoring the share of block {}: {}", FormatHex(name), status.GetMessage());
    return false;
  }
  return blocks_.StoreBlock(name, std::move(share));
}

SharedBytes ShareService::ComputeCacheShare(const proto::CacheRound& round, ByteView input) {
  const std::optional<coding::CacheOperation> operation = ConvertCacheOperation(round.operation());
  const std::optional<std::vector<Digest>> names = protocol::SplitBlockNames(round.block_names());
  if (!operation || !names || names->empty() || round.layer() >= spec_.config.layer_count ||
      (*operation != coding::CacheOperation::kFetch &&
       !protocol::IsValidRowCount(round.row_count()))) {
    return nullptr;
  }
  round_block_shares_.clear();
  for (const Digest& name : *names) {
    const SharedBytes share = blocks_.FindShare(name);
    if (share == nullptr) return nullptr;
    round_block_shares_.emplace_back(*share);
  }
  Bytes share = codec_.ComputeCacheShare(*operation, round.layer(), round.row_count(),
                                         round_block_shares_, input);
  return share.empty() ? nullptr : MakeSharedBytes(std::move(share));
}

void ShareService::AppendCachePiece(const proto::CacheRound& round, ByteView share,
                                    coding::TileSelection tiles, Bytes& payload) const {
  const coding::TileLayout layout =
      codec_.GetReplyLayout(*ConvertCacheOperation(round.operation()), round.layer(),
                            round.row_count(), round.block_names().size() / sizeof(Digest));
  // A digest is that of the packed share in either layout.
  if (layout.is_packed || tiles.shares == 0)
    return coding::AppendPackedPiece(share, tiles, payload);
  const uint32_t count = layout.shape.GetShareValueCount();
  Buffer<int32_t> scores(RoundUp(count, coding::kGroupValueCount));
  coding::UnpackGroups(share.data(), count, scores.data());
  coding::AppendPiece({{1, count}, count}, 0, std::span(scores).first(count), tiles, payload);
}

void ShareService::UpdateBlockBudget() {
  const uint64_t shard_bytes = shards_.HasAllShards()
                                   ? shards_.GetLoadedBytes()
                                   : std::max(shards_.GetLoadedBytes(), estimated_shard_bytes_);
  blocks_.SetBudget(options_.memory_bytes - std::min(options_.memory_bytes, shard_bytes));
}

}  // namespace codedlm::device
