#include "store/etcd_identity.h"

#include <sstream>
#include <string>

#include "store/etcd_log.h"

namespace codedlm::store {

std::optional<proto::EtcdIdentity> ParseEtcdIdentity(ByteView log_header) {
  std::istringstream file{std::string(ViewText(log_header))};
  while (const std::optional<proto::EtcdLogRecord> record = ReadLogRecord(file)) {
    if (proto::EtcdIdentity identity; record->type() == proto::EtcdLogRecord::METADATA &&
                                      identity.ParseFromString(record->data())) {
      return identity;
    }
  }
  return std::nullopt;
}

}  // namespace codedlm::store
