#include "coordinator_node/node_options.h"

#include <spdlog/spdlog.h>

#include "api/request_source.h"
#include "base/file.h"
#include "base/physical_memory.h"
#include "base/random.h"
#include "coordinator/remediation/code_limits.h"
#include "model/model_text.h"
#include "request/completion_request.h"
#include "request/system_prompt.h"
#include "station/board_fit.h"
#include "station/config_parser.h"

namespace codedlm::coordinator_node {
namespace {

Result<coding::WeightKeys> LoadWeightKeys(const station::CoordinatorConfig& config,
                                          const coding::Code& code, const model::Model& model,
                                          const std::filesystem::path& path) {
  Result<coding::WeightKeys> stored =
      coding::WeightKeys::LoadFromFile(path, code, model, config.station_secret);
  if (stored.IsOk()) return stored;
  spdlog::info("checking the model and deriving the weight keys");
  CODEDLM_ASSIGN_OR_RETURN(coding::WeightKeys keys,
                           coding::WeightKeys::Derive(code, model, config.station_secret));
  if (const Status status = keys.SaveToFile(path); !status.IsOk()) {
    spdlog::warn("the next start derives the weight keys again: {}", status.GetMessage());
  }
  return keys;
}

// A narrow model needs more rows in a lane or a task, or their fixed costs would outweigh what they
// overlap.
coordinator::LaneTuning ChooseLaneTuning(const model::ModelConfig& config) {
  constexpr uint32_t kMinLaneInputBytes = 32 << 10;
  constexpr uint32_t kMinGroupInputBytes = 8 << 10;
  coordinator::LaneTuning tuning;
  tuning.merges_lanes = tuning.min_lane_row_count * config.hidden_size >= kMinLaneInputBytes;
  tuning.min_lane_row_count =
      std::max(tuning.min_lane_row_count, kMinLaneInputBytes / config.hidden_size);
  tuning.group_row_count =
      std::max(tuning.group_row_count, kMinGroupInputBytes / config.hidden_size);
  return tuning;
}

// One file per device and coordinator, which bounds the directory's size.
Result<std::string> SaveEvidence(const std::filesystem::path& directory, uint32_t coordinator_id,
                                 const coding::Evidence& evidence) {
  std::string name =
      fmt::format("device-{}-generation-{}-coordinator-{}.evidence", evidence.accused_slot,
                  evidence.accused_generation, coordinator_id);
  CODEDLM_RETURN_IF_ERROR(CreateDirectories(directory));
  CODEDLM_RETURN_IF_ERROR(coding::WriteEvidenceFile(directory / name, evidence));
  return name;
}

Status CheckOperatorTexts(const station::CoordinatorConfig& config, const text::TextCodec& codec) {
  CODEDLM_RETURN_IF_ERROR(request::EncodeSystemPromptPrefix(codec, config.system_prompt)
                              .GetStatus()
                              .AddContext("the model cannot use the configured system_prompt"));
  return request::CheckRequestDefaults(codec, config.request_defaults)
      .AddContext("request_defaults, or the model's generation_config.json that it can override");
}

}  // namespace

std::filesystem::path GetEvidenceDirectory(const station::CoordinatorConfig& config) {
  return config.data_directory / "evidence";
}

coding::Code CreateConfiguredCode(const station::CoordinatorConfig& config) {
  return *coding::Code::Create(config.device_count, config.data_shard_count,
                               config.max_faulty_count);
}

coordinator::MemoryLimits GetMemoryLimits(const station::CoordinatorConfig& config) {
  return {.coordinator_count = static_cast<uint32_t>(config.coordinators.size()),
          .coordinator_bytes = config.memory_bytes,
          .device_bytes = config.device_memory_bytes,
          .resident_cache_bytes = config.resident_cache_bytes};
}

Result<coordinator::MemoryPlan> PlanStationMemory(const station::CoordinatorConfig& config,
                                                  const model::ModelConfig& model) {
  return coordinator::MakeMemoryPlan(model, CreateConfiguredCode(config), GetMemoryLimits(config));
}

Status CheckProposedConfig(std::string_view text, const std::filesystem::path& node_directory,
                           const coordinator::ServedModel* served) {
  CODEDLM_ASSIGN_OR_RETURN(const toml::table table,
                           station::ParseToml(text, station::kSpecFileName));
  CODEDLM_ASSIGN_OR_RETURN(
      station::CoordinatorConfig config,
      station::ParseCoordinatorConfig(table, station::kSpecFileName, station::FileAccess::kNone));
  CODEDLM_RETURN_IF_ERROR(
      station::FitMemoryBudget(GetPhysicalMemoryBytes(), node_directory, config));
  if (served == nullptr) return {};
  CODEDLM_RETURN_IF_ERROR(CheckOperatorTexts(config, served->codec));
  CODEDLM_RETURN_IF_ERROR(
      request::EncodeSharedPrefixes(served->codec, config.system_prompt, config.shared_prefixes)
          .GetStatus());
  return PlanStationMemory(config, served->config).GetStatus();
}

Result<coordinator::EngineOptions> LoadEngineOptions(const station::CoordinatorConfig& config,
                                                     const coordinator::ModelLocation& location,
                                                     uint32_t data_shard_count) {
  CODEDLM_ASSIGN_OR_RETURN(
      const model::Model model,
      model::Model::Open(location.model_directory, location.cache_directory / "embeddings"));
  CODEDLM_ASSIGN_OR_RETURN(text::TextCodec codec, model::LoadTextCodec(model));
  CODEDLM_ASSIGN_OR_RETURN(text::TextCodec codec_copy, model::LoadTextCodec(model));
  codec.SetRedundantCopy(std::move(codec_copy));
  CODEDLM_RETURN_IF_ERROR(CheckOperatorTexts(config, codec));
  const coding::Code code = coordinator::LowerCode(CreateConfiguredCode(config), data_shard_count);
  CODEDLM_ASSIGN_OR_RETURN(const coordinator::MemoryPlan plan,
                           MakeMemoryPlan(model.GetConfig(), code, GetMemoryLimits(config)));
  // Each start loads the configured code first, so its keys must outlast a re-encoding.
  std::filesystem::path key_path = location.GetWeightKeyPath();
  if (data_shard_count != config.data_shard_count) key_path += "-reencoded";
  CODEDLM_ASSIGN_OR_RETURN(
      auto shared_prefixes,
      request::EncodeSharedPrefixes(codec, config.system_prompt, config.shared_prefixes,
                                    config.request_defaults));
  CODEDLM_ASSIGN_OR_RETURN(coding::WeightKeys keys, LoadWeightKeys(config, code, model, key_path));
  CODEDLM_ASSIGN_OR_RETURN(
      auto system_prompt,
      request::EncodeSystemPromptPrefix(codec, config.system_prompt, config.request_defaults));
  return coordinator::EngineOptions{
      .coordinator_id = config.id,
      .model = model,
      .codec = codec,
      .code = code,
      .weight_keys = std::move(keys),
      .load_weight_keys = std::bind_front(LoadWeightKeys, config, code, model, key_path),
      .shared_prefixes = std::move(shared_prefixes),
      .secret = config.station_secret,
      .memory_plan = plan,
      .system_prompt = std::move(system_prompt),
      .write_evidence = std::bind_front(SaveEvidence, GetEvidenceDirectory(config), config.id),
      .tuning = {.lanes = ChooseLaneTuning(model.GetConfig()),
                 .rounds = {.link_mbit_per_s = config.link_mbit_per_s},
                 .repair_bytes_per_second = config.repair_bytes_per_second},
      .tokenize_source = [&config, codec](const coordinator::ReplayJob& job) {
        return api::TokenizeSource(job, codec,
                                   {.system_prompt = config.system_prompt,
                                    .request_defaults = config.request_defaults,
                                    .shared_prefixes = config.shared_prefixes});
      }};
}

store::EtcdOptions MakeEtcdOptions(const station::CoordinatorConfig& config) {
  store::EtcdOptions options{.coordinator_id = config.id,
                             .listen_address = config.listen_address,
                             .credentials = config.credentials,
                             .directory = config.data_directory / "store",
                             .executable = config.etcd_executable,
                             .device_count = config.device_count,
                             .data_shard_count = config.data_shard_count,
                             .max_faulty_count = config.max_faulty_count,
                             .station_secret = config.station_secret};
  for (const station::CoordinatorAddress& address : config.coordinators) {
    options.coordinators.push_back(
        {address.host, address.etcd_client_port, address.etcd_peer_port});
  }
  return options;
}

coordinator::RequestLogOptions MakeRequestLogOptions(const station::CoordinatorConfig& config) {
  coordinator::RequestLogOptions options{
      .coordinator_id = config.id,
      .coordinator_count = static_cast<uint32_t>(config.coordinators.size()),
      .device_count = config.device_count,
      .data_shard_count = config.data_shard_count,
      .min_jobs_per_owner = config.min_jobs_per_owner,
      .max_jobs_per_owner = config.max_jobs_per_owner,
      .max_queued_requests = config.max_queued_requests,
      .refusal_timeout = config.refusal_timeout,
      .retention_period = config.request_retention};
  options.save_snapshot = [directory = config.data_directory](const std::string& content) {
    const std::string name =
        fmt::format("store-before-version-{}.json", coordinator::kMaxClusterVersion);
    return WriteFileAtomically(directory / name, {ViewBytes(content)}, /*mode=*/0600);
  };
  FillSecureRandom(options.random_seed);
  return options;
}

coordinator::FleetOptions MakeFleetOptions(const station::CoordinatorConfig& config,
                                           std::shared_ptr<DamageCounter> damage) {
  Digest random_bytes{};
  FillSecureRandom(random_bytes);
  // The codec is a placeholder until FleetGenerator::SetModel.
  return {.coordinator_id = config.id,
          .coordinator_count = static_cast<uint32_t>(config.coordinators.size()),
          .process_id = DigestHash()(random_bytes),
          .station_secret = config.station_secret,
          .codec = text::TextCodec::CreateByteLevel(/*vocabulary_size=*/512, /*context_length=*/2),
          .damage = std::move(damage),
          .min_local_job_count = config.min_local_job_count,
          .max_hosting_job_count = config.max_hosting_job_count,
          .keep_prompts_local = config.keep_prompts_local};
}

}  // namespace codedlm::coordinator_node
