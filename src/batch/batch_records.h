#pragma once

#include <chrono>
#include <optional>
#include <string>
#include <vector>

#include "batch/stored_batch.pb.h"
#include "coordinator/control/state/station_state.h"

// The store's keys of files and batches, from cluster version 5. USER is a digest of the user.
//
//   batch/clock                     ClockValue
//   batch/user/USER/file/ID         FileValue
//   batch/user/USER/batch/ID        BatchValue, which each commit of results rewrites
//   batch/user/USER/data/ID/INDEX   Whole lines of the file ID. Results have their line's number
//   batch/user/USER/deleted/ID      TombstoneValue, which version 0.5.0 ignores

namespace codedlm::batch {

using coordinator::ValueTree;

inline constexpr const char* kClockKey = "batch/clock";
inline constexpr const char* kUsersDirectory = "batch/user/";
inline constexpr std::chrono::seconds kClockInterval{60};

// One user's records may take at most as many bytes as remain free below these limits. Uploads have
// the lower one, which leaves room for results.
inline constexpr uint64_t kMaxUploadedBytes = uint64_t{24} << 20;
inline constexpr uint64_t kMaxStoredBytes = uint64_t{32} << 20;
inline constexpr uint64_t kMaxUserRecordCount = 1000;  // Of files, and of batches.
// The same rule applies to the deleted and overwritten bytes that the store still keeps.
inline constexpr uint64_t kMaxHistoryBytes = uint64_t{64} << 20;
inline constexpr size_t kMaxResponseBytes = 256 << 10;

// The keys of one user.
class UserKeys {
 public:
  explicit UserKeys(const std::string& user);

  const std::string& GetDirectory() const { return directory_; }
  // Also for an id that a client has sent.
  std::string MakeFileKey(const std::string& id) const { return directory_ + "file/" + id; }
  std::string MakeBatchKey(const std::string& id) const { return directory_ + "batch/" + id; }
  std::string MakeDataDirectory(const std::string& file_id) const;
  std::string MakeDataKey(const std::string& file_id, size_t index) const;

 private:
  std::string directory_;
};

// Below a user's directory.
template <typename Record>
inline constexpr const char* kRecordDirectory =
    std::is_same_v<Record, proto::FileValue> ? "file/" : "batch/";
template <>
inline constexpr const char* kRecordDirectory<proto::TombstoneValue> = "deleted/";

// Returns the directory of `user`, or those of all users if it is empty.
std::vector<std::string> ListUserDirectories(const ValueTree& values, const std::string& user);
std::string MakeRecordKey(const proto::FileValue& file);
std::string MakeRecordKey(const proto::BatchValue& batch);
std::string MakeRecordKey(const proto::TombstoneValue& tombstone);
std::string MakeResultFileId(const proto::BatchValue& batch, bool is_error);
bool HasResult(const ValueTree& values, const proto::BatchValue& batch, uint32_t line_number);

// These fail with kCorruption if the mirror's memory is damaged.

// Fails with kNotFound if `key` does not exist.
template <typename Record>
Result<Record> ReadRecord(const ValueTree& values, const std::string& key) {
  const ValueTree::Entry* entry = values.FindEntry(key);
  if (entry == nullptr) return Status(StatusCode::kNotFound, "the file or batch is deleted");
  CODEDLM_ASSIGN_OR_RETURN(const std::string_view bytes, entry->DecodeContent());
  Record record;
  if (record.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) return record;
  return MakeError(StatusCode::kIoError, "the value of the key {} has an unknown format", key);
}

// Returns the records of `user`, or those of all users if it is empty.
template <typename Record>
Result<std::vector<Record>> ListRecords(const ValueTree& values, const std::string& user) {
  std::vector<Record> records;
  for (const std::string& directory : ListUserDirectories(values, user)) {
    for (const ValueTree::Entry& entry : values.ListEntries(directory + kRecordDirectory<Record>)) {
      CODEDLM_ASSIGN_OR_RETURN(records.emplace_back(), ReadRecord<Record>(values, entry.key));
    }
  }
  return records;
}

Result<int64_t> ReadClockSeconds(const ValueTree& values);

// Returns kResourceExhausted unless `user` may store `added_bytes` more below `limit_bytes`.
Status CheckQuota(const ValueTree& values, const std::string& user, uint64_t added_bytes,
                  uint64_t limit_bytes);
// Returns kResourceExhausted while `user` may start nothing that writes more records.
Status CheckHistoryBytes(const ValueTree& values, const std::string& user, TimePoint time);

// Decides whether results can be stored. A batch fails only at its own limit, and waits at the
// limits that it shares with other files. Use it only while `values` is unchanged.
class ResultQuota {
 public:
  explicit ResultQuota(const ValueTree& values) : values_(values) {}

  // Returns the bytes that the input and the results of `batch` leave of its own limit.
  uint64_t GetRemainingBytes(const proto::BatchValue& batch) const;
  // Returns kResourceExhausted while other files leave `batch` less than `added_bytes`.
  Status CheckRoom(const proto::BatchValue& batch, uint64_t added_bytes);
  // As CheckRoom, for the largest result that `batch` may store.
  Status CheckRoomForResult(const proto::BatchValue& batch);

 private:
  Result<std::string> FindOldestActiveId();

  const ValueTree& values_;
  std::optional<std::string> oldest_active_id_;
};

}  // namespace codedlm::batch
