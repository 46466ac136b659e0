// The content and the calls that a client gets are what the sampler has validated.

#include <fmt/ranges.h>
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <boost/algorithm/string/erase.hpp>
#include <cstring>
#include <functional>

#include "request/completion_request.h"
#include "request/inference_request.h"
#include "sampling/answer_grammar.h"
#include "sampling/answer_parser.h"
#include "sampling/test_sampling.h"
#include "text/test_codec.h"

namespace codedlm::request {
namespace {

using ::testing::HasSubstr;

constexpr const char* kCallInTags = "'<tool_call>' + c|tojson + '</tool_call>'";
constexpr const char* kBareCall = "{'name': c.name, 'parameters': c.arguments}|tojson";
constexpr const char* kCallAfterMistralTag = "'[TOOL_CALLS]' + [c]|tojson";
const std::string kDoseSchema = R"({"type": "object", "required": ["dose"],
    "properties": {"dose": {"type": "integer", "maximum": 100}}})";
const std::string kDoseFormat =
    R"("response_format": {"type": "json_object", "schema": )" + kDoseSchema + "}";
const std::string kDoseTools = R"("tools": [{"function": {"name": "note"}},
    {"function": {"name": "apply", "strict": true, "parameters": )" +
                               kDoseSchema + "}}]";
const std::string kRequiredDoseTools = kDoseTools + R"(, "tool_choice": "required")";

// The template mentions reasoning, and writes calls as `call`, an expression of the call `c`.
Json MakeCallTemplate(const std::string& call) {
  return {{"chat_template",
           "{# </think> #}Chat:{{ tools|tojson if tools }}{% for m in messages %}{{ m.content }}"
           "{% for c in m.tool_calls|map(attribute='function') %}{{ " +
               call + " }}{% endfor %}{% endfor %}:"}};
}

text::TextCodec CreateCallCodec(const std::string& call = kCallInTags) {
  return text::CreateTestCodec({"<s>", "</s>"}, {}, MakeCallTemplate(call));
}

// The template has no reasoning and no calls, so the model gets the format with an array of calls.
text::TextCodec CreateCallArrayCodec() {
  return text::CreateTestCodec(
      {"<s>", "</s>"}, {},
      {{"chat_template", "Chat:{% for m in messages %}{{ m.content }}{% endfor %}:"}});
}

struct DeliveredAnswer {
  sampling::AnswerDelta delta;
  sampling::SampledToken last_token;
};

CompletionRequest ParseGreedyChat(const text::TextCodec& codec, const std::string& members) {
  return *ParseCompletionRequest(
      R"({"messages": [{"role": "user", "content": "Q"}], "temperature": 0, )" + members + "}",
      codec);
}

// The model writes `model_text` and its end token. As the API does, this parses no token of an
// invalid answer as the last one.
DeliveredAnswer DeliverAnswer(const text::TextCodec& codec, const CompletionRequest& request,
                              const std::string& model_text) {
  const Json replay = FormatReplayRequest(codec, request.prompt_tokens, request.parameters);
  sampling::TokenSampler sampler(codec,
                                 ParseCompletionRequest(FormatJson(replay), codec)->parameters,
                                 request.prompt_tokens.size());
  sampling::AnswerParser parser(
      codec, request.parameters,
      sampling::DecodeResponseOptions(sampling::EncodeResponseOptions(request.response)));
  std::vector<TokenId> model_tokens = *codec.EncodePrompt(model_text);
  model_tokens.push_back(codec.GetEndTokens().front());
  std::vector<TokenId> tokens = request.prompt_tokens;
  DeliveredAnswer answer;
  const auto compute_logits = [&](const std::vector<TokenId>& context) {
    std::vector<int32_t> logits(codec.GetVocabularySize());
    logits[model_tokens.at(1 + context.size() - request.prompt_tokens.size())] = 1 << 20;
    return logits;
  };
  while (!answer.last_token.finish_reason) {
    answer.last_token = sampling::SampleFinalToken(sampler, tokens, compute_logits);
    tokens.push_back(answer.last_token.token);
    parser.ParseToken(tokens.back(),
                      answer.last_token.finish_reason && answer.last_token.error.empty(),
                      answer.delta);
  }
  if (!answer.last_token.error.empty()) parser.ReleaseCallsAsText(answer.delta);
  return answer;
}

DeliveredAnswer DeliverAnswer(const text::TextCodec& codec, const std::string& members,
                              const std::string& model_text) {
  return DeliverAnswer(codec, ParseGreedyChat(codec, members), model_text);
}

// Returns the request as release 0.3.0 stores it: without names, a delivery format and held calls.
CompletionRequest MakeFormerRequest(CompletionRequest request) {
  request.response.holds_tool_calls = false;
  Json expression = Json::parse(request.parameters.grammar)["answer"];
  const std::function<void(Json&)> remove_names = [&](Json& part) {
    if (part.contains("json")) return static_cast<void>(part.erase("name"));
    if (part.is_structured()) std::for_each(part.begin(), part.end(), remove_names);
  };
  remove_names(expression);
  request.parameters.grammar = expression.dump();
  return request;
}

DeliveredAnswer DeliverUpgradedAnswer(const text::TextCodec& codec, const std::string& members,
                                      const std::string& model_text) {
  CompletionRequest request = MakeFormerRequest(ParseGreedyChat(codec, members));
  request.parameters.grammar =
      sampling::UpgradeGrammar(request.parameters.grammar, request.response);
  return DeliverAnswer(codec, request, model_text);
}

void ExpectOneCall(const DeliveredAnswer& answer, const std::string& arguments) {
  EXPECT_EQ(answer.last_token.error, "");
  EXPECT_EQ(answer.delta.content, "");
  EXPECT_THAT(answer.delta.tool_calls,
              ::testing::ElementsAre(::testing::Field(&text::ToolCall::arguments, arguments)));
}

void ExpectInvalidAnswer(const DeliveredAnswer& answer, const std::string& message) {
  EXPECT_EQ(answer.last_token.finish_reason, sampling::FinishReason::kError)
      << answer.delta.content;
  EXPECT_THAT(answer.last_token.error, HasSubstr(message));
  EXPECT_THAT(answer.delta.tool_calls, ::testing::IsEmpty());
}

std::string FormatTaggedCall(const std::string& arguments) {
  return "<tool_call>\n{\"name\": \"apply\", \"arguments\": " + arguments + "}\n</tool_call>";
}

TEST(DeliveredAnswerTest, BareStrictCallIsValidatedInEverySpelling) {
  const text::TextCodec codec = CreateCallCodec(kBareCall);
  for (const std::string& members :
       {kDoseTools, kDoseTools + R"(, "response_format": {"type": "json_object"})"}) {
    for (const char* call :
         {R"({{"name": "apply", "parameters": {}}})", R"({{"name":"apply","parameters":{}}})",
          "{{\n  \"name\": \"apply\",\n  \"arguments\": {}\n}}",
          R"({{"args": {}, "name": "apply"}})"}) {
      SCOPED_TRACE(members + call);
      const auto deliver_call = [&](const char* arguments) {
        return DeliverAnswer(codec, members, fmt::format(fmt::runtime(call), arguments));
      };
      ExpectOneCall(deliver_call(R"({"dose": 5})"), R"({"dose": 5})");
      ExpectInvalidAnswer(deliver_call(R"({"dose": 5000})"), "'maximum'");
    }
    ExpectOneCall(DeliverAnswer(codec, members, R"({"name":"note","arguments":{"dose":5000}})"),
                  R"({"dose":5000})");
  }
}

TEST(DeliveredAnswerTest, OptionalCallOfAnUnofferedFunctionIsNotRenamed) {
  const text::TextCodec codec = CreateCallCodec();
  for (const char* name : {"remove", "app", "apply_all"}) {
    const std::string call = fmt::format(
        "<tool_call>\n{{\"name\": \"{}\", \"arguments\": {{\"dose\": 5}}}}\n</tool_call>", name);
    ExpectInvalidAnswer(DeliverAnswer(codec, kDoseTools, call), "'tools' does not offer");
  }
}

TEST(DeliveredAnswerTest, KnownIssueUnofferedCallBesideAStrictFunctionIsNotContent) {
  const text::TextCodec codec = CreateCallCodec();
  const std::string call = "<tool_call>\n{\"name\": \"remove\", \"arguments\": {}}\n</tool_call>";
  const std::string plain_tools = boost::erase_first_copy(kDoseTools, R"("strict": true,)");
  ASSERT_EQ(DeliverAnswer(codec, plain_tools, call).delta.content, call);
  const bool is_content = DeliverAnswer(codec, kDoseTools, call).delta.content == call;
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_content), "is_content");
}

// Returns the token after `answer_text`. The model prefers the tokens in the order of their
// `bytes`.
TokenId SampleNextToken(const text::TextCodec& codec, const std::string& members,
                        const std::string& answer_text, std::string_view bytes) {
  const CompletionRequest request = ParseGreedyChat(codec, members);
  std::vector<TokenId> tokens = request.prompt_tokens;
  tokens.insert(tokens.end(), answer_text.begin(), answer_text.end());
  sampling::TokenSampler sampler(codec, request.parameters, request.prompt_tokens.size());
  return sampling::SampleFinalToken(sampler, tokens,
                                    [&](const std::vector<TokenId>& /*context*/) {
                                      std::vector<int32_t> logits(codec.GetVocabularySize());
                                      for (size_t index = 0; index < bytes.size(); ++index)
                                        logits[bytes[index]] = 1 << (20 - index);
                                      return logits;
                                    })
      .token;
}

TEST(DeliveredAnswerTest, ReplacementStartsNoOptionalOrFurtherCall) {
  const text::TextCodec codec = CreateCallArrayCodec();
  const std::string tools_and_format = kDoseTools + "," + kDoseFormat;
  EXPECT_EQ(SampleNextToken(codec, tools_and_format, "", "D<{"), '{');
  EXPECT_EQ(SampleNextToken(codec, tools_and_format, "", "<{"), '<');
  EXPECT_EQ(SampleNextToken(codec, kRequiredDoseTools, "", "D<{"), '<');
  const std::string call = R"(<tool_call>[{"name": "apply", "arguments": {"dose": 5}})";
  for (const std::string& members : {kDoseTools, kRequiredDoseTools}) {
    EXPECT_EQ(SampleNextToken(codec, members, call, "<,]"), ']');
    EXPECT_EQ(SampleNextToken(codec, members, call, ",]"), ',');
  }
}

// Returns the token after `answer_text`. The model's next tokens are those of `model_text`.
TokenId SampleTokenForText(const text::TextCodec& codec, const std::string& members,
                           const std::string& answer_text, const std::string& model_text) {
  const CompletionRequest request = ParseGreedyChat(codec, members);
  std::vector<TokenId> tokens = request.prompt_tokens;
  const std::vector<TokenId> answer_tokens = *codec.EncodePrompt(answer_text);
  tokens.insert(tokens.end(), answer_tokens.begin() + 1, answer_tokens.end());
  const std::vector<TokenId> model_tokens = *codec.EncodePrompt(model_text + "</s>");
  sampling::TokenSampler sampler(codec, request.parameters, request.prompt_tokens.size());
  const auto compute_logits = [&](const std::vector<TokenId>& context) {
    std::vector<int32_t> logits(codec.GetVocabularySize());
    logits[model_tokens.at(1 + context.size() - tokens.size())] = 1 << 20;
    return logits;
  };
  return sampling::SampleFinalToken(sampler, tokens, compute_logits).token;
}

TEST(DeliveredAnswerTest, CallAfterRefusedWhitespaceIsKept) {
  const std::string call = FormatTaggedCall(R"({"dose": 5})");
  const std::string tools_and_format = kDoseTools + "," + kDoseFormat;
  Json bundle = MakeCallTemplate(kCallInTags);
  bundle["chat_template"] =
      boost::erase_first_copy(bundle["chat_template"].get<std::string>(), "</think>");
  for (const text::TextCodec& codec :
       {text::CreateTestCodec({"<s>", "</s>"}, {}, bundle),
        text::CreateTestCodec({"<s>", "</s>"}, {"<tool_call>", "</tool_call>"}, bundle),
        text::CreateTestCodec({"<s>", "</s>", "<tool_call>", "</tool_call>"}, {}, bundle)}) {
    const TokenId start_token = codec.EncodePrompt(call)->at(1);
    EXPECT_EQ(SampleTokenForText(codec, tools_and_format, "", "\n \n" + call), start_token);
    EXPECT_EQ(SampleTokenForText(codec, kRequiredDoseTools, call, " " + call), start_token);
    EXPECT_EQ(SampleTokenForText(codec, kRequiredDoseTools, call + "\n", "\n" + call), start_token);
    for (const char* text : {"\n", "\nDone.", "\n<s>"}) {
      EXPECT_NE(SampleTokenForText(codec, tools_and_format, "", text), start_token) << text;
      EXPECT_NE(SampleTokenForText(codec, kRequiredDoseTools, call + "\n", text), start_token);
    }
  }
}

TEST(DeliveredAnswerTest, OtherTagIsNotCompletedAsACall) {
  const text::TextCodec codec = CreateCallArrayCodec();
  const std::string call = FormatTaggedCall(R"({"dose": 5})") + "\n";
  const TokenId end_token = codec.GetEndTokens().front();
  const std::string tools_and_format = kDoseTools + "," + kDoseFormat;
  for (const std::string& members : {kRequiredDoseTools, tools_and_format}) {
    for (const char* text : {"<tool_response>", "\n<tool_response>", "<b>", "<tool_call"})
      EXPECT_EQ(SampleTokenForText(codec, members, call, text), end_token) << text;
    EXPECT_EQ(SampleTokenForText(codec, members, call, call), '<');
  }
  ExpectInvalidAnswer(DeliverAnswer(codec, tools_and_format, "<tool_response>5"), "starts neither");
}

// The model writes the first of `model_texts` that continues the answer so far, and otherwise
// prefers a newline to the end token. Returns the last token, and the text before it.
std::pair<sampling::SampledToken, std::string> GenerateFromTokenLists(
    const text::TextCodec& codec, const std::vector<std::vector<std::string>>& model_texts,
    const std::string& members = kRequiredDoseTools) {
  const CompletionRequest request = ParseGreedyChat(codec, members);
  std::vector<std::vector<TokenId>> contexts;
  for (const std::vector<std::string>& parts : model_texts) {
    std::vector<TokenId>& context = contexts.emplace_back(request.prompt_tokens);
    for (const std::string& part : parts) {
      const std::vector<TokenId> part_tokens = *codec.EncodePrompt(part);
      context.insert(context.end(), part_tokens.begin() + 1, part_tokens.end());
    }
    context.push_back(codec.GetEndTokens().front());
  }
  const auto compute_logits = [&](const std::vector<TokenId>& tokens) {
    std::vector<int32_t> logits(codec.GetVocabularySize());
    logits['\n'] = 1 << 19;
    const auto context = std::ranges::find_if(contexts, [&](const std::vector<TokenId>& other) {
      return other.size() > tokens.size() &&
             std::equal(tokens.begin(), tokens.end(), other.begin());
    });
    logits[context == contexts.end() ? codec.GetEndTokens().front() : context->at(tokens.size())] =
        1 << 20;
    return logits;
  };
  sampling::TokenSampler sampler(codec, request.parameters, request.prompt_tokens.size());
  std::string text;
  for (std::vector<TokenId> tokens = request.prompt_tokens;;) {
    const sampling::SampledToken sampled =
        sampling::SampleFinalToken(sampler, tokens, compute_logits);
    if (sampled.finish_reason) return {sampled, text};
    tokens.push_back(sampled.token);
    text += codec.GetTokenBytes(sampled.token);
  }
}

TEST(DeliveredAnswerTest, TextAfterACallEndsTheAnswer) {
  const std::string call = FormatTaggedCall(R"({"dose": 5})");
  for (const text::TextCodec& codec : {CreateCallCodec(), CreateCallArrayCodec()}) {
    const auto [last_token, text] =
        GenerateFromTokenLists(codec, {{call, "Done."}, {call, "\n", call}});
    EXPECT_EQ(last_token.error, "");
    EXPECT_EQ(text, call);
  }
}

TEST(DeliveredAnswerTest, TokenThatEndsACallAndStartsAnotherTagAddsNoCall) {
  const text::TextCodec codec =
      text::CreateTestCodec({"<s>", "</s>"}, {"><"}, MakeCallTemplate(kCallInTags));
  const std::string call = FormatTaggedCall(R"({"dose": 5})");
  const auto [last_token, text] = GenerateFromTokenLists(codec, {{call + "<tool_response>"}});
  EXPECT_EQ(last_token.error, "");
  EXPECT_EQ(text, call);
  EXPECT_THAT(
      GenerateFromTokenLists(codec, {{call + "<tool_response>"}, {call, "\n", call}}).first.error,
      HasSubstr("add or drop a call"));
}

TEST(DeliveredAnswerTest, FurtherCallAfterARefusedSeparatorIsNotDropped) {
  const std::string call = R"({"name": "apply", "arguments": {"dose": 5}})";
  const std::string block = FormatTaggedCall(R"({"dose": 5})");
  for (const text::TextCodec& codec :
       {CreateCallCodec(), CreateCallArrayCodec(),
        text::CreateTestCodec({"<s>", "</s>", "<tool_call>", "</tool_call>"}, {},
                              MakeCallTemplate(kCallInTags))}) {
    for (const std::string& text : {fmt::format("<tool_call>\n{0}, {0}\n</tool_call>", call),
                                    fmt::format("<tool_call>\n{0}\n{0}\n</tool_call>", call),
                                    fmt::format("{0} and {0}", block)}) {
      EXPECT_THAT(GenerateFromTokenLists(codec, {{text}}).first.error,
                  HasSubstr("add or drop a call"))
          << text;
    }
  }
}

TEST(DeliveredAnswerTest, FurtherCallAfterAStrayEndTagIsNotDropped) {
  const text::TextCodec codec =
      text::CreateTestCodec({"<s>", "</s>"}, {"</"}, MakeCallTemplate(kCallInTags));
  const std::string call = FormatTaggedCall(R"({"dose": 5})");
  EXPECT_THAT(GenerateFromTokenLists(codec, {{call, "\n</tool_call>\n", call}}).first.error,
              HasSubstr("add or drop a call"));
  const auto [last_token, text] = GenerateFromTokenLists(codec, {{call, "</tool_call>"}});
  EXPECT_EQ(last_token.error, "");
  EXPECT_EQ(text, call);
}

TEST(DeliveredAnswerTest, SecondBareCallIsNotDropped) {
  const text::TextCodec codec = CreateCallCodec(kBareCall);
  const std::string call = R"({"name": "apply", "parameters": {"dose": 5}})";
  ASSERT_EQ(DeliverAnswer(codec, kDoseTools, call + "; " + call).delta.tool_calls.size(), 2);
  const std::string tools_and_format = kDoseTools + "," + kDoseFormat;
  for (const std::string& members : {kRequiredDoseTools, tools_and_format}) {
    for (const char* text :
         {R"(; {"name": "apply", "parameters": {"dose": 6}})",
          "\n{\n  \"name\":\"note\",\n  \"args\": {}\n}", R"( {"parameters": {}, "name": "note"})",
          R"(;{"name": "note", "id": 2, "parameters": {}})"}) {
      EXPECT_THAT(GenerateFromTokenLists(codec, {{call, text}}, members).first.error,
                  HasSubstr("would drop the call"))
          << text;
    }
    for (const char* text : {";", " Done.", R"( {"name": "apply", "content": "ok"})",
                             R"( {"name": "Ana", "parameters": {}})"}) {
      const auto [last_token, answer_text] = GenerateFromTokenLists(codec, {{call, text}}, members);
      EXPECT_EQ(last_token.error, "") << text;
      EXPECT_EQ(answer_text, call);
    }
  }
  const auto [last_token, text] = GenerateFromTokenLists(
      codec, {{call, "; ", call}}, kRequiredDoseTools + R"(, "parallel_tool_calls": false)");
  EXPECT_EQ(last_token.error, "");
  EXPECT_EQ(text, call);
}

TEST(DeliveredAnswerTest, SecondArrayOfCallsIsNotDropped) {
  const std::string array = R"([{"name": "apply", "arguments": {"dose": 5}}])";
  for (const auto& [codec, block] :
       {std::pair{CreateCallCodec(kCallAfterMistralTag), "[TOOL_CALLS]" + array},
        {text::CreateTestCodec({"<s>", "</s>", "[TOOL_CALLS]"}, {},
                               MakeCallTemplate(kCallAfterMistralTag)),
         "[TOOL_CALLS]" + array}}) {
    EXPECT_THAT(GenerateFromTokenLists(codec, {{block, block}}).first.error,
                HasSubstr("would drop the call"))
        << block;
  }
  const std::string block = "<tool_call>" + array + "</tool_call>";
  const std::string other_block = R"(<tool_call>[{"name": "apply", "arguments": {"dose": 50}}])";
  EXPECT_THAT(
      GenerateFromTokenLists(CreateCallArrayCodec(), {{block, "\n", other_block}}).first.error,
      HasSubstr("would drop the call"));
  // The prompt of this format asks for one array, so an equal call after it is a restatement.
  const auto [last_token, text] =
      GenerateFromTokenLists(CreateCallArrayCodec(), {{block, "\n", block}});
  EXPECT_EQ(last_token.error, "");
  EXPECT_EQ(text, block);
}

TEST(DeliveredAnswerTest, CallAfterAMissingEndTagIsKeptOrInvalid) {
  const std::string open_call =
      "<tool_call>\n{\"name\": \"apply\", \"arguments\": {\"dose\": 5}}\n";
  const std::string second_call = FormatTaggedCall(R"({"dose": 6})");
  for (const text::TextCodec& codec :
       {CreateCallCodec(), text::CreateTestCodec({"<s>", "</s>", "<tool_call>", "</tool_call>"}, {},
                                                 MakeCallTemplate(kCallInTags))}) {
    for (const std::string& members : {kDoseTools, kRequiredDoseTools}) {
      EXPECT_THAT(GenerateFromTokenLists(codec, {{open_call, second_call}}, members).first.error,
                  HasSubstr("drop"));
      const auto [last_token, text] = GenerateFromTokenLists(
          CreateCallCodec(), {{open_call, second_call}, {open_call, "</tool_call>\n", second_call}},
          members);
      EXPECT_EQ(last_token.error, "");
      EXPECT_THAT(text, HasSubstr(R"({"dose": 6})"));
    }
  }
}

TEST(DeliveredAnswerTest, MistralCallsMayHaveIds) {
  const text::TextCodec codec = text::CreateTestCodec({"<s>", "</s>", "[TOOL_CALLS]"}, {},
                                                      MakeCallTemplate(kCallAfterMistralTag));
  const std::string array = R"([{"name": "apply", "arguments": {"dose": 5}, "id": "a1b2c3d4e"}, )"
                            R"({"name": "apply", "arguments": {"dose": 6}, "id": "f5g6h7i8j"}])";
  const std::string tools_and_format = kDoseTools + "," + kDoseFormat;
  for (const std::string& members : {kDoseTools, kRequiredDoseTools, tools_and_format}) {
    ASSERT_EQ(GenerateFromTokenLists(codec, {{"[TOOL_CALLS]", array}}, members).second, array);
    const DeliveredAnswer answer = DeliverAnswer(codec, members, "[TOOL_CALLS]" + array);
    EXPECT_EQ(answer.last_token.error, "");
    EXPECT_THAT(
        answer.delta.tool_calls,
        ::testing::ElementsAre(::testing::Field(&text::ToolCall::arguments, R"({"dose": 5})"),
                               ::testing::Field(&text::ToolCall::arguments, R"({"dose": 6})")));
  }
}

TEST(DeliveredAnswerTest, RefusedTokenThatEndsTheStartTagKeepsTheCall) {
  const text::TextCodec codec =
      text::CreateTestCodec({"<s>", "</s>"}, {">{"}, MakeCallTemplate(kCallInTags));
  EXPECT_EQ(SampleTokenForText(codec, kDoseTools, "<tool_call", R"(>{"name": "apply")"), '>');
  EXPECT_THAT(GenerateFromTokenLists(codec, {{"<tool_call", ">{"}}, kDoseTools).first.error,
              HasSubstr("without a tool call"));
}

TEST(DeliveredAnswerTest, StartTagWithoutACallAddsNoOptionalCall) {
  const std::string tools_and_format = kDoseTools + "," + kDoseFormat;
  for (const auto& [codec, tag] :
       {std::pair{CreateCallArrayCodec(), "<tool_call>"},
        {text::CreateTestCodec({"<s>", "</s>"}, {">[]"}, MakeCallTemplate(kCallInTags)),
         "<tool_call>"},
        {text::CreateTestCodec({"<s>", "</s>", "[TOOL_CALLS]"}, {},
                               MakeCallTemplate(kCallAfterMistralTag)),
         "[TOOL_CALLS]"}}) {
    for (const std::string& members : {kDoseTools, tools_and_format}) {
      for (const std::string text :
           {"[]</tool_call>", "[] I do not apply it.", "[{}]", "\n</tool_call>", "None", ""}) {
        EXPECT_THAT(GenerateFromTokenLists(codec, {{tag + text}}, members).first.error,
                    HasSubstr("without a tool call"))
            << tag << text;
      }
    }
  }
  const text::TextCodec codec = CreateCallArrayCodec();
  const std::string call = FormatTaggedCall(R"({"dose": 5})");
  EXPECT_THAT(GenerateFromTokenLists(codec, {{call, "<tool_call></tool_call>"}}).first.error,
              HasSubstr("without a tool call"));
  for (const char* text :
       {"No need to apply it.", "apply is not needed", "不需要调用apply", "(no need to apply)",
        R"({"reason": "no need to apply", "name": null})", R"({"reason": "no need to apply"})",
        R"({"skipped": "apply", "name": null})", R"({"name": null, "skipped": "apply"})",
        R"({"arguments": null, "name": null})"}) {
    EXPECT_THAT(GenerateFromTokenLists(text::CreateTestCodec({"<s>", "</s>"}, {"不需要调用"},
                                                             MakeCallTemplate(kCallInTags)),
                                       {{"<tool_call>\n", text}, {call}}, kDoseTools)
                    .first.error,
                HasSubstr("without a tool call"))
        << text;
  }
  EXPECT_EQ(GenerateFromTokenLists(codec, {{"<tool_call></tool_call>"}, {call}}).second, call);
  for (const char* text :
       {"apply(北京)", R"x(apply({"name": null}))x", R"({"function": "apply", "city": "北京"})",
        "{'name': 'apply', 'note': 'a b'}"}) {
    EXPECT_EQ(GenerateFromTokenLists(
                  text::CreateTestCodec({"<s>", "</s>"}, {"北京"}, MakeCallTemplate(kCallInTags)),
                  {{"<tool_call>\n", text}, {call}}, kDoseTools)
                  .second,
              call)
        << text;
  }
  EXPECT_EQ(GenerateFromTokenLists(codec, {{"<tool_call>apply(5)"}, {call}}, kDoseTools).second,
            call);
}

TEST(DeliveredAnswerTest, ArgumentCalledNameIsNotTheFunctionName) {
  const std::string call = FormatTaggedCall(R"({"name": "Ana", "dose": 5})");
  const std::string arguments = R"(arguments": {"name": "Ana", "dose": 5})";
  const text::TextCodec codec =
      text::CreateTestCodec({"<s>", "</s>"}, {R"(": {"name")"}, MakeCallTemplate(kCallInTags));
  const auto [last_token, text] = GenerateFromTokenLists(
      codec, {{"<tool_call>\n{\"", arguments, R"(, "name": "apply"})"}, {call}}, kDoseTools);
  EXPECT_EQ(last_token.error, "");
  EXPECT_EQ(text, call);
}

TEST(DeliveredAnswerTest, MistralCallAfterAMissingBraceDoesNotBecomeAnId) {
  const text::TextCodec codec = CreateCallCodec(kCallAfterMistralTag);
  const std::string open_call = R"([TOOL_CALLS][{"name": "apply", "arguments": {"dose": 5}, )";
  const std::string members = R"("name": "apply", "arguments": {"dose": 6}}])";
  for (const std::string& second_call : {'{' + members, members}) {
    const auto [last_token, text] = GenerateFromTokenLists(
        codec, {{open_call, second_call}, {open_call, members}, {open_call, R"("id": "a"}])"}});
    EXPECT_THAT(last_token.error, HasSubstr("drop")) << text;
  }
}

TEST(DeliveredAnswerTest, RestatementOfARespelledCallEndsTheAnswer) {
  const std::string head = R"({"name": "apply", "arguments": {"dose": )";
  const std::string block = "<tool_call>[" + head + "5}}]</tool_call>";
  const auto [last_token, text] =
      GenerateFromTokenLists(CreateCallArrayCodec(), {{block, "\nI called ", head, R"("5"}})"}});
  EXPECT_EQ(last_token.error, "");
  EXPECT_EQ(text, block);
}

TEST(DeliveredAnswerTest, RestatementWithAQuotedBooleanOrATimeEndsTheAnswer) {
  const std::string head = R"({"name": "apply", "arguments": {"dose": 5, "v": )";
  for (const auto& [value, restated_value] :
       {std::pair{"true", R"("true")"}, {R"("10:00")", R"("10:00")"}}) {
    const std::string block = fmt::format("<tool_call>[{}{}}}}}]</tool_call>", head, value);
    const auto [last_token, text] = GenerateFromTokenLists(
        CreateCallArrayCodec(), {{block, "\nI called ", head, restated_value, "}}"}});
    EXPECT_EQ(last_token.error, "") << value;
    EXPECT_EQ(text, block);
  }
}

TEST(DeliveredAnswerTest, CallThatEndsInADifferentWordIsNotARestatement) {
  const std::string head = R"(<tool_call>[{"name": "apply", "arguments": {"dose": 5, "v": ")";
  const auto [last_token, text] = GenerateFromTokenLists(
      CreateCallArrayCodec(), {{head, R"(Paris"}}]</tool_call>)", "\n", head, "Lyon"}});
  EXPECT_THAT(last_token.error, HasSubstr("would drop the call")) << text;
}

TEST(DeliveredAnswerTest, RestatementHasTheSameArgumentsInAnySpelling) {
  const std::string head = R"({"name": "apply", "arguments": {"dose": 5, "v": )";
  const std::string python_head = "{'name': 'apply', 'arguments': {'dose': 5, 'v': ";
  const std::string inches = R"("6\" pipe", "city": "Paris")";
  const std::vector<std::tuple<std::string, std::string, bool>> cases = {
      {R"("1 1/2")", head + R"("11/2"}})", false},
      {R"("1 1/2")", head + R"("1 1/2"}})", true},
      {"50", head + "5", false},
      {"50", head + "50", true},
      {"50", python_head + "7}}", false},
      {"50", python_head + "50}}", true},
      {inches, head + inches + "}}", true}};
  for (const auto& [value, second_call, is_restatement] : cases) {
    const auto [last_token, text] = GenerateFromTokenLists(
        CreateCallArrayCodec(), {{"<tool_call>[", head, value, "}}]</tool_call>\n", second_call}});
    EXPECT_EQ(last_token.error.empty(), is_restatement) << second_call << last_token.error;
  }
}

TEST(DeliveredAnswerTest, FurtherValueOfARepeatedArgumentIsNotDropped) {
  const std::string members = R"("tool_choice": "required", "tools": [{"function": {"name": "apply",
      "parameters": {"properties": {"dose": {}}, "additionalProperties": false}}}])";
  const std::string call = FormatTaggedCall(R"({"dose": 3})");
  for (const auto& [arguments, is_valid] : {std::pair{R"({"dose": 3, "dose": 5})", false},
                                            {R"({"dose": 3, "dose": 30})", false},
                                            {R"({"dose": 3, "dose": "3"})", true},
                                            {R"({"dose": 3, "doses": 5})", true}}) {
    const auto [last_token, text] = GenerateFromTokenLists(
        CreateCallCodec(),
        {{FormatTaggedCall(arguments)}, {call}, {FormatTaggedCall("{\"dose\": 3\n}")}}, members);
    EXPECT_EQ(last_token.error.empty(), is_valid) << arguments << last_token.error;
  }
}

const std::string kDoseAndHourTools = R"("tool_choice": "required", "tools": [{"function": {
    "name": "apply",
    "parameters": {"properties": {"dose": {}, "hour": {}}, "additionalProperties": false}}}])";

// The grammar accepts the comma, and the mask would replace the repeated name by a declared one.
TEST(DeliveredAnswerTest, RepeatedArgumentBeforeAnotherOneIsNotDropped) {
  const std::string call = FormatTaggedCall(R"({"dose": 3, "hour": 10})");
  const auto generate_error = [&](const char* arguments) {
    return GenerateFromTokenLists(CreateCallCodec(), {{FormatTaggedCall(arguments)}, {call}},
                                  kDoseAndHourTools)
        .first.error;
  };
  EXPECT_THAT(generate_error(R"({"dose": 3, "dose": 5, "hour": 10})"),
              HasSubstr("repeated a name"));
  EXPECT_EQ(generate_error(R"({"dose": 3, "dose": 3, "hour": 10})"), "");
}

TEST(DeliveredAnswerTest, KnownIssueRepeatedArgumentIsRejectedAlthoughItsValueWouldBeKept) {
  const std::string error =
      GenerateFromTokenLists(CreateCallCodec(),
                             {{FormatTaggedCall(R"({"dose": 3, "dose": 5})")},
                              {FormatTaggedCall(R"({"dose": 3, "hour": 5})")}},
                             kDoseAndHourTools)
          .first.error;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(error, ""), "repeated a name");
}

TEST(DeliveredAnswerTest, KnownIssueRepeatedNameWithoutToolsIsDropped) {
  const auto [last_token, text] = GenerateFromTokenLists(
      CreateCallCodec(),
      {{R"({"dose": 3, "dose": 5, "hour": 10})"}, {R"({"dose": 3, "hour": 10})"}},
      R"("response_format": {"type": "json_schema", "json_schema": {"name": "form", "schema":
          {"properties": {"dose": {}, "hour": {}}, "additionalProperties": false}}})");
  const bool is_dropped = last_token.error.empty() && text.find('5') == std::string::npos;
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_dropped), "is_dropped");
}

TEST(DeliveredAnswerTest, KnownIssueRepeatedEarlierArgumentIsDropped) {
  const std::string call = FormatTaggedCall(R"({"dose": 3, "hour": 10})");
  const auto [last_token, text] =
      GenerateFromTokenLists(CreateCallCodec(),
                             {{FormatTaggedCall(R"({"dose": 3, "hour": 10, "dose": 5})")},
                              {call},
                              {FormatTaggedCall("{\"dose\": 3, \"hour\": 10\n}")}},
                             kDoseAndHourTools);
  const bool is_dropped = last_token.error.empty() && text.find('5') == std::string::npos;
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_dropped), "is_dropped");
}

TEST(DeliveredAnswerTest, CallThatDiffersInTheQuotesOfStringsIsNotARestatement) {
  const std::string head = R"(<tool_call>[{"name": "apply", "arguments": {"dose": 5, "v": )";
  const auto [last_token, text] = GenerateFromTokenLists(
      CreateCallArrayCodec(), {{head, R"(["a,b"]}}]</tool_call>)", "\n", head, R"(["a","b"]}}])"}});
  EXPECT_THAT(last_token.error, HasSubstr("would drop the call")) << text;
}

TEST(DeliveredAnswerTest, RestatementIsComparedBeyondMaxTokens) {
  const std::string head = R"({"name": "apply", "arguments": {"dose": )";
  const std::string block = "<tool_call>[" + head + "5}}]</tool_call>";
  const auto generate_answer = [&](const char* second_dose) {
    return GenerateFromTokenLists(CreateCallArrayCodec(), {{block, "\n", head, second_dose, "}}"}},
                                  kRequiredDoseTools + R"(, "max_tokens": 105)");
  };
  const auto [last_token, text] = generate_answer("5");
  EXPECT_EQ(last_token.error, "");
  EXPECT_EQ(text, block);
  EXPECT_THAT(generate_answer("6").first.error, HasSubstr("would drop the call"));
}

TEST(DeliveredAnswerTest, CallThatDiffersAfterTheLookaheadIsNotARestatement) {
  const std::string head = R"(<tool_call>[{"name": "apply", "arguments": {"text": ")" +
                           std::string(100, 'a') + R"(", "dose": )";
  EXPECT_THAT(GenerateFromTokenLists(CreateCallArrayCodec(),
                                     {{head, "5}}]</tool_call>\n", head, "6}}]</tool_call>"}})
                  .first.error,
              HasSubstr("would drop the call"));
}

TEST(DeliveredAnswerTest, OnlyCallAfterTheJsonIsNotDropped) {
  const std::string members = kDoseTools + "," + kDoseFormat + R"(, "parallel_tool_calls": false)";
  const std::string call = FormatTaggedCall(R"({"dose": 5})");
  EXPECT_THAT(GenerateFromTokenLists(CreateCallCodec(), {{R"({"dose": 1})", "\n", call}}, members)
                  .first.error,
              HasSubstr("would drop the call"));
  const auto [last_token, text] =
      GenerateFromTokenLists(CreateCallCodec(), {{call, "\n", call}}, members);
  EXPECT_EQ(last_token.error, "");
  EXPECT_EQ(text, call + "\n");
}

TEST(DeliveredAnswerTest, CallAfterProseIsNotDropped) {
  const std::string call = FormatTaggedCall(R"({"dose": 5})");
  for (const size_t size : {40, 80}) {
    EXPECT_THAT(GenerateFromTokenLists(CreateCallCodec(), {{call, std::string(size, 'a'), call}})
                    .first.error,
                HasSubstr("would drop the call"));
    const auto [last_token, text] =
        GenerateFromTokenLists(CreateCallCodec(), {{call, std::string(size, 'a')}});
    EXPECT_EQ(last_token.error, "");
    EXPECT_EQ(text, call);
  }
}

// The lookahead ends before the second call.
TEST(DeliveredAnswerTest, KnownIssueCallAfterLongProseIsDropped) {
  const std::string call = FormatTaggedCall(R"({"dose": 5})");
  const std::string model_text = call + std::string(140, 'a') + call;
  const auto [last_token, text] = GenerateFromTokenLists(CreateCallCodec(), {{model_text}});
  ASSERT_EQ(DeliverAnswer(CreateCallCodec(), kDoseTools, model_text).delta.tool_calls.size(), 2);
  const bool is_dropped = last_token.error.empty() && text == call;
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_dropped), "is_dropped");
}

TEST(DeliveredAnswerTest, CallAfterWhitespaceOrABinaryByteIsNotDropped) {
  const std::string call = FormatTaggedCall(R"({"dose": 5})");
  for (const std::string& separator : {std::string(40, '\n'), '\x01' + std::string(40, 'a')}) {
    const std::string model_text = call + separator + FormatTaggedCall(R"({"dose": 7})");
    const auto [last_token, text] = GenerateFromTokenLists(CreateCallCodec(), {{model_text}});
    const auto count_calls = [](const std::string& answer) {
      return DeliverAnswer(CreateCallCodec(), kDoseTools, answer).delta.tool_calls.size();
    };
    ASSERT_EQ(count_calls(model_text), 2);
    EXPECT_THAT(last_token.error, HasSubstr("drop")) << text;
  }
}

TEST(DeliveredAnswerTest, KnownIssueCallAfterABinaryByteInPlaceOfAnEndTagIsDropped) {
  const std::string call = FormatTaggedCall(R"({"dose": 5})");
  const std::string model_text = call.substr(0, call.find("</")) + '\x01' + std::string(40, 'a') +
                                 FormatTaggedCall(R"({"dose": 7})");
  const auto [last_token, text] = GenerateFromTokenLists(CreateCallCodec(), {{model_text}, {call}});
  const bool is_dropped = last_token.error.empty() && text == call;
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_dropped), "is_dropped");
}

TEST(DeliveredAnswerTest, BareCallInAnotherSpellingDoesNotBecomeContent) {
  const text::TextCodec codec = CreateCallCodec(kBareCall);
  const std::string closed_format = R"("response_format": {"type": "json_object",
      "schema": {"type": "object", "properties": {"dose": {}}, "additionalProperties": false}})";
  for (const std::string& format : {closed_format, kDoseFormat}) {
    const std::string members = fmt::format("{},{}", kDoseTools, format);
    for (const char* call :
         {"{\n  \"name\": \"apply\",\n  \"parameters\": {\"dose\": 5}\n}",
          R"( {"name": "apply", "parameters": {"dose": 5}})",
          R"([{"name": "apply", "parameters": {"dose": 5}}])",
          "```json\n{\"name\": \"apply\", \"parameters\": {\"dose\": 5}}\n```",
          R"({"type": "function", "name": "apply", "parameters": {"dose": 5}})"}) {
      const auto [last_token, text] =
          GenerateFromTokenLists(codec, {{call}, {R"({"dose": 5})"}}, members);
      EXPECT_THAT(last_token.error, HasSubstr("would turn it into content"))
          << call << " became " << text;
    }
    ExpectOneCall(DeliverAnswer(codec, members, R"({"name": "apply", "parameters": {"dose": 5}})"),
                  R"({"dose": 5})");
  }
  // Without a response_format, the mask does not change an indented call.
  EXPECT_EQ(SampleNextToken(codec, kDoseTools, "{\n  \"", "nd"), 'n');
  ExpectOneCall(DeliverAnswer(codec, kDoseTools,
                              "{\n  \"name\": \"apply\",\n  \"parameters\": {\"dose\": 5}\n}"),
                R"({"dose": 5})");
  // The mask still replaces a member "name" of the content.
  EXPECT_EQ(
      SampleTokenForText(codec, kDoseTools + "," + closed_format, "{\n  \"", R"(name": "Ana"})"),
      'd');
}

// Within an array, the model may repeat a call that it would have written once.
TEST(DeliveredAnswerTest, MaskOpensNoArrayForASingleCall) {
  const text::TextCodec codec = CreateCallArrayCodec();
  const std::string call = R"({"name": "apply", "arguments": {"dose": 5}})";
  const std::string block = FormatTaggedCall(R"({"dose": 5})");
  const std::string tools_and_format = kDoseTools + "," + kDoseFormat;
  for (const std::string& members : {kDoseTools, kRequiredDoseTools, tools_and_format}) {
    ASSERT_EQ(SampleNextToken(codec, members, "<tool_call>", "{["), '{');
    ExpectOneCall(DeliverAnswer(codec, members, block), R"({"dose": 5})");
    ExpectInvalidAnswer(DeliverAnswer(codec, members, FormatTaggedCall(R"({"dose": 5000})")),
                        "'maximum'");
    EXPECT_EQ(SampleNextToken(codec, members, "<tool_call>" + call, ",]<"), '<');
    ExpectInvalidAnswer(DeliverAnswer(codec, members, "<tool_call>[" + call + ",]</tool_call>"),
                        "add or drop a call");
    for (const std::string& text : {fmt::format("{0}\n{0}\n{0}", block),
                                    fmt::format("<tool_call>[{0}, {0},{0}]</tool_call>", call)}) {
      EXPECT_EQ(DeliverAnswer(codec, members, text).delta.tool_calls.size(), 3) << text;
    }
  }
}

TEST(DeliveredAnswerTest, ValueAfterReasoningIsKeptOrInvalid) {
  const text::TextCodec codec = CreateCallCodec();
  const std::string format =
      R"("response_format": {"type": "json_object", "schema": {"type": "integer"}})";
  const std::string reasoning = "<think>Is it \"1,200\", [7] or: no</think>\n\n";
  const DeliveredAnswer answer = DeliverAnswer(codec, format, reasoning + "12");
  EXPECT_EQ(answer.last_token.error, "");
  EXPECT_EQ(answer.delta.content, "12");
  for (const char* model_text : {"2 million", "2,5", "I do not know that."})
    ExpectInvalidAnswer(DeliverAnswer(codec, format, reasoning + model_text), model_text);
}

TEST(DeliveredAnswerTest, CallIsNotReleasedBeforeItsValidation) {
  const text::TextCodec codec = CreateCallCodec();
  for (const std::string& members : {kDoseTools, kRequiredDoseTools}) {
    ExpectOneCall(DeliverAnswer(codec, members, FormatTaggedCall(R"({"dose": 5})")),
                  R"({"dose": 5})");
    const DeliveredAnswer answer =
        DeliverAnswer(codec, members, FormatTaggedCall(R"({"dose": 5000})"));
    ExpectInvalidAnswer(answer, "'maximum'");
    EXPECT_THAT(answer.delta.content, HasSubstr(R"({"dose": 5000})"));
  }
}

TEST(DeliveredAnswerTest, CallOfATruncatedAnswerIsValidated) {
  const text::TextCodec codec = CreateCallCodec(kBareCall);
  const auto deliver_call = [&](const std::string& arguments) {
    return DeliverAnswer(codec, kDoseTools + R"(, "max_tokens": 60)",
                         R"({"name":"apply","args":)" + arguments + "}" + std::string(60, ' '));
  };
  ExpectOneCall(deliver_call(R"({"dose":5})"), R"({"dose":5})");
  ExpectInvalidAnswer(deliver_call(R"({"dose":5000})"), "'maximum'");
}

TEST(DeliveredAnswerTest, RequiredCallIsACallOrAnError) {
  const text::TextCodec codec = CreateCallCodec();
  const auto deliver_call = [&](const std::string& value, const std::string& members = "") {
    return DeliverAnswer(codec, kRequiredDoseTools + members,
                         FormatTaggedCall(R"({"dose": 5, "x": )" + value + "}"));
  };
  ExpectOneCall(deliver_call("1e999"), R"({"dose": 5, "x": 1e999})");
  ExpectOneCall(deliver_call("1", R"(, "stop": "</tool_call>")"), R"({"dose": 5, "x": 1})");
  ExpectInvalidAnswer(deliver_call("1", R"(, "stop": "x")"), "incomplete");
  const std::string arrays = std::string(255, '[') + std::string(255, ']');
  ExpectOneCall(deliver_call(arrays), R"({"dose": 5, "x": )" + arrays + "}");
  ExpectInvalidAnswer(deliver_call('[' + arrays + ']'), "256 levels");
}

TEST(DeliveredAnswerTest, StopInsideTheJsonValueIsAnError) {
  const text::TextCodec codec = CreateCallCodec();
  const std::string text = R"({"dose": 5, "x": 1})";
  for (const char* stop : {R"("stop": ",")", R"("stop": "}")", R"("stop_token_ids": [44])"}) {
    ExpectInvalidAnswer(DeliverAnswer(codec, kDoseFormat + ", " + stop, text),
                        "not one complete JSON value");
  }
  EXPECT_EQ(DeliverAnswer(codec, kDoseFormat + R"(, "stop": "y")", text).last_token.finish_reason,
            sampling::FinishReason::kStop);
  EXPECT_EQ(
      DeliverAnswer(codec, kDoseFormat + R"(, "max_tokens": 5)", text).last_token.finish_reason,
      sampling::FinishReason::kLength);
}

TEST(DeliveredAnswerTest, EachValueOfARepeatedNameIsValidated) {
  const auto deliver_doses = [](const std::array<int, 3>& doses) {
    return DeliverAnswer(CreateCallCodec(), kDoseFormat,
                         fmt::format(R"({{"dose": {}}})", fmt::join(doses, R"(, "dose": )")));
  };
  EXPECT_EQ(deliver_doses({1, 2, 3}).last_token.finish_reason, sampling::FinishReason::kStop);
  for (const std::array<int, 3>& doses : {std::array{500, 2, 3}, {1, 500, 3}, {1, 2, 500}})
    ExpectInvalidAnswer(deliver_doses(doses), "the value 500 at #/dose");
}

TEST(DeliveredAnswerTest, IntegerMayHaveAnyNumberOfDigits) {
  const std::string digits(400, '9');
  const DeliveredAnswer answer =
      DeliverAnswer(CreateCallCodec(), kDoseFormat, R"({"dose": -)" + digits + "}");
  EXPECT_EQ(answer.last_token.error, "");
  EXPECT_THAT(answer.delta.content, HasSubstr(digits));
  ExpectInvalidAnswer(DeliverAnswer(CreateCallCodec(), kDoseFormat, R"({"dose": )" + digits + "}"),
                      "'maximum'");
}

TEST(DeliveredAnswerTest, EndTokenThatIsNotSpecialAddsNoText) {
  Json bundle = MakeCallTemplate(kCallInTags);
  bundle["end_tokens"] = {130};
  const text::TextCodec codec = text::CreateTestCodec({"<s>", "</s>"}, {"<|im_end|>"}, bundle);
  EXPECT_EQ(codec.GetTokenSpelling(130), "<|im_end|>");
  for (const std::string& members : {kDoseFormat, std::string(R"("seed": 1)")})
    EXPECT_EQ(DeliverAnswer(codec, members, R"({"dose": 5})").delta.content, R"({"dose": 5})");
}

TEST(DeliveredAnswerTest, ContinuationOfABlankMessageMayStartWithReasoning) {
  for (const std::string content : {R"("")", "null", R"("\n")"}) {
    const DeliveredAnswer answer = DeliverAnswer(
        CreateCallCodec(),
        R"("continue_final_message": true, "stop": ".", "messages": [{"role": "assistant", "content": )" +
            content + "}]",
        "<think>900 kg. No</think>90 kg.");
    EXPECT_EQ(answer.delta.reasoning, "900 kg. No");
    EXPECT_EQ(answer.delta.content, "90 kg");
  }
}

TEST(DeliveredAnswerTest, StopStringIsFoundInLeadingWhitespace) {
  const text::TextCodec codec = CreateCallCodec();
  EXPECT_EQ(DeliverAnswer(codec, R"("stop": "\nUser:")", "\n\nUser: more").delta.content, "\n");
  const DeliveredAnswer answer =
      DeliverAnswer(codec, R"("stop": "\n\n")", "\t\n\n" + std::string(40, ' ') + "ab");
  EXPECT_EQ(answer.delta.content, "\t");
  EXPECT_EQ(answer.last_token.token, 'a');
  EXPECT_EQ(DeliverAnswer(codec, R"("stop": "\n\n")", "\n\n<think>a</think>\n\nb").delta.content,
            "b");
}

TEST(DeliveredAnswerTest, RequestOfAnEarlierVersionKeepsItsStopRule) {
  const text::TextCodec codec = CreateCallCodec();
  CompletionRequest request = ParseGreedyChat(codec, R"("stop": "\n\n")");
  EXPECT_TRUE(
      sampling::DecodeInferenceParameters(sampling::EncodeInferenceParameters(request.parameters))
          ->searches_leading_whitespace);
  request.parameters.searches_leading_whitespace = false;
  EXPECT_EQ(DeliverAnswer(codec, request, "\n\nab\n\nc").delta.content, "\n\nab");
  // Both rules end this request at the same token, so an earlier version may run it.
  EXPECT_FALSE(ParseGreedyChat(codec, R"("stop": ".\n")").parameters.searches_leading_whitespace);
}

TEST(DeliveredAnswerTest, UpgradedGrammarHasTheContentKindAndTheNamesOfANewOne) {
  for (const char* call : {kCallInTags, kBareCall, "'[TOOL_CALLS]' + [c]|tojson", "''"}) {
    for (const char* prompt_end : {"", "{# </think> #}", "{# </think> #}<think>"}) {
      Json bundle = MakeCallTemplate(call);
      bundle["chat_template"] =
          bundle["chat_template"].get<std::string>().substr(std::strlen("{# </think> #}")) +
          prompt_end;
      const text::TextCodec codec =
          text::CreateTestCodec({"<s>", "</s>", "[TOOL_CALLS]"}, {}, bundle);
      const std::string tools = R"("tools": [{"function": {"name": "apply", "strict": true,
          "parameters": )" + kDoseSchema +
                                "}}]";
      for (const std::string& members :
           {kDoseFormat, tools, tools + R"(, "parallel_tool_calls": false)", kRequiredDoseTools,
            kRequiredDoseTools + R"(, "parallel_tool_calls": false)",
            fmt::format("{},{}", tools, kDoseFormat)}) {
        const CompletionRequest request = ParseGreedyChat(codec, members);
        const std::string grammar = MakeFormerRequest(request).parameters.grammar;
        EXPECT_EQ(Json::parse(sampling::UpgradeGrammar(grammar, request.response)),
                  Json::parse(request.parameters.grammar));
      }
    }
  }
}

// Without a call format in the template, release 0.3.0 stored only the alternative with an array.
TEST(DeliveredAnswerTest, KnownIssueUpgradedGrammarLacksTheSingleCall) {
  const CompletionRequest request = ParseGreedyChat(CreateCallArrayCodec(), kRequiredDoseTools);
  const Json expression = Json::parse(MakeFormerRequest(request).parameters.grammar);
  const auto is_current_after_upgrade = [&](const Json& grammar) {
    return Json::parse(sampling::UpgradeGrammar(grammar.dump(), request.response)) ==
           Json::parse(request.parameters.grammar);
  };
  ASSERT_TRUE(is_current_after_upgrade(expression));
  const bool is_current = is_current_after_upgrade(expression.at("choice").at(0));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_current), "is_current");
}

TEST(DeliveredAnswerTest, UpgradeNamesTheCallsOfTheFirstMaskVersion) {
  const std::string grammar = R"({"choice": [{"sequence": [
      {"text": "{\"name\": \"apply\", \"parameters\": "}, {"json": {}}, {"text": "}"}]}]})";
  const Json root = Json::parse(
      sampling::UpgradeGrammar(grammar, {.tool_call_format = text::ToolCallFormat::kLlama}));
  EXPECT_EQ(root["content"], "none");
  EXPECT_EQ(root["answer"]["choice"][0]["sequence"][1]["name"], "apply");
}

TEST(DeliveredAnswerTest, UpgradeLeavesAClientsOwnGrammarUnchanged) {
  for (const std::string grammar :
       {R"({"text": "maize"})", R"({"choice": [{"json": {}}, {"text": "none"}]})",
        R"({"sequence": [{"choice": [{"text": ""}, {"text": "Dose: "}]}, {"json": {}}]})", "["}) {
    EXPECT_EQ(
        sampling::UpgradeGrammar(grammar, {.tool_call_format = text::ToolCallFormat::kTagged}),
        grammar);
  }
}

TEST(DeliveredAnswerTest, UpgradedRequestDeliversOnlyValidCallsAndContent) {
  const text::TextCodec codec = CreateCallCodec();
  const std::string valid_call = FormatTaggedCall(R"({"dose": 5})");
  ExpectOneCall(DeliverUpgradedAnswer(codec, kDoseTools, valid_call), R"({"dose": 5})");
  ExpectInvalidAnswer(
      DeliverUpgradedAnswer(codec, kDoseTools, FormatTaggedCall(R"({"dose": 500})") + " Done."),
      "'maximum'");
  ExpectInvalidAnswer(
      DeliverUpgradedAnswer(CreateCallCodec(kBareCall),
                            kDoseTools + R"(, "response_format": {"type": "json_object"})",
                            R"({"name": "apply", "parameters": {"dose": 500}})"),
      "'maximum'");
  ExpectInvalidAnswer(
      DeliverUpgradedAnswer(codec, kDoseFormat + R"(, "stop": "5")", R"({"dose": 15})"),
      "not one complete JSON value");
}

// A model that adds undeclared properties without end never gets to the required one.
TEST(DeliveredAnswerTest, KnownIssueOpenObjectGrowsUntilMaxTokens) {
  std::string text = "{";
  for (int index = 0; index < 100; ++index) text += fmt::format(R"("name{}":1,)", index);
  const DeliveredAnswer answer =
      DeliverAnswer(CreateCallCodec(), kDoseFormat + R"(, "max_tokens": 500)", text);
  EXPECT_NONFATAL_FAILURE(
      EXPECT_NE(answer.last_token.finish_reason, sampling::FinishReason::kLength), "finish_reason");
}

}  // namespace
}  // namespace codedlm::request
