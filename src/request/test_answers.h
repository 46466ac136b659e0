#pragma once

#include <gmock/gmock.h>

#include "answer/answer_parser.h"
#include "request/completion_request.h"
#include "request/inference_request.h"
#include "sampling/token_sampler.h"
#include "text/test_codec.h"

// For tests: models that have a given chat template and write a given text.

namespace codedlm::request {

// Expressions of the call `c`, as the templates of each format write it.
inline constexpr const char* kTaggedCall = "'<tool_call>' + c|tojson + '</tool_call>'";
inline constexpr const char* kMistralCall = "'[TOOL_CALLS]' + [c]|tojson";
inline constexpr const char* kLlamaCall = "{'name': c.name, 'parameters': c.arguments}|tojson";

// Writes tool calls as `call`; without tools if that is empty.
inline std::string MakeChatTemplate(const std::string& call, const std::string& reply_start = "") {
  const std::string tools = call.empty() ? "" : "{{ tools|tojson if tools }}";
  const std::string calls =
      call.empty()
          ? ""
          : "{% for c in m.tool_calls|map(attribute='function') %}{{ " + call + " }}{% endfor %}";
  return tools + "{% for m in messages %}[{{ m.role }}]{{ m.content|trim }}" + calls +
         "</s>{% endfor %}{% if add_generation_prompt %}[assistant]" + reply_start + "{% endif %}";
}

inline text::TextCodec CreateTemplateCodec(const std::string& chat_template,
                                           const std::vector<std::string>& added_names = {}) {
  return text::CreateTestCodec({"<s>", "</s>", "[TOOL_CALLS]"}, added_names,
                               {{"chat_template", chat_template}});
}

inline text::TextCodec CreateChatCodec(const std::string& call,
                                       const std::string& reply_start = "") {
  return CreateTemplateCodec(MakeChatTemplate(call, reply_start));
}

inline Result<CompletionRequest> ParseChat(const text::TextCodec& codec, std::string_view members,
                                           std::string_view defaults = {}) {
  return ParseCompletionRequest(
      fmt::format(R"({{"messages": [{{"role": "user", "content": "Q"}}], {}}})", members), codec,
      {.request_defaults = defaults});
}

inline std::string RenderChat(const text::TextCodec& codec, std::string_view members,
                              std::string_view defaults = {}) {
  const Result<CompletionRequest> request = ParseChat(codec, members, defaults);
  if (!request.IsOk()) return "error: " + request.GetStatus().GetMessage();
  std::string text;
  for (const TokenId token : request->prompt_tokens) text += codec.GetTokenSpelling(token);
  return text;
}

struct ScriptedAnswer {
  sampling::SampledToken last_token;
  answer::AnswerDelta delivered;  // What a client gets; for an invalid answer, before the error.
};

// Runs a model that writes `text` after the prompt, and then its end token. Each token has a new
// sampler, as after a failover, and the stored request and its replay body must agree on it.
inline ScriptedAnswer RunScriptedModel(const text::TextCodec& codec,
                                       const CompletionRequest& request, const std::string& text) {
  const sampling::InferenceParameters parameters =
      *sampling::DecodeInferenceParameters(sampling::EncodeInferenceParameters(request.parameters));
  const CompletionRequest replay = *ParseCompletionRequest(
      FormatJson(FormatReplayRequest(codec, request.prompt_tokens, parameters)), codec);
  EXPECT_TRUE(replay.parameters == request.parameters);
  EXPECT_EQ(replay.prompt_tokens, request.prompt_tokens);

  std::vector<TokenId> script = *codec.EncodeAnswerStart(text);
  script.push_back(codec.GetEndTokens().front());
  std::vector<TokenId> tokens = request.prompt_tokens;
  const answer::StopOptions stop = parameters.GetStopOptions();
  answer::AnswerParser parser =
      parameters.IsValidated()
          ? answer::AnswerParser(codec, stop, *answer::DecodeAnswerFormat(parameters.answer_format))
          : answer::AnswerParser(codec, stop, request.response);
  ScriptedAnswer result;
  for (const TokenId token : script) {
    std::vector<int32_t> logits(codec.GetVocabularySize());
    logits[token] = 1 << 24;
    result.last_token = sampling::TokenSampler(codec, parameters, request.prompt_tokens.size())
                            .SampleToken(logits, tokens);
    EXPECT_EQ(result.last_token.token, token);
    tokens.push_back(token);
    const auto& reason = result.last_token.finish_reason;
    parser.ParseToken(token, reason && reason != sampling::FinishReason::kError, result.delivered);
    if (reason) break;
  }
  return result;
}

}  // namespace codedlm::request
