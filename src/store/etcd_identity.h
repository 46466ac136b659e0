#pragma once

#include <optional>

#include "base/bytes.h"
#include "store/etcd_formats.pb.h"

namespace codedlm::store {

// ParseEtcdIdentity needs this many bytes of a file.
inline constexpr size_t kEtcdLogHeaderBytes = 256;

// Returns the ids in the first bytes of a write-ahead log file, or nullopt if they are damaged.
std::optional<proto::EtcdIdentity> ParseEtcdIdentity(ByteView log_header);

}  // namespace codedlm::store
