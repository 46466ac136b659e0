#include "store/content_check.h"

#include <algorithm>
#include <utility>

#include "store/content_hash.h"
#include "store/start_policy.h"

namespace codedlm::store {
namespace {

constexpr Duration kPageRetryDelay = std::chrono::milliseconds(100);
// After this time, a peer's published checksum has the revision that this member has just read.
constexpr Duration kPeerChecksumDelay = std::chrono::milliseconds(200);
constexpr Duration kDatabaseComparisonRetryDelay = std::chrono::seconds(2);

}  // namespace

ContentCheck::ContentCheck(const MemberContext& context, ResultHandler on_done)
    : MemberContext(context), on_done_(std::move(on_done)) {
  start_revision_ = GetMarkerRevision(state_.applied_marker());
  // After an upgrade, a peer's first checksum may describe data that nothing has verified.
  if (state_.has_legacy_marker() && voter_clients_.size() > 1) {
    StartDatabaseComparison();
    return;
  }
  if (state_.has_content_digest())
    references_.push_back({state_.content_digest(), /*is_own=*/true});
  const bool is_covered = state_.content_digest().revision() >= start_revision_;
  loop_.ScheduleTask(is_covered ? Duration() : kPeerChecksumDelay, guard_.WrapCallback([this] {
    AddPeerReferences();
    CompareNextReference();
  }));
}

void ContentCheck::AddPeerReferences() {
  const VoterStates voters = exchange_.GetVoterStates();
  for (uint32_t id = 0; id < voters.size(); ++id) {
    if (id != own_id_ && voters[id] != nullptr && voters[id]->has_content_digest() &&
        HasIntactData(*voters[id]) &&
        FindMemberEpoch(voters, id) == FindMemberEpoch(voters, own_id_)) {
      references_.push_back({voters[id]->content_digest()});
    }
  }
  std::ranges::stable_sort(references_, std::greater(),
                           [](const Reference& reference) { return reference.digest.revision(); });
}

void ContentCheck::CompareNextReference() {
  // Only once, because the member would never serve if each read outlasted etcd's history.
  if (references_.empty() && status_.IsOk() && !std::exchange(has_retried_, true))
    AddPeerReferences();
  if (references_.empty()) return status_.IsOk() ? CheckLaterEntries(1) : on_done_(status_);
  const Reference reference = references_.front();
  references_.pop_front();
  proto::ContentDigest empty_digest = reference.digest;
  empty_digest.clear_checksum();
  ReadDigest(own_id_, empty_digest, "", [this, reference](const Result<proto::ContentDigest>& own) {
    if (!own.IsOk()) return CompareNextReference();
    if (own->checksum() == reference.digest.checksum()) return CheckLaterEntries(own->revision());
    status_ =
        MakeError(StatusCode::kCorruption, "its content at revision {} differs from {} checksum",
                  reference.digest.revision(), reference.is_own ? "its own" : "a peer's");
    if (reference.is_own) references_.clear();
    CompareNextReference();
  });
}

void ContentCheck::CheckLaterEntries(Revision checked_revision) {
  const VoterStates voters = exchange_.GetVoterStates();
  const bool is_voter_absent = CountVotersInContact(voters) < voter_clients_.size();
  const bool has_intact_peer = CountVoters(voters, HasIntactData) >= 2;
  if (checked_revision < start_revision_ ? is_voter_absent || has_intact_peer
                                         : is_voter_absent && has_intact_peer)
    return StartDatabaseComparison();
  on_done_({});
}

void ContentCheck::StartDatabaseComparison() {
  ReadDigest(own_id_, {}, "", [this](const Result<proto::ContentDigest>& own) {
    if (own.IsOk()) return CompareNextDatabase({.own_digest = *own});
    CompareNextDatabase(
        {.next_peer_id = static_cast<uint32_t>(voter_clients_.size()), .is_compacted = true});
  });
}

void ContentCheck::CompareNextDatabase(DatabaseComparison comparison) {
  const VoterStates voters = exchange_.GetVoterStates();
  const Revision revision = comparison.own_digest.revision();
  while (comparison.next_peer_id < voters.size()) {
    const uint32_t id = comparison.next_peer_id++;
    if (id == own_id_ || voters[id] == nullptr || !voters[id]->is_running()) continue;
    auto on_digest = [=, this](const Result<proto::ContentDigest>& peer) mutable {
      if (peer.IsOk() && peer->checksum() == comparison.own_digest.checksum()) {
        dispute_.clear();
        return on_done_({});
      }
      if (peer.IsOk()) {
        comparison.differing_checksums.push_back(peer->checksum());
        dispute_ = fmt::format("this disk's content differs from that of coordinator {}", id);
      }
      comparison.is_compacted |= peer.GetStatus().GetCode() == StatusCode::kNotFound;
      CompareNextDatabase(comparison);
    };
    proto::ContentDigest empty_digest;
    empty_digest.set_revision(revision);
    return ReadDigest(id, empty_digest, "", on_digest);
  }
  ConcludeComparison(comparison);
}

void ContentCheck::ConcludeComparison(const DatabaseComparison& comparison) {
  const VoterStates voters = exchange_.GetVoterStates();
  const std::vector<uint64_t>& checksums = comparison.differing_checksums;
  if (checksums.size() == 2 && checksums[0] == checksums[1]) {
    dispute_.clear();
    return on_done_(MakeError(StatusCode::kCorruption,
                              "its content at revision {} differs from both peers'",
                              comparison.own_digest.revision()));
  }
  // Damage that was found after CheckLaterEntries explains the difference.
  const bool has_damaged_voter = CountVoters(voters, &proto::MemberState::is_damaged) > 0;
  const bool is_alone = CountVotersInContact(voters) == voters.size() && dispute_.empty();
  if ((has_damaged_voter || is_alone) && CountVoters(voters, HasIntactData) < 2 &&
      !voters[own_id_]->has_legacy_marker()) {
    dispute_.clear();
    return on_done_({});
  }
  // As in CompareNextReference, a second compaction ends the check.
  if (comparison.is_compacted && dispute_.empty() && std::exchange(has_retried_, true))
    return on_done_({});
  loop_.ScheduleTask(kDatabaseComparisonRetryDelay,
                     guard_.WrapCallback([this] { StartDatabaseComparison(); }));
}

void ContentCheck::ReadDigest(uint32_t id, proto::ContentDigest digest,
                              const std::string& first_key, DigestCallback on_digest) {
  const Revision revision = digest.revision();
  auto on_page = [this, id, first_key, digest = std::move(digest),
                  on_digest = std::move(on_digest)](const Result<RangePage>& page) mutable {
    if (!page.IsOk()) {
      if (id != own_id_ || page.GetStatus().GetCode() == StatusCode::kNotFound)
        return on_digest(page.GetStatus());
      return loop_.ScheduleTask(kPageRetryDelay, guard_.WrapCallback([=, this] {
        ReadDigest(id, digest, first_key, on_digest);
      }));
    }
    digest.set_revision(page->revision);
    for (const KeyChange& entry : page->entries)
      digest.set_checksum(digest.checksum() + HashEntry(HashKey(entry.key), entry));
    if (!page->has_more) return on_digest(digest);
    ReadDigest(id, digest, page->entries.back().key + '\0', on_digest);
  };
  voter_clients_[id]->ReadRange(first_key, revision, guard_.WrapCallback(on_page));
}

}  // namespace codedlm::store
