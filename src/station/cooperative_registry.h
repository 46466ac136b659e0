#pragma once

#include <string>
#include <vector>

#include "base/file.h"
#include "cooperative/registry.h"
#include "net/openssl_pointer.h"
#include "station/cooperative_directory.h"

namespace codedlm::station {

// Returns the records of `registry_file`, or none if that does not exist.
Result<cooperative::Registry> ReadRegistry(const std::filesystem::path& public_key_file,
                                           const std::filesystem::path& registry_file);

// The registry in a cooperative's directory, with the key that signs its records. It locks the
// directory against other commands. Changes last once SaveChanges has returned.
class CooperativeRegistry {
 public:
  static Result<CooperativeRegistry> Open(const CooperativeDirectory& directory);

  const CooperativeDirectory& GetDirectory() const { return directory_; }
  cooperative::Registry& GetRegistry() { return registry_; }
  // First signs a record of its own for each listed key and each station that the merged records
  // revoke or displace. That also migrates the revocations and removals of earlier versions, whose
  // serials were times, to records that no copy can replace.
  Status SaveChanges();

  // Adds `station`, or updates its addresses. Fails if it was removed, or if another
  // station has its name.
  Status RegisterStation(const StationDirectory& station, const StationSpec& spec);
  Status RemoveStation(const cooperative::RegistryRecord& station);

  // Returns the key records, with `is_revoked` also set by the revocation of a name or an ID.
  std::vector<cooperative::RegistryRecord> ListKeys() const;
  // Returns the user of a new key.
  Result<std::string> AddMember(const std::string& name);
  Status RevokeMember(const std::string& member_id);
  // `prefix` is kKeyRecordPrefix or kIdRecordPrefix.
  Status RevokeKey(std::string_view prefix, const std::string& subject);
  std::string GetKey(const std::string& user) const;

 private:
  CooperativeRegistry(CooperativeDirectory directory, File lock,
                      net::OpenSslPointer<EVP_PKEY> signing_key, cooperative::Registry registry);
  Status SignRecord(cooperative::RegistryRecord record);

  CooperativeDirectory directory_;
  File lock_;
  net::OpenSslPointer<EVP_PKEY> signing_key_;
  cooperative::Registry registry_;
  cooperative::RegistrySummary saved_summary_;
};

// Whether `station` is the directory of the station in `record`, and not of another with its name.
bool MatchesRecord(const StationDirectory& station, const cooperative::RegistryRecord& record);

// Returns the records of `prefix` that have the CA of `station` and the given `is_revoked`.
std::vector<cooperative::RegistryRecord> ListMatchingRecords(const StationDirectory& station,
                                                             const cooperative::Registry& registry,
                                                             std::string_view prefix,
                                                             bool is_revoked);

// Whether `station` was removed under its present name, even if another has had that name since.
bool WasStationRemoved(const StationDirectory& station, const cooperative::Registry& registry);

// Has SpecContent::station_name. A coordinator takes its name from the registry at its start, so
// this file only shows whether it needs a restart.
inline constexpr std::string_view kStationNameFileName = "station-name";

// Whether the cooperative's registry has the CA of `station` under another name.
Result<bool> HasFormerName(const StationDirectory& station);

// Fails if `spec` keeps the addresses of `enrolled_spec`, but the cooperative's registry has others
// for `station`, which no coordinator's directory has. Enrolling `spec` would then revert a change
// from another copy of the directory.
Status CheckAddressesAreCurrent(const StationDirectory& station, const StationSpec& enrolled_spec,
                                const StationSpec& spec);

// Fails unless the registry in `directory` lists `station` with its CA, and has not removed it.
Status CheckStationRegistered(const CooperativeDirectory& directory,
                              const StationDirectory& station);

// Fails if a host of `spec` belongs to another station in `directory` that was not removed.
Status CheckHostsUnused(const CooperativeDirectory& directory, const StationDirectory& station,
                        const StationSpec& spec);

// Enters `station` into the registry of its cooperative, if it belongs to one.
Status UpdateStationRecord(const StationDirectory& station, const StationSpec& spec);

}  // namespace codedlm::station
