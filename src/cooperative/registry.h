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

inline constexpr std::string_view kKeyRecordPrefix = "key/";          // Before a user.
inline constexpr std::string_view kStationRecordPrefix = "station/";  // Before a station's name.
// These records revoke keys of which the signer may have no record. One is before a key's ID. The
// other is before a folded name, and revokes the keys of that name up to the record's serial.
inline constexpr std::string_view kIdRecordPrefix = "id/";
inline constexpr std::string_view kNameRecordPrefix = "name/";
// A record of kNameRecordPrefix replaces the former one, and only clocks order two that are
// concurrent. Each revocation of a name therefore also has a record of its own, which versions up
// to 0.3.0 only store. After this prefix, it has the loosely folded name, '#', and a random tag.
// Its serial counts the revocations of the name that its signer knew, including itself.
inline constexpr std::string_view kHistoryRecordPrefix = "name-revocation/";
// A key has the tags of this many of the latest revocations of its name.
inline constexpr uint32_t kRevocationTagWindow = 4;
// A name has one station record, so these keep the stations that have lost it. The prefix is before
// the name, '#', and a digest of the CA. Such a record is revoked if the station was removed.
// Otherwise a copy that did not know the station has given its name to another.
inline constexpr std::string_view kFormerStationRecordPrefix = "former-station/";
// Revocations count too.
inline constexpr size_t kMaxRegistryRecordCount = 5'000;
// The serial of a key's revocation or a station's removal is the next multiple of this. It exceeds
// any clock, so only a copy that has this record can sign a later one.
inline constexpr uint64_t kRevocationSerialStep = uint64_t{1} << 40;

// One statement of the cooperative about a member key or a station.
struct RegistryRecord {
  std::string GetSubject() const { return name.substr(name.find('/') + 1); }

  std::string name;
  uint64_t serial = 0;  // Of two records with one name, the higher serial counts.
  bool is_revoked = false;
  int64_t created_unix_seconds = 0;
  // For a station: its CA as PEM, and where its coordinators accept other stations, by id.
  std::string coordinator_ca;
  std::vector<net::Endpoint> coordinators;
  // For a station: a hash of the CA of the record whose creation time this one has inherited. It is
  // 0 if version 0.3.0 or earlier has signed this record or one that it succeeds.
  uint64_t first_ca_hash = 0;

  std::string signed_bytes;  // All of the above, with the cooperative's signature.
  size_t bucket_index = 0;   // Follows from `name`.
};

// Returns the names of the records that can revoke the key of `user`, except those of its history.
std::array<std::string, 3> ListRevocationNames(std::string_view user);
// Returns the start of the names of the history records of the member `name`.
std::string MakeHistoryPrefix(std::string_view name);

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
  // Signs and merges `record`. Its serial is the time, so that it also replaces records that this
  // copy lacks because it was restored from a backup. See also kRevocationSerialStep.
  Status SignRecord(EVP_PKEY& signing_key, RegistryRecord record, int64_t unix_seconds);
  // Revokes every key of the member `name` whose signer did not know this revocation.
  Status SignNameRevocation(EVP_PKEY& signing_key, std::string_view name, int64_t unix_seconds);
  // Returns the user of a new key, which follows exactly the revocations of `name` in this copy.
  std::string DrawUser(std::string_view name) const;

  Status MergeFile(const std::filesystem::path& path);
  Status WriteFile(const std::filesystem::path& path) const;

  EVP_PKEY& GetPublicKey() const { return *public_key_; }
  const std::map<std::string, RegistryRecord>& GetRecords() const { return records_; }  // By name.
  const RegistryRecord* FindRecord(std::string_view prefix, std::string_view subject) const;
  std::vector<RegistryRecord> ListRecords(std::string_view prefix) const;
  bool IsKeyRevoked(std::string_view user) const;
  // Whether this object has merged a removal with the name and the CA of `station`, even one that
  // lost to a higher serial.
  bool HasSeenRemoval(const RegistryRecord& station) const;
  // The missing records of kFormerStationRecordPrefix for what this object has merged.
  std::vector<RegistryRecord> ListUnsignedFormerStations() const;
  Status SignFormerStations(EVP_PKEY& signing_key, int64_t unix_seconds);

  const RegistrySummary& GetSummary() const { return summary_; }
  std::vector<std::string> ListBucketRecords(size_t bucket_index) const;  // As signed bytes.
  // Returns the signed records of each non-empty bucket that differs from `other`.
  std::vector<std::vector<std::string>> ListDifferingBuckets(const RegistrySummary& other) const;

 private:
  void RememberFormerStation(RegistryRecord station);
  bool HasMissedRevocation(std::string_view user) const;

  std::shared_ptr<EVP_PKEY> public_key_;
  std::map<std::string, RegistryRecord> records_;
  RegistrySummary summary_{};
  std::map<std::string, RegistryRecord> former_stations_;  // For SignFormerStations, by name.
  std::set<Digest> merged_digests_;  // Saves a signature check for each repeated record.
};

// What two holders of a registry send each other.
struct RegistryUpdate {
  std::optional<RegistrySummary> summary;  // Of the sender.
  std::vector<std::string> signed_records;
  std::optional<uint64_t> requested_buckets;  // These two are as in RegistryMessage.
  bool is_bucket_reply = false;
};

std::string EncodeRegistryUpdate(const RegistryUpdate& update);
Result<RegistryUpdate> DecodeRegistryUpdate(const std::string& bytes);

}  // namespace codedlm::cooperative
