#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <unordered_map>
#include <utility>

#include "store/key_value_store.h"

namespace codedlm::coordinator {

// A checksum of all keys, values and their revisions that does not depend on the order of changes.
// Replicas compare it to detect a member whose history has forked or whose disk has lost a key.
class ContentChecksum {
 public:
  void ApplyChange(const store::KeyChange& change);
  // Records the current checksum as that of `revision`. Only recent records are kept.
  void RecordRevision(store::Revision revision);
  std::optional<uint64_t> FindChecksum(store::Revision revision) const;

 private:
  uint64_t sum_ = 0;
  std::unordered_map<uint64_t, uint64_t> terms_;  // By hash of the key.
  std::deque<std::pair<store::Revision, uint64_t>> history_;
};

}  // namespace codedlm::coordinator
