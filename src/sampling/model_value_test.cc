// A model that does not know the schema writes a document. Whatever the mask does to the structure,
// an answer that is reported as complete has the model's numbers and strings.

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "base/random.h"
#include "base/utf8.h"
#include "sampling/test_sampling.h"
#include "text/test_codec.h"

namespace codedlm::sampling {
namespace {

using ::testing::HasSubstr;

constexpr int32_t kLogitUnit = 1 << 16;

// As in real vocabularies, some tokens span the end of a value.
const text::TextCodec& GetBoundaryCodec() {
  static const text::TextCodec kCodec = text::CreateTestCodec(
      {"<s>", "</s>"}, {"\",",  "\"}", "\"]", "\"\"", "\"\",", ".\"", ".\",", ".\"}", ".\"]",
                        "b\",", "ab",  "12",  "00",   ".5",    "5,",  "5}",   ", ",   "}}",
                        "]}",   "\":", " \"", "\"-",  "½",     "−",   "no"});
  return kCodec;
}

// Each of the 256 bytes is a token, so a token can end inside a character.
text::TextCodec CreateByteCodec() {
  Json bundle = Json::parse(R"({"version": 1, "leading_tokens": [256], "end_tokens": [257],
      "special_tokens": {"bos_token": "<s>", "eos_token": "</s>"}, "chat_template": "",
      "tokenizer": {"model": {"type": "BPE", "merges": [], "byte_fallback": true},
        "decoder": {"type": "Sequence", "decoders": [{"type": "ByteFallback"}, {"type": "Fuse"}]},
        "added_tokens": [{"id": 256, "content": "<s>", "special": true},
                         {"id": 257, "content": "</s>", "special": true}]}})");
  for (TokenId token = 0; token < 256; ++token)
    bundle["tokenizer"]["model"]["vocab"][fmt::format("<0x{:02X}>", token)] = token;
  return *text::TextCodec::Load(ViewBytes(FormatJson(bundle)), 258, 4096);
}

struct GeneratedAnswer {
  std::string text;
  SampledToken last_token;
};

// The model continues the first of `model_texts` that starts with its context. If none does, all
// logits are random. In both cases, the runners-up extend a number or a string.
GeneratedAnswer GenerateFromTexts(const std::string& schema,
                                  const std::vector<std::string>& model_texts, uint64_t seed = 0,
                                  const text::TextCodec& codec = GetBoundaryCodec(),
                                  std::string_view runner_up_bytes = "0.ab") {
  const InferenceParameters parameters{
      .max_token_count = 200,
      .stop_token_ids = codec.GetEndTokens(),
      .sampling = {.seed = seed, .temperature = seed % 2 == 0 ? 0 : SamplingParameters::kOne},
      .grammar = fmt::format(R"({{"json":{}}})", schema)};
  const auto compute_logits = [&](const std::vector<TokenId>& context) {
    std::string text;
    for (const TokenId token : context) text += codec.GetTokenBytes(token);
    SplitMix64 random(seed << 32 | context.size());
    std::vector<int32_t> logits(codec.GetVocabularySize());
    for (int32_t& logit : logits) logit = static_cast<int32_t>(random.DrawBelow(4 * kLogitUnit));
    const auto script = std::ranges::find_if(
        model_texts, [&](const std::string& model_text) { return model_text.starts_with(text); });
    const bool is_on_script = script != model_texts.end();
    for (const char byte : std::string_view(is_on_script ? runner_up_bytes : "0ab\"]}"))
      logits[byte] += 10 * kLogitUnit;
    if (is_on_script) {
      const std::string rest = script->substr(text.size()) + "</s>";
      logits.at(IsValidUtf8(rest) ? codec.EncodePrompt(rest)->at(1)
                                  : static_cast<uint8_t>(rest[0])) = 100 * kLogitUnit;
    } else if (text.size() >= model_texts.front().size()) {
      // The model repeats its end token, so that it does not continue a value that the mask closed.
      logits[codec.GetEndTokens().front()] = 100 * kLogitUnit;
    }
    return logits;
  };
  TokenSampler sampler(codec, parameters, 1);
  std::vector<TokenId> tokens = *codec.EncodePrompt("");
  GeneratedAnswer answer;
  while (!answer.last_token.finish_reason) {
    answer.last_token = SampleFinalToken(sampler, tokens, compute_logits);
    TokenSampler successor(codec, parameters, 1);  // As after a failover.
    EXPECT_TRUE(SampleFinalToken(successor, tokens, compute_logits) == answer.last_token);
    tokens.push_back(answer.last_token.token);
    answer.text += codec.GetTokenBytes(tokens.back());
  }
  return answer;
}

GeneratedAnswer GenerateAnswer(const std::string& schema, const std::string& model_text,
                               uint64_t seed = 0) {
  return GenerateFromTexts(schema, {model_text}, seed);
}

struct ValueCase {
  std::string text;  // What the model writes.
  Json schema;
  bool is_valid = false;       // Whether `text` is valid for `schema`.
  std::string respelled_text;  // The same value as an invalid `text`, if the schema allows it.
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
    switch (random_.DrawBelow(12)) {
      case 9: {
        const std::string digits = DrawText({"1", "12", "-30"});
        const std::string quote = DrawText({"", "\""});
        return {quote + digits + ",200" + quote, {{"type", "integer"}}, false, digits + "200"};
      }
      case 10:
        return {text + DrawText({" kg", "kg", " litres"}), {{"type", "number"}}, false, text};
      case 11:
        return {DrawText({R"("1,5")", R"("2 million")", R"("<5")", R"("5 000")", R"("5-10")",
                          R"("3/4")", R"("5½")"}),
                {{"type", "number"}}};
      case 4:
      case 5:
        return {DrawText({"1", "12", "5", "-3", "2.5"}) +
                    DrawText({",20", ",5", " 250", "\t250", "/4", ":30", "_000", "'000", "k", "%",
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
    switch (random_.DrawBelow(14)) {
      case 12:
        return {DrawText({R"("unsafe")", R"("Not safe")", R"("ready")", R"("safe?")"}),
                {{"enum", {"safe", "not_ready"}}}};
      case 13:
        return {DrawText({R"("Ab ba")", R"("AB-BA")", R"("ab ba.")"}),
                {{"enum", {"ab_ba", "ab_b", "ab_bab", "b"}}},
                false,
                R"("ab_ba")"};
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
                      {"items", {{"const", true}}},
                      {DrawText({"minItems", "maxItems"}), 1 + random_.DrawBelow(2)}};
      return 0;
    }
    value.text = R"({"v":)" + DrawText({"", " "}) + value.text +
                 (has_second ? separator + R"("w":true})" : "}");
    value.schema = {{"properties", {{"v", value.schema}}},
                    {"required", {"v"}},
                    {"additionalProperties", random_.DrawBelow(2) == 0}};
    if (random_.DrawBelow(2) == 0) {
      value.schema["properties"]["missing"] = {{"const", true}};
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
  size_t respelled_count = 0;
  for (uint64_t seed = 0; seed < 2500; ++seed) {
    ValueCaseGenerator generator(seed);
    const ValueCase value = seed % 3 == 0 ? generator.GenerateNumber() : generator.GenerateString();
    ValueCase document = value;
    Json::json_pointer pointer;
    for (uint64_t depth = 0; depth < seed / 6 % 3; ++depth) {
      const Json key = generator.WrapValue(document);
      pointer = Json::json_pointer(key.is_string() ? "/v" : "/0") / pointer;
    }
    // After a replacement, the model writes its value again, or a random one.
    std::vector<std::string> model_texts = {document.text};
    if (!value.respelled_text.empty() && seed / 18 % 2 == 0) {
      model_texts.push_back(document.text);
      model_texts.back().replace(document.text.find(value.text), value.text.size(),
                                 value.respelled_text);
    } else if (value.text.ends_with(",200\"")) {
      // The model repeats its separator without the quotes.
      for (const std::string& text :
           {value.text.substr(1, value.text.size() - 2), value.respelled_text}) {
        model_texts.push_back(document.text);
        model_texts.back().replace(document.text.find(value.text), value.text.size(), text);
      }
    }
    const auto [text, last_token] = GenerateFromTexts(document.schema.dump(), model_texts, seed);
    SCOPED_TRACE(fmt::format("seed {}: {} became {} under {}: {}", seed, document.text, text,
                             document.schema.dump(), last_token.error));
    if (!value.respelled_text.empty()) {
      // In an array, "1,200" is two items.
      const bool has_two_items =
          pointer.to_string().ends_with("/0") && value.text.ends_with(",200");
      if (last_token.finish_reason != FinishReason::kStop) continue;
      ASSERT_FALSE(has_two_items);
      ASSERT_EQ(Json::parse(text).at(pointer), Json::parse(value.respelled_text));
      ++respelled_count;
    } else if (!value.is_valid) {
      ASSERT_EQ(last_token.finish_reason, FinishReason::kError);
      ++invalid_count;
    } else if (last_token.finish_reason == FinishReason::kStop) {
      ASSERT_EQ(Json::parse(text).at(pointer), Json::parse(value.text));
      if (text != document.text) ++restructured_count;
    }
  }
  EXPECT_GT(restructured_count, 100);
  EXPECT_GT(invalid_count, 100);
  EXPECT_GT(respelled_count, 100);
}

// The model's runner-up is a comma, and each seed has other tokens that span closing brackets.
TEST(ModelValueTest, CompleteAnswerHasTheContainerThatTheModelWrote) {
  size_t restructured_count = 0;
  for (uint64_t seed = 0; seed < 400; ++seed) {
    ValueCaseGenerator generator(seed);
    const std::string container = generator.DrawText(
        {"[5]", R"(["a"])", "[]", "[true]", "[[1],[2]]", "{}", R"({"a":1})", R"([{"a":"b"}])"});
    ValueCase document{container, Json::object()};
    Json::json_pointer pointer;
    for (uint64_t depth = 0; depth <= seed / 2 % 2; ++depth)
      pointer =
          Json::json_pointer(generator.WrapValue(document).is_string() ? "/v" : "/0") / pointer;
    SplitMix64 random(~seed);
    std::vector<std::string> tokens;
    for (const char* token : {"],", "},", "]}", "}]", "]]", "}}", "]],", "}],", "\"]", "\"],",
                              "\"}", "\",", "[]", "[],", "{},"}) {
      if (random.DrawBelow(2) == 0) tokens.emplace_back(token);
    }
    const auto [text, last_token] =
        GenerateFromTexts(document.schema.dump(), {document.text}, seed,
                          text::CreateTestCodec({"<s>", "</s>"}, tokens), ",");
    if (last_token.finish_reason != FinishReason::kStop) continue;
    ASSERT_EQ(Json::parse(text).at(pointer), Json::parse(container))
        << "seed " << seed << ": " << document.text << " became " << text;
    if (text != document.text) ++restructured_count;
  }
  EXPECT_GT(restructured_count, 50);
}

TEST(ModelValueTest, ValueEndsWhereTheSchemaForbidsTheModelsSeparator) {
  const std::string closed_object =
      R"({"properties":{"v":{}},"required":["v"],"additionalProperties":false})";
  const std::vector<std::array<std::string, 3>> cases = {
      {closed_object, R"({"v":7,"w":1})", R"({"v":7})"},
      {closed_object, R"({"v":"a.","w":1})", R"({"v":"a."})"},
      {closed_object, R"({"v":"a)", R"({"v":"a"})"},
      {R"({"maxItems":1})", "[12, 15]", "[12]"},
      {R"({"items":{"enum":["x","xy"]}})", R"(["x])", R"(["x"])"},
      {closed_object, R"({"v":5, "w":1})", R"({"v":5})"},
      {closed_object, R"({"v":5,"w":1})", R"({"v":5})"},
      {R"({"items":{"enum":["a","ab"]},"maxItems":1})", R"(["a","a"])", R"(["a"])"},
      {R"({"prefixItems":[{},{"const":true}],"items":false,"minItems":2})", "[7]", "[7,true]"},
      {R"({"required":["v","w"],"properties":{"v":{},"w":{"const":true}},"additionalProperties":false})",
       R"({"v":7})", R"({"v":7,"w":true})"},
      {R"({"type":"number"})", "7, or so", "7"},
      {R"({"type":"number"})", "7 \nkg", "7"},
      // These are structure: a declared name, and the only value of a schema.
      {R"({"properties":{"vw":{"const":true}},"additionalProperties":false})", R"({"v":true})",
       R"({"vw":true})"},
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
      {R"({"enum":["x1","y"]})", R"("x13)", "wrote 'x13'"},
      {R"({"type":"number"})", "3/", "wrote '3/'"},
      {R"({"type":"string"})", R"("x"y)", "unescaped quote"}};
  for (const auto& [schema, model_text, expected_message] : cases) {
    const auto [text, last_token] = GenerateAnswer(schema, model_text);
    EXPECT_EQ(text, model_text);
    EXPECT_THAT(last_token.error, HasSubstr(expected_message));
  }
}

TEST(ModelValueTest, LookaheadErrorEndsWithTheModelsSeparator) {
  const std::vector<std::array<std::string, 4>> cases = {
      {R"({"maxItems":1})", "[1,200]", "[1,", "wrote '1,200'"},
      {R"({"maxItems":2})", "[7, 1,200]", "[7, 1,", "wrote '1,200'"},
      {R"({"type":"object"})", R"({"v":1,2})", R"({"v":1,)", "wrote '1,2'"},
      {R"({"type":"number"})", "1 250", "1 ", "wrote '1 250'"}};
  for (const auto& [schema, model_text, expected_text, expected_message] : cases) {
    const auto [text, last_token] = GenerateAnswer(schema, model_text);
    EXPECT_EQ(text, expected_text);
    EXPECT_THAT(last_token.error, HasSubstr(expected_message));
  }
}

// The model writes `model_value`, and after a replacement, `replaced_value`.
GeneratedAnswer GenerateMember(const std::string& schema, const std::string& model_value,
                               const std::string& replaced_value, bool is_closed,
                               const text::TextCodec& codec = GetBoundaryCodec()) {
  return GenerateFromTexts(
      fmt::format(R"({{"properties":{{"v":{}}},"additionalProperties":{}}})", schema, !is_closed),
      {R"({"v":)" + model_value + "}", R"({"v":)" + replaced_value + "}"}, /*seed=*/0, codec);
}

TEST(ModelValueTest, ValueInAnotherSpellingIsDelivered) {
  const std::vector<std::array<std::string, 3>> cases = {
      {R"({"type":"integer"})", "1,200", "1200"},
      {R"({"type":"integer"})", R"("$1,200")", "1200"},
      {R"({"type":"integer"})", R"("34 years old")", "34"},
      {R"({"type":"number"})", "€2.50 each", "2.5"},
      {R"({"type":"boolean"})", "No", "false"},
      {R"({"type":"boolean"})", "False", "false"},
      {R"({"enum":["No","Yes"]})", R"("Yes, always")", R"("Yes")"},
      {R"({"enum":["safe","toxic"]})", "Toxic", R"("toxic")"},
      {R"({"format":"date-time"})", R"("June 3, 2025 10:00 UTC")", R"("2025-06-03T10:00:00Z")"},
      {R"({"type":"number"})", R"("-2.50")", "-2.5"},
      {R"({"type":"number"})", ".5", "0.5"},
      {R"({"type":"number"})", "5 kg", "5"},
      {R"({"type":"string"})", "-120", R"("-120")"},
      {R"({"type":"boolean"})", R"("No")", "false"},
      {R"({"enum":["no","yes"]})", R"("Yes.")", R"("yes")"},
      {R"({"enum":["no","yes"]})", R"("No, never")", R"("no")"},
      {R"({"enum":["IN_USE","IN_STOCK"]})", R"("in stock")", R"("IN_STOCK")"},
      {R"({"enum":["5mg","50mg"]})", R"("5 mg")", R"("5mg")"},
      {R"({"format":"date"})", R"("June 3, 2025")", R"("2025-06-03")"},
      {R"({"format":"date"})", R"("2025-06-03T00:00:00Z")", R"("2025-06-03")"},
      {R"({"format":"date-time"})", R"("2025-06-03 14:30Z")", R"("2025-06-03T14:30:00Z")"}};
  for (const auto& [schema, model_value, expected_value] : cases) {
    for (const bool is_closed : {false, true}) {
      const auto [text, last_token] =
          GenerateMember(schema, model_value, expected_value, is_closed);
      ASSERT_EQ(last_token.finish_reason, FinishReason::kStop)
          << model_value << ": " << last_token.error;
      EXPECT_EQ(Json::parse(text).at("v"), Json::parse(expected_value));
    }
  }
}

TEST(ModelValueTest, AnswerIsInvalidIfAReplacementLeadsToAnotherValue) {
  const std::vector<std::array<std::string, 3>> cases = {
      {R"({"type":"integer"})", R"("1,200")", "1"},
      {R"({"type":"integer"})", "1,200", "12000"},
      {R"({"type":"integer"})", "1,200 million", "1200"},
      {R"({"type":"number"})", R"("3.2 million")", "3.2"},
      {R"({"type":"number"})", R"("−5")", "5"},
      {R"({"type":"number"})", R"("less than 5")", "5"},
      {R"({"type":"number"})", R"("-USD 500")", "500"},
      {R"({"type":"number"})", R"("- 5")", "5"},
      {R"({"type":"number"})", R"("5-")", "5"},
      {R"({"type":"number"})", "\"(500)\"", "500"},
      {R"({"type":"number"})", "(500)", "500"},
      {R"({"type":"number"})", "−5", "5"},
      {R"({"type":"number"})", "[5, 6]", "5"},
      {R"({"type":"number"})", R"("$2.5T")", "2.5"},
      {R"({"type":"number"})", R"("2 ½")", "2"},
      {R"({"type":"number"})", R"("2 milioni")", "2"},
      {R"({"type":"number"})", R"("5 May")", "5"},
      {R"({"type":"number"})", "up to 5", "5"},
      {R"({"type":"number"})", "1,200 millones", "1200"},
      {R"({"items":{"type":"integer"}})", R"(["12,500"])", "[12,500]"},
      {R"({"items":{"type":"integer"}})", R"([7,"12,500"])", "[7,12,500]"},
      {R"({"items":{"type":"integer"}})", "[$1,200]", "[1,200]"},
      {R"({"enum":["safe","toxic"]})", R"("Safe, not for children")", R"("safe")"},
      {R"({"enum":["safe","toxic"]})", "Safe, not for children", R"("safe")"},
      {R"({"enum":["safe","toxic"]})", "unsafe", R"("safe")"},
      {R"({"format":"date-time"})", R"("June 3, 2025 10:00 EST")", R"("2025-06-03T10:00:00Z")"},
      {R"({"format":"date-time"})", R"("June 3, 2025 10:00")", R"("2025-06-03T10:00:00Z")"},
      {R"({"format":"date-time"})", R"("June 3, 2025 12:30 AM UTC")", R"("2025-06-03T12:30:00Z")"},
      {R"({"format":"date-time"})", R"("2025-06-03 10:00:00-05:00")",
       R"("2025-06-03T10:00:00+05:00")"},
      {R"({"type":"string"})", "-120", R"("-12")"},
      {R"({"type":"boolean"})", R"("untrue")", "true"},
      {R"({"enum":["safe","dangerous"]})", R"("unsafe")", R"("safe")"},
      {R"({"enum":["unsafe","fine"]})", R"("safe")", R"("unsafe")"},
      {R"({"enum":["IN_USE","IN_STOCK"]})", R"("in stock")", R"("IN_USE")"},
      {R"({"format":"date"})", R"("June 3, 2025")", R"("2025-03-06")"},
      {R"({"format":"date"})", R"("2025-06-03T14:30:00Z")", R"("2025-06-03")"},
      {R"({"format":"date-time"})", R"("2025-06-03 14:30")", R"("2025-06-03T14:00:00Z")"},
      {R"({"format":"date-time"})", R"("2025-06-03 2:30 pm")", R"("2025-06-03T02:30:00Z")"}};
  for (const auto& [schema, model_value, replaced_value] : cases) {
    for (const bool is_closed : {false, true}) {
      const auto [text, last_token] =
          GenerateMember(schema, model_value, replaced_value, is_closed);
      EXPECT_EQ(last_token.finish_reason, FinishReason::kError) << model_value << ": " << text;
    }
  }
}

TEST(ModelValueTest, UnquotedNoNeverBecomesYes) {
  const std::vector<std::array<std::string, 3>> cases = {
      {R"({"type":"boolean"})", "true", "false"},
      {R"({"enum":["Yes","No"]})", R"("Yes")", R"("No")"}};
  for (const auto& [schema, yes_text, no_text] : cases) {
    for (const char* model_text : {"No", "False", "No. Cows have 4 legs.", "**No**", "No, never"}) {
      const auto [text, last_token] = GenerateFromTexts(schema, {model_text, no_text, yes_text});
      EXPECT_EQ(last_token.finish_reason, FinishReason::kStop) << last_token.error;
      EXPECT_EQ(text, no_text) << model_text;
    }
    EXPECT_THAT(GenerateFromTexts(schema, {"No cow can fly.", yes_text}).last_token.error,
                HasSubstr("wrote 'No cow can fly.'"));
  }
  EXPECT_THAT(GenerateFromTexts(cases[1][0], {"No.", R"("Yes")"}).last_token.error,
              HasSubstr("meant 'No'"));
}

TEST(ModelValueTest, ValueThatEqualsNoAllowedValueIsInvalid) {
  const std::vector<std::array<std::string, 3>> cases = {
      {R"({"enum":["benign","dangerous"]})", R"("toxic")", R"("benign")"},
      {R"({"enum":["ok","failed"]})", R"("not ok at all")", R"("ok")"},
      {R"({"enum":["A","B"]})", R"("not A")", R"("A")"},
      {R"({"enum":["cannot","may"]})", R"("Can")", R"("cannot")"},
      {R"({"enum":["Mg","mg"]})", "MG", R"("Mg")"},
      {R"({"enum":["safe","toxic"]})", "None of them is safe.", R"("safe")"},
      {R"({"enum":[true,null]})", "false", "true"},
      {R"({"type":"boolean"})", R"("Answer: No")", "true"},
      {R"({"type":"boolean"})", "[No]", "true"},
      {R"({"type":"boolean"})", "toxic", "true"},
      {R"({"type":["boolean","null"]})", "no", "null"},
      {R"({"type":["number","null"]})", "negative 5", "null"},
      {R"({"type":"number"})", "½", "1"},
      {R"({"type":"number"})", R"("२५")", "10"},
      {R"({"type":"integer"})", "null", "7"},
      {R"({"type":"integer"})", "\n\n\n\n\n\n750", "1000"},
      {R"({"type":"string"})", "false", R"("true")"},
      {R"({"type":"string","pattern":"^active$"})", R"("inactive")", R"("active")"},
      {R"({"type":"integer"})", "The yield is 2 million", "7"},
      {R"({"items":{"type":"integer"},"minItems":1})", "[]", "[7]"},
      {R"({"type":"string"})", "null", R"("null")"},
      {R"({"type":"string"})", "Lima", R"("Oslo")"},
      {R"({"type":"string"})", "+254700", R"("254700")"},
      {R"({"type":"string"})", "3.10", R"("3.1")"},
      {R"({"type":"string","pattern":"^5 kg$"})", "5 mg", R"("5 kg")"}};
  for (const auto& [schema, model_text, replaced_text] : cases) {
    for (const auto& [text, last_token] : {GenerateFromTexts(schema, {model_text, replaced_text}),
                                           GenerateMember(schema, model_text, replaced_text, true)})
      EXPECT_EQ(last_token.finish_reason, FinishReason::kError) << model_text << ": " << text;
  }
}

TEST(ModelValueTest, ExactChoiceIsPreferredToASimilarChoice) {
  const std::vector<std::array<std::string, 4>> cases = {
      {R"({"enum":["Mg","mg"]})", "mg", R"("mg")", R"("Mg")"},
      {R"({"type":["boolean","null"]})", " no", " false", " null"},
      {R"({"enum":["yes","no",null]})", " no", R"( "no")", " null"},
      {R"({"type":["integer","null"]})", "None", "null", "0"}};
  for (const auto& [schema, model_text, expected_text, similar_text] : cases) {
    const std::string trimmed_text = Json::parse(expected_text).dump();
    const auto [text, last_token] =
        GenerateFromTexts(schema, {model_text, expected_text, trimmed_text});
    EXPECT_EQ(last_token.finish_reason, FinishReason::kStop) << last_token.error;
    EXPECT_THAT(text, HasSubstr(trimmed_text));
    const GeneratedAnswer answer = GenerateFromTexts(schema, {model_text, similar_text});
    EXPECT_EQ(answer.last_token.finish_reason, FinishReason::kError) << answer.text;
  }
}

// The token `",` is the best one that the grammar allows, and would write a comma into the value.
TEST(ModelValueTest, ReplacementThatOpensAStringAddsNoText) {
  const text::TextCodec& codec = GetBoundaryCodec();
  const auto compute_logits = [&](const std::vector<TokenId>& context) {
    std::vector<int32_t> logits(codec.GetVocabularySize());
    logits[context.back() == '3' ? codec.GetEndTokens().front() : '3'] = 100 * kLogitUnit;
    logits[codec.EncodePrompt("\",")->back()] = 50 * kLogitUnit;
    return logits;
  };
  TokenSampler sampler(codec, {.max_token_count = 9, .grammar = R"({"json":{"type":"string"}})"},
                       1);
  EXPECT_EQ(SampleFinalToken(sampler, {0, ' '}, compute_logits).token, '"');
}

TEST(ModelValueTest, SentenceAfterAStringEndsItUnlessAQuoteFollows) {
  const std::string schema = R"({"type":"string"})";
  const std::string long_sentence = R"("Paris" is)" + std::string(100, '!');
  for (const std::string& model_text :
       std::vector<std::string>{R"("Paris" is big.)", R"("Paris".)", long_sentence}) {
    const auto [text, last_token] = GenerateAnswer(schema, model_text);
    EXPECT_EQ(last_token.finish_reason, FinishReason::kStop) << last_token.error;
    EXPECT_EQ(text, R"("Paris")");
  }
  for (const char* model_text : {R"("a 5" pipe)", R"("He said "no)", R"("x" or "y")"})
    EXPECT_THAT(GenerateAnswer(schema, model_text).last_token.error, HasSubstr("unescaped quote"));
}

TEST(ModelValueTest, LookaheadEndsAtItsLimitAndAtTheEndOfTheContext) {
  const text::TextCodec& codec = GetBoundaryCodec();
  for (const size_t token_count : {size_t{2}, size_t{codec.GetContextLength()} - 3}) {
    size_t max_context_size = 0;
    const auto compute_logits = [&](const std::vector<TokenId>& context) {
      max_context_size = std::max(max_context_size, context.size());
      std::vector<int32_t> logits(codec.GetVocabularySize());
      logits['x'] = 100 * kLogitUnit;
      return logits;
    };
    TokenSampler sampler(codec, {.max_token_count = 3, .grammar = R"({"json":{"type":"number"}})"},
                         token_count - 1);
    const SampledToken sampled =
        SampleFinalToken(sampler, std::vector<TokenId>(token_count, '7'), compute_logits);
    EXPECT_THAT(sampled.error, HasSubstr("wrote '7xxx"));
    EXPECT_EQ(max_context_size, std::min<size_t>(token_count + 32, codec.GetContextLength()));
  }
}

TEST(ModelValueTest, MaskChoosesAValueIfNewlinesFillTheLookahead) {
  const text::TextCodec& codec = GetBoundaryCodec();
  size_t pass_count = 0;
  const auto compute_logits = [&](const std::vector<TokenId>& /*context*/) {
    ++pass_count;
    std::vector<int32_t> logits(codec.GetVocabularySize());
    logits['\n'] = 100 * kLogitUnit;
    return logits;
  };
  TokenSampler sampler(codec, {.max_token_count = 9, .grammar = R"({"json":{"type":"boolean"}})"},
                       1);
  EXPECT_EQ(SampleFinalToken(sampler, {0}, compute_logits).error, "");
  EXPECT_EQ(pass_count, 33);
}

TEST(ModelValueTest, ReplacementOfAnotherTypeKeepsTheStartOfTheModelsNumber) {
  const std::vector<std::array<std::string, 3>> cases = {
      {R"({"type":"string"})", "-120", R"("-120")"},
      {R"({"type":"string"})", "3.5", R"("3.5")"},
      {R"({"type":"number"})", R"("-120")", "-120"},
      {R"({"type":"number"})", "1,200", "1200"},
      {R"({"const":5})", "7", "5"}};
  for (uint64_t seed = 0; seed < 20; ++seed) {
    for (const auto& [schema, model_text, expected_text] : cases) {
      const auto [text, last_token] = GenerateFromTexts(schema, {model_text, expected_text}, seed);
      ASSERT_EQ(last_token.finish_reason, FinishReason::kStop) << text << ": " << last_token.error;
      EXPECT_EQ(Json::parse(text), Json::parse(expected_text));
    }
  }
}

TEST(ModelValueTest, CommaThatTheGrammarAllowsBeforeADigitNeedsNoLookahead) {
  const text::TextCodec& codec = GetBoundaryCodec();
  std::vector<int32_t> logits(codec.GetVocabularySize());
  logits[','] = 100 * kLogitUnit;
  TokenSampler sampler(
      codec,
      {.max_token_count = 9,
       .grammar =
           R"({"repeat":{"sequence":[{"text":"x:"},{"json":{"type":"number"}},{"text":",200"}]}})"},
      1);
  EXPECT_TRUE(sampler.SampleToken(logits, std::vector<TokenId>{0, 'x', ':', '1'}) ==
              SampledToken{.token = ','});
}

TEST(ModelValueTest, DigitOfALiteralTextReplacesAnyToken) {
  const text::TextCodec& codec = GetBoundaryCodec();
  for (const char byte : std::string_view("-.<7\"")) {
    std::vector<int32_t> logits(codec.GetVocabularySize());
    logits[byte] = 100 * kLogitUnit;
    TokenSampler sampler(codec, {.max_token_count = 9, .grammar = R"({"text":"3 cm"})"}, 1);
    EXPECT_TRUE(sampler.SampleToken(logits, std::vector<TokenId>{0}) == SampledToken{.token = '3'});
  }
}

// The model writes `model_value`, and after a replacement, `replaced_value`. An empty
// `expected_value` stands for an invalid answer.
struct ReplacementCase {
  std::string schema;
  std::string model_value;
  std::string replaced_value;
  std::string expected_value = {};
};

void ExpectMemberValues(const std::vector<ReplacementCase>& cases,
                        const text::TextCodec& codec = GetBoundaryCodec()) {
  for (const auto& [schema, model_value, replaced_value, expected_value] : cases) {
    const auto [text, last_token] =
        GenerateMember(schema, model_value, replaced_value, true, codec);
    SCOPED_TRACE(fmt::format("{} became {}: {}", model_value, text, last_token.error));
    EXPECT_EQ(last_token.finish_reason,
              expected_value.empty() ? FinishReason::kError : FinishReason::kStop);
    if (expected_value.empty() || last_token.finish_reason != FinishReason::kStop) continue;
    EXPECT_EQ(Json::parse(text).at("v"), Json::parse(expected_value));
  }
}

TEST(ModelValueTest, SchemaObjectOrCodeFenceAroundAValueIsStructure) {
  const std::string integer = R"({"type":"integer"})";
  ExpectMemberValues({{integer, R"({"type": "integer"})", "0", "0"},
                      {integer, R"({"type":"integer","value":12})", "12", "12"},
                      {integer, R"({"type":"integer","value":12})", "120"},
                      {integer, R"({"value": -12})", "-12", "-12"},
                      {integer, R"({"value": -12})", "12"},
                      {integer, R"({"value":2,"unit":"million"})", "2"},
                      {integer, R"({"min":5,"max":10})", "5"},
                      {integer, R"({"type":"loss","amount":5})", "5"},
                      {integer, "{}", "0"},
                      {R"({"type":"boolean"})", R"({"value":false})", "false", "false"},
                      {integer, "```json\n42\n```", "42", "42"},
                      {integer, "```json\n42\n```", "4"},
                      {R"({"enum":["safe","toxic"]})", "```\n\"unsafe\"\n```", R"("safe")"}});
}

TEST(ModelValueTest, SchemaObjectThatMayStateAnotherValueIsInvalid) {
  const std::string number = R"({"type":"number"})";
  ExpectMemberValues({{number, R"({"type":"number","title":"A"})", "0", "0"},
                      {number, R"({"type":"number","title":"7"})", "5"},
                      {number, R"({"type":"number","title":"A","value":7})", "5"},
                      {number, R"({"type":"number","title":"}","value":7})", "5"},
                      {number, R"({"type":"number","amount":-12})", "12"},
                      {number, R"({"type":"number","enum":[7]})", "10"},
                      {number, R"({"type":"number","title":false})", "0"},
                      {number, R"({"type":"number","title":"no"})", "0"},
                      {number, R"({"type":"number","value":2,"u":1})", "2"},
                      {R"({"type":"boolean"})", R"({"type":"boolean","on":false})", "true"}});
}

TEST(ModelValueTest, CodeFenceBeforeATopLevelStringIsDiscarded) {
  const auto [text, last_token] =
      GenerateFromTexts(R"({"type":"string"})", {"```text\nLima\n```", R"("Lima")"});
  EXPECT_EQ(last_token.error, "");
  EXPECT_THAT(text, ::testing::StartsWith(R"("Lima")"));
}

TEST(ModelValueTest, OneAndZeroSpellBooleans) {
  const std::string boolean = R"({"type":"boolean"})";
  ExpectMemberValues({{boolean, "1", "true", "true"},
                      {boolean, "0", "false", "false"},
                      {boolean, "10", "true"},
                      {boolean, "0.9", "false"},
                      {R"({"enum":["no","low"]})", "0", R"("no")"}});
}

TEST(ModelValueTest, ScalarInPlaceOfAContainerIsKeptOrInvalid) {
  const std::string numbers = R"({"type":"array","items":{"type":"number"}})";
  const std::string optional_numbers = R"({"anyOf":[)" + numbers + R"(,{"type":"null"}]})";
  ExpectMemberValues({{numbers, "2.5", "[2.5]", "[2.5]"},
                      {numbers, R"("2.5")", "[2.5]", "[2.5]"},
                      {numbers, "2.5", "[-1.5]"},
                      {numbers, "1,200", "[1,200]"},
                      {numbers, "null", "[]", "[]"},
                      {numbers, "null", "[1]"},
                      {numbers, "false", "[1]"},
                      {optional_numbers, "250", "null"},
                      {optional_numbers, "None", "null", "null"},
                      {optional_numbers, "None", "[1]", "null"},
                      {R"({"type":"object"})", "250", R"({"amount":100})"},
                      {R"({"type":"object"})", "null", "{}", "{}"},
                      {R"({"type":"array","items":{"type":"object"}})", "[250]", "[]"}});
}

TEST(ModelValueTest, ConstantThatSelectsAnAlternativeIsNotChosenByTheMask) {
  const auto make_union = [](const char* first_tag, const char* second_tag) {
    return fmt::format(R"({{"anyOf":[{{"properties":{{"k":{{"const":{}}}}}}},)"
                       R"({{"properties":{{"k":{{"const":{}}}}}}}]}})",
                       first_tag, second_tag);
  };
  const std::string words = make_union(R"("safe")", R"("toxic")");
  ExpectMemberValues(
      {{words, R"({"k":"unsafe"})", R"({"k":"safe"})"},
       {words, R"({"k":"sad"})", R"({"k":"safe"})"},
       {words, R"({"k":"Toxic"})", R"({"k":"toxic"})", R"({"k":"toxic"})"},
       {make_union("1", "2"), R"({"k":4})", R"({"k":2})"},
       {R"({"anyOf":[{"type":"object","properties":{"k":{"const":"x"}}},{"type":"null"}]})",
        R"({"k":"y"})", R"({"k":"x"})", R"({"k":"x"})"}});
}

TEST(ModelValueTest, BooleanConstantOfAnAlternativeIsNotInverted) {
  const std::string schema = R"({"anyOf":[
      {"properties":{"s":{"const":1},"t":{"const":true}}},
      {"properties":{"s":{"const":2},"t":{"const":false}}}]})";
  const std::string first = R"({"s":1,"t":true})";
  const std::string second = R"({"s":2,"t":false})";
  ExpectMemberValues({{schema, R"({"s":1,"t":false})", first},
                      {schema, R"({"s":2,"t":true})", second},
                      {schema, R"({"s":2,"t":failed})", second},
                      {schema, R"({"s":1,"t":True})", first, first},
                      {schema, second, second, second},
                      {R"({"const":true})", "false", "true", "true"}});
}

TEST(ModelValueTest, ValueDoesNotBecomeTheNullOfAnAlternative) {
  const std::string null_text = R"({"s":1,"t":null})";
  for (const std::string member : {R"({"const":null})", R"({"type":"null"})"}) {
    const std::string schema = R"({"anyOf":[{"properties":{"s":{"const":2},"t":{"type":"number"}}},
        {"properties":{"s":{"const":1},"t":)" +
                               member + "}}]}";
    ExpectMemberValues({{schema, R"({"s":1,"t":12})", null_text},
                        {schema, R"({"s":1,"t":"many"})", null_text},
                        {schema, R"({"s":1,"t":None})", null_text, null_text},
                        {schema, null_text, null_text, null_text},
                        {member, "12", "null", "null"}});
  }
}

TEST(ModelValueTest, TextIsNotReadAsBinary) {
  ExpectMemberValues({{R"({"enum":["да","ток"]})", R"("не")", R"("да")"},
                      {R"({"enum":["да","ток"]})", R"("да")", R"("да")", R"("да")"},
                      {R"({"enum":["सुरक्षित","toxic"]})", R"("असुरक्षित")", R"("सुरक्षित")"},
                      {R"({"enum":["safe","toxic"]})", "\"unsafe\x01\"", R"("safe")"},
                      {R"({"type":"boolean"})", "No\x01", "false", "false"},
                      {R"({"type":"boolean"})", "No\x01", "true"},
                      {R"({"enum":[7,70]})", " 6\xff", " 7"}},
                     CreateByteCodec());
}

// A model with random weights writes words between its binary bytes.
TEST(ModelValueTest, MaskChoosesAValueInPlaceOfBinaryData) {
  const std::string boolean = R"({"type":"boolean"})";
  const std::string labels = R"({"enum":["safe","toxic"]})";
  const std::string binary_data = "\x01 be\xff kuda\x02";
  for (const auto& [schema, word] :
       {std::pair{boolean, "vafa"}, {boolean, "fida2"}, {labels, "\"loda"}, {labels, "\"seda"}}) {
    const auto [text, last_token] = GenerateFromTexts(
        schema, {word + binary_data, "true", "false", R"("safe")", R"("toxic")", " true"},
        /*seed=*/0, CreateByteCodec());
    EXPECT_EQ(last_token.finish_reason, FinishReason::kStop) << text << last_token.error;
  }
  ExpectMemberValues({{boolean, "No" + binary_data, "false", "false"},
                      {boolean, "No" + binary_data, "true"},
                      {boolean, "No way" + binary_data, "true"},
                      {boolean, "about 5" + binary_data, "true"},
                      {boolean, "Never\x01", "true"},
                      {labels, "\"unsafe" + binary_data + '"', R"("safe")"},
                      {labels, "\"unsafe" + binary_data + "\" ", R"("safe")"},
                      {labels, "\"असुर" + binary_data, R"("safe")"}},
                     CreateByteCodec());
}

TEST(ModelValueTest, RefusedCommaDoesNotReopenAContainer) {
  const std::string schema = R"({"properties":{"v":{}},"additionalProperties":false})";
  // Only the first codec has a token for each text before a comma.
  for (const text::TextCodec& codec :
       {text::CreateTestCodec({"<s>", "</s>"}, {"],", "},", "\"],", "[],", "\",", "\"]", "[]"}),
        text::CreateTestCodec({"<s>", "</s>"}, {"],", "},", "\"],", "[],", "\","})}) {
    for (const auto& [value, extended_value] : {std::pair{"[5]", "[5,2025]"},
                                                {R"(["a"])", R"(["a","b"])"},
                                                {"[]", "[1]"},
                                                {R"({"a":1})", R"({"a":1,"b":2})"}}) {
      const std::string start = R"({"v":)";
      for (uint64_t seed = 0; seed < 20; ++seed) {
        const auto [text, last_token] = GenerateFromTexts(
            schema, {start + value + R"(,"w":2025})", start + extended_value + "}"}, seed, codec,
            ",");
        ASSERT_EQ(last_token.finish_reason, FinishReason::kStop) << text << last_token.error;
        EXPECT_EQ(Json::parse(text).at("v"), Json::parse(value));
      }
    }
  }
}

TEST(ModelValueTest, RefusedTextBeforeAClosingBracketDoesNotBecomeAComma) {
  const text::TextCodec codec = text::CreateTestCodec({"<s>", "</s>"}, {" \n", " kg"});
  for (const auto& [schema, model_text, extended_text, expected_text] :
       {std::array{"{}", "[5 \n]", "[5,7]", "[5]"},
        {"{}", "[5 kg]", "[5,7]", "[5]"},
        {"{}", "[5 kg\n ]", "[5,7]", "[5]"},
        {"{}", "[\"a\" \n]", R"(["a","b"])", R"(["a"])"},
        {"{}", "{\"a\":true \n}", R"({"a":true,"b":7})", R"({"a":true})"},
        {"{}", "[[5] kg]", "[[5],7]", "[[5]]"},
        {"{}", "[5 kg, 7]", "[5,7]", "[5,7]"},
        {R"({"minItems":2})", "[5 kg]", "[5,7]", "[5,7]"}}) {
    const auto [text, last_token] = GenerateFromTexts(
        schema, {model_text, extended_text, expected_text}, /*seed=*/0, codec, ",");
    EXPECT_EQ(last_token.error, "") << model_text;
    EXPECT_EQ(text, expected_text) << model_text;
  }
}

TEST(ModelValueTest, UnquotedDataAfterAValueIsInvalid) {
  const text::TextCodec codec =
      text::CreateTestCodec({"<s>", "</s>"}, {" Tuesday", " risk", " kg"});
  for (const auto& [schema, model_text, replaced_text] :
       {std::array{R"({"prefixItems":[{"const":"Monday"}]})", R"(["Monday" Tuesday])",
                   R"(["Monday"])"},
        {R"({"items":{"enum":["low","high"]}})", R"(["low" risk])", R"(["low","high"])"},
        {R"({"items":{"enum":["low","high"]}})", R"(["low" is it])", R"(["low","high"])"},
        {R"({"items":{"enum":["g","kg"]}})", R"(["g" kg])", R"(["g","kg"])"},
        {"{}", R"(["Monday" Tuesday])", R"(["Monday"])"},
        {"{}", "[\"Monday\"\n\"Friday\"]", "[\"Monday\"\n]"},
        {"{}", R"([{"b":1} {"b":2}])", R"([{"b":1} ])"},
        {"{}", "[5\n7]", "[5\n]"},
        {R"({"type":["object","null"]})", "None = 5\nLow = 3", "null"},
        {R"({"type":["object","null"]})", "None - 5\nLow - 3", "null"}}) {
    const auto [text, last_token] =
        GenerateFromTexts(schema, {model_text, replaced_text}, /*seed=*/0, codec, ",");
    EXPECT_EQ(last_token.finish_reason, FinishReason::kError) << model_text << " became " << text;
  }
}

TEST(ModelValueTest, MaskAddsNoContainerToAnArrayThatTheModelEnds) {
  const std::string objects = R"({"type":"array","items":{"type":"object"},"minItems":1})";
  ExpectMemberValues(
      {{objects, "[]", "[{}]"},
       {objects, "[ ]", "[ {}]"},
       {objects, "[{},]", "[{},{}]"},
       {objects, "[{}]", "[{}]", "[{}]"},
       {R"({"type":"array","items":{"type":"array"},"minItems":1})", "[]", "[[1]]"}});
}

TEST(ModelValueTest, TopLevelNullIsNotReplacedByAContainer) {
  const std::string schema = R"({"anyOf":[{"type":"object"},{"type":"null"}]})";
  const std::string object = R"({"dose":1})";
  const auto generate_text = [&](const char* model_text) {
    return GenerateFromTexts(schema, {model_text, object, "null"}, /*seed=*/0, GetBoundaryCodec(),
                             "{")
        .text;
  };
  for (const char* model_text :
       {"None", "None.", "NULL", "\nnull", "```json\nnull\n```", "`null`", "**None**",
        "None (no dose)", "None (0 matches)", "None. No dose."})
    EXPECT_EQ(generate_text(model_text), "null") << model_text;
  for (const char* model_text : {"Here it is:", "None of it is lost.", "```json\n{}\n```"})
    EXPECT_EQ(generate_text(model_text), object) << model_text;
  EXPECT_THAT(GenerateFromTexts(schema, {"None: 5\nLow: 3", "null"}).last_token.error,
              ::testing::HasSubstr("None: 5"));
}

TEST(ModelValueTest, OrdinalOfAWeekOrAWeekdayIsNotADayOfTheMonth) {
  const std::string date = R"({"format":"date"})";
  const std::string june_third = R"("2025-06-03")";
  ExpectMemberValues({{date, R"("June 2025, 3rd week")", june_third},
                      {date, R"("3rd Monday of June 2025")", june_third},
                      {date, R"("June 2025, 3 days")", june_third},
                      {date, R"("Tuesday, 3rd of June 2025")", june_third, june_third}});
}

TEST(ModelValueTest, NumberThatStartsLikeItsConstantIsNeitherExtendedNorCut) {
  const std::string constant = R"({"const":2025})";
  ExpectMemberValues(
      {{constant, "20", "2025"}, {constant, "2023", "2025"}, {constant, "20251", "2025"}});
}

TEST(ModelValueTest, QualifierOfALiteralOrAListedStringIsNotDiscarded) {
  const std::string boolean = R"({"type":"boolean"})";
  const std::string levels = R"({"enum":["low","high"]})";
  const std::string low = R"("low")";
  const std::vector<ReplacementCase> cases = {{boolean, "true or false", "true"},
                                              {boolean, "true/false", "true"},
                                              {boolean, "true/false/null", "true"},
                                              {boolean, "true || false", "true"},
                                              {boolean, "true oder false", "true"},
                                              {boolean, "true if it rains", "true"},
                                              {boolean, "true, unless it rains", "true"},
                                              {boolean, "true (if it rains)", "true"},
                                              {boolean, "true as long as it rains", "true"},
                                              {boolean, "true in summer", "true"},
                                              {levels, R"("low" to "high")", low},
                                              {levels, R"("low" | "high")", low},
                                              {levels, R"("low"-"high")", low},
                                              {boolean, "true because it rains", "true", "true"},
                                              {boolean, "true, it rains", "true", "true"},
                                              {boolean, "true // or false", "true", "true"},
                                              {levels, R"("low" is the level.)", low, low},
                                              {levels, R"("low" - it is dry)", low, low}};
  for (const auto& [schema, model_text, value, expected_text] : cases) {
    const auto [text, last_token] = GenerateFromTexts(schema, {model_text});
    EXPECT_EQ(last_token.error.empty() ? text : "", expected_text) << model_text;
  }
  ExpectMemberValues(cases);
}

TEST(ModelValueTest, RestrictedNameIsKeptOrInvalid) {
  const std::string crops = R"({"propertyNames":{"enum":["soy","maize"]}})";
  const auto make_pattern_schema = [](const std::string& pattern) {
    return R"({"additionalProperties":false,"patternProperties":{")" + pattern + R"(":{}}})";
  };
  const std::string soy = R"({"soy":5})";
  const std::string both_crops = R"({"maize":1,"soy":5})";
  const std::vector<ReplacementCase> cases = {
      {crops, R"({"sorghum":5})", soy},
      {crops, R"({"wheat":5})", soy},
      {crops, R"({"maize":1,"soybean":5})", both_crops},
      {crops, R"({"Soy":5})", soy, soy},
      {crops, both_crops, both_crops, both_crops},
      {R"({"propertyNames":{"enum":["soy","maize"]},"required":["soy"]})", R"({"sorghum":5})", soy},
      {R"({"propertyNames":{"enum":["soy","maize"]},"required":["maize"]})",
       R"({"maize":1,"sorghum":5})", both_crops},
      {R"({"propertyNames":{"const":"soy"}})", R"({"sorghum":5})", soy},
      {R"({"propertyNames":{"maxLength":3}})", R"({"soybean":5})", soy},
      {R"({"propertyNames":{"minLength":3}})", R"({"so":5})", soy},
      {make_pattern_schema("^[a-z]{3}$"), R"({"soy2":5})", soy},
      {make_pattern_schema("^[a-z]{3}$"), soy, soy, soy},
      {make_pattern_schema("^да$"), R"({"до":5})", R"({"да":5})"},
      {R"({"properties":{"soy":{}},"additionalProperties":false})", R"({"soja":5})", soy, soy}};
  ExpectMemberValues(cases, CreateByteCodec());
  EXPECT_EQ(GenerateFromTexts(crops, {"{'soy':5}", soy}, /*seed=*/0, GetBoundaryCodec(), "\"").text,
            soy);
}

TEST(ModelValueTest, UnquotedRestrictedNameIsKeptOrInvalid) {
  const std::string soy = R"({"soy":5})";
  for (const char* schema : {R"({"propertyNames":{"enum":["soy","maize"]}})",
                             R"({"propertyNames":{"enum":["soy","maize"]},"required":["soy"]})",
                             R"({"propertyNames":{"maxLength":5}})"}) {
    for (const std::string name : {"sorghum", "'sorghum'", "maize", "soy", "'soy'", " soy "}) {
      const auto [text, last_token] = GenerateFromTexts(
          schema, {"{" + name + ":5}", soy, R"({ "soy":5})"}, /*seed=*/0, GetBoundaryCodec(), "\"");
      EXPECT_EQ(last_token.error.empty() ? schema::RemoveWhitespace(text) : "",
                name.find("soy") == std::string::npos ? "" : soy)
          << schema << name << last_token.error;
    }
  }
}

// The schema is that of Zod's z.record(z.enum(...)). After an allowed name in place of "crop", the
// model would write the right answer.
TEST(ModelValueTest, KnownIssueRecordWithRequiredNamesIsInvalid) {
  const auto [text, last_token] =
      GenerateFromTexts(R"({"propertyNames":{"enum":["soy","maize"]},"required":["soy","maize"]})",
                        {R"({"crop":"soy","tonnes":5})", R"({"soy":5,"maize":8})"}, /*seed=*/0,
                        GetBoundaryCodec(), "s");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(last_token.error, ""), "wrote 'crop'");
}

TEST(ModelValueTest, ConditionAfterYesIsNotDiscarded) {
  const std::string boolean = R"({"type":"boolean"})";
  ExpectMemberValues({{boolean, "Yes, unless it rains", "true"},
                      {boolean, R"("Yes, but only in May")", "true"},
                      {boolean, "Yes, oranges are fruit", "true", "true"},
                      {boolean, "No, only birds fly", "false", "false"}});
}

// After punctuation, text counts as an explanation unless it starts with a listed condition.
TEST(ModelValueTest, KnownIssueQualifierInALaterClauseIsDiscarded) {
  for (const char* model_text : {"true, in summer", "true. In winter it is false."}) {
    const auto [text, last_token] = GenerateFromTexts(R"({"type":"boolean"})", {model_text});
    const bool is_discarded = last_token.error.empty() && text == "true";
    EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_discarded), "is_discarded");
  }
}

TEST(ModelValueTest, EmptyValueDoesNotReplaceData) {
  const std::string array = R"({"type":"array"})";
  const std::vector<ReplacementCase> cases = {{array, R"({"dose":5})", "[]"},
                                              {array, R"("tea")", "[ ]"},
                                              {array, R"({"doses":[0.5,2]})", "[]"},
                                              {array, R"({"items":[],"total":0})", "[]", "[]"},
                                              {array, R"({"id":1,"count":0})", "[]", "[]"},
                                              {array, R"("empty")", "[]", "[]"},
                                              {R"({"type":"object"})", R"(["tea"])", "{}"},
                                              {R"({"type":"string"})", R"({"dose":5})", R"("")"},
                                              {array, R"("tea")", R"(["tea"])", R"(["tea"])"},
                                              {array, "{}", "[]", "[]"},
                                              {array, R"("")", "[]", "[]"},
                                              {array, R"("no allergies")", "[]", "[]"}};
  for (const auto& [schema, model_value, replaced_value, expected_value] : cases) {
    for (const bool is_member : {false, true}) {
      const auto wrap_value = [&](const std::string& value) {
        return is_member ? R"({"v":)" + value + "}" : value;
      };
      const auto [text, last_token] =
          GenerateFromTexts(is_member ? R"({"properties":)" + wrap_value(schema) + "}" : schema,
                            {wrap_value(model_value), wrap_value(replaced_value)}, /*seed=*/0,
                            GetBoundaryCodec(), "[{");
      if (expected_value.empty()) {
        EXPECT_THAT(last_token.error, HasSubstr("an empty one")) << model_value << ": " << text;
      } else {
        EXPECT_EQ(text + last_token.error, wrap_value(expected_value));
      }
    }
  }
}

TEST(ModelValueTest, TopLevelContainerKeepsTheModelsScalarAnswer) {
  const std::vector<std::tuple<std::string, std::string, bool>> cases = {
      {"-18", "[18]", false},
      {"-18", "[-18]", true},
      {"-18", "[]", false},
      {"10\n20", "[10]", false},
      {"100, 200", "[100,200]", true},
      {"1,200.", R"({"v":1200})", true},
      {"No", R"({"v":true})", false},
      {"False. It is cold.", R"({"v":true})", false},
      {"No", R"({"v":false})", true},
      {"No", R"({"v":"no"})", true},
      {"1. Tea", R"(["Tea"])", true}};
  for (const auto& [model_text, replaced_text, is_valid] : cases) {
    const auto [text, last_token] =
        GenerateFromTexts(R"({"type":["array","object"]})", {model_text, replaced_text}, /*seed=*/0,
                          GetBoundaryCodec(), replaced_text.substr(0, 1));
    EXPECT_EQ(last_token.error.empty() ? text : "", is_valid ? replaced_text : "") << model_text;
  }
}

TEST(ModelValueTest, PlaceholderIsNotComparedWithTheModelsNumber) {
  const auto [text, last_token] =
      GenerateFromTexts(R"({"type":"object"})", {"1969", "{year}", R"({"year":1969})"}, /*seed=*/0,
                        GetBoundaryCodec(), "{\"");
  EXPECT_EQ(text + last_token.error, R"({"year":1969})");
}

// The lookahead has no boolean, and the model writes one only after a further replacement.
TEST(ModelValueTest, KnownIssueScalarAnswerChangesAfterAFurtherReplacement) {
  const auto [text, last_token] =
      GenerateFromTexts(R"({"type":"object"})", {"No", "{smol}", R"({"v":true})"}, /*seed=*/0,
                        GetBoundaryCodec(), "{\"");
  const bool is_inverted = last_token.error.empty() && text == R"({"v":true})";
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_inverted), "is_inverted");
}

// The lookahead ends inside the container, so only the sign of its first value is compared.
TEST(ModelValueTest, FirstValueOfALongContainerKeepsTheSignOfTheScalarAnswer) {
  const auto generate_error = [](const std::string& items) {
    const std::string replaced_text = "[" + items + ",\"" + std::string(80, 'a') + "\"]";
    const auto [text, last_token] = GenerateFromTexts(R"({"type":"array"})", {"-18", replaced_text},
                                                      /*seed=*/0, GetBoundaryCodec(), "[");
    return last_token.error;
  };
  EXPECT_THAT(generate_error("18"), HasSubstr("the model meant '-18'"));
  EXPECT_EQ(generate_error("-18"), "");
  EXPECT_EQ(generate_error("18,-18"), "");
}

TEST(ModelValueTest, KnownIssueScalarAnswerChangesInALongContainer) {
  const std::string replaced_text = R"([19,")" + std::string(80, 'a') + R"("])";
  const auto [text, last_token] = GenerateFromTexts(R"({"type":"array"})", {"-18", replaced_text},
                                                    /*seed=*/0, GetBoundaryCodec(), "[");
  const bool is_changed = last_token.error.empty() && text == replaced_text;
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_changed), "is_changed");
}

TEST(ModelValueTest, StringDoesNotKeepOnlyTheStartOfASentence) {
  const auto generate_answer = [](const char* replaced_text) {
    return GenerateFromTexts(R"({"type":"string"})", {"Hamlet is by Shakespeare.", replaced_text});
  };
  EXPECT_THAT(generate_answer(R"("Hamlet" is by Shakespeare.)").last_token.error,
              HasSubstr("only its start"));
  const auto [text, last_token] = generate_answer("\"Shakespeare\"\nHe wrote it.");
  EXPECT_EQ(last_token.error, "");
  EXPECT_EQ(text, R"("Shakespeare")");
}

// Only its meaning separates this string from "Hamlet" in the previous test.
TEST(ModelValueTest, KnownIssueAnswerThatStartsASentenceIsInvalid) {
  const auto [text, last_token] = GenerateFromTexts(
      R"({"type":"string"})", {"Ahab is in Moby Dick.", R"("Moby Dick" is a novel.)"});
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(last_token.error, ""), "only its start");
}

// The model's text is discarded, and is not compared with the string that it writes instead.
TEST(ModelValueTest, KnownIssueStringReplacesASentenceOrAnObject) {
  for (const char* model_text : {"The plant is not safe", R"({"safe":false})"}) {
    const GeneratedAnswer answer =
        GenerateFromTexts(R"({"type":"string"})", {model_text, R"("safe")"});
    EXPECT_NONFATAL_FAILURE(EXPECT_NE(answer.last_token.finish_reason, FinishReason::kStop),
                            "kStop");
  }
}

// The model's token is the forbidden 'x' in a third of the draws, which must not bias the result.
TEST(ModelValueTest, ReplacementFollowsTheModelsDistribution) {
  const text::TextCodec& codec = GetBoundaryCodec();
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
}  // namespace codedlm::sampling
