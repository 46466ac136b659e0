#include "store/revision_protector.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "store/start_policy.h"

namespace codedlm::store {
namespace {

// How long the slowest voter may take before the devices' disks are used instead.
constexpr Duration kWitnessDelay = std::chrono::milliseconds(50);
// Limits the devices' disk writes for revisions that every voter already has.
constexpr Duration kWitnessWriteInterval = std::chrono::seconds(1);
constexpr Duration kTimeout = std::chrono::seconds(10);
// Writes that nobody waits for, such as tokens, are protected this often.
constexpr Duration kBackgroundInterval = std::chrono::seconds(30);
constexpr Duration kBackgroundRetryDelay = std::chrono::milliseconds(500);
// The same while a voter is missing, as a mean. Each time, two voters and all devices write a file.
constexpr Duration kVisibleProtectionInterval = std::chrono::seconds(1);
constexpr int kVisibleProtectionBurstCount = 30;

}  // namespace

RevisionProtector::RevisionProtector(EventLoop& loop, MemberExchange& exchange,
                                     WitnessClient& witnesses, PositionReader read_position,
                                     EventLoop::Task on_marker_requested)
    : loop_(loop),
      exchange_(exchange),
      witnesses_(witnesses),
      read_position_(std::move(read_position)),
      on_marker_requested_(std::move(on_marker_requested)),
      timer_(loop, kWitnessDelay, [this] {
        ProtectVisibleRevision();
        ReleaseWaiters();
      }) {
  loop_.PostTask(guard_.WrapCallback([this] { ProtectCurrentRevision(); }));
}

void RevisionProtector::ProtectRevision(Revision revision, std::function<void(Status)> on_done) {
  AddWaiter({.revision = revision, .start_time = loop_.GetTime(), .on_done = std::move(on_done)});
}

void RevisionProtector::AddWaiter(Waiter waiter) {
  const bool raises_request = MakeMarker(epoch_, waiter.revision) > GetRequestedMarker();
  waiter.incarnation_ids = exchange_.GetIncarnationIds();
  waiters_.push_back(std::move(waiter));
  if (raises_request) on_marker_requested_();
  loop_.PostTask(guard_.WrapCallback([this] { ReleaseWaiters(); }));
}

Marker RevisionProtector::GetRequestedMarker() const {
  Revision revision = 0;
  for (const Waiter& waiter : waiters_) revision = std::max(revision, waiter.revision);
  return revision == 0 ? 0 : MakeMarker(epoch_, revision);
}

void RevisionProtector::ProtectCurrentRevision() {
  const Marker written_marker = witnesses_.GetWrittenMarker();
  read_position_(guard_.WrapCallback([this, written_marker](const Result<StorePosition>& position) {
    loop_.ScheduleTask(position.IsOk() ? kBackgroundInterval : kBackgroundRetryDelay,
                       guard_.WrapCallback([this] { ProtectCurrentRevision(); }));
    if (!position.IsOk()) return;
    const Marker marker = MakeMarker(epoch_, position->revision);
    if (marker < written_marker) {
      witnesses_.ResetMarker();
      released_marker_ = 0;
    }
    if (marker == written_marker) witnesses_.RefreshRecord();
    AddWaiter({.revision = position->revision,
               .start_time = loop_.GetTime(),
               .needs_witnesses = true,
               .on_done = [](const Status&) {}});
  }));
}

void RevisionProtector::RecordVisibleRevision(Revision revision) {
  visible_revision_ = revision;
  ProtectVisibleRevision();
}

void RevisionProtector::ProtectVisibleRevision() {
  const TimePoint time = loop_.GetTime();
  if (!exchange_.GetOwnState().is_leader() || is_protecting_visible_revision_ ||
      visible_revision_ == 0 || MakeMarker(epoch_, visible_revision_) <= released_marker_ ||
      time < next_visible_protection_time_) {
    return;
  }
  const VoterStates voters = exchange_.GetVoterStates();
  if (CountVoters(voters, &proto::MemberState::voting_member_id) == voters.size()) return;
  next_visible_protection_time_ =
      std::max(next_visible_protection_time_,
               time - kVisibleProtectionBurstCount * kVisibleProtectionInterval) +
      kVisibleProtectionInterval;
  is_protecting_visible_revision_ = true;
  ProtectRevision(visible_revision_,
                  [this](const Status&) { is_protecting_visible_revision_ = false; });
}

void RevisionProtector::FailWaiters(const Status& status) {
  for (const Waiter& waiter : std::exchange(waiters_, {}))
    loop_.PostTask(guard_.WrapCallback([on_done = waiter.on_done, status] { on_done(status); }));
}

// A history without the write needs a voter that had it, and has since returned on older data.
VoterStates RevisionProtector::FindHolders(const VoterStates& voters, const Waiter& waiter) const {
  const auto has_revision = [&](const proto::MemberState* state) {
    return state != nullptr && !state->is_forked() &&
           state->marker() >= MakeMarker(epoch_, waiter.revision);
  };
  for (const proto::MemberState* reference : voters) {
    if (!has_revision(reference)) continue;
    VoterStates holders;
    size_t unchanged_count = 0;
    bool has_own_data = false;  // The write was read from that data.
    for (uint32_t id = 0; id < voters.size(); ++id) {
      if (!has_revision(voters[id]) || !HaveSameHistory(*reference, *voters[id])) continue;
      holders.push_back(voters[id]);
      if (id >= waiter.incarnation_ids.size() ||
          waiter.incarnation_ids[id] != voters[id]->incarnation_id())
        continue;
      ++unchanged_count;
      has_own_data |= voters[id] == &exchange_.GetOwnState();
    }
    if ((has_own_data ? holders.size() : unchanged_count) > voters.size() / 2) return holders;
  }
  return {};
}

bool RevisionProtector::IsHistoryProvable(const VoterStates& voters, const Waiter& waiter) const {
  const std::vector<uint64_t> incarnation_ids = exchange_.GetIncarnationIds();
  size_t unchanged_count = 0;
  for (uint32_t id = 0; id < voters.size(); ++id) {
    if (incarnation_ids[id] != waiter.incarnation_ids[id]) continue;
    if (voters[id] == &exchange_.GetOwnState()) return true;
    ++unchanged_count;
  }
  return unchanged_count > voters.size() / 2;
}

void RevisionProtector::ReleaseWaiters() {
  exchange_.UpdateConfirmedMarkers(witnesses_.GetConfirmedMarker());
  const VoterStates voters = exchange_.GetVoterStates();
  if (const uint32_t epoch = FindEpoch(voters); epoch > epoch_) {
    epoch_ = epoch;
    visible_revision_ = 0;
    recorded_waiter_ = {};
    // The new epoch may give the same revisions to other writes.
    FailWaiters(MakeError(StatusCode::kUnavailable,
                          "the write was not confirmed before the store's epoch {}", epoch));
  }
  const bool is_forked = exchange_.GetOwnState().is_forked();
  if (is_forked)
    FailWaiters({StatusCode::kUnavailable, "this coordinator's log contradicts another voter's"});
  if (!std::exchange(is_forked_, is_forked) && is_forked) {
    witnesses_.ResetMarker();
    released_marker_ = 0;
  }
  const bool is_voter_missing =
      CountVoters(voters, &proto::MemberState::is_running) < voters.size();

  Marker urgent_marker = 0;
  VoterStates urgent_holders;
  Waiter urgent_waiter;
  std::vector<std::pair<Waiter, Status>> finished;
  for (auto waiter = waiters_.begin(); waiter != waiters_.end();) {
    const Duration age = loop_.GetTime() - waiter->start_time;
    const Marker marker = MakeMarker(epoch_, waiter->revision);
    const VoterStates holders = FindHolders(voters, *waiter);
    const bool has_majority = !holders.empty();
    if (holders.size() == voters.size() && marker >= witnesses_.GetWrittenMarker())
      witnesses_.ClearTermStart();
    // A voter that restarted before the devices had the record may not have read it. Only a state
    // that was sent after their confirmation rules that out, because states can arrive late.
    const size_t current_count = std::ranges::count_if(
        holders, [&](const auto* state) { return exchange_.FollowsConfirmation(*state, marker); });
    if ((current_count > voters.size() / 2 && witnesses_.GetConfirmedMarker() >= marker) ||
        (holders.size() == voters.size() && !waiter->needs_witnesses)) {
      released_marker_ = std::max(released_marker_, marker);
      finished.emplace_back(std::move(*waiter), Status());
    } else if (!IsHistoryProvable(voters, *waiter)) {
      finished.emplace_back(std::move(*waiter),
                            Status(StatusCode::kUnavailable,
                                   "the store has restarted before the write was confirmed"));
    } else if (age >= kTimeout) {
      finished.emplace_back(
          std::move(*waiter),
          MakeError(StatusCode::kUnavailable, "the write is not confirmed by {}",
                    has_majority ? "all voting coordinators, nor by enough devices"
                                 : "a majority of the coordinators"));
    } else {
      if (has_majority && (is_voter_missing || age >= kWitnessDelay) && marker > urgent_marker) {
        urgent_marker = marker;
        urgent_holders = holders;
        urgent_waiter = {.revision = waiter->revision, .incarnation_ids = waiter->incarnation_ids};
      }
      ++waiter;
      continue;
    }
    waiter = waiters_.erase(waiter);
  }
  const std::optional<proto::TermStart> term_start = FindRecordedTermStart(voters, urgent_holders);
  if (term_start && urgent_marker > witnesses_.GetWrittenMarker() &&
      !CheckTermBound(urgent_marker, *term_start)) {
    urgent_marker = 0;
  }
  if (urgent_marker > 0 && urgent_marker >= witnesses_.GetWrittenMarker())
    recorded_waiter_ = std::move(urgent_waiter);
  WriteWitnesses(urgent_marker, term_start);
  // The other voters may continue without that revision, and its record would then show a loss.
  const Marker recorded_marker = MakeMarker(epoch_, recorded_waiter_.revision);
  witnesses_.SetWritePaused(recorded_marker == witnesses_.GetWrittenMarker() &&
                            recorded_marker >
                                std::max(released_marker_, witnesses_.GetConfirmedMarker()) &&
                            FindHolders(voters, recorded_waiter_).empty());
  for (const auto& [waiter, status] : finished) waiter.on_done(status);
}

// A voter that missed the term counts as forked if its marker is above the record. The record must
// therefore include all revisions of earlier terms, as a read after the term's start does.
bool RevisionProtector::CheckTermBound(Marker marker, const proto::TermStart& term_start) {
  const std::string encoded_start = term_start.SerializeAsString();
  if (encoded_start == term_bound_.encoded_start) {
    if (marker >= term_bound_.marker) return true;
    if (GetRequestedMarker() >= term_bound_.marker) return false;
  }
  if (std::exchange(is_reading_term_bound_, true)) return false;
  read_position_(guard_.WrapCallback(
      [this, encoded_start, epoch = epoch_](const Result<StorePosition>& position) {
        is_reading_term_bound_ = false;
        if (!position.IsOk() || epoch != epoch_) return;
        term_bound_ = {encoded_start, MakeMarker(epoch, position->revision)};
        // The earlier waiters have already waited for kWitnessDelay.
        AddWaiter({.revision = position->revision,
                   .start_time = loop_.GetTime() - kWitnessDelay,
                   .on_done = [](const Status&) {}});
      }));
  return false;
}

void RevisionProtector::WriteWitnesses(Marker urgent_marker,
                                       const std::optional<proto::TermStart>& term_start) {
  if (!MayWriteWitnesses(exchange_.GetVoterStates())) return;
  const bool is_due = loop_.GetTime() - witness_write_time_ >= kWitnessWriteInterval;
  const Marker marker = std::max(urgent_marker, is_due ? released_marker_ : 0);
  if (marker <= witnesses_.GetWrittenMarker()) return;
  witness_write_time_ = loop_.GetTime();
  witnesses_.WriteMarker(marker, marker == urgent_marker ? term_start : std::nullopt);
}

}  // namespace codedlm::store
