#include "testing/simulator/scenario.h"

#include <fmt/format.h>

#include <array>

#include "model/generated_model.h"
#include "testing/simulator/fault_schedule.h"

namespace codedlm::testing {
namespace {

using namespace std::chrono_literals;

// In the order of the enumerators.
constexpr std::array<std::string_view, kProfileCount + 2> kProfileNames = {
    "device faults",    "within budget", "beyond budget",    "collusion",
    "repair collusion", "long outage",   "sick coordinator", "attrition"};
constexpr std::array<std::string_view, 23> kFaultNames = {"pause",
                                                          "kill",
                                                          "power loss",
                                                          "partition",
                                                          "block outgoing",
                                                          "block incoming",
                                                          "reset connections",
                                                          "wipe disk",
                                                          "damage disk",
                                                          "replace board",
                                                          "fill disk",
                                                          "throttle",
                                                          "lie",
                                                          "glitch",
                                                          "flip a bit of",
                                                          "damage the code of",
                                                          "pause the store member of",
                                                          "slow the port of",
                                                          "damage the cache files of",
                                                          "restore old cache files of",
                                                          "write-protect the cache of",
                                                          "fill the cache disk of",
                                                          "slow the cache disk of"};
constexpr std::array<std::string_view, 5> kClientNames = {
    "normal", "disconnect and resume", "cancel", "duplicate submit", "crash on acknowledgement"};

// A prefix, a question and an answer, and then a follow-up's question and answer, fit the context.
constexpr uint32_t kMaxPrefixLength = 200;
constexpr uint32_t kMaxQuestionLength = 70;
constexpr uint32_t kMaxAnswerLength = 70;
static_assert(kMaxPrefixLength + 2 * (kMaxQuestionLength + kMaxAnswerLength) <=
              model::kMicroModelConfig.context_length);

coding::Code DrawCode(ScenarioRandom& random) {
  const auto [device_count, data_shard_count, max_faulty_count] =
      random.DrawChoice<std::array<uint32_t, 3>>(
          {{14, 8, 2}, {14, 8, 2}, {9, 3, 2}, {7, 3, 1}, {6, 3, 1}, {5, 2, 1}, {4, 1, 1}});
  return *coding::Code::Create(device_count, data_shard_count, max_faulty_count);
}

void AppendRandomTokens(ScenarioRandom& random, uint32_t count, std::vector<TokenId>& tokens) {
  for (; count > 0; --count) {
    tokens.push_back(random.DrawInteger(0, model::kMicroModelConfig.vocabulary_size - 1));
  }
}

ClientKind DrawClient(Profile profile, ScenarioRandom& random) {
  if (profile == Profile::kBeyondBudget && random.DrawBoolean(0.15)) {
    return ClientKind::kCrashOnAcknowledgement;
  }
  if (random.DrawBoolean(0.6)) return ClientKind::kNormal;
  return random.DrawChoice(
      {ClientKind::kDisconnectResume, ClientKind::kCancel, ClientKind::kDuplicateSubmit});
}

std::vector<PlannedRequest> DrawRequests(Profile profile, ScenarioRandom& random) {
  std::vector<TokenId> prefix;
  AppendRandomTokens(random, kMaxPrefixLength, prefix);
  std::vector<PlannedRequest> requests(random.DrawInteger(1, 6));
  for (size_t index = 0; index < requests.size(); ++index) {
    PlannedRequest& request = requests[index];
    request.submit_time = random.DrawTime(random.DrawChoice<Duration>({500ms, kActivePeriod}));
    request.client = DrawClient(profile, random);
    if (index > 0 && !requests[index - 1].followed_index && random.DrawBoolean(0.25)) {
      request.followed_index = index - 1;
    } else {
      // Lengths next to a multiple of 64 put the first token at a block boundary.
      const uint32_t length = random.DrawChoice({0U, 62U, 127U, 191U, kMaxPrefixLength});
      request.prompt.assign(prefix.begin(), prefix.begin() + length);
    }
    AppendRandomTokens(random, random.DrawInteger(1, random.DrawChoice({3U, kMaxQuestionLength})),
                       request.prompt);
    request.max_token_count = random.DrawInteger(1, kMaxAnswerLength);
    if (random.DrawBoolean(0.2)) AppendRandomTokens(random, 2, request.stop_token_ids);
    request.sampling.seed = random.DrawBits();
    if (random.DrawBoolean(0.2)) request.sampling.temperature = 0;
  }
  return requests;
}

void DrawUsers(ScenarioRandom& random, Scenario& scenario) {
  // A preemption stalls an answer and recomputes tokens, which that profile forbids.
  if (scenario.profile == Profile::kDeviceFaults && scenario.CanQueue()) return;
  const uint32_t user_count = random.DrawChoice({1U, 2U, 2U, 6U});
  for (PlannedRequest& request : scenario.requests) {
    request.user_index = request.followed_index
                             ? scenario.requests[*request.followed_index].user_index
                             : random.DrawBelow(user_count);
  }
  const std::vector<TokenId>& prompt = scenario.requests.front().prompt;
  const size_t length = random.DrawChoice({0U, 0U, 40U, 130U, kMaxPrefixLength});
  scenario.shared_prefix.assign(prompt.begin(), prompt.begin() + std::min(length, prompt.size()));
}

// Long answers on every coordinator, and no other cause of a token gap than the sick coordinator.
void ConvertToSickCoordinatorScenario(ScenarioRandom& random, Scenario& scenario) {
  scenario.profile = Profile::kSickCoordinator;
  scenario.device_block_count = kAmpleBlockCount;
  scenario.max_jobs_per_owner = 32;
  scenario.network = {.delay = {1ms, 3ms}};
  scenario.store = {};
  scenario.requests.assign(random.DrawInteger(4, 6), {});
  for (PlannedRequest& request : scenario.requests) {
    request.submit_time = random.DrawTime(500ms);
    AppendRandomTokens(random, random.DrawInteger(1, kMaxQuestionLength), request.prompt);
    request.max_token_count = random.DrawInteger(200, 300);
    request.sampling.seed = random.DrawBits();
  }
}

// The requests of all profiles then span the re-encodings.
void AddAttrition(ScenarioRandom& random, Scenario& scenario) {
  scenario.device_block_count = kAmpleBlockCount;
  scenario.board_failure_timeout = random.DrawChoice<Duration>({1s, 2s});
  scenario.spare_count = random.DrawChoice({0U, 0U, 1U, 3U});
  scenario.is_last_spare_secured = random.DrawBoolean(0.5);
  for (PlannedRequest& request : scenario.requests)
    request.submit_time += random.DrawTime(random.DrawChoice<Duration>({1s, 4 * kActivePeriod}));
  if (scenario.seed % (kProfileCount + 1) == 0) {
    scenario.profile = Profile::kAttrition;
    scenario.faults.clear();
    for (PlannedRequest& request : scenario.requests) {
      if (request.client == ClientKind::kCrashOnAcknowledgement)
        request.client = ClientKind::kNormal;
    }
  } else {
    scenario.profile = Profile::kBeyondBudget;
    const Duration delay = random.DrawTime(3 * kActivePeriod);
    for (Fault& fault : scenario.faults) fault.start_time += delay;
    if (random.DrawBoolean(0.2)) AddBitFlips(scenario.requests, random, scenario.faults);
    if (random.DrawBoolean(0.2)) AddCodeDamage(scenario.requests, random, scenario.faults);
    // With its own generator, so that the scenario's other faults do not depend on this one.
    if (ScenarioRandom sick_random(~scenario.seed); sick_random.DrawBoolean(0.25)) {
      for (Fault& fault : GenerateFaults(Profile::kSickCoordinator, scenario.code, sick_random)) {
        fault.start_time += delay;
        scenario.faults.push_back(fault);
      }
    }
  }
  std::ranges::copy(GenerateFaults(Profile::kAttrition, scenario.code, random),
                    std::back_inserter(scenario.faults));
}

Scenario GenerateDiskCacheScenario(uint64_t seed) {
  ScenarioRandom random(seed);
  const uint64_t first_seed = random.DrawChoice<uint64_t>(
      {0, 0, 0, kFirstSickCoordinatorSeed, kFirstCodeDamageSeed, kFirstAttritionSeed});
  Scenario scenario = GenerateScenario(first_seed + random.DrawBelow(1'000'000'000));
  scenario.disk_cache_limits = {random.DrawChoice<uint64_t>({300'000, 1U << 30, 1U << 30}),
                                random.DrawChoice<uint64_t>({1'000'000, 1U << 30, 1U << 30}),
                                random.DrawChoice<std::chrono::seconds>({2s, 1h, 1h})};
  // The other profiles promise what only a faulty disk cache must not break.
  const bool has_power_cuts =
      !IsWithinBudget(scenario.profile) ||
      (scenario.profile == Profile::kDeviceFaults && random.DrawBoolean(0.7));
  if (has_power_cuts && scenario.profile == Profile::kDeviceFaults)
    scenario.profile = Profile::kWithinBudget;
  AddDiskCacheFaults(has_power_cuts, random, scenario);
  return scenario;
}

Scenario GenerateLayerDescriptionScenario(uint64_t seed) {
  ScenarioRandom random(seed);
  const uint64_t first_seed = random.DrawChoice<uint64_t>(
      {0, 0, 0, kFirstAuditSeed, kFirstBitFlipSeed, kFirstAttritionSeed, kFirstDiskCacheSeed});
  Scenario scenario = GenerateScenario(first_seed + random.DrawBelow(1'000'000'000));
  scenario.arithmetic_version = 3;
  return scenario;
}

void AddAudits(ScenarioRandom& random, Scenario& scenario) {
  // That profile forbids the token gaps and the recomputations of a quarantine.
  if (scenario.profile == Profile::kDeviceFaults) scenario.profile = Profile::kWithinBudget;
  scenario.has_shared_cache_memory = false;  // It leaves no room for a replay.
  scenario.audit_mode = random.DrawChoice(
      {station::AuditMode::kIdle, station::AuditMode::kIdle, station::AuditMode::kRequired});
  scenario.miscomputation = random.DrawChoice<std::optional<Miscomputation>>(
      {std::nullopt, Miscomputation::kAlways, Miscomputation::kRare, Miscomputation::kCacheBlocks});
  scenario.miscomputing_id = random.DrawBelow(kSimulatedCoordinatorCount);
  // The later requests interrupt audits, and meet their verdicts.
  for (PlannedRequest& request : scenario.requests)
    request.submit_time += random.DrawTime(random.DrawChoice<Duration>({1ms, 2 * kActivePeriod}));
  if (random.DrawBoolean(0.3)) AddBitFlips(scenario.requests, random, scenario.faults);
  if (random.DrawBoolean(0.1)) AddCodeDamage(scenario.requests, random, scenario.faults);
  if (scenario.seed % 5 == 0) scenario.disk_cache_limits = {1U << 30, 1U << 30, 1h};
}

Scenario GenerateRepairScenario(uint64_t seed) {
  ScenarioRandom random(seed);
  Scenario scenario = GenerateScenario(kFirstAuditSeed + random.DrawBelow(1'000'000'000));
  // The repair's restarts can coincide with the fault of another coordinator.
  if (scenario.profile == Profile::kWithinBudget || scenario.profile == Profile::kLongOutage) {
    if (scenario.profile == Profile::kLongOutage) scenario.faults.clear();
    scenario.profile = Profile::kBeyondBudget;
  }
  scenario.miscomputation = random.DrawChoice(
      {Miscomputation::kAlways, Miscomputation::kAlways, Miscomputation::kCacheBlocks});
  scenario.has_system_prompt = random.DrawBoolean(0.7);
  const std::vector<TokenId>& prompt = scenario.requests.front().prompt;
  const size_t length = random.DrawChoice({40U, 130U, kMaxPrefixLength});
  scenario.shared_prefix.assign(prompt.begin(), prompt.begin() + std::min(length, prompt.size()));
  if (random.DrawBoolean(0.5)) scenario.disk_cache_limits = {1U << 30, 1U << 30, 1h};
  CoordinatorRepair& repair = scenario.repair.emplace();
  repair.replaces_board = random.DrawBoolean(0.6);
  repair.awaits_quarantine = !repair.replaces_board || random.DrawBoolean(0.4);
  repair.delay = random.DrawTime(2 * kActivePeriod);
  repair.overlap = random.DrawChoice<Duration>({0s, 2s});
  repair.peer_store_delay = random.DrawChoice<Duration>({0s, 4s});
  return scenario;
}

double ConvertToSeconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

std::string FormatNodes(NodeMask nodes) {
  std::vector<std::string> names;
  for (NodeId node = 0; node < 64; ++node) {
    if ((nodes >> node & 1) == 0) continue;
    names.push_back(node < kSimulatedCoordinatorCount
                        ? fmt::format("c{}", node)
                        : fmt::format("d{}", node - GetDeviceNode(0)));
  }
  return fmt::format("{}", fmt::join(names, ","));
}

std::string DescribeFault(const Fault& fault) {
  std::string text =
      fmt::format("at {:.3f} s: {} {}", ConvertToSeconds(fault.start_time),
                  kFaultNames[static_cast<size_t>(fault.kind)], FormatNodes(fault.targets));
  if (fault.kind >= FaultKind::kPartition && fault.kind <= FaultKind::kResetConnections) {
    text += ", peers " + FormatNodes(fault.peers);
  } else if (fault.kind == FaultKind::kSlowPort || fault.kind == FaultKind::kSlowCache) {
    text += fmt::format(" by {} ms", fault.port_delay / 1ms);
  } else if (fault.kind == FaultKind::kLie) {
    const LieConfig& lie = fault.config.lie;
    text += fmt::format(", {} in {} with probability {}", GetLieModeName(lie.mode),
                        GetLieScopeName(lie.scope), lie.probability);
  } else if (fault.kind == FaultKind::kThrottle) {
    const ThrottleConfig& throttle = fault.config.throttle;
    text += fmt::format(", stall probability {}, {} Mbit/s, loss {}", throttle.stall_probability,
                        throttle.link_mbit_per_s.value_or(INFINITY), throttle.packet_loss_fraction);
  }
  return fault.duration ? fmt::format("{}, for {:.3f} s", text, ConvertToSeconds(*fault.duration))
                        : text;
}

std::string DescribeRepair(const CoordinatorRepair& repair) {
  return fmt::format("  it is {} {:.3f} s after {}; overlap {} s, store delay of a peer {} s\n",
                     repair.replaces_board ? "replaced" : "repaired",
                     ConvertToSeconds(repair.delay),
                     repair.awaits_quarantine ? "its quarantine" : "the start", repair.overlap / 1s,
                     repair.peer_store_delay / 1s);
}

// For the ranges that do not draw a scenario of another range.
Scenario GenerateBaseScenario(uint64_t seed) {
  ScenarioRandom random(seed);
  Scenario scenario{
      .seed = seed,
      .profile = static_cast<Profile>(seed % kProfileCount),
      .code = DrawCode(random),
      .weight_bits = random.DrawChoice({4U, 5U, 5U, 8U}),
      .arithmetic_version = seed / kProfileCount % 3 == 0 ? 1U : 2U,
      .resident_block_count =
          random.DrawChoice<std::optional<uint32_t>>({0, 0, 1, 3, std::nullopt}),
      .has_shared_cache_memory = seed / kProfileCount % 2 == 1,
      // 24 is the least that admits a request of the full context.
      .device_block_count = random.DrawChoice({24U, kAmpleBlockCount}),
      .max_jobs_per_owner = random.DrawChoice({1U, 32U, 32U}),
      .tuning = {.lanes = {.max_lane_count = random.DrawInteger(1, 4),
                           .min_lane_row_count = random.DrawChoice({1U, 12U}),
                           .group_row_count = random.DrawChoice({1U, 4U, 64U})},
                 .rounds = {.link_mbit_per_s = random.DrawChoice({0U, 100U, 1000U}),
                            .min_tile_weight_count = random.DrawChoice({0U, 1U << 20}),
                            .min_group_value_count = random.DrawChoice({1U, 2048U}),
                            .min_input_frame_bytes = random.DrawChoice({0U, 1U << 20})},
                 .max_pass_row_count = random.DrawChoice({16U, 50U, protocol::kMaxRoundInputRows})},
      .max_task_delay = random.DrawChoice<Duration>({0us, 100us, 500us}),
      .network = {.delay = {100us, random.DrawChoice<Duration>({1ms, 2ms, 3ms})}}};
  if (seed / kProfileCount % 4 >= 2) scenario.tuning.lanes.max_merged_network_wait = 1h;
  if (scenario.profile == Profile::kRepairCollusion) scenario.resident_block_count = 0;
  if (scenario.profile != Profile::kDeviceFaults) {
    scenario.network.loss_fraction = random.DrawChoice({0.0, 0.0, 0.001});
    scenario.store.stall_fraction = random.DrawChoice({0.0, 0.0, 0.005});
    scenario.store.compaction_fraction = random.DrawChoice({0.0, 0.05});
  }
  scenario.requests = DrawRequests(scenario.profile, random);
  if (seed >= kFirstSickCoordinatorSeed && seed < kFirstBitFlipSeed)
    ConvertToSickCoordinatorScenario(random, scenario);
  scenario.faults = GenerateFaults(scenario.profile, scenario.code, random);
  if (seed >= kFirstAttritionSeed) {
    AddAttrition(random, scenario);
  } else if (seed >= kFirstBitFlipSeed) {
    // The repair of a bit flip may stall an answer and recompute tokens.
    if (scenario.profile == Profile::kDeviceFaults) scenario.profile = Profile::kWithinBudget;
    AddBitFlips(scenario.requests, random, scenario.faults);
    if (seed >= kFirstCodeDamageSeed) AddCodeDamage(scenario.requests, random, scenario.faults);
  }
  if (seed >= kFirstAuditSeed && seed < kFirstSickCoordinatorSeed) AddAudits(random, scenario);
  DrawUsers(random, scenario);
  return scenario;
}

}  // namespace

Scenario GenerateScenario(uint64_t seed) {
  if (seed >= kFirstLayerDescriptionSeed) return GenerateLayerDescriptionScenario(seed);
  if (seed >= kFirstDiskCacheSeed) return GenerateDiskCacheScenario(seed);
  if (seed >= kFirstRepairSeed && seed < kFirstAuditSeed) return GenerateRepairScenario(seed);
  return GenerateBaseScenario(seed);
}

std::string_view GetProfileName(Profile profile) {
  return kProfileNames[static_cast<size_t>(profile)];
}

std::string DescribeScenario(const Scenario& scenario) {
  std::string text = fmt::format(
      "seed {}: {}; n = {}, k = {}, f = {}; {}-bit weights; arithmetic {}; {} shared tokens\n"
      "  resident blocks {}, device blocks {}, jobs per owner {}, lanes {}, group rows {}, "
      "pass rows {}, delay up to {} ms, loss {}\n",
      scenario.seed, GetProfileName(scenario.profile), scenario.code.GetDeviceCount(),
      scenario.code.GetDataShardCount(), scenario.code.GetMaxFaultyCount(), scenario.weight_bits,
      scenario.arithmetic_version, scenario.shared_prefix.size(),
      scenario.resident_block_count ? std::to_string(*scenario.resident_block_count) : "unlimited",
      scenario.device_block_count, scenario.max_jobs_per_owner,
      scenario.tuning.lanes.max_lane_count, scenario.tuning.lanes.group_row_count,
      scenario.tuning.max_pass_row_count, scenario.network.delay.max / 1ms,
      scenario.network.loss_fraction);
  if (const auto& limits = scenario.disk_cache_limits) {
    text +=
        fmt::format("  with disk caches of {} bytes, {} bytes a day, for {} s\n",
                    limits->capacity_bytes, limits->write_bytes_per_day, limits->retention / 1s);
  }
  if (scenario.audit_mode == station::AuditMode::kRequired) text += "  audits are required\n";
  if (scenario.miscomputation) {
    text += fmt::format("  c{} miscomputes: {}\n", scenario.miscomputing_id,
                        kMiscomputationNames[static_cast<size_t>(*scenario.miscomputation)]);
  }
  if (scenario.has_system_prompt) text += "  the shared tokens are the system prompt\n";
  if (scenario.repair) text += DescribeRepair(*scenario.repair);
  if (scenario.board_failure_timeout) {
    text += fmt::format("  board failure timeout {} s, {} spares\n",
                        *scenario.board_failure_timeout / 1s, scenario.spare_count);
  }
  for (size_t index = 0; index < scenario.requests.size(); ++index) {
    const PlannedRequest& request = scenario.requests[index];
    text += fmt::format(
        "  at {:.3f} s: request {} of user {}, {}{} prompt tokens, up to {} generated, client: "
        "{}\n",
        ConvertToSeconds(request.submit_time), index, request.user_index,
        request.followed_index ? "a follow-up with " : "", request.prompt.size(),
        request.max_token_count, kClientNames[static_cast<size_t>(request.client)]);
  }
  for (const Fault& fault : scenario.faults) text += fmt::format("  {}\n", DescribeFault(fault));
  return text;
}

}  // namespace codedlm::testing
