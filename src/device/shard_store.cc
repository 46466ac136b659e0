#include "device/shard_store.h"

#include <spdlog/spdlog.h>

#include <array>
#include <memory>
#include <utility>

#include "device/file_header.h"

namespace codedlm::device {
namespace {

// The wait before another download of a shard that failed its checks.
constexpr Duration kRetryDelay = std::chrono::seconds(1);

// Reads only the header of `file`, the start of a shard file.
Status CheckShardIdentity(ByteView file, const coding::ShardIdentity& expected) {
  CODEDLM_ASSIGN_OR_RETURN(const coding::ShardIdentity identity,
                           coding::ParseShardIdentity(file.subspan(kFileHeaderBytes)));
  if (identity == expected) return {};
  return MakeError(StatusCode::kConflict, "it is for another model, code, matrix or slot");
}

}  // namespace

ShardStore::ShardStore(EventLoop& loop, Transport& transport, DeviceStorage& storage,
                       ServiceSpec spec, uint32_t slot, uint32_t coordinator_count,
                       std::function<void()> on_shard_added)
    : loop_(loop),
      storage_(storage),
      spec_(spec),
      slot_(slot),
      on_shard_added_(std::move(on_shard_added)),
      shards_(spec.config.GetMatrixCount()),
      downloader_(loop, transport, *this, coordinator_count) {
  loop_.RunInBackground(
      [&storage, count = spec.config.GetMatrixCount()] { storage.RemoveExcessShardFiles(count); },
      guard_.WrapCallback([this] { LoadStoredShards(0); }));
}

const coding::WeightShardView* ShardStore::FindShard(uint32_t matrix_index) const {
  const bool is_loaded = matrix_index < shards_.size() && shards_[matrix_index];
  return is_loaded ? &shards_[matrix_index]->view : nullptr;
}

Result<ShardStore::Shard> ShardStore::CheckShard(ShardBuffer file,
                                                 const coding::ShardIdentity& expected) {
  CODEDLM_ASSIGN_OR_RETURN(const ByteView body, CheckFileBody(file.GetBytes()));
  CODEDLM_ASSIGN_OR_RETURN(const coding::WeightShardView view,
                           coding::WeightShardView::Parse(body));
  CODEDLM_RETURN_IF_ERROR(CheckShardIdentity(file.GetBytes(), expected));
  return Shard{std::move(file), view};
}

uint64_t ShardStore::GetMaxShardBytes(uint32_t matrix_index) const {
  return coding::ComputeWeightShardSizeBound(spec_.code, spec_.config, matrix_index);
}

void ShardStore::OnShardDownloaded(uint32_t matrix_index, ShardBuffer file,
                                   const Digest& shard_digest) {
  WriteFileHeader(shard_digest, file.GetBytes());
  const auto check_and_persist = [&storage = storage_, identity = MakeIdentity(matrix_index),
                                  buffer = std::make_shared<ShardBuffer>(std::move(file))] {
    Result<Shard> shard = CheckShard(std::move(*buffer), identity);
    if (!shard.IsOk()) return shard;
    const Status status = storage.WriteShardFile(identity.matrix_index, shard->file.GetBytes());
    if (!status.IsOk()) {
      spdlog::warn("shard {} is in memory only: {}", identity.matrix_index, status.GetMessage());
    }
    return shard;
  };
  unsaved_downloads_.emplace_back(matrix_index, check_and_persist);
  if (unsaved_downloads_.size() == 1) SaveNextDownload();
}

void ShardStore::SaveNextDownload() {
  const uint32_t matrix_index = unsaved_downloads_.front().first;
  ShardSource source = std::move(unsaved_downloads_.front().second);
  AddShardInBackground(matrix_index, std::move(source), [this, matrix_index](const Status& status) {
    unsaved_downloads_.pop_front();
    if (!unsaved_downloads_.empty()) SaveNextDownload();
    if (status.IsOk()) return;
    spdlog::warn("discarding downloaded shard {}: {}", matrix_index, status.GetMessage());
    loop_.ScheduleTask(kRetryDelay, guard_.WrapCallback([this, matrix_index] {
      downloader_.QueueDownloads({matrix_index});
    }));
  });
}

coding::ShardIdentity ShardStore::MakeIdentity(uint32_t matrix_index) const {
  return {spec_.model_digest, matrix_index, spec_.code.GetDeviceCount(),
          spec_.code.GetDataShardCount(), slot_};
}

void ShardStore::LoadStoredShards(uint32_t matrix_index) {
  if (matrix_index == shards_.size()) {
    // Downloads start together, so that the downloader can give each its preferred coordinator.
    std::vector<uint32_t> missing_indexes;
    for (uint32_t index = 0; index < shards_.size(); ++index) {
      if (!shards_[index]) missing_indexes.push_back(index);
    }
    spdlog::info("loaded {} of {} shards from disk", loaded_count_, shards_.size());
    downloader_.QueueDownloads(missing_indexes);
    return;
  }
  const auto read_and_check = [&storage = storage_, identity = MakeIdentity(matrix_index),
                               max_bytes = kFileHeaderBytes +
                                           GetMaxShardBytes(matrix_index)]() -> Result<Shard> {
    // After a re-encoding every file is obsolete, and reading them all takes minutes on an SD card.
    std::array<uint8_t, kFileHeaderBytes + coding::kShardHeaderBytes> prefix{};
    CODEDLM_RETURN_IF_ERROR(storage.ReadShardPrefix(identity.matrix_index, prefix));
    CODEDLM_RETURN_IF_ERROR(CheckShardIdentity(prefix, identity));
    CODEDLM_ASSIGN_OR_RETURN(ShardBuffer file,
                             storage.ReadShardFile(identity.matrix_index, max_bytes));
    return CheckShard(std::move(file), identity);
  };
  AddShardInBackground(matrix_index, read_and_check, [this, matrix_index](const Status& status) {
    if (!status.IsOk() && status.GetCode() != StatusCode::kNotFound) {
      spdlog::warn("discarding stored shard {}: {}", matrix_index, status.GetMessage());
    }
    LoadStoredShards(matrix_index + 1);
  });
}

void ShardStore::AddShardInBackground(uint32_t matrix_index, ShardSource source,
                                      std::function<void(const Status&)> on_done) {
  const auto outcome = std::make_shared<std::optional<Result<Shard>>>();
  loop_.RunInBackground(
      [outcome, source = std::move(source)] { outcome->emplace(source()); },
      guard_.WrapCallback([this, matrix_index, outcome, on_done = std::move(on_done)] {
        Result<Shard>& shard = **outcome;
        if (shard.IsOk()) {
          ++loaded_count_;
          loaded_bytes_ += shard->file.GetBytes().size();
          shards_[matrix_index].emplace(std::move(*shard));
          on_shard_added_();
        }
        on_done(shard.GetStatus());
      }));
}

}  // namespace codedlm::device
