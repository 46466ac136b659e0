#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "store/content_check.h"
#include "store/etcd_log.h"
#include "store/marker_file.h"
#include "store/member_trust.h"
#include "store/revision_check.h"

namespace codedlm::store {

// Verifies the data of one etcd process, and only then advances its marker. It keeps is_unverified
// in the own state, and reports damage there or a loss to `trust`.
class MemberVerifier {
 public:
  // `voter_clients[id]` calls the member of voter `id` only. `on_marker_changed` runs after a
  // write. `log` is the scan from before the start, and is kept up to date.
  MemberVerifier(const EtcdOptions& options, EventLoop& loop,
                 const std::vector<std::unique_ptr<EtcdClient>>& voter_clients,
                 MemberExchange& exchange, MemberTrust& trust, MarkerFile& marker_file,
                 LogSummary& log, EventLoop::Task on_marker_changed);

  // Call periodically.
  void VerifyMember();
  // Starts another ContentCheck. A verified member keeps serving unless it fails.
  void CheckContent();
  // Raises the marker if any coordinator requests a higher one.
  void UpdateMarker();

  // Whether only the first ContentCheck is still missing.
  bool IsCheckingContent() const { return revision_check_.IsVerified() && !is_content_verified_; }
  const std::string& GetDispute() const {
    return content_check_ && revision_check_.GetDispute().empty() ? content_check_->GetDispute()
                                                                  : revision_check_.GetDispute();
  }

 private:
  bool IsVerified() const { return revision_check_.IsVerified() && is_content_verified_; }
  void PublishVerification();
  void ScanLogTail(EventLoop::Task on_done);
  void HandleLoss(Marker kept_marker);
  // `term` is the member's from before the write that has just been applied.
  void WriteMarker(Marker marker, uint64_t term);

  uint32_t own_id_;
  EventLoop& loop_;
  const std::vector<std::unique_ptr<EtcdClient>>& voter_clients_;
  EtcdClient& client_;
  MemberExchange& exchange_;
  MemberTrust& trust_;
  MarkerFile& marker_file_;
  std::filesystem::path log_directory_;
  LogSummary& log_;
  TimePoint next_scan_time_;
  EventLoop::Task on_marker_changed_;
  proto::MemberState& state_;
  RevisionCheck revision_check_;
  std::optional<ContentCheck> content_check_;
  bool is_content_verified_ = false;

  bool has_seen_later_epoch_ = false;  // Some voter's marker has had an epoch above 0.
  bool is_updating_marker_ = false;
  Marker attempted_marker_ = 0;  // The request that the last update served.
  TimePoint marker_retry_time_;
  std::optional<uint64_t> retry_term_;  // The member's term, if the last attempt assumed another.
  CallbackGuard guard_;
};

}  // namespace codedlm::store
