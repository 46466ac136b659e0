#pragma once

#include <cstdint>
#include <string_view>

#include "store/key_value_store.h"

// A marker is a store revision with an epoch in its high bits. The epoch starts at 0, and increases
// whenever the store continues from a single disk. Every marker of the continued history is
// therefore above every marker of the lost one, which a device or an old disk may still hold.

namespace codedlm::store {

using Marker = int64_t;

inline constexpr int kMarkerRevisionBits = 44;
// No key has this prefix. An empty write deletes it, followed by a marker in decimal and a slash.
inline constexpr std::string_view kEmptyWritePrefix = "~unused/";

constexpr Marker MakeMarker(uint32_t epoch, Revision revision) {
  return (Marker{epoch} << kMarkerRevisionBits) | revision;
}

constexpr uint32_t GetMarkerEpoch(Marker marker) { return marker >> kMarkerRevisionBits; }

constexpr Revision GetMarkerRevision(Marker marker) {
  return marker & ((Marker{1} << kMarkerRevisionBits) - 1);
}

// Makes a device's `record` comparable with markers of `base_epoch`. Records of earlier epochs do
// not count. The epochs up to `last_epoch` continue the revisions of `base_epoch`.
constexpr Marker RebaseMarker(Marker record, uint32_t base_epoch, uint32_t last_epoch) {
  const uint32_t epoch = GetMarkerEpoch(record);
  if (record == 0 || epoch < base_epoch) return 0;
  return epoch <= last_epoch ? MakeMarker(base_epoch, GetMarkerRevision(record)) : record;
}

}  // namespace codedlm::store
