#include "store/member_exchange.h"

#include <algorithm>
#include <utility>

#include "store/key_value_store.h"

namespace codedlm::store {
namespace {

constexpr Duration kPublishInterval = std::chrono::milliseconds(100);
// Below etcd's election timeout, so a voter has lost contact before a leader is elected without it.
constexpr Duration kContactTimeout = std::chrono::milliseconds(450);
// A peer that does not read gets no backlog of old states.
constexpr size_t kMaxQueuedBytes = 16 << 10;

}  // namespace

MemberExchange::MemberExchange(EventLoop& loop, Transport& transport, uint32_t coordinator_id,
                               uint32_t coordinator_count, EventLoop::Task on_state_received)
    : loop_(loop),
      transport_(transport),
      coordinator_id_(coordinator_id),
      on_state_received_(std::move(on_state_received)),
      states_(coordinator_count),
      liveness_(coordinator_count, kContactTimeout),
      timer_(loop, kPublishInterval, [this] { PublishState(); }) {
  transport_.SetHandler(*this);
}

void MemberExchange::PublishState() {
  const std::string header = own_state_.SerializeAsString();
  for (uint32_t id = 0; id < states_.size(); ++id) {
    if (id != coordinator_id_ && transport_.GetQueuedBytes(id) <= kMaxQueuedBytes) {
      transport_.SendFrame(id, {.header = header});
    }
  }
}

const proto::MemberState* MemberExchange::FindState(uint32_t id) const {
  if (id == coordinator_id_) return &own_state_;
  if (!liveness_.IsAlive(id, loop_.GetTime())) return nullptr;
  // That voter declares its data obsolete as soon as it has the same information.
  const bool is_rejected =
      states_[id].has_legacy_marker() &&
      (own_state_.rejects_legacy_markers() ||
       std::ranges::any_of(states_, &proto::MemberState::rejects_legacy_markers));
  return is_rejected ? nullptr : &states_[id];
}

VoterStates MemberExchange::GetVoterStates() const {
  VoterStates states;
  for (uint32_t id = 0; id < GetVoterCount(states_.size()); ++id) states.push_back(FindState(id));
  return states;
}

std::optional<PeerIdentity> MemberExchange::FindPeerIdentity(std::optional<uint32_t> id) const {
  return id ? std::optional(peer_identities_.at(*id)) : std::nullopt;
}

std::vector<uint64_t> MemberExchange::GetIncarnationIds() const {
  std::vector<uint64_t> ids(GetVoterCount(states_.size()));
  for (uint32_t id = 0; id < ids.size(); ++id)
    ids[id] = (id == coordinator_id_ ? own_state_ : states_[id]).incarnation_id();
  return ids;
}

int64_t MemberExchange::GetRequestedMarker() const {
  int64_t marker = 0;
  for (uint32_t id = 0; id < states_.size(); ++id) {
    if (const auto* state = FindState(id)) marker = std::max(marker, state->requested_marker());
  }
  return marker;
}

void MemberExchange::UpdateConfirmedMarkers(int64_t own_marker) {
  std::vector<int64_t> markers(states_.size());
  for (int id = 0; id < std::ssize(markers); ++id) {
    const proto::MemberState* state = FindState(id);
    if (state != nullptr && id < state->confirmed_markers_size())
      markers[id] = state->confirmed_markers(id);
  }
  markers[coordinator_id_] = own_marker;
  if (std::ranges::equal(markers, own_state_.confirmed_markers())) return;
  own_state_.mutable_confirmed_markers()->Assign(markers.begin(), markers.end());
  PublishState();
}

bool MemberExchange::FollowsConfirmation(const proto::MemberState& state, int64_t marker) const {
  const int index = static_cast<int>(coordinator_id_);
  return index < state.confirmed_markers_size() && state.confirmed_markers(index) >= marker;
}

void MemberExchange::SetGenerations(std::vector<uint32_t> generations) {
  generations_ = std::move(generations);
  for (const auto& [id, peer] : peer_identities_) {
    if (IsReplaced(peer)) transport_.CloseConnection(id);
  }
}

bool MemberExchange::IsReplaced(const PeerIdentity& peer) const {
  return peer.index < generations_.size() && peer.generation < generations_[peer.index];
}

bool MemberExchange::IsPeerAllowed(const PeerIdentity& peer) {
  return peer.index < states_.size() && peer.index != coordinator_id_ && !IsReplaced(peer);
}

void MemberExchange::OnConnected(const PeerIdentity& peer) {
  peer_identities_[peer.index] = peer;
  PublishState();
}

void MemberExchange::OnFrame(uint32_t peer_index, Frame frame) {
  proto::MemberState state;
  if (!state.ParseFromString(frame.header)) return;
  states_[peer_index] = std::move(state);
  liveness_.RecordMessage(peer_index, loop_.GetTime());
  on_state_received_();
}

void MemberExchange::OnDisconnected(uint32_t peer_index) {
  liveness_.RecordDisconnection(peer_index);
}

}  // namespace codedlm::store
