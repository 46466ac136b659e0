#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "admin/rollout_planner.h"
#include "api/board_service.h"
#include "api/spec_replica.h"

namespace codedlm::api {

// Runs PlanRollout on this coordinator's observations, commits its steps, and gives the released
// boards their files. Every coordinator has one. Use it on the loop of `log`.
class RolloutController {
 public:
  // All arguments but `options` must outlive the controller.
  RolloutController(EventLoop& loop, coordinator::RequestLog& log, ApiOptions options,
                    SpecReplica& spec, const BoardService& boards);

  // Adds the rollout's part to the reply of a coordinator that has the store.
  Status ExtendReply(const station::ReportingBoard& board, proto::EnrollmentReply& reply);
  // Returns the generation after `parent`, or why the station must not get `content`. Commit it
  // with SpecReplica::ConvertUpdate.
  Result<station::SpecRecord> PlanChange(const station::SpecRecord& parent,
                                         station::SpecContent content, bool is_all_at_once) const;
  // Returns the body of GET /v1/spec.
  Json DescribeSpec();

 private:
  struct FilesCheck {
    std::string input;  // All that the result depends on.
    bool is_current = false;
  };

  Json FormatOwnStatus() const;
  std::vector<station::ReportingBoard> ListMemberBoards(const station::StationSpec& spec) const;
  // Of the spec's record. Has no nodes if that has no valid station.toml.
  const station::StationSpec& GetParsedSpec();
  bool HasSpecFiles(const station::ReportingBoard& board, const station::ReportedNode& node);
  admin::RolloutBoard CompareBoard(const station::ReportingBoard& board);
  admin::RolloutView ObserveStation();
  bool AreNodesWorking(const station::ReportingBoard& board) const;
  bool CanMakeCoordinatorFiles(const station::ReportedNode& node);
  void SetCoordinatorPresence(const station::ReportingBoard& board, proto::EnrollmentReply& reply);
  void UpdateOwnDrain(const station::SpecRecord& record);
  bool IsProgress(const admin::RolloutStep& step) const;
  void RunTick();

  EventLoop& loop_;
  coordinator::RequestLog& log_;
  const ApiOptions options_;
  SpecReplica& spec_;
  const BoardService& boards_;
  const TimePoint start_time_;
  std::string parsed_revision_;
  station::StationSpec parsed_spec_;
  std::map<std::string, FilesCheck> files_checks_;  // By node.
  station::SpecRecord planned_record_;              // Of the last step.
  std::set<std::string> awaited_texts_;  // Of the steps since `planned_record_` last changed.
  uint64_t drain_token_count_ = 0;       // Of the last step that had one.
  TimePoint progress_time_;              // Of the last step that satisfied IsProgress.
  bool owns_coordinator_drain_ = false;
  bool is_writing_ = false;
  CallbackGuard guard_;
  PeriodicTimer timer_;
};

// The arguments must outlive the routes.
std::vector<Route> MakeSpecRoutes(SpecReplica& spec, RolloutController& rollout,
                                  coordinator::RequestLog& log);

}  // namespace codedlm::api
