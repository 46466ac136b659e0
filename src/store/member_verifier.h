#pragma once

#include <optional>
#include <string>

#include "store/content_check.h"
#include "store/marker_file.h"
#include "store/member_context.h"
#include "store/member_trust.h"
#include "store/revision_check.h"

namespace codedlm::store {

// Verifies the data of one etcd process, and only then advances its marker. It keeps is_unverified
// in the own state, and reports damage there or a loss to `trust`.
class MemberVerifier : private MemberContext {
 public:
  // `on_marker_changed` runs after a write. `log` is the scan from before the start, and is kept up
  // to date.
  MemberVerifier(const MemberContext& context, MemberTrust& trust, MarkerFile& marker_file,
                 LogSummary& log, EventLoop::Task on_marker_changed);

  // Call periodically.
  void VerifyMember();
  // Starts another ContentCheck. A verified member keeps serving unless it fails.
  void CheckContent();
  // Raises the marker if any coordinator requests a higher one.
  void UpdateMarker();

  // Whether only the first ContentCheck is still missing.
  bool IsCheckingContent() const { return revision_check_.IsVerified() && !is_content_verified_; }
  // Whether the latest read has failed, or the latest write for a marker that is still outdated.
  bool AreCallsFailing() const { return revision_check_.IsReadFailing() || is_write_failing_; }
  const std::string& GetDispute() const {
    return content_check_ && revision_check_.GetDispute().empty() ? content_check_->GetDispute()
                                                                  : revision_check_.GetDispute();
  }

 private:
  bool IsVerified() const { return revision_check_.IsVerified() && is_content_verified_; }
  bool IsFileOutdated(const VoterStates& voters) const;
  Marker LimitMarkerByChecksum(Marker marker) const;
  void PublishVerification();
  void ScanLogTail(EventLoop::Task on_done);
  void HandleLoss(Marker kept_marker);
  // `term` is the member's from before the write that has just been applied.
  void WriteMarker(Marker marker, uint64_t term);

  MemberTrust& trust_;
  MarkerFile& marker_file_;
  LogSummary& log_;
  TimePoint next_scan_time_;
  EventLoop::Task on_marker_changed_;
  RevisionCheck revision_check_;
  std::optional<ContentCheck> content_check_;
  bool is_content_verified_ = false;

  bool has_seen_later_epoch_ = false;  // Some voter's marker has had an epoch above 0.
  bool is_updating_marker_ = false;
  bool is_write_failing_ = false;
  Marker attempted_marker_ = 0;  // The request that the last update served.
  TimePoint marker_retry_time_;
  std::optional<uint64_t> retry_term_;  // The member's term, if the last attempt assumed another.
  CallbackGuard guard_;
};

}  // namespace codedlm::store
