#include "schema/grammar_compiler.h"

#include <algorithm>

#include "base/base64.h"
#include "schema/schema_checker.h"
#include "schema/schema_compiler.h"
#include "schema/text_rules.h"

namespace codedlm::schema {
namespace {

constexpr size_t kMaxGrammarSize = 128 << 10;
constexpr size_t kMaxGrammarDepth = 64;
constexpr size_t kMaxTerminatorSize = 32;
constexpr size_t kMaxExcludedStringSize = 256;

bool IsAsciiString(const Schema& value, size_t max_size) {
  if (!value.is_string()) return false;
  const std::string& text = value.get_ref<const std::string&>();
  return !text.empty() && text.size() <= max_size &&
         std::ranges::all_of(text, [](uint8_t byte) { return byte < kAsciiSize; });
}

class ExpressionCompiler {
 public:
  ExpressionCompiler(Grammar& grammar, const TokenVocabulary& vocabulary)
      : grammar_(grammar), network_(grammar.network), vocabulary_(vocabulary) {}

  // Returns the node at the end of the expression's paths from `source`.
  Result<NodeId> AppendExpression(NodeId source, const Schema& expression) {
    CODEDLM_RETURN_IF_ERROR(network_.ChargeSteps(1));
    if (const Schema& name = GetKeyword(expression, "name");
        name.is_string() && expression.size() == 2 && expression.contains("json")) {
      CODEDLM_ASSIGN_OR_RETURN(const NodeId end, AppendJson(source, expression["json"]));
      grammar_.named_expressions.emplace(name.get<std::string>(), end);
      return end;
    }
    if (expression.size() == 2 && expression.contains("repeat") && expression.contains("separator"))
      return AppendRepetition(source, expression["repeat"], &expression["separator"]);
    const std::string kind =
        expression.is_object() && expression.size() == 1 ? expression.begin().key() : "";
    const Schema& value = kind.empty() ? expression : expression.front();
    if (kind == "json") return AppendJson(source, value);
    if (kind == "text" && value.is_string())
      return AppendLiteralText(source, value.get<std::string>());
    if (kind == "whitespace") return network_.AppendWhitespace(source);
    if (kind == "until" && IsAsciiString(value, kMaxTerminatorSize))
      return text_rules_.AppendTextUntil(source, value.get<std::string>());
    if (kind == "without" && value.is_array() &&
        std::all_of(value.begin(), value.end(), [](const Schema& text) {
          return IsAsciiString(text, kMaxExcludedStringSize);
        })) {
      return text_rules_.AppendTextWithout(source, value.get<std::vector<std::string>>());
    }
    if (const TokenId token = ReadCount(value).value_or(UINT32_MAX);
        kind == "token" && token < vocabulary_.GetTokenCount() && !vocabulary_.IsEndToken(token)) {
      return network_.AppendEdge(source, {.kind = Edge::Kind::kToken, .argument = token});
    }
    if (kind == "repeat") return AppendRepetition(source, value);
    if (kind == "choice" && value.is_array()) return AppendChoice(source, value);
    if (kind == "sequence" && value.is_array()) {
      for (const Schema& element : value) {
        CODEDLM_ASSIGN_OR_RETURN(source, AppendExpression(source, element));
      }
      return source;
    }
    return MakeError(StatusCode::kInvalidArgument, "the grammar has a malformed expression");
  }

  const std::set<NodeId>& GetCallHeadNodes() const { return call_head_nodes_; }

 private:
  // Marks the function name if `text` is the head of a call that is not required, and the
  // start of a call's id.
  NodeId AppendLiteralText(NodeId source, std::string_view text) {
    constexpr std::string_view kNamePrefix = R"("name": ")";
    const std::optional<DeliveryFormat>& format = grammar_.delivery_format;
    if (format && text == kCallIdPrefix) {
      for (const char byte : text) {
        source = network_.AppendText(source, {&byte, 1});
        network_.MarkCallId(source);
      }
      return source;
    }
    if (!format || !text.starts_with(kNamePrefix)) return network_.AppendText(source, text);
    const bool is_optional = format->content_kind != ContentKind::kNone;
    const size_t name_end = text.find('"', kNamePrefix.size());
    for (size_t offset = 0; offset < text.size(); ++offset) {
      if (is_optional && offset >= kNamePrefix.size() && offset <= name_end)
        network_.MarkFunctionName(source);
      source = network_.AppendText(source, text.substr(offset, 1));
    }
    call_head_nodes_.insert(source);
    return source;
  }

  Result<NodeId> AppendJson(NodeId source, const Schema& schema) {
    // A SentencePiece model starts its answer with a space.
    if (source == kStartNode) {
      source = network_.AppendText(kStartNode, " ");
      network_.AddEmptyEdge(kStartNode, source);
    }
    const NodeId end = network_.AddNode();
    auto& [root, document] = grammar_.json_expressions[end];
    root = &schema;
    CODEDLM_ASSIGN_OR_RETURN(document, CreateSchemaDocument(schema, network_.GetBudget()));
    CODEDLM_RETURN_IF_ERROR(network_.ChargeSteps(0));
    CODEDLM_ASSIGN_OR_RETURN(const NodeId rule,
                             AddSchemaRule(network_, text_rules_, document, schema));
    network_.AddEdge(source, {.kind = Edge::Kind::kCall, .target = end, .argument = rule});
    return end;
  }

  Result<NodeId> AppendChoice(NodeId source, const Schema& alternatives) {
    const NodeId end = network_.AddNode();
    for (const Schema& alternative : alternatives) {
      CODEDLM_ASSIGN_OR_RETURN(const NodeId node, AppendExpression(source, alternative));
      network_.AddEmptyEdge(node, end);
    }
    return end;
  }

  Result<NodeId> AppendRepetition(NodeId source, const Schema& expression,
                                  const Schema* separator = nullptr) {
    const NodeId start = network_.AddNode();
    network_.AddEmptyEdge(source, start);
    CODEDLM_ASSIGN_OR_RETURN(const NodeId end, AppendExpression(start, expression));
    NodeId separator_end = end;
    if (separator != nullptr) {
      CODEDLM_ASSIGN_OR_RETURN(separator_end, AppendExpression(end, *separator));
    }
    network_.AddEmptyEdge(separator_end, start);
    return end;
  }

  Grammar& grammar_;
  Network& network_;
  TextRules text_rules_{network_};
  const TokenVocabulary& vocabulary_;
  std::set<NodeId> call_head_nodes_;
};

// Returns nullopt unless `root` has the form {"answer": ..., "options": ..., "content": ...}.
std::optional<DeliveryFormat> ParseDeliveryFormat(const Schema& root) {
  const Schema& options = GetKeyword(root, "options");
  const Schema& content = GetKeyword(root, "content");
  if (!root.contains("answer") || root.size() != 3 || !options.is_string() || !content.is_string())
    return std::nullopt;
  const auto* const name = std::ranges::find(kContentKindNames, content.get<std::string>());
  std::optional<std::string> bytes = DecodeBase64(options.get<std::string>());
  if (!bytes || name == kContentKindNames.end()) return std::nullopt;
  return DeliveryFormat{*std::move(bytes),
                        static_cast<ContentKind>(name - kContentKindNames.begin())};
}

}  // namespace

Result<Grammar> CompileGrammar(std::string_view text, const TokenVocabulary& vocabulary) {
  if (text.size() > kMaxGrammarSize) {
    return MakeError(StatusCode::kInvalidArgument, "the schemas have {} bytes, and the limit is {}",
                     text.size(), kMaxGrammarSize);
  }
  if (vocabulary.GetEndTokens().empty()) {
    return MakeError(StatusCode::kInvalidArgument,
                     "the model has no end token to end a constrained answer");
  }
  std::optional<ExactJson> expression = ParseExactJson(text, kMaxGrammarDepth);
  if (!expression) {
    return MakeError(StatusCode::kInvalidArgument, "the grammar is not JSON of at most {} levels",
                     kMaxGrammarDepth);
  }
  Grammar grammar{std::make_unique<ExactJson>(*std::move(expression))};
  Network& network = grammar.network;
  const Schema& root = *grammar.source;
  grammar.delivery_format = ParseDeliveryFormat(root);
  ExpressionCompiler compiler(grammar, vocabulary);
  CODEDLM_ASSIGN_OR_RETURN(
      const NodeId end,
      compiler.AppendExpression(kStartNode, grammar.delivery_format ? root["answer"] : root));
  network.AddEmptyEdge(end, kFinalNode);
  CODEDLM_RETURN_IF_ERROR(network.ChargeSteps(0));
  if (!network.RemoveDeadEnds(vocabulary.GetSingleByteTokens())) {
    return MakeError(StatusCode::kInvalidArgument,
                     "the schema accepts no value that the model can generate");
  }
  network.MarkNodesBeforeToolCalls(compiler.GetCallHeadNodes());
  return grammar;
}

}  // namespace codedlm::schema
