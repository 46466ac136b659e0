#include "batch/batch_records.h"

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

std::string MakeRecordKey(const proto::FileValue& file) {
  return UserKeys(file.header().user()).MakeFileKey(file.header().id());
}

std::string MakeRecordKey(const proto::BatchValue& batch) {
  return UserKeys(batch.header().user()).MakeBatchKey(batch.header().id());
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

}  // namespace codedlm::batch
