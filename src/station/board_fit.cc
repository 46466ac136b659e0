#include "station/board_fit.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>

#include "base/cpu_cores.h"
#include "base/physical_memory.h"
#include "station/board_layout.h"

namespace codedlm::station {
namespace {

// For an operating system without a desktop. The kernel's image and the firmware's reserve are not
// part of the physical memory that Linux reports.
constexpr uint64_t kOperatingSystemBytes = 300'000'000;
constexpr uint64_t kMinPhysicalMemoryBytes = 700'000'000;

// The board agent and codedlm-install-node name a node's directory after its role.
bool HasBothRoles(const std::filesystem::path& node_directory) {
  return std::ranges::all_of(
      std::array{net::NodeRole::kCoordinator, net::NodeRole::kDevice}, [&](net::NodeRole role) {
        std::error_code error;
        return std::filesystem::is_directory(node_directory / ".." / net::GetRoleName(role), error);
      });
}

Status LowerMemoryBudget(uint64_t physical_memory_bytes,
                         const std::filesystem::path& node_directory, uint64_t MemorySplit::*role,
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
  const uint64_t board_bytes = physical_memory_bytes - kOperatingSystemBytes;
  // A larger board holds both default budgets, and the operator may have divided it otherwise.
  const bool is_divided = board_bytes < kDefaultBoardMemoryBytes && HasBothRoles(node_directory);
  const BoardLayout board{.shared_board_count = is_divided ? 1U : 0U,
                          .board_memory_bytes = board_bytes};
  memory_bytes = std::min(memory_bytes, board.SplitMemory().*role);
  return {};
}

template <typename Config>
Result<Config> FitToThisBoard(const std::filesystem::path& config_file, Result<Config> config) {
  if (!config.IsOk()) return config;
  const uint64_t configured_bytes = config->memory_bytes;
  CODEDLM_RETURN_IF_ERROR(
      FitMemoryBudget(GetPhysicalMemoryBytes(), config_file.parent_path(), *config));
  if (config->memory_bytes < configured_bytes) {
    spdlog::info("memory_bytes is lowered from {} to {}, because the board has {} bytes",
                 configured_bytes, config->memory_bytes, GetPhysicalMemoryBytes());
  }
  RestrictToBigCores(config->thread_count);
  return config;
}

}  // namespace

Status FitMemoryBudget(uint64_t physical_memory_bytes, const std::filesystem::path& node_directory,
                       CoordinatorConfig& config) {
  return LowerMemoryBudget(physical_memory_bytes, node_directory, &MemorySplit::coordinator_bytes,
                           config.memory_bytes);
}

Status FitMemoryBudget(uint64_t physical_memory_bytes, const std::filesystem::path& node_directory,
                       DeviceConfig& config) {
  return LowerMemoryBudget(physical_memory_bytes, node_directory, &MemorySplit::device_bytes,
                           config.memory_bytes);
}

Result<CoordinatorConfig> ConfigureCoordinatorProcess(const std::filesystem::path& config_file) {
  return FitToThisBoard(config_file, LoadCoordinatorConfig(config_file));
}

Result<DeviceConfig> ConfigureDeviceProcess(const std::filesystem::path& config_file) {
  return FitToThisBoard(config_file, LoadDeviceConfig(config_file));
}

}  // namespace codedlm::station
