#include "schema/schema_compiler.h"

#include <algorithm>
#include <deque>

#include "schema/schema_validator.h"
#include "schema/value_rules.h"

namespace codedlm::schema {
namespace {

// The alternatives of choices that apply to one value multiply. Those beyond this product are left
// to the validator.
constexpr size_t kMaxCombinationCount = 32;
constexpr size_t kStepsPerSchema = 30 * kStepsPerLookup;

// What a rule is compiled from.
struct RuleKey {
  SchemaList schemas;
  SchemaList resolved_choices;  // Arrays of anyOf or oneOf that the rule does not branch on.
  TypeSet types = kAllTypes;
  // Inside one of several alternatives, where a constant can select the alternative.
  bool is_in_union = false;
  // NOLINTNEXTLINE(modernize-use-nullptr): a false positive of clang-tidy 14.
  auto operator<=>(const RuleKey&) const = default;
};

// Returns the largest value of `min_keyword` and the smallest of `max_keyword`.
std::pair<uint32_t, uint32_t> MergeCounts(const SchemaList& schemas, std::string_view min_keyword,
                                          std::string_view max_keyword) {
  std::pair<uint32_t, uint32_t> counts = {0, kUnlimitedCount};
  for (const Schema* schema : schemas) {
    counts.first = std::max(counts.first, GetCount(*schema, min_keyword, 0));
    counts.second = std::min(counts.second, GetCount(*schema, max_keyword, kUnlimitedCount));
  }
  return counts;
}

SchemaList CollectKeyword(const SchemaList& schemas, std::string_view keyword) {
  SchemaList values;
  for (const Schema* schema : schemas) {
    if (const Schema* value = FindKeyword(*schema, keyword)) values.push_back(value);
  }
  return values;
}

// Returns the values of one "const" or "enum", or nullopt if `schemas` have neither keyword.
std::optional<SchemaList> FindListedValues(const SchemaList& schemas) {
  if (const SchemaList values = CollectKeyword(schemas, "const"); !values.empty())
    return SchemaList{values.front()};
  const SchemaList arrays = CollectKeyword(schemas, "enum");
  if (arrays.empty()) return std::nullopt;
  SchemaList values;
  for (const Schema& value : *arrays.front()) values.push_back(&value);
  return values;
}

class SchemaCompiler {
 public:
  SchemaCompiler(Network& network, TextRules& text_rules, const SchemaDocument& document)
      : network_(network),
        budget_(network.GetBudget()),
        text_rules_(text_rules),
        document_(document),
        validator_(document, budget_) {}

  Result<NodeId> CompileRules(const Schema& root) {
    const NodeId rule = GetRule({&root});
    for (; !pending_rules_.empty(); pending_rules_.pop_front()) {
      const auto& [key, pending_rule] = *pending_rules_.front();
      CODEDLM_RETURN_IF_ERROR(network_.ChargeSteps(kStepsPerSchema * key.schemas.size()));
      CODEDLM_RETURN_IF_ERROR(BuildRule(key, pending_rule));
    }
    return rule;
  }

 private:
  // Returns the rule's first node, whose edges are added later, so schemas may be recursive.
  NodeId GetRule(const SchemaList& schemas, const SchemaList& resolved_choices = {},
                 TypeSet types = kAllTypes) {
    if (!budget_.ChargeSteps(kStepsPerLookup * (resolved_choices.size() + 3))) return kReturnNode;
    const auto [entry, is_new] = rules_.try_emplace(
        {document_.ExpandSchemas(schemas, budget_), resolved_choices, types, is_in_union_});
    if (is_new) {
      entry->second = network_.AddNode();
      pending_rules_.push_back(entry);
    }
    return entry->second;
  }

  NodeId AppendSeparator(NodeId source, std::string_view separator) {
    return network_.AppendWhitespace(network_.AppendText(source, separator));
  }

  Status BuildRule(const RuleKey& key, NodeId rule) {
    const SchemaList& schemas = key.schemas;
    is_in_union_ = key.is_in_union;
    TypeSet types = key.types;
    for (const Schema* schema : schemas) {
      budget_.ChargeSteps(kStepsPerLookup * GetKeyword(*schema, "type").size());
      types &= GetAllowedTypes(*schema);
    }
    if (types == 0 || BuildChoice(key, rule)) return {};
    if (const std::optional<SchemaList> values = FindListedValues(schemas)) {
      BuildEnum(key, *values, types, rule);
      return {};
    }
    if ((types & kNullType) != 0) {
      const NodeId first_node = network_.GetNodes().size();
      network_.AddLastText(rule, "null");
      if (key.is_in_union) network_.MarkListedLiteral(first_node);
    }
    if ((types & kBooleanType) != 0) {
      for (const char* text : {"true", "false"}) network_.AddLastText(rule, text);
    }
    if ((types & kIntegerType) != 0) {
      if (number_rule_ == 0) AddAnyNumber(network_, number_rule_ = network_.AddNode());
      network_.AddEmptyEdge(rule, number_rule_);
    }
    if ((types & kStringType) != 0) {
      CODEDLM_ASSIGN_OR_RETURN(const NodeId string_rule, GetStringRule(schemas));
      network_.AddEmptyEdge(rule, string_rule);
    }
    if ((types & kArrayType) != 0) BuildArray(schemas, rule);
    return (types & kObjectType) != 0 ? BuildObject(schemas, rule) : Status();
  }

  // Returns false if `key` has no choice left to branch on.
  bool BuildChoice(const RuleKey& key, NodeId rule) {
    SchemaList resolved_choices = key.resolved_choices;
    const Schema* first_choice = nullptr;
    size_t combination_count = 1;
    for (const char* keyword : {"anyOf", "oneOf"}) {
      for (const Schema* choice : CollectKeyword(key.schemas, keyword)) {
        budget_.ChargeSteps(key.resolved_choices.size());
        if (std::ranges::count(key.resolved_choices, choice) > 0) continue;
        combination_count = std::min(combination_count * choice->size(), kMaxCombinationCount + 1);
        if (first_choice == nullptr || combination_count > kMaxCombinationCount)
          resolved_choices.push_back(choice);
        if (first_choice == nullptr) first_choice = choice;
      }
    }
    if (first_choice == nullptr) return false;
    is_in_union_ |=
        std::count_if(first_choice->begin(), first_choice->end(), [](const Schema& alternative) {
          return GetAllowedTypes(alternative) != kNullType;
        }) > 1;
    SchemaList schemas = key.schemas;
    for (const Schema& alternative : *first_choice) {
      schemas.push_back(&alternative);
      network_.AddEmptyEdge(rule, GetRule(schemas, resolved_choices, key.types));
      schemas.pop_back();
    }
    return true;
  }

  void BuildEnum(const RuleKey& key, const SchemaList& values, TypeSet types, NodeId rule) {
    const SchemaList& schemas = key.schemas;
    const bool has_choice = values.size() > 1 || !key.resolved_choices.empty() || key.is_in_union;
    const NodeId after_quote = network_.AppendText(rule, "\"");
    for (const Schema* value : values) {
      const bool is_allowed = std::ranges::all_of(schemas, [&](const Schema* schema) {
        return budget_.ChargeSteps(10 * kStepsPerLookup) &&
               validator_.MeetsOwnKeywords(*schema, *value);
      });
      if (!is_allowed || (document_.GetValueType(*value) & types) == 0) continue;
      if (value->is_string()) {
        AddStringContent(after_quote, *value,
                         has_choice ? ValueKind::kListedString : ValueKind::kFixedString);
      } else {
        const NodeId first_node = network_.GetNodes().size();
        AddConstant(rule, *value, document_.HasLiteralIntegers() && (types & kFractionType) == 0);
        for (NodeId node = first_node; node < network_.GetNodes().size(); ++node) {
          if (!has_choice) network_.MarkFixedNumber(node);
          if (has_choice && (value->is_boolean() || value->is_null()))
            network_.MarkListedLiteral(node);
        }
      }
    }
  }

  void AddStringContent(NodeId after_quote, const std::string& text, ValueKind kind) {
    network_.SetValueKind(after_quote, kind);
    if (kind == ValueKind::kListedString)
      network_.AddListedString(after_quote, FormatExactJson(text));
    network_.AddEmptyEdge(text_rules_.AppendStringContent(after_quote, text), kReturnNode);
  }

  NodeId AddConstantRule(const ExactJson& value) {
    const NodeId rule = network_.AddNode();
    if (!budget_.IsExceeded()) AddConstant(rule, value, false);
    return rule;
  }

  void AddConstant(NodeId rule, const ExactJson& value, bool is_literal_integer) {
    if (IsNumber(value)) {
      AddNumberSpellings(network_, rule, Decimal(value), is_literal_integer);
    } else if (value.is_string()) {
      AddStringContent(network_.AppendText(rule, "\""), value, ValueKind::kListedString);
    } else if (value.is_object()) {
      ObjectShape shape;
      for (const auto& member : value.items())
        shape.properties.push_back({member.key(), true, AddConstantRule(member.value())});
      AddObject(network_, text_rules_, rule, std::move(shape));
    } else if (value.is_array()) {
      NodeId node = network_.AppendText(rule, "[");
      for (const ExactJson& item : value) {
        node = AppendSeparator(node, &item == &value.front() ? "" : ",");
        node = network_.AppendCall(node, AddConstantRule(item));
      }
      network_.AddLastText(network_.AppendWhitespace(node), "]");
    } else {
      network_.AddLastText(rule, value.dump());
    }
  }

  // Enforces one pattern or format.
  Result<NodeId> GetStringRule(const SchemaList& schemas) {
    StringLimits limits;
    std::tie(limits.min_length, limits.max_length) = MergeCounts(schemas, "minLength", "maxLength");
    for (const char* keyword : {"pattern", "format"}) {
      for (const Schema* schema : schemas) {
        if (limits.pattern == nullptr) limits.pattern = document_.FindAutomaton(*schema, keyword);
      }
    }
    return text_rules_.GetStringRule(limits);
  }

  NodeId AppendItem(NodeId source, const SchemaList& schemas, size_t index) {
    budget_.ChargeSteps(3 * kStepsPerLookup * schemas.size());
    SchemaList item_schemas;
    for (const Schema* schema : schemas) {
      if (const Schema* item = FindItemSchema(*schema, index)) item_schemas.push_back(item);
    }
    return network_.AppendCall(source, GetRule(item_schemas));
  }

  void BuildArray(const SchemaList& schemas, NodeId rule) {
    const auto [min_count, max_count] = MergeCounts(schemas, "minItems", "maxItems");
    // These items have nodes of their own, and a loop reads the others.
    size_t unrolled_count = std::max<size_t>(min_count, 1);
    for (const Schema* schema : schemas)
      unrolled_count = std::max(unrolled_count, GetPrefixItems(*schema).size());
    unrolled_count = std::min<size_t>(unrolled_count, max_count);
    NodeId node = AppendSeparator(rule, "[");
    if (min_count == 0) network_.AddLastText(node, "]");
    for (size_t index = 0; index < unrolled_count && !budget_.IsExceeded(); ++index) {
      node = AppendItem(index == 0 ? node : AppendSeparator(node, ","), schemas, index);
      if (index + 1 >= min_count) network_.AddLastText(network_.AppendWhitespace(node), "]");
    }
    if (unrolled_count == max_count) return;
    const NodeId after_comma = network_.AddNode();
    network_.AddByteEdge(
        node, ',', ',', after_comma,
        max_count == kUnlimitedCount ? kUnlimitedCount : max_count - unrolled_count);
    network_.AddEmptyEdge(
        AppendItem(network_.AppendWhitespace(after_comma), schemas, unrolled_count), node);
  }

  Status BuildObject(const SchemaList& schemas, NodeId rule) {
    std::map<std::string, bool> is_required_by_name;
    for (const Schema* schema : schemas) {
      const Schema& properties = GetKeyword(*schema, "properties");
      const Schema& required = GetKeyword(*schema, "required");
      CODEDLM_RETURN_IF_ERROR(
          network_.ChargeSteps(2 * kStepsPerLookup * (properties.size() + required.size())));
      for (const auto& member : properties.items()) is_required_by_name.try_emplace(member.key());
      for (const Schema& name : required) is_required_by_name[name] = true;
    }
    ObjectShape shape{.may_be_empty =
                          MergeCounts(schemas, "minProperties", "maxProperties").first == 0};
    for (const auto& [name, is_required] : is_required_by_name) {
      SchemaList value_schemas;
      for (const Schema* schema : schemas) {
        std::ranges::copy(document_.ListPropertySchemas(*schema, name, budget_),
                          std::back_inserter(value_schemas));
      }
      shape.properties.push_back({name, is_required, GetRule(value_schemas)});
      CODEDLM_RETURN_IF_ERROR(network_.ChargeSteps(0));
    }
    CODEDLM_ASSIGN_OR_RETURN(shape.name_classes, ListNameClasses(schemas));
    AddObject(network_, text_rules_, rule, std::move(shape));
    return {};
  }

  // A name that matches several patterns needs the schema of only one to pass the mask.
  Result<std::vector<ObjectShape::NameClass>> ListNameClasses(const SchemaList& schemas) {
    std::vector<ObjectShape::NameClass> classes;
    SchemaList unpatterned_schemas = schemas;
    std::erase_if(unpatterned_schemas, [](const Schema* schema) {
      return !GetKeyword(*schema, "patternProperties").empty();
    });
    SchemaList value_schemas = CollectKeyword(unpatterned_schemas, "additionalProperties");
    for (const Schema* patterns : CollectKeyword(schemas, "patternProperties")) {
      for (const auto& member : patterns->items()) {
        CODEDLM_ASSIGN_OR_RETURN(
            const NodeId name_rule,
            text_rules_.GetStringRule({&document_.GetAutomaton(member.key())}));
        value_schemas.push_back(&member.value());
        classes.push_back({name_rule, GetRule(value_schemas), 1});
        value_schemas.pop_back();
      }
    }
    value_schemas = CollectKeyword(schemas, "additionalProperties");
    if (std::ranges::any_of(value_schemas, [](const Schema* schema) { return *schema == false; }))
      return classes;
    // Of the values that "propertyNames" allows, only the strings can be names.
    const SchemaList name_schemas = CollectKeyword(schemas, "propertyNames");
    classes.push_back({GetRule(name_schemas, {}, kStringType), GetRule(value_schemas), 0});
    return classes;
  }

  Network& network_;
  StepBudget& budget_;
  TextRules& text_rules_;
  const SchemaDocument& document_;
  SchemaValidator validator_;
  std::map<RuleKey, NodeId> rules_;
  std::deque<std::map<RuleKey, NodeId>::const_iterator> pending_rules_;
  bool is_in_union_ = false;  // For the rules that the current BuildRule call requests.
  NodeId number_rule_ = 0;
};

}  // namespace

Result<NodeId> AddSchemaRule(Network& network, TextRules& text_rules,
                             const SchemaDocument& document, const Schema& root) {
  return SchemaCompiler(network, text_rules, document).CompileRules(root);
}

}  // namespace codedlm::schema
