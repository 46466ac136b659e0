#include "store/member_directory.h"

#include <fcntl.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <string_view>

#include "base/child_process.h"
#include "base/digest.h"
#include "base/file.h"

namespace codedlm::store {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kLegacyMarkerMagic = "codedlm marker 1";
constexpr std::string_view kMarkerMagic = "codedlm marker 2";
constexpr std::string_view kTrustMagic = "codedlm state 1";
constexpr std::string_view kEpochMagic = "codedlm epoch 1";
constexpr std::string_view kStationMagic = "codedlm station 1";
constexpr std::string_view kOwnerMagic = "codedlm owner 1";
constexpr std::string_view kBackupName = "marker.previous";
constexpr uint64_t kMaxLogFileBytes = 4 << 20;

// The magic text, the payload, and the digest of both.
Bytes EncodeFile(std::string_view magic, ByteView payload) {
  Bytes bytes = CopyBytes(ViewBytes(magic));
  AppendBytes(bytes, payload);
  AppendBytes(bytes, ComputeDigest(bytes));
  return bytes;
}

std::optional<std::string> ReadFilePayload(const fs::path& path, std::string_view magic) {
  const Result<Bytes> bytes = ReadFile(path);
  if (!bytes.IsOk() || bytes->size() < magic.size() + sizeof(Digest)) return std::nullopt;
  const ByteView payload =
      ByteView(*bytes).first(bytes->size() - sizeof(Digest)).subspan(magic.size());
  if (*bytes != EncodeFile(magic, payload)) return std::nullopt;
  return std::string(ViewText(payload));
}

Status WriteIntegerFile(const fs::path& path, std::string_view magic, int64_t value) {
  return WriteFileAtomically(path, {EncodeFile(magic, ViewBytes(std::span(&value, 1)))});
}

std::optional<int64_t> ReadIntegerFile(const fs::path& path, std::string_view magic) {
  const std::optional<std::string> payload = ReadFilePayload(path, magic);
  int64_t value = 0;
  if (!payload || payload->size() != sizeof(value)) return std::nullopt;
  std::memcpy(&value, payload->data(), sizeof(value));
  return value;
}

template <typename Message>
Message ReadMessageFile(const fs::path& path, std::string_view magic) {
  Message message;
  return message.ParseFromString(ReadFilePayload(path, magic).value_or("")) ? message : Message();
}

template <typename Message>
Status WriteMessageFile(const fs::path& path, std::string_view magic, const Message& message) {
  return WriteFileAtomically(path, {EncodeFile(magic, ViewBytes(message.SerializeAsString()))});
}

Status RemoveTree(const fs::path& path) {
  std::error_code error;
  fs::remove_all(path, error);
  if (!error) return {};
  return MakeError(StatusCode::kIoError, "cannot remove {}: {}", path.string(), error.message());
}

}  // namespace

bool MemberDirectory::HasData() const {
  std::error_code error;
  for (fs::directory_iterator entry(GetWriteAheadLogDirectory(), error);
       entry != fs::directory_iterator(); entry.increment(error)) {
    if (entry->path().extension() == ".wal") return true;
  }
  // Data that cannot be read is damaged, not absent, and must never be replaced by a new cluster.
  return error && error != std::errc::no_such_file_or_directory;
}

proto::StoredMarker MemberDirectory::ReadStoredMarker() const {
  if (!HasData()) return {};
  const fs::path path = GetDataDirectory() / "marker";
  auto marker = ReadMessageFile<proto::StoredMarker>(path, kMarkerMagic);
  if (marker.marker() != 0) return marker;
  const std::optional<int64_t> legacy_marker = ReadIntegerFile(path, kLegacyMarkerMagic);
  if (!legacy_marker) {
    marker = ReadMessageFile<proto::StoredMarker>(GetDataDirectory() / kBackupName, kMarkerMagic);
    marker.set_is_backup(true);
    return marker;
  }
  marker.set_marker(*legacy_marker);
  // Version 0.4.0 wrote this file, and an earlier version may have run on the disk since.
  marker.set_station_id(
      ReadFilePayload(GetDataDirectory() / "station", kStationMagic).value_or(""));
  return marker;
}

bool IsMarkerAdvance(const proto::StoredMarker& current, const proto::StoredMarker& next) {
  return current.marker() != 0 && !current.needs_new_cluster() && !next.needs_new_cluster() &&
         !next.is_damaged();
}

Status MemberDirectory::WriteMarker(const proto::StoredMarker& marker) const {
  const fs::path path = GetDataDirectory() / "marker";
  const fs::path backup_path = GetDataDirectory() / kBackupName;
  const auto current = ReadMessageFile<proto::StoredMarker>(path, kMarkerMagic);
  std::error_code error;
  const bool is_advance = IsMarkerAdvance(current, marker) && fs::remove(backup_path, error);
  if (is_advance) fs::create_hard_link(path, backup_path, error);
  CODEDLM_RETURN_IF_ERROR(WriteMessageFile(path, kMarkerMagic, marker));
  return is_advance && !error ? Status() : WriteMessageFile(backup_path, kMarkerMagic, marker);
}

proto::StoredTrust MemberDirectory::ReadTrust() const {
  return ReadMessageFile<proto::StoredTrust>(root_ / "state", kTrustMagic);
}

Status MemberDirectory::WriteTrust(const proto::StoredTrust& trust) const {
  return WriteMessageFile(root_ / "state", kTrustMagic, trust);
}

uint32_t MemberDirectory::ReadEpoch() const {
  return HasData() ? ReadIntegerFile(GetDataDirectory() / "epoch", kEpochMagic).value_or(0) : 0;
}

Status MemberDirectory::WriteEpoch(uint32_t epoch) const {
  return WriteIntegerFile(GetDataDirectory() / "epoch", kEpochMagic, epoch);
}

std::optional<uint32_t> MemberDirectory::ReadOwner() const {
  if (!HasData()) return std::nullopt;
  return ReadIntegerFile(GetDataDirectory() / "owner", kOwnerMagic);
}

Status MemberDirectory::WriteOwner(uint32_t coordinator_id) const {
  return WriteIntegerFile(GetDataDirectory() / "owner", kOwnerMagic, coordinator_id);
}

Status MemberDirectory::DiscardData() const {
  const fs::path discarded = root_ / "etcd.discarded";
  CODEDLM_RETURN_IF_ERROR(RemoveTree(discarded));
  std::error_code error;
  if (!fs::exists(GetDataDirectory(), error)) return {};
  CODEDLM_RETURN_IF_ERROR(RenameDurably(GetDataDirectory(), discarded));
  return RemoveTree(discarded);
}

void MemberDirectory::RotateLogFile() const {
  codedlm::RotateLogFile(GetLogFile(), kMaxLogFileBytes);
}

uint64_t MemberDirectory::GetFreeBytes() const {
  struct statvfs volume {};
  if (statvfs(root_.c_str(), &volume) != 0 || (volume.f_flag & ST_RDONLY) != 0) return 0;
  // After an error, ext4 of recent kernels refuses writes without setting ST_RDONLY.
  const int descriptor = open(GetLogFile().c_str(), O_WRONLY | O_CLOEXEC);
  if (descriptor < 0 && (errno == EROFS || errno == EIO)) return 0;
  if (descriptor >= 0) close(descriptor);
  return uint64_t{volume.f_bavail} * volume.f_frsize;
}

}  // namespace codedlm::store
