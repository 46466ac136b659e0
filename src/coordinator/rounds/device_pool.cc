#include "coordinator/rounds/device_pool.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <tuple>

#include "base/backoff.h"
#include "base/version.h"
#include "coordinator/rounds/tick.h"
#include "protocol/board_codec.h"
#include "protocol/frames.h"

namespace codedlm::coordinator {
namespace {

constexpr uint64_t kPingTimeoutTicks = ConvertToTicks(std::chrono::seconds(3));
constexpr uint64_t kMaxSuspensionTicks = 16 * kPingTimeoutTicks;
constexpr uint64_t kSettleTicks = ConvertToTicks(std::chrono::seconds(2));
// The other devices must have had a margin for this long. A larger quorum can cost cache blocks, so
// a flapping device must not keep raising it.
constexpr uint64_t kProbationHoldTicks = ConvertToTicks(std::chrono::seconds(60));
constexpr int kMaxWitnessRecordCount = 32;
constexpr size_t kCongestedQueueBytes = 16 << 20;
constexpr Duration kMaxSwitchRoundTrip = std::chrono::microseconds(750);

}  // namespace

DevicePool::DevicePool(const EventLoop& loop, Transport& transport, const model::Model& model,
                       const coding::Code& code, ReplacementHandler on_replacement)
    : loop_(loop),
      transport_(transport),
      code_(code),
      on_replacement_(std::move(on_replacement)),
      devices_(code.GetDeviceCount()),
      slots_(code.GetDeviceCount()),
      round_trips_(code.GetDeviceCount()) {
  proto::StationHello& hello = *hello_.mutable_hello();
  hello.set_protocol_version(protocol::kProtocolVersion);
  hello.set_model_digest(std::string(ViewText(model.GetDigest())));
  hello.set_model_config(model::SerializeModelConfig(model.GetConfig()));
  hello.set_device_count(code.GetDeviceCount());
  hello.set_data_shard_count(code.GetDataShardCount());
  transport_.SetHandler(*this);
}

void DevicePool::SetSlotRecords(const std::vector<SlotRecord>& records) {
  CODEDLM_CHECK(records.size() == slots_.size());
  has_records_ = true;
  convicted_slots_ = 0;
  for (uint32_t slot = 0; slot < slots_.size(); ++slot) {
    slots_[slot].record = records[slot];
    if (records[slot].is_excluded || records[slot].is_on_probation)
      convicted_slots_ |= coding::MakeSlotMask(slot);
  }
  coding::ForEachSlot(connected_slots_, [&](uint32_t slot) {
    const Device& device = devices_[slot];
    if (records[slot].IsRevoked(device.certificate_generation, device.key_fingerprint) ||
        device.generation != records[slot].ResolveGeneration(device.certificate_generation)) {
      transport_.CloseConnection(slot);
    }
    ReportReplacement(slot);
  });
  UpdateAvailability();
}

void DevicePool::HandleTick(bool is_busy) {
  proto::CoordinatorMessage message;
  message.mutable_ping()->set_sequence(++tick_);
  message.mutable_ping()->set_lacks_store(lacks_store_);
  round_trips_.RecordPing(tick_, loop_.GetTime(), is_busy);
  round_trip_ = round_trips_.FindMedian();
  const coding::SlotMask slots = SelectUncongestedSlots(connected_slots_);
  SendMessage(slots & ~convicted_slots_, message);
  coding::ForEachSlot(slots & convicted_slots_, [&](uint32_t slot) {
    message.mutable_ping()->set_is_excluded(IsExcluded(slot) && devices_[slot].generation ==
                                                                    slots_[slot].record.generation);
    SendMessage(coding::MakeSlotMask(slot), message);
  });
  UpdateAvailability();
  for (DeviceObserver* observer : observers_) observer->OnPingsSent();
}

bool DevicePool::IsResponsive(uint32_t slot) const {
  const Device& device = devices_[slot];
  return coding::HasSlot(connected_slots_, slot) && device.has_hello &&
         device.generation == slots_[slot].record.generation &&
         tick_ - device.answered_tick < kPingTimeoutTicks;
}

// Up to f exclusions each lower the quorum by one, which is all that a probation would add.
bool DevicePool::MayGetProbation(uint32_t slot) const {
  return slots_[slot].record.IsProbationCandidate() &&
         coding::CountSlots(convicted_slots_) > code_.GetMaxFaultyCount();
}

coding::SlotMask DevicePool::FindTestableSlots() const {
  if (coding::CountSlots(ready_slots_) > GetQuorumSize()) return 0;
  coding::SlotMask slots = 0;
  coding::ForEachSlot(convicted_slots_, [&](uint32_t slot) {
    if (MayGetProbation(slot) && IsResponsive(slot) && devices_[slot].status.has_all_shards())
      slots |= coding::MakeSlotMask(slot);
  });
  return slots;
}

Duration DevicePool::GetExcessRoundTrip() const {
  return std::max(round_trip_ - kMaxSwitchRoundTrip, Duration::zero());
}

void DevicePool::SetAccused(uint32_t slot, uint32_t generation, bool is_accused) {
  slots_[slot].accused_generation = is_accused ? std::optional(generation) : std::nullopt;
  UpdateAvailability();
}

void DevicePool::SuspendDevice(uint32_t slot) {
  Device& device = devices_[slot];
  if (tick_ < device.suspension_end_tick) return;
  if (tick_ > device.suspension_end_tick + kMaxSuspensionTicks) device.suspension_ticks = 0;
  device.suspension_ticks =
      IncreaseBackoff(device.suspension_ticks, kPingTimeoutTicks, kMaxSuspensionTicks);
  device.suspension_end_tick = tick_ + device.suspension_ticks;
}

coding::SlotMask DevicePool::FindSuspendedSlots() const {
  coding::SlotMask slots = 0;
  for (uint32_t slot = 0; slot < devices_.size(); ++slot) {
    if (tick_ < devices_[slot].suspension_end_tick) slots |= coding::MakeSlotMask(slot);
  }
  return slots;
}

void DevicePool::SendMessage(coding::SlotMask slots, const proto::CoordinatorMessage& message,
                             const SharedBytes& payload, bool allows_relays) {
  slots &= connected_slots_;
  if (slots == 0) return;
  const Frame frame = protocol::MakeFrame(message, payload);
  const uint32_t copy_count = transport_.SendToMany(slots, frame, allows_relays);
  sent_byte_count_ += copy_count * (frame.header.size() + (payload ? payload->size() : 0));
}

coding::SlotMask DevicePool::SelectUncongestedSlots(coding::SlotMask slots) const {
  coding::SlotMask selected = 0;
  coding::ForEachSlot(slots, [&](uint32_t slot) {
    if (transport_.GetQueuedBytes(slot) < kCongestedQueueBytes)
      selected |= coding::MakeSlotMask(slot);
  });
  return selected;
}

coding::SlotMask DevicePool::GetSynchronizedSlots(uint64_t tick) const {
  coding::SlotMask slots = 0;
  coding::ForEachSlot(usable_slots_, [&](uint32_t slot) {
    const Device& device = devices_[slot];
    if (device.answered_tick > std::max(tick, device.connection_tick))
      slots |= coding::MakeSlotMask(slot);
  });
  return slots;
}

void DevicePool::RecordBurst(size_t byte_count) {
  // Packet headers add 6%, and blocks also go to the other coordinators.
  constexpr uint64_t kNanosecondsPerByteAtOneMbit = 9000;
  if (link_mbit_per_s_ == 0) return;
  burst_end_time_ = std::max(burst_end_time_, loop_.GetTime()) +
                    Duration(byte_count * kNanosecondsPerByteAtOneMbit / link_mbit_per_s_);
}

std::chrono::milliseconds DevicePool::GetPingDelay() const {
  std::vector<uint64_t> delays;
  coding::ForEachSlot(ready_slots_, [&](uint32_t slot) {
    delays.push_back(tick_ - std::min(tick_, devices_[slot].answered_tick + 1));
  });
  std::ranges::sort(delays);
  const TimePoint now = loop_.GetTime();
  const TimePoint ping_time =
      now - kTickPeriod * (delays.empty() ? 0 : static_cast<int64_t>(delays[delays.size() / 2]));
  return kTickPeriod * ((now - std::clamp(burst_end_time_, ping_time, now)) / kTickPeriod);
}

DeviceReport DevicePool::MakeReport(uint32_t slot) const {
  const Device& device = devices_[slot];
  DeviceReport report{.state = GetDeviceState(slot), .address = device.address};
  if (device.has_passed_test) report.tested_generation = device.generation;
  if (device.message_tick) report.silence_time = (tick_ - *device.message_tick) * kTickPeriod;
  if (coding::HasSlot(connected_slots_, slot) && tick_ - device.answered_tick < kPingTimeoutTicks) {
    report.board = protocol::DecodeBoardReadings(device.status.board());
    report.round_trip = round_trips_.GetMinimum(slot);
  }
  if (report.state != DeviceState::kUnavailable && report.state != DeviceState::kExcluded)
    report.loaded_shard_count = device.status.loaded_shard_count();
  return report;
}

DeviceState DevicePool::GetDeviceState(uint32_t slot) const {
  const Device& device = devices_[slot];
  const bool is_usable = coding::HasSlot(usable_slots_, slot);
  if (coding::HasSlot(convicted_slots_, slot))
    return is_usable ? DeviceState::kProbation : DeviceState::kExcluded;
  // Such a device answers pings, but will never load its shards for this coordinator.
  const bool has_other_protocol = !device.status.has_all_shards() &&
                                  device.status.protocol_version() != protocol::kProtocolVersion;
  // Such a device refuses the hello of a model that its release does not know.
  const std::string& version = device.status.board().version();
  const bool is_too_old = device.status.loaded_shard_count() == 0 && !version.empty() &&
                          IsBeforeMinRollingVersion(version);
  if (!is_usable || tick_ < device.suspension_end_tick || has_other_protocol || is_too_old)
    return DeviceState::kUnavailable;
  return coding::HasSlot(ready_slots_, slot) ? DeviceState::kReady : DeviceState::kRebuilding;
}

bool DevicePool::IsPeerAllowed(const PeerIdentity& peer) {
  if (peer.index >= slots_.size()) return false;
  const SlotRecord& record = slots_[peer.index].record;
  return !record.IsRevoked(peer.generation, peer.key_fingerprint) &&
         record.ResolveGeneration(peer.generation) >= devices_[peer.index].generation;
}

void DevicePool::OnConnected(const PeerIdentity& peer) {
  const uint32_t slot = peer.index;
  devices_[slot] = {.generation = slots_[slot].record.ResolveGeneration(peer.generation),
                    .certificate_generation = peer.generation,
                    .key_fingerprint = peer.key_fingerprint,
                    .connection_tick = tick_,
                    .answered_tick = tick_,
                    .address = peer.address,
                    .message_tick = tick_};
  round_trips_.ResetSlot(slot);
  connected_slots_ |= coding::MakeSlotMask(slot);
  ReportReplacement(slot);
  if (is_hello_enabled_) SendHello(slot);
  UpdateAvailability();
}

void DevicePool::SetHelloEnabled(bool is_enabled) {
  if (std::exchange(is_hello_enabled_, is_enabled) || !is_enabled) return;
  coding::ForEachSlot(connected_slots_, [&](uint32_t slot) {
    if (!devices_[slot].has_hello) SendHello(slot);
  });
}

void DevicePool::SendHello(uint32_t slot) {
  devices_[slot].has_hello = true;
  devices_[slot].connection_tick = tick_;
  SendMessage(coding::MakeSlotMask(slot), hello_);
  for (DeviceObserver* observer : observers_) observer->OnDeviceConnected(slot);
}

void DevicePool::OnFrame(uint32_t slot, Frame frame) {
  received_byte_count_ += frame.header.size() + frame.payload->size();
  Device& device = devices_[slot];
  const SlotRecord& record = slots_[slot].record;
  if (device.generation < record.generation) return;
  device.message_tick = tick_;
  const bool is_excluded = device.generation == record.generation && record.is_excluded;

  proto::DeviceMessage message;
  if (!message.ParseFromString(frame.header) ||
      message.witness_reply().records_size() > kMaxWitnessRecordCount) {
    SuspendDevice(slot);
  } else if (message.has_status()) {
    device.status = message.status();
    device.answered_tick = std::clamp(device.status.ping_sequence(), device.answered_tick, tick_);
    round_trips_.RecordReply(slot, device.status.ping_sequence(), loop_.GetTime());
    UpdateAvailability();
  } else if (!is_excluded || message.has_witness_reply() ||
             (message.has_shard_request() && MayGetProbation(slot))) {
    for (DeviceObserver* observer : observers_) {
      observer->OnDeviceMessage(slot, message, frame.payload);
    }
  } else if (message.has_reply()) {
    for (DeviceObserver* observer : observers_)
      observer->OnExcludedDeviceReply(slot, message.reply().round_id(), frame.payload);
  }
}

void DevicePool::OnDisconnected(uint32_t slot) {
  connected_slots_ &= ~coding::MakeSlotMask(slot);
  for (DeviceObserver* observer : observers_) observer->OnDeviceDisconnected(slot);
  UpdateAvailability();
}

void DevicePool::ReportReplacement(uint32_t slot) {
  if (has_records_ && devices_[slot].generation > slots_[slot].record.generation) {
    on_replacement_(slot, devices_[slot].certificate_generation);
  }
}

bool DevicePool::UpdateProbation(coding::SlotMask other_ready_slots,
                                 coding::SlotMask probation_slots) {
  if (coding::CountSlots(other_ready_slots) <= code_.GetQuorumSize(convicted_slots_))
    probation_end_tick_ = tick_ + kProbationHoldTicks;
  return tick_ < probation_end_tick_ &&
         coding::CountSlots(probation_slots) > code_.GetMaxFaultyCount();
}

void DevicePool::UpdateAvailability() {
  coding::SlotMask usable = 0;
  coding::SlotMask ready = 0;
  for (uint32_t slot = 0; has_records_ && slot < slots_.size(); ++slot) {
    const Device& device = devices_[slot];
    if (IsExcluded(slot) || !IsResponsive(slot) ||
        device.generation == slots_[slot].accused_generation) {
      continue;
    }
    usable |= coding::MakeSlotMask(slot);
    if (device.status.has_all_shards()) ready |= coding::MakeSlotMask(slot);
  }
  const bool uses_probation = UpdateProbation(ready & ~convicted_slots_, ready & convicted_slots_);
  coding::SlotMask excluded = 0;
  coding::ForEachSlot(convicted_slots_, [&](uint32_t slot) {
    if (!uses_probation || IsExcluded(slot)) excluded |= coding::MakeSlotMask(slot);
  });
  ready &= ~excluded;
  usable = ready | (usable & ~convicted_slots_);
  if (std::tie(usable, ready, excluded, uses_probation) ==
      std::tie(usable_slots_, ready_slots_, excluded_slots_, uses_probation_))
    return;
  spdlog::debug("device slots: usable {:#b}, ready {:#b}, excluded {:#b}", usable, ready, excluded);
  if (!HasQuorum(ready_slots_) ||
      (usable != usable_slots_ && tick_ >= settle_tick_ + kSettleTicks)) {
    settle_tick_ = tick_ + kSettleTicks;
  }
  usable_slots_ = usable;
  ready_slots_ = ready;
  excluded_slots_ = excluded;
  uses_probation_ = uses_probation;
  for (DeviceObserver* observer : observers_) observer->OnAvailabilityChanged();
}

}  // namespace codedlm::coordinator
