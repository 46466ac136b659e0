#include "answer/answer_parser.h"
#include "base/utf8.h"
#include "schema/exact_json.h"

// The first byte selects the options, and the others are the answer. All text must be valid UTF-8.
// NOLINTNEXTLINE(readability-identifier-naming): libFuzzer fixes the name.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  static const auto kCodec = codedlm::text::TextCodec::CreateByteLevel(512, 256);
  if (size == 0) return 0;
  codedlm::answer::AnswerParser parser(
      kCodec, {.stop_token_ids = {0}},
      codedlm::answer::ResponseOptions{
          .reasoning_start = static_cast<codedlm::text::ReasoningStart>((data[0] >> 2) % 3),
          .holds_tool_calls = (data[0] & 0x40) != 0,
          .tool_call_format = static_cast<codedlm::text::ToolCallFormat>(data[0] & 3),
          .function_names = std::vector<std::string>(data[0] < 0x80 ? 1 : 0, "f")});
  for (size_t index = 1; index < size; ++index) {
    codedlm::answer::AnswerDelta delta;
    parser.ParseToken(data[index], index + 1 == size, delta);
    CODEDLM_CHECK(codedlm::IsValidUtf8(delta.content) && codedlm::IsValidUtf8(delta.reasoning));
    for (const codedlm::text::ToolCall& call : delta.tool_calls)
      CODEDLM_CHECK(
          codedlm::ParseOrderedJson(call.arguments).IsOk() ||
          codedlm::schema::ParseExactJson(call.arguments, codedlm::schema::kMaxAnswerDepth + 2));
  }
  return 0;
}
