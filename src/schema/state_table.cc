#include "schema/state_table.h"

#include <algorithm>
#include <set>

namespace codedlm::schema {
namespace {

constexpr size_t kStateOverheadBytes = 112;
constexpr size_t kStepsPerState = 40;
constexpr size_t kStepsPerItem = 16;

bool ReadsByte(const Edge& edge, uint8_t byte) {
  return edge.kind == Edge::Kind::kByte && byte >= edge.first_byte && byte <= edge.last_byte;
}

}  // namespace

StateTable::StateTable(const Network& network) : nodes_(network.GetNodes()) {
  std::bitset<257> starts_class;
  for (const Node& node : nodes_) {
    for (const Edge& edge : node.edges) {
      if (edge.kind == Edge::Kind::kByte) starts_class.set(edge.first_byte).set(edge.last_byte + 1);
    }
  }
  for (size_t byte = 1; byte < byte_classes_.size(); ++byte) {
    byte_classes_[byte] = byte_classes_[byte - 1] + (starts_class[byte] ? 1 : 0);
  }
  AddState({});
}

void StateTable::StartTask(size_t max_step_count) {
  budget_ = StepBudget(max_step_count);
  for (const StateId state : states_with_rows_) states_[state].row_offset = 0;
  states_with_rows_.clear();
  transitions_.assign(byte_classes_.back() + 1, kUnknownState);
}

StateId StateTable::AddState(std::vector<Item> items) {
  const auto [entry, is_new] = state_ids_.try_emplace(std::move(items), states_.size());
  if (is_new) {
    states_.push_back({&entry->first});
    byte_count_ += kStateOverheadBytes + entry->first.capacity() * sizeof(Item);
  }
  return entry->second;
}

StateId StateTable::InternItems(std::vector<Item> items, size_t depth) {
  // The charge for the depth bounds the stack.
  if (!budget_.ChargeSteps(kStepsPerState + kStepsPerItem * items.size() + 4 * depth))
    return kDeadState;
  std::sort(items.begin(), items.end());
  items.erase(std::unique(items.begin(), items.end()), items.end());
  size_t merged_count = 0;
  for (size_t first = 0, end = 0; first < items.size(); first = end) {
    Item merged_item = items[first];
    while (end < items.size() && items[end].node == merged_item.node &&
           items[end].count == merged_item.count && items[end].flags == merged_item.flags)
      ++end;
    if (end - first > 1) {
      std::vector<Item> callers;
      for (size_t index = first; index < end; ++index) {
        const std::span<const Item> more_callers = GetItems(items[index].callers);
        if (!budget_.ChargeSteps(kStepsPerItem * more_callers.size())) return kDeadState;
        callers.insert(callers.end(), more_callers.begin(), more_callers.end());
      }
      merged_item.callers = InternItems(std::move(callers), depth + 1);
    }
    items[merged_count++] = merged_item;
  }
  items.resize(merged_count);
  return AddState(std::move(items));
}

StateId StateTable::CloseItems(std::vector<Item> pending_items) {
  std::vector<Item> closed_items;
  std::set<Item> visited_items;
  std::map<NodeId, std::vector<Item>> callers_by_rule;
  while (!pending_items.empty() && !budget_.IsExceeded()) {
    const Item item = pending_items.back();
    pending_items.pop_back();
    if (visited_items.insert(item).second) {
      const size_t old_count = pending_items.size();
      if (item.node == kReturnNode) {
        const std::span<const Item> callers = GetItems(item.callers);
        pending_items.insert(pending_items.end(), callers.begin(), callers.end());
      }
      // A complete number has a kind even if no further digit is allowed.
      bool is_kept = item.node == kFinalNode || nodes_[item.node].value_kind != ValueKind::kNone;
      for (const Edge& edge : nodes_[item.node].edges) {
        Item next_item{edge.target, item.count, item.flags, item.callers};
        const bool has_flags = (item.flags & edge.flags) == edge.flags;
        if (edge.ReadsInput()) {
          is_kept = true;
        } else if (edge.kind == Edge::Kind::kCall) {
          callers_by_rule[edge.argument].push_back(next_item);
        } else if (has_flags == (edge.kind == Edge::Kind::kIfAllSet)) {
          if (edge.kind == Edge::Kind::kSetFlag) next_item.flags |= edge.flags;
          pending_items.push_back(next_item);
        }
      }
      if (is_kept) closed_items.push_back(item);
      budget_.ChargeSteps(nodes_[item.node].edges.size() +
                          kStepsPerItem * (pending_items.size() - old_count + 1));
    }
    if (!pending_items.empty()) continue;
    // Each rule starts once for all its callers.
    for (auto& [rule, callers] : callers_by_rule) {
      pending_items.push_back({.node = rule, .callers = InternItems(std::move(callers))});
    }
    callers_by_rule.clear();
  }
  RemoveLowerPriorities(closed_items);
  return InternItems(std::move(closed_items));
}

void StateTable::RemoveLowerPriorities(std::vector<Item>& items) const {
  std::map<NodeId, uint8_t> priorities;
  for (const Item& item : items) {
    const Node& node = nodes_[item.node];
    if (node.priority > 0)
      priorities[node.object_rule] = std::max(priorities[node.object_rule], node.priority);
  }
  if (priorities.empty()) return;
  std::erase_if(items, [&](const Item& item) {
    return nodes_[item.node].priority < priorities[nodes_[item.node].object_rule];
  });
}

StateId StateTable::ComputeNextState(StateId state, uint8_t byte) {
  std::vector<Item> next_items;
  for (const Item& item : GetItems(state)) {
    if (!budget_.ChargeSteps(nodes_[item.node].edges.size() + 1)) return kDeadState;
    for (const Edge& edge : nodes_[item.node].edges) {
      if (item.count >= edge.count_limit) continue;
      const uint32_t count = item.count + (edge.count_limit == kUnlimitedCount ? 0 : 1);
      const Item next_item{edge.target, count, item.flags, item.callers};
      if (ReadsByte(edge, byte)) next_items.push_back(next_item);
      if (edge.kind != Edge::Kind::kCharacter) continue;
      budget_.ChargeSteps(nodes_[edge.argument].edges.size() / 2);
      for (const Edge& first_edge : nodes_[edge.argument].edges) {
        if (!ReadsByte(first_edge, byte)) continue;
        next_items.push_back(
            first_edge.target == kReturnNode
                ? next_item
                : Item{.node = first_edge.target, .callers = InternItems({next_item})});
      }
    }
  }
  return next_items.empty() ? kDeadState : CloseItems(std::move(next_items));
}

StateId StateTable::AddTransition(StateId state, uint8_t byte) {
  const size_t row_size = byte_classes_.back() + 1;
  if (!budget_.ChargeSteps(states_[state].row_offset == 0 ? row_size : 2)) return kDeadState;
  const StateId next_state = ComputeNextState(state, byte);
  if (states_[state].row_offset == 0) {
    states_[state].row_offset = transitions_.size();
    states_with_rows_.push_back(state);
    transitions_.resize(transitions_.size() + row_size, kUnknownState);
  }
  return transitions_[states_[state].row_offset + byte_classes_[byte]] = next_state;
}

StateId StateTable::GetStateAfterToken(StateId state, TokenId token, std::string_view bytes) {
  std::vector<Item> next_items;
  for (const Item& item : GetItems(state)) {
    if (!budget_.ChargeSteps(nodes_[item.node].edges.size())) return kDeadState;
    for (const Edge& edge : nodes_[item.node].edges) {
      if (edge.kind == Edge::Kind::kToken && edge.argument == token) {
        next_items.push_back({edge.target, item.count, item.flags, item.callers});
      }
    }
  }
  if (bytes.empty()) state = kDeadState;
  for (const char byte : bytes) state = ComputeNextState(state, byte);
  if (next_items.empty()) return state;
  next_items.insert(next_items.end(), GetItems(state).begin(), GetItems(state).end());
  return CloseItems(std::move(next_items));
}

StateId StateTable::CompactStates(StateId state) {
  std::map<StateId, std::vector<Item>> needed_states = {{kDeadState, {}}, {state, {}}};
  for (auto entry = needed_states.end(); entry != needed_states.begin();) {
    --entry;
    entry->second = *states_[entry->first].items;
    for (const Item& item : entry->second) needed_states.try_emplace(item.callers);
  }
  state_ids_.clear();
  states_ = {};
  states_with_rows_.clear();
  transitions_.clear();
  transitions_.shrink_to_fit();
  byte_count_ = 0;
  // No two items of a state differ only in their callers, so new ids leave them in order.
  std::map<StateId, StateId> new_ids;
  for (auto& [old_id, items] : needed_states) {
    for (Item& item : items) item.callers = new_ids.at(item.callers);
    new_ids[old_id] = AddState(std::move(items));
  }
  return new_ids.at(state);
}

}  // namespace codedlm::schema
