#include "model/grammar/schema_document.h"

#include <algorithm>
#include <charconv>
#include <cmath>
#include <optional>
#include <set>

namespace codedlm::model::grammar {
namespace {

constexpr int kMaxReferenceDepth = 64;
constexpr size_t kMaxQuotedSize = 100;

TypeSet ParseTypeName(const Schema& name) {
  static const std::map<std::string, TypeSet> kTypes = {
      {"null", kNullType},       {"boolean", kBooleanType},
      {"integer", kIntegerType}, {"number", kIntegerType | kFractionType},
      {"string", kStringType},   {"array", kArrayType},
      {"object", kObjectType}};
  const auto type = name.is_string() ? kTypes.find(name.get<std::string>()) : kTypes.end();
  return type == kTypes.end() ? 0 : type->second;
}

bool IsAnyValue(const Schema& /*value*/) { return true; }
bool IsString(const Schema& value) { return value.is_string(); }
bool IsBoolean(const Schema& value) { return value.is_boolean(); }
bool IsNumber(const Schema& value) { return value.is_number(); }
bool IsArray(const Schema& value) { return value.is_array(); }
bool IsExclusiveBound(const Schema& value) { return value.is_number() || value.is_boolean(); }
bool IsCount(const Schema& value) {
  return GetValueType(value) == kIntegerType && value.get<double>() >= 0;
}
bool IsSchema(const Schema& value) { return value.is_object() || value.is_boolean(); }
bool IsSchemaArray(const Schema& value) {
  return value.is_array() && std::all_of(value.begin(), value.end(), IsSchema);
}
bool IsSchemaMap(const Schema& value) {
  return value.is_object() && std::all_of(value.begin(), value.end(), IsSchema);
}
bool IsItems(const Schema& value) { return IsSchema(value) || IsSchemaArray(value); }
bool IsStringArray(const Schema& value) {
  return value.is_array() && std::all_of(value.begin(), value.end(), IsString);
}
bool IsTypeList(const Schema& value) {
  // Iteration over a string visits the string.
  return !value.is_object() && std::all_of(value.begin(), value.end(), ParseTypeName);
}

struct KeywordRule {
  bool (*is_valid)(const Schema&);
  std::string_view expected_value;
  TypeSet restricted_types = 0;  // 0 for a keyword that applies to all types.
};

const std::map<std::string, KeywordRule> kKeywordRules = {
    {"$ref", {IsString, "a string"}},
    {"allOf", {IsSchemaArray, "an array of schemas"}},
    {"anyOf", {IsSchemaArray, "an array of schemas"}},
    {"oneOf", {IsSchemaArray, "an array of schemas"}},
    {"type",
     {IsTypeList,
      "null, boolean, integer, number, string, array or object, or an array of these names"}},
    {"nullable", {IsBoolean, "true or false"}},
    {"enum", {IsArray, "an array"}},
    {"const", {IsAnyValue, ""}},
    {"minimum", {IsNumber, "a number", kIntegerType | kFractionType}},
    {"maximum", {IsNumber, "a number", kIntegerType | kFractionType}},
    {"exclusiveMinimum", {IsExclusiveBound, "a number", kIntegerType | kFractionType}},
    {"exclusiveMaximum", {IsExclusiveBound, "a number", kIntegerType | kFractionType}},
    {"minLength", {IsCount, "a non-negative integer", kStringType}},
    {"maxLength", {IsCount, "a non-negative integer", kStringType}},
    {"pattern", {IsString, "a string", kStringType}},
    {"format", {IsString, "a string"}},
    {"items", {IsItems, "a schema", kArrayType}},
    {"prefixItems", {IsSchemaArray, "an array of schemas", kArrayType}},
    {"additionalItems", {IsSchema, "a schema", kArrayType}},
    {"minItems", {IsCount, "a non-negative integer", kArrayType}},
    {"maxItems", {IsCount, "a non-negative integer", kArrayType}},
    {"properties", {IsSchemaMap, "an object of schemas", kObjectType}},
    {"required", {IsStringArray, "an array of strings", kObjectType}},
    {"additionalProperties", {IsSchema, "a schema", kObjectType}},
    {"propertyNames", {IsSchema, "a schema", kObjectType}}};

// Whether the keyword cannot make a value invalid.
bool IsAnnotation(const std::string& keyword, const Schema& value) {
  static const std::set<std::string> kAnnotations = {"$schema",
                                                     "$id",
                                                     "$comment",
                                                     "$defs",
                                                     "definitions",
                                                     "title",
                                                     "description",
                                                     "default",
                                                     "examples",
                                                     "example",
                                                     "deprecated",
                                                     "readOnly",
                                                     "writeOnly",
                                                     "contentEncoding",
                                                     "contentMediaType",
                                                     "contentSchema",
                                                     "discriminator",
                                                     "externalDocs",
                                                     "markdownDescription",
                                                     "enumNames",
                                                     "propertyOrdering",
                                                     "name",
                                                     "strict"};
  return kAnnotations.contains(keyword) || keyword.starts_with("x-") ||
         (value.is_null() && keyword != "const") || (keyword == "uniqueItems" && value == false) ||
         (keyword == "minProperties" && value == 0);
}

// Returns the JSON pointer from `value` to `target`.
std::optional<std::string> FindLocation(const Schema& value, const Schema& target) {
  if (&value == &target) return "";
  if (!value.is_structured()) return std::nullopt;
  for (const auto& member : value.items()) {
    if (const auto location = FindLocation(member.value(), target)) {
      return (Schema::json_pointer() / member.key()).to_string() + *location;
    }
  }
  return std::nullopt;
}

// Escapes `text` as in JSON, and shortens it for an error message.
std::string AbbreviateText(std::string_view text) {
  const std::string quoted_text =
      Schema(text.substr(0, kMaxQuotedSize)).dump(-1, ' ', false, Schema::error_handler_t::ignore);
  return quoted_text.substr(1, quoted_text.size() - 2) +
         (text.size() > kMaxQuotedSize ? "..." : "");
}

std::string DecodePercentEscapes(std::string_view text) {
  std::string bytes;
  while (!text.empty()) {
    uint8_t byte = 0;
    const bool is_escape =
        text.size() >= 3 && text[0] == '%' &&
        std::from_chars(text.begin() + 1, text.begin() + 3, byte, 16).ptr == text.begin() + 3;
    bytes += is_escape ? static_cast<char>(byte) : text[0];
    text.remove_prefix(is_escape ? 3 : 1);
  }
  return bytes;
}

}  // namespace

const Schema* FindKeyword(const Schema& schema, const std::string& keyword) {
  const auto value = schema.find(keyword);
  return value == schema.end() || (value->is_null() && keyword != "const") ? nullptr : &*value;
}

TypeSet GetValueType(const Schema& value) {
  if (!value.is_number()) return ParseTypeName(value.type_name());
  return std::trunc(value.get<double>()) == value.get<double>() ? kIntegerType : kFractionType;
}

TypeSet IntersectTypes(const SchemaList& schemas) {
  TypeSet common_types = kAllTypes;
  for (const Schema* schema : schemas) {
    if (*schema == false) return 0;
    const Schema* names = FindKeyword(*schema, "type");
    if (names == nullptr) continue;
    const Schema* nullable = FindKeyword(*schema, "nullable");
    TypeSet types = nullable != nullptr && *nullable == true ? kNullType : 0;
    for (const Schema& name : *names) types |= ParseTypeName(name);
    common_types &= types;
  }
  return common_types;
}

Result<SchemaList> SchemaDocument::ExpandSchemas(const SchemaList& schemas) {
  SchemaList expanded_schemas;
  std::set<const Schema*> visited_schemas;
  SchemaList stack(schemas.rbegin(), schemas.rend());
  while (!stack.empty()) {
    const Schema* schema = stack.back();
    stack.pop_back();
    if (!visited_schemas.insert(schema).second) continue;
    CODEDLM_RETURN_IF_ERROR(CheckSchema(*schema, 0));
    const CheckedSchema& checked = checked_schemas_[schema];
    if (checked.has_assertions) expanded_schemas.push_back(schema);
    stack.insert(stack.end(), checked.conjuncts.rbegin(), checked.conjuncts.rend());
    CODEDLM_RETURN_IF_ERROR(
        network_.ChargeSteps(kStepsPerLookup * (schema->size() + checked.conjuncts.size() + 1)));
  }
  return expanded_schemas;
}

Status SchemaDocument::RejectKeyword(const Schema& schema, std::string_view keyword,
                                     std::string_view problem) const {
  return MakeError(StatusCode::kInvalidArgument, "the keyword '{}' at #{} {}",
                   AbbreviateText(keyword),
                   AbbreviateText(FindLocation(root_, schema).value_or("")), problem);
}

Status SchemaDocument::CheckOnlyEnumApplies(const SchemaList& schemas, TypeSet types) const {
  for (const Schema* schema : schemas) {
    for (const auto& [keyword, rule] : kKeywordRules) {
      if ((rule.restricted_types & types) != 0 && FindKeyword(*schema, keyword) != nullptr) {
        return RejectKeyword(*schema, keyword, "is not supported together with enum or const");
      }
    }
  }
  return {};
}

Status SchemaDocument::CheckSchema(const Schema& schema, int depth) {
  const auto [entry, is_new] = checked_schemas_.try_emplace(&schema);
  if (entry->second.is_checked) return {};
  if (!is_new) return RejectKeyword(schema, "$ref", "forms a cycle outside any object or array");
  if (depth > kMaxReferenceDepth) {
    return RejectKeyword(schema, "$ref",
                         fmt::format("is in a chain of more than {}", kMaxReferenceDepth));
  }
  entry->second.has_assertions = schema == false;
  if (schema.is_object()) {
    for (const auto& member : schema.items()) {
      if (IsAnnotation(member.key(), member.value())) continue;
      CODEDLM_RETURN_IF_ERROR(CheckKeyword(schema, member.key(), depth));
    }
  }
  entry->second.is_checked = true;
  return {};
}

Status SchemaDocument::CheckKeyword(const Schema& schema, const std::string& keyword, int depth) {
  const auto rule = kKeywordRules.find(keyword);
  if (rule == kKeywordRules.end()) return RejectKeyword(schema, keyword, "is not supported");
  const Schema& value = schema[keyword];
  if (!rule->second.is_valid(value)) {
    return RejectKeyword(schema, keyword, fmt::format("must be {}", rule->second.expected_value));
  }
  CheckedSchema& checked = checked_schemas_[&schema];
  if (keyword == "$ref") {
    CODEDLM_ASSIGN_OR_RETURN(const Schema* target, ResolveReference(schema));
    checked.conjuncts.push_back(target);
    return CheckSchema(*target, depth + 1);
  }
  checked.has_assertions |= keyword != "allOf";
  if (!keyword.ends_with("Of")) return {};
  for (const Schema& subschema : value) {
    if (keyword == "allOf") checked.conjuncts.push_back(&subschema);
    CODEDLM_RETURN_IF_ERROR(CheckSchema(subschema, depth + 1));
  }
  return {};
}

Result<const Schema*> SchemaDocument::ResolveReference(const Schema& schema) const {
  const std::string& reference = schema["$ref"].get_ref<const std::string&>();
  const auto reject_reference = [&] {
    return RejectKeyword(
        schema, "$ref",
        fmt::format("must point to a schema in this document, such as #/$defs/NAME, but is {}",
                    AbbreviateText(reference)));
  };
  if (!reference.starts_with("#")) return reject_reference();
  try {
    const Schema& target =
        root_.at(Schema::json_pointer(DecodePercentEscapes(reference.substr(1))));
    return IsSchema(target) ? Result<const Schema*>(&target) : reject_reference();
  } catch (const Schema::exception&) {
    return reject_reference();
  }
}

}  // namespace codedlm::model::grammar
