#include "model/request/system_prompt.h"

#include <algorithm>

#include "model/request/completion_request.h"

namespace codedlm::model {
namespace {

Result<std::vector<TokenId>> EncodeQuestion(const TextCodec& codec, std::string_view system_prompt,
                                            std::string_view question) {
  const Json body = {{"messages", {{{"role", "user"}, {"content", question}}}}};
  CODEDLM_ASSIGN_OR_RETURN(
      CompletionRequest request,
      ParseCompletionRequest(FormatJson(body), codec, {.system_prompt = system_prompt}));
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

Result<std::vector<TokenId>> EncodeSystemPromptPrefix(const TextCodec& codec,
                                                      std::string_view system_prompt) {
  if (system_prompt.empty()) return std::vector<TokenId>();
  CODEDLM_ASSIGN_OR_RETURN(std::vector<TokenId> tokens, EncodeQuestion(codec, system_prompt, "A"));
  CODEDLM_ASSIGN_OR_RETURN(const auto other_tokens, EncodeQuestion(codec, system_prompt, "B"));
  CODEDLM_ASSIGN_OR_RETURN(const auto probe_tokens,
                           EncodeQuestion(codec, system_prompt == "A" ? "B" : "A", "A"));
  if (probe_tokens == tokens) {
    return MakeError(StatusCode::kInvalidArgument, "the chat template omits system messages");
  }
  tokens.erase(std::ranges::mismatch(tokens, other_tokens).in1, tokens.end());
  return tokens;
}

Result<std::vector<std::vector<TokenId>>> EncodeSharedPrefixes(const TextCodec& codec,
                                                               std::string_view system_prompt,
                                                               std::span<const std::string> texts) {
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
  CODEDLM_RETURN_IF_ERROR(add_prefix(EncodeSystemPromptPrefix(codec, system_prompt),
                                     "the model cannot use the configured system_prompt"));
  const bool takes_system_message = EncodeSystemPromptPrefix(codec, "A").IsOk();
  for (size_t index = 0; index < texts.size(); ++index) {
    const std::string context = fmt::format("the model cannot use shared_prefixes[{}]", index);
    CODEDLM_RETURN_IF_ERROR(add_prefix(codec.EncodePrompt(texts[index]), context));
    if (!takes_system_message) continue;
    Json body = {{"messages", {{{"role", "system"}, {"content", texts[index]}}}}};
    PrependSystemPrompt(system_prompt, body);
    CODEDLM_RETURN_IF_ERROR(add_prefix(
        EncodeSystemPromptPrefix(codec, body["messages"][0]["content"].get<std::string>()),
        context));
  }
  return prefixes;
}

}  // namespace codedlm::model
