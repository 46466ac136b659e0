#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <span>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "base/token_id.h"
#include "model/kv_block.h"

namespace codedlm::coordinator {

// One hash per full cache block of a prompt. Placement, both on owners and on peer stations, uses
// it to estimate how much of a prompt the cache can supply. A collision only worsens an estimate.
class PromptHashes {
 public:
  explicit PromptHashes(std::span<const TokenId> tokens) : token_count_(tokens.size()) {
    for (; tokens.size() >= model::kBlockPositions;
         tokens = tokens.subspan(model::kBlockPositions)) {
      hashes_.push_back(
          std::hash<std::string_view>()(ViewText(ViewBytes(tokens.first(model::kBlockPositions)))));
    }
  }

  // Returns 0 for a prompt without a full block.
  size_t GetFirstHash() const { return hashes_.empty() ? 0 : hashes_.front(); }

  // Counts the tokens in the leading blocks that both prompts have.
  uint32_t CountCommonTokens(const PromptHashes& other) const {
    return (std::ranges::mismatch(hashes_, other.hashes_).in1 - hashes_.begin()) *
           model::kBlockPositions;
  }

  // Counts the tokens that are left to compute if the cache has the blocks of `cached_prompts`.
  uint32_t CountUncachedTokens(std::span<const PromptHashes> cached_prompts) const {
    uint32_t cached_count = 0;
    for (const PromptHashes& cached : cached_prompts) {
      cached_count = std::max(cached_count, CountCommonTokens(cached));
    }
    return token_count_ - cached_count;
  }

 private:
  uint32_t token_count_;
  std::vector<size_t> hashes_;
};

}  // namespace codedlm::coordinator
