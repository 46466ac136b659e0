#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "api/admission_policy.h"
#include "api/route.h"
#include "api/spec_replica.h"
#include "station/boards/enrollment_server.h"

namespace codedlm::api {

struct ApprovalRequest {
  std::string board_name;                 // A serial number or an id.
  std::optional<station::NodeName> node;  // The default is AdmissionPolicy::ChooseSlot.
  std::string reason;
  station::NodeCertificates certificates;  // For a coordinator, whose CA key only the operator has.
};

// A coordinator's part in admitting boards. It runs an enrollment server if the station belongs to
// a cooperative. Use it on the loop of `log`.
class BoardService {
 public:
  // Answers without the store.
  using ReplacementCheck = std::function<bool(uint32_t coordinator_id, uint32_t generation)>;

  // Completes the reply of a coordinator that has the store.
  using ReplyExtension =
      std::function<Status(const station::ReportingBoard&, proto::EnrollmentReply&)>;

  BoardService(coordinator::RequestLog& log, const station::CoordinatorConfig& config,
               SpecReplica& spec, ReplacementCheck is_coordinator_replaced)
      : log_(log),
        config_(config),
        spec_(spec),
        is_coordinator_replaced_(std::move(is_coordinator_replaced)) {}

  Status StartEnrollmentServer(net::AsioEventLoop& loop, ReplyExtension extend_reply);

  bool AcceptsBoards() const { return server_ != nullptr; }
  // Returns the station.toml from which this coordinator's files were made.
  const std::string& GetRunningToml() const { return spec_.GetRunningContent().station_toml; }
  std::vector<station::ReportingBoard> ListBoards() const;
  // The remaining methods read the mirror, which the caller synchronizes.
  AdmissionPolicy GetPolicy() const { return {log_.GetStationStatus(), log_.GetAdmissions()}; }
  std::vector<station::ReportingBoard> ListPendingBoards() const;
  // The node's generation, or the higher one of a certificate that is not in use yet.
  uint32_t GetIssuedGeneration(const AdmissionPolicy& policy, const station::NodeName& node) const;
  // Returns two records for a board that runs a coordinator and a device.
  Result<std::vector<coordinator::AdmissionRecord>> PlanApproval(
      const ApprovalRequest& request) const;
  // `coordinator_certificates` is empty, or has those of a secured spare, by coordinator id.
  Result<coordinator::SpareRecord> PlanSpare(
      const std::string& board_name,
      const std::vector<station::NodeCertificates>& coordinator_certificates) const;
  // Returns whether the approval that `spare` has for the coordinator `id` is still valid.
  bool CanReplaceCoordinator(const AdmissionPolicy& policy, const coordinator::SpareRecord& spare,
                             uint32_t id) const;
  // Returns the approvals with which `spare` takes over `node`. Fails unless its board is pending.
  Result<std::vector<coordinator::AdmissionRecord>> PlanTakeover(
      const coordinator::SpareRecord& spare, coordinator::NodeKey node) const;

 private:
  Result<station::ReportingBoard> FindPendingBoard(const std::string& board_name) const;
  Result<coordinator::AdmissionRecord> PlanDeviceApproval(const AdmissionPolicy& policy,
                                                          const station::ReportingBoard& board,
                                                          uint32_t slot,
                                                          const std::string& reason) const;
  Status CheckCanJoinStore(const std::string& key_fingerprint, uint32_t id) const;
  Status CheckCoordinatorCertificates(const coordinator::AdmissionRecord& admission) const;
  Result<proto::EnrollmentReply> MakeReply(const station::ReportingBoard& board);
  Result<proto::EnrollmentReply> MakeReplyWithoutStore(const station::ReportingBoard& board,
                                                       const Status& access) const;
  // Sets the node's flags in `reply`, and returns its state for the board's log.
  std::string_view CheckReportedNode(const AdmissionPolicy& policy,
                                     const station::ReportingBoard& board,
                                     const station::ReportedNode& node,
                                     proto::EnrollmentReply& reply);
  void RecordSetup(const station::ReportingBoard& board, const station::ReportedNode& node);

  coordinator::RequestLog& log_;
  const station::CoordinatorConfig config_;
  SpecReplica& spec_;
  ReplacementCheck is_coordinator_replaced_;
  ReplyExtension extend_reply_;
  std::unique_ptr<station::EnrollmentServer> server_;
  std::string own_key_fingerprint_;
  std::set<std::string> nodes_being_recorded_;
  CallbackGuard guard_;
};

// `service` and `log` must outlive the routes.
std::vector<Route> MakeBoardRoutes(const BoardService& service, coordinator::RequestLog& log);

}  // namespace codedlm::api
