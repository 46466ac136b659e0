#include <nlohmann/json.hpp>

#include "schema/test_support.h"

namespace {

bool IsJsonText(const std::string& text) {
  try {
    return !nlohmann::json::parse(text).is_discarded();
  } catch (const nlohmann::json::out_of_range&) {
    return true;  // A number overflows a double.
  } catch (const nlohmann::json::parse_error&) {
    return false;
  }
}

}  // namespace

// Takes the input as a schema and as a pattern. Every allowed token must be accepted, and an answer
// that passes its check must be JSON.
// NOLINTNEXTLINE(readability-identifier-naming): libFuzzer fixes the name.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using nlohmann::json;
  static const auto kVocabulary = codedlm::schema::MakeBoundaryVocabulary();
  const std::string input(data, data + size);
  const json pattern_schema = {{"type", "string"}, {"pattern", input}, {"maxLength", 40}};
  for (const std::string& schema :
       {input, pattern_schema.dump(-1, ' ', false, json::error_handler_t::replace)}) {
    const auto matcher =
        codedlm::schema::TokenMatcher::Create("{\"json\":" + schema + "}", kVocabulary);
    std::string text;
    std::vector<codedlm::TokenId> answer;
    while (matcher.IsOk() && answer.size() < 50) {
      const auto mask = (*matcher)->ComputeMask();
      if (!mask.IsOk()) break;
      answer.push_back((*matcher)->ReplaceEarlyEnd(codedlm::schema::DrawAllowedToken(
          *mask, codedlm::SplitMix64::ComputeOutput(size, answer.size()))));
      CODEDLM_CHECK((*matcher)->AcceptToken(answer.back()));
      text += kVocabulary->GetTokenBytes(answer.back());
      if (answer.back() != codedlm::schema::kTestEndToken) continue;
      CODEDLM_CHECK(!(*matcher)->CheckAnswer(answer).IsOk() || IsJsonText(text));
      break;
    }
  }
  return 0;
}
