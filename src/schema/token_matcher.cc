#include "schema/token_matcher.h"

#include <algorithm>
#include <bit>
#include <list>
#include <set>

#include "schema/answer_checker.h"
#include "schema/state_table.h"
#include "schema/value_guard.h"

namespace codedlm::schema {
namespace {

constexpr size_t kMaxMaskStepCount = 4'000'000;
// For all tokens of an answer. It bounds the states that are kept, and the work of a new owner.
constexpr size_t kMaxAnswerStepCount = 40'000'000;
constexpr size_t kTrieNodesPerStep = 2;
constexpr size_t kMaxUnneededStateBytes = 1 << 20;
constexpr size_t kCachedWalkCount = 12;
constexpr size_t kMaxReplacementCount = 3;  // Each takes a lookahead.

Status MakeStepLimitError(std::string_view task, size_t max_step_count) {
  return MakeError(StatusCode::kResourceExhausted,
                   "the schema or grammar is too complex: {} needs more than {} steps; reduce the "
                   "alternatives that can match the same text",
                   task, max_step_count);
}

Status MakeCallCountError() {
  return MakeError(StatusCode::kInvalidArgument,
                   "the answer is not valid for its schema: the model's text after a tool call is "
                   "not allowed, and replacing it would add or drop a call");
}

std::string_view RemoveLeadingWhitespace(std::string_view bytes) {
  return bytes.substr(std::min(bytes.find_first_not_of(kWhitespaceBytes), bytes.size()));
}

class NetworkMatcher final : public TokenMatcher {
 public:
  NetworkMatcher(Grammar grammar, std::shared_ptr<const TokenVocabulary> vocabulary)
      : grammar_(std::move(grammar)), vocabulary_(std::move(vocabulary)), table_(grammar_.network) {
    table_.StartTask(kMaxMaskStepCount);
    position_.state = table_.GetStartState();
    ChargeAnswerSteps();
  }

  Result<std::span<const uint64_t>> ComputeMask() override {
    CODEDLM_RETURN_IF_ERROR(failure_);
    mask_.assign((vocabulary_->GetTokenCount() + 63) / 64, 0);
    StepBudget budget(kMaxMaskStepCount);
    AllowPlainTokens(budget);
    AllowTrieTokens(vocabulary_->GetOtherTrie(), table_.GetItems(position_.state), budget);
    if (budget.IsExceeded()) return MakeStepLimitError("one token mask", kMaxMaskStepCount);
    if (IsComplete()) {
      for (const TokenId token : vocabulary_->GetEndTokens()) AllowToken(mask_, token);
    }
    if (std::ranges::all_of(mask_, std::logical_not<>())) {
      return MakeError(StatusCode::kInvalidArgument,
                       "the model has no token that continues the answer within its schema");
    }
    return std::span<const uint64_t>(mask_);
  }

  TokenId ReplaceEarlyEnd(TokenId token) override {
    const std::string_view bytes = vocabulary_->GetTokenBytes(token);
    if (bytes.find('}') == std::string_view::npos || CanRead(token, bytes)) return token;
    // The bytes before the early end come one by one, and then white space and a comma.
    const char last_byte = position_.last_byte;
    uint8_t byte = last_byte == ' ' || last_byte == '\n' || last_byte == '\t' ? ',' : ' ';
    if (CanRead(TokenTrie::kNoToken, bytes.substr(0, 1))) byte = bytes[0];
    // Unlike a space, a newline ends the value, whatever the model writes next.
    if (byte == ' ' && position_.suffix != ValueSuffix::kNone) byte = '\n';
    return vocabulary_->GetSingleByteTokens()[byte] ? vocabulary_->GetByteToken(byte) : token;
  }

  Result<TokenSelection> SelectToken(TokenId model_token, const TokenDraw& sample_token,
                                     const LookaheadReader& read_lookahead) override {
    const std::string_view bytes = vocabulary_->GetTokenBytes(model_token);
    const bool is_accepted =
        IsTokenAllowed(mask_, model_token) && ReplaceEarlyEnd(model_token) == model_token;
    if (const size_t offset = bytes.rfind('<'); is_accepted && offset != std::string_view::npos &&
                                                !PrecedesToolCall(position_.state) &&
                                                PrecedesToolCall(ReadToken(model_token, bytes))) {
      const ModelText text = read_lookahead(model_token);
      const std::optional<bool> is_call = CanReadTag(text.bytes, offset, text.end);
      if (!is_call || *is_call) return TokenSelection{model_token, !is_call};
      if (const std::string_view prefix = bytes.substr(0, offset); IsCompleteAfterCall(prefix))
        return SelectTokenAfterCall(model_token, prefix, sample_token, read_lookahead);
      return MakeError(StatusCode::kInvalidArgument,
                       "the answer is not valid for its schema: the model wrote a '<' that starts "
                       "neither a tool call nor a value");
    }
    if (is_accepted && !MayEndWithThousandsSeparator(position_, bytes))
      return TokenSelection{model_token};
    if (!is_accepted && bytes.find_first_of(kWhitespaceBytes) == 0 && MayStartToolCall()) {
      const ModelText text = read_lookahead(model_token);
      const auto next = std::ranges::find_if_not(text.tokens, [&](TokenId token) {
        const std::string_view token_bytes = vocabulary_->GetTokenBytes(token);
        return !token_bytes.empty() && RemoveLeadingWhitespace(token_bytes).empty();
      });
      if (next == text.tokens.end()) {
        if (text.end == ModelText::End::kOpen) return TokenSelection{model_token, true};
      } else if (const std::optional<TokenId> token = FindCallStart(*next)) {
        const std::optional<bool> is_call =
            vocabulary_->GetTokenBytes(*token).starts_with('<')
                ? CanReadTag(RemoveLeadingWhitespace(text.bytes), 0, text.end)
                : true;
        if (!is_call) return TokenSelection{model_token, true};
        if (*is_call) return TokenSelection{*token};
      }
    }
    // The model has started the call itself if only the bytes after its start tag are refused.
    if (const std::string_view tag_end = bytes.substr(0, bytes.find('>') + 1);
        !is_accepted && !tag_end.empty() && !PrecedesToolCall(position_.state) &&
        PrecedesToolCall(ReadToken(TokenTrie::kNoToken, tag_end))) {
      const TokenMask mask =
          FilterMask([&](std::string_view other_bytes) { return other_bytes == tag_end; });
      if (!std::ranges::all_of(mask, std::logical_not<>()))
        return TokenSelection{sample_token(mask)};
    }
    if (!is_accepted) {
      size_t prefix_size = 0;
      while (prefix_size < bytes.size() && ReadText(bytes.substr(0, prefix_size + 1)) != kDeadState)
        ++prefix_size;
      std::string_view prefix = bytes.substr(0, prefix_size);
      // A '<' before a refused byte starts no call.
      if (prefix.ends_with('<') && IsCompleteAfterCall(prefix.substr(0, prefix_size - 1)))
        prefix.remove_suffix(1);
      if (IsCompleteAfterCall(prefix))
        return SelectTokenAfterCall(model_token, prefix, sample_token, read_lookahead);
      CODEDLM_ASSIGN_OR_RETURN(const bool is_checked,
                               CheckCallSeparator(prefix, read_lookahead(model_token)));
      if (!is_checked) return TokenSelection{model_token, true};
    }
    table_.StartTask(kMaxMaskStepCount);
    const Result<ReplacementRule> rule = FindReplacementRule(
        grammar_.network, table_, position_, read_lookahead(model_token), bytes.size());
    if (table_.GetBudget().IsExceeded()) return MakeStepLimitError("one token", kMaxMaskStepCount);
    CODEDLM_RETURN_IF_ERROR(rule.GetStatus());
    if (rule->needs_lookahead) return TokenSelection{model_token, true};
    if (const std::optional<ExpectedValue>& expected = rule->expected_value)
      return FindVerifiedReplacement(*rule, *expected, sample_token, read_lookahead);
    if (is_accepted) return TokenSelection{model_token};
    if (!rule->bracket_prefix.empty() && rule->spelling.empty())
      return KeepClosingBrackets(model_token, *rule, sample_token, read_lookahead);
    CODEDLM_ASSIGN_OR_RETURN(const TokenId token,
                             DrawReplacement(model_token, *rule, sample_token));
    if (const std::optional<DiscardedValue>& discarded = rule->discarded_value) {
      CODEDLM_ASSIGN_OR_RETURN(const bool is_verified,
                               VerifyOpenedValue(*discarded, read_lookahead(token)));
      return TokenSelection{token, !is_verified};
    }
    if (!vocabulary_->GetTokenBytes(token).starts_with(rule->prefix + ','))
      return TokenSelection{token};
    return SelectCommaOrBracket(model_token, token, rule->prefix, sample_token, read_lookahead);
  }

  ReplacementContext DescribeReplacement(TokenId model_token, TokenId replacement) override {
    const StateId next_state = ReadToken(replacement, vocabulary_->GetTokenBytes(replacement));
    ReplacementContext context{.continues_call = ContinuesToolCall(next_state),
                               .requires_call = PrecedesToolCall(next_state)};
    const std::string_view bytes = vocabulary_->GetTokenBytes(model_token);
    for (size_t size = 0; size <= bytes.size() && !context.follows_value; ++size) {
      const StateId state = ReadText(bytes.substr(0, size));
      if (state == kDeadState) break;
      context.follows_value =
          IsComplete(state) || std::ranges::any_of(table_.GetItems(state), [&](const Item& item) {
            return table_.GetNode(item.node).follows_tool_call;
          });
    }
    return context;
  }

  bool AcceptToken(TokenId token) override {
    if (token >= vocabulary_->GetTokenCount()) return false;
    if (!failure_.IsOk()) return true;
    const std::string_view bytes = vocabulary_->GetTokenBytes(token);
    StateId next_state = ReadToken(token, bytes);
    if (vocabulary_->IsEndToken(token) && IsComplete())
      next_state = table_.InternItems({{kFinalNode}});
    if (next_state == kDeadState && !table_.GetBudget().IsExceeded()) return false;
    position_.AppendBytes(table_, bytes, next_state);
    ChargeAnswerSteps();
    if (table_.GetByteCount() > 2 * needed_state_bytes_ + kMaxUnneededStateBytes) {
      position_.state = table_.CompactStates(position_.state);
      needed_state_bytes_ = table_.GetByteCount();
      cached_walks_.clear();
    }
    return true;
  }

  Status CheckAnswer(std::span<const TokenId> answer) const override {
    return schema::CheckAnswer(grammar_, *vocabulary_, answer);
  }

  Status CheckNamedValues(std::span<const NamedValue> values) const override {
    return schema::CheckNamedValues(grammar_, values);
  }

  const std::optional<DeliveryFormat>& GetDeliveryFormat() const override {
    return grammar_.delivery_format;
  }

 private:
  struct CachedWalk {
    const TokenTrie* trie = nullptr;
    StateId state = kDeadState;
    size_t step_count = 0;
    TokenMask mask;
  };

  bool IsComplete() const { return IsComplete(position_.state); }
  bool IsComplete(StateId state) const {
    return state != kDeadState && table_.GetItems(state).front().node == kFinalNode;
  }

  // Returns the tokens of `mask_` whose bytes `is_kept` accepts.
  template <typename Predicate>
  TokenMask FilterMask(const Predicate& is_kept) const {
    TokenMask mask(mask_.size());
    for (size_t index = 0; index < mask_.size(); ++index) {
      for (uint64_t word = mask_[index]; word != 0; word &= word - 1) {
        const auto token = static_cast<TokenId>(64 * index + std::countr_zero(word));
        if (is_kept(vocabulary_->GetTokenBytes(token))) AllowToken(mask, token);
      }
    }
    return mask;
  }

  // Draws replacements until the model continues one with the `expected` value. Otherwise takes one
  // that leaves the model no other value.
  Result<TokenSelection> FindVerifiedReplacement(const ReplacementRule& rule,
                                                 const ExpectedValue& expected,
                                                 const TokenDraw& sample_token,
                                                 const LookaheadReader& read_lookahead) {
    TokenMask mask = FilterMask([&](std::string_view bytes) { return rule.AllowsBytes(bytes); });
    std::optional<Status> first_error;
    std::optional<TokenId> decisive_token;
    for (size_t count = 0; count < kMaxReplacementCount; ++count) {
      if (std::ranges::all_of(mask, std::logical_not<>())) break;
      const TokenId token = sample_token(mask);
      mask[token / 64] &= ~(uint64_t{1} << (token % 64));
      if (ReplaceEarlyEnd(token) != token) continue;
      const Result<bool> is_verified = VerifyReplacedValue(expected, read_lookahead(token));
      if (is_verified.IsOk()) return TokenSelection{token, !*is_verified};
      if (!first_error) first_error = is_verified.GetStatus();
      if (vocabulary_->GetTokenBytes(token).size() >= expected.decisive_size)
        decisive_token = token;
    }
    if (decisive_token) return TokenSelection{*decisive_token};
    return first_error.value_or(MakeValueEndError());
  }

  // Returns whether `state` can end only after the head of a further tool call.
  bool PrecedesToolCall(StateId state) const {
    return state != kDeadState &&
           std::ranges::all_of(table_.GetItems(state), [&](const Item& item) {
             // The white space between two calls is a rule without nested rules.
             return table_.GetNode(item.node).precedes_tool_call ||
                    (item.callers != kDeadState &&
                     std::ranges::all_of(table_.GetItems(item.callers), [&](const Item& caller) {
                       return table_.GetNode(caller.node).precedes_tool_call;
                     }));
           });
  }

  // Returns whether an item of `state`, or a caller at any depth, is before, in or after a call.
  bool ContinuesToolCall(StateId state) const {
    std::vector<StateId> states = {state};
    std::set<StateId> visited_states = {state};
    for (size_t index = 0; index < states.size(); ++index) {
      for (const Item& item : table_.GetItems(states[index])) {
        const Node& node = table_.GetNode(item.node);
        if (node.may_precede_tool_call || node.follows_tool_call) return true;
        if (visited_states.insert(item.callers).second) states.push_back(item.callers);
      }
    }
    return false;
  }

  // Returns whether the next token can start an optional or a further call.
  bool MayStartToolCall() const {
    return !PrecedesToolCall(position_.state) &&
           std::ranges::any_of(table_.GetItems(position_.state), [&](const Item& item) {
             return std::ranges::any_of(table_.GetNode(item.node).edges, [&](const Edge& edge) {
               return table_.GetNode(edge.target).precedes_tool_call;
             });
           });
  }

  // Returns whether the grammar accepts the model's `text` through the end of the tag that starts
  // at `offset`, or nullopt if that needs a longer lookahead. Otherwise the mask would complete any
  // tag as the start of a call.
  std::optional<bool> CanReadTag(std::string_view text, size_t offset, ModelText::End end) {
    const size_t end_offset = text.find('>', offset);
    if (end_offset != std::string_view::npos)
      return CanRead(TokenTrie::kNoToken, text.substr(0, end_offset + 1));
    if (end == ModelText::End::kOpen && CanRead(TokenTrie::kNoToken, text)) return std::nullopt;
    return false;
  }

  // Returns `model_token` without its leading white space, if that is allowed and starts a call.
  std::optional<TokenId> FindCallStart(TokenId model_token) {
    const std::string_view bytes = RemoveLeadingWhitespace(vocabulary_->GetTokenBytes(model_token));
    for (TokenId token = 0; token < vocabulary_->GetTokenCount(); ++token) {
      const bool is_equal =
          bytes.empty() ? token == model_token : vocabulary_->GetTokenBytes(token) == bytes;
      if (is_equal && IsTokenAllowed(mask_, token) && PrecedesToolCall(ReadToken(token, bytes)))
        return token;
    }
    return std::nullopt;
  }

  // Returns whether the state after `prefix` is outside values and free text, and a call may
  // follow.
  bool MayPrecedeToolCall(std::string_view prefix) {
    const StateId state = ReadText(prefix);
    return std::ranges::any_of(
               table_.GetItems(state),
               [&](const Item& item) { return table_.GetNode(item.node).may_precede_tool_call; }) &&
           ReadText(std::string(prefix) + 'x') == kDeadState;
  }

  // Returns whether only the end of the answer or a further call may follow `prefix`.
  bool IsCompleteAfterCall(std::string_view prefix) {
    return IsComplete(ReadText(prefix)) && MayPrecedeToolCall(prefix);
  }

  // Returns whether `text` has a start tag after `prefix`, with which it starts, or nullopt if that
  // needs a longer lookahead.
  std::optional<bool> ContainsStartTag(const ModelText& text, std::string_view prefix) {
    for (size_t offset = text.bytes.find('<', prefix.size()); offset != std::string::npos;
         offset = text.bytes.find('<', offset + 1)) {
      if (CanReadTag(std::string(prefix) + text.bytes.substr(offset), prefix.size(), text.end) ==
          true)
        return true;
    }
    for (const TokenId token : text.tokens) {
      if (vocabulary_->GetTokenBytes(token).empty() && PrecedesToolCall(ReadToken(token, "")))
        return true;
    }
    return text.end == ModelText::End::kOpen ? std::nullopt : std::optional(false);
  }

  // Discards the model's text after `prefix`, a start of `model_token` that completes the answer.
  // Fails if that would drop a further call, or lead the model to one.
  Result<TokenSelection> SelectTokenAfterCall(TokenId model_token, std::string_view prefix,
                                              const TokenDraw& sample_token,
                                              const LookaheadReader& read_lookahead) {
    const std::optional<bool> has_call = ContainsStartTag(read_lookahead(model_token), prefix);
    if (!has_call) return TokenSelection{model_token, true};
    TokenMask mask(mask_.size());
    if (IsComplete()) {
      for (const TokenId token : vocabulary_->GetEndTokens()) AllowToken(mask, token);
    } else {
      mask = FilterMask([&](std::string_view bytes) {
        return prefix.starts_with(bytes) && IsComplete(ReadText(bytes));
      });
    }
    if (std::ranges::all_of(mask, std::logical_not<>())) return MakeCallCountError();
    const TokenId token = sample_token(mask);
    const std::optional<bool> keeps_call =
        IsComplete() ? false
                     : ContainsStartTag(read_lookahead(token), vocabulary_->GetTokenBytes(token));
    if (keeps_call && *keeps_call != *has_call) return MakeCallCountError();
    return TokenSelection{token, !keeps_call};
  }

  // Fails if the model's `text`, of which only `prefix` is accepted, has a further call without an
  // allowed separator, or no call after a separator. Returns false if it needs a longer lookahead.
  Result<bool> CheckCallSeparator(std::string_view prefix, const ModelText& text) {
    prefix = prefix.substr(0, prefix.find_last_not_of(kWhitespaceBytes) + 1);
    const char last_byte = prefix.empty() ? position_.last_punctuation : prefix.back();
    const bool follows_separator = prefix.empty() && last_byte == ',' &&
                                   PrecedesToolCall(position_.state) && ReadText("{") != kDeadState;
    // The grammar accepts a comma after a Mistral call's arguments as the start of its id.
    const bool follows_object = last_byte == '}' || IsInCallId(ReadText(prefix));
    if ((!follows_separator && !follows_object) || !MayPrecedeToolCall(prefix)) return true;
    const size_t offset = text.bytes.find_first_not_of(" \t\r\n,;", prefix.size());
    if (offset == std::string::npos && text.end == ModelText::End::kOpen) return false;
    const bool has_call = offset != std::string::npos && text.bytes[offset] == '{';
    if (has_call != follows_separator) return MakeCallCountError();
    return true;
  }

  bool IsInCallId(StateId state) const {
    return std::ranges::any_of(table_.GetItems(state), [&](const Item& item) {
      return table_.GetNode(item.node).is_call_id;
    });
  }

  // Only the model starts an optional or a further call, or the id of a call, unless `mask` has no
  // other token.
  TokenId DrawWithoutToolCall(TokenMask mask, const TokenDraw& sample_token) {
    TokenId token = sample_token(mask);
    if (PrecedesToolCall(position_.state) || IsInCallId(position_.state)) return token;
    while (true) {
      const StateId next_state = ReadToken(token, vocabulary_->GetTokenBytes(token));
      if (!PrecedesToolCall(next_state) && !IsInCallId(next_state)) break;
      mask[token / 64] &= ~(uint64_t{1} << (token % 64));
      if (std::ranges::all_of(mask, std::logical_not<>())) break;
      token = sample_token(mask);
    }
    return token;
  }

  Result<TokenId> DrawReplacement(TokenId model_token, const ReplacementRule& rule,
                                  const TokenDraw& sample_token) {
    const auto draw_token = [&](const auto& is_candidate) -> Result<TokenId> {
      const TokenMask mask = FilterMask(
          [&](std::string_view bytes) { return rule.AllowsBytes(bytes) && is_candidate(bytes); });
      if (std::ranges::all_of(mask, std::logical_not<>())) return MakeValueEndError();
      return DrawWithoutToolCall(mask, sample_token);
    };
    TokenId token = model_token;
    if (!IsTokenAllowed(mask_, model_token)) {
      CODEDLM_ASSIGN_OR_RETURN(token, draw_token([](std::string_view /*bytes*/) { return true; }));
    }
    const TokenId replacement = ReplaceEarlyEnd(token);
    if (replacement == token || rule.prefix.empty()) return replacement;
    // After only a part of the prefix, the model could continue the value differently.
    return draw_token([&](std::string_view bytes) { return bytes == rule.prefix; });
  }

  // Selects a replacement that closes the same arrays and objects as `model_token`. If no token has
  // all of those brackets, a lookahead must show that the model writes the remaining ones next.
  Result<TokenSelection> KeepClosingBrackets(TokenId model_token, const ReplacementRule& rule,
                                             const TokenDraw& sample_token,
                                             const LookaheadReader& read_lookahead) {
    const std::string& prefix = rule.bracket_prefix;
    if (const Result<TokenId> token = DrawReplacement(model_token, {prefix}, sample_token);
        token.IsOk())
      return TokenSelection{*token};
    const TokenMask mask = FilterMask([&](std::string_view bytes) {
      return !bytes.empty() && prefix.starts_with(bytes) && bytes.starts_with(rule.prefix);
    });
    if (std::ranges::all_of(mask, std::logical_not<>())) return MakeValueEndError();
    const TokenId token = sample_token(mask);
    const ModelText text = read_lookahead(token);
    const std::string expected_bytes = RemoveWhitespace(prefix);
    const std::string bytes = RemoveWhitespace(text.bytes);
    if (bytes.starts_with(expected_bytes)) return TokenSelection{token};
    if (text.end == ModelText::End::kOpen && expected_bytes.starts_with(bytes))
      return TokenSelection{token, true};
    return MakeError(StatusCode::kInvalidArgument,
                     "the answer is not valid for its schema: no allowed token keeps the end of "
                     "the model's array or object");
  }

  // Selects `comma_token`, unless the model closes its array or object after `prefix` and refused
  // white space or a unit. The replacement is then that bracket, if the grammar allows it.
  Result<TokenSelection> SelectCommaOrBracket(TokenId model_token, TokenId comma_token,
                                              const std::string& prefix,
                                              const TokenDraw& sample_token,
                                              const LookaheadReader& read_lookahead) {
    const char bracket = ReadText(prefix + ']') != kDeadState ? ']' : '}';
    if (ReadText(prefix + bracket) == kDeadState) return TokenSelection{comma_token};
    const ModelText text = read_lookahead(model_token);
    if (!text.bytes.starts_with(prefix)) return TokenSelection{comma_token};
    const size_t bracket_offset = text.bytes.find(bracket, prefix.size());
    std::string refused_text = text.bytes.substr(0, bracket_offset).substr(prefix.size());
    refused_text.resize(refused_text.find_last_not_of(kWhitespaceBytes) + 1);
    // After a string or a literal, a word is a further item and not a unit.
    const bool follows_word =
        RemoveWhitespace(prefix).empty()
            ? position_.follows_choice || position_.suffix == ValueSuffix::kString
            : RemoveWhitespace(prefix).ends_with('"');
    if (follows_word ? !refused_text.empty() : !ListQuantityTerms(refused_text).empty())
      return TokenSelection{comma_token};
    if (bracket_offset == std::string::npos) {
      return text.end == ModelText::End::kOpen ? TokenSelection{model_token, true}
                                               : TokenSelection{comma_token};
    }
    CODEDLM_ASSIGN_OR_RETURN(const TokenId token,
                             DrawReplacement(model_token, {prefix + bracket}, sample_token));
    return TokenSelection{token};
  }

  void ChargeAnswerSteps() {
    if (table_.GetBudget().IsExceeded()) {
      failure_ = MakeStepLimitError("one token", kMaxMaskStepCount);
    } else if (!answer_budget_.ChargeSteps(table_.GetBudget().GetStepCount())) {
      failure_ = MakeStepLimitError("matching the answer", kMaxAnswerStepCount);
    }
  }

  // Starts a task, and returns the state after the token without its early ends.
  StateId ReadToken(TokenId token, std::string_view bytes) {
    table_.StartTask(kMaxMaskStepCount);
    const StateId state = table_.GetStateAfterToken(position_.state, token, bytes);
    std::vector<Item> items(table_.GetItems(state).begin(), table_.GetItems(state).end());
    const size_t early_end_count =
        std::erase_if(items, [](const Item& item) { return item.node == kEarlyEndNode; });
    return early_end_count == 0 ? state : table_.InternItems(std::move(items));
  }

  StateId ReadText(std::string_view bytes) {
    return bytes.empty() ? position_.state : ReadToken(TokenTrie::kNoToken, bytes);
  }

  bool CanRead(TokenId token, std::string_view bytes) {
    return ReadToken(token, bytes) != kDeadState || table_.GetBudget().IsExceeded();
  }

  // A plain token neither enters nor leaves a JSON string. So each string is matched by itself,
  // which keeps alternative patterns from multiplying their states, and free text needs no walk.
  void AllowPlainTokens(StepBudget& budget) {
    std::vector<Item> other_items;
    uint32_t free_character_count = 0;
    for (const Item& item : table_.GetItems(position_.state)) {
      const Node& node = table_.GetNode(item.node);
      if (node.free_text_limit != 0) {
        free_character_count = std::max(free_character_count, node.free_text_limit - item.count);
      } else if (node.short_text_node != 0) {
        const Item string_item{item.node, item.count};
        const Item short_text_item =
            item.count < node.short_text_count_limit ? Item{node.short_text_node} : string_item;
        AllowTrieTokens(vocabulary_->GetShortPlainTrie(), {&short_text_item, 1}, budget);
        AllowTrieTokens(vocabulary_->GetLongPlainTrie(), {&string_item, 1}, budget);
      } else {
        other_items.push_back(item);
        for (const Edge& edge : node.edges) {
          if (edge.kind == Edge::Kind::kToken) AllowToken(mask_, edge.argument);
        }
      }
    }
    if (free_character_count > 0) vocabulary_->AllowPlainTokens(free_character_count, mask_);
    AllowTrieTokens(vocabulary_->GetShortPlainTrie(), other_items, budget);
    AllowTrieTokens(vocabulary_->GetLongPlainTrie(), other_items, budget);
  }

  // A cached walk is charged like a new one, so a new matcher exceeds `budget` at the same token.
  void AllowTrieTokens(const TokenTrie& trie, std::span<const Item> items, StepBudget& budget) {
    if (items.empty() || !budget.ChargeSteps(mask_.size() / 4)) return;
    table_.StartTask(budget.CountRemainingSteps());
    const StateId state = table_.InternItems({items.begin(), items.end()});
    auto walk = std::ranges::find_if(cached_walks_, [&](const CachedWalk& cached) {
      return cached.trie == &trie && cached.state == state;
    });
    if (walk == cached_walks_.end()) {
      TokenMask mask = WalkTrie(trie, state);
      const size_t step_count = table_.GetBudget().GetStepCount();
      if (table_.GetBudget().IsExceeded()) return static_cast<void>(budget.ChargeSteps(step_count));
      if (cached_walks_.size() == kCachedWalkCount) cached_walks_.pop_back();
      walk = cached_walks_.insert(cached_walks_.end(), {&trie, state, step_count, std::move(mask)});
    }
    cached_walks_.splice(cached_walks_.begin(), cached_walks_, walk);
    budget.ChargeSteps(walk->step_count);
    std::ranges::transform(mask_, walk->mask, mask_.begin(), std::bit_or<>());
  }

  TokenMask WalkTrie(const TokenTrie& trie, StateId start_state) {
    TokenMask mask(mask_.size());
    std::array<StateId, TokenVocabulary::kMaxTokenSize + 1> states_by_depth;
    states_by_depth[0] = start_state;
    const std::span<const TokenTrie::Node> nodes = trie.nodes;
    size_t visited_count = 0;
    for (size_t index = 0; index < nodes.size(); ++visited_count) {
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
    table_.GetBudget().ChargeSteps(visited_count / kTrieNodesPerStep);
    return mask;
  }

  Grammar grammar_;
  std::shared_ptr<const TokenVocabulary> vocabulary_;
  StateTable table_;
  TextPosition position_;
  StepBudget answer_budget_{kMaxAnswerStepCount};
  Status failure_;  // If set, `position_` has no meaning.
  size_t needed_state_bytes_ = 0;
  TokenMask mask_;
  std::list<CachedWalk> cached_walks_;  // The most recently used one is first.
};

}  // namespace

Result<std::unique_ptr<TokenMatcher>> TokenMatcher::Create(
    std::string_view grammar, std::shared_ptr<const TokenVocabulary> vocabulary) {
  CODEDLM_ASSIGN_OR_RETURN(Grammar compiled, CompileGrammar(grammar, *vocabulary));
  return std::unique_ptr<TokenMatcher>(
      std::make_unique<NetworkMatcher>(std::move(compiled), std::move(vocabulary)));
}

}  // namespace codedlm::schema
