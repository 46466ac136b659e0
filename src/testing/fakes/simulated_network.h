#pragma once

#include <map>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "base/transport.h"
#include "testing/fakes/scheduler.h"
#include "testing/fakes/simulated_loop.h"

namespace codedlm::testing {

struct NetworkOptions {
  // One-way delay of each frame. Frames of one connection stay in order.
  DurationRange delay{std::chrono::microseconds(50), std::chrono::microseconds(300)};
  // Each byte of a frame's header adds this to its delay, which holds back later frames.
  Duration header_byte_delay{};
  // As in TCP, a lost frame arrives after a retransmission delay and holds back later frames.
  double loss_fraction = 0;
  DurationRange retransmission_delay{std::chrono::milliseconds(5), std::chrono::milliseconds(200)};
  Duration reconnect_delay = std::chrono::milliseconds(100);
  // A connection across a partition closes once the partition has lasted this long.
  Duration partition_timeout = std::chrono::seconds(5);
  // Unread bytes beyond `socket_buffer_bytes` count as queued; beyond `max_queued_bytes` more, the
  // connection closes.
  size_t socket_buffer_bytes = size_t{256} << 10;
  size_t max_queued_bytes = size_t{64} << 20;
};

// A transport connects to every transport on another node whose `group` is its `peer_group`.
// Examples: {"devices", "device-port"} with {"device-port", "devices"}; {"peers", "peers"}.
struct EndpointAddress {
  std::string group;
  std::string peer_group;
  PeerIdentity identity;
};

// In-memory transports with the contract of base/transport.h. Destroy transports before their
// loops and before the network.
class SimulatedNetwork {
 public:
  explicit SimulatedNetwork(Scheduler& scheduler, NetworkOptions options = {})
      : scheduler_(scheduler), options_(options) {}

  // Destroying the transport closes its connections, as the exit of a process does. For a power
  // loss, which peers notice only by timeout, block the node's links first.
  std::unique_ptr<Transport> CreateTransport(SimulatedLoop& loop, EndpointAddress address);

  void SetOptions(const NetworkOptions& options) { options_ = options; }
  // Adds `delay` to each frame from or to `node`, as the queue of an overloaded port does.
  void SetPortDelay(NodeId node, Duration delay) { port_delays_[node] = delay; }
  // Holds back what `source` sends to `destination`, until the link is unblocked or the connection
  // times out. No connection opens while either direction is blocked.
  void BlockLink(NodeId source, NodeId destination);
  void UnblockLink(NodeId source, NodeId destination);
  // Blocks both directions.
  void PartitionNodes(NodeId first, NodeId second);
  void HealPartitions();
  bool IsLinkBlocked(NodeId source, NodeId destination) const;
  // Closes the connections between two nodes and drops their frames in flight. They reconnect.
  void ResetConnections(NodeId first, NodeId second);

 private:
  class Endpoint;
  class Connection;
  using EndpointId = uint64_t;
  using EndpointPair = std::pair<EndpointId, EndpointId>;

  void ScheduleConnect(EndpointPair pair, Duration delay);
  void TryConnect(EndpointPair pair);
  std::vector<std::shared_ptr<Connection>> FindConnections(NodeId first, NodeId second) const;

  Scheduler& scheduler_;
  NetworkOptions options_;
  EndpointId next_endpoint_id_ = 0;
  std::map<EndpointId, Endpoint*> endpoints_;  // Those that have a handler.
  std::map<std::pair<NodeId, NodeId>, TimePoint> blocked_since_;
  std::map<NodeId, Duration> port_delays_;
  CallbackGuard guard_;
};

}  // namespace codedlm::testing
