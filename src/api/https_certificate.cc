#include "api/https_certificate.h"

#include <spdlog/spdlog.h>

#include "api/json_response.h"
#include "base/file.h"
#include "base/parameter_error.h"
#include "station/config_parser.h"
#include "station/cooperative_certificates.h"

namespace codedlm::api {
namespace {

constexpr Duration kRenewalCheckInterval = std::chrono::seconds(1);
constexpr size_t kMaxRenewedChainBytes = 16 << 10;

}  // namespace

HttpsCertificate::HttpsCertificate(EventLoop& loop, coordinator::RequestLog& log,
                                   station::CoordinatorConfig config)
    : log_(log),
      config_(std::move(config)),
      timer_(loop, kRenewalCheckInterval, [this] { SynchronizeRenewal(); }) {}

Result<net::TlsContext> HttpsCertificate::CreateServerContext() {
  CODEDLM_ASSIGN_OR_RETURN(
      net::TlsContext context,
      net::CreateHttpsServerContext(config_.https_certificate_file, config_.https_key_file));
  const std::filesystem::path installed_file = config_.directory / station::kHttpsChainFileName;
  if (config_.https_certificate_file != config_.credentials.certificate_file ||
      !config_.has_https_chain) {
    return context;
  }
  SSL_CTX_up_ref(context.get());
  context_.reset(context.get());
  // The name ties a renewal to the installed chain, so that a newly installed one takes effect.
  CODEDLM_ASSIGN_OR_RETURN(const Bytes installed_chain, ReadFile(installed_file));
  installed_chain_digest_ = FormatHex(ComputeDigest(installed_chain));
  renewal_file_ =
      config_.data_directory / fmt::format("https-chain-{:.16}.pem", installed_chain_digest_);
  CODEDLM_RETURN_IF_ERROR(UseChainFile(installed_file));
  if (std::filesystem::exists(renewal_file_)) {
    const Status status = UseChainFile(renewal_file_);
    if (!status.IsOk())
      spdlog::warn("ignoring {}: {}", renewal_file_.string(), status.GetMessage());
  }
  return context;
}

Result<net::OpenSslPointer<X509>> HttpsCertificate::VerifyChain(std::string_view pem_chain) const {
  const net::TlsCredentials& credentials = config_.credentials;
  CODEDLM_ASSIGN_OR_RETURN(const auto certificate,
                           station::ReadCertificate(credentials.certificate_file));
  CODEDLM_ASSIGN_OR_RETURN(const auto authority,
                           station::ReadCertificate(credentials.coordinator_ca_file));
  CODEDLM_ASSIGN_OR_RETURN(auto server,
                           station::VerifyHttpsChain(pem_chain, *certificate, *authority));
  if (station::ListsHost(*server, config_.GetOwnAddress().host)) return server;
  return MakeError(StatusCode::kInvalidArgument, "the HTTPS certificate does not list the host {}",
                   config_.GetOwnAddress().host);
}

Status HttpsCertificate::UseChainFile(const std::filesystem::path& path) {
  CODEDLM_ASSIGN_OR_RETURN(const Bytes chain, ReadFile(path));
  CODEDLM_ASSIGN_OR_RETURN(const auto server, VerifyChain(ViewText(chain)));
  if (SSL_CTX_use_certificate_chain_file(context_.get(), path.c_str()) != 1) {
    return MakeError(StatusCode::kInvalidArgument, "cannot load certificate {}: {}", path.string(),
                     net::TakeOpenSslError());
  }
  expiry_unix_seconds_ = station::GetExpiryUnixSeconds(*server);
  if (path == renewal_file_) renewed_chain_ = ViewText(chain);
  return {};
}

Status HttpsCertificate::SaveRenewal(const std::string& pem_chain) {
  CODEDLM_RETURN_IF_ERROR(VerifyChain(pem_chain).GetStatus());
  CODEDLM_RETURN_IF_ERROR(WriteFileAtomically(renewal_file_, {ViewBytes(pem_chain)}));
  return UseChainFile(renewal_file_);
}

bool HttpsCertificate::ShouldRestoreRenewal(const std::string& stored_chain) const {
  if (renewed_chain_.empty()) return true;
  if (has_unstored_renewal_ || stored_chain.empty()) return false;
  // The data directory may have been restored from a backup.
  const Result<net::OpenSslPointer<X509>> server = VerifyChain(stored_chain);
  return server.IsOk() && station::GetExpiryUnixSeconds(**server) > expiry_unix_seconds_;
}

void HttpsCertificate::SynchronizeRenewal() {
  if (!context_ || is_writing_record_ || !log_.CheckStoreAccess().IsOk()) return;
  const coordinator::NodeRecord stored = log_.GetNodeRecord({true, config_.id});
  const std::string stored_chain =
      stored.installed_chain_digest == installed_chain_digest_ ? stored.renewed_https_chain : "";
  if (stored_chain == renewed_chain_) {
    has_unstored_renewal_ = false;
    return;
  }
  if (ShouldRestoreRenewal(stored_chain)) {
    const Status status = SaveRenewal(stored_chain);
    if (status.IsOk()) {
      spdlog::info("restored the renewed HTTPS certificate from the store");
    } else if (std::exchange(restore_error_, status.GetMessage()) != status.GetMessage()) {
      spdlog::warn("cannot restore the renewed HTTPS certificate: {}", restore_error_);
    }
    return;
  }
  is_writing_record_ = true;
  log_.UpdateNodeRecord(
      {true, config_.id},
      [chain = renewed_chain_, digest = installed_chain_digest_](coordinator::NodeRecord& record) {
        record.renewed_https_chain = chain;
        record.installed_chain_digest = digest;
      },
      guard_.WrapCallback([this](const Status&) { is_writing_record_ = false; }));
}

Result<Json> HttpsCertificate::DescribeCertificate() const {
  CODEDLM_ASSIGN_OR_RETURN(const auto node,
                           station::ReadCertificate(config_.credentials.certificate_file));
  return Json{{"expires", FormatOptional(expiry_unix_seconds_)},
              {"node_certificate", station::FormatCertificate(*node)}};
}

Result<Json> HttpsCertificate::RenewCertificate(const std::string& request_body) {
  if (!context_) {
    return MakeError(StatusCode::kConflict,
                     "this coordinator does not serve a certificate of a cooperative");
  }
  CODEDLM_ASSIGN_OR_RETURN(const Json body, ParseJsonObject(request_body));
  const Json& value = GetMember(body, "https_chain");
  if (!value.is_string()) return MakeParameterError("https_chain", "a string", value);
  const auto& chain = value.get_ref<const std::string&>();
  if (chain.size() > kMaxRenewedChainBytes) {
    return MakeParameterError(
        "https_chain", fmt::format("a string of at most {} bytes", kMaxRenewedChainBytes), value);
  }
  CODEDLM_RETURN_IF_ERROR(SaveRenewal(chain));
  has_unstored_renewal_ = true;
  SynchronizeRenewal();
  return DescribeCertificate();
}

std::vector<Route> HttpsCertificate::MakeRoutes() {
  const auto handle = [this](const RouteCall& call) {
    const Result<Json> body =
        call.request.method == "POST" ? RenewCertificate(call.request.body) : DescribeCertificate();
    call.responder->SendResponse(body.IsOk() ? MakeJsonResponse(*body)
                                             : MakeErrorResponse(body.GetStatus()));
  };
  return {{"GET", "/v1/https-certificate", Access::kAdministrator, handle},
          {"POST", "/v1/https-certificate", Access::kAdministrator, handle}};
}

}  // namespace codedlm::api
