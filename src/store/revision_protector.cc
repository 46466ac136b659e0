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
    AddWaiter(
        {position->revision, loop_.GetTime(), /*needs_witnesses=*/true, [](const Status&) {}});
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
  const bool are_all_voting = std::ranges::all_of(
      exchange_.GetVoterStates(),
      [](const auto* state) { return state != nullptr && state->voting_member_id() != 0; });
  if (are_all_voting) return;
  next_visible_protection_time_ =
      std::max(next_visible_protection_time_,
               time - kVisibleProtectionBurstCount * kVisibleProtectionInterval) +
      kVisibleProtectionInterval;
  is_protecting_visible_revision_ = true;
  ProtectRevision(visible_revision_,
                  [this](const Status&) { is_protecting_visible_revision_ = false; });
}

void RevisionProtector::ReleaseWaiters() {
  const VoterStates voters = exchange_.GetVoterStates();
  if (const uint32_t epoch = FindEpoch(voters); epoch > epoch_) {
    epoch_ = epoch;
    visible_revision_ = 0;
    // The new epoch may give the same revisions to other writes.
    for (const Waiter& waiter : std::exchange(waiters_, {})) {
      loop_.PostTask(guard_.WrapCallback([on_done = waiter.on_done, epoch] {
        on_done(MakeError(StatusCode::kUnavailable,
                          "the write was not confirmed before the store's epoch {}", epoch));
      }));
    }
  }
  std::vector<Marker> markers;
  bool is_voter_missing = false;
  for (const proto::MemberState* state : voters) {
    // A forked voter's marker counts the revisions of another history.
    markers.push_back(state == nullptr || state->is_forked() ? 0 : state->marker());
    is_voter_missing |= state == nullptr || !state->is_running();
  }
  std::sort(markers.begin(), markers.end());
  const Marker majority_marker = markers[markers.size() / 2];

  Marker urgent_marker = 0;
  std::vector<std::pair<Waiter, Status>> finished;
  for (auto waiter = waiters_.begin(); waiter != waiters_.end();) {
    const Duration age = loop_.GetTime() - waiter->start_time;
    const Marker marker = MakeMarker(epoch_, waiter->revision);
    const bool has_majority = majority_marker >= marker;
    if (witnesses_.GetConfirmedMarker() >= marker ||
        (markers.front() >= marker && !waiter->needs_witnesses)) {
      released_marker_ = std::max(released_marker_, marker);
      finished.emplace_back(std::move(*waiter), Status());
    } else if (age >= kTimeout) {
      finished.emplace_back(
          std::move(*waiter),
          MakeError(StatusCode::kUnavailable, "the write is not confirmed by {}",
                    has_majority ? "all voting coordinators, nor by enough devices"
                                 : "a majority of the coordinators"));
    } else {
      if (has_majority && (is_voter_missing || age >= kWitnessDelay)) {
        urgent_marker = std::max(urgent_marker, marker);
      }
      ++waiter;
      continue;
    }
    waiter = waiters_.erase(waiter);
  }
  WriteWitnesses(urgent_marker);
  for (const auto& [waiter, status] : finished) waiter.on_done(status);
}

void RevisionProtector::WriteWitnesses(Marker urgent_marker) {
  if (!MayWriteWitnesses(exchange_.GetVoterStates())) return;
  const bool is_due = loop_.GetTime() - witness_write_time_ >= kWitnessWriteInterval;
  const Marker marker = std::max(urgent_marker, is_due ? released_marker_ : 0);
  if (marker <= witnesses_.GetWrittenMarker()) return;
  witness_write_time_ = loop_.GetTime();
  witnesses_.WriteMarker(marker);
}

}  // namespace codedlm::store
