#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "base/random.h"
#include "schema/compiled_schema.h"

namespace codedlm::schema {
namespace {

// A JSON text, and a schema for which it is valid by construction.
struct Instance {
  std::string text;
  nlohmann::json schema;
};

class InstanceGenerator {
 public:
  explicit InstanceGenerator(uint64_t seed) : seed_(seed) {}

  Instance GenerateInstance(int depth) {
    const uint64_t kind = DrawInteger(depth == 0 ? 2 : 5);
    Instance instance = kind == 0   ? GenerateNumber()
                        : kind == 1 ? GenerateString()
                        : kind == 2 ? GenerateArray(depth - 1)
                                    : GenerateObject(depth - 1);
    nlohmann::json& schema = instance.schema;
    const uint64_t wrapper = DrawInteger(8);
    if (wrapper == 0) schema = {{"anyOf", {GenerateInstance(depth / 2).schema, schema}}};
    if (wrapper == 1) schema = {{"oneOf", {schema, {{"not", schema}}}}};
    if (wrapper == 2) schema = {{"allOf", {{{"unit", "kg"}}, schema}}};
    if (wrapper == 3) schema = {{"if", schema}, {"else", false}};
    if (wrapper == 4 && kind == 1) schema["enum"] = {"x", nlohmann::json::parse(instance.text)};
    return instance;
  }

 private:
  uint64_t DrawInteger(uint64_t limit) {
    return SplitMix64::ComputeOutput(seed_, position_++) % limit;
  }
  std::string DrawText(std::initializer_list<const char*> texts) {
    return texts.begin()[DrawInteger(texts.size())];
  }
  std::string DrawDigits() {
    std::string digits;
    for (uint64_t count = 1 + DrawInteger(25); count > 0; --count)
      digits += static_cast<char>('0' + DrawInteger(10));
    return digits;
  }
  std::string DrawWhitespace() { return DrawText({"", "", " ", "\n    "}); }
  std::string QuoteText(const std::string& text) {
    return nlohmann::json(text).dump(-1, ' ', /*ensure_ascii=*/DrawInteger(2) == 0);
  }

  Instance GenerateNumber() {
    std::string text = DrawText({"1", "-7"});
    text += DrawDigits();
    const bool is_integer = DrawInteger(2) == 0;
    if (!is_integer) text += "." + DrawDigits();
    text += is_integer ? DrawText({"", "", ".0", "e2"}) : DrawText({"", "e-4", "E+12", "e-100"});
    const double value = std::stod(text);
    return {text,
            {{"type", is_integer ? "integer" : "number"},
             {DrawText({"minimum", "exclusiveMinimum"}), value - std::abs(value) / 1000},
             {"maximum", value + std::abs(value) / 1000}}};
  }

  Instance GenerateString() {
    const uint64_t length = DrawInteger(6);
    std::string text;
    for (uint64_t index = 0; index < length; ++index)
      text += DrawText({"a", "Ñ", "田", "🌾", "\"", "\\", "\t", "\x01", "}", "7"});
    nlohmann::json schema = {{"type", "string"},
                             {"minLength", length - DrawInteger(length + 1)},
                             {"maxLength", length + DrawInteger(2)}};
    if (DrawInteger(2) == 0)
      schema["pattern"] = DrawText({"^.*$", R"(^[\p{L}\W\d]{0,5}$)", "^[^ b]*$"});
    return {QuoteText(text), schema};
  }

  Instance GenerateArray(int depth) {
    const uint64_t size = DrawInteger(4);
    Instance array = {"[",
                      {{"type", "array"}, {"minItems", DrawInteger(size + 1)}, {"maxItems", size}}};
    const bool has_prefix = DrawInteger(2) == 0;
    for (uint64_t index = 0; index < size; ++index) {
      const Instance item = GenerateInstance(depth);
      array.text += (index > 0 ? "," : "") + DrawWhitespace() + item.text;
      (has_prefix ? array.schema["prefixItems"] : array.schema["items"]["anyOf"])
          .push_back(item.schema);
    }
    array.text += DrawWhitespace() + "]";
    return array;
  }

  Instance GenerateObject(int depth) {
    Instance object = {"{", {{"type", "object"}, {"properties", {{"absent", true}}}}};
    nlohmann::json& schema = object.schema;
    if (DrawInteger(2) == 0) schema["additionalProperties"]["anyOf"] = {false};
    std::vector<std::string> names = {"a", "ab", "año", "a b", "\"", "", "z"};
    for (uint64_t count = DrawInteger(6); count > 0; --count) {
      std::swap(names[DrawInteger(names.size())], names.back());
      const std::string name = std::move(names.back());
      names.pop_back();
      const Instance value = GenerateInstance(depth);
      if (object.text != "{") object.text += ",";
      object.text += DrawWhitespace();
      object.text += QuoteText(name);
      object.text += ":" + DrawWhitespace() + value.text;
      const uint64_t role = DrawInteger(4);
      if (role <= 1) schema["properties"][name] = value.schema;
      if (role == 2) schema["patternProperties"]["^" + name + "$"] = value.schema;
      if (role == 3 && schema.contains("additionalProperties"))
        schema["additionalProperties"]["anyOf"].push_back(value.schema);
      if (DrawInteger(2) == 0) schema["required"].push_back(name);
    }
    object.text += DrawWhitespace() + "}";
    return object;
  }

  uint64_t seed_;
  uint64_t position_ = 0;
};

TEST(SchemaValidatorTest, GeneratedValidInstancesPassAndFailTheNegation) {
  for (uint64_t seed = 0; seed < 1000; ++seed) {
    const auto [text, schema] = InstanceGenerator(seed).GenerateInstance(2);
    for (const bool is_negated : {false, true}) {
      StepBudget budget;
      const Result<CompiledSchema> compiled = CompiledSchema::Compile(
          (is_negated ? nlohmann::json{{"not", schema}} : schema).dump(), budget);
      ASSERT_TRUE(compiled.IsOk()) << compiled.GetStatus().GetMessage() << "\n" << schema;
      ASSERT_NE(compiled->ValidateText(text, budget).IsOk(), is_negated) << text << "\n" << schema;
    }
  }
}

}  // namespace
}  // namespace codedlm::schema
