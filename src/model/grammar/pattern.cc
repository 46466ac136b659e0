#include "model/grammar/pattern.h"

#include <algorithm>
#include <map>

#include "model/grammar/pattern_parser.h"

namespace codedlm::model::grammar {
namespace {

constexpr size_t kMaxPatternStateCount = 2048;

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

}  // namespace

Result<PatternAutomaton> CompilePattern(std::string_view pattern, Network& network) {
  CODEDLM_ASSIGN_OR_RETURN(const PatternGraph graph, ParsePattern(pattern));
  // A state is the list of nodes that the last symbol led to.
  std::vector<NodeList> states = {{0}};
  std::map<NodeList, uint16_t> state_indexes;
  PatternAutomaton automaton;
  while (automaton.size() < states.size()) {
    if (states.size() > kMaxPatternStateCount) {
      return MakeError(StatusCode::kInvalidArgument, "needs more than {} states",
                       kMaxPatternStateCount);
    }
    const bool is_start = automaton.empty();
    const NodeList closure = CloseNodes(graph, states[automaton.size()], is_start, false);
    PatternState& state = automaton.emplace_back();
    state.is_accepting = IsMatch(graph, CloseNodes(graph, closure, is_start, true));
    std::array<NodeList, kSymbolCount> targets;
    size_t step_count = closure.size() + kSymbolCount;
    for (const uint16_t node : closure) {
      for (const PatternEdge& edge : graph.nodes[node]) {
        if (edge.kind != PatternEdge::Kind::kSymbol) continue;
        step_count += kSymbolCount;
        for (size_t symbol = 0; symbol < kSymbolCount; ++symbol) {
          if (edge.symbols[symbol]) targets[symbol].push_back(edge.target);
        }
      }
    }
    CODEDLM_RETURN_IF_ERROR(network.ChargeSteps(step_count));
    for (size_t symbol = 0; symbol < kSymbolCount; ++symbol) {
      const auto [entry, is_new] = state_indexes.try_emplace(targets[symbol], states.size());
      if (is_new) states.push_back(targets[symbol]);
      state.next_states[symbol] = entry->second;
    }
  }
  return automaton;
}

std::string GetFormatPattern(std::string_view format) {
  const std::string leap_digits = "(0[48]|[2468][048]|[13579][26])";
  const std::string date =
      R"((?!0000)(\d{4}-((0[1-9]|1[0-2])-(0[1-9]|1\d|2[0-8])|(0[13-9]|1[0-2])-(29|30))"
      R"(|(0[13578]|1[02])-31)|(\d\d)" +
      leap_digits + "|" + leap_digits + "00)-02-29)";
  const std::string minutes = R"(([01]\d|2[0-3]):[0-5]\d)";
  const std::string time = minutes + R"(:[0-5]\d(\.\d{1,6})?(Z|[+-])" + minutes + ")";
  const std::string octet = R"((25[0-5]|2[0-4]\d|1\d\d|[1-9]?\d))";
  const std::string host = R"(([A-Za-z0-9]+(-[A-Za-z0-9]+)*\.)+[A-Za-z]{2,24})";
  const std::string url_text = R"(([\w.~!$&'()*+,;=:@/?-]|%[0-9A-F]{2})*)";
  const std::string clock_duration =
      R"(T(\d{1,4}H(\d{1,4}M(\d{1,4}S)?)?|\d{1,4}M(\d{1,4}S)?|\d{1,4}S))";
  const std::map<std::string_view, std::string> patterns = {
      {"date", date},
      {"time", time},
      {"date-time", date + "T" + time},
      {"duration", R"(P(\d{1,4}[WMY]|\d{1,4}D()" + clock_duration + ")?|" + clock_duration + ")"},
      {"uuid", "[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}"},
      {"uuid4", "[0-9a-f]{8}-[0-9a-f]{4}-4[0-9a-f]{3}-[89ab][0-9a-f]{3}-[0-9a-f]{12}"},
      {"ipv4", octet + R"((\.)" + octet + "){3}"},
      {"email", R"([\w+-]+(\.[\w+-]+)*@)" + host},
      {"uri",
       "[a-z]{2,16}://" + host + R"((:[1-9]\d{0,3})?([/?])" + url_text + ")?(#" + url_text + ")?"}};
  const auto pattern = patterns.find(format);
  return pattern == patterns.end() ? "" : "^" + pattern->second + "$";
}

}  // namespace codedlm::model::grammar
