#include "api/status_format.h"

#include <charconv>
#include <ctime>

#include "api/json_response.h"
#include "api/remediation_format.h"
#include "library/library_replica.h"
#include "net/http/http_client.h"

namespace codedlm::api {
namespace {

using Milliseconds = std::chrono::duration<double, std::milli>;

// Returns the members that devices and coordinators have in common.
Json FormatBoard(const BoardReadings& board, const std::string& address,
                 std::optional<Duration> silence_time) {
  return {{"address", FormatOptionalText(address)},
          {"last_contact_seconds", FormatInUnit(silence_time, std::chrono::seconds(1))},
          {"version", FormatOptionalText(board.version)},
          {"temperature_celsius", FormatInUnit(board.temperature_millicelsius, 1e3)},
          {"disk_free_bytes", FormatOptional(board.disk_free_bytes)},
          {"disk_sync_ms", FormatInUnit(board.disk_sync_microseconds, 1e3)},
          {"link_mbit_per_s", FormatOptional(board.link_mbit_per_second)},
          {"link_down_count", FormatOptional(board.link_down_count)},
          {"link_error_ratio", FormatInUnit(board.link_errors_per_million_frames, 1e6)},
          {"energy_efficient_ethernet", board.has_energy_efficient_ethernet},
          {"memory_bytes", FormatOptional(board.memory_bytes)}};
}

// A replica that has not yet loaded the store knows no slot records.
uint32_t GetGeneration(const coordinator::StationStatus& status, size_t slot) {
  return slot < status.slots.size() ? status.slots[slot].generation : 0;
}

Json FormatDevice(const station::CoordinatorConfig& config, const AdmissionPolicy& policy,
                  size_t slot) {
  const coordinator::StationStatus& status = policy.status;
  const bool shares_board = slot < config.shared_board_count && !policy.HasSeparateBoard(slot);
  const coordinator::DeviceReport& device = status.devices[slot];
  const auto latency = std::chrono::round<std::chrono::microseconds>(device.round_latency);
  const bool is_in_use = device.state != coordinator::DeviceState::kUnavailable &&
                         device.state != coordinator::DeviceState::kExcluded;
  Json body = {
      {"id", slot},
      {"state", kDeviceStateNames.at(static_cast<size_t>(device.state))},
      {"board", fmt::format("{}-{}", shares_board ? "coordinator" : "device", slot)},
      {"generation", GetGeneration(status, slot)},
      {"latency_ms", is_in_use && latency.count() > 0 ? Json(latency.count() / 1e3) : Json()},
      {"round_trip_ms", FormatInUnit(device.round_trip, Milliseconds(1))},
      {"loaded_shards", device.loaded_shard_count},
      {"total_shards", status.shard_count},
      {"missing_cache_blocks", device.missing_block_count}};
  body.update(FormatBoard(device.board, device.address, device.silence_time));
  return body;
}

// Has only the kinds with a positive count.
Json FormatDamageCounts(const DamageCounts& counts) {
  Json body = Json::object();
  for (size_t kind = 0; kind < counts.size(); ++kind) {
    if (counts[kind] > 0) body[std::string(kDamageKindNames[kind])] = counts[kind];
  }
  return body;
}

Json ListReadyDevices(const coordinator::GeneratorStatus& generator) {
  Json slots = Json::array();
  for (size_t slot = 0; slot < generator.devices.size(); ++slot) {
    const coordinator::DeviceState state = generator.devices[slot].state;
    if (state == coordinator::DeviceState::kReady || state == coordinator::DeviceState::kProbation)
      slots.push_back(slot);
  }
  return slots;
}

Json FormatCoordinator(const station::CoordinatorConfig& config,
                       const coordinator::StationStatus& status, uint32_t id) {
  const coordinator::CoordinatorReport& coordinator = status.coordinators[id];
  const coordinator::GeneratorStatus& generator = coordinator.generator;
  Json body = {{"id", id},
               {"state", kCoordinatorStateNames.at(static_cast<size_t>(coordinator.state))},
               {"board", fmt::format("coordinator-{}", id)},
               {"is_leader", coordinator.is_leader},
               {"url", GetCoordinatorUrl(config, id)},
               {"reason", FormatOptionalText(coordinator.reason)},
               {"is_drained", generator.impairment_reason == coordinator::kDrainedReason},
               {"is_quarantined", coordinator.is_quarantined},
               {"owned_requests", coordinator.owned_request_count},
               {"awaited_tokens", coordinator.awaited_token_count},
               {"ready_devices", ListReadyDevices(generator)},
               {"requests_waiting_for_memory", generator.waiting_job_count},
               {"cache_blocks", generator.session_block_count},
               {"resident_cache_bytes", generator.resident_cache_bytes},
               {"memory_damage", FormatDamageCounts(generator.damage_counts)},
               {"self_check_failures", coordinator.self_check_failure_count},
               {"generated_tokens", generator.counters.generated_tokens},
               {"prefilled_tokens", generator.counters.prefilled_tokens},
               {"wrong_shares", generator.counters.wrong_shares}};
  body.update(
      FormatBoard(coordinator.board, config.coordinators[id].host, coordinator.silence_time));
  return body;
}

Json FormatModelIdentity(const coordinator::SharedModel& model) {
  return {{"name", model ? model->name : ""}, {"digest", model ? FormatHex(model->digest) : ""}};
}

Json FormatPeerStation(const coordinator::PeerStationReport& peer, bool is_quarantined) {
  constexpr std::array kStateNames = {"unreachable", "other_model", "paused", "busy", "ready"};
  return {
      {"name", peer.name},
      {"state", is_quarantined ? "quarantined" : kStateNames.at(static_cast<size_t>(peer.state))},
      {"delegated_requests", peer.delegated_job_count},
      {"hosted_requests", peer.hosted_job_count}};
}

Json FormatExclusion(const station::CoordinatorConfig& config,
                     const coordinator::StationStatus& status,
                     const coordinator::ExclusionRecord& exclusion) {
  const coordinator::Accusation& accusation = exclusion.accusation;
  const bool is_on_probation = accusation.slot < status.slots.size() &&
                               status.slots[accusation.slot].is_on_probation &&
                               accusation.generation + 1 == GetGeneration(status, accusation.slot);
  return {
      {"device", accusation.slot},
      {"generation", accusation.generation},
      {"is_replaced",
       accusation.generation < GetGeneration(status, accusation.slot) && !is_on_probation},
      {"is_on_probation", is_on_probation},
      {"created", exclusion.created_unix_seconds},
      {"summary", accusation.summary},
      {"coordinator", exclusion.coordinator_id},
      {"evidence_file", accusation.evidence_file_name},
      {"replace_command",
       fmt::format("codedlm {} --directory STATION_DIRECTORY --device {}",
                   config.has_https_chain ? "board approve SERIAL" : "replace", accusation.slot)}};
}

}  // namespace

std::string GetCoordinatorUrl(const station::CoordinatorConfig& config, uint32_t coordinator_id) {
  const station::CoordinatorAddress& address = config.coordinators.at(coordinator_id);
  return net::FormatServerUrl({config.use_https, {address.host, address.api_port}});
}

// A station that has re-encoded or has excluded its liars answers with fewer devices. A liar can
// hide its record, so its answer must not count once it has lowered that number. A device on
// probation may do either.
Status CheckStoreConfirmation(const ApiOptions& options, const coordinator::StationStatus& status) {
  const station::CoordinatorConfig& config = options.config;
  const auto check_without = [&](coding::SlotMask slots) {
    return options.check_store_witnesses(
        status.maintenance.GetDataShardCount(config.device_count, config.data_shard_count) +
            config.max_faulty_count - std::min(config.max_faulty_count, coding::CountSlots(slots)),
        slots);
  };
  coding::SlotMask excluded_slots = 0;
  coding::SlotMask probation_slots = 0;
  for (uint32_t slot = 0; slot < status.slots.size(); ++slot) {
    if (status.slots[slot].is_excluded) excluded_slots |= coding::MakeSlotMask(slot);
    if (status.slots[slot].is_on_probation) probation_slots |= coding::MakeSlotMask(slot);
  }
  const Status confirmation = check_without(excluded_slots);
  return confirmation.IsOk() ? confirmation : check_without(excluded_slots | probation_slots);
}

coordinator::StationHealth AssessHealth(const ApiOptions& options,
                                        const coordinator::StationStatus& status) {
  const station::CoordinatorConfig& config = options.config;
  coordinator::StationHealth health = AssessHealth(
      status,
      *coding::Code::Create(config.device_count, config.data_shard_count, config.max_faulty_count),
      config.shared_board_count);
  if (const Status confirmation = CheckStoreConfirmation(options, status); !confirmation.IsOk()) {
    health.reasons.push_back({"store_unconfirmed", "", confirmation.GetMessage()});
    health.level = coordinator::HealthLevel::kPaused;
  }
  if (options.library != nullptr && options.library->HasConflict()) {
    health.reasons.push_back({"library_conflict", "",
                              "the coordinators have conflicting revisions of the library, so "
                              "searches fail; run `codedlm library sync`"});
    health.level = std::max(health.level, coordinator::HealthLevel::kDegraded);
  }
  CheckCertificateExpiry(std::time(nullptr), health);
  return health;
}

proto::HealthSummary SummarizeStation(const ApiOptions& options, const std::string& model_name,
                                      const coordinator::StationStatus& status) {
  proto::HealthSummary summary =
      coordinator::MakeHealthSummary(status, AssessHealth(options, status));
  summary.set_model_name(model_name);
  summary.set_url(GetCoordinatorUrl(options.config, options.config.id));
  return summary;
}

Json FormatHealthReasons(const std::vector<coordinator::HealthReason>& reasons) {
  Json body = Json::array();
  for (const auto& [code, node, message] : reasons) {
    body.push_back({{"code", code}, {"node", FormatOptionalText(node)}, {"message", message}});
  }
  return body;
}

Json FormatHealth(coordinator::StationHealth health, const net::HttpRequest& request) {
  const std::string_view header = net::GetHeader(request.headers, "x-client-time");
  int64_t client_unix_seconds = 0;
  std::from_chars(header.begin(), header.end(), client_unix_seconds);
  CheckCertificateExpiry(std::max<int64_t>(client_unix_seconds, std::time(nullptr)), health);
  return {
      {"health", coordinator::kHealthLevelNames.at(static_cast<size_t>(health.level))},
      {"health_reasons", FormatHealthReasons(health.reasons)},
      {"margin", {{"devices", health.device_margin}, {"coordinators", health.coordinator_margin}}}};
}

Json FormatStatus(const ApiOptions& options, const AdmissionPolicy& policy,
                  const coordinator::StationState& state, const net::HttpRequest& request) {
  const coordinator::StationStatus& status = policy.status;
  const station::CoordinatorConfig& config = options.config;
  Json body = {
      {"coordinator_id", status.coordinator_id},
      {"pause_reason", FormatOptionalText(status.pause_reason)},
      {"cluster_version", status.cluster_version},
      {"model", FormatModelIdentity(options.models->GetCurrentModel())},
      {"notice", FormatOptionalText(config.notice)},
      {"code",
       {{"n", config.device_count},
        {"k", status.maintenance.GetDataShardCount(config.device_count, config.data_shard_count)},
        {"f", config.max_faulty_count}}},
      {"requests",
       {{"queued", status.queued_request_count},
        {"running", status.running_request_count},
        {"running_tokens", status.running_token_count},
        {"unread", status.unread_request_count},
        {"retained", status.retained_request_count}}},
      {"audits",
       {{"are_required", config.audit == station::AuditMode::kRequired},
        {"pending", status.audits.pending_count},
        {"longest_wait_seconds", status.audits.longest_wait / std::chrono::seconds(1)},
        {"failed", status.audits.failed_count}}},
      {"devices", Json::array()},
      {"coordinators", Json::array()},
      {"peers", Json::array()},
      {"exclusions", Json::array()}};
  const coordinator::StationHealth health = AssessHealth(options, status);
  body.update(FormatHealth(health, request));
  body["remediation"] = FormatRemediation(options, policy, state, health.device_margin);
  for (size_t slot = 0; slot < status.devices.size(); ++slot) {
    body["devices"].push_back(FormatDevice(config, policy, slot));
  }
  for (uint32_t id = 0; id < status.coordinators.size(); ++id) {
    body["coordinators"].push_back(FormatCoordinator(config, status, id));
  }
  for (const coordinator::PeerStationReport& peer : status.peer_stations) {
    body["peers"].push_back(
        FormatPeerStation(peer, status.audits.quarantined_peers.contains(peer.name)));
  }
  for (const coordinator::ExclusionRecord& exclusion : status.exclusions) {
    body["exclusions"].push_back(FormatExclusion(config, status, exclusion));
  }
  return body;
}

}  // namespace codedlm::api
