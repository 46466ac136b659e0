#pragma once

#include <functional>
#include <optional>
#include <string>

#include "store/member_context.h"

namespace codedlm::store {

// Tells whether the running member's database has the cluster's revision. Raft compares only logs,
// so a damaged database can be at any revision. Three linearizable reads, from this member, from a
// peer and from this member again, return ascending revisions unless one of the two is damaged.
// It keeps applied_marker in the own state, and sets is_damaged. Create one for each etcd process.
class RevisionCheck : private MemberContext {
 public:
  // Receives the member's actual marker, if no voter has the revision of its marker file.
  using LossHandler = std::function<void(Marker kept_marker)>;

  // `on_verified` runs when IsVerified becomes true.
  RevisionCheck(const MemberContext& context, EventLoop::Task on_verified, LossHandler on_loss);

  // Call periodically. It starts a round of reads when one is due.
  void CheckRevision();
  // For a member that has turned out to be below its marker.
  void RestartCheck();

  // Whether the member has reached its marker, and no peer contradicts it unless another agrees.
  bool IsVerified() const { return is_verified_; }
  bool IsReadFailing() const { return is_read_failing_; }
  // Why the reads could not verify the member; empty if they did, or have not completed.
  const std::string& GetDispute() const { return dispute_; }

 private:
  struct PeerResult {
    Revision revision = 0;
    bool is_consistent = false;
    bool is_serving = false;
  };
  struct Round {
    CallbackGuard guard;
    // From before the first read.
    Marker own_marker = 0;
    uint32_t epoch = 0;
    Revision own_revision = 0;
    uint32_t pending_count = 0;
    uint32_t empty_count = 0;  // Voters that have no data.
    std::vector<PeerResult> results;
  };

  void ComparePeer(uint32_t peer_id, const proto::MemberState& peer);
  // `result` is nullopt if a read has failed.
  void AddResult(const std::optional<PeerResult>& result);
  void EvaluateRound();
  void AcceptRevision(Marker marker, bool was_compared);
  void ReportDamage(const std::string& description);

  EventLoop::Task on_verified_;
  LossHandler on_loss_;
  bool is_verified_ = false;
  bool is_read_failing_ = false;  // The first read of the latest round.
  bool was_anomalous_ = false;    // The previous round.
  std::string dispute_;
  TimePoint round_end_time_;
  std::unique_ptr<Round> round_;
};

}  // namespace codedlm::store
