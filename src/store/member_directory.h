#pragma once

#include <filesystem>
#include <utility>

#include "base/status.h"
#include "store/key_value_store.h"

namespace codedlm {

// The files of one etcd member. Every method blocks, and any thread may call it.
//
//   etcd/member/   etcd's own data
//   etcd/marker    a revision that this data is known to contain
//   etcd.log, etcd.log.1
class MemberDirectory {
 public:
  explicit MemberDirectory(std::filesystem::path root) : root_(std::move(root)) {}

  std::filesystem::path GetDataDirectory() const { return root_ / "etcd"; }
  std::filesystem::path GetLogFile() const { return root_ / "etcd.log"; }

  // Whether etcd would resume as an existing member, which it decides by its write-ahead log.
  bool HasData() const;
  // Returns 0 if there is no data, or the marker is missing or damaged.
  Revision ReadMarker() const;
  Status WriteMarker(Revision revision) const;
  // Leaves either all of the data and the marker, or none, even after a power loss.
  Status DiscardData() const;

  uint64_t GetFreeBytes() const;

 private:
  std::filesystem::path root_;
};

}  // namespace codedlm
