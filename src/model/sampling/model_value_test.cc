// A model that does not know the schema writes a document. Whatever the mask does to the structure,
// an answer that is reported as complete has the model's numbers and strings.

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "base/random.h"
#include "model/sampling/token_sampler.h"
#include "model/text/test_codec.h"

namespace codedlm::model {
namespace {

using ::testing::HasSubstr;

constexpr int32_t kLogitUnit = 1 << 16;

// As in real vocabularies, some tokens span the end of a value.
const TextCodec& GetBoundaryCodec() {
  static const TextCodec kCodec = CreateTestCodec(
      {"<s>", "</s>"},
      {"\",", "\"}", "\"]", "\"\"", "\"\",", ".\"", ".\",", ".\"}", ".\"]", "b\",", "ab",
       "12",  "00",  ".5",  "5,",   "5}",    ", ",  "}}",   "]}",   "\":",  " \"",  "\"-"});
  return kCodec;
}

struct GeneratedAnswer {
  std::string text;
  SampledToken last_token;
};

// Gives the largest logit to the tokens of `model_text`. From the first token that the mask
// replaces, all logits are random. In both phases, the runners-up extend a number or a string.
GeneratedAnswer GenerateAnswer(const std::string& schema, const std::string& model_text,
                               uint64_t seed = 0) {
  const TextCodec& codec = GetBoundaryCodec();
  SplitMix64 random(seed);
  std::vector<TokenId> model_tokens = *codec.EncodePrompt(model_text + "</s>");
  const InferenceParameters parameters{
      .max_token_count = 200,
      .stop_token_ids = codec.GetEndTokens(),
      .sampling = {.seed = seed, .temperature = seed % 2 == 0 ? 0 : SamplingParameters::kOne},
      .grammar = fmt::format(R"({{"json":{}}})", schema)};
  TokenSampler sampler(codec, parameters, 1);
  std::vector<TokenId> tokens = {model_tokens.front()};
  GeneratedAnswer answer;
  const auto compute_logits = [&] {
    std::vector<int32_t> logits(codec.GetVocabularySize());
    for (int32_t& logit : logits) logit = static_cast<int32_t>(random.DrawBelow(4 * kLogitUnit));
    const bool is_on_script = std::ranges::mismatch(tokens, model_tokens).in1 == tokens.end();
    for (const char byte : std::string_view(is_on_script ? "0.ab" : "0ab\"]}"))
      logits[byte] += 10 * kLogitUnit;
    if (is_on_script) logits[model_tokens[tokens.size()]] = 100 * kLogitUnit;
    // The model repeats its end token, so that it does not continue a value that the mask closed.
    if (tokens.size() >= model_tokens.size()) logits[model_tokens.back()] = 100 * kLogitUnit;
    return logits;
  };
  while (!answer.last_token.finish_reason) {
    const std::vector<int32_t> logits = compute_logits();
    answer.last_token = sampler.SampleToken(logits, tokens);
    // As after a failover.
    EXPECT_TRUE(TokenSampler(codec, parameters, 1).SampleToken(logits, tokens) ==
                answer.last_token);
    if (answer.last_token.lookahead) {
      tokens.push_back(answer.last_token.lookahead->token);
      answer.last_token = sampler.ResolveLookahead(answer.last_token, compute_logits(), tokens);
      tokens.pop_back();
    }
    tokens.push_back(answer.last_token.token);
    answer.text += codec.GetTokenBytes(tokens.back());
  }
  return answer;
}

struct ValueCase {
  std::string text;  // What the model writes.
  Json schema;
  bool is_valid = false;  // Whether `text` is valid for `schema`.
};

class ValueCaseGenerator {
 public:
  explicit ValueCaseGenerator(uint64_t seed) : random_(seed) {}

  std::string DrawText(std::initializer_list<const char*> texts) {
    return texts.begin()[random_.DrawBelow(texts.size())];
  }

  ValueCase GenerateNumber() {
    const std::string text = DrawText({"5", "12", "0", "-40", "2.5", "125", "1e3"});
    const Json longer_number = Json::parse(text.starts_with('0') ? "0.5" : text + "0");
    switch (random_.DrawBelow(9)) {
      case 4:
      case 5:
        return {DrawText({"1", "12", "5", "-3", "2.5"}) +
                    DrawText({",200", ",5", " 250", "\t250", "/4", ":30", "_000", "'000", "k", "%",
                              " million", " * 3"}),
                {{"type", "number"}}};
      case 6:
        return {DrawText({"-5", ".5", "<5", "7", R"(".5")", R"("<5")", "5,5", "5/5"}),
                {{"enum", {5, 10}}}};
      case 0:
        return {text, {{"enum", {Json::parse(text), longer_number}}}, true};
      case 1:
        return {"12", {{"enum", {120, 12.5}}}};
      case 2:
        return {DrawText({"125", "12.5", "13"}), {{"enum", {1, 12}}}};
      case 3:
        return {DrawText({"5.", "007", "1.2.3", "5-10", "2e"}), {{"type", "number"}}};
      default:
        return {text, {{"type", "number"}}, true};
    }
  }

  ValueCase GenerateString() {
    std::string value = "a";
    for (uint64_t count = random_.DrawBelow(4); count > 0; --count)
      value += DrawText({"a", "b", ".", "5", " ", "\"", "\n"});
    const std::string text = Json(value).dump();
    const size_t length = 1 + random_.DrawBelow(5);
    switch (random_.DrawBelow(12)) {
      case 7:  // The model does not escape a quote.
        return {text + DrawText({"b\"", " b\"", "5\"", "\"\"", " + \"b\""}), {{"type", "string"}}};
      case 8:
        return {Json(value + DrawText({"-b", " b", "t", ",5"})).dump(), {{"enum", {value, "x"}}}};
      case 9:
        return {DrawText({R"("5 b")", R"("5.5")", R"("5,0")", R"("-5")", R"("1.7")", R"("5 a")",
                          R"("7")", "-5"}),
                {{"enum", {"50", "55", "1.5", "5 kg"}}}};
      case 10:
        return {DrawText({R"("-5")", R"(".5")", R"("<5")", R"("1,200")"}), {{"pattern", "^\\d+$"}}};
      case 0:
        return {text, {{"minLength", length}}, value.size() >= length};
      case 1:
        return {text, {{"maxLength", length}}, value.size() <= length};
      case 2:
        return {text, {{"pattern", fmt::format("^[^x]{{{}}}$", length)}}, value.size() == length};
      case 3:
        return {text, {{"pattern", "^[ab]+$"}}, value.find_first_not_of("ab") == std::string::npos};
      case 4:
        return {text, {{"enum", {value + "b", value, value + "0"}}}, true};
      case 5:
        return {text, {{"anyOf", {{{"const", value + "a"}}, {{"const", value + "b"}}}}}};
      case 6:
        return {DrawText({R"("")", R"("a\d")", "\"a\nb\""}), {{"minLength", 1}}};
      default:
        return {text, {{"type", "string"}}, true};
    }
  }

  // Makes `value` the first element of a container, after which the model writes the separator or
  // the bracket that the schema may forbid. Returns the element's key.
  Json WrapValue(ValueCase& value) {
    const bool has_second = random_.DrawBelow(2) == 0;
    const std::string separator = DrawText({",", ", "});
    if (random_.DrawBelow(2) == 0) {
      value.text = "[" + value.text + (has_second ? separator + "true]" : "]");
      value.schema = {{"prefixItems", Json::array({value.schema})},
                      {"items", {{"type", "boolean"}}},
                      {DrawText({"minItems", "maxItems"}), 1 + random_.DrawBelow(2)}};
      return 0;
    }
    value.text = R"({"v":)" + DrawText({"", " "}) + value.text +
                 (has_second ? separator + R"("w":true})" : "}");
    value.schema = {{"properties", {{"v", value.schema}}},
                    {"required", {"v"}},
                    {"additionalProperties", random_.DrawBelow(2) == 0}};
    if (random_.DrawBelow(2) == 0) {
      value.schema["properties"]["missing"] = {{"type", "boolean"}};
      value.schema["required"].push_back("missing");
    }
    return "v";
  }

 private:
  SplitMix64 random_;
};

TEST(ModelValueTest, CompleteAnswerHasTheValueThatTheModelWrote) {
  size_t restructured_count = 0;
  size_t invalid_count = 0;
  for (uint64_t seed = 0; seed < 2000; ++seed) {
    ValueCaseGenerator generator(seed);
    const ValueCase value = seed % 3 == 0 ? generator.GenerateNumber() : generator.GenerateString();
    ValueCase document = value;
    Json::json_pointer pointer;
    for (uint64_t depth = 0; depth < seed / 6 % 3; ++depth) {
      const Json key = generator.WrapValue(document);
      pointer = Json::json_pointer(key.is_string() ? "/v" : "/0") / pointer;
    }
    const auto [text, last_token] = GenerateAnswer(document.schema.dump(), document.text, seed);
    SCOPED_TRACE(fmt::format("seed {}: {} became {} under {}: {}", seed, document.text, text,
                             document.schema.dump(), last_token.error));
    if (!value.is_valid) {
      ASSERT_EQ(last_token.finish_reason, FinishReason::kError);
      ++invalid_count;
    } else if (last_token.finish_reason == FinishReason::kStop) {
      ASSERT_EQ(Json::parse(text).at(pointer), Json::parse(value.text));
      if (text != document.text) ++restructured_count;
    }
  }
  EXPECT_GT(restructured_count, 100);
  EXPECT_GT(invalid_count, 100);
}

TEST(ModelValueTest, ValueEndsWhereTheSchemaForbidsTheModelsSeparator) {
  const std::string closed_object =
      R"({"properties":{"v":{}},"required":["v"],"additionalProperties":false})";
  const std::vector<std::array<std::string, 3>> cases = {
      {closed_object, R"({"v":7,"w":1})", R"({"v":7})"},
      {closed_object, R"({"v":"a.","w":1})", R"({"v":"a."})"},
      {closed_object, R"({"v":"a)", R"({"v":"a"})"},
      {R"({"maxItems":1})", "[12, 15]", "[12]"},
      {closed_object, R"({"v":5, "w":1})", R"({"v":5})"},
      {closed_object, R"({"v":5,"w":1})", R"({"v":5})"},
      {R"({"items":{"enum":["a","ab"]},"maxItems":1})", R"(["a","a"])", R"(["a"])"},
      {R"({"prefixItems":[{},{"const":true}],"items":false,"minItems":2})", "[7]", "[7,true]"},
      {R"({"required":["v","w"],"properties":{"v":{},"w":{"const":true}},"additionalProperties":false})",
       R"({"v":7})", R"({"v":7,"w":true})"},
      {R"({"type":"number"})", "7, or so", "7"},
      {R"({"type":"number"})", "7 \nkg", "7"},
      // These are structure: a name, and the only value of a schema.
      {R"({"propertyNames":{"pattern":"^vw$"},"minProperties":1,"additionalProperties":{"const":true}})",
       R"({"v":true})", R"({"vw":true})"},
      {R"({"const":"xyz"})", R"("x")", R"("xyz")"}};
  for (const auto& [schema, model_text, expected_text] : cases) {
    const auto [text, last_token] = GenerateAnswer(schema, model_text);
    ASSERT_EQ(last_token.finish_reason, FinishReason::kStop) << text << ": " << last_token.error;
    EXPECT_EQ(Json::parse(text), Json::parse(expected_text));
  }
}

TEST(ModelValueTest, ErrorEndsWithTheModelsTokenAndNamesTheCause) {
  const std::vector<std::array<std::string, 3>> cases = {
      {R"({"maxLength":2})", R"("xyz)", "'maxLength'"},
      {R"({"minLength":2})", R"("x")", "'minLength'"},
      {R"({"enum":["x1","y"]})", R"("x13)", "'enum'"},
      {R"({"type":"number"})", "3/", "continued a number with '/'"},
      {R"({"type":"number"})", ".", "began a value with '.'"},
      {R"({"type":"string"})", R"("x"y)", "unescaped quote with 'y'"},
      {R"({"type":"object"})", R"({"v":1,2)", "continued a number with '2'"}};
  for (const auto& [schema, model_text, expected_message] : cases) {
    const auto [text, last_token] = GenerateAnswer(schema, model_text);
    EXPECT_EQ(text, model_text);
    EXPECT_THAT(last_token.error, HasSubstr(expected_message));
  }
}

TEST(ModelValueTest, LookaheadErrorEndsWithTheModelsSeparator) {
  const std::vector<std::array<std::string, 4>> cases = {
      {R"({"maxItems":1})", "[1,200]", "[1,", "continued a number with '2'"},
      {R"({"type":"number"})", "1 250", "1 ", "after a space"}};
  for (const auto& [schema, model_text, expected_text, expected_message] : cases) {
    const auto [text, last_token] = GenerateAnswer(schema, model_text);
    EXPECT_EQ(text, expected_text);
    EXPECT_THAT(last_token.error, HasSubstr(expected_message));
  }
}

TEST(ModelValueTest, ReplacementOfAnotherTypeKeepsTheStartOfTheModelsNumber) {
  const std::vector<std::array<std::string, 3>> cases = {{R"({"type":"string"})", "-120", "\"-"},
                                                         {R"({"type":"number"})", "\"-120", "-"},
                                                         {R"({"const":5})", "7", "5"}};
  for (uint64_t seed = 0; seed < 20; ++seed) {
    for (const auto& [schema, model_text, expected_start] : cases) {
      const std::string text = GenerateAnswer(schema, model_text, seed).text;
      EXPECT_THAT(text.substr(text.find_first_not_of(' ')), ::testing::StartsWith(expected_start));
    }
  }
  // The token `",` is the best one that the grammar allows, and would write a comma into the value.
  const TextCodec& codec = GetBoundaryCodec();
  std::vector<int32_t> logits(codec.GetVocabularySize());
  logits['3'] = 100 * kLogitUnit;
  logits[codec.EncodePrompt("\",")->back()] = 50 * kLogitUnit;
  TokenSampler sampler(codec, {.max_token_count = 9, .grammar = R"({"json":{"type":"string"}})"},
                       1);
  EXPECT_EQ(sampler.SampleToken(logits, std::vector<TokenId>{0, ' '}).token, '"');
}

TEST(ModelValueTest, DigitOfALiteralTextReplacesAnyToken) {
  const TextCodec& codec = GetBoundaryCodec();
  for (const char byte : std::string_view("-.<7\"")) {
    std::vector<int32_t> logits(codec.GetVocabularySize());
    logits[byte] = 100 * kLogitUnit;
    TokenSampler sampler(codec, {.max_token_count = 9, .grammar = R"({"text":"3 cm"})"}, 1);
    EXPECT_TRUE(sampler.SampleToken(logits, std::vector<TokenId>{0}) == SampledToken{.token = '3'});
  }
}

// The model starts "unsafe". Once the mask has taken its second choice, it completes "safe".
TEST(ModelValueTest, KnownIssueMaskChoosesAValueThatTheModelDidNotMean) {
  const TextCodec& codec = GetBoundaryCodec();
  std::vector<int32_t> logits(codec.GetVocabularySize());
  logits['u'] = 100 * kLogitUnit;
  logits['s'] = 50 * kLogitUnit;
  TokenSampler sampler(
      codec, {.max_token_count = 9, .grammar = R"({"json":{"enum":["safe","dangerous"]}})"}, 1);
  const SampledToken token = sampler.SampleToken(logits, std::vector<TokenId>{0, '"'});
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(token.token, 's'), "token");
}

// The model's token is the forbidden 'x' in a third of the draws, which must not bias the result.
TEST(ModelValueTest, ReplacementFollowsTheModelsDistribution) {
  const TextCodec& codec = GetBoundaryCodec();
  std::vector<int32_t> logits(codec.GetVocabularySize(), -100 * kLogitUnit);
  logits['a'] = logits['b'] = logits['x'] = 0;
  int a_count = 0;
  for (uint64_t seed = 0; seed < 1000; ++seed) {
    TokenSampler sampler(codec,
                         {.max_token_count = 9,
                          .sampling = {.seed = seed},
                          .grammar = R"({"choice":[{"text":"a"},{"text":"b"}]})"},
                         1);
    if (sampler.SampleToken(logits, std::vector<TokenId>{0}).token == 'a') ++a_count;
  }
  EXPECT_NEAR(a_count, 500, 60);
}

}  // namespace
}  // namespace codedlm::model
