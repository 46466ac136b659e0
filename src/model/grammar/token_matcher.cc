#include "model/grammar/token_matcher.h"

#include <algorithm>
#include <list>

#include "model/grammar/grammar_compiler.h"
#include "model/grammar/state_table.h"

namespace codedlm {
namespace grammar {
namespace {

constexpr size_t kMaxUnneededStateBytes = 1 << 20;
constexpr size_t kCachedMaskCount = 4;

class NetworkMatcher final : public TokenMatcher {
 public:
  NetworkMatcher(Network network, std::shared_ptr<const TokenVocabulary> vocabulary)
      : vocabulary_(std::move(vocabulary)),
        table_(std::move(network)),
        state_(table_.GetStartState()) {}

  std::span<const uint64_t> ComputeMask() override {
    auto entry = std::ranges::find(cached_masks_, state_, &CachedMask::state);
    if (entry == cached_masks_.end()) {
      if (cached_masks_.size() < kCachedMaskCount) cached_masks_.emplace_back();
      entry = std::prev(cached_masks_.end());
      entry->state = state_;
      entry->mask.assign((vocabulary_->GetTokenCount() + 63) / 64, 0);
      FillMask(entry->mask);
    }
    cached_masks_.splice(cached_masks_.begin(), cached_masks_, entry);
    return entry->mask;
  }

  bool AcceptToken(TokenId token) override {
    if (token >= vocabulary_->GetTokenCount()) return false;
    const bool is_end_token = vocabulary_->IsEndToken(token);
    if (is_end_token && !IsComplete()) return false;
    const StateId next_state =
        is_end_token ? table_.InternItems({{kFinalNode}})
                     : table_.GetStateAfterToken(state_, token, vocabulary_->GetTokenBytes(token));
    if (next_state == kDeadState) return false;
    state_ = next_state;
    if (table_.GetByteCount() > needed_state_bytes_ + kMaxUnneededStateBytes) {
      state_ = table_.CompactStates(state_);
      needed_state_bytes_ = table_.GetByteCount();
      cached_masks_.clear();
    }
    return true;
  }

 private:
  struct CachedMask {
    StateId state = kDeadState;
    TokenMask mask;
  };

  bool IsComplete() const { return table_.GetItems(state_).front().node == kFinalNode; }

  // A plain token neither enters nor leaves a JSON string. So each string is matched by itself,
  // which keeps alternative patterns from multiplying their states, and free text needs no walk.
  void FillMask(TokenMask& mask) {
    std::map<uint32_t, std::vector<Item>> items_by_string;
    uint32_t free_character_count = 0;
    for (const Item& item : table_.GetItems(state_)) {
      const Node& node = table_.GetNode(item.node);
      if (node.free_text_limit != 0) {
        free_character_count = std::max(free_character_count, node.free_text_limit - item.count);
        continue;
      }
      items_by_string[node.string_id].push_back(item);
      for (const Edge& edge : node.edges) {
        if (edge.kind == Edge::Kind::kToken) AllowToken(mask, edge.argument);
      }
    }
    if (free_character_count > 0) vocabulary_->AllowPlainTokens(free_character_count, mask);
    for (auto& [string_id, items] : items_by_string) {
      WalkTrie(vocabulary_->GetPlainTrie(), table_.InternItems(std::move(items)), mask);
    }
    WalkTrie(vocabulary_->GetOtherTrie(), state_, mask);
    if (!IsComplete()) return;
    for (const TokenId token : vocabulary_->GetEndTokens()) AllowToken(mask, token);
  }

  void WalkTrie(const TokenTrie& trie, StateId start_state, std::span<uint64_t> mask) {
    std::array<StateId, TokenVocabulary::kMaxTokenSize + 1> states_by_depth;
    states_by_depth[0] = start_state;
    const std::span<const TokenTrie::Node> nodes = trie.nodes;
    for (size_t index = 0; index < nodes.size();) {
      const TokenTrie::Node& node = nodes[index];
      const StateId state = table_.GetNextState(states_by_depth[node.depth], node.byte);
      if (state == kDeadState) {
        index = node.subtree_end;
        continue;
      }
      states_by_depth[node.depth + 1] = state;
      if (node.token != TokenTrie::kNoToken) AllowToken(mask, node.token);
      ++index;
    }
  }

  std::shared_ptr<const TokenVocabulary> vocabulary_;
  StateTable table_;
  StateId state_;
  size_t needed_state_bytes_ = 0;
  std::list<CachedMask> cached_masks_;  // The most recently used one is first.
};

}  // namespace
}  // namespace grammar

Result<std::unique_ptr<TokenMatcher>> TokenMatcher::Create(
    std::string_view grammar, std::shared_ptr<const TokenVocabulary> vocabulary) {
  CODEDLM_ASSIGN_OR_RETURN(grammar::Network network, grammar::CompileGrammar(grammar, *vocabulary));
  return std::unique_ptr<TokenMatcher>(
      std::make_unique<grammar::NetworkMatcher>(std::move(network), std::move(vocabulary)));
}

}  // namespace codedlm
