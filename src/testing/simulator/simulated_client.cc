#include "testing/simulator/simulated_client.h"

#include <algorithm>

namespace codedlm::testing {
namespace {

using namespace std::chrono_literals;

constexpr Duration kResponseTimeout = 2s;
constexpr Duration kRetryDelay = 200ms;

}  // namespace

SimulatedClient::SimulatedClient(Scheduler& scheduler, SimulatedStation& station,
                                 PromiseChecker& checker, size_t request_index, ClientKind kind,
                                 bool has_keep_alives)
    : scheduler_(scheduler),
      station_(station),
      checker_(checker),
      index_(request_index),
      kind_(kind),
      has_keep_alives_(has_keep_alives),
      coordinator_id_(scheduler.GetRandom().DrawBelow(kSimulatedCoordinatorCount)) {}

void SimulatedClient::StartAttempt() {
  CloseStream();
  coordinator_id_ = (coordinator_id_ + 1) % kSimulatedCoordinatorCount;
  ScheduleAttempt(station_.GetCoordinator(coordinator_id_).IsRunning() ? kResponseTimeout
                                                                       : kRetryDelay);
  if (!request_id_.empty()) {
    OpenStream(coordinator_id_);
    return;
  }
  SubmitRequest(coordinator_id_);
  if (kind_ == ClientKind::kDuplicateSubmit) {
    SubmitRequest((coordinator_id_ + 1) % kSimulatedCoordinatorCount);
  }
}

void SimulatedClient::ScheduleAttempt(Duration delay) {
  scheduler_.ScheduleEvent(delay, [this, number = ++timer_number_] {
    if (number == timer_number_ && !is_finished_) StartAttempt();
  });
}

void SimulatedClient::SubmitRequest(uint32_t coordinator_id) {
  const auto on_done = [this, coordinator_id,
                        attempt = attempt_number_](Result<coordinator::SharedRequest> result) {
    if (result.IsOk()) {
      HandleAcknowledgement(coordinator_id, **result);
      return;
    }
    checker_.CheckError(index_, result.GetStatus());
    if (attempt == attempt_number_) ScheduleAttempt(kRetryDelay);
  };
  station_.GetCoordinator(coordinator_id).PostCall([this, on_done](Api& api) {
    api.log.SubmitRequest(checker_.GetExpectedRequest(index_).spec, std::to_string(index_),
                          /*check_key=*/{}, on_done);
  });
}

void SimulatedClient::HandleAcknowledgement(uint32_t coordinator_id,
                                            const coordinator::RequestRecord& record) {
  checker_.CheckAcknowledgement(index_, record);
  if (!request_id_.empty()) return;
  request_id_ = record.id;
  if (kind_ == ClientKind::kCrashOnAcknowledgement) {
    scheduler_.ScheduleEvent(Duration::zero(), [this, coordinator_id] {
      station_.StartFault({.duration = scheduler_.DrawDuration({10ms, 4s}),
                           .kind = FaultKind::kPowerLoss,
                           .targets = NodeMask{1} << coordinator_id});
    });
  }
  ScheduleAttempt(Duration::zero());
}

// As the API does, this reads the request, subscribes, and takes the tokens from the
// record of each update.
void SimulatedClient::OpenStream(uint32_t coordinator_id) {
  const auto subscribe = [this, attempt = attempt_number_](Api& api, size_t read_count) {
    if (attempt != attempt_number_) return;
    api.subscriptions[this] = api.log.SubscribeToRequest(
        request_id_, [this, attempt, read_count](const coordinator::RequestUpdate& update) mutable {
          if (update.status.IsOk()) {
            checker_.CheckRead(index_, read_count, *update.request);
            read_count = update.request->answer.size();
          }
          if (attempt == attempt_number_) HandleUpdate(update);
        });
  };
  station_.GetCoordinator(coordinator_id)
      .PostCall([this, subscribe, attempt = attempt_number_](Api& api) {
        api.log.GetRequest(request_id_, [this, &api, subscribe, attempt,
                                         exposed_count = checker_.GetExposedTokenCount(index_)](
                                            Result<coordinator::SharedRequest> result) {
          if (!result.IsOk()) {
            if (has_keep_alives_ && attempt == attempt_number_) ScheduleAttempt(kRetryDelay);
            return checker_.CheckError(index_, result.GetStatus());
          }
          checker_.CheckRead(index_, exposed_count, **result);
          subscribe(api, (*result)->answer.size());
        });
      });
}

void SimulatedClient::CloseStream() {
  ++attempt_number_;
  station_.GetCoordinator(coordinator_id_).PostCall([this](Api& api) {
    api.subscriptions.erase(this);
  });
}

void SimulatedClient::HandleUpdate(const coordinator::RequestUpdate& update) {
  if (!update.status.IsOk()) {
    checker_.CheckError(index_, update.status);
    ScheduleAttempt(kRetryDelay);
    return;
  }
  if (update.request->answer.size() > token_count_) checker_.CheckClientTokenGap(index_);
  token_count_ = std::max(token_count_, update.request->answer.size());
  has_seen_pause_ |= !update.pause_reason.empty();
  is_finished_ = update.request->IsFinished();
  if (is_finished_ && token_count_ != update.request->answer.size()) {
    checker_.ReportViolation(
        "P2", fmt::format("the stream of request {} ended after {} of {} tokens", index_,
                          token_count_, update.request->answer.size()));
  }
  ScheduleAttempt(kResponseTimeout);
  if (has_keep_alives_) ++timer_number_;

  if (3 * token_count_ < checker_.GetExpectedRequest(index_).answer.size()) return;
  if (kind_ == ClientKind::kCancel) CancelRequest();
  if (kind_ == ClientKind::kDisconnectResume) {
    CloseStream();
    ScheduleAttempt(scheduler_.DrawDuration({0ms, 500ms}));
  }
  kind_ = ClientKind::kNormal;
}

void SimulatedClient::CancelRequest() {
  checker_.RecordCancellation(index_);
  const auto id =
      static_cast<uint32_t>(scheduler_.GetRandom().DrawBelow(kSimulatedCoordinatorCount));
  station_.GetCoordinator(id).PostCall([this](Api& api) {
    api.log.CancelRequest(
        request_id_, /*check_key=*/{}, [this](Result<coordinator::SharedRequest> result) {
          if (!result.IsOk()) return checker_.CheckError(index_, result.GetStatus());
          checker_.CheckRecord(index_, **result);
          if (!(*result)->IsFinished()) {
            checker_.ReportViolation(
                "P3", fmt::format("request {} continues after its cancellation", index_));
          }
        });
  });
}

}  // namespace codedlm::testing
