#include "device/device_process.h"

#include "base/board_monitor.h"
#include "base/heap_trimmer.h"
#include "base/thread_pool.h"
#include "device/device.h"
#include "disk_cache/local_disk.h"
#include "protocol/device_memory.h"
#include "station/transports.h"

namespace codedlm::device {

Status RunDevice(const station::DeviceConfig& config, net::AsioEventLoop& loop,
                 Transport& transport) {
  if (config.memory_bytes <= protocol::kDeviceOverheadBytes) {
    return MakeError(StatusCode::kInvalidArgument,
                     "memory_bytes is {}, but a device needs {} before any shard",
                     config.memory_bytes, protocol::kDeviceOverheadBytes);
  }
  const HeapTrimmer trimmer(loop, config.memory_bytes - protocol::kDeviceOverheadBytes / 4);
  const Duration poll_duration =
      station::GetPollDuration(config.thread_count, config.busy_poll_microseconds);
  loop.SetBusyPollDuration(poll_duration);
  ThreadPool pool(config.thread_count, poll_duration);
  DiskDeviceStorage storage(config.data_directory);
  const BoardMonitor board({config.data_directory,
                            !net::IsLoopbackHost(config.coordinators[0].host),
                            config.memory_bytes});
  disk_cache::LocalDisk disk(loop, config.data_directory);
  Device device(
      loop, transport, storage,
      {.slot = config.id,
       .coordinator_count = static_cast<uint32_t>(config.coordinators.size()),
       .memory_bytes = config.memory_bytes - protocol::kDeviceOverheadBytes,
       .pool = &pool},
      [&] {
        BoardReadings readings = board.GetReadings();
        readings.config_digest = config.config_digest;
        return readings;
      },
      disk.GetDisk());
  loop.StopOnTerminationSignals();
  loop.RunLoop();
  loop.JoinBackgroundThread();
  return {};
}

}  // namespace codedlm::device
