#include "base/utf8.h"
#include "text/chat_format.h"

// Treats the input as a chat template, whose output must be valid UTF-8.
// NOLINTNEXTLINE(readability-identifier-naming): libFuzzer fixes the name.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const std::string source =
      codedlm::Utf8Decoder().DecodeBytes({reinterpret_cast<const char*>(data), size});
  const auto format = codedlm::text::ChatFormat::Create(source, {{"bos_token", "<s>"}});
  if (!format.IsOk()) return 0;
  const std::vector<codedlm::text::ChatMessage> messages = {{"system", ""},
                                                            {"user", " \u20ac</think>\n"}};
  const auto prompt = format->RenderMessages(messages);
  CODEDLM_CHECK(!prompt.IsOk() || codedlm::IsValidUtf8(prompt->GetText()));
  return 0;
}
