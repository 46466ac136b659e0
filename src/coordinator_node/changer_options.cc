#include "coordinator_node/changer_options.h"

#include <fmt/ranges.h>

#include <atomic>
#include <map>

#include "coordinator_node/node_options.h"

namespace codedlm::coordinator_node {
namespace {

// The k of the last model that was loaded, and of the last engine. They differ during a
// re-encoding.
struct ActiveCodes {
  std::atomic<uint32_t> loaded_data_shard_count;
  std::atomic<uint32_t> engine_data_shard_count;
};

// A ServedModel outlasts a re-encoding, so its check has the memory plan of every k. A request must
// fit the configured code, to which the station returns, and the active ones.
Result<std::function<Status(uint32_t)>> MakeMemoryFitCheck(
    const station::CoordinatorConfig& config, const model::ModelConfig& model,
    std::shared_ptr<const ActiveCodes> codes) {
  std::map<uint32_t, coordinator::MemoryPlan> plans;
  CODEDLM_ASSIGN_OR_RETURN(plans[config.data_shard_count], PlanStationMemory(config, model));
  for (uint32_t count = 1; count < config.data_shard_count; ++count) {
    const Result<coordinator::MemoryPlan> plan =
        MakeMemoryPlan(model, coordinator::LowerCode(CreateConfiguredCode(config), count),
                       GetMemoryLimits(config));
    if (plan.IsOk()) plans[count] = *plan;
  }
  return std::function([plans, codes](uint32_t token_count) -> Status {
    for (const auto& [count, plan] : plans) {
      if (count == plans.rbegin()->first || count == codes->loaded_data_shard_count ||
          count == codes->engine_data_shard_count) {
        CODEDLM_RETURN_IF_ERROR(plan.CheckSessionFits(token_count));
      }
    }
    return {};
  });
}

}  // namespace

coordinator::ModelChanger::Options MakeChangerOptions(const station::CoordinatorConfig& config,
                                                      const std::shared_ptr<DamageCounter>& damage,
                                                      EngineHost& engine, OwnNodeRecord& own_record,
                                                      coordinator::FleetGenerator* fleet) {
  const auto is_confirmed = std::make_shared<std::atomic<bool>>(false);
  const auto codes = std::make_shared<ActiveCodes>();
  auto load_model = [&config, damage, is_confirmed, codes, &engine, fleet](
                        const coordinator::ModelLocation& location,
                        uint32_t data_shard_count) -> Result<coordinator::LoadedModel> {
    codes->loaded_data_shard_count = data_shard_count;
    CODEDLM_ASSIGN_OR_RETURN(coordinator::EngineOptions loaded,
                             LoadEngineOptions(config, location, data_shard_count));
    const auto options = std::make_shared<coordinator::EngineOptions>(std::move(loaded));
    options->damage = damage;
    options->is_model_confirmed = [is_confirmed] { return is_confirmed->load(); };
    const model::ModelConfig& model_config = options->model.GetConfig();
    CODEDLM_ASSIGN_OR_RETURN(const auto check_memory_fit,
                             MakeMemoryFitCheck(config, model_config, codes));
    const auto model = std::make_shared<const coordinator::ServedModel>(coordinator::ServedModel{
        options->model.GetName(), options->model.GetDigest(), options->codec, check_memory_fit,
        model_config,
        FindCodeLimits(model_config, CreateConfiguredCode(config), GetMemoryLimits(config))});
    const coordinator::BlockNamer namer(options->shared_prefixes);
    auto start_engine = [&engine, fleet, options, model, namer, codes,
                         data_shard_count](bool requests_staging) -> Status {
      options->requests_staging = requests_staging;
      const uint64_t max_token_count = options->memory_plan.GetMaxSessionTokenCount();
      CODEDLM_RETURN_IF_ERROR(engine.StartEngine(std::move(*options)));
      codes->engine_data_shard_count = data_shard_count;
      if (fleet != nullptr) fleet->SetModel(model->digest, model->codec, max_token_count, namer);
      return {};
    };
    return coordinator::LoadedModel{model, coordinator::GetCacheCapacity(options->memory_plan),
                                    namer, data_shard_count, std::move(start_engine)};
  };
  return {.library = {config.model_directory, config.data_directory},
          .device_count = config.device_count,
          .data_shard_count = config.data_shard_count,
          .load_model = std::move(load_model),
          .stop_engine =
              [&engine, fleet] {
                engine.StopEngine();
                if (fleet != nullptr) fleet->ClearModel();
              },
          .set_model_confirmed =
              [is_confirmed, &own_record](bool value) {
                *is_confirmed = value && !own_record.IsCodeOutdated();
              },
          .load_options =
              fmt::format("{} {} {} {} {} {} {}\n{}\n{}\n{}\n", config.coordinators.size(),
                          config.device_count, config.data_shard_count, config.max_faulty_count,
                          config.memory_bytes, config.device_memory_bytes,
                          config.resident_cache_bytes.value_or(UINT64_MAX), config.system_prompt,
                          config.request_defaults, fmt::join(config.shared_prefixes, "\n"))};
}

}  // namespace codedlm::coordinator_node
