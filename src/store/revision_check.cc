#include "store/revision_check.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "store/start_policy.h"

namespace codedlm::store {
namespace {

constexpr Duration kSettledRoundInterval = std::chrono::seconds(5);
// While this member or a peer waits for the result.
constexpr Duration kUnsettledRoundInterval = std::chrono::milliseconds(250);

}  // namespace

RevisionCheck::RevisionCheck(const MemberContext& context, EventLoop::Task on_verified,
                             LossHandler on_loss)
    : MemberContext(context), on_verified_(std::move(on_verified)), on_loss_(std::move(on_loss)) {}

void RevisionCheck::CheckRevision() {
  if (round_) return;
  const VoterStates voters = exchange_.GetVoterStates();
  const bool is_settled =
      !was_anomalous_ && CountVoters(voters, IsServing) == CountVotersInContact(voters);
  if (loop_.GetTime() - round_end_time_ <
      (is_settled ? kSettledRoundInterval : kUnsettledRoundInterval)) {
    return;
  }
  round_ = std::make_unique<Round>();
  Round& round = *round_;
  round.own_marker = state_.marker();
  round.epoch = FindMemberEpoch(voters, own_id_);
  auto on_position = [this](const Result<StorePosition>& position) {
    is_read_failing_ = !position.IsOk();
    if (is_read_failing_) return round_.reset();
    round_->own_revision = position->revision;
    const VoterStates states = exchange_.GetVoterStates();
    for (uint32_t id = 0; id < states.size(); ++id) {
      if (id == own_id_ || states[id] == nullptr) continue;
      if (!states[id]->has_data()) {
        ++round_->empty_count;
      } else if (states[id]->is_running() && !states[id]->is_damaged() &&
                 FindMemberEpoch(states, id) == round_->epoch) {
        ComparePeer(id, *states[id]);
      }
    }
    if (round_->pending_count == 0) EvaluateRound();
  };
  voter_clients_[own_id_]->ReadPosition(round.guard.WrapCallback(on_position));
}

void RevisionCheck::RestartCheck() {
  is_verified_ = false;
  round_.reset();
}

void RevisionCheck::ComparePeer(uint32_t peer_id, const proto::MemberState& peer) {
  ++round_->pending_count;
  auto on_peer_position = [this, peer_revision = GetMarkerRevision(peer.marker()),
                           is_serving = IsServing(peer)](const Result<StorePosition>& position) {
    if (!position.IsOk()) return AddResult(std::nullopt);
    const Revision revision = position->revision;
    // A peer that is below its own marker cannot contradict this member.
    if (revision < peer_revision && round_->own_revision >= GetMarkerRevision(round_->own_marker))
      return AddResult(std::nullopt);
    voter_clients_[own_id_]->ReadPosition(
        round_->guard.WrapCallback([this, revision, is_serving](const Result<StorePosition>& own) {
          if (!own.IsOk()) return round_.reset();
          AddResult(PeerResult{
              .revision = revision,
              .is_consistent = round_->own_revision <= revision && revision <= own->revision,
              .is_serving = is_serving});
        }));
  };
  voter_clients_[peer_id]->ReadPosition(round_->guard.WrapCallback(on_peer_position));
}

void RevisionCheck::AddResult(const std::optional<PeerResult>& result) {
  if (result) round_->results.push_back(*result);
  // One peer that agrees makes a majority, so a slow one delays nothing.
  const bool has_majority = result && result->is_consistent &&
                            round_->own_revision >= GetMarkerRevision(round_->own_marker);
  if (--round_->pending_count == 0 || has_majority) EvaluateRound();
}

void RevisionCheck::EvaluateRound() {
  const std::vector<PeerResult> results = std::move(round_->results);
  const Revision revision = round_->own_revision;
  const Revision marker_revision = GetMarkerRevision(round_->own_marker);
  const uint32_t epoch = round_->epoch;
  const bool has_all_results = 1 + results.size() + round_->empty_count == voter_clients_.size();
  round_.reset();
  round_end_time_ = loop_.GetTime();

  // The second own read has brought the log to the peer's revision, whatever the database holds.
  for (const PeerResult& result : results) {
    if (result.is_serving) state_.set_applied_marker(MakeMarker(epoch, result.revision));
  }
  // etcd before 3.4.42 can answer a stale read after a pause, so one round proves nothing.
  const bool is_anomalous =
      revision < marker_revision ||
      (!results.empty() && std::ranges::none_of(results, &PeerResult::is_consistent));
  if ((!std::exchange(was_anomalous_, is_anomalous) && is_anomalous) || state_.is_damaged()) return;
  if (revision < marker_revision) {
    is_verified_ = false;
    dispute_ = fmt::format("this disk has revision {}, but its marker has revision {}", revision,
                           marker_revision);
    if (std::ranges::any_of(results, [&](auto peer) { return peer.revision >= marker_revision; }))
      return ReportDamage(dispute_);
    if (has_all_results) on_loss_(MakeMarker(epoch, revision));
    return;
  }
  if (!is_anomalous)
    return AcceptRevision(MakeMarker(epoch, revision), !results.empty() || has_all_results);
  const std::string description = fmt::format(
      "this disk has revision {}, but another has revision {}", revision, results[0].revision);
  if (std::ranges::count_if(results, &PeerResult::is_serving) == 2)
    return ReportDamage(description);
  if (!is_verified_) dispute_ = description;
}

void RevisionCheck::AcceptRevision(Marker marker, bool was_compared) {
  // A failed read does not refute an earlier contradiction.
  if (!was_compared && !dispute_.empty()) return;
  dispute_.clear();
  state_.set_applied_marker(marker);
  if (!std::exchange(is_verified_, true)) on_verified_();
}

void RevisionCheck::ReportDamage(const std::string& description) {
  spdlog::error("this replica of the store must be copied again: {}", description);
  state_.set_is_damaged(true);
}

}  // namespace codedlm::store
