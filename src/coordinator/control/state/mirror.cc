#include "coordinator/control/state/mirror.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <iterator>
#include <utility>

#include "coordinator/control/state/record_checksum.h"

namespace codedlm::coordinator {
namespace {

using std::chrono::milliseconds;

constexpr Duration kTickInterval = milliseconds(50);
constexpr Duration kReadInterval = milliseconds(500);
// A read that takes longer may have been sent to a dead leader, so another one starts beside it.
constexpr Duration kReadRetryDelay = milliseconds(500);
// A watch that delivers nothing for this long, although the store is ahead, is started again.
constexpr Duration kWatchStallTimeout = milliseconds(3000);
constexpr Duration kContentErrorRetryDelay = milliseconds(2000);
// A load that waited for the watch after each page would last long enough to lose that watch.
constexpr size_t kMaxWaitingPageCount = 16;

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

Status Mirror::MakeUnavailableError() const {
  std::string reason = store_.GetWaitReason();
  if (reason.empty()) reason = content_error_.GetMessage();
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
    if (!is_loaded_ || is_compacted_) load_ = Load();
    load_ ? LoadPage() : StartWatch(content_.revision + 1);
  }
  if (time - read_start_time_ >= (is_reading_ ? kReadRetryDelay : kReadInterval)) StartRead();
  ReleaseWaiters();
}

void Mirror::StartRead() {
  is_reading_ = true;
  read_start_time_ = loop_.GetTime();
  const uint64_t read_number = ++read_count_;
  const store::Revision minimum = is_loaded_ ? content_.revision : 0;
  store_.ReadPosition(
      guard_.WrapCallback([this, read_number, minimum](Result<store::StorePosition> result) {
        HandleReadResult(read_number, minimum, result);
      }));
}

void Mirror::HandleReadResult(uint64_t read_number, store::Revision minimum,
                              const Result<store::StorePosition>& result) {
  if (read_number == read_count_) is_reading_ = false;
  if (!result.IsOk()) {
    return RefreshTerm();
  }
  if (result->revision < minimum && is_loaded_) {
    spdlog::error("the store went back from revision {} to {}", minimum, result->revision);
    is_loaded_ = false;
    StopFeed();
  }
  term_ = result->term;
  read_revision_ = result->revision;
  bool needs_read = false;
  for (Waiter& waiter : waiters_) {
    if (!waiter.revision && waiter.first_read_number <= read_number)
      waiter.revision = read_revision_;
    needs_read |= !waiter.revision;
  }
  const TimePoint time = loop_.GetTime();
  waiters_.push_front({read_revision_, 0, time + timeout_, [this, time](const Status& status) {
                         if (status.IsOk()) confirmed_time_ = std::max(confirmed_time_, {time});
                       }});
  if (needs_read && !is_reading_) StartRead();
  ReleaseWaiters();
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

void Mirror::LoadPage() {
  if (!load_->unread_key || load_->pages.size() == kMaxWaitingPageCount) return;
  const std::string first_key = *std::exchange(load_->unread_key, std::nullopt);
  auto on_page = [this, is_first = first_key.empty()](Result<store::RangePage> page) {
    if (!page.IsOk()) return HandleFeedError(page.GetStatus());
    if (is_first) {
      load_->content.revision = page->revision;
      StartWatch(page->revision + 1);
    }
    if (page->has_more) load_->unread_key = page->entries.back().key + '\0';
    load_->pages.push_back(*std::move(page));
    const Status status = ContinueLoad();
    status.IsOk() ? ReleaseWaiters() : HandleFeedError(status);
  };
  store_.ReadRange(first_key, /*revision=*/0, feed_guard_->WrapCallback(on_page));
}

Status Mirror::ContinueLoad() {
  Load& load = *load_;
  const store::Revision watched_revision =
      load.changes.empty() ? load.content.revision : load.changes.back().revision;
  for (; !load.pages.empty() && load.pages.front().revision <= watched_revision;
       load.pages.pop_front()) {
    CODEDLM_RETURN_IF_ERROR(ApplyPage(load.pages.front()));
    feed_progress_time_ = loop_.GetTime();
    if (!load.pages.front().has_more) return FinishLoad();
  }
  LoadPage();
  return {};
}

Status Mirror::ApplyPage(const store::RangePage& page) {
  Load& load = *load_;
  store::Revision& revision = load.content.revision;
  auto change = load.changes.begin();
  for (; change != load.changes.end() && change->revision <= page.revision; ++change) {
    if (change->revision > revision + 1) break;
    revision = change->revision;
    if (change->key >= load.next_key) continue;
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
  if (page.has_more) load.next_key = page.entries.back().key + '\0';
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
  on_changed_(summary, /*is_reload=*/false);
  return {};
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
  if (is_loaded_ && ComputeRecordChecksum(*entry.record) != entry.record_checksum) {
    damage_.ReportDamage(DamageKind::kLogMirror, "the requests are read from the store again");
    StopFeed();
    is_loaded_ = false;
  }
  return is_loaded_;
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
