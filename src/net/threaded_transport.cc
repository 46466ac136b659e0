#include "net/threaded_transport.h"

#include <pthread.h>

#include <array>
#include <atomic>
#include <condition_variable>
#include <mutex>
#include <thread>
#include <vector>

#include "net/frame_codec.h"

namespace codedlm {
namespace {

constexpr uint32_t kMaxPeerCount = 32;
constexpr size_t kEventOverheadBytes = 256;
constexpr Duration kQueueSamplePeriod = std::chrono::milliseconds(1);

template <typename Function>
void ForEachPeer(uint32_t peer_mask, Function function) {
  for (; peer_mask != 0; peer_mask &= peer_mask - 1) function(std::countr_zero(peer_mask));
}

// The Transport methods run on `loop_`, and the TransportHandler methods on the I/O thread.
class ThreadedTransport final : public Transport, private TransportHandler {
 public:
  ThreadedTransport(EventLoop& loop, std::unique_ptr<AsioEventLoop> io_loop,
                    std::unique_ptr<Transport> transport)
      : loop_(loop), io_loop_(std::move(io_loop)), transport_(std::move(transport)) {}

  ~ThreadedTransport() override {
    {
      const std::lock_guard lock(event_mutex_);
      is_stopping_ = true;
    }
    events_handled_.notify_one();
    io_loop_->StopLoop();
    if (thread_.joinable()) thread_.join();
  }

  void SetHandler(TransportHandler& handler) override {
    handler_ = &handler;
    transport_->SetHandler(*this);
    thread_ = std::thread([this] {
      pthread_setname_np(pthread_self(), "io");
      io_loop_->RunLoop();
    });
  }

  void SendFrame(uint32_t peer_index, Frame frame) override {
    if (peer_index < kMaxPeerCount) SubmitCommand(1U << peer_index, std::move(frame));
  }

  uint32_t SendToMany(uint32_t peer_mask, const Frame& frame) override {
    SubmitCommand(peer_mask, frame);
    return std::min<uint32_t>(std::popcount(peer_mask), last_copy_count_);
  }

  size_t GetQueuedBytes(uint32_t peer_index) const override {
    if (peer_index >= kMaxPeerCount) return 0;
    // In this order, bytes that move to the transport meanwhile are not missed.
    const size_t command_bytes = command_bytes_[peer_index];
    return command_bytes + transport_bytes_[peer_index];
  }

  void CloseConnection(uint32_t peer_index) override {
    if (peer_index >= kMaxPeerCount) return;
    open_mask_ &= ~(1U << peer_index);
    SubmitCommand(1U << peer_index, std::nullopt);
  }

 private:
  struct Command {
    uint32_t peer_mask = 0;
    // The connections that the handler knew. A later one must not get this command.
    uint64_t connection_count = 0;
    std::optional<Frame> frame;  // Without one, the connection is closed.
  };

  struct Event {
    enum class Kind { kAdmission, kConnected, kFrame, kDisconnected };
    Kind kind = Kind::kFrame;
    PeerIdentity peer;
    Frame frame;
  };

  void SubmitCommand(uint32_t peer_mask, std::optional<Frame> frame) {
    const size_t byte_count = frame ? GetEncodedSize(*frame) : 0;
    ForEachPeer(peer_mask, [&](uint32_t index) { command_bytes_[index] += byte_count; });
    std::unique_lock lock(command_mutex_);
    commands_.push_back({peer_mask, delivered_connection_count_, std::move(frame)});
    if (commands_.size() > 1) return;
    lock.unlock();
    io_loop_->PostTask([this] { RunCommands(); });
  }

  void RunCommands() {
    std::unique_lock lock(command_mutex_);
    const std::vector<Command> commands = std::exchange(commands_, {});
    lock.unlock();
    for (const Command& command : commands) RunCommand(command);
  }

  void RunCommand(const Command& command) {
    uint32_t peer_mask = 0;
    ForEachPeer(command.peer_mask, [&](uint32_t index) {
      if (connection_numbers_[index] <= command.connection_count) peer_mask |= 1U << index;
    });
    if (!command.frame) {
      return ForEachPeer(peer_mask, [&](uint32_t index) { transport_->CloseConnection(index); });
    }
    const uint32_t copy_count = transport_->SendToMany(peer_mask, *command.frame);
    if (std::popcount(peer_mask) > 1) last_copy_count_ = copy_count;
    SampleQueues(peer_mask);
    const size_t byte_count = GetEncodedSize(*command.frame);
    ForEachPeer(command.peer_mask, [&](uint32_t index) { command_bytes_[index] -= byte_count; });
  }

  // Repeats until the transport's queues are empty.
  void SampleQueues(uint32_t peer_mask) {
    bool has_bytes = false;
    ForEachPeer(peer_mask, [&](uint32_t index) {
      const size_t byte_count = transport_->GetQueuedBytes(index);
      if (transport_bytes_[index] != byte_count) transport_bytes_[index] = byte_count;
      has_bytes |= byte_count > 0;
    });
    if (!has_bytes || std::exchange(is_sample_scheduled_, true)) return;
    io_loop_->ScheduleTask(kQueueSamplePeriod, [this] {
      is_sample_scheduled_ = false;
      SampleQueues(UINT32_MAX);
    });
  }

  bool IsPeerAllowed(const PeerIdentity& peer) override {
    SubmitEvent({Event::Kind::kAdmission, peer, {}});
    std::unique_lock lock(event_mutex_);
    events_handled_.wait(lock, [this] { return is_stopping_ || is_admitted_.has_value(); });
    return std::exchange(is_admitted_, std::nullopt).value_or(false);
  }

  void OnConnected(const PeerIdentity& peer) override {
    connection_numbers_.at(peer.index) = ++connection_count_;
    SubmitEvent({Event::Kind::kConnected, peer, {}});
  }

  void OnFrame(uint32_t peer_index, Frame frame) override {
    SubmitEvent({Event::Kind::kFrame, {.index = peer_index}, std::move(frame)});
  }

  void OnDisconnected(uint32_t peer_index) override {
    SubmitEvent({Event::Kind::kDisconnected, {.index = peer_index}, {}});
  }

  void SubmitEvent(Event event) {
    std::unique_lock lock(event_mutex_);
    events_handled_.wait(lock,
                         [this] { return is_stopping_ || event_bytes_ < kMaxUndeliveredBytes; });
    event_bytes_ += GetEncodedSize(event.frame) + kEventOverheadBytes;
    events_.push_back(std::move(event));
    if (events_.size() > 1) return;
    lock.unlock();
    loop_.PostTask(guard_.WrapCallback([this] { DeliverEvents(); }));
  }

  void DeliverEvents() {
    {
      const std::lock_guard lock(event_mutex_);
      events_.swap(delivered_events_);
      event_bytes_ = 0;
    }
    events_handled_.notify_one();
    for (Event& event : delivered_events_) DeliverEvent(event);
    delivered_events_.clear();
  }

  void DeliverEvent(Event& event) {
    const uint32_t index = event.peer.index;
    const uint32_t peer_bit = 1U << index;
    switch (event.kind) {
      case Event::Kind::kAdmission: {
        const bool is_allowed = handler_->IsPeerAllowed(event.peer);
        const std::lock_guard lock(event_mutex_);
        is_admitted_ = is_allowed;
        return events_handled_.notify_one();
      }
      case Event::Kind::kConnected:
        ++delivered_connection_count_;
        // The handler may have revoked the peer since its admission.
        if (!handler_->IsPeerAllowed(event.peer)) return CloseConnection(index);
        connected_mask_ |= peer_bit;
        open_mask_ |= peer_bit;
        return handler_->OnConnected(event.peer);
      case Event::Kind::kFrame:
        if ((open_mask_ & peer_bit) != 0) handler_->OnFrame(index, std::move(event.frame));
        return;
      case Event::Kind::kDisconnected:
        if ((connected_mask_ & peer_bit) == 0) return;
        connected_mask_ &= ~peer_bit;
        return handler_->OnDisconnected(index);
    }
  }

  // Used by `loop_`.
  EventLoop& loop_;
  TransportHandler* handler_ = nullptr;
  uint64_t delivered_connection_count_ = 0;
  uint32_t connected_mask_ = 0;
  uint32_t open_mask_ = 0;  // The connections whose frames the handler still gets.
  std::vector<Event> delivered_events_;

  // Used by the I/O thread.
  alignas(64) std::unique_ptr<AsioEventLoop> io_loop_;
  std::unique_ptr<Transport> transport_;
  uint64_t connection_count_ = 0;
  std::array<uint64_t, kMaxPeerCount> connection_numbers_{};
  bool is_sample_scheduled_ = false;

  std::array<std::atomic<size_t>, kMaxPeerCount> transport_bytes_{};
  std::array<std::atomic<size_t>, kMaxPeerCount> command_bytes_{};
  std::atomic<uint32_t> last_copy_count_ = kMaxPeerCount;

  alignas(64) std::mutex command_mutex_;
  std::vector<Command> commands_;

  alignas(64) std::mutex event_mutex_;  // Guards the five members below.
  std::condition_variable events_handled_;
  std::vector<Event> events_;
  size_t event_bytes_ = 0;
  std::optional<bool> is_admitted_;
  bool is_stopping_ = false;

  std::thread thread_;
  CallbackGuard guard_;
};

}  // namespace

std::unique_ptr<Transport> MoveToIoThread(EventLoop& loop, std::unique_ptr<AsioEventLoop> io_loop,
                                          std::unique_ptr<Transport> transport) {
  return std::make_unique<ThreadedTransport>(loop, std::move(io_loop), std::move(transport));
}

}  // namespace codedlm
