#include "request/tool_results.h"

#include <algorithm>
#include <list>
#include <utility>

#include "base/parameter_error.h"

namespace codedlm::request {
namespace {

struct PendingCall {
  const text::ToolCall* call = nullptr;
  size_t message_index = 0;
  size_t call_index = 0;
};

// A result with the position of its call. A result without a call has the index SIZE_MAX.
struct MatchedResult {
  text::ChatMessage* result = nullptr;
  size_t message_index = SIZE_MAX;
  size_t call_index = 0;
};

std::vector<text::ChatMessage> SplitParallelCalls(std::vector<text::ChatMessage> messages) {
  std::vector<text::ChatMessage> split_messages;
  for (text::ChatMessage& message : messages) {
    std::vector<text::ToolCall> calls = std::exchange(message.tool_calls, {});
    split_messages.push_back(std::move(message));
    for (text::ToolCall& call : calls) {
      if (&call != calls.data()) split_messages.push_back({"assistant"});
      split_messages.back().tool_calls.push_back(std::move(call));
    }
  }
  return split_messages;
}

bool IsResultOfCall(const text::ChatMessage& result, const text::ToolCall& call) {
  if (!result.tool_call_id.empty() && !call.id.empty()) return result.tool_call_id == call.id;
  return result.name.empty() || result.name == call.name;
}

Status MakeUnmatchedResultError(const text::ChatMessage& result) {
  const bool has_id = !result.tool_call_id.empty();
  return MakeParameterError(
      "messages",
      fmt::format("has a tool result whose {} {} matches no unanswered call of the assistant's "
                  "latest tool_calls",
                  has_id ? "tool_call_id" : "name",
                  AbbreviateJson(has_id ? result.tool_call_id : result.name)));
}

Status MakeMissingResultError(const text::ToolCall& call) {
  return MakeParameterError(
      "messages",
      fmt::format("lacks the result of the call of {} with the id {} before that of a later call "
                  "of the same message; send the results of a message's calls together",
                  AbbreviateJson(call.name), AbbreviateJson(call.id)));
}

// Returns for each message the results that must follow it, and gives each the id of its call.
Result<std::vector<std::vector<MatchedResult>>> MatchToolResults(
    std::vector<text::ChatMessage>& messages) {
  std::vector<std::vector<MatchedResult>> results(messages.size());
  std::list<PendingCall> pending_calls;  // Of the latest consecutive messages with calls.
  size_t last_turn_index = 0;
  size_t last_caller_index = 0;
  for (size_t index = 0; index < messages.size(); ++index) {
    text::ChatMessage& message = messages[index];
    if (message.role != "tool") {
      last_turn_index = index;
      if (message.tool_calls.empty()) continue;
      if (std::exchange(last_caller_index, index) + 1 != index) pending_calls.clear();
      for (size_t call_index = 0; call_index < message.tool_calls.size(); ++call_index)
        pending_calls.push_back({&message.tool_calls[call_index], index, call_index});
      continue;
    }
    const auto match = std::ranges::find_if(pending_calls, [&](const PendingCall& pending) {
      return IsResultOfCall(message, *pending.call);
    });
    if (match == pending_calls.end()) {
      if (!message.tool_call_id.empty() || !pending_calls.empty())
        return MakeUnmatchedResultError(message);
      results[last_turn_index].push_back({&message});
      continue;
    }
    message.tool_call_id = match->call->id;
    // A late result for the last message with calls stays after the turns that precede it.
    const bool is_moved = match->message_index != last_caller_index;
    results[is_moved ? match->message_index : last_turn_index].push_back(
        {&message, match->message_index, match->call_index});
    pending_calls.erase(match);
  }
  return results;
}

}  // namespace

Result<std::vector<text::ChatMessage>> OrderToolResults(std::vector<text::ChatMessage> messages,
                                                        bool splits_calls) {
  if (splits_calls) messages = SplitParallelCalls(std::move(messages));
  CODEDLM_ASSIGN_OR_RETURN(auto results, MatchToolResults(messages));
  std::vector<text::ChatMessage*> order;
  std::vector<size_t> result_counts(messages.size());
  for (size_t index = 0; index < messages.size(); ++index) {
    if (messages[index].role != "tool") order.push_back(&messages[index]);
    std::ranges::stable_sort(results[index], {}, [](const MatchedResult& match) {
      return std::pair(match.message_index, match.call_index);
    });
    for (const MatchedResult& match : results[index]) {
      order.push_back(match.result);
      if (match.message_index == SIZE_MAX) continue;
      const size_t expected_index = result_counts[match.message_index]++;
      if (match.call_index != expected_index)
        return MakeMissingResultError(messages[match.message_index].tool_calls[expected_index]);
    }
  }
  std::vector<text::ChatMessage> ordered;
  ordered.reserve(order.size());
  for (text::ChatMessage* message : order) ordered.push_back(std::move(*message));
  return ordered;
}

}  // namespace codedlm::request
