#pragma once

#include <deque>
#include <functional>
#include <list>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/event_loop.h"
#include "coordinator/control/state/content_checksum.h"
#include "coordinator/control/state/station_state.h"
#include "store/key_value_store.h"

namespace codedlm::coordinator {

// Keeps a StationState up to date: it loads the store, follows a watch, and loads again when the
// watch cannot continue. Periodic linearizable reads tell whether the mirror is current.
class Mirror {
 public:
  // `is_reload` means that the whole state was replaced, and may have moved backwards.
  using ChangeListener = std::function<void(const ChangeSummary& summary, bool is_reload)>;
  using StatusCallback = std::function<void(Status)>;

  // A wait fails with kUnavailable after `timeout`.
  Mirror(EventLoop& loop, store::KeyValueStore& store, Duration timeout, DamageCounter& damage,
         ChangeListener on_changed);

  // While not loaded, the state is empty or out of date.
  bool IsLoaded() const { return is_loaded_; }
  const StationState& GetState() const { return content_.state; }
  const ContentChecksum& GetChecksum() const { return content_.checksum; }
  store::Revision GetRevision() const { return content_.revision; }
  // The highest leader term that a read has returned.
  uint64_t GetTerm() const { return term_; }
  // Brings the next periodic read forward, for a caller that suspects a change of leader.
  void RefreshTerm();

  // Returns kUnavailable unless the mirror was confirmed to be current within `max_age`.
  Status CheckFreshness(Duration max_age) const;
  // Returns kUnavailable if the store has been unreachable for so long that a wait is pointless.
  Status CheckRecentAccess() const;
  // Returns for how long the mirror has waited for a read, or for the revision that it returned,
  // less an allowance for the latter.
  // It is zero until the first confirmation, because a coordinator that starts is not lagging.
  Duration GetConfirmationDelay() const;
  // While the mirror is cut off, both checks above and the waits for a read fail at once.
  void SetCutOff(bool is_cut_off) { is_cut_off_ = is_cut_off; }
  bool IsCutOff() const { return is_cut_off_; }

  // `on_done` never runs from inside these calls.
  void WaitForRevision(store::Revision revision, StatusCallback on_done);
  // Waits for everything that was committed before the call.
  void WaitUntilCurrent(StatusCallback on_done);

  // Returns whether the mirror is loaded and the memory of the request is intact. Damage starts a
  // reload. Call it before a record leaves the log.
  bool VerifyRequest(const RequestEntry& entry);
  // Reloads the state, in which the caller has found memory damage.
  void ReloadAfterDamage();
  // Has the store copy this replica again, and then reloads.
  void RepairDivergence(const Status& cause);

 private:
  struct Content {
    Status ApplyChange(const store::KeyChange& change, TimePoint time, ChangeSummary& summary);

    StationState state;
    ContentChecksum checksum;
    store::Revision revision = 0;
  };
  // A slow read is repeated once beside the first, because a long load can lose its watch.
  struct PageRead {
    std::string first_key;
    store::Revision min_revision = 0;  // Of its page, because reads are linearizable.
    TimePoint retry_time;
    CallbackGuard guard;  // Drops the later reply.
  };
  // A part of the keys, whose pages are read one after another. It has whole requests.
  struct KeyRange {
    bool EndsBefore(const std::string& key) const { return end_key && *end_key <= key; }

    std::optional<std::string> end_key;
    // Starts the next read; nullopt during one, and after the last.
    std::optional<std::string> unread_key;
    std::unique_ptr<PageRead> read;
    std::string next_key;      // Load::content has the range's keys below it,
    bool is_complete = false;  // or all of them.
  };
  struct LoadedPage : store::RangePage {
    size_t range_index = 0;
  };
  // Each page is read at the latest revision, so that a compaction does not restart a long load.
  // The watch runs from the first page on, and brings the earlier pages to that revision.
  struct Load {
    Content content;
    ChangeSummary summary;
    std::vector<KeyRange> ranges;  // In key order.
    // By revision. These wait for the watch and for all pending reads to reach their revisions.
    std::deque<LoadedPage> pages;
    std::optional<store::Revision> page_revision;  // The highest that a page has had.
    std::vector<store::KeyChange> changes;         // Those after content.revision.
  };
  struct PositionRead {
    uint64_t number = 0;
    TimePoint start_time;
    store::Revision min_revision = 0;  // Of its result, unless the store has gone back.
  };
  struct Waiter {
    std::optional<store::Revision> revision;  // Until a read supplies it, nullopt.
    uint64_t first_read_number = 0;           // Earlier reads began before the wait.
    TimePoint deadline;
    StatusCallback on_done;
  };

  void RunTick();
  void StartRead();
  void HandleReadResult(const PositionRead& read, const Result<store::StorePosition>& result);
  void RecordConfirmation(const PositionRead& read, TimePoint result_time);
  void ReleaseWaiters();
  bool IsConfirmedWithin(Duration max_age) const;
  Status MakeUnavailableError() const;

  void StartLoad();
  void LoadPage();
  void RepeatSlowPageReads();
  void StartPageRead(size_t range_index);
  // Applies the pages that the watch has reached, and then loads the next or finishes.
  Status ContinueLoad();
  Status ApplyPage(const LoadedPage& page);
  Status FinishLoad();
  void StartWatch(store::Revision first_revision);
  Status ApplyChanges(const std::vector<store::KeyChange>& changes);
  void RecordChecksum();
  void HandleFeedError(const Status& error);
  void StopFeed();

  EventLoop& loop_;
  store::KeyValueStore& store_;
  Duration timeout_;
  DamageCounter& damage_;
  ChangeListener on_changed_;

  Content content_;
  std::optional<Load> load_;  // While a load is in progress.
  bool is_loaded_ = false;
  // The watch cannot continue from content_.revision. The content stays usable during the load.
  bool is_compacted_ = false;
  Status content_error_;  // Why the last load could not be decoded.
  // Exists while a load or a watch is in progress.
  std::optional<CallbackGuard> feed_guard_;
  TimePoint feed_restart_time_;
  TimePoint feed_progress_time_;  // When the watch last delivered, or was known not to lag.

  uint64_t read_count_ = 0;
  bool is_reading_ = false;
  TimePoint read_start_time_;
  store::Revision read_revision_ = 0;
  uint64_t term_ = 0;
  std::optional<TimePoint> confirmed_time_;
  std::optional<TimePoint> unconfirmed_since_;  // Set while any read is not confirmed.
  std::optional<TimePoint> unanswered_since_;   // Set while any read has no result.
  bool is_cut_off_ = false;
  std::list<Waiter> waiters_;

  CallbackGuard guard_;
  PeriodicTimer timer_;
};

}  // namespace codedlm::coordinator
