#include "coordinator/registry/registry_replica.h"

#include <algorithm>
#include <bit>
#include <set>
#include <utility>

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
  if (!user || (!has_read_store_ && !log_.CheckStoreAccess().IsOk())) return std::nullopt;
  for (const std::string& name : cooperative::ListRevocationNames(*user)) MergeStoredRecord(name);
  MergeStoredRecordsWithPrefix(cooperative::MakeHistoryPrefix(cooperative::GetMemberName(*user)));
  return IsStationRemoved() || registry_.IsKeyRevoked(*user) ? std::nullopt : user;
}

bool RegistryReplica::IsStationRemoved() {
  MergeStoredRecordsWithPrefix(std::string(cooperative::kFormerStationRecordPrefix) +
                               station_name_ + '#');
  return IsStationRemoved(station_name_) || registry_.HasSeenRemoval(own_record_);
}

bool RegistryReplica::IsStationRemoved(const std::string& name) {
  const std::string record_name = std::string(cooperative::kStationRecordPrefix) + name;
  MergeStoredRecord(record_name);
  const auto record = registry_.GetRecords().find(record_name);
  return record != registry_.GetRecords().end() && record->second.is_revoked;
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
    cooperative::RegistryUpdate reply{registry_.GetSummary()};
    for (const auto& bucket : registry_.ListDifferingBuckets(summary.value_or(*reply.summary))) {
      reply.signed_records.insert(reply.signed_records.end(), bucket.begin(), bucket.end());
    }
    on_done(std::move(reply));
  };
  // The reply to a differing summary confirms nothing, and a failure would keep the records away.
  const auto confirm_records = [this, send_reply, summary = request.summary,
                                has_records =
                                    !request.signed_records.empty()](const Status& status) {
    MergeStoredRecords();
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
  MergeStoredRecords();
  if (log_.CheckStoreAccess().IsOk()) {
    has_read_store_ = true;
    CancelRevokedRequests();
    CommitMissingRecords();
  }
  if (has_read_store_ &&
      std::exchange(reported_summary_, registry_.GetSummary()) != registry_.GetSummary()) {
    on_changed_(registry_);
  }
  RequestMissingBuckets();
  for (auto& [index, peer] : peers_) UpdatePeer(index, peer);
}

void RegistryReplica::MergeStoredRecords() {
  for (const auto& [name, entry] : log_.GetRegistryEntries()) {
    if (std::exchange(stored_serials_[name], entry.serial) != entry.serial) MergeStoredRecord(name);
  }
}

void RegistryReplica::MergeStoredRecordsWithPrefix(const std::string& prefix) {
  const RegistryEntries& entries = log_.GetRegistryEntries();
  for (auto entry = entries.lower_bound(prefix);
       entry != entries.end() && entry->first.starts_with(prefix); ++entry) {
    MergeStoredRecord(entry->first);
  }
}

void RegistryReplica::MergeStoredRecord(const std::string& name) {
  const auto entry = log_.GetRegistryEntries().find(name);
  if (entry == log_.GetRegistryEntries().end()) return;
  // A station that has moved to another cooperative still stores the records of the former one.
  static_cast<void>(registry_.MergeRecord(entry->second.signed_record));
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
    if (cooperative::GetMemberName(user) != user && registry_.IsKeyRevoked(user) &&
        !log_.GetRegistryEntries().contains(name)) {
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
bool RegistryReplica::IsMemberStation(uint32_t peer_index) const {
  const cooperative::RegistryRecord* station =
      registry_.FindRecord(cooperative::kStationRecordPrefix, peer_names_.at(peer_index));
  return station != nullptr && !station->is_revoked;
}

// A peer disconnects from this station once it has that record, so it can request nothing later.
bool RegistryReplica::HasOwnRemoval() const {
  const auto* record = registry_.FindRecord(cooperative::kStationRecordPrefix, station_name_);
  return record != nullptr && record->is_revoked;
}

// A removed station sends the removals last, because each can end a connection of the peer.
void RegistryReplica::SendDifferingBuckets(uint32_t peer_index, Peer& peer) {
  const cooperative::RegistrySummary& summary = registry_.GetSummary();
  // The peer's summary lags behind a slow link, but the buckets that were sent will arrive.
  auto expected_summary = peer.received_summary.value_or(cooperative::RegistrySummary());
  for (size_t index = 0; index < summary.size(); ++index) {
    if (std::exchange(peer.sent_bucket_hashes[index], summary[index]) == summary[index])
      expected_summary[index] = summary[index];
  }
  std::set<std::string> removals;
  if (HasOwnRemoval()) {
    for (const auto& station : registry_.ListRecords(cooperative::kStationRecordPrefix)) {
      if (station.is_revoked) removals.insert(station.signed_bytes);
    }
  }
  const auto send_records = [&](std::vector<std::string> records) {
    if (records.empty()) return;
    transport_.SendFrame(peer_index, {cooperative::EncodeRegistryUpdate({{}, std::move(records)})});
  };
  const auto is_removal = [&](const std::string& record) { return removals.contains(record); };
  std::vector<std::string> deferred_records;
  for (auto& bucket : registry_.ListDifferingBuckets(expected_summary)) {
    std::ranges::copy_if(bucket, std::back_inserter(deferred_records), is_removal);
    std::erase_if(bucket, is_removal);
    send_records(std::move(bucket));
  }
  send_records(std::move(deferred_records));
}

void RegistryReplica::UpdatePeer(uint32_t peer_index, Peer& peer) {
  if (!IsMemberStation(peer_index)) return;
  const cooperative::RegistrySummary& summary = registry_.GetSummary();
  if (peer.received_summary && (!peer.uses_bucket_requests || HasOwnRemoval())) {
    SendDifferingBuckets(peer_index, peer);
  }
  const bool is_deferred = peer.sent_summary && !bucket_request_times_.empty() &&
                           loop_.GetTime() < peer.summary_send_time + kCatchUpSummaryInterval;
  if (is_deferred || std::exchange(peer.sent_summary, summary) == summary) return;
  peer.summary_send_time = loop_.GetTime();
  transport_.SendFrame(
      peer_index,
      {cooperative::EncodeRegistryUpdate({.summary = summary, .requested_buckets = 0})});
}

// Requests each unknown hash from one peer that has it, so an outdated bucket never delays a
// current one. An overdue bucket is also requested from peers without a pending request, which
// limits the duplicates if the slow link is this station's.
void RegistryReplica::RequestMissingBuckets() {
  known_bucket_hashes_.insert(registry_.GetSummary().begin(), registry_.GetSummary().end());
  std::map<uint64_t, size_t> request_counts;  // Of the pending requests, by unknown hash.
  std::vector<uint32_t> source_indices;
  for (const auto& [peer_index, peer] : peers_) {
    if (!peer.uses_bucket_requests || !IsMemberStation(peer_index)) continue;
    source_indices.push_back(peer_index);
    for (const uint64_t hash : peer.pending_hashes) {
      if (!known_bucket_hashes_.contains(hash)) ++request_counts[hash];
    }
  }
  std::ranges::stable_sort(source_indices, {}, [this](uint32_t peer_index) {
    return peers_.at(peer_index).pending_hashes.size();
  });
  const TimePoint now = loop_.GetTime();
  const auto is_request_due = [&](const Peer& peer, uint64_t hash) {
    const auto count = request_counts.find(hash);
    if (count == request_counts.end()) return peer.pending_hashes.size() < kMaxPendingBucketCount;
    const int interval_count = std::bit_width(count->second);
    return peer.pending_hashes.empty() &&
           now >= bucket_request_times_[hash] + interval_count * kBucketRetryInterval;
  };
  for (const uint32_t peer_index : source_indices) {
    Peer& peer = peers_.at(peer_index);
    uint64_t bucket_mask = 0;
    for (size_t index = 0; index < peer.requested_hashes.size(); ++index) {
      const uint64_t hash = (*peer.received_summary)[index];
      if (peer.requested_hashes[index] == hash || known_bucket_hashes_.contains(hash) ||
          !is_request_due(peer, hash)) {
        continue;
      }
      peer.requested_hashes[index] = hash;
      peer.pending_hashes.push_back(hash);
      ++request_counts[hash];
      bucket_request_times_.try_emplace(hash, now);
      bucket_mask |= uint64_t{1} << index;
    }
    if (bucket_mask == 0) continue;
    transport_.SendFrame(peer_index,
                         {cooperative::EncodeRegistryUpdate({.requested_buckets = bucket_mask})});
  }
  std::erase_if(bucket_request_times_,
                [&](const auto& entry) { return !request_counts.contains(entry.first); });
}

void RegistryReplica::SendRequestedBuckets(uint32_t peer_index, Peer& peer, uint64_t bucket_mask) {
  if (bucket_mask != 0 && IsMemberStation(peer_index) && HasOwnRemoval()) {
    SendDifferingBuckets(peer_index, peer);
  }
  const cooperative::RegistrySummary& summary = registry_.GetSummary();
  for (; bucket_mask != 0; bucket_mask &= bucket_mask - 1) {
    const size_t index = std::countr_zero(bucket_mask);
    cooperative::RegistryUpdate reply{.is_bucket_reply = true};
    if (IsMemberStation(peer_index) &&
        std::exchange(peer.sent_bucket_hashes[index], summary[index]) != summary[index]) {
      reply.signed_records = registry_.ListBucketRecords(index);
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
    peer.received_summary = update->summary;
    peer.uses_bucket_requests = update->requested_buckets.has_value();
  }
  SendRequestedBuckets(peer_index, peer, update->requested_buckets.value_or(0));
  if (is_expected_reply) RequestMissingBuckets();
}

}  // namespace codedlm::coordinator
