#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "schema/step_budget.h"

namespace codedlm::schema {

// A deterministic automaton over symbols, which are classes of characters. It starts in state 0.
struct PatternAutomaton {
  // The first character of a range that ends before the next one, and its symbol.
  using SymbolRange = std::pair<char32_t, uint32_t>;

  struct State {
    std::vector<uint16_t> next_states;  // By symbol.
    bool is_accepting = false;
  };

  // `text` is valid UTF-8.
  bool MatchText(std::string_view text) const;

  std::vector<SymbolRange> symbol_ranges;
  size_t symbol_count = 0;
  std::vector<State> states;
};

// Compiles an ECMA-262 regular expression, which may match anywhere in a text unless it is
// anchored. The result is unusable if `budget` is exceeded afterwards.
Result<PatternAutomaton> CompilePattern(std::string_view pattern, StepBudget& budget);

}  // namespace codedlm::schema
