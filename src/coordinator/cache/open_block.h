#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/digest.h"
#include "base/token_id.h"
#include "coordinator/cache/provenance.h"
#include "model/kv_block.h"

namespace codedlm::coordinator {

// A block whose positions are still being computed. It is always resident.
class OpenBlock {
 public:
  explicit OpenBlock(const model::KvLayout& layout);

  // The view has position_checksums. Only the block's owner may store through it.
  model::KvLayerView GetLayerView(uint32_t layer) const;
  bool IsIntact(size_t position_count) const;

  // Allocates the narrow form if `sealed_layout` is narrow, and releases it otherwise. While it
  // exists, the views have `narrowed`, so storing the last position of a layer fills it.
  void SetSealedLayout(const model::KvLayout& sealed_layout);
  // Returns the narrow form, with head_checksums, if there is one. Otherwise as GetLayerView.
  model::KvLayerView GetSealedLayerView(uint32_t layer) const;
  Bytes TakeSealedValues() && { return std::move(narrow_ ? narrow_->values : values_); }

  // Copy positions [begin, end), with their checksums, to and from GetSerializedSize bytes. With
  // `layer` they copy only that layer, whose size follows from KvLayout::GetSingleLayerLayout.
  static size_t GetSerializedSize(const model::KvLayout& layout, size_t position_count);
  Bytes SerializePositions(size_t begin, size_t end, std::optional<uint32_t> layer = {}) const;
  void DeserializePositions(ByteView bytes, size_t begin, size_t end,
                            std::optional<uint32_t> layer = {});

  const Bytes& GetValues() const { return values_; }
  const Bytes& GetScales() const { return scales_; }
  ByteView ViewChecksums() const { return ViewBytes(checksums_); }
  std::vector<ByteView> ListNarrowMemory() const;

 private:
  struct NarrowForm {
    model::KvLayout layout;
    Bytes values;
    Bytes scales;
    std::vector<model::KvHeadChecksums> checksums;  // [layer][KV head]
  };

  model::KvLayout layout_;
  Bytes values_;
  Bytes scales_;
  std::vector<uint64_t> checksums_;  // [layer][KV head][position]
  std::optional<NarrowForm> narrow_;
};

// The computed positions of an open block outside a session, labelled with the tokens that they
// are for. Stale content is therefore useless, but never wrong.
class PartialBlock {
 public:
  // `key` is CachedSequence::GetOpenKey or GetTailKey, and `block` has one position for each of
  // `tokens`.
  PartialBlock(const Digest& key, std::span<const TokenId> tokens, OpenBlock block,
               Provenance provenance = {});

  // Appends `tokens` and their serialized positions. Returns false, and changes nothing, if the
  // sizes disagree or the positions would fill the block.
  bool AppendPositions(std::span<const TokenId> tokens, ByteView bytes,
                       const model::KvLayout& layout, const Provenance& provenance);
  // Returns the length of the common prefix of the block's tokens and `tokens`.
  size_t CountMatches(std::span<const TokenId> tokens) const;
  bool IsIntact() const;

  const Digest& GetKey() const { return key_; }
  std::span<const TokenId> GetTokens() const { return tokens_; }
  uint64_t GetLabelChecksum() const { return label_checksum_; }
  const Provenance& GetProvenance() const { return provenance_; }
  const OpenBlock& GetBlock() const { return block_; }
  OpenBlock TakeBlock() && { return std::move(block_); }

 private:
  uint64_t ComputeLabelChecksum() const;

  Digest key_;
  std::vector<TokenId> tokens_;
  OpenBlock block_;
  Provenance provenance_;
  uint64_t label_checksum_;  // Of the key and the tokens.
};

}  // namespace codedlm::coordinator
