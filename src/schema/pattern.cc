#include "schema/pattern.h"

#include <algorithm>
#include <map>
#include <set>

#include "schema/pattern_parser.h"

namespace codedlm::schema {
namespace {

constexpr size_t kMaxPatternStateCount = 8192;

using NodeList = std::vector<uint16_t>;

// Adds the nodes that `nodes` reach without a symbol, and sorts them.
NodeList CloseNodes(const PatternGraph& graph, const NodeList& nodes, bool is_start, bool is_end) {
  std::vector<bool> is_reached(graph.nodes.size());
  NodeList closure;
  const auto add_node = [&](uint16_t node) {
    if (!is_reached[node]) closure.push_back(node);
    is_reached[node] = true;
  };
  std::for_each(nodes.begin(), nodes.end(), add_node);
  for (size_t index = 0; index < closure.size(); ++index) {  // NOLINT(modernize-loop-convert)
    for (const PatternEdge& edge : graph.nodes[closure[index]]) {
      if (edge.kind == PatternEdge::Kind::kEmpty ||
          (edge.kind == PatternEdge::Kind::kTextStart && is_start) ||
          (edge.kind == PatternEdge::Kind::kTextEnd && is_end)) {
        add_node(edge.target);
      }
    }
  }
  std::sort(closure.begin(), closure.end());
  return closure;
}

bool IsMatch(const PatternGraph& graph, const NodeList& closure) {
  const auto is_reached = [&](uint16_t node) {
    return std::binary_search(closure.begin(), closure.end(), node);
  };
  return std::ranges::all_of(graph.required_nodes, is_reached) &&
         std::ranges::none_of(graph.forbidden_nodes, is_reached);
}

// Divides the characters into the symbols of `automaton`, which no set of `graph` distinguishes.
// Returns the symbols of each set.
std::vector<std::vector<uint32_t>> DivideAlphabet(const PatternGraph& graph,
                                                  PatternAutomaton& automaton, StepBudget& budget) {
  std::set<char32_t> boundaries = {0};
  for (const CharacterSet& set : graph.sets)
    boundaries.insert(set.GetBoundaries().begin(), set.GetBoundaries().end());
  std::vector<std::vector<uint32_t>> symbols_by_set(graph.sets.size());
  std::map<std::vector<size_t>, uint32_t> symbols;
  for (const char32_t boundary : boundaries) {
    if (!budget.ChargeSteps(3 * (kStepsPerLookup + graph.sets.size()))) break;
    std::vector<size_t> set_indexes;
    for (size_t index = 0; index < graph.sets.size(); ++index) {
      if (graph.sets[index].Contains(boundary)) set_indexes.push_back(index);
    }
    const auto [entry, is_new] = symbols.try_emplace(set_indexes, symbols.size());
    automaton.symbol_ranges.emplace_back(boundary, entry->second);
    if (!is_new) continue;
    for (const size_t index : set_indexes) symbols_by_set[index].push_back(entry->second);
  }
  automaton.symbol_count = symbols.size();
  return symbols_by_set;
}

}  // namespace

bool PatternAutomaton::MatchText(std::string_view text) const {
  uint16_t state = 0;
  while (!text.empty()) {
    const auto next_range =
        std::ranges::upper_bound(symbol_ranges, TakeCodePoint(text), {}, &SymbolRange::first);
    state = states[state].next_states[std::prev(next_range)->second];
  }
  return states[state].is_accepting;
}

Result<PatternAutomaton> CompilePattern(std::string_view pattern, StepBudget& budget) {
  CODEDLM_ASSIGN_OR_RETURN(const PatternGraph graph, ParsePattern(pattern, budget));
  PatternAutomaton automaton;
  const auto symbols_by_set = DivideAlphabet(graph, automaton, budget);
  // A state is the list of nodes that the last symbol led to.
  std::vector<NodeList> states = {{0}};
  std::map<NodeList, uint16_t> state_indexes;
  while (automaton.states.size() < states.size()) {
    if (states.size() > kMaxPatternStateCount || budget.IsExceeded()) {
      return MakeError(
          StatusCode::kInvalidArgument,
          "needs more than {} states, or more steps of compilation than the schema has left",
          kMaxPatternStateCount);
    }
    const bool is_start = automaton.states.empty();
    const NodeList closure = CloseNodes(graph, states[automaton.states.size()], is_start, false);
    const NodeList end_closure = CloseNodes(graph, closure, is_start, true);
    budget.ChargeSteps(kStepsPerLookup * (end_closure.size() + 2 * automaton.symbol_count));
    PatternAutomaton::State& state = automaton.states.emplace_back();
    state.is_accepting = IsMatch(graph, end_closure);
    std::vector<NodeList> targets(automaton.symbol_count);
    for (const uint16_t node : closure) {
      for (const PatternEdge& edge : graph.nodes[node]) {
        if (edge.kind != PatternEdge::Kind::kCharacter) continue;
        const std::vector<uint32_t>& symbols = symbols_by_set[edge.set_index];
        if (!budget.ChargeSteps(symbols.size())) break;
        for (const uint32_t symbol : symbols) targets[symbol].push_back(edge.target);
      }
    }
    for (const NodeList& nodes : targets) {
      const auto [entry, is_new] = state_indexes.try_emplace(nodes, states.size());
      if (is_new) states.push_back(nodes);
      state.next_states.push_back(entry->second);
    }
  }
  return automaton;
}

}  // namespace codedlm::schema
