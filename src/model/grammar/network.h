#pragma once

#include <bitset>
#include <cstdint>
#include <string_view>
#include <vector>

#include "base/status.h"

namespace codedlm::model::grammar {

using NodeId = uint32_t;

inline constexpr NodeId kReturnNode = 0;  // Ends a rule, and continues at its caller.
inline constexpr NodeId kFinalNode = 1;   // The text is complete.
inline constexpr NodeId kStartNode = 2;
inline constexpr uint32_t kUnlimitedCount = ~uint32_t{0};

struct Edge {
  enum class Kind : uint8_t { kByte, kToken, kEmpty, kCall };

  Kind kind = Kind::kEmpty;
  uint8_t first_byte = 0;
  uint8_t last_byte = 0;
  NodeId target = 0;
  uint32_t argument = 0;  // The token, or the first node of the called rule.
  // Each call of a rule has a counter, which starts at 0. A byte edge with a limit needs a counter
  // below the limit, and increments it.
  uint32_t count_limit = kUnlimitedCount;
};

struct Node {
  std::vector<Edge> edges;
  // Identifies the JSON string rule between whose quotes this node is; 0 for other nodes.
  uint32_t string_id = 0;
  // If not 0, any characters may follow this node, as long as the counter stays within this value.
  uint32_t free_text_limit = 0;
};

// A grammar as a recursive transition network over bytes. No rule reaches a call of itself before
// it has consumed a byte.
class Network {
 public:
  static constexpr size_t kMaxEdgeCount = 200'000;
  static constexpr size_t kMaxStepCount = 10'000'000;

  NodeId AddNode(uint32_t string_id = 0, uint32_t free_text_limit = 0);
  void AddEdge(NodeId source, const Edge& edge);
  void AddByteEdge(NodeId source, uint8_t first_byte, uint8_t last_byte, NodeId target,
                   uint32_t count_limit = kUnlimitedCount);
  void AddEmptyEdge(NodeId source, NodeId target) { AddEdge(source, {.target = target}); }

  // These add a path from `source`, and return the new node at its end.
  NodeId AppendText(NodeId source, std::string_view text);
  NodeId AppendCall(NodeId source, NodeId rule);
  NodeId AppendWhitespace(NodeId source);

  // Counts `step_count` steps of compilation. Fails once they or the edges exceed their limit.
  Status ChargeSteps(size_t step_count);

  // Removes the edges after which no text of `single_byte_tokens` completes the rule. Returns
  // whether the grammar accepts any such text.
  bool RemoveDeadEnds(const std::bitset<256>& single_byte_tokens);

  const std::vector<Node>& GetNodes() const { return nodes_; }

 private:
  NodeId BuildWhitespaceRule();

  std::vector<Node> nodes_ = std::vector<Node>(kStartNode + 1);
  NodeId whitespace_rule_ = 0;
  size_t edge_count_ = 0;
  size_t step_count_ = 0;
};

}  // namespace codedlm::model::grammar
