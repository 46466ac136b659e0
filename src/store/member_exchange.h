#pragma once

#include <map>
#include <optional>
#include <vector>

#include "base/event_loop.h"
#include "base/liveness_detector.h"
#include "base/transport.h"
#include "store/member_state.pb.h"

namespace codedlm::store {

// The voters' states by id. A voter that is out of contact is null.
using VoterStates = std::vector<const proto::MemberState*>;

// Exchanges member states between coordinators.
class MemberExchange final : private TransportHandler {
 public:
  MemberExchange(EventLoop& loop, Transport& transport, uint32_t coordinator_id,
                 uint32_t coordinator_count, EventLoop::Task on_state_received);

  proto::MemberState& GetOwnState() { return own_state_; }
  const proto::MemberState& GetOwnState() const { return own_state_; }
  // Sends the own state. Call it after an urgent change; it also runs periodically.
  void PublishState();
  // Includes the own state if this coordinator votes. Valid until the next loop task. Contact can
  // time out between two calls, so never index one result with what another has shown.
  VoterStates GetVoterStates() const;
  // Returns nullopt for nullopt. Otherwise coordinator `id` must have been in contact.
  std::optional<PeerIdentity> FindPeerIdentity(std::optional<uint32_t> id) const;
  // By voter id, from the latest state, even if that voter is out of contact.
  std::vector<uint64_t> GetIncarnationIds() const;
  // The highest among all coordinators in contact, including this one.
  int64_t GetRequestedMarker() const;
  // Sets confirmed_markers from `own_marker` and the peers' states, and publishes any change.
  void UpdateConfirmedMarkers(int64_t own_marker);
  // Whether `state` was sent after the devices had confirmed `marker` to this coordinator.
  bool FollowsConfirmation(const proto::MemberState& state, int64_t marker) const;

  // By coordinator id. A peer whose certificate has a lower generation is refused.
  void SetGenerations(std::vector<uint32_t> generations);
  const std::vector<uint32_t>& GetGenerations() const { return generations_; }
  bool IsReplaced(const PeerIdentity& peer) const;

 private:
  const proto::MemberState* FindState(uint32_t id) const;

  bool IsPeerAllowed(const PeerIdentity& peer) override;
  void OnConnected(const PeerIdentity& peer) override;
  void OnFrame(uint32_t peer_index, Frame frame) override;
  void OnDisconnected(uint32_t peer_index) override;

  EventLoop& loop_;
  Transport& transport_;
  uint32_t coordinator_id_;
  EventLoop::Task on_state_received_;
  proto::MemberState own_state_;
  std::vector<proto::MemberState> states_;  // By id; current while the peer is alive.
  std::vector<uint32_t> generations_;
  std::map<uint32_t, PeerIdentity> peer_identities_;  // By id, from the latest connection.
  LivenessDetector liveness_;
  PeriodicTimer timer_;
};

}  // namespace codedlm::store
