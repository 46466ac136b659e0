#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <vector>

#include "base/transport.h"
#include "coding/code.h"
#include "coordinator/generator/device_records.h"
#include "coordinator/rounds/round_trip_tracker.h"
#include "model/model.h"
#include "protocol/device.pb.h"

namespace codedlm::coordinator {

// Receives the events of a DevicePool.
class DeviceObserver {
 public:
  virtual ~DeviceObserver() = default;

  virtual void OnDeviceConnected(uint32_t /*slot*/) {}
  virtual void OnDeviceDisconnected(uint32_t /*slot*/) {}
  // `message` is untrusted. Of an excluded device, only witness replies are delivered, and shard
  // requests while it may get probation.
  virtual void OnDeviceMessage(uint32_t /*slot*/, const proto::DeviceMessage& /*message*/,
                               const SharedBytes& /*payload*/) {}
  // The usable, ready or excluded slots have changed.
  virtual void OnAvailabilityChanged() {}
  // These two serve the known-answer tests of excluded devices. `payload` is untrusted.
  virtual void OnExcludedDeviceReply(uint32_t /*slot*/, uint64_t /*round_id*/,
                                     const SharedBytes& /*payload*/) {}
  virtual void OnPingsSent() {}
};

// One coordinator's connections to the devices, and which of them it may use.
//
// Devices on probation are used only while the others lack a margin, and while more than f of them
// are ready. No exclusion lowers the quorum then. At other times they count as excluded. Both rules
// are safe by themselves, so the coordinators need not agree; see docs/design/attrition.md.
class DevicePool final : private TransportHandler {
 public:
  using ReplacementHandler = std::function<void(uint32_t slot, uint32_t certificate_generation)>;

  DevicePool(const EventLoop& loop, Transport& transport, const model::Model& model,
             const coding::Code& code, ReplacementHandler on_replacement);

  // `observer` must outlive the transport's last event.
  void AddObserver(DeviceObserver& observer) { observers_.push_back(&observer); }
  void SetSlotRecords(const std::vector<SlotRecord>& records);
  // A hello can make a device replace its shards. Without one, the device is only a witness.
  void SetHelloEnabled(bool is_enabled);
  void SetStagingRequested(bool value) { hello_.mutable_hello()->set_requests_staging(value); }
  // The hello of a coordinator without the store may be outdated, so it loses a tie on a device.
  void SetStoreMissing(bool is_missing) { lacks_store_ = is_missing; }
  // Pings every device, and stops using those that have not answered for 3 s. `is_busy` says that
  // the coordinator runs a pass.
  void HandleTick(bool is_busy = false);

  // Stops or resumes the use of a device whose exclusion is not committed yet.
  void SetAccused(uint32_t slot, uint32_t generation, bool is_accused);
  // For a malformed message or a wrong digest. The device is reported as unavailable, and asked
  // only if the others do not suffice, for 3 s, or for up to 96 s if this keeps happening.
  void SuspendDevice(uint32_t slot);
  // For a device that this coordinator's own damage may have made look wrong.
  void EndSuspension(uint32_t slot) { devices_[slot].suspension_end_tick = 0; }

  // With `allows_relays`, devices without multicast may get the message from each other.
  void SendMessage(coding::SlotMask slots, const proto::CoordinatorMessage& message,
                   const SharedBytes& payload = nullptr, bool allows_relays = true);
  // Returns those of `slots` whose send queue is short enough for another request.
  coding::SlotMask SelectUncongestedSlots(coding::SlotMask slots) const;

  const coding::Code& GetCode() const { return code_; }
  bool HasSlotRecords() const { return has_records_; }
  coding::SlotMask GetConnectedSlots() const { return connected_slots_; }
  // Connected, answering pings, enrolled, and neither accused nor excluded.
  coding::SlotMask GetUsableSlots() const { return usable_slots_; }
  // Usable, with all weight shards.
  coding::SlotMask GetReadySlots() const { return ready_slots_; }
  // The slots whose shares do not count, including shares that arrived before the exclusion. They
  // lower the quorum unless devices on probation are in use.
  coding::SlotMask GetExcludedSlots() const { return excluded_slots_; }
  bool IsExcluded(uint32_t slot) const { return slots_[slot].record.is_excluded; }
  // The excluded devices that have their shards, while probation could restore a missing margin.
  coding::SlotMask FindTestableSlots() const;
  void SetTestPassed(uint32_t slot, bool has_passed) {
    devices_[slot].has_passed_test = has_passed;
  }
  coding::SlotMask FindSuspendedSlots() const;
  uint32_t GetQuorumSize() const {
    return code_.GetQuorumSize(uses_probation_ ? 0 : excluded_slots_);
  }
  // Returns f minus the excluded devices, or 0.
  uint32_t GetLiarLimit() const { return GetQuorumSize() - code_.GetDataShardCount(); }
  bool HasQuorum(coding::SlotMask slots) const {
    return coding::CountSlots(slots & usable_slots_) >= GetQuorumSize();
  }
  uint32_t GetGeneration(uint32_t slot) const { return devices_[slot].generation; }

  // Returns the median of the devices' shortest round trips, or zero while they are unknown.
  Duration GetRoundTrip() const { return round_trip_; }
  // Returns by how much that exceeds the round trip through one switch, or zero.
  Duration GetExcessRoundTrip() const;
  // Sets the nominal rate of the outgoing link, or 0 if it is unknown.
  void SetLinkRate(uint32_t mbit_per_s) { link_mbit_per_s_ = mbit_per_s; }
  // Records unpaced bytes that were just sent. Rounds and pings wait behind them on any link, so
  // the time that they need at the nominal rate is no lag.
  void RecordBurst(size_t byte_count);
  TimePoint GetBurstEndTime() const { return burst_end_time_; }
  // Returns for how long the median ready device has left a ping unanswered since the end of the
  // last burst, in whole ticks.
  std::chrono::milliseconds GetPingDelay() const;
  // Ticks since construction. Each ping's sequence number is the tick on which it is sent.
  uint64_t GetTick() const { return tick_; }
  // Returns whether a quorum is ready and no device has just left or returned, so that more may be
  // about to. A device that keeps reconnecting cannot keep this false.
  bool IsSettled() const { return HasQuorum(ready_slots_) && tick_ >= settle_tick_; }
  // Returns the usable slots that have answered everything sent to them on this connection up to
  // the end of `tick`, rounds excepted.
  coding::SlotMask GetSynchronizedSlots(uint64_t tick) const;

  // Leaves missing_block_count and round_latency at zero.
  DeviceReport MakeReport(uint32_t slot) const;
  uint64_t GetSentByteCount() const { return sent_byte_count_; }
  uint64_t GetReceivedByteCount() const { return received_byte_count_; }

 private:
  struct Device {
    uint32_t generation = 0;
    uint32_t certificate_generation = 0;
    std::string key_fingerprint;
    uint64_t connection_tick = 0;
    uint64_t answered_tick = 0;     // The last answered ping, or connection_tick.
    uint64_t suspension_ticks = 0;  // Of its last suspension.
    uint64_t suspension_end_tick = 0;
    proto::DeviceStatus status;
    std::string address;
    std::optional<uint64_t> message_tick;
    bool has_hello = false;
    bool has_passed_test = false;
  };
  struct Slot {
    SlotRecord record;
    std::optional<uint32_t> accused_generation;
  };

  bool IsPeerAllowed(const PeerIdentity& peer) override;
  void OnConnected(const PeerIdentity& peer) override;
  void OnFrame(uint32_t slot, Frame frame) override;
  void OnDisconnected(uint32_t slot) override;

  void SendHello(uint32_t slot);
  void ReportReplacement(uint32_t slot);
  // Whether the slot's present generation is connected, has a hello and answers pings.
  bool IsResponsive(uint32_t slot) const;
  bool MayGetProbation(uint32_t slot) const;
  DeviceState GetDeviceState(uint32_t slot) const;
  // Returns whether rounds use the devices on probation, of which `probation_slots` are ready.
  bool UpdateProbation(coding::SlotMask other_ready_slots, coding::SlotMask probation_slots);
  void UpdateAvailability();

  const EventLoop& loop_;
  Transport& transport_;
  coding::Code code_;
  ReplacementHandler on_replacement_;
  proto::CoordinatorMessage hello_;
  std::vector<DeviceObserver*> observers_;
  std::vector<Device> devices_;
  std::vector<Slot> slots_;
  RoundTripTracker round_trips_;
  Duration round_trip_{};
  uint32_t link_mbit_per_s_ = 0;
  TimePoint burst_end_time_ = TimePoint::min();
  bool has_records_ = false;
  bool is_hello_enabled_ = true;
  coding::SlotMask connected_slots_ = 0;
  coding::SlotMask usable_slots_ = 0;
  coding::SlotMask ready_slots_ = 0;
  coding::SlotMask excluded_slots_ = 0;
  bool uses_probation_ = false;
  bool lacks_store_ = false;
  coding::SlotMask convicted_slots_ = 0;  // Excluded, or on probation.
  uint64_t probation_end_tick_ = 0;
  uint64_t tick_ = 0;
  uint64_t settle_tick_ = 0;
  uint64_t sent_byte_count_ = 0;
  uint64_t received_byte_count_ = 0;
};

}  // namespace codedlm::coordinator
