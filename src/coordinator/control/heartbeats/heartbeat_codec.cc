#include "coordinator/control/heartbeats/heartbeat_codec.h"

#include <algorithm>
#include <array>

#include "protocol/board_codec.h"

namespace codedlm::coordinator {
namespace {

// The wire order. Add new counters at the end.
constexpr std::array kCounterFields = {
    &GeneratorCounters::generated_tokens,  &GeneratorCounters::prefilled_tokens,
    &GeneratorCounters::cached_tokens,     &GeneratorCounters::recomputed_tokens,
    &GeneratorCounters::weight_rounds,     &GeneratorCounters::cache_rounds,
    &GeneratorCounters::wrong_shares,      &GeneratorCounters::repaired_block_shares,
    &GeneratorCounters::device_bytes_sent, &GeneratorCounters::device_bytes_received,
    &GeneratorCounters::hedged_rounds,     &GeneratorCounters::slice_tokens,
    &GeneratorCounters::saved_blocks,      &GeneratorCounters::restored_blocks,
};

DeviceReport DecodeDeviceReport(const proto::HeartbeatDevice& message) {
  DeviceReport report;
  if (message.state() <= static_cast<uint32_t>(DeviceState::kProbation)) {
    report.state = static_cast<DeviceState>(message.state());
  }
  report.loaded_shard_count = message.loaded_shard_count();
  report.missing_block_count = message.missing_block_count();
  report.round_latency = Duration(message.round_latency_nanoseconds());
  report.board = protocol::DecodeBoardReadings(message.board());
  if (message.has_round_trip_nanoseconds()) {
    report.round_trip = Duration(message.round_trip_nanoseconds());
  }
  report.address = message.address();
  if (message.has_tested_generation()) report.tested_generation = message.tested_generation();
  if (message.has_silence_nanoseconds()) {
    report.silence_time = Duration(message.silence_nanoseconds());
  }
  return report;
}

}  // namespace

proto::HeartbeatGenerator EncodeGeneratorStatus(const GeneratorStatus& status) {
  proto::HeartbeatGenerator message;
  message.set_pause_reason(status.pause_reason);
  message.set_max_delegation_token_count(status.max_delegation_token_count);
  message.set_free_delegation_slot_count(status.free_delegation_slot_count);
  for (const DeviceReport& report : status.devices) {
    proto::HeartbeatDevice& device = *message.add_devices();
    device.set_state(static_cast<uint32_t>(report.state));
    device.set_loaded_shard_count(report.loaded_shard_count);
    device.set_missing_block_count(report.missing_block_count);
    device.set_round_latency_nanoseconds(report.round_latency.count());
    *device.mutable_board() = protocol::EncodeBoardReadings(report.board);
    if (report.round_trip) device.set_round_trip_nanoseconds(report.round_trip->count());
    device.set_address(report.address);
    if (report.tested_generation) device.set_tested_generation(*report.tested_generation);
    if (report.silence_time) device.set_silence_nanoseconds(report.silence_time->count());
  }
  message.set_shard_count(status.shard_count);
  message.set_running_job_count(status.running_job_count);
  message.set_waiting_job_count(status.waiting_job_count);
  message.set_session_block_count(status.session_block_count);
  message.set_resident_cache_bytes(status.resident_cache_bytes);
  for (const auto field : kCounterFields) message.add_counters(status.counters.*field);
  for (const uint64_t count : status.damage_counts) message.add_damage_counts(count);
  for (const PeerStationReport& report : status.peer_stations) {
    proto::HeartbeatPeerStation& peer = *message.add_peer_stations();
    peer.set_name(report.name);
    peer.set_state(static_cast<uint32_t>(report.state));
    peer.set_delegated_job_count(report.delegated_job_count);
    peer.set_hosted_job_count(report.hosted_job_count);
    peer.set_hosted_background_job_count(report.hosted_background_job_count);
  }
  for (const std::string& id : status.delegated_request_ids) message.add_delegated_request_ids(id);
  message.set_impairment_reason(status.impairment_reason);
  message.set_replayed_token_count(status.replayed_token_count);
  for (const JobProgress& progress : status.prefilling_jobs) {
    proto::HeartbeatJobProgress& job = *message.add_prefilling_jobs();
    job.set_request_id(progress.request_id);
    job.set_computed_token_count(progress.computed_token_count);
    job.set_total_token_count(progress.total_token_count);
    job.set_pass_row_count(progress.pass_row_count);
    job.set_has_turn(progress.has_turn);
  }
  for (const std::string& id : status.stale_standby_request_ids)
    message.add_stale_standby_request_ids(id);
  message.set_decode_pass_microseconds(status.decode_pass_time.count());
  return message;
}

GeneratorStatus DecodeGeneratorStatus(const proto::HeartbeatGenerator& message) {
  GeneratorStatus status;
  status.pause_reason = message.pause_reason();
  status.max_delegation_token_count = message.max_delegation_token_count();
  status.free_delegation_slot_count = message.free_delegation_slot_count();
  for (const auto& device : message.devices()) status.devices.push_back(DecodeDeviceReport(device));
  status.shard_count = message.shard_count();
  status.running_job_count = message.running_job_count();
  status.waiting_job_count = message.waiting_job_count();
  status.session_block_count = message.session_block_count();
  status.resident_cache_bytes = message.resident_cache_bytes();
  const int counter_count = std::min<int>(message.counters_size(), kCounterFields.size());
  for (int index = 0; index < counter_count; ++index) {
    status.counters.*kCounterFields[index] = message.counters(index);
  }
  std::copy_n(message.damage_counts().begin(),
              std::min<size_t>(message.damage_counts_size(), status.damage_counts.size()),
              status.damage_counts.begin());
  for (const proto::HeartbeatPeerStation& peer : message.peer_stations()) {
    const bool is_known = peer.state() <= static_cast<uint32_t>(PeerStationState::kReady);
    status.peer_stations.push_back(
        {peer.name(), static_cast<PeerStationState>(is_known ? peer.state() : 0),
         peer.delegated_job_count(), peer.hosted_job_count(), peer.hosted_background_job_count()});
  }
  status.delegated_request_ids.insert(message.delegated_request_ids().begin(),
                                      message.delegated_request_ids().end());
  status.impairment_reason = message.impairment_reason();
  status.replayed_token_count = message.replayed_token_count();
  for (const proto::HeartbeatJobProgress& job : message.prefilling_jobs()) {
    status.prefilling_jobs.push_back({job.request_id(), job.computed_token_count(),
                                      job.total_token_count(), job.pass_row_count(),
                                      job.has_turn()});
  }
  status.stale_standby_request_ids.insert(message.stale_standby_request_ids().begin(),
                                          message.stale_standby_request_ids().end());
  status.decode_pass_time = std::chrono::microseconds(message.decode_pass_microseconds());
  return status;
}

proto::HeartbeatLag EncodeLagSample(const LagSample& sample) {
  proto::HeartbeatLag message;
  message.set_replica_delay_nanoseconds(sample.replica_delay.count());
  message.set_running_fraction(sample.running_fraction);
  message.set_round_seconds_per_byte(sample.round_cost.seconds_per_byte);
  message.set_interactive_latency_seconds(sample.round_cost.interactive_latency_seconds);
  message.set_bulk_latency_seconds(sample.round_cost.bulk_latency_seconds);
  message.set_ping_delay_nanoseconds(sample.ping_delay.count());
  return message;
}

LagSample DecodeLagSample(const proto::HeartbeatLag& message) {
  return {Duration(message.replica_delay_nanoseconds()),
          message.running_fraction(),
          {message.round_seconds_per_byte(), message.interactive_latency_seconds(),
           message.bulk_latency_seconds()},
          Duration(message.ping_delay_nanoseconds())};
}

}  // namespace codedlm::coordinator
