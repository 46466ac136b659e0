#pragma once

#include "model/grammar/network.h"
#include "model/grammar/schema_document.h"

namespace codedlm::model::grammar {

// Adds a rule that accepts only JSON texts that are valid for the JSON Schema `schema`, and returns
// its first node. docs/reference/structured-output.md says which of the valid texts it omits.
Result<NodeId> AddSchemaRule(Network& network, const Schema& schema);

}  // namespace codedlm::model::grammar
