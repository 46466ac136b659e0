#pragma once

#include <map>
#include <nlohmann/json.hpp>
#include <string_view>
#include <vector>

#include "model/grammar/network.h"

namespace codedlm::model::grammar {

using Schema = nlohmann::ordered_json;
// Schemas that all apply to one value.
using SchemaList = std::vector<const Schema*>;

// The steps of compilation that one search in a map or a list of keywords counts as.
inline constexpr size_t kStepsPerLookup = 10;

using TypeSet = uint32_t;
inline constexpr TypeSet kNullType = 1;
inline constexpr TypeSet kBooleanType = 2;
inline constexpr TypeSet kIntegerType = 4;
inline constexpr TypeSet kFractionType = 8;  // The numbers that are not integers.
inline constexpr TypeSet kStringType = 16;
inline constexpr TypeSet kArrayType = 32;
inline constexpr TypeSet kObjectType = 64;
inline constexpr TypeSet kAllTypes = 127;

// Returns nullptr if `schema` lacks `keyword`. A null value counts as absent, except for "const".
const Schema* FindKeyword(const Schema& schema, const std::string& keyword);
TypeSet GetValueType(const Schema& value);
// Returns the types that the keywords "type" and "nullable" of all `schemas` allow.
TypeSet IntersectTypes(const SchemaList& schemas);

// One JSON Schema with its subschemas, whose keywords are checked when they are first used.
class SchemaDocument {
 public:
  // Charges its work to `network`.
  SchemaDocument(const Schema& root, Network& network) : root_(root), network_(network) {}

  // Adds the targets of "$ref" and "allOf", and drops the schemas that say nothing else.
  Result<SchemaList> ExpandSchemas(const SchemaList& schemas);

  // Returns the error "'KEYWORD' at LOCATION PROBLEM", where the location is a JSON pointer.
  Status RejectKeyword(const Schema& schema, std::string_view keyword,
                       std::string_view problem) const;
  // Fails if `schemas` restrict values of `types` by another keyword than type, enum and const.
  Status CheckOnlyEnumApplies(const SchemaList& schemas, TypeSet types) const;

 private:
  struct CheckedSchema {
    bool is_checked = false;  // False while its check is running.
    bool has_assertions = false;
    SchemaList conjuncts;
  };

  Status CheckSchema(const Schema& schema, int depth);
  Status CheckKeyword(const Schema& schema, const std::string& keyword, int depth);
  Result<const Schema*> ResolveReference(const Schema& schema) const;

  const Schema& root_;
  Network& network_;
  std::map<const Schema*, CheckedSchema> checked_schemas_;
};

}  // namespace codedlm::model::grammar
