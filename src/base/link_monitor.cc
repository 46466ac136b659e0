#include "base/link_monitor.h"

#include <linux/ethtool.h>
#include <linux/sockios.h>
#include <net/if.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>

#include "base/file.h"
#include "base/sysfs.h"

namespace codedlm {
namespace {

// On an idle link, a few errors would otherwise be a large share of the frames.
constexpr int64_t kMinFrameCount = 10'000;

std::filesystem::path FindBusiestInterface(const std::filesystem::path& net_directory) {
  std::pair<std::optional<int64_t>, std::filesystem::path> busiest;
  for (const std::filesystem::path& interface : ListReadableEntries(net_directory)) {
    if (interface.filename() == "lo") continue;
    busiest = std::max(busiest, {ReadSysfsInteger(interface / "statistics/rx_bytes"), interface});
  }
  return busiest.second;
}

// Sysfs has no attribute for it. The request needs no privilege.
bool IsEnergyEfficientEthernetActive(const std::string& interface_name) {
  ethtool_eee settings{.cmd = ETHTOOL_GEEE};
  ifreq request{};
  interface_name.copy(request.ifr_name, IFNAMSIZ - 1);
  request.ifr_data = reinterpret_cast<char*>(&settings);
  const int descriptor = socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0);
  if (descriptor < 0) return false;
  const bool is_supported = ioctl(descriptor, SIOCETHTOOL, &request) == 0;
  close(descriptor);
  return is_supported && settings.eee_enabled != 0 && settings.eee_active != 0;
}

}  // namespace

void LinkMonitor::UpdateReadings(TimePoint time, BoardReadings& readings) {
  const std::filesystem::path interface = FindBusiestInterface(net_directory_);
  if (interface.empty()) return;
  AddSample(interface, time);
  const Sample& first = samples_.front();
  const Sample& last = samples_.back();
  const int64_t error_count = last.error_count - first.error_count;
  const int64_t frame_count = last.frame_count - first.frame_count + error_count;
  // A virtual interface reports -1.
  const std::optional<int64_t> speed = ReadSysfsInteger(interface / "speed");
  readings.link_mbit_per_second = speed > 0 ? speed : std::nullopt;
  readings.link_down_count = last.down_count - first.down_count;
  readings.link_errors_per_million_frames =
      1'000'000 * error_count / std::max(frame_count, kMinFrameCount);
  readings.has_energy_efficient_ethernet = IsEnergyEfficientEthernetActive(interface.filename());
}

void LinkMonitor::AddSample(const std::filesystem::path& interface, TimePoint time) {
  const auto read_counter = [&](const char* name) {
    return ReadSysfsInteger(interface / name).value_or(0);
  };
  const Sample sample{time, read_counter("carrier_down_count"),
                      read_counter("statistics/rx_packets"), read_counter("statistics/rx_errors")};
  // Some drivers reset their statistics with the link, which must not hide that it went down.
  for (Sample& earlier : samples_) {
    if (sample.frame_count < earlier.frame_count || sample.error_count < earlier.error_count) {
      earlier.frame_count = earlier.error_count = 0;
    }
  }
  if (std::exchange(interface_, interface) != interface ||
      sample.down_count < samples_.back().down_count) {
    samples_.clear();
  }
  samples_.push_back(sample);
  while (time - samples_.front().time > kLinkHistoryDuration) samples_.pop_front();
}

}  // namespace codedlm
