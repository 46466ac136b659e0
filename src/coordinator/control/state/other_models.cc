#include "coordinator/control/state/other_models.h"

#include <algorithm>
#include <map>
#include <utility>

namespace codedlm::coordinator {
namespace {

// Until a model is installed, the station's is that of the most live coordinators, because devices
// provision themselves for it. In a tie the devices keep their model, which is that of a ready
// coordinator. Returns all models of the highest rank.
std::vector<Digest> ListMajorityModels(const std::vector<CoordinatorReport>& reports) {
  using Rank = std::pair<uint32_t, bool>;  // The count, and whether any is ready.
  std::map<Digest, Rank> ranks;
  Rank highest_rank;
  for (const CoordinatorReport& report : reports) {
    if (report.state == CoordinatorState::kUnavailable || report.model_digest == kNoModel) continue;
    Rank& rank = ranks[report.model_digest];
    rank = {rank.first + 1, rank.second || report.state == CoordinatorState::kReady};
    highest_rank = std::max(highest_rank, rank);
  }
  std::vector<Digest> digests;
  for (const auto& [digest, rank] : ranks) {
    if (rank == highest_rank) digests.push_back(digest);
  }
  return digests;
}

std::string DescribeOtherModel(const Digest& digest, const Digest& station_digest,
                               bool is_installed, bool is_loaded) {
  // A store from a backup can name a model that later installations have deleted.
  if (is_installed && !is_loaded) {
    return fmt::format(
        "the coordinator is waiting for the station's model {}, which no running coordinator has "
        "loaded; if that lasts, run 'codedlm model install'",
        FormatModelFingerprint(station_digest));
  }
  if (is_installed || digest == kNoModel) {
    return fmt::format("the coordinator is copying or loading the station's model {}",
                       FormatModelFingerprint(station_digest));
  }
  return fmt::format(
      "the coordinator has model {}, but the station serves model {}; choose one with 'codedlm "
      "model install'",
      FormatModelFingerprint(digest), FormatModelFingerprint(station_digest));
}

}  // namespace

void MarkOtherModels(const MaintenanceRecord& record, std::vector<CoordinatorReport>& reports) {
  if (record.is_switching_model || record.is_reencoding) return;
  const bool is_installed = record.model_digest != kNoModel;
  const std::vector<Digest> station_digests =
      is_installed ? std::vector{record.model_digest} : ListMajorityModels(reports);
  if (station_digests.empty()) return;
  const bool is_loaded = std::ranges::any_of(reports, [&](const CoordinatorReport& report) {
    return report.state != CoordinatorState::kUnavailable &&
           report.model_digest == station_digests.front();
  });
  for (CoordinatorReport& report : reports) {
    // A missing store outranks the model, because such a coordinator is no working voter.
    if (report.state == CoordinatorState::kUnavailable ||
        report.state == CoordinatorState::kRecovering ||
        std::ranges::count(station_digests, report.model_digest) > 0) {
      continue;
    }
    report.state = CoordinatorState::kOtherModel;
    report.reason = report.generator.pause_reason =
        DescribeOtherModel(report.model_digest, station_digests.front(), is_installed, is_loaded);
  }
}

}  // namespace codedlm::coordinator
