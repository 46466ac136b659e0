#include <fmt/ranges.h>

#include <set>

#include "base/random.h"
#include "request/test_answers.h"

// Every value and call that a client gets is the model's own text, or the answer is an error. The
// generator knows by construction what each answer means, and uses none of the parsers under test.

namespace codedlm::request {
namespace {

constexpr uint64_t kPropertySeedCount = 2000;

// Each is one token of the template codecs, and several of the byte-level one.
const std::vector<std::string> kForeignWords = {"maíz", "小麦", "пшеница", "قمح", "गेहूँ",     "🌾",
                                                "µg",   "½",    "−18",     "нет", "ñ\u0303"};
// Tokens that cross the boundaries of values, fences and tags.
const std::vector<std::string> kBoundaryTokens = {"\":", "[-",  "\"}",  "}}",
                                                  "}]",  "```", "}\n`", "><"};

struct GeneratedValue {
  std::string text;
  Json schema;
};

class AnswerGenerator {
 public:
  explicit AnswerGenerator(uint64_t seed) : random_(seed) {}

  uint64_t DrawBelow(uint64_t limit) { return random_.DrawBelow(limit); }
  std::string DrawText(const std::vector<std::string>& texts) {
    return texts[DrawBelow(texts.size())];
  }
  std::string DrawWhitespace() { return DrawText({"", "", " ", "\n", "\n\n\t  "}); }

  // Once per answer, a value does not fit its schema, and a mask would have replaced it.
  void PlanMisfit() { has_pending_misfit_ = true; }
  bool HasMisfit() const { return has_misfit_; }

  GeneratedValue GenerateValue(int depth) {
    const uint64_t kind = DrawBelow(depth == 0 ? 3 : 5);
    if (kind == 3) return GenerateArray(depth - 1);
    if (kind == 4) return GenerateObject(depth - 1);
    GeneratedValue value = kind == 0   ? GenerateNumber()
                           : kind == 1 ? GenerateString()
                                       : GenerateLiteral();
    if (std::exchange(has_pending_misfit_, false)) {
      has_misfit_ = true;
      value.text = kind == 0   ? DrawText({"1,200", "\"5\"", "5 kg", "½", "−18", "007", "2e400"})
                   : kind == 1 ? DrawText({"小麦", "5", "\"a\nb\"", "'maíz'", R"("He said "no"")"})
                               : DrawText({"No", "нет", "\"true\"", "true or false", "None", "0"});
    }
    return value;
  }

  GeneratedValue GenerateObject(int depth) {
    GeneratedValue object{"{\n  ", {{"type", "object"}, {"additionalProperties", false}}};
    for (uint64_t index = 0, count = 1 + DrawBelow(3); index < count; ++index) {
      const std::string name = DrawText(kForeignWords) + std::to_string(index);
      const GeneratedValue value = GenerateValue(depth);
      if (index > 0) object.text += "," + DrawWhitespace();
      object.text += fmt::format(R"("{}":{}{})", name, DrawWhitespace(), value.text);
      object.schema["properties"][name] = value.schema;
      object.schema["required"].push_back(name);
    }
    object.text += DrawWhitespace() + "}";
    return object;
  }

 private:
  GeneratedValue GenerateNumber() {
    return {DrawText({"-18", "0", "-0.0", "1.10", "2.5e-4", "89014103211118510721", "-1E+999"}),
            {{"type", "number"}, {"maximum", 1e300}}};
  }

  GeneratedValue GenerateString() {
    std::string text = "\"";
    for (uint64_t count = DrawBelow(4); count > 0; --count) {
      text += DrawBelow(2) == 0
                  ? DrawText(kForeignWords)
                  : DrawText({" ", "}", "]", "```", "\\\"", "\\\\", "\\u00e9", "\\n", ","});
    }
    return {text + '"', {{"type", "string"}}};
  }

  GeneratedValue GenerateLiteral() {
    return {DrawText({"true", "false", "null"}), {{"type", Json::array({"boolean", "null"})}}};
  }

  GeneratedValue GenerateArray(int depth) {
    GeneratedValue array{"[", {{"type", "array"}, {"items", false}}};
    for (uint64_t index = 0, count = DrawBelow(3); index < count; ++index) {
      const GeneratedValue item = GenerateValue(depth);
      if (index > 0) array.text += ",";
      array.text += DrawWhitespace() + item.text;
      array.schema["prefixItems"].push_back(item.schema);
    }
    array.text += "]";
    return array;
  }

  SplitMix64 random_;
  bool has_pending_misfit_ = false;
  bool has_misfit_ = false;
};

struct TestModel {
  text::TextCodec codec;
  text::ToolCallFormat call_format = text::ToolCallFormat::kNone;
  bool has_reasoning = false;
};

std::vector<TestModel> CreateTestModels() {
  std::vector<std::string> added_names = kForeignWords;
  added_names.insert(added_names.end(), kBoundaryTokens.begin(), kBoundaryTokens.end());
  std::vector<TestModel> models = {{text::TextCodec::CreateByteLevel(512, 8192)}};
  for (const char* call : {"", kTaggedCall, kMistralCall, kLlamaCall}) {
    for (const bool has_reasoning : {false, true}) {
      const text::TextCodec codec = CreateTemplateCodec(
          MakeChatTemplate(call, has_reasoning ? "{# </think> #}" : ""), added_names);
      models.push_back({codec, codec.GetChatFormat().GetToolCallFormat(), has_reasoning});
    }
  }
  return models;
}

// Runs a model whose whole answer, with the request's opening, is `text`.
ScriptedAnswer RunWholeAnswer(const TestModel& model, const Json& members,
                              const std::string& text) {
  Json body = {{"messages", {{{"role", "user"}, {"content", "Q"}}}}};
  body.update(members);
  const CompletionRequest request = *ParseCompletionRequest(FormatJson(body), model.codec);
  const std::string opening = answer::DecodeAnswerFormat(request.parameters.answer_format)->opening;
  EXPECT_THAT(text, ::testing::StartsWith(opening));
  const std::string reasoning = model.has_reasoning ? "<think>{\"a\": 1}</think>" : "";
  return RunScriptedModel(model.codec, request, reasoning + text.substr(opening.size()));
}

// Returns the calls in the format of `model`, with the layout of an opening.
std::string FormatModelCalls(const TestModel& model, const std::vector<text::ToolCall>& calls) {
  using enum text::ToolCallFormat;
  std::vector<std::string> texts;
  texts.reserve(calls.size());
  for (const text::ToolCall& call : calls) {
    texts.push_back(fmt::format(R"({{"name": "{}", "{}": {}}})", call.name,
                                model.call_format == kLlama ? "parameters" : "arguments",
                                call.arguments));
  }
  if (model.call_format == kLlama) return fmt::format("{}", fmt::join(texts, "; "));
  if (model.call_format == kMistral) return fmt::format("[TOOL_CALLS][{}]", fmt::join(texts, ", "));
  if (model.call_format == kNone)
    return fmt::format("<tool_call>[{}]</tool_call>", fmt::join(texts, ", "));
  return fmt::format("<tool_call>\n{}\n</tool_call>",
                     fmt::join(texts, "\n</tool_call>\n<tool_call>\n"));
}

TEST(ModelTextPropertyTest, DeliveredValueIsTheModelsOwnText) {
  const std::vector<TestModel> models = CreateTestModels();
  std::set<std::pair<size_t, bool>> covered_cases;
  for (uint64_t seed = 0; seed < kPropertySeedCount; ++seed) {
    AnswerGenerator generator(seed);
    const size_t model_index = generator.DrawBelow(models.size());
    const TestModel& model = models[model_index];
    if (seed % 3 == 0) generator.PlanMisfit();
    const GeneratedValue value = generator.GenerateValue(2);
    const bool has_trailing_text = seed % 7 == 0;
    std::string text = value.text;
    if (value.schema["type"] != "object")
      text = fmt::format("{{\n  \"answer\":{}{}\n}}", generator.DrawWhitespace(), text);
    if (model.has_reasoning && generator.DrawBelow(2) == 0)
      text = fmt::format("```json\n{}\n```", text);
    text += generator.DrawWhitespace();
    if (has_trailing_text)
      text += generator.DrawText({"小麦", ", unless it rains", "}", "````", "5"});

    SCOPED_TRACE(fmt::format("seed {}: {}", seed, text));
    const auto [last_token, delivered] = RunWholeAnswer(
        model, {{"response_format", {{"type", "json_object"}, {"schema", value.schema}}}}, text);
    const bool is_valid = !generator.HasMisfit() && !has_trailing_text;
    covered_cases.emplace(model_index, is_valid);
    ASSERT_EQ(last_token.finish_reason,
              is_valid ? sampling::FinishReason::kStop : sampling::FinishReason::kError)
        << last_token.error;
    if (is_valid) {
      ASSERT_EQ(delivered.content, value.text);
    }
    ASSERT_THAT(text, ::testing::HasSubstr(delivered.content));
  }
  EXPECT_EQ(covered_cases.size(), 2 * models.size());
}

TEST(ModelTextPropertyTest, DeliveredCallsAreAllOfTheModelsOwnOrNone) {
  const std::vector<TestModel> models = CreateTestModels();
  std::set<std::pair<size_t, bool>> covered_cases;
  for (uint64_t seed = 0; seed < kPropertySeedCount; ++seed) {
    AnswerGenerator generator(seed);
    const size_t model_index = generator.DrawBelow(models.size());
    const TestModel& model = models[model_index];
    const bool allows_parallel_calls = generator.DrawBelow(4) > 0;
    Json members = {{"tool_choice", generator.DrawText({"auto", "required"})},
                    {"parallel_tool_calls", allows_parallel_calls}};
    std::vector<text::ToolCall> calls(1 + generator.DrawBelow(3));
    const size_t bad_index = generator.DrawBelow(calls.size());
    for (size_t index = 0; index < calls.size(); ++index) {
      if (seed % 3 == 0 && index == bad_index) generator.PlanMisfit();
      const GeneratedValue arguments = generator.GenerateObject(1);
      calls[index] = {.name = fmt::format("f{}", index), .arguments = arguments.text};
      members["tools"][index]["function"] = {
          {"name", calls[index].name}, {"strict", true}, {"parameters", arguments.schema}};
    }
    // The name of a single function is in the opening.
    const bool has_unoffered_call = seed % 7 == 0 && calls.size() > 1;
    if (has_unoffered_call) calls[bad_index].name = "other";
    const std::string text = FormatModelCalls(model, calls) + generator.DrawWhitespace();

    SCOPED_TRACE(fmt::format("seed {}: {}", seed, text));
    const auto [last_token, delivered] = RunWholeAnswer(model, members, text);
    const bool is_valid = !generator.HasMisfit() && !has_unoffered_call &&
                          (allows_parallel_calls || calls.size() == 1);
    covered_cases.emplace(model_index, is_valid);
    ASSERT_EQ(last_token.finish_reason,
              is_valid ? sampling::FinishReason::kStop : sampling::FinishReason::kError)
        << last_token.error;
    ASSERT_EQ(delivered.content, "");
    ASSERT_EQ(delivered.tool_calls.size(), is_valid ? calls.size() : 0);
    for (size_t index = 0; index < delivered.tool_calls.size(); ++index) {
      ASSERT_EQ(delivered.tool_calls[index].name, calls[index].name);
      ASSERT_EQ(delivered.tool_calls[index].arguments, calls[index].arguments);
    }
  }
  EXPECT_EQ(covered_cases.size(), 2 * models.size());
}

}  // namespace
}  // namespace codedlm::request
