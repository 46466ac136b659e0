#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <vector>

#include "base/event_loop.h"
#include "base/memory_damage.h"
#include "coding/evidence.h"
#include "coding/input_layout.h"
#include "model/model_config.h"
#include "protocol/device.pb.h"

namespace codedlm::coordinator {

// int32[vector_count][stride]. Valid only during the callback that receives it.
struct RoundResult {
  std::span<const int32_t> values;
  size_t stride = 0;
  bool equals_preview = false;  // RoundSpec::preview has received all these values.
};

// What the owners that start a pass together agree on, so that they ask the devices for the same
// tiles.
struct MergePlan {
  uint32_t owner_count = 0;
  uint32_t row_count = 0;  // Of all owners.
  uint32_t lane_count = 1;
  bool is_beside_prompts = false;  // On any of the owners.
  uint32_t rotation = 0;           // This owner's first rows are in this lane, modulo lane_count.
  std::array<double, coding::kMaxDeviceCount> device_costs{};
  std::array<double, coding::kMaxDeviceCount> cost_corrections{};  // See DeviceTimings.
  double parity_cost = 0;                                          // 0 if it is unknown.
};

using EvidenceCallback = std::function<void(Result<coding::Evidence>)>;
// Adds what a round's own replies do not show. Calls `on_done` once, on the loop.
using EvidenceCompleter = std::function<void(coding::Evidence evidence, EvidenceCallback on_done)>;

// What to compute in one round. Its input rows form *groups*, each of which is decoded by itself.
//
// A group is *consumed* as soon as its result passes the secret check. The round is *accepted* when
// all its groups also have a quorum. Until then, a result may serve only as the input of further
// computation: no token and no block that depends on it may be committed.
struct RoundSpec {
  // The lane, the flags and the work. The runner sets the rest.
  proto::RoundRequest request;
  // Of all rows together. A cache round is one group of one row.
  coding::TileLayout layout;
  std::vector<uint32_t> group_row_counts;
  coding::InputLayout input_layout{.row_count = 1};  // A cache round's input is one part of bytes.
  model::MatrixKind matrix_kind{};                   // Of a weight round.
  std::shared_ptr<const MergePlan> merge;            // Set if the request has a merged_lane.
  // The devices that store the round's data.
  coding::SlotMask candidate_slots = ~coding::SlotMask{0};
  // Optional. Counts the shares that change in memory, and outlives the runner.
  DamageCounter* damage = nullptr;

  // Estimates, which affect speed only: the bytes of k plain shares, the time that a device needs
  // for a whole plain share, and how many times longer a parity share takes.
  uint64_t reply_bytes = 0;
  Duration share_time{};
  double parity_cost = 1;

  // These three run on any thread, concurrently for different groups. A check may be made and used
  // after the round has ended.
  std::function<std::unique_ptr<coding::ResultCheck>(ByteView group_input)> make_check;
  std::function<void(size_t group_index, RoundResult result)> consume;
  // For a streamed request. Precedes `consume`, with UNCHECKED values of which only the first
  // `shard_row_count` of each segment are set. That count rises from call to call.
  std::function<void(size_t group_index, RoundResult result, size_t shard_row_count)> preview;

  // The rest runs on the loop. These three serve evidence, also after the round has ended. The
  // second returns whether the memory behind the check and the description is intact.
  std::function<coding::RoundDescription()> describe_round;
  std::function<bool()> verify_sources = [] { return true; };
  EvidenceCompleter complete_evidence;  // Optional.
  // Follows each call of `preview`, unless that was the last. It must not end the round.
  std::function<void(size_t group_index)> on_previewed;
  // Optional. Follows each call of `consume`, and for the last group `on_accepted` may precede it.
  std::function<void(size_t group_index)> on_consumed;
  std::function<void()> on_accepted;
  // The candidates of a cache round cannot form a quorum, and `failed_slots` sent no usable reply.
  // A weight round is repeated until it is accepted, and fails only after memory damage.
  std::function<void(coding::SlotMask failed_slots)> on_failed;
};

}  // namespace codedlm::coordinator
