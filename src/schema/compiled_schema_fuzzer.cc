#include "base/utf8.h"
#include "schema/compiled_schema.h"
#include "schema/schema_outline.h"

namespace codedlm::schema {
namespace {

bool IsJsonText(std::string_view text) {
  try {
    return !nlohmann::json::parse(text).is_discarded();
  } catch (const nlohmann::json::out_of_range&) {
    return true;  // A number overflows a double.
  } catch (const nlohmann::json::parse_error&) {
    return false;
  }
}

void CheckSchemaAndValue(std::string_view schema_text, std::string_view value_text) {
  StepBudget budget;
  const Result<CompiledSchema> schema = CompiledSchema::Compile(schema_text, budget);
  if (!schema.IsOk()) return;
  const Status status = schema->ValidateText(value_text, budget);
  CODEDLM_CHECK(status.IsOk() ? IsJsonText(value_text) : IsValidUtf8(status.GetMessage()));
  MemberInfo members;
  const std::optional<ExactJson> root = ParseExactJson(schema_text, kMaxAnswerDepth, &members);
  CODEDLM_CHECK(root.has_value());
  const Result<SchemaOutline> outline = CreateSchemaOutline(*root, members);
  CODEDLM_CHECK(!outline.IsOk() || IsValidUtf8(outline->text));
}

}  // namespace
}  // namespace codedlm::schema

// Takes the first line as a schema and as a pattern, and the rest as a value.
// NOLINTNEXTLINE(readability-identifier-naming): libFuzzer fixes the name.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using nlohmann::json;
  const std::string input(data, data + size);
  const std::string schema = input.substr(0, input.find('\n'));
  const std::string value = input.substr(schema.size());
  codedlm::schema::CheckSchemaAndValue(schema, value);
  codedlm::schema::CheckSchemaAndValue(
      json{{"pattern", schema}}.dump(-1, ' ', false, json::error_handler_t::replace), value);
  return 0;
}
