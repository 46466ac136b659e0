#include "sampling/discarded_call_checker.h"

#include <algorithm>
#include <array>

#include "base/utf8.h"
#include "sampling/response_options.h"
#include "sampling/tool_call_scanner.h"
#include "schema/exact_json.h"

namespace codedlm::sampling {
namespace {

using schema::ModelText;

constexpr std::string_view kNameMemberStart = R"("name":")";
// The members that ToolCallScanner accepts beside "name".
constexpr std::array<std::string_view, 3> kArgumentKeys = {R"("arguments")", R"("parameters")",
                                                           R"("args")"};
constexpr std::array<std::string_view, 2> kMetadataKeys = {R"("type")", R"("id")"};
// A lookahead with no other text ends after this number of tokens.
constexpr size_t kMaxBlankTokenCount = 8;

bool StartsWithAnyKey(std::string_view text, std::span<const std::string_view> keys) {
  return std::ranges::any_of(keys, [&](std::string_view key) { return text.starts_with(key); });
}

// Returns whether `text`, which has no white space, has the name of an offered function at
// `name_offset`, in an object with arguments. Returns nullopt if that depends on more text. A
// tool's result and its definition have other members after the name.
std::optional<bool> IsCallName(const ResponseOptions& response, std::string_view text,
                               size_t name_offset) {
  std::string_view rest = text.substr(name_offset + kNameMemberStart.size());
  const size_t name_size = rest.find('"');
  if (name_size == std::string_view::npos) return std::nullopt;
  const std::vector<std::string>& names = response.function_names;
  if (!names.empty() && std::ranges::count(names, rest.substr(0, name_size)) == 0) return false;
  do {
    const size_t end_offset = rest.find_first_of(",}");
    if (end_offset == std::string_view::npos) return std::nullopt;
    if (rest[end_offset] == '}') {
      return response.tool_call_format != text::ToolCallFormat::kLlama ||
             std::ranges::any_of(
                 kArgumentKeys, [&](std::string_view key) { return text.find(key) < name_offset; });
    }
    rest.remove_prefix(end_offset + 1);
    if (rest.find(':') == std::string_view::npos) return std::nullopt;
  } while (StartsWithAnyKey(rest, kMetadataKeys));
  return StartsWithAnyKey(rest, kArgumentKeys);
}

bool ContainsBinaryCharacter(std::string_view bytes) {
  const std::string text = Utf8Decoder().DecodeBytes(bytes);
  for (std::string_view rest = text; !rest.empty();) {
    if (schema::IsBinaryCharacter(TakeCharacter(rest))) return true;
  }
  return false;
}

// Returns whether a longer lookahead can supply more text. It ends where the model writes none.
bool CanExtendText(const ModelText& text) {
  return text.end == ModelText::End::kOpen && !ContainsBinaryCharacter(text.bytes) &&
         (text.tokens.size() < kMaxBlankTokenCount ||
          !schema::RemoveWhitespace(text.bytes).empty());
}

bool IsWordByte(char byte) {
  return schema::IsLetterByte(byte) || schema::IsDigitByte(byte) || byte == '-' || byte == '.';
}

// Removes white space, but keeps "1 1/2" distinct from "11/2". A call in single quotes gets those
// of JSON.
std::string NormalizeCallText(std::string text) {
  for (size_t offset = 1; offset + 1 < text.size(); ++offset) {
    if (text[offset] == ' ' && schema::IsDigitByte(text[offset - 1]) &&
        schema::IsDigitByte(text[offset + 1]))
      text[offset] = '_';
  }
  text = schema::RemoveWhitespace(std::move(text));
  if (text.find("'name':'") < text.find(kNameMemberStart)) std::ranges::replace(text, '\'', '"');
  return text;
}

bool EndsInString(std::string_view text) {
  bool is_in_string = false;
  for (size_t offset = 0; offset < text.size(); offset += text[offset] == '\\' ? 2 : 1)
    is_in_string ^= text[offset] == '"';
  return is_in_string;
}

std::string RemoveWordQuotes(std::string text) {
  for (size_t offset = text.find('"'); offset != std::string::npos;
       offset = text.find('"', offset + 1)) {
    if (offset > 0 && text[offset - 1] == '\\') continue;
    size_t end_offset = offset + 1;
    while (end_offset < text.size() && IsWordByte(text[end_offset])) ++end_offset;
    if (end_offset == text.size()) break;
    if (end_offset > offset + 1 && text[end_offset] == '"')
      text.erase(end_offset, 1).erase(offset, 1);
  }
  return text;
}

// `members` can end inside a quoted word, whose opening quote RemoveWordQuotes keeps.
bool ContainsMembers(const std::string& earlier_text, std::string members) {
  const std::string text = RemoveWordQuotes(earlier_text);
  members = RemoveWordQuotes(std::move(members));
  if (text.find(members) != std::string::npos) return true;
  return EndsInString(members) &&
         text.find(members.erase(members.rfind('"'), 1)) != std::string::npos;
}

// Returns nullopt if the result needs a longer lookahead. If `earlier_text` is set, a call that
// repeats one of it does not count. The quotes of a single word are ignored there, because the mask
// adds and removes those of a number or a literal.
std::optional<bool> ContainsCall(const ResponseOptions& response, const ModelText& model_text,
                                 const std::optional<std::string>& earlier_text) {
  std::string text = NormalizeCallText(earlier_text.value_or(""));
  const size_t start_offset = text.size();
  text += NormalizeCallText(model_text.bytes);
  for (size_t offset = text.find(kNameMemberStart, start_offset); offset != std::string::npos;
       offset = text.find(kNameMemberStart, offset + 1)) {
    if (IsCallName(response, text, offset) != true) continue;
    const size_t call_size = schema::FindValueSize('{' + text.substr(offset));
    if (!earlier_text ||
        !ContainsMembers(text.substr(0, offset), text.substr(offset, call_size - 1)))
      return true;
    // The end of the answer also ends the last word, so 5 does not restate 50.
    if (call_size == std::string::npos && model_text.end == ModelText::End::kAnswer &&
        IsWordByte(text.back()) && std::ranges::none_of(std::string_view(",:]}"), [&](char byte) {
          return ContainsMembers(text.substr(0, offset), text.substr(offset) + byte);
        })) {
      return true;
    }
    // A call that fills most of the lookahead can still differ after its end.
    if (call_size == std::string::npos && model_text.end == ModelText::End::kTooLong &&
        text.size() - offset > offset - start_offset)
      return true;
  }
  return CanExtendText(model_text) ? std::nullopt : std::optional(false);
}

// Returns `text`, which has no white space, without a leading code fence and opening bracket, or
// an incomplete code fence.
std::string RemoveCallWrapper(std::string text) {
  for (const std::string_view prefix : {"```json", "```", "["}) {
    if (text.starts_with(prefix) || prefix.starts_with(text)) text.erase(0, prefix.size());
  }
  return text;
}

// Returns whether `content` and then `model_text` start with the object of a call, or nullopt if
// that needs a longer lookahead.
std::optional<bool> StartsWithCall(const ResponseOptions& response, const std::string& content,
                                   const ModelText& model_text) {
  const std::string text = RemoveCallWrapper(schema::RemoveWhitespace(content + model_text.bytes));
  if (!text.empty() && !text.starts_with('{')) return false;
  std::optional<bool> is_call;
  if (text.find(':') != std::string::npos) {
    std::string_view members = std::string_view{text}.substr(1);
    while (StartsWithAnyKey(members, kMetadataKeys) &&
           members.find(':', members.find(',')) != std::string_view::npos)
      members.remove_prefix(members.find(',') + 1);
    if (!members.starts_with(R"("name")") && !StartsWithAnyKey(members, kArgumentKeys) &&
        !StartsWithAnyKey(members, kMetadataKeys)) {
      return false;
    }
    if (const size_t offset = text.find(kNameMemberStart); offset != std::string::npos)
      is_call = IsCallName(response, text, offset);
  }
  return is_call || CanExtendText(model_text) ? is_call : false;
}

// Returns whether a space follows a letter in `text`, and more text follows that space. Other
// scripts need no spaces, so any byte outside ASCII counts too.
bool ContainsSeveralWords(std::string_view text) {
  text = text.substr(0, text.find_last_not_of(schema::kWhitespaceBytes) + 1);
  return std::ranges::any_of(text, [](uint8_t byte) { return byte >= 0x80; }) ||
         std::ranges::adjacent_find(text, [](char byte, char next_byte) {
           return schema::IsLetterByte(byte) && next_byte == ' ';
         }) != text.end();
}

// Returns whether `text` has `name` outside a sentence in quotes or brackets.
bool ContainsNameOutsideSentence(std::string_view text, std::string_view name) {
  for (size_t offset = text.find(name); offset != std::string_view::npos;
       offset = text.find(name, offset + 1)) {
    const std::string_view head = text.substr(0, text.find_first_of("\"{(,\n", offset));
    if (!ContainsSeveralWords(head.substr(head.find_last_of("\"{(") + 1))) return true;
  }
  return false;
}

// Returns whether `text`, which follows a start tag and ends with `model_text`, has a function's
// name or arguments before any closing bracket or end tag, or nullopt if that needs a longer
// lookahead. A name in a sentence does not count.
std::optional<bool> HasCallAfterTag(const ResponseOptions& response, std::string_view text,
                                    const ModelText& model_text) {
  if (response.function_names.empty()) return true;
  const size_t end_offset = std::min(text.find_first_of("]}"), text.find("</"));
  const bool is_open = end_offset == std::string_view::npos && CanExtendText(model_text);
  text = text.substr(0, end_offset);
  const size_t bracket_offset = text.find_first_of("{(");
  if (bracket_offset == std::string_view::npos && is_open) return std::nullopt;
  if (ContainsSeveralWords(text.substr(0, bracket_offset)))
    text.remove_prefix(std::min(text.find('{'), text.size()));
  const std::string_view before_name_key = text.substr(0, text.find(R"("name")"));
  const std::string name_member =
      schema::RemoveWhitespace(std::string(text.substr(before_name_key.size())));
  const auto precedes_object = [&](const std::string& name) {
    return text.find(name) < text.find('{');
  };
  // In a nested object, or one after the function's name, "name" is an argument.
  if ((name_member.starts_with(R"("name":null)") || name_member.starts_with(R"("name":None)")) &&
      std::ranges::count(before_name_key, '{') == 1 &&
      std::ranges::none_of(response.function_names, precedes_object)) {
    return false;
  }
  const auto precedes_name_key = [&](std::string_view word) {
    return before_name_key.find(word) != std::string_view::npos;
  };
  const auto is_named = [&](const std::string& name) {
    return ContainsNameOutsideSentence(before_name_key, name) ||
           text.find('"' + name + '"') != std::string_view::npos;
  };
  // A null name can still follow.
  if (is_open && !name_member.starts_with(kNameMemberStart)) return std::nullopt;
  if (std::ranges::any_of(response.function_names, is_named) ||
      std::ranges::any_of(kArgumentKeys, precedes_name_key)) {
    return true;
  }
  return is_open ? std::nullopt : std::optional(false);
}

// Returns whether the member after the first comma of `model_text` has the last name of `content`
// and another value, or nullopt if that needs a longer lookahead.
std::optional<bool> RepeatsNameWithOtherValue(const std::string& content,
                                              const ModelText& model_text) {
  const size_t comma_offset = model_text.bytes.find(',');
  const std::string earlier_text =
      schema::RemoveWhitespace(content + model_text.bytes.substr(0, comma_offset));
  const size_t name_end = earlier_text.rfind("\":");
  const size_t name_offset = earlier_text.substr(0, name_end).rfind('"');
  if (name_end == std::string::npos || name_offset == std::string::npos) return false;
  const std::string last_member = earlier_text.substr(name_offset);
  // The last name belongs to a nested object that is closed.
  if (schema::FindValueSize('{' + last_member) != std::string::npos) return false;
  const std::string head = last_member.substr(0, name_end + 2 - name_offset);
  const std::string member = schema::RemoveWhitespace(model_text.bytes.substr(comma_offset + 1));
  if (!head.starts_with(member)) {
    if (!member.starts_with(head)) return false;
    if (const size_t size = schema::FindValueSize(member.substr(head.size()));
        size != std::string::npos)
      return RemoveWordQuotes(member.substr(0, head.size() + size)) !=
             RemoveWordQuotes(last_member);
  }
  return CanExtendText(model_text) ? std::nullopt : std::optional(false);
}

// Returns the offset of the last comma of `content` if only white space and the start of a name
// follow it, and otherwise npos.
size_t FindCommaBeforeOpenName(const std::string& content) {
  const size_t offset = content.rfind(',');
  const std::string rest = schema::RemoveWhitespace(content.substr(offset + 1));
  return rest.empty() || rest.rfind('"') == 0 ? offset : std::string::npos;
}

// Returns the bytes of `answer` after any reasoning.
std::string ReadContentBytes(const text::TextCodec& codec, const ResponseOptions& response,
                             std::span<const TokenId> answer) {
  std::string bytes;
  for (const TokenId token : answer) bytes += codec.GetTokenSpelling(token);
  const size_t offset = bytes.find(text::kReasoningEndTag);
  if (response.reasoning_start != text::ReasoningStart::kNone && offset != std::string::npos)
    bytes.erase(0, offset + text::kReasoningEndTag.size());
  return bytes;
}

}  // namespace

Result<schema::TokenSelection> CheckDiscardedCall(
    const text::TextCodec& codec, schema::TokenMatcher& matcher, std::span<const TokenId> answer,
    TokenId model_token, TokenId replacement,
    const schema::TokenMatcher::LookaheadReader& read_lookahead,
    const schema::TokenMatcher::LookaheadReader& read_full_lookahead) {
  const std::optional<schema::DeliveryFormat>& format = matcher.GetDeliveryFormat();
  const auto is_end_token = [&](TokenId token) {
    return std::ranges::count(codec.GetEndTokens(), token) > 0;
  };
  // With ignore_eos, only end tokens follow the first one.
  if (!format || replacement == model_token || (!answer.empty() && is_end_token(answer.back())))
    return schema::TokenSelection{replacement};
  const ResponseOptions response = DecodeResponseOptions(format->options);
  const std::string content = ReadContentBytes(codec, response, answer);
  const bool replaces_comma =
      codec.GetTokenBytes(model_token).find(',') != std::string_view::npos &&
      codec.GetTokenBytes(replacement).find(',') == std::string_view::npos;
  const size_t member_offset = replaces_comma ? content.size() : FindCommaBeforeOpenName(content);
  // Without tools, the check of a replaced name rejected a right answer of a small model.
  if ((replaces_comma || response.tool_call_format != text::ToolCallFormat::kNone) &&
      member_offset != std::string::npos && !is_end_token(replacement)) {
    ModelText text = read_lookahead(model_token);
    text.bytes.insert(0, content, member_offset);
    const std::optional<bool> has_other_value =
        RepeatsNameWithOtherValue(content.substr(0, member_offset), text);
    if (!has_other_value) return schema::TokenSelection{model_token, true};
    if (*has_other_value) {
      return MakeError(
          StatusCode::kInvalidArgument,
          "the answer is not valid for its schema: the model repeated a name with another value, "
          "and the mask would drop that value");
    }
  }
  if (response.tool_call_format == text::ToolCallFormat::kNone)
    return schema::TokenSelection{replacement};
  const schema::ReplacementContext context = matcher.DescribeReplacement(model_token, replacement);
  if (context.requires_call) {
    const std::string_view tag = GetToolCallTag(response.tool_call_format);
    const size_t offset = (content + std::string(codec.GetTokenBytes(model_token))).rfind(tag);
    const bool is_required_call =
        format->content_kind == schema::ContentKind::kNone && content.find(tag) >= offset;
    if (tag.empty() || offset == std::string::npos || is_required_call)
      return schema::TokenSelection{replacement};
    const ModelText text = read_lookahead(model_token);
    const std::optional<bool> has_call =
        HasCallAfterTag(response, (content + text.bytes).substr(offset + tag.size()), text);
    if (!has_call) return schema::TokenSelection{model_token, true};
    if (*has_call) return schema::TokenSelection{replacement};
    return MakeError(
        StatusCode::kInvalidArgument,
        "the answer is not valid for its schema: the model wrote '{}' without a tool call", tag);
  }

  if (context.follows_value) {
    const ModelText kept_text{content + std::string(codec.GetTokenBytes(replacement))};
    if (response.keeps_one_tool_call && ContainsCall(response, kept_text, std::nullopt) == true)
      return schema::TokenSelection{replacement};
    // Without a format in the template, the prompt asks for all calls in one array. Small models
    // then often restate a call after it.
    std::optional<std::string> earlier_text;
    if (codec.GetChatFormat().GetToolCallFormat() == text::ToolCallFormat::kNone)
      earlier_text = content;
    const auto contains_call = [&](ModelText text) {
      // The grammar accepts the opening quote of "name" as that of a Mistral call's "id".
      if (content.ends_with('"')) text.bytes.insert(0, 1, '"');
      const std::optional<bool> has_call = ContainsCall(response, text, earlier_text);
      // The end token discards all further text, so white space and binary bytes end no search
      // then.
      const bool continues_search = is_end_token(replacement) && text.end == ModelText::End::kOpen;
      return has_call == false && continues_search ? std::nullopt : has_call;
    };
    const auto leads_to_call = [&](TokenId token) {
      const std::optional<bool> has_call = contains_call(read_lookahead(token));
      // Only its end shows that a call is a restatement.
      return has_call == true && earlier_text ? contains_call(read_full_lookahead(token))
                                              : has_call;
    };
    const std::optional<bool> has_call = leads_to_call(model_token);
    if (!has_call) return schema::TokenSelection{model_token, true};
    if (!*has_call) return schema::TokenSelection{replacement};
    const std::optional<bool> keeps_call = leads_to_call(replacement);
    if (keeps_call != false) return schema::TokenSelection{replacement, !keeps_call};
    return MakeError(
        StatusCode::kInvalidArgument,
        "the answer is not valid for its schema: the model wrote a further tool call outside the "
        "format of its template, and replacing that text would drop the call");
  }
  if (response.tool_call_format != text::ToolCallFormat::kLlama ||
      format->content_kind != schema::ContentKind::kJson) {
    return schema::TokenSelection{replacement};
  }
  const std::optional<bool> is_call =
      StartsWithCall(response, content, read_lookahead(model_token));
  if (!is_call) return schema::TokenSelection{model_token, true};
  if (!*is_call) return schema::TokenSelection{replacement};
  const std::optional<bool> keeps_call =
      StartsWithCall(response, content, read_lookahead(replacement));
  if (context.continues_call && keeps_call != false)
    return schema::TokenSelection{replacement, !keeps_call};
  return MakeError(
      StatusCode::kInvalidArgument,
      "the answer is not valid for its schema: the model wrote a tool call outside the format of "
      "its template, and the 'response_format' would turn it into content");
}

}  // namespace codedlm::sampling
