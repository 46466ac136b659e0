#pragma once

#include <cstdint>
#include <deque>
#include <optional>

#include "base/event_loop.h"

namespace codedlm::net {

// How long a receiver waits for datagrams that later ones have overtaken, before it requests a
// repair. It doubles when the datagrams arrive after all, and shrinks with every request. Its upper
// bound follows the duration of a repair, which does not pass through relays, so a relay that
// delays datagrams on purpose cannot make its targets wait much longer than that.
class RepairTimeout {
 public:
  Duration GetTimeout() const { return timeout_; }

  // `message_number` is set if the frame's first datagram has arrived.
  void RecordRequest(uint64_t sequence, std::optional<uint64_t> message_number, TimePoint now);
  void RecordCompletion(uint64_t sequence, TimePoint now);
  // These record UDP datagrams, whether or not they were requested.
  void RecordFirstDatagram(uint64_t sequence, TimePoint now);
  void RecordLaterDatagram(uint64_t message_number, TimePoint now);

 private:
  struct Request {
    uint64_t sequence = 0;
    std::optional<uint64_t> message_number;
    TimePoint time;
    Duration timeout{};
    bool is_complete = false;
  };

  Duration GetMaxTimeout() const;
  void RemoveOldRequests(TimePoint now);
  void RecordSpuriousRequest(const Request& request);

  Duration timeout_ = std::chrono::milliseconds(1);
  Duration mean_repair_time_{};
  std::deque<Request> requests_;  // The oldest is first.
};

}  // namespace codedlm::net
