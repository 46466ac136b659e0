#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "base/digest.h"
#include "base/event_loop.h"
#include "base/transport.h"
#include "device/shard_buffer.h"
#include "protocol/device.pb.h"

namespace codedlm::device {

// Downloads shards from several coordinators at once. A download that loses its coordinator, or
// stalls, continues from the same offset on another one. It checks no digests.
class ShardDownloader {
 public:
  // A download moves to another coordinator after its own has sent no fragment of any shard for
  // this long. The timeout doubles each time, so that slow coordinators finish too. A fragment that
  // arrives after its download has moved shows a slow link, and doubles the timeout of all.
  static constexpr Duration kInitialTimeout = std::chrono::seconds(4);
  static constexpr Duration kMaxTimeout = std::chrono::seconds(32);

  class Listener {
   public:
    virtual ~Listener() = default;
    virtual uint64_t GetMaxShardBytes(uint32_t matrix_index) const = 0;
    // `file` holds the shard from offset kFileHeaderBytes.
    virtual void OnShardDownloaded(uint32_t matrix_index, ShardBuffer file,
                                   const Digest& shard_digest) = 0;
  };

  ShardDownloader(EventLoop& loop, Transport& transport, Listener& listener,
                  uint32_t coordinator_count);

  // `sources` has one bit for each coordinator that may be asked.
  void SetSources(uint32_t sources);
  void QueueDownloads(const std::vector<uint32_t>& matrix_indexes);
  void HandleFragment(uint32_t coordinator_id, const proto::ShardFragment& fragment,
                      ByteView bytes);

 private:
  struct Download {
    std::optional<uint32_t> source;
    uint32_t stalled_sources = 0;  // Avoided while there is another source.
    Duration timeout = kInitialTimeout;
    TimePoint progress_time;
    ShardBuffer file;  // Empty until the first fragment.
    Digest shard_digest{};
    uint64_t shard_bytes = 0;
    uint64_t received_bytes = 0;
    uint64_t requested_bytes = 0;
  };

  void AssignDownloads();
  // Returns whether `source` got another download.
  bool AssignDownload(uint32_t source);
  void SendRequests(uint32_t matrix_index, Download& download);
  void ReassignStalledDownloads();

  EventLoop& loop_;
  Transport& transport_;
  Listener& listener_;
  uint32_t coordinator_count_;
  uint32_t sources_ = 0;
  Duration min_timeout_ = kInitialTimeout;
  std::map<uint32_t, Download> downloads_;  // By matrix index.
  PeriodicTimer stall_timer_;
};

}  // namespace codedlm::device
