#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <memory>
#include <span>

#include "base/event_loop.h"
#include "coding/evidence.h"
#include "coding/share_collector.h"
#include "protocol/device.pb.h"

namespace codedlm {

// A verified result, int32[vector_count][stride]. Valid only during the callback that receives it.
struct RoundResult {
  std::span<const int32_t> values;
  size_t stride = 0;
};

struct RoundSpec {
  proto::RoundRequest request;  // The runner sets round_id.
  SharedBytes input;            // May be null.
  RoundShape shape;
  // What the check refers to must stay valid until the round ends or its lane is cancelled.
  std::unique_ptr<ResultCheck> check;
  // The devices that store the round's data.
  SlotMask candidate_slots = ~SlotMask{0};
  // Called for evidence, possibly after the round has ended, so it must own what it captures.
  std::function<RoundDescription()> describe_round;

  std::function<void(RoundResult)> on_accepted;
  // Cache rounds only: the candidates cannot form a quorum, and `failed_slots` sent no usable
  // reply. A weight round is repeated until it is accepted.
  std::function<void(SlotMask failed_slots)> on_failed;
};

// One try at a round: who was asked for what, and who has answered.
struct RoundAttempt {
  uint64_t id = 0;
  uint64_t start_tick = 0;
  TimePoint start_time;
  // When every eligible device is asked for its share, unless that has happened.
  TimePoint hedge_time = TimePoint::max();
  bool is_hedged = false;

  SlotMask requested_slots = 0;
  SlotMask digest_only_slots = 0;  // Requested slots that have not been asked for their share.
  SlotMask answered_slots = 0;     // Those whose last request has a reply, usable or not.
  SlotMask digest_slots = 0;       // Those that have sent a digest.
  SlotMask reported_slots = 0;     // Those whose wrong share has been counted.
  std::array<uint32_t, kMaxDeviceCount> generations{};  // Of the requested devices.

  SlotMask GetPendingSlots() const { return requested_slots & ~answered_slots; }
};

// A RoundRunner's state of one round. It is reused, to keep the collector's buffers.
struct Round {
  explicit Round(Decoder& decoder) : collector(decoder) {}

  RoundSpec spec;
  ShareCollector collector;
  uint64_t start_tick = 0;
  RoundAttempt attempt;
};

}  // namespace codedlm
