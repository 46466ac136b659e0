#include "testing/simulator/simulator.h"

#include <spdlog/pattern_formatter.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <deque>
#include <mutex>

#include "model/default_precision.h"
#include "model/presets.h"
#include "testing/simulator/audit_checker.h"
#include "testing/simulator/fault_schedule.h"
#include "testing/simulator/simulated_client.h"
#include "testing/simulator/simulated_technician.h"

namespace codedlm::testing {
namespace {

using namespace std::chrono_literals;

constexpr Duration kStartTimeout = 5s;
// How long answers may take when nothing prevents them. Without faults they take under 10 s.
constexpr Duration kCompletionTimeout = 60s;
// After the refusal timeout, how long a refusal may take. The clock of a request stops while it
// changes its owner, looks for cached blocks, or recomputes lost ones.
constexpr Duration kRefusalMargin = 30s;
// Each coordinator may get the requests once, and keep them for 4 s, before all are paused.
constexpr Duration kPauseReportTimeout = 20s;
constexpr Duration kPollPeriod = 100ms;

model::ModelConfig MakeModelConfig(uint32_t weight_bits, uint32_t arithmetic_version) {
  model::ModelConfig config = model::kMicroModelConfig;
  config.vocabulary_size = 150;  // Enough for the LM head's shards to have two halves at k = 8.
  if (arithmetic_version > 1) {
    config.feed_forward_size = 100;  // Three blocks, of which the last is longer.
    model::SetArithmeticVersion(arithmetic_version, config, 32);
    config.has_narrow_cache = true;
  }
  model::SetDefaultPrecision(weight_bits, config);
  model::SetPresetLayerDescriptions(config);
  return config;
}

class VirtualTimeFlag final : public spdlog::custom_flag_formatter {
 public:
  VirtualTimeFlag(const Scheduler& scheduler, TimePoint start_time)
      : scheduler_(scheduler), start_time_(start_time) {}

  void format(const spdlog::details::log_msg& /*message*/, const std::tm& /*time*/,
              spdlog::memory_buf_t& output) override {
    fmt::format_to(std::back_inserter(output), "{:9.4f}",
                   std::chrono::duration<double>(scheduler_.GetTime() - start_time_).count());
  }
  std::unique_ptr<custom_flag_formatter> clone() const override {
    return std::make_unique<VirtualTimeFlag>(scheduler_, start_time_);
  }

 private:
  const Scheduler& scheduler_;
  TimePoint start_time_;
};

// One scenario: start the station, run requests under faults, heal, and check the recovery. Times
// in the scenario and in messages count from kWarmUpTime after the machines start.
class Simulation {
 public:
  Simulation(const Scenario& scenario, const model::Model& model)
      : scenario_(scenario),
        scheduler_(SplitMix64::ComputeOutput(~scenario.seed, 0)),
        start_time_(scheduler_.GetTime() + kWarmUpTime),
        checker_(scheduler_, start_time_, scenario, model,
                 ComputeExpectedRequests(scenario, model)),
        station_(scheduler_, scenario, model, checker_) {}

  void LogVirtualTime() const {
    auto formatter = std::make_unique<spdlog::pattern_formatter>();
    formatter->add_flag<VirtualTimeFlag>('*', scheduler_, start_time_).set_pattern("%* [%l] %v");
    spdlog::set_formatter(std::move(formatter));
  }

  SimulationResult Run() {
    scheduler_.RunFor(kWarmUpTime);
    RequireWithin(kStartTimeout, "liveness", "the station did not start",
                  [&] { return station_.AreAllDevicesReady(); });
    station_.ApproveSpares();
    RunFaultPhase();
    RunRecoveryPhase();
    CheckFinalState();
    return {checker_.GetViolation(), scheduler_.GetTraceHash(), CountEvents()};
  }

 private:
  static constexpr Duration kWarmUpTime = 500ms;

  // Returns false after `timeout`. Also returns at the first violation.
  bool WaitUntil(Duration timeout, const std::function<bool()>& condition) {
    const TimePoint deadline = scheduler_.GetTime() + timeout;
    while (checker_.GetViolation().empty() && !condition()) {
      if (scheduler_.GetTime() >= deadline) return false;
      scheduler_.RunFor(kPollPeriod);
      InspectReplicas();
    }
    return true;
  }

  void RequireWithin(Duration timeout, std::string_view promise, std::string_view failure,
                     const std::function<bool()>& condition) {
    if (WaitUntil(timeout, condition)) return;
    std::string description = fmt::format("{} within {} s", failure, timeout / 1s);
    for (const SimulatedClient& client : clients_) {
      if (client.IsFinished()) continue;
      description += fmt::format("; request {} has {} tokens", client.GetRequestIndex(),
                                 checker_.GetExposedTokenCount(client.GetRequestIndex()));
    }
    for (uint32_t id = 0; id < kSimulatedCoordinatorCount; ++id) {
      const coordinator::GeneratorStatus& status = station_.GetCoordinator(id).GetEngineStatus();
      description +=
          fmt::format("; c{} runs {} and queues {} jobs '{}'", id, status.running_job_count,
                      status.waiting_job_count, status.pause_reason);
    }
    checker_.ReportViolation(promise, description);
  }

  // Checks exclusions. After healing it also replaces excluded boards, as an operator would.
  void InspectReplicas() {
    inspected_id_ = (inspected_id_ + 1) % kSimulatedCoordinatorCount;
    station_.GetCoordinator(inspected_id_).PostCall([this](SimulatedCoordinator::Api& api) {
      const coordinator::StationStatus status = api.log.GetStationStatus();
      checker_.CheckExclusions(status);
      audit_checker_.InspectReplica(api.log);
      technician_.InspectReplica(api.log);
      is_pause_reported_ = !status.pause_reason.empty();
      RecordRemediation(status, api.log.GetAdmissions());
      station_.InstallSpares(api.log.GetAdmissions());
      if (is_healed_) station_.ReplaceExcludedBoards(status.slots);
    });
  }

  void RecordRemediation(const coordinator::StationStatus& status,
                         const std::vector<coordinator::AdmissionRecord>& admissions) {
    checker_.CheckProbations(status, admissions);
    EventCounts counts{{"re-encodings", status.maintenance.code_changes.size()}};
    for (const coordinator::AdmissionRecord& admission : admissions) {
      if (admission.is_coordinator && admission.key_fingerprint.empty()) continue;
      ++counts[admission.key_fingerprint.empty() ? "probations"
               : admission.is_coordinator        ? "coordinator takeovers"
                                                 : "device takeovers"];
    }
    for (const auto& [name, count] : counts)
      remediation_counts_[name] = std::max(remediation_counts_[name], count);
    if (std::ranges::count(status.devices, coordinator::DeviceState::kProbation,
                           &coordinator::DeviceReport::state) > 0) {
      remediation_counts_["stations with devices on probation"] = 1;
    }
    const uint32_t configured_count = scenario_.code.GetDataShardCount();
    has_configured_code_[status.coordinator_id] =
        !status.maintenance.is_reencoding &&
        status.maintenance.GetDataShardCount(scenario_.code.GetDeviceCount(), configured_count) ==
            configured_count;
  }

  bool AreClientsFinished() const {
    return std::all_of(clients_.begin(), clients_.end(),
                       [](const SimulatedClient& client) { return client.IsFinished(); });
  }

  // Without coded attention, or by luck, requests may still advance slowly in an outage. Each open
  // request must keep reaching new positions or be refused, unless it waits behind one that does.
  void RequireProgressOrRefusal() {
    std::vector<size_t> progress_counts(clients_.size());
    std::vector<TimePoint> progress_times(clients_.size(), scheduler_.GetTime());
    while (!AreClientsFinished() && checker_.GetViolation().empty()) {
      WaitUntil(kPollPeriod, [] { return false; });
      const TimePoint now = scheduler_.GetTime();
      bool has_any_advanced = false;
      for (size_t index = 0; index < clients_.size(); ++index) {
        const size_t count = checker_.GetFurthestPosition(index) +
                             checker_.GetExposedTokenCount(index) +
                             (clients_[index].IsFinished() ? 1 : 0);
        if (std::exchange(progress_counts[index], count) == count) continue;
        progress_times[index] = now;
        has_any_advanced = true;
      }
      for (size_t index = 0; index < clients_.size(); ++index) {
        const bool may_wait = scenario_.CanQueue() || checker_.IsWaitingForTurn(index);
        if (has_any_advanced && may_wait) progress_times[index] = now;
        if (!clients_[index].IsFinished() &&
            now - progress_times[index] > scenario_.refusal_timeout + kRefusalMargin) {
          checker_.ReportViolation(
              "P4", fmt::format("request {} got no new position and no refusal", index));
        }
      }
      CheckPauseReport(now - std::ranges::max(progress_times));
    }
  }

  void CheckPauseReport(Duration stall_time) {
    if (stall_time > kPauseReportTimeout && !is_pause_reported_)
      checker_.ReportViolation("P4", "no request advances, and the station reports no pause");
  }

  void AddClient(size_t request_index, ClientKind kind, Duration delay) {
    SimulatedClient& client =
        clients_.emplace_back(scheduler_, station_, checker_, request_index, kind,
                              /*has_keep_alives=*/scenario_.profile == Profile::kSickCoordinator);
    scheduler_.ScheduleEvent(delay, [&client] { client.StartAttempt(); });
  }

  void RunFaultPhase() {
    for (size_t index = 0; index < scenario_.requests.size(); ++index) {
      AddClient(index, scenario_.requests[index].client, scenario_.requests[index].submit_time);
    }
    for (const Fault& fault : scenario_.faults) {
      scheduler_.ScheduleEvent(fault.start_time, [this, &fault] { station_.StartFault(fault); });
    }
    const auto is_finished = [&] { return AreClientsFinished(); };
    if (IsWithinBudget(scenario_.profile)) {
      RequireWithin(kCompletionTimeout, "P3",
                    "requests did not finish under faults within the budget", is_finished);
    } else if (scenario_.profile == Profile::kLongOutage) {
      RequireProgressOrRefusal();
    } else {
      WaitUntil(
          scheduler_.DrawDuration({kActivePeriod, kActivePeriod + scenario_.refusal_timeout + 5s}),
          is_finished);
    }
  }

  void RunRecoveryPhase() {
    spdlog::info("healing all faults");
    engine_counts_ = CountEngineEvents();
    station_.HealFaults();
    is_healed_ = true;
    RequireWithin(kCompletionTimeout, "P3", "requests did not finish after healing",
                  [&] { return AreClientsFinished(); });
    has_configured_code_ = {};
    RequireWithin(kCompletionTimeout, "liveness", "devices or the code did not recover", [&] {
      return station_.AreAllDevicesReady() &&
             std::ranges::all_of(has_configured_code_, std::identity());
    });

    checker_.RecordHealing();
    RunProbeRequest();
    if (scenario_.repair) {
      RequireWithin(kCompletionTimeout, "liveness", "the repair did not end",
                    [&] { return !technician_.IsWorking() && station_.AreAllDevicesReady(); });
      RunProbeRequest();
    }
    RequireWithin(kCompletionTimeout, "liveness", "engines did not release finished jobs",
                  [&] { return !technician_.IsWorking() && station_.AreAllEnginesIdle(); });
  }

  // The new request reuses whatever is left of the first one's cache.
  void RunProbeRequest() {
    AddClient(checker_.AddRequest(MakeProbeRequest(checker_.GetExpectedRequest(0))),
              ClientKind::kNormal, {});
    RequireWithin(kCompletionTimeout, "liveness", "a new request did not finish",
                  [&] { return AreClientsFinished(); });
    RequireWithin(kCompletionTimeout, "audit", "audits or corrections did not finish", [&] {
      return scenario_.audit_mode == station::AuditMode::kOff ||
             audit_checker_.IsSettled(clients_.size());
    });
  }

  static ExpectedRequest MakeProbeRequest(ExpectedRequest request) {
    constexpr uint32_t kMaxTokenCount = 3;
    request.spec.parameters.max_token_count =
        std::min(request.spec.parameters.max_token_count, kMaxTokenCount);
    if (request.answer.size() > kMaxTokenCount) {
      request.answer.resize(kMaxTokenCount);
      request.final_state = coordinator::RequestState::kLengthReached;
    }
    return request;
  }

  // Every replica must have every request and every exclusion.
  void CheckFinalState() {
    const auto pending_count = std::make_shared<size_t>(kSimulatedCoordinatorCount);
    for (uint32_t id = 0; id < kSimulatedCoordinatorCount; ++id) CheckReplica(id, pending_count);
    RequireWithin(kCompletionTimeout, "liveness", "a replica did not catch up",
                  [&] { return *pending_count == 0; });
    // A miscomputed block differs from its second computation, which counts as damage.
    const bool can_damage_memory =
        scenario_.miscomputation || std::ranges::any_of(scenario_.faults, [](const Fault& fault) {
          return fault.kind == FaultKind::kFlipBit || fault.kind == FaultKind::kDamageCode;
        });
    for (uint32_t id = 0; id < kSimulatedCoordinatorCount; ++id) {
      if (!can_damage_memory &&
          station_.GetCoordinator(id).GetEngineStatus().damage_counts != DamageCounts{}) {
        checker_.ReportViolation("liveness", "intact memory was reported as damaged");
      }
    }
    if (station_.GetStore().GetDivergenceCount() > 0) {
      checker_.ReportViolation("P3", "replicas of an intact store were reported as different");
    }
  }

  void CheckReplica(uint32_t id, const std::shared_ptr<size_t>& pending_count) {
    station_.GetCoordinator(id).PostCall([=, this](SimulatedCoordinator::Api& api) {
      api.log.SynchronizeMirror(
          [=, this, &api, excluded = checker_.GetExcludedDevices()](const Status& status) {
            if (!status.IsOk()) {
              scheduler_.ScheduleEvent(kPollPeriod, [=, this] { CheckReplica(id, pending_count); });
              return;
            }
            checker_.CheckExclusions(api.log.GetStationStatus(), excluded);
            *pending_count += clients_.size() - 1;
            for (const SimulatedClient& client : clients_)
              ReadRequest(api.log, client, pending_count);
          });
    });
  }

  void ReadRequest(coordinator::RequestLog& log, const SimulatedClient& client,
                   const std::shared_ptr<size_t>& pending_count) {
    const size_t index = client.GetRequestIndex();
    log.GetRequest(client.GetRequestId(), [=, this](Result<coordinator::SharedRequest> result) {
      --*pending_count;
      if (!result.IsOk() || !(*result)->IsFinished()) {
        checker_.ReportViolation("P3",
                                 fmt::format("a replica lacks the outcome of request {}", index));
        return;
      }
      checker_.CheckRecord(index, **result);
    });
  }

  EventCounts CountEngineEvents() {
    EventCounts counts;
    for (uint32_t id = 0; id < kSimulatedCoordinatorCount; ++id) {
      const coordinator::GeneratorCounters& counters =
          station_.GetCoordinator(id).GetEngineStatus().counters;
      counts["weight rounds"] += counters.weight_rounds;
      counts["cache rounds"] += counters.cache_rounds;
      counts["wrong shares"] += counters.wrong_shares;
      counts["repaired block shares"] += counters.repaired_block_shares;
      counts["cached tokens"] += counters.cached_tokens;
      counts["recomputed tokens"] += counters.recomputed_tokens;
      const DamageCounts& damage = station_.GetCoordinator(id).GetEngineStatus().damage_counts;
      for (size_t kind = 0; kind < damage.size(); ++kind) {
        if (damage[kind] > 0) counts[kDamageKindNames[kind]] += damage[kind];
      }
      counts["failed self-checks"] += station_.GetCoordinator(id).GetSelfCheckFailureCount();
      counts["slice tokens"] += counters.slice_tokens;
    }
    return counts;
  }

  EventCounts CountEvents() const {
    EventCounts counts = engine_counts_;
    counts.insert(remediation_counts_.begin(), remediation_counts_.end());
    counts.insert(audit_checker_.GetCounts().begin(), audit_checker_.GetCounts().end());
    for (const SimulatedClient& client : clients_) {
      const std::optional<coordinator::RequestState> outcome =
          checker_.GetOutcome(client.GetRequestIndex());
      ++counts[outcome == coordinator::RequestState::kRefused     ? "refused requests"
               : outcome == coordinator::RequestState::kCancelled ? "cancelled requests"
                                                                  : "completed requests"];
      counts["paused requests"] += client.HasSeenPause() ? 1 : 0;
      counts["checked tokens"] += checker_.GetExposedTokenCount(client.GetRequestIndex());
    }
    counts.insert(station_.GetRoundEventCounts().begin(), station_.GetRoundEventCounts().end());
    // Without a liar, only a row that overflows the step of its first block restarts an input.
    const bool has_liar = std::ranges::any_of(scenario_.faults, [](const Fault& fault) {
      return fault.kind == FaultKind::kLie || fault.kind == FaultKind::kGlitch;
    });
    counts["restarted inputs without a liar"] = has_liar ? 0 : counts["restarted inputs"];
    station_.GetCacheDisks().CountEvents(counts);
    counts["demotions"] = checker_.GetDemotionCount();
    counts["tokens after a detection"] = checker_.GetPostDetectionTokenCount();
    counts["repaired coordinators"] = technician_.IsDone() ? 1 : 0;
    counts["resumed answers"] = checker_.GetResumedJobCount();
    counts["tokens cached for other users"] = checker_.GetSharedTokenCount();
    counts["5-bit tokens"] = scenario_.weight_bits == 5 ? counts["checked tokens"] : 0;
    counts["evidence files"] = station_.GetEvidenceCount();
    counts["virtual seconds"] = (scheduler_.GetTime() - start_time_) / 1s;
    return counts;
  }

  const Scenario& scenario_;
  Scheduler scheduler_;
  const TimePoint start_time_;
  PromiseChecker checker_;
  AuditChecker audit_checker_{scenario_, checker_};
  std::deque<SimulatedClient> clients_;
  SimulatedStation station_;
  SimulatedTechnician technician_{scheduler_, scenario_, station_};
  uint32_t inspected_id_ = 0;
  bool is_healed_ = false;
  bool is_pause_reported_ = false;  // By the replica that was inspected last.
  EventCounts engine_counts_;       // At the time of healing.
  EventCounts remediation_counts_;
  std::array<bool, kSimulatedCoordinatorCount> has_configured_code_{};  // By replica.
};

}  // namespace

Simulator::Simulator() {
  for (const uint32_t bits : {4U, 5U, 8U}) {
    for (const uint32_t version : {1U, 2U, 3U})
      models_.try_emplace({bits, version}, MakeModelConfig(bits, version));
  }
}

SimulationResult Simulator::RunScenario(const Scenario& scenario, bool logs_virtual_time) const {
  Simulation simulation(scenario,
                        models_.at({scenario.weight_bits, scenario.arithmetic_version}).GetModel());
  if (logs_virtual_time) simulation.LogVirtualTime();
  SimulationResult result = simulation.Run();
  if (logs_virtual_time) spdlog::set_pattern("%+");
  return result;
}

SeedRangeResult Simulator::RunSeeds(const std::vector<uint64_t>& seeds, size_t thread_count) const {
  SeedRangeResult total;
  std::mutex mutex;
  ThreadPool(thread_count).ParallelFor(seeds.size(), [&](size_t index, size_t /*thread_index*/) {
    const SimulationResult result = RunScenario(GenerateScenario(seeds[index]));
    const std::lock_guard lock(mutex);
    if (!result.violation.empty()) total.violations[seeds[index]] = result.violation;
    for (const auto& [name, count] : result.counts) total.counts[name] += count;
  });
  return total;
}

}  // namespace codedlm::testing
