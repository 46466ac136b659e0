#include "station/board_fit.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/cpu_cores.h"
#include "base/physical_memory.h"
#include "station/board_layout.h"

namespace codedlm::station {
namespace {

// For an operating system without a desktop. The kernel's image and the firmware's reserve are not
// part of the physical memory that Linux reports.
constexpr uint64_t kOperatingSystemBytes = 300'000'000;
constexpr uint64_t kMinPhysicalMemoryBytes = 700'000'000;

Status LowerMemoryBudget(uint64_t physical_memory_bytes, uint64_t MemorySplit::*role,
                         uint64_t& memory_bytes) {
  if (memory_bytes > std::max(physical_memory_bytes, kDefaultBoardMemoryBytes)) {
    return MakeError(StatusCode::kInvalidArgument,
                     "memory_bytes is {}, but this machine has {} bytes of physical memory; lower "
                     "memory_bytes in this node's configuration",
                     memory_bytes, physical_memory_bytes);
  }
  if (physical_memory_bytes <= kMinPhysicalMemoryBytes) {
    return MakeError(StatusCode::kResourceExhausted,
                     "this machine has {} bytes of physical memory, but a node needs more than {}",
                     physical_memory_bytes, kMinPhysicalMemoryBytes);
  }
  const BoardLayout board{.board_memory_bytes = physical_memory_bytes - kOperatingSystemBytes};
  memory_bytes = std::min(memory_bytes, board.SplitMemory().*role);
  return {};
}

template <typename Config>
Result<Config> FitToThisBoard(Result<Config> config) {
  if (!config.IsOk()) return config;
  const uint64_t configured_bytes = config->memory_bytes;
  CODEDLM_RETURN_IF_ERROR(FitMemoryBudget(GetPhysicalMemoryBytes(), *config));
  if (config->memory_bytes < configured_bytes) {
    spdlog::info("memory_bytes is lowered from {} to {}, because the board has {} bytes",
                 configured_bytes, config->memory_bytes, GetPhysicalMemoryBytes());
  }
  RestrictToBigCores(config->thread_count);
  return config;
}

}  // namespace

Status FitMemoryBudget(uint64_t physical_memory_bytes, CoordinatorConfig& config) {
  return LowerMemoryBudget(physical_memory_bytes, &MemorySplit::coordinator_bytes,
                           config.memory_bytes);
}

Status FitMemoryBudget(uint64_t physical_memory_bytes, DeviceConfig& config) {
  return LowerMemoryBudget(physical_memory_bytes, &MemorySplit::device_bytes, config.memory_bytes);
}

Result<CoordinatorConfig> ConfigureCoordinatorProcess(const std::filesystem::path& config_file) {
  return FitToThisBoard(LoadCoordinatorConfig(config_file));
}

Result<DeviceConfig> ConfigureDeviceProcess(const std::filesystem::path& config_file) {
  return FitToThisBoard(LoadDeviceConfig(config_file));
}

}  // namespace codedlm::station
