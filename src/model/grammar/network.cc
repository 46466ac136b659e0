#include "model/grammar/network.h"

#include <algorithm>

namespace codedlm::model::grammar {
namespace {

constexpr int kMaxIndentationSize = 20;

bool HasTokenForEdge(const Edge& edge, const std::bitset<256>& single_byte_tokens) {
  if (edge.kind != Edge::Kind::kByte) return true;
  for (size_t byte = edge.first_byte; byte <= edge.last_byte; ++byte) {
    if (single_byte_tokens[byte]) return true;
  }
  return false;
}

}  // namespace

NodeId Network::AddNode(uint32_t string_id, uint32_t free_text_limit) {
  nodes_.push_back({.string_id = string_id, .free_text_limit = free_text_limit});
  return nodes_.size() - 1;
}

void Network::AddEdge(NodeId source, const Edge& edge) {
  nodes_[source].edges.push_back(edge);
  ++edge_count_;
}

void Network::AddByteEdge(NodeId source, uint8_t first_byte, uint8_t last_byte, NodeId target,
                          uint32_t count_limit) {
  if (!nodes_[source].edges.empty()) {
    Edge& previous = nodes_[source].edges.back();
    if (previous.kind == Edge::Kind::kByte && previous.last_byte + 1 == first_byte &&
        previous.target == target && previous.count_limit == count_limit) {
      previous.last_byte = last_byte;
      return;
    }
  }
  AddEdge(source, {Edge::Kind::kByte, first_byte, last_byte, target, 0, count_limit});
}

NodeId Network::AppendText(NodeId source, std::string_view text) {
  for (const char byte : text) {
    const NodeId target = AddNode();
    AddByteEdge(source, byte, byte, target);
    source = target;
  }
  return source;
}

NodeId Network::AppendCall(NodeId source, NodeId rule) {
  const NodeId target = AddNode();
  AddEdge(source, {.kind = Edge::Kind::kCall, .target = target, .argument = rule});
  return target;
}

NodeId Network::AppendWhitespace(NodeId source) {
  if (whitespace_rule_ == 0) whitespace_rule_ = BuildWhitespaceRule();
  return AppendCall(source, whitespace_rule_);
}

NodeId Network::BuildWhitespaceRule() {
  const NodeId rule = AddNode();
  AddEmptyEdge(rule, kReturnNode);
  AddByteEdge(rule, ' ', ' ', kReturnNode);
  const NodeId first_newline = AppendText(rule, "\n");
  NodeId node = AppendText(first_newline, "\n");
  AddEmptyEdge(first_newline, node);
  for (int size = 0; size < kMaxIndentationSize; ++size) {
    AddEmptyEdge(node, kReturnNode);
    const NodeId next_node = AppendText(node, " ");
    AddByteEdge(node, '\t', '\t', next_node);
    node = next_node;
  }
  AddEmptyEdge(node, kReturnNode);
  return rule;
}

Status Network::ChargeSteps(size_t step_count) {
  step_count_ += step_count;
  if (edge_count_ <= kMaxEdgeCount && step_count_ <= kMaxStepCount) return {};
  return MakeError(StatusCode::kInvalidArgument,
                   "the schema is too complex: it needs more than {} transitions or {} steps of "
                   "compilation; reduce its alternatives, patterns, minLength or minItems",
                   kMaxEdgeCount, kMaxStepCount);
}

bool Network::RemoveDeadEnds(const std::bitset<256>& single_byte_tokens) {
  std::vector<bool> is_live(nodes_.size());
  const auto leads_to_live_node = [&](const Edge& edge) {
    return is_live[edge.target] && (edge.kind != Edge::Kind::kCall || is_live[edge.argument]);
  };
  // By node: the edges that lead to it or call it, with their sources.
  std::vector<std::vector<std::pair<NodeId, const Edge*>>> dependents(nodes_.size());
  for (NodeId source = 0; source < nodes_.size(); ++source) {
    for (const Edge& edge : nodes_[source].edges) {
      if (!HasTokenForEdge(edge, single_byte_tokens)) continue;
      dependents[edge.target].emplace_back(source, &edge);
      if (edge.kind == Edge::Kind::kCall) dependents[edge.argument].emplace_back(source, &edge);
    }
  }
  std::vector<NodeId> live_nodes = {kReturnNode, kFinalNode};
  is_live[kReturnNode] = is_live[kFinalNode] = true;
  for (size_t index = 0; index < live_nodes.size(); ++index) {
    for (const auto& [source, edge] : dependents[live_nodes[index]]) {
      if (is_live[source] || !leads_to_live_node(*edge)) continue;
      is_live[source] = true;
      live_nodes.push_back(source);
    }
  }
  for (Node& node : nodes_) {
    std::erase_if(node.edges, [&](const Edge& edge) { return !leads_to_live_node(edge); });
  }
  return is_live[kStartNode];
}

}  // namespace codedlm::model::grammar
