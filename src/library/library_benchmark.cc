// Searches 10,000 pages of 450 words each, which are drawn from 100,000 words by Zipf's law.

#include <benchmark/benchmark.h>

#include <algorithm>
#include <chrono>
#include <cmath>
#include <random>

#include "library/library_fixture.h"
#include "library/passage_index.h"

namespace codedlm::library {
namespace {

std::string DrawWords(std::mt19937& random, int64_t word_count) {
  std::string text;
  for (; word_count > 0; --word_count) {
    const double rank = std::pow(100'000, std::uniform_real_distribution()(random));
    text += fmt::format("word{} ", static_cast<int>(rank));
  }
  return text;
}

const PassageIndex& GetLargeIndex() {
  static LibraryFixture fixture;
  static const PassageIndex kIndex(fixture.directory.GetPath());
  if (!fixture.store.GetManifest().version.empty()) return kIndex;
  std::mt19937 random(1);
  std::map<std::string, std::vector<std::string>> documents;
  for (int page = 0; page < 10'000; ++page)
    documents[fmt::format("{}.pdf", page / 50)].push_back(DrawWords(random, 450));
  fixture.SignDocuments(documents);
  CODEDLM_CHECK(kIndex.UpdateIndex(fixture.store).IsOk());
  return kIndex;
}

// The argument is the question's word count.
void SearchLargeLibrary(benchmark::State& state) {
  const PassageIndex& index = GetLargeIndex();
  std::mt19937 random(2);
  std::chrono::duration<double, std::milli> max_time{};
  for ([[maybe_unused]] auto iteration : state) {
    const auto start = std::chrono::steady_clock::now();
    CODEDLM_CHECK(index.SearchPassages(DrawWords(random, state.range(0)), 3).IsOk());
    max_time = std::max<decltype(max_time)>(max_time, std::chrono::steady_clock::now() - start);
  }
  state.counters["max_ms"] = max_time.count();
}
BENCHMARK(SearchLargeLibrary)
    ->Arg(2)
    ->Arg(8)
    ->Arg(500)
    ->Iterations(200)
    ->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace codedlm::library
