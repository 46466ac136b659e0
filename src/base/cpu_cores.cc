#include "base/cpu_cores.h"

#include <fmt/ranges.h>
#include <sched.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/status.h"
#include "base/sysfs.h"

namespace codedlm {
namespace {

// Of the largest capacity. A Cortex-A55 has about half of a Cortex-A76's at the same clock.
constexpr int64_t kMinBigCorePercent = 70;

}  // namespace

std::vector<uint32_t> ListAllowedCores() {
  cpu_set_t mask;
  CODEDLM_CHECK(sched_getaffinity(0, sizeof(mask), &mask) == 0);
  std::vector<uint32_t> cores;
  for (uint32_t core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &mask)) cores.push_back(core);
  }
  return cores;
}

std::vector<uint32_t> SelectBigCores(const std::vector<uint32_t>& cores,
                                     const std::filesystem::path& cpu_directory) {
  std::vector<int64_t> capacities;
  for (const uint32_t core : cores) {
    const auto capacity = ReadSysfsInteger(cpu_directory / fmt::format("cpu{}/cpu_capacity", core));
    if (!capacity) return cores;
    capacities.push_back(*capacity);
  }
  std::vector<uint32_t> big_cores;
  for (size_t index = 0; index < cores.size(); ++index) {
    if (100 * capacities[index] >= kMinBigCorePercent * std::ranges::max(capacities)) {
      big_cores.push_back(cores[index]);
    }
  }
  return big_cores;
}

void RestrictToBigCores(uint32_t thread_count, const std::filesystem::path& cpu_directory) {
  const std::vector<uint32_t> allowed_cores = ListAllowedCores();
  const std::vector<uint32_t> cores = SelectBigCores(allowed_cores, cpu_directory);
  if (cores == allowed_cores || cores.size() < thread_count) return;
  cpu_set_t mask;
  CPU_ZERO(&mask);
  for (const uint32_t core : cores) CPU_SET(core, &mask);
  if (sched_setaffinity(0, sizeof(mask), &mask) == 0) {
    spdlog::info("running on the big cores {}", fmt::join(cores, ","));
  }
}

}  // namespace codedlm
