#include "testing/device_fixtures/simulated_device.h"

namespace codedlm::testing {

SimulatedDevice::Process::Process(SimulatedDevice& board)
    : transport(board.network_.CreateTransport(board.loop_,
                                               {kDeviceGroup,
                                                kDevicePortGroup,
                                                {.index = board.options_.slot,
                                                 .generation = board.generation_,
                                                 .key_fingerprint = board.key_fingerprint_}})),
      injector(board.loop_, *transport, board.options_.slot),
      disk(board.scheduler_, board.loop_, board.cache_directory_),
      device(board.loop_, injector.GetTransport(), board.storage_, board.options_, {},
             disk.GetDisk()) {
  injector.SetConfig(board.faults_);
}

SimulatedDevice::SimulatedDevice(Scheduler& scheduler, SimulatedNetwork& network, NodeId node,
                                 const device::ShareService::Options& options,
                                 MemoryCacheDirectory* cache_directory)
    : scheduler_(scheduler),
      network_(network),
      cache_directory_(cache_directory),
      options_(options),
      loop_(scheduler, node) {
  StartProcess();
}

void SimulatedDevice::StartProcess() {
  KillProcess();
  process_ = std::make_unique<Process>(*this);
}

void SimulatedDevice::KillProcess() {
  earlier_wrong_share_count_ = GetWrongShareCount();
  loop_.DropTasks();
  process_.reset();
}

void SimulatedDevice::ReplaceBoard(uint32_t generation, std::string key_fingerprint) {
  KillProcess();
  storage_ = {};
  faults_.lie = {};
  earlier_wrong_share_count_ = 0;
  generation_ = generation;
  key_fingerprint_ = std::move(key_fingerprint);
  StartProcess();
}

void SimulatedDevice::SetFaults(const FaultConfig& faults) {
  faults_ = faults;
  if (process_) process_->injector.SetConfig(faults);
}

uint64_t SimulatedDevice::GetWrongShareCount() const {
  return earlier_wrong_share_count_ +
         (process_ ? process_->injector.GetTransport().GetWrongShareCount() : 0);
}

}  // namespace codedlm::testing
