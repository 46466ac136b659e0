#include "disk_cache/disk_cache.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <limits>
#include <memory>

#include "disk_cache/cache_file.h"
#include "disk_cache/cache_index.pb.h"

namespace codedlm::disk_cache {
namespace {

constexpr const char* kIndexName = "index";
constexpr uint64_t kMaxIndexBytes = 64 * DiskCache::kMaxFileCount;
constexpr uint64_t kPageBytes = 4096;
// An inode, a directory entry, the bitmaps, and their copies in the journal.
constexpr uint64_t kFileSystemOverheadBytes = 4 * kPageBytes;
constexpr Duration kTimerPeriod = std::chrono::seconds(1);
constexpr Duration kWriteRetryDelay = std::chrono::seconds(60);
// The interval doubles from each start, so a power cut loses at most half of the running time.
constexpr Duration kMinIndexInterval = std::chrono::seconds(10);
constexpr Duration kMaxIndexInterval = std::chrono::minutes(15);

Result<Bytes> ReadContent(CacheDirectory& directory, const std::string& name, const Digest& key,
                          uint64_t max_content_bytes) {
  CODEDLM_ASSIGN_OR_RETURN(Bytes file,
                           directory.ReadFile(name, max_content_bytes + kCacheFileOverheadBytes));
  return DecryptCacheFile(key, std::move(file));
}

uint64_t ComputeAvailableBytes(uint64_t free_bytes, uint64_t used_bytes) {
  return std::max(free_bytes + used_bytes, DiskCache::kReservedDiskBytes) -
         DiskCache::kReservedDiskBytes;
}

}  // namespace

struct DiskCache::Listing {
  std::map<std::string, uint64_t> sizes;
  std::optional<proto::DiskCacheIndex> index;
  uint64_t free_bytes = 0;
};

uint64_t DiskCache::GetChargedBytes(uint64_t content_bytes) {
  return RoundUp(content_bytes + kCacheFileOverheadBytes, kPageBytes) + kFileSystemOverheadBytes;
}

DiskCache::DiskCache(EventLoop& loop, Disk disk, Options options)
    : loop_(loop),
      disk_(disk),
      options_(std::move(options)),
      timer_(loop, kTimerPeriod, [this] { HandleTimer(); }) {
  const auto listing = std::make_shared<Listing>();
  QueueOperation(
      [listing, key = options_.index_key](CacheDirectory& directory) {
        listing->sizes = directory.ListFiles();
        listing->free_bytes = directory.GetFreeBytes();
        if (listing->sizes.erase(kIndexName) == 0) return;
        const Result<Bytes> content = ReadContent(directory, kIndexName, key, kMaxIndexBytes);
        if (content.IsOk() && listing->index.emplace().ParseFromArray(
                                  content->data(), static_cast<int>(content->size())))
          return;
        listing->index.reset();
        spdlog::warn("the disk cache is discarded, because its index is invalid: {}",
                     content.GetStatus().GetMessage());
      },
      [this, listing] { LoadListing(*listing); });
}

void DiskCache::LoadListing(const Listing& listing) {
  const proto::DiskCacheIndex index = listing.index.value_or(proto::DiskCacheIndex());
  std::map<std::string, std::chrono::seconds> ages;
  for (const proto::DiskCacheIndex::File& file : index.files())
    ages[FormatHex(ViewBytes(file.id()))] = std::chrono::seconds(file.age_seconds());
  allowance_bytes_ = listing.index ? static_cast<double>(index.allowance_bytes())
                                   : std::numeric_limits<double>::max();
  std::vector<std::string> unknown_names;
  for (const auto& [name, size] : listing.sizes) {
    const std::optional<Digest> id = ParseHexDigest(name);
    // Without the index, no file has a known age.
    if (!listing.index || !id || FormatHex(*id) != name || size < kCacheFileOverheadBytes) {
      unknown_names.push_back(name);
      continue;
    }
    const uint64_t charged_bytes = GetChargedBytes(size - kCacheFileOverheadBytes);
    const bool is_indexed = ages.contains(name);
    if (!is_indexed) allowance_bytes_ -= static_cast<double>(charged_bytes);
    files_[*id] = {charged_bytes, loop_.GetTime() - ages[name], is_indexed};
    used_bytes_ += charged_bytes;
  }
  RemoveFiles(std::move(unknown_names));
  allowance_bytes_ = std::max(allowance_bytes_, 0.0);
  available_bytes_ = ComputeAvailableBytes(listing.free_bytes, used_bytes_);
  for (const uint32_t count : index.failure_counts()) {
    if (failure_counts_.size() == FailureCounts::kMaxCoordinatorCount) break;
    options_.failures->RaiseCount(failure_counts_.size(), count);
    failure_counts_.push_back(count);
  }
  is_open_ = true;
  index_time_ = loop_.GetTime();
  HandleTimer();
}

void DiskCache::SetLimits(const Limits& limits) {
  limits_ = limits;
  HandleTimer();
}

bool DiskCache::TouchFile(const Digest& id) {
  const auto entry = files_.find(id);
  if (entry != files_.end()) entry->second.use_time = loop_.GetTime();
  return entry != files_.end();
}

bool DiskCache::CanWrite(uint64_t content_bytes) const {
  const uint64_t charged_bytes = GetChargedBytes(content_bytes);
  return limits_ && static_cast<double>(charged_bytes) <= allowance_bytes_ &&
         charged_bytes <= std::min(limits_->capacity_bytes, available_bytes_);
}

void DiskCache::WriteFile(const Digest& id, const Digest& key, std::vector<SharedBytes> parts) {
  uint64_t content_bytes = 0;
  for (const SharedBytes& part : parts) content_bytes += part->size();
  CODEDLM_CHECK(IsWriterIdle() && CanWrite(content_bytes));
  const uint64_t charged_bytes = GetChargedBytes(content_bytes);
  RemoveFile(id);
  EvictFiles(charged_bytes);
  files_[id] = {charged_bytes, loop_.GetTime()};
  used_bytes_ += charged_bytes;
  allowance_bytes_ -= static_cast<double>(charged_bytes);
  is_writing_ = true;
  is_index_current_ = false;
  const auto status = std::make_shared<Status>();
  QueueOperation(
      [status, id, key, parts = std::move(parts)](CacheDirectory& directory) {
        Bytes content;
        for (const SharedBytes& part : parts) AppendBytes(content, *part);
        *status = directory.WriteFile(FormatHex(id), EncryptCacheFile(key, content), false);
      },
      [this, status, id, start_time = loop_.GetTime()] {
        if (!status->IsOk()) RemoveFile(id);
        EndWrite(*status, loop_.GetTime() - start_time);
      });
}

void DiskCache::EndWrite(const Status& status, Duration duration) {
  if (!std::exchange(has_write_error_, !status.IsOk()) && has_write_error_)
    spdlog::warn("the disk cache is not written: {}", status.GetMessage());
  loop_.ScheduleTask(status.IsOk() ? duration : kWriteRetryDelay, guard_.WrapCallback([this] {
    is_writing_ = false;
    if (IsWriterIdle()) options_.on_writer_idle();
  }));
}

void DiskCache::ReadFile(const Digest& id, const Digest& key, uint64_t max_content_bytes,
                         std::function<void(SharedBytes)> on_done) {
  const auto content = std::make_shared<SharedBytes>();
  QueueOperation(
      [=](CacheDirectory& directory) {
        Result<Bytes> result = ReadContent(directory, FormatHex(id), key, max_content_bytes);
        if (result.IsOk()) {
          *content = MakeSharedBytes(*std::move(result));
        } else if (result.GetStatus().GetCode() != StatusCode::kNotFound) {
          spdlog::warn("discarding the disk cache's file {}: {}", FormatHex(id),
                       result.GetStatus().GetMessage());
        }
      },
      [this, id, content, on_done = std::move(on_done)] {
        if (*content == nullptr) RemoveFile(id);
        // The file may have been removed meanwhile.
        on_done(HasFile(id) ? *content : nullptr);
      });
}

void DiskCache::RemoveFile(const Digest& id) {
  const auto entry = files_.extract(id);
  if (entry.empty()) return;
  used_bytes_ -= entry.mapped().charged_bytes;
  RemoveFiles({FormatHex(id)});
}

void DiskCache::RemoveFiles(std::vector<std::string> names) {
  if (names.empty()) return;
  QueueOperation(
      [names = std::move(names)](CacheDirectory& directory) {
        for (const std::string& name : names) directory.RemoveFile(name);
      },
      [] {});
}

void DiskCache::QueueOperation(std::function<void(CacheDirectory&)> work,
                               std::function<void()> on_done) {
  operations_.push_back(
      {.work = [&directory = *disk_.directory, work = std::move(work)](size_t) { work(directory); },
       .on_done =
           [this, on_done = std::move(on_done)] {
             operations_.pop_front();
             if (!operations_.empty()) StartOperation();
             on_done();
           }});
  if (operations_.size() == 1) StartOperation();
}

void DiskCache::StartOperation() { disk_.tasks->SubmitTask(std::move(operations_.front())); }

void DiskCache::HandleTimer() {
  if (!is_open_) return;
  const std::vector<uint32_t> failure_counts = options_.failures->ListCounts();
  if (std::exchange(failure_counts_, failure_counts) != failure_counts) RemoveAllFiles();
  if (!limits_) return;
  const Duration elapsed_time = loop_.GetTime() - std::exchange(refill_time_, loop_.GetTime());
  const double refill_bytes = static_cast<double>(limits_->write_bytes_per_day) *
                              (std::chrono::duration<double>(elapsed_time) / std::chrono::days(1));
  allowance_bytes_ = std::min(allowance_bytes_ + refill_bytes, GetMaxAllowance());
  EvictFiles(0);
  // A disk that hangs must not accumulate operations.
  if (!is_index_current_ && loop_.GetTime() - index_time_ >= index_interval_ &&
      (operations_.size() <= 1 || index_interval_ == Duration::zero())) {
    WriteIndex();
  }
  if (operations_.empty()) InspectDirectory();
  loop_.PostTask(guard_.WrapCallback([this] {
    if (IsWriterIdle()) options_.on_writer_idle();
  }));
}

void DiskCache::InspectDirectory() {
  const auto free_bytes = std::make_shared<uint64_t>();
  const auto is_index_missing = std::make_shared<bool>();
  QueueOperation(
      [free_bytes, is_index_missing](CacheDirectory& directory) {
        *free_bytes = directory.GetFreeBytes();
        *is_index_missing = directory.ReadFile(kIndexName, /*max_bytes=*/0).GetStatus().GetCode() ==
                            StatusCode::kNotFound;
      },
      [this, free_bytes, is_index_missing, used_bytes = used_bytes_] {
        available_bytes_ = ComputeAvailableBytes(*free_bytes, used_bytes);
        // The directory was deleted. Its files would otherwise count as saved.
        if (*is_index_missing && std::exchange(has_written_index_, false)) RemoveAllFiles();
      });
}

void DiskCache::RemoveAllFiles() {
  while (!files_.empty()) RemoveFile(Digest(files_.begin()->first));
  WriteIndex();
}

void DiskCache::EvictFiles(uint64_t new_bytes) {
  const uint64_t max_bytes = std::min(limits_->capacity_bytes, available_bytes_);
  const auto is_full = [&] {
    return used_bytes_ + new_bytes > max_bytes || files_.size() + (new_bytes > 0) > kMaxFileCount;
  };
  if (new_bytes > 0 && !is_full()) return;
  const TimePoint expired_time = loop_.GetTime() - limits_->retention;
  std::vector<std::pair<TimePoint, Digest>> candidates;
  for (const auto& [id, entry] : files_) {
    if (is_full() || entry.use_time <= expired_time) candidates.emplace_back(entry.use_time, id);
  }
  std::ranges::make_heap(candidates, std::greater());
  while (!candidates.empty() && (is_full() || candidates.front().first <= expired_time)) {
    // A restart must not refund the file. This happens once for each turnover of the whole cache.
    if (!files_.at(candidates.front().second).is_indexed) WriteIndex();
    RemoveFile(candidates.front().second);
    std::ranges::pop_heap(candidates, std::greater());
    candidates.pop_back();
  }
}

void DiskCache::WriteIndex() {
  index_time_ = loop_.GetTime();
  index_interval_ = std::clamp(2 * index_interval_, kMinIndexInterval, kMaxIndexInterval);
  is_index_current_ = limits_ && files_.empty() && allowance_bytes_ >= GetMaxAllowance();
  for (auto& [id, entry] : files_) entry.is_indexed = true;
  proto::DiskCacheIndex index;
  index.set_allowance_bytes(static_cast<uint64_t>(std::min(allowance_bytes_, 1e18)));
  index.mutable_failure_counts()->Assign(failure_counts_.begin(), failure_counts_.end());
  const auto status = std::make_shared<Status>();
  // The ids are formatted on the disk's thread, so that the loop only copies the entries.
  QueueOperation(
      [index, status, files = std::vector(files_.begin(), files_.end()), time = index_time_,
       key = options_.index_key](CacheDirectory& directory) mutable {
        for (const auto& [id, entry] : files) {
          proto::DiskCacheIndex::File& file = *index.add_files();
          file.set_id(std::string(ViewText(id)));
          file.set_age_seconds((time - entry.use_time) / std::chrono::seconds(1));
        }
        const Bytes file = EncryptCacheFile(key, ViewBytes(index.SerializeAsString()));
        *status = directory.WriteFile(kIndexName, file, true);
        if (!status->IsOk())
          spdlog::warn("the disk cache's index is not written: {}", status->GetMessage());
      },
      [this, status] { has_written_index_ |= status->IsOk(); });
}

}  // namespace codedlm::disk_cache
