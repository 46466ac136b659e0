#pragma once

#include <string>
#include <vector>

#include "text/tokenizer.h"

namespace codedlm::text {

// The tokenizer of the presets. Ids 0 to 255 are bytes, and text is encoded with these alone. Id
// 256 ends an answer. Each higher id decodes to its own made-up word, so that the answers of random
// weights can be read and compared.
class ByteTokenizer : public Tokenizer {
 public:
  static constexpr TokenId kEndToken = 256;

  explicit ByteTokenizer(uint32_t vocabulary_size);

  Result<std::vector<TokenId>> EncodeText(const MarkedText& text) const override;
  std::map<TokenId, std::string> ListSpecialTokens() const override { return {}; }
  bool AddsLeadingSpace() const override { return false; }
  std::string_view GetTokenBytes(TokenId token) const override;

 private:
  std::vector<std::string> token_bytes_;
};

}  // namespace codedlm::text
