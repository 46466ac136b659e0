#pragma once

#include <string>

#include "base/status.h"
#include "schema/exact_json.h"
#include "schema/schema_document.h"

namespace codedlm::schema {

// The only member of the object that encloses a value which cannot be an object itself.
inline constexpr std::string_view kWrapperName = "answer";

// What a prompt shows of a schema. It guides the model, and has no effect on the validation.
struct SchemaOutline {
  std::string text;                // Indented JSON with placeholders, such as `"low": <number>`.
  bool is_wrapped = false;         // `text` has the value as the member kWrapperName.
  bool has_required_name = false;  // The value is an object with at least one member.
};

// Properties are listed in the order of `members`, which describes the tree that holds `root`.
// Fails as CreateSchemaDocument does, or if `root` allows no type.
Result<SchemaOutline> CreateSchemaOutline(const Schema& root, const MemberInfo& members);

}  // namespace codedlm::schema
