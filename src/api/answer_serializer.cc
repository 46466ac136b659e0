#include "api/answer_serializer.h"

#include <fmt/format.h>

#include <array>
#include <utility>

#include "base/utf8.h"

namespace codedlm::api {
namespace {

constexpr std::array<std::string_view, 1> kChatArrayNames = {"content"};
constexpr std::array<std::string_view, 4> kCompletionArrayNames = {"text_offset", "token_logprobs",
                                                                   "tokens", "top_logprobs"};

double ConvertLogprob(const sampling::TokenLogprob& entry) {
  return static_cast<double>(entry.logprob) / sampling::SamplingParameters::kOne;
}

// A part of a character is written as OpenAI does, so that different tokens have different names.
std::string FormatTokenName(std::string_view bytes) {
  if (IsValidUtf8(bytes)) return std::string(bytes);
  return fmt::format("bytes:\\x{:02x}", fmt::join(ViewBytes(bytes), "\\x"));
}

Json FormatChatLogprob(const text::TextCodec& codec, const sampling::TokenLogprob& entry) {
  const std::string_view bytes = codec.GetTokenSpelling(entry.token);
  Json result;
  result["token"] = FormatTokenName(bytes);
  result["logprob"] = ConvertLogprob(entry);
  result["bytes"] = ViewBytes(bytes);
  return result;
}

// `entries` has the sampled token, and then the most probable ones.
Json FormatLogprobEntry(const text::TextCodec& codec, std::string_view array_name,
                        std::span<const sampling::TokenLogprob> entries, size_t text_offset) {
  if (array_name == "text_offset") return text_offset;
  if (array_name == "token_logprobs") return ConvertLogprob(entries.front());
  if (array_name == "tokens") return FormatTokenName(codec.GetTokenSpelling(entries.front().token));
  Json result;
  if (array_name == "top_logprobs") {
    for (const sampling::TokenLogprob& entry : entries) {
      result.emplace(FormatTokenName(codec.GetTokenSpelling(entry.token)), ConvertLogprob(entry));
    }
    return result;
  }
  result = FormatChatLogprob(codec, entries.front());
  Json& top = result["top_logprobs"] = Json::array();
  for (const sampling::TokenLogprob& other : entries.subspan(1)) {
    top.push_back(FormatChatLogprob(codec, other));
  }
  return result;
}

// Further members can follow the result. `object` is not empty.
std::string FormatOpenObject(const Json& object) {
  std::string text = FormatJson(object);
  text.back() = ',';
  return text;
}

}  // namespace

AnswerSerializer::AnswerSerializer(Json body) {
  if (body["choices"][0]["logprobs"].is_null()) {
    head_ = FormatJson(body);
    return;
  }
  Json choice = std::move(body["choices"][0]);
  for (const Json& token : choice["logprobs"]) tokens_.push_back({token[0], token[1]});
  array_names_ = kChatArrayNames;
  if (choice.contains("text")) array_names_ = kCompletionArrayNames;
  body.erase("choices");
  choice.erase("logprobs");
  head_ = fmt::format(R"({}"choices":[{}"logprobs":{{"{}":[)", FormatOpenObject(body),
                      FormatOpenObject(choice), array_names_.front());
}

std::string AnswerSerializer::TakePart(const text::TextCodec& codec,
                                       const coordinator::RequestRecord& record) {
  if (!head_.empty()) return std::exchange(head_, {});
  if (next_entry_index_ == tokens_.size()) {
    next_entry_index_ = 0;
    array_names_ = array_names_.subspan(1);
    return array_names_.empty() ? "]}}]}" : fmt::format(R"(],"{}":[)", array_names_.front());
  }
  const ListedToken& token = tokens_[next_entry_index_++];
  const size_t count = record.spec.parameters.GetLogprobCount();
  const Json entry = FormatLogprobEntry(
      codec, array_names_.front(), std::span(record.logprobs).subspan(token.index * count, count),
      token.text_offset);
  return (next_entry_index_ > 1 ? "," : "") + FormatJson(entry);
}

}  // namespace codedlm::api
