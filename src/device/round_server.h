#pragma once

#include <cstdint>
#include <list>
#include <optional>
#include <vector>

#include "base/event_loop.h"
#include "coding/share_multiplier.h"
#include "device/device_round.h"
#include "device/lane_positions.h"
#include "device/load_reporter.h"

namespace codedlm::device {

// Serves the rounds of all coordinators in short steps, and reads the network between them.
//
// The next step goes to the round with the earliest deadline, which is roughly when its
// coordinator's link would run out of that round's replies. Replies are paced to that link: sent at
// once, the last rows of a fast device would queue in the switch before the first rows of a slow
// one, and the coordinator could not start on any row until the end.
//
// A round of a merged lane is *held* until the other coordinators' rows for its matrix have
// arrived, or its hold time has passed. Their rounds then share their steps.
class RoundServer {
 public:
  // Limits for each coordinator. A round is accepted if the rounds before it are within both.
  static constexpr size_t kMaxRoundCount = 1024;
  static constexpr size_t kMaxMemoryBytes = size_t{32} << 20;

  // With a null `pool`, the loop's thread does all the work.
  RoundServer(EventLoop& loop, Transport& transport, uint32_t slot, uint32_t coordinator_count,
              ThreadPool* pool);

  // A null `service` answers "not ready". Another must exist until the rounds are dropped.
  void HandleRequest(uint32_t coordinator_id, const proto::RoundRequest& request,
                     const SharedBytes& payload, ShareService* service);
  void DropRounds(uint32_t coordinator_id);

 private:
  struct Entry {
    uint32_t coordinator_id = 0;
    DeviceRound round;
    TimePoint input_time;      // When its input was complete.
    TimePoint start_time;      // When the link has room for its replies.
    TimePoint wavefront_time;  // Of a down round: just after its lane's streamed round.
    uint32_t matrix_count = 0;
    std::optional<TimePoint> hold_end_time;  // Set while it is held.
    Duration held_time{};
    LoadReporter::Report load_report;
  };
  using EntryIterator = std::list<Entry>::iterator;

  // A wavefront is a streamed round and the down round that it feeds. Wavefronts run one after the
  // other: sharing the processor would keep two lanes in the same phase, in which both need the
  // devices and then both need the owners. An owner that lags behind its merged lane goes first, so
  // that it rejoins the lane within the pass.
  enum class Urgency { kShortRound, kLaggingWavefront, kWavefront, kIdleTime };

  struct Link {
    TimePoint idle_time;  // When it will have carried the replies sent so far.
    TimePoint keep_alive_time = TimePoint::max();
    Duration keep_alive_period{};
    bool is_keep_alive_due = false;  // Even if the coordinator has no round here.
  };

  EntryIterator FindOrAddRound(uint32_t coordinator_id, const proto::RoundRequest& request,
                               ShareService* service);
  void RecordPosition(uint32_t coordinator_id, const proto::RoundRequest& request,
                      const ServiceSpec& spec);
  // Returns the multiplications that the merged lanes other than `merged_lane` still need.
  double CountBacklog(uint32_t merged_lane) const;
  void StartRound(Entry& entry, const proto::RoundRequest& last_frame);
  uint32_t CountCommonBlocks(const Entry& entry, TimePoint now) const;
  // Returns when the next hold ends.
  TimePoint ReleaseHeldRounds();
  void ScheduleStep();
  void RunStep();
  // Returns the round that the next step computes, and its FindEndBlock.
  std::pair<EntryIterator, uint32_t> FindNextStep();
  // Returns how many input blocks a step of the round can use, or 0 if it has no work now.
  uint32_t FindEndBlock(const Entry& entry, TimePoint now) const;
  std::pair<Urgency, TimePoint> RankStep(const Entry& entry, TimePoint now) const;
  void MultiplyWeights(Entry& entry, uint32_t end_block);
  void PrefetchWeights();
  // Returns true, but never twice in a row, if the process may have stalled since the last call.
  bool DetectStall();
  void SendDueReplies();
  // Returns when it has to be called again.
  TimePoint SendDueRepliesTo(uint32_t coordinator_id);
  EntryIterator FindNextSender(uint32_t coordinator_id);
  // An empty `payload` says "not ready".
  void SendReply(uint32_t coordinator_id, uint64_t round_id, Bytes payload = {},
                 const Entry* entry = nullptr);

  EventLoop& loop_;
  Transport& transport_;
  uint32_t slot_;
  coding::ShareMultiplier multiplier_;
  LanePositions positions_;
  LoadReporter load_;
  std::vector<coding::WeightShareComputation*> other_computations_;  // Of the current step.
  std::list<Entry> entries_;                                         // In order of arrival.
  std::vector<Link> links_;                                          // By coordinator id.
  int bulk_delay_steps_ = 0;    // The steps of other rounds since the last one of a bulk round.
  ByteView predicted_weights_;  // Read into the processor's caches in idle time.
  bool is_step_scheduled_ = false;
  TimePoint stall_check_time_;
  bool was_stall_detected_ = false;
  TimePoint send_timer_time_ = TimePoint::max();
  CallbackGuard guard_;
};

}  // namespace codedlm::device
