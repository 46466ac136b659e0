#include <algorithm>

#include "api/dialect_formatter.h"
#include "schema/exact_json.h"

namespace codedlm::api {
namespace {

// Returns the stop string that has ended the answer, or null. Its match ends in the last token.
Json FindStopString(const text::TextCodec& codec, const coordinator::RequestRecord& record) {
  const answer::StopOptions options = record.spec.parameters.GetStopOptions();
  if (record.state != coordinator::RequestState::kStopped || options.stop_strings.empty())
    return nullptr;
  std::string text;
  size_t last_token_offset = 0;
  for (const TokenId token : record.answer) {
    last_token_offset = text.size();
    text +=
        options.spells_special_tokens ? codec.GetTokenSpelling(token) : codec.GetTokenBytes(token);
  }
  Json first_stop;
  size_t first_offset = std::string::npos;
  for (const std::string& stop : options.stop_strings) {
    const size_t offset =
        text.find(stop, std::max(last_token_offset + 1, stop.size()) - stop.size());
    if (offset >= first_offset) continue;
    first_stop = stop;
    first_offset = offset;
  }
  return first_stop;
}

// Anthropic's input_tokens excludes the cached ones.
Json FormatUsage(const coordinator::RequestRecord& record, size_t cached_count,
                 size_t output_count) {
  const size_t prompt_size = record.spec.prompt.size();
  return {{"input_tokens", prompt_size - std::min(cached_count, prompt_size)},
          {"cache_creation_input_tokens", 0},
          {"cache_read_input_tokens", cached_count},
          {"output_tokens", output_count}};
}

class MessagesFormatter final : public DialectFormatter {
 public:
  MessagesFormatter(const coordinator::ServedModel& model, const coordinator::RequestRecord& record)
      : DialectFormatter(model, record) {
    DialectFormatter::AddEvent("message_start", {{"message", FormatEnvelope(record)}});
  }

 private:
  void AddBlockStart() override {
    AddBlockEvent("content_block_start", {{"content_block", FormatBlock(blocks_.back())}});
  }

  void AddBlockDelta(const std::string& text) override {
    Json delta = {{"type", "text_delta"}, {"text", text}};
    if (blocks_.back().kind == BlockKind::kReasoning)
      delta = {{"type", "thinking_delta"}, {"thinking", text}};
    if (blocks_.back().kind == BlockKind::kCall)
      delta = {{"type", "input_json_delta"}, {"partial_json", text}};
    AddBlockEvent("content_block_delta", {{"delta", delta}});
  }

  void AddBlockEnd(bool /*is_truncated*/) override { AddBlockEvent("content_block_stop", {}); }

  void AddAnswerEnd(const coordinator::RequestRecord& record) override {
    AddEvent("message_delta", {{"delta", FormatStop(record)}, {"usage", FormatFinalUsage(record)}});
    AddEvent("message_stop", {});
  }

  Json FormatAnswer(const coordinator::RequestRecord& record) const override {
    Json message = FormatEnvelope(record);
    for (const Block& block : blocks_) message["content"].push_back(FormatBlock(block));
    message.update(FormatStop(record));
    message["usage"] = FormatFinalUsage(record);
    return message;
  }

  void AddBlockEvent(std::string_view type, Json event) {
    event["index"] = blocks_.size() - 1;
    AddEvent(type, std::move(event));
  }

  static Json FormatBlock(const Block& block) {
    if (block.kind == BlockKind::kText) return {{"type", "text"}, {"text", block.text}};
    // A client takes a block with an empty signature for foreign text, and returns it as a turn.
    if (block.kind == BlockKind::kReasoning)
      return {{"type", "thinking"}, {"thinking", block.text}, {"signature", "unsigned"}};
    return {{"type", "tool_use"},
            {"id", block.call_id},
            {"name", block.function_name},
            {"input", block.text.empty() ? Json::object() : schema::MakeVerbatimValue(block.text)}};
  }

  static Json FormatFinalUsage(const coordinator::RequestRecord& record) {
    return FormatUsage(record, record.cached_prompt_token_count, record.answer.size());
  }

  Json FormatEnvelope(const coordinator::RequestRecord& record) const {
    Json message = {{"id", record.id},
                    {"type", "message"},
                    {"role", "assistant"},
                    {"model", model_.name},
                    {"content", Json::array()},
                    {"stop_reason", nullptr},
                    {"stop_sequence", nullptr},
                    {"usage", FormatUsage(record, 0, 0)},
                    {"seed", record.spec.parameters.sampling.seed}};
    // Anthropic's `usage.service_tier` has no such value.
    if (record.spec.is_background) message["service_tier"] = "flex";
    return message;
  }

  Json FormatStop(const coordinator::RequestRecord& record) const {
    Json stop = {{"stop_reason", "end_turn"}, {"stop_sequence", nullptr}};
    if (record.state == coordinator::RequestState::kLengthReached) {
      stop["stop_reason"] = "max_tokens";
    } else if (blocks_.back().kind == BlockKind::kCall) {
      stop["stop_reason"] = "tool_use";
    } else if (const Json text = FindStopString(model_.codec, record); !text.is_null()) {
      stop = {{"stop_reason", "stop_sequence"}, {"stop_sequence", text}};
    }
    if (!record.station_names.empty()) stop["computed_at"] = record.station_names;
    return stop;
  }
};

}  // namespace

std::unique_ptr<DialectFormatter> CreateMessagesFormatter(
    const coordinator::ServedModel& model, const coordinator::RequestRecord& record) {
  return std::make_unique<MessagesFormatter>(model, record);
}

}  // namespace codedlm::api
