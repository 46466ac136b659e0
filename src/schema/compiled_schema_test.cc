#include "schema/compiled_schema.h"

#include <fmt/ranges.h>
#include <gmock/gmock.h>

namespace codedlm::schema {
namespace {

using ::testing::HasSubstr;
using Texts = std::vector<std::string>;

// Returns the error of the compilation or else of the validation, or an empty string.
std::string GetError(std::string_view schema_text, std::string_view text) {
  StepBudget budget;
  const Result<CompiledSchema> schema = CompiledSchema::Compile(schema_text, budget);
  return (schema.IsOk() ? schema->ValidateText(text, budget) : schema.GetStatus()).GetMessage();
}

void CheckSchema(std::string_view schema, const Texts& valid_texts, const Texts& invalid_texts) {
  SCOPED_TRACE(schema);
  for (const std::string& text : valid_texts) EXPECT_EQ(GetError(schema, text), "") << text;
  for (const std::string& text : invalid_texts) EXPECT_NE(GetError(schema, text), "") << text;
}

void CheckPattern(const std::string& keyword, const std::string& value, const Texts& valid_texts,
                  const Texts& invalid_texts) {
  for (const bool escapes_non_ascii : {false, true}) {
    const auto quote_texts = [&](Texts texts) {
      for (std::string& text : texts) text = nlohmann::json(text).dump(-1, ' ', escapes_non_ascii);
      return texts;
    };
    CheckSchema(nlohmann::json{{"type", "string"}, {keyword, value}}.dump(),
                quote_texts(valid_texts), quote_texts(invalid_texts));
  }
}

TEST(CompiledSchemaTest, TextIsOneJsonValueWithoutRepeatedNames) {
  CheckSchema(R"({"type":"object"})",
              {"{}", " {} ", "{\n  \"a\": [1, -2.5e-3, {\"a\": null}],\n\t\"\": true\n}"},
              {"", "[]", "{}{}", "\uFEFF{}", R"({"a":1,})", R"({"a":01})", R"({"a":1.})",
               R"({"a":1,"a":1})", R"({"b":[{"a":1,"c":2,"\u0061":3}]})"});
}

TEST(CompiledSchemaTest, StringsAreValidUnicode) {
  CheckSchema(R"({"type":"string"})",
              {"\"\xc3\xa9\xf0\x9f\x8c\xbe\"", R"("\n\"\/\u00e9\ud7ff\uD83C\udf3e")"},
              {"\"\t\"", "\"\xc0\x80\"", "\"\xed\xa0\x80\"", "\"\xf4\x90\x80\x80\"", "\"\xc3\"",
               R"("\ud83c")", R"("\udf3e")", R"("\ud83c\u0041")", R"("\x")"});
}

TEST(CompiledSchemaTest, LengthsCountCodePoints) {
  CheckSchema(R"({"type":"string","minLength":2,"maxLength":3.0})",
              {R"("ab")", R"("\n\ud83c\udf3ea")", "\"\xc3\xa9\xc3\xa9\xc3\xa9\""},
              {R"("a")", R"("abcd")", R"("\ud83c\udf3e")"});
  CheckSchema(R"({"type":"string","maxLength":0})", {R"("")"}, {R"("a")"});
  CheckSchema(R"({"type":"string","maxLength":36})", {R"("")"}, {'"' + std::string(37, 'a') + '"'});
  CheckSchema(R"({"type":"string","pattern":"^(abc)+$","minLength":4,"maxLength":8})",
              {R"("abcabc")"}, {R"("abc")", R"("abcabcabc")"});
}

TEST(CompiledSchemaTest, PatternsFollowEcmaScript) {
  CheckPattern("pattern", "b+c", {"abbc\n", "bc"}, {"ac", ""});
  CheckPattern("pattern", R"(^[A-Z]{2}-\d{1,3}$|^x(?:y|z)*?$)", {"AB-1", "AB-123", "x", "xzy"},
               {"AB-", "AB-1234", "xa", "A-1"});
  CheckPattern("pattern", R"(^(?<name>[^a-c\s]\.){2,}[\w-]?\x41{0}"$)", {"d.!.\"", "d.d.d.-\""},
               {"d.\"", "a.d.\"", " .d.\"", "d.d.A_\""});
  CheckPattern("pattern", "^.$", {"\xc3\xa9", "\\"}, {"\n", "ab"});
  CheckPattern("pattern", "^[A-Za-záéíóúñ ]+$", {"José Muñoz"}, {"Zoë", "a1"});
  CheckPattern("pattern", R"(^\p{Lu}[\p{L}\p{M}]{1,30}\P{L}?$)", {"Łucja", "Ёж7", "A田𐐷"},
               {"łucja", "A1b", "A🌾🌾"});
  CheckPattern("pattern", R"(^[\ud83c\udf3e-\u{1F33F}]\S\s{x}$)", {"🌾é\u00a0{x}", "🌿\x01 {x}"},
               {"🍀a {x}", "🌾\u2003 {x}"});
  // pydantic's Decimal.
  CheckPattern("pattern", R"(^(?!^[-+.]*$)[+-]?0*\d*\.?\d*$)", {"0.75", "-3"}, {"", "-.", "1e3"});
}

TEST(CompiledSchemaTest, KnownFormatsAreEnforced) {
  CheckPattern("format", "date", {"2024-02-29", "2000-02-29", "2027-12-31"},
               {"2023-02-29", "1900-02-29", "2027-04-31"});
  CheckPattern(
      "format", "date-time",
      {"2027-01-06t06:35:00z", "2027-01-06T23:59:59.123456789+02:00", "2016-12-31T18:29:60-05:30"},
      {"2027-01-06T24:00:00Z", "2016-12-31T23:58:60Z"});
  CheckPattern("format", "duration", {"P3DT4H", "PT30M", "P2W", "P1Y6M", "PT86400.5S"},
               {"P", "PT", "P1DT"});
  CheckPattern("format", "uuid", {"123e4567-E89B-12d3-a456-426614174000"}, {"123e4567"});
  CheckPattern("format", "uuid4", {"123e4567-e89b-42d3-A456-426614174000"},
               {"123e4567-e89b-12d3-a456-426614174000"});
  CheckPattern("format", "ipv4", {"192.0.2.255"}, {"192.0.2.256"});
  CheckPattern("format", "ipv6", {"::", "2001:db8::1", "::ffff:192.0.2.1", "1:2:3:4:5:6:7::"},
               {"1::2::3", "1:2:3:4:5:6:7", "1:2:3:4::5:6:7:8"});
  CheckPattern("format", "hostname", {"localhost", "a--1.farm.example"},
               {"a-.example", std::string(64, 'a')});
  CheckPattern("format", "email", {"a.b@farm.example", "o'neil@localhost", "\"a b\"@[192.0.2.1]"},
               {"a@", "a..b@farm.example", std::string(65, 'a') + "@b"});
  CheckPattern("format", "uri",
               {"https://farm.example/a?b=%2f#c", "http://localhost:18080/a", "urn:isbn:1",
                "s3://u:p@[::1]", "file:///a"},
               {"farm", "https://farm.example/ "});
  CheckPattern("format", "path", {"any text"}, {});
}

TEST(CompiledSchemaTest, NumbersAreCheckedExactly) {
  CheckSchema(R"({"type":"number","minimum":0})",
              {"2.5e-4", "-0", "1e999", "0.12345678901234567890E+3"},
              {"01", "1.", "+1", "-1", "-1e-400"});
  CheckSchema(R"({"type":"integer","exclusiveMinimum":0.5,"maximum":9999})",
              {"1", "9999", "1.0", "2.5e1"},
              {"18080", "0", "2.5", "1e4", "1e99999999999999999999"});
  CheckSchema(R"({"type":"integer","maximum":89014103211118510721})", {"89014103211118510721"},
              {"89014103211118510722"});
  CheckSchema(R"({"$schema":"http://json-schema.org/draft-04/schema#","type":"integer",
                  "maximum":1,"exclusiveMaximum":true,"if":true,"then":false})",
              {"-5"}, {"1", "0.0"});
  CheckSchema(R"({"multipleOf":0.04})", {"0.28", "0", "-1e300"}, {"0.02", "0.041"});
  CheckSchema(R"({"enum":[0.00025,2.5,100,89014103211118510721]})",
              {"2.5e-4", "2.50E-04", "0.000250", "2.5", "100.0", "1e+2", "89014103211118510721"},
              {"2.5e-3", "10", "3", "89014103211118510720"});
}

TEST(CompiledSchemaTest, PropertiesComeInAnyOrder) {
  CheckSchema(R"({"type":"object","required":["m","extra"],"properties":{
                  "z":{"type":"null"},"m":{"type":["boolean","null"]},"é\"":{"const":null}}})",
              {R"({"z":null,"m":true,"é\"":null,"extra":[]})", R"({"extra": 1, "m": null})",
               R"({"zz":1,"\u00e9\"":null,"extra":1,"":2,"m":true,"z":null})"},
              {R"({"z":null,"extra":1})", R"({"m":true})", R"({"m":1,"extra":1})", "{}",
               R"({"\u00E9\"":1,"m":true,"extra":1})", R"({,"m":true,"extra":1})",
               R"({"m":true,"extra":1,"m":1})", R"({"m":true,"extra":1,"\u007a":1})"});
  CheckSchema(R"({"properties":{"a":false,"b":true,"c":{}},"additionalProperties":false})",
              {"{}", R"({"c":1,"b":1})"}, {R"({"a":1})", R"({"b":1,"b":1})", R"({"d":1})"});
  CheckSchema(R"({"type":"object","properties":{},"required":null})", {"{}", R"({"a":1})"}, {});
  CheckSchema(R"({"additionalProperties":{"type":"integer"},"propertyNames":{"enum":["a","b",1]}})",
              {"{}", R"({"b":1,"a":2})"}, {R"({"c":1})", R"({"a":"x"})", "{1:1}"});
  CheckSchema(
      R"({"properties":{"ab":{}},"patternProperties":{"^a":{"type":"number"},"z$":{"const":1}},
                  "additionalProperties":{"type":"null"},"minProperties":1,"maxProperties":3})",
      {R"({"ab":1,"az":1,"b":null})"},
      {"{}", R"({"ab":null})", R"({"a":null})", R"({"b":1})", R"({"az":2})",
       R"({"a":1,"aa":1,"ab":1,"ac":1})"});
  CheckSchema(R"({"const":{"a":[1,"/"],"b":{}}})", {R"({"b": { }, "a": [1.0, "\/"]})"},
              {R"({"b":{}})", R"({"a":["/",1],"b":{}})"});
}

TEST(CompiledSchemaTest, ArraysHaveCountsAndPrefixes) {
  CheckSchema(R"({"type":"array","items":{"type":"array","maxItems":1},"minItems":2,"maxItems":4})",
              {"[[],[1]]", "[[1],[1],[1],[1]]"}, {"[]", "[[]]", "[[],[],[],[],[]]", "[[],[1,2]]"});
  for (const char* schema :
       {R"({"type":"array","prefixItems":[{"const":1},{"const":"a"}],"items":false})",
        R"({"type":"array","items":[{"const":1},{"const":"a"}],"additionalItems":false})"}) {
    CheckSchema(schema, {"[]", "[1]", R"([1, "a"])"}, {R"(["a"])", R"([1,"a",1])"});
  }
  CheckSchema(R"({"uniqueItems":true,"contains":{"type":"null"},"maxContains":1})",
              {R"([1,"1",null,{"a":1},{"a":2}])"},
              {"[null,1,1.0]", R"([null,{"a":1,"b":2},{"b":2,"a":1}])", "[1]"});
}

TEST(CompiledSchemaTest, ReferencesAndCombinatorsApplyWithTheirSiblings) {
  CheckSchema(
      R"({"$ref":"#/$defs/A%20B","$defs":{"Unused":{"$dynamicRef":"#a"},"A B":{"type":"object","required":["next"],
                  "properties":{"next":{"anyOf":[{"$ref":"#"},{"type":"null"}],"default":null}}}}})",
      {R"({"next":{"next":null}})"}, {R"({"next":{}})", "null"});
  CheckSchema(R"({"allOf":[{"type":"number"},{"minimum":3},{"type":"integer","nullable":true}]})",
              {"3"}, {"null", R"("x")", "2", "3.5"});
  CheckSchema(
      R"({"type":"string","enum":["a","b",1],"allOf":[{"enum":["b",1,"c"],"minLength":1}]})",
      {R"("b")"}, {R"("a")", "1"});
  CheckSchema(
      R"({"type":"object","properties":{"a":{"const":1},"b":{"const":2}},"anyOf":[{"required":["a"]},{"required":["b"]}]})",
      {R"({"a":1})", R"({"b":2})"}, {"{}", R"({"b":1})"});
  // Pydantic's tagged union, whose tags have defaults.
  CheckSchema(R"({"discriminator":{"propertyName":"kind"},"unit":"kg","oneOf":[
                  {"type":"object","properties":{"kind":{"const":"a"}},"required":["x"]},
                  {"type":"object","properties":{"kind":{"const":"b"}},"required":["y"]}]})",
              {R"({"x":1,"kind":"a"})", R"({"y":1})"},
              {R"({"kind":"b","x":1})", R"({"x":1,"y":1})"});
  CheckSchema(R"({"if":{"required":["a"]},"then":{"not":{"required":["b"]}},
                  "else":{"dependentRequired":{"b":["c"]}},"dependencies":{"d":false}})",
              {R"({"a":1})", R"({"b":1,"c":1})"}, {R"({"a":1,"b":1})", R"({"b":1})", R"({"d":1})"});
  CheckSchema(R"({"$schema":"http://json-schema.org/draft-07/schema#","$ref":"#/definitions/a",
                  "type":"string","definitions":{"b":{"type":"null"},"a":{"$id":"a.json",
                  "items":{"$ref":"#/definitions/b"},"definitions":{"b":{"type":"boolean"}}}}})",
              {"[true]"}, {"[null]"});
}

TEST(CompiledSchemaTest, ViolationNamesTheValueAndItsLocation) {
  EXPECT_EQ(GetError(R"({"items":{"anyOf":[{"type":"null"},{"maximum":5,"type":"number"}]}})",
                     "[null,18080]"),
            "the value 18080 at #/1 breaks the keyword 'maximum'");
}

TEST(CompiledSchemaTest, ErrorsNameTheKeywordAndItsLocation) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {R"({"properties":{"a/b":{"unevaluatedItems":true}}})",
       "'unevaluatedItems' at #/properties/a~1b is not supported"},
      {R"({"not":{"multipleOf":0}})", "'multipleOf' at #/not must be"},
      {R"({"type":"float"})", "'type' at # must be"},
      {R"({"maxLength":-1})", "'maxLength' at # must be"},
      {R"({"$ref":"other.json"})", "but is other.json"},
      {R"({"$ref":"#/$defs/a"})", "must point to a schema"},
      {R"({"anyOf":[{"$ref":"#"}]})", "cycle"},
      {R"({"patternProperties":{"\\p{Greek}":{}}})", "'patternProperties' at # has a \\p other"},
      {R"({"pattern":"(a)\\1"})", "'pattern' at # has the escape \\1"},
      {R"({"pattern":"a.{20}$"})", "states"},
      {R"({"pattern":"(a{100}){1000}"})", "nodes"},
      {std::string(100, '[') + std::string(100, ']'), "64 levels"},
      {"3", "must be an object"}};
  for (const auto& [schema, expected_message] : cases) {
    EXPECT_THAT(GetError(schema, "null"), HasSubstr(expected_message)) << schema;
  }
}

TEST(CompiledSchemaTest, WorkOfAValidationIsLimited) {
  nlohmann::json schema = {{"not", {{"$ref", "#/$defs/0"}}}, {"$defs", {{"30", false}}}};
  for (int index = 0; index < 30; ++index) {
    const nlohmann::json reference = {{"$ref", fmt::format("#/$defs/{}", index + 1)}};
    schema["$defs"][std::to_string(index)]["anyOf"] = {reference, reference};
  }
  EXPECT_THAT(GetError(schema.dump(), "1"), HasSubstr("too complex"));
  EXPECT_THAT(GetError("{}", std::string(257, '[') + std::string(257, ']')),
              HasSubstr("256 levels"));
  EXPECT_THAT(GetError("{}", '"' + std::string(2 << 20, 'a') + '"'), HasSubstr("too complex"));
}

}  // namespace
}  // namespace codedlm::schema
