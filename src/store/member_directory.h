#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <utility>

#include "base/status.h"
#include "store/etcd_identity.h"
#include "store/marker.h"
#include "store/stored_member.pb.h"

namespace codedlm::store {

// The files of one etcd member. Every method blocks, and any thread may call it.
//
//   etcd/member/   etcd's own data
//   etcd/marker    a revision that this data is known to contain
//   etcd/station   the marker's station_id, which outlasts a downgrade to a marker of version 1
//   etcd/epoch     the lowest epoch in which this data may run
//   etcd/owner     the coordinator whose member this data is
//   state          lost revisions and replaced boards; it outlasts the data
//   etcd.log, etcd.log.1
class MemberDirectory {
 public:
  explicit MemberDirectory(std::filesystem::path root) : root_(std::move(root)) {}

  std::filesystem::path GetDataDirectory() const { return root_ / "etcd"; }
  std::filesystem::path GetWriteAheadLogDirectory() const {
    return GetDataDirectory() / "member" / "wal";
  }
  std::filesystem::path GetSnapshotDirectory() const {
    return GetDataDirectory() / "member" / "snap";
  }
  std::filesystem::path GetLogFile() const { return root_ / "etcd.log"; }

  // Whether etcd would resume as an existing member, which it decides by its write-ahead log.
  bool HasData() const;
  // Returns 0 if there is no data, or the marker is missing or damaged.
  Marker ReadMarker() const { return ReadStoredMarker().marker(); }
  // Returns 0 unless the file has format version 1, which only versions up to 0.3.0 write.
  Marker ReadLegacyMarker() const;
  proto::StoredMarker ReadStoredMarker() const;
  Status WriteMarker(const proto::StoredMarker& marker) const;
  // Returns an empty message if the file is missing or damaged.
  proto::StoredTrust ReadTrust() const;
  Status WriteTrust(const proto::StoredTrust& trust) const;
  // Returns 0 as ReadMarker does.
  uint32_t ReadEpoch() const;
  Status WriteEpoch(uint32_t epoch) const;
  // These two return nullopt if there is no data, or the file is missing or damaged.
  std::optional<proto::EtcdIdentity> ReadIdentity() const;
  std::optional<uint32_t> ReadOwner() const;
  Status WriteOwner(uint32_t coordinator_id) const;
  // Leaves either all of the data and the marker, or none, even after a power loss.
  Status DiscardData() const;

  uint64_t GetFreeBytes() const;

 private:
  // Returns any one file of the write-ahead log, or an empty path.
  std::filesystem::path FindWriteAheadLog(std::error_code& error) const;
  // Returns an empty string if the file is missing or damaged.
  std::string ReadStationId() const;

  std::filesystem::path root_;
};

}  // namespace codedlm::store
