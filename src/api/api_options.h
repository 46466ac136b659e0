#pragma once

#include <filesystem>
#include <functional>
#include <string>

#include "base/digest.h"
#include "coordinator/health/health_summary.h"
#include "model/text/text_codec.h"
#include "station/config.h"

namespace codedlm {

class RegistryReplica;

struct ApiOptions {
  CoordinatorConfig config;
  RegistryReplica* registry = nullptr;  // Null outside a cooperative.
  std::string model_name;
  Digest model_digest{};
  TextCodec codec;
  // Holds the files that this coordinator's accusations name.
  std::filesystem::path evidence_directory;
  // Returns an error, with the numbers, if a session of `token_count` tokens (the prompt and the
  // longest answer) can never fit in memory. Called on the server's loop.
  std::function<Status(uint32_t token_count)> check_memory_fit;
  // As EtcdStore::AcceptLoss.
  std::function<Result<std::string>()> accept_store_loss;
  // As HealthExchange::ListMembers.
  std::function<std::vector<FleetMember>()> list_fleet_members;
};

}  // namespace codedlm
