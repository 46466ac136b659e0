#pragma once

#include <openssl/types.h>

#include <filesystem>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/digest.h"
#include "base/status.h"
#include "library/library.pb.h"

namespace codedlm::library {

// A part is closed before it exceeds this, so that a frame delays others only briefly.
inline constexpr size_t kMaxPartBytes = 64 << 10;
// The manifest must fit in the header of one frame.
inline constexpr size_t kMaxManifestBytes = 512 << 10;
inline constexpr size_t kMaxLibraryPageCount = 100'000;
// The index of a part takes up to this many times its bytes.
inline constexpr uint64_t kIndexSizeFactor = 3;
// A library of this size cannot endanger the store, and may use its reserve.
inline constexpr uint64_t kMaxExemptLibraryBytes = uint64_t{1} << 20;

// One revision of the library.
struct Manifest {
  proto::LibraryManifest content;
  std::string signed_bytes;
  // Empty for revision 0. Compares as the revision does, and breaks a tie by the digest.
  std::string version;
  std::set<Digest> part_digests;
};

// Whether `later` is `earlier`, or was made from it. If neither of two manifests descends from the
// other, they conflict: each may have changes that the other lacks.
bool DescendsFrom(const Manifest& later, const Manifest& earlier);

// Raise it when a fix of a reader or of the passages changes the values that a file gives. The
// library commands then name the documents to add again.
inline constexpr uint32_t kReaderVersion = 1;

// Appends `pages`, which are valid UTF-8, to `parts` as encoded LibraryPart messages. Returns the
// manifest's entry. Without `has_page_numbers`, its page count is an estimate from the text's size.
proto::LibraryManifest::Document EncodeDocument(const std::string& name,
                                                const std::vector<std::string>& pages,
                                                std::vector<std::string>& parts,
                                                bool has_page_numbers = true);

// One copy of the library, in the operator's directory or on a coordinator:
//
//   manifest      the installed revision, with the cooperative's signature
//   parts/DIGEST  the parts that it lists, and those of a later revision that is being received
//
// A manifest is installed once all of its parts are on the disk, and only over one of its
// ancestors. The methods block, and one thread at a time may call them.
class LibraryStore {
 public:
  // A manifest file without a valid signature counts as absent, so that another copy replaces it.
  // On a coordinator, the parts and their index leave `reserved_disk_bytes` free.
  LibraryStore(std::filesystem::path directory, std::shared_ptr<EVP_PKEY> public_key,
               std::optional<uint64_t> reserved_disk_bytes = std::nullopt);

  const Manifest& GetManifest() const { return installed_; }
  bool HasDamagedManifest() const { return has_damaged_manifest_; }
  // Whether a part of the installed revision is missing, or was found to be damaged.
  bool HasMissingParts() const { return !ListMissingParts(installed_, 1).empty(); }
  // The later versions that MergeData has refused since the last installation.
  const std::set<std::string>& GetConflictingVersions() const { return conflicting_versions_; }
  // Fails if the cooperative has not signed `signed_bytes`.
  Result<Manifest> ParseManifest(std::string signed_bytes) const;
  // Deletes a part that fails its digest, so that it is requested again.
  Result<std::string> ReadPart(const Digest& digest);
  uint64_t GetPartBytes(const Digest& digest) const;  // 0 for a missing part.
  // Fails with kResourceExhausted unless the disk has `bytes` beyond the reserved ones, or the
  // library stays within kMaxExemptLibraryBytes.
  Status CheckDiskSpace(uint64_t bytes) const;

  // Installs the next revision, with `documents`. `new_parts` are those that this copy lacks. It
  // descends from the installed revision, and from each of `replaced_manifests`.
  Status SignRevision(EVP_PKEY& signing_key,
                      const std::vector<proto::LibraryManifest::Document>& documents,
                      const std::vector<std::string>& new_parts, int64_t unix_seconds,
                      const std::vector<Manifest>& replaced_manifests = {});

  // Merges the manifest and the parts of `message`, ignoring those that are not needed. Fails if
  // the cooperative has not signed the manifest, and with kConflict if that is later than the
  // installed one but does not descend from it. Fails as CheckDiskSpace if the
  // new parts and their index do not fit. Returns whether any was new.
  Result<bool> MergeData(const proto::LibraryMessage& message);
  // Adds the data that `request` asks for to `reply`, as far as this copy has it.
  void AddRequestedData(const proto::LibraryMessage& request, proto::LibraryMessage& reply);
  // Adds the next requests for a copy with `peer_version` to `message`. Returns whether it has any.
  bool AddRequests(const std::string& peer_version, size_t max_part_count,
                   proto::LibraryMessage& message) const;
  // The three steps above, for one message of the exchange between the operator and a coordinator.
  Result<proto::LibraryMessage> ExchangeMessage(const proto::LibraryMessage& message);

 private:
  std::filesystem::path GetPartFile(const Digest& digest) const;
  std::vector<Digest> ListMissingParts(const Manifest& manifest, size_t max_count) const;
  bool IsPartListed(const Digest& digest) const;
  Status CheckDescent(const Manifest& manifest);
  Status StorePart(const Digest& digest, const std::string& part);
  void CountPendingParts();
  void AddPendingManifest(const Manifest& manifest);
  void DeleteUnlistedParts();
  Status InstallCompleteManifest();

  std::filesystem::path directory_;
  std::shared_ptr<EVP_PKEY> public_key_;
  std::optional<uint64_t> reserved_disk_bytes_;
  uint64_t pending_part_bytes_ = 0;  // Of the stored parts that installed_ does not list.
  Manifest installed_;
  bool has_damaged_manifest_ = false;
  std::map<std::string, Manifest> pending_manifests_;  // Descendants of installed_, by version.
  std::set<std::string> conflicting_versions_;
  std::set<Digest> stored_parts_;
};

}  // namespace codedlm::library
