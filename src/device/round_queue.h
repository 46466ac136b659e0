#pragma once

#include <cstdint>
#include <vector>

#include "base/bytes.h"
#include "device/round_replier.h"
#include "protocol/device.pb.h"

namespace codedlm {

struct QueuedRound {
  uint32_t coordinator_id = 0;
  proto::RoundRequest request;
  SharedBytes payload;
  ReplyForm form = ReplyForm::kShare;
  uint64_t cost = 0;  // See ShareService::EstimateCost.
};

// The rounds that a device has received and not yet served.
//
// They are served in the order of the cost served before their arrival plus a multiple of their own
// cost. So a short round overtakes a long one, but only until that has waited for kMaxWaitFactor
// times its length, and all devices serve nearly the same order. Background rounds are served only
// when no other is queued.
class RoundQueue {
 public:
  // Limits for each coordinator. A round is accepted if the rounds before it are within both.
  static constexpr size_t kMaxRoundCount = 1024;
  static constexpr size_t kMaxPayloadBytes = size_t{32} << 20;
  static constexpr uint64_t kMaxWaitFactor = 8;

  // Drops the rounds that `round` supersedes, and then queues it. Returns false if there is no
  // room.
  bool PushRound(QueuedRound round);
  // Replaces `rounds` with the next round, followed by the other live rounds for the same rows of
  // the same matrix, while they total at most `max_merged_row_count` input rows.
  void PopRounds(uint32_t max_merged_row_count, std::vector<QueuedRound>& rounds);
  // Makes a queued round answer with its share. Returns false if the round is not queued.
  bool RequestShare(uint32_t coordinator_id, uint64_t round_id);
  void DropRounds(uint32_t coordinator_id);
  bool IsEmpty() const { return entries_.empty(); }

 private:
  struct Entry {
    QueuedRound round;
    uint64_t deadline = 0;  // On the scale of served_cost_.
  };

  void PopMatchingRounds(uint32_t max_row_count, std::vector<QueuedRound>& rounds);

  std::vector<Entry> entries_;  // In order of arrival.
  uint64_t served_cost_ = 0;
};

}  // namespace codedlm
