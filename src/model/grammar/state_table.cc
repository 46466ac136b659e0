#include "model/grammar/state_table.h"

#include <algorithm>
#include <set>

namespace codedlm::model::grammar {
namespace {

constexpr size_t kStateOverheadBytes = 112;

}  // namespace

StateTable::StateTable(Network network) : network_(std::move(network)) {
  std::bitset<257> starts_class;
  for (const Node& node : network_.GetNodes()) {
    for (const Edge& edge : node.edges) {
      if (edge.kind == Edge::Kind::kByte) starts_class.set(edge.first_byte).set(edge.last_byte + 1);
    }
  }
  for (size_t byte = 1; byte < byte_classes_.size(); ++byte) {
    byte_classes_[byte] = byte_classes_[byte - 1] + (starts_class[byte] ? 1 : 0);
  }
  ClearStates();
}

void StateTable::ClearStates() {
  state_ids_.clear();
  states_.clear();
  transitions_.assign(byte_classes_.back() + 1, kUnknownState);
  item_byte_count_ = 0;
  InternItems({});
}

StateId StateTable::InternItems(std::vector<Item> items) {
  std::sort(items.begin(), items.end());
  items.erase(std::unique(items.begin(), items.end()), items.end());
  size_t merged_count = 0;
  for (size_t first = 0, end = 0; first < items.size(); first = end) {
    Item merged_item = items[first];
    while (end < items.size() && items[end].node == merged_item.node &&
           items[end].count == merged_item.count)
      ++end;
    if (end - first > 1) {
      std::vector<Item> callers;
      for (size_t index = first; index < end; ++index) {
        const std::span<const Item> more_callers = GetItems(items[index].callers);
        callers.insert(callers.end(), more_callers.begin(), more_callers.end());
      }
      merged_item.callers = InternItems(std::move(callers));
    }
    items[merged_count++] = merged_item;
  }
  items.resize(merged_count);
  const auto [entry, is_new] = state_ids_.try_emplace(std::move(items), states_.size());
  if (is_new) {
    states_.push_back({&entry->first});
    item_byte_count_ += kStateOverheadBytes + entry->first.capacity() * sizeof(Item);
  }
  return entry->second;
}

StateId StateTable::CloseItems(std::vector<Item> pending_items) {
  std::vector<Item> closed_items;
  std::set<Item> visited_items;
  std::map<NodeId, std::vector<Item>> callers_by_rule;
  while (!pending_items.empty()) {
    const Item item = pending_items.back();
    pending_items.pop_back();
    if (visited_items.insert(item).second) {
      if (item.node == kReturnNode) {
        const std::span<const Item> callers = GetItems(item.callers);
        pending_items.insert(pending_items.end(), callers.begin(), callers.end());
      }
      bool is_kept = item.node == kFinalNode;
      for (const Edge& edge : GetNode(item.node).edges) {
        const Item next_item{edge.target, item.count, item.callers};
        if (edge.kind == Edge::Kind::kEmpty) pending_items.push_back(next_item);
        if (edge.kind == Edge::Kind::kCall) callers_by_rule[edge.argument].push_back(next_item);
        is_kept |= edge.kind == Edge::Kind::kByte || edge.kind == Edge::Kind::kToken;
      }
      if (is_kept) closed_items.push_back(item);
    }
    if (!pending_items.empty()) continue;
    // Each rule starts once for all its callers.
    for (auto& [rule, callers] : callers_by_rule) {
      pending_items.push_back({rule, 0, InternItems(std::move(callers))});
    }
    callers_by_rule.clear();
  }
  return InternItems(std::move(closed_items));
}

StateId StateTable::AddTransition(StateId state, uint8_t byte) {
  std::vector<Item> next_items;
  for (const Item& item : GetItems(state)) {
    for (const Edge& edge : GetNode(item.node).edges) {
      if (edge.kind == Edge::Kind::kByte && byte >= edge.first_byte && byte <= edge.last_byte &&
          item.count < edge.count_limit) {
        const uint32_t increment = edge.count_limit == kUnlimitedCount ? 0 : 1;
        next_items.push_back({edge.target, item.count + increment, item.callers});
      }
    }
  }
  const StateId next_state = next_items.empty() ? kDeadState : CloseItems(std::move(next_items));
  if (states_[state].row_offset == 0) {
    states_[state].row_offset = transitions_.size();
    transitions_.resize(transitions_.size() + byte_classes_.back() + 1, kUnknownState);
  }
  return transitions_[states_[state].row_offset + byte_classes_[byte]] = next_state;
}

StateId StateTable::GetStateAfterToken(StateId state, TokenId token, std::string_view bytes) {
  std::vector<Item> next_items;
  for (const Item& item : GetItems(state)) {
    for (const Edge& edge : GetNode(item.node).edges) {
      if (edge.kind == Edge::Kind::kToken && edge.argument == token) {
        next_items.push_back({edge.target, item.count, item.callers});
      }
    }
  }
  if (bytes.empty()) state = kDeadState;
  for (const char byte : bytes) state = GetNextState(state, byte);
  if (next_items.empty()) return state;
  next_items.insert(next_items.end(), GetItems(state).begin(), GetItems(state).end());
  return CloseItems(std::move(next_items));
}

StateId StateTable::CompactStates(StateId state) {
  std::map<StateId, std::vector<Item>> needed_states = {{state, {}}};
  for (auto entry = needed_states.end(); entry != needed_states.begin();) {
    --entry;
    entry->second = *states_[entry->first].items;
    for (const Item& item : entry->second) needed_states.try_emplace(item.callers);
  }
  ClearStates();
  std::map<StateId, StateId> new_ids;
  for (auto& [old_id, items] : needed_states) {
    for (Item& item : items) item.callers = new_ids.at(item.callers);
    new_ids[old_id] = InternItems(std::move(items));
  }
  return new_ids.at(state);
}

}  // namespace codedlm::model::grammar
