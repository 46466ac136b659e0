#pragma once

#include <string>
#include <vector>

#include "request/parameter_reader.h"
#include "text/text_codec.h"

namespace codedlm::request {

// The tools that a chat request lets the model call.
struct ToolOffer {
  struct Function {
    std::string name;
    std::string schema;     // JSON text, with exact numbers.
    bool is_strict = true;  // A call must fit `schema`, even if the model is free not to call.
  };

  OrderedJson tools;  // What the prompt describes: OpenAI's array, or null for none.
  // Those that tool_choice permits, which are those of `tools`.
  std::vector<Function> functions;
  bool is_call_required = false;
  bool allows_parallel_calls = true;
};

// Reads tools, tool_choice, parallel_tool_calls and tool_prompt.
Result<ToolOffer> ReadToolOffer(ParameterReader& reader, const text::TextCodec& codec);

// For a model whose template has no usable tool format. Rewrites `messages` with only the roles
// that every template has, and describes `tools`, unless they are null, at their start. The model
// is told to write kToolCallStartTag, an array of calls and kToolCallEndTag. Throws
// text::jinja::TemplateError if the JSON text of `tools` or of a call exceeds the serializer's
// limit.
void WriteToolsAsText(const OrderedJson& tools, bool has_system_role,
                      std::vector<text::ChatMessage>& messages);

// Appends `instructions` to the system message, or else puts them at the start of `messages`.
void AppendInstructions(const std::string& instructions, bool has_system_role,
                        std::vector<text::ChatMessage>& messages);

}  // namespace codedlm::request
