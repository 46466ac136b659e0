#include "request/system_prompt.h"

#include <algorithm>

#include "request/completion_request.h"

namespace codedlm::request {
namespace {

// Differs from time 0 in every field of the date and the time.
constexpr std::time_t kOtherTime = 1'700'000'000;

Result<std::vector<TokenId>> EncodeQuestion(const text::TextCodec& codec,
                                            const RequestParserOptions& options,
                                            std::string_view question) {
  const Json body = {{"messages", {{{"role", "user"}, {"content", question}}}}};
  CODEDLM_ASSIGN_OR_RETURN(CompletionRequest request,
                           ParseCompletionRequest(FormatJson(body), codec, options));
  return std::move(request.prompt_tokens);
}

}  // namespace

void PrependSystemPrompt(std::string_view system_prompt, Json& body) {
  const auto messages = body.find("messages");
  if (system_prompt.empty() || messages == body.end() || !messages->is_array() ||
      messages->empty()) {
    return;
  }
  const Json& role = GetMember(messages->front(), "role");
  if (role != "system" && role != "developer") {
    messages->insert(messages->begin(), Json{{"role", "system"}, {"content", system_prompt}});
    return;
  }
  Json& content = messages->front()["content"];
  if (content.is_null()) {
    content = system_prompt;
  } else if (content.is_string()) {
    content = fmt::format("{}\n\n{}", system_prompt, content.get_ref<const std::string&>());
  } else if (content.is_array()) {  // Parts are joined with one newline.
    content.insert(content.begin(),
                   Json{{"type", "text"}, {"text", fmt::format("{}\n", system_prompt)}});
  }
}

Result<std::vector<TokenId>> EncodeSystemPromptPrefix(const text::TextCodec& codec,
                                                      std::string_view system_prompt,
                                                      std::string_view request_defaults) {
  if (system_prompt.empty()) return std::vector<TokenId>();
  RequestParserOptions options{
      .system_prompt = system_prompt, .request_defaults = request_defaults, .time = 0};
  CODEDLM_ASSIGN_OR_RETURN(std::vector<TokenId> tokens, EncodeQuestion(codec, options, "A"));
  options.time = kOtherTime;
  CODEDLM_ASSIGN_OR_RETURN(const auto other_tokens, EncodeQuestion(codec, options, "B"));
  tokens.erase(std::ranges::mismatch(tokens, other_tokens).in1, tokens.end());
  return tokens;
}

Result<std::vector<std::vector<TokenId>>> EncodeSharedPrefixes(const text::TextCodec& codec,
                                                               std::string_view system_prompt,
                                                               std::span<const std::string> texts,
                                                               std::string_view request_defaults) {
  std::vector<std::vector<TokenId>> prefixes;
  const auto add_prefix = [&](Result<std::vector<TokenId>> tokens, std::string_view context) {
    if (!tokens.IsOk()) return tokens.GetStatus().AddContext(context);
    if (tokens->size() >= codec.GetContextLength()) {
      return MakeError(StatusCode::kInvalidArgument, "{}: its {} tokens fill the context of {}",
                       context, tokens->size(), codec.GetContextLength());
    }
    if (!tokens->empty()) prefixes.push_back(*std::move(tokens));
    return Status();
  };
  CODEDLM_RETURN_IF_ERROR(
      add_prefix(EncodeSystemPromptPrefix(codec, system_prompt, request_defaults),
                 "the model cannot use the configured system_prompt"));
  const bool takes_system_message = EncodeSystemPromptPrefix(codec, "A").IsOk();
  for (size_t index = 0; index < texts.size(); ++index) {
    const std::string context = fmt::format("the model cannot use shared_prefixes[{}]", index);
    CODEDLM_RETURN_IF_ERROR(add_prefix(codec.EncodePrompt(texts[index]), context));
    if (!takes_system_message) continue;
    Json body = {{"messages", {{{"role", "system"}, {"content", texts[index]}}}}};
    PrependSystemPrompt(system_prompt, body);
    CODEDLM_RETURN_IF_ERROR(
        add_prefix(EncodeSystemPromptPrefix(
                       codec, body["messages"][0]["content"].get<std::string>(), request_defaults),
                   context));
  }
  return prefixes;
}

}  // namespace codedlm::request
