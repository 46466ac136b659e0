#include "store/etcd_identity.h"

#include <cstring>

namespace codedlm::store {

std::optional<proto::EtcdIdentity> ParseEtcdIdentity(ByteView log_header) {
  constexpr int64_t kMetadataRecordType = 1;
  constexpr uint64_t kSizeMask = (uint64_t{1} << 56) - 1;
  // Each record follows an 8-byte size field, and is padded to a multiple of 8 bytes.
  uint64_t size_field = 0;
  while (log_header.size() >= sizeof(size_field)) {
    std::memcpy(&size_field, log_header.data(), sizeof(size_field));
    log_header = log_header.subspan(sizeof(size_field));
    const uint64_t record_bytes = size_field & kSizeMask;
    const uint64_t padded_bytes = RoundUp(record_bytes, sizeof(size_field));
    proto::EtcdLogRecord record;
    if (padded_bytes > log_header.size() || !record.ParseFromArray(log_header.data(), record_bytes))
      break;
    if (proto::EtcdIdentity identity;
        record.type() == kMetadataRecordType && identity.ParseFromString(record.data())) {
      return identity;
    }
    log_header = log_header.subspan(padded_bytes);
  }
  return std::nullopt;
}

}  // namespace codedlm::store
