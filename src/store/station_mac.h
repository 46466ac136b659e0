#pragma once

#include <string>
#include <string_view>

#include "base/digest.h"

namespace codedlm::store {

// Returns the HMAC-SHA-256 of `message`. Each use of the secret has its own prefix of `message`.
Digest ComputeStationMac(const Digest& station_secret, std::string_view message);

// Returns a value that identifies the station in its files, and does not reveal the secret.
std::string ComputeStationId(const Digest& station_secret);

}  // namespace codedlm::store
