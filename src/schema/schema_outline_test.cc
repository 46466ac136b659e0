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

// Returns the outline of a property "dose" with `schema`.
std::string DescribeProperty(std::string_view schema) {
  const std::string text =
      CreateOutline(fmt::format(R"({{"properties": {{"dose": {}}}, "required": ["dose"], "$defs": {{
          "Rate": {{"type": "number", "description": "In kg"}},
          "Alias": {{"$ref": "#/$defs/Rate", "description": "Per hectare"}}}}}})",
                                schema))
          ->text;
  const std::string_view start = "{\n  \"dose\": ";
  return text.substr(start.size(), text.size() - start.size() - 2);
}

TEST(SchemaOutlineTest, EveryDescriptionIsShown) {
  for (const auto& [schema, expected] : std::vector<std::pair<std::string, std::string>>{
           {R"({"anyOf": [{"type": "number", "description": "In kg"}, {"type": "null"}]})",
            "<number> (In kg) | null"},
           {R"({"oneOf": [{"const": 1, "title": "Low"}, {"const": 2, "description": "High"}]})",
            "1 (Low) | 2 (High)"},
           {R"({"anyOf": [{"anyOf": [{"$ref": "#/$defs/Alias"}]}, {"type": "null"}]})",
            "<number> (Per hectare, In kg) | null"},
           {R"({"$ref": "#/$defs/Rate", "description": "Of lime"})", "<number> (Of lime, In kg)"},
           {R"({"type": "number", "allOf": [{"description": "In kg"}]})", "<number> (In kg)"},
           {R"({"type": "number", "title": "Dose in kg"})", "<number> (Dose in kg)"},
           {R"json({"type": "number", "title": "Dose (%)"})json", "<number> (Dose (%))"},
           {R"({"enum": [5, 9], "title": "kg"})", "5 | 9 (kg)"},
           {R"({"enum": ["5", "9"], "title": "kg/ha"})", R"("5" | "9" (kg/ha))"},
           {R"({"type": "number", "title": "Dose", "default": 1})", "<number>"}}) {
    EXPECT_EQ(DescribeProperty(schema), expected);
  }
  EXPECT_EQ(CreateOutline(R"({"title": "Advice", "anyOf": [
                {"required": ["a"], "description": "If dry"}, {"type": "null"}]})")
                ->text,
            "If dry\n{\n  \"a\": <any JSON value>\n} | null");
}

TEST(SchemaOutlineTest, EveryRuleAndUnknownKeywordIsShown) {
  for (const auto& [schema, expected] : std::vector<std::pair<std::string, std::string>>{
           {R"({"type": "number", "unit": "kg", "examples": [1.50]})",
            "<number> (examples: [1.50], unit: kg)"},
           {R"({"type": "number", "not": {"const": 0}})", R"(<number> (not: {"const":0}))"},
           {R"({"type": "array", "contains": {"$ref": "#/$defs/Rate"}})",
            R"([<any JSON value>, ...] (contains: {"description":"In kg","type":"number"}))"},
           {R"({"type": "number", "maximum": 9, "allOf": [{"maximum": 5}]})",
            "<number, at most 9, at most 5>"},
           {R"({"type": "number", "minimum": 0, "exclusiveMinimum": true})", "<number, above 0>"},
           {R"({"minimum": 3})", "<any JSON value> (at least 3)"},
           {R"({"enum": [1, 2, 3], "allOf": [{"enum": [3.0, 2, 7]}]})", "2 | 3"},
           {R"({"prefixItems": [{"type": "null"}]})", "[null]"}}) {
    EXPECT_EQ(DescribeProperty(schema), expected);
  }
  EXPECT_THAT(DescribeProperty(R"({"not": {"properties": {"a": {"$ref": "#"}}}})"),
              ::testing::HasSubstr(R"("$ref":"#")"));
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
