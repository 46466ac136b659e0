#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <memory>

#include "base/event_loop.h"
#include "base/failure_counts.h"
#include "coordinator/cache/block_namer.h"
#include "coordinator/control/state/cache_capacity.h"
#include "coordinator/control/state/crash_reports.h"
#include "coordinator/control/state/records.h"
#include "station/defaults/config_defaults.h"

namespace codedlm::coordinator {

// The size limits never delete a delivered answer sooner, in case a proxy has yet to pass it on.
inline constexpr Duration kMinRetentionPeriod = std::chrono::seconds(60);

struct AuditOptions {
  station::AuditMode mode = station::AuditMode::kOff;
  // Sends the update to the engine, in the order of the generator's calls. If it is empty, this
  // coordinator audits nothing.
  std::function<void(ReplayUpdate)> update_replays;
  AuditSigner signer;
  std::function<std::string(const Digest&)> sign_digest;  // May be empty.
  // A client that sends its requests one after the other does not leave the station idle.
  Duration idle_delay = std::chrono::seconds(2);
  // An audit that has found no idle time for this long runs beside the answers.
  Duration max_deferral_time = std::chrono::minutes(10);
};

struct RequestLogOptions {
  // Without the requests that run at peer stations.
  uint32_t GetMaxActiveRequestCount() const {
    return max_queued_requests + coordinator_count * max_jobs_per_owner;
  }

  uint32_t coordinator_id = 0;
  uint32_t coordinator_count = 3;  // At most 32.
  uint32_t generation = 0;         // Of this coordinator's certificate.
  uint32_t device_count = 0;
  uint32_t data_shard_count = 1;
  Digest model_digest{};
  // Must differ at every process start; request ids derive from it.
  Digest random_seed{};
  CacheCapacity capacity;
  BlockNamer namer;
  std::shared_ptr<DamageCounter> damage = std::make_shared<DamageCounter>();
  std::shared_ptr<FailureCounts> self_check_failures = std::make_shared<FailureCounts>();
  AuditOptions audit;
  BoardReader read_board;                       // May be empty.
  CrashReportStorage* crash_reports = nullptr;  // May be null. Must outlive the log.

  // An idle coordinator gets a request only when every other owner has this many. Each owner's pass
  // streams all shards from DRAM, so on gigabit links one owner decodes 3 requests 1.7 times as
  // fast as three. It is 1 because packed prompts share one owner's link, which delayed the last
  // first token 1.4 to 1.9 times. Set 4 for long answers to short prompts (journal/trade-offs.md).
  uint32_t min_jobs_per_owner = station::kDefaultMinJobsPerOwner;
  uint32_t max_jobs_per_owner = station::kDefaultMaxJobsPerOwner;  // Answers that are taken over
                                                                   // from a failed owner exceed it.
  // Requests without an owner. A replica counts its mirror and its own uncommitted submissions,
  // so one burst sent to several replicas can exceed these limits by the others' uncommitted ones.
  uint32_t max_queued_requests = 1024;
  uint32_t max_queued_requests_per_user = 512;
  // A request is refused when its stalled time reaches this; see ProgressClock.
  Duration refusal_timeout = std::chrono::seconds(60);
  Duration max_prefill_token_time = kMaxPrefillTokenTime;
  // A request that no client has read for this long runs only while no other request is active.
  Duration unread_timeout = std::chrono::seconds(10);
  // An unread request that still waits after this long is refused.
  Duration max_unread_time = std::chrono::hours(1);
  // A drain that nobody ends, of the station or of one coordinator, ends after this long.
  Duration max_drain_time = std::chrono::minutes(30);
  // A request that waits for a drain or a model change is refused after this long.
  Duration max_maintenance_wait = std::chrono::hours(1);
  // A coordinator that has been silent for this long no longer holds back the cluster version.
  Duration max_absence_time = std::chrono::minutes(2);
  // The timeout of a submission that waits for its min_cluster_version.
  Duration max_upgrade_wait = std::chrono::minutes(10);
  // Durably saves the snapshot that precedes the migrations. Runs on the background thread.
  std::function<Status(const std::string& content)> save_snapshot = [](const std::string&) {
    return Status();
  };

  // For the requests that cannot be deleted: the active and the undelivered ones, and those
  // finished within kMinRetentionPeriod. One user's may take at most as many bytes as remain free.
  // Files and batches count towards the total.
  uint64_t max_protected_bytes = uint64_t{48} << 20;
  // A user with at most user_reserve_bytes of those requests may also use these further bytes, so
  // that no other users can lock that user out.
  uint64_t reserve_bytes = uint64_t{32} << 20;
  uint64_t user_reserve_bytes = 100 << 10;

  // Finished requests are deleted when any of these limits is exceeded; see ListExpiredRequests.
  Duration retention_period = std::chrono::hours(24);
  uint32_t max_retained_requests = 10000;
  uint64_t max_retained_bytes = uint64_t{32} << 20;

  // An owner commits tokens at most this often; the first and last token are committed at once.
  Duration commit_interval = std::chrono::milliseconds(100);
  // Calls that need the store fail with kUnavailable after this long.
  Duration store_timeout = std::chrono::seconds(10);
};

}  // namespace codedlm::coordinator
