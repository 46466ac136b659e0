#include "sampling/stop_rule.h"

#include <algorithm>

#include "base/utf8.h"
#include "text/answer_decoder.h"
#include "text/text_search.h"

namespace codedlm::sampling {
namespace {

constexpr size_t kMaxContinuationBytes = 3;

// Returns an end of the text of `answer` and `last_token` that holds every string of up to
// `match_size` bytes that `last_token` completes.
std::string DecodeTail(const text::TextCodec& codec, bool spells_special_tokens,
                       std::span<const TokenId> answer, TokenId last_token, size_t match_size) {
  const auto get_bytes = [&](TokenId token) {
    return spells_special_tokens ? codec.GetTokenSpelling(token) : codec.GetTokenBytes(token);
  };
  // One margin is for a character that the last token completes, one for a character cut here.
  const size_t required_size = match_size + 2 * kMaxContinuationBytes;
  size_t first_index = answer.size();
  for (size_t size = 0; first_index > 0 && size < required_size;) {
    size += get_bytes(answer[--first_index]).size();
  }
  std::string bytes;
  for (const TokenId token : answer.subspan(first_index)) bytes += get_bytes(token);
  bytes += get_bytes(last_token);
  size_t offset = 0;
  while (first_index > 0 && offset < kMaxContinuationBytes && IsContinuationByte(bytes[offset])) {
    ++offset;
  }
  return Utf8Decoder().DecodeBytes(bytes.substr(offset));
}

// Returns whether `answer` may still be whitespace and a start of the reasoning's tag. The next
// token can then make that text content, with a stop string anywhere in it.
bool MayPrecedeReasoning(const text::TextCodec& codec, std::span<const TokenId> answer) {
  std::string text;
  for (const TokenId token : answer) {
    text += codec.GetTokenBytes(token);
    text.erase(0, text::SkipWhitespace(text, 0));
    if (text.size() > text::kReasoningStartTag.size() + kMaxContinuationBytes) return false;
  }
  return true;
}

bool CompletesStopString(const text::TextCodec& codec, const InferenceParameters& parameters,
                         std::span<const TokenId> answer, TokenId last_token) {
  const std::vector<std::string>& stop_strings = parameters.stop_strings;
  if (stop_strings.empty()) return false;
  size_t max_size = 0;
  for (const std::string& stop : stop_strings) max_size = std::max(max_size, stop.size());
  const std::string tail =
      DecodeTail(codec, parameters.spells_special_tokens, answer, last_token, max_size);
  const bool has_match = std::ranges::any_of(
      stop_strings, [&](const std::string& stop) { return tail.find(stop) != std::string::npos; });
  if (parameters.reasoning_start == text::ReasoningStart::kNone) return has_match;
  if (!has_match && !(parameters.searches_leading_whitespace && MayPrecedeReasoning(codec, answer)))
    return false;
  text::AnswerDecoder decoder(
      codec, {stop_strings, parameters.spells_special_tokens, parameters.reasoning_start,
              parameters.searches_leading_whitespace});
  for (const TokenId token : answer) decoder.DecodeToken(token, /*is_last=*/false);
  decoder.DecodeToken(last_token, /*is_last=*/false);
  return decoder.HasStopString();
}

}  // namespace

std::optional<FinishReason> FindFinishReason(const text::TextCodec& codec,
                                             const InferenceParameters& parameters,
                                             std::span<const TokenId> answer, TokenId token) {
  if (std::ranges::count(parameters.stop_token_ids, token) > 0 ||
      CompletesStopString(codec, parameters, answer, token)) {
    return FinishReason::kStop;
  }
  if (answer.size() + 1 >= parameters.max_token_count) return FinishReason::kLength;
  return std::nullopt;
}

}  // namespace codedlm::sampling
