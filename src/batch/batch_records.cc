#include "batch/batch_records.h"

#include <algorithm>

namespace codedlm::batch {

UserKeys::UserKeys(const std::string& user) {
  const Digest digest = ComputeDigest(ViewBytes(user));
  directory_ = fmt::format("{}{}/", kUsersDirectory, FormatHex(ByteView(digest).first(16)));
}

std::string UserKeys::MakeDataDirectory(const std::string& file_id) const {
  return fmt::format("{}data/{}/", directory_, file_id);
}

std::string UserKeys::MakeDataKey(const std::string& file_id, size_t index) const {
  return fmt::format("{}{:08}", MakeDataDirectory(file_id), index);
}

std::vector<std::string> ListUserDirectories(const ValueTree& values, const std::string& user) {
  return user.empty() ? values.ListSubdirectories(kUsersDirectory)
                      : std::vector{UserKeys(user).GetDirectory()};
}

std::string MakeRecordKey(const proto::FileValue& file) {
  return UserKeys(file.header().user()).MakeFileKey(file.header().id());
}

std::string MakeRecordKey(const proto::BatchValue& batch) {
  return UserKeys(batch.header().user()).MakeBatchKey(batch.header().id());
}

std::string MakeRecordKey(const proto::TombstoneValue& tombstone) {
  return UserKeys(tombstone.header().user()).GetDirectory() +
         kRecordDirectory<proto::TombstoneValue> + tombstone.header().id();
}

// No id may be a prefix of another, because the store deletes by prefix.
std::string MakeResultFileId(const proto::BatchValue& batch, bool is_error) {
  return fmt::format("file-{}-{}", batch.header().id(), is_error ? "errors" : "output");
}

bool HasResult(const ValueTree& values, const proto::BatchValue& batch, uint32_t line_number) {
  const UserKeys keys(batch.header().user());
  return values.FindEntry(keys.MakeDataKey(MakeResultFileId(batch, false), line_number)) ||
         values.FindEntry(keys.MakeDataKey(MakeResultFileId(batch, true), line_number));
}

Result<int64_t> ReadClockSeconds(const ValueTree& values) {
  if (values.FindEntry(kClockKey) == nullptr) return int64_t{0};
  CODEDLM_ASSIGN_OR_RETURN(const auto clock, ReadRecord<proto::ClockValue>(values, kClockKey));
  return clock.seconds();
}

Status CheckQuota(const ValueTree& values, const std::string& user, uint64_t added_bytes,
                  uint64_t limit_bytes) {
  const uint64_t user_bytes =
      values.GetTotals(UserKeys(user).GetDirectory()).charged_bytes + added_bytes;
  const uint64_t total_bytes = values.GetTotals(kUsersDirectory).charged_bytes + added_bytes;
  if (user_bytes + total_bytes <= limit_bytes) return {};
  return MakeError(StatusCode::kResourceExhausted,
                   "this user's files would take {} bytes, and those of all users {}; the limit "
                   "for the sum of both is {}. Delete files, which GET /v1/files lists",
                   user_bytes, total_bytes, limit_bytes);
}

Status CheckHistoryBytes(const ValueTree& values, const std::string& user, TimePoint time) {
  const uint64_t user_bytes = values.GetHistoryBytes(UserKeys(user).GetDirectory(), time);
  const uint64_t total_bytes = values.GetHistoryBytes(kUsersDirectory, time);
  if (user_bytes + total_bytes <= kMaxHistoryBytes) return {};
  return MakeError(StatusCode::kResourceExhausted,
                   "this user has deleted or replaced {} bytes of files in the last 2 minutes, and "
                   "all users {}; the limit for the sum of both is {}. Retry later",
                   user_bytes, total_bytes, kMaxHistoryBytes);
}

uint64_t ResultQuota::GetRemainingBytes(const proto::BatchValue& batch) const {
  constexpr uint64_t kRecordBytes = 16 << 10;  // Of the batch and of its three files.
  const UserKeys keys(batch.header().user());
  uint64_t bytes = kRecordBytes;
  for (const std::string& id :
       {batch.input_file_id(), MakeResultFileId(batch, false), MakeResultFileId(batch, true)}) {
    bytes += values_.GetTotals(keys.MakeDataDirectory(id)).charged_bytes;
  }
  return kMaxStoredBytes / 2 - std::min(bytes, kMaxStoredBytes / 2);
}

Status ResultQuota::CheckRoom(const proto::BatchValue& batch, uint64_t added_bytes) {
  const std::string& user = batch.header().user();
  Status status = CheckQuota(values_, user, added_bytes, kMaxStoredBytes);
  const auto fits_below = [&](const std::string& directory, uint64_t limit_bytes) {
    return values_.GetTotals(directory).charged_bytes + added_bytes <= limit_bytes;
  };
  if (status.IsOk() || !fits_below(kUsersDirectory, kMaxStoredBytes) ||
      !fits_below(UserKeys(user).GetDirectory(), kMaxStoredBytes / 2)) {
    return status;
  }
  // The oldest batch may use all free bytes, so that two large batches do not block each other.
  CODEDLM_ASSIGN_OR_RETURN(const std::string oldest_id, FindOldestActiveId());
  return oldest_id == batch.header().id() ? Status() : status;
}

Status ResultQuota::CheckRoomForResult(const proto::BatchValue& batch) {
  // The escape of a line separator has up to three times its size.
  constexpr uint64_t kMaxResultBytes = 3 * kMaxResponseBytes + 4096;
  return CheckRoom(batch, std::min(kMaxResultBytes, GetRemainingBytes(batch)));
}

Result<std::string> ResultQuota::FindOldestActiveId() {
  if (oldest_active_id_) return *oldest_active_id_;
  CODEDLM_ASSIGN_OR_RETURN(auto batches, ListRecords<proto::BatchValue>(values_, ""));
  std::erase_if(batches,
                [](const auto& batch) { return batch.state() != proto::BatchValue::ACTIVE; });
  const auto oldest = std::ranges::min_element(
      batches, {}, [](const auto& batch) { return batch.header().creation_revision(); });
  return oldest_active_id_.emplace(oldest == batches.end() ? "" : oldest->header().id());
}

}  // namespace codedlm::batch
