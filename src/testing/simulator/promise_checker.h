#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "coding/evidence.h"
#include "coordinator/control/state/records.h"
#include "testing/fakes/scheduler.h"
#include "testing/simulator/quorum_auditor.h"
#include "testing/simulator/scenario.h"

namespace codedlm::testing {

// A request as submitted, and what the single-machine reference answers.
struct ExpectedRequest {
  coordinator::RequestSpec spec;
  std::vector<TokenId> answer;
  std::vector<HeadInput> head_inputs;  // For each token of `answer`.
  coordinator::RequestState final_state = coordinator::RequestState::kLengthReached;
};

std::vector<ExpectedRequest> ComputeExpectedRequests(const Scenario& scenario,
                                                     const model::Model& model);

// Compares what clients and engines are observed to do with the promises. It keeps the first
// violation, because later ones usually follow from it. Requests are named by their index.
class PromiseChecker {
 public:
  using DeviceSet = std::set<std::pair<uint32_t, uint32_t>>;  // Slots and generations.

  // Under Profile::kDeviceFaults, the longest that a running answer may wait for its next token.
  // Device faults last up to 8 s, or forever.
  static constexpr Duration kMaxTokenGap = std::chrono::milliseconds(150);
  // Under Profile::kSickCoordinator, the longest that a client may wait for its next token.
  static constexpr Duration kMaxClientTokenGap = kMaxTokenGap + std::chrono::seconds(3);

  // Messages give times from `start_time`.
  PromiseChecker(const Scheduler& scheduler, TimePoint start_time, const Scenario& scenario,
                 const model::Model& model, std::vector<ExpectedRequest> expected);

  const ExpectedRequest& GetExpectedRequest(size_t index) const {
    return requests_[index].expected;
  }
  const ExpectedRequest& FindExpectedRequest(const coordinator::RequestSpec& spec) const;
  // Returns the index of a request that is added after the scenario's.
  size_t AddRequest(ExpectedRequest expected);

  // `promise` is "P1" to "P6", "isolation", "audit" or "liveness".
  void ReportViolation(std::string_view promise, std::string_view description);
  // Empty if there is none.
  const std::string& GetViolation() const { return violation_; }

  // What clients see.
  void CheckAcknowledgement(size_t index, const coordinator::RequestRecord& record);
  void RecordCancellation(size_t index) { requests_[index].may_be_cancelled = true; }
  void CheckStreamedTokens(size_t index, size_t offset, std::span<const TokenId> tokens);
  void CheckRecord(size_t index, const coordinator::RequestRecord& record);
  // `exposed_count` is GetExposedTokenCount from before the read began.
  void CheckRead(size_t index, size_t exposed_count, const coordinator::RequestRecord& record);
  void CheckError(size_t index, const Status& status);
  // Call when the client of a request receives tokens that it did not have.
  void CheckClientTokenGap(size_t index);
  size_t GetExposedTokenCount(size_t index) const { return requests_[index].exposed_tokens.size(); }
  // Both from the engines' reports of the request's prefill.
  uint32_t GetFurthestPosition(size_t index) const { return requests_[index].furthest_position; }
  bool IsWaitingForTurn(size_t index) const { return requests_[index].is_waiting_for_turn; }
  std::optional<coordinator::RequestState> GetOutcome(size_t index) const {
    return requests_[index].outcome;
  }
  // Allows refusals only of requests that exist now.
  void RecordHealing() { healed_request_count_ = requests_.size(); }

  // What engines do.
  // `is_fault_known` means that the owner's mirror has shown the quarantine or the replacement of
  // the board that miscomputes. No token of the job may then depend on that board's data.
  void RecordJob(uint32_t coordinator_id, const coordinator::InferenceJob& job,
                 bool is_fault_known = false);
  void CheckGeneratedToken(uint32_t coordinator_id, const coordinator::GeneratedToken& token,
                           QuorumAuditor& auditor);
  // Under Profile::kDeviceFaults, no coordinator may be demoted.
  void RecordDemotion(uint32_t coordinator_id);
  uint64_t GetDemotionCount() const { return demotion_count_; }
  void CheckEngineStatus(uint32_t coordinator_id, const coordinator::GeneratorStatus& status);
  void CheckEvidence(const coding::Evidence& evidence, bool has_device_lied);
  // Each probation must follow a board's first exclusion.
  void CheckProbations(const coordinator::StationStatus& status,
                       const std::vector<coordinator::AdmissionRecord>& admissions);
  // Each exclusion must have evidence, and `required_devices` must be among them.
  void CheckExclusions(const coordinator::StationStatus& status,
                       const DeviceSet& required_devices = {});
  // Those that any replica has shown.
  const DeviceSet& GetExcludedDevices() const { return excluded_devices_; }
  // The tokens that were generated, and checked, after a miscomputation was known.
  uint64_t GetPostDetectionTokenCount() const { return post_detection_token_count_; }
  uint64_t GetResumedJobCount() const { return resumed_job_count_; }
  // The prompt tokens that only the cache of another user can have supplied.
  uint64_t GetSharedTokenCount() const { return shared_token_count_; }

 private:
  struct RequestHistory {
    ExpectedRequest expected;
    std::string id;  // Once acknowledged.
    bool may_be_cancelled = false;
    uint32_t job_count = 0;
    uint32_t furthest_position = 0;
    bool is_waiting_for_turn = false;
    std::vector<TokenId> exposed_tokens;
    std::optional<TimePoint> client_token_time;
    std::optional<coordinator::RequestState> outcome;
  };
  struct JobHistory {
    size_t request_index = 0;
    bool must_be_exact = true;
    std::optional<TimePoint> token_time;
  };

  bool IsLeftToAuditChecker(const coordinator::RequestRecord& record) const;
  void CheckOutcome(size_t index, const coordinator::RequestRecord& record);
  void CheckCacheIsolation(size_t index, uint32_t cached_token_count);

  const Scheduler& scheduler_;
  const TimePoint start_time_;
  const Profile profile_;
  const Duration max_client_token_gap_;
  const bool has_miscomputation_;
  const bool may_stream_wrong_tokens_;  // AuditChecker then requires that they are flagged.
  const std::vector<TokenId> shared_prefix_;
  const model::Model& model_;
  std::vector<RequestHistory> requests_;
  std::optional<size_t> healed_request_count_;
  std::map<std::pair<uint32_t, std::string>, JobHistory> jobs_;  // By coordinator and request id.
  DeviceSet accused_devices_;
  DeviceSet excluded_devices_;
  uint64_t resumed_job_count_ = 0;
  uint64_t post_detection_token_count_ = 0;
  uint64_t demotion_count_ = 0;
  uint64_t shared_token_count_ = 0;
  std::string violation_;
};

}  // namespace codedlm::testing
