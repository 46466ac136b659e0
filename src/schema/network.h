#pragma once

#include <bitset>
#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "schema/step_budget.h"

namespace codedlm::schema {

using NodeId = uint32_t;

inline constexpr NodeId kReturnNode = 0;  // Ends a rule, and continues at its caller.
inline constexpr NodeId kFinalNode = 1;   // The text is complete.
// Follows a "}" that ends an object before it has its required properties, and reads any bytes.
inline constexpr NodeId kEarlyEndNode = 2;
inline constexpr NodeId kStartNode = 3;
inline constexpr uint32_t kUnlimitedCount = ~uint32_t{0};

// Each call of a rule has a counter and 64 flags, which start at 0.
struct Edge {
  enum class Kind : uint8_t {
    kByte,
    kCharacter,  // Calls a rule whose first node has only byte edges, when a byte arrives.
    kToken,
    // The remaining kinds read no input.
    kCall,
    kIfAllSet,  // Needs all of `flags`. Without flags, it is an empty edge.
    kIfClear,   // Needs one of `flags` to be clear.
    kSetFlag,   // As kIfClear, and sets `flags`.
  };

  bool ReadsInput() const { return kind < Kind::kCall; }

  Kind kind = Kind::kIfAllSet;
  uint8_t first_byte = 0;
  uint8_t last_byte = 0;
  // An edge with a limit needs a counter below the limit, and increments it.
  uint32_t count_limit = kUnlimitedCount;
  NodeId target = 0;
  // The token of kToken. Otherwise the called rule, or any node: RemoveDeadEnds removes the edge
  // if that node is a dead end.
  uint32_t argument = kReturnNode;
  uint64_t flags = 0;
};

// The JSON value that a node is inside of: after a number's first digit, or between the quotes of a
// string. A fixed string is the only value of its schema, and a listed one is among several.
enum class ValueKind : uint8_t { kNone, kNumber, kFixedString, kListedString, kString };

struct Node {
  std::vector<Edge> edges;
  // If not 0, any characters may follow this node, as long as the counter stays within this value.
  uint32_t free_text_limit = 0;
  // Not 0 between the quotes of a string with a pattern. While the counter is below
  // `short_text_count_limit`, this node with counter 0 accepts the same short plain tokens.
  NodeId short_text_node = 0;
  uint32_t short_text_count_limit = 0;
  // Not 0 after a property name, where it identifies the object's rule. Of the nodes of one rule
  // that a name reaches, only those with the highest priority continue.
  NodeId object_rule = 0;
  uint8_t priority = 0;
  ValueKind value_kind = ValueKind::kNone;
  bool is_after_name = false;    // A string rule that returns here reads a name, and not a value.
  bool is_fixed_number = false;  // Inside a number that is the only value of its schema.
  // Inside a boolean or a null of an enum, or of one of several alternatives.
  bool is_listed_literal = false;
  bool is_function_name = false;    // Inside the name of a call that is not required.
  bool is_call_id = false;          // Inside the name of the optional member "id" of a call.
  bool precedes_tool_call = false;  // Every path from here to the end has the head of a tool call.
  bool may_precede_tool_call = false;  // Some path from here, in the same rule, has one.
  bool follows_tool_call =
      false;  // After the arguments of a call, and before a further call starts.
};

// A grammar as a recursive transition network over bytes. No rule reaches a call of itself before
// it has consumed a byte.
class Network {
 public:
  static constexpr size_t kMaxStepCount = 20'000'000;

  Network();

  NodeId AddNode(Node node = {});
  void AddEdge(NodeId source, const Edge& edge);
  void AddByteEdge(NodeId source, uint8_t first_byte, uint8_t last_byte, NodeId target,
                   uint32_t count_limit = kUnlimitedCount);
  void AddEmptyEdge(NodeId source, NodeId target) { AddEdge(source, {.target = target}); }

  // These add a path from `source`, and return the new node at its end.
  NodeId AppendEdge(NodeId source, Edge edge);
  NodeId AppendText(NodeId source, std::string_view text);
  NodeId AppendCall(NodeId source, NodeId rule) {
    return AppendEdge(source, {.kind = Edge::Kind::kCall, .argument = rule});
  }
  NodeId AppendRequiredWhitespace(NodeId source) { return AppendCall(source, whitespace_rule_); }
  NodeId AppendWhitespace(NodeId source);

  // Ends a rule with `text`.
  void AddLastText(NodeId source, std::string_view text) {
    AddEmptyEdge(AppendText(source, text), kReturnNode);
  }

  void SetValueKind(NodeId node, ValueKind kind) { nodes_[node].value_kind = kind; }
  void MarkFunctionName(NodeId node) { nodes_[node].is_function_name = true; }
  void MarkCallId(NodeId node) { nodes_[node].is_call_id = true; }
  void MarkFixedNumber(NodeId node) { nodes_[node].is_fixed_number = true; }
  void MarkListedLiteral(NodeId node) { nodes_[node].is_listed_literal = true; }
  // Records the `json_text` of a kListedString, whose opening quote leads to `after_quote`.
  void AddListedString(NodeId after_quote, std::string json_text) {
    listed_strings_[after_quote].push_back(std::move(json_text));
  }
  const std::map<NodeId, std::vector<std::string>>& GetListedStrings() const {
    return listed_strings_;
  }

  // The budget of compilation, to which each node and edge is charged too.
  StepBudget& GetBudget() { return budget_; }
  Status ChargeSteps(size_t step_count);

  // Removes the edges after which no text of `single_byte_tokens` completes the rule. Returns
  // whether the grammar accepts any such text.
  bool RemoveDeadEnds(const std::bitset<256>& single_byte_tokens);

  // Sets `precedes_tool_call`, `may_precede_tool_call` and `follows_tool_call`. Each of
  // `head_nodes` follows the name of a tool call's function.
  void MarkNodesBeforeToolCalls(const std::set<NodeId>& head_nodes);

  const std::vector<Node>& GetNodes() const { return nodes_; }

 private:
  StepBudget budget_{kMaxStepCount};
  std::vector<Node> nodes_ = std::vector<Node>(kStartNode + 1);
  NodeId whitespace_rule_;
  std::map<NodeId, std::vector<std::string>> listed_strings_;
};

}  // namespace codedlm::schema
