#include "base/utf8.h"
#include "request/api_dialect.h"
#include "request/tokenize_request.h"

// No body crashes a parser, and an accepted request fits the context.
// NOLINTNEXTLINE(readability-identifier-naming): libFuzzer fixes the name.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using codedlm::request::ApiDialect;
  static const auto kCodec = *codedlm::text::TextCodec::Load({}, 512, 256);
  const std::string_view body = codedlm::ViewText({data, size});
  for (const ApiDialect dialect : {ApiDialect::kResponses, ApiDialect::kMessages}) {
    const auto request = codedlm::request::ParseDialectRequest(dialect, body, kCodec);
    CODEDLM_CHECK(codedlm::IsValidUtf8(request.GetStatus().GetMessage()));
    if (!request.IsOk()) continue;
    CODEDLM_CHECK(request->response.is_chat && !request->parameters.top_logprob_count);
    CODEDLM_CHECK(request->prompt_tokens.size() + request->parameters.max_token_count <=
                  kCodec.GetContextLength());
  }
  const auto tokens = codedlm::request::TokenizeContent(body, kCodec);
  CODEDLM_CHECK(codedlm::IsValidUtf8(tokens.GetStatus().GetMessage()));
  return 0;
}
