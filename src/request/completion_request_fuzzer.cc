#include "base/utf8.h"
#include "request/completion_request.h"

// An accepted request must hold the invariants of CompletionRequest.
// NOLINTNEXTLINE(readability-identifier-naming): libFuzzer fixes the name.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using codedlm::text::TextCodec;
  static const auto kCodec = *codedlm::text::TextCodec::Load({}, 512, 256);
  const auto request =
      codedlm::request::ParseCompletionRequest(codedlm::ViewText({data, size}), kCodec);
  if (!request.IsOk()) {
    CODEDLM_CHECK(codedlm::IsValidUtf8(request.GetStatus().GetMessage()));
    return 0;
  }
  CODEDLM_CHECK(!request->prompt_tokens.empty() && request->parameters.max_token_count >= 1);
  CODEDLM_CHECK(request->prompt_tokens.size() + request->parameters.max_token_count <=
                kCodec.GetContextLength());
  for (const codedlm::TokenId token : request->prompt_tokens) {
    CODEDLM_CHECK(token < kCodec.GetVocabularySize());
  }
  return 0;
}
