#include "station/cooperative_certificates.h"

#include <openssl/err.h>
#include <openssl/x509v3.h>

#include <boost/asio/ip/network_v4.hpp>
#include <boost/asio/ip/network_v6.hpp>
#include <ctime>

#include "base/digest.h"
#include "base/random.h"
#include "net/endpoint.h"

namespace codedlm::station {
namespace {

constexpr int kMaxCooperativeNameLength = 48;
// A certificate starts this long before it is issued, because this computer's clock may be ahead
// of the clients' clocks, for example by a wrong year.
constexpr std::chrono::seconds kClockTolerance = std::chrono::days(400);
// iOS refuses a longer validity under a root that its user has added.
static_assert(kClockTolerance + kHttpsLifetime < std::chrono::days(825));

// Returns the subtree of a name constraint in OpenSSL's syntax.
Result<std::string> FormatSubtree(const std::string& name) {
  namespace ip = boost::asio::ip;
  const bool is_address = net::IsIpAddress(name);
  if (!is_address && net::IsValidHost(name)) return "DNS:" + name;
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
  const int64_t time = std::time(nullptr);
  return {.common_name = std::move(common_name),
          .start_unix_seconds = time - kClockTolerance.count(),
          .expiry_unix_seconds = time + lifetime.count()};
}

}  // namespace

Result<CertifiedKey> CreateRootAuthority(const std::string& name,
                                         const std::vector<std::string>& permitted_names) {
  if (ASN1_mbstring_ncopy(nullptr, ViewBytes(name).data(), static_cast<int>(name.size()),
                          MBSTRING_UTF8, B_ASN1_UTF8STRING, 1, kMaxCooperativeNameLength) < 0) {
    return MakeError(StatusCode::kInvalidArgument,
                     "the cooperative's name must be 1 to {} characters of UTF-8: {}",
                     kMaxCooperativeNameLength, net::TakeOpenSslError());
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

Result<std::string> IssueHttpsChain(const CertifiedKey& root, const CertifiedKey& station_authority,
                                    EVP_PKEY& key, const std::string& host) {
  CODEDLM_ASSIGN_OR_RETURN(const std::string constraints, FormatNameConstraints({host}));
  CertificateProfile issuer_profile = MakeExpiringProfile(
      GetSubjectAttribute(*station_authority.certificate, NID_commonName), kHttpsLifetime);
  issuer_profile.extensions = {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
                               {NID_key_usage, "critical,keyCertSign"},
                               {NID_ext_key_usage, "serverAuth"},
                               {NID_name_constraints, constraints}};
  // Without a DNS name in the certificate, GnuTLS checks any common name against the permitted
  // domains, and OpenSSL any with a dot, such as an IPv4 address. So there is none.
  CertificateProfile server_profile = MakeExpiringProfile("", kHttpsLifetime);
  // The health and `cooperative renew` report this date, and no client accepts the chain for
  // longer.
  server_profile.expiry_unix_seconds =
      std::min(server_profile.expiry_unix_seconds, GetExpiryUnixSeconds(*root.certificate));
  server_profile.organization = "codedlm station";
  server_profile.extensions = {{NID_basic_constraints, "critical,CA:FALSE"},
                               {NID_key_usage, "critical,digitalSignature"},
                               {NID_ext_key_usage, "serverAuth"},
                               {NID_subject_alt_name, FormatAlternativeName(host)}};
  const net::OpenSslPointer<X509> server =
      CreateCertificate(server_profile, key, &station_authority);
  std::string chain =
      FormatCertificate(*server) +
      FormatCertificate(*CreateCertificate(issuer_profile, *station_authority.key, &root));
  const Status status = VerifyHttpsChain(chain, *server, *root.certificate).GetStatus();
  if (status.IsOk()) return chain;
  return status.AddContext(fmt::format(
      "host {} is outside the networks and domains of `codedlm cooperative init --permit`", host));
}

Result<net::OpenSslPointer<X509>> VerifyHttpsChain(std::string_view pem_chain,
                                                   const X509& certificate, X509& authority) {
  CODEDLM_ASSIGN_OR_RETURN(CertificateChain chain, ParseCertificates(pem_chain));
  if (GetKeyFingerprint(*chain[0]) != GetKeyFingerprint(certificate)) {
    return MakeError(StatusCode::kInvalidArgument, "the HTTPS certificate is for another key");
  }
  const net::OpenSslPointer<X509_STORE> store(X509_STORE_new());
  const net::OpenSslPointer<X509_STORE_CTX> context(X509_STORE_CTX_new());
  STACK_OF(X509)* issuers = sk_X509_new_null();
  sk_X509_push(issuers, chain.back().get());
  CODEDLM_CHECK(X509_STORE_add_cert(store.get(), &authority) == 1 &&
                X509_STORE_set_flags(store.get(), X509_V_FLAG_NO_CHECK_TIME) == 1 &&
                X509_STORE_CTX_init(context.get(), store.get(), chain[0].get(), issuers) == 1);
  const bool is_valid = X509_verify_cert(context.get()) == 1;
  sk_X509_free(issuers);
  ERR_clear_error();
  if (is_valid) return std::move(chain[0]);
  return MakeError(StatusCode::kInvalidArgument, "the HTTPS certificate is invalid: {}",
                   X509_verify_cert_error_string(X509_STORE_CTX_get_error(context.get())));
}

}  // namespace codedlm::station
