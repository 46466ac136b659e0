#pragma once

#include <optional>
#include <string>
#include <vector>

#include "model/grammar/number_rule.h"
#include "model/grammar/schema_document.h"

// Combines the keywords of expanded schemas that all apply to one value.

namespace codedlm::model::grammar {

// Returns the values of an allowed type that every "enum" and "const" lists, or nullopt if
// `schemas` have neither keyword.
std::optional<SchemaList> IntersectEnums(const SchemaList& schemas);

// Return the largest and the smallest value of `keyword`; 0 and kUnlimitedCount if there is none.
uint32_t GetMinCount(const SchemaList& schemas, const std::string& keyword);
uint32_t GetMaxCount(const SchemaList& schemas, const std::string& keyword);

NumberLimits MergeNumberLimits(const SchemaList& schemas, bool is_integer);

// Returns the schemas of an array's item at `index`.
SchemaList ListItemSchemas(const SchemaList& schemas, size_t index);
// Returns the number of leading items that have schemas of their own.
size_t CountPrefixItems(const SchemaList& schemas);

struct Property {
  std::string name;
  bool is_required = false;
};

// Returns the declared properties in their order, and then the required ones that are not declared.
std::vector<Property> ListProperties(const SchemaList& schemas);
// Returns the schemas of the property `name`, or of an undeclared property if it is null.
SchemaList ListPropertySchemas(const SchemaList& schemas, const std::string* name);

}  // namespace codedlm::model::grammar
