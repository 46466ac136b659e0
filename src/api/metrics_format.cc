#include <boost/algorithm/string/replace.hpp>
#include <map>

#include "api/status_format.h"

namespace codedlm::api {
namespace {

// Writes version 0.0.4 of the Prometheus text format.
class MetricSet {
 public:
  struct Label {
    std::string name;
    std::string value;
  };
  using Labels = std::vector<Label>;

  template <typename Number>
  void AddCounter(std::string_view name, std::string_view help, Number value, Labels labels = {}) {
    AddSample(fmt::format("{}_total", name), help, "counter", static_cast<double>(value),
              std::move(labels));
  }

  template <typename Number>
  void AddGauge(std::string_view name, std::string_view help, Number value, Labels labels = {}) {
    AddSample(name, help, "gauge", static_cast<double>(value), std::move(labels));
  }

  std::string FormatText() const {
    std::string text;
    for (const auto& [name, lines] : families_) text += lines;
    return text;
  }

 private:
  void AddSample(std::string_view name, std::string_view help, std::string_view type, double value,
                 Labels labels) {
    std::string& lines = families_[std::string(name)];
    if (lines.empty())
      lines = fmt::format("# HELP codedlm_{0} {1}\n# TYPE codedlm_{0} {2}\n", name, help, type);
    std::string label_text;
    for (auto& [label, text] : labels) {
      boost::replace_all(text, "\\", "\\\\");
      boost::replace_all(text, "\"", "\\\"");
      boost::replace_all(text, "\n", "\\n");
      label_text += fmt::format("{}{}=\"{}\"", label_text.empty() ? '{' : ',', label, text);
    }
    lines += fmt::format("codedlm_{}{}{} {}\n", name, label_text, labels.empty() ? "" : "}", value);
  }

  std::map<std::string, std::string> families_;  // The lines of each metric name.
};

void AddRoundMetrics(MetricSet& metrics, const std::string& pass,
                     const coordinator::RoundTotals::Class& totals) {
  using Seconds = std::chrono::duration<double>;
  for (size_t kind = 0; kind < totals.breakdowns.size(); ++kind) {
    const auto& [round_count, phase_times] = totals.breakdowns[kind];
    const std::string matrix(coordinator::kRoundMatrixNames[kind]);
    metrics.AddCounter("round_count", "Weight rounds, by pass and matrix.", round_count,
                       {{"pass", pass}, {"matrix", matrix}});
    for (size_t phase = 0; phase < phase_times.size(); ++phase) {
      metrics.AddCounter("round_seconds",
                         "Time that the lanes spent in each phase of those rounds.",
                         Seconds(phase_times[phase]).count(),
                         {{"pass", pass},
                          {"matrix", matrix},
                          {"phase", std::string(coordinator::kRoundPhaseNames[phase])}});
    }
  }
  for (size_t cause = 0; cause < totals.tail_times.size(); ++cause) {
    metrics.AddCounter(
        "round_tail_seconds", "The phase `tail` of those rounds, by its cause.",
        Seconds(totals.tail_times[cause]).count(),
        {{"pass", pass}, {"cause", std::string(coordinator::kTailCauseNames[cause])}});
  }
}

void AddGeneratorMetrics(MetricSet& metrics, const coordinator::GeneratorStatus& status) {
  const coordinator::GeneratorCounters& counters = status.counters;
  metrics.AddCounter("generated_tokens", "Answer tokens computed.", counters.generated_tokens);
  metrics.AddCounter("prefilled_tokens", "Prompt tokens computed.", counters.prefilled_tokens);
  metrics.AddCounter("cached_tokens", "Tokens taken from the cache.", counters.cached_tokens);
  metrics.AddCounter("recomputed_tokens", "Tokens computed again after a loss of cache state.",
                     counters.recomputed_tokens);
  metrics.AddCounter("slice_tokens", "Prompt tokens computed for another coordinator's requests.",
                     counters.slice_tokens);
  metrics.AddCounter("weight_rounds", "Coded weight rounds.", counters.weight_rounds);
  metrics.AddCounter("cache_rounds", "Coded cache rounds.", counters.cache_rounds);
  metrics.AddCounter("hedged_rounds", "Rounds for which every device was asked for its share.",
                     counters.hedged_rounds);
  metrics.AddCounter("wrong_shares", "Shares that differed from the accepted result.",
                     counters.wrong_shares);
  metrics.AddCounter("repaired_block_shares", "Cache shares rebuilt on devices.",
                     counters.repaired_block_shares);
  metrics.AddCounter("saved_blocks", "Cache blocks written to the disk cache.",
                     counters.saved_blocks);
  metrics.AddCounter("restored_blocks", "Cache blocks read from the disk cache.",
                     counters.restored_blocks);
  metrics.AddCounter("device_bytes_sent", "Bytes sent to devices, without retransmissions.",
                     counters.device_bytes_sent);
  metrics.AddCounter("device_bytes_received", "Bytes received from devices.",
                     counters.device_bytes_received);
  for (size_t kind = 0; kind < kDamageKindNames.size(); ++kind) {
    metrics.AddCounter("memory_damage", "Items in memory that failed their integrity check.",
                       status.damage_counts[kind], {{"kind", std::string(kDamageKindNames[kind])}});
  }
  metrics.AddGauge("running_jobs", "Answers being computed.", status.running_job_count);
  metrics.AddGauge("waiting_jobs", "Owned requests that wait for memory.",
                   status.waiting_job_count);
  metrics.AddGauge("cache_blocks", "Cache blocks of owned sessions.", status.session_block_count);
  metrics.AddGauge("resident_cache_bytes", "Bytes of resident cache.", status.resident_cache_bytes);
}

void AddRequestMetrics(MetricSet& metrics, const coordinator::StationStatus& status) {
  const coordinator::LogCounters& counters = status.counters;
  metrics.AddCounter("accepted_requests", "Requests acknowledged.", counters.accepted_requests);
  metrics.AddCounter("rejected_requests", "Requests rejected for a full queue or disk.",
                     counters.rejected_requests);
  metrics.AddGauge("pending_audits", "Finished answers that wait for their audit.",
                   status.audits.pending_count);
  metrics.AddCounter("failed_audits", "Answers of the station that failed their audit.",
                     status.audits.failed_count);
  metrics.AddCounter("takeovers", "Requests taken over from another owner.", counters.takeovers);
  metrics.AddCounter("store_transactions", "Store transactions.", counters.transactions);
  metrics.AddCounter("failed_store_transactions", "Store transactions with an error or no reply.",
                     counters.failed_transactions);
  for (const auto& [outcome, count] : {std::pair("completed", counters.completed_requests),
                                       std::pair("cancelled", counters.cancelled_requests),
                                       std::pair("refused", counters.refused_requests)}) {
    metrics.AddCounter("station_outcomes", "Outcomes seen, whichever coordinator owned them.",
                       count, {{"outcome", outcome}});
  }
  for (const auto& [state, count] : {std::pair("queued", status.queued_request_count),
                                     std::pair("running", status.running_request_count),
                                     std::pair("retained", status.retained_request_count)}) {
    metrics.AddGauge("station_requests", "Requests in the store.", count, {{"state", state}});
  }
}

void AddBoardMetrics(MetricSet& metrics, const std::string& node, const BoardReadings& board,
                     std::optional<Duration> silence_time) {
  const auto add_reading = [&](std::string_view name, std::string_view help, auto value,
                               auto unit) {
    if (value) metrics.AddGauge(name, help, *value / unit, {{"node", node}});
  };
  add_reading("node_last_contact_seconds", "Time since the node's last message.", silence_time,
              std::chrono::seconds(1));
  add_reading("node_temperature_celsius", "Board temperature.", board.temperature_millicelsius,
              1e3);
  add_reading("node_disk_free_bytes", "Free space in the data directory.", board.disk_free_bytes,
              1);
  add_reading("node_disk_sync_seconds", "Upper quartile of the recent sync times.",
              board.disk_sync_microseconds, 1e6);
  add_reading("node_link_bytes_per_second", "Negotiated link speed.", board.link_mbit_per_second,
              8e-6);
  add_reading("node_certificate_expiry_timestamp_seconds", "Expiry of the HTTPS certificate.",
              board.certificate_expiry_unix_seconds, 1);
  add_reading("node_link_down_count", "Losses of the link's carrier in the last 15 minutes.",
              board.link_down_count, 1);
  add_reading("node_link_error_ratio", "Damaged frames among the recently received ones.",
              board.link_errors_per_million_frames, 1e6);
  add_reading("node_memory_budget_bytes", "The memory that the node may use.", board.memory_bytes,
              1);
  if (board.busy_microseconds) {
    metrics.AddCounter("node_busy_seconds", "CPU time of the node, without polling.",
                       static_cast<double>(*board.busy_microseconds) / 1e6, {{"node", node}});
  }
  if (board.version.empty()) return;
  metrics.AddGauge("node_info", "1, with the node's version.", 1,
                   {{"node", node}, {"version", board.version}});
}

void AddDeviceMetrics(MetricSet& metrics, const coordinator::DeviceReport& device,
                      const std::string& id) {
  for (size_t state = 0; state < kDeviceStateNames.size(); ++state) {
    metrics.AddGauge("device_state", "1 for the device's current state.",
                     state == static_cast<size_t>(device.state),
                     {{"device", id}, {"state", std::string(kDeviceStateNames[state])}});
  }
  const MetricSet::Labels labels = {{"device", id}};
  metrics.AddGauge("device_latency_seconds", "Moving average of the round latency.",
                   std::chrono::duration<double>(device.round_latency).count(), labels);
  metrics.AddGauge("device_loaded_shards", "Weight shards loaded.", device.loaded_shard_count,
                   labels);
  metrics.AddGauge("device_missing_cache_blocks", "Cache blocks still to rebuild.",
                   device.missing_block_count, labels);
  if (const auto temperature = device.board.temperature_millicelsius) {
    metrics.AddGauge("device_temperature_celsius", "Board temperature.", *temperature / 1e3,
                     labels);
  }
  if (device.round_trip) {
    metrics.AddGauge("device_round_trip_seconds", "The shortest recent round trip of a ping.",
                     std::chrono::duration<double>(*device.round_trip).count(), labels);
  }
  AddBoardMetrics(metrics, "device-" + id, device.board, device.silence_time);
}

void AddHealthMetrics(MetricSet& metrics, const coordinator::StationHealth& health) {
  for (size_t level = 0; level < coordinator::kHealthLevelNames.size(); ++level) {
    metrics.AddGauge("station_health", "1 for the station's current health.",
                     level == static_cast<size_t>(health.level),
                     {{"health", std::string(coordinator::kHealthLevelNames[level])}});
  }
  for (const coordinator::HealthReason& reason : health.reasons) {
    metrics.AddGauge("station_health_reason", "1 for each reason why the health is not ok.", 1,
                     {{"code", reason.code}, {"node", reason.node}});
  }
  for (const auto& [role, margin] : {std::pair("device", health.device_margin),
                                     std::pair("coordinator", health.coordinator_margin)}) {
    metrics.AddGauge("station_margin", "How many more nodes may fail.", margin, {{"role", role}});
  }
}

}  // namespace

std::string FormatMetrics(const coordinator::StationStatus& status,
                          const coordinator::StationHealth& health, bool is_ready) {
  const coordinator::CoordinatorReport& coordinator = status.coordinators.at(status.coordinator_id);
  MetricSet metrics;
  metrics.AddGauge("ready", "1 while /healthz returns 200.", is_ready);
  metrics.AddGauge("leader", "1 on the store's leader.", coordinator.is_leader);
  AddGeneratorMetrics(metrics, coordinator.generator);
  AddRoundMetrics(metrics, "answers", coordinator.generator.round_totals.interactive);
  AddRoundMetrics(metrics, "prompts", coordinator.generator.round_totals.bulk);
  AddRequestMetrics(metrics, status);
  AddHealthMetrics(metrics, health);
  for (size_t id = 0; id < status.coordinators.size(); ++id) {
    const coordinator::CoordinatorReport& report = status.coordinators[id];
    AddBoardMetrics(metrics, fmt::format("coordinator-{}", id), report.board, report.silence_time);
    metrics.AddCounter("self_check_failures", "Failed checks of a coordinator's code or cores.",
                       report.self_check_failure_count,
                       {{"node", fmt::format("coordinator-{}", id)}});
  }
  for (size_t slot = 0; slot < status.devices.size(); ++slot) {
    AddDeviceMetrics(metrics, status.devices[slot], std::to_string(slot));
  }
  return metrics.FormatText();
}

}  // namespace codedlm::api
