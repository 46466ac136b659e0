#pragma once

#include <string>
#include <vector>

#include "base/utf8.h"
#include "model/text/text_codec.h"

namespace codedlm::model {

// Turns an answer's tokens into text that never has to be retracted. The text of each token depends
// only on the stop strings and the tokens up to it, so a resumed stream repeats it exactly.
class AnswerDecoder {
 public:
  // `codec` must outlive this object. A chat reply is a new text rather than a continuation, so it
  // loses the space that the tokenizer puts before a first word. With `spells_special_tokens`, stop
  // strings also match the names of special tokens, which still add no text.
  AnswerDecoder(const TextCodec& codec, std::vector<std::string> stop_strings, bool is_new_text,
                bool spells_special_tokens = false)
      : codec_(codec),
        stop_strings_(std::move(stop_strings)),
        strips_next_space_(is_new_text && codec.AddsLeadingSpace()),
        spells_special_tokens_(spells_special_tokens) {}

  // Returns the valid UTF-8 that `token` releases. An incomplete character or a possible start of a
  // stop string is held back. The last token releases everything before the first stop string.
  std::string DecodeToken(TokenId token, bool is_last);

 private:
  // Returns the offset in held_text_ from which the text is, or may become, a stop string.
  size_t FindStopOffset(bool includes_partial_matches) const;

  const TextCodec& codec_;
  std::vector<std::string> stop_strings_;
  bool strips_next_space_;
  bool spells_special_tokens_;
  Utf8Decoder utf8_decoder_;
  std::string held_text_;
  std::vector<bool> is_name_byte_;  // By byte of held_text_: whether a special token's name has it.
};

}  // namespace codedlm::model
