#pragma once

#include <array>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "coordinator/control/log/log_fixture.h"

namespace codedlm::coordinator {

// Stands between a replica's fake generator and its log, and computes its replays.
struct FakeEngine final : GeneratorListener {
  struct Replay {
    ReplayJob job;
    uint32_t token_count = 0;  // Of the answer.
    uint32_t sample_count = 0;
  };

  void OnTokens(std::vector<GeneratedToken> tokens) override {
    for (GeneratedToken& token : tokens) {
      token.producer_mask = is_delegating ? 0 : 1U << id | helper_mask;
      if (is_delegating) token.station_name = peer_name;
      if (token.answer_index == wrong_answer_index) token.token ^= 1;
    }
    log->OnTokens(std::move(tokens));
  }
  void OnStatus(GeneratorStatus status) override {
    log->OnStatus(std::move(status));
    for (auto& [request_id, replay] : replays) {
      if (!is_stuck && request_id != waiting_id && (is_idle || replay.job.is_required))
        ComputeSamples(replay);
    }
  }
  void OnAccusation(Accusation /*accusation*/) override {}
  void OnReplacementConnected(uint32_t /*slot*/, uint32_t /*generation*/) override {}

  void UpdateReplays(const ReplayUpdate& update) {
    for (const std::string& request_id : update.stopped_ids) replays.erase(request_id);
    for (const ReplayJob& job : update.started_jobs) replays[job.request_id] = {job};
    for (const auto& [request_id, tokens] : update.appended_tokens) {
      if (replays.contains(request_id)) replays[request_id].token_count += tokens.size();
    }
    is_idle = update.is_station_idle;
  }

  // The body of a source has one token in each byte.
  void ComputeSamples(Replay& replay) const {
    const auto& [prompt, parameters] = replay.job.request;
    ReplayProgress progress{.first_index = replay.sample_count};
    if (const auto& source = replay.job.source)
      progress.tokenized = {{source->body.begin(), source->body.end()}, parameters};
    for (uint32_t& index = replay.sample_count; index <= replay.token_count; ++index) {
      sampling::SampledToken& sample = progress.samples.emplace_back();
      sample.token = ComputeFakeToken(parameters.sampling.seed, prompt.size() + index);
      if (has_wrong_replays) sample.token ^= 2;
      sample.logprobs.assign(parameters.GetLogprobCount(), {sample.token, -1});
      if (index + 1 == parameters.max_token_count)
        sample.finish_reason = sampling::FinishReason::kLength;
    }
    if (!progress.samples.empty()) replay.job.on_progress(progress);
  }

  uint32_t id = 0;
  RequestLog* log = nullptr;
  std::shared_ptr<FailureCounts> failures;
  std::map<std::string, Replay> replays;
  std::string waiting_id;  // Its replay gets no pass.
  bool is_idle = false;
  bool is_stuck = false;
  bool has_wrong_replays = false;
  bool is_delegating = false;
  std::string peer_name = "peer";
  uint32_t helper_mask = 0;
  std::optional<uint32_t> wrong_answer_index;
};

class AuditorTest : public RequestLogTest {
 protected:
  void StartAuditingStation(station::AuditMode mode = station::AuditMode::kIdle) {
    options_.audit.mode = mode;
    StartStation();
    RestartAllReplicas();
  }

  void RestartAllReplicas() {
    for (uint32_t id = 0; id < 3; ++id) KillReplica(id);
    for (uint32_t id = 0; id < 3; ++id) StartAuditingReplica(id);
    RunFor(5);
  }

  void StartAuditingReplica(uint32_t id) {
    FakeEngine& engine = engines_[id];
    engine.id = id;
    engine.replays.clear();
    options_.self_check_failures = engine.failures = std::make_shared<FailureCounts>();
    options_.audit.update_replays = std::bind_front(&FakeEngine::UpdateReplays, &engine);
    StartReplica(id);
    engine.log = &GetLog(id);
    GetGenerator(id).listener = &engine;
  }

  RequestRecord ReadRecord(const std::string& id) { return **GetRequest(reader_id_, id); }

  RequestRecord AwaitAudit(const std::string& id) {
    for (int count = 0; count < 3000 && ReadRecord(id).GetAuditState() == AuditState::kPending;
         ++count) {
      RunFor(0.1);
    }
    return ReadRecord(id);
  }

  std::vector<uint32_t> ListQuarantinedIds() {
    RunFor(0.3);
    std::vector<uint32_t> ids;
    for (uint32_t id = 0; id < 3; ++id) {
      if (GetLog(reader_id_).GetStationStatus().coordinators[id].is_quarantined) ids.push_back(id);
    }
    return ids;
  }

  void ExpectRightCorrection(const RequestRecord& failed, const RequestSpec& spec) {
    ASSERT_EQ(failed.audit.state, AuditState::kFailed);
    const RequestRecord correction = AwaitAudit(failed.audit.correction_id);
    EXPECT_EQ(correction.audit.state, AuditState::kPassed);
    EXPECT_EQ(correction.answer, ComputeFakeAnswer(spec));
    EXPECT_EQ(correction.spec.prompt, spec.prompt);
    EXPECT_EQ(correction.spec.user, spec.user);
  }

  std::array<FakeEngine, 3> engines_;
  uint32_t reader_id_ = 2;  // An idle station gives its first request to coordinator 0.
};

}  // namespace codedlm::coordinator
