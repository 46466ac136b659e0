#include <nlohmann/json.hpp>

#include "model/grammar/test_support.h"

// Takes the input as a schema and as a pattern. No mask may be empty, every allowed token must be
// accepted, and a complete text must be JSON.
// NOLINTNEXTLINE(readability-identifier-naming): libFuzzer fixes the name.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using nlohmann::json;
  static const auto kVocabulary = codedlm::model::grammar::MakeBoundaryVocabulary();
  const std::string input(data, data + size);
  const json pattern_schema = {{"type", "string"}, {"pattern", input}, {"maxLength", 40}};
  for (const std::string& schema :
       {input, pattern_schema.dump(-1, ' ', false, json::error_handler_t::replace)}) {
    const auto matcher =
        codedlm::model::TokenMatcher::Create("{\"json\":" + schema + "}", kVocabulary);
    std::string text;
    for (uint64_t position = 0; matcher.IsOk() && position < 50; ++position) {
      const codedlm::TokenId token = codedlm::model::grammar::DrawAllowedToken(
          (*matcher)->ComputeMask(), codedlm::SplitMix64::ComputeOutput(size, position));
      CODEDLM_CHECK((*matcher)->AcceptToken(token));
      CODEDLM_CHECK(token != codedlm::model::grammar::kTestEndToken || json::accept(text));
      text += kVocabulary->GetTokenBytes(token);
    }
  }
  return 0;
}
