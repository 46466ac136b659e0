#pragma once

#include "schema/schema_document.h"
#include "schema/text_rules.h"

namespace codedlm::schema {

// Adds a rule that accepts every value that is valid for `root`, the schema of `document`, and
// returns its first node. docs/reference/structured-output.md says which keywords it enforces;
// SchemaValidator checks the others.
Result<NodeId> AddSchemaRule(Network& network, TextRules& text_rules,
                             const SchemaDocument& document, const Schema& root);

}  // namespace codedlm::schema
