#pragma once

#include <memory>
#include <string_view>

#include "base/status.h"
#include "schema/schema_document.h"

namespace codedlm::schema {

// A JSON Schema that is ready to validate texts. Immutable, so any thread may call it.
class CompiledSchema {
 public:
  // `text` is untrusted. An error names the keyword and its location, or the exceeded `budget`.
  static Result<CompiledSchema> Compile(std::string_view text, StepBudget& budget);

  // Succeeds if `text` is one JSON value of at most kMaxAnswerDepth levels that repeats no name
  // within an object and is valid for the schema. Fails if `budget` is exceeded.
  Status ValidateText(std::string_view text, StepBudget& budget) const;

  const Status& GetSpellingStatus() const { return document_.GetSpellingStatus(); }

 private:
  CompiledSchema(std::unique_ptr<const Schema> root, SchemaDocument document)
      : root_(std::move(root)), document_(std::move(document)) {}

  std::unique_ptr<const Schema> root_;  // `document_` has its address.
  SchemaDocument document_;
};

}  // namespace codedlm::schema
