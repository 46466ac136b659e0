#include "station/cooperative_certificates.h"

#include <openssl/x509v3.h>

#include <boost/asio/ip/network_v4.hpp>
#include <boost/asio/ip/network_v6.hpp>
#include <ctime>

#include "base/digest.h"
#include "base/random.h"
#include "net/endpoint.h"

namespace codedlm {
namespace {

constexpr int kMaxCooperativeNameLength = 48;
// A certificate starts this long before it is issued, for clients whose clocks are behind.
constexpr std::chrono::seconds kClockTolerance = std::chrono::days(1);

// Returns the subtree of a name constraint in OpenSSL's syntax.
Result<std::string> FormatSubtree(const std::string& name) {
  namespace ip = boost::asio::ip;
  const bool is_address = IsIpAddress(name);
  if (!is_address && IsValidHost(name)) return "DNS:" + name;
  boost::system::error_code error;
  const ip::network_v4 ipv4 = ip::make_network_v4(is_address ? name + "/32" : name, error);
  if (!error)
    return fmt::format("IP:{}/{}", ipv4.network().to_string(), ipv4.netmask().to_string());
  error.clear();
  const ip::network_v6 ipv6 = ip::make_network_v6(is_address ? name + "/128" : name, error);
  if (error) {
    return MakeError(StatusCode::kInvalidArgument,
                     "\"{}\" is neither a DNS domain nor a network such as 192.168.0.0/16", name);
  }
  ip::address_v6::bytes_type ones{};
  ones.fill(0xFF);
  const ip::network_v6 mask(ip::address_v6(ones), ipv6.prefix_length());
  return fmt::format("IP:{}/{}", ipv6.network().to_string(), mask.network().to_string());
}

Result<std::string> FormatNameConstraints(const std::vector<std::string>& permitted_names) {
  std::string text = "critical";
  for (const std::string& name : permitted_names) {
    CODEDLM_ASSIGN_OR_RETURN(const std::string subtree, FormatSubtree(name));
    text += ",permitted;" + subtree;
  }
  // A name type without a subtree would be unconstrained (RFC 5280, section 4.2.1.10).
  if (text.find(";DNS:") == std::string::npos) text += ",permitted;DNS:invalid";
  if (text.find(";IP:") == std::string::npos) text += ",permitted;IP:0.0.0.0/255.255.255.255";
  return text;
}

CertificateProfile MakeExpiringProfile(std::string common_name, std::chrono::seconds lifetime) {
  const int64_t start = std::time(nullptr) - kClockTolerance.count();
  return {.common_name = std::move(common_name),
          .start_unix_seconds = start,
          .expiry_unix_seconds = start + lifetime.count()};
}

}  // namespace

Result<CertifiedKey> CreateRootAuthority(const std::string& name,
                                         const std::vector<std::string>& permitted_names) {
  if (ASN1_mbstring_ncopy(nullptr, ViewBytes(name).data(), static_cast<int>(name.size()),
                          MBSTRING_UTF8, B_ASN1_UTF8STRING, 1, kMaxCooperativeNameLength) < 0) {
    return MakeError(StatusCode::kInvalidArgument,
                     "the cooperative's name must be 1 to {} characters of UTF-8: {}",
                     kMaxCooperativeNameLength, TakeOpenSslError());
  }
  CODEDLM_ASSIGN_OR_RETURN(const std::string constraints, FormatNameConstraints(permitted_names));
  std::array<uint8_t, 4> suffix{};
  FillSecureRandom(suffix);
  CertificateProfile profile =
      MakeExpiringProfile(fmt::format("{} root {}", name, FormatHex(suffix)), kRootLifetime);
  profile.extensions = {{NID_basic_constraints, "critical,CA:TRUE,pathlen:1"},
                        {NID_key_usage, "critical,keyCertSign"},
                        {NID_ext_key_usage, "serverAuth"},
                        {NID_name_constraints, constraints}};
  CertifiedKey root{.key = GenerateKey()};
  root.certificate = CreateCertificate(profile, *root.key, nullptr);
  return root;
}

}  // namespace codedlm
