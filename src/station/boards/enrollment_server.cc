#include "station/boards/enrollment_server.h"

#include "net/http/http_server.h"
#include "station/boards/announcements.h"
#include "station/boards/enrollment_protocol.h"
#include "station/certificates.h"
#include "station/config_parser.h"

namespace codedlm::station {
namespace {

constexpr int kMaxReportedNodeCount = 2;

std::string SanitizeReportText(const std::string& text) {
  std::string line = text.substr(0, 300);
  std::ranges::replace_if(
      line, [](char byte) { return byte < ' ' || byte > '~'; }, '?');
  return line;
}

class HttpEnrollmentServer final : public EnrollmentServer, private net::HttpHandler {
 public:
  HttpEnrollmentServer(net::AsioEventLoop& loop, EnrollmentServerOptions options)
      : loop_(loop),
        options_(std::move(options)),
        announcer_(loop, options_.station_host, options_.board_addresses) {}

  Status StartListening() {
    const std::filesystem::path& directory = options_.coordinator_directory;
    CODEDLM_ASSIGN_OR_RETURN(coordinator_ca_, ReadCertificate(directory / kCoordinatorCaFileName));
    CODEDLM_ASSIGN_OR_RETURN(device_ca_, ReadCertificate(directory / kDeviceCaFileName));
    net::HttpServerOptions http{
        .endpoint = {options_.listen_address, kEnrollmentPort},
        .limits = {.max_connection_count = 128, .max_body_bytes = options_.max_report_bytes}};
    CODEDLM_ASSIGN_OR_RETURN(
        http.tls_context,
        net::CreateHttpsServerContext(directory / kHttpsChainFileName, directory / kKeyFileName));
    // A board's certificate is self-signed. The handshake only proves that the board has its key.
    SSL_CTX_set_verify(http.tls_context.get(), SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT,
                       [](int, X509_STORE_CTX*) { return 1; });
    SSL_CTX_set_min_proto_version(http.tls_context.get(), TLS1_3_VERSION);
    SSL_CTX_set_num_tickets(http.tls_context.get(), 0);
    CODEDLM_ASSIGN_OR_RETURN(server_, net::HttpServer::Start(loop_, std::move(http), *this));
    return {};
  }

  std::vector<ReportingBoard> ListBoards() const override {
    return roster_.ListBoards(loop_.GetTime());
  }

 private:
  void CheckHeaders(const net::HttpRequest& request, bool /*has_body*/,
                    const std::string& /*client_address*/, CheckCallback on_checked) override {
    if (request.method == "POST" && request.path == kEnrollmentPath) return on_checked({});
    on_checked(MakeProtocolError(404, fmt::format("expected POST {}", kEnrollmentPath)));
  }

  void HandleRequest(net::HttpRequest request,
                     std::shared_ptr<net::HttpResponder> responder) override {
    const Result<ReportingBoard> board = ParseReport(request);
    if (!board.IsOk()) {
      return responder->SendResponse(MakeProtocolError(400, board.GetStatus().GetMessage()));
    }
    const Status added = roster_.AddBoard(*board);
    const Result<proto::EnrollmentReply> reply = added.IsOk() ? options_.make_reply(*board) : added;
    responder->SendResponse(reply.IsOk() ? net::HttpResponse{.body = reply->SerializeAsString()}
                                         : MakeProtocolError(503, reply.GetStatus().GetMessage()));
  }

  net::HttpResponse MakeProtocolError(unsigned status, std::string message) override {
    return {status, {{"content-type", "text/plain"}}, std::move(message)};
  }

  Result<ReportingBoard> ParseReport(const net::HttpRequest& request) const {
    proto::BoardReport report;
    if (!report.ParseFromString(request.body) || !IsValidSerial(report.serial()) ||
        report.nodes_size() > kMaxReportedNodeCount) {
      return MakeError(StatusCode::kInvalidArgument,
                       "expected a report with at most {} nodes and a serial number of {}",
                       kMaxReportedNodeCount, kSerialRule);
    }
    const EVP_PKEY* key = X509_get0_pubkey(request.client_certificate.get());
    if (EVP_PKEY_parameters_eq(key, X509_get0_pubkey(device_ca_.get())) != 1) {
      return MakeError(StatusCode::kInvalidArgument, "the board's key is not a P-256 key");
    }
    ReportingBoard board{.serial = report.serial(),
                         .address = request.client_address,
                         .certificate = request.client_certificate,
                         .key_fingerprint = GetKeyFingerprint(*request.client_certificate),
                         .report_time = loop_.GetTime(),
                         .error = SanitizeReportText(report.error()),
                         .is_coordinator_replaced = report.is_coordinator_replaced(),
                         .coordinator_data_directory = report.coordinator_data_directory(),
                         .coordinator_config_digest = report.coordinator_config_digest(),
                         .spec_record = report.spec_record(),
                         .is_starting = report.is_starting(),
                         .rejected_revision = report.rejected_revision(),
                         .rejection_reason = SanitizeReportText(report.rejection_reason()),
                         .has_write_error = report.has_write_error(),
                         .etcd_minor_version = report.etcd_minor_version(),
                         .is_on_trial = report.is_on_trial() || report.is_starting()};
    for (const proto::BoardReport::InstalledNode& node : report.nodes()) {
      CODEDLM_ASSIGN_OR_RETURN(board.nodes.emplace_back(), VerifyNode(node, board));
    }
    return board;
  }

  Result<ReportedNode> VerifyNode(const proto::BoardReport::InstalledNode& node,
                                  const ReportingBoard& board) const {
    CODEDLM_ASSIGN_OR_RETURN(const CertificateChain chain, ParseCertificates(node.certificate()));
    X509& certificate = *chain[0];
    for (const net::NodeRole role : {net::NodeRole::kCoordinator, net::NodeRole::kDevice}) {
      const std::optional<PeerIdentity> identity = net::ReadPeerIdentity(certificate, role);
      if (identity &&
          IsSignedBy(certificate,
                     role == net::NodeRole::kDevice ? *device_ca_ : *coordinator_ca_) &&
          GetKeyFingerprint(certificate) == board.key_fingerprint) {
        return ReportedNode{{role, identity->index},
                            identity->generation,
                            GetSubjectAttribute(certificate, NID_serialNumber),
                            {node.certificate(), node.https_chain()},
                            node.files_digest()};
      }
    }
    return MakeError(StatusCode::kPermissionDenied,
                     "this station did not issue the reported certificate for the board's key");
  }

  net::AsioEventLoop& loop_;
  EnrollmentServerOptions options_;
  Announcer announcer_;
  net::OpenSslPointer<X509> coordinator_ca_;
  net::OpenSslPointer<X509> device_ca_;
  BoardRoster roster_;
  std::unique_ptr<net::HttpServer> server_;
};

}  // namespace

Result<std::unique_ptr<EnrollmentServer>> EnrollmentServer::Start(net::AsioEventLoop& loop,
                                                                  EnrollmentServerOptions options) {
  auto server = std::make_unique<HttpEnrollmentServer>(loop, std::move(options));
  CODEDLM_RETURN_IF_ERROR(server->StartListening());
  return std::unique_ptr<EnrollmentServer>(std::move(server));
}

std::vector<ReportingBoard> EnrollmentServer::ListBlankBoards() const {
  std::vector<ReportingBoard> boards = ListBoards();
  std::erase_if(boards, [](const ReportingBoard& board) { return !board.nodes.empty(); });
  return boards;
}

}  // namespace codedlm::station
