#pragma once

#include <chrono>
#include <string>
#include <vector>

#include "station/certificates.h"

namespace codedlm::station {

// From the time of issue.
inline constexpr std::chrono::days kRootLifetime{3652};
inline constexpr std::chrono::days kHttpsLifetime{396};

// Returns a new root that can certify only TLS servers within `permitted_names`, each of which is
// an IP address, a network in CIDR notation, or a DNS domain.
Result<CertifiedKey> CreateRootAuthority(const std::string& name,
                                         const std::vector<std::string>& permitted_names);

// Returns the PEM chain with which the holder of `key` serves HTTPS as `host`: a certificate from
// the station's coordinator CA, and that CA as `root` certifies it, for `host` only. So a client
// can trust either the root or the station's CA. Fails if `root` does not permit `host`.
Result<std::string> IssueHttpsChain(const CertifiedKey& root, const CertifiedKey& station_authority,
                                    EVP_PKEY& key, const std::string& host);

// Checks that `pem_chain` leads from the key of `certificate` to `authority`, at any time, and
// returns the chain's first certificate.
Result<net::OpenSslPointer<X509>> VerifyHttpsChain(std::string_view pem_chain,
                                                   const X509& certificate, X509& authority);

}  // namespace codedlm::station
