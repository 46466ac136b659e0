#pragma once

#include <cstdint>
#include <map>

#include "base/event_loop.h"
#include "coordinator/rounds/device_pool.h"
#include "coordinator/rounds/device_timings.h"
#include "coordinator/rounds/round.h"

namespace codedlm::coordinator {

// Choices that affect speed only.
struct RoundTuning {
  // The rate to which devices pace their replies, or 0 if the link does not limit them.
  uint32_t link_mbit_per_s = 0;
  // A tile has at least this many weights, unless it is a whole shard.
  uint64_t min_tile_weight_count = 256 << 10;
  // The rows of a group have about this many result values, or more.
  uint64_t min_group_value_count = 20'000;
  // Input rows are sent as soon as they have this many bytes, while later rows are computed.
  size_t min_input_frame_bytes = 12 << 10;
};

// Decides which device computes which tiles of a round, sends the requests, and finds the devices
// that are late with them.
class RoundDispatcher {
 public:
  RoundDispatcher(EventLoop& loop, DevicePool& devices, const DeviceTimings& timings,
                  const RoundsById& active_rounds, RoundTuning tuning)
      : loop_(loop),
        devices_(devices),
        timings_(timings),
        active_rounds_(active_rounds),
        tuning_(tuning) {}

  coding::SlotMask GetEligibleSlots(const Round& round) const;
  // Returns the time that k plain shares need on the link.
  Duration GetReplyTime(const Round& round) const;

  // Returns the DeviceTimings::GetCostCorrection with which the slot's tiles are planned.
  double GetPlannedCorrection(const Round& round, uint32_t slot) const;
  // Keeps the devices' reports for the lane's next rounds. Call once a group has been consumed.
  void RecordLoadReports(const Round& round);
  // Returns each slot's first shares, in tiles of a plain shard.
  BySlot<double> GetPlannedWork(const Round& round) const;

  // Sends the input that has not been sent in this attempt. The first call chooses the devices;
  // there are none if too few are responsive.
  void SendInput(Round& round);

  // The rest requires the whole input.

  // Asks responsive devices for the tiles that late and failed ones leave short. Returns the slots
  // asked, or nullopt if they are too few for the shares.
  std::optional<coding::SlotMask> RequestMissingTiles(Round& round);
  // Asks those of `slots` that can be asked for the share of every tile.
  void RequestAllShares(Round& round, coding::SlotMask slots);

  // Returns the pending slots that have been silent for too long, or take much longer than most.
  coding::SlotMask FindLateSlots(Round& round) const;
  // Returns whether shares are overdue although no device can be blamed.
  bool HasTimedOut(const Round& round) const;

 private:
  TilePlan PlanRequests(const Round& round) const;
  // Returns the slot's normalized report from the lane's previous round, or zeros.
  LoadReport FindLoadReport(const Round& round, uint32_t slot) const;
  // Returns the relative cost for which the slot's tiles are planned.
  double GetPlannedCost(const Round& round, uint32_t slot) const;
  double GetParityCost(const Round& round) const;
  // Returns how many times longer the slot's tiles take than those of a plain shard.
  double GetRoleCost(const Round& round, uint32_t slot) const;
  void SetCosts(const Round& round, bool is_latency_bound, TileDemand& demand) const;
  // Returns how long the slot needs for the tiles that it owes to foreground rounds.
  Duration EstimateDeviceBacklog(uint32_t slot) const;
  Duration GetTimeout(const Round& round) const;
  coding::SlotMask RecordRequests(Round& round, const TileAssignment& tiles);
  // The first request sends the input that is new, and the others all of it.
  enum class RequestKind { kFirst, kHedge, kAllShares };
  void SendRequest(const Round& round, const TileAssignment& tiles, RequestKind kind);

  EventLoop& loop_;
  DevicePool& devices_;
  const DeviceTimings& timings_;
  const RoundsById& active_rounds_;
  RoundTuning tuning_;
  std::map<uint32_t, LoadReports> load_reports_;  // By lane.
};

}  // namespace codedlm::coordinator
