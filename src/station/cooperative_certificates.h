#pragma once

#include <chrono>
#include <string>
#include <vector>

#include "station/certificates.h"

namespace codedlm {

inline constexpr std::chrono::days kRootLifetime{3653};

// Returns a new root that can certify only TLS servers within `permitted_names`, each of which is
// an IP address, a network in CIDR notation, or a DNS domain.
Result<CertifiedKey> CreateRootAuthority(const std::string& name,
                                         const std::vector<std::string>& permitted_names);

}  // namespace codedlm
