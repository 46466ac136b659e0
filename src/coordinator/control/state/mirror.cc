#include "coordinator/control/state/mirror.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <iterator>
#include <utility>

namespace codedlm::coordinator {
namespace {

using std::chrono::milliseconds;

constexpr Duration kTickInterval = milliseconds(50);
constexpr Duration kReadInterval = milliseconds(500);
// While requests are active, because a lag of the replica counts from its first unanswered read.
constexpr Duration kActiveReadInterval = milliseconds(150);
// A read that takes longer may have been sent to a dead leader, so another one starts beside it.
constexpr Duration kReadRetryDelay = milliseconds(500);
// A watch that delivers nothing for this long, although the store is ahead, is started again.
constexpr Duration kWatchStallTimeout = milliseconds(3000);
// A member that answers reads has the leader and its disk, so its late watch is likely to catch up.
constexpr Duration kWatchDelayAllowance = milliseconds(1300);
constexpr Duration kContentErrorRetryDelay = milliseconds(2000);
// A load that waited for the watch after each page would last long enough to lose that watch.
constexpr size_t kMaxWaitingPageCount = 16;
// The first digits of the request ids at which a concurrent load divides the keys.
constexpr std::string_view kRangeBoundaries = "48c";

}  // namespace

Mirror::Mirror(EventLoop& loop, store::KeyValueStore& store, Duration timeout,
               DamageCounter& damage, ChangeListener on_changed)
    : loop_(loop),
      store_(store),
      timeout_(timeout),
      damage_(damage),
      on_changed_(std::move(on_changed)),
      timer_(loop, kTickInterval, [this] { RunTick(); }) {}

bool Mirror::IsConfirmedWithin(Duration max_age) const {
  return confirmed_time_ && loop_.GetTime() - *confirmed_time_ <= max_age;
}

Status Mirror::CheckFreshness(Duration max_age) const {
  const bool is_fresh = is_loaded_ && !is_cut_off_ && IsConfirmedWithin(max_age);
  return is_fresh ? Status() : MakeUnavailableError();
}

Status Mirror::CheckRecentAccess() const {
  return !is_cut_off_ && IsConfirmedWithin(timeout_) ? Status() : MakeUnavailableError();
}

Duration Mirror::GetConfirmationDelay() const {
  if (!confirmed_time_ || !unconfirmed_since_) return {};
  const TimePoint time = loop_.GetTime();
  const TimePoint read_time = std::max(*unconfirmed_since_, unanswered_since_.value_or(time));
  return time - std::min(read_time, *unconfirmed_since_ + kWatchDelayAllowance);
}

Status Mirror::MakeUnavailableError() const {
  std::string reason = store_.GetWaitReason();
  if (reason.empty()) reason = content_error_.GetMessage();
  if (reason.empty() && load_ && load_->page_revision && !is_cut_off_)
    reason = "this coordinator is loading its content";
  if (reason.empty()) reason = "a majority of the coordinators does not answer";
  return MakeError(StatusCode::kUnavailable, "the store is unavailable: {}", reason);
}

void Mirror::WaitForRevision(store::Revision revision, StatusCallback on_done) {
  waiters_.push_back({revision, 0, loop_.GetTime() + timeout_, std::move(on_done)});
  loop_.PostTask(guard_.WrapCallback([this] { ReleaseWaiters(); }));
}

void Mirror::WaitUntilCurrent(StatusCallback on_done) {
  waiters_.push_back(
      {std::nullopt, read_count_ + 1, loop_.GetTime() + timeout_, std::move(on_done)});
  if (!is_reading_) StartRead();
}

void Mirror::RefreshTerm() {
  if (!is_reading_) read_start_time_ = {};
}

void Mirror::RunTick() {
  const TimePoint time = loop_.GetTime();
  const bool awaits_watch =
      load_ ? !load_->pages.empty() : is_loaded_ && read_revision_ > content_.revision;
  if (!awaits_watch) feed_progress_time_ = time;
  if (time - feed_progress_time_ > kWatchStallTimeout) StopFeed();
  if (!feed_guard_ && time >= feed_restart_time_) {
    feed_guard_.emplace();
    (!is_loaded_ || is_compacted_) ? StartLoad() : StartWatch(content_.revision + 1);
  }
  if (load_) RepeatSlowPageReads();
  const Duration interval =
      content_.state.GetActiveRequests().empty() ? kReadInterval : kActiveReadInterval;
  if (time - read_start_time_ >= (is_reading_ ? kReadRetryDelay : interval)) StartRead();
  ReleaseWaiters();
}

void Mirror::StartRead() {
  is_reading_ = true;
  read_start_time_ = loop_.GetTime();
  if (!unconfirmed_since_) unconfirmed_since_ = read_start_time_;
  if (!unanswered_since_) unanswered_since_ = read_start_time_;
  const PositionRead read{++read_count_, read_start_time_, is_loaded_ ? content_.revision : 0};
  store_.ReadPosition(guard_.WrapCallback(
      [this, read](Result<store::StorePosition> result) { HandleReadResult(read, result); }));
}

void Mirror::HandleReadResult(const PositionRead& read,
                              const Result<store::StorePosition>& result) {
  if (read.number == read_count_) is_reading_ = false;
  if (!result.IsOk()) {
    return RefreshTerm();
  }
  if (result->revision < read.min_revision && is_loaded_) {
    spdlog::error("the store went back from revision {} to {}", read.min_revision,
                  result->revision);
    is_loaded_ = false;
    StopFeed();
  }
  if (read.number == read_count_) unanswered_since_.reset();
  if (unanswered_since_) unanswered_since_ = std::max(*unanswered_since_, read.start_time);
  term_ = result->term;
  read_revision_ = result->revision;
  bool needs_read = false;
  for (Waiter& waiter : waiters_) {
    if (!waiter.revision && waiter.first_read_number <= read.number)
      waiter.revision = read_revision_;
    needs_read |= !waiter.revision;
  }
  const TimePoint time = loop_.GetTime();
  waiters_.push_front(
      {read_revision_, 0, time + timeout_, [this, read, time](const Status& status) {
         if (status.IsOk()) RecordConfirmation(read, time);
       }});
  if (needs_read && !is_reading_) StartRead();
  ReleaseWaiters();
}

void Mirror::RecordConfirmation(const PositionRead& read, TimePoint result_time) {
  confirmed_time_ = std::max(confirmed_time_, {result_time});
  if (read.number == read_count_) unconfirmed_since_.reset();
  // Every read that remains unconfirmed has started after `read`.
  if (unconfirmed_since_) unconfirmed_since_ = std::max(*unconfirmed_since_, read.start_time);
}

void Mirror::ReleaseWaiters() {
  const TimePoint time = loop_.GetTime();
  // Callbacks may append waiters; nothing else changes the list meanwhile.
  for (auto waiter = waiters_.begin(); waiter != waiters_.end();) {
    const bool is_reached =
        is_loaded_ && waiter->revision && *waiter->revision <= content_.revision;
    if (!is_reached && time < waiter->deadline && (waiter->revision || !is_cut_off_)) {
      ++waiter;
      continue;
    }
    waiter->on_done(is_reached ? Status() : MakeUnavailableError());
    waiter = waiters_.erase(waiter);
  }
}

Status Mirror::Content::ApplyChange(const store::KeyChange& change, TimePoint time,
                                    ChangeSummary& summary) {
  CODEDLM_RETURN_IF_ERROR(state.ApplyChange(change, time, summary));
  checksum.ApplyChange(change);
  return {};
}

void Mirror::StartLoad() {
  load_.emplace(Load());
  std::string first_key;
  // After a watch was lost, ranges are read concurrently, so that the next must last less long.
  for (const char digit : is_compacted_ ? kRangeBoundaries : std::string_view()) {
    std::string end_key = MakeRequestPrefix({&digit, 1});
    load_->ranges.push_back({.end_key = end_key, .unread_key = first_key});
    first_key = std::move(end_key);
  }
  load_->ranges.push_back({.unread_key = first_key});
  LoadPage();
}

void Mirror::LoadPage() {
  // The first page starts the watch.
  const size_t range_count = load_->page_revision ? load_->ranges.size() : 1;
  for (size_t index = 0; index < range_count; ++index) {
    KeyRange& range = load_->ranges[index];
    if (!range.unread_key || load_->pages.size() >= kMaxWaitingPageCount) continue;
    range.read = std::make_unique<PageRead>();
    range.read->first_key = *std::exchange(range.unread_key, std::nullopt);
    range.read->min_revision = load_->page_revision.value_or(0);
    range.read->retry_time = loop_.GetTime() + kReadRetryDelay;
    StartPageRead(index);
  }
}

void Mirror::RepeatSlowPageReads() {
  for (size_t index = 0; index < load_->ranges.size(); ++index) {
    PageRead* read = load_->ranges[index].read.get();
    if (read == nullptr || loop_.GetTime() < read->retry_time) continue;
    read->retry_time = TimePoint::max();
    StartPageRead(index);
  }
}

void Mirror::StartPageRead(size_t range_index) {
  auto on_page = [this, range_index](Result<store::RangePage> page) {
    if (!page.IsOk()) return HandleFeedError(page.GetStatus());
    KeyRange& range = load_->ranges[range_index];
    range.read.reset();
    // The read is linearizable, so a reload whose pages arrive has access to the store.
    if (unconfirmed_since_ && !is_cut_off_) unconfirmed_since_ = loop_.GetTime();
    if (!load_->page_revision) {
      load_->content.revision = page->revision;
      StartWatch(page->revision + 1);
    }
    load_->page_revision = std::max(load_->page_revision.value_or(0), page->revision);
    const auto is_beyond = [&](const store::KeyChange& entry) {
      return range.EndsBefore(entry.key);
    };
    if (std::erase_if(page->entries, is_beyond) > 0) page->has_more = false;
    if (page->has_more) range.unread_key = page->entries.back().key + '\0';
    const auto position =
        std::ranges::upper_bound(load_->pages, page->revision, {}, &LoadedPage::revision);
    load_->pages.insert(position, {*std::move(page), range_index});
    const Status status = ContinueLoad();
    status.IsOk() ? ReleaseWaiters() : HandleFeedError(status);
  };
  PageRead& read = *load_->ranges[range_index].read;
  store_.ReadRange(read.first_key, /*revision=*/0, read.guard.WrapCallback(on_page));
}

Status Mirror::ContinueLoad() {
  Load& load = *load_;
  const store::Revision watched_revision =
      load.changes.empty() ? load.content.revision : load.changes.back().revision;
  store::Revision max_revision = watched_revision;
  for (const KeyRange& range : load.ranges) {
    if (range.read) max_revision = std::min(max_revision, range.read->min_revision);
  }
  for (; !load.pages.empty() && load.pages.front().revision <= max_revision;
       load.pages.pop_front()) {
    CODEDLM_RETURN_IF_ERROR(ApplyPage(load.pages.front()));
    feed_progress_time_ = loop_.GetTime();
    if (std::ranges::all_of(load.ranges, &KeyRange::is_complete)) return FinishLoad();
  }
  LoadPage();
  return {};
}

Status Mirror::ApplyPage(const LoadedPage& page) {
  Load& load = *load_;
  store::Revision& revision = load.content.revision;
  auto change = load.changes.begin();
  for (; change != load.changes.end() && change->revision <= page.revision; ++change) {
    if (change->revision > revision + 1) break;
    revision = change->revision;
    const KeyRange& range = *std::ranges::find_if(
        load.ranges, [&](const KeyRange& other) { return !other.EndsBefore(change->key); });
    if (!range.is_complete && change->key >= range.next_key) continue;
    CODEDLM_RETURN_IF_ERROR(load.content.ApplyChange(*change, loop_.GetTime(), load.summary));
  }
  load.changes.erase(load.changes.begin(), change);
  if (revision != page.revision) {
    return MakeError(StatusCode::kNotFound, "the watch does not lead from revision {} to {}",
                     revision, page.revision);
  }
  for (const store::KeyChange& entry : page.entries) {
    CODEDLM_RETURN_IF_ERROR(load.content.ApplyChange(entry, loop_.GetTime(), load.summary));
  }
  KeyRange& range = load.ranges[page.range_index];
  range.is_complete = !page.has_more;
  if (page.has_more) range.next_key = page.entries.back().key + '\0';
  return {};
}

Status Mirror::FinishLoad() {
  Load load = *std::exchange(load_, std::nullopt);
  load.content.checksum.RecordRevision(load.content.revision);
  CODEDLM_RETURN_IF_ERROR(load.content.state.IndexRequests(load.summary));
  content_ = std::move(load.content);
  is_loaded_ = true;
  is_compacted_ = false;
  content_error_ = {};
  RefreshTerm();  // The read also confirms the mirror.
  RecordChecksum();
  on_changed_(load.summary, /*is_reload=*/true);
  return load.changes.empty() || !feed_guard_ ? Status() : ApplyChanges(load.changes);
}

void Mirror::StartWatch(store::Revision first_revision) {
  feed_progress_time_ = loop_.GetTime();
  auto on_changes = [this](Result<std::vector<store::KeyChange>> changes) {
    if (changes.GetStatus().GetCode() == StatusCode::kNotFound) {
      is_compacted_ = true;
      return StopFeed();
    }
    if (!changes.IsOk()) return HandleFeedError(changes.GetStatus());
    if (load_) std::ranges::move(*changes, std::back_inserter(load_->changes));
    const Status status = load_ ? ContinueLoad() : ApplyChanges(*changes);
    status.IsOk() ? ReleaseWaiters() : HandleFeedError(status);
  };
  store_.WatchChanges(first_revision, feed_guard_->WrapCallback(on_changes));
}

Status Mirror::ApplyChanges(const std::vector<store::KeyChange>& changes) {
  for (const store::KeyChange& change : changes) {
    const RequestEntry* entry =
        content_.state.FindRequest(ParseKey(change.key).value_or(ParsedKey()).request_id);
    if (entry != nullptr && !VerifyRequest(*entry)) return {};
  }
  ChangeSummary summary;
  for (size_t index = 0; index < changes.size(); ++index) {
    const store::KeyChange& change = changes[index];
    // Every revision changes a key, so a gap means that the watch lost events.
    if (change.revision != content_.revision + 1) {
      return MakeError(StatusCode::kNotFound, "the watch skipped from revision {} to {}",
                       content_.revision, change.revision);
    }
    CODEDLM_RETURN_IF_ERROR(content_.ApplyChange(change, loop_.GetTime(), summary));
    if (index + 1 == changes.size() || changes[index + 1].revision != change.revision) {
      content_.checksum.RecordRevision(++content_.revision);
    }
  }
  CODEDLM_RETURN_IF_ERROR(content_.state.IndexRequests(summary));
  feed_progress_time_ = loop_.GetTime();
  RecordChecksum();
  on_changed_(summary, /*is_reload=*/false);
  return {};
}

void Mirror::RecordChecksum() {
  store_.RecordChecksum(content_.revision, *content_.checksum.FindChecksum(content_.revision));
}

void Mirror::HandleFeedError(const Status& error) {
  StopFeed();
  if (error.GetCode() == StatusCode::kUnavailable) return;
  is_loaded_ = false;
  if (error.GetCode() == StatusCode::kNotFound || error.GetCode() == StatusCode::kConflict) return;
  if (error.GetCode() == StatusCode::kCorruption) return RepairDivergence(error);
  if (content_error_.IsOk()) spdlog::error("cannot read the store: {}", error.GetMessage());
  content_error_ = error;
  feed_restart_time_ = loop_.GetTime() + kContentErrorRetryDelay;
}

bool Mirror::VerifyRequest(const RequestEntry& entry) {
  if (entry.ComputeChecksum() != entry.record_checksum) ReloadAfterDamage();
  return is_loaded_;
}

void Mirror::ReloadAfterDamage() {
  if (!std::exchange(is_loaded_, false)) return;
  damage_.ReportDamage(DamageKind::kLogMirror, "the requests are read from the store again");
  StopFeed();
}

void Mirror::RepairDivergence(const Status& cause) {
  spdlog::error("this replica of the store must be copied again: {}", cause.GetMessage());
  StopFeed();
  is_loaded_ = false;
  content_error_ = cause;
  feed_restart_time_ = loop_.GetTime() + kContentErrorRetryDelay;
  store_.ReportDivergence();
}

void Mirror::StopFeed() {
  feed_guard_.reset();
  load_.reset();
}

}  // namespace codedlm::coordinator
