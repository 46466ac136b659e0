#pragma once

#include <array>
#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/event_loop.h"
#include "base/transport.h"
#include "cooperative/registry.h"
#include "coordinator/control/log/request_log.h"

namespace codedlm::coordinator {

// A coordinator's copy of the cooperative's registry. It merges the records of the operator, of
// peer stations and of the station's store, and passes each record on to the last two.
class RegistryReplica final : private TransportHandler {
 public:
  using ChangeListener = std::function<void(const cooperative::Registry&)>;

  // Becomes the handler of `peers`. `on_changed` runs on `loop` once the store has been read, and
  // from then on soon after each change. Before that, `initial` may list stations that are removed.
  // `peer_names` is by peer index, may change, and must outlive this object.
  RegistryReplica(cooperative::Registry initial, std::string station_name, EventLoop& loop,
                  Transport& peers, const std::vector<std::string>& peer_names, RequestLog& log,
                  ChangeListener on_changed);

  // Returns the user of a member key, unless this copy or the log's mirror has its revocation.
  // After a start, no key is valid until the store has been read.
  std::optional<std::string> FindUser(std::string_view key);
  // Whether `user` has a member key that this copy revokes, also by its name or ID.
  bool IsMemberRevoked(const std::string& user) const;
  // Succeeds once the store has been read since the start, and `on_changed` has reported its peers.
  Status CheckPeersKnown();
  // A removed station gets no further revocations, so no member key is valid there.
  // That also holds after another station has taken its name.
  bool IsStationRemoved();
  // Also reads the log's mirror, so it knows of a removal before `on_changed` reports it.
  bool IsStationRemoved(const std::string& name);

  // False for a peer that only a fleet file lists.
  bool IsMemberStation(const std::string& name) const;

  // Merges an operator's `request`. Once the store has protected every record of this copy, replies
  // with the summary, and with the records that the request's summary lacks.
  void ExchangeRecords(const cooperative::RegistryUpdate& request,
                       std::function<void(Result<cooperative::RegistryUpdate>)> on_done);

 private:
  // The buckets of the records that have priority, or of all records.
  enum Scope : uint8_t { kPriorityScope, kFullScope, kScopeCount };

  struct PeerBuckets {
    std::optional<cooperative::RegistrySummary> received_summary;
    cooperative::RegistrySummary sent_hashes{};       // Of the buckets as they were last sent.
    cooperative::RegistrySummary requested_hashes{};  // Of the buckets as they were last requested.
  };

  struct Peer {
    // A peer of version 0.4.0 sends no summary of kPriorityScope.
    std::array<PeerBuckets, kScopeCount> buckets;
    cooperative::RegistryUpdate sent_summaries;
    TimePoint summary_send_time;
    std::deque<uint64_t> pending_hashes;  // Of the requested buckets without a reply, oldest first.
  };

  void RunTick();
  void ReportChanges();
  void MergeStoredRecordsWithPrefix(const std::string& prefix);
  void CancelRevokedRequests();
  void CommitMissingRecords();
  void FinishCommit(const Status& status);
  void ProtectRecords(RequestLog::StatusCallback on_done);
  bool IsMemberStation(uint32_t peer_index) const {
    return IsMemberStation(peer_names_.at(peer_index));
  }
  void SendAllMissingRecords(uint32_t peer_index, Peer& peer);
  void UpdatePeer(uint32_t peer_index, Peer& peer);
  void RequestMissingBuckets(bool is_tick);
  void RequestBuckets(uint32_t peer_index, Scope scope, size_t max_pending_count,
                      std::map<uint64_t, size_t>& request_counts);
  void SendRequestedBuckets(uint32_t peer_index, Scope scope, uint64_t bucket_mask);

  void OnConnected(const PeerIdentity& peer) override { peers_[peer.index] = {}; }
  void OnFrame(uint32_t peer_index, Frame frame) override;
  void OnDisconnected(uint32_t peer_index) override { peers_.erase(peer_index); }

  cooperative::Registry registry_;
  std::string station_name_;
  cooperative::RegistryRecord own_record_;  // In the initial registry, so it has this station's CA.
  EventLoop& loop_;
  Transport& transport_;
  const std::vector<std::string>& peer_names_;
  RequestLog& log_;
  ChangeListener on_changed_;
  std::optional<cooperative::RegistrySummary> reported_summary_;
  std::map<uint32_t, Peer> peers_;                  // The connected ones, by index.
  std::map<std::string, uint64_t> stored_serials_;  // Of the entries already merged, by name.
  // Of this copy's present and former buckets. A peer's bucket with such a hash has no new record.
  std::set<uint64_t> known_bucket_hashes_ = {0};
  // The time of the first request for each unknown bucket that has a pending one, by hash.
  std::map<uint64_t, TimePoint> bucket_request_times_;
  bool has_slow_peer_ = false;  // Whether a request was still pending at the last tick.
  bool has_read_store_ = false;
  size_t pending_commit_count_ = 0;
  Status commit_error_;  // Of the pending commits.
  std::vector<RequestLog::StatusCallback> commit_waiters_;
  CallbackGuard guard_;
  PeriodicTimer timer_;
};

}  // namespace codedlm::coordinator
