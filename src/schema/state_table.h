#pragma once

#include <array>
#include <compare>
#include <map>
#include <span>
#include <vector>

#include "base/token_id.h"
#include "schema/network.h"

namespace codedlm::schema {

using StateId = uint32_t;

inline constexpr StateId kDeadState = 0;  // Has no items.

// One way in which the text so far can continue.
struct Item {
  NodeId node = 0;
  uint32_t count = 0;
  uint64_t flags = 0;
  StateId callers = kDeadState;  // The items that continue when the node's rule returns.
  // NOLINTNEXTLINE(modernize-use-nullptr): a false positive of clang-tidy 14.
  auto operator<=>(const Item&) const = default;
};

// Determinizes a network on demand. A state is a set of items. Items that differ only in their
// callers are merged, so an ambiguous grammar does not multiply the items with each nesting level.
//
// Work is divided into tasks. A task reuses no transition of an earlier one, so its steps depend
// only on the items of its arguments, and not on what the table did before.
class StateTable {
 public:
  // `network` must outlive the table.
  explicit StateTable(const Network& network);

  void StartTask(size_t max_step_count);
  // Once it is exceeded, the states that the task gets have no meaning.
  StepBudget& GetBudget() { return budget_; }

  StateId GetStartState() { return CloseItems({{kStartNode}}); }
  // Valid until CompactStates.
  std::span<const Item> GetItems(StateId state) const { return *states_[state].items; }
  const Node& GetNode(NodeId node) const { return nodes_[node]; }
  StateId InternItems(std::vector<Item> items, size_t depth = 0);

  StateId GetNextState(StateId state, uint8_t byte) {
    const StateId next_state = transitions_[states_[state].row_offset + byte_classes_[byte]];
    return next_state != kUnknownState ? next_state : AddTransition(state, byte);
  }
  // Follows both the bytes of `token` and the edges that name it.
  StateId GetStateAfterToken(StateId state, TokenId token, std::string_view bytes);

  // The approximate memory of the states.
  size_t GetByteCount() const { return byte_count_; }
  // Forgets everything that `state` does not need, and returns its new id.
  StateId CompactStates(StateId state);

 private:
  static constexpr StateId kUnknownState = ~StateId{0};

  struct State {
    const std::vector<Item>* items = nullptr;
    uint32_t row_offset = 0;  // Into transitions_. Row 0 stays unknown, and is for new states.
  };

  StateId AddState(std::vector<Item> items);
  StateId AddTransition(StateId state, uint8_t byte);
  StateId ComputeNextState(StateId state, uint8_t byte);
  // Follows the edges that read no input, and returns, to the items that read input or are final.
  StateId CloseItems(std::vector<Item> pending_items);
  void RemoveLowerPriorities(std::vector<Item>& items) const;

  const std::vector<Node>& nodes_;
  std::array<uint8_t, 256> byte_classes_{};  // No edge distinguishes the bytes of one class.
  StepBudget budget_{0};
  std::map<std::vector<Item>, StateId> state_ids_;
  std::vector<State> states_;  // Each follows its items' callers.
  std::vector<StateId> transitions_;
  std::vector<StateId> states_with_rows_;
  size_t byte_count_ = 0;
};

}  // namespace codedlm::schema
