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
// A renewal counts once the store has it. The copy in GetSpecCacheDirectory serves until the store
// is reachable, and restores a store that has lost it.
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
  Status VerifyChain(std::string_view pem_chain) const;
  Status UseChain(std::string_view pem_chain);
  void LoadRenewal();
  // Copies the later of the two renewals to the store, or from it.
  void SynchronizeRenewal();
  Result<Json> DescribeCertificate() const;
  Status RenewCertificate(const RouteCall& call);

  coordinator::RequestLog& log_;
  const station::CoordinatorConfig config_;
  // These are set only while the cooperative's certificate is in use.
  net::TlsContext context_;
  std::filesystem::path renewal_file_;
  std::string installed_chain_digest_;  // In hex.
  std::optional<int64_t> expiry_unix_seconds_;
  std::string renewed_chain_;   // Empty while the installed chain is in use.
  uint32_t renewal_count_ = 0;  // As in NodeRecord.
  bool is_writing_record_ = false;
  CallbackGuard guard_;
  PeriodicTimer timer_;
};

}  // namespace codedlm::api
