#include "schema/schema_outline.h"

#include <gmock/gmock.h>

namespace codedlm::schema {
namespace {

Result<SchemaOutline> CreateOutline(std::string_view schema_text) {
  MemberInfo members;
  const ExactJson root = *ParseExactJson(schema_text, 64, &members);
  return CreateSchemaOutline(root, members);
}

TEST(SchemaOutlineTest, ShowsTypesLimitsAndDescriptionsInTheClientsOrder) {
  const SchemaOutline outline = *CreateOutline(R"({"type": "object", "description": "A forecast.",
      "properties": {
        "sky": {"enum": ["clear", "rain"], "description": "At noon."},
        "low": {"type": "number", "minimum": -0.12345678901234567890},
        "day": {"anyOf": [{"type": "string", "format": "date"}, {"type": "null"}]},
        "gusts": {"type": "array", "items": {"$ref": "#/$defs/Gust"}, "maxItems": 3},
        "spot": {"prefixItems": [{"type": "integer"}, {"type": "boolean"}], "items": false},
        "rain": {"type": "object", "additionalProperties": {"type": "number"}},
        "banned": false},
      "required": ["sky", "low", "day", "gusts", "spot", "extra"],
      "$defs": {"Gust": {"properties": {"knots": {"const": 5}}, "required": ["knots"]}}})");
  EXPECT_EQ(outline.text, R"(A forecast.
{
  "sky": "clear" | "rain" (At noon.),
  "low": <number, at least -0.12345678901234567890>,
  "day": <string, YYYY-MM-DD> | null,
  "gusts": [
    {
      "knots": 5
    }, ...
  ] (at most 3 items),
  "spot": [<integer>, true | false],
  "rain": {
    <name>: <number>,
    ...
  },
  "extra": <any JSON value>
}
Omit "rain" only if unknown.)");
  EXPECT_TRUE(outline.has_required_name);
  EXPECT_FALSE(outline.is_wrapped);
}

TEST(SchemaOutlineTest, OnlyAValueThatCannotBeAnObjectIsWrapped) {
  EXPECT_EQ(CreateOutline(R"({"type": ["string", "null"]})")->text,
            "{\n  \"answer\": <string> | null\n}");
  EXPECT_TRUE(CreateOutline(R"({"enum": [1, [2]]})")->is_wrapped);
  for (const char* schema :
       {"true", R"({"enum": [1, {}]})", R"({"anyOf": [{"required": ["a"]}, {"type": "null"}]})"}) {
    EXPECT_FALSE(CreateOutline(schema)->is_wrapped) << schema;
    EXPECT_FALSE(CreateOutline(schema)->has_required_name) << schema;
  }
  EXPECT_TRUE(
      CreateOutline(R"({"oneOf": [{"required": ["a"]}, {"required": ["b"]}]})")->has_required_name);
}

TEST(SchemaOutlineTest, RecursiveAndSharedSchemasHaveShortOutlines) {
  EXPECT_EQ(
      CreateOutline(R"({"properties": {"next": {"$ref": "#"}}})")->text,
      "{\n  \"next\": <the same type as the whole answer>\n}\nOmit \"next\" only if unknown.");
  // Its expansion has 2^25 leaves.
  nlohmann::json schema = {{"$ref", "#/$defs/0"}, {"$defs", {{"25", {{"type", "null"}}}}}};
  for (int index = 0; index < 25; ++index) {
    const nlohmann::json reference = {{"$ref", fmt::format("#/$defs/{}", index + 1)}};
    schema["$defs"][std::to_string(index)]["properties"] = {{fmt::format("a{}", index), reference},
                                                            {fmt::format("b{}", index), reference}};
  }
  EXPECT_LT(CreateOutline(schema.dump())->text.size(), 10'000);
}

TEST(SchemaOutlineTest, WorkIsLimited) {
  nlohmann::json schema;
  for (int index = 0; index < 30; ++index)
    schema["allOf"][index]["anyOf"] = {{{"minimum", index}}, {{"maximum", index}}};
  EXPECT_THAT(CreateOutline(schema.dump()).GetStatus().GetMessage(),
              ::testing::HasSubstr("too complex"));
}

TEST(SchemaOutlineTest, SchemaWithoutATypeIsRefused) {
  for (const char* schema : {"false", R"({"enum": []})", R"({"type": "string", "const": 1})"}) {
    EXPECT_THAT(CreateOutline(schema).GetStatus().GetMessage(),
                ::testing::HasSubstr("accepts no value"));
  }
}

}  // namespace
}  // namespace codedlm::schema
