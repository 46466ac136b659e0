#include "library/library_replica.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace codedlm::library {
namespace {

constexpr Duration kTickPeriod = std::chrono::milliseconds(250);
// Also the pause after a failure of the disk, or after a peer has had nothing to give.
constexpr Duration kReplyTimeout = std::chrono::seconds(5);
// Between stations, one part at a time leaves a slow link free for the tokens of delegated jobs.
constexpr size_t kPartsPerStationRequest = 1;
constexpr size_t kPartsPerLocalRequest = 4;

Manifest CopyAncestry(const Manifest& manifest) {
  Manifest ancestry{.version = manifest.version};
  *ancestry.content.mutable_ancestor_ids() = manifest.content.ancestor_ids();
  ancestry.content.set_max_omitted_ancestor_id(manifest.content.max_omitted_ancestor_id());
  return ancestry;
}

}  // namespace

struct LibraryReplica::DiskState {
  std::optional<LibraryStore> store;
  std::string indexed_version;
};

class LibraryReplica::Link final : public TransportHandler {
 public:
  Link(LibraryReplica& replica, Transport& transport, PeerFilter is_member)
      : replica_(replica), transport_(transport), is_member_(std::move(is_member)) {}

  bool IsLocal() const { return !is_member_; }
  bool IsMember(uint32_t peer_index) const { return IsLocal() || is_member_(peer_index); }
  std::map<uint32_t, Peer>& GetPeers() { return peers_; }
  const std::map<uint32_t, Peer>& GetPeers() const { return peers_; }

  void SendMessage(uint32_t peer_index, proto::LibraryMessage message) {
    const auto peer = peers_.find(peer_index);
    if (peer == peers_.end() || !IsMember(peer_index)) return;
    const Snapshot& snapshot = *replica_.snapshot_;
    peer->second.sent_versions = {snapshot.version, snapshot.indexed_version};
    message.set_version(snapshot.version);
    message.set_indexed_version(snapshot.indexed_version);
    transport_.SendFrame(peer_index, {message.SerializeAsString()});
  }

 private:
  void OnConnected(const PeerIdentity& peer) override { peers_[peer.index] = {}; }
  void OnFrame(uint32_t peer_index, Frame frame) override {
    proto::LibraryMessage message;
    if (message.ParseFromString(frame.header))
      replica_.HandleMessage(*this, peer_index, std::move(message));
  }
  void OnDisconnected(uint32_t peer_index) override {
    peers_.erase(peer_index);
    if (replica_.source_ == std::pair<const Link*, uint32_t>(this, peer_index))
      replica_.source_ = {};
  }

  LibraryReplica& replica_;
  Transport& transport_;
  PeerFilter is_member_;
  std::map<uint32_t, Peer> peers_;  // The connected ones, by index.
};

LibraryReplica::LibraryReplica(const std::filesystem::path& directory,
                               std::shared_ptr<EVP_PKEY> public_key, EventLoop& loop,
                               TaskRunner& worker, uint64_t reserved_disk_bytes)
    : loop_(loop),
      worker_(worker),
      index_(directory),
      disk_(std::make_shared<DiskState>()),
      timer_(loop, kTickPeriod, [this] { RunTick(); }) {
  RunOnDisk(
      [directory, reserved_disk_bytes, public_key = std::move(public_key)](DiskState& disk) {
        disk.store.emplace(directory, public_key, reserved_disk_bytes);
      },
      [this] { RunTick(); });
}

LibraryReplica::~LibraryReplica() = default;

void LibraryReplica::AddTransport(Transport& transport, PeerFilter is_member) {
  transport.SetHandler(links_.emplace_back(*this, transport, std::move(is_member)));
}

void LibraryReplica::AddCoordinators(Transport& transport, uint32_t own_id, uint32_t voter_count) {
  own_id_ = own_id;
  voter_count_ = voter_count;
  AddTransport(transport, /*is_member=*/{});
}

void LibraryReplica::ExchangeMessage(proto::LibraryMessage message, bool is_recovery,
                                     std::function<void(Result<proto::LibraryMessage>)> on_done) {
  const auto reply = std::make_shared<std::optional<Result<proto::LibraryMessage>>>();
  RunOnDisk([reply, message = std::move(message)](
                DiskState& disk) { *reply = disk.store->ExchangeMessage(message); },
            [this, reply, is_recovery, on_done = std::move(on_done)] {
              is_recovering_ |= is_recovery;
              RunTick();
              on_done(std::move(**reply));
            });
}

// A former revision is served during an update only until another coordinator has indexed the later
// one.
bool LibraryReplica::IsIndexCurrent() const {
  if (!snapshot_ || snapshot_->has_damaged_manifest || is_recovering_ ||
      (snapshot_->indexed_version.empty() && !snapshot_->version.empty())) {
    return false;
  }
  for (const Link& link : links_) {
    if (!link.IsLocal()) continue;
    for (const auto& [id, peer] : link.GetPeers()) {
      const bool is_index_behind = snapshot_->indexed_version != snapshot_->version &&
                                   peer.indexed_version > snapshot_->indexed_version;
      if (HasLaterRevision(peer) || is_index_behind) return false;
    }
  }
  return true;
}

// One voter of any majority has each confirmed revision, so a revision that descends from those of
// a majority has every confirmed change. A voter with an erased disk takes either side of a
// conflict, so a majority proves nothing then.
Status LibraryReplica::CheckVoterRevisions() const {
  uint32_t ancestor_count = own_id_ < voter_count_ ? 1 : 0;
  bool has_conflict = false;
  for (const Link& link : links_) {
    for (const auto& [id, peer] : link.GetPeers()) {
      if (!link.IsLocal() || id >= voter_count_ || !peer.version) continue;
      const bool is_ancestor = DescendsFrom(snapshot_->ancestry, {.version = *peer.version});
      ancestor_count += is_ancestor ? 1 : 0;
      has_conflict |= !is_ancestor;
    }
  }
  if (!has_conflict && ancestor_count > voter_count_ / 2) return {};
  return {StatusCode::kUnavailable,
          has_conflict ? "the coordinator's revision of the library conflicts with another "
                         "coordinator's; run `codedlm library sync`"
                       : "the coordinator is loading the library"};
}

Result<std::optional<PassageIndex>> LibraryReplica::GetIndex() const {
  if (!IsIndexCurrent()) {
    return MakeError(StatusCode::kUnavailable, "the coordinator is loading the library{}{}",
                     index_error_.IsOk() ? "" : ": ", index_error_.GetMessage());
  }
  CODEDLM_RETURN_IF_ERROR(CheckVoterRevisions());
  return snapshot_->version.empty() ? std::nullopt : std::optional(index_);
}

bool LibraryReplica::HasConflict() const {
  if (!snapshot_) return false;
  for (const Link& link : links_) {
    for (const auto& [id, peer] : link.GetPeers()) {
      if (link.IsLocal() && id < voter_count_ && peer.version && !HasLaterRevision(peer) &&
          !DescendsFrom(snapshot_->ancestry, {.version = *peer.version})) {
        return true;
      }
    }
  }
  return false;
}

bool LibraryReplica::HasOnlyCopy() const {
  if (!snapshot_) return false;
  bool has_peer = false;
  for (const Link& link : links_) {
    if (!link.IsLocal()) continue;
    for (const auto& [id, peer] : link.GetPeers()) {
      if (peer.version.value_or("") >= snapshot_->version) return false;
      has_peer = true;
    }
  }
  return has_peer;
}

void LibraryReplica::ReportIndexError(const Status& error) {
  if (error.GetCode() != StatusCode::kCorruption || is_indexing_) return;
  spdlog::warn("{}; building it again", error.GetMessage());
  snapshot_->indexed_version.clear();
  UpdateIndex(/*deletes_index=*/true);
}

void LibraryReplica::RunOnDisk(std::function<void(DiskState&)> work, EventLoop::Task on_done) {
  const auto snapshot = std::make_shared<Snapshot>();
  worker_.SubmitTask({.work =
                          [disk = disk_, snapshot, work = std::move(work)](size_t) {
                            work(*disk);
                            *snapshot = {disk->store->GetManifest().version,
                                         disk->store->HasMissingParts(),
                                         disk->store->HasDamagedManifest(),
                                         disk->indexed_version,
                                         disk->store->GetConflictingVersions(),
                                         CopyAncestry(disk->store->GetManifest())};
                          },
                      .on_done = guard_.WrapCallback([this, snapshot, done = std::move(on_done)] {
                        snapshot_ = *snapshot;
                        done();
                      })});
}

bool LibraryReplica::HasLaterRevision(const Peer& peer) const {
  return peer.version > snapshot_->version &&
         !snapshot_->conflicting_versions.contains(*peer.version);
}

void LibraryReplica::RunTick() {
  if (!snapshot_) return;
  if (snapshot_->indexed_version == snapshot_->version) is_recovering_ = false;
  for (Link& link : links_) {
    for (const auto& [peer_index, peer] : link.GetPeers()) {
      if (peer.sent_versions != std::pair(snapshot_->version, snapshot_->indexed_version))
        link.SendMessage(peer_index, {});
    }
  }
  if (!is_merging_ && (source_.first == nullptr || loop_.GetTime() >= source_deadline_))
    SelectSource();
  if (snapshot_->indexed_version != snapshot_->version && !is_indexing_ &&
      loop_.GetTime() >= next_index_time_) {
    UpdateIndex(/*deletes_index=*/false);
  }
}

void LibraryReplica::UpdateIndex(bool deletes_index) {
  is_indexing_ = true;
  const auto status = std::make_shared<Status>();
  RunOnDisk(
      [index = index_, status, deletes_index](DiskState& disk) {
        if (!deletes_index) *status = index.UpdateIndex(*disk.store);
        if (deletes_index || status->GetCode() == StatusCode::kCorruption ||
            status->GetCode() == StatusCode::kResourceExhausted) {
          disk.indexed_version.clear();
          index.DeleteIndex();
          *status = index.UpdateIndex(*disk.store);
        }
        // After a failure, the index may still have documents that were removed or replaced.
        disk.indexed_version = status->IsOk() ? disk.store->GetManifest().version : "";
      },
      [this, status] {
        is_indexing_ = false;
        index_error_ = *status;
        if (status->IsOk()) {
          spdlog::info("indexed the library {}", snapshot_->version);
        } else {
          spdlog::warn("cannot index the library: {}", status->GetMessage());
          next_index_time_ = loop_.GetTime() + kReplyTimeout;
        }
        RunTick();
      });
}

// Prefers this station's coordinators, and then the peer that was asked longest ago.
void LibraryReplica::SelectSource() {
  source_ = {};
  std::optional<std::tuple<bool, TimePoint, Link*, uint32_t>> best;
  for (Link& link : links_) {
    for (const auto& [peer_index, peer] : link.GetPeers()) {
      const bool has_data = HasLaterRevision(peer) ||
                            (peer.version == snapshot_->version && snapshot_->has_missing_parts);
      const bool is_due = peer.request_time == TimePoint() ||
                          loop_.GetTime() >= peer.request_time + 2 * kReplyTimeout;
      const std::tuple candidate(!link.IsLocal(), peer.request_time, &link, peer_index);
      if (has_data && is_due && link.IsMember(peer_index) && (!best || candidate < *best))
        best = candidate;
    }
  }
  if (best) ContinueFetch(*std::get<Link*>(*best), std::get<uint32_t>(*best), {});
}

void LibraryReplica::ContinueFetch(Link& link, uint32_t peer_index, proto::LibraryMessage reply) {
  const auto request = std::make_shared<std::optional<proto::LibraryMessage>>();
  const auto has_failed = std::make_shared<bool>();
  is_merging_ = true;
  RunOnDisk(
      [request, has_failed, reply = std::move(reply),
       version = *link.GetPeers()[peer_index].version,
       part_count = link.IsLocal() ? kPartsPerLocalRequest : kPartsPerStationRequest](auto& disk) {
        const Result<bool> has_new_data = disk.store->MergeData(reply);
        if (!has_new_data.IsOk())
          spdlog::warn("cannot store the library: {}", has_new_data.GetStatus().GetMessage());
        *has_failed = !has_new_data.IsOk() || (reply.is_reply() && !*has_new_data);
        if (*has_failed || !disk.store->AddRequests(version, part_count, request->emplace()))
          request->reset();
      },
      [this, &link, peer_index, request, has_failed] {
        is_merging_ = false;
        source_ = {};
        const auto peer = link.GetPeers().find(peer_index);
        if (peer == link.GetPeers().end()) return;
        peer->second.request_time = *request || *has_failed ? loop_.GetTime() : TimePoint();
        if (!*request) return;
        source_ = {&link, peer_index};
        source_deadline_ = loop_.GetTime() + kReplyTimeout;
        link.SendMessage(peer_index, **request);
      });
}

void LibraryReplica::ServeRequest(Link& link, uint32_t peer_index, proto::LibraryMessage request) {
  const auto reply = std::make_shared<proto::LibraryMessage>();
  reply->set_is_reply(true);
  link.GetPeers()[peer_index].is_being_served = true;
  RunOnDisk([reply, request = std::move(request)](
                DiskState& disk) { disk.store->AddRequestedData(request, *reply); },
            [&link, peer_index, reply] {
              const auto peer = link.GetPeers().find(peer_index);
              if (peer != link.GetPeers().end()) peer->second.is_being_served = false;
              link.SendMessage(peer_index, *reply);
            });
}

// A reply after its deadline is merged too, or a slow link would never deliver a part.
void LibraryReplica::HandleMessage(Link& link, uint32_t peer_index, proto::LibraryMessage message) {
  Peer& peer = link.GetPeers()[peer_index];
  peer.version = message.version();
  peer.indexed_version = message.indexed_version();
  if (!snapshot_ || !link.IsMember(peer_index)) return;
  if (message.is_reply()) {
    if (is_merging_) return;
    ContinueFetch(link, peer_index, std::move(message));
  } else if (!peer.is_being_served &&
             (message.requests_manifest() || message.requested_parts_size() > 0)) {
    ServeRequest(link, peer_index, std::move(message));
  }
}

}  // namespace codedlm::library
