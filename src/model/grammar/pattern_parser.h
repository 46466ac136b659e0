#pragma once

#include <bitset>
#include <string_view>
#include <vector>

#include "model/grammar/pattern.h"

namespace codedlm::model::grammar {

using SymbolSet = std::bitset<kSymbolCount>;

struct PatternEdge {
  enum class Kind { kSymbol, kEmpty, kTextStart, kTextEnd };

  Kind kind = Kind::kEmpty;
  uint16_t target = 0;
  SymbolSet symbols;
};

// A nondeterministic automaton, which starts at node 0. A text matches if it reaches all of
// `required_nodes` and none of `forbidden_nodes`.
struct PatternGraph {
  std::vector<std::vector<PatternEdge>> nodes;
  std::vector<uint16_t> required_nodes;
  std::vector<uint16_t> forbidden_nodes;
};

Result<PatternGraph> ParsePattern(std::string_view pattern);

}  // namespace codedlm::model::grammar
