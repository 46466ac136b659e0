#include "request/completion_request.h"

#include <gmock/gmock.h>

#include "request/inference_request.h"
#include "text/test_codec.h"

namespace codedlm::request {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

class CompletionRequestTest : public ::testing::Test {
 protected:
  // Parses `members` after those of a valid request, which they may replace.
  Result<CompletionRequest> ParseMembers(std::string_view members) const {
    return ParseCompletionRequest(fmt::format(R"({{"prompt": "hi", {}}})", members), codec_,
                                  {RequestKind::kCompletion, 99});
  }

  const text::TextCodec codec_ = *text::TextCodec::Load({}, 512, 100);
};

TEST_F(CompletionRequestTest, NullsAndNeutralValuesGiveTheDefaults) {
  const CompletionRequest request = *ParseMembers(
      R"("seed": null, "stop": "", "n": 1, "logprobs": null, "presence_penalty": 0.0, "tools": [],
         "response_format": {"type": "text"}, "user": "x", "top_k": -1, "unknown": null)");
  EXPECT_THAT(request.prompt_tokens, ElementsAre('h', 'i'));
  EXPECT_EQ(request.parameters.sampling.seed, 99);
  EXPECT_EQ(request.parameters.sampling.temperature, sampling::SamplingParameters::kOne);
  EXPECT_EQ(request.parameters.max_token_count, 16);
  EXPECT_THAT(request.parameters.stop_strings, IsEmpty());
  EXPECT_THAT(request.parameters.stop_token_ids, ElementsAre(256));
}

TEST_F(CompletionRequestTest, ReadsEachParameter) {
  const CompletionRequest request = *ParseMembers(
      R"("prompt": [[0, 511]], "seed": -2, "temperature": 0.5, "top_p": 0, "max_tokens": 98,
         "stop": ["a", "b"], "stop_token_ids": [7], "ignore_eos": true, "stream": true,
         "return_token_ids": true, "stream_options": {"include_usage": true})");
  EXPECT_THAT(request.prompt_tokens, ElementsAre(0, 511));
  EXPECT_EQ(request.parameters.sampling.seed, ~uint64_t{1});
  EXPECT_EQ(request.parameters.sampling.temperature, sampling::SamplingParameters::kOne / 2);
  EXPECT_EQ(request.parameters.sampling.top_p, 1);
  EXPECT_EQ(request.parameters.max_token_count, 98);
  EXPECT_THAT(request.parameters.stop_strings, ElementsAre("a", "b"));
  EXPECT_THAT(request.parameters.stop_token_ids, ElementsAre(7));
  EXPECT_TRUE(request.response.is_streamed && request.response.includes_token_ids &&
              request.response.includes_stream_usage);
}

TEST_F(CompletionRequestTest, OnlySeedMinusOneIsRandom) {
  EXPECT_EQ(ParseMembers(R"("seed": -1)")->parameters.sampling.seed, 99);
  EXPECT_EQ(ParseMembers(R"("seed": 18446744073709551615)")->parameters.sampling.seed, UINT64_MAX);
}

TEST_F(CompletionRequestTest, UnpairedSurrogateDoesNotRoundTheNumbersOfASchema) {
  const Result<CompletionRequest> request = ParseMembers(
      R"("prompt": "\ud83c", "response_format": {"type": "json_object",
         "schema": {"const": 100000000000000000000001}})");
  EXPECT_THAT(request->parameters.answer_format, ::testing::HasSubstr("100000000000000000000001"));
}

TEST_F(CompletionRequestTest, UntidyRequestEqualsTheCleanOne) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {R"("max_tokens": 8.0, "seed": 7.0, "top_k": 3.0, "prompt": [1.0])",
       R"("max_tokens": 8, "seed": 7, "top_k": 3, "prompt": [1])"},
      {R"("max_tokens": -1)", R"("max_tokens": 98)"},
      {R"("max_tokens": 18446744073709551615)", R"("n_predict": 98)"},
      {R"("prompt": "\ud83c \udf3e\ud83c\ud83c\udf3e\\ud83c")",
       R"("prompt": "\ufffd \ufffd\ufffd🌾\\ud83c")"},
      {R"("repeat_penalty": 1.5)", R"("repetition_penalty": 1.5, "repeat_last_n": 64)"},
      {R"("logit_bias": [[5, false], [6, 1]])", R"("logit_bias": {"5": -100, "6": 1})"},
      {R"("num_predict": 8)", R"("max_tokens": 8)"},
      {R"("chat_id": "a", "options": {}, "reasoning_format": "auto")", R"("n": 1)"},
      {R"("keep_alive": "5m", "mirostat": 0, "mirostat_tau": 5, "typical_p": 1.0)", R"("n": 1)"}};
  for (const auto& [untidy, clean] : cases) {
    EXPECT_EQ(ParseMembers(untidy)->prompt_tokens, ParseMembers(clean)->prompt_tokens) << untidy;
    EXPECT_EQ(ParseMembers(untidy)->parameters, ParseMembers(clean)->parameters) << untidy;
  }
}

TEST_F(CompletionRequestTest, RequestOverridesOperatorWhoOverridesModel) {
  const text::TextCodec codec = text::CreateTestCodec(
      {"<s>", "</s>"}, {},
      {{"version", 2},
       {"sampling_defaults", {{"temperature", 0.5}, {"top_k", 20}, {"min_p", 0.5}}}});
  const sampling::SamplingParameters sampling =
      ParseCompletionRequest(R"({"prompt": "a", "top_k": 0, "temperature": null})", codec,
                             {.request_defaults = R"({"top_k": 5, "min_p": 0.25})"})
          ->parameters.sampling;
  EXPECT_EQ(sampling, (sampling::SamplingParameters{.temperature = 32768, .min_p = 16384}));
  EXPECT_EQ(GetParameterName(CheckRequestDefaults(codec, R"({"seed": 1})")), "seed");
  EXPECT_EQ(GetParameterName(CheckRequestDefaults(codec, R"({"top_p": 2})")), "top_p");
}

TEST_F(CompletionRequestTest, ParametersSurviveStorageAndReplay) {
  const text::TextCodec codec = text::CreateTestCodec({"<s>", "</s>"});
  const std::vector<std::string> cases = {
      R"("stop": ["a", "<s>"], "stop_token_ids": [5], "seed": -2, "top_k": -1)",
      R"("ignore_eos": true, "temperature": 0.7, "top_p": 0, "repetition_penalty": 1)",
      R"("stop": "a<s>")",
      R"("top_k": 3)",
      R"("min_p": 0.1)",
      R"("repeat_penalty": 1.1)",
      R"("frequency_penalty": -0.3)",
      R"("presence_penalty": 0.3)",
      R"("logit_bias": {"7": -0.1})",
      R"("logprobs": 0)",
      R"("response_format": {"type": "json_object"})"};
  for (const std::string& members : cases) {
    const CompletionRequest request =
        *ParseCompletionRequest(R"({"prompt": "a", )" + members + "}", codec);
    EXPECT_EQ(*sampling::DecodeInferenceParameters(
                  sampling::EncodeInferenceParameters(request.parameters)),
              request.parameters)
        << members;
    const CompletionRequest replay = *ParseCompletionRequest(
        FormatJson(FormatReplayRequest(codec, request.prompt_tokens, request.parameters)), codec,
        {.default_seed = 9,
         .request_defaults = R"({"top_k": 9, "repetition_penalty": 2, "repeat_last_n": 5})"});
    EXPECT_EQ(replay.prompt_tokens, request.prompt_tokens);
    EXPECT_EQ(replay.parameters, request.parameters) << members;
  }
}

TEST_F(CompletionRequestTest, ErrorNamesTheParameter) {
  const std::vector<std::pair<std::string, std::vector<std::string>>> cases = {
      {"prompt", {"null", "5", R"("")", "[]", "[512]", "[-1]", "[1.5]", R"(["a", "b"])"}},
      {"max_tokens", {"0", "-2", "1.5", R"(99, "ignore_eos": true)", R"("5")"}},
      {"temperature", {"-0.1", "2.1", "18446744073709551615", "true"}},
      {"top_p", {"1.1"}},
      {"seed", {"1.5", "18446744073709551616"}},
      {"stop", {"5", "[5]", R"({"a": "b"})", '"' + std::string(257, 'a') + '"'}},
      {"stop_token_ids", {"5", "[512]"}},
      {"stream", {"1"}},
      {"stream_options", {"true"}},
      {"model", {"5"}},
      {"n", {"2"}},
      {"logprobs", {"-1", "21"}},
      {"top_k", {"-2", "1.5"}},
      {"min_p", {"1.1"}},
      {"repetition_penalty", {"0", "11"}},
      {"repeat_penalty", {R"(1.1, "repetition_penalty": 1.2)"}},
      {"frequency_penalty", {"2.1"}},
      {"presence_penalty", {"-2.1"}},
      {"mirostat", {"2"}},
      {"logit_bias", {R"({"512": 1})", R"({"a": 1})", R"({"5": 101})", "[5]", "5"}},
      {"messages", {"[]"}},
      {"temprature", {"1"}}};
  for (const auto& [name, values] : cases) {
    for (const std::string& value : values) {
      const auto request = ParseMembers(fmt::format(R"("{}": {})", name, value));
      EXPECT_EQ(GetParameterName(request.GetStatus()), name) << value;
    }
  }
}

TEST_F(CompletionRequestTest, ChatJoinsTextPartsAndDefaultsToTheRestOfTheContext) {
  const CompletionRequest request = *ParseCompletionRequest(
      "\xef\xbb\xbf"
      R"({"messages": [{"role": "developer", "content": "a"}, {"role": "user", "content":
          [{"type": "text", "text": "b"}, {"type": "input_text", "text": "c"}, "d"]}]})",
      codec_);
  const std::string prompt(request.prompt_tokens.begin(), request.prompt_tokens.end());
  EXPECT_EQ(prompt, "system: a\nuser: b\nc\nd\nassistant: ");
  EXPECT_EQ(request.parameters.max_token_count, 100 - prompt.size());
}

TEST_F(CompletionRequestTest, TextFarBeyondTheContextIsRefusedBeforeTokenizing) {
  const auto get_error = [&](size_t size) {
    return ParseMembers(fmt::format(R"("prompt": "{}")", std::string(size, 'a'))).GetStatus();
  };
  EXPECT_THAT(get_error(3200).GetMessage(),
              HasSubstr("3200 tokens, but this model's maximum context length is 100 tokens"));
  EXPECT_THAT(get_error(3201).GetMessage(), HasSubstr("3201 bytes"));
  EXPECT_EQ(get_error(3201).GetCode(), StatusCode::kResourceExhausted);
}

TEST_F(CompletionRequestTest, UnsupportedMessageIsNamed) {
  const auto get_parameter = [&](std::string_view message) {
    const std::string body = fmt::format(R"({{"messages": [{}]}})", message);
    return GetParameterName(ParseCompletionRequest(body, codec_).GetStatus());
  };
  EXPECT_EQ(get_parameter("5"), "messages[0]");
  EXPECT_EQ(get_parameter(R"({"role": "robot", "content": ""})"), "messages[0].role");
  EXPECT_EQ(get_parameter(R"({"role": "user", "content": 5})"), "messages[0].content");
  EXPECT_EQ(get_parameter(R"({"role": "assistant", "tool_calls": [1]})"),
            "messages[0].tool_calls[0].function");
  EXPECT_EQ(get_parameter(R"({"role": "user", "content": [{"type": "image_url"}]})"),
            "messages[0].content[0]");
}

TEST_F(CompletionRequestTest, NestingLimitIgnoresBracketsInStrings) {
  const auto nest = [](int depth) { return std::string(depth, '[') + std::string(depth, ']'); };
  EXPECT_TRUE(ParseMembers("\"metadata\": " + nest(kMaxJsonDepth - 1)).IsOk());
  EXPECT_TRUE(ParseMembers(R"("user": "\")" + nest(1000) + '"').IsOk());
  EXPECT_THAT(ParseMembers("\"metadata\": " + nest(kMaxJsonDepth)).GetStatus().GetMessage(),
              HasSubstr("nested"));
}

}  // namespace
}  // namespace codedlm::request
