#include "coordinator/control/log/cluster_upgrader.h"

#include <spdlog/spdlog.h>

#include <memory>
#include <utility>

#include "base/base64.h"
#include "coordinator/control/state/migrations.h"

namespace codedlm::coordinator {
namespace {

constexpr Duration kSnapshotRetryDelay = std::chrono::seconds(5);
// The first key after all requests. They would outlive their retention in a snapshot.
constexpr const char* kRequestRangeEnd = "request0";

}  // namespace

ClusterUpgrader::ClusterUpgrader(const RequestLogOptions& options, EventLoop& loop,
                                 store::KeyValueStore& store, Mirror& mirror,
                                 const CoordinatorMonitor& peers, LogCounters& counters,
                                 EventLoop::Task on_committed)
    : options_(options),
      loop_(loop),
      store_(store),
      mirror_(mirror),
      peers_(peers),
      committer_(loop, store, mirror, counters,
                 [this, on_committed = std::move(on_committed)] {
                   RunTick();
                   on_committed();
                 }),
      start_time_(loop.GetTime()) {}

void ClusterUpgrader::RunTick() {
  if (!committer_.IsIdle()) return;
  const StationState& state = mirror_.GetState();
  if (state.GetClusterVersionRecord().IsMigrating())
    return committer_.CommitTransaction(PlanMigrationStep(state, ListMigrations()));
  if (!CanRaiseVersion()) return;
  if (state.IsEmpty())
    return committer_.CommitTransaction(PlanVersionRaise(state, kMaxClusterVersion));
  if (loop_.GetTime() < next_snapshot_time_) return;
  next_snapshot_time_ = TimePoint::max();
  ReadSnapshot(mirror_.GetRevision(), /*first_key=*/"", /*entries=*/"");
}

bool ClusterUpgrader::CanRaiseVersion() const {
  const StationState& state = mirror_.GetState();
  if (state.GetClusterVersionRecord().target_version == kMaxClusterVersion) return false;
  const std::vector<CoordinatorView>& views = peers_.GetViews();
  const uint32_t voter_count = store::GetVoterCount(options_.coordinator_count);
  uint32_t upgraded_voter_count = 0;
  // A store without a version serves nobody, so it waits only for a running coordinator of 0.5.0,
  // which raises it to version 5. An older one reports no version, and the raise stops it.
  for (uint32_t id = 0; id < views.size(); ++id) {
    const CoordinatorView& view = views[id];
    if (view.max_cluster_version >= kMaxClusterVersion) {
      upgraded_voter_count += id < voter_count && view.IsAlive() ? 1 : 0;
    } else if (view.report.silence_time.value_or(loop_.GetTime() - start_time_) <
                   options_.max_absence_time &&
               (state.HasClusterVersion() || (view.IsAlive() && view.max_cluster_version > 0))) {
      return false;
    }
  }
  return upgraded_voter_count > voter_count / 2;
}

void ClusterUpgrader::ReadSnapshot(store::Revision revision, std::string first_key,
                                   std::string entries) {
  auto on_page = [this, revision,
                  entries = std::move(entries)](const Result<store::RangePage>& page) mutable {
    if (!page.IsOk()) return FinishSnapshot(page.GetStatus());
    std::string next_key;
    for (const store::KeyChange& entry : page->entries) {
      const ParsedKey key = ParseKey(entry.key).value_or(ParsedKey());
      next_key = key.request_id.empty() ? entry.key + '\0' : kRequestRangeEnd;
      if (!key.request_id.empty() || key.kind == KeyKind::kIdempotency) continue;
      entries += fmt::format(R"({}{{"key":"{}","mod_revision":{},"value":"{}"}})",
                             entries.empty() ? "" : ",", EncodeBase64(entry.key), entry.revision,
                             EncodeBase64(*entry.value));
    }
    if (page->has_more) return ReadSnapshot(revision, next_key, std::move(entries));
    // The format of `etcdctl get --write-out=json`.
    SaveSnapshot(fmt::format(R"({{"header":{{"revision":{}}},"kvs":[{}]}})", revision, entries));
  };
  store_.ReadRange(std::move(first_key), revision, guard_.WrapCallback(std::move(on_page)));
}

void ClusterUpgrader::SaveSnapshot(std::string content) {
  const auto status = std::make_shared<Status>();
  loop_.RunInBackground([status, save = options_.save_snapshot,
                         content = std::move(content)] { *status = save(content); },
                        guard_.WrapCallback([this, status] { FinishSnapshot(*status); }));
}

void ClusterUpgrader::FinishSnapshot(const Status& status) {
  next_snapshot_time_ = loop_.GetTime() + kSnapshotRetryDelay;
  if (!status.IsOk()) {
    return spdlog::warn("cluster version {} needs a snapshot of the store: {}", kMaxClusterVersion,
                        status.GetMessage());
  }
  if (!committer_.IsIdle() || !CanRaiseVersion()) return;
  spdlog::info("raising the cluster version to {}", kMaxClusterVersion);
  committer_.CommitTransaction(PlanVersionRaise(mirror_.GetState(), kMaxClusterVersion));
}

}  // namespace codedlm::coordinator
