#include "model/grammar/token_matcher.h"

#include <algorithm>
#include <list>
#include <set>

#include "model/grammar/grammar_compiler.h"
#include "model/grammar/state_table.h"

namespace codedlm::model {
namespace grammar {
namespace {

constexpr size_t kMaxUnneededStateBytes = 1 << 20;
constexpr size_t kCachedMaskCount = 4;
constexpr size_t kMaxComparedPairCount = 256;

// Returns true only if both states survive the same plain texts of up to kMaxShortTokenSize bytes.
bool AcceptSameShortTexts(StateTable& table, StateId first_state, StateId second_state) {
  using StatePair = std::pair<StateId, StateId>;
  std::vector<StatePair> pairs = {{first_state, second_state}};
  std::set<StatePair> visited_pairs = {pairs.front()};
  for (size_t depth = 0; depth < TokenVocabulary::kMaxShortTokenSize; ++depth) {
    for (const auto& [left, right] : std::exchange(pairs, {})) {
      StatePair previous;
      for (int byte = 0; byte <= UINT8_MAX; ++byte) {
        if (!IsPlainCharacter(byte)) continue;
        const StatePair next = {table.GetNextState(left, byte), table.GetNextState(right, byte)};
        if (next.first == next.second || next == std::exchange(previous, next)) continue;
        if (next.first == kDeadState || next.second == kDeadState) return false;
        if (visited_pairs.insert(next).second) pairs.push_back(next);
      }
      if (visited_pairs.size() > kMaxComparedPairCount) return false;
    }
  }
  return true;
}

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
      last_walk_ = {};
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
      const StateId string_state = table_.InternItems(std::move(items));
      AllowShortPlainTokens(string_state, mask);
      WalkTrie(vocabulary_->GetLongPlainTrie(), string_state, mask);
    }
    WalkTrie(vocabulary_->GetOtherTrie(), state_, mask);
    if (!IsComplete()) return;
    for (const TokenId token : vocabulary_->GetEndTokens()) AllowToken(mask, token);
  }

  // Successive states in a pattern mostly differ in a length limit that no short token reaches.
  void AllowShortPlainTokens(StateId state, TokenMask& mask) {
    if (last_walk_.mask.empty() || !AcceptSameShortTexts(table_, last_walk_.state, state)) {
      last_walk_.mask.assign(mask.size(), 0);
      WalkTrie(vocabulary_->GetShortPlainTrie(), state, last_walk_.mask);
    }
    last_walk_.state = state;
    std::ranges::transform(mask, last_walk_.mask, mask.begin(), std::bit_or<>());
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
  CachedMask last_walk_;                // Of the short plain tokens only.
};

}  // namespace
}  // namespace grammar

Result<std::unique_ptr<TokenMatcher>> TokenMatcher::Create(
    std::string_view grammar, std::shared_ptr<const TokenVocabulary> vocabulary) {
  CODEDLM_ASSIGN_OR_RETURN(grammar::Network network, grammar::CompileGrammar(grammar, *vocabulary));
  return std::unique_ptr<TokenMatcher>(
      std::make_unique<grammar::NetworkMatcher>(std::move(network), std::move(vocabulary)));
}

}  // namespace codedlm::model
