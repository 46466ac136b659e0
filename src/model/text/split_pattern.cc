#include "model/text/split_pattern.h"

#define PCRE2_CODE_UNIT_WIDTH 8
#include <pcre2.h>

#include <array>

#include "base/bytes.h"

namespace codedlm::model {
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
  return SplitPattern({code, pcre2_code_free}, keeps_gaps);
}

Status SplitPattern::SplitText(std::string_view text, std::vector<std::string>& pieces) const {
  const std::unique_ptr<pcre2_match_data, void (*)(pcre2_match_data*)> match(
      pcre2_match_data_create(1, nullptr), pcre2_match_data_free);
  size_t offset = 0;
  while (offset < text.size()) {
    const int result = pcre2_match(code_.get(), ViewBytes(text).data(), text.size(), offset,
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

}  // namespace codedlm::model
