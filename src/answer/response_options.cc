#include "answer/response_options.h"

#include <array>

namespace codedlm::answer {
namespace {

// Each option is one letter, so that other versions ignore the ones that they do not know.
// request/api_dialect.cc appends the letters R and A.
constexpr std::array<std::pair<char, bool ResponseOptions::*>, 9> kFlagLetters = {{
    {'c', &ResponseOptions::is_chat},
    {'s', &ResponseOptions::is_streamed},
    {'t', &ResponseOptions::includes_token_ids},
    {'u', &ResponseOptions::includes_stream_usage},
    {'f', &ResponseOptions::continues_message},
    {'x', &ResponseOptions::has_strict_functions},
    {'o', &ResponseOptions::keeps_one_tool_call},
    {'h', &ResponseOptions::holds_tool_calls},
    {'e', &ResponseOptions::has_strict_decoding},
}};
constexpr std::array<std::pair<char, text::ToolCallFormat>, 3> kFormatLetters = {
    {{'T', text::ToolCallFormat::kTagged},
     {'M', text::ToolCallFormat::kMistral},
     {'L', text::ToolCallFormat::kLlama}}};
constexpr std::array<std::pair<char, text::ReasoningStart>, 2> kReasoningLetters = {
    {{'r', text::ReasoningStart::kInAnswer}, {'i', text::ReasoningStart::kInPrompt}}};
// Starts each function name, and is set in each of its bytes so that none is read as an option.
constexpr char kNameBit = '\x80';

}  // namespace

std::string EncodeResponseOptions(const ResponseOptions& options) {
  std::string bytes;
  for (const auto& [letter, flag] : kFlagLetters) {
    if (options.*flag) bytes += letter;
  }
  for (const auto& [letter, format] : kFormatLetters) {
    if (options.tool_call_format == format) bytes += letter;
  }
  for (const auto& [letter, start] : kReasoningLetters) {
    if (options.reasoning_start == start) bytes += letter;
  }
  for (const std::string& name : options.function_names) {
    bytes += kNameBit;
    for (const char byte : name) bytes += static_cast<char>(byte | kNameBit);
  }
  return bytes;
}

ResponseOptions DecodeResponseOptions(std::string_view bytes) {
  const auto has_letter = [&](char letter) { return bytes.find(letter) != std::string_view::npos; };
  ResponseOptions options;
  for (const auto& [letter, flag] : kFlagLetters) options.*flag = has_letter(letter);
  for (const auto& [letter, format] : kFormatLetters) {
    if (has_letter(letter)) options.tool_call_format = format;
  }
  for (const auto& [letter, start] : kReasoningLetters) {
    if (has_letter(letter)) options.reasoning_start = start;
  }
  for (const char byte : bytes) {
    if (byte == kNameBit) {
      options.function_names.emplace_back();
    } else if ((byte & kNameBit) != 0 && !options.function_names.empty()) {
      options.function_names.back() += static_cast<char>(byte ^ kNameBit);
    }
  }
  return options;
}

}  // namespace codedlm::answer
