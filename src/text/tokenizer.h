#pragma once

#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "base/token_id.h"
#include "text/jinja/marked_text.h"

namespace codedlm::text {

// Converts between text and token ids. Immutable, so any thread may call it.
class Tokenizer {
 public:
  virtual ~Tokenizer() = default;

  // Adds no beginning-of-sequence token. The name of a special token, such as "</s>", or of a turn
  // marker becomes that token only where all its bytes are markup.
  virtual Result<std::vector<TokenId>> EncodeText(const MarkedText& text) const = 0;

  // Returns the bytes that `token` adds to an answer, which may be part of a UTF-8 character.
  // Empty for a special token, and for an id that the tokenizer does not define.
  virtual std::string_view GetTokenBytes(TokenId token) const = 0;

  virtual std::map<TokenId, std::string> ListSpecialTokens() const = 0;

  // Returns the id of the added token `name`, special or not.
  virtual std::optional<TokenId> FindAddedToken(std::string_view /*name*/) const {
    return std::nullopt;
  }

  // Whether the first word of a text is encoded with a space before it, as SentencePiece does.
  virtual bool AddsLeadingSpace() const = 0;
};

}  // namespace codedlm::text
