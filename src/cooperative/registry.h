#pragma once

#include <openssl/types.h>

#include <array>
#include <filesystem>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "base/digest.h"
#include "base/status.h"
#include "cooperative/member_key.h"
#include "net/endpoint.h"

namespace codedlm::cooperative {

// A record's name is one of these prefixes, and a subject.
inline constexpr std::string_view kKeyRecordPrefix = "key/";          // A user.
inline constexpr std::string_view kStationRecordPrefix = "station/";  // A station's name.
// The ID of a revoked key, of which the signer may have no record.
inline constexpr std::string_view kIdRecordPrefix = "id/";
// A member's id, '#', and the random id of this revocation. It revokes each key of the member that
// does not list that id, which are those whose signer did not know the revocation.
inline constexpr std::string_view kMemberRevocationPrefix = "name-revocation/";
// A station's name, '#', and a digest of its CA. A name has one station record, so these keep the
// stations that have lost it. Such a record is revoked if the station was removed. Otherwise a copy
// that did not know the station has given its name to another.
inline constexpr std::string_view kFormerStationRecordPrefix = "former-station/";
// Revocations count too.
inline constexpr size_t kMaxRegistryRecordCount = 5'000;
// Bounds the length of a key, which lists the revocations of its member.
inline constexpr size_t kMaxMemberRevocationCount = 200;
// The serial of a revoked record is the next multiple of this. It exceeds any clock, so only a copy
// that has this record can sign a later one.
inline constexpr uint64_t kRevocationSerialStep = uint64_t{1} << 40;

// One statement of the cooperative about a member key or a station.
struct RegistryRecord {
  std::string GetSubject() const { return name.substr(name.find('/') + 1); }
  // False for the record of an active key, which no station needs in order to check that key.
  bool HasPriority() const { return is_revoked || !name.starts_with(kKeyRecordPrefix); }

  std::string name;
  uint64_t serial = 0;  // Of two records with one name, the higher serial counts.
  bool is_revoked = false;
  int64_t created_unix_seconds = 0;
  // For a station: its CA as PEM, and where its coordinators accept other stations, by id.
  std::string coordinator_ca;
  std::vector<net::Endpoint> coordinators;

  std::string signed_bytes;  // All of the above, with the cooperative's signature.
  size_t bucket_index = 0;   // Follows from `name`.
};

// Returns the start of the names of the revocations of the member with `member_id`.
std::string MakeMemberRevocationPrefix(std::string_view member_id);
uint32_t ParseRevocationId(const RegistryRecord& member_revocation);

// A hash of the records in each bucket. Two registries exchange only the buckets that differ.
using RegistrySummary = std::array<uint64_t, 64>;

// A set of signed records. Merging never drops a name or lowers a serial, so copies converge in
// whatever order they meet, and an old copy cannot undo a revocation.
class Registry {
 public:
  explicit Registry(std::shared_ptr<EVP_PKEY> public_key) : public_key_(std::move(public_key)) {}

  // Ignores a record that is known or outdated. Fails unless the cooperative has signed it.
  Status MergeRecord(std::string_view signed_bytes);
  Status MergeRecords(const std::vector<std::string>& signed_records);
  // Signs and merges `record`. The serial of an active one is the time, so that it also replaces
  // records that this copy lacks because it was restored from a backup.
  Status SignRecord(EVP_PKEY& signing_key, RegistryRecord record, int64_t unix_seconds);
  // Signs the record of a new key, which no revocation in this copy covers, and returns its user.
  Result<std::string> SignMemberKey(EVP_PKEY& signing_key, std::string_view name,
                                    int64_t unix_seconds);
  Status SignMemberRevocation(EVP_PKEY& signing_key, std::string_view member_id);

  Status MergeFile(const std::filesystem::path& path);
  Status WriteFile(const std::filesystem::path& path) const;

  EVP_PKEY& GetPublicKey() const { return *public_key_; }
  const std::map<std::string, RegistryRecord>& GetRecords() const { return records_; }  // By name.
  const RegistryRecord* FindRecord(std::string_view prefix, std::string_view subject) const;
  std::vector<RegistryRecord> ListRecords(std::string_view prefix) const;
  bool IsKeyRevoked(std::string_view user) const;
  // Whether this object has merged a removal with the name and the CA of `station`, even one that
  // lost to a higher serial.
  bool IsStationRemoved(const RegistryRecord& station) const;
  // The missing records of kFormerStationRecordPrefix for what this object has merged.
  std::vector<RegistryRecord> ListUnsignedFormerStations() const;
  Status SignFormerStations(EVP_PKEY& signing_key, int64_t unix_seconds);

  const RegistrySummary& GetSummary() const { return summary_; }
  // Of the records with RegistryRecord::HasPriority.
  const RegistrySummary& GetPrioritySummary() const { return priority_summary_; }
  // Returns the signed records of the buckets with a bit in `bucket_mask`, those with priority
  // first.
  std::vector<std::string> ListBucketRecords(uint64_t bucket_mask,
                                             bool requires_priority = false) const;
  // Returns a bit for each bucket whose hash differs in `other`.
  uint64_t CompareSummary(const RegistrySummary& other) const;

 private:
  void RememberFormerStation(RegistryRecord station);
  void ToggleRecordHash(const RegistryRecord& record);

  std::shared_ptr<EVP_PKEY> public_key_;
  std::map<std::string, RegistryRecord> records_;
  RegistrySummary summary_{};
  RegistrySummary priority_summary_{};
  std::map<std::string, RegistryRecord> former_stations_;  // For SignFormerStations, by name.
  std::set<Digest> merged_digests_;  // Saves a signature check for each repeated record.
};

// What two holders of a registry send each other.
struct RegistryUpdate {
  std::optional<RegistrySummary> summary;  // Of the sender.
  std::vector<std::string> signed_records;
  uint64_t requested_buckets = 0;  // These four are as in RegistryMessage.
  bool is_bucket_reply = false;
  std::optional<RegistrySummary> priority_summary;
  uint64_t requested_priority_buckets = 0;
};

std::string EncodeRegistryUpdate(const RegistryUpdate& update);
Result<RegistryUpdate> DecodeRegistryUpdate(const std::string& bytes);

}  // namespace codedlm::cooperative
