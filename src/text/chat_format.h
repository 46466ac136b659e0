#pragma once

#include <ctime>
#include <span>
#include <string>
#include <vector>

#include "base/json.h"
#include "base/status.h"
#include "text/jinja/template.h"

namespace codedlm::text {

// How a model writes its calls of tools.
enum class ToolCallFormat {
  kNone,
  kTagged,     // <tool_call>{"name": ..., "arguments": ...}</tool_call>, as in Qwen and Hermes.
  kMistral,    // [TOOL_CALLS][{"name": ..., "arguments": ...}, ...]
  kLlama,      // {"name": ..., "parameters": ...}, as in Llama 3.1.
  kMinistral,  // [TOOL_CALLS]NAME[ARGS]{...}, optionally with [CALL_ID]ID after NAME.
};

inline constexpr std::string_view kReasoningStartTag = "<think>";
inline constexpr std::string_view kReasoningEndTag = "</think>";
inline constexpr std::string_view kToolCallStartTag = "<tool_call>";
inline constexpr std::string_view kToolCallEndTag = "</tool_call>";
inline constexpr std::string_view kMistralToolCallTag = "[TOOL_CALLS]";
inline constexpr std::string_view kMistralCallIdTag = "[CALL_ID]";
inline constexpr std::string_view kMistralArgumentsTag = "[ARGS]";

struct ReasoningTags {
  std::string_view start = kReasoningStartTag;
  std::string_view end = kReasoningEndTag;
};

inline constexpr ReasoningTags kMistralReasoningTags = {"[THINK]", "[/THINK]"};

struct ToolCall {
  std::string id;
  std::string name;
  std::string arguments;  // JSON text. In a ChatMessage, one that ParseOrderedJson accepts.
};

// All strings are valid UTF-8.
struct ChatMessage {
  std::string role;  // "system", "user", "assistant" or "tool".
  std::string content;
  std::vector<ToolCall> tool_calls;
  // The template gets each of these unless it is empty.
  std::string name;
  std::string reasoning;
  std::string tool_call_id;
  // False for a finished turn, whose reasoning a template may leave out, as in the model's
  // training.
  bool needs_reasoning = false;
};

struct ChatOptions {
  // What follows the last message.
  enum class Ending {
    kReplyStart,    // The start of the assistant's reply.
    kClosedTurn,    // Nothing.
    kContinuation,  // Not even the end of the last turn, so the model continues its content.
  };

  Ending ending = Ending::kReplyStart;
  OrderedJson tools;      // OpenAI's array of tools, or null.
  OrderedJson variables;  // An object of further template variables, or null.
  std::time_t time = 0;   // What strftime_now formats, in UTC.
};

// Returns the calendar time for ChatOptions. A clock before 2026 was never set, and gives
// jinja::kUnknownTime.
std::time_t ReadTemplateTime();

// Serializes `text`, which ParseOrderedJson accepts, as chat templates do: with a space after each
// colon and comma.
std::string FormatSpacedJson(std::string_view text);
// As FormatSpacedJson, for a value that may exceed the counts that ParseOrderedJson accepts.
std::string FormatSpacedValue(const OrderedJson& value);

// Returns the error for a client whose conversation made RenderMessages fail with `status`.
Status MakeTemplateError(const Status& status);

// Writes a conversation as the prompt that a model was trained on, by running the model's own chat
// template as `transformers` does.
class ChatFormat {
 public:
  // `special_tokens` maps variables such as "bos_token" to their text. Fails unless the template
  // can render a conversation of several turns. Some models have a separate `tool_template`.
  // `has_token_rules` is that of the TextBundle.
  static Result<ChatFormat> Create(std::string_view chat_template,
                                   const std::map<std::string, std::string>& special_tokens,
                                   std::string_view tool_template = {},
                                   bool has_token_rules = false);

  // Returns the prompt, in which everything that comes from the arguments is marked as content.
  // Tools and their calls need a format other than kNone.
  Result<MarkedText> RenderMessages(std::span<const ChatMessage> messages,
                                    const ChatOptions& options = {}) const;

  // Whether the template writes the added token `name` to delimit turns. A message must not be
  // able to contain such a token, even if the tokenizer does not mark it as special.
  bool IsTurnMarker(std::string_view name) const;
  // Returns the texts that the template writes between the messages of a plain conversation.
  std::vector<std::string> ListTurnSeparators() const;
  // kNone if the template has no tools, or writes their calls in another format.
  ToolCallFormat GetToolCallFormat() const { return tool_call_format_; }
  bool HasReasoning() const { return markup_.find(reasoning_tags_.end) != std::string::npos; }
  const ReasoningTags& GetReasoningTags() const { return reasoning_tags_; }
  bool HasSystemRole() const { return has_system_role_; }

 private:
  ChatFormat(jinja::Template chat_template, jinja::Mapping variables)
      : template_(std::move(chat_template)), variables_(std::move(variables)) {}
  // Renders `messages`, and adds the output to markup_. Returns "" if the template rejects them.
  std::string RenderSample(const std::vector<ChatMessage>& messages,
                           const ChatOptions& options = {});
  void DetectToolCallFormat(bool has_token_rules);
  // Renders the last message as the start of a reply plus its reasoning and content, which is how
  // the model wrote it. Returns nullopt if the template must write that message instead.
  std::optional<MarkedText> RenderContinuedReasoning(std::span<const ChatMessage> messages,
                                                     ChatOptions options) const;

  jinja::Template template_;
  std::optional<jinja::Template> tool_template_;
  jinja::Mapping variables_;
  // The source, and sample outputs for the markers that the template assembles from parts.
  std::string markup_;
  ToolCallFormat tool_call_format_ = ToolCallFormat::kNone;
  ReasoningTags reasoning_tags_;
  bool has_system_role_ = false;
  bool writes_last_reasoning_ = false;  // Whether the template writes the last message's reasoning.
};

}  // namespace codedlm::text
