#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "coordinator/rounds/device_timings.h"
#include "coordinator/rounds/round_replies.h"
#include "coordinator/rounds/round_spec.h"

namespace codedlm::coordinator {

// A round moves through these states in order, and can skip kHedged and kAskingAll. A weight round
// that is not accepted in kAskingAll starts another attempt, in kCollecting.
enum class RoundState {
  kSendingInput,  // The first devices have been chosen, and receive the rows that are ready.
  kCollecting,    // Just enough devices have been asked for each tile.
  kHedged,        // Other devices have been asked for the tiles of a late or failed one.
  kAskingAll,     // Every device has been asked for the share of every tile.
  kAccepted,      // Every group is accepted. Replies that still arrive are checked.
};

struct RoundGroup {
  kernels::RowRange rows;
  coding::TileLayout layout;
  bool is_consumed = false;
  bool is_accepted = false;
  // What its last verification saw. Another one needs something new.
  size_t verified_arrival_count = 0;
  coding::SlotMask verified_exclusions = 0;
  bool is_verifying = false;
  bool is_previewing = false;  // Its tiles are decoded as they arrive, until one attempt fails.
  // Only the task uses these while the group is being verified.
  std::unique_ptr<coding::ResultCheck> check;
  coding::CheckedResult result;
};

template <typename T>
using BySlot = std::array<T, coding::kMaxDeviceCount>;

// One try at a round, under one round id.
struct RoundAttempt {
  RoundReplies replies;
  uint64_t id = 0;
  uint64_t start_tick = 0;
  TileAssignment first_tiles{};
  BySlot<uint32_t> generations{};  // Of the requested devices.
  coding::SlotMask late_slots = 0;
  coding::SlotMask failed_slots = 0;    // Those that were not ready or sent something unusable.
  coding::SlotMask reported_slots = 0;  // Those whose wrong share has been counted.
  coding::SlotMask damaged_slots = 0;   // Those whose share has been counted as damaged.
  bool has_rejection = false;

  TimePoint input_time;    // When the last input was sent.
  Duration reply_delay{};  // From then until the link has room for the replies.
  BySlot<TimePoint> request_times{};
  // When most of the devices were last seen to be silent, which is no single device's fault.
  TimePoint silence_time;
  // The slots that were asked for shares at first and once only, and how long those took that have
  // sent them all. The median is known when half of them have, or all but those that may lie.
  coding::SlotMask timed_slots = 0;
  BySlot<Duration> latencies{};
  std::optional<Duration> median_latency;
  // The slots with a reply, also to an earlier attempt, that took over half of the least timeout.
  coding::SlotMask slow_slots = 0;
  Duration max_reply_delay{};  // Of those replies.

  Duration hold_limit{};          // For how long the devices may wait for other owners' rows.
  BySlot<Duration> held_times{};  // As the devices report them.
  Duration held_time{};           // Their median, once every group is consumed.
  LoadReports load_reports{};
  TimePoint first_reply_time;
  TimePoint verification_time;  // When the last group had the replies that were consumed.
};

struct Round {
  ByteView GetInput(const RoundGroup& group) const {
    const size_t row_bytes = input.size() / row_count;
    return ByteView(input).subspan(group.rows.first_row * row_bytes,
                                   group.rows.row_count * row_bytes);
  }
  // Returns whether the devices are sent the input that the checks and the evidence use. A bit flip
  // in either copy makes them differ.
  bool IsInputIntact() const {
    if (spec.request.has_cache()) return encoded_input == input;
    return encoded_input ==
           coding::EncodeInput(spec.input_layout, ViewElements<int8_t>(ByteView(input)));
  }
  // An estimate: decoding takes about as much memory as the replies.
  size_t CountMemoryBytes() const { return 2 * attempt.replies.GetByteCount() + 2 * input.size(); }
  bool IsVerifying() const { return std::ranges::any_of(groups, &RoundGroup::is_verifying); }
  // Returns whether it waits for the particular devices that it has asked.
  bool IsCollecting() const {
    return state == RoundState::kCollecting || state == RoundState::kHedged;
  }

  RoundSpec spec;
  uint32_t row_count = 0;
  std::vector<RoundGroup> groups;
  RoundAttempt attempt;
  RoundState state = RoundState::kSendingInput;
  uint64_t start_tick = 0;
  std::map<uint64_t, TimePoint> timed_out_attempts;  // Their input times, by id.

  uint32_t input_part_count = 0;
  Bytes input;
  Bytes encoded_input;
  uint32_t sent_part_count = 0;
  size_t sent_input_bytes = 0;
};

using RoundsById = std::map<uint64_t, std::shared_ptr<Round>>;

}  // namespace codedlm::coordinator
