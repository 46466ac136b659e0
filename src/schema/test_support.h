#pragma once

#include <bit>
#include <memory>
#include <string>
#include <vector>

#include "base/random.h"
#include "schema/token_matcher.h"

namespace codedlm::schema {

inline constexpr TokenId kTestEndToken = 256;
inline constexpr TokenId kTestSpecialToken = 257;

// Returns a vocabulary of the 256 bytes, two special tokens and then `words`.
inline std::shared_ptr<const TokenVocabulary> MakeTestVocabulary(
    const std::vector<std::string>& words) {
  std::vector<std::string> tokens(kTestSpecialToken + 1);
  for (int byte = 0; byte < 256; ++byte) tokens[byte] = std::string(1, static_cast<char>(byte));
  tokens.insert(tokens.end(), words.begin(), words.end());
  return std::make_shared<TokenVocabulary>(
      tokens.size(), [&](TokenId token) -> std::string_view { return tokens[token]; },
      std::vector{kTestEndToken});
}

// Has tokens that cross the boundaries of strings, escapes, characters and values.
inline std::shared_ptr<const TokenVocabulary> MakeBoundaryVocabulary() {
  return MakeTestVocabulary({"{\"",
                             "\":",
                             "\": \"",
                             "\",",
                             "\"}",
                             "\"]",
                             "\"\"",
                             "a\"",
                             "\\n",
                             "\\\"",
                             "\\ud83c",
                             "\\udf3e",
                             "ab",
                             "ab",
                             "abc",
                             " a",
                             "a sixteen-byte 1",
                             "a token of more than sixteen bytes",
                             "12",
                             "-0",
                             ".5",
                             "\xc3\xa9",
                             "\xc3\xa9\xc3",
                             "\xa9z",
                             "\xed\xa0\x80",
                             "\xf0\x9f\x8c\xbe",
                             "\n  ",
                             ",\n",
                             "}}",
                             "[[",
                             "]]",
                             "null",
                             "true",
                             "</think>",
                             ">\n{"});
}

enum class Verdict { kMasked, kInvalid, kValid };

// Passes `text` and an end token through the masks byte by byte, and then checks the answer.
inline Verdict MatchBytes(TokenMatcher& matcher, std::string_view text) {
  std::vector<TokenId> answer;
  for (const uint8_t byte : text) answer.push_back(byte);
  answer.push_back(kTestEndToken);
  for (const TokenId token : answer) {
    if (!IsTokenAllowed(*matcher.ComputeMask(), token) || matcher.ReplaceEarlyEnd(token) != token)
      return Verdict::kMasked;
    CODEDLM_CHECK(matcher.AcceptToken(token));
  }
  return matcher.CheckAnswer(answer).IsOk() ? Verdict::kValid : Verdict::kInvalid;
}

// Returns a random token that `mask` allows.
inline TokenId DrawAllowedToken(std::span<const uint64_t> mask, uint64_t random_bits) {
  size_t allowed_count = 0;
  for (const uint64_t word : mask) allowed_count += std::popcount(word);
  CODEDLM_CHECK(allowed_count > 0);
  size_t rank = random_bits % allowed_count;
  for (TokenId token = 0;; ++token) {
    if (IsTokenAllowed(mask, token) && rank-- == 0) return token;
  }
}

}  // namespace codedlm::schema
