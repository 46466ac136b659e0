#include "coordinator/cache/block_namer.h"

#include <algorithm>

#include "coordinator/generator/cache_scope.h"
#include "model/kv_block.h"

namespace codedlm::coordinator {
namespace {

// Changes with the layout of a block's metadata, so that releases never share incompatible blocks.
constexpr uint64_t kBlockFormatVersion = 2;

}  // namespace

BlockNamer::BlockNamer(const coding::Code& code, const Digest& model_digest,
                       const coding::StationSecret& secret,
                       std::vector<std::vector<TokenId>> shared_prefixes)
    : shared_key_(Hasher()
                      .AddText("codedlm block name")
                      .AddBytes(secret)
                      .AddBytes(model_digest)
                      .AddInteger(coding::kCodeVersion)
                      .AddInteger(code.GetDeviceCount())
                      .AddInteger(code.GetDataShardCount())
                      .AddInteger(kBlockFormatVersion)
                      .FinishDigest()),
      shared_prefixes_(std::move(shared_prefixes)) {}

ScopeKey BlockNamer::ComputeScopeKey(std::string_view name) const {
  const CacheScope scope = ParseCacheScope(name);
  return {Hasher()
              .AddText("codedlm cache scope")
              .AddBytes(shared_key_)
              .AddText(scope.name)
              .FinishDigest(),
          scope.shared_token_count};
}

const Digest& BlockNamer::SelectScopeKey(const ScopeKey& scope_key,
                                         std::span<const TokenId> tokens) const {
  if (!tokens.empty() && tokens.size() <= scope_key.shared_token_count) return shared_key_;
  const bool is_shared = std::ranges::any_of(shared_prefixes_, [&](const auto& prefix) {
    return tokens.size() <= prefix.size() &&
           std::equal(tokens.begin(), tokens.end(), prefix.begin());
  });
  return is_shared ? shared_key_ : scope_key.key;
}

uint32_t BlockNamer::CountSharedPrefixTokens(std::span<const TokenId> tokens) const {
  size_t max_count = 0;
  for (const std::vector<TokenId>& prefix : shared_prefixes_) {
    const size_t count = std::ranges::mismatch(prefix, tokens).in1 - prefix.begin();
    if (count == prefix.size() || count >= model::kBlockPositions)
      max_count = std::max(max_count, count);
  }
  return max_count;
}

Digest BlockNamer::ComputeBlockName(const Digest& scope_key, const Digest& parent,
                                    std::span<const TokenId> tokens) {
  return Hasher().AddBytes(scope_key).AddBytes(parent).AddBytes(ViewBytes(tokens)).FinishDigest();
}

void BlockNamer::ExtendNames(const ScopeKey& scope_key, std::span<const TokenId> tokens,
                             std::vector<Digest>& names) const {
  while (names.size() < tokens.size() / model::kBlockPositions) {
    const std::span prefix = tokens.first((names.size() + 1) * model::kBlockPositions);
    names.push_back(ComputeBlockName(SelectScopeKey(scope_key, prefix),
                                     names.empty() ? Digest{} : names.back(),
                                     prefix.last(model::kBlockPositions)));
  }
}

}  // namespace codedlm::coordinator
