#include "api/dialect_formatter.h"

#include "api/answer_format.h"
#include "request/api_dialect.h"
#include "schema/exact_json.h"

namespace codedlm::api {

std::unique_ptr<DialectFormatter> DialectFormatter::Create(
    const coordinator::ServedModel& model, const coordinator::RequestRecord& record) {
  const request::ApiDialect dialect = request::DecodeDialect(record.spec.api_options);
  if (dialect == request::ApiDialect::kCompletions) return nullptr;
  return dialect == request::ApiDialect::kResponses ? CreateResponsesFormatter(model, record)
                                                    : CreateMessagesFormatter(model, record);
}

void DialectFormatter::AddNextToken(const coordinator::RequestRecord& record) {
  const answer::AnswerDelta delta = choices_.SkipTokens(record, GetTokenCount() + 1);
  if (!delta.reasoning.empty()) reasoning_token_count_ = GetTokenCount();
  AppendText(BlockKind::kReasoning, delta.reasoning);
  AppendText(BlockKind::kText, delta.content);
  const Json members = choices_.FormatChatMembers(record, delta, /*is_streamed=*/false);
  for (const Json& call : GetMember(members, "tool_calls")) {
    StartBlock({BlockKind::kCall, "", call["id"], call["function"]["name"]});
    AppendText(BlockKind::kCall, call["function"]["arguments"]);
  }
}

void DialectFormatter::AddOutcome(const coordinator::RequestRecord& record) {
  if (const std::optional<ApiError> error = FindOutcomeError(record))
    return AddEvent("error", FormatErrorEvent(*error));
  // Agent frameworks repeat a request whose answer has neither a text nor a call.
  if (blocks_.empty()) StartBlock({BlockKind::kText});
  AddBlockEnd(record.state == coordinator::RequestState::kLengthReached);
  AddAnswerEnd(record);
}

std::string DialectFormatter::FormatWholeAnswer(const coordinator::RequestRecord& record) {
  while (GetTokenCount() < record.answer.size()) {
    AddNextToken(record);
    events_.clear();
  }
  AddOutcome(record);
  return schema::FormatExactJson(FormatAnswer(record));
}

void DialectFormatter::AddEvent(std::string_view type, Json event) {
  event["type"] = type;
  events_.push_back(std::move(event));
}

void DialectFormatter::StartBlock(Block block) {
  if (!blocks_.empty()) AddBlockEnd(/*is_truncated=*/false);
  blocks_.push_back(std::move(block));
  AddBlockStart();
}

void DialectFormatter::AppendText(BlockKind kind, const std::string& text) {
  if (text.empty()) return;
  if (blocks_.empty() || blocks_.back().kind != kind) StartBlock({kind});
  blocks_.back().text += text;
  AddBlockDelta(text);
}

}  // namespace codedlm::api
