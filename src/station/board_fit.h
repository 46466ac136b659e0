#pragma once

#include <cstdint>
#include <filesystem>

#include "station/config.h"

namespace codedlm::station {

// Lowers the memory budget of a node's configuration to what a board with
// `physical_memory_bytes` leaves, beside a node of the other role if that is installed next to
// `node_directory`. Fails if `memory_bytes` is above both the physical memory and the default for a
// board, because such a value is a mistake.
Status FitMemoryBudget(uint64_t physical_memory_bytes, const std::filesystem::path& node_directory,
                       CoordinatorConfig& config);
Status FitMemoryBudget(uint64_t physical_memory_bytes, const std::filesystem::path& node_directory,
                       DeviceConfig& config);

// Load a node's configuration, fit its memory budget to this board, and restrict the calling
// thread to the board's big cores. Call them before the node starts a thread.
Result<CoordinatorConfig> ConfigureCoordinatorProcess(const std::filesystem::path& config_file);
Result<DeviceConfig> ConfigureDeviceProcess(const std::filesystem::path& config_file);

}  // namespace codedlm::station
