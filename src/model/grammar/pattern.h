#pragma once

#include <array>
#include <cstdint>
#include <string_view>
#include <vector>

#include "model/grammar/network.h"

namespace codedlm::model::grammar {

// The symbols are the ASCII characters, and one that stands for every other character.
inline constexpr size_t kNonAsciiSymbol = 128;
inline constexpr size_t kSymbolCount = 129;

// A deterministic automaton over symbols. It starts in state 0.
struct PatternState {
  std::array<uint16_t, kSymbolCount> next_states{};
  bool is_accepting = false;
};
using PatternAutomaton = std::vector<PatternState>;

// Compiles an ECMA-262 regular expression, which may match anywhere in a text unless it is
// anchored. Charges the work to `network`.
Result<PatternAutomaton> CompilePattern(std::string_view pattern, Network& network);

// Returns a pattern for strings of a JSON Schema `format`, or an empty string for another name.
std::string GetFormatPattern(std::string_view format);

}  // namespace codedlm::model::grammar
