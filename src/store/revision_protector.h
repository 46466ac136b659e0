#pragma once

#include <functional>
#include <list>
#include <vector>

#include "base/event_loop.h"
#include "store/key_value_store.h"
#include "store/member_exchange.h"
#include "store/witness_client.h"

namespace codedlm::store {

// Implements KeyValueStore::ProtectRevision. A revision is protected when either
// - every voter's marker has it, so that any two voters include an intact copy; or
// - a majority's markers have it and the witnesses know it, so that two voters without it can tell.
// Markers come first: a witnessed revision that no honest pair can prove would block a restart.
// The witnesses also learn a revision of the first kind within a second, so that they expose a
// rollback of all voters. After a rollback, two histories can have the same revision, so a marker
// counts only if it is of the waiter's history, and only while its voter is in contact.
class RevisionProtector {
 public:
  using PositionReader = std::function<void(KeyValueStore::Callback<StorePosition>)>;

  // `on_marker_requested` runs after this coordinator's requested_marker has increased.
  RevisionProtector(EventLoop& loop, MemberExchange& exchange, WitnessClient& witnesses,
                    PositionReader read_position, EventLoop::Task on_marker_requested);

  void ProtectRevision(Revision revision, std::function<void(Status)> on_done);
  // Reports a revision that clients can see although nobody waits for its protection. While only
  // two disks receive the writes, the leader protects it without delay, within a limit on the rate.
  void RecordVisibleRevision(Revision revision);
  // Call when a marker or the witnesses' confirmed revision may have changed.
  void ReleaseWaiters();
  // The marker of the highest revision that waits; 0 if none does.
  Marker GetRequestedMarker() const;

 private:
  struct Waiter {
    Revision revision = 0;
    TimePoint start_time;
    bool needs_witnesses = false;  // Even if every voter has the revision.
    std::function<void(Status)> on_done;
    std::vector<uint64_t> incarnation_ids;  // By voter id, as known at start_time.
  };

  // No term before that of `encoded_start`, a serialized TermStart, has a revision above `marker`.
  struct TermBound {
    std::string encoded_start;
    Marker marker = 0;
  };

  void AddWaiter(Waiter waiter);
  void FailWaiters(const Status& status);
  // Returns the voters whose markers have the waiter's write, or none without a majority.
  VoterStates FindHolders(const VoterStates& voters, const Waiter& waiter) const;
  // Whether few enough voters have restarted for FindHolders ever to succeed.
  bool IsHistoryProvable(const VoterStates& voters, const Waiter& waiter) const;
  void ProtectCurrentRevision();
  void ProtectVisibleRevision();
  // Returns whether a record may pair `marker` with `term_start`. If not, it starts the protection
  // of a revision that may be paired with it, whose record also confirms `marker`.
  bool CheckTermBound(Marker marker, const proto::TermStart& term_start);
  // `term_start` is the result of FindRecordedTermStart for `urgent_marker`.
  void WriteWitnesses(Marker urgent_marker, const std::optional<proto::TermStart>& term_start);

  EventLoop& loop_;
  MemberExchange& exchange_;
  WitnessClient& witnesses_;
  PositionReader read_position_;
  EventLoop::Task on_marker_requested_;
  std::list<Waiter> waiters_;
  Waiter recorded_waiter_;  // The latest with the highest revision that needed the witnesses.
  TermBound term_bound_;
  bool is_reading_term_bound_ = false;
  uint32_t epoch_ = 0;
  bool is_forked_ = false;
  Marker released_marker_ = 0;  // The highest that was reported as protected.
  TimePoint witness_write_time_;
  Revision visible_revision_ = 0;
  bool is_protecting_visible_revision_ = false;
  TimePoint next_visible_protection_time_;
  CallbackGuard guard_;
  PeriodicTimer timer_;
};

}  // namespace codedlm::store
