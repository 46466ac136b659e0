#pragma once

#include <span>
#include <string>
#include <string_view>

#include "base/json.h"
#include "coordinator/control/state/records.h"
#include "text/text_codec.h"

namespace codedlm::api {

// Produces the JSON text of a completion or a chunk in parts, and expands its log probabilities
// one token at a time. They can take a thousand times the size of the answer's text.
class AnswerSerializer {
 public:
  // `body` has one choice, from ChoiceFormatter.
  explicit AnswerSerializer(Json body);
  // For a body that is already serialized.
  explicit AnswerSerializer(std::string text) : head_(std::move(text)) {}

  bool IsFinished() const { return head_.empty() && array_names_.empty(); }
  // The first part has all but the log probabilities. `record` is the one that `body` describes.
  std::string TakePart(const text::TextCodec& codec, const coordinator::RequestRecord& record);

 private:
  struct ListedToken {
    size_t index = 0;  // In the answer.
    size_t text_offset = 0;
  };

  std::string head_;
  std::vector<ListedToken> tokens_;
  std::span<const std::string_view> array_names_;  // The first one is being written.
  size_t next_entry_index_ = 0;                    // In that array.
};

}  // namespace codedlm::api
