#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "api/route.h"
#include "base/json.h"
#include "coordinator/control/log/request_log.h"
#include "station/config.h"

namespace codedlm::api {

// The certificate with which a coordinator serves its API: the configured one, or else the
// cooperative's, or else the node's. The cooperative's expires, and is renewed without a restart.
// A renewal is kept in the data directory, and in the store in case that directory is lost.
class HttpsCertificate {
 public:
  // `log` must outlive this object.
  HttpsCertificate(EventLoop& loop, coordinator::RequestLog& log,
                   station::CoordinatorConfig config);

  // Call at most once. The context must be used only on the loop that serves the routes.
  Result<net::TlsContext> CreateServerContext();
  // Of the cooperative's certificate.
  std::optional<int64_t> GetExpiryUnixSeconds() const { return expiry_unix_seconds_; }
  // This object must outlive the routes.
  std::vector<Route> MakeRoutes();

 private:
  Result<net::OpenSslPointer<X509>> VerifyChain(std::string_view pem_chain) const;
  Status UseChainFile(const std::filesystem::path& path);
  Status SaveRenewal(const std::string& pem_chain);
  // Whether `stored_chain` takes precedence over the data directory's renewal.
  bool ShouldRestoreRenewal(const std::string& stored_chain) const;
  // Copies the renewal to the store, or from it.
  void SynchronizeRenewal();
  Result<Json> DescribeCertificate() const;
  Result<Json> RenewCertificate(const std::string& request_body);

  coordinator::RequestLog& log_;
  const station::CoordinatorConfig config_;
  // These are set only while the cooperative's certificate is in use.
  net::TlsContext context_;
  std::filesystem::path renewal_file_;
  std::string installed_chain_digest_;  // In hex.
  std::optional<int64_t> expiry_unix_seconds_;
  std::string renewed_chain_;  // Empty while the installed chain is in use.
  std::string restore_error_;  // The last one that was logged.
  bool is_writing_record_ = false;
  bool has_unstored_renewal_ = false;  // From a request to this process, not from a file.
  CallbackGuard guard_;
  PeriodicTimer timer_;
};

}  // namespace codedlm::api
