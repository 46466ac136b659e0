#include "coordinator_node/changer_options.h"

#include <fmt/ranges.h>

#include <atomic>

#include "coordinator_node/node_options.h"

namespace codedlm::coordinator_node {

coordinator::ModelChanger::Options MakeChangerOptions(const station::CoordinatorConfig& config,
                                                      const std::shared_ptr<DamageCounter>& damage,
                                                      EngineHost& engine, OwnNodeRecord& own_record,
                                                      coordinator::FleetGenerator* fleet) {
  const auto is_confirmed = std::make_shared<std::atomic<bool>>(false);
  auto load_model = [&config, damage, is_confirmed, &engine, fleet](
                        const coordinator::ModelLocation& location,
                        uint32_t data_shard_count) -> Result<coordinator::LoadedModel> {
    CODEDLM_ASSIGN_OR_RETURN(coordinator::EngineOptions loaded,
                             LoadEngineOptions(config, location, data_shard_count));
    const auto options = std::make_shared<coordinator::EngineOptions>(std::move(loaded));
    options->damage = damage;
    options->is_model_confirmed = [is_confirmed] { return is_confirmed->load(); };
    // A ServedModel outlasts a re-encoding, so it describes the configured code.
    const model::ModelConfig& model_config = options->model.GetConfig();
    CODEDLM_ASSIGN_OR_RETURN(const coordinator::MemoryPlan plan,
                             PlanStationMemory(config, model_config));
    const auto model = std::make_shared<const coordinator::ServedModel>(coordinator::ServedModel{
        options->model.GetName(), options->model.GetDigest(), options->codec,
        std::bind_front(&coordinator::MemoryPlan::CheckSessionFits, plan), model_config,
        FindCodeLimits(model_config, CreateConfiguredCode(config), GetMemoryLimits(config))});
    const coordinator::BlockNamer namer(options->shared_prefixes);
    auto start_engine = [&engine, fleet, options, model, namer](bool requests_staging) -> Status {
      options->requests_staging = requests_staging;
      const uint64_t max_token_count = options->memory_plan.GetMaxSessionTokenCount();
      CODEDLM_RETURN_IF_ERROR(engine.StartEngine(std::move(*options)));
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
