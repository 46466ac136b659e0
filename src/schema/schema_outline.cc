#include "schema/schema_outline.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <set>
#include <span>

#include "schema/outline_notes.h"
#include "schema/schema_checker.h"

namespace codedlm::schema {
namespace {

// Bounds the stack. Deeper values are shown without their structure.
constexpr size_t kMaxOutlineDepth = 32;
// A longer outline is written once, and its further uses refer to it.
constexpr size_t kMaxRepeatedOutlineSize = 500;
constexpr std::string_view kAnyValueOutline = "<any JSON value>";
constexpr const char* kRootLabel = "the whole answer";

// Returns the value of `keyword` in the first of `schemas` that has it, or nullptr.
const Schema* FindFirstKeyword(const SchemaList& schemas, std::string_view keyword) {
  for (const Schema* schema : schemas) {
    if (const Schema* value = FindKeyword(*schema, keyword)) return value;
  }
  return nullptr;
}

std::string IndentLines(std::string_view text) {
  std::string indented_text = "  ";
  for (const char byte : text) {
    indented_text += byte;
    if (byte == '\n') indented_text += "  ";
  }
  return indented_text;
}

std::string AppendNotes(std::string outline, const std::vector<std::string>& notes) {
  if (!notes.empty()) outline += fmt::format(" ({})", fmt::join(notes, ", "));
  return outline;
}

// After the answer's closing brace, a model would copy the notes as trailing text.
std::string PrependNotes(const std::string& outline, const std::vector<std::string>& notes) {
  return notes.empty() ? outline : fmt::format("{}\n{}", fmt::join(notes, "\n"), outline);
}

// The outline of one value, and what it says about that value's type.
struct ValueOutline {
  std::vector<std::string> alternatives;
  TypeSet types = 0;
  bool has_required_name = true;  // In each alternative.

  void AddAlternative(std::string text, TypeSet type) {
    alternatives.push_back(std::move(text));
    types |= type;
  }
  std::string FormatText() const {
    std::set<std::string_view> seen_texts;
    std::string text;
    for (const std::string& alternative : alternatives) {
      if (seen_texts.insert(alternative).second) text += (text.empty() ? "" : " | ") + alternative;
    }
    return text;
  }
};

// Each byte that it writes is charged to the budget, and no result has a meaning beyond that.
class OutlineWriter {
 public:
  OutlineWriter(const SchemaDocument& document, const MemberInfo& members, StepBudget& budget)
      : document_(document), members_(members), budget_(budget) {}

  // `label` names the value for later references. The result is empty if no value is allowed.
  ValueOutline DescribeValue(const SchemaList& schemas, const std::string& label) {
    const SchemaList expanded = document_.ExpandSchemas(schemas, budget_);
    ValueOutline outline;
    if (!budget_.ChargeSteps(label.size())) return outline;
    if (const auto entry = labels_.find(expanded); entry != labels_.end()) {
      outline.AddAlternative(fmt::format("<the same type as {}>", entry->second), kAllTypes);
      return outline;
    }
    labels_[expanded] = label;
    AddAlternatives(expanded, {}, label, outline);
    if (outline.FormatText().size() <= kMaxRepeatedOutlineSize) labels_.erase(expanded);
    return outline;
  }

  // Returns the outline with its description, or an empty string if no value is allowed.
  std::string FormatValue(const SchemaList& schemas, const std::string& label) {
    std::string text = DescribeValue(schemas, label).FormatText();
    if (text.empty()) return text;
    text = AppendNotes(std::move(text), ListKeywordNotes(document_, schemas, label, budget_));
    budget_.ChargeSteps(text.size());
    return text;
  }

  // A mark beside each optional name makes a model omit values that it knows.
  std::string FormatOptionalNames() const {
    if (optional_labels_.empty()) return {};
    return fmt::format("\nOmit {} only if unknown.", fmt::join(optional_labels_, ", "));
  }

 private:
  // `decided_choices` are the values of "anyOf" and "oneOf" of which `schemas` has one element.
  void AddAlternatives(const SchemaList& schemas, SchemaList decided_choices,
                       const std::string& label, ValueOutline& outline) {
    if (!budget_.ChargeSteps(50 * kStepsPerLookup * (1 + schemas.size()))) return;
    if (depth_ == kMaxOutlineDepth) {
      outline.has_required_name = false;
      return outline.AddAlternative(std::string(kAnyValueOutline), kAllTypes);
    }
    ++depth_;
    if (const Schema* choice = FindOpenChoice(schemas, decided_choices)) {
      decided_choices.push_back(choice);
      for (const Schema& alternative : *choice) {
        if (budget_.IsExceeded()) break;
        SchemaList combined = schemas;
        combined.push_back(&alternative);
        const size_t first_index = outline.alternatives.size();
        AddAlternatives(document_.ExpandSchemas(combined, budget_), decided_choices, label,
                        outline);
        AnnotateAlternatives(ListKeywordNotes(document_, {&alternative}, label, budget_), label,
                             std::span(outline.alternatives).subspan(first_index));
      }
    } else {
      AddTypes(schemas, label, outline);
    }
    --depth_;
  }

  void AnnotateAlternatives(const std::vector<std::string>& notes, const std::string& label,
                            std::span<std::string> texts) {
    for (std::string& text : texts) {
      if (notes.empty() || !budget_.ChargeSteps(text.size())) return;
      text = label == kRootLabel && text.starts_with('{') ? PrependNotes(text, notes)
                                                          : AppendNotes(std::move(text), notes);
      budget_.ChargeSteps(text.size());
    }
  }

  static const Schema* FindOpenChoice(const SchemaList& schemas,
                                      const SchemaList& decided_choices) {
    for (const Schema* schema : schemas) {
      for (const std::string_view keyword : {"anyOf", "oneOf"}) {
        const Schema* choice = FindKeyword(*schema, keyword);
        if (choice != nullptr && std::ranges::count(decided_choices, choice) == 0) return choice;
      }
    }
    return nullptr;
  }

  // A schema that has "properties" or "items" and no "type" is meant for that type.
  TypeSet InferTypes(const SchemaList& schemas) {
    TypeSet types = kAllTypes;
    for (const Schema* schema : schemas) {
      budget_.ChargeSteps(kStepsPerLookup * GetKeyword(*schema, "type").size());
      types &= GetAllowedTypes(*schema);
    }
    if (types != kAllTypes) return types;
    for (const std::string_view keyword :
         {"properties", "required", "patternProperties", "additionalProperties", "propertyNames"}) {
      if (FindFirstKeyword(schemas, keyword)) return kObjectType;
    }
    return FindFirstKeyword(schemas, "items") || FindFirstKeyword(schemas, "prefixItems")
               ? kArrayType
               : kAllTypes;
  }

  // Returns false if `schemas` have neither "const" nor "enum".
  bool AddListedValues(const SchemaList& schemas, TypeSet types, ValueOutline& outline) {
    std::optional<SchemaList> values;  // Those that every list has.
    for (const Schema* schema : schemas) {
      if (const Schema* constant = FindKeyword(*schema, "const"))
        IntersectValues({constant}, values);
      if (const Schema* list = FindKeyword(*schema, "enum")) {
        SchemaList elements;
        for (const Schema& element : *list) elements.push_back(&element);
        IntersectValues(elements, values);
      }
    }
    if (!values) return false;
    for (const Schema* value : *values) {
      const TypeSet type = document_.GetValueType(*value);
      if (!budget_.ChargeSteps(kStepsPerLookup * schemas.size())) break;
      if ((type & types) == 0) continue;
      std::vector<std::string> notes;
      AddLimitNotes(schemas, type, notes);
      std::string text = AppendNotes(FormatExactJson(*value), notes);
      budget_.ChargeSteps(3 * (kStepsPerLookup + text.size()));
      outline.AddAlternative(std::move(text), type);
    }
    return true;
  }

  void IntersectValues(const SchemaList& listed_values, std::optional<SchemaList>& values) {
    if (!budget_.ChargeSteps(listed_values.size()) || !values) {
      values = listed_values;
      return;
    }
    const auto format_value = [&](const Schema* value) {
      std::string text = FormatCanonicalValue(*value);
      budget_.ChargeSteps(3 * (kStepsPerLookup + text.size()));
      return text;
    };
    std::set<std::string> texts;
    for (const Schema* value : listed_values) texts.insert(format_value(value));
    std::erase_if(*values,
                  [&](const Schema* value) { return !texts.contains(format_value(value)); });
  }

  void AddTypes(const SchemaList& schemas, const std::string& label, ValueOutline& outline) {
    const TypeSet types = InferTypes(schemas);
    const bool is_listed = AddListedValues(schemas, types, outline);
    const Schema* required = FindFirstKeyword(schemas, "required");
    outline.has_required_name &=
        types == 0 || (types == kObjectType && required != nullptr && !required->empty());
    if (is_listed) return;
    if (types == kAllTypes) {
      std::vector<std::string> notes;
      AddLimitNotes(schemas, types, notes);
      std::string text = AppendNotes(std::string(kAnyValueOutline), notes);
      budget_.ChargeSteps(text.size());
      return outline.AddAlternative(std::move(text), types);
    }
    const auto add_type = [&](TypeSet type, const auto& format_outline) {
      if ((types & type) == 0) return;
      std::vector<std::string> notes;
      AddLimitNotes(schemas, type, notes);
      std::string text = format_outline(notes);
      budget_.ChargeSteps(text.size());
      outline.AddAlternative(std::move(text), type);
    };
    const auto add_scalar = [&](TypeSet type, std::string_view name) {
      add_type(type, [&](std::vector<std::string>& notes) {
        notes.emplace(notes.begin(), name);
        return fmt::format("<{}>", fmt::join(notes, ", "));
      });
    };
    add_type(kObjectType,
             [&](const auto& notes) { return AppendNotes(FormatObject(schemas), notes); });
    add_type(kArrayType,
             [&](const auto& notes) { return AppendNotes(FormatArray(schemas, label), notes); });
    add_scalar(kStringType, "string");
    add_scalar(kNumberTypes, (types & kFractionType) != 0 ? "number" : "integer");
    if ((types & kBooleanType) != 0) outline.AddAlternative("true | false", kBooleanType);
    if ((types & kNullType) != 0) outline.AddAlternative("null", kNullType);
  }

  std::string FormatArray(const SchemaList& schemas, const std::string& label) {
    size_t prefix_size = 0;
    for (const Schema* schema : schemas)
      prefix_size = std::max(prefix_size, GetPrefixItems(*schema).size());
    std::vector<std::string> items;
    for (size_t index = 0; index <= prefix_size; ++index) {
      if (!budget_.ChargeSteps(3 * kStepsPerLookup * schemas.size())) break;
      SchemaList item_schemas;
      for (const Schema* schema : schemas) {
        if (const Schema* item = FindItemSchema(*schema, index)) item_schemas.push_back(item);
      }
      if (index > 0 && item_schemas.empty()) break;
      std::string item = FormatValue(item_schemas, "an item of " + label);
      if (item.empty()) break;
      items.push_back(index < prefix_size ? std::move(item) : item + ", ...");
    }
    const std::string text = fmt::format("{}", fmt::join(items, ", "));
    return text.find('\n') == std::string::npos ? "[" + text + "]"
                                                : "[\n" + IndentLines(text) + "\n]";
  }

  // Returns the declared names in the client's order, and then the other required ones.
  std::vector<std::string> ListNames(const SchemaList& schemas,
                                     std::set<std::string>& required_names) {
    std::vector<std::pair<size_t, std::string>> entries;
    for (const Schema* schema : schemas) {
      for (const auto& member : GetKeyword(*schema, "properties").items())
        entries.emplace_back(members_.GetIndex(member.value()), member.key());
      for (const Schema& name : GetKeyword(*schema, "required")) {
        entries.emplace_back(SIZE_MAX, name.get<std::string>());
        required_names.insert(entries.back().second);
      }
    }
    std::ranges::stable_sort(entries, {}, &std::pair<size_t, std::string>::first);
    std::set<std::string> seen_names;
    std::vector<std::string> names;
    for (auto& [index, name] : entries) {
      budget_.ChargeSteps(10 * kStepsPerLookup + name.size());
      if (seen_names.insert(name).second) names.push_back(std::move(name));
    }
    return names;
  }

  // Adds the lines of the members whose names are data.
  void AddMapLines(const SchemaList& schemas, std::vector<std::string>& lines) {
    const auto add_line = [&](const std::string& name, const SchemaList& member_schemas) {
      const std::string value = FormatValue(member_schemas, "the value of " + name);
      if (!value.empty()) lines.push_back(name + ": " + value);
    };
    const size_t declared_count = lines.size();
    SchemaList name_schemas;
    SchemaList value_schemas;
    for (const Schema* schema : schemas) {
      for (const auto& member : GetKeyword(*schema, "patternProperties").items())
        add_line(fmt::format("<name matching {}>", member.key()), {&member.value()});
      if (const Schema* names = FindKeyword(*schema, "propertyNames"))
        name_schemas.push_back(names);
      if (const Schema* values = FindKeyword(*schema, "additionalProperties"))
        value_schemas.push_back(values);
    }
    const auto has_keywords = [](const Schema* schema) {
      return schema->is_object() && !schema->empty();
    };
    if (lines.empty() || std::ranges::any_of(value_schemas, has_keywords)) {
      std::string name = name_schemas.empty() ? "" : FormatValue(name_schemas, "a name");
      if (name.empty() || name == kAnyValueOutline || name == "<string>") name = "<name>";
      add_line(name, value_schemas);
    }
    if (lines.size() > declared_count) lines.emplace_back("...");
  }

  std::string FormatObject(const SchemaList& schemas) {
    std::set<std::string> required_names;
    std::vector<std::string> lines;
    for (const std::string& name : ListNames(schemas, required_names)) {
      if (budget_.IsExceeded()) break;
      SchemaList value_schemas;
      for (const Schema* schema : schemas) {
        std::ranges::copy(document_.ListPropertySchemas(*schema, name, budget_),
                          std::back_inserter(value_schemas));
      }
      const std::string label = ExactJson(name).dump();
      const std::string value = FormatValue(value_schemas, label);
      if (value.empty()) continue;
      lines.push_back(fmt::format("{}: {}", label, value));
      if (!required_names.contains(name) && optional_label_set_.insert(label).second)
        optional_labels_.push_back(label);
    }
    AddMapLines(schemas, lines);
    if (lines.empty()) return "{}";
    return "{\n" + IndentLines(fmt::format("{}", fmt::join(lines, ",\n"))) + "\n}";
  }

  const SchemaDocument& document_;
  const MemberInfo& members_;
  StepBudget& budget_;
  size_t depth_ = 0;
  // Of the values that are being written, and of those with a long outline.
  std::map<SchemaList, std::string> labels_;
  std::vector<std::string> optional_labels_;  // In the order of their first use.
  std::set<std::string> optional_label_set_;
};

}  // namespace

Result<SchemaOutline> CreateSchemaOutline(const Schema& root, const MemberInfo& members) {
  StepBudget compilation_budget;
  CODEDLM_ASSIGN_OR_RETURN(const SchemaDocument document,
                           CreateSchemaDocument(root, compilation_budget));
  StepBudget budget;
  OutlineWriter writer(document, members, budget);
  const ValueOutline value = writer.DescribeValue({&root}, kRootLabel);
  const std::vector<std::string> notes = ListKeywordNotes(document, {&root}, "", budget);
  if (budget.IsExceeded()) return StepBudget::MakeLimitError();
  if (value.types == 0)
    return MakeError(StatusCode::kInvalidArgument, "the schema accepts no value");
  if ((value.types & kObjectType) == 0) {
    const std::string member =
        fmt::format(R"("{}": {})", kWrapperName, AppendNotes(value.FormatText(), notes));
    return SchemaOutline{.text = "{\n" + IndentLines(member) + "\n}" + writer.FormatOptionalNames(),
                         .is_wrapped = true};
  }
  return SchemaOutline{
      .text = PrependNotes(value.FormatText(), notes) + writer.FormatOptionalNames(),
      .has_required_name = value.has_required_name};
}

}  // namespace codedlm::schema
