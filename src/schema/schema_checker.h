#pragma once

#include "base/status.h"
#include "schema/schema_document.h"

namespace codedlm::schema {

// Checks the keywords of `root` and of the subschemas that it uses, resolves their references and
// compiles their patterns. An error names the keyword and its location. `root` must outlive the
// document.
Result<SchemaDocument> CreateSchemaDocument(const Schema& root, StepBudget& budget);

}  // namespace codedlm::schema
