#pragma once

#include <span>
#include <string_view>
#include <utility>
#include <vector>

#include "base/digest.h"
#include "coding/code.h"
#include "coding/result_check.h"
#include "model/model.h"

namespace codedlm::coordinator {

struct ScopeKey {
  Digest key{};
  uint32_t shared_token_count = 0;  // As in CacheScope.
};

// Names cache blocks. A name is keyed, so a device cannot test a guess of the tokens. It includes a
// scope, so one user cannot either, unless the block lies within one of the shared prefixes, or
// within the scope's shared tokens.
class BlockNamer {
 public:
  BlockNamer(const coding::Code& code, const Digest& model_digest,
             const coding::StationSecret& secret,
             std::vector<std::vector<TokenId>> shared_prefixes);
  // These two have no secret. Their names differ from the cache's, but are equal exactly where
  // those are.
  BlockNamer() = default;
  explicit BlockNamer(std::vector<std::vector<TokenId>> shared_prefixes)
      : shared_prefixes_(std::move(shared_prefixes)) {}

  // Returns the key of the scope called `name`.
  ScopeKey ComputeScopeKey(std::string_view name) const;
  // Returns the scope's own key, or the key of all users if they share all of `tokens`.
  const Digest& SelectScopeKey(const ScopeKey& scope_key, std::span<const TokenId> tokens) const;
  // Returns how many leading `tokens` match a shared prefix. A partial match of less than one block
  // counts as 0, because unrelated prompts can start with the same few tokens.
  uint32_t CountSharedPrefixTokens(std::span<const TokenId> tokens) const;
  // Returns the name of the block of `tokens` after `parent`, which is all zeros for a first block.
  static Digest ComputeBlockName(const Digest& scope_key, const Digest& parent,
                                 std::span<const TokenId> tokens);
  // Appends the names of the full blocks of `tokens` that `names` lacks.
  void ExtendNames(const ScopeKey& scope_key, std::span<const TokenId> tokens,
                   std::vector<Digest>& names) const;

 private:
  Digest shared_key_{};
  std::vector<std::vector<TokenId>> shared_prefixes_;
};

}  // namespace codedlm::coordinator
