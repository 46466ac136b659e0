#include "coordinator/cache/cached_sequence.h"

#include <algorithm>

#include "model/kv_narrowing.h"

namespace codedlm::coordinator {
namespace {

// Sealing that lags by more layers no longer yields to the passes of answers.
constexpr uint32_t kMaxBulkSealLayerCount = 4;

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
  shared_prefix_length_ =
      std::min<uint32_t>(cache.GetNamer().CountSharedPrefixTokens(tokens), tokens.size() - 1);
}

void CachedSequence::AppendToken(TokenId token) {
  token_copies_->ApplyChange(*tokens_, [&](auto& tokens) { tokens.push_back(token); });
  if (tokens_->size() % model::kBlockPositions != 0) return;
  VerifyTokens();
  cache_.GetNamer().ExtendNames(scope_key_, *tokens_, names_);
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
    block->disk.is_reused |= pin_kind_ == BlockPin::Kind::kSession;
    blocks_.emplace_back(cache_, *block, pin_kind_);
    provenance_.AddSource(block->provenance);
    DropOpenBlocks();
    computed_count_ = blocks_.size() * model::kBlockPositions;
  }
}

void CachedSequence::TruncateBlocks(size_t block_count) {
  // Releasing from the end makes a prefix more recently used than what follows it.
  while (blocks_.size() > block_count) blocks_.pop_back();
  DropOpenBlocks();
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

bool CachedSequence::IsLoading() const {
  return std::ranges::any_of(blocks_, [&](const BlockPin& block) {
    return block->values == nullptr && cache_.GetLoadableSlots(*block) != 0;
  });
}

void CachedSequence::RecordFailedSlots(coding::SlotMask slots) const {
  for (const BlockPin& block : blocks_) {
    if (block->values == nullptr) block->RecordFailedSlots(slots);
  }
}

void CachedSequence::PrepareChunk(uint32_t row_count) {
  VerifyTokens();
  cache_.RecordOwnComputation(provenance_);
  CancelSealing();
  chunk_row_count_ = row_count;
  context_ = MakeSealedContext();
  is_chunk_damaged_ = false;
  initial_damage_count_ = cache_.GetDamageCounter().GetTotalCount();
  const size_t count = DivideRoundingUp(GetOpenCount() + row_count, model::kBlockPositions);
  while (open_blocks_.size() > count) open_blocks_.pop_back();
  while (open_blocks_.size() < count) open_blocks_.emplace_back(cache_.GetLayout());
  const size_t full_count = (GetOpenCount() + row_count) / model::kBlockPositions;
  for (size_t i = 0; i < count; ++i) {
    open_blocks_[i].SetSealedLayout(i < full_count ? cache_.GetSealedLayout(blocks_.size() + i)
                                                   : GetLayout());
  }
}

std::shared_ptr<const SealedContext> CachedSequence::GetLayerViews(
    uint32_t layer, uint32_t first_position, std::vector<model::KvLayerView>& views) {
  if (context_ == nullptr) context_ = MakeSealedContext();
  views.clear();
  for (const model::KvLayerView& view : context_->first_layer_views)
    views.push_back(cache_.GetMetadataLayout(views.size()).SelectLayer(view, layer));
  for (const OpenBlock& block : open_blocks_) {
    const bool is_full = views.size() < first_position / model::kBlockPositions;
    views.emplace_back(is_full ? block.GetSealedLayerView(layer) : block.GetLayerView(layer))
        .is_damaged = &is_chunk_damaged_;
  }
  return context_;
}

void CachedSequence::RefreshContext(bool is_in_pass) {
  if (context_ != nullptr && (!is_in_pass || !context_->remote_blocks.empty())) context_ = nullptr;
}

std::shared_ptr<const SealedContext> CachedSequence::MakeSealedContext() {
  auto context = std::make_shared<SealedContext>();
  context->first_layer_views.reserve(blocks_.size());
  context->buffers.reserve(2 * blocks_.size());
  for (const BlockPin& block : blocks_) {
    const BlockMetadataLayout& layout = cache_.GetMetadataLayout(block->index);
    context->first_layer_views
        .emplace_back(layout.GetLayerView(*block->metadata, block->values.get(), 0))
        .is_damaged = &is_chunk_damaged_;
    if (block->values == nullptr) {
      context->remote_blocks.push_back({&*block, block->metadata});
    } else {
      context->buffers.insert(context->buffers.end(), {block->metadata, block->values});
    }
  }
  return context;
}

void CachedSequence::StartSealingLayer(uint32_t layer, uint32_t end) {
  if (end != computed_count_ + chunk_row_count_ || is_chunk_damaged_) return;
  CreateSealComputations(chunk_row_count_);
  for (const std::shared_ptr<SealComputation>& computation : seal_computations_) {
    const bool is_urgent = computation->AddReadyLayers(layer + 1) > kMaxBulkSealLayerCount;
    cache_.GetStepRunner().RunSteps([computation] { return computation->RunStep(); }, nullptr,
                                    [is_urgent] { return is_urgent; });
  }
}

void CachedSequence::CreateSealComputations(uint32_t row_count) {
  for (size_t i = seal_computations_.size();
       i < (GetOpenCount() + row_count) / model::kBlockPositions; ++i) {
    const size_t index = blocks_.size() + i;
    seal_computations_.push_back(std::make_shared<SealComputation>(
        cache_.GetSealer(), names_[index], index, open_blocks_[i]));
  }
}

void CachedSequence::CancelSealing() {
  for (const auto& computation : std::exchange(seal_computations_, {})) computation->Cancel();
  seals_.clear();
}

void CachedSequence::DropOpenBlocks() {
  CancelSealing();
  context_ = nullptr;
  open_blocks_.clear();
}

bool CachedSequence::VerifyChunk(uint32_t row_count) {
  if (cache_.IsRevoked(provenance_)) return false;
  if (!VerifyTokens()) is_chunk_damaged_ = true;
  CreateSealComputations(row_count);
  while (!is_chunk_damaged_ && seals_.size() < seal_computations_.size()) {
    std::optional<BlockSeal> seal = seal_computations_[seals_.size()]->TakeSeal();
    if (seal) seals_.push_back(std::move(*seal));
    is_chunk_damaged_ = !seal;
  }
  for (size_t i = 0; i < seals_.size() && !is_chunk_damaged_ && !IsPrivate(); ++i) {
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
  CancelSealing();
  if (IsPrivate()) TruncateBlocks(0);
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

CacheBlock& CachedSequence::AddSealedBlock(BlockSeal seal) {
  const auto index = static_cast<uint32_t>(blocks_.size());
  Bytes values = std::move(open_blocks_.front()).TakeSealedValues();
  if (!IsPrivate()) {
    return cache_.AddSealedBlock(names_[index], index, std::move(values), std::move(seal),
                                 provenance_);
  }
  Bytes metadata =
      cache_.GetMetadataLayout(index).TrimMetadata(names_[index], index, seal.metadata);
  return private_blocks_.emplace_back(CacheBlock{.name = names_[index],
                                                 .index = index,
                                                 .metadata = MakeSharedBytes(std::move(metadata)),
                                                 .values = MakeSharedBytes(std::move(values)),
                                                 .provenance = provenance_});
}

void CachedSequence::CommitChunk(uint32_t row_count) {
  computed_count_ += row_count;
  CODEDLM_CHECK(blocks_.size() + seals_.size() == computed_count_ / model::kBlockPositions);
  seal_computations_.clear();
  context_ = nullptr;
  for (BlockSeal& seal : std::exchange(seals_, {})) {
    CacheBlock& block = AddSealedBlock(std::move(seal));
    if (!blocks_.empty()) block.session_rank = blocks_.back()->session_rank;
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
    OpenBlock& block = open_blocks_[index - blocks_.size()];
    block.DeserializePositions(part, first, last, layer);
    // Slices arrive in the order of their positions, so the layer is then full.
    const model::KvLayerView view = block.GetLayerView(layer);
    if (last == model::kBlockPositions && view.narrowed.values != nullptr &&
        !model::NarrowLayer(GetLayout(), view)) {
      is_chunk_damaged_ = true;
    }
    bytes = bytes.subspan(part.size());
  });
  return true;
}

void CachedSequence::AttachRemoteSealedBlocks() {
  CancelSealing();
  for (OpenBlock& open_block : open_blocks_) {
    if (blocks_.size() == names_.size()) break;
    CacheBlock* block = cache_.AdoptValues(
        names_[blocks_.size()], MakeSharedBytes(std::move(open_block).TakeSealedValues()));
    if (block == nullptr) break;
    blocks_.emplace_back(cache_, *block, pin_kind_);
  }
  TruncateBlocks(blocks_.size());
}

Digest CachedSequence::ComputeOpenKey(const Digest& scope_key, size_t block_index) const {
  return BlockNamer::ComputeBlockName(scope_key,
                                      block_index == 0 ? Digest{} : names_[block_index - 1], {});
}

Digest CachedSequence::GetTailKey(uint32_t end) const {
  return ComputeOpenKey(
      cache_.GetNamer().SelectScopeKey(scope_key_, std::span(*tokens_).first(end)),
      end / model::kBlockPositions);
}

bool CachedSequence::NeedsSamePrefixTail(const CachedSequence& other, uint32_t min_count) const {
  const uint32_t end = std::min(shared_prefix_length_, other.shared_prefix_length_);
  return GetOpenCount() == 0 && other.computed_count_ == computed_count_ &&
         end >= computed_count_ + min_count && end < computed_count_ + model::kBlockPositions &&
         std::ranges::equal(std::span(*tokens_).first(computed_count_ + min_count),
                            std::span(*other.tokens_).first(computed_count_ + min_count));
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
  DropOpenBlocks();
  open_blocks_.push_back(std::move(block).TakeBlock());
}

void RankSequences(std::vector<RankedSequence> sequences) {
  const auto resident = std::stable_partition(
      sequences.begin(), sequences.end(),
      [](const RankedSequence& entry) { return entry.sequence->FindCommonSlots().has_value(); });
  std::ranges::stable_sort(resident, sequences.end(), std::greater(),
                           &RankedSequence::max_token_count);
  uint32_t rank = sequences.size();
  for (const RankedSequence& entry : sequences) {
    for (const BlockPin& block : entry.sequence->GetBlocks())
      block->session_rank = block->session_pin_count > 1 ? 0 : rank;
    --rank;
  }
}

}  // namespace codedlm::coordinator
