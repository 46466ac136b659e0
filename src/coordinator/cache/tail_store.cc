#include "coordinator/cache/tail_store.h"

#include <algorithm>

#include "protocol/frames.h"

namespace codedlm::coordinator {
namespace {

constexpr size_t kMaxTailCount = 32;
// A tail is offered once, so it may queue behind more than the data that is sent again later.
constexpr size_t kMaxQueuedTailBytes = 32 << 20;

}  // namespace

TailStore::TailStore(BlockCache& cache, CoordinatorLinks& peers) : cache_(cache), peers_(peers) {
  peers_.AddObserver(*this);
}

void TailStore::AddTail(const CachedSequence& sequence) {
  PublishTail(sequence, sequence.GetComputedCount());
}

void TailStore::AddPrefixTail(const CachedSequence& sequence, uint32_t row_count) {
  const uint32_t begin = sequence.GetComputedCount();
  const uint32_t end = sequence.GetSharedPrefixLength();
  if (begin < end && end <= begin + row_count && HasRoom()) PublishTail(sequence, end);
}

void TailStore::PublishTail(const CachedSequence& sequence, uint32_t end) {
  const uint32_t count = end % model::kBlockPositions;
  if (count == 0) return;
  const std::span tokens = std::span(sequence.GetTokens()).first(end).last(count);
  OpenBlock block =
      sequence.GetOpenBlocks()[end / model::kBlockPositions - sequence.GetBlocks().size()];
  block.SetSealedLayout(cache_.GetLayout());
  PartialBlock tail(sequence.GetTailKey(end), tokens, std::move(block), sequence.GetProvenance());

  proto::CacheExchangeMessage message;
  protocol::AppendBlockName(*message.mutable_tail()->mutable_key(), tail.GetKey());
  message.mutable_tail()->mutable_tokens()->Add(tokens.begin(), tokens.end());
  message.mutable_tail()->set_label_checksum(tail.GetLabelChecksum());
  WriteProvenance(tail.GetProvenance(), *message.mutable_tail());
  const SharedBytes positions = MakeSharedBytes(tail.GetBlock().SerializePositions(0, count));
  for (uint32_t peer = 0; peer < peers_.GetCoordinatorCount(); ++peer) {
    if (peers_.IsResponsive(peer) && peers_.CanSend(peer, kMaxQueuedTailBytes)) {
      peers_.SendMessage(peer, message, positions);
    }
  }
  InsertTail(std::move(tail));
}

bool TailStore::TouchTail(const CachedSequence& sequence) {
  auto best = tails_.end();
  size_t best_count = 0;
  for (auto tail = tails_.begin(); tail != tails_.end(); ++tail) {
    if (const size_t count = sequence.CountReusablePositions(*tail); count > best_count) {
      best = tail;
      best_count = count;
    }
  }
  if (best_count > 0) tails_.splice(tails_.begin(), tails_, best);
  return best_count > 0;
}

void TailStore::RestoreTail(CachedSequence& sequence) {
  if (!TouchTail(sequence)) return;
  if (tails_.front().IsIntact()) return sequence.AdoptOpenBlock(tails_.front());
  tails_.pop_front();
  cache_.GetDamageCounter().ReportDamage(DamageKind::kOpenBlock,
                                         "the tail of a finished request is computed again");
}

void TailStore::HandleTick() {
  std::erase_if(tails_, [&](const auto& tail) { return cache_.IsRevoked(tail.GetProvenance()); });
  if (!tails_.empty() && !HasRoom()) tails_.pop_back();
}

void TailStore::OnCoordinatorMessage(uint32_t /*peer*/, const proto::CacheExchangeMessage& message,
                                     const SharedBytes& payload) {
  const std::optional<Digest> key = ReadDigest(message.tail().key());
  if (!key) return;
  const auto& tokens = message.tail().tokens();
  PartialBlock tail(*key, {}, OpenBlock(cache_.GetLayout()));
  if (tail.AppendPositions({tokens.data(), static_cast<size_t>(tokens.size())}, *payload,
                           cache_.GetLayout(), ReadProvenance(message.tail())) &&
      tail.GetLabelChecksum() == message.tail().label_checksum()) {
    InsertTail(std::move(tail));
  }
}

void TailStore::InsertTail(PartialBlock tail) {
  std::erase_if(tails_, [&](const PartialBlock& other) {
    return other.GetKey() == tail.GetKey() &&
           other.CountMatches(tail.GetTokens()) == other.GetTokens().size();
  });
  tails_.push_front(std::move(tail));
  if (tails_.size() > kMaxTailCount || !HasRoom()) tails_.pop_back();
}

}  // namespace codedlm::coordinator
