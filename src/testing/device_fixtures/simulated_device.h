#pragma once

#include <cstdint>
#include <memory>

#include "device/device.h"
#include "testing/fakes/memory_device_storage.h"
#include "testing/fakes/simulated_disk.h"
#include "testing/fakes/simulated_network.h"
#include "testing/faulty_device/fault_injector.h"

namespace codedlm::testing {

// Endpoint groups of the connections between devices and coordinators.
inline constexpr const char* kDeviceGroup = "devices";
inline constexpr const char* kDevicePortGroup = "device-port";

// A board that runs the production Device behind a FaultInjector. Its disk and its faults survive
// a restart. The process starts with the board.
class SimulatedDevice {
 public:
  SimulatedDevice(Scheduler& scheduler, SimulatedNetwork& network, NodeId node,
                  const device::ShareService::Options& options,
                  MemoryCacheDirectory* cache_directory = nullptr);

  // Kills the process first if it is running.
  void StartProcess();
  void KillProcess();
  bool IsRunning() const { return process_ != nullptr; }
  // Restarts as an honest board with an empty disk and a certificate of `generation`.
  void ReplaceBoard(uint32_t generation, std::string key_fingerprint = "");

  void SetFaults(const FaultConfig& faults);
  // Of the current generation, over all of its processes.
  uint64_t GetWrongShareCount() const;
  uint32_t GetGeneration() const { return generation_; }

  SimulatedLoop& GetLoop() { return loop_; }
  MemoryDeviceStorage& GetStorage() { return storage_; }

 private:
  struct Process {
    explicit Process(SimulatedDevice& board);

    std::unique_ptr<Transport> transport;
    FaultInjector injector;
    SimulatedDisk disk;
    device::Device device;
  };

  Scheduler& scheduler_;
  SimulatedNetwork& network_;
  MemoryCacheDirectory* const cache_directory_;
  const device::ShareService::Options options_;
  SimulatedLoop loop_;
  MemoryDeviceStorage storage_;
  FaultConfig faults_;
  uint32_t generation_ = 0;
  std::string key_fingerprint_;
  uint64_t earlier_wrong_share_count_ = 0;
  std::unique_ptr<Process> process_;
};

}  // namespace codedlm::testing
