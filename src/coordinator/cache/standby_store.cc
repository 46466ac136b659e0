#include "coordinator/cache/standby_store.h"

#include <algorithm>

#include "coordinator/rounds/tick.h"

namespace codedlm::coordinator {
namespace {

// An owner also ends a session when it hands the session over, just before this replica starts it,
// and when the standby changes, after which this replica is still the first choice for 1.5 s.
constexpr uint64_t kEndedRetentionTicks = ConvertToTicks(std::chrono::seconds(3));
constexpr uint64_t kOrphanRetentionTicks = ConvertToTicks(std::chrono::seconds(60));
constexpr uint64_t kValuesRequestTicks = ConvertToTicks(std::chrono::milliseconds(200));

}  // namespace

StandbyStore::StandbyStore(BlockCache& cache, CoordinatorLinks& peers, uint32_t session_capacity)
    : cache_(cache), peers_(peers), session_capacity_(session_capacity) {
  peers_.AddObserver(*this);
}

void StandbyStore::RestoreSession(const std::string& request_id, CachedSequence& sequence) {
  auto entry = copies_.extract(request_id);
  if (entry.empty()) return;
  SessionCopy& copy = entry.mapped();
  sequence.AttachCachedBlocks();
  if (!copy.open_block) return;
  if (copy.open_block->IsIntact()) {
    sequence.AdoptOpenBlock(std::move(*copy.open_block));
  } else {
    cache_.GetDamageCounter().ReportDamage(
        DamageKind::kStandbyState,
        fmt::format("the open block of request {} is computed again", request_id));
  }
}

void StandbyStore::KeepOpenBlock(const std::string& request_id, CachedSequence& sequence) {
  const uint32_t count = sequence.GetOpenCount();
  SessionCopy* copy = count > 0 ? OpenCopy(peers_.GetOwnId(), request_id) : nullptr;
  if (copy == nullptr) return;
  copy->expiry_tick = peers_.GetTick() + kEndedRetentionTicks;
  // A pass may still write the later positions, so the block is not copied whole.
  copy->open_block.emplace(sequence.GetOpenKey(), std::span<const TokenId>(),
                           OpenBlock(cache_.GetLayout()));
  copy->open_block->AppendPositions(
      std::span(sequence.GetTokens()).first(sequence.GetComputedCount()).last(count),
      sequence.GetOpenBlock().SerializePositions(0, count), cache_.GetLayout(),
      sequence.GetProvenance());
}

std::vector<const PartialBlock*> StandbyStore::ListOpenBlocks() const {
  std::vector<const PartialBlock*> blocks;
  for (const auto& [request_id, copy] : copies_) {
    if (copy.open_block) blocks.push_back(&*copy.open_block);
  }
  return blocks;
}

void StandbyStore::HandleTick() {
  std::erase_if(copies_, [&](const auto& entry) {
    return entry.second.expiry_tick && peers_.GetTick() >= *entry.second.expiry_tick;
  });
  for (auto& [request_id, copy] : copies_) {
    if (copy.open_block && cache_.IsRevoked(copy.open_block->GetProvenance()))
      copy.open_block.reset();
  }
}

void StandbyStore::RequestBlockValues() {
  if (peers_.GetTick() < next_request_tick_ || cache_.CountFreeResidentBlocks() == 0) return;
  std::map<uint32_t, const CacheBlock*> requested_blocks;  // By owner.
  for (auto& [request_id, copy] : copies_) {
    while (copy.open_block && !copy.expiry_tick && !requested_blocks.contains(copy.owner) &&
           copy.requested_block_count < copy.blocks.size()) {
      const CacheBlock& block = *copy.blocks[copy.requested_block_count++];
      const auto is_same_block = [&](const auto& entry) { return entry.second == &block; };
      if (block.values != nullptr || std::ranges::any_of(requested_blocks, is_same_block)) continue;
      requested_blocks[copy.owner] = &block;
      proto::CacheExchangeMessage message;
      DescribeBlock(block, *message.mutable_standby_values_request());
      peers_.SendMessage(copy.owner, message);
      next_request_tick_ = peers_.GetTick() + kValuesRequestTicks;
    }
  }
}

void StandbyStore::OnCoordinatorMessage(uint32_t peer, const proto::CacheExchangeMessage& message,
                                        const SharedBytes& payload) {
  if (message.has_standby_block()) AddBlock(peer, message.standby_block(), payload);
  if (message.has_standby_positions()) AddPositions(peer, message.standby_positions(), *payload);
  if (const std::optional<Digest> name = ReadDigest(message.standby_values().name()))
    cache_.AdoptValues(*name, payload);
  if (message.has_standby_end()) {
    const auto copy = copies_.find(message.standby_end().request_id());
    if (copy != copies_.end() && copy->second.owner == peer) {
      copy->second.expiry_tick = peers_.GetTick() + kEndedRetentionTicks;
    }
  }
}

void StandbyStore::OnCoordinatorDisconnected(uint32_t peer) {
  for (auto& [request_id, copy] : copies_) {
    if (copy.owner == peer && !copy.expiry_tick) {
      copy.expiry_tick = peers_.GetTick() + kOrphanRetentionTicks;
    }
  }
}

StandbyStore::SessionCopy* StandbyStore::OpenCopy(uint32_t owner, const std::string& request_id) {
  if (!HasSession(request_id) && copies_.size() >= session_capacity_) {
    std::erase_if(copies_, [](const auto& entry) { return entry.second.expiry_tick.has_value(); });
    if (copies_.size() >= session_capacity_) return nullptr;
  }
  SessionCopy& copy = copies_[request_id];
  copy.owner = owner;
  copy.expiry_tick.reset();
  return &copy;
}

void StandbyStore::AddBlock(uint32_t owner, const proto::StandbyBlock& update,
                            const SharedBytes& metadata) {
  SessionCopy* copy = OpenCopy(owner, update.request_id());
  CacheBlock* block = copy ? AddRemoteBlock(cache_, update.block(), metadata) : nullptr;
  if (block == nullptr) return;
  block->release_order = 0;
  while (!copy->blocks.empty() && copy->blocks.back()->index >= block->index) {
    copy->blocks.pop_back();
  }
  copy->requested_block_count = std::min(copy->requested_block_count, copy->blocks.size());
  // The open block stays: if the owner dies before the new block's last token is committed, the
  // takeover continues from the open block.
  copy->blocks.emplace_back(cache_, *block, BlockPin::Kind::kStandby);
}

void StandbyStore::AddPositions(uint32_t owner, const proto::StandbyPositions& update,
                                ByteView bytes) {
  const model::KvLayout& layout = cache_.GetLayout();
  const std::optional<Digest> key = ReadDigest(update.key());
  SessionCopy* copy = key ? OpenCopy(owner, update.request_id()) : nullptr;
  if (copy == nullptr) return;
  std::optional<PartialBlock>& block = copy->open_block;
  if (update.begin() == 0) block.emplace(*key, std::span<const TokenId>(), OpenBlock(layout));
  if (block && block->GetKey() == *key && block->GetTokens().size() == update.begin()) {
    block->AppendPositions({update.tokens().data(), static_cast<size_t>(update.tokens_size())},
                           bytes, layout, ReadProvenance(update));
  }
}

}  // namespace codedlm::coordinator
