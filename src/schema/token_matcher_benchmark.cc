#include <benchmark/benchmark.h>

#include <set>

#include "schema/test_support.h"

namespace codedlm::schema {
namespace {

// Random words stand in for a trained vocabulary. They share fewer prefixes, so walks are longer.
std::shared_ptr<const TokenVocabulary> MakeLargeVocabulary() {
  constexpr std::string_view kPunctuation = "\"\\\n{}[]:,. ";
  std::set<std::string> words;
  for (uint64_t seed = 0; words.size() < 150'000; ++seed) {
    auto draw = [seed, position = 0](uint64_t limit) mutable {
      return SplitMix64::ComputeOutput(seed, position++) % limit;
    };
    const uint64_t kind = draw(100);
    std::string word = draw(2) == 0 ? " " : "";
    for (uint64_t count = 1 + draw(kind < 30 ? 4 : 8); count > 0; --count) {
      if (kind < 5) {
        word += kPunctuation[draw(kPunctuation.size())];
      } else if (kind < 30) {
        word += {'\xd0', static_cast<char>(0xa0 + draw(32))};
      } else {
        word += static_cast<char>('a' + draw(26));
      }
    }
    words.insert(word);
  }
  return MakeTestVocabulary({words.begin(), words.end()});
}

// One iteration is a token of an answer of up to 60 tokens, with its part of the compilation.
void MaskTokens(benchmark::State& state, const char* property_schema) {
  static const auto kVocabulary = MakeLargeVocabulary();
  const std::string grammar = fmt::format(
      R"({{"json":{{"type":"object","additionalProperties":false,"required":["a","b","c"],"properties":{{"a":{0},"b":{0},"c":{0}}}}}}})",
      property_schema);
  std::vector<TokenId> answer;
  auto matcher = *TokenMatcher::Create(grammar, kVocabulary);
  while (answer.size() < 60 && (answer.empty() || answer.back() != kTestEndToken)) {
    const std::span<const uint64_t> mask = *matcher->ComputeMask();
    const bool ends_string = answer.size() % 12 == 0 && IsTokenAllowed(mask, '"');
    answer.push_back(matcher->ReplaceEarlyEnd(
        ends_string ? '"' : DrawAllowedToken(mask, SplitMix64::ComputeOutput(1, answer.size()))));
    CODEDLM_CHECK(matcher->AcceptToken(answer.back()));
  }
  while (state.KeepRunningBatch(std::ssize(answer))) {
    matcher = *TokenMatcher::Create(grammar, kVocabulary);
    for (const TokenId token : answer) {
      benchmark::DoNotOptimize(matcher->ComputeMask());
      CODEDLM_CHECK(matcher->AcceptToken(token));
    }
  }
}

BENCHMARK_CAPTURE(MaskTokens, any_value, "{}");
BENCHMARK_CAPTURE(MaskTokens, string, R"({"type":"string"})");
BENCHMARK_CAPTURE(MaskTokens, max_length, R"({"type":"string","maxLength":100})");
BENCHMARK_CAPTURE(MaskTokens, number, R"({"type":"number","minimum":0,"maximum":12.5})");
BENCHMARK_CAPTURE(MaskTokens, date_time, R"({"type":"string","format":"date-time"})");
BENCHMARK_CAPTURE(MaskTokens, pattern, R"({"type":"string","pattern":"^[A-Za-z ]{1,40}$"})");
BENCHMARK_CAPTURE(MaskTokens, letters, R"({"type":"string","pattern":"^[\\p{L} ]+$"})");
BENCHMARK_CAPTURE(MaskTokens, any_text_pattern,
                  R"({"type":"string","pattern":"^.*$","maxLength":1000})");

}  // namespace
}  // namespace codedlm::schema
