#include "coordinator_node/own_node_record.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>
#include <utility>

namespace codedlm::coordinator_node {
namespace {

constexpr Duration kNodeRecordCheckInterval = std::chrono::milliseconds(100);

}  // namespace

OwnNodeRecord::OwnNodeRecord(EventLoop& loop, coordinator::RequestLog& log,
                             const station::CoordinatorConfig& config, uint32_t generation,
                             bool is_on_board)
    : log_(log),
      config_(config),
      generation_(generation),
      needs_admission_(generation > 0 && !is_on_board),
      timer_(loop, kNodeRecordCheckInterval, [this] { WriteRecord(); }) {}

bool OwnNodeRecord::IsCodeOutdated() {
  const uint32_t voter_count = store::GetVoterCount(config_.coordinators.size());
  const std::pair own_code(config_.device_count, config_.data_shard_count);
  std::map<std::pair<uint32_t, uint32_t>, uint32_t> vote_counts;
  for (uint32_t id = 0; id < voter_count; ++id) {
    const coordinator::NodeRecord record = log_.GetNodeRecord({true, id});
    const std::pair code(record.device_count, record.data_shard_count);
    if (id == config_.id || record.device_count == 0 || code == own_code) continue;
    if (++vote_counts[code] <= voter_count / 2) continue;
    if (!std::exchange(is_code_outdated_, true)) {
      spdlog::warn(
          "the devices get no model from this coordinator while it has n = {}, k = {} and most "
          "voters have n = {}, k = {}",
          own_code.first, own_code.second, code.first, code.second);
    }
    return true;
  }
  is_code_outdated_ = false;
  return false;
}

void OwnNodeRecord::WriteRecord() {
  if (is_writing_ || !log_.CheckStoreAccess().IsOk()) return;
  const auto update = [generation = generation_, device_count = config_.device_count,
                       data_shard_count =
                           config_.data_shard_count](coordinator::NodeRecord& record) {
    record.issued_generation = std::max(record.issued_generation, generation);
    record.device_count = device_count;
    record.data_shard_count = data_shard_count;
  };
  const coordinator::NodeRecord stored = log_.GetNodeRecord({true, config_.id});
  coordinator::NodeRecord updated = stored;
  update(updated);
  if (updated == stored) {
    if (needs_admission_) WriteAdmission();
    return;
  }
  is_writing_ = true;
  log_.UpdateNodeRecord({true, config_.id}, update,
                        guard_.WrapCallback([this](const Status&) { is_writing_ = false; }));
}

// Only an admission shows that the board of an earlier generation has been replaced.
void OwnNodeRecord::WriteAdmission() {
  // An admission ends a quarantine. Outside a cooperative, release 0.5.0 recorded none, so the
  // quarantine may be this host's own.
  if (!config_.has_https_chain && log_.GetState().IsQuarantined(config_.id)) return;
  if (std::ranges::any_of(log_.GetAdmissions(), [this](const auto& admission) {
        return admission.is_coordinator && admission.node_id == config_.id &&
               admission.generation >= generation_;
      })) {
    return;
  }
  is_writing_ = true;
  log_.AddAdmissions({{.is_coordinator = true,
                       .node_id = config_.id,
                       .generation = generation_,
                       .action = coordinator::AdmissionRecord::Action::kSetup}},
                     guard_.WrapCallback([this](const Status&) { is_writing_ = false; }));
}

}  // namespace codedlm::coordinator_node
