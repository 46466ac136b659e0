#pragma once

#include "base/digest.h"
#include "store/key_value_store.h"

// The checksum of the store's content is the sum of its entries' hashes, modulo 2^64. Marker files
// and heartbeats contain it, so these functions must not change.

namespace codedlm::store {

inline uint64_t HashKey(const std::string& key) {
  return DigestHash()(ComputeDigest(ViewBytes(key)));
}

// `entry` must have a value, and `key_hash` must be that of its key.
inline uint64_t HashEntry(uint64_t key_hash, const KeyChange& entry) {
  return DigestHash()(Hasher()
                          .AddInteger(key_hash)
                          .AddInteger(entry.revision)
                          .AddText(*entry.value)
                          .FinishDigest());
}

}  // namespace codedlm::store
