#include "text/split_pattern.h"

#define PCRE2_CODE_UNIT_WIDTH 8
#include <pcre2.h>

#include <algorithm>
#include <array>

#include "base/bytes.h"
#include "base/unicode_version.h"
#include "schema/character_set.h"
#include "text/jinja/marked_text.h"

namespace codedlm::text {
namespace {

// Hugging Face uses Oniguruma, whose \s is White_Space. PCRE2's \s also matches U+180E.
std::string TranslatePattern(std::string_view pattern) {
  std::string translation;
  while (!pattern.empty()) {
    const std::string_view atom = pattern.substr(0, pattern.front() == '\\' ? 2 : 1);
    translation += atom == "\\s" ? "\\p{White_Space}" : atom == "\\S" ? "\\P{White_Space}" : atom;
    pattern.remove_prefix(atom.size());
  }
  return translation;
}

bool UsesCategories(std::string_view pattern) {
  constexpr std::array<std::string_view, 10> kClassStarts = {"\\p", "\\P", "\\w", "\\W", "\\d",
                                                             "\\D", "\\b", "\\B", "\\X", "[:"};
  return std::ranges::any_of(kClassStarts, [&](std::string_view start) {
    return pattern.find(start) != std::string_view::npos;
  });
}

// Each character keeps its offset.
std::string ReplaceWithStableCharacters(std::string_view text) {
  std::string stable_text(text);
  for (std::string_view rest = text; !rest.empty();) {
    const size_t offset = text.size() - rest.size();
    const char32_t character = schema::TakeCodePoint(rest);
    const char32_t stable_character = FindStableCharacter(character, UnicodeVersion::k14);
    if (stable_character == character) continue;
    const std::string bytes = EncodeCodePoint(static_cast<int32_t>(stable_character)).value();
    stable_text.replace(offset, bytes.size(), bytes);
  }
  return stable_text;
}

std::string GetErrorText(int error_code) {
  std::array<uint8_t, 256> message{};
  pcre2_get_error_message(error_code, message.data(), message.size());
  return ViewText(message).data();
}

}  // namespace

Result<SplitPattern> SplitPattern::Compile(std::string_view pattern, bool keeps_gaps) {
  const std::string translation = TranslatePattern(pattern);
  int error_code = 0;
  size_t error_offset = 0;
  pcre2_code* const code = pcre2_compile(ViewBytes(translation).data(), translation.size(),
                                         PCRE2_UTF | PCRE2_UCP | PCRE2_NEVER_BACKSLASH_C,
                                         &error_code, &error_offset, nullptr);
  if (code == nullptr) {
    return MakeError(StatusCode::kInvalidArgument, "invalid regular expression '{}': {}", pattern,
                     GetErrorText(error_code));
  }
  return SplitPattern({code, pcre2_code_free}, keeps_gaps, UsesCategories(pattern));
}

Status SplitPattern::SplitText(std::string_view text, std::vector<std::string>& pieces) const {
  const std::unique_ptr<pcre2_match_data, void (*)(pcre2_match_data*)> match(
      pcre2_match_data_create(1, nullptr), pcre2_match_data_free);
  // A pattern of literal ranges must see the characters themselves.
  const std::string subject =
      uses_categories_ ? ReplaceWithStableCharacters(text) : std::string(text);
  size_t offset = 0;
  while (offset < text.size()) {
    const int result = pcre2_match(code_.get(), ViewBytes(subject).data(), subject.size(), offset,
                                   PCRE2_NO_UTF_CHECK | PCRE2_NOTEMPTY, match.get(), nullptr);
    if (result == PCRE2_ERROR_NOMATCH) break;
    if (result < 0) {
      return MakeError(StatusCode::kInvalidArgument, "cannot split the text into words: {}",
                       GetErrorText(result));
    }
    const size_t* const range = pcre2_get_ovector_pointer(match.get());
    if (keeps_gaps_ && range[0] > offset)
      pieces.emplace_back(text.substr(offset, range[0] - offset));
    pieces.emplace_back(text.substr(range[0], range[1] - range[0]));
    offset = range[1];
  }
  if (keeps_gaps_ && offset < text.size()) pieces.emplace_back(text.substr(offset));
  return {};
}

}  // namespace codedlm::text
