#include "schema/schema_checker.h"

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>
#include <deque>

#include "base/percent_escapes.h"
#include "schema/string_formats.h"

namespace codedlm::schema {
namespace {

constexpr int kMaxReferenceDepth = 64;
// Of a count or a divisor, which is read again at each use.
constexpr size_t kMaxShortNumberSize = 32;

bool IsAnyValue(const Schema& /*value*/) { return true; }
bool IsNoValue(const Schema& /*value*/) { return false; }
bool IsString(const Schema& value) { return value.is_string(); }
bool IsBoolean(const Schema& value) { return value.is_boolean(); }
bool IsArray(const Schema& value) { return value.is_array(); }
bool IsExclusiveBound(const Schema& value) { return IsNumber(value) || value.is_boolean(); }
bool IsShortNumber(const Schema& value) {
  return IsNumber(value) && GetNumberText(value).size() <= kMaxShortNumberSize;
}
bool IsCount(const Schema& value) { return IsShortNumber(value) && ReadCount(value); }
bool IsDivisor(const Schema& value) {
  return IsShortNumber(value) && Decimal(value).sign > 0 &&
         Decimal(value).digits.size() <= Decimal::kMaxDivisorDigitCount;
}
bool IsSchema(const Schema& value) { return value.is_object() || value.is_boolean(); }
template <bool (*IsElement)(const Schema&)>
bool IsArrayOf(const Schema& value) {
  return value.is_array() && std::all_of(value.begin(), value.end(), IsElement);
}
template <bool (*IsElement)(const Schema&)>
bool IsObjectOf(const Schema& value) {
  return value.is_object() && std::all_of(value.begin(), value.end(), IsElement);
}
bool IsItems(const Schema& value) { return IsSchema(value) || IsArrayOf<IsSchema>(value); }
bool IsDependency(const Schema& value) { return IsSchema(value) || IsArrayOf<IsString>(value); }
bool IsTypeList(const Schema& value) {
  return !value.is_object() && std::all_of(value.begin(), value.end(), ParseTypeName);
}

struct KeywordRule {
  // What the schemas in the keyword's value apply to.
  enum class Scope { kNone, kSameValue, kChildren };

  bool (*is_valid)(const Schema&);
  std::string_view problem;
  Scope scope = Scope::kNone;
  bool is_map = false;  // Its value's members are schemas.
};

// Any other keyword is an annotation.
const std::map<std::string, KeywordRule>& GetKeywordRules() {
  using enum KeywordRule::Scope;
  constexpr KeywordRule kString = {IsString, "must be a string"};
  constexpr KeywordRule kBoolean = {IsBoolean, "must be true or false"};
  constexpr KeywordRule kNumber = {IsNumber, "must be a number"};
  constexpr KeywordRule kExclusiveBound = {IsExclusiveBound, "must be a number"};
  constexpr KeywordRule kCount = {IsCount, "must be a non-negative integer"};
  constexpr KeywordRule kCondition = {IsSchema, "must be a schema", kSameValue};
  constexpr KeywordRule kChild = {IsSchema, "must be a schema", kChildren};
  constexpr KeywordRule kCombination = {IsArrayOf<IsSchema>, "must be an array of schemas",
                                        kSameValue};
  constexpr KeywordRule kProperties = {IsObjectOf<IsSchema>, "must be an object of schemas",
                                       kChildren, true};
  constexpr KeywordRule kDependencies = {IsObjectOf<IsDependency>,
                                         "must be an object of schemas or of arrays of strings",
                                         kSameValue, true};
  constexpr KeywordRule kUnsupported = {IsNoValue, "is not supported"};
  // clang-format off
  static const std::map<std::string, KeywordRule> kRules = {
      {"$ref", kString}, {"allOf", kCombination}, {"anyOf", kCombination}, {"oneOf", kCombination},
      {"not", kCondition}, {"if", kCondition}, {"then", kCondition}, {"else", kCondition},
      {"type", {IsTypeList, "must be null, boolean, integer, number, string, array or object, or "
                            "an array of these names"}},
      {"nullable", kBoolean}, {"enum", {IsArray, "must be an array"}}, {"const", {IsAnyValue, ""}},
      {"minimum", kNumber}, {"exclusiveMinimum", kExclusiveBound},
      {"maximum", kNumber}, {"exclusiveMaximum", kExclusiveBound},
      {"multipleOf", {IsDivisor, "must be a positive number of up to 18 significant digits"}},
      {"minLength", kCount}, {"maxLength", kCount}, {"pattern", kString}, {"format", kString},
      {"items", {IsItems, "must be a schema", kChildren}}, {"additionalItems", kChild},
      {"prefixItems", {IsArrayOf<IsSchema>, "must be an array of schemas", kChildren}},
      {"minItems", kCount}, {"maxItems", kCount}, {"uniqueItems", kBoolean},
      {"contains", kChild}, {"minContains", kCount}, {"maxContains", kCount},
      {"properties", kProperties}, {"patternProperties", kProperties},
      {"additionalProperties", kChild}, {"propertyNames", kChild},
      {"required", {IsArrayOf<IsString>, "must be an array of strings"}},
      {"minProperties", kCount}, {"maxProperties", kCount}, {"dependencies", kDependencies},
      {"dependentRequired", kDependencies}, {"dependentSchemas", kDependencies},
      {"unevaluatedItems", kUnsupported}, {"unevaluatedProperties", kUnsupported},
      {"$dynamicRef", kUnsupported}, {"$recursiveRef", kUnsupported},
      {"divisibleBy", kUnsupported}, {"disallow", kUnsupported}};
  // clang-format on
  return kRules;
}

// Whether `name` differs from `keyword` only in case, "_" and "-", or else by one edit. Short
// keywords are one edit from ordinary words, as "const" is from "cost".
bool IsMisspelling(std::string_view name, std::string_view keyword) {
  constexpr size_t kMinEditedSize = 6;
  if (name.size() > 2 * keyword.size() || name.starts_with("x-")) return false;
  std::string actual = boost::algorithm::to_lower_copy(std::string(name));
  std::erase_if(actual, [](char byte) { return byte == '_' || byte == '-'; });
  const std::string expected = boost::algorithm::to_lower_copy(std::string(keyword));
  if (actual == expected || keyword.size() < kMinEditedSize) return actual == expected;
  const auto [actual_start, expected_start] =
      std::mismatch(actual.begin(), actual.end(), expected.begin(), expected.end());
  const auto [actual_end, expected_end] =
      std::mismatch(actual.rbegin(), std::reverse_iterator(actual_start), expected.rbegin(),
                    std::reverse_iterator(expected_start));
  const std::string inserted(actual_start, actual_end.base());
  const std::string removed(expected_start, expected_end.base());
  return std::max(inserted.size(), removed.size()) == 1 ||
         (removed.size() == 2 && inserted == std::string{removed[1], removed[0]});
}

const Schema* FindPointerTarget(const Schema& resource, const std::string& pointer) {
  try {
    return &resource.at(Schema::json_pointer(pointer));
  } catch (const Schema::exception&) {
    return nullptr;
  }
}

}  // namespace

class SchemaChecker {
 public:
  SchemaChecker(const Schema& root, StepBudget& budget) : root_(root), budget_(budget) {}

  Result<SchemaDocument> CheckDocument() {
    const std::string dialect = GetKeyword(root_, "$schema").dump();
    for (const int draft : {3, 4, 6, 7}) {
      if (dialect.find(fmt::format("/draft-0{}/", draft)) != std::string::npos)
        document_.draft_ = draft;
    }
    FindResources(root_, root_);
    for (pending_schemas_ = {&root_}; !pending_schemas_.empty() && !budget_.IsExceeded();
         pending_schemas_.pop_front()) {
      CODEDLM_RETURN_IF_ERROR(CheckKeywords(*pending_schemas_.front(), 0));
    }
    if (budget_.IsExceeded()) return StepBudget::MakeLimitError();
    return std::move(document_);
  }

 private:
  Status RejectKeyword(const Schema& schema, std::string_view keyword,
                       std::string_view problem) const {
    return MakeError(StatusCode::kInvalidArgument, "the keyword '{}' at {} {}", keyword,
                     FormatLocation(root_, schema), problem);
  }

  // Before draft 2019-09, "$ref" replaces the other keywords of its schema.
  bool IgnoresSiblings(const Schema& schema) const {
    return document_.draft_ <= 7 && FindKeyword(schema, "$ref") != nullptr;
  }

  // A subschema with an id is a document of its own for the references inside it.
  void FindResources(const Schema& value, const Schema& outer_resource) {
    if (!value.is_structured()) return;
    const Schema& id = GetKeyword(value, document_.draft_ < 6 ? "id" : "$id");
    const bool is_resource = id.is_string() && !id.get<std::string>().starts_with("#") &&
                             !id.get<std::string>().empty() && !IgnoresSiblings(value);
    const Schema& resource = is_resource ? value : outer_resource;
    if (value.contains("$ref")) resources_[&value] = &resource;
    for (const Schema& child : value) FindResources(child, resource);
  }

  // Returns nullptr for an annotation, of which it checks the spelling, and for an ignored rule.
  const KeywordRule* FindRule(const Schema& schema, const std::string& keyword) {
    if (FindKeyword(schema, keyword) == nullptr || (keyword != "$ref" && IgnoresSiblings(schema)))
      return nullptr;
    const auto entry = GetKeywordRules().find(keyword);
    if (entry != GetKeywordRules().end()) return &entry->second;
    for (const auto& [name, rule] : GetKeywordRules()) {
      if (document_.spelling_status_.IsOk() && IsMisspelling(keyword, name) &&
          !schema.contains(name) && rule.is_valid(schema[keyword])) {
        document_.spelling_status_ = RejectKeyword(
            schema, keyword,
            fmt::format("would not be validated; write '{}', or 'x-{}' for an annotation", name,
                        keyword));
      }
    }
    return nullptr;
  }

  Status CheckKeywords(const Schema& schema, int depth) {
    const auto [entry, is_new] = document_.schemas_.try_emplace(&schema);
    if (entry->second.is_checked) return {};
    if (!is_new) return RejectKeyword(schema, "$ref", "forms a cycle outside any object or array");
    if (depth > kMaxReferenceDepth) {
      return RejectKeyword(schema, "$ref",
                           fmt::format("is in a chain of more than {}", kMaxReferenceDepth));
    }
    entry->second.has_own_keywords = schema == false;
    for (auto member = schema.begin(); schema.is_object() && member != schema.end(); ++member) {
      const std::string& keyword = member.key();
      const KeywordRule* rule = FindRule(schema, keyword);
      if (rule == nullptr) continue;
      if (!rule->is_valid(*member)) return RejectKeyword(schema, keyword, rule->problem);
      entry->second.has_own_keywords |= keyword != "$ref" && keyword != "allOf";
      CODEDLM_RETURN_IF_ERROR(CompilePatterns(schema, keyword));
      CODEDLM_RETURN_IF_ERROR(CheckSubschemas(schema, keyword, *rule, depth));
    }
    entry->second.is_checked = true;
    return {};
  }

  Status CheckSubschemas(const Schema& schema, const std::string& keyword, const KeywordRule& rule,
                         int depth) {
    const Schema& value = schema[keyword];
    SchemaList subschemas;
    if (keyword == "$ref") {
      CODEDLM_ASSIGN_OR_RETURN(const Schema* target, ResolveReference(schema));
      subschemas = {target};
    } else if (rule.scope == KeywordRule::Scope::kNone) {
      return {};
    } else if (rule.is_map || value.is_array()) {
      for (const Schema& element : value) {
        if (IsSchema(element)) subschemas.push_back(&element);
      }
    } else {
      subschemas = {&value};
    }
    for (const Schema* subschema : subschemas) {
      if (keyword == "$ref" || keyword == "allOf")
        document_.schemas_[&schema].conjuncts.push_back(subschema);
      if (rule.scope == KeywordRule::Scope::kChildren) {
        pending_schemas_.push_back(subschema);
      } else {
        CODEDLM_RETURN_IF_ERROR(CheckKeywords(*subschema, depth + 1));
      }
    }
    return {};
  }

  Status CompilePatterns(const Schema& schema, const std::string& keyword) {
    const auto compile_pattern = [&](std::map<std::string, PatternAutomaton>& automata,
                                     const std::string& key, const std::string& pattern) {
      if (automata.contains(key)) return Status();
      Result<PatternAutomaton> automaton = CompilePattern(pattern, budget_);
      if (!automaton.IsOk())
        return RejectKeyword(schema, keyword, automaton.GetStatus().GetMessage());
      automata.emplace(key, *std::move(automaton));
      return Status();
    };
    const Schema& value = schema[keyword];
    if (keyword == "pattern") return compile_pattern(document_.patterns_, value, value);
    if (keyword == "format") {
      const std::string pattern = GetFormatPattern(value.get<std::string>());
      if (!pattern.empty()) return compile_pattern(document_.formats_, value, pattern);
    }
    if (keyword != "patternProperties") return {};
    for (const auto& member : value.items()) {
      CODEDLM_RETURN_IF_ERROR(compile_pattern(document_.patterns_, member.key(), member.key()));
    }
    return {};
  }

  Result<const Schema*> ResolveReference(const Schema& schema) const {
    const std::string& reference = schema["$ref"].get_ref<const std::string&>();
    // Generators that give each subschema an id still mean pointers from the root.
    for (const Schema* resource : {resources_.at(&schema), &root_}) {
      if (!reference.starts_with("#")) break;
      const Schema* target =
          FindPointerTarget(*resource, DecodePercentEscapes(reference.substr(1)));
      if (target != nullptr && IsSchema(*target)) return target;
    }
    return RejectKeyword(
        schema, "$ref",
        fmt::format("must point to a schema in this document, such as #/$defs/NAME, but is {}",
                    AbbreviateText(reference)));
  }

  const Schema& root_;
  StepBudget& budget_;
  SchemaDocument document_;
  std::map<const Schema*, const Schema*> resources_;  // By the schema that has a reference.
  std::deque<const Schema*> pending_schemas_;
};

Result<SchemaDocument> CreateSchemaDocument(const Schema& root, StepBudget& budget) {
  if (!IsSchema(root)) {
    return MakeError(StatusCode::kInvalidArgument, "a schema must be an object, not of type {}",
                     IsNumber(root) ? "number" : root.type_name());
  }
  return SchemaChecker(root, budget).CheckDocument();
}

std::set<std::string> ListPropertyNames(std::string_view text) {
  const Schema root = ParseExactJson(text, kMaxAnswerDepth).value_or(Schema());
  std::set<std::string> names;
  std::set<const Schema*> visited_schemas;
  SchemaList pending_schemas = {&root};
  while (!pending_schemas.empty()) {
    const Schema* schema = pending_schemas.back();
    pending_schemas.pop_back();
    if (schema == nullptr || !schema->is_object() || !visited_schemas.insert(schema).second)
      continue;
    if (const Schema& properties = GetKeyword(*schema, "properties"); properties.is_object()) {
      for (const auto& property : properties.items()) names.insert(property.key());
    }
    for (const char* keyword : {"allOf", "anyOf", "oneOf"}) {
      for (const Schema& subschema : GetKeyword(*schema, keyword))
        pending_schemas.push_back(&subschema);
    }
    const auto* reference = GetKeyword(*schema, "$ref").get_ptr<const std::string*>();
    if (reference != nullptr && reference->starts_with('#'))
      pending_schemas.push_back(
          FindPointerTarget(root, DecodePercentEscapes(reference->substr(1))));
  }
  return names;
}

}  // namespace codedlm::schema
