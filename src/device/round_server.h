#pragma once

#include <cstdint>
#include <list>
#include <vector>

#include "base/event_loop.h"
#include "device/device_round.h"

namespace codedlm::device {

// Serves the rounds of all coordinators in short steps, and reads the network between them.
//
// The next step goes to the round with the earliest deadline, which is roughly when its
// coordinator's link would run out of that round's replies. Replies are paced to that link: sent at
// once, the last rows of a fast device would queue in the switch before the first rows of a slow
// one, and the coordinator could not start on any row until the end.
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
    TimePoint input_time;  // When its input was complete.
    TimePoint start_time;  // When the link has room for its replies.
    TimePoint deadline;
  };
  using EntryIterator = std::list<Entry>::iterator;

  EntryIterator FindOrAddRound(uint32_t coordinator_id, const proto::RoundRequest& request,
                               ShareService* service);
  void DropStagesBelow(uint32_t coordinator_id, uint32_t lane, uint64_t stage);
  void ScheduleStep();
  void RunStep();
  void SendDueFrames();
  EntryIterator FindNextSender(uint32_t coordinator_id);
  void SendReceipt(uint32_t coordinator_id, uint64_t round_id);
  void SendNotReady(uint32_t coordinator_id, uint64_t round_id);

  EventLoop& loop_;
  Transport& transport_;
  uint32_t slot_;
  ThreadPool* pool_;
  std::list<Entry> entries_;  // In order of arrival.
  // By coordinator id: when its link will have carried the frames sent so far.
  std::vector<TimePoint> link_idle_times_;
  int bulk_delay_steps_ = 0;  // By how many steps other rounds have overtaken the bulk ones.
  bool is_step_scheduled_ = false;
  TimePoint send_timer_time_ = TimePoint::max();
  CallbackGuard guard_;
};

}  // namespace codedlm::device
