#include "testing/faulty_device/throttled_transport.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "device/round_format.h"

namespace codedlm::testing {
namespace {

// TCP over Ethernet with an MTU of 1,500 bytes.
constexpr size_t kPacketPayloadBytes = 1448;
constexpr size_t kPacketOverheadBytes = 90;
// Later packets reveal a loss within a few round trips. The loss of a frame's last packet takes
// Linux's minimum retransmission timeout.
constexpr Duration kFastRetransmissionDelay = std::chrono::milliseconds(1);
constexpr Duration kRetransmissionTimeout = std::chrono::milliseconds(200);
constexpr int kMaxRetransmissionCount = 15;

// The logarithm needs a positive lower bound.
constexpr double kMinStallMilliseconds = 0.001;

size_t GetFrameBytes(const Frame& frame) {
  return frame.header.size() + (frame.payload ? frame.payload->size() : 0);
}

Duration ConvertMilliseconds(double milliseconds) {
  return std::chrono::duration_cast<Duration>(
      std::chrono::duration<double, std::milli>(milliseconds));
}

}  // namespace

void ThrottledTransport::SetConfig(const ThrottleConfig& config) {
  config_ = config;
  // Devices that share a seed still stall independently.
  random_ = SplitMix64(SplitMix64::ComputeOutput(config.seed, slot_));
}

void ThrottledTransport::SendFrame(uint32_t peer_index, Frame frame) {
  const TimePoint now = loop_.GetTime();
  proto::DeviceMessage message;
  if (config_.cpu_fraction < 1 && message.ParseFromString(frame.header) && message.has_reply()) {
    const auto compute_time =
        std::chrono::duration_cast<Duration>((now - compute_start_time_) / config_.cpu_fraction);
    busy_end_time_ = std::max(busy_end_time_, compute_start_time_) + compute_time;
    compute_start_time_ = now;
  }
  QueueFrame(outgoing_, peer_index, std::move(frame), std::max(now, busy_end_time_));
  ReleaseDueFrames(outgoing_);
  ScheduleRelease();
}

size_t ThrottledTransport::GetQueuedBytes(uint32_t peer_index) const {
  const auto stream = outgoing_.streams.find(peer_index);
  return TransportDecorator::GetQueuedBytes(peer_index) +
         (stream == outgoing_.streams.end() ? 0 : stream->second.byte_count);
}

void ThrottledTransport::OnFrame(uint32_t peer_index, Frame frame) {
  proto::CoordinatorMessage message;
  // Rounds that arrive during a stall do not extend it: the device has not read them.
  if (config_.stall_probability > 0 && loop_.GetTime() >= stall_end_time_ &&
      message.ParseFromString(frame.header) && RecordRoundStart(peer_index, message.round()) &&
      random_.DrawFraction() < config_.stall_probability) {
    stall_end_time_ = std::max(busy_end_time_, loop_.GetTime()) + DrawStall();
    busy_end_time_ = stall_end_time_;
  }
  QueueFrame(incoming_, peer_index, std::move(frame), loop_.GetTime());
  ReleaseFrames();
}

bool ThrottledTransport::RecordRoundStart(uint32_t peer_index, const proto::RoundRequest& request) {
  if (request.first_input_part() > 0 || device::GetRequestedTiles(request, slot_).GetTiles() == 0)
    return false;
  if (request.merged_lane() == 0) return true;
  auto& [matrix_index, peers] = merged_rounds_[request.merged_lane()];
  const bool is_new = matrix_index != request.weights().matrix_index() || peers == 0 ||
                      coding::HasSlot(peers, peer_index);
  matrix_index = request.weights().matrix_index();
  peers = (is_new ? 0 : peers) | coding::MakeSlotMask(peer_index);
  return is_new;
}

void ThrottledTransport::OnDisconnected(uint32_t peer_index) {
  incoming_.streams.erase(peer_index);
  outgoing_.streams.erase(peer_index);
  TransportDecorator::OnDisconnected(peer_index);
}

void ThrottledTransport::OnConnected(const PeerIdentity& peer) {
  incoming_.streams.try_emplace(peer.index);
  outgoing_.streams.try_emplace(peer.index);
  TransportDecorator::OnConnected(peer);
}

void ThrottledTransport::QueueFrame(Direction& direction, uint32_t peer_index, Frame frame,
                                    TimePoint start_time) {
  const auto stream = direction.streams.find(peer_index);
  if (stream == direction.streams.end()) return;
  const size_t byte_count = GetFrameBytes(frame);
  const size_t packet_count = byte_count / kPacketPayloadBytes + 1;
  TimePoint release_time = start_time;
  if (config_.link_mbit_per_s) {
    const double bit_count = 8.0 * (byte_count + packet_count * kPacketOverheadBytes);
    direction.link_idle_time = std::max(direction.link_idle_time, start_time) +
                               ConvertMilliseconds(bit_count / (*config_.link_mbit_per_s * 1e3));
    release_time = direction.link_idle_time;
  }
  if (config_.packet_loss_fraction > 0) release_time += DrawRetransmissionDelay(packet_count);
  stream->second.frames.push_back({release_time, std::move(frame)});
  stream->second.byte_count += byte_count;
}

void ThrottledTransport::ReleaseFrames() {
  ReleaseDueFrames(outgoing_);
  ReleaseDueFrames(incoming_);
  ScheduleRelease();
}

void ThrottledTransport::ReleaseDueFrames(Direction& direction) {
  const TimePoint now = loop_.GetTime();
  for (auto& [peer_index, stream] : direction.streams) {
    while (GetReleaseTime(direction, stream) <= now) {
      Frame frame = std::move(stream.frames.front().frame);
      stream.frames.pop_front();
      stream.byte_count -= GetFrameBytes(frame);
      if (direction.is_outgoing) {
        TransportDecorator::SendFrame(peer_index, std::move(frame));
      } else {
        compute_start_time_ = now;
        TransportDecorator::OnFrame(peer_index, std::move(frame));
      }
    }
  }
}

void ThrottledTransport::ScheduleRelease() {
  TimePoint next_time = TimePoint::max();
  for (const Direction* direction : {&incoming_, &outgoing_}) {
    for (const auto& [peer_index, stream] : direction->streams) {
      next_time = std::min(next_time, GetReleaseTime(*direction, stream));
    }
  }
  if (next_time >= timer_time_) return;
  timer_time_ = next_time;
  loop_.ScheduleTask(std::max(next_time - loop_.GetTime(), Duration::zero()),
                     guard_.WrapCallback([this, next_time] {
                       if (timer_time_ != next_time) return;
                       timer_time_ = TimePoint::max();
                       ReleaseFrames();
                     }));
}

TimePoint ThrottledTransport::GetReleaseTime(const Direction& direction,
                                             const Stream& stream) const {
  if (stream.frames.empty()) return TimePoint::max();
  const TimePoint link_time = stream.frames.front().release_time;
  return direction.is_outgoing ? link_time : std::max(link_time, busy_end_time_);
}

Duration ThrottledTransport::DrawStall() {
  const double min = std::max(config_.stall_min_ms, kMinStallMilliseconds);
  const double max = std::max(config_.stall_max_ms, min);
  return ConvertMilliseconds(min * std::pow(max / min, random_.DrawFraction()));
}

Duration ThrottledTransport::DrawRetransmissionDelay(size_t packet_count) {
  const auto is_lost = [&] { return random_.DrawFraction() < config_.packet_loss_fraction; };
  Duration delay{};
  for (size_t index = 0; index < packet_count; ++index) {
    Duration packet_delay{};
    Duration timeout = kRetransmissionTimeout;
    for (int attempt = 0; attempt < kMaxRetransmissionCount && is_lost(); ++attempt) {
      const bool is_fast = attempt == 0 && index + 1 < packet_count;
      packet_delay += is_fast ? kFastRetransmissionDelay : std::exchange(timeout, 2 * timeout);
    }
    delay = std::max(delay, packet_delay);
  }
  return delay;
}

}  // namespace codedlm::testing
