#include "coordinator/cache/prefix_exchange.h"

#include <algorithm>

#include "coordinator/rounds/tick.h"
#include "protocol/frames.h"

namespace codedlm::coordinator {
namespace {

constexpr uint64_t kReplyTimeoutTicks = ConvertToTicks(std::chrono::seconds(2));
// How long an owner without other prompts waits for a peer's next block before it computes the
// block itself.
constexpr uint64_t kPendingTimeoutTicks = ConvertToTicks(std::chrono::seconds(30));

void RecordSavedBlock(uint32_t index, CachedSequence& sequence) {
  const uint32_t previous_index = sequence.GetNextSavedIndex();
  const size_t block_count = sequence.GetBlocks().size();
  if (index > block_count && (previous_index <= block_count || index < previous_index))
    sequence.SetNextSavedIndex(index);
}

}  // namespace

PrefixExchange::PrefixExchange(BlockCache& cache, CoordinatorLinks& peers, BlockArchive* archive,
                               IntentSource get_intent)
    : cache_(cache), peers_(peers), archive_(archive), get_intent_(std::move(get_intent)) {
  peers_.AddObserver(*this);
}

bool PrefixExchange::StartLookup(const std::shared_ptr<CachedSequence>& sequence,
                                 std::function<void()> on_done) {
  sequence->SetNextSavedIndex(0);
  return SendQuery(
      {.sequence = sequence, .on_done = std::move(on_done), .progress_tick = peers_.GetTick()});
}

void PrefixExchange::HandleTick(bool is_owner_prefilling) {
  const uint64_t tick = peers_.GetTick();
  for (auto& [query_id, lookup] : std::exchange(lookups_, {})) {
    if (is_owner_prefilling) lookup.progress_tick = tick;
    if (tick - lookup.progress_tick >= kPendingTimeoutTicks) {
      lookup.on_done();
    } else if (!lookup.is_disk_pending && (!peers_.IsResponsive(lookup.peer) ||
                                           tick - lookup.query_tick >= kReplyTimeoutTicks)) {
      SkipPeer(lookup);
      ContinueLookup(lookup);
    } else if (lookup.is_peer_pending || lookup.is_disk_pending) {
      ContinueLookup(lookup);
    } else {
      lookups_.emplace(query_id, std::move(lookup));
    }
  }
}

bool PrefixExchange::DetectNewDisk() {
  const uint32_t count = archive_ ? archive_->CountOpenCoordinators() : 0;
  if (std::exchange(open_disk_count_, count) == count) return false;
  for (auto& [query_id, lookup] : lookups_) lookup.miss_count = 0;
  return true;
}

void PrefixExchange::OnCoordinatorMessage(uint32_t peer, const proto::CacheExchangeMessage& message,
                                          const SharedBytes& payload) {
  if (message.has_block()) AddRemoteBlock(cache_, message.block(), payload);
  if (message.has_prefix_query()) AnswerQuery(peer, message.prefix_query());
  if (message.has_prefix_reply()) HandleReply(message.prefix_reply());
}

void PrefixExchange::AnswerQuery(uint32_t peer, const proto::PrefixQuery& query) {
  bool is_pending = false;
  uint32_t index = query.first_index();
  const std::vector<Digest> names =
      protocol::SplitBlockNames(query.names()).value_or(std::vector<Digest>());
  for (const Digest& name : names) {
    if (CacheBlock* block = cache_.FindBlock(name)) cache_.RequireSketch(*block);
  }
  for (const Digest& name : names) {
    CacheBlock* block = cache_.FindBlock(name);
    const bool is_known = block != nullptr && cache_.VerifyMetadata(*block);
    if (!is_known || !(cache_.IsStored(*block) || IsWritePending(*block))) {
      const std::span rest = std::span(names).subspan(index - query.first_index());
      is_pending = (archive_ && archive_->RestoreBlocks(peer, rest, index)) ||
                   (!is_known && ClaimBlock(peer, name, index));
      break;
    }
    if (!cache_.IsStored(*block) || !peers_.CanSend(peer) || !cache_.RequireSketch(*block)) {
      is_pending = true;
      break;
    }
    proto::CacheExchangeMessage message;
    DescribeBlock(*block, *message.mutable_block());
    peers_.SendMessage(peer, message, block->metadata);
    block->release_order = 0;
    ++index;
  }
  proto::CacheExchangeMessage message;
  message.mutable_prefix_reply()->set_query_id(query.query_id());
  message.mutable_prefix_reply()->set_is_pending(is_pending);
  message.mutable_prefix_reply()->set_next_saved_index(
      is_pending
          ? 0
          : FindNextSavedBlock(peer, std::span(names).subspan(index - query.first_index()), index));
  peers_.SendMessage(peer, message);
}

uint32_t PrefixExchange::FindNextSavedBlock(uint32_t recipient, std::span<const Digest> names,
                                            uint32_t first_index) const {
  return archive_ ? archive_->FindNextSavedBlock(recipient, names, first_index) : 0;
}

// A write to a device that was excluded meanwhile is never acknowledged.
bool PrefixExchange::IsWritePending(const CacheBlock& block) const {
  return block.written_slots != 0 &&
         peers_.GetTick() < block.write_tick + ShareWriter::kMaxDelayTicks + kReplyTimeoutTicks;
}

bool PrefixExchange::ClaimBlock(uint32_t peer, const Digest& name, uint32_t index) {
  const BlockIntent intent = get_intent_(name, index);
  if (intent != BlockIntent::kLookingUp) return intent == BlockIntent::kComputing;
  const auto get_rank = [&](uint32_t id) { return (id + name[0]) % peers_.GetCoordinatorCount(); };
  if (get_rank(peers_.GetOwnId()) < get_rank(peer)) return true;
  // The peer may now compute the block, so its earlier replies are out of date.
  for (auto& [query_id, lookup] : lookups_) {
    const std::shared_ptr<CachedSequence> sequence = lookup.sequence.lock();
    if (sequence != nullptr && sequence->NeedsBlock(name, index)) lookup.miss_count = 0;
  }
  return false;
}

void PrefixExchange::HandleReply(const proto::PrefixReply& reply) {
  auto entry = lookups_.extract(reply.query_id());
  if (entry.empty()) return;
  Lookup& lookup = entry.mapped();
  const std::shared_ptr<CachedSequence> sequence = lookup.sequence.lock();
  if (sequence == nullptr) return;
  if (AttachBlocks(*sequence, lookup)) return ContinueLookup(lookup);
  if (reply.is_pending()) {
    lookup.miss_count = 0;
    lookup.is_peer_pending = true;
    lookups_.insert(std::move(entry));
    return;
  }
  RecordSavedBlock(reply.next_saved_index(), *sequence);
  SkipPeer(lookup);
  ContinueLookup(lookup);
}

bool PrefixExchange::AttachBlocks(CachedSequence& sequence, Lookup& lookup) const {
  const uint32_t computed_count = sequence.GetComputedCount();
  sequence.AttachCachedBlocks();
  if (sequence.GetComputedCount() <= computed_count) return false;
  lookup.progress_tick = peers_.GetTick();
  lookup.miss_count = 0;
  sequence.SetNextSavedIndex(0);
  return true;
}

void PrefixExchange::SkipPeer(Lookup& lookup) const {
  lookup.peer = (lookup.peer + 1) % peers_.GetCoordinatorCount();
  ++lookup.miss_count;
}

bool PrefixExchange::SendQuery(Lookup lookup) {
  const std::shared_ptr<CachedSequence> sequence = lookup.sequence.lock();
  if (sequence == nullptr) return false;
  AttachBlocks(*sequence, lookup);
  const std::span<const Digest> names = sequence->GetReusableNames();
  lookup.is_disk_pending =
      archive_ && archive_->RestoreBlocks(peers_.GetOwnId(), names, sequence->GetBlocks().size());
  if (lookup.is_disk_pending) {
    lookups_[++last_query_id_] = std::move(lookup);
    return true;
  }
  const uint32_t count = peers_.GetCoordinatorCount();
  while (lookup.miss_count < count && !peers_.IsResponsive(lookup.peer)) SkipPeer(lookup);
  if (names.empty()) return false;
  if (lookup.miss_count >= count) {
    RecordSavedBlock(FindNextSavedBlock(peers_.GetOwnId(), names, sequence->GetBlocks().size()),
                     *sequence);
    return false;
  }

  proto::CacheExchangeMessage message;
  proto::PrefixQuery& query = *message.mutable_prefix_query();
  query.set_query_id(++last_query_id_);
  query.set_first_index(sequence->GetBlocks().size());
  for (const Digest& name : names.first(std::min(names.size(), protocol::kMaxBlockListNames))) {
    protocol::AppendBlockName(*query.mutable_names(), name);
  }
  peers_.SendMessage(lookup.peer, message);
  lookup.query_tick = peers_.GetTick();
  lookup.is_peer_pending = false;
  lookups_[last_query_id_] = std::move(lookup);
  return true;
}

void PrefixExchange::ContinueLookup(const Lookup& lookup) {
  if (!SendQuery(lookup)) lookup.on_done();
}

}  // namespace codedlm::coordinator
