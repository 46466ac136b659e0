#pragma once

#include <memory>

#include "coordinator/engine/engine.h"
#include "station/config.h"

namespace codedlm {

// A Generator on the control loop that runs an Engine on a thread of its own, together with the
// connections to the devices. The engine can be replaced; without one, calls have no effect.
class EngineHost final : public Generator {
 public:
  EngineHost(const CoordinatorConfig& config, EventLoop& control_loop);
  ~EngineHost() override;

  // Call before StartEngine. Both are called on either thread, until StopEngine returns.
  void SetListeners(GeneratorListener& listener, Engine::WitnessHandler on_witness_reply);
  Status StartEngine(EngineOptions options);
  void StopEngine();

  void StartJob(GenerationJob job) override;
  void StopJob(std::string request_id) override;
  void SetStandby(std::string request_id, std::optional<uint32_t> coordinator_id) override;
  void SetSlotRecords(std::vector<SlotRecord> records) override;
  void SendWitnessRequest(uint64_t request_id, const std::string& record);

 private:
  struct Instance;

  const CoordinatorConfig& config_;
  GeneratorListener* listener_ = nullptr;
  Engine::WitnessHandler on_witness_reply_;
  std::unique_ptr<Instance> instance_;
  const char* pause_reason_ = "the coordinator has no model; run 'codedlm model install'";
  PeriodicTimer status_timer_;
};

}  // namespace codedlm
