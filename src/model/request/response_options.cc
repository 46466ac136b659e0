#include "model/request/response_options.h"

#include <array>

namespace codedlm::model {
namespace {

// Each option is one letter, so that other versions ignore the ones that they do not know.
constexpr std::array<std::pair<char, bool ResponseOptions::*>, 8> kFlagLetters = {{
    {'c', &ResponseOptions::is_chat},
    {'s', &ResponseOptions::is_streamed},
    {'t', &ResponseOptions::includes_token_ids},
    {'u', &ResponseOptions::includes_stream_usage},
    {'f', &ResponseOptions::continues_message},
    {'r', &ResponseOptions::may_start_reasoning},
    {'i', &ResponseOptions::is_in_reasoning},
    {'o', &ResponseOptions::keeps_one_tool_call},
}};
constexpr std::array<std::pair<char, ToolCallFormat>, 3> kFormatLetters = {
    {{'T', ToolCallFormat::kTagged},
     {'M', ToolCallFormat::kMistral},
     {'L', ToolCallFormat::kLlama}}};

}  // namespace

std::string EncodeResponseOptions(const ResponseOptions& options) {
  std::string bytes;
  for (const auto& [letter, flag] : kFlagLetters) {
    if (options.*flag) bytes += letter;
  }
  for (const auto& [letter, format] : kFormatLetters) {
    if (options.tool_call_format == format) bytes += letter;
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
  return options;
}

}  // namespace codedlm::model
