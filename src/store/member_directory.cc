#include "store/member_directory.h"

#include <algorithm>
#include <cstring>
#include <string_view>

#include "base/digest.h"
#include "base/file.h"

namespace codedlm {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kMarkerMagic = "codedlm marker 1";

// The magic text, the revision as 8 bytes, and the digest of both.
Bytes EncodeMarker(Revision revision) {
  Bytes bytes = CopyBytes(ViewBytes(kMarkerMagic));
  AppendBytes(bytes, ViewBytes(std::span(&revision, 1)));
  AppendBytes(bytes, ComputeDigest(bytes));
  return bytes;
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
  for (fs::directory_iterator entry(GetDataDirectory() / "member" / "wal", error);
       entry != fs::directory_iterator(); entry.increment(error)) {
    if (entry->path().extension() == ".wal") return true;
  }
  // Data that cannot be read is damaged, not absent, and must never be replaced by a new cluster.
  return error && error != std::errc::no_such_file_or_directory;
}

Revision MemberDirectory::ReadMarker() const {
  const Result<Bytes> bytes = ReadFile(GetDataDirectory() / "marker");
  Revision revision = 0;
  if (!HasData() || !bytes.IsOk() || bytes->size() < kMarkerMagic.size() + sizeof(revision))
    return 0;
  std::memcpy(&revision, bytes->data() + kMarkerMagic.size(), sizeof(revision));
  return *bytes == EncodeMarker(revision) ? revision : 0;
}

Status MemberDirectory::WriteMarker(Revision revision) const {
  return WriteFileAtomically(GetDataDirectory() / "marker", {EncodeMarker(revision)});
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

}  // namespace codedlm
