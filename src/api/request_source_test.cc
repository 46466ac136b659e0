#include "api/request_source.h"

#include <gtest/gtest.h>

namespace codedlm::api {
namespace {

class RequestSourceTest : public ::testing::Test {
 protected:
  // Returns the job of a request that was parsed with `options_`.
  coordinator::ReplayJob SubmitBody(const std::string& body) {
    const request::CompletionRequest parsed = *ParseCompletionRequest(body, codec_, options_);
    return {.request = {parsed.prompt_tokens, parsed.parameters},
            .api_options = answer::EncodeResponseOptions(parsed.response),
            .source = MakeRequestSource(body, options_, 1)};
  }

  text::TextCodec codec_ = text::TextCodec::CreateByteLevel(512, 256);
  request::RequestParserOptions options_{.default_seed = 77, .system_prompt = "Be brief."};
};

TEST_F(RequestSourceTest, AuditorGetsTheStoredRequestWithItsDrawnSeedAndLoweredLimit) {
  coordinator::ReplayJob job = SubmitBody(R"({"messages": [{"role": "user", "content": "Hi"}]})");
  job.request.parameters.max_token_count = 5;
  EXPECT_EQ(TokenizeSource(job, codec_, {.system_prompt = "Be brief."}), job.request);
}

TEST_F(RequestSourceTest, ChangedTokenOrExplicitLimitDiffers) {
  const coordinator::ReplayJob original = SubmitBody(R"({"prompt": "5 kg", "max_tokens": 9})");
  coordinator::ReplayJob job = original;
  job.request.prompt.back() ^= 1;
  job.request.parameters.max_token_count = 5;
  EXPECT_EQ(TokenizeSource(job, codec_, options_), original.request);
}

TEST_F(RequestSourceTest, OtherSettingsAndHugeBodiesAreNotChecked) {
  const coordinator::ReplayJob job = SubmitBody(R"({"prompt": "a"})");
  EXPECT_EQ(TokenizeSource(job, codec_, {.system_prompt = "Be kind."}), std::nullopt);
  EXPECT_EQ(SubmitBody(R"({"prompt": "a"})" + std::string(1 << 20, ' ')).source, nullptr);
}

}  // namespace
}  // namespace codedlm::api
