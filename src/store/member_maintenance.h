#pragma once

#include "store/member_context.h"

namespace codedlm::store {

// Bounds the disk use of this coordinator's member, and publishes whether it lacks space. It
// compacts the history, rotates the member's log, defragments it, and clears its space alarm.
class MemberMaintenance : private MemberContext {
 public:
  explicit MemberMaintenance(const MemberContext& context);

 private:
  void CheckDisk();
  void CompactHistory();
  void CheckDatabase(const EtcdMemberStatus& status);
  void PublishSpace();

  uint64_t free_bytes_;
  bool is_database_full_ = false;
  bool is_checking_disk_ = false;
  TimePoint defragmentation_time_;
  Revision sampled_revision_ = 0;  // The store's at sample_time_; 0 if there is no sample.
  TimePoint sample_time_;
  Revision compacted_revision_ = 0;
  CallbackGuard guard_;
  PeriodicTimer timer_;
};

}  // namespace codedlm::store
