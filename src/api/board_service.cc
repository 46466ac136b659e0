#include "api/board_service.h"

#include "net/endpoint.h"
#include "station/config_parser.h"
#include "station/cooperative_certificates.h"

namespace codedlm::api {
namespace {

// Returns the records of an earlier `request`, whose response the client may not have received.
// Only an id counts, because another board can claim an approved board's serial number.
std::vector<coordinator::AdmissionRecord> FindRepeatedApproval(const AdmissionPolicy& policy,
                                                               const ApprovalRequest& request) {
  for (const coordinator::AdmissionRecord& admission : policy.admissions) {
    const station::ReportingBoard board{.key_fingerprint = admission.key_fingerprint};
    if (board.GetId() != request.board_name) continue;
    std::vector<coordinator::AdmissionRecord> approvals =
        policy.ListApprovals(board.key_fingerprint);
    if (std::ranges::any_of(approvals, [&](const coordinator::AdmissionRecord& approval) {
          return request.node ? GetAdmittedNode(approval) == *request.node
                              : !approval.is_coordinator;
        })) {
      return approvals;
    }
  }
  return {};
}

}  // namespace

Status BoardService::StartEnrollmentServer(net::AsioEventLoop& loop, ReplyExtension extend_reply) {
  extend_reply_ = std::move(extend_reply);
  // No board reaches a loopback address, and the coordinators of `codedlm up` would share its port.
  if (!config_.has_https_chain || net::IsLoopbackHost(config_.listen_address)) return {};
  CODEDLM_ASSIGN_OR_RETURN(const auto certificate,
                           station::ReadCertificate(config_.credentials.certificate_file));
  own_key_fingerprint_ = station::GetKeyFingerprint(*certificate);
  station::EnrollmentServerOptions options{
      .listen_address = config_.listen_address,
      .coordinator_directory = config_.directory,
      .station_host = config_.GetOwnAddress().host,
      .make_reply = std::bind_front(&BoardService::MakeReply, this)};
  CODEDLM_ASSIGN_OR_RETURN(server_, station::EnrollmentServer::Start(loop, std::move(options)));
  return {};
}

std::vector<station::ReportingBoard> BoardService::ListBoards() const {
  return server_ ? server_->ListBoards() : std::vector<station::ReportingBoard>();
}

std::vector<station::ReportingBoard> BoardService::ListPendingBoards() const {
  return server_ ? server_->ListBlankBoards() : std::vector<station::ReportingBoard>();
}

uint32_t BoardService::GetIssuedGeneration(const AdmissionPolicy& policy,
                                           const station::NodeName& node) const {
  const coordinator::NodeKey key{node.role == net::NodeRole::kCoordinator, node.id};
  return std::max(policy.GetGeneration(node), log_.GetNodeRecord(key).issued_generation);
}

Result<station::ReportingBoard> BoardService::FindPendingBoard(
    const std::string& board_name) const {
  if (AcceptsBoards()) return station::FindBoard(ListPendingBoards(), board_name);
  return MakeError(StatusCode::kConflict,
                   "this station is in no cooperative, so swap boards with `codedlm replace`");
}

Result<std::vector<coordinator::AdmissionRecord>> BoardService::PlanApproval(
    const ApprovalRequest& request) const {
  const AdmissionPolicy policy = GetPolicy();
  if (auto approvals = FindRepeatedApproval(policy, request); !approvals.empty()) return approvals;
  CODEDLM_ASSIGN_OR_RETURN(const station::ReportingBoard board,
                           FindPendingBoard(request.board_name));
  CODEDLM_ASSIGN_OR_RETURN(const uint32_t id,
                           request.node ? request.node->id : policy.ChooseSlot(board.serial));
  std::vector<coordinator::AdmissionRecord> admissions;
  if (request.node && request.node->role == net::NodeRole::kCoordinator) {
    CODEDLM_RETURN_IF_ERROR(CheckCanJoinStore(board.key_fingerprint, id));
    CODEDLM_ASSIGN_OR_RETURN(
        admissions.emplace_back(),
        policy.PlanApproval(*request.node, GetIssuedGeneration(policy, *request.node), board.serial,
                            board.key_fingerprint, request.reason));
    admissions[0].certificate = request.certificates.certificate;
    admissions[0].https_chain = request.certificates.https_chain;
    CODEDLM_RETURN_IF_ERROR(CheckCoordinatorCertificates(admissions[0]));
    if (id >= config_.shared_board_count) return admissions;
  }
  CODEDLM_ASSIGN_OR_RETURN(admissions.emplace_back(),
                           PlanDeviceApproval(policy, board, id, request.reason));
  return admissions;
}

Result<coordinator::SpareRecord> BoardService::PlanSpare(
    const std::string& board_name,
    const std::vector<station::NodeCertificates>& coordinator_certificates) const {
  CODEDLM_ASSIGN_OR_RETURN(const station::ReportingBoard board, FindPendingBoard(board_name));
  const AdmissionPolicy policy = GetPolicy();
  CODEDLM_RETURN_IF_ERROR(policy.CheckUnapproved(board.serial, board.key_fingerprint));
  if (const std::optional<uint32_t> slot = policy.FindExcludedSlot(board.serial)) {
    return MakeError(StatusCode::kConflict,
                     "board {} was excluded from slot {}, so it cannot be a spare", board.serial,
                     *slot);
  }
  coordinator::SpareRecord spare{
      board.serial, board.key_fingerprint,
      static_cast<uint32_t>(std::ranges::count(policy.admissions, board.key_fingerprint,
                                               &coordinator::AdmissionRecord::key_fingerprint))};
  for (uint32_t id = 0; const station::NodeCertificates& certificates : coordinator_certificates) {
    CODEDLM_RETURN_IF_ERROR(CheckCanJoinStore(board.key_fingerprint, id));
    spare.coordinator_approvals.push_back(
        {.is_coordinator = true,
         .node_id = id,
         .generation = GetIssuedGeneration(policy, {net::NodeRole::kCoordinator, id}),
         .board_serial = board.serial,
         .key_fingerprint = board.key_fingerprint,
         .certificate = certificates.certificate,
         .https_chain = certificates.https_chain});
    CODEDLM_RETURN_IF_ERROR(CheckCoordinatorCertificates(spare.coordinator_approvals.back()));
    if (!CanReplaceCoordinator(policy, spare, id)) {
      return MakeError(StatusCode::kConflict,
                       "the certificate for coordinator {} needs an unused generation and the host "
                       "{}; use the current copy of the station's directory",
                       id, config_.coordinators[id].host);
    }
    ++id;
  }
  return spare;
}

bool BoardService::CanReplaceCoordinator(const AdmissionPolicy& policy,
                                         const coordinator::SpareRecord& spare, uint32_t id) const {
  if (id >= std::min(spare.coordinator_approvals.size(), config_.coordinators.size())) return false;
  const coordinator::AdmissionRecord& approval = spare.coordinator_approvals[id];
  const auto chain = station::ParseCertificates(approval.certificate);
  return approval.generation > policy.GetGeneration(GetAdmittedNode(approval)) && chain.IsOk() &&
         station::ListsHost(*chain->front(), config_.coordinators[id].host) &&
         CheckCanJoinStore(spare.key_fingerprint, id).IsOk();
}

Status BoardService::CheckCanJoinStore(const std::string& key_fingerprint, uint32_t id) const {
  const std::vector<station::ReportingBoard> boards = ListBoards();
  const auto board =
      std::ranges::find(boards, key_fingerprint, &station::ReportingBoard::key_fingerprint);
  if (board == boards.end()) return {};
  return station::CheckBoardCanJoinStore(*board, id, config_.coordinators.size(), boards);
}

Result<std::vector<coordinator::AdmissionRecord>> BoardService::PlanTakeover(
    const coordinator::SpareRecord& spare, coordinator::NodeKey node) const {
  CODEDLM_ASSIGN_OR_RETURN(
      station::ReportingBoard board,
      FindPendingBoard(station::ReportingBoard{.key_fingerprint = spare.key_fingerprint}.GetId()));
  const AdmissionPolicy policy = GetPolicy();
  if (board.key_fingerprint != spare.key_fingerprint ||
      (node.is_coordinator && !CanReplaceCoordinator(policy, spare, node.id))) {
    return MakeError(StatusCode::kConflict, "spare {} has no valid approval for this node",
                     spare.board_serial);
  }
  board.serial = spare.board_serial;  // The one that the administrator has checked.
  std::vector<coordinator::AdmissionRecord> admissions;
  if (node.is_coordinator) {
    admissions.push_back(spare.coordinator_approvals[node.id]);
    if (node.id >= config_.shared_board_count || policy.HasSeparateBoard(node.id))
      return admissions;
  }
  CODEDLM_ASSIGN_OR_RETURN(admissions.emplace_back(),
                           PlanDeviceApproval(policy, board, node.id, /*reason=*/""));
  return admissions;
}

Result<coordinator::AdmissionRecord> BoardService::PlanDeviceApproval(
    const AdmissionPolicy& policy, const station::ReportingBoard& board, uint32_t slot,
    const std::string& reason) const {
  const station::NodeName node{net::NodeRole::kDevice, slot};
  CODEDLM_ASSIGN_OR_RETURN(coordinator::AdmissionRecord admission,
                           policy.PlanApproval(node, GetIssuedGeneration(policy, node),
                                               board.serial, board.key_fingerprint, reason));
  CODEDLM_ASSIGN_OR_RETURN(
      const station::CertifiedKey authority,
      station::ReadCertifiedKey(config_.credentials.device_ca_file,
                                config_.directory / station::kDeviceCaKeyFileName));
  admission.certificate = station::FormatCertificate(*station::CertifyNodeKey(
      authority, *X509_get0_pubkey(board.certificate.get()), net::NodeRole::kDevice,
      {slot, admission.generation}, "", board.serial));
  return admission;
}

Status BoardService::CheckCoordinatorCertificates(
    const coordinator::AdmissionRecord& admission) const {
  CODEDLM_ASSIGN_OR_RETURN(const auto authority,
                           station::ReadCertificate(config_.credentials.coordinator_ca_file));
  CODEDLM_ASSIGN_OR_RETURN(const station::CertificateChain chain,
                           station::ParseCertificates(admission.certificate));
  const std::string expected_name =
      net::FormatCommonName(net::NodeRole::kCoordinator, {admission.node_id, admission.generation});
  if (!station::IsSignedBy(*chain[0], *authority) ||
      station::GetSubjectAttribute(*chain[0], NID_commonName) != expected_name ||
      station::GetKeyFingerprint(*chain[0]) != admission.key_fingerprint) {
    return MakeError(StatusCode::kInvalidArgument,
                     "expected a certificate of this station that names the board's key {}",
                     expected_name);
  }
  return station::VerifyHttpsChain(admission.https_chain, *chain[0], *authority).GetStatus();
}

// The operator's computer has admitted the first boards, before the store existed.
void BoardService::RecordSetup(const station::ReportingBoard& board,
                               const station::ReportedNode& node) {
  const std::string name = station::FormatNodeName(node.name);
  if (!nodes_being_recorded_.insert(name).second) return;
  // After an error, the board's next report repeats this.
  log_.AddAdmissions(
      {{.is_coordinator = node.name.role == net::NodeRole::kCoordinator,
        .node_id = node.name.id,
        .generation = node.generation,
        .action = coordinator::AdmissionRecord::Action::kSetup,
        .board_serial = node.approved_serial,
        .key_fingerprint = board.key_fingerprint}},
      guard_.WrapCallback([this, name](const Status&) { nodes_being_recorded_.erase(name); }));
}

// A replaced coordinator holds the address that its successor, and so the store, may need.
Result<proto::EnrollmentReply> BoardService::MakeReplyWithoutStore(
    const station::ReportingBoard& board, const Status& access) const {
  for (const station::ReportedNode& node : board.nodes) {
    if (node.name.role != net::NodeRole::kCoordinator ||
        node.name.id >= config_.coordinators.size() ||
        !is_coordinator_replaced_(node.name.id, node.generation)) {
      continue;
    }
    proto::EnrollmentReply reply;
    reply.set_is_coordinator_replaced(true);
    reply.set_message("this board is replaced as " + station::FormatNodeName(node.name));
    return reply;
  }
  return access;
}

std::string_view BoardService::CheckReportedNode(const AdmissionPolicy& policy,
                                                 const station::ReportingBoard& board,
                                                 const station::ReportedNode& node,
                                                 proto::EnrollmentReply& reply) {
  const bool is_device = node.name.role == net::NodeRole::kDevice;
  if (!policy.HasNode(node.name)) return "not configured";
  if (policy.IsReplaced(node.name, node.generation)) {
    is_device ? reply.set_is_device_replaced(true) : reply.set_is_coordinator_replaced(true);
    if (is_device) return "replaced";
    const coordinator::CoordinatorState state = policy.status.coordinators[node.name.id].state;
    reply.set_is_successor_serving(state == coordinator::CoordinatorState::kReady ||
                                   state == coordinator::CoordinatorState::kImpaired);
    return "replaced";
  }
  if (policy.FindAdmission(node.name, node.generation) == nullptr) {
    // A device's generation enters the store when it connects, and the record must not precede
    // it. A coordinator records its own, because the board of an abandoned approval reports too.
    if (node.generation <= policy.GetGeneration(node.name) ||
        (!is_device && board.key_fingerprint == own_key_fingerprint_)) {
      RecordSetup(board, node);
    }
    reply.set_is_settled(false);
  }
  return is_device && policy.status.slots[node.name.id].is_excluded ? "excluded" : "in use";
}

Result<proto::EnrollmentReply> BoardService::MakeReply(const station::ReportingBoard& board) {
  if (const Status access = log_.CheckStoreAccess(); !access.IsOk()) {
    return MakeReplyWithoutStore(board, access);
  }
  proto::EnrollmentReply reply;
  const AdmissionPolicy policy = GetPolicy();
  reply.set_is_settled(!board.nodes.empty());
  std::string states;
  const auto add_state = [&](const station::NodeName& node, std::string_view state) {
    states += fmt::format("{}{} as {}", states.empty() ? "" : " and ", state,
                          station::FormatNodeName(node));
  };
  for (const station::ReportedNode& node : board.nodes) {
    add_state(node.name, CheckReportedNode(policy, board, node, reply));
  }
  for (const coordinator::AdmissionRecord& approval : policy.ListApprovals(board.key_fingerprint)) {
    const station::NodeName node = GetAdmittedNode(approval);
    if (std::ranges::count(board.nodes, node, &station::ReportedNode::name) > 0) continue;
    add_state(node, "approved");
    CODEDLM_ASSIGN_OR_RETURN(*reply.add_nodes_to_install(),
                             station::MakeNodeFiles(config_.directory, spec_.GetRecord(), node,
                                                    {approval.certificate, approval.https_chain}));
  }
  reply.set_message("this board is " + (states.empty() ? "pending as " + board.GetId() : states));
  if (!reply.is_device_replaced() && !reply.is_coordinator_replaced()) {
    CODEDLM_RETURN_IF_ERROR(extend_reply_(board, reply));
  }
  return reply;
}

}  // namespace codedlm::api
