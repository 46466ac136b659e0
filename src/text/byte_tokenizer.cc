#include "text/byte_tokenizer.h"

#include "base/bytes.h"

namespace codedlm::text {
namespace {

// Writes `number` with one syllable per digit, after a space.
std::string SpellWord(uint32_t number) {
  constexpr std::string_view kConsonants = "bdfghklmnprstvyz";
  constexpr std::string_view kVowels = "aeiou";
  std::string word = " ";
  for (size_t rest = number; rest > 0; rest /= kConsonants.size() * kVowels.size()) {
    word += kConsonants[rest % kConsonants.size()];
    word += kVowels[rest / kConsonants.size() % kVowels.size()];
  }
  return word;
}

}  // namespace

ByteTokenizer::ByteTokenizer(uint32_t vocabulary_size) : token_bytes_(vocabulary_size) {
  for (TokenId token = 0; token < vocabulary_size; ++token) {
    if (token < kEndToken) token_bytes_[token].assign(1, static_cast<char>(token));
    if (token > kEndToken) token_bytes_[token] = SpellWord(token - kEndToken);
  }
}

Result<std::vector<TokenId>> ByteTokenizer::EncodeText(const MarkedText& text) const {
  const ByteView bytes = ViewBytes(text.GetText());
  return std::vector<TokenId>(bytes.begin(), bytes.end());
}

std::string_view ByteTokenizer::GetTokenBytes(TokenId token) const {
  return token < token_bytes_.size() ? token_bytes_[token] : std::string_view();
}

}  // namespace codedlm::text
