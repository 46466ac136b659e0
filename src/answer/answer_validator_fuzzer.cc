#include "answer/answer_parser.h"
#include "answer/answer_validator.h"
#include "base/utf8.h"
#include "schema/exact_json.h"

namespace codedlm::answer {
namespace {

AnswerFormat SelectFormat(uint8_t flags) {
  return {.opening = (flags & 4) != 0 ? R"({"name": ")" : "",
          .reasoning_start = static_cast<text::ReasoningStart>((flags >> 3) & 1),
          .content_schema = (flags & 16) != 0 ? "{}" : "",
          .is_wrapped = (flags & 32) != 0,
          .tool_call_format = static_cast<text::ToolCallFormat>(flags & 3),
          .functions = {{"f", "{}"}},
          .is_call_required = (flags & 64) != 0};
}

}  // namespace
}  // namespace codedlm::answer

// The first byte selects the format, and the others are the answer, and also an encoded format. The
// JSON content of a valid answer must be one value, and a part of the model's text.
// NOLINTNEXTLINE(readability-identifier-naming): libFuzzer fixes the name.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  namespace answer = codedlm::answer;
  static const auto kCodec = codedlm::text::TextCodec::CreateByteLevel(512, 256);
  if (size < 2) return 0;
  const std::string text(data + 1, data + size);
  const std::vector<codedlm::TokenId> tokens(data + 1, data + size);
  std::ignore = answer::ValidateAnswer(kCodec, {}, text, tokens, /*is_truncated=*/false);

  const answer::AnswerFormat format = answer::SelectFormat(data[0]);
  const bool is_truncated = data[0] >= 0x80;
  const codedlm::Status status =
      answer::ValidateAnswer(kCodec, {}, answer::EncodeAnswerFormat(format), tokens, is_truncated);
  answer::AnswerParser parser(kCodec, {}, format);
  answer::AnswerDelta delta;
  for (size_t index = 0; index < tokens.size(); ++index)
    parser.ParseToken(tokens[index], status.IsOk() && index + 1 == tokens.size(), delta);
  CODEDLM_CHECK(codedlm::IsValidUtf8(delta.content) && codedlm::IsValidUtf8(status.GetMessage()));
  CODEDLM_CHECK(status.IsOk() || delta.tool_calls.empty());
  if (status.IsOk() && !is_truncated && !format.content_schema.empty() && !delta.content.empty()) {
    CODEDLM_CHECK((format.opening + text).find(delta.content) != std::string::npos);
    CODEDLM_CHECK(codedlm::schema::ParseExactJson(delta.content, codedlm::schema::kMaxAnswerDepth));
  }
  return 0;
}
