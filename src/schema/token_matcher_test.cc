#include "schema/token_matcher.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "schema/grammar_compiler.h"
#include "schema/state_table.h"
#include "schema/test_support.h"

namespace codedlm::schema {
namespace {

using ::testing::HasSubstr;
using Texts = std::vector<std::string>;

const auto kVocabulary = MakeBoundaryVocabulary();

std::string MakeJsonGrammar(std::string_view schema) {
  return fmt::format(R"({{"json":{}}})", schema);
}

Verdict MatchText(const std::string& grammar, std::string_view text) {
  return MatchBytes(**TokenMatcher::Create(grammar, kVocabulary), text);
}

// Follows random tokens. Each mask must equal what a table without cached walks accepts.
void CheckRandomWalks(const std::string& grammar) {
  const Grammar compiled = *CompileGrammar(grammar, *kVocabulary);
  for (uint64_t seed = 0; seed < 3; ++seed) {
    const auto matcher = *TokenMatcher::Create(grammar, kVocabulary);
    StateTable table(compiled.network);
    table.StartTask(SIZE_MAX);
    StateId state = table.GetStartState();
    std::string text;
    for (uint64_t position = 0; position < 60; ++position) {
      const std::span<const uint64_t> mask = *matcher->ComputeMask();
      for (TokenId token = 0; token < kVocabulary->GetTokenCount(); ++token) {
        if (token == kTestEndToken) continue;
        ASSERT_EQ(
            IsTokenAllowed(mask, token),
            table.GetStateAfterToken(state, token, kVocabulary->GetTokenBytes(token)) != kDeadState)
            << "token " << token << " after " << text;
      }
      const uint64_t random_bits = SplitMix64::ComputeOutput(seed, position);
      const TokenId token =
          matcher->ReplaceEarlyEnd(random_bits >> 62 == 0 && IsTokenAllowed(mask, '"')
                                       ? '"'
                                       : DrawAllowedToken(mask, random_bits));
      ASSERT_TRUE(matcher->AcceptToken(token));
      if (token == kTestEndToken) break;
      const std::span next_items =
          table.GetItems(table.GetStateAfterToken(state, token, kVocabulary->GetTokenBytes(token)));
      std::vector<Item> items(next_items.begin(), next_items.end());
      std::erase_if(items, [](const Item& item) { return item.node == kEarlyEndNode; });
      state = table.InternItems(items);
      text += kVocabulary->GetTokenBytes(token);
    }
  }
}

// The masks must forbid `masked_texts`, and allow `invalid_texts` but not their check.
void CheckGrammar(const std::string& grammar, const Texts& valid_texts, const Texts& masked_texts,
                  const Texts& invalid_texts = {}) {
  SCOPED_TRACE(grammar);
  const auto matcher = TokenMatcher::Create(grammar, kVocabulary);
  ASSERT_TRUE(matcher.IsOk()) << matcher.GetStatus().GetMessage();
  for (const auto& [texts, verdict] :
       {std::pair(&valid_texts, Verdict::kValid), std::pair(&masked_texts, Verdict::kMasked),
        std::pair(&invalid_texts, Verdict::kInvalid)}) {
    for (const std::string& text : *texts) EXPECT_EQ(MatchText(grammar, text), verdict) << text;
  }
  CheckRandomWalks(grammar);
}

void CheckSchema(std::string_view schema, const Texts& valid_texts, const Texts& masked_texts,
                 const Texts& invalid_texts = {}) {
  CheckGrammar(MakeJsonGrammar(schema), valid_texts, masked_texts, invalid_texts);
}

void CheckPattern(const std::string& keyword, const std::string& value, Texts valid_texts,
                  Texts masked_texts, Texts invalid_texts = {}) {
  for (const bool escapes_non_ascii : {false, true}) {
    const auto quote_texts = [&](Texts texts) {
      for (std::string& text : texts) text = nlohmann::json(text).dump(-1, ' ', escapes_non_ascii);
      return texts;
    };
    CheckSchema(nlohmann::json{{"type", "string"}, {keyword, value}}.dump(),
                quote_texts(valid_texts), quote_texts(masked_texts), quote_texts(invalid_texts));
  }
}

std::string CheckAnswerText(const std::string& grammar, std::string_view text, bool is_complete) {
  std::vector<TokenId> answer(text.begin(), text.end());
  if (is_complete) answer.push_back(kTestEndToken);
  return (*TokenMatcher::Create(grammar, kVocabulary))->CheckAnswer(answer).GetMessage();
}

std::string RepeatText(std::string_view text, size_t count, std::string_view separator = "") {
  return fmt::format("{}", fmt::join(std::vector(count, text), separator));
}

std::string GetSchemaError(std::string_view schema) {
  return TokenMatcher::Create(MakeJsonGrammar(schema), kVocabulary).GetStatus().GetMessage();
}

TEST(TokenMatcherTest, AnyObjectIsValidJsonWithBoundedWhitespace) {
  CheckSchema(R"({"type":"object"})",
              {"{}", " {}", "{\n  \"a\": [1, -2.5e-3, {\"b\": null}],\n\t\"\": true\n}"},
              {"", "[]", "{} ", "\n{}", "{\"a\":1,}", "{\"a\":01}", "{\"a\":1.}", "{\n\n\n}",
               "{  }", "{\n" + std::string(81, ' ') + "}"});
}

TEST(TokenMatcherTest, StringsAreValidUnicode) {
  CheckSchema(R"({"type":"string"})",
              {"\"\xc3\xa9\xf0\x9f\x8c\xbe\"", R"("\n\"\/\u00e9\ud7ff\uD83C\udf3e")"},
              {"\"\t\"", "\"\xc0\x80\"", "\"\xed\xa0\x80\"", "\"\xf4\x90\x80\x80\"", "\"\xc3\"",
               R"("\ud83c")", R"("\udf3e")", R"("\ud83c\u0041")", R"("\x")"});
}

TEST(TokenMatcherTest, LengthsCountCodePoints) {
  CheckSchema(R"({"type":"string","minLength":2,"maxLength":3.0})",
              {R"("ab")", R"("\n\ud83c\udf3ea")", "\"\xc3\xa9\xc3\xa9\xc3\xa9\""},
              {R"("a")", R"("abcd")", R"("\ud83c\udf3e")"});
  CheckSchema(R"({"type":"string","maxLength":0})", {R"("")"}, {R"("a")"});
  CheckSchema(R"({"type":"string","maxLength":36})", {R"("")"}, {'"' + std::string(37, 'a') + '"'});
  CheckSchema(R"({"type":"string","pattern":"^(abc)+$","minLength":4,"maxLength":8})",
              {R"("abcabc")"}, {R"("abc")", R"("abcabcabc")"});
}

TEST(TokenMatcherTest, PatternsFollowEcmaScript) {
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

TEST(TokenMatcherTest, KnownFormatsAreEnforced) {
  CheckPattern("format", "date", {"2024-02-29", "2000-02-29", "2027-12-31"},
               {"2023-02-29", "1900-02-29", "2027-04-31"});
  CheckPattern(
      "format", "date-time",
      {"2027-01-06t06:35:00z", "2027-01-06T23:59:59.123456789+02:00", "2016-12-31T18:29:60-05:30"},
      {"2027-01-06T24:00:00Z"}, {"2016-12-31T23:58:60Z"});
  CheckPattern("format", "duration", {"P3DT4H", "PT30M", "P2W", "P1Y6M", "PT86400.5S"},
               {"P", "PT", "P1DT"});
  CheckPattern("format", "uuid", {"123e4567-E89B-12d3-a456-426614174000"}, {"123e4567"});
  CheckPattern("format", "uuid4", {"123e4567-e89b-42d3-A456-426614174000"},
               {"123e4567-e89b-12d3-a456-426614174000"});
  CheckPattern("format", "ipv4", {"192.0.2.255"}, {"192.0.2.256"});
  CheckPattern("format", "ipv6", {"::", "2001:db8::1", "::ffff:192.0.2.1", "1:2:3:4:5:6:7::"},
               {"1::2::3", "1:2:3:4:5:6:7", "1:2:3:4::5:6:7:8"});
  CheckPattern("format", "hostname", {"localhost", "a--1.farm.example"}, {"a-.example"},
               {std::string(64, 'a')});
  CheckPattern("format", "email", {"a.b@farm.example", "o'neil@localhost", "\"a b\"@[192.0.2.1]"},
               {"a@", "a..b@farm.example"}, {std::string(65, 'a') + "@b"});
  CheckPattern("format", "uri",
               {"https://farm.example/a?b=%2f#c", "http://localhost:18080/a", "urn:isbn:1",
                "s3://u:p@[::1]", "file:///a"},
               {"farm", "https://farm.example/ "});
  CheckPattern("format", "path", {"any text"}, {});
}

TEST(TokenMatcherTest, NumbersAreCheckedExactlyAndNeverMasked) {
  CheckSchema(R"({"type":"number","minimum":0})",
              {"2.5e-4", "-0", "1e999", "0.12345678901234567890E+3"}, {"01", "1.", "+1"},
              {"-1", "-1e-400"});
  CheckSchema(R"({"type":"integer","exclusiveMinimum":0.5,"maximum":9999})",
              {"1", "9999", "1.0", "2.5e1"}, {},
              {"18080", "0", "2.5", "1e4", "1e99999999999999999999"});
  CheckSchema(R"({"type":"integer","maximum":89014103211118510721})", {"89014103211118510721"}, {},
              {"89014103211118510722"});
  CheckSchema(R"({"$schema":"http://json-schema.org/draft-04/schema#","type":"integer",
                  "maximum":1,"exclusiveMaximum":true,"if":true,"then":false})",
              {"-5"}, {}, {"1", "0.0"});
  CheckSchema(R"({"multipleOf":0.04})", {"0.28", "0", "-1e300"}, {}, {"0.02", "0.041"});
  CheckSchema(R"({"enum":[0.00025,2.5,100,89014103211118510721]})",
              {"2.5e-4", "2.50E-04", "0.000250", "2.5", "100.0", "1e+2", "89014103211118510721"},
              {"2.5e-3", "10", "3", "89014103211118510720"});
}

TEST(TokenMatcherTest, PropertiesComeInAnyOrder) {
  CheckSchema(R"({"type":"object","required":["m","extra"],"properties":{
                  "z":{"type":"null"},"m":{"type":["boolean","null"]},"é\"":{"const":null}}})",
              {R"({"z":null,"m":true,"é\"":null,"extra":[]})", R"({"extra": 1, "m": null})",
               R"({"zz":1,"\u00e9\"":null,"extra":1,"":2,"m":true,"z":null})"},
              {R"({"z":null,"extra":1})", R"({"m":true})", R"({"m":1,"extra":1})", "{}",
               R"({"\u00E9\"":1,"m":true,"extra":1})", R"({,"m":true,"extra":1})"},
              {R"({"m":true,"extra":1,"m":1})", R"({"m":true,"extra":1,"\u007a":1})"});
  CheckSchema(R"({"properties":{"a":false,"b":true,"c":{}},"additionalProperties":false})",
              {"{}", R"({"c":1,"b":1})"}, {R"({"a":1})", R"({"b":1,"b":1})", R"({"d":1})"});
  CheckSchema(R"({"type":"object","properties":{},"required":null})", {"{}", R"({"a":1})"}, {});
  CheckSchema(R"({"additionalProperties":{"type":"integer"},"propertyNames":{"enum":["a","b",1]}})",
              {"{}", R"({"b":1,"a":2})"}, {R"({"c":1})", R"({"a":"x"})", "{1:1}"});
  CheckSchema(
      R"({"properties":{"ab":{}},"patternProperties":{"^a":{"type":"number"},"z$":{"const":1}},
                  "additionalProperties":{"type":"null"},"minProperties":1,"maxProperties":3})",
      {R"({"ab":1,"az":1,"b":null})"}, {"{}", R"({"ab":null})", R"({"a":null})", R"({"b":1})"},
      {R"({"az":2})", R"({"a":1,"aa":1,"ab":1,"ac":1})"});
  CheckSchema(R"({"const":{"a":[1,"/"],"b":{}}})", {R"({"b": { }, "a": [1.0, "\/"]})"},
              {R"({"b":{}})", R"({"a":["/",1],"b":{}})"});
}

TEST(TokenMatcherTest, PropertiesBeyondTheFlagsAreChecked) {
  nlohmann::json schema = {{"additionalProperties", false}};
  nlohmann::json value;
  for (int index = 100; index < 170; ++index) {
    schema["required"].push_back(std::to_string(index));
    schema["properties"][std::to_string(index)] = true;
    value[std::to_string(index)] = 1;
  }
  const std::string complete_text = value.dump();
  value.erase("169");
  CheckSchema(schema.dump(), {complete_text}, {}, {value.dump()});
}

TEST(TokenMatcherTest, EarlyEndLeadsToAMissingProperty) {
  const std::string grammar = MakeJsonGrammar(R"({"required":["age"],"properties":{"b":{}}})");
  const auto vocabulary = MakeTestVocabulary({"\"}"});
  const TokenId quote_and_brace = kTestSpecialToken + 1;
  const auto matcher = *TokenMatcher::Create(grammar, vocabulary);
  for (const char byte : std::string_view(R"({"x":"y)")) ASSERT_TRUE(matcher->AcceptToken(byte));
  for (const auto& [token, replacement] :
       {std::pair<TokenId, TokenId>(quote_and_brace, '"'), {'}', '\n'}, {'}', ','}, {'"', '"'}}) {
    EXPECT_TRUE(IsTokenAllowed(*matcher->ComputeMask(), token));
    ASSERT_EQ(matcher->ReplaceEarlyEnd(token), replacement);
    ASSERT_TRUE(matcher->AcceptToken(replacement));
  }
  EXPECT_THAT(*matcher->ComputeMask(), ::testing::ElementsAre(0, uint64_t{1} << 'a' % 64, 0, 0, 0));
}

TEST(TokenMatcherTest, ArraysHaveCountsAndPrefixes) {
  CheckSchema(R"({"type":"array","items":{"type":"array","maxItems":1},"minItems":2,"maxItems":4})",
              {"[[],[1]]", "[[1],[1],[1],[1]]"}, {"[]", "[[]]", "[[],[],[],[],[]]", "[[],[1,2]]"});
  for (const char* schema :
       {R"({"type":"array","prefixItems":[{"const":1},{"const":"a"}],"items":false})",
        R"({"type":"array","items":[{"const":1},{"const":"a"}],"additionalItems":false})"}) {
    CheckSchema(schema, {"[]", "[1]", R"([1, "a"])"}, {R"(["a"])", R"([1,"a",1])"});
  }
  CheckSchema(R"({"uniqueItems":true,"contains":{"type":"null"},"maxContains":1})",
              {R"([1,"1",null,{"a":1},{"a":2}])"}, {},
              {"[null,1,1.0]", R"([null,{"a":1,"b":2},{"b":2,"a":1}])", "[1]"});
}

TEST(TokenMatcherTest, ReferencesAndCombinatorsApplyWithTheirSiblings) {
  CheckSchema(
      R"({"$ref":"#/$defs/A%20B","$defs":{"Unused":{"$dynamicRef":"#a"},"A B":{"type":"object","required":["next"],
                  "properties":{"next":{"anyOf":[{"$ref":"#"},{"type":"null"}],"default":null}}}}})",
      {R"({"next":{"next":null}})"}, {R"({"next":{}})", "null"});
  CheckSchema(R"({"allOf":[{"type":"number"},{"minimum":3},{"type":"integer","nullable":true}]})",
              {"3"}, {"null", R"("x")"}, {"2", "3.5"});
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
              {R"({"x":1,"kind":"a"})", R"({"y":1})"}, {R"({"kind":"b","x":1})"},
              {R"({"x":1,"y":1})"});
  CheckSchema(R"({"if":{"required":["a"]},"then":{"not":{"required":["b"]}},
                  "else":{"dependentRequired":{"b":["c"]}},"dependencies":{"d":false}})",
              {R"({"a":1})", R"({"b":1,"c":1})"}, {},
              {R"({"a":1,"b":1})", R"({"b":1})", R"({"d":1})"});
  CheckSchema(R"({"$schema":"http://json-schema.org/draft-07/schema#","$ref":"#/definitions/a",
                  "type":"string","definitions":{"b":{"type":"null"},"a":{"$id":"a.json",
                  "items":{"$ref":"#/definitions/b"},"definitions":{"b":{"type":"boolean"}}}}})",
              {"[true]"}, {"[null]"});
}

TEST(TokenMatcherTest, EachValueOfAnAnswerIsCheckedAgainstItsOwnSchema) {
  const std::string grammar = R"({"repeat":{"choice":[
      {"sequence":[{"text":"a"},{"json":{"items":{"anyOf":[{"type":"null"},{"maximum":5,"type":"number"}]}}}]},
      {"sequence":[{"text":"b"},{"whitespace":true},{"json":{"minimum":10}}]}]}})";
  EXPECT_EQ(CheckAnswerText(grammar, R"(a[5]b 10b"]\""a[])", true), "");
  EXPECT_EQ(CheckAnswerText(grammar, "b10a[null,18080]", true),
            "the answer is not valid for its schema: the value 18080 at #/1 breaks the keyword "
            "'maximum'");
  EXPECT_THAT(CheckAnswerText(grammar, "a[5]b1", true), HasSubstr("'minimum'"));
  // An answer that is cut off has only its complete values checked.
  EXPECT_EQ(CheckAnswerText(grammar, "a[5]b1", false), "");
  EXPECT_THAT(CheckAnswerText(grammar, "a[6]a[", false), HasSubstr("'maximum'"));
}

TEST(TokenMatcherTest, ErrorsNameTheKeywordAndItsLocation) {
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
      {R"({"minItems":1e9})", "too complex"},
      {R"({"minLength":1e9})", "too complex"},
      {R"({"type":"object","required":["a"],"additionalProperties":false})", "accepts no value"},
      {R"({"type":"array","minItems":2,"maxItems":1})", "accepts no value"},
      {R"({"type":"array","minItems":1,"items":{"$ref":"#"}})", "accepts no value"},
      {std::string(100, '[') + std::string(100, ']'), "64 levels"},
      {"3", "must be an object"}};
  for (const auto& [schema, expected_message] : cases) {
    EXPECT_THAT(GetSchemaError(schema), HasSubstr(expected_message)) << schema;
  }
}

// A matcher that has cached walks must fail at the same token as one that only reads the answer.
TEST(TokenMatcherTest, WorkOfAMaskIsLimitedIdenticallyForANewMatcher) {
  Texts words;
  for (int index = 0; index < 1000; ++index) words.push_back(fmt::format("{}[[[[", index));
  const auto vocabulary = MakeTestVocabulary(words);
  size_t failure_count = 0;
  for (const int alternative_count : {10, 40, 160, 320, 640}) {
    Texts alternatives;
    for (int index = 0; index < alternative_count; ++index)
      alternatives.push_back(fmt::format(R"({{"until":"{}!"}})", index));
    const std::string grammar = fmt::format(R"({{"sequence":[{{"text":"ab"}},{{"choice":[{}]}}]}})",
                                            fmt::join(alternatives, ","));
    const auto matcher = *TokenMatcher::Create(grammar, vocabulary);
    const std::string_view text = "ab1x1";
    for (size_t size = 0; size < text.size(); ++size) {
      const auto successor = *TokenMatcher::Create(grammar, vocabulary);
      for (const char byte : text.substr(0, size)) ASSERT_TRUE(successor->AcceptToken(byte));
      const Status status = matcher->ComputeMask().GetStatus();
      EXPECT_EQ(successor->ComputeMask().GetStatus().GetMessage(), status.GetMessage());
      if (!status.IsOk()) {
        EXPECT_THAT(status.GetMessage(), HasSubstr("one token mask needs more than"));
        ++failure_count;
        break;
      }
      ASSERT_TRUE(matcher->AcceptToken(text[size]));
    }
  }
  EXPECT_THAT(failure_count, ::testing::AnyOf(1, 2, 3, 4));
}

TEST(TokenMatcherTest, WorkOfAWholeAnswerIsLimited) {
  const std::string alternatives =
      RepeatText(R"({"type":"array","items":{"$ref":"#"}})", 2000, ",");
  const auto matcher = *TokenMatcher::Create(
      MakeJsonGrammar(fmt::format(R"({{"anyOf":[{}]}})", alternatives)), kVocabulary);
  for (int depth = 0; depth < 1000; ++depth) ASSERT_TRUE(matcher->AcceptToken('['));
  EXPECT_THAT(matcher->ComputeMask().GetStatus().GetMessage(), HasSubstr("matching the answer"));
}

TEST(TokenMatcherTest, WorkOfACheckIsLimited) {
  nlohmann::json schema = {{"not", {{"$ref", "#/$defs/0"}}}, {"$defs", {{"30", false}}}};
  for (int index = 0; index < 30; ++index) {
    const nlohmann::json reference = {{"$ref", fmt::format("#/$defs/{}", index + 1)}};
    schema["$defs"][std::to_string(index)]["anyOf"] = {reference, reference};
  }
  EXPECT_THAT(CheckAnswerText(MakeJsonGrammar(schema.dump()), "1", true), HasSubstr("too complex"));
  EXPECT_THAT(
      CheckAnswerText(MakeJsonGrammar("{}"), RepeatText("[", 257) + RepeatText("]", 257), true),
      HasSubstr("256 levels"));
}

TEST(TokenMatcherTest, ExpressionsDescribeThinkingAndToolCalls) {
  const std::string grammar = R"({"sequence":[
      {"choice":[{"text":""},{"sequence":[{"text":"<think>"},{"until":"</think>"},{"whitespace":true}]}]},
      {"repeat":{"choice":[{"sequence":[{"text":"<add>"},{"json":{"type":"integer"}},{"text":"</add>"}]},
                           {"sequence":[{"text":"<say>"},{"json":{"type":"string"}},{"text":"</say>"}]}]}}]})";
  CheckGrammar(grammar,
               {"<add>1</add>", "<think>\"<</th\xc3\xa9<</think>\n\n<say>\"a\"</say><add>2</add>"},
               {"", "<add>\"a\"</add>", "<think></think>a</think><add>1</add>",
                "<think>\xff</think><add>1</add>"});
}

TEST(TokenMatcherTest, FreeTextExcludesTheListedStrings) {
  CheckGrammar(R"({"without":["aab","abcd","bc"]})", {"", "aa", "abab", "aéab", "acbd"},
               {"aaab", "abc", "xbcx", "a\xc3"});
}

TEST(TokenMatcherTest, SpecialTokensAreAllowedOnlyWhereNamed) {
  const auto matcher = *TokenMatcher::Create(
      R"({"sequence":[{"token":257},{"json":{"type":"integer"}}]})", kVocabulary);
  EXPECT_EQ(DrawAllowedToken(*matcher->ComputeMask(), 12345), kTestSpecialToken);
  EXPECT_FALSE(matcher->AcceptToken(kTestEndToken));
  EXPECT_TRUE(matcher->AcceptToken(kTestSpecialToken));
  EXPECT_FALSE(matcher->AcceptToken(kTestSpecialToken));
  EXPECT_FALSE(matcher->AcceptToken(100'000));
  EXPECT_TRUE(matcher->AcceptToken('1'));
  EXPECT_TRUE(matcher->AcceptToken(kTestEndToken));
  EXPECT_EQ(DrawAllowedToken(*matcher->ComputeMask(), 12345), kTestEndToken);
}

TEST(TokenMatcherTest, AlternativeThatTheVocabularyCannotCompleteIsMasked) {
  const Texts tokens = {"", "\"", "a", "b"};
  const auto vocabulary = std::make_shared<TokenVocabulary>(
      tokens.size(), [&](TokenId token) -> std::string_view { return tokens[token]; },
      std::vector<TokenId>{0});
  const auto matcher = *TokenMatcher::Create(R"({"json":{"enum":["az","b"]}})", vocabulary);
  ASSERT_TRUE(matcher->AcceptToken(1));
  EXPECT_THAT(*matcher->ComputeMask(), ::testing::ElementsAre(1 << 3));
}

TEST(TokenMatcherTest, MaskFollowsAPatternsRemainingLengthForTokensOfEverySize) {
  Texts words;
  for (size_t size = 1; size <= 20; ++size) words.emplace_back(size, 'a');
  const auto vocabulary = MakeTestVocabulary(words);
  for (const char* schema :
       {R"({"pattern":"^[a-z]{1,40}$"})", R"({"pattern":"^.*$","maxLength":40})",
        R"({"pattern":"^a{40}b*$"})"}) {
    const auto matcher = *TokenMatcher::Create(MakeJsonGrammar(schema), vocabulary);
    for (size_t length = 0; length <= 40; ++length) {
      ASSERT_TRUE(matcher->AcceptToken(length == 0 ? '"' : 'a'));
      const std::span<const uint64_t> mask = *matcher->ComputeMask();
      for (TokenId size = 1; size <= words.size(); ++size) {
        EXPECT_EQ(IsTokenAllowed(mask, kTestSpecialToken + size), length + size <= 40)
            << schema << ", length " << length << ", token size " << size;
      }
    }
  }
}

// Each level is ambiguous until it closes, and the states are compacted several times.
TEST(TokenMatcherTest, DeepAmbiguousNestingIsRemembered) {
  const std::string grammar = MakeJsonGrammar(R"({"anyOf":[{"type":"null"},
      {"type":"array","prefixItems":[{"$ref":"#"},{"const":1}],"minItems":2,"maxItems":2},
      {"type":"array","prefixItems":[{"$ref":"#"},{"const":2}],"minItems":2,"maxItems":2}]})");
  std::string text = std::string(5000, '[') + "null";
  for (int level = 0; level < 2500; ++level) text += ",1],2]";
  const auto matcher = *TokenMatcher::Create(grammar, kVocabulary);
  for (const char byte : text) ASSERT_TRUE(matcher->AcceptToken(byte));
  EXPECT_EQ(DrawAllowedToken(*matcher->ComputeMask(), 12345), kTestEndToken);
}

}  // namespace
}  // namespace codedlm::schema
