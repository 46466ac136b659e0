#include "net/tail_loss_prober.h"

#include <netinet/in.h>
#include <netinet/tcp.h>

#include <array>

namespace codedlm::net {
namespace {

// Two losses within the first number of writes give probes to the second number of writes.
constexpr uint32_t kSampledWriteCount = 128;
constexpr uint32_t kProbedWriteCount = 512;
constexpr int kMaxProbeCount = 4;
// By then most writes are acknowledged, and need no probe. See journal/packet-loss.md.
constexpr Duration kMinLossProbeDelay = std::chrono::microseconds(400);

struct TcpStatistics {
  uint32_t unacknowledged_count = 0;
  uint32_t loss_count = 0;  // Retransmissions that the peer did not report as duplicates.
  Duration round_trip_time{};
  Duration min_round_trip_time{};
};

// The indexes are those of Linux's struct tcp_info, whose glibc version lacks tcpi_min_rtt.
TcpStatistics ReadTcpStatistics(int descriptor) {
  std::array<uint32_t, 55> words{};
  socklen_t size = sizeof(words);
  getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, words.data(), &size);
  return {words[6], words[25] - words[54], std::chrono::microseconds(words[17]),
          std::chrono::microseconds(words[37])};
}

}  // namespace

void TailLossProber::RecordWrite() {
  if (++write_count_ % kSampledWriteCount == 0) {
    const TcpStatistics statistics = ReadTcpStatistics(socket_.GetDescriptor());
    if (static_cast<int32_t>(statistics.loss_count - loss_count_) >= 2) {
      remaining_write_count_ = kProbedWriteCount;
    }
    loss_count_ = statistics.loss_count;
    // RACK (RFC 8985) allows segments to be reordered by a quarter of the least round trip.
    first_probe_delay_ = kMinLossProbeDelay + statistics.min_round_trip_time / 4;
  }
  if (remaining_write_count_ == 0) return;
  --remaining_write_count_;
  ScheduleProbe(first_probe_delay_, 0);
}

// Later probes reveal the loss of a probe or of a retransmission.
void TailLossProber::ScheduleProbe(Duration delay, int probe_index) {
  loop_.ScheduleTask(delay, guard_.WrapCallback([this, probe_index, number = ++timer_number_] {
    if (number != timer_number_) return;
    const TcpStatistics statistics = ReadTcpStatistics(socket_.GetDescriptor());
    if (statistics.unacknowledged_count == 0) return;
    send_probe_();
    if (probe_index + 1 == kMaxProbeCount) return;
    ScheduleProbe((statistics.round_trip_time + first_probe_delay_) * (1 << probe_index),
                  probe_index + 1);
  }));
}

}  // namespace codedlm::net
