#include "coordinator/cache/cached_sequence.h"

#include <algorithm>

namespace codedlm::coordinator {
namespace {

// Calls `visit(block_index, first, last)` for each block that has some of the positions
// [begin, end). They are [first, last) within the block.
template <typename Visit>
void ForEachBlockPart(size_t begin, size_t end, const Visit& visit) {
  for (size_t index = begin / model::kBlockPositions; index * model::kBlockPositions < end;
       ++index) {
    const size_t offset = index * model::kBlockPositions;
    visit(index, std::max(begin, offset) - offset,
          std::min<size_t>(end - offset, model::kBlockPositions));
  }
}

}  // namespace

CachedSequence::CachedSequence(BlockCache& cache, const std::vector<TokenId>& tokens,
                               std::string_view scope, BlockPin::Kind pin_kind)
    : cache_(cache),
      pin_kind_(pin_kind),
      tokens_(std::make_shared<std::vector<TokenId>>(tokens)),
      token_copies_(std::make_shared<RedundantCopies<std::vector<TokenId>>>(tokens)),
      scope_key_(cache.GetNamer().ComputeScopeKey(scope)) {
  CODEDLM_CHECK(!tokens.empty());
  cache.GetNamer().ExtendNames(scope_key_, tokens, names_);
}

void CachedSequence::AppendToken(TokenId token) {
  token_copies_->ApplyChange(*tokens_, [&](auto& tokens) { tokens.push_back(token); });
  if (tokens_->size() % model::kBlockPositions != 0) return;
  VerifyTokens();
  cache_.GetNamer().ExtendNames(scope_key_, *tokens_, names_);
}

void CachedSequence::TruncateTokens(uint32_t token_count) {
  CODEDLM_CHECK(token_count > 0 && token_count <= tokens_->size());
  token_copies_->ApplyChange(*tokens_, [&](auto& tokens) { tokens.resize(token_count); });
  if (token_count < blocks_.size() * model::kBlockPositions)
    TruncateBlocks(token_count / model::kBlockPositions);
  computed_count_ = std::min(computed_count_, token_count);
  names_.resize(tokens_->size() / model::kBlockPositions);
}

std::span<const Digest> CachedSequence::GetReusableNames() const {
  const size_t reusable_count = (tokens_->size() - 1) / model::kBlockPositions;
  return std::span(names_).first(reusable_count).subspan(std::min(reusable_count, blocks_.size()));
}

bool CachedSequence::NeedsBlock(const Digest& name, uint32_t index) const {
  const std::span<const Digest> names = GetReusableNames();
  return index >= blocks_.size() && index - blocks_.size() < names.size() && names_[index] == name;
}

void CachedSequence::AttachCachedBlocks() {
  for (const Digest& name : GetReusableNames()) {
    CacheBlock* block = cache_.FindBlock(name);
    if (block == nullptr || cache_.IsLost(*block)) return;
    blocks_.emplace_back(cache_, *block, pin_kind_);
    provenance_.AddSource(block->provenance);
    open_blocks_.clear();
    computed_count_ = blocks_.size() * model::kBlockPositions;
  }
}

void CachedSequence::TruncateBlocks(size_t block_count) {
  // Releasing from the end makes a prefix more recently used than what follows it.
  while (blocks_.size() > block_count) blocks_.pop_back();
  open_blocks_.clear();
  computed_count_ = blocks_.size() * model::kBlockPositions;
  provenance_ = {};
  for (const BlockPin& block : blocks_) provenance_.AddSource(block->provenance);
}

void CachedSequence::DropRevokedPositions() {
  if (!cache_.IsRevoked(provenance_)) return;
  const auto is_revoked = [&](const BlockPin& block) {
    return cache_.IsRevoked(block->provenance);
  };
  TruncateBlocks(std::ranges::find_if(blocks_, is_revoked) - blocks_.begin());
}

std::optional<coding::SlotMask> CachedSequence::FindCommonSlots() const {
  std::optional<coding::SlotMask> slots;
  for (const BlockPin& block : blocks_) {
    if (block->values == nullptr)
      slots = slots.value_or(~coding::SlotMask{0}) & block->stored_slots;
  }
  return slots;
}

void CachedSequence::RecordFailedSlots(coding::SlotMask slots) const {
  for (const BlockPin& block : blocks_) {
    if (block->values == nullptr) block->RecordFailedSlots(slots);
  }
}

void CachedSequence::PrepareChunk(uint32_t row_count) {
  VerifyTokens();
  cache_.RecordOwnComputation(provenance_);
  seals_.clear();
  is_chunk_damaged_ = false;
  initial_damage_count_ = cache_.GetDamageCounter().GetTotalCount();
  const size_t count = DivideRoundingUp(GetOpenCount() + row_count, model::kBlockPositions);
  while (open_blocks_.size() > count) open_blocks_.pop_back();
  while (open_blocks_.size() < count) open_blocks_.emplace_back(cache_.GetLayout());
}

void CachedSequence::GetLayerViews(uint32_t layer, std::vector<model::KvLayerView>& views) {
  views.clear();
  for (const BlockPin& block : blocks_) {
    views.push_back(
        cache_.GetMetadataLayout().GetLayerView(*block->metadata, block->values.get(), layer));
  }
  for (const OpenBlock& block : open_blocks_) views.push_back(block.GetLayerView(layer));
  for (model::KvLayerView& view : views) view.is_damaged = &is_chunk_damaged_;
}

void CachedSequence::SealChunk(uint32_t row_count) {
  while (!is_chunk_damaged_ &&
         seals_.size() < (GetOpenCount() + row_count) / model::kBlockPositions) {
    const size_t index = blocks_.size() + seals_.size();
    std::optional<BlockSeal> seal =
        cache_.GetSealer().SealBlock(names_[index], index, open_blocks_[seals_.size()]);
    if (seal) {
      seals_.push_back(std::move(*seal));
    } else {
      is_chunk_damaged_ = true;
    }
  }
}

bool CachedSequence::VerifyChunk(uint32_t row_count) {
  if (cache_.IsRevoked(provenance_)) return false;
  if (!VerifyTokens()) is_chunk_damaged_ = true;
  SealChunk(row_count);
  for (size_t i = 0; i < seals_.size() && !is_chunk_damaged_; ++i) {
    if (cache_.AgreesWithKnownBlock(names_[blocks_.size() + i], seals_[i])) continue;
    TruncateBlocks(blocks_.size());
    is_chunk_damaged_ = true;
  }
  if (!is_chunk_damaged_) return true;
  RepairBlocks();
  return false;
}

bool CachedSequence::VerifyTokens() {
  if (token_copies_->VerifyAndRepair(*tokens_)) return true;
  cache_.GetDamageCounter().ReportDamage(DamageKind::kJob, "a token list is restored from a copy");
  return false;
}

// A retired block is lost, so the session's next preparation drops it.
void CachedSequence::RepairBlocks() {
  seals_.clear();
  for (const BlockPin& block : blocks_) cache_.VerifyBlock(*block);
  DamageCounter& damage = cache_.GetDamageCounter();
  // Damage that no check finds any more was in the chunk's own positions or buffers.
  if ((GetOpenCount() > 0 && !GetOpenBlock().IsIntact(GetOpenCount())) ||
      damage.GetTotalCount() == initial_damage_count_) {
    damage.ReportDamage(DamageKind::kOpenBlock,
                        fmt::format("cache block {} is computed again", blocks_.size()));
    TruncateBlocks(blocks_.size());
  }
}

void CachedSequence::CommitChunk(uint32_t row_count) {
  computed_count_ += row_count;
  CODEDLM_CHECK(blocks_.size() + seals_.size() == computed_count_ / model::kBlockPositions);
  for (BlockSeal& seal : std::exchange(seals_, {})) {
    CacheBlock& block = cache_.AddSealedBlock(names_[blocks_.size()], blocks_.size(),
                                              std::move(open_blocks_.front()).TakeValues(),
                                              std::move(seal), provenance_);
    provenance_.AddSource(block.provenance);  // A known block keeps its own.
    open_blocks_.erase(open_blocks_.begin());
    blocks_.emplace_back(cache_, block, pin_kind_);
  }
}

Bytes CachedSequence::SerializeLayer(uint32_t layer, uint32_t begin, uint32_t end) const {
  Bytes bytes;
  bytes.reserve(OpenBlock::GetSerializedSize(GetLayout().GetSingleLayerLayout(), end - begin));
  ForEachBlockPart(begin, end, [&](size_t index, size_t first, size_t last) {
    AppendBytes(bytes, open_blocks_[index - blocks_.size()].SerializePositions(first, last, layer));
  });
  return bytes;
}

bool CachedSequence::DeserializeLayer(uint32_t layer, uint32_t begin, uint32_t end,
                                      ByteView bytes) {
  const size_t position_size = OpenBlock::GetSerializedSize(GetLayout().GetSingleLayerLayout(), 1);
  if (bytes.size() != (end - begin) * position_size) return false;
  ForEachBlockPart(begin, end, [&](size_t index, size_t first, size_t last) {
    const ByteView part = bytes.first((last - first) * position_size);
    open_blocks_[index - blocks_.size()].DeserializePositions(part, first, last, layer);
    bytes = bytes.subspan(part.size());
  });
  return true;
}

void CachedSequence::AttachRemoteSealedBlocks() {
  for (OpenBlock& open_block : open_blocks_) {
    if (blocks_.size() == names_.size()) break;
    CacheBlock* block = cache_.AdoptValues(names_[blocks_.size()],
                                           MakeSharedBytes(std::move(open_block).TakeValues()));
    if (block == nullptr) break;
    blocks_.emplace_back(cache_, *block, pin_kind_);
  }
  TruncateBlocks(blocks_.size());
}

Digest CachedSequence::ComputeOpenKey(const Digest& scope_key) const {
  return BlockNamer::ComputeBlockName(scope_key,
                                      blocks_.empty() ? Digest{} : names_[blocks_.size() - 1], {});
}

Digest CachedSequence::GetTailKey(uint32_t end) const {
  return ComputeOpenKey(
      cache_.GetNamer().SelectScopeKey(scope_key_, std::span(*tokens_).first(end)));
}

size_t CachedSequence::CountReusablePositions(const PartialBlock& block) const {
  if (GetOpenCount() != 0 || cache_.IsRevoked(block.GetProvenance())) return 0;
  const size_t count =
      block.CountMatches(std::span(*tokens_).subspan(computed_count_, GetPendingCount() - 1));
  const bool has_key = count > 0 && (block.GetKey() == GetOpenKey() ||
                                     block.GetKey() == GetTailKey(computed_count_ + count));
  return has_key ? count : 0;
}

void CachedSequence::AdoptOpenBlock(PartialBlock block) {
  const size_t count = CountReusablePositions(block);
  if (count == 0) return;
  computed_count_ += count;
  provenance_.AddSource(block.GetProvenance());
  open_blocks_.clear();
  open_blocks_.push_back(std::move(block).TakeBlock());
}

}  // namespace codedlm::coordinator
