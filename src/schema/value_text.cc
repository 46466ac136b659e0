#include "schema/value_text.h"

#include <algorithm>
#include <array>

#include "base/utf8.h"
#include "schema/exact_json.h"

namespace codedlm::schema {
namespace {

// In these lists, each word has a space before and after it.
// These words change no single number. "m" and "t" are absent, because they also abbreviate
// magnitudes.
constexpr std::string_view kUnitWords =
    " mg g kg gram grams kilogram kilograms tonne tonnes ton tons lb lbs oz pounds ml l litre "
    "litres liter liters gallons cup cups mm cm km metre metres meter meters miles inches ft feet "
    "ha hectare hectares acre acres second seconds minute minutes hour hours day days week weeks "
    "month months year years degrees kw kwh dollars euros usd eur gbp celsius fahrenheit items "
    "units pieces people old each per about approximately dollar euro peso pesos rupee rupees "
    "shilling shillings francs naira yen yuan ";
constexpr std::string_view kWeekdayWords =
    " monday tuesday wednesday thursday friday saturday sunday ";
// These words change no number or date.
constexpr std::string_view kIgnoredWords = " st nd rd th of at on ";
constexpr std::string_view kLiteralWords = " yes no true false null none ";
constexpr std::string_view kAbsenceWords = " no none null nothing n/a empty false 0 ";
// Directly after a value, only these words start an explanation.
constexpr std::string_view kExplanationWords = " because since as is was means ";
// These start an alternative or a condition even after punctuation.
constexpr std::array<std::string_view, 14> kConditionPhrases = {
    "or",    "if",       "unless",  "except",  "provided",  "assuming", "depending",
    "until", "but only", "but not", "only if", "only when", "only in",  "as long as"};
constexpr std::array<std::string_view, 12> kMonthNames = {
    "january", "february", "march",     "april",   "may",      "june",
    "july",    "august",   "september", "october", "november", "december"};
constexpr std::array<std::string_view, 6> kIgnoredSymbols = {"$", "€", "£", "°c", "°f", "°"};
constexpr std::string_view kMarkupBytes = "*'`(";

bool IsLowercaseByte(char byte) { return byte >= 'a' && byte <= 'z'; }

// Returns 0 for an `offset` outside `text`.
char GetByteAt(std::string_view text, size_t offset) {
  return offset < text.size() ? text[offset] : '\0';
}

std::string LowerAsciiLetters(std::string_view text) {
  std::string lowercase(text);
  for (char& byte : lowercase) {
    if (byte >= 'A' && byte <= 'Z') byte = static_cast<char>(byte - 'A' + 'a');
  }
  return lowercase;
}

bool ContainsWord(std::string_view words, std::string_view word) {
  return word.find(' ') == std::string_view::npos &&
         words.find(" " + std::string(word) + " ") != std::string_view::npos;
}

std::string_view TakeDigits(std::string_view& text) {
  const std::string_view digits = text.substr(0, text.find_first_not_of("0123456789"));
  text.remove_prefix(digits.size());
  return digits;
}

// Removes the unsigned number at the start of `text`, and returns it without redundant zeros.
std::string TakeNumber(std::string_view& text) {
  std::string number(TakeDigits(text));
  while (!number.empty() && number.front() != '0' && text.starts_with(',')) {
    std::string_view rest = text.substr(1);
    const std::string_view group = TakeDigits(rest);
    if (group.size() != 3) break;
    number += group;
    text = rest;
  }
  number.erase(0, number.find_first_not_of('0'));
  if (number.empty()) number = "0";
  if (!text.starts_with('.') || !IsDigitByte(GetByteAt(text, 1))) return number;
  text.remove_prefix(1);
  std::string_view fraction = TakeDigits(text);
  fraction = fraction.substr(0, fraction.find_last_not_of('0') + 1);
  return fraction.empty() ? number : number + "." + std::string(fraction);
}

// Returns 0 unless `word` is the name of a month, or abbreviates it to at least three letters.
size_t FindMonthNumber(std::string_view word) {
  for (size_t index = 0; index < kMonthNames.size() && word.size() >= 3; ++index) {
    if (kMonthNames[index].starts_with(word)) return index + 1;
  }
  return 0;
}

// Returns the first word of `content` in lower case, without any markup before it.
std::string GetFirstWord(std::string_view content) {
  content.remove_prefix(std::min(content.find_first_not_of(kMarkupBytes), content.size()));
  return LowerAsciiLetters(content.substr(0, content.find_first_of(" ,.!;:*'`)")));
}

// Returns whether the first words of `text`, after any punctuation, are in kConditionPhrases.
bool StartsWithCondition(std::string_view text) {
  const std::string clause =
      LowerAsciiLetters({std::ranges::find_if(text, IsLetterByte), text.end()}) + ' ';
  return std::ranges::any_of(kConditionPhrases, [&](std::string_view phrase) {
    return clause.starts_with(phrase) && clause[phrase.size()] == ' ';
  });
}

// `content` precedes a binary byte. Random bytes seldom form two multi-byte characters, and a digit
// after a letter is a part of a word.
bool HasStatedValue(std::string_view content) {
  if (ContainsWord(kLiteralWords, GetFirstWord(content))) return true;
  for (size_t offset = 0; offset < content.size(); ++offset) {
    if (IsDigitByte(content[offset]) && !IsLetterByte(GetByteAt(content, offset - 1))) return true;
  }
  return std::ranges::count_if(Utf8Decoder().DecodeBytes(content),
                               [](uint8_t byte) { return byte >= 0xc0; }) > 1;
}

// Returns whether a separator or the end of the answer follows the second quote of `text`, after
// any spaces.
bool HasClosedString(const ModelText& text) {
  const size_t quote_offset = text.bytes.find('"', text.bytes.find('"') + 1);
  if (quote_offset == std::string::npos) return false;
  const size_t next_offset = text.bytes.find_first_not_of(" \t", quote_offset + 1);
  if (next_offset == std::string::npos) return text.end == ModelText::End::kAnswer;
  const char next_byte = text.bytes[next_offset];
  return IsValueEndByte(next_byte) || next_byte == ',';
}

size_t CountBinaryRuns(std::string_view bytes) {
  const std::string text = Utf8Decoder().DecodeBytes(bytes);
  size_t run_count = 0;
  bool is_in_run = false;
  for (std::string_view rest = text; !rest.empty();) {
    const bool is_binary = IsBinaryCharacter(TakeCharacter(rest));
    if (is_binary && !is_in_run) ++run_count;
    is_in_run = is_binary;
  }
  return run_count;
}

}  // namespace

bool ContainsDigit(std::string_view text) { return std::ranges::any_of(text, IsDigitByte); }

std::string RemoveWhitespace(std::string text) {
  std::erase_if(text,
                [](char byte) { return kWhitespaceBytes.find(byte) != std::string_view::npos; });
  return text;
}

std::optional<ModelValue> ReadModelValue(const ModelText& text, CommaRule comma_rule) {
  std::string_view bytes = text.bytes;
  bytes.remove_prefix(std::min(bytes.find_first_not_of(" \t\r\n"), bytes.size()));
  if (bytes.empty() && text.end == ModelText::End::kTooLong)
    return ModelValue{.end = ModelValue::End::kBinary};
  ModelValue value{.is_quoted = bytes.starts_with('"')};
  if (value.is_quoted) bytes.remove_prefix(1);
  const auto finish_value = [&](size_t size, ModelValue::End end) {
    value.content = bytes.substr(0, bytes.substr(0, size).find_last_not_of(" \t") + 1);
    value.end = end;
    return value;
  };
  Utf8Decoder decoder;
  bool is_escaped = false;
  for (size_t offset = 0; offset < bytes.size(); ++offset) {
    const char byte = bytes[offset];
    const bool is_ambiguous_comma = offset + 1 == bytes.size() ? text.end != ModelText::End::kAnswer
                                                               : IsDigitByte(bytes[offset + 1]);
    const bool is_final_comma =
        byte == ',' &&
        (comma_rule == CommaRule::kAny || (!is_ambiguous_comma && !IsLetterByte(bytes.front())));
    const bool ends_number = IsValueEndByte(byte) || is_final_comma;
    if ((byte == '"' && !is_escaped) || (ends_number && !value.is_quoted))
      return finish_value(offset, ModelValue::End::kComplete);
    if (byte == '\n' || byte == '\r') return finish_value(offset, ModelValue::End::kUnterminated);
    if (decoder.DecodeBytes({&byte, 1}).starts_with("\xef\xbf\xbd") ||
        (static_cast<uint8_t>(byte) < ' ' && byte != '\t')) {
      return finish_value(offset, ModelValue::End::kBinary);
    }
    is_escaped = byte == '\\' && !is_escaped;
  }
  if (text.end == ModelText::End::kOpen) return std::nullopt;
  return finish_value(bytes.size(), text.end == ModelText::End::kAnswer
                                        ? ModelValue::End::kComplete
                                        : ModelValue::End::kUnterminated);
}

std::optional<ModelValue> ReadFirstScalar(ModelText text) {
  text.bytes.erase(0, text.bytes.find_first_not_of(" \t\r\n[{"));
  return ReadModelValue(text, CommaRule::kAny);
}

std::optional<ModelValue> ReadModelName(const ModelText& text) {
  std::optional<ModelValue> value = ReadFirstScalar(text);
  if (!value || value->is_quoted) return value;
  std::string& name = value->content;
  if (const size_t size = name.find_first_of(":="); size != std::string::npos) {
    name.resize(size);
    value->end = ModelValue::End::kComplete;
  }
  name.erase(name.find_last_not_of("'` ") + 1);
  name.erase(0, name.find_first_not_of("'`"));
  return value;
}

std::optional<std::string> ReadScalarAnswer(const ModelText& text) {
  const std::string& bytes = text.bytes;
  const bool has_only_numbers = bytes.find_first_of("-0123456789") == 0 &&
                                bytes.find_first_not_of("-0123456789., \n") == std::string::npos;
  if (text.end == ModelText::End::kOpen &&
      (has_only_numbers || std::ranges::all_of(bytes, IsLetterByte)))
    return std::nullopt;
  if (has_only_numbers && ContainsDigit(bytes) && text.end == ModelText::End::kAnswer) return bytes;
  return FindLeadingBoolean(bytes.substr(0, bytes.find('\n')));
}

bool StatesAbsence(std::string_view text) {
  while (true) {
    const std::optional<ModelValue> value =
        ReadFirstScalar({std::string(text), ModelText::End::kAnswer});
    if (!value || value->content.empty()) return true;
    if (ContainsWord(kAbsenceWords, GetFirstWord(value->content)) &&
        !value->content.starts_with("0."))
      return true;
    const size_t separator_offset = text.find_first_of(",:");
    // The lookahead can end after a separator.
    if (text.find_first_not_of(",: \t\r\n[{\"", separator_offset) == std::string_view::npos)
      return false;
    text.remove_prefix(separator_offset + 1);
  }
}

bool IsBinaryCharacter(std::string_view character) {
  return character == "\xef\xbf\xbd" ||
         (static_cast<uint8_t>(character.front()) < ' ' &&
          kWhitespaceBytes.find(character) == std::string_view::npos);
}

std::optional<bool> IsBinaryData(const ModelText& text) {
  const std::optional<ModelValue> value = ReadModelValue(text, CommaRule::kAny);
  if (!value) return std::nullopt;
  if (value->end != ModelValue::End::kBinary || HasStatedValue(value->content) ||
      (value->is_quoted && HasClosedString(text))) {
    return false;
  }
  const bool has_several_runs = CountBinaryRuns(text.bytes) > 1;
  if (has_several_runs && !value->is_quoted) return true;
  if (text.end == ModelText::End::kOpen) return std::nullopt;
  // Among several runs of binary characters, a single delimiter occurs by chance.
  return has_several_runs ||
         (text.end == ModelText::End::kTooLong &&
          text.bytes.find_first_of(",]}\n", text.bytes.find(value->content)) == std::string::npos);
}

std::string_view NormalizeBoolean(std::string_view words) {
  return words == "yes" ? "true" : words == "no" ? "false" : words;
}

std::string FindLeadingBoolean(std::string_view content) {
  const std::string word = GetFirstWord(content);
  const std::string_view boolean = NormalizeBoolean(word);
  const bool is_clause =
      GetByteAt(content, content.find_first_not_of(kMarkupBytes) + word.size()) != ' ';
  return std::string(is_clause && (boolean == "true" || boolean == "false") ? boolean : "");
}

bool HasConditionAfterFirstWord(std::string_view content) {
  const auto word_start = std::ranges::find_if(content, IsLetterByte);
  return StartsWithCondition(
      {std::find_if_not(word_start, content.end(), IsLetterByte), content.end()});
}

bool StartsWithNull(std::string_view content) {
  const std::string word = GetFirstWord(content);
  const size_t end_offset = content.find_first_not_of(kMarkupBytes) + word.size();
  return (word == "null" || word == "none") && (GetByteAt(content, end_offset) != ' ' ||
                                                !IsLetterByte(GetByteAt(content, end_offset + 1)));
}

std::optional<bool> StartsWithQualifier(const ModelText& text) {
  const size_t clause_offset = text.bytes.find_first_not_of(" \t,;.(-");
  if (clause_offset == std::string::npos)
    return text.end == ModelText::End::kOpen ? std::nullopt : std::optional(false);
  const size_t offset = text.bytes.find_first_not_of(" \t");
  if (clause_offset > offset && IsLetterByte(text.bytes[clause_offset])) {
    const std::optional<ModelValue> clause =
        ReadModelValue({text.bytes.substr(clause_offset), text.end}, CommaRule::kAny);
    if (!clause) return std::nullopt;
    if (StartsWithCondition(clause->content)) return true;
  }
  if (!IsLetterByte(text.bytes[offset]) && text.bytes.find_first_of("/|-") != offset) return false;
  const std::optional<ModelValue> clause = ReadModelValue(text, CommaRule::kAny);
  if (!clause) return std::nullopt;
  const std::string& content = clause->content;
  if (content.empty() || clause->end == ModelValue::End::kBinary) return false;
  const bool is_word = IsLetterByte(content.front());
  const std::string connector = is_word ? GetFirstWord(content) : content.substr(0, 1);
  if (is_word && (!ContainsWord(kExplanationWords, connector) || StartsWithCondition(content)))
    return true;
  const bool is_comment = content.starts_with("//") || content.starts_with("/*");
  if (connector == "|" || (connector == "/" && !is_comment)) return true;
  // Any other word or symbol counts only if a second value follows it.
  const std::string rest = RemoveWhitespace(text.bytes.substr(offset + connector.size()));
  return rest.starts_with('"') ||
         ContainsWord(kLiteralWords, NormalizeWords(content.substr(connector.size())));
}

std::optional<bool> StartsWithData(const ModelText& text, bool follows_container) {
  const char byte = GetByteAt(text.bytes, text.bytes.find_first_not_of(kWhitespaceBytes));
  const bool is_symbol = byte > ' ' && byte <= '~' && !IsLetterByte(byte) && !IsDigitByte(byte);
  if (byte == '{' || byte == '[') return true;
  if (follows_container ? byte != 0 : is_symbol && byte != '"') return false;
  const std::optional<ModelValue> value = ReadModelValue(text, CommaRule::kAny);
  if (!value) return std::nullopt;
  return value->end != ModelValue::End::kBinary && !value->content.empty();
}

bool IsSchemaWithoutValue(std::string_view text) {
  text = text.substr(0, text.find_last_not_of(" \t\r\n,") + 1);
  std::optional<ExactJson> object = ParseExactJson(std::string(text) + '}', /*max_depth=*/2);
  if (!object || !object->is_object() || ContainsDigit(text)) return false;
  for (const char* name : {"description", "title"}) {
    const auto member = object->find(name);
    if (member != object->end() && member->is_string() &&
        FindLeadingBoolean(member->get<std::string>()).empty())
      object->erase(name);
  }
  return std::ranges::any_of(std::array{"integer", "number", "boolean", "string"},
                             [&](const char* type) {
                               return *object == ExactJson{{"type", type}};
                             });
}

std::optional<bool> IsClosingQuote(const ModelText& text, size_t quote_offset) {
  const std::string_view rest = std::string_view{text.bytes}.substr(quote_offset + 1);
  const size_t next_offset = rest.find_first_not_of(" \t");
  if (next_offset != std::string_view::npos) {
    if (IsValueEndByte(rest[next_offset]) || rest[next_offset] == ',') return true;
    // A sentence may go on after a quotation. A quote that opens one, or an inch mark, has other
    // neighbours, and the string around either one has a further quote.
    const char previous_byte = text.bytes[quote_offset - 1];
    if (previous_byte == ' ' || IsDigitByte(previous_byte) || (next_offset == 0 && rest[0] != '.'))
      return false;
    const size_t end_offset = rest.find_first_of("\"\n");
    if (end_offset != std::string_view::npos) return rest[end_offset] == '\n';
  }
  return text.end == ModelText::End::kOpen ? std::nullopt : std::optional(true);
}

std::string NormalizeWords(std::string_view content) {
  const std::string text = LowerAsciiLetters(content);
  std::string words;
  for (size_t offset = 0; offset < text.size(); ++offset) {
    const char byte = text[offset];
    const char previous_byte = GetByteAt(text, offset - 1);
    const char next_byte = GetByteAt(text, offset + 1);
    const bool is_separator = byte == '-'
                                  ? IsLowercaseByte(previous_byte) && IsLowercaseByte(next_byte)
                                  : (byte == ' ' || byte == '_') &&
                                        !(IsDigitByte(previous_byte) && IsDigitByte(next_byte));
    if (!is_separator) words += byte;
  }
  if (words.size() > 1 && (words.back() == '.' || words.back() == ',' || words.back() == '!'))
    words.pop_back();
  return words;
}

std::vector<std::string> ListQuantityTerms(std::string_view content) {
  std::string text = LowerAsciiLetters(content);
  for (const std::string_view symbol : kIgnoredSymbols) {
    for (size_t offset = text.find(symbol); offset != std::string::npos;
         offset = text.find(symbol, offset)) {
      text.replace(offset, symbol.size(), IsDigitByte(GetByteAt(text, offset - 1)) ? " " : "");
    }
  }
  std::vector<std::string> terms;
  size_t month_number = 0;
  bool has_time = false;
  std::string_view unit;
  for (std::string_view rest = text; !rest.empty();) {
    const char byte = rest.front();
    const char previous_byte = GetByteAt(text, text.size() - rest.size() - 1);
    const char next_byte = GetByteAt(rest, 1);
    const bool follows_word = IsDigitByte(previous_byte) || IsLowercaseByte(previous_byte);
    const bool has_sign = (byte == '-' && !follows_word) || (byte == '+' && previous_byte == 0);
    const std::string_view unsigned_text = rest.substr(has_sign ? 1 : 0);
    // After a time, a hyphen is the sign of a zone offset.
    const bool separates_fields =
        IsDigitByte(previous_byte) && IsDigitByte(next_byte) &&
        (byte == ':' || (!has_time && (byte == '-' || byte == '/' || byte == 't')));
    const bool is_punctuation =
        (byte == ',' || byte == '.') && (next_byte == ' ' || next_byte == 0);
    if (IsDigitByte(GetByteAt(unsigned_text, unsigned_text.starts_with('.') && !follows_word))) {
      rest = unsigned_text;
      terms.push_back((byte == '-' ? "-" : "") + TakeNumber(rest));
    } else if (separates_fields || is_punctuation || byte == ' ') {
      has_time |= byte == ':';
      rest.remove_prefix(1);
    } else if (IsLowercaseByte(byte)) {
      const std::string_view word(rest.begin(), std::ranges::find_if_not(rest, IsLowercaseByte));
      rest.remove_prefix(word.size());
      if (month_number == 0 && FindMonthNumber(word) != 0) {
        month_number = FindMonthNumber(word);
      } else if (ContainsWord(kUnitWords, word)) {
        unit = word;
      } else if (ContainsWord(kWeekdayWords, word)) {
        if (!terms.empty()) unit = word;
      } else if (!ContainsWord(kIgnoredWords, word)) {
        terms.emplace_back(word == "utc" ? "z" : word);
      }
    } else {
      rest.remove_prefix(1);
      terms.emplace_back(1, byte);
    }
  }
  if (month_number != 0 && terms.size() >= 2) {
    if (terms[1].size() == 4) std::swap(terms[0], terms[1]);
    terms.insert(terms.begin() + 1, std::to_string(month_number));
  } else if (month_number != 0) {
    terms.emplace_back(kMonthNames[month_number - 1]);
  }
  // The 3 of "3rd week" or "3rd Monday" is not the day of a date.
  if (!unit.empty() && terms.size() > 1) terms.emplace_back(unit);
  // After a date, zero seconds and midnight in UTC may be omitted.
  const bool is_utc = terms.size() > 3 && terms.back() == "z";
  if (is_utc) terms.pop_back();
  while (terms.size() > 3 && terms.back() == "0") terms.pop_back();
  if (is_utc && terms.size() > 3) terms.emplace_back("z");
  return terms;
}

}  // namespace codedlm::schema
