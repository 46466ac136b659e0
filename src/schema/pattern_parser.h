#pragma once

#include <string_view>
#include <vector>

#include "base/status.h"
#include "schema/character_set.h"
#include "schema/step_budget.h"

namespace codedlm::schema {

struct PatternEdge {
  enum class Kind { kCharacter, kEmpty, kTextStart, kTextEnd };

  Kind kind = Kind::kEmpty;
  uint16_t target = 0;
  uint16_t set_index = 0;  // For kCharacter.
};

// A nondeterministic automaton, which starts at node 0. A text matches if it reaches all of
// `required_nodes` and none of `forbidden_nodes`.
struct PatternGraph {
  std::vector<std::vector<PatternEdge>> nodes;
  std::vector<CharacterSet> sets;
  std::vector<uint16_t> required_nodes;
  std::vector<uint16_t> forbidden_nodes;
};

Result<PatternGraph> ParsePattern(std::string_view pattern, StepBudget& budget);

}  // namespace codedlm::schema
