#pragma once

#include <cstdint>
#include <filesystem>
#include <vector>

namespace codedlm {

inline constexpr const char* kSysfsCpuDirectory = "/sys/devices/system/cpu";

// Returns the cores on which the calling thread may run.
std::vector<uint32_t> ListAllowedCores();

// Returns `cores` without the little cores of a big.LITTLE processor. A step that is split evenly
// takes as long as its slowest part, so such cores make a node slower.
std::vector<uint32_t> SelectBigCores(
    const std::vector<uint32_t>& cores,
    const std::filesystem::path& cpu_directory = kSysfsCpuDirectory);

// Restricts the calling thread, and the threads and processes that it starts later, to the big
// ones of its allowed cores, unless those are fewer than `thread_count`.
void RestrictToBigCores(uint32_t thread_count,
                        const std::filesystem::path& cpu_directory = kSysfsCpuDirectory);

}  // namespace codedlm
