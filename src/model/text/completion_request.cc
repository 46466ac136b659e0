#include "model/text/completion_request.h"

#include <algorithm>
#include <cmath>

#include "model/text/request_parameters.h"
#include "model/text/system_prompt.h"

namespace codedlm {
namespace {

constexpr uint32_t kDefaultCompletionMaxTokens = 16;
// Memory is reserved for max_tokens, so a chat does not default to the whole context.
constexpr uint32_t kDefaultChatMaxTokens = 2048;
constexpr size_t kMaxStopCount = 16;
constexpr size_t kMaxStopStringSize = 256;
constexpr double kMaxTemperature =
    double{SamplingParameters::kMaxTemperature} / SamplingParameters::kOne;

Result<std::vector<TokenId>> ParseTokenIds(std::string_view name, const Json& value,
                                           const TextCodec& codec) {
  std::vector<TokenId> tokens;
  for (const Json& token : value) {
    if (!token.is_number_unsigned() || token.get<uint64_t>() >= codec.GetVocabularySize()) {
      return MakeParameterError(
          name, fmt::format("has the unknown token id {} at index {}; ids are from 0 to {}",
                            AbbreviateJson(token), tokens.size(), codec.GetVocabularySize() - 1));
    }
    tokens.push_back(token.get<TokenId>());
  }
  return tokens;
}

Result<std::vector<TokenId>> ParsePrompt(const Json& value, const TextCodec& codec) {
  const bool is_batch =
      value.is_array() && !value.empty() && (value[0].is_string() || value[0].is_array());
  if (is_batch && value.size() > 1) {
    return MakeParameterError("prompt", "is a batch; send one prompt per request");
  }
  const Json& prompt = is_batch ? value[0] : value;
  if (prompt.is_string()) return codec.EncodePrompt(prompt.get<std::string>());
  if (prompt.is_array()) return ParseTokenIds("prompt", prompt, codec);
  return MakeParameterError("prompt", "a string or an array of token ids", value);
}

// Text parts are joined with newlines, as in vLLM.
Result<std::string> ParseContent(const std::string& name, const Json& content) {
  if (content.is_string()) return content.get<std::string>();
  if (!content.is_array()) {
    return MakeParameterError(name, "a string or an array of text parts", content);
  }
  std::string text;
  for (size_t index = 0; index < content.size(); ++index) {
    const Json& part = content[index];
    if (GetMember(part, "type") != "text" || !GetMember(part, "text").is_string()) {
      return MakeParameterError(fmt::format("{}[{}]", name, index),
                                R"(a part of the form {"type": "text", "text": STRING})", part);
    }
    if (index > 0) text += '\n';
    text += part["text"].get_ref<const std::string&>();
  }
  return text;
}

Result<ChatMessage> ParseMessage(const std::string& name, const Json& message) {
  if (!message.is_object()) return MakeParameterError(name, "an object", message);
  const Json& role = GetMember(message, "role");
  if (role != "system" && role != "developer" && role != "user" && role != "assistant") {
    return MakeParameterError(name + ".role", "system, developer, user or assistant", role);
  }
  for (const char* key : {"tool_calls", "function_call", "audio"}) {
    if (!GetMember(message, key).empty()) {
      return MakeParameterError(fmt::format("{}.{}", name, key), "is not implemented");
    }
  }
  CODEDLM_ASSIGN_OR_RETURN(std::string content,
                           ParseContent(name + ".content", GetMember(message, "content")));
  return ChatMessage{role == "developer" ? "system" : role.get<std::string>(), std::move(content)};
}

Result<std::vector<TokenId>> ParseMessages(const Json& value, const TextCodec& codec) {
  if (!value.is_array() || value.empty()) {
    return MakeParameterError("messages", "a non-empty array", value);
  }
  std::vector<ChatMessage> messages;
  for (const Json& element : value) {
    CODEDLM_ASSIGN_OR_RETURN(ChatMessage message,
                             ParseMessage(fmt::format("messages[{}]", messages.size()), element));
    messages.push_back(std::move(message));
  }
  return codec.EncodeChat(messages);
}

uint32_t ConvertToFixedPoint(double value) {
  return static_cast<uint32_t>(std::lround(value * SamplingParameters::kOne));
}

Result<SamplingParameters> ReadSampling(ParameterReader& reader, uint64_t default_seed) {
  CODEDLM_ASSIGN_OR_RETURN(const double temperature,
                           reader.ReadNumber("temperature", 0, kMaxTemperature, 1));
  CODEDLM_ASSIGN_OR_RETURN(const double top_p, reader.ReadNumber("top_p", 0, 1, 1));
  const Json& seed = reader.ReadValue("seed");
  if (!seed.is_null() && !seed.is_number_integer()) {
    return MakeParameterError("seed", "a 64-bit integer", seed);
  }
  const bool is_random = seed.is_null() || (!seed.is_number_unsigned() && seed == -1);
  return SamplingParameters{.seed = is_random ? default_seed : seed.get<uint64_t>(),
                            .temperature = ConvertToFixedPoint(temperature),
                            .top_p = std::max(ConvertToFixedPoint(top_p), 1U)};
}

Result<std::vector<std::string>> ReadStopStrings(ParameterReader& reader) {
  const Json& value = reader.ReadValue("stop");
  const auto is_valid = [](const Json& stop) {
    return stop.is_string() && stop.get_ref<const std::string&>().size() <= kMaxStopStringSize;
  };
  // Iteration over a JSON scalar visits the scalar, and over null visits nothing.
  if (value.is_object() || value.size() > kMaxStopCount ||
      !std::all_of(value.begin(), value.end(), is_valid)) {
    return MakeParameterError(
        "stop",
        fmt::format("up to {} strings of up to {} bytes", kMaxStopCount, kMaxStopStringSize),
        value);
  }
  std::vector<std::string> stop_strings(value.begin(), value.end());
  std::erase(stop_strings, "");
  return stop_strings;
}

Result<std::vector<TokenId>> ReadStopTokens(ParameterReader& reader, const TextCodec& codec) {
  const Json& value = reader.ReadValue("stop_token_ids");
  if (!value.is_null() && (!value.is_array() || value.size() > kMaxStopCount)) {
    return MakeParameterError("stop_token_ids",
                              fmt::format("an array of up to {} token ids", kMaxStopCount), value);
  }
  CODEDLM_ASSIGN_OR_RETURN(auto tokens, ParseTokenIds("stop_token_ids", value, codec));
  CODEDLM_ASSIGN_OR_RETURN(const bool ignores_end_tokens, reader.ReadFlag("ignore_eos"));
  if (!ignores_end_tokens) {
    tokens.insert(tokens.end(), codec.GetEndTokens().begin(), codec.GetEndTokens().end());
  }
  return tokens;
}

// Special tokens add no text, so a stop string that names one needs more than a search of the text.
void MatchSpecialTokens(const TextCodec& codec, GenerationParameters& parameters) {
  for (const std::string& stop : parameters.stop_strings) {
    for (const auto& [token, name] : codec.GetSpecialTokens()) {
      if (stop == name) {
        parameters.stop_token_ids.push_back(token);
      } else if (stop.find(name) != std::string::npos) {
        parameters.spells_special_tokens = true;
      }
    }
  }
}

Result<ResponseOptions> ReadResponseOptions(ParameterReader& reader, bool is_chat) {
  ResponseOptions response{.is_chat = is_chat};
  CODEDLM_ASSIGN_OR_RETURN(response.is_streamed, reader.ReadFlag("stream"));
  CODEDLM_ASSIGN_OR_RETURN(response.includes_token_ids, reader.ReadFlag("return_token_ids"));
  const Json& options = reader.ReadValue("stream_options");
  if (!options.is_null() && !options.is_object()) {
    return MakeParameterError("stream_options", "an object", options);
  }
  CODEDLM_ASSIGN_OR_RETURN(response.includes_stream_usage,
                           ParameterReader(options).ReadFlag("include_usage"));
  return response;
}

Result<std::optional<uint64_t>> ReadMaxTokens(ParameterReader& reader) {
  CODEDLM_ASSIGN_OR_RETURN(const auto old_value, reader.ReadCount("max_tokens"));
  CODEDLM_ASSIGN_OR_RETURN(const auto new_value, reader.ReadCount("max_completion_tokens"));
  return new_value ? new_value : old_value;
}

// Sets request.parameters.max_token_count. A default value shrinks to fit the context; an explicit
// one must fit.
Status FitToContext(CompletionRequest& request, std::string_view prompt_name,
                    std::optional<uint64_t> max_tokens, uint32_t context_length) {
  const size_t prompt_size = request.prompt_tokens.size();
  if (prompt_size == 0) return MakeParameterError(prompt_name, "is empty");
  if (prompt_size >= context_length) {
    return MakeError(StatusCode::kResourceExhausted,
                     "'{}' has {} tokens, but the model's context length is {} tokens, which must "
                     "also hold the answer",
                     prompt_name, prompt_size, context_length);
  }
  const uint64_t free_size = context_length - prompt_size;
  if (max_tokens > free_size) {
    return MakeError(StatusCode::kResourceExhausted,
                     "'max_tokens' is {}, but the prompt has {} tokens and the model's context "
                     "length is {} tokens, which leaves {}",
                     *max_tokens, prompt_size, context_length, free_size);
  }
  const uint32_t fallback =
      request.response.is_chat ? kDefaultChatMaxTokens : kDefaultCompletionMaxTokens;
  request.parameters.max_token_count =
      static_cast<uint32_t>(std::min(max_tokens.value_or(fallback), free_size));
  return {};
}

}  // namespace

Result<CompletionRequest> ParseCompletionRequest(std::string_view body, const TextCodec& codec,
                                                 const RequestParserOptions& options) {
  CODEDLM_ASSIGN_OR_RETURN(Json root, ParseJsonObject(body));
  PrependSystemPrompt(options.system_prompt, root);
  const bool is_chat = options.kind == RequestKind::kChat ||
                       (options.kind == RequestKind::kAny && root.contains("messages"));
  ParameterReader reader(root);
  // A station has one model, which answers whatever name a client requires its user to give.
  if (const Json& model = reader.ReadValue("model"); !model.is_null() && !model.is_string()) {
    return MakeParameterError("model", "a string", model);
  }
  CompletionRequest request;
  CODEDLM_ASSIGN_OR_RETURN(request.parameters.sampling, ReadSampling(reader, options.default_seed));
  CODEDLM_ASSIGN_OR_RETURN(request.parameters.stop_strings, ReadStopStrings(reader));
  CODEDLM_ASSIGN_OR_RETURN(request.parameters.stop_token_ids, ReadStopTokens(reader, codec));
  MatchSpecialTokens(codec, request.parameters);
  CODEDLM_ASSIGN_OR_RETURN(request.response, ReadResponseOptions(reader, is_chat));
  CODEDLM_ASSIGN_OR_RETURN(const auto max_tokens, ReadMaxTokens(reader));
  const std::string_view prompt_name = is_chat ? "messages" : "prompt";
  const Json& prompt = reader.ReadValue(prompt_name);
  if (prompt.is_null()) return MakeParameterError(prompt_name, "is required");
  CODEDLM_RETURN_IF_ERROR(reader.CheckUnreadParameters());
  CODEDLM_ASSIGN_OR_RETURN(request.prompt_tokens,
                           is_chat ? ParseMessages(prompt, codec) : ParsePrompt(prompt, codec));
  CODEDLM_RETURN_IF_ERROR(FitToContext(request, prompt_name, max_tokens, codec.GetContextLength()));
  return request;
}

}  // namespace codedlm
