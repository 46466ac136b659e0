#pragma once

#include <memory>

#include "coordinator/engine/engine.h"
#include "coordinator_node/self_check_node.h"
#include "coordinator_node/witness_listener.h"
#include "station/config.h"

namespace codedlm::coordinator_node {

// A Generator on the control loop that runs an Engine on a thread of its own, together with the
// connections to the devices. The engine can be replaced; without one, only witness requests
// have an effect.
class EngineHost final : public coordinator::Generator {
 public:
  EngineHost(const station::CoordinatorConfig& config, net::AsioEventLoop& control_loop,
             SelfCheckNode& self_check, coordinator::ProductFilter filter_products);
  ~EngineHost() override;

  // Call before StartEngine. Both are called on either thread, until StopEngine returns.
  void SetListeners(coordinator::GeneratorListener& listener,
                    coordinator::Engine::WitnessHandler on_witness_reply);
  Status StartEngine(coordinator::EngineOptions options);
  void StopEngine();

  void StartJob(coordinator::InferenceJob job) override;
  void StopJob(std::string request_id) override;
  void SetStandby(std::string request_id, std::optional<uint32_t> coordinator_id) override;
  void SetSlotRecords(std::vector<coordinator::SlotRecord> records) override;
  void SetLagState(coordinator::LagState state) override;
  void UpdateReplays(coordinator::ReplayUpdate update);
  void SendWitnessRequest(uint64_t request_id, const std::string& record);

 private:
  struct Instance;

  const station::CoordinatorConfig& config_;
  net::AsioEventLoop& control_loop_;
  SelfCheckNode& self_check_;
  coordinator::ProductFilter filter_products_;
  coordinator::GeneratorListener* listener_ = nullptr;
  coordinator::Engine::WitnessHandler on_witness_reply_;
  std::unique_ptr<Instance> instance_;
  std::vector<coordinator::SlotRecord> slot_records_;
  coordinator::LagState lag_;
  std::unique_ptr<WitnessListener> witness_listener_;  // Only without an instance.
  const char* pause_reason_ = "the coordinator has no model; run 'codedlm model install'";
  PeriodicTimer status_timer_;
};

}  // namespace codedlm::coordinator_node
