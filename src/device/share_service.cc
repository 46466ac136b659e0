#include "device/share_service.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "model/kv_block.h"
#include "protocol/frames.h"

namespace codedlm {
namespace {

// A round of fewer rows takes no less time, because memory limits it.
constexpr uint32_t kMemoryBoundRowCount = 8;

bool IsValidRowCount(uint32_t row_count) { return row_count > 0 && row_count <= kMaxRoundRows; }

}  // namespace

std::optional<CacheOperation> ConvertCacheOperation(proto::CacheRound::Operation operation) {
  switch (operation) {
    case proto::CacheRound::SCORES:
      return CacheOperation::kScores;
    case proto::CacheRound::VALUES:
      return CacheOperation::kValues;
    case proto::CacheRound::FETCH:
      return CacheOperation::kFetch;
    default:
      return std::nullopt;
  }
}

std::optional<ShardPart> ConvertShardPart(proto::WeightRound::Part part, size_t segment_length) {
  if (part == proto::WeightRound::WHOLE) return ShardPart::kWhole;
  if (!CanSplitShard(segment_length)) return std::nullopt;
  if (part == proto::WeightRound::FIRST_HALF) return ShardPart::kFirstHalf;
  if (part == proto::WeightRound::SECOND_HALF) return ShardPart::kSecondHalf;
  return std::nullopt;
}

ShareService::ShareService(EventLoop& loop, Transport& transport, DeviceStorage& storage,
                           const ServiceSpec& spec, const Options& options,
                           std::function<void()> on_shards_complete)
    : spec_(spec),
      options_(options),
      codec_(spec.code, spec.config),
      estimated_shard_bytes_(EstimateWeightShardBytes(spec.code, spec.config, options.slot)),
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

uint64_t ShareService::EstimateCost(const proto::RoundRequest& request) const {
  uint64_t value_count = request.cache().block_names().size() / sizeof(Digest) * kBlockPositions *
                         spec_.config.GetQuerySize();
  if (request.has_weights() && request.weights().matrix_index() < spec_.config.GetMatrixCount()) {
    const MatrixShape shape = spec_.config.GetMatrixShape(request.weights().matrix_index());
    value_count = uint64_t{shape.row_count} * shape.column_count;
  }
  const uint32_t row_count = std::max(request.weights().row_count(), request.cache().row_count());
  return value_count * std::clamp(row_count, kMemoryBoundRowCount, kMaxRoundRows);
}

void ShareService::ComputeShares(std::span<const QueuedRound> rounds,
                                 std::vector<SharedBytes>& shares) {
  shares.assign(rounds.size(), nullptr);
  const QueuedRound& first = rounds.front();
  if (first.request.has_weights()) ComputeWeightRounds(rounds, shares);
  if (first.request.has_cache())
    shares.front() = ComputeCacheRound(first.request.cache(), *first.payload);
}

void ShareService::ComputeWeightRounds(std::span<const QueuedRound> rounds,
                                       std::span<SharedBytes> shares) {
  const proto::WeightRound& work = rounds.front().request.weights();
  const WeightShardView* shard = shards_.FindShard(work.matrix_index());
  if (shard == nullptr) return;
  const std::optional<ShardPart> part =
      ConvertShardPart(work.part(), shard->GetMatrix().GetRowCount());
  const auto is_valid = [&](const QueuedRound& round) {
    const uint32_t row_count = round.request.weights().row_count();
    return IsValidRowCount(row_count) &&
           round.payload->size() == row_count * shard->GetMatrix().GetColumnCount();
  };
  round_inputs_.clear();
  for (const QueuedRound& round : rounds) {
    if (is_valid(round)) round_inputs_.push_back(ViewElements<int8_t>(*round.payload));
  }
  if (!part || round_inputs_.empty()) return;
  std::vector<Bytes> results = ComputeWeightShares(*shard, *part, round_inputs_, options_.pool);
  const PackedMatrixView& matrix = shard->GetMatrix();
  prefetcher_.RecordRound(
      rounds.front().coordinator_id, work.matrix_index(),
      matrix.GetBytesFromRow(GetPartRange(matrix.GetRowCount(), *part).first_row));
  auto result = results.begin();
  for (size_t index = 0; index < rounds.size(); ++index) {
    if (is_valid(rounds[index])) shares[index] = ShareBytes(std::move(*result++));
  }
}

SharedBytes ShareService::ComputeCacheRound(const proto::CacheRound& round, ByteView input) {
  const std::optional<CacheOperation> operation = ConvertCacheOperation(round.operation());
  const std::optional<std::vector<Digest>> names = SplitBlockNames(round.block_names());
  if (!operation || !names || names->empty() || round.layer() >= spec_.config.layer_count ||
      (*operation != CacheOperation::kFetch && !IsValidRowCount(round.row_count())) ||
      input.size() != codec_.GetInputSize(*operation, round.row_count(), names->size())) {
    return nullptr;
  }
  round_block_shares_.clear();
  for (const Digest& name : *names) {
    const Bytes* share = blocks_.FindShare(name);
    if (share == nullptr) return nullptr;
    round_block_shares_.emplace_back(*share);
  }
  return ShareBytes(codec_.ComputeCacheShare(*operation, round.layer(), round.row_count(),
                                             round_block_shares_, input));
}

void ShareService::UpdateBlockBudget() {
  const uint64_t shard_bytes = shards_.HasAllShards()
                                   ? shards_.GetLoadedBytes()
                                   : std::max(shards_.GetLoadedBytes(), estimated_shard_bytes_);
  blocks_.SetBudget(options_.memory_bytes - std::min(options_.memory_bytes, shard_bytes));
}

}  // namespace codedlm
