#include "coordinator_node/witness_listener.h"

#include <utility>

#include "protocol/frames.h"
#include "station/transports.h"

namespace codedlm::coordinator_node {
namespace {

// A device that does not read gets no backlog of repeated requests.
constexpr size_t kMaxQueuedWitnessBytes = 16 << 10;

}  // namespace

Result<std::unique_ptr<WitnessListener>> WitnessListener::Create(
    net::AsioEventLoop& loop, station::CoordinatorConfig config,
    const std::vector<coordinator::SlotRecord>& slot_records,
    coordinator::Engine::WitnessHandler on_reply) {
  // These two serve only the rounds.
  config.use_multicast = false;
  config.use_relays = false;
  CODEDLM_ASSIGN_OR_RETURN(auto devices, station::ListenForDevices(loop, config));
  return std::make_unique<WitnessListener>(std::move(devices), config.device_count, slot_records,
                                           std::move(on_reply));
}

WitnessListener::WitnessListener(std::unique_ptr<Transport> devices, uint32_t device_count,
                                 const std::vector<coordinator::SlotRecord>& slot_records,
                                 coordinator::Engine::WitnessHandler on_reply)
    : devices_(std::move(devices)),
      slot_records_(slot_records),
      on_reply_(std::move(on_reply)),
      peers_(device_count) {
  devices_->SetHandler(*this);
}

void WitnessListener::SendWitnessRequest(uint64_t request_id, const std::string& record) {
  proto::CoordinatorMessage message;
  message.mutable_witness_request()->set_request_id(request_id);
  message.mutable_witness_request()->set_record(record);
  for (uint32_t slot = 0; slot < peers_.size(); ++slot) {
    if (devices_->GetQueuedBytes(slot) <= kMaxQueuedWitnessBytes)
      devices_->SendFrame(slot, protocol::MakeFrame(message));
  }
}

bool WitnessListener::IsPeerAllowed(const PeerIdentity& peer) {
  if (peer.index >= peers_.size() || peer.generation < peers_[peer.index].generation) return false;
  if (slot_records_.empty()) return true;
  return !slot_records_[peer.index].IsRevoked(peer.generation, peer.key_fingerprint);
}

void WitnessListener::OnFrame(uint32_t slot, Frame frame) {
  proto::DeviceMessage message;
  if (!IsPeerAllowed(peers_[slot]) || !message.ParseFromString(frame.header))
    return devices_->CloseConnection(slot);
  if (message.has_witness_reply()) on_reply_(slot, message.witness_reply());
}

}  // namespace codedlm::coordinator_node
