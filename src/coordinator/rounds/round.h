#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <vector>

#include "coordinator/rounds/lag_tracker.h"
#include "coordinator/rounds/round_replies.h"
#include "coordinator/rounds/round_spec.h"

namespace codedlm::coordinator {

// A round moves through these states in order, and can skip kHedged and kAskingAll. A weight round
// that has no accepted result in kAskingAll starts another attempt, in kCollecting.
enum class RoundState {
  kSendingInput,  // The first devices have been chosen, and receive the rows that are ready.
  kCollecting,    // Just enough devices have been asked for each tile.
  kHedged,        // Other devices have been asked for the tiles of a late or failed one.
  kAskingAll,     // Every device has been asked for every tile.
  kAccepted,      // Every group is accepted. Replies that still arrive are checked.
};

struct RoundGroup {
  enum class State { kWaiting, kVerifying, kAccepted };

  kernels::RowRange rows;
  SharedBytes input;
  State state = State::kWaiting;
  // What its last verification saw. Another one needs something new.
  uint32_t verified_arrival = 0;
  coding::SlotMask verified_exclusions = 0;
  uint32_t accepted_arrival = 0;  // The last piece that its acceptance saw.
};

using SlotGenerations = std::array<uint32_t, coding::kMaxDeviceCount>;

// One try at a round, under one round id.
struct RoundAttempt {
  RoundReplies replies;
  uint64_t id = 0;
  uint64_t start_tick = 0;
  TimePoint input_time;                      // When the last input was sent.
  std::optional<TimePoint> median_end_time;  // When devices with half of the cells had finished.
  TimePoint timeout_time = TimePoint::max();
  Duration reply_delay{};  // From `input_time` until the link has room for the replies.
  LagTracker lags;
  TileAssignment first_tiles{};
  SlotGenerations generations{};  // Of the requested devices.
  coding::SlotMask late_slots = 0;
  coding::SlotMask failed_slots = 0;    // Those that were not ready or sent something malformed.
  coding::SlotMask reported_slots = 0;  // Those whose wrong share has been counted.
  bool has_reply = false;
  bool has_rejection = false;
  bool is_timed = false;  // Whether DeviceTimings has its latencies.
};

struct Round {
  RoundSpec spec;
  RoundAttempt attempt;
  RoundState state = RoundState::kSendingInput;
  uint64_t start_tick = 0;
  uint32_t row_count = 0;
  std::vector<RoundGroup> groups;
  size_t input_group_count = 0;
  size_t accepted_group_count = 0;
  Bytes encoded_input;
  uint64_t input_checksum = 0;  // Of the whole encoded input, when it was first sent.
  size_t sent_input_bytes = 0;
  uint32_t sent_row_count = 0;
};

}  // namespace codedlm::coordinator
