#pragma once

#include <span>
#include <string>

#include "base/status.h"
#include "model/text/jinja/template.h"

namespace codedlm {

struct ChatMessage {
  std::string role;     // "system", "user" or "assistant".
  std::string content;  // Valid UTF-8.
};

// Writes a conversation as the prompt that a model was trained on, by running the model's own chat
// template as `transformers` does.
class ChatFormat {
 public:
  // `special_tokens` maps variables such as "bos_token" to their text. Fails unless the template
  // can render a conversation of several turns.
  static Result<ChatFormat> Create(std::string_view chat_template,
                                   const std::map<std::string, std::string>& special_tokens);

  // Returns `messages`, whose content is marked as such, and the start of the assistant's reply.
  Result<MarkedText> RenderMessages(std::span<const ChatMessage> messages) const;

  // Whether the template writes the added token `name` to delimit turns. A message must not be
  // able to contain such a token, even if the tokenizer does not mark it as special.
  bool IsTurnMarker(std::string_view name) const;

 private:
  ChatFormat(jinja::Template chat_template, jinja::Mapping variables)
      : template_(std::move(chat_template)), variables_(std::move(variables)) {}

  jinja::Template template_;
  jinja::Mapping variables_;
  // The source, and sample outputs for the markers that the template assembles from parts.
  std::string markup_;
};

}  // namespace codedlm
