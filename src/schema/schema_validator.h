#pragma once

#include <map>
#include <set>
#include <string>

#include "schema/schema_document.h"

namespace codedlm::schema {

// Decides exactly whether values are valid for the schemas of one document. It remembers values by
// their address, so they must outlive it. No result has a meaning once the budget is exceeded.
class SchemaValidator {
 public:
  struct Violation {
    const ExactJson* value = nullptr;
    std::string_view keyword;  // Empty if the value's schema is false.
  };

  SchemaValidator(const SchemaDocument& document, StepBudget& budget)
      : document_(document), budget_(budget) {}

  bool IsValid(const Schema& schema, const ExactJson& value);
  // Returns the cause of the last result of false.
  const Violation& GetViolation() const { return violation_; }

 private:
  // Records a violation, and returns false.
  bool RejectValue(const ExactJson& value, std::string_view keyword);
  bool MeetsCountLimits(const Schema& schema, const ExactJson& value, size_t count,
                        std::string_view min_keyword, std::string_view max_keyword);
  std::string FormatValue(const ExactJson& value);

  // Ignores the keywords of `schema` that apply other schemas to `value` itself.
  bool MeetsOwnKeywords(const Schema& schema, const ExactJson& value);
  bool MeetsEnum(const Schema& schema, const ExactJson& value);
  bool MeetsNumberKeywords(const Schema& schema, const ExactJson& value);
  bool MeetsStringKeywords(const Schema& schema, const ExactJson& value);
  bool MeetsArrayKeywords(const Schema& schema, const ExactJson& value);
  bool MeetsObjectKeywords(const Schema& schema, const ExactJson& value);
  bool MeetsDependencies(const Schema& schema, const ExactJson& value);
  bool MeetsChoice(const Schema& schema, const ExactJson& value, std::string_view keyword);
  bool MeetsConditions(const Schema& schema, const ExactJson& value);

  const SchemaDocument& document_;
  StepBudget& budget_;
  size_t depth_ = 0;
  Violation violation_;
  // For objects and arrays, so that nested alternatives take no exponential time.
  std::map<std::pair<const Schema*, const ExactJson*>, std::optional<Violation>> results_;
  std::map<const Schema*, std::set<std::string>> canonical_enums_;
};

}  // namespace codedlm::schema
