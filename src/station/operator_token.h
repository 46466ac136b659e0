#pragma once

#include <string>

#include "net/openssl_pointer.h"

// An operator token is a signature of the spec's revision with the key of the station's coordinator
// CA. Coordinators accept it as a bearer token until the spec has another revision.
namespace codedlm::station {

inline constexpr std::string_view kOperatorTokenPrefix = "cdlm-operator-";
// The WWW-Authenticate value of a refusal that an operator token would not get.
inline constexpr const char* kOperatorChallenge = "Bearer realm=\"operator\"";
// The public route that returns the revision to sign.
inline constexpr const char* kSpecRevisionPath = "/spec-revision";

std::string SignOperatorToken(EVP_PKEY& authority_key, std::string_view revision);
bool VerifyOperatorToken(const X509& authority, std::string_view revision, std::string_view token);

}  // namespace codedlm::station
