#include "schema/schema_document.h"

#include <algorithm>
#include <cmath>
#include <set>

namespace codedlm::schema {

TypeSet ParseTypeName(const Schema& name) {
  static const std::map<std::string, TypeSet> kTypes = {
      {"null", kNullType},       {"boolean", kBooleanType},
      {"integer", kIntegerType}, {"number", kIntegerType | kFractionType},
      {"string", kStringType},   {"array", kArrayType},
      {"object", kObjectType}};
  const auto type = name.is_string() ? kTypes.find(name.get<std::string>()) : kTypes.end();
  return type == kTypes.end() ? 0 : type->second;
}

const Schema* FindKeyword(const Schema& schema, std::string_view keyword) {
  const auto value = schema.find(keyword);
  return value == schema.end() || (value->is_null() && keyword != "const") ? nullptr : &*value;
}

const Schema& GetKeyword(const Schema& schema, std::string_view keyword) {
  static const Schema kNull;
  const Schema* value = FindKeyword(schema, keyword);
  return value != nullptr ? *value : kNull;
}

uint32_t GetCount(const Schema& schema, std::string_view keyword, uint32_t fallback) {
  return ReadCount(GetKeyword(schema, keyword)).value_or(fallback);
}

TypeSet GetAllowedTypes(const Schema& schema) {
  const Schema* names = FindKeyword(schema, "type");
  if (names == nullptr) return schema == false ? 0 : kAllTypes;
  TypeSet types = GetKeyword(schema, "nullable") == true ? kNullType : 0;
  // Iteration over a string visits the string.
  for (const Schema& name : *names) types |= ParseTypeName(name);
  return types;
}

// Before draft 2020-12, an array in "items" held the prefix, and "additionalItems" the rest.
const Schema& GetPrefixItems(const Schema& schema) {
  return GetKeyword(schema, GetKeyword(schema, "items").is_array() ? "items" : "prefixItems");
}

const Schema* FindItemSchema(const Schema& schema, size_t index) {
  if (const Schema& prefix = GetPrefixItems(schema); index < prefix.size()) return &prefix[index];
  return FindKeyword(schema, GetKeyword(schema, "items").is_array() ? "additionalItems" : "items");
}

TypeSet SchemaDocument::GetValueType(const ExactJson& value) const {
  if (!IsNumber(value)) return ParseTypeName(value.type_name());
  const std::string text(GetNumberText(value));
  // Clients read 1e999 as infinity.
  const bool is_integer = text.find_first_of(".eE") == std::string::npos ||
                          (!HasLiteralIntegers() && Decimal(value).IsInteger() &&
                           std::isfinite(std::strtod(text.c_str(), nullptr)));
  return is_integer ? kIntegerType : kFractionType;
}

const Schema* SchemaDocument::FindReferenceTarget(const ExactJson& value) const {
  const auto entry = schemas_.find(&value);
  if (entry == schemas_.end() || FindKeyword(value, "$ref") == nullptr) return nullptr;
  return entry->second.conjuncts.front();  // "$ref" sorts before "allOf".
}

SchemaList SchemaDocument::ListConjuncts(const SchemaList& schemas, StepBudget& budget) const {
  SchemaList expanded_schemas;
  std::set<const Schema*> visited_schemas;
  SchemaList stack(schemas.rbegin(), schemas.rend());
  while (!stack.empty() && budget.ChargeSteps(3 * kStepsPerLookup)) {
    const Schema* schema = stack.back();
    stack.pop_back();
    if (!visited_schemas.insert(schema).second) continue;
    const CheckedSchema& checked = schemas_.at(schema);
    expanded_schemas.push_back(schema);
    stack.insert(stack.end(), checked.conjuncts.rbegin(), checked.conjuncts.rend());
  }
  return expanded_schemas;
}

SchemaList SchemaDocument::ExpandSchemas(const SchemaList& schemas, StepBudget& budget) const {
  SchemaList expanded_schemas = ListConjuncts(schemas, budget);
  std::erase_if(expanded_schemas,
                [this](const Schema* schema) { return !HasOwnKeywords(*schema); });
  return expanded_schemas;
}

const PatternAutomaton* SchemaDocument::FindAutomaton(const Schema& schema,
                                                      std::string_view keyword) const {
  const Schema* value = FindKeyword(schema, keyword);
  if (value == nullptr) return nullptr;
  const auto& automata = keyword == "format" ? formats_ : patterns_;
  const auto entry = automata.find(value->get_ref<const std::string&>());
  return entry == automata.end() ? nullptr : &entry->second;
}

SchemaList SchemaDocument::ListPropertySchemas(const Schema& schema, const std::string& name,
                                               StepBudget& budget) const {
  SchemaList schemas;
  if (const Schema* declared = FindKeyword(GetKeyword(schema, "properties"), name))
    schemas.push_back(declared);
  budget.ChargeSteps(3 * kStepsPerLookup);
  for (const auto& member : GetKeyword(schema, "patternProperties").items()) {
    if (!budget.ChargeSteps(kStepsPerLookup + 3 * name.size())) break;
    if (GetAutomaton(member.key()).MatchText(name)) schemas.push_back(&member.value());
  }
  const Schema* additional = FindKeyword(schema, "additionalProperties");
  if (schemas.empty() && additional != nullptr) schemas.push_back(additional);
  return schemas;
}

}  // namespace codedlm::schema
