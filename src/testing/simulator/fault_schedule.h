#pragma once

#include <vector>

#include "testing/simulator/scenario.h"
#include "testing/simulator/scenario_random.h"

namespace codedlm::testing {

// Requests are submitted, and faults start, within this time.
inline constexpr Duration kActivePeriod = std::chrono::seconds(3);

std::vector<Fault> GenerateFaults(Profile profile, const coding::Code& code,
                                  ScenarioRandom& random);

// Appends bit flips at times when `requests` are likely to run.
void AddBitFlips(const std::vector<PlannedRequest>& requests, ScenarioRandom& random,
                 std::vector<Fault>& faults);

// Appends damage to the code of coordinators, shortly after some of `requests` are submitted.
void AddCodeDamage(const std::vector<PlannedRequest>& requests, ScenarioRandom& random,
                   std::vector<Fault>& faults);

void AddDiskCacheFaults(bool has_power_cuts, ScenarioRandom& random, Scenario& scenario);

}  // namespace codedlm::testing
