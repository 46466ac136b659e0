#include "model/grammar/schema_compiler.h"

#include <algorithm>
#include <deque>

#include "model/grammar/schema_merging.h"
#include "model/grammar/text_rules.h"

namespace codedlm::model::grammar {
namespace {

constexpr size_t kMaxAlternativeCount = 256;
// Each pattern that can match at a position costs one walk over the vocabulary.
constexpr size_t kMaxPatternCount = 32;

// What a rule is compiled from.
struct RuleKey {
  SchemaList schemas;
  SchemaList resolved_choices;  // Arrays of anyOf or oneOf, of which `schemas` has one alternative.
  // NOLINTNEXTLINE(modernize-use-nullptr): a false positive of clang-tidy 14.
  auto operator<=>(const RuleKey&) const = default;
};

// Counts the elements that merging `schemas` reads.
size_t CountElements(const SchemaList& schemas) {
  size_t count = 0;
  for (const Schema* schema : schemas) {
    count += schema->size();
    if (const Schema* properties = FindKeyword(*schema, "properties")) count += properties->size();
    for (const char* keyword : {"const", "enum", "required"}) {
      if (const Schema* value = FindKeyword(*schema, keyword)) count += value->dump().size() / 4;
    }
  }
  return count;
}

class SchemaCompiler {
 public:
  SchemaCompiler(Network& network, const Schema& root)
      : network_(network), document_(root, network) {}

  Result<NodeId> CompileRules(const Schema& root) {
    CODEDLM_ASSIGN_OR_RETURN(const NodeId rule, GetRule({&root}));
    for (; !pending_rules_.empty(); pending_rules_.pop_front()) {
      CODEDLM_RETURN_IF_ERROR(
          BuildRule(pending_rules_.front()->first, pending_rules_.front()->second));
    }
    return rule;
  }

 private:
  // Returns the rule's first node, whose edges are added later, so schemas may be recursive.
  Result<NodeId> GetRule(const SchemaList& schemas, const SchemaList& resolved_choices = {}) {
    CODEDLM_ASSIGN_OR_RETURN(SchemaList expanded_schemas, document_.ExpandSchemas(schemas));
    CODEDLM_RETURN_IF_ERROR(network_.ChargeSteps(kStepsPerLookup * (resolved_choices.size() + 1)));
    const auto [entry, is_new] =
        rules_.try_emplace({std::move(expanded_schemas), resolved_choices});
    if (is_new) {
      entry->second = network_.AddNode();
      pending_rules_.push_back(entry);
    }
    return entry->second;
  }

  Result<NodeId> AppendValue(NodeId source, const SchemaList& schemas) {
    CODEDLM_ASSIGN_OR_RETURN(const NodeId rule, GetRule(schemas));
    return network_.AppendCall(source, rule);
  }

  void AddLastText(NodeId source, std::string_view text) {
    network_.AddEmptyEdge(network_.AppendText(source, text), kReturnNode);
  }

  NodeId AppendSeparator(NodeId source, std::string_view separator) {
    return network_.AppendWhitespace(network_.AppendText(source, separator));
  }

  Status BuildRule(const RuleKey& key, NodeId rule) {
    const SchemaList& schemas = key.schemas;
    CODEDLM_RETURN_IF_ERROR(network_.ChargeSteps(kStepsPerLookup * CountElements(schemas)));
    for (const Schema* schema : schemas) {
      for (const char* keyword : {"anyOf", "oneOf"}) {
        const Schema* choice = FindKeyword(*schema, keyword);
        if (choice != nullptr && std::ranges::count(key.resolved_choices, choice) == 0) {
          return BuildChoice(key, *schema, keyword, rule);
        }
      }
    }
    if (const std::optional<SchemaList> values = IntersectEnums(schemas)) {
      TypeSet value_types = 0;
      for (const Schema* value : *values) {
        value_types |= GetValueType(*value);
        AddLastText(rule, value->dump());
      }
      return document_.CheckOnlyEnumApplies(schemas, value_types);
    }
    const TypeSet types = IntersectTypes(schemas);
    if ((types & kNullType) != 0) AddLastText(rule, "null");
    if ((types & kBooleanType) != 0) {
      for (const char* text : {"true", "false"}) AddLastText(rule, text);
    }
    if ((types & kIntegerType) != 0) {
      const auto [entry, is_new] =
          number_rules_.try_emplace(MergeNumberLimits(schemas, (types & kFractionType) == 0));
      if (is_new) entry->second = AddNumberRule(network_, entry->first);
      network_.AddEmptyEdge(rule, entry->second);
    }
    if ((types & kStringType) != 0) CODEDLM_RETURN_IF_ERROR(BuildString(schemas, rule));
    if ((types & kArrayType) != 0) CODEDLM_RETURN_IF_ERROR(BuildArray(schemas, rule));
    return (types & kObjectType) != 0 ? BuildObject(schemas, rule) : Status();
  }

  Status BuildChoice(RuleKey key, const Schema& schema, const std::string& keyword, NodeId rule) {
    const Schema& choice = schema[keyword];
    if (choice.size() > kMaxAlternativeCount) {
      return document_.RejectKeyword(
          schema, keyword, fmt::format("has more than {} alternatives", kMaxAlternativeCount));
    }
    key.resolved_choices.push_back(&choice);
    std::vector<SchemaList> alternatives;
    for (const Schema& alternative : choice) {
      SchemaList schemas = key.schemas;
      schemas.push_back(&alternative);
      for (size_t index = 0; keyword == "oneOf" && index < alternatives.size(); ++index) {
        SchemaList both_schemas = alternatives[index];
        both_schemas.push_back(&alternative);
        CODEDLM_ASSIGN_OR_RETURN(const bool is_disjoint, IsUnsatisfiable(both_schemas, true));
        if (is_disjoint) continue;
        return document_.RejectKeyword(
            schema, keyword,
            "is supported only if its alternatives differ in type, in const or enum, or in those "
            "of a required property; use anyOf");
      }
      CODEDLM_ASSIGN_OR_RETURN(const NodeId alternative_rule,
                               GetRule(schemas, key.resolved_choices));
      network_.AddEmptyEdge(rule, alternative_rule);
      alternatives.push_back(std::move(schemas));
    }
    return {};
  }

  // Returns true only if no value is valid for all of `unexpanded_schemas`.
  Result<bool> IsUnsatisfiable(const SchemaList& unexpanded_schemas, bool checks_properties) {
    CODEDLM_ASSIGN_OR_RETURN(const SchemaList schemas, document_.ExpandSchemas(unexpanded_schemas));
    CODEDLM_RETURN_IF_ERROR(network_.ChargeSteps(kStepsPerLookup * CountElements(schemas)));
    if (const std::optional<SchemaList> values = IntersectEnums(schemas)) return values->empty();
    const TypeSet types = IntersectTypes(schemas);
    if (types != kObjectType || !checks_properties) return types == 0;
    const std::vector<Property> properties = ListProperties(schemas);
    for (const Property& property : properties) {
      if (!property.is_required) continue;
      CODEDLM_RETURN_IF_ERROR(network_.ChargeSteps(properties.size() + schemas.size()));
      CODEDLM_ASSIGN_OR_RETURN(
          const bool is_unsatisfiable,
          IsUnsatisfiable(ListPropertySchemas(schemas, &property.name), false));
      if (is_unsatisfiable) return true;
    }
    return false;
  }

  Status BuildString(const SchemaList& schemas, NodeId rule) {
    const Schema* pattern_schema = nullptr;
    std::string pattern;
    for (const Schema* schema : schemas) {
      if (const Schema* value = FindKeyword(*schema, "pattern")) {
        if (pattern_schema != nullptr && *value != pattern) {
          return document_.RejectKeyword(*schema, "pattern",
                                         "is not supported together with another pattern");
        }
        pattern_schema = schema;
        pattern = value->get<std::string>();
      } else if (const Schema* format = FindKeyword(*schema, "format");
                 format != nullptr && pattern_schema == nullptr) {
        pattern = GetFormatPattern(format->get<std::string>());
      }
    }
    const StringLimits limits{GetMinCount(schemas, "minLength"), GetMaxCount(schemas, "maxLength")};
    const auto [entry, is_new] = string_rules_.try_emplace({pattern, limits});
    if (is_new && pattern.empty()) {
      CODEDLM_ASSIGN_OR_RETURN(entry->second, AddStringRule(network_, nullptr, limits));
    } else if (is_new) {
      if (++pattern_count_ > kMaxPatternCount) {
        return MakeError(StatusCode::kInvalidArgument,
                         "the schema has more than {} different uses of 'pattern' and 'format'",
                         kMaxPatternCount);
      }
      const Result<PatternAutomaton> automaton = CompilePattern(pattern, network_);
      CODEDLM_RETURN_IF_ERROR(network_.ChargeSteps(0));
      if (!automaton.IsOk()) {  // A format's pattern fails only by the limit checked above.
        return document_.RejectKeyword(*pattern_schema, "pattern",
                                       automaton.GetStatus().GetMessage());
      }
      CODEDLM_ASSIGN_OR_RETURN(entry->second, AddStringRule(network_, &*automaton, limits));
    }
    network_.AddEmptyEdge(rule, entry->second);
    return {};
  }

  Status BuildArray(const SchemaList& schemas, NodeId rule) {
    const uint32_t min_count = GetMinCount(schemas, "minItems");
    const uint32_t max_count = GetMaxCount(schemas, "maxItems");
    // These items have nodes of their own, and a loop reads the others.
    const size_t unrolled_count =
        std::min<size_t>(std::max<size_t>({CountPrefixItems(schemas), min_count, 1}), max_count);
    NodeId node = AppendSeparator(rule, "[");
    if (min_count == 0) AddLastText(node, "]");
    for (size_t index = 0; index < unrolled_count; ++index) {
      CODEDLM_RETURN_IF_ERROR(network_.ChargeSteps(kStepsPerLookup * schemas.size()));
      if (index > 0) node = AppendSeparator(node, ",");
      CODEDLM_ASSIGN_OR_RETURN(node, AppendValue(node, ListItemSchemas(schemas, index)));
      if (index + 1 >= min_count) AddLastText(network_.AppendWhitespace(node), "]");
    }
    if (unrolled_count == max_count) return {};
    const NodeId after_comma = network_.AddNode();
    network_.AddByteEdge(
        node, ',', ',', after_comma,
        max_count == kUnlimitedCount ? kUnlimitedCount : max_count - unrolled_count);
    CODEDLM_ASSIGN_OR_RETURN(const NodeId after_item,
                             AppendValue(network_.AppendWhitespace(after_comma),
                                         ListItemSchemas(schemas, unrolled_count)));
    network_.AddEmptyEdge(after_item, node);
    return {};
  }

  Status BuildObject(const SchemaList& schemas, NodeId rule) {
    const std::vector<Property> properties = ListProperties(schemas);
    // A tool without parameters declares no properties, and must not get invented ones.
    const bool is_closed = std::ranges::any_of(schemas, [](const Schema* schema) {
      return FindKeyword(*schema, "properties") != nullptr &&
             FindKeyword(*schema, "additionalProperties") == nullptr;
    });
    if (properties.empty() && !is_closed) return BuildMap(schemas, rule);
    for (const Schema* schema : schemas) {
      if (!properties.empty() && FindKeyword(*schema, "propertyNames") != nullptr) {
        return document_.RejectKeyword(*schema, "propertyNames",
                                       "is not supported together with properties or required");
      }
    }
    auto required_count = std::ranges::count(properties, true, &Property::is_required);
    NodeId before_name = AppendSeparator(rule, "{");
    if (required_count == 0) AddLastText(before_name, "}");
    for (const Property& property : properties) {
      CODEDLM_RETURN_IF_ERROR(network_.ChargeSteps(properties.size() + schemas.size()));
      const NodeId before_value = AppendSeparator(before_name, Schema(property.name).dump() + ":");
      CODEDLM_ASSIGN_OR_RETURN(
          const NodeId after_value,
          AppendValue(before_value, ListPropertySchemas(schemas, &property.name)));
      if (property.is_required) --required_count;
      if (required_count == 0) AddLastText(network_.AppendWhitespace(after_value), "}");
      const NodeId before_next_name = AppendSeparator(after_value, ",");
      if (!property.is_required) network_.AddEmptyEdge(before_name, before_next_name);
      before_name = before_next_name;
    }
    return {};
  }

  Status BuildMap(const SchemaList& schemas, NodeId rule) {
    SchemaList name_schemas = {&string_schema_};
    for (const Schema* schema : schemas) {
      if (const Schema* names = FindKeyword(*schema, "propertyNames"))
        name_schemas.push_back(names);
    }
    const NodeId after_brace = AppendSeparator(rule, "{");
    AddLastText(after_brace, "}");
    const NodeId before_name = network_.AddNode();
    network_.AddEmptyEdge(after_brace, before_name);
    CODEDLM_ASSIGN_OR_RETURN(const NodeId after_name, AppendValue(before_name, name_schemas));
    CODEDLM_ASSIGN_OR_RETURN(
        const NodeId after_value,
        AppendValue(AppendSeparator(after_name, ":"), ListPropertySchemas(schemas, nullptr)));
    AddLastText(network_.AppendWhitespace(after_value), "}");
    network_.AddEmptyEdge(AppendSeparator(after_value, ","), before_name);
    return {};
  }

  Network& network_;
  SchemaDocument document_;
  const Schema string_schema_ = {{"type", "string"}};
  std::map<RuleKey, NodeId> rules_;
  std::deque<std::map<RuleKey, NodeId>::const_iterator> pending_rules_;
  std::map<NumberLimits, NodeId> number_rules_;
  std::map<std::pair<std::string, StringLimits>, NodeId> string_rules_;
  size_t pattern_count_ = 0;
};

}  // namespace

Result<NodeId> AddSchemaRule(Network& network, const Schema& schema) {
  if (!schema.is_object() && !schema.is_boolean()) {
    return MakeError(StatusCode::kInvalidArgument, "a schema must be an object, not of type {}",
                     schema.type_name());
  }
  return SchemaCompiler(network, schema).CompileRules(schema);
}

}  // namespace codedlm::model::grammar
