#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "schema/schema_document.h"

// The keywords that an outline shows as text. Every keyword is part of the outline's structure, is
// listed as having no meaning for the model, or becomes a note.

namespace codedlm::schema {

// Adds the limits that `schemas` set for values of `types` to `notes`.
void AddLimitNotes(const SchemaList& schemas, TypeSet types, std::vector<std::string>& notes);

// Returns the notes for all other keywords of `schemas` and of their conjuncts. A title is omitted
// if it repeats `label`, which names the value and is empty for the root.
std::vector<std::string> ListKeywordNotes(const SchemaDocument& document, const SchemaList& schemas,
                                          std::string_view label, StepBudget& budget);

}  // namespace codedlm::schema
