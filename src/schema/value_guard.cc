#include "schema/value_guard.h"

#include <algorithm>
#include <array>
#include <optional>
#include <set>
#include <utility>

#include "base/utf8.h"
#include "schema/exact_json.h"

namespace codedlm::schema {
namespace {

constexpr std::string_view kNumberBytes = "0123456789+-.eE";
constexpr std::string_view kDigitBytes = "0123456789";
constexpr std::string_view kValueMemberStart = R"("value":)";
constexpr size_t kMaxExcerptSize = 60;
constexpr ptrdiff_t kMinSentenceSpaceCount = 3;
constexpr size_t kIsoDateSize = 10;  // YYYY-MM-DD
constexpr std::array<std::string_view, 3> kJsonLiterals = {"true", "false", "null"};

bool IsStringKind(ValueKind kind) { return kind >= ValueKind::kFixedString; }

Item FindCaller(const StateTable& table, const Item& item) {
  return item.callers == kDeadState ? Item{} : table.GetItems(item.callers).front();
}

// Returns the item of the string that has called `item`'s rule of one character, or else `item`.
Item FindValueItem(const StateTable& table, const Item& item) {
  const Item caller = FindCaller(table, item);
  return IsStringKind(table.GetNode(caller.node).value_kind) ? caller : item;
}

bool ReadsUndeclaredName(const StateTable& table, const Item& value_item) {
  return table.GetNode(FindCaller(table, value_item).node).is_after_name;
}

// Returns the strictest kind among the values that the items of `state` are reading. A name counts
// as a value only if "propertyNames" lists it.
ValueKind FindValueKind(const StateTable& table, StateId state) {
  ValueKind strictest_kind = ValueKind::kNone;
  for (const Item& item : table.GetItems(state)) {
    const Item value_item = FindValueItem(table, item);
    const ValueKind kind = table.GetNode(value_item.node).value_kind;
    if (kind == ValueKind::kListedString || !ReadsUndeclaredName(table, value_item))
      strictest_kind = std::max(strictest_kind, kind);
  }
  return strictest_kind;
}

// Returns whether `state` is inside a name that "propertyNames" or "patternProperties" restricts.
bool IsInRestrictedName(const StateTable& table, StateId state) {
  return std::ranges::any_of(table.GetItems(state), [&](const Item& item) {
    const Item value_item = FindValueItem(table, item);
    const Node& node = table.GetNode(value_item.node);
    return ReadsUndeclaredName(table, value_item) && IsStringKind(node.value_kind) &&
           node.free_text_limit != kUnlimitedCount;
  });
}

std::string FormatExcerpt(std::string_view bytes) {
  return std::string(TruncateUtf8(Utf8Decoder().DecodeBytes(bytes), kMaxExcerptSize));
}

Status MakeValueError(std::string_view problem) {
  return MakeError(StatusCode::kInvalidArgument, "the answer is not valid for its schema: {}",
                   problem);
}

// Returns the suffix after a `byte` that the grammar has accepted, and that is in no value.
ValueSuffix AdvanceSuffix(ValueSuffix suffix, char byte) {
  using enum ValueSuffix;
  if (suffix != kNumberComma && (byte == ' ' || byte == '\t')) return suffix;
  return suffix == kNumber && byte == ',' ? kNumberComma : kNone;
}

// Returns whether a digit or a minus sign at `state` starts or continues a value that is not the
// only one of its schema.
bool HasNumberChoice(StateTable& table, StateId state) {
  return std::ranges::any_of(kDigitBytes, [&](char digit) {
    const auto is_choice = [&](StateId next_state) {
      const ValueKind kind = FindValueKind(table, next_state);
      if (kind != ValueKind::kNumber) return kind > ValueKind::kFixedString;
      return std::ranges::any_of(table.GetItems(next_state), [&](const Item& item) {
        const Node& node = table.GetNode(item.node);
        return node.value_kind == ValueKind::kNumber && !node.is_fixed_number;
      });
    };
    return is_choice(table.GetNextState(state, digit)) ||
           is_choice(table.GetNextState(table.GetNextState(state, '-'), digit));
  });
}

Status MakeNumberError(std::string_view content) {
  return MakeValueError(
      fmt::format("the model wrote '{}', whose numbers JSON or the schema does not allow",
                  FormatExcerpt(content)));
}

Status MakeRespellingError(std::string_view content, std::string_view replaced_content) {
  return MakeValueError(fmt::format(
      "the model meant '{}', but in the form that the schema allows it would write '{}'",
      FormatExcerpt(content), FormatExcerpt(replaced_content)));
}

// Returns whether the first value of the unclosed `container` is the number `scalar_text` with the
// opposite sign.
bool StartsWithNegatedNumber(std::string_view container, std::string_view scalar_text) {
  const size_t comma_offset = container.find(',');
  if (comma_offset == std::string_view::npos) return false;
  const std::string head = RemoveWhitespace(std::string(container.substr(0, comma_offset)));
  const std::string value = head.substr(head.find_first_of("[:") + 1);
  const std::vector<std::string> terms = ListQuantityTerms(scalar_text);
  return terms.size() == 1 && (terms.front() == '-' + value || value == '-' + terms.front());
}

// Fails if the container in `replaced_text` lacks a number of `scalar_text`, or has only the
// opposite of its boolean. Returns false if that depends on more of the text.
Result<bool> VerifyScalarAnswer(const std::string& scalar_text, const ModelText& replaced_text) {
  const size_t offset = replaced_text.bytes.find_first_of("[{");
  const size_t size =
      offset == std::string::npos ? offset : FindValueSize(replaced_text.bytes.substr(offset));
  const std::string container =
      offset == std::string::npos ? "" : replaced_text.bytes.substr(offset, size);
  if (size == std::string::npos) {
    if (replaced_text.end == ModelText::End::kOpen) return false;
    if (!StartsWithNegatedNumber(container, scalar_text)) return true;
  }
  // The mask still replaces a token of a placeholder such as {year}, and the number follows that.
  if (ContainsDigit(scalar_text) && !ContainsDigit(container) && !ExactJson::accept(container))
    return true;
  // A comma separates either thousands or items.
  std::string items = container;
  std::ranges::replace(items, ',', ' ');
  const std::vector<std::string> terms = ListQuantityTerms(container + items);
  const auto has_term = [&](std::string_view term) { return std::ranges::count(terms, term) > 0; };
  const bool is_kept =
      ContainsDigit(scalar_text)
          ? std::ranges::all_of(
                ListQuantityTerms(scalar_text),
                [&](const std::string& term) { return !ContainsDigit(term) || has_term(term); })
          : has_term(scalar_text) || !has_term(scalar_text == "true" ? "false" : "true");
  if (is_kept) return true;
  return MakeRespellingError(scalar_text, container);
}

bool AcceptsText(StateTable& table, StateId state, std::string_view text) {
  for (const char byte : text) state = table.GetNextState(state, byte);
  return state != kDeadState;
}

Status MakeChoiceError(std::string_view content) {
  return MakeValueError(fmt::format(
      "the model wrote '{}', which identifies no value that the 'type', 'enum', 'pattern' or "
      "'format' allows; name the allowed values in the prompt",
      FormatExcerpt(content)));
}

// Returns the literal that starts with `prefix`, or an empty string.
std::string_view FindLiteral(std::string_view prefix) {
  for (const std::string_view literal : kJsonLiterals) {
    if (!prefix.empty() && literal.starts_with(prefix)) return literal;
  }
  return {};
}

// Returns the literals that may start at `state`, which follows `last_byte`.
std::set<std::string_view> ListLiterals(StateTable& table, StateId state, char last_byte) {
  std::set<std::string_view> literals;
  // After these bytes, a letter belongs to a name.
  if (last_byte == '"' || last_byte == '_' || IsLetterByte(last_byte)) return literals;
  for (const std::string_view literal : kJsonLiterals) {
    // Free text would accept a further letter.
    if (AcceptsText(table, state, literal) &&
        !AcceptsText(table, state, std::string(literal) + 'e'))
      literals.insert(literal);
  }
  return literals;
}

// Returns whether a value that is not the only one of its schema may start at `state`.
bool HasValueChoice(StateTable& table, StateId state, char last_byte) {
  const StateId string_state = table.GetNextState(state, '"');
  // The opening quote of a name is punctuation.
  if (FindValueKind(table, string_state) > ValueKind::kFixedString)
    return !IsInRestrictedName(table, string_state);
  const std::set<std::string_view> literals = ListLiterals(table, state, last_byte);
  // An earlier member may have excluded the alternative with another value.
  const auto is_listed = [&](std::string_view literal) {
    // JudgeContainerStart decides where a container is allowed beside null.
    if (literal == "null" && (AcceptsText(table, state, "[") || AcceptsText(table, state, "{")))
      return false;
    return std::ranges::any_of(
        table.GetItems(table.GetNextState(state, literal.front())),
        [&](const Item& item) { return table.GetNode(item.node).is_listed_literal; });
  };
  return literals.size() > 1 || std::ranges::any_of(literals, is_listed) ||
         HasNumberChoice(table, state);
}

// Returns whether `refused_byte` shows that `literal_text` is another word than a literal.
bool DivergesFromLiteral(std::string_view literal_text, char refused_byte) {
  return !literal_text.empty() &&
         (FindLiteral(literal_text) != literal_text || IsLetterByte(refused_byte));
}

// Returns whether neither a word nor a digit precedes the first binary byte. A repetition of one
// byte, which a `logit_bias` produces, is not a word.
bool IsBinaryValue(const ModelValue& value) {
  return value.end == ModelValue::End::kBinary && !ContainsDigit(value.content) &&
         value.content.find_first_not_of(value.content.substr(0, 1)) == std::string::npos;
}

// No allowed value equals `content`. Returns `rule` only if the model's value is not text, and so
// cannot be kept. It is `accepted_text` and `continuation`, which starts with the refused
// character.
Result<ReplacementRule> RejectUnlessBinary(const std::string& accepted_text,
                                           const ModelText& continuation, std::string_view content,
                                           const ReplacementRule& rule) {
  const std::optional<ModelValue> value = ReadModelValue(continuation, CommaRule::kAny);
  if (!value) return ReplacementRule{.needs_lookahead = true};
  if (IsBinaryValue(*value)) return rule;
  const std::optional<bool> is_binary =
      IsBinaryData({accepted_text + continuation.bytes, continuation.end});
  if (!is_binary) return ReplacementRule{.needs_lookahead = true};
  if (*is_binary) return rule;
  return MakeChoiceError(content);
}

bool StartsWithIsoDate(std::string_view text) {
  return text.size() >= kIsoDateSize && text[4] == '-' && text[7] == '-';
}

std::vector<NodeId> ListNodes(const StateTable& table, StateId state) {
  std::vector<NodeId> nodes;
  for (const Item& item : table.GetItems(state)) {
    if (table.GetNode(item.node).value_kind == ValueKind::kListedString) nodes.push_back(item.node);
  }
  return nodes;
}

std::string_view RemoveQuotes(std::string_view json_text) {
  return json_text.starts_with('"') ? json_text.substr(1, json_text.size() - 2) : json_text;
}

// `words` is a result of NormalizeWords.
bool MatchesChoice(std::string_view choice, std::string_view words) {
  return NormalizeBoolean(NormalizeWords(RemoveQuotes(choice))) == NormalizeBoolean(words);
}

bool IsThousandsGroupStart(const TextPosition& position) {
  std::string_view digits = position.value_text;
  if (digits.starts_with('-')) digits.remove_prefix(1);
  return position.suffix == ValueSuffix::kNumber && position.last_punctuation == ':' &&
         digits.size() <= 3 && std::ranges::all_of(digits, IsDigitByte);
}

// Decides about a token that the grammar refuses in a number or a string, or where one may start.
class ValueJudge {
 public:
  // `position` follows `accepted_bytes`, the token's bytes before the refused one. `model_text`
  // starts with the refused byte. `rule` applies if the mask may end or choose the value.
  ValueJudge(const Network& network, StateTable& table, StateId token_state,
             const TextPosition& position, std::string_view accepted_bytes, ModelText model_text,
             ReplacementRule rule)
      : network_(network),
        table_(table),
        token_state_(token_state),
        position_(position),
        kind_(FindValueKind(table, position.state)),
        refused_byte_(model_text.bytes.front()),
        model_text_{position.value_text + model_text.bytes, model_text.end},
        rule_(std::move(rule)) {
    const size_t size_in_token = std::min(accepted_bytes.size(), position.value_text.size());
    head_ = accepted_bytes.substr(0, accepted_bytes.size() - size_in_token);
    written_text_ = position.value_text.substr(0, position.value_text.size() - size_in_token);
  }

  Result<ReplacementRule> FindRule() {
    if (kind_ == ValueKind::kNone &&
        std::ranges::any_of(table_.GetItems(position_.state), [&](const Item& item) {
          return table_.GetNode(item.node).is_function_name;
        })) {
      return MakeValueError("the model called a function that 'tools' does not offer");
    }
    if (kind_ == ValueKind::kNone && IsInRestrictedName(table_, position_.state))
      return JudgeRestrictedName();
    if (position_.follows_choice) {
      const std::optional<bool> is_qualified = StartsWithQualifier(model_text_);
      if (!is_qualified) return RequestLookahead();
      if (*is_qualified) {
        return MakeValueError(
            fmt::format("the model qualified a boolean, a null or a string of an 'enum' with '{}'",
                        FormatExcerpt(model_text_.bytes)));
      }
    }
    if (FollowsItem()) {
      const std::optional<bool> has_data =
          StartsWithData({model_text_.bytes.substr(position_.value_text.size()), model_text_.end},
                         /*follows_container=*/IsValueEndByte(position_.last_punctuation));
      if (!has_data) return RequestLookahead();
      if (*has_data) {
        return MakeValueError(
            "the model continued an array without a comma, or a string after an unescaped quote");
      }
    }
    if (position_.suffix == ValueSuffix::kString) return JudgeClosingQuote();
    if (kind_ == ValueKind::kFixedString) return rule_;
    if (position_.value_text.empty() && IsInRestrictedName(table_, GetStateInString()))
      return JudgeNameStart();
    if (position_.value_text.empty() && !StartsValue())
      return StartsNestedContainer() ? JudgeContainerStart() : JudgeTopLevelNull();
    const bool is_in_string = IsStringKind(kind_) && position_.value_text.size() > 1;
    if (IsStringKind(kind_) && refused_byte_ == '"') return MakeValueEndError();
    if (is_in_string && kind_ == ValueKind::kString && !FollowsDate()) return MakeStringError();
    const bool is_word_item =
        IsItem() && position_.value_text.empty() && IsLetterByte(refused_byte_);
    const std::optional<ModelValue> value =
        ReadModelValue(model_text_, is_word_item ? CommaRule::kAny : CommaRule::kAfterNumber);
    if (!value) return RequestLookahead();
    if (position_.suffix != ValueSuffix::kNone) return JudgeNumber(*value);
    if (is_in_string && kind_ == ValueKind::kString) return JudgeDate(*value);
    return JudgeChoice(*value);
  }

 private:
  static ReplacementRule RequestLookahead() { return {.needs_lookahead = true}; }

  static Status MakeStringError() {
    return MakeValueError(
        "the model continued a string with a character that its 'maxLength', 'pattern' or "
        "'format', or JSON, does not allow");
  }

  static Status MakeNameError() {
    return MakeValueError(
        "the model wrote a name that 'propertyNames' or 'patternProperties' does not allow; "
        "describe the allowed names in the prompt");
  }

  StateId GetStateInString() { return table_.GetNextState(position_.state, '"'); }

  // Returns whether the refused byte starts a value where the schema has a choice.
  bool StartsValue() { return HasValueChoice(table_, position_.state, position_.last_byte); }

  // Returns whether an array or an object may start here, as a member's value or as an item.
  bool StartsNestedContainer() {
    return (IsItem() || position_.last_punctuation == ':') &&
           (AcceptsText(table_, position_.state, "[") || AcceptsText(table_, position_.state, "{"));
  }

  bool IsItem() const {
    return position_.last_punctuation == '[' || position_.last_punctuation == ',';
  }

  // Returns whether the refused byte follows an array's item that is not a tool call. JudgeNumber
  // reads the rest of a number's line.
  bool FollowsItem() {
    return (position_.value_text.empty() || position_.suffix == ValueSuffix::kString) &&
           std::ranges::none_of(
               table_.GetItems(position_.state),
               [&](const Item& item) { return table_.GetNode(item.node).follows_tool_call; }) &&
           AcceptsText(table_, position_.state, "]") && GetStateInString() == kDeadState &&
           !StartsValue() && !StartsNestedContainer() &&
           ListLiterals(table_, position_.state, position_.last_byte).empty();
  }

  // Returns whether the model writes ']' in place of an item that is not a tool call.
  bool EndsArrayBeforeItem() const {
    const size_t offset = model_text_.bytes.find_first_not_of(kWhitespaceBytes);
    return IsItem() && offset != std::string::npos && model_text_.bytes[offset] == ']' &&
           !MayStartToolCall();
  }

  bool MayStartToolCall() const {
    return std::ranges::any_of(table_.GetItems(position_.state), [&](const Item& item) {
      return table_.GetNode(item.node).precedes_tool_call;
    });
  }

  // Returns whether the model starts its answer with a sentence or a code fence, and not a value.
  bool IsPreamble(const ModelValue& value) const {
    return position_.last_punctuation == 0 && position_.value_text.empty() && !value.is_quoted &&
           (value.content.starts_with("```") ||
            (std::ranges::count(value.content, ' ') >= kMinSentenceSpaceCount &&
             IsLetterByte(value.content.front())));
  }

  bool FollowsDate() const {
    const std::string_view text = position_.value_text;
    return (refused_byte_ == ' ' || refused_byte_ == 'T') && text.size() == 1 + kIsoDateSize &&
           StartsWithIsoDate(text.substr(1));
  }

  // Makes the replacement start `json_text`. Returns false if the grammar does not accept that.
  bool SpellValue(std::string_view json_text) {
    if (!json_text.starts_with(written_text_) || json_text == written_text_) return false;
    const std::string spelling = head_ + std::string(json_text.substr(written_text_.size()));
    if (!AcceptsText(table_, token_state_, spelling)) return false;
    rule_.spelling = spelling;
    return true;
  }

  // Also makes the replacement keep the token's bytes before the value.
  ExpectedValue MakeExpectedValue(std::string_view content) {
    rule_.prefix = head_.substr(0, head_.find_last_not_of(kWhitespaceBytes) + 1);
    return {.written_text = written_text_,
            .start_offset = rule_.prefix.size(),
            .content = std::string(content),
            .is_item = IsItem()};
  }

  ReplacementRule ExpectValue(std::string_view content) {
    rule_.expected_value = MakeExpectedValue(content);
    return rule_;
  }

  // Lets the mask open a value of another type, which VerifyOpenedValue checks if the model's own
  // value has only data.
  ReplacementRule DiscardValue(bool is_sentence = false) {
    if (MayStartToolCall()) return rule_;
    const std::optional<ModelValue> value = ReadFirstScalar(model_text_);
    if (!value) return RequestLookahead();
    if (value->end == ModelValue::End::kBinary) return rule_;
    std::string_view text = model_text_.bytes;
    text.remove_prefix(std::min(text.find_first_not_of(kWhitespaceBytes), text.size()));
    if (text.starts_with('{') || text.starts_with('[')) {
      const size_t size = FindValueSize(text);
      if (size == std::string_view::npos && model_text_.end == ModelText::End::kOpen)
        return RequestLookahead();
      text = text.substr(0, size);
    } else {
      text = value->content;
    }
    if (is_sentence || !StatesAbsence(text))
      rule_.discarded_value = DiscardedValue{RemoveWhitespace(head_), is_sentence};
    return rule_;
  }

  // An undeclared name is data, so the mask chooses its next token only in place of binary data.
  Result<ReplacementRule> JudgeRestrictedName() {
    const bool continues_character =
        IsContinuationByte(refused_byte_) && static_cast<uint8_t>(position_.last_byte) >= 0x80;
    Result<ReplacementRule> rule = RejectUnlessBinary("\"", model_text_, /*content=*/"", rule_);
    if (rule.IsOk() && !continues_character) return rule;
    return MakeNameError();
  }

  // The refused byte is in place of the opening quote of a restricted name. After that quote, the
  // model must write the same name.
  ReplacementRule JudgeNameStart() {
    const std::optional<ModelValue> name = ReadModelName(model_text_);
    if (!name) return RequestLookahead();
    if (name->end != ModelValue::End::kBinary && !name->content.empty() &&
        !name->content.starts_with("//")) {
      rule_.discarded_value = DiscardedValue{.preceding_bytes = RemoveWhitespace(head_),
                                             .name = RemoveWhitespace(name->content)};
    }
    return rule_;
  }

  Result<ReplacementRule> JudgeClosingQuote() {
    const std::optional<bool> is_closing =
        IsClosingQuote(model_text_, position_.closing_quote_offset);
    if (!is_closing) return RequestLookahead();
    if (*is_closing) return rule_;
    return MakeValueError("the model continued a string after an unescaped quote");
  }

  // The grammar has accepted at least one digit of `value`.
  Result<ReplacementRule> JudgeNumber(const ModelValue& value) {
    const std::string_view content = value.content;
    const std::string_view number = std::string_view{position_.value_text}.substr(
        0, position_.value_text.find_first_of(" \t,"));
    if (value.end != ModelValue::End::kComplete || !content.starts_with(number))
      return MakeNumberError(content);
    const std::string_view rest = content.substr(number.size());
    if (ListQuantityTerms(rest).empty()) return rule_;
    // In an array, the comma can also separate two items.
    if (!IsItem() && rest.starts_with(',')) {
      const std::vector<std::string> terms = ListQuantityTerms(content);
      if (terms.size() == 1 && SpellValue(terms.front())) return ExpectValue(content);
    }
    return MakeNumberError(content);
  }

  // `value` has a time after its date. RFC 3339 joins the two with a T, and a date omits midnight.
  Result<ReplacementRule> JudgeDate(const ModelValue& value) {
    const std::string& date = position_.value_text;
    const std::string_view time =
        std::string_view{value.content}.substr(std::min(kIsoDateSize + 1, value.content.size()));
    const bool is_midnight = time.find_first_not_of("0:.Z") == std::string_view::npos;
    const bool is_time = time.find_first_not_of("0123456789:.Z+-") == std::string_view::npos;
    if (value.end == ModelValue::End::kComplete && is_time && !time.empty() &&
        (SpellValue(date + 'T') || (is_midnight && SpellValue(date + '"')))) {
      return ExpectValue(value.content);
    }
    return MakeStringError();
  }

  // The schema allows only an array, an object or null. A number of the model must become the first
  // item of an array, and its null must stay null or become an empty container.
  Result<ReplacementRule> JudgeContainerStart() {
    const std::optional<ModelValue> value = ReadModelValue(model_text_, CommaRule::kAfterNumber);
    if (!value) return RequestLookahead();
    if (EndsArrayBeforeItem())
      return MakeValueError("the model ended an array where JSON or its 'minItems' needs an item");
    std::string_view content = value->content;
    if (!value->is_quoted && content.ends_with(',')) content.remove_suffix(1);
    const bool is_null = !value->is_quoted && (content == "null" || content == "None");
    const bool is_number = value->is_quoted
                               ? ContainsDigit(content) && ListQuantityTerms(content).size() == 1
                               : ContainsDigit(content.substr(0, 2)) && content.front() != '[';
    if (!is_null && !is_number) {
      if (value->is_quoted || FindLeadingBoolean(content).empty()) return DiscardValue();
      return MakeChoiceError(content);
    }
    if (is_null && SpellChoice(ListChoices(), "null")) return rule_;
    if (!(is_null ? SpellValue("[]") || SpellValue("{}") : SpellValue("[")))
      return MakeChoiceError(content);
    ExpectedValue& expected =
        rule_.expected_value.emplace(MakeExpectedValue(is_null ? "" : content));
    expected.is_item = expected.is_in_container = true;
    expected.is_exact = is_null;
    return rule_;
  }

  // The mask opens the container that is the whole answer. Only the model's prose is not checked.
  ReplacementRule JudgeAnswerStart() {
    if (position_.last_punctuation != 0 || MayStartToolCall()) return rule_;
    if (refused_byte_ == '{' || refused_byte_ == '[' || refused_byte_ == '"') return DiscardValue();
    const std::optional<std::string> scalar_text = ReadScalarAnswer(model_text_);
    if (!scalar_text) return RequestLookahead();
    if (!scalar_text->empty()) rule_.discarded_value = DiscardedValue{.scalar_text = *scalar_text};
    return rule_;
  }

  // If the whole answer may be a container or null, the model's null must stay null.
  Result<ReplacementRule> JudgeTopLevelNull() {
    if (!AcceptsText(table_, position_.state, "[") && !AcceptsText(table_, position_.state, "{"))
      return rule_;
    if (!ListLiterals(table_, position_.state, position_.last_byte).contains("null"))
      return JudgeAnswerStart();
    std::optional<ModelValue> value = ReadModelValue(model_text_, CommaRule::kAny);
    if (value && (value->content == "```" || value->content == "```json")) {
      model_text_.bytes.erase(0, model_text_.bytes.find(value->content) + value->content.size());
      value = ReadModelValue(model_text_, CommaRule::kAny);
    }
    if (!value) return RequestLookahead();
    if (!StartsWithNull(value->content)) return JudgeAnswerStart();
    // In "None: 5" and "None = 5", the word can be the name of a member.
    const std::string clause = value->content.substr(0, value->content.find_first_of("(."));
    const bool is_name = value->content.find(':') != std::string::npos ||
                         clause.find('=') != std::string::npos || ContainsDigit(clause);
    if (!is_name && SpellChoice(ListChoices(), "null")) return rule_;
    return MakeChoiceError(value->content);
  }

  // The model starts an object where the schema has a number or a literal. An object that repeats
  // a schema, or has only the member "value", is structure around that member's value.
  Result<ReplacementRule> JudgeObject() {
    const size_t end_offset = model_text_.bytes.find('}');
    if (end_offset == std::string::npos && model_text_.end == ModelText::End::kOpen)
      return RequestLookahead();
    const std::string members = model_text_.bytes.substr(0, end_offset);
    const size_t name_offset = members.find(kValueMemberStart);
    if (end_offset == std::string::npos && model_text_.end == ModelText::End::kTooLong)
      return MakeChoiceError(members);
    const bool is_schema = IsSchemaWithoutValue(members.substr(0, name_offset));
    if (is_schema && name_offset == std::string::npos) return rule_;
    if (name_offset == std::string::npos ||
        std::ranges::count(members.substr(is_schema ? name_offset : 0), ':') > 1)
      return MakeChoiceError(members);
    return JudgeValueAt(name_offset + kValueMemberStart.size());
  }

  // Discards the model's text before `offset`, which is structure, and judges the value after it.
  Result<ReplacementRule> JudgeValueAt(size_t offset) {
    model_text_.bytes.erase(0, offset);
    const std::optional<ModelValue> value = ReadModelValue(model_text_, CommaRule::kAfterNumber);
    return value ? JudgeChoice(*value) : RequestLookahead();
  }

  // Returns the offset in `model_text_` of the first byte of the refused character.
  size_t FindRefusedCharacter() const {
    size_t offset = position_.value_text.size();
    while (offset > 0 && IsContinuationByte(model_text_.bytes[offset])) --offset;
    return offset;
  }

  // Returns the JSON texts of the listed strings and the literals that the value can have.
  std::set<std::string_view> ListChoices() {
    std::set<std::string_view> choices;
    if (position_.value_text.empty())
      choices = ListLiterals(table_, position_.state, position_.last_byte);
    for (const NodeId node : position_.value_text.empty() ? ListNodes(table_, GetStateInString())
                                                          : position_.string_start_nodes) {
      const auto entry = network_.GetListedStrings().find(node);
      if (entry == network_.GetListedStrings().end()) continue;
      for (const std::string& choice : entry->second) {
        if (!table_.GetBudget().ChargeSteps(kStepsPerLookup + 4 * choice.size())) return choices;
        choices.insert(choice);
      }
    }
    return choices;
  }

  // Returns whether `content` identifies one of `choices`, and makes the rule lead to it. If
  // several choices differ only in spelling, `content` must equal one.
  bool SpellChoice(const std::set<std::string_view>& choices, std::string_view content) {
    const std::string words = NormalizeWords(content);
    std::vector<std::string_view> matches;
    for (const std::string_view choice : choices) {
      if (MatchesChoice(choice, words)) matches.push_back(choice);
    }
    const bool is_exact = matches.size() > 1;
    const auto match = std::ranges::find_if(matches, [&](std::string_view choice) {
      return (!is_exact || RemoveQuotes(choice) == content) && SpellValue(choice);
    });
    if (match == matches.end()) return false;
    ExpectedValue expected = MakeExpectedValue(RemoveQuotes(*match));
    expected.is_listed = true;
    expected.is_exact = is_exact;
    size_t shared_size = written_text_.size();
    for (const std::string_view choice : choices) {
      const size_t size = std::ranges::mismatch(choice, *match).in1 - choice.begin();
      if (choice != *match) shared_size = std::max(shared_size, size);
    }
    if (!AcceptsUnlistedString())
      expected.decisive_size = head_.size() + shared_size + 1 - written_text_.size();
    rule_.expected_value = std::move(expected);
    return true;
  }

  bool AcceptsUnlistedString() {
    return (position_.value_text.empty() ? FindValueKind(table_, GetStateInString()) : kind_) ==
           ValueKind::kString;
  }

  // The refused byte starts `value`, or leaves the strings of an enum. Fails unless an allowed
  // value is known to equal `value`, or the model has written none.
  Result<ReplacementRule> JudgeChoice(const ModelValue& value) {
    // The string that the model began must not become an empty one.
    if (kind_ == ValueKind::kString && !written_text_.empty()) rule_.next_bytes = "\"";
    if (value.end == ModelValue::End::kBinary &&
        (IsBinaryValue(value) || kind_ == ValueKind::kString))
      return rule_;
    const std::set<std::string_view> choices = ListChoices();
    std::string content = value.content;
    if (!value.is_quoted && content.ends_with(',')) content.pop_back();
    const bool has_value = value.is_quoted || !content.empty();
    if (has_value && SpellChoice(choices, content)) return rule_;
    // Before a bracket, the model may leave out the closing quote.
    if (IsStringKind(kind_) && IsValueEndByte(refused_byte_) &&
        SpellChoice(choices, position_.value_text.substr(1)))
      return rule_;
    const std::string boolean = FindLeadingBoolean(content);
    if (!boolean.empty() && !HasConditionAfterFirstWord(content) && SpellChoice(choices, boolean))
      return rule_;
    if (!value.is_quoted && (content == "null" || content == "None")) {
      if (SpellChoice(choices, "null")) return rule_;
      return MakeChoiceError(content);
    }
    const bool is_container =
        !value.is_quoted && (content.starts_with('[') || content.starts_with('{'));
    // Only the white space before the bracket was refused.
    if (is_container && SpellValue(content.substr(0, 1))) return rule_;
    // A quote replaces the brace of an object, and the model then writes the whole string itself.
    if (is_container && content.starts_with('{'))
      return SpellValue("\"") ? DiscardValue() : JudgeObject();
    if (AcceptsUnlistedString()) {
      if (IsPreamble(value)) return DiscardValue(/*is_sentence=*/true);
      if (has_value && !is_container && value.end == ModelValue::End::kComplete &&
          SpellValue('"' + content + '"')) {
        rule_.expected_value.emplace(MakeExpectedValue(content)).is_exact = true;
        return rule_;
      }
    }
    if (!value.is_quoted && (content == "```" || content == "```json"))
      return JudgeValueAt(model_text_.bytes.find(content) + content.size());
    if (ContainsDigit(content) &&
        (AcceptsUnlistedString() ||
         (!IsStringKind(kind_) && HasNumberChoice(table_, position_.state)))) {
      // With several terms, the mask draws the start, as for "May 5, 2026" as a date.
      const std::vector<std::string> terms = ListQuantityTerms(content);
      if (terms.size() == 1) SpellValue(terms.front());
      return ExpectValue(content);
    }
    const std::string_view digit_boolean = content == "1" ? "true" : content == "0" ? "false" : "";
    if (choices.contains(digit_boolean) && SpellChoice(choices, digit_boolean)) return rule_;
    const size_t offset = FindRefusedCharacter();
    return RejectUnlessBinary(model_text_.bytes.substr(0, offset),
                              {model_text_.bytes.substr(offset), model_text_.end}, content, rule_);
  }

  const Network& network_;
  StateTable& table_;
  StateId token_state_;  // Before the token.
  const TextPosition& position_;
  ValueKind kind_;
  char refused_byte_;
  ModelText model_text_;      // From the start of the value.
  std::string head_;          // The token's bytes before the value.
  std::string written_text_;  // The value's bytes before the token.
  ReplacementRule rule_;
};

}  // namespace

void TextPosition::AppendBytes(StateTable& table, std::string_view bytes, StateId next_state) {
  ValueKind kind = FindValueKind(table, state);
  // Most tokens stay in a string or outside all values, and need no states between their bytes.
  const bool is_uniform =
      kind == FindValueKind(table, next_state) &&
      (IsStringKind(kind)
           ? bytes.find('"') == std::string_view::npos
           : value_text.empty() && bytes.find_first_of("0123456789-\"") == std::string_view::npos);
  const auto starts_literal = [&](size_t offset) {
    const std::string_view literal = FindLiteral(bytes.substr(offset, 1));
    if (kind != ValueKind::kNone || literal.empty() || IsLetterByte(last_byte)) return false;
    StateId byte_state = state;
    for (const char byte : bytes.substr(0, is_uniform ? offset : 0))
      byte_state = table.GetNextState(byte_state, byte);
    return ListLiterals(table, byte_state, last_byte).contains(literal) &&
           HasValueChoice(table, byte_state, last_byte);
  };
  for (size_t offset = 0; offset < bytes.size(); ++offset) {
    const char byte = bytes[offset];
    if (!literal_text.empty() || starts_literal(offset)) {
      literal_text += byte;
      if (FindLiteral(literal_text).empty()) literal_text.clear();
    }
    last_byte = byte;
    const ValueKind previous_kind = kind;
    if (!is_uniform) {
      state = offset + 1 == bytes.size() ? next_state : table.GetNextState(state, byte);
      kind = FindValueKind(table, state);
    }
    if (byte != ' ' && byte != '\t') {
      follows_choice =
          kind == ValueKind::kNone &&
          (literal_text.empty() ? previous_kind == ValueKind::kListedString && byte == '"'
                                : FindLiteral(literal_text) == literal_text);
    }
    if (IsStringKind(kind) && !IsStringKind(previous_kind)) {
      suffix = ValueSuffix::kNone;
      value_text.clear();
      string_start_nodes = ListNodes(table, state);
    } else if (kind == ValueKind::kNumber) {
      if (previous_kind != kind && value_text != "-") value_text.clear();
      suffix = ValueSuffix::kNumber;
    } else if (previous_kind == ValueKind::kString && !IsStringKind(kind)) {
      suffix = ValueSuffix::kString;
      closing_quote_offset = value_text.size();
    } else if (!IsStringKind(kind)) {
      suffix = AdvanceSuffix(suffix, byte);
      if (suffix == ValueSuffix::kNone) {
        value_text.clear();
        string_start_nodes.clear();
      }
    }
    const auto starts_number = [&](char digit) {
      return FindValueKind(table, table.GetNextState(state, digit)) == ValueKind::kNumber;
    };
    if (kind != ValueKind::kNone || suffix != ValueSuffix::kNone ||
        (byte == '-' && std::ranges::any_of(kDigitBytes, starts_number))) {
      value_text += byte;
    } else if (kWhitespaceBytes.find(byte) == std::string_view::npos) {
      last_punctuation = byte;
    }
  }
  if (bytes.empty()) *this = {};
  state = next_state;
}

bool ReplacementRule::AllowsBytes(std::string_view bytes) const {
  if (!bytes.starts_with(prefix)) return false;
  if (!spelling.empty()) {
    std::string_view rest = std::string_view{spelling}.substr(prefix.size());
    if (!spelling.starts_with(bytes) && expected_value && expected_value->written_text.empty())
      rest.remove_prefix(rest.find_first_not_of(kWhitespaceBytes));
    return !bytes.empty() && rest.starts_with(bytes.substr(prefix.size()));
  }
  // The prefix alone would leave a number open.
  if (bytes.size() == prefix.size()) return prefix.empty() || next_bytes.empty();
  // After a space from the mask, the model's next token would count as a part of the value.
  if (follows_value && bytes.substr(prefix.size()) == " ") return false;
  return next_bytes.find(bytes[prefix.size()]) == std::string_view::npos;
}

bool MayEndWithThousandsSeparator(const TextPosition& position, std::string_view bytes) {
  return bytes == "," ? IsThousandsGroupStart(position)
                      : bytes.ends_with(',') && IsDigitByte(bytes[bytes.size() - 2]);
}

Result<ReplacementRule> FindReplacementRule(const Network& network, StateTable& table,
                                            TextPosition position, ModelText model_text,
                                            size_t token_size) {
  const StateId token_state = position.state;
  ValueKind kind = FindValueKind(table, position.state);
  // The model's end of the answer is also the end of its string. Any other token without text is
  // read as a newline, and matched as byte 0, which JSON does not have.
  const bool is_empty_token = token_size == 0;
  if (is_empty_token) {
    const bool ends_string = model_text.end == ModelText::End::kAnswer && IsStringKind(kind);
    model_text = {ends_string ? "\"" : "\n", ModelText::End::kAnswer};
    token_size = 1;
  }
  const std::string_view bytes = std::string_view{model_text.bytes}.substr(0, token_size);
  ReplacementRule rule;
  TextPosition literal_start;  // Before `position.literal_text`, if that starts in this token.
  for (size_t offset = 0; offset < bytes.size(); ++offset) {
    const char byte = bytes[offset];
    if (kind == ValueKind::kNumber) rule = {std::string(bytes.substr(0, offset)), kNumberBytes};
    const StateId next_state =
        table.GetNextState(position.state, is_empty_token && byte != '"' ? '\0' : byte);
    const bool is_refused = std::ranges::all_of(
        table.GetItems(next_state), [](const Item& item) { return item.node == kEarlyEndNode; });
    const bool may_separate_thousands = bytes.substr(offset) == "," &&
                                        IsThousandsGroupStart(position) &&
                                        std::ranges::none_of(kDigitBytes, [&](char digit) {
                                          return AcceptsText(table, next_state, {&digit, 1});
                                        });
    if (position.literal_text.empty()) literal_start = position;
    if (is_refused || may_separate_thousands) {
      size_t accepted_size = offset;
      // The n of "no" is accepted as the start of null, so the whole word is judged.
      if (DivergesFromLiteral(position.literal_text, byte)) {
        if (position.literal_text.size() > offset) {
          return RejectUnlessBinary(
              position.literal_text, {model_text.bytes.substr(offset), model_text.end},
              position.literal_text + std::string(bytes.substr(offset)), rule);
        }
        accepted_size -= position.literal_text.size();
        position = literal_start;
      }
      if (position.suffix == ValueSuffix::kNumberComma && !IsDigitByte(byte))
        position = {.state = position.state, .last_punctuation = position.last_punctuation};
      rule.follows_value =
          position.suffix == ValueSuffix::kNumber || position.suffix == ValueSuffix::kString;
      return ValueJudge(network, table, token_state, position, bytes.substr(0, accepted_size),
                        {model_text.bytes.substr(accepted_size), model_text.end}, std::move(rule))
          .FindRule();
    }
    position.AppendBytes(table, bytes.substr(offset, 1), next_state);
    if (IsStringKind(std::exchange(kind, FindValueKind(table, next_state))) && !IsStringKind(kind))
      rule = {std::string(bytes.substr(0, offset + 1))};
    if (kind == ValueKind::kNone && (byte == ']' || byte == '}'))
      rule.bracket_prefix = bytes.substr(0, offset + 1);
  }
  return rule;
}

Result<bool> VerifyReplacedValue(const ExpectedValue& expected, ModelText replaced_text) {
  replaced_text.bytes.replace(0, expected.start_offset, expected.written_text);
  if (expected.is_in_container)
    replaced_text.bytes.erase(0, replaced_text.bytes.find_first_not_of(" \t\r\n[{"));
  const std::optional<ModelValue> value =
      ReadModelValue(replaced_text, expected.is_item ? CommaRule::kAny : CommaRule::kAfterNumber);
  if (!value) return false;
  const std::string boolean = FindLeadingBoolean(value->content);
  bool is_equal = value->content == expected.content;
  if (expected.is_listed && !expected.is_exact) {
    if (!boolean.empty() && MatchesChoice(expected.content, boolean)) return true;
    is_equal = NormalizeWords(value->content) == NormalizeWords(expected.content);
  } else if (!expected.is_exact && (!value->is_quoted || StartsWithIsoDate(value->content))) {
    is_equal = ListQuantityTerms(value->content) == ListQuantityTerms(expected.content);
  }
  if (is_equal && value->end == ModelValue::End::kComplete) return true;
  return MakeRespellingError(expected.content, value->content);
}

Result<bool> VerifyOpenedValue(const DiscardedValue& discarded, const ModelText& replaced_text) {
  if (!discarded.scalar_text.empty())
    return VerifyScalarAnswer(discarded.scalar_text, replaced_text);
  std::string bytes = RemoveWhitespace(replaced_text.bytes);
  bytes.erase(bytes.begin(), std::ranges::mismatch(bytes, discarded.preceding_bytes).in1);
  if (!discarded.name.empty()) {
    const std::optional<ModelValue> name = ReadModelName({bytes, replaced_text.end});
    if (!name || name->content == discarded.name) return name.has_value();
    return MakeRespellingError(discarded.name, name->content);
  }
  const std::optional<ModelValue> value = ReadFirstScalar({bytes, replaced_text.end});
  if (!value) return false;
  if (value->end != ModelValue::End::kComplete || bytes.empty()) return true;
  if (value->content.empty() || (!value->is_quoted && value->content == "null")) {
    return MakeValueError(
        "the model wrote a value of another 'type', and would replace it by an empty one; describe "
        "the fields and their types in the prompt");
  }
  if (!discarded.is_sentence) return true;
  // The model can take the mask's quote for that of a quotation, as in '"Hamlet" is a play'.
  const std::string_view text = replaced_text.bytes;
  const size_t start_offset = text.find_first_not_of(kWhitespaceBytes);
  const size_t string_size = FindValueSize(text.substr(start_offset));
  if (!value->is_quoted || string_size == std::string_view::npos) return true;
  const size_t next_offset = text.find_first_not_of(" ,", start_offset + string_size);
  if (next_offset == std::string_view::npos) return replaced_text.end != ModelText::End::kOpen;
  if (!IsLetterByte(text[next_offset])) return true;
  return MakeValueError(
      "the model wrote a sentence, and the string would have only its start; ask for the value "
      "alone");
}

Status MakeValueEndError() {
  return MakeValueError(
      "the model ended a number or a string that is incomplete for JSON or for its 'minLength', "
      "'pattern', 'format' or 'enum', or no token keeps that value");
}

}  // namespace codedlm::schema
