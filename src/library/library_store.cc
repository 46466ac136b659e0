#include "library/library_store.h"

#include <algorithm>

#include "base/file.h"
#include "cooperative/signature.h"
#include "library/passage.h"

namespace codedlm::library {
namespace {

constexpr std::string_view kManifestPurpose = "codedlm library manifest 1";
constexpr size_t kMaxPendingManifestCount = 4;
// With a manifest, they fit in the header of one frame.
constexpr size_t kMaxPartsPerMessage = 6;
constexpr size_t kEstimatedPageBytes = 3000;
constexpr size_t kMaxConflictingVersionCount = 16;
constexpr size_t kMaxAncestorCount = 1000;
// Of a version: the revision, a hyphen and 64 bits of the digest.
constexpr size_t kAncestorIdSize = 37;

// Sets the revision and the ancestors of `content`.
void SetAncestry(const std::vector<Manifest>& parents, int64_t unix_seconds,
                 proto::LibraryManifest& content) {
  uint64_t revision = std::max<int64_t>(unix_seconds, 0);
  std::set<std::string> ids;
  std::string max_omitted_id;
  for (const Manifest& parent : parents) {
    revision = std::max(revision, parent.content.revision() + 1);
    ids.insert(parent.content.ancestor_ids().begin(), parent.content.ancestor_ids().end());
    if (!parent.version.empty()) ids.insert(parent.version.substr(0, kAncestorIdSize));
    max_omitted_id = std::max(max_omitted_id, parent.content.max_omitted_ancestor_id());
  }
  for (; ids.size() > kMaxAncestorCount; ids.erase(ids.begin()))
    max_omitted_id = std::max(max_omitted_id, *ids.begin());
  content.set_revision(revision);
  content.mutable_ancestor_ids()->Add(ids.begin(), ids.end());
  content.set_max_omitted_ancestor_id(max_omitted_id);
}

}  // namespace

bool DescendsFrom(const Manifest& later, const Manifest& earlier) {
  const std::string id = earlier.version.substr(0, kAncestorIdSize);
  const auto& ancestor_ids = later.content.ancestor_ids();
  return later.version == earlier.version || id <= later.content.max_omitted_ancestor_id() ||
         std::binary_search(ancestor_ids.begin(), ancestor_ids.end(), id);
}

proto::LibraryManifest::Document EncodeDocument(const std::string& name,
                                                const std::vector<std::string>& pages,
                                                std::vector<std::string>& parts,
                                                bool has_page_numbers) {
  proto::LibraryManifest::Document document;
  document.set_name(name);
  document.set_reader_version(kReaderVersion);
  size_t text_bytes = 0;
  for (const std::string& page : pages) text_bytes += page.size();
  document.set_page_count(has_page_numbers ? pages.size() : 1 + text_bytes / kEstimatedPageBytes);
  proto::LibraryPart part;
  part.set_document_name(name);
  const auto close_part = [&] {
    parts.push_back(part.SerializeAsString());
    document.add_part_digests(std::string(ViewText(ComputeDigest(ViewBytes(parts.back())))));
    part.clear_passages();
  };
  for (size_t index = 0; index < pages.size(); ++index) {
    for (std::string& text : SplitPage(pages[index])) {
      if (part.ByteSizeLong() + 2 * kMaxPassageBytes > kMaxPartBytes) close_part();
      proto::LibraryPart::Passage& passage = *part.add_passages();
      passage.set_page(has_page_numbers ? index + 1 : 0);
      passage.set_text(std::move(text));
    }
  }
  if (part.passages_size() > 0) close_part();
  return document;
}

LibraryStore::LibraryStore(std::filesystem::path directory, std::shared_ptr<EVP_PKEY> public_key,
                           std::optional<uint64_t> reserved_disk_bytes)
    : directory_(std::move(directory)),
      public_key_(std::move(public_key)),
      reserved_disk_bytes_(reserved_disk_bytes) {
  const Result<Bytes> bytes = ReadFile(directory_ / "manifest");
  Result<Manifest> manifest =
      bytes.IsOk() ? ParseManifest(std::string(ViewText(*bytes))) : bytes.GetStatus();
  std::error_code error;
  has_damaged_manifest_ = !manifest.IsOk() && exists(directory_ / "manifest", error);
  if (manifest.IsOk()) installed_ = *std::move(manifest);
  for (const std::filesystem::path& path : ListReadableEntries(directory_ / "parts")) {
    if (const auto digest = ParseHexDigest(path.filename().string())) stored_parts_.insert(*digest);
  }
  CountPendingParts();
}

uint64_t LibraryStore::GetPartBytes(const Digest& digest) const {
  std::error_code error;
  const uint64_t bytes = file_size(GetPartFile(digest), error);
  return error ? 0 : bytes;
}

Status LibraryStore::CheckDiskSpace(uint64_t bytes) const {
  if (!reserved_disk_bytes_) return {};
  std::error_code error;
  const uint64_t free_bytes = space(directory_, error).available;
  if (free_bytes >= *reserved_disk_bytes_ + bytes) return {};
  uint64_t library_bytes = bytes;
  for (const Digest& digest : stored_parts_) {
    if (library_bytes <= kMaxExemptLibraryBytes) library_bytes += GetPartBytes(digest);
  }
  if (library_bytes <= kMaxExemptLibraryBytes) return {};
  return MakeError(
      StatusCode::kResourceExhausted,
      "the library needs at least {} further bytes with its index, but the disk has {} "
      "free, of which {} are reserved for the store; remove documents",
      bytes, free_bytes, *reserved_disk_bytes_);
}

Status LibraryStore::StorePart(const Digest& digest, const std::string& part) {
  CODEDLM_RETURN_IF_ERROR(CreateDirectories(directory_ / "parts"));
  const uint64_t added_bytes = installed_.part_digests.contains(digest) ? 0 : part.size();
  CODEDLM_RETURN_IF_ERROR(
      CheckDiskSpace(part.size() + kIndexSizeFactor * (pending_part_bytes_ + added_bytes)));
  CODEDLM_RETURN_IF_ERROR(WriteFileAtomically(GetPartFile(digest), {ViewBytes(part)}));
  stored_parts_.insert(digest);
  pending_part_bytes_ += added_bytes;
  return {};
}

void LibraryStore::CountPendingParts() {
  pending_part_bytes_ = 0;
  for (const Digest& digest : stored_parts_) {
    if (!installed_.part_digests.contains(digest)) pending_part_bytes_ += GetPartBytes(digest);
  }
}

Result<std::string> LibraryStore::ReadPart(const Digest& digest) {
  const Result<Bytes> bytes = ReadFile(GetPartFile(digest));
  if (bytes.IsOk() && ComputeDigest(*bytes) == digest) return std::string(ViewText(*bytes));
  stored_parts_.erase(digest);
  std::error_code error;
  if (bytes.IsOk()) remove(GetPartFile(digest), error);
  return MakeError(StatusCode::kCorruption, "{} is missing or damaged",
                   GetPartFile(digest).string());
}

Status LibraryStore::SignRevision(EVP_PKEY& signing_key,
                                  const std::vector<proto::LibraryManifest::Document>& documents,
                                  const std::vector<std::string>& new_parts, int64_t unix_seconds,
                                  const std::vector<Manifest>& replaced_manifests) {
  proto::LibraryManifest content;
  std::vector<Manifest> parents = replaced_manifests;
  parents.push_back(installed_);
  SetAncestry(parents, unix_seconds, content);
  content.mutable_documents()->Add(documents.begin(), documents.end());
  size_t page_count = 0;
  for (const auto& document : documents) page_count += document.page_count();
  if (page_count > kMaxLibraryPageCount || content.ByteSizeLong() > kMaxManifestBytes) {
    return MakeError(
        StatusCode::kResourceExhausted,
        "the library would have {} pages and a manifest of {} bytes; the limits are {} "
        "and {}",
        page_count, content.ByteSizeLong(), kMaxLibraryPageCount, kMaxManifestBytes);
  }
  proto::LibraryMessage message;
  message.set_signed_manifest(
      cooperative::SignMessage(signing_key, kManifestPurpose, content.SerializeAsString()));
  message.mutable_parts()->Add(new_parts.begin(), new_parts.end());
  CODEDLM_RETURN_IF_ERROR(MergeData(message).GetStatus());
  if (installed_.signed_bytes == message.signed_manifest()) return {};
  return MakeError(StatusCode::kCorruption,
                   "{} lacks parts of other documents; synchronize it with a station, or add or "
                   "remove those documents",
                   directory_.string());
}

Result<bool> LibraryStore::MergeData(const proto::LibraryMessage& message) {
  bool has_new_data = false;
  if (!message.signed_manifest().empty()) {
    CODEDLM_ASSIGN_OR_RETURN(const Manifest manifest, ParseManifest(message.signed_manifest()));
    CODEDLM_RETURN_IF_ERROR(CheckDescent(manifest));
    has_new_data =
        manifest.version > installed_.version && !pending_manifests_.contains(manifest.version);
    if (has_new_data) AddPendingManifest(manifest);
  }
  for (const std::string& part : message.parts()) {
    const Digest digest = ComputeDigest(ViewBytes(part));
    if (stored_parts_.contains(digest) || !IsPartListed(digest)) continue;
    CODEDLM_RETURN_IF_ERROR(StorePart(digest, part));
    has_new_data = true;
  }
  CODEDLM_RETURN_IF_ERROR(InstallCompleteManifest());
  return has_new_data;
}

void LibraryStore::AddRequestedData(const proto::LibraryMessage& request,
                                    proto::LibraryMessage& reply) {
  if (request.requests_manifest()) reply.set_signed_manifest(installed_.signed_bytes);
  const int count = std::min<int>(request.requested_parts_size(), kMaxPartsPerMessage);
  for (int index = 0; index < count; ++index) {
    const std::optional<Digest> digest = ReadDigest(request.requested_parts(index));
    if (!digest || !stored_parts_.contains(*digest)) continue;
    if (Result<std::string> part = ReadPart(*digest); part.IsOk()) reply.add_parts(*part);
  }
}

bool LibraryStore::AddRequests(const std::string& peer_version, size_t max_part_count,
                               proto::LibraryMessage& message) const {
  const auto pending = pending_manifests_.find(peer_version);
  const bool is_pending = pending != pending_manifests_.end();
  if (peer_version > installed_.version && !is_pending) {
    message.set_requests_manifest(true);
    return true;
  }
  if (peer_version < installed_.version) return false;
  for (const Digest& digest :
       ListMissingParts(is_pending ? pending->second : installed_, max_part_count)) {
    message.add_requested_parts(std::string(ViewText(digest)));
  }
  return message.requested_parts_size() > 0;
}

Result<proto::LibraryMessage> LibraryStore::ExchangeMessage(const proto::LibraryMessage& message) {
  CODEDLM_RETURN_IF_ERROR(MergeData(message).GetStatus());
  proto::LibraryMessage reply;
  reply.set_version(installed_.version);
  AddRequestedData(message, reply);
  AddRequests(message.version(), kMaxPartsPerMessage, reply);
  return reply;
}

Result<Manifest> LibraryStore::ParseManifest(std::string signed_bytes) const {
  Manifest manifest{.signed_bytes = std::move(signed_bytes)};
  const std::optional<std::string_view> bytes =
      cooperative::VerifyMessage(*public_key_, kManifestPurpose, manifest.signed_bytes);
  if (!bytes || !manifest.content.ParseFromString(std::string(*bytes))) {
    return MakeError(StatusCode::kPermissionDenied,
                     "the library's manifest does not have this cooperative's signature");
  }
  manifest.version = fmt::format("{:020}-{}", manifest.content.revision(),
                                 FormatHex(ComputeDigest(ViewBytes(*bytes))));
  for (const proto::LibraryManifest::Document& document : manifest.content.documents()) {
    for (const std::string& digest : document.part_digests())
      manifest.part_digests.insert(ReadDigest(digest).value_or(Digest()));
  }
  return manifest;
}

std::filesystem::path LibraryStore::GetPartFile(const Digest& digest) const {
  return directory_ / "parts" / FormatHex(digest);
}

std::vector<Digest> LibraryStore::ListMissingParts(const Manifest& manifest,
                                                   size_t max_count) const {
  std::vector<Digest> digests;
  std::ranges::set_difference(manifest.part_digests, stored_parts_, std::back_inserter(digests));
  digests.resize(std::min(digests.size(), max_count));
  return digests;
}

bool LibraryStore::IsPartListed(const Digest& digest) const {
  return installed_.part_digests.contains(digest) ||
         std::ranges::any_of(pending_manifests_, [&](const auto& entry) {
           return entry.second.part_digests.contains(digest);
         });
}

Status LibraryStore::CheckDescent(const Manifest& manifest) {
  if (manifest.version <= installed_.version || DescendsFrom(manifest, installed_)) return {};
  if (conflicting_versions_.size() == kMaxConflictingVersionCount)
    conflicting_versions_.erase(conflicting_versions_.begin());
  conflicting_versions_.insert(manifest.version);
  return MakeError(StatusCode::kConflict,
                   "revision {} of the library was not made from the installed revision {}; run "
                   "`codedlm library sync`",
                   manifest.content.revision(), installed_.content.revision());
}

Status LibraryStore::InstallCompleteManifest() {
  const auto complete =
      std::find_if(pending_manifests_.rbegin(), pending_manifests_.rend(),
                   [&](const auto& entry) { return ListMissingParts(entry.second, 1).empty(); });
  if (complete == pending_manifests_.rend()) return {};
  CODEDLM_RETURN_IF_ERROR(CreateDirectories(directory_));
  CODEDLM_RETURN_IF_ERROR(
      WriteFileAtomically(directory_ / "manifest", {ViewBytes(complete->second.signed_bytes)}));
  installed_ = std::move(complete->second);
  has_damaged_manifest_ = false;
  pending_manifests_.erase(pending_manifests_.begin(), complete.base());
  std::erase_if(pending_manifests_,
                [&](const auto& entry) { return !DescendsFrom(entry.second, installed_); });
  conflicting_versions_.clear();
  DeleteUnlistedParts();
  return {};
}

// The parts of an ancestor that did not fit would keep its correction from fitting.
void LibraryStore::AddPendingManifest(const Manifest& manifest) {
  if (pending_manifests_.size() == kMaxPendingManifestCount)
    pending_manifests_.erase(pending_manifests_.begin());
  const auto position = pending_manifests_.emplace(manifest.version, manifest).first;
  if (CheckDiskSpace(kIndexSizeFactor * (pending_part_bytes_ + 2 * kMaxPartBytes)).IsOk()) return;
  pending_manifests_.erase(pending_manifests_.begin(), position);
  DeleteUnlistedParts();
}

void LibraryStore::DeleteUnlistedParts() {
  std::erase_if(stored_parts_, [&](const Digest& digest) {
    std::error_code error;
    return !IsPartListed(digest) && remove(GetPartFile(digest), error);
  });
  CountPendingParts();
}

}  // namespace codedlm::library
