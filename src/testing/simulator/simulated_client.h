#pragma once

#include <cstddef>
#include <cstdint>
#include <string>

#include "testing/simulator/promise_checker.h"
#include "testing/simulator/simulated_station.h"

namespace codedlm::testing {

// Submits one request with an idempotency key and streams its answer, moving to another coordinator
// after an error or a timeout. It shows the checker everything that it receives, including late
// replies to attempts that it has given up. It must outlive the scheduler's last event.
class SimulatedClient {
 public:
  // With `has_keep_alives`, a stream of a running coordinator never times out, as in the API.
  SimulatedClient(Scheduler& scheduler, SimulatedStation& station, PromiseChecker& checker,
                  size_t request_index, ClientKind kind, bool has_keep_alives);

  void StartAttempt();
  // Whether the stream has delivered the whole answer and its outcome.
  bool IsFinished() const { return is_finished_; }
  bool HasSeenPause() const { return has_seen_pause_; }
  // Empty until the request is acknowledged.
  const std::string& GetRequestId() const { return request_id_; }
  size_t GetRequestIndex() const { return index_; }

 private:
  using Api = SimulatedCoordinator::Api;

  // Starts another attempt after `delay`, unless this is called again first.
  void ScheduleAttempt(Duration delay);
  void SubmitRequest(uint32_t coordinator_id);
  void HandleAcknowledgement(uint32_t coordinator_id, const coordinator::RequestRecord& record);
  void OpenStream(uint32_t coordinator_id);
  void CloseStream();
  void HandleUpdate(const coordinator::RequestUpdate& update);
  void CancelRequest();

  Scheduler& scheduler_;
  SimulatedStation& station_;
  PromiseChecker& checker_;
  const size_t index_;
  ClientKind kind_;  // Becomes kNormal once the client has done what its kind says.
  const bool has_keep_alives_;
  uint32_t coordinator_id_;
  uint64_t attempt_number_ = 0;
  uint64_t timer_number_ = 0;
  std::string request_id_;
  size_t token_count_ = 0;
  bool has_seen_pause_ = false;
  bool is_finished_ = false;
};

}  // namespace codedlm::testing
