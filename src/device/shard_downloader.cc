#include "device/shard_downloader.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/backoff.h"
#include "device/file_header.h"
#include "protocol/frames.h"
#include "protocol/shard_transfer.h"

namespace codedlm::device {

ShardDownloader::ShardDownloader(EventLoop& loop, Transport& transport, Listener& listener,
                                 uint32_t coordinator_count)
    : loop_(loop),
      transport_(transport),
      listener_(listener),
      coordinator_count_(coordinator_count),
      stall_timer_(loop, std::chrono::seconds(1), [this] { ReassignStalledDownloads(); }) {}

void ShardDownloader::SetSources(uint32_t sources) {
  sources_ = sources;
  for (auto& [matrix_index, download] : downloads_) {
    if (download.source && (sources >> *download.source & 1) == 0) download.source.reset();
  }
  AssignDownloads();
}

void ShardDownloader::QueueDownloads(const std::vector<uint32_t>& matrix_indexes) {
  for (const uint32_t matrix_index : matrix_indexes) downloads_.try_emplace(matrix_index);
  AssignDownloads();
}

void ShardDownloader::HandleFragment(uint32_t coordinator_id, const proto::ShardFragment& fragment,
                                     ByteView bytes) {
  const uint32_t matrix_index = fragment.matrix_index();
  const auto position = downloads_.find(matrix_index);
  const std::optional<Digest> shard_digest = ReadDigest(fragment.shard_digest());
  // A connection delivers in order, so the source's other downloads were waiting behind this one.
  for (auto& [index, other] : downloads_) {
    if (other.source == coordinator_id) other.progress_time = loop_.GetTime();
  }
  if (position == downloads_.end() || position->second.source != coordinator_id) {
    min_timeout_ = IncreaseBackoff(min_timeout_, kInitialTimeout, kMaxTimeout);
  }
  if (position == downloads_.end() || !shard_digest) return;
  Download& download = position->second;
  if (fragment.offset() != download.received_bytes || fragment.offset() >= fragment.shard_bytes() ||
      bytes.size() !=
          std::min(protocol::kShardFragmentBytes, fragment.shard_bytes() - fragment.offset())) {
    return;
  }

  if (download.received_bytes == 0) {
    if (fragment.shard_bytes() > listener_.GetMaxShardBytes(matrix_index)) return;
    download.file = ShardBuffer(kFileHeaderBytes + fragment.shard_bytes());
    download.shard_digest = *shard_digest;
    download.shard_bytes = fragment.shard_bytes();
  } else if (*shard_digest != download.shard_digest ||
             fragment.shard_bytes() != download.shard_bytes) {
    spdlog::warn("coordinators disagree on shard {}; restarting its download", matrix_index);
    download = {};
    AssignDownloads();
    return;
  }
  std::copy(bytes.begin(), bytes.end(),
            download.file.GetBytes().data() + kFileHeaderBytes + fragment.offset());
  download.received_bytes += bytes.size();
  if (download.received_bytes < download.shard_bytes) {
    if (download.source) SendRequests(matrix_index, download);
    return;
  }
  ShardBuffer file = std::move(download.file);
  downloads_.erase(position);
  listener_.OnShardDownloaded(matrix_index, std::move(file), *shard_digest);
  AssignDownloads();
}

void ShardDownloader::AssignDownloads() {
  for (bool has_assigned = true; has_assigned;) {
    has_assigned = false;
    for (uint32_t source = 0; source < coordinator_count_; ++source) {
      if ((sources_ >> source & 1) != 0 && AssignDownload(source)) has_assigned = true;
    }
  }
}

// Every device prefers the same coordinator for a matrix, which then reads the matrix only once.
bool ShardDownloader::AssignDownload(uint32_t source) {
  uint32_t active_count = 0;
  std::optional<uint32_t> best_index;
  const auto is_preferred = [&](uint32_t index) { return index % coordinator_count_ == source; };
  for (const auto& [matrix_index, download] : downloads_) {
    if (download.source == source) ++active_count;
    const bool is_avoided = (download.stalled_sources >> source & 1) != 0 &&
                            (sources_ & ~download.stalled_sources) != 0;
    if (download.source || is_avoided) continue;
    if (!best_index || (is_preferred(matrix_index) && !is_preferred(*best_index))) {
      best_index = matrix_index;
    }
  }
  if (!best_index || active_count >= protocol::kMaxShardDownloads) return false;
  Download& download = downloads_[*best_index];
  download.source = source;
  download.requested_bytes = download.received_bytes;
  SendRequests(*best_index, download);
  return true;
}

void ShardDownloader::SendRequests(uint32_t matrix_index, Download& download) {
  download.progress_time = loop_.GetTime();
  // A former source may have delivered more than this one was asked for.
  download.requested_bytes = std::max(download.requested_bytes, download.received_bytes);
  // The shard's size is unknown before its first fragment.
  const uint64_t end = download.received_bytes == 0
                           ? protocol::kShardFragmentBytes
                           : std::min(download.shard_bytes,
                                      download.received_bytes + protocol::kShardFragmentWindow *
                                                                    protocol::kShardFragmentBytes);
  for (; download.requested_bytes < end;
       download.requested_bytes += protocol::kShardFragmentBytes) {
    proto::DeviceMessage message;
    message.mutable_shard_request()->set_matrix_index(matrix_index);
    message.mutable_shard_request()->set_offset(download.requested_bytes);
    transport_.SendFrame(*download.source, protocol::MakeFrame(message));
  }
}

void ShardDownloader::ReassignStalledDownloads() {
  if (downloads_.empty()) min_timeout_ = kInitialTimeout;
  for (auto& [matrix_index, download] : downloads_) {
    download.timeout = std::max(download.timeout, min_timeout_);
    if (!download.source || loop_.GetTime() - download.progress_time < download.timeout) continue;
    spdlog::warn("coordinator {} sent no part of shard {} for {} s; requesting it again",
                 *download.source, matrix_index, download.timeout / std::chrono::seconds(1));
    if ((sources_ & ~download.stalled_sources) == 0) download.stalled_sources = 0;
    download.stalled_sources |= 1U << *download.source;
    download.source.reset();
    download.timeout = IncreaseBackoff(download.timeout, kInitialTimeout, kMaxTimeout);
  }
  AssignDownloads();
}

}  // namespace codedlm::device
