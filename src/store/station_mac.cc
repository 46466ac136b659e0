#include "store/station_mac.h"

#include <openssl/hmac.h>

#include "base/status.h"

namespace codedlm::store {

Digest ComputeStationMac(const Digest& station_secret, std::string_view message) {
  Digest tag;
  CODEDLM_CHECK(HMAC(EVP_sha256(), station_secret.data(), station_secret.size(),
                     ViewBytes(message).data(), message.size(), tag.data(), nullptr) != nullptr);
  return tag;
}

std::string ComputeStationId(const Digest& station_secret) {
  return std::string(ViewText(ComputeStationMac(station_secret, "store station id 1")));
}

}  // namespace codedlm::store
