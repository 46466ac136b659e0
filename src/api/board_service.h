#pragma once

#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "api/admission_policy.h"
#include "api/route.h"
#include "station/boards/enrollment_server.h"

namespace codedlm {

struct ApprovalRequest {
  std::string board_name;        // A serial number or an id.
  std::optional<NodeName> node;  // The default is AdmissionPolicy::ChooseSlot.
  std::string reason;
  NodeCertificates certificates;  // For a coordinator, whose CA key only the operator has.
};

// A coordinator's part in admitting boards. It runs an enrollment server if the station belongs to
// a cooperative. Use it on the loop of `log`.
class BoardService {
 public:
  BoardService(RequestLog& log, const CoordinatorConfig& config) : log_(log), config_(config) {}

  Status StartEnrollmentServer(AsioEventLoop& loop);

  bool AcceptsBoards() const { return server_ != nullptr; }
  // The remaining methods read the mirror, which the caller synchronizes.
  AdmissionPolicy GetPolicy() const { return {log_.GetStationStatus(), log_.GetAdmissions()}; }
  std::vector<ReportingBoard> ListPendingBoards() const;
  // Returns two records for a board that runs a coordinator and a device.
  Result<std::vector<AdmissionRecord>> PlanApproval(const ApprovalRequest& request) const;

 private:
  Result<AdmissionRecord> PlanDeviceApproval(const AdmissionPolicy& policy,
                                             const ReportingBoard& board, uint32_t slot,
                                             const std::string& reason) const;
  Status CheckCoordinatorCertificates(const AdmissionRecord& admission) const;
  Result<proto::EnrollmentReply> MakeReply(const ReportingBoard& board);
  void RecordSetup(const ReportingBoard& board, const ReportedNode& node);

  RequestLog& log_;
  const CoordinatorConfig config_;
  std::unique_ptr<EnrollmentServer> server_;
  std::set<std::string> nodes_being_recorded_;
  CallbackGuard guard_;
};

// `service` and `log` must outlive the routes.
std::vector<Route> MakeBoardRoutes(const BoardService& service, RequestLog& log);

}  // namespace codedlm
