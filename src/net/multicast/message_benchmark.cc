// The cost of each message of a layer, through the production transports and through bare sockets.
// An owner multicasts 27 requests to 12 devices, and gets 9 replies to each. One thread plays all
// nodes in turn, so the times are CPU time, and a send plus a receive is the one-way latency.
// Each message is read by a poll of its own. See docs/development/benchmarks.md.

#include <arpa/inet.h>
#include <benchmark/benchmark.h>
#include <netinet/tcp.h>
#include <sys/epoll.h>

#include <array>
#include <deque>

#include "base/random.h"
#include "net/multicast/frame_trailer.h"
#include "net/multicast/multicast_transport.h"
#include "testing/tls/test_network.h"

namespace codedlm::net {
namespace {

constexpr uint32_t kDeviceCount = 12;
constexpr uint32_t kAllDevices = (1U << kDeviceCount) - 1;
constexpr uint32_t kRequestCount = 27;
constexpr uint32_t kRepliesPerRequest = 9;
constexpr size_t kHeaderBytes = 24;
// More than a core's L2 cache, as the arithmetic between two messages reads.
constexpr size_t kEvictionBytes = 2 << 20;

// Each Receive function returns after one more message has arrived.
class MessagePath {
 public:
  virtual ~MessagePath() = default;

  virtual void SendRequest(const SharedBytes& payload) = 0;
  virtual void ReceiveRequest(uint32_t device_index) = 0;
  virtual void SendReply(uint32_t device_index, const SharedBytes& payload) = 0;
  virtual void ReceiveReply(uint32_t device_index, size_t payload_bytes) = 0;
};

class TransportPath final : public MessagePath {
 public:
  explicit TransportPath(bool uses_reply_datagrams) {
    const auto create_connections = [](Node& node, TlsTransportOptions options) {
      options.limits.padding_header = MakePaddingHeader();
      return *CreateTlsTransport(node.loop, std::move(options));
    };
    owner_.transport = AddMulticastSender(
        owner_.loop, create_connections(owner_, network_.MakeCoordinatorOptions()),
        {DrawMulticastGroup(network_.GetCoordinatorEndpoint().port), /*uses_relays=*/true,
         uses_reply_datagrams, MeasureTaggedRecipientLimit()});
    owner_.transport->SetHandler(owner_);
    for (uint32_t slot = 0; slot < kDeviceCount; ++slot) {
      Node& device = devices_[slot];
      device.transport = AddMulticastReceiver(
          device.loop, create_connections(device, network_.MakeDeviceOptions({slot, 0})));
      device.transport->SetHandler(device);
    }
    // One copy means that all devices are connected, and have received a probe.
    while (owner_.connected_count < kDeviceCount ||
           owner_.transport->SendToMany(kAllDevices, {}, /*allows_relays=*/false) != 1) {
      RunAllLoops();
    }
    RunAllLoops();
  }

  void SendRequest(const SharedBytes& payload) override {
    const Frame frame{std::string(kHeaderBytes, 'h'), payload};
    CODEDLM_CHECK(owner_.transport->SendToMany(kAllDevices, frame, true) == 1);
  }
  void ReceiveRequest(uint32_t device_index) override { devices_[device_index].ReceiveFrame(); }
  void SendReply(uint32_t device_index, const SharedBytes& payload) override {
    devices_[device_index].transport->SendFrame(0, {std::string(kHeaderBytes, 'h'), payload});
  }
  void ReceiveReply(uint32_t /*device_index*/, size_t payload_bytes) override {
    CODEDLM_CHECK(owner_.ReceiveFrame() == payload_bytes);
  }

 private:
  struct Node : TransportHandler {
    void OnConnected(const PeerIdentity& /*peer*/) override { ++connected_count; }
    void OnFrame(uint32_t /*peer_index*/, Frame frame) override {
      payloads.push_back(std::move(frame.payload));
    }
    void OnDisconnected(uint32_t /*peer_index*/) override { CODEDLM_CHECK(false); }

    // Keeps recent payloads, as a round does. Returns the new payload's size.
    size_t ReceiveFrame() {
      if (payloads.size() == kDeviceCount) payloads.pop_front();
      for (const size_t count = payloads.size(); payloads.size() == count;) loop.RunReadyTasks();
      return payloads.back()->size();
    }

    AsioEventLoop loop;
    std::unique_ptr<Transport> transport;
    uint32_t connected_count = 0;
    std::deque<SharedBytes> payloads;
  };

  void RunAllLoops() {
    for (int turn = 0; turn < 10; ++turn) {
      owner_.loop.RunReadyTasks(std::chrono::milliseconds(1));
      for (Node& device : devices_) device.loop.RunReadyTasks();
    }
    for (Node& device : devices_) device.payloads.clear();
  }

  testing::TestNetwork network_;
  Node owner_;
  std::array<Node, kDeviceCount> devices_;
};

// The least system calls with the kernel's default settings, and no cipher.
class SocketPath final : public MessagePath {
 public:
  SocketPath() {
    sockaddr_in address{AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
    socklen_t size = sizeof(address);
    auto* const generic_address = reinterpret_cast<sockaddr*>(&address);
    const int listener = Own(socket(AF_INET, SOCK_STREAM, 0));
    CODEDLM_CHECK(bind(listener, generic_address, size) == 0 && listen(listener, 1) == 0 &&
                  getsockname(listener, generic_address, &size) == 0);
    const sockaddr_in group{AF_INET, address.sin_port, {htonl(DrawMulticastGroup(0).address)}};
    const auto* const generic_group = reinterpret_cast<const sockaddr*>(&group);
    for (Device& device : devices_) {
      device.reply_socket = Own(socket(AF_INET, SOCK_STREAM, 0));
      SetOption(device.reply_socket, IPPROTO_TCP, TCP_NODELAY, 1);
      CODEDLM_CHECK(connect(device.reply_socket, generic_address, size) == 0);
      device.owner_socket = Watch(owner_poller_, Own(accept(listener, nullptr, nullptr)));
      device.poller = Own(epoll_create1(0));
      device.request_socket = Watch(device.poller, Own(socket(AF_INET, SOCK_DGRAM, 0)));
      SetOption(device.request_socket, SOL_SOCKET, SO_REUSEADDR, 1);
      CODEDLM_CHECK(bind(device.request_socket, generic_group, size) == 0);
      SetOption(device.request_socket, IPPROTO_IP, IP_ADD_MEMBERSHIP,
                ip_mreq{group.sin_addr, address.sin_addr});
    }
    SetOption(request_socket_, IPPROTO_IP, IP_MULTICAST_IF, address.sin_addr);
    CODEDLM_CHECK(connect(request_socket_, generic_group, size) == 0);
  }
  ~SocketPath() override {
    for (const int descriptor : descriptors_) close(descriptor);
  }

  void SendRequest(const SharedBytes& payload) override { Send(request_socket_, *payload); }
  void ReceiveRequest(uint32_t device_index) override {
    Receive(devices_[device_index].poller, devices_[device_index].request_socket);
  }
  void SendReply(uint32_t device_index, const SharedBytes& payload) override {
    Send(devices_[device_index].reply_socket, *payload);
  }
  void ReceiveReply(uint32_t device_index, size_t payload_bytes) override {
    while (payload_bytes > 0) {
      payload_bytes -= Receive(owner_poller_, devices_[device_index].owner_socket);
    }
  }

 private:
  struct Device {
    int poller = -1;
    int request_socket = -1;
    int reply_socket = -1;
    int owner_socket = -1;  // The other end of reply_socket.
  };

  int Own(int descriptor) {
    CODEDLM_CHECK(descriptor >= 0);
    return descriptors_.emplace_back(descriptor);
  }
  static int Watch(int poller, int descriptor) {
    epoll_event event{EPOLLIN, {}};
    CODEDLM_CHECK(epoll_ctl(poller, EPOLL_CTL_ADD, descriptor, &event) == 0);
    return descriptor;
  }
  static void SetOption(int descriptor, int level, int name, const auto& value) {
    CODEDLM_CHECK(setsockopt(descriptor, level, name, &value, sizeof(value)) == 0);
  }
  static void Send(int descriptor, ByteView bytes) {
    CODEDLM_CHECK(send(descriptor, bytes.data(), bytes.size(), 0) == std::ssize(bytes));
  }
  size_t Receive(int poller, int descriptor) {
    epoll_event event{};
    CODEDLM_CHECK(epoll_wait(poller, &event, 1, -1) == 1);
    const ssize_t byte_count = recv(descriptor, buffer_.data(), buffer_.size(), 0);
    CODEDLM_CHECK(byte_count > 0);
    return byte_count;
  }

  std::vector<int> descriptors_;
  int owner_poller_ = Own(epoll_create1(0));
  int request_socket_ = Own(socket(AF_INET, SOCK_DGRAM, 0));
  std::array<Device, kDeviceCount> devices_;
  Bytes buffer_ = Bytes(64 << 10);
};

std::vector<SharedBytes> MakePayloads(size_t count, size_t min_bytes, size_t max_bytes) {
  SplitMix64 generator(count);
  std::vector<SharedBytes> payloads;
  for (size_t index = 0; index < count; ++index) {
    // Three in four are in the lower half of the range.
    const double fraction = generator.DrawFraction() * generator.DrawFraction();
    const auto extra_bytes = static_cast<size_t>(fraction * 1.4 * (max_bytes - min_bytes));
    payloads.push_back(
        testing::MakeRandomPayload(std::min(max_bytes, min_bytes + extra_bytes), index));
  }
  return payloads;
}

// Reports the median layer's mean time of a step, in microseconds.
class StepTimer {
 public:
  void TimeStep(const auto& step) {
    const auto start = std::chrono::steady_clock::now();
    step();
    layer_time_ += std::chrono::steady_clock::now() - start;
    ++step_count_;
  }
  void EndLayer() {
    means_.push_back(std::exchange(layer_time_, {}).count() / std::exchange(step_count_, 0));
  }
  double GetMedian() {
    std::ranges::sort(means_);
    return means_[means_.size() / 2];
  }

 private:
  std::chrono::duration<double, std::micro> layer_time_{};
  uint32_t step_count_ = 0;
  std::vector<double> means_;
};

struct PathTimers {
  StepTimer request_send;
  StepTimer request_receive;
  StepTimer reply_send;
  StepTimer reply_receive;
};

struct Layer {
  void SendMessages(MessagePath& path, PathTimers& timers) const {
    const auto time_step = [&](StepTimer& timer, const auto& step) {
      benchmark::DoNotOptimize(ViewText(eviction_buffer).find('\0'));
      timer.TimeStep(step);
    };
    uint32_t reply_index = 0;
    for (const SharedBytes& request : requests) {
      time_step(timers.request_send, [&] { path.SendRequest(request); });
      for (uint32_t device = 0; device < kDeviceCount; ++device) {
        time_step(timers.request_receive, [&] { path.ReceiveRequest(device); });
      }
      for (uint32_t count = 0; count < kRepliesPerRequest; ++count, ++reply_index) {
        const SharedBytes& reply = replies[reply_index];
        const uint32_t device = reply_index % kDeviceCount;
        time_step(timers.reply_send, [&] { path.SendReply(device, reply); });
        time_step(timers.reply_receive, [&] { path.ReceiveReply(device, reply->size()); });
      }
    }
    for (StepTimer* timer : {&timers.request_send, &timers.request_receive, &timers.reply_send,
                             &timers.reply_receive}) {
      timer->EndLayer();
    }
  }

  Bytes eviction_buffer;
  std::vector<SharedBytes> requests = MakePayloads(kRequestCount, 4000, 12000);
  std::vector<SharedBytes> replies =
      MakePayloads(size_t{kRequestCount} * kRepliesPerRequest, 500, 8000);
};

// The two paths alternate, so that other load on the machine affects them equally.
void RunLayers(benchmark::State& state) {
  const Layer layer{Bytes(state.range(0) != 0 ? kEvictionBytes : 0, 1)};
  TransportPath transport_path(/*uses_reply_datagrams=*/state.range(1) != 0);
  SocketPath socket_path;
  PathTimers transport_timers;
  PathTimers socket_timers;
  while (state.KeepRunning()) {
    layer.SendMessages(transport_path, transport_timers);
    layer.SendMessages(socket_path, socket_timers);
  }
  for (const auto& [name, timer] : {std::pair{"request_send", &PathTimers::request_send},
                                    {"request_receive", &PathTimers::request_receive},
                                    {"reply_send", &PathTimers::reply_send},
                                    {"reply_receive", &PathTimers::reply_receive}}) {
    state.counters[name] = (transport_timers.*timer).GetMedian();
    state.counters[fmt::format("{}_bare", name)] = (socket_timers.*timer).GetMedian();
  }
}

BENCHMARK(RunLayers)->ArgNames({"cold", "udp"})->ArgsProduct({{0, 1}, {0, 1}})->Iterations(40);

}  // namespace
}  // namespace codedlm::net
