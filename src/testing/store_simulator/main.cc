#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>

#include "testing/store_simulator/store_simulator.h"

int main(int argument_count, char** arguments) {
  CLI::App app("Checks the store's recovery on simulated voters", "codedlm-store-simulator");
  app.option_defaults()->always_capture_default();
  uint64_t first_seed = 0;
  uint64_t seed_count = 1000;
  app.add_option("--first-seed", first_seed, "The first seed");
  app.add_option("--seed-count", seed_count, "How many seeds to run");
  const CLI::Option* replay =
      app.add_option("--replay", first_seed, "Run only this seed, and print its logs");
  CLI11_PARSE(app, argument_count, arguments);
  if (*replay) seed_count = 1;
  spdlog::set_pattern("%v");
  spdlog::set_level(*replay ? spdlog::level::debug : spdlog::level::off);

  codedlm::testing::StoreEventCounts event_counts;
  uint64_t failure_count = 0;
  for (uint64_t seed = first_seed; seed - first_seed < seed_count; ++seed) {
    const codedlm::testing::StoreSimulationResult result = codedlm::testing::SimulateStore(seed);
    for (const auto& [name, count] : result.event_counts) event_counts[name] += count;
    if (result.violation.empty()) continue;
    ++failure_count;
    fmt::print("seed {}: {}\n", seed, result.violation);
    std::fflush(stdout);
  }
  for (const auto& [name, count] : event_counts) fmt::print("{:>14} {}\n", count, name);
  fmt::print("{} of {} seeds failed\n", failure_count, seed_count);
  return failure_count == 0 ? 0 : 1;
}
