#include "api/chat_export.h"

#include <algorithm>
#include <array>
#include <boost/algorithm/string/trim.hpp>
#include <cmath>

#include "base/parameter_error.h"
#include "base/utf8.h"
#include "library/passage.h"
#include "request/completion_request.h"

namespace codedlm::api {
namespace {

constexpr std::string_view kQuestionMarker = "Marker7391";
constexpr size_t kPromptExcerptBytes = 48;

std::string GetExportedText(const Json& object, std::string_view name) {
  const Json& value = GetMember(object, name);
  return value.is_string() ? value.get<std::string>() : "";
}

std::string SpellPromptTokens(const text::TextCodec& codec, std::span<const TokenId> tokens) {
  std::string prompt;
  for (const TokenId token : tokens) prompt += codec.GetTokenSpelling(token);
  return Utf8Decoder().DecodeBytes(prompt);
}

// What a chat template writes directly before and after each question, without outer whitespace.
struct QuestionDelimiters {
  std::string opening;
  std::string closing;
};

// Keeps what the first, a middle and the last question of a chat have in common.
Result<QuestionDelimiters> FindQuestionDelimiters(const text::TextCodec& codec) {
  const text::ChatMessage question{.role = "user", .content = std::string(kQuestionMarker)};
  const text::ChatMessage answer{.role = "assistant", .content = "Answer"};
  const std::array messages = {question, answer, question, answer, question};
  CODEDLM_ASSIGN_OR_RETURN(const std::vector<TokenId> tokens, codec.EncodeChat(messages));
  const std::string prompt = SpellPromptTokens(codec, tokens);
  std::optional<QuestionDelimiters> common;
  for (size_t index = prompt.find(kQuestionMarker); index != std::string::npos;
       index = prompt.find(kQuestionMarker, index + 1)) {
    const std::string before = boost::trim_copy(prompt.substr(0, index));
    const std::string after = boost::trim_copy(prompt.substr(index + kQuestionMarker.size()));
    if (!common) common = {before, after};
    while (!before.ends_with(common->opening)) common->opening.erase(0, 1);
    while (!after.starts_with(common->closing)) common->closing.pop_back();
  }
  return common.value_or(QuestionDelimiters());
}

std::string FormatExportedPassages(const Json& turn) {
  std::vector<library::Passage> passages;
  for (const Json& passage : GetMember(turn, "passages")) {
    const int64_t page = ConvertToInteger(GetMember(passage, "page")).value_or(0);
    passages.push_back({GetExportedText(passage, "document"),
                        static_cast<uint32_t>(std::clamp<int64_t>(page, 0, UINT32_MAX)),
                        GetExportedText(passage, "text")});
  }
  return library::FormatPromptPrefix(passages);
}

// As listMessages in pages/conversation.js. Up to 0.5.0, it omitted a question without an answer.
Json ListExportedMessages(const Json& turns, size_t first_turn_index, size_t last_turn_index,
                          bool omits_unanswered) {
  Json messages = Json::array();
  std::string attachments;
  std::string questions;
  for (size_t index = 0; index <= last_turn_index; ++index) {
    const Json& turn = turns[index];
    for (const Json& file : GetMember(turn, "attachments")) {
      attachments += fmt::format("[File: {0}]\n{1}\n[End of file: {0}]\n\n",
                                 GetExportedText(file, "name"), GetExportedText(file, "text"));
    }
    const std::string answer = GetExportedText(turn, "answer");
    const bool is_history = index >= first_turn_index && index < last_turn_index &&
                            GetMember(turn, "outcome") != "incomplete" &&
                            !(omits_unanswered && answer.empty());
    if (!is_history && index != last_turn_index) continue;
    questions += FormatExportedPassages(turn) + std::exchange(attachments, "") +
                 GetExportedText(turn, "question");
    if (is_history && answer.empty()) {
      questions += "\n\n";
      continue;
    }
    messages.push_back({{"role", "user"}, {"content", std::exchange(questions, "")}});
    if (is_history) messages.push_back({{"role", "assistant"}, {"content", answer}});
  }
  return messages;
}

// As formatPrompt in pages/conversation.js.
Result<Json> BuildExportedBody(const Json& turns, size_t turn_index, size_t request_index,
                               bool omits_unanswered) {
  const Json& requests = turns[turn_index]["requests"];
  const Json& first_index = GetMember(requests[request_index], "first_turn_index");
  if (!first_index.is_number_unsigned() || first_index > turn_index) {
    return MakeParameterError("first_turn_index",
                              fmt::format("an integer from 0 to {}", turn_index), first_index);
  }
  Json body = {
      {"messages", ListExportedMessages(turns, first_index, turn_index, omits_unanswered)}};
  const std::string answer = JoinReceiptTexts(requests, request_index, "text");
  const std::string reasoning = JoinReceiptTexts(requests, request_index, "reasoning_content");
  if (answer.empty() && reasoning.empty()) return body;
  Json reply = {{"role", "assistant"},
                {"content", answer.empty() ? "<think>\n" + reasoning : answer}};
  if (!answer.empty()) reply["reasoning_content"] = reasoning;
  body["messages"].push_back(std::move(reply));
  body["continue_final_message"] = true;
  return body;
}

struct RenderedChat {
  std::string text;
  size_t first_question_offset = 0;
};

Result<RenderedChat> RenderExportedChat(const text::TextCodec& codec,
                                        std::string_view system_prompt, Json body) {
  const auto render_body = [&]() -> Result<std::string> {
    CODEDLM_ASSIGN_OR_RETURN(
        const auto request,
        request::ParseCompletionRequest(
            FormatJson(body), codec,
            {.system_prompt = system_prompt, .context_length = 2 * codec.GetContextLength()}));
    return SpellPromptTokens(codec, request.prompt_tokens);
  };
  CODEDLM_ASSIGN_OR_RETURN(std::string text, render_body());
  body["messages"][0]["content"] = kQuestionMarker;
  CODEDLM_ASSIGN_OR_RETURN(const std::string marked_text, render_body());
  const size_t offset = marked_text.find(kQuestionMarker);
  return RenderedChat{text, offset < text.size() ? offset : 0};
}

// The text before the first question may have the operator's system prompt and a date, but no turn.
bool MatchesRenderedChat(const std::string& prompt, const RenderedChat& chat,
                         const QuestionDelimiters& delimiters) {
  if (prompt == chat.text) return true;
  const std::string messages = chat.text.substr(chat.first_question_offset);
  if (!prompt.ends_with(messages)) return false;
  const std::string header = boost::trim_copy(prompt.substr(0, prompt.size() - messages.size()));
  // An earlier opening would be the start of the first question, which the export then lacks.
  return header.ends_with(delimiters.opening) &&
         header.find(delimiters.opening) == header.size() - delimiters.opening.size() &&
         header.find(delimiters.closing) == std::string::npos;
}

std::string FormatPromptExcerpt(std::string_view prompt, size_t end) {
  const size_t start = end - std::min(end, kPromptExcerptBytes);
  return FormatJson(Utf8Decoder().DecodeBytes(prompt.substr(start, end - start)));
}

Status CheckPromptOfBody(const text::TextCodec& codec, std::string_view system_prompt,
                         const std::string& prompt, Json body) {
  CODEDLM_ASSIGN_OR_RETURN(const QuestionDelimiters delimiters, FindQuestionDelimiters(codec));
  std::string nearest_text;
  size_t max_suffix_size = 0;
  // The station's request_defaults may set enable_thinking, which changes the text between turns.
  for (const Json& enables_thinking : {Json(), Json(false), Json(true)}) {
    if (!enables_thinking.is_null()) body["enable_thinking"] = enables_thinking;
    CODEDLM_ASSIGN_OR_RETURN(const RenderedChat chat,
                             RenderExportedChat(codec, system_prompt, body));
    if (MatchesRenderedChat(prompt, chat, delimiters)) return {};
    const size_t suffix_size =
        std::mismatch(prompt.rbegin(), prompt.rend(), chat.text.rbegin(), chat.text.rend()).first -
        prompt.rbegin();
    if (suffix_size < max_suffix_size) continue;
    max_suffix_size = suffix_size;
    nearest_text = chat.text;
  }
  return MakeError(StatusCode::kCorruption,
                   "its question, its documents or the turns before it differ from its receipt, "
                   "whose prompt has {} where the export gives {}",
                   FormatPromptExcerpt(prompt, prompt.size() - max_suffix_size),
                   FormatPromptExcerpt(nearest_text, nearest_text.size() - max_suffix_size));
}

Status CheckMemberNames(const Json& object, std::initializer_list<std::string_view> names) {
  for (const auto& [name, value] : object.items()) {
    if (std::ranges::count(names, name) == 0) {
      return MakeError(StatusCode::kCorruption, "no receipt covers its member {}",
                       AbbreviateJson(name));
    }
  }
  return {};
}

// `body` is the replay body. The station rounds a fraction to fixed point, and lowers max_tokens to
// what its context and memory allow.
bool MatchesReplayBody(const Json& sampling, const Json& body) {
  const auto get_excess = [&](const char* name) {
    const Json& value = GetMember(sampling, name);
    return value.is_number() ? value.get<double>() - body[name].get<double>() : -HUGE_VAL;
  };
  constexpr double kResolution = 1.0 / sampling::SamplingParameters::kOne;
  return sampling.size() == 3 && std::abs(get_excess("temperature")) <= kResolution &&
         std::abs(get_excess("top_p")) <= kResolution && get_excess("max_tokens") >= 0;
}

Status MakeMemberError(std::string_view name) {
  return MakeError(StatusCode::kCorruption, "its '{}' differs from that of its receipt", name);
}

}  // namespace

Status CheckExportedRequest(const Json& request) {
  CODEDLM_RETURN_IF_ERROR(
      CheckMemberNames(request, {"id", "seed", "model_digest", "sampling", "first_turn_index",
                                 "completion_tokens", "request", "token_ids", "audit", "receipt"}));
  const Json& receipt = request["receipt"];
  const Json expected = {{"id", receipt["id"]},
                         {"seed", receipt["request"]["seed"]},
                         {"model_digest", receipt["model_digest"]},
                         {"completion_tokens", receipt["token_ids"].size()},
                         {"request", receipt["request"]},
                         {"token_ids", receipt["token_ids"]}};
  for (const auto& [name, expected_value] : expected.items()) {
    const Json& value = GetMember(request, name);
    if (!value.is_null() && value != expected_value) return MakeMemberError(name);
  }
  const Json& sampling = GetMember(request, "sampling");
  if (!sampling.is_null() && !MatchesReplayBody(sampling, receipt["request"]))
    return MakeMemberError("sampling");
  // Another tab may have saved the receipt.
  const Json& audit = GetMember(request, "audit");
  if (!audit.is_null() && audit != "passed" && audit != "pending") return MakeMemberError("audit");
  return {};
}

Status CheckExportedAnswer(const Json& turn) {
  CODEDLM_RETURN_IF_ERROR(
      CheckMemberNames(turn, {"question", "attachments", "passages", "reasoning", "answer",
                              "outcome", "error", "requests"}));
  const Json& requests = turn["requests"];
  for (const auto& [name, receipt_name] :
       {std::pair("answer", "text"), std::pair("reasoning", "reasoning_content")}) {
    if (GetMember(turn, name) != JoinReceiptTexts(requests, requests.size(), receipt_name))
      return MakeError(StatusCode::kCorruption, "its '{}' differs from that of its receipts", name);
  }
  const Json& outcome = GetMember(turn, "outcome");
  const Json& finish_reason = requests.back()["receipt"]["finish_reason"];
  // A turn is also incomplete if the station has refused its continuation.
  if (outcome == "incomplete" && finish_reason == "length") return {};
  if (outcome != finish_reason) return MakeMemberError("outcome");
  return GetMember(turn, "error").is_null() ? Status() : MakeMemberError("error");
}

// The page removes a character that the limit has cut before it continues.
std::string JoinReceiptTexts(const Json& requests, size_t request_count, const char* name) {
  constexpr std::string_view kReplacementCharacter = "\uFFFD";
  std::string text;
  for (size_t index = 0; index < request_count; ++index) {
    text += GetExportedText(GetMember(requests[index], "receipt"), name);
    if (index + 1 < requests.size() && text.ends_with(kReplacementCharacter))
      text.resize(text.size() - kReplacementCharacter.size());
  }
  return text;
}

Status CheckExportedPrompt(const text::TextCodec& codec, std::string_view system_prompt,
                           const Json& turns, size_t turn_index, size_t request_index) {
  const Json& request = turns[turn_index]["requests"][request_index];
  const std::string prompt = GetExportedText(GetMember(request, "receipt"), "prompt");
  CODEDLM_ASSIGN_OR_RETURN(const Json body, BuildExportedBody(turns, turn_index, request_index,
                                                              /*omits_unanswered=*/false));
  CODEDLM_ASSIGN_OR_RETURN(
      const Json former_body,
      BuildExportedBody(turns, turn_index, request_index, /*omits_unanswered=*/true));
  // A saved chat may have requests of several releases.
  if (former_body != body && CheckPromptOfBody(codec, system_prompt, prompt, former_body).IsOk())
    return {};
  return CheckPromptOfBody(codec, system_prompt, prompt, body);
}

}  // namespace codedlm::api
