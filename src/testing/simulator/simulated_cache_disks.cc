#include "testing/simulator/simulated_cache_disks.h"

namespace codedlm::testing {

SimulatedCacheDisks::SimulatedCacheDisks(Scheduler& scheduler, const Scenario& scenario)
    : scheduler_(scheduler),
      directories_(scenario.disk_cache_limits ? GetDeviceNode(scenario.code.GetDeviceCount()) : 0) {
}

void SimulatedCacheDisks::ApplyOneTimeEffect(const Fault& fault, NodeId node) {
  MemoryCacheDirectory* directory = FindDirectory(node);
  if (directory == nullptr) return;
  if (fault.kind == FaultKind::kDamageCacheFiles || fault.kind == FaultKind::kDamageDisk) {
    directory->DamageFiles(scheduler_.GetRandom(), 6);
  } else if (fault.kind == FaultKind::kWipeDisk) {
    directory->files.clear();
  } else if (fault.kind == FaultKind::kReplaceBoard) {
    // The new board has the card of another slot.
    directory->files = directories_.back().files;
  } else if (fault.kind == FaultKind::kRestoreOldCacheFiles) {
    scheduler_.ScheduleEvent(*fault.duration,
                             [directory, files = directory->files] { directory->files = files; });
  }
}

void SimulatedCacheDisks::ApplyActiveFaults(const std::list<Fault>& faults) {
  const MemoryCacheDirectory healthy;
  for (NodeId node = 0; node < directories_.size(); ++node) {
    MemoryCacheDirectory& directory = directories_[node];
    directory.is_read_only = false;
    directory.free_bytes = healthy.free_bytes;
    directory.latency = healthy.latency;
    for (const Fault& fault : faults) {
      if ((fault.targets >> node & 1) == 0) continue;
      if (fault.kind == FaultKind::kReadOnlyCache) directory.is_read_only = true;
      if (fault.kind == FaultKind::kFullCache || fault.kind == FaultKind::kFillDisk)
        directory.free_bytes = 0;
      if (fault.kind == FaultKind::kSlowCache) directory.latency.max = fault.port_delay;
    }
  }
}

void SimulatedCacheDisks::CountEvents(std::map<std::string_view, uint64_t>& counts) const {
  for (NodeId node = 0; node < directories_.size(); ++node) {
    counts[node < GetDeviceNode(0) ? "read metadata files" : "read share files"] +=
        directories_[node].block_read_count;
  }
}

}  // namespace codedlm::testing
