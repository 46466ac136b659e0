#include "schema/compiled_schema.h"

#include "base/utf8.h"
#include "schema/schema_checker.h"
#include "schema/schema_validator.h"

namespace codedlm::schema {
namespace {

constexpr size_t kMaxSchemaDepth = 64;

Status MakeViolationError(const ExactJson& root, const SchemaValidator::Violation& violation) {
  const auto& [value, keyword] = violation;
  return MakeError(
      StatusCode::kInvalidArgument, "the value {}at {} {}",
      value->is_structured() ? ""
      : value->is_string()
          ? fmt::format(R"("{}" )", AbbreviateText(value->get_ref<const std::string&>()))
          : AbbreviateText(FormatExactJson(*value)) + " ",
      FormatLocation(root, *value),
      keyword.empty() ? "is not allowed" : fmt::format("breaks the keyword '{}'", keyword));
}

}  // namespace

Result<CompiledSchema> CompiledSchema::Compile(std::string_view text, StepBudget& budget) {
  std::optional<ExactJson> value = ParseExactJson(text, kMaxSchemaDepth);
  if (!value) {
    return MakeError(StatusCode::kInvalidArgument, "the schema is not JSON of at most {} levels",
                     kMaxSchemaDepth);
  }
  auto root = std::make_unique<const Schema>(*std::move(value));
  CODEDLM_ASSIGN_OR_RETURN(SchemaDocument document, CreateSchemaDocument(*root, budget));
  return CompiledSchema(std::move(root), std::move(document));
}

Status CompiledSchema::ValidateText(std::string_view text, StepBudget& budget) const {
  if (!budget.ChargeSteps(kStepsPerLookup * (text.size() + 10)))
    return StepBudget::MakeLimitError();
  MemberInfo members;
  const std::optional<ExactJson> value = ParseExactJson(text, kMaxAnswerDepth, &members);
  // The parser skips a byte order mark, which the parsers of clients reject.
  if (!value || SkipByteOrderMark(text).size() != text.size()) {
    return MakeError(StatusCode::kInvalidArgument,
                     "it is not exactly one JSON value of at most {} levels", kMaxAnswerDepth);
  }
  // Parsers differ in which value of a repeated name they keep.
  if (members.repeated_name) {
    return MakeError(StatusCode::kInvalidArgument, R"(an object repeats the name "{}")",
                     AbbreviateText(*members.repeated_name));
  }
  SchemaValidator validator(document_, budget);
  const bool is_valid = validator.IsValid(*root_, *value);
  if (budget.IsExceeded()) return StepBudget::MakeLimitError();
  return is_valid ? Status() : MakeViolationError(*value, validator.GetViolation());
}

}  // namespace codedlm::schema
