#pragma once

#include <memory>
#include <string>
#include <vector>

#include "api/choice_formatter.h"
#include "api/json_response.h"
#include "coordinator/models/model_catalog.h"

namespace codedlm::api {

// Turns the tokens of one request, in order, into the events and the answer of the Responses API or
// of the Messages API. Both split an answer into blocks. The sequence of events depends only on the
// tokens, so any replica can resume a stream after any event.
class DialectFormatter {
 public:
  // Returns nullptr for a request of the completions routes. `model` must outlive the result.
  static std::unique_ptr<DialectFormatter> Create(const coordinator::ServedModel& model,
                                                  const coordinator::RequestRecord& record);
  virtual ~DialectFormatter() = default;

  size_t GetTokenCount() const { return choices_.GetTokenCount(); }
  void AddNextToken(const coordinator::RequestRecord& record);
  // Adds the last events, after all tokens of the finished `record`.
  void AddOutcome(const coordinator::RequestRecord& record);
  // Returns the events since the last call. Each has its name in the member "type".
  std::vector<Json> TakeEvents() { return std::exchange(events_, {}); }

  // Returns the non-streaming response for a complete answer. Call it on a new formatter.
  std::string FormatWholeAnswer(const coordinator::RequestRecord& record);

 protected:
  enum class BlockKind { kReasoning, kText, kCall };
  struct Block {
    BlockKind kind = BlockKind::kText;
    std::string text;  // Of a call: its arguments.
    std::string call_id;
    std::string function_name;
  };

  DialectFormatter(const coordinator::ServedModel& model, const coordinator::RequestRecord& record)
      : model_(model), choices_(model.codec, record) {}

  // These concern the last of `blocks_`, whose text is empty at its start.
  virtual void AddBlockStart() = 0;
  virtual void AddBlockDelta(const std::string& text) = 0;
  virtual void AddBlockEnd(bool is_truncated) = 0;
  virtual void AddAnswerEnd(const coordinator::RequestRecord& record) = 0;
  // The result may have verbatim values (exact_json.h).
  virtual Json FormatAnswer(const coordinator::RequestRecord& record) const = 0;
  virtual void AddEvent(std::string_view type, Json event);

  const coordinator::ServedModel& model_;
  std::vector<Block> blocks_;
  size_t reasoning_token_count_ = 0;  // Up to the last token that has added reasoning.

 private:
  void StartBlock(Block block);
  void AppendText(BlockKind kind, const std::string& text);

  ChoiceFormatter choices_;
  std::vector<Json> events_;
};

// Each result has the events that start its stream.
std::unique_ptr<DialectFormatter> CreateResponsesFormatter(
    const coordinator::ServedModel& model, const coordinator::RequestRecord& record);
std::unique_ptr<DialectFormatter> CreateMessagesFormatter(const coordinator::ServedModel& model,
                                                          const coordinator::RequestRecord& record);

}  // namespace codedlm::api
