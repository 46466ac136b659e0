#include "request/prompt_completeness.h"

#include <algorithm>
#include <array>
#include <bit>
#include <charconv>
#include <utility>

#include "base/parameter_error.h"
#include "base/random.h"
#include "text/text_search.h"

namespace codedlm::request {
namespace {

// A reasoning can lose its tags, move into its message's content, and with that into the next
// message.
constexpr int kMaxMoveRoundCount = 3;

struct PromptPart {
  enum class Kind { kReasoning, kTaggedReasoning, kName, kContent, kCall, kTool };

  Kind kind = Kind::kContent;
  size_t index = 0;  // Of the message, or of the tool.
};

bool IsBlank(std::string_view text) { return text::SkipWhitespace(text, 0) == text.size(); }

// Returns the reasoning that a client has left in `content`, before the last end tag.
std::string_view FindTaggedReasoning(std::string_view content) {
  const size_t end = content.rfind(text::kReasoningEndTag);
  if (end == std::string_view::npos) return {};
  content = content.substr(0, end);
  const size_t start = text::SkipWhitespace(content, 0);
  return content.substr(start).starts_with(text::kReasoningStartTag)
             ? content.substr(start + text::kReasoningStartTag.size())
             : content;
}

// Renders the conversation with a numbered marker after each part, and returns the parts whose
// marker is missing: the last message first. The markers are random so that no text can imitate
// them, and decimal so that escaping and case conversion keep them.
Result<std::vector<PromptPart>> FindOmittedParts(const text::ChatFormat& format,
                                                 text::ChatOptions options,
                                                 std::vector<text::ChatMessage> messages) {
  std::array<uint8_t, sizeof(uint64_t)> bytes{};
  FillSecureRandom(bytes);
  const std::string prefix = fmt::format("#{:020}", std::bit_cast<uint64_t>(bytes));
  std::vector<PromptPart> parts;
  const auto mark_part = [&](std::string& text, PromptPart::Kind kind, size_t index) {
    text += fmt::format("{}{}#", prefix, parts.size());
    parts.push_back({kind, index});
  };
  for (size_t index = messages.size(); index-- > 0;) {
    text::ChatMessage& message = messages[index];
    const bool has_content = !IsBlank(message.content);
    if (message.needs_reasoning && !IsBlank(message.reasoning))
      mark_part(message.reasoning, PromptPart::Kind::kReasoning, index);
    // The position of a result already tells which function it is from.
    if (has_content && message.role != "tool" && !message.name.empty())
      mark_part(message.name, PromptPart::Kind::kName, index);
    if (has_content) mark_part(message.content, PromptPart::Kind::kContent, index);
    if (message.needs_reasoning && message.role == "assistant" &&
        !IsBlank(FindTaggedReasoning(message.content))) {
      std::string& content = message.content;
      const size_t start_offset =
          content.rfind(text::kReasoningStartTag, content.find(text::kReasoningEndTag));
      for (const size_t offset : {content.rfind(text::kReasoningEndTag), start_offset}) {
        if (offset == std::string::npos || offset == text::SkipWhitespace(content, 0)) continue;
        std::string marker;
        mark_part(marker, PromptPart::Kind::kTaggedReasoning, index);
        content.insert(offset, marker);
      }
    }
    for (text::ToolCall& call : message.tool_calls)
      mark_part(call.name, PromptPart::Kind::kCall, index);
  }
  for (size_t index = 0; index < options.tools.size(); ++index) {
    mark_part(options.tools[index]["function"]["name"].get_ref<std::string&>(),
              PromptPart::Kind::kTool, index);
  }
  CODEDLM_ASSIGN_OR_RETURN(const text::MarkedText prompt, format.RenderMessages(messages, options));
  const std::string_view text = prompt.GetText();
  std::vector<bool> is_written(parts.size());
  for (size_t offset = text.find(prefix); offset != std::string_view::npos;
       offset = text.find(prefix, offset + 1)) {
    size_t number = parts.size();
    std::from_chars(text.begin() + offset + prefix.size(), text.end(), number);
    if (number < parts.size()) is_written[number] = true;
  }
  std::vector<PromptPart> omitted_parts;
  for (size_t number = 0; number < parts.size(); ++number) {
    if (!is_written[number]) omitted_parts.push_back(parts[number]);
  }
  return omitted_parts;
}

Status MakeOmissionError(const PromptPart& part, const std::vector<text::ChatMessage>& messages) {
  constexpr std::string_view kCause = "cannot reach the model: its chat template omits";
  if (part.kind == PromptPart::Kind::kTool)
    return MakeParameterError("tools", fmt::format("{} them in this conversation", kCause));
  return MakeParameterError(
      "messages", fmt::format("{} the {} of a message with the role {}", kCause,
                              part.kind == PromptPart::Kind::kCall ? "tool calls" : "text",
                              messages[part.index].role));
}

void PrependParagraph(std::string_view text, text::ChatMessage& message) {
  message.content = fmt::format("{}\n\n{}", text, message.content);
}

// `user_indexes` are those of the user's messages. Returns whether `part` could be moved.
bool MovePart(const text::ChatFormat& format, const PromptPart& part,
              const std::vector<size_t>& user_indexes, std::vector<text::ChatMessage>& messages) {
  if (part.kind == PromptPart::Kind::kCall || part.kind == PromptPart::Kind::kTool) return false;
  text::ChatMessage& message = messages[part.index];
  if (part.kind == PromptPart::Kind::kReasoning) {
    PrependParagraph(std::exchange(message.reasoning, {}), message);
  } else if (part.kind == PromptPart::Kind::kTaggedReasoning) {
    const size_t tag_offset = message.content.rfind(text::kReasoningEndTag);
    if (tag_offset == std::string::npos) return true;  // It has moved already.
    if (!message.reasoning.empty()) message.reasoning += "\n\n";
    message.reasoning += FindTaggedReasoning(message.content);
    message.content.erase(
        0, message.content.find_first_not_of('\n', tag_offset + text::kReasoningEndTag.size()));
  } else if (part.kind == PromptPart::Kind::kName) {
    message.content.insert(0, std::exchange(message.name, {}) + ": ");
  } else if (message.role == "system" && !user_indexes.empty()) {
    // A template that writes the first system message only sometimes, as Mistral's do, writes it
    // before the last question.
    auto user = std::ranges::lower_bound(user_indexes, part.index);
    if (user == user_indexes.end() || (part.index == 0 && format.HasSystemRole()))
      user = user_indexes.end() - 1;
    PrependParagraph(std::exchange(message.content, {}), messages[*user]);
    message.role.clear();
  } else if (!message.tool_calls.empty() && part.index + 1 < messages.size()) {
    // A message of its own would break the alternation of roles that some templates demand.
    text::ChatMessage& next = messages[part.index + 1];
    if (next.role == "tool") next.content.insert(0, "The function returned: ");
    PrependParagraph("You wrote with the call: " + std::exchange(message.content, {}), next);
  } else {
    return false;
  }
  return true;
}

// Joins consecutive texts of the user, which a front end sends after a refused question. Returns
// whether there were any.
bool JoinUserMessages(std::vector<text::ChatMessage>& messages) {
  for (size_t index = 1; index < messages.size(); ++index) {
    text::ChatMessage& previous = messages[index - 1];
    text::ChatMessage& message = messages[index];
    if (message.role != "user" || previous.role != "user" || message.name != previous.name ||
        !previous.reasoning.empty()) {
      continue;
    }
    message.content = std::move(previous.content.append("\n\n").append(message.content));
    previous.role.clear();
  }
  return std::erase_if(messages, [](const auto& message) { return message.role.empty(); }) > 0;
}

}  // namespace

Status MoveOmittedParts(const text::ChatFormat& format, const text::ChatOptions& options,
                        std::vector<text::ChatMessage>& messages) {
  for (int round = 0;; ++round) {
    Result<std::vector<PromptPart>> parts = FindOmittedParts(format, options, messages);
    if (!parts.IsOk() && JoinUserMessages(messages))
      parts = FindOmittedParts(format, options, messages);
    if (!parts.IsOk()) return text::MakeTemplateError(parts.GetStatus());
    if (parts->empty()) return {};
    std::vector<size_t> user_indexes;
    for (size_t index = 0; index < messages.size(); ++index) {
      if (messages[index].role == "user") user_indexes.push_back(index);
    }
    for (const PromptPart& part : *parts) {
      if (round == kMaxMoveRoundCount || !MovePart(format, part, user_indexes, messages))
        return MakeOmissionError(part, messages);
    }
    std::erase_if(messages, [](const text::ChatMessage& message) { return message.role.empty(); });
  }
}

}  // namespace codedlm::request
