#include "api/https_certificate.h"

#include <spdlog/spdlog.h>

#include <charconv>

#include "api/command_headers.h"
#include "api/json_response.h"
#include "base/file.h"
#include "base/parameter_error.h"
#include "coordinator/control/state/mutations.h"
#include "station/config_parser.h"
#include "station/cooperative_certificates.h"
#include "station/spec_record.h"

namespace codedlm::api {
namespace {

constexpr Duration kRenewalCheckInterval = std::chrono::seconds(1);
constexpr size_t kMaxRenewedChainBytes = 16 << 10;

void SendCertificateReply(const RouteCall& call, const Result<Json>& body) {
  call.responder->SendResponse(body.IsOk() ? MakeJsonResponse(*body)
                                           : MakeErrorResponse(body.GetStatus()));
}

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
  renewal_file_ = station::GetSpecCacheDirectory(config_.directory) /
                  fmt::format("https-chain-{:.16}.pem", installed_chain_digest_);
  CODEDLM_RETURN_IF_ERROR(UseChain(ViewText(installed_chain)));
  LoadRenewal();
  return context;
}

// The file has a line with the renewal count, and then the chain. Up to version 0.4.0 it has only
// the chain, and is in the data directory.
void HttpsCertificate::LoadRenewal() {
  Result<Bytes> content = ReadFile(renewal_file_);
  if (!content.IsOk()) content = ReadFile(config_.data_directory / renewal_file_.filename());
  if (!content.IsOk()) return;
  std::string_view chain = ViewText(*content);
  uint32_t count = 0;
  if (std::from_chars(chain.begin(), chain.end(), count).ec == std::errc()) {
    chain.remove_prefix(chain.find('\n') + 1);
  }
  if (const Status status = UseChain(chain); !status.IsOk()) {
    return spdlog::warn("ignoring {}: {}", renewal_file_.string(), status.GetMessage());
  }
  renewed_chain_ = chain;
  renewal_count_ = count;
}

Status HttpsCertificate::VerifyChain(std::string_view pem_chain) const {
  const net::TlsCredentials& credentials = config_.credentials;
  CODEDLM_ASSIGN_OR_RETURN(const auto certificate,
                           station::ReadCertificate(credentials.certificate_file));
  CODEDLM_ASSIGN_OR_RETURN(const auto authority,
                           station::ReadCertificate(credentials.coordinator_ca_file));
  CODEDLM_ASSIGN_OR_RETURN(const auto server,
                           station::VerifyHttpsChain(pem_chain, *certificate, *authority));
  if (station::ListsHost(*server, config_.GetOwnAddress().host)) return {};
  return MakeError(StatusCode::kInvalidArgument, "the HTTPS certificate does not list the host {}",
                   config_.GetOwnAddress().host);
}

Status HttpsCertificate::UseChain(std::string_view pem_chain) {
  CODEDLM_RETURN_IF_ERROR(VerifyChain(pem_chain));
  CODEDLM_ASSIGN_OR_RETURN(const auto chain, station::ParseCertificates(pem_chain));
  if (SSL_CTX_use_certificate(context_.get(), chain[0].get()) != 1 ||
      SSL_CTX_clear_chain_certs(context_.get()) != 1 ||
      !std::all_of(chain.begin() + 1, chain.end(), [this](const auto& issuer) {
        return SSL_CTX_add1_chain_cert(context_.get(), issuer.get()) == 1;
      })) {
    return MakeError(StatusCode::kInvalidArgument, "cannot load the HTTPS certificate: {}",
                     net::TakeOpenSslError());
  }
  expiry_unix_seconds_ = station::GetExpiryUnixSeconds(*chain[0]);
  return {};
}

void HttpsCertificate::SynchronizeRenewal() {
  if (!context_ || !log_.CheckStoreAccess().IsOk()) return;
  const coordinator::NodeRecord stored = log_.GetNodeRecord({true, config_.id});
  const auto has_latest_renewal = [count = renewal_count_, digest = installed_chain_digest_](
                                      const coordinator::NodeRecord& record) {
    return record.installed_chain_digest == digest && record.renewal_count >= count;
  };
  if (has_latest_renewal(stored)) {
    if (stored.renewed_https_chain == renewed_chain_ && stored.renewal_count == renewal_count_) {
      return;
    }
    renewed_chain_ = stored.renewed_https_chain;
    renewal_count_ = stored.renewal_count;
    Status status = UseChain(renewed_chain_);
    if (status.IsOk()) status = CreatePrivateDirectory(renewal_file_.parent_path());
    if (status.IsOk()) {
      status = WriteFileAtomically(
          renewal_file_, {ViewBytes(fmt::format("{}\n{}", renewal_count_, renewed_chain_))});
    }
    if (!status.IsOk()) spdlog::warn("the renewed HTTPS certificate: {}", status.GetMessage());
  } else if (!renewed_chain_.empty() && !std::exchange(is_writing_record_, true)) {
    log_.UpdateNodeRecord(
        {true, config_.id},
        [this, has_latest_renewal](coordinator::NodeRecord& record) {
          if (has_latest_renewal(record)) return;
          record.renewed_https_chain = renewed_chain_;
          record.installed_chain_digest = installed_chain_digest_;
          record.renewal_count = renewal_count_;
        },
        guard_.WrapCallback([this](const Status&) { is_writing_record_ = false; }));
  }
}

Result<Json> HttpsCertificate::DescribeCertificate() const {
  CODEDLM_ASSIGN_OR_RETURN(const auto node,
                           station::ReadCertificate(config_.credentials.certificate_file));
  return Json{{"expires", FormatOptional(expiry_unix_seconds_)},
              {"node_certificate", station::FormatCertificate(*node)}};
}

Status HttpsCertificate::RenewCertificate(const RouteCall& call) {
  if (!context_) {
    return MakeError(StatusCode::kConflict,
                     "this coordinator does not serve a certificate of a cooperative");
  }
  CODEDLM_ASSIGN_OR_RETURN(const Json body, ParseJsonObject(call.request.body));
  const Json& value = GetMember(body, "https_chain");
  if (!value.is_string()) return MakeParameterError("https_chain", "a string", value);
  const auto& chain = value.get_ref<const std::string&>();
  if (chain.size() > kMaxRenewedChainBytes) {
    return MakeParameterError(
        "https_chain", fmt::format("a string of at most {} bytes", kMaxRenewedChainBytes), value);
  }
  CODEDLM_RETURN_IF_ERROR(VerifyChain(chain));
  const auto renew = [this, chain](coordinator::NodeRecord& record) {
    record.renewed_https_chain = chain;
    record.installed_chain_digest = installed_chain_digest_;
    record.renewal_count = std::max(record.renewal_count, renewal_count_) + 1;
  };
  RunCommand(log_, call, fmt::format("https-chain/{}", config_.id),
             coordinator::MakeNodeUpdate({true, config_.id}, renew),
             guard_.WrapCallback([this, call](const Status& status) {
               SynchronizeRenewal();
               SendCertificateReply(call, status.IsOk() ? DescribeCertificate() : status);
             }));
  return {};
}

std::vector<Route> HttpsCertificate::MakeRoutes() {
  const auto describe = [this](const RouteCall& call) {
    SendCertificateReply(call, DescribeCertificate());
  };
  const auto renew = [this](const RouteCall& call) {
    if (const Status status = RenewCertificate(call); !status.IsOk()) {
      SendCertificateReply(call, status);
    }
  };
  return {{"GET", "/v1/https-certificate", Access::kAdministrator, describe},
          {"POST", "/v1/https-certificate", Access::kAdministrator, renew}};
}

}  // namespace codedlm::api
