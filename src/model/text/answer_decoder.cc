#include "model/text/answer_decoder.h"

#include <utility>

namespace codedlm::model {

std::string AnswerDecoder::DecodeToken(TokenId token, bool is_last) {
  const bool is_spelled = spells_special_tokens_ && codec_.GetSpecialTokens().contains(token);
  held_text_ += is_spelled ? utf8_decoder_.FinishStream()
                           : utf8_decoder_.DecodeBytes(codec_.GetTokenBytes(token));
  is_name_byte_.resize(held_text_.size(), false);
  if (is_spelled) held_text_ += codec_.GetTokenSpelling(token);
  is_name_byte_.resize(held_text_.size(), true);
  const size_t offset = FindStopOffset(!is_last);
  std::string text;
  for (size_t index = 0; index < offset; ++index) {
    if (!is_name_byte_[index]) text += held_text_[index];
  }
  held_text_.erase(0, offset);
  is_name_byte_.erase(is_name_byte_.begin(),
                      is_name_byte_.begin() + static_cast<ptrdiff_t>(offset));
  if (is_last && held_text_.empty()) text += utf8_decoder_.FinishStream();
  if (!text.empty() && std::exchange(strips_next_space_, false) && text.front() == ' ') {
    text.erase(0, 1);
  }
  return text;
}

size_t AnswerDecoder::FindStopOffset(bool includes_partial_matches) const {
  const std::string_view text = held_text_;
  for (size_t offset = 0; offset < text.size(); ++offset) {
    const std::string_view rest = text.substr(offset);
    for (const std::string& stop : stop_strings_) {
      if (rest.starts_with(stop) || (includes_partial_matches && stop.starts_with(rest))) {
        return offset;
      }
    }
  }
  return held_text_.size();
}

}  // namespace codedlm::model
