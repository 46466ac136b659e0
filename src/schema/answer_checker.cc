#include "schema/answer_checker.h"

#include <set>

#include "schema/schema_validator.h"

namespace codedlm::schema {
namespace {

constexpr size_t kMaxCheckStepCount = 20'000'000;

Status MakeCheckLimitError() {
  return MakeError(StatusCode::kResourceExhausted,
                   "the schema is too complex: checking the answer needs more than {} steps",
                   kMaxCheckStepCount);
}

// Parsers differ in which value of a repeated name they keep, so each must be valid.
Status ValidateText(const Grammar::JsonExpression& expression, std::string_view text,
                    StepBudget& budget) {
  for (size_t index = 0; budget.ChargeSteps(kStepsPerLookup * (text.size() + 10)); ++index) {
    RepeatedNames repeated_names{.selected_index = index};
    const std::optional<ExactJson> value = ParseExactJson(text, kMaxAnswerDepth, &repeated_names);
    if (!value) {
      return MakeError(StatusCode::kInvalidArgument,
                       "the answer is not one complete JSON value of at most {} levels",
                       kMaxAnswerDepth);
    }
    SchemaValidator validator(expression.document, budget);
    if (validator.IsValid(*expression.schema, *value)) {
      if (repeated_names.has_later_value) continue;
      return {};
    }
    if (budget.IsExceeded()) break;
    const auto& [invalid_value, keyword] = validator.GetViolation();
    return MakeError(
        StatusCode::kInvalidArgument,
        "the answer is not valid for its schema: the value {}at {} {}",
        IsNumber(*invalid_value) ? AbbreviateText(GetNumberText(*invalid_value)) + " " : "",
        FormatLocation(*value, *invalid_value),
        keyword.empty() ? "is not allowed" : fmt::format("breaks the keyword '{}'", keyword));
  }
  return MakeCheckLimitError();
}

// Searches the grammar's outermost rule for a path through the answer. In place of the rule of a
// JSON expression, the validator decides whether the path continues.
class AnswerChecker {
 public:
  AnswerChecker(const Grammar& grammar, const TokenVocabulary& vocabulary,
                std::span<const TokenId> answer)
      : grammar_(grammar) {
    for (const TokenId token : answer) {
      is_complete_ = vocabulary.IsEndToken(token);
      if (is_complete_ || token >= vocabulary.GetTokenCount()) break;
      const size_t offset = text_.size();
      const std::string_view bytes = vocabulary.GetTokenBytes(token);
      text_ += bytes.empty() ? "\xff" : bytes;  // No byte edge reads 0xff.
      token_ends_[{offset, token}] = text_.size();
    }
  }

  Status FindPath() {
    const std::vector<Node>& nodes = grammar_.network.GetNodes();
    std::vector<size_t> visited_offsets(nodes.size(), std::string::npos);
    for (pending_ = {{0, kStartNode}}; !pending_.empty() && !budget_.IsExceeded();) {
      const auto [offset, node] = pending_.extract(pending_.begin()).value();
      if (offset == text_.size() && (node == kFinalNode || !is_complete_)) return {};
      if (std::exchange(visited_offsets[node], offset) == offset) continue;
      for (const Edge& edge : nodes[node].edges) {
        if (budget_.ChargeSteps(1)) FollowEdge(edge, offset);
      }
    }
    if (!budget_.IsExceeded()) return MakeError(StatusCode::kInvalidArgument, "{}", problem_);
    return MakeCheckLimitError();
  }

 private:
  void AddPosition(size_t offset, NodeId node) {
    budget_.ChargeSteps(kStepsPerLookup);
    pending_.emplace(offset, node);
  }

  void FollowEdge(const Edge& edge, size_t offset) {
    if (edge.kind == Edge::Kind::kByte) {
      const uint8_t byte = text_[offset];
      if (offset < text_.size() && byte >= edge.first_byte && byte <= edge.last_byte)
        AddPosition(offset + 1, edge.target);
    } else if (edge.kind == Edge::Kind::kToken) {
      const auto entry = token_ends_.find({offset, edge.argument});
      if (entry != token_ends_.end()) AddPosition(entry->second, edge.target);
    } else if (edge.kind != Edge::Kind::kCall) {
      AddPosition(offset, edge.target);
    } else if (grammar_.json_expressions.contains(edge.target)) {
      FollowJson(edge.target, offset);
    } else {  // White space, which the mask has limited.
      while (text_[offset] == ' ' || text_[offset] == '\n' || text_[offset] == '\t')
        AddPosition(++offset, edge.target);
    }
  }

  void FollowJson(NodeId target, size_t offset) {
    std::string_view text = text_;
    text.remove_prefix(offset);
    const size_t size = FindValueSize(text);
    text = text.substr(0, size);
    if (size == std::string_view::npos && !is_complete_) {
      budget_.ChargeSteps(kStepsPerLookup * text.size());
      return AddPosition(text_.size(), target);
    }
    if (text.empty()) return;
    const Status status = ValidateText(grammar_.json_expressions.at(target), text, budget_);
    if (status.IsOk()) return AddPosition(offset + text.size(), target);
    problem_ = status.GetMessage();
  }

  const Grammar& grammar_;
  std::string text_;
  std::map<std::pair<size_t, TokenId>, size_t> token_ends_;  // By offset and token.
  bool is_complete_ = false;
  StepBudget budget_{kMaxCheckStepCount};
  std::set<std::pair<size_t, NodeId>> pending_;  // Offsets into `text_`, and nodes.
  std::string problem_ = "the answer does not match its grammar";  // The furthest one.
};

}  // namespace

Status CheckAnswer(const Grammar& grammar, const TokenVocabulary& vocabulary,
                   std::span<const TokenId> answer) {
  if (grammar.json_expressions.empty()) return {};
  return AnswerChecker(grammar, vocabulary, answer).FindPath();
}

Status CheckNamedValues(const Grammar& grammar, std::span<const NamedValue> values) {
  StepBudget budget(kMaxCheckStepCount);
  for (const NamedValue& value : values) {
    Status status;
    const auto [begin, end] = grammar.named_expressions.equal_range(value.name);
    for (auto entry = begin; entry != end; ++entry) {
      status = ValidateText(grammar.json_expressions.at(entry->second), value.text, budget);
      if (status.IsOk()) break;
    }
    CODEDLM_RETURN_IF_ERROR(status);
  }
  return {};
}

}  // namespace codedlm::schema
