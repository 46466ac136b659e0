#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/json.h"
#include "base/status.h"
#include "base/token_id.h"

namespace codedlm::text {

// What a model file stores about text. The stored form is a JSON object with these members and a
// version.
struct TextBundle {
  Json tokenizer;  // The content of a tokenizer.json file. Its format 2.0 needs version 3.
  std::vector<TokenId> leading_tokens;
  std::vector<TokenId> end_tokens;
  std::map<std::string, std::string> special_tokens;  // Such as "bos_token": "<s>".
  std::string chat_template;                          // Empty if the model has none.
  // Version 2 adds these two. A bundle without them is written as version 1.
  std::string tool_chat_template;  // Empty unless the model has a separate template for tools.
  Json sampling_defaults;          // Request parameters, or null.
  // True in version 4, which only a model that needs these rules gets. An earlier bundle keeps its
  // prompts and the split of its stored answers:
  // - An added token has its own text, and a "normalized" one is matched after normalization.
  // - A reasoning tag that has a token is recognized by that token.
  // - The template may have kMistralReasoningTags and ToolCallFormat::kMinistral.
  // - A call in another family's form makes an answer invalid.
  bool has_token_rules = false;
};

// May throw Json::exception.
Result<TextBundle> ParseTextBundle(ByteView bytes);

}  // namespace codedlm::text
