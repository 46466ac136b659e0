// The methods of SessionTable that pause background sessions and divide passes among users.

#include <algorithm>
#include <set>

#include "coordinator/engine/session_table.h"
#include "coordinator/engine/stall_probe.h"
#include "coordinator/engine/system_prompt_warmer.h"
#include "coordinator/engine/user_shares.h"

namespace codedlm::coordinator {

void SessionTable::AddPriorityLoad(proto::CoordinatorLoad& load) const {
  const auto add_scope = [&](const std::shared_ptr<Session>& session) {
    const InferenceJob& job = session->job;
    // No progress clock ends the engine's own jobs, so a stalled one would pause others forever.
    if (job.request_id == kStallProbeRequestId || job.request_id == kSystemPromptRequestId) return;
    if (!job.is_background) load.add_foreground_scopes(session->scope_hash);
  };
  std::ranges::for_each(admitted_, add_scope);
  std::ranges::for_each(waiting_, add_scope);
  load.set_has_waiting_job(!waiting_.empty());
  load.set_paused_session_count(paused_.size());
  for (const auto& session : paused_) {
    load.set_session_count(load.session_count() + 1);
    load.set_reserved_block_count(load.reserved_block_count() +
                                  CountReservedBlocks(session->job.GetMaxTotalTokenCount()));
  }
}

std::vector<uint32_t> SessionTable::ListForegroundScopes() const {
  proto::CoordinatorLoad load;
  AddPriorityLoad(load);
  for (uint32_t peer = 0; peer < peers_.GetCoordinatorCount(); ++peer) {
    if (const std::optional<proto::RelayedLoad> peer_load = peers_.FindLiveLoad(peer))
      load.mutable_foreground_scopes()->MergeFrom(peer_load->foreground_scopes());
  }
  return {load.foreground_scopes().begin(), load.foreground_scopes().end()};
}

StationDemand SessionTable::MeasureStationDemand() const {
  const std::vector<uint32_t> scopes = ListForegroundScopes();
  StationDemand demand{
      .answer_count = GetLoad().decoding_session_count(),
      .user_count = static_cast<uint32_t>(std::set(scopes.begin(), scopes.end()).size())};
  for (uint32_t peer = 0; peer < peers_.GetCoordinatorCount(); ++peer) {
    if (!peers_.IsResponsive(peer)) continue;
    const proto::CoordinatorLoad& load = peers_.GetCoordinatorLoad(peer);
    demand.answer_count += load.decoding_session_count();
    // An owner offers no rows for slices during a pass of its own prompts.
    demand.has_prompt_pass |=
        load.offered_row_count() == 0 &&
        load.session_count() > load.decoding_session_count() + load.paused_session_count();
  }
  return demand;
}

// All owners use the same devices, so a foreground session of any of them pauses these.
void SessionTable::UpdatePauses() {
  is_background_paused_ = !ListForegroundScopes().empty();
  const auto move_sessions = [this](auto& source, auto& destination) {
    const auto first_moved =
        std::stable_partition(source.begin(), source.end(),
                              [](const auto& session) { return !session->job.is_background; });
    std::for_each(first_moved, source.end(), [&](const auto& session) {
      session->is_stopped = is_background_paused_;
      destination.push_back(session);
    });
    source.erase(first_moved, source.end());
  };
  if (is_background_paused_) {
    move_sessions(admitted_, paused_);
    move_sessions(waiting_, deferred_);
  } else {
    move_sessions(paused_, admitted_);
    move_sessions(deferred_, waiting_);
  }
}

bool SessionTable::IsBlockingPeer() const {
  bool has_waiting_peer = false;
  for (uint32_t peer = 0; peer < peers_.GetCoordinatorCount(); ++peer) {
    has_waiting_peer |=
        peers_.IsResponsive(peer) && peers_.GetCoordinatorLoad(peer).has_waiting_job();
  }
  if (!has_waiting_peer) return false;
  const proto::CoordinatorLoad load = GetLoad();
  return load.reserved_block_count() > GetOwnLimit(plan_.block_capacity, 0) ||
         load.session_count() > GetOwnLimit(plan_.session_capacity, 0);
}

bool SessionTable::EvictPausedSession() {
  if (paused_.empty() || paused_.back()->is_in_pass) return false;
  Session& session = *paused_.back();
  session.sequence->TruncateBlocks(0);
  if (session.lookup == Session::Lookup::kDone) session.lookup = Session::Lookup::kNotStarted;
  deferred_.insert(deferred_.begin(), std::move(paused_.back()));
  paused_.pop_back();
  return true;
}

void SessionTable::ShareRows(PassPlan& plan) const {
  std::vector<SessionShare> shares;
  for (const auto& session : admitted_)
    shares.push_back({session->scope_hash, session->is_in_pass && session->IsDecoding()});
  LimitUserShares(shares, ListForegroundScopes(), plan);
}

}  // namespace codedlm::coordinator
