#pragma once

#include <string>
#include <vector>

#include "base/token_id.h"
#include "text/reasoning_start.h"

namespace codedlm::answer {

// The members of sampling::InferenceParameters that decide where the text of an answer ends.
struct StopOptions {
  std::vector<TokenId> stop_token_ids;
  std::vector<std::string> stop_strings;
  bool spells_special_tokens = false;
  text::ReasoningStart reasoning_start = text::ReasoningStart::kNone;
  bool searches_leading_whitespace = false;
};

}  // namespace codedlm::answer
