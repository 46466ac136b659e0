#pragma once

#include <map>
#include <string_view>
#include <vector>

#include "schema/exact_json.h"
#include "schema/pattern.h"

namespace codedlm::schema {

using Schema = ExactJson;
// Schemas that all apply to one value.
using SchemaList = std::vector<const Schema*>;

using TypeSet = uint32_t;
inline constexpr TypeSet kNullType = 1;
inline constexpr TypeSet kBooleanType = 2;
inline constexpr TypeSet kIntegerType = 4;
inline constexpr TypeSet kFractionType = 8;  // The numbers that are not integers.
inline constexpr TypeSet kNumberTypes = kIntegerType | kFractionType;
inline constexpr TypeSet kStringType = 16;
inline constexpr TypeSet kArrayType = 32;
inline constexpr TypeSet kObjectType = 64;
inline constexpr TypeSet kAllTypes = 127;

// Returns 0 unless `name` is the name of a type.
TypeSet ParseTypeName(const Schema& name);
// Returns nullptr if `schema` lacks `keyword`. A null value counts as absent, except for "const".
const Schema* FindKeyword(const Schema& schema, std::string_view keyword);
// Returns the value of `keyword`, or null, over which iteration visits nothing.
const Schema& GetKeyword(const Schema& schema, std::string_view keyword);
uint32_t GetCount(const Schema& schema, std::string_view keyword, uint32_t fallback);
// Returns the types that the keywords "type" and "nullable" allow.
TypeSet GetAllowedTypes(const Schema& schema);
// Returns the schemas of an array's leading items, or null.
const Schema& GetPrefixItems(const Schema& schema);
const Schema* FindItemSchema(const Schema& schema, size_t index);

// One JSON Schema with the subschemas that it uses, whose keywords are well-formed and supported.
// CreateSchemaDocument creates it.
class SchemaDocument {
 public:
  // Before draft 6, 1.0 and 1e2 are not integers.
  bool HasLiteralIntegers() const { return draft_ < 6; }
  bool HasConditionals() const { return draft_ >= 7; }
  TypeSet GetValueType(const ExactJson& value) const;

  // Fails if an annotation looks like a misspelled rule, which would not be validated.
  const Status& GetSpellingStatus() const { return spelling_status_; }

  // Whether `schema` has keywords to apply other than "$ref" and "allOf".
  bool HasOwnKeywords(const Schema& schema) const { return schemas_.at(&schema).has_own_keywords; }
  // Returns the targets of "$ref" and "allOf".
  const SchemaList& GetConjuncts(const Schema& schema) const {
    return schemas_.at(&schema).conjuncts;
  }
  // Returns nullptr unless `value` is a schema with a "$ref".
  const Schema* FindReferenceTarget(const ExactJson& value) const;
  // Returns `schemas` and all their conjuncts, each once.
  SchemaList ListConjuncts(const SchemaList& schemas, StepBudget& budget) const;
  // Adds the conjuncts, and drops the schemas that say nothing else.
  SchemaList ExpandSchemas(const SchemaList& schemas, StepBudget& budget) const;

  // Returns the automaton of "pattern", or of "format" unless that is an annotation.
  const PatternAutomaton* FindAutomaton(const Schema& schema, std::string_view keyword) const;
  // `pattern` is a name in "patternProperties".
  const PatternAutomaton& GetAutomaton(const std::string& pattern) const {
    return patterns_.at(pattern);
  }
  SchemaList ListPropertySchemas(const Schema& schema, const std::string& name,
                                 StepBudget& budget) const;

 private:
  friend class SchemaChecker;

  struct CheckedSchema {
    bool is_checked = false;  // False while its check is running.
    bool has_own_keywords = false;
    SchemaList conjuncts;
  };

  int draft_ = 2020;
  Status spelling_status_;
  std::map<const Schema*, CheckedSchema> schemas_;
  std::map<std::string, PatternAutomaton> patterns_;
  std::map<std::string, PatternAutomaton> formats_;
};

}  // namespace codedlm::schema
