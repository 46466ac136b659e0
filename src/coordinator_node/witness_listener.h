#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/transport.h"
#include "coordinator/engine/engine.h"
#include "net/asio_event_loop.h"
#include "station/config.h"

namespace codedlm::coordinator_node {

// Accepts the devices' connections while there is no engine, and exchanges only witness records.
// The store must not conclude that running devices are absent because a model is.
class WitnessListener final : private TransportHandler {
 public:
  // `slot_records` is by slot, or empty while the store has not been read. It must outlive this.
  static Result<std::unique_ptr<WitnessListener>> Create(
      net::AsioEventLoop& loop, station::CoordinatorConfig config,
      const std::vector<coordinator::SlotRecord>& slot_records,
      coordinator::Engine::WitnessHandler on_reply);

  WitnessListener(std::unique_ptr<Transport> devices, uint32_t device_count,
                  const std::vector<coordinator::SlotRecord>& slot_records,
                  coordinator::Engine::WitnessHandler on_reply);

  void SendWitnessRequest(uint64_t request_id, const std::string& record);

 private:
  bool IsPeerAllowed(const PeerIdentity& peer) override;
  void OnConnected(const PeerIdentity& peer) override { peers_[peer.index] = peer; }
  void OnFrame(uint32_t slot, Frame frame) override;
  void OnDisconnected(uint32_t slot) override { peers_[slot] = {.index = slot}; }

  std::unique_ptr<Transport> devices_;
  const std::vector<coordinator::SlotRecord>& slot_records_;
  coordinator::Engine::WitnessHandler on_reply_;
  std::vector<PeerIdentity> peers_;  // By slot.
};

}  // namespace codedlm::coordinator_node
