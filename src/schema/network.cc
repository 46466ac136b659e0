#include "schema/network.h"

#include <algorithm>
#include <utility>

namespace codedlm::schema {
namespace {

constexpr uint32_t kMaxIndentationSize = 80;
constexpr size_t kStepsPerNode = 30;
constexpr size_t kStepsPerEdge = 30;

bool HasTokenForEdge(const Edge& edge, const std::bitset<256>& single_byte_tokens) {
  if (edge.kind != Edge::Kind::kByte) return true;
  for (size_t byte = edge.first_byte; byte <= edge.last_byte; ++byte) {
    if (single_byte_tokens[byte]) return true;
  }
  return false;
}

}  // namespace

Network::Network() : whitespace_rule_(AddNode()) {
  AddByteEdge(kEarlyEndNode, 0, UINT8_MAX, kEarlyEndNode);
  AddByteEdge(whitespace_rule_, ' ', ' ', kReturnNode);
  const NodeId first_newline = AppendText(whitespace_rule_, "\n");
  const NodeId indentation = AppendText(first_newline, "\n");
  AddEmptyEdge(first_newline, indentation);
  for (const char byte : {' ', '\t'})
    AddByteEdge(indentation, byte, byte, indentation, kMaxIndentationSize);
  AddEmptyEdge(indentation, kReturnNode);
}

NodeId Network::AddNode(Node node) {
  budget_.ChargeSteps(kStepsPerNode);
  nodes_.push_back(std::move(node));
  return nodes_.size() - 1;
}

void Network::AddEdge(NodeId source, const Edge& edge) {
  budget_.ChargeSteps(kStepsPerEdge);
  nodes_[source].edges.push_back(edge);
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
  AddEdge(source, {Edge::Kind::kByte, first_byte, last_byte, count_limit, target});
}

NodeId Network::AppendEdge(NodeId source, Edge edge) {
  edge.target = AddNode();
  AddEdge(source, edge);
  return edge.target;
}

NodeId Network::AppendText(NodeId source, std::string_view text) {
  for (const char byte : text) {
    const NodeId target = AddNode();
    AddByteEdge(source, byte, byte, target);
    source = target;
  }
  return source;
}

NodeId Network::AppendWhitespace(NodeId source) {
  const NodeId target = AppendRequiredWhitespace(source);
  AddEmptyEdge(source, target);
  return target;
}

Status Network::ChargeSteps(size_t step_count) {
  if (budget_.ChargeSteps(step_count)) return {};
  return MakeError(StatusCode::kInvalidArgument,
                   "the schema is too complex: it needs more than {} steps of compilation; reduce "
                   "its alternatives, patterns, minLength or minItems",
                   kMaxStepCount);
}

bool Network::RemoveDeadEnds(const std::bitset<256>& single_byte_tokens) {
  std::vector<bool> is_live(nodes_.size());
  const auto leads_to_live_node = [&](const Edge& edge) {
    return is_live[edge.target] && (edge.kind == Edge::Kind::kToken || is_live[edge.argument]);
  };
  // By node: the edges that lead to it or have it as their argument, with their sources.
  std::vector<std::vector<std::pair<NodeId, const Edge*>>> dependents(nodes_.size());
  for (NodeId source = 0; source < nodes_.size(); ++source) {
    for (const Edge& edge : nodes_[source].edges) {
      if (!HasTokenForEdge(edge, single_byte_tokens)) continue;
      dependents[edge.target].emplace_back(source, &edge);
      if (edge.kind != Edge::Kind::kToken) dependents[edge.argument].emplace_back(source, &edge);
    }
  }
  std::vector<NodeId> live_nodes = {kReturnNode, kFinalNode, kEarlyEndNode};
  for (const NodeId node : live_nodes) is_live[node] = true;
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

void Network::MarkNodesBeforeToolCalls(const std::set<NodeId>& head_nodes) {
  if (head_nodes.empty()) return;
  std::vector<std::vector<NodeId>> sources(nodes_.size());
  for (NodeId source = kStartNode; source < nodes_.size(); ++source) {
    nodes_[source].precedes_tool_call = true;
    for (const Edge& edge : nodes_[source].edges) sources[edge.target].push_back(source);
  }
  std::vector<NodeId> unmarked_nodes = {kReturnNode, kFinalNode, kEarlyEndNode};
  for (size_t index = 0; index < unmarked_nodes.size(); ++index) {
    if (head_nodes.contains(unmarked_nodes[index])) continue;
    for (const NodeId source : sources[unmarked_nodes[index]]) {
      if (std::exchange(nodes_[source].precedes_tool_call, false)) unmarked_nodes.push_back(source);
    }
  }
  std::vector<NodeId> marked_nodes(head_nodes.begin(), head_nodes.end());
  for (size_t index = 0; index < marked_nodes.size(); ++index) {
    for (const NodeId source : sources[marked_nodes[index]]) {
      if (!std::exchange(nodes_[source].may_precede_tool_call, true))
        marked_nodes.push_back(source);
    }
  }
  marked_nodes.assign(head_nodes.begin(), head_nodes.end());
  for (size_t index = 0; index < marked_nodes.size(); ++index) {
    for (const Edge& edge : nodes_[marked_nodes[index]].edges) {
      Node& target = nodes_[edge.target];
      if (edge.target > kStartNode && !target.precedes_tool_call &&
          !std::exchange(target.follows_tool_call, true))
        marked_nodes.push_back(edge.target);
    }
  }
}

}  // namespace codedlm::schema
