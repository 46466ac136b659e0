#include "store/member_directory.h"

#include <algorithm>
#include <cstring>
#include <string_view>

#include "base/digest.h"
#include "base/file.h"

namespace codedlm::store {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kMarkerMagic = "codedlm marker 1";
constexpr std::string_view kEpochMagic = "codedlm epoch 1";
constexpr std::string_view kOwnerMagic = "codedlm owner 1";

// The magic text, the value as 8 bytes, and the digest of both.
Bytes EncodeIntegerFile(std::string_view magic, int64_t value) {
  Bytes bytes = CopyBytes(ViewBytes(magic));
  AppendBytes(bytes, ViewBytes(std::span(&value, 1)));
  AppendBytes(bytes, ComputeDigest(bytes));
  return bytes;
}

std::optional<int64_t> ReadIntegerFile(const fs::path& path, std::string_view magic) {
  const Result<Bytes> bytes = ReadFile(path);
  int64_t value = 0;
  if (!bytes.IsOk() || bytes->size() < magic.size() + sizeof(value)) return std::nullopt;
  std::memcpy(&value, bytes->data() + magic.size(), sizeof(value));
  return *bytes == EncodeIntegerFile(magic, value) ? std::optional(value) : std::nullopt;
}

Status RemoveTree(const fs::path& path) {
  std::error_code error;
  fs::remove_all(path, error);
  if (!error) return {};
  return MakeError(StatusCode::kIoError, "cannot remove {}: {}", path.string(), error.message());
}

}  // namespace

fs::path MemberDirectory::FindWriteAheadLog(std::error_code& error) const {
  for (fs::directory_iterator entry(GetDataDirectory() / "member" / "wal", error);
       entry != fs::directory_iterator(); entry.increment(error)) {
    if (entry->path().extension() == ".wal") return entry->path();
  }
  return {};
}

bool MemberDirectory::HasData() const {
  std::error_code error;
  if (!FindWriteAheadLog(error).empty()) return true;
  // Data that cannot be read is damaged, not absent, and must never be replaced by a new cluster.
  return error && error != std::errc::no_such_file_or_directory;
}

Marker MemberDirectory::ReadMarker() const {
  return HasData() ? ReadIntegerFile(GetDataDirectory() / "marker", kMarkerMagic).value_or(0) : 0;
}

Status MemberDirectory::WriteMarker(Marker marker) const {
  return WriteFileAtomically(GetDataDirectory() / "marker",
                             {EncodeIntegerFile(kMarkerMagic, marker)});
}

uint32_t MemberDirectory::ReadEpoch() const {
  return HasData() ? ReadIntegerFile(GetDataDirectory() / "epoch", kEpochMagic).value_or(0) : 0;
}

Status MemberDirectory::WriteEpoch(uint32_t epoch) const {
  return WriteFileAtomically(GetDataDirectory() / "epoch", {EncodeIntegerFile(kEpochMagic, epoch)});
}

std::optional<proto::EtcdIdentity> MemberDirectory::ReadIdentity() const {
  std::error_code error;
  const Result<File> file = File::OpenForReading(FindWriteAheadLog(error));
  Bytes header(kEtcdLogHeaderBytes);
  if (!file.IsOk() || !file->ReadBytes(0, header).IsOk()) return std::nullopt;
  return ParseEtcdIdentity(header);
}

std::optional<uint32_t> MemberDirectory::ReadOwner() const {
  if (!HasData()) return std::nullopt;
  return ReadIntegerFile(GetDataDirectory() / "owner", kOwnerMagic);
}

Status MemberDirectory::WriteOwner(uint32_t coordinator_id) const {
  return WriteFileAtomically(GetDataDirectory() / "owner",
                             {EncodeIntegerFile(kOwnerMagic, coordinator_id)});
}

Status MemberDirectory::DiscardData() const {
  const fs::path discarded = root_ / "etcd.discarded";
  CODEDLM_RETURN_IF_ERROR(RemoveTree(discarded));
  std::error_code error;
  if (!fs::exists(GetDataDirectory(), error)) return {};
  CODEDLM_RETURN_IF_ERROR(RenameDurably(GetDataDirectory(), discarded));
  return RemoveTree(discarded);
}

uint64_t MemberDirectory::GetFreeBytes() const {
  std::error_code error;
  const fs::space_info space = fs::space(root_, error);
  return error ? 0 : space.available;
}

}  // namespace codedlm::store
