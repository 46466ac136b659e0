#pragma once

#include <utility>

#include "base/event_loop.h"
#include "coordinator/generator/generator.h"
#include "coordinator_node/evidence_replicator.h"

namespace codedlm::coordinator_node {

// Forwards each call to a Generator that runs on another loop.
class GeneratorBridge final : public coordinator::Generator {
 public:
  GeneratorBridge(EventLoop& target_loop, coordinator::Generator& target)
      : loop_(target_loop), target_(target) {}

  void StartJob(coordinator::InferenceJob job) override {
    loop_.PostTask([this, job = std::move(job)]() mutable { target_.StartJob(std::move(job)); });
  }
  void StopJob(std::string request_id) override {
    loop_.PostTask([this, request_id] { target_.StopJob(request_id); });
  }
  void SetStandby(std::string request_id, std::optional<uint32_t> coordinator_id) override {
    loop_.PostTask(
        [this, request_id, coordinator_id] { target_.SetStandby(request_id, coordinator_id); });
  }
  void SetSlotRecords(std::vector<coordinator::SlotRecord> records) override {
    loop_.PostTask([this, records] { target_.SetSlotRecords(records); });
  }
  void SetLagState(coordinator::LagState state) override {
    loop_.PostTask([this, state] { target_.SetLagState(state); });
  }

 private:
  EventLoop& loop_;
  coordinator::Generator& target_;
};

// Forwards each event to a GeneratorListener that runs on another loop. An accusation first waits
// for a second copy of its evidence; `evidence` runs on the target's loop.
class ListenerBridge final : public coordinator::GeneratorListener {
 public:
  ListenerBridge(EventLoop& target_loop, coordinator::GeneratorListener& target,
                 EvidenceReplicator& evidence)
      : loop_(target_loop), target_(target), evidence_(evidence) {}

  void OnTokens(std::vector<coordinator::GeneratedToken> tokens) override {
    loop_.PostTask(
        [this, tokens = std::move(tokens)]() mutable { target_.OnTokens(std::move(tokens)); });
  }
  void OnStatus(coordinator::GeneratorStatus status) override {
    loop_.PostTask(
        [this, status = std::move(status)]() mutable { target_.OnStatus(std::move(status)); });
  }
  void OnAccusation(coordinator::Accusation accusation) override {
    loop_.PostTask([this, accusation] {
      evidence_.ReplicateFile(accusation.evidence_file_name,
                              [this, accusation] { target_.OnAccusation(accusation); });
    });
  }
  void OnReplacementConnected(uint32_t slot, uint32_t generation) override {
    loop_.PostTask([this, slot, generation] { target_.OnReplacementConnected(slot, generation); });
  }

 private:
  EventLoop& loop_;
  coordinator::GeneratorListener& target_;
  EvidenceReplicator& evidence_;
};

}  // namespace codedlm::coordinator_node
