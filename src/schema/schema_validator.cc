#include "schema/schema_validator.h"

#include <algorithm>

#include "base/utf8.h"
#include "schema/string_formats.h"

namespace codedlm::schema {
namespace {

constexpr size_t kStepsPerValidation = 10 * kStepsPerLookup;
constexpr size_t kMaxValidationDepth = 1024;  // Bounds the stack.

bool HasProperties(const ExactJson& object, const Schema& names, StepBudget& budget) {
  budget.ChargeSteps(kStepsPerLookup * names.size());
  return std::all_of(names.begin(), names.end(), [&](const Schema& name) {
    return object.contains(name.get_ref<const std::string&>());
  });
}

}  // namespace

bool SchemaValidator::IsValid(const Schema& schema, const ExactJson& value) {
  if (depth_ == kMaxValidationDepth) budget_.ChargeSteps(budget_.CountRemainingSteps());
  if (!budget_.ChargeSteps(kStepsPerValidation)) return false;
  if (const auto entry = results_.find({&schema, &value}); entry != results_.end()) {
    violation_ = entry->second.value_or(violation_);
    return !entry->second;
  }
  ++depth_;
  const bool is_valid =
      std::ranges::all_of(document_.GetConjuncts(schema),
                          [&](const Schema* conjunct) { return IsValid(*conjunct, value); }) &&
      (!document_.HasOwnKeywords(schema) ||
       (MeetsOwnKeywords(schema, value) && MeetsChoice(schema, value, "anyOf") &&
        MeetsChoice(schema, value, "oneOf") && MeetsConditions(schema, value)));
  --depth_;
  if (value.is_structured())
    results_[{&schema, &value}] = is_valid ? std::nullopt : std::optional(violation_);
  return is_valid;
}

bool SchemaValidator::MeetsOwnKeywords(const Schema& schema, const ExactJson& value) {
  if (IsNumber(value)) budget_.ChargeSteps(GetNumberText(value).size());
  budget_.ChargeSteps(kStepsPerLookup * GetKeyword(schema, "type").size());
  if ((GetAllowedTypes(schema) & document_.GetValueType(value)) == 0)
    return RejectValue(value, schema == false ? "" : "type");
  if (!MeetsEnum(schema, value)) return false;
  if (IsNumber(value)) return MeetsNumberKeywords(schema, value);
  if (value.is_string()) return MeetsStringKeywords(schema, value);
  if (value.is_array()) return MeetsArrayKeywords(schema, value);
  return !value.is_object() || MeetsObjectKeywords(schema, value);
}

bool SchemaValidator::RejectValue(const ExactJson& value, std::string_view keyword) {
  violation_ = {&value, keyword};
  return false;
}

bool SchemaValidator::MeetsCountLimits(const Schema& schema, const ExactJson& value, size_t count,
                                       std::string_view min_keyword, std::string_view max_keyword) {
  if (count < GetCount(schema, min_keyword, 0)) return RejectValue(value, min_keyword);
  return count <= GetCount(schema, max_keyword, UINT32_MAX) || RejectValue(value, max_keyword);
}

std::string SchemaValidator::FormatValue(const ExactJson& value) {
  std::string text = FormatCanonicalValue(value);
  budget_.ChargeSteps(2 * kStepsPerLookup + 3 * text.size());
  return text;
}

bool SchemaValidator::MeetsEnum(const Schema& schema, const ExactJson& value) {
  const Schema* constant = FindKeyword(schema, "const");
  if (constant != nullptr && FormatValue(*constant) != FormatValue(value))
    return RejectValue(value, "const");
  const Schema* values = FindKeyword(schema, "enum");
  if (values == nullptr) return true;
  std::set<std::string>& texts = canonical_enums_[values];
  if (texts.empty()) {
    for (const Schema& listed_value : *values) texts.insert(FormatValue(listed_value));
  }
  return texts.contains(FormatValue(value)) || RejectValue(value, "enum");
}

bool SchemaValidator::MeetsNumberKeywords(const Schema& schema, const ExactJson& value) {
  const Decimal number(value);
  // `direction` is 1 for a minimum and -1 for a maximum.
  const auto meets_bound = [&](std::string_view keyword, int direction, bool is_exclusive) {
    const Schema& bound = GetKeyword(schema, keyword);
    if (!IsNumber(bound)) return true;
    budget_.ChargeSteps(kStepsPerLookup + GetNumberText(bound).size());
    return number.CompareTo(Decimal(bound)) * direction >= (is_exclusive ? 1 : 0) ||
           RejectValue(value, keyword);
  };
  const Schema* divisor = FindKeyword(schema, "multipleOf");
  // In draft 4, the exclusive keywords are flags that modify the others.
  return meets_bound("minimum", 1, GetKeyword(schema, "exclusiveMinimum") == true) &&
         meets_bound("maximum", -1, GetKeyword(schema, "exclusiveMaximum") == true) &&
         meets_bound("exclusiveMinimum", 1, true) && meets_bound("exclusiveMaximum", -1, true) &&
         (divisor == nullptr || number.IsMultipleOf(Decimal(*divisor)) ||
          RejectValue(value, "multipleOf"));
}

bool SchemaValidator::MeetsStringKeywords(const Schema& schema, const ExactJson& value) {
  const std::string& text = value.get_ref<const std::string&>();
  budget_.ChargeSteps(3 * text.size());
  const size_t length = text.size() - std::ranges::count_if(text, IsContinuationByte);
  if (!MeetsCountLimits(schema, value, length, "minLength", "maxLength")) return false;
  const PatternAutomaton* pattern = document_.FindAutomaton(schema, "pattern");
  if (pattern != nullptr && !pattern->MatchText(text)) return RejectValue(value, "pattern");
  const PatternAutomaton* format = document_.FindAutomaton(schema, "format");
  return format == nullptr ||
         (format->MatchText(text) &&
          MeetsFormatConditions(schema["format"].get_ref<const std::string&>(), text)) ||
         RejectValue(value, "format");
}

bool SchemaValidator::MeetsArrayKeywords(const Schema& schema, const ExactJson& value) {
  if (!MeetsCountLimits(schema, value, value.size(), "minItems", "maxItems")) return false;
  const Schema* contained = FindKeyword(schema, "contains");
  const bool is_set = GetKeyword(schema, "uniqueItems") == true;
  std::set<std::string> texts;
  size_t contained_count = 0;
  for (size_t index = 0; index < value.size() && budget_.ChargeSteps(kStepsPerLookup); ++index) {
    const ExactJson& item = value[index];
    const Schema* item_schema = FindItemSchema(schema, index);
    if (item_schema != nullptr && !IsValid(*item_schema, item)) return false;
    if (is_set && !texts.insert(FormatValue(item)).second) return RejectValue(value, "uniqueItems");
    if (contained != nullptr && IsValid(*contained, item)) ++contained_count;
  }
  if (contained == nullptr) return true;
  if (contained_count == 0 && FindKeyword(schema, "minContains") == nullptr)
    return RejectValue(value, "contains");
  return MeetsCountLimits(schema, value, contained_count, "minContains", "maxContains");
}

bool SchemaValidator::MeetsObjectKeywords(const Schema& schema, const ExactJson& value) {
  if (!HasProperties(value, GetKeyword(schema, "required"), budget_))
    return RejectValue(value, "required");
  const Schema* name_schema = FindKeyword(schema, "propertyNames");
  for (const auto& member : value.items()) {
    if (name_schema != nullptr && !IsValid(*name_schema, member.key()))
      return RejectValue(member.value(), "propertyNames");
    for (const Schema* property : document_.ListPropertySchemas(schema, member.key(), budget_)) {
      if (!IsValid(*property, member.value())) return false;
    }
  }
  return MeetsCountLimits(schema, value, value.size(), "minProperties", "maxProperties");
}

bool SchemaValidator::MeetsDependencies(const Schema& schema, const ExactJson& value) {
  for (const std::string_view keyword : {"dependencies", "dependentRequired", "dependentSchemas"}) {
    for (const auto& member : GetKeyword(schema, keyword).items()) {
      budget_.ChargeSteps(kStepsPerLookup);
      const Schema& dependency = member.value();
      if (value.contains(member.key()) &&
          !(dependency.is_array() ? HasProperties(value, dependency, budget_)
                                  : IsValid(dependency, value))) {
        return RejectValue(value, keyword);
      }
    }
  }
  return true;
}

bool SchemaValidator::MeetsChoice(const Schema& schema, const ExactJson& value,
                                  std::string_view keyword) {
  const Schema* alternatives = FindKeyword(schema, keyword);
  if (alternatives == nullptr) return true;
  size_t match_count = 0;
  // If all but one alternative have another type, the violation of that one is the more specific.
  std::vector<Violation> violations;
  for (const Schema& alternative : *alternatives) {
    if (IsValid(alternative, value)) {
      if (keyword == "anyOf") return true;
      ++match_count;
    } else if (violation_.value != &value || violation_.keyword != "type") {
      violations.push_back(violation_);
    }
  }
  if (match_count > 0 || violations.size() != 1)
    return match_count == 1 || RejectValue(value, keyword);
  violation_ = violations.front();
  return false;
}

bool SchemaValidator::MeetsConditions(const Schema& schema, const ExactJson& value) {
  if (value.is_object() && !MeetsDependencies(schema, value)) return false;
  const Schema* negated = FindKeyword(schema, "not");
  if (negated != nullptr && IsValid(*negated, value)) return RejectValue(value, "not");
  const Schema* condition = FindKeyword(schema, "if");
  if (condition == nullptr || !document_.HasConditionals()) return true;
  const Schema* branch = FindKeyword(schema, IsValid(*condition, value) ? "then" : "else");
  return branch == nullptr || IsValid(*branch, value);
}

}  // namespace codedlm::schema
