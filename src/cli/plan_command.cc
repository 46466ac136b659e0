#include <algorithm>

#include "cli/layout_options.h"
#include "coordinator/sizing/speed_estimate.h"
#include "model/kv_block.h"
#include "model/model.h"
#include "model/presets.h"
#include "station/config.h"

namespace codedlm::cli {
namespace {

struct PlanOptions {
  std::string model_directory;
  std::string preset;
  uint32_t weight_bits = 5;
  std::string config_path;
  station::LayoutRequest layout;
  uint32_t coordinator_count = station::kDefaultCoordinatorCount;
  std::optional<uint64_t> coordinator_bytes;
  std::optional<uint64_t> device_bytes;
  std::optional<uint64_t> resident_cache_bytes;
  uint32_t session_count = 25;
  uint32_t token_count = 4000;
  coordinator::BoardSpeed board;
};

void PrintBytes(std::string_view label, uint64_t byte_count) {
  fmt::print("  {:<44}{:>10.1f} MB\n", label, static_cast<double>(byte_count) / 1e6);
}

void PrintLayout(const station::BoardLayout& layout, const coordinator::MemoryLimits& limits) {
  const uint32_t parity_count = layout.device_count - layout.data_shard_count;
  const uint32_t f = layout.max_faulty_count;
  fmt::print("{} coordinators and {} devices, with k = {} and f = {}\n", limits.coordinator_count,
             layout.device_count, layout.data_shard_count, f);
  if (layout.shared_board_count > 0) {
    fmt::print("  {} boards run a coordinator and a device\n", layout.shared_board_count);
  }
  fmt::print("  devices that may be down: {} while {} others lie, and {} otherwise\n",
             parity_count - 2 * f, f, parity_count - f);
  PrintBytes("memory of a coordinator", limits.coordinator_bytes);
  PrintBytes("memory of a device", limits.device_bytes);
}

void PrintBudget(const coordinator::MemoryPlan& plan) {
  fmt::print("Each device\n");
  PrintBytes("weight shards", plan.shard_bytes);
  PrintBytes("memory for cache shares", plan.device_cache_bytes);
  fmt::print("Each coordinator\n");
  PrintBytes("etcd, buffers, keys and shards in transit", plan.fixed_bytes);
  PrintBytes("memory for the cache", plan.cache_bytes);
  fmt::print(
      "Admission\n  up to {} sessions and {} blocks of {} tokens; one request has at most {} "
      "tokens\n",
      plan.session_capacity, plan.block_capacity, model::kBlockPositions,
      plan.GetMaxSessionTokenCount());
}

void PrintLoad(const coordinator::MemoryPlan& plan, const PlanOptions& options) {
  const coordinator::LoadEstimate load =
      plan.EstimateLoad(options.session_count, options.token_count);
  fmt::print("{} sessions of {} tokens: {} run at once and {} wait\n", options.session_count,
             options.token_count, load.admitted_count, options.session_count - load.admitted_count);
  PrintBytes("cache shares on each device", load.share_bytes);
  PrintBytes("metadata on each coordinator", load.metadata_bytes);
  PrintBytes("plain cache of one owner's sessions", load.value_bytes);
  PrintBytes("resident budget of that owner", load.resident_budget_bytes);
}

void PrintSpeed(const coordinator::SpeedEstimate& speed) {
  fmt::print(
      "Estimated limits in tokens/s, with a resident cache (by default for Raspberry Pi 5 on "
      "gigabit)\n  device compute {:.0f}, device memory {:.0f}, replies {:.0f}, requests {:.0f} by "
      "unicast or {:.0f} by multicast\n",
      speed.compute_limit, speed.memory_limit, speed.reply_limit, speed.unicast_request_limit,
      speed.multicast_request_limit);
}

Result<model::ModelConfig> LoadModelConfig(const PlanOptions& options) {
  if (!options.preset.empty()) return model::GetPresetConfig(options.preset, options.weight_bits);
  CODEDLM_ASSIGN_OR_RETURN(const model::Model model, model::Model::Open(options.model_directory));
  return model.GetConfig();
}

Status ReadCoordinatorOptions(PlanOptions& options) {
  CODEDLM_ASSIGN_OR_RETURN(const station::CoordinatorConfig config,
                           station::LoadCoordinatorConfig(options.config_path));
  options.model_directory = config.model_directory;
  options.layout = {.device_count = config.device_count,
                    .data_shard_count = config.data_shard_count,
                    .max_faulty_count = config.max_faulty_count};
  options.coordinator_count = config.coordinators.size();
  options.coordinator_bytes = config.memory_bytes;
  options.device_bytes = config.device_memory_bytes;
  options.resident_cache_bytes = config.resident_cache_bytes;
  return {};
}

Status PrintPlan(PlanOptions options) {
  if (!options.config_path.empty()) CODEDLM_RETURN_IF_ERROR(ReadCoordinatorOptions(options));
  CODEDLM_ASSIGN_OR_RETURN(const model::ModelConfig config, LoadModelConfig(options));
  CODEDLM_ASSIGN_OR_RETURN(
      const station::BoardLayout layout,
      station::ChooseBoardLayout(AddDefaultBoardCount(options.layout), options.coordinator_count));
  CODEDLM_ASSIGN_OR_RETURN(
      const coding::Code code,
      coding::Code::Create(layout.device_count, layout.data_shard_count, layout.max_faulty_count));
  const station::MemorySplit split = layout.SplitMemory();
  const coordinator::MemoryLimits limits{
      options.coordinator_count, options.coordinator_bytes.value_or(split.coordinator_bytes),
      options.device_bytes.value_or(split.device_bytes), options.resident_cache_bytes};
  PrintLayout(layout, limits);
  CODEDLM_ASSIGN_OR_RETURN(const coordinator::MemoryPlan plan,
                           coordinator::MakeMemoryPlan(config, code, limits));
  PrintBudget(plan);
  PrintLoad(plan, options);
  options.board.has_both_roles = layout.shared_board_count > 0;
  PrintSpeed(coordinator::EstimateSpeed(config, code, plan, options.session_count, options.board));
  if (options.token_count > config.context_length) {
    fmt::print(stderr,
               "warning: --tokens is {}, but the model's context has {} tokens, so the station "
               "rejects such a request\n",
               options.token_count, config.context_length);
  }
  return plan.CheckSessionFits(options.token_count);
}

CommandRegistration::Action DefinePlan(CLI::App& command) {
  const auto options = std::make_shared<PlanOptions>();
  CLI::App& source = *command.add_option_group("Model")->require_option(1);
  source.add_option("--model", options->model_directory, "A model directory")->type_name("DIR");
  CLI::Option* preset = source.add_option("--preset", options->preset, "tiny, small, 13b or 14b");
  command.add_option("--weight-bits", options->weight_bits, "Bits per weight of the preset")
      ->check(CLI::IsMember({4, 5, 8}))
      ->needs(preset)
      ->capture_default_str();
  CLI::Option* config =
      source
          .add_option("--config", options->config_path,
                      "A coordinator's configuration, which gives the model and the station")
          ->type_name("FILE");
  for (CLI::Option* option : DefineBoardOptions(command, options->layout)) option->excludes(config);
  command.option_defaults()->always_capture_default();
  for (CLI::Option* option :
       {command.add_option("--coordinators", options->coordinator_count)
            ->check(CLI::Range(1U, station::kMaxCoordinatorCount)),
        command.add_option("--memory-bytes", options->coordinator_bytes, "For each coordinator"),
        command.add_option("--device-memory-bytes", options->device_bytes, "For each device"),
        command.add_option("--resident-cache-bytes", options->resident_cache_bytes)}) {
    option->excludes(config);
  }
  command.add_option("--sessions", options->session_count, "Simultaneous requests")
      ->check(CLI::PositiveNumber);
  command.add_option("--tokens", options->token_count, "Prompt and answer tokens of each request");
  const auto define_rate = [&](const std::string& name, double& rate) {
    command.add_option(name, rate, "Of a board, as `scripts/benchmark board` measures it")
        ->check(CLI::PositiveNumber);
  };
  define_rate("--multiply-adds-per-second", options->board.multiply_adds_per_second);
  define_rate("--memory-bytes-per-second", options->board.memory_bytes_per_second);
  define_rate("--link-bytes-per-second", options->board.link_bytes_per_second);
  return [options] { return PrintPlan(*options); };
}

const CommandRegistration kPlanCommand("plan", "Print a station's memory budget and speed limits",
                                       DefinePlan);

}  // namespace
}  // namespace codedlm::cli
