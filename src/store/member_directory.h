#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <utility>

#include "base/status.h"
#include "store/etcd_log.h"
#include "store/stored_member.pb.h"

namespace codedlm::store {

// The files of one etcd member. Every method blocks, and any thread may call it. The simulator
// overrides the virtual methods.
//
//   etcd/member/   etcd's own data
//   etcd/marker    the durable revision, which this data is known to contain
//   etcd/marker.previous   the one before it, which counts if that file is damaged
//   etcd/epoch     the lowest epoch in which this data may run
//   etcd/owner     the coordinator whose member this data is
//   state          lost revisions and replaced boards; it outlasts the data
//   etcd.log, etcd.log.1
class MemberDirectory {
 public:
  explicit MemberDirectory(std::filesystem::path root) : root_(std::move(root)) {}
  virtual ~MemberDirectory() = default;

  std::filesystem::path GetDataDirectory() const { return root_ / "etcd"; }
  std::filesystem::path GetWriteAheadLogDirectory() const {
    return GetDataDirectory() / "member" / "wal";
  }
  std::filesystem::path GetLogFile() const { return root_ / "etcd.log"; }

  // Whether etcd would resume as an existing member, which it decides by its write-ahead log.
  virtual bool HasData() const;
  // The marker is 0 if there is no data, or both files are missing or damaged.
  virtual proto::StoredMarker ReadStoredMarker() const;
  virtual Status WriteMarker(const proto::StoredMarker& marker) const;
  // Returns an empty message if the file is missing or damaged.
  virtual proto::StoredTrust ReadTrust() const;
  virtual Status WriteTrust(const proto::StoredTrust& trust) const;
  // Returns 0 if there is no data, or the file is missing or damaged.
  virtual uint32_t ReadEpoch() const;
  virtual Status WriteEpoch(uint32_t epoch) const;
  // Returns nullopt if there is no data, or the file is missing or damaged.
  virtual std::optional<uint32_t> ReadOwner() const;
  virtual Status WriteOwner(uint32_t coordinator_id) const;
  // Leaves either all of the data and the marker, or none, even after a power loss.
  virtual Status DiscardData() const;
  virtual LogSummary ScanLog(const LogSummary& previous) const {
    return store::ScanLog(GetWriteAheadLogDirectory(), previous);
  }
  virtual Status CommitLogTail() const { return store::CommitLogTail(GetWriteAheadLogDirectory()); }
  virtual uint64_t GetFreeBytes() const;  // 0 on a read-only file system.
  virtual void RotateLogFile() const;

 private:
  std::filesystem::path root_;
};

// Whether `current` suffices as the backup of `next`, which then costs a link and no further sync.
// The log proves a revision that the backup lacks, but no epoch and no damage.
bool IsMarkerAdvance(const proto::StoredMarker& current, const proto::StoredMarker& next);

}  // namespace codedlm::store
