#include "coordinator/registry/registry_replica.h"

#include <set>
#include <utility>

#include "cooperative/member_key.h"

namespace codedlm::coordinator {
namespace {

constexpr Duration kRegistryTickInterval = std::chrono::milliseconds(500);
// Bounds the writes that a submission can wait behind.
constexpr size_t kMaxPendingCommitCount = 128;

}  // namespace

RegistryReplica::RegistryReplica(cooperative::Registry initial, std::string station_name,
                                 EventLoop& loop, Transport& peers,
                                 const std::vector<std::string>& peer_names, RequestLog& log,
                                 ChangeListener on_changed)
    : registry_(std::move(initial)),
      station_name_(std::move(station_name)),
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

void RegistryReplica::UpdatePeer(uint32_t peer_index, Peer& peer) {
  // A peer from a fleet file may be outside the cooperative, and must not learn its members.
  const cooperative::RegistryRecord* station =
      registry_.FindRecord(cooperative::kStationRecordPrefix, peer_names_.at(peer_index));
  if (station == nullptr || station->is_revoked) return;
  const cooperative::RegistrySummary& summary = registry_.GetSummary();
  const bool has_changed = std::exchange(peer.sent_summary, summary) != summary;
  if (peer.received_summary) {
    // The peer's summary lags behind a slow link, but the buckets that were sent will arrive.
    cooperative::RegistrySummary expected_summary = *peer.received_summary;
    for (size_t index = 0; index < summary.size(); ++index) {
      if (std::exchange(peer.sent_bucket_hashes[index], summary[index]) == summary[index])
        expected_summary[index] = summary[index];
    }
    for (auto& bucket : registry_.ListDifferingBuckets(expected_summary)) {
      transport_.SendFrame(peer_index,
                           {cooperative::EncodeRegistryUpdate({{}, std::move(bucket)})});
    }
  }
  if (has_changed) transport_.SendFrame(peer_index, {cooperative::EncodeRegistryUpdate({summary})});
}

void RegistryReplica::OnFrame(uint32_t peer_index, Frame frame) {
  const Result<cooperative::RegistryUpdate> update =
      cooperative::DecodeRegistryUpdate(frame.header);
  // A peer from a fleet file may belong to another cooperative.
  if (!update.IsOk() || !registry_.MergeRecords(update->signed_records).IsOk() || !update->summary)
    return;
  peers_[peer_index].received_summary = update->summary;
}

}  // namespace codedlm::coordinator
