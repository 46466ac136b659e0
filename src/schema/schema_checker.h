#pragma once

#include <set>
#include <string>
#include <string_view>

#include "base/status.h"
#include "schema/schema_document.h"

namespace codedlm::schema {

// Checks the keywords of `root` and of the subschemas that it uses, resolves their references and
// compiles their patterns. An error names the keyword and its location. `root` must outlive the
// document.
Result<SchemaDocument> CreateSchemaDocument(const Schema& root, StepBudget& budget);

// Returns the names in "properties" of the schema `text`, and of the schemas that its "$ref",
// "allOf", "anyOf" and "oneOf" lead to. `text` is untrusted, and its malformed parts are skipped.
std::set<std::string> ListPropertyNames(std::string_view text);

}  // namespace codedlm::schema
