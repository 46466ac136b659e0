#include "device/share_archive.h"

#include <algorithm>

#include "kernels/checksum.h"

namespace codedlm::device {
namespace {

constexpr size_t kMaxQueuedSaveCount = 8192;
constexpr size_t kMaxLoadCount = 512;

}  // namespace

ShareArchive::ShareArchive(EventLoop& loop, disk_cache::Disk disk, ShareSource find_share)
    : find_share_(std::move(find_share)),
      files_(loop, disk, {.on_writer_idle = [this] { WriteNextShare(); }}) {}

void ShareArchive::SetLimits(const proto::DiskCacheLimits& limits) {
  files_.SetLimits({limits.capacity_bytes(), limits.write_bytes_per_day(),
                    std::chrono::seconds(limits.retention_seconds())});
}

void ShareArchive::SaveShares(const proto::ShareFiles& shares) {
  for (const proto::ShareFiles::File& file : shares.files()) {
    const std::optional<Digest> name = ReadDigest(file.name());
    const std::optional<Digest> key = ReadDigest(file.key());
    if (name && key && !files_.TouchFile(*name) && saves_.size() < kMaxQueuedSaveCount)
      saves_.push_back({*name, *key});
  }
  WriteNextShare();
}

void ShareArchive::WriteNextShare() {
  for (; !saves_.empty() && files_.IsWriterIdle(); saves_.pop_front()) {
    const auto& [name, key] = saves_.front();
    const SharedBytes share = files_.TouchFile(name) ? nullptr : find_share_(name);
    if (share != nullptr && files_.CanWrite(share->size())) files_.WriteFile(name, key, {share});
  }
}

void ShareArchive::LoadShares(const proto::ShareFiles& shares, uint64_t max_share_bytes,
                              const LoadHandler& on_loaded) {
  for (const proto::ShareFiles::File& file : shares.files()) {
    const std::optional<Digest> name = ReadDigest(file.name());
    const std::optional<Digest> key = ReadDigest(file.key());
    if (!name || !key) continue;
    const SharedBytes stored_share = find_share_(*name);
    if (stored_share || (files_.IsOpen() && !files_.HasFile(*name)) ||
        load_count_ == kMaxLoadCount) {
      on_loaded(*name, stored_share);
      continue;
    }
    ++load_count_;
    files_.ReadFile(*name, *key, max_share_bytes,
                    [this, name = *name, checksum = file.checksum(), on_loaded](SharedBytes share) {
                      --load_count_;
                      // The share may have been damaged in memory before it was encrypted.
                      if (share != nullptr && kernels::ComputeChecksum(*share) != checksum) {
                        files_.RemoveFile(name);
                        share = nullptr;
                      }
                      on_loaded(name, std::move(share));
                    });
  }
}

}  // namespace codedlm::device
