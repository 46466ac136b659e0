#pragma once

#include <functional>
#include <list>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>

#include "base/event_loop.h"
#include "base/task_runner.h"
#include "base/transport.h"
#include "library/library_store.h"
#include "library/passage_index.h"

namespace codedlm::library {

// A coordinator's copy of the library. It tells its peers the installed version, fetches a later
// one from one of them at a time, and keeps the index current. It belongs to `loop`.
class LibraryReplica {
 public:
  using PeerFilter = std::function<bool(uint32_t peer_index)>;

  // `worker` runs one task at a time, which may block, and must end before `loop` does.
  LibraryReplica(const std::filesystem::path& directory, std::shared_ptr<EVP_PKEY> public_key,
                 EventLoop& loop, TaskRunner& worker, uint64_t reserved_disk_bytes = 0);
  ~LibraryReplica();

  // Becomes the handler of `transport`, and ignores the stations that `is_member` refuses.
  void AddTransport(Transport& transport, PeerFilter is_member);
  // Becomes the handler of `transport`, which leads to the other coordinators of this station. A
  // command confirms a revision once a majority of the first `voter_count` has it.
  void AddCoordinators(Transport& transport, uint32_t own_id, uint32_t voter_count);

  // As LibraryStore::ExchangeMessage. With `is_recovery`, the revision may have been confirmed long
  // ago, so the former one is not served while it is indexed.
  void ExchangeMessage(proto::LibraryMessage message, bool is_recovery,
                       std::function<void(Result<proto::LibraryMessage>)> on_done);

  // Returns nullopt if there is no library. Fails with kUnavailable unless the index is usable, and
  // is known to be at least as recent as any confirmed revision, and to descend from it.
  Result<std::optional<PassageIndex>> GetIndex() const;
  // Whether a voter of this station reports a revision that conflicts with this one. A later
  // revision counts only once it has been refused.
  bool HasConflict() const;
  // Whether another coordinator of this station reports an earlier revision, and none reports this
  // one or a later one.
  bool HasOnlyCopy() const;
  // Builds the index again if `error`, which came from PassageIndex, means that it is damaged.
  void ReportIndexError(const Status& error);

 private:
  class Link;
  struct DiskState;

  // What the loop knows of DiskState.
  struct Snapshot {
    std::string version;
    bool has_missing_parts = false;
    bool has_damaged_manifest = false;
    std::string indexed_version;  // Empty while the index is not usable.
    std::set<std::string> conflicting_versions;
    Manifest ancestry;  // Has only the members of the installed manifest that DescendsFrom reads.
  };

  struct Peer {
    std::optional<std::string> version;  // Null until it has sent one.
    std::string indexed_version;
    std::optional<std::pair<std::string, std::string>> sent_versions;  // Installed and indexed.
    TimePoint request_time;                                            // Of the last request to it.
    bool is_being_served = false;
  };

  // Runs `work` on the worker, and then updates snapshot_ and runs `on_done` on the loop.
  void RunOnDisk(std::function<void(DiskState&)> work, EventLoop::Task on_done);
  bool HasLaterRevision(const Peer& peer) const;
  bool IsIndexCurrent() const;
  Status CheckVoterRevisions() const;
  void RunTick();
  void UpdateIndex(bool deletes_index);
  void SelectSource();
  // Merges `reply`, and sends the next request to the source.
  void ContinueFetch(Link& link, uint32_t peer_index, proto::LibraryMessage reply);
  void ServeRequest(Link& link, uint32_t peer_index, proto::LibraryMessage request);
  void HandleMessage(Link& link, uint32_t peer_index, proto::LibraryMessage message);

  EventLoop& loop_;
  TaskRunner& worker_;
  PassageIndex index_;
  std::shared_ptr<DiskState> disk_;   // Only the worker's tasks use it.
  std::optional<Snapshot> snapshot_;  // Null until the directory has been read.
  std::list<Link> links_;
  std::pair<const Link*, uint32_t> source_;  // The peer that owes a reply, or a null link.
  uint32_t own_id_ = 0;
  uint32_t voter_count_ = 1;
  Status index_error_;  // Of the last update.
  TimePoint source_deadline_;
  TimePoint next_index_time_;
  bool is_indexing_ = false;
  bool is_merging_ = false;
  bool is_recovering_ = false;  // From an exchange with `is_recovery` until the index is current.
  CallbackGuard guard_;
  PeriodicTimer timer_;
};

}  // namespace codedlm::library
