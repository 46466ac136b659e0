#include "api/dialect_formatter.h"

namespace codedlm::api {
namespace {

// LangChain parses a streamed answer only if the response names its format.
Json FormatTextFormat(const answer::AnswerFormat& format) {
  if (format.content_schema.empty()) return {{"type", "text"}};
  const Result<Json> schema = ParseJsonObject(format.content_schema);
  return {{"type", "json_schema"},
          {"name", "answer"},
          {"schema", schema.IsOk() ? *schema : Json::object()}};
}

// The record has the names of the offered functions, but not their definitions.
Json FormatRequestMembers(const coordinator::RequestRecord& record) {
  Result<answer::AnswerFormat> decoded =
      answer::DecodeAnswerFormat(record.spec.parameters.answer_format);
  const answer::AnswerFormat format = decoded.IsOk() ? *std::move(decoded) : answer::AnswerFormat();
  Json tools = Json::array();
  for (const auto& function : format.functions)
    tools.push_back({{"type", "function"}, {"name", function.name}});
  return {{"text", {{"format", FormatTextFormat(format)}}},
          {"tools", tools},
          {"tool_choice", format.is_call_required ? "required" : "auto"},
          {"parallel_tool_calls", tools.empty() || format.allows_parallel_calls}};
}

// Each block is one output item, and the text of a message or of reasoning is its only part.
class ResponsesFormatter final : public DialectFormatter {
 public:
  ResponsesFormatter(const coordinator::ServedModel& model,
                     const coordinator::RequestRecord& record)
      : DialectFormatter(model, record), request_id_(record.id) {
    for (const char* type : {"response.created", "response.in_progress"})
      AddEvent(type, {{"response", FormatEnvelope(record)}});
  }

 private:
  void AddEvent(std::string_view type, Json event) override {
    event["sequence_number"] = event_count_++;
    DialectFormatter::AddEvent(type, std::move(event));
  }

  void AddBlockStart() override {
    AddEvent("response.output_item.added",
             {{"output_index", output_.size()}, {"item", FormatItem("in_progress")}});
    if (GetBlock().kind != BlockKind::kCall)
      AddPartEvent("response.content_part.added", {{"part", FormatPart()}});
  }

  void AddBlockDelta(const std::string& text) override { AddTextEvent("delta", "delta", text); }

  void AddBlockEnd(bool is_truncated) override {
    const bool is_call = GetBlock().kind == BlockKind::kCall;
    AddTextEvent("done", is_call ? "arguments" : "text", GetBlock().text);
    Json item = FormatItem(is_truncated && !is_call ? "incomplete" : "completed");
    if (!is_call) {
      AddPartEvent("response.content_part.done", {{"part", FormatPart()}});
      item["content"].push_back(FormatPart());
    }
    AddEvent("response.output_item.done", {{"output_index", output_.size()}, {"item", item}});
    output_.push_back(std::move(item));
  }

  void AddAnswerEnd(const coordinator::RequestRecord& record) override {
    const Json response = FormatAnswer(record);
    AddEvent("response." + response["status"].get<std::string>(), {{"response", response}});
  }

  Json FormatAnswer(const coordinator::RequestRecord& record) const override {
    Json response = FormatEnvelope(record);
    const bool is_truncated = record.state == coordinator::RequestState::kLengthReached;
    response["status"] = is_truncated ? "incomplete" : "completed";
    if (is_truncated) response["incomplete_details"]["reason"] = "max_output_tokens";
    response["usage"] = {
        {"input_tokens", record.spec.prompt.size()},
        {"input_tokens_details",
         {{"cached_tokens", record.cached_prompt_token_count}, {"cache_write_tokens", 0}}},
        {"output_tokens", record.answer.size()},
        {"output_tokens_details", {{"reasoning_tokens", reasoning_token_count_}}},
        {"total_tokens", record.spec.prompt.size() + record.answer.size()}};
    if (!record.station_names.empty()) response["computed_at"] = record.station_names;
    return response;
  }

  Json FormatEnvelope(const coordinator::RequestRecord& record) const {
    Json response = {{"id", record.id},
                     {"object", "response"},
                     {"created_at", record.created_unix_seconds},
                     {"model", model_.name},
                     {"status", "in_progress"},
                     {"error", nullptr},
                     {"incomplete_details", nullptr},
                     {"output", output_},
                     {"seed", record.spec.parameters.sampling.seed}};
    if (record.spec.is_background) response["service_tier"] = "flex";
    response.update(FormatRequestMembers(record));
    return response;
  }

  const Block& GetBlock() const { return blocks_.back(); }

  std::string FormatItemId() const {
    constexpr std::array kPrefixes = {"rs", "msg", "fc"};  // By BlockKind.
    return fmt::format("{}_{}_{}", kPrefixes[static_cast<size_t>(GetBlock().kind)], request_id_,
                       output_.size());
  }

  Json FormatItem(std::string_view status) const {
    Json item = {{"id", FormatItemId()}, {"status", status}};
    if (GetBlock().kind == BlockKind::kCall) {
      item.update({{"type", "function_call"},
                   {"call_id", GetBlock().call_id},
                   {"name", GetBlock().function_name},
                   {"arguments", GetBlock().text}});
    } else if (GetBlock().kind == BlockKind::kText) {
      item.update({{"type", "message"}, {"role", "assistant"}, {"content", Json::array()}});
    } else {
      item.update({{"type", "reasoning"}, {"summary", Json::array()}, {"content", Json::array()}});
    }
    return item;
  }

  Json FormatPart() const {
    if (GetBlock().kind == BlockKind::kReasoning)
      return {{"type", "reasoning_text"}, {"text", GetBlock().text}};
    return {{"type", "output_text"}, {"text", GetBlock().text}, {"annotations", Json::array()}};
  }

  void AddTextEvent(std::string_view suffix, const char* key, const std::string& text) {
    constexpr std::array kNames = {"reasoning_text", "output_text", "function_call_arguments"};
    Json event = {{key, text}};
    if (GetBlock().kind == BlockKind::kText) event["logprobs"] = Json::array();
    AddPartEvent(
        fmt::format("response.{}.{}", kNames[static_cast<size_t>(GetBlock().kind)], suffix),
        std::move(event));
  }

  void AddPartEvent(std::string_view type, Json event) {
    event.update({{"item_id", FormatItemId()}, {"output_index", output_.size()}});
    if (GetBlock().kind != BlockKind::kCall) event["content_index"] = 0;
    AddEvent(type, std::move(event));
  }

  const std::string request_id_;
  Json output_ = Json::array();  // The items that have ended.
  size_t event_count_ = 0;
};

}  // namespace

std::unique_ptr<DialectFormatter> CreateResponsesFormatter(
    const coordinator::ServedModel& model, const coordinator::RequestRecord& record) {
  return std::make_unique<ResponsesFormatter>(model, record);
}

}  // namespace codedlm::api
