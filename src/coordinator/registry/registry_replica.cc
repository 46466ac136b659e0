#include "coordinator/registry/registry_replica.h"

#include <algorithm>
#include <bit>
#include <set>
#include <utility>

#include "cooperative/legacy_revocations.h"
#include "cooperative/member_key.h"

namespace codedlm::coordinator {
namespace {

constexpr Duration kRegistryTickInterval = std::chrono::milliseconds(500);
// Bounds the writes that a submission can wait behind.
constexpr size_t kMaxPendingCommitCount = 128;
constexpr size_t kMaxPendingBucketCount = 16;  // For each peer.
// The number of peers that may be asked for one bucket doubles after each such interval.
constexpr Duration kBucketRetryInterval = std::chrono::seconds(1);
// While buckets arrive, a summary for every peer in every tick would fill a slow link.
constexpr Duration kCatchUpSummaryInterval = std::chrono::seconds(4);

}  // namespace

RegistryReplica::RegistryReplica(cooperative::Registry initial, std::string station_name,
                                 EventLoop& loop, Transport& peers,
                                 const std::vector<std::string>& peer_names, RequestLog& log,
                                 ChangeListener on_changed)
    : registry_(std::move(initial)),
      station_name_(std::move(station_name)),
      loop_(loop),
      transport_(peers),
      peer_names_(peer_names),
      log_(log),
      on_changed_(std::move(on_changed)),
      timer_(loop, kRegistryTickInterval, [this] { RunTick(); }) {
  if (const auto* record = registry_.FindRecord(cooperative::kStationRecordPrefix, station_name_))
    own_record_ = *record;
  transport_.SetHandler(*this);
}

std::optional<std::string> RegistryReplica::FindUser(std::string_view key) {
  std::optional<std::string> user = cooperative::VerifyMemberKey(registry_.GetPublicKey(), key);
  if (!user || !CheckPeersKnown().IsOk()) return std::nullopt;
  const std::string_view name = cooperative::GetMemberName(*user);
  for (const std::string& prefix :
       {std::string(cooperative::kKeyRecordPrefix) + *user,
        fmt::format("{}{}", cooperative::kIdRecordPrefix, cooperative::GetKeyId(*user)),
        std::string(cooperative::kLegacyNameRecordPrefix) + cooperative::FoldName(name),
        cooperative::MakeMemberRevocationPrefix(cooperative::GetMemberId(name))}) {
    MergeStoredRecordsWithPrefix(prefix);
  }
  return IsStationRemoved() || registry_.IsKeyRevoked(*user) ? std::nullopt : user;
}

bool RegistryReplica::IsMemberRevoked(const std::string& user) const {
  return cooperative::GetMemberName(user) != user && registry_.IsKeyRevoked(user);
}

Status RegistryReplica::CheckPeersKnown() {
  if (has_read_store_) return {};
  CODEDLM_RETURN_IF_ERROR(log_.CheckStoreAccess());
  has_read_store_ = true;
  MergeStoredRecordsWithPrefix("");
  ReportChanges();
  return {};
}

void RegistryReplica::ReportChanges() {
  if (std::exchange(reported_summary_, registry_.GetSummary()) != registry_.GetSummary())
    on_changed_(registry_);
}

bool RegistryReplica::IsStationRemoved() {
  return IsStationRemoved(station_name_) || registry_.IsStationRemoved(own_record_);
}

bool RegistryReplica::IsStationRemoved(const std::string& name) {
  MergeStoredRecordsWithPrefix(fmt::format("{}{}#", cooperative::kFormerStationRecordPrefix, name));
  MergeStoredRecordsWithPrefix(std::string(cooperative::kStationRecordPrefix) + name);
  const auto* record = registry_.FindRecord(cooperative::kStationRecordPrefix, name);
  return record != nullptr && registry_.IsStationRemoved(*record);
}

void RegistryReplica::ExchangeRecords(
    const cooperative::RegistryUpdate& request,
    std::function<void(Result<cooperative::RegistryUpdate>)> on_done) {
  if (Status status = registry_.MergeRecords(request.signed_records); !status.IsOk()) {
    return on_done(std::move(status));
  }
  auto send_reply = [this, summary = request.summary,
                     on_done = std::move(on_done)](const Status& status) {
    if (!status.IsOk()) return on_done(status);
    const uint64_t bucket_mask = summary ? registry_.CompareSummary(*summary) : 0;
    on_done(cooperative::RegistryUpdate{registry_.GetSummary(),
                                        registry_.ListBucketRecords(bucket_mask)});
  };
  // The reply to a differing summary confirms nothing, and a failure would keep the records away.
  const auto confirm_records = [this, send_reply, summary = request.summary,
                                has_records =
                                    !request.signed_records.empty()](const Status& status) {
    MergeStoredRecordsWithPrefix("");
    const bool is_confirmation = has_records || summary == registry_.GetSummary();
    status.IsOk() && is_confirmation ? ProtectRecords(send_reply) : send_reply(status);
  };
  log_.SynchronizeMirror(guard_.WrapCallback([this, confirm_records](const Status& status) {
    if (!status.IsOk()) return confirm_records(status);
    commit_waiters_.emplace_back(confirm_records);
    CommitMissingRecords();
  }));
}

void RegistryReplica::RunTick() {
  MergeStoredRecordsWithPrefix("");
  if (log_.CheckStoreAccess().IsOk()) {
    has_read_store_ = true;
    CancelRevokedRequests();
    CommitMissingRecords();
  }
  if (has_read_store_) ReportChanges();
  has_slow_peer_ = std::ranges::any_of(
      peers_, [](const auto& peer) { return !peer.second.pending_hashes.empty(); });
  RequestMissingBuckets(/*is_tick=*/true);
  for (auto& [index, peer] : peers_) UpdatePeer(index, peer);
}

void RegistryReplica::MergeStoredRecordsWithPrefix(const std::string& prefix) {
  const RegistryEntries& entries = log_.GetRegistryEntries();
  for (auto position = entries.lower_bound(prefix);
       position != entries.end() && position->first.starts_with(prefix); ++position) {
    const RegistryEntry& entry = position->second;
    if (std::exchange(stored_serials_[entry.name], entry.serial) == entry.serial) continue;
    // A station that has moved to another cooperative still stores the records of the former one.
    static_cast<void>(registry_.MergeRecord(entry.signed_record));
  }
}

// The log cancels the requests of an entry's `revoked_user`, and the revocation of a name or an ID
// names no user. An entry without a record supplies it.
void RegistryReplica::CancelRevokedRequests() {
  std::set<std::string> users;
  for (const ListedRequest& listed : log_.ListRequests()) {
    if (!listed.request->IsFinished()) users.insert(listed.request->spec.user);
  }
  for (const std::string& user : users) {
    const std::string name = "user/" + user;
    if (IsMemberRevoked(user) && !log_.GetRegistryEntries().contains(name)) {
      log_.PutRegistryEntry({.name = name, .revoked_user = user}, [](const Status&) {});
    }
  }
}

void RegistryReplica::CommitMissingRecords() {
  if (pending_commit_count_ > 0) return;
  const RegistryEntries& entries = log_.GetRegistryEntries();
  for (const auto& [name, record] : registry_.GetRecords()) {
    if (!commit_error_.IsOk() || pending_commit_count_ == kMaxPendingCommitCount) break;
    const auto entry = entries.find(name);
    if (entry != entries.end() && entry->second.serial >= record.serial) continue;
    const bool revokes_key = record.is_revoked && name.starts_with(cooperative::kKeyRecordPrefix);
    ++pending_commit_count_;
    log_.PutRegistryEntry(
        {name, record.serial, revokes_key ? record.GetSubject() : "", record.signed_bytes},
        guard_.WrapCallback([this](const Status& status) { FinishCommit(status); }));
  }
  if (pending_commit_count_ > 0) return;
  const Status status = std::exchange(commit_error_, {});
  for (const auto& waiter : std::exchange(commit_waiters_, {})) waiter(status);
}

void RegistryReplica::FinishCommit(const Status& status) {
  if (!status.IsOk()) commit_error_ = status;
  --pending_commit_count_;
  CommitMissingRecords();
}

// A record can be in the mirror although its commit was never protected. Writing any entry again
// changes nothing, and protects the mirror's whole revision.
void RegistryReplica::ProtectRecords(RequestLog::StatusCallback on_done) {
  const RegistryEntries& entries = log_.GetRegistryEntries();
  if (entries.empty()) return on_done({});
  log_.PutRegistryEntry(entries.begin()->second, guard_.WrapCallback(std::move(on_done)));
}

// A peer from a fleet file may be outside the cooperative, and must not learn its members.
bool RegistryReplica::IsMemberStation(const std::string& name) const {
  const cooperative::RegistryRecord* station =
      registry_.FindRecord(cooperative::kStationRecordPrefix, name);
  return station != nullptr && !registry_.IsStationRemoved(*station);
}

// A peer disconnects from a removed station once it has the removal, so it can request nothing
// later. The removals go last, because each can end a connection of the peer.
void RegistryReplica::SendAllMissingRecords(uint32_t peer_index, Peer& peer) {
  const cooperative::RegistrySummary& summary = registry_.GetSummary();
  if (std::exchange(peer.sent_summaries.summary, summary) == summary) return;
  const uint64_t bucket_mask = registry_.CompareSummary(
      peer.buckets[kFullScope].received_summary.value_or(cooperative::RegistrySummary()));
  cooperative::RegistryUpdate removals;
  for (const auto& [name, record] : registry_.GetRecords()) {
    if ((bucket_mask >> record.bucket_index & 1) == 0) continue;
    if (record.is_revoked && (name.starts_with(cooperative::kStationRecordPrefix) ||
                              name.starts_with(cooperative::kFormerStationRecordPrefix))) {
      removals.signed_records.push_back(record.signed_bytes);
    } else {
      transport_.SendFrame(peer_index,
                           {cooperative::EncodeRegistryUpdate({{}, {record.signed_bytes}})});
    }
  }
  transport_.SendFrame(peer_index, {cooperative::EncodeRegistryUpdate(removals)});
}

void RegistryReplica::UpdatePeer(uint32_t peer_index, Peer& peer) {
  if (!IsMemberStation(peer_index)) return;
  if (IsStationRemoved(station_name_)) return SendAllMissingRecords(peer_index, peer);
  const bool is_deferred = peer.sent_summaries.priority_summary == registry_.GetPrioritySummary() &&
                           !bucket_request_times_.empty() &&
                           loop_.GetTime() < peer.summary_send_time + kCatchUpSummaryInterval;
  if (is_deferred || peer.sent_summaries.summary == registry_.GetSummary()) return;
  peer.summary_send_time = loop_.GetTime();
  peer.sent_summaries = {.summary = registry_.GetSummary(),
                         .priority_summary = registry_.GetPrioritySummary()};
  transport_.SendFrame(peer_index, {cooperative::EncodeRegistryUpdate(peer.sent_summaries)});
}

// A peer that offers its priority records separately is asked for a full bucket only while it has
// no pending request, so a revocation waits behind at most one. Each is asked once in a tick,
// unless it must replace a slow peer.
void RegistryReplica::RequestMissingBuckets(bool is_tick) {
  for (const auto* summary : {&registry_.GetSummary(), &registry_.GetPrioritySummary()})
    known_bucket_hashes_.insert(summary->begin(), summary->end());
  std::map<uint64_t, size_t> request_counts;  // Of the pending requests, by unknown hash.
  std::vector<uint32_t> source_indices;
  for (const auto& [peer_index, peer] : peers_) {
    if (!IsMemberStation(peer_index)) continue;
    source_indices.push_back(peer_index);
    for (const uint64_t hash : peer.pending_hashes) {
      if (!known_bucket_hashes_.contains(hash)) ++request_counts[hash];
    }
  }
  std::ranges::stable_sort(source_indices, {}, [this](uint32_t peer_index) {
    return peers_.at(peer_index).pending_hashes.size();
  });
  for (const uint32_t peer_index : source_indices) {
    if (!peers_.at(peer_index).buckets[kPriorityScope].received_summary) {
      RequestBuckets(peer_index, kFullScope, kMaxPendingBucketCount, request_counts);
      continue;
    }
    RequestBuckets(peer_index, kPriorityScope, kMaxPendingBucketCount, request_counts);
    if (is_tick || has_slow_peer_) RequestBuckets(peer_index, kFullScope, 1, request_counts);
  }
  std::erase_if(bucket_request_times_,
                [&](const auto& entry) { return !request_counts.contains(entry.first); });
}

// Requests each unknown hash from one peer that has it, so an outdated bucket never delays a
// current one. An overdue bucket is also requested from peers without a pending request, which
// limits the duplicates if the slow link is this station's.
void RegistryReplica::RequestBuckets(uint32_t peer_index, Scope scope, size_t max_pending_count,
                                     std::map<uint64_t, size_t>& request_counts) {
  Peer& peer = peers_.at(peer_index);
  PeerBuckets& buckets = peer.buckets[scope];
  if (!buckets.received_summary) return;
  const TimePoint now = loop_.GetTime();
  const auto is_request_due = [&](uint64_t hash) {
    const auto count = request_counts.find(hash);
    if (count == request_counts.end()) return peer.pending_hashes.size() < max_pending_count;
    const int interval_count = std::bit_width(count->second);
    return peer.pending_hashes.empty() &&
           now >= bucket_request_times_[hash] + interval_count * kBucketRetryInterval;
  };
  // Stations start at different full buckets, and so get most of them from each other. A request
  // for several buckets must follow their indices, as the replies do.
  const size_t bucket_count = buckets.requested_hashes.size();
  const size_t first_index =
      max_pending_count == 1 ? ComputeDigest(ViewBytes(station_name_))[0] : 0;
  uint64_t bucket_mask = 0;
  for (size_t offset = 0; offset < bucket_count; ++offset) {
    const size_t index = (first_index + offset) % bucket_count;
    const uint64_t hash = (*buckets.received_summary)[index];
    if (buckets.requested_hashes[index] == hash || known_bucket_hashes_.contains(hash) ||
        !is_request_due(hash)) {
      continue;
    }
    buckets.requested_hashes[index] = hash;
    peer.pending_hashes.push_back(hash);
    ++request_counts[hash];
    bucket_request_times_.try_emplace(hash, now);
    bucket_mask |= uint64_t{1} << index;
  }
  if (bucket_mask == 0) return;
  cooperative::RegistryUpdate request;
  (scope == kFullScope ? request.requested_buckets : request.requested_priority_buckets) =
      bucket_mask;
  transport_.SendFrame(peer_index, {cooperative::EncodeRegistryUpdate(request)});
}

void RegistryReplica::SendRequestedBuckets(uint32_t peer_index, Scope scope, uint64_t bucket_mask) {
  if (bucket_mask == 0) return;
  Peer& peer = peers_.at(peer_index);
  const bool may_send_records = IsMemberStation(peer_index) && !IsStationRemoved(station_name_);
  const cooperative::RegistrySummary& summary =
      scope == kFullScope ? registry_.GetSummary() : registry_.GetPrioritySummary();
  for (; bucket_mask != 0; bucket_mask &= bucket_mask - 1) {
    const size_t index = std::countr_zero(bucket_mask);
    cooperative::RegistryUpdate reply{.is_bucket_reply = true};
    if (may_send_records &&
        std::exchange(peer.buckets[scope].sent_hashes[index], summary[index]) != summary[index]) {
      reply.signed_records =
          registry_.ListBucketRecords(uint64_t{1} << index, scope == kPriorityScope);
    }
    transport_.SendFrame(peer_index, {cooperative::EncodeRegistryUpdate(reply)});
  }
}

void RegistryReplica::OnFrame(uint32_t peer_index, Frame frame) {
  const Result<cooperative::RegistryUpdate> update =
      cooperative::DecodeRegistryUpdate(frame.header);
  if (!update.IsOk()) return;
  Peer& peer = peers_[peer_index];
  const bool is_expected_reply = update->is_bucket_reply && !peer.pending_hashes.empty();
  if (is_expected_reply) peer.pending_hashes.pop_front();
  // A peer from a fleet file may belong to another cooperative.
  if (!registry_.MergeRecords(update->signed_records).IsOk()) return;
  if (update->summary) {
    peer.buckets[kFullScope].received_summary = update->summary;
    peer.buckets[kPriorityScope].received_summary = update->priority_summary;
  }
  SendRequestedBuckets(peer_index, kPriorityScope, update->requested_priority_buckets);
  SendRequestedBuckets(peer_index, kFullScope, update->requested_buckets);
  if (is_expected_reply) RequestMissingBuckets(/*is_tick=*/false);
}

}  // namespace codedlm::coordinator
