#include "testing/fakes/simulated_network.h"

#include <algorithm>
#include <array>
#include <deque>
#include <optional>

namespace codedlm::testing {

// Two ordered streams. Each side closes separately, so frames sent before a close still arrive.
class SimulatedNetwork::Connection : public std::enable_shared_from_this<Connection> {
 public:
  Connection(SimulatedNetwork& network, Endpoint& first, Endpoint& second);

  void SendFrame(const Endpoint& sender, Frame frame);
  size_t GetQueuedBytes(const Endpoint& sender) const;
  // Closes `endpoint`'s side now. The other side closes when the end of the stream reaches it.
  void CloseSide(Endpoint& endpoint);
  void CloseBothSides();
  // Delivers what a blocked link has held back.
  void DeliverArrivedFrames();
  bool ConnectsNodes(NodeId first, NodeId second) const {
    return std::minmax(sides_[0].node, sides_[1].node) == std::minmax(first, second);
  }

 private:
  struct Segment {
    TimePoint arrival_time;
    std::optional<Frame> frame;  // Empty for the end of the stream.
  };
  struct Side {
    Endpoint* endpoint = nullptr;  // Null once closed.
    NodeId node = 0;
    uint32_t peer_index = 0;
    std::deque<Segment> incoming;
    size_t unread_bytes = 0;
  };

  size_t FindSide(const Endpoint& endpoint) const {
    return sides_[0].endpoint == &endpoint ? 0 : 1;
  }
  void SendSegment(size_t receiver, std::optional<Frame> frame);
  void DeliverToSide(size_t receiver);

  SimulatedNetwork& network_;
  EndpointPair pair_;
  std::array<Side, 2> sides_;
};

class SimulatedNetwork::Endpoint final : public Transport {
 public:
  Endpoint(SimulatedNetwork& network, SimulatedLoop& loop, EndpointAddress address)
      : network_(network),
        loop_(loop),
        address_(std::move(address)),
        id_(network.next_endpoint_id_++) {}

  ~Endpoint() override {
    network_.endpoints_.erase(id_);
    while (!connections_.empty()) CloseConnection(connections_.begin()->first);
  }

  void SetHandler(TransportHandler& handler) override {
    handler_ = &handler;
    for (const auto& [id, other] : network_.endpoints_) {
      if (other->address_.group == address_.peer_group && other->GetNode() != GetNode()) {
        network_.ScheduleConnect({id, id_},
                                 network_.scheduler_.DrawDuration(network_.options_.delay));
      }
    }
    network_.endpoints_[id_] = this;
  }

  void SendFrame(uint32_t peer_index, Frame frame) override {
    if (const auto connection = FindAnnouncedConnection(peer_index)) {
      connection->SendFrame(*this, std::move(frame));
    }
  }

  size_t GetQueuedBytes(uint32_t peer_index) const override {
    const auto connection = FindAnnouncedConnection(peer_index);
    return connection ? connection->GetQueuedBytes(*this) : 0;
  }

  void CloseConnection(uint32_t peer_index) override {
    const auto entry = connections_.find(peer_index);
    if (entry != connections_.end()) std::shared_ptr(entry->second.connection)->CloseSide(*this);
  }

  EndpointId GetId() const { return id_; }
  NodeId GetNode() const { return loop_.GetNode(); }
  const PeerIdentity& GetIdentity() const { return address_.identity; }
  bool CanAcceptPeer(const Endpoint& peer) const {
    return !loop_.IsPaused() && !network_.IsLinkBlocked(peer.GetNode(), GetNode()) &&
           handler_->IsPeerAllowed(peer.GetIdentity());
  }

  void AttachConnection(const std::shared_ptr<Connection>& connection, PeerIdentity peer) {
    CloseConnection(peer.index);
    connections_[peer.index] = {connection};
    PostTask([this, connection, peer] {
      const auto entry = connections_.find(peer.index);
      if (entry != connections_.end() && entry->second.connection == connection) {
        entry->second.is_announced = true;
      }
      handler_->OnConnected(peer);
    });
  }

  void DetachConnection(uint32_t peer_index) {
    connections_.erase(peer_index);
    PostTask([this, peer_index] { handler_->OnDisconnected(peer_index); });
  }

  TransportHandler& GetHandler() const { return *handler_; }
  template <typename Callback>
  void PostTask(Callback task) {
    loop_.PostTask(guard_.WrapCallback(std::move(task)));
  }
  void CollectConnections(NodeId peer_node, std::vector<std::shared_ptr<Connection>>& found) const {
    for (const auto& [index, entry] : connections_) {
      if (entry.connection->ConnectsNodes(GetNode(), peer_node)) found.push_back(entry.connection);
    }
  }

 private:
  struct Entry {
    std::shared_ptr<Connection> connection;
    bool is_announced = false;  // Whether the handler has received OnConnected.
  };

  std::shared_ptr<Connection> FindAnnouncedConnection(uint32_t peer_index) const {
    const auto entry = connections_.find(peer_index);
    const bool is_found = entry != connections_.end() && entry->second.is_announced;
    return is_found ? entry->second.connection : nullptr;
  }

  SimulatedNetwork& network_;
  SimulatedLoop& loop_;
  EndpointAddress address_;
  EndpointId id_;
  TransportHandler* handler_ = nullptr;
  std::map<uint32_t, Entry> connections_;  // By peer index.
  CallbackGuard guard_;
};

namespace {

size_t GetFrameBytes(const Frame& frame) { return frame.header.size() + frame.payload->size(); }

}  // namespace

SimulatedNetwork::Connection::Connection(SimulatedNetwork& network, Endpoint& first,
                                         Endpoint& second)
    : network_(network),
      pair_(first.GetId(), second.GetId()),
      sides_{Side{&first, first.GetNode(), second.GetIdentity().index},
             Side{&second, second.GetNode(), first.GetIdentity().index}} {}

void SimulatedNetwork::Connection::SendFrame(const Endpoint& sender, Frame frame) {
  if (GetQueuedBytes(sender) > network_.options_.max_queued_bytes) {
    CloseSide(*sides_[FindSide(sender)].endpoint);
    return;
  }
  if (!frame.payload) frame.payload = MakeSharedBytes({});
  const size_t receiver = 1 - FindSide(sender);
  sides_[receiver].unread_bytes += GetFrameBytes(frame);
  SendSegment(receiver, std::move(frame));
}

size_t SimulatedNetwork::Connection::GetQueuedBytes(const Endpoint& sender) const {
  const size_t unread_bytes = sides_[1 - FindSide(sender)].unread_bytes;
  return unread_bytes - std::min(unread_bytes, network_.options_.socket_buffer_bytes);
}

void SimulatedNetwork::Connection::CloseSide(Endpoint& endpoint) {
  const size_t index = FindSide(endpoint);
  sides_[index].endpoint = nullptr;
  sides_[index].incoming.clear();
  endpoint.DetachConnection(sides_[index].peer_index);
  if (sides_[1 - index].endpoint != nullptr) {
    SendSegment(1 - index, std::nullopt);
  } else {
    network_.ScheduleConnect(pair_, network_.options_.reconnect_delay);
  }
}

void SimulatedNetwork::Connection::CloseBothSides() {
  for (const Side& side : sides_) {
    if (side.endpoint != nullptr) CloseSide(*side.endpoint);
  }
}

void SimulatedNetwork::Connection::DeliverArrivedFrames() {
  DeliverToSide(0);
  DeliverToSide(1);
}

void SimulatedNetwork::Connection::SendSegment(size_t receiver, std::optional<Frame> frame) {
  Side& side = sides_[receiver];
  if (side.endpoint == nullptr) return;
  Scheduler& scheduler = network_.scheduler_;
  Duration delay = scheduler.DrawDuration(network_.options_.delay);
  if (frame) delay += network_.options_.header_byte_delay * frame->header.size();
  for (const Side& end : sides_) delay += network_.port_delays_[end.node];
  if (scheduler.GetRandom().DrawFraction() < network_.options_.loss_fraction) {
    delay += scheduler.DrawDuration(network_.options_.retransmission_delay);
  }
  side.incoming.push_back({scheduler.GetTime() + delay, std::move(frame)});
  scheduler.ScheduleEvent(
      delay, network_.guard_.WrapCallback(
                 [self = shared_from_this(), receiver] { self->DeliverToSide(receiver); }));
}

void SimulatedNetwork::Connection::DeliverToSide(size_t receiver) {
  Side& side = sides_[receiver];
  if (network_.IsLinkBlocked(sides_[1 - receiver].node, side.node)) return;
  const TimePoint now = network_.scheduler_.GetTime();
  for (; !side.incoming.empty() && side.incoming.front().arrival_time <= now;
       side.incoming.pop_front()) {
    side.endpoint->PostTask([self = shared_from_this(), &side,
                             frame = std::move(side.incoming.front().frame)]() mutable {
      if (side.endpoint == nullptr) return;
      if (!frame) {
        self->CloseSide(*side.endpoint);
        return;
      }
      side.unread_bytes -= GetFrameBytes(*frame);
      side.endpoint->GetHandler().OnFrame(side.peer_index, std::move(*frame));
    });
  }
}

std::unique_ptr<Transport> SimulatedNetwork::CreateTransport(SimulatedLoop& loop,
                                                             EndpointAddress address) {
  return std::make_unique<Endpoint>(*this, loop, std::move(address));
}

void SimulatedNetwork::BlockLink(NodeId source, NodeId destination) {
  const TimePoint start_time = scheduler_.GetTime();
  if (!blocked_since_.emplace(std::pair(source, destination), start_time).second) return;
  scheduler_.ScheduleEvent(options_.partition_timeout,
                           guard_.WrapCallback([this, source, destination, start_time] {
                             const auto link = blocked_since_.find({source, destination});
                             if (link != blocked_since_.end() && link->second == start_time) {
                               ResetConnections(source, destination);
                             }
                           }));
}

void SimulatedNetwork::UnblockLink(NodeId source, NodeId destination) {
  if (blocked_since_.erase({source, destination}) == 0) return;
  for (const auto& connection : FindConnections(source, destination)) {
    connection->DeliverArrivedFrames();
  }
}

void SimulatedNetwork::PartitionNodes(NodeId first, NodeId second) {
  BlockLink(first, second);
  BlockLink(second, first);
}

void SimulatedNetwork::HealPartitions() {
  while (!blocked_since_.empty()) {
    const auto [source, destination] = blocked_since_.begin()->first;
    UnblockLink(source, destination);
  }
}

bool SimulatedNetwork::IsLinkBlocked(NodeId source, NodeId destination) const {
  return blocked_since_.contains({source, destination});
}

void SimulatedNetwork::ResetConnections(NodeId first, NodeId second) {
  for (const auto& connection : FindConnections(first, second)) connection->CloseBothSides();
}

void SimulatedNetwork::ScheduleConnect(EndpointPair pair, Duration delay) {
  scheduler_.ScheduleEvent(delay, guard_.WrapCallback([this, pair] { TryConnect(pair); }));
}

void SimulatedNetwork::TryConnect(EndpointPair pair) {
  if (!endpoints_.contains(pair.first) || !endpoints_.contains(pair.second)) return;
  Endpoint& first = *endpoints_[pair.first];
  Endpoint& second = *endpoints_[pair.second];
  if (!first.CanAcceptPeer(second) || !second.CanAcceptPeer(first)) {
    ScheduleConnect(pair, options_.reconnect_delay);
    return;
  }
  const auto connection = std::make_shared<Connection>(*this, first, second);
  first.AttachConnection(connection, second.GetIdentity());
  second.AttachConnection(connection, first.GetIdentity());
}

std::vector<std::shared_ptr<SimulatedNetwork::Connection>> SimulatedNetwork::FindConnections(
    NodeId first, NodeId second) const {
  std::vector<std::shared_ptr<Connection>> found;
  for (const auto& [id, endpoint] : endpoints_) {
    if (endpoint->GetNode() == first) endpoint->CollectConnections(second, found);
    if (endpoint->GetNode() == second) endpoint->CollectConnections(first, found);
  }
  return found;
}

}  // namespace codedlm::testing
