#include "testing/simulator/promise_checker.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "model/reference_generator.h"

namespace codedlm::testing {

std::vector<ExpectedRequest> ComputeExpectedRequests(const Scenario& scenario,
                                                     const model::Model& model) {
  ThreadPool pool(1);
  model::ReferenceGenerator reference = *model::ReferenceGenerator::Create(model, pool);
  std::vector<ExpectedRequest> requests;
  for (const PlannedRequest& plan : scenario.requests) {
    ExpectedRequest request{.spec = {.user = fmt::format("user{}", plan.user_index),
                                     .parameters = {.max_token_count = plan.max_token_count,
                                                    .stop_token_ids = plan.stop_token_ids,
                                                    .sampling = plan.sampling}}};
    request.spec.prompt_model_digest = model.GetDigest();
    std::vector<TokenId>& prompt = request.spec.prompt;
    if (plan.followed_index) {
      const ExpectedRequest& followed = requests[*plan.followed_index];
      prompt = followed.spec.prompt;
      prompt.insert(prompt.end(), followed.answer.begin(), followed.answer.end());
    }
    prompt.insert(prompt.end(), plan.prompt.begin(), plan.prompt.end());
    reference.AddJob(
        {.prompt = prompt,
         .parameters = request.spec.parameters,
         .on_head_input =
             [&](auto input) { request.head_inputs.emplace_back(input.begin(), input.end()); },
         .on_answer = [&](std::vector<TokenId> answer) { request.answer = std::move(answer); }});
    while (reference.GetUnfinishedJobCount() > 0) CODEDLM_CHECK(reference.RunStep().IsOk());
    if (std::ranges::count(plan.stop_token_ids, request.answer.back()) > 0) {
      request.final_state = coordinator::RequestState::kStopped;
    }
    requests.push_back(std::move(request));
  }
  return requests;
}

PromiseChecker::PromiseChecker(const Scheduler& scheduler, TimePoint start_time,
                               const Scenario& scenario, const model::Model& model,
                               std::vector<ExpectedRequest> expected)
    : scheduler_(scheduler),
      start_time_(start_time),
      profile_(scenario.profile),
      max_client_token_gap_(scenario.max_client_token_gap.value_or(kMaxClientTokenGap)),
      has_miscomputation_(scenario.miscomputation.has_value()),
      may_stream_wrong_tokens_(has_miscomputation_ &&
                               scenario.audit_mode != station::AuditMode::kRequired),
      shared_prefix_(scenario.shared_prefix),
      model_(model) {
  for (ExpectedRequest& request : expected) AddRequest(std::move(request));
}

const ExpectedRequest& PromiseChecker::FindExpectedRequest(
    const coordinator::RequestSpec& spec) const {
  const auto request = std::ranges::find_if(requests_, [&](const RequestHistory& candidate) {
    return candidate.expected.spec.parameters == spec.parameters &&
           candidate.expected.spec.prompt == spec.prompt;
  });
  CODEDLM_CHECK(request != requests_.end());
  return request->expected;
}

size_t PromiseChecker::AddRequest(ExpectedRequest expected) {
  requests_.push_back({.expected = std::move(expected)});
  return requests_.size() - 1;
}

void PromiseChecker::ReportViolation(std::string_view promise, std::string_view description) {
  if (!violation_.empty()) return;
  violation_ = fmt::format(
      "{} at {:.3f} s: {}", promise,
      std::chrono::duration<double>(scheduler_.GetTime() - start_time_).count(), description);
  spdlog::critical(violation_);
}

void PromiseChecker::CheckAcknowledgement(size_t index, const coordinator::RequestRecord& record) {
  std::string& id = requests_[index].id;
  if (!id.empty() && id != record.id) {
    ReportViolation("P3", fmt::format("one idempotency key gave request {} two ids", index));
  }
  id = record.id;
  CheckRecord(index, record);
}

void PromiseChecker::CheckStreamedTokens(size_t index, size_t offset,
                                         std::span<const TokenId> tokens) {
  RequestHistory& request = requests_[index];
  for (const TokenId token : tokens) {
    if (offset < request.exposed_tokens.size()) {
      if (token != request.exposed_tokens[offset]) {
        ReportViolation("P2", fmt::format("token {} of request {} changed", offset, index));
      }
    } else if (request.outcome) {
      ReportViolation("P2", fmt::format("request {} got token {} after its end", index, offset));
    } else if (!may_stream_wrong_tokens_ && (offset >= request.expected.answer.size() ||
                                             token != request.expected.answer[offset])) {
      ReportViolation("P1", fmt::format("token {} of request {} is wrong", offset, index));
    } else {
      request.exposed_tokens.push_back(token);
    }
    ++offset;
  }
}

void PromiseChecker::CheckRecord(size_t index, const coordinator::RequestRecord& record) {
  CheckStreamedTokens(index, 0, record.answer);
  if (record.IsFinished()) CheckOutcome(index, record);
}

// A quarantine leaves no spare auditor, so any further fault can end a required audit.
bool PromiseChecker::IsLeftToAuditChecker(const coordinator::RequestRecord& record) const {
  return (has_miscomputation_ && !record.audit.reason.empty()) ||
         (may_stream_wrong_tokens_ && record.HasResult());
}

void PromiseChecker::CheckOutcome(size_t index, const coordinator::RequestRecord& record) {
  RequestHistory& request = requests_[index];
  if (record.answer.size() < request.exposed_tokens.size()) {
    ReportViolation("P2", fmt::format("request {} ended with {} tokens after {} were exposed",
                                      index, record.answer.size(), request.exposed_tokens.size()));
  }
  if (request.outcome.value_or(record.state) != record.state) {
    ReportViolation("P3", fmt::format("the outcome of request {} changed", index));
  }
  request.outcome = record.state;
  if (IsLeftToAuditChecker(record)) return;

  if (record.state == coordinator::RequestState::kCancelled) {
    if (!request.may_be_cancelled) {
      ReportViolation("P3", fmt::format("request {} was cancelled, but not by its client", index));
    }
  } else if (record.state == coordinator::RequestState::kRefused) {
    const bool is_within_budget =
        IsWithinBudget(profile_) || (healed_request_count_ && index >= *healed_request_count_);
    if (record.outcome_reason.find("crashed") != std::string::npos) {
      ReportViolation(
          "P3", fmt::format("request {} was refused for crashes that it did not cause", index));
    } else if (is_within_budget || record.outcome_reason.empty()) {
      ReportViolation("P3", fmt::format("request {} was refused within the fault budget or without "
                                        "a reason: '{}'",
                                        index, record.outcome_reason));
    }
  } else if (record.state != request.expected.final_state ||
             record.answer != request.expected.answer) {
    ReportViolation("P3",
                    fmt::format("request {} finished with {} of {} tokens, or for the wrong reason",
                                index, record.answer.size(), request.expected.answer.size()));
  }
}

void PromiseChecker::CheckRead(size_t index, size_t exposed_count,
                               const coordinator::RequestRecord& record) {
  if (record.answer.size() < exposed_count) {
    ReportViolation("P2", fmt::format("a read of request {} has {} tokens after {} were exposed",
                                      index, record.answer.size(), exposed_count));
  }
  CheckRecord(index, record);
}

void PromiseChecker::CheckError(size_t index, const Status& status) {
  if (status.GetCode() != StatusCode::kUnavailable) {
    ReportViolation("P3", fmt::format("request {} failed: {}", index, status.GetMessage()));
  }
}

void PromiseChecker::RecordJob(uint32_t coordinator_id, const coordinator::InferenceJob& job,
                               bool is_fault_known) {
  // A job may start before its request is acknowledged, so its id is not known yet.
  const auto request = std::find_if(requests_.begin(), requests_.end(), [&](const auto& candidate) {
    const coordinator::RequestSpec& spec = candidate.expected.spec;
    return spec.parameters == job.parameters && spec.prompt.size() == job.prompt_token_count;
  });
  CODEDLM_CHECK(request != requests_.end());
  if (job.tokens.size() > job.prompt_token_count) ++resumed_job_count_;
  ++request->job_count;
  const std::span answer = std::span(job.tokens).subspan(job.prompt_token_count);
  const bool has_right_start =
      std::ranges::mismatch(answer, request->expected.answer).in1 == answer.end();
  jobs_[{coordinator_id, job.request_id}] = {
      .request_index = static_cast<size_t>(request - requests_.begin()),
      .must_be_exact = !has_miscomputation_ || (is_fault_known && has_right_start)};
}

void PromiseChecker::CheckGeneratedToken(uint32_t coordinator_id,
                                         const coordinator::GeneratedToken& token,
                                         QuorumAuditor& auditor) {
  JobHistory& job = jobs_.at({coordinator_id, token.request_id});
  const ExpectedRequest& expected = requests_[job.request_index].expected;
  requests_[job.request_index].is_waiting_for_turn = false;
  if (token.answer_index == 0)
    CheckCacheIsolation(job.request_index, token.cached_prompt_token_count);
  if (!job.must_be_exact) return;
  post_detection_token_count_ += has_miscomputation_ ? 1 : 0;
  if (token.answer_index >= expected.answer.size() ||
      token.token != expected.answer[token.answer_index]) {
    ReportViolation("P1", fmt::format("coordinator {} generated a wrong token {} for request {}",
                                      coordinator_id, token.answer_index, job.request_index));
  } else if (!auditor.ConsumeVerifiedRow(expected.head_inputs[token.answer_index])) {
    ReportViolation("P4", fmt::format("coordinator {} sampled token {} of request {} without a "
                                      "quorum of correct shares of the reference's input",
                                      coordinator_id, token.answer_index, job.request_index));
  }
  const Duration gap = scheduler_.GetTime() - job.token_time.value_or(scheduler_.GetTime());
  job.token_time = scheduler_.GetTime();
  if (profile_ == Profile::kDeviceFaults && gap > kMaxTokenGap) {
    ReportViolation("P6", fmt::format("request {} waited {} ms for token {}", job.request_index,
                                      gap / std::chrono::milliseconds(1), token.answer_index));
  }
}

void PromiseChecker::CheckClientTokenGap(size_t index) {
  const TimePoint time = scheduler_.GetTime();
  const Duration gap =
      time - std::exchange(requests_[index].client_token_time, time).value_or(time);
  if (profile_ == Profile::kSickCoordinator && gap > max_client_token_gap_) {
    ReportViolation("liveness", fmt::format("the client of request {} waited {} ms for a token",
                                            index, gap / std::chrono::milliseconds(1)));
  }
}

void PromiseChecker::RecordDemotion(uint32_t coordinator_id) {
  ++demotion_count_;
  if (profile_ != Profile::kDeviceFaults) return;
  ReportViolation(
      "P6", fmt::format("coordinator {} is demoted for a fault of the devices", coordinator_id));
}

void PromiseChecker::CheckCacheIsolation(size_t index, uint32_t cached_token_count) {
  // A later job of a request can find the blocks of an earlier one.
  if (requests_[index].job_count > 1) return;
  const coordinator::RequestSpec& spec = requests_[index].expected.spec;
  const auto count_common_tokens = [&](const std::vector<TokenId>& tokens) -> uint32_t {
    return std::ranges::mismatch(spec.prompt, tokens).in1 - spec.prompt.begin();
  };
  uint32_t own_count = 0;
  for (const RequestHistory& other : requests_) {
    if (&other == &requests_[index] || other.job_count == 0 ||
        other.expected.spec.user != spec.user)
      continue;
    std::vector<TokenId> tokens = other.expected.spec.prompt;
    tokens.insert(tokens.end(), other.expected.answer.begin(), other.expected.answer.end());
    own_count = std::max(own_count, count_common_tokens(tokens));
  }
  if (cached_token_count <= own_count) return;
  shared_token_count_ += cached_token_count - own_count;
  if (cached_token_count > count_common_tokens(shared_prefix_)) {
    ReportViolation("isolation",
                    fmt::format("request {} took {} tokens from the cache of another user", index,
                                cached_token_count));
  }
}

void PromiseChecker::CheckEngineStatus(uint32_t coordinator_id,
                                       const coordinator::GeneratorStatus& status) {
  for (const coordinator::JobProgress& job : status.prefilling_jobs) {
    if (job.request_id == coordinator::kStallProbeRequestId ||
        job.request_id == coordinator::kSystemPromptRequestId) {
      continue;
    }
    RequestHistory& request = requests_[jobs_.at({coordinator_id, job.request_id}).request_index];
    request.is_waiting_for_turn = !job.has_turn;
    if (job.total_token_count == request.expected.spec.prompt.size()) {
      request.furthest_position = std::max(request.furthest_position, job.computed_token_count);
    }
  }
  // The limit of the token gap does not cover the rounds of prompts.
  if (profile_ == Profile::kDeviceFaults &&
      status.pause_reason.ends_with("devices are returning correct shares")) {
    ReportViolation("P6",
                    fmt::format("a round of coordinator {} has stalled within the fault budget",
                                coordinator_id));
  }
  if (profile_ == Profile::kDeviceFaults && status.counters.recomputed_tokens > 0) {
    ReportViolation("P6", fmt::format("coordinator {} recomputed {} tokens within the fault budget",
                                      coordinator_id, status.counters.recomputed_tokens));
  }
}

void PromiseChecker::CheckEvidence(const coding::Evidence& evidence, bool has_device_lied) {
  const std::string summary = coding::SummarizeEvidence(evidence);
  if (!has_device_lied) ReportViolation("P5", "an honest device is accused: " + summary);
  const Status verdict = coding::VerifyEvidence(evidence, model_).GetStatus();
  if (!verdict.IsOk()) ReportViolation("P5", verdict.AddContext(summary).GetMessage());
  accused_devices_.emplace(evidence.accused_slot, evidence.accused_generation);
}

void PromiseChecker::CheckProbations(const coordinator::StationStatus& status,
                                     const std::vector<coordinator::AdmissionRecord>& admissions) {
  DeviceSet probations;
  for (const coordinator::AdmissionRecord& admission : admissions) {
    if (admission.action == coordinator::AdmissionRecord::Action::kReinstatement)
      probations.emplace(admission.node_id, admission.generation);
  }
  for (const auto& [slot, generation] : probations) {
    const bool has_evidence = std::ranges::any_of(
        status.exclusions, [&, slot = slot, generation = generation](const auto& exclusion) {
          return exclusion.accusation.slot == slot &&
                 exclusion.accusation.generation == generation - 1;
        });
    if (!has_evidence || probations.contains({slot, generation - 1}))
      ReportViolation("P5", fmt::format("device {} has a second probation, or no exclusion", slot));
  }
}

void PromiseChecker::CheckExclusions(const coordinator::StationStatus& status,
                                     const DeviceSet& required_devices) {
  DeviceSet listed_devices;
  for (const coordinator::ExclusionRecord& exclusion : status.exclusions) {
    listed_devices.emplace(exclusion.accusation.slot, exclusion.accusation.generation);
  }
  for (uint32_t slot = 0; slot < status.slots.size(); ++slot) {
    if (status.slots[slot].is_excluded) listed_devices.emplace(slot, status.slots[slot].generation);
  }
  for (const auto& device : listed_devices) {
    if (!accused_devices_.contains(device)) {
      ReportViolation("P5", fmt::format("device {} is excluded without evidence", device.first));
    }
    excluded_devices_.insert(device);
  }
  if (!std::includes(listed_devices.begin(), listed_devices.end(), required_devices.begin(),
                     required_devices.end())) {
    ReportViolation("P5", fmt::format("coordinator {} lost an exclusion", status.coordinator_id));
  }
}

}  // namespace codedlm::testing
